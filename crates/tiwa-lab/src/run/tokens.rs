//! Makes a run's cluster require storage tokens, and fills the users' wallet.

use anyhow::{Context, Result, ensure};
use tiwa::cluster::LocalCluster;
use tiwa_client::Invitation;
use tiwa_protocol::directory::Role;

use super::users::Users;
use crate::schedule::Arrival;

pub const ISSUER_COUNT: usize = 4;

/// New records have the indexes that follow those of the `preload_count` preloaded ones.
pub fn count_new_records(arrivals: &[Arrival], preload_count: usize) -> usize {
    let record_count = arrivals.iter().map(|arrival| arrival.record_index + 1).max();
    record_count.unwrap_or(0).saturating_sub(preload_count)
}

/// Names the first storage peers as issuers. Faults and churn do not spare them.
pub async fn require_tokens(
    cluster: &LocalCluster,
    users: &Users,
    token_count: usize,
) -> Result<()> {
    let peers = cluster.list_peers()?.into_iter().filter(|peer| peer.role == Role::Storage);
    let indexes: Vec<_> = peers.map(|peer| peer.index).take(ISSUER_COUNT).collect();
    eprintln!("naming peers {indexes:?} as issuers, and withdrawing {token_count} vouchers");
    cluster.set_issuers(&indexes).await?;
    // The client's guard may be an epoch behind the authorities.
    let client = users.get_client(0);
    while !client.network().directory().requires_tokens() {
        client.connect().await?;
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    let invitation = cluster.create_invitation(token_count.try_into()?);
    redeem_invitation(Some(&invitation), users, token_count).await
}

pub async fn redeem_invitation(
    invitation: Option<&Invitation>,
    users: &Users,
    token_count: usize,
) -> Result<()> {
    let client = users.get_client(0);
    invitation.map(|invitation| client.add_invitation(invitation)).transpose()?;
    let balance = client.refill_tokens(token_count).await.context("cannot withdraw vouchers")?;
    ensure!(
        !balance.is_required || balance.available_count >= token_count,
        "the run needs {token_count} storage tokens, but has {}; pass a larger --invite",
        balance.available_count
    );
    Ok(())
}
