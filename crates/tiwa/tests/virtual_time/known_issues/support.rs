//! Handoffs and storage tokens in a virtual cluster.

use std::path::PathBuf;

use tiwa_client::{
    ClientError, Invitation, TokenError, Vault,
    vault::{RecordInfo, VaultError},
};
use tiwa_protocol::directory::{GroupId, ParameterChange, Role};

use crate::cluster::{Cluster, sleep_s};

/// Runs two handoffs of the cluster's only shard.
pub async fn reclaim_deletion_markers(cluster: &mut Cluster) {
    for _ in 0..2 {
        let member = &cluster.list_peers_with_role(Role::Storage)[8..];
        cluster.kill_peers(member).await;
        cluster.start_peers(member);
        cluster.wait_until_settled().await;
        sleep_s(1).await;
    }
}

/// Makes the first `issuer_count` storage peers issuers. New records then need tokens.
pub async fn set_issuers(cluster: &Cluster, issuer_count: usize) {
    let indexes = cluster.list_peers_with_role(Role::Storage).into_iter().take(issuer_count);
    let issuers = indexes.map(|index| cluster.get_config(index).export_issuer().unwrap());
    cluster.decide_change(|_| ParameterChange::SetIssuers(issuers.collect())).await;
    cluster.wait_until_settled().await;
}

pub async fn add_tokens(cluster: &Cluster, vault: &Vault, token_count: u32) {
    let (network_id, key) = (cluster.genesis.genesis.compute_network_id(), &cluster.group_keys[0]);
    let invitation = Invitation::sign(network_id, GroupId(0), token_count, rand::random(), key);
    vault.add_invitation(&invitation.to_code()).unwrap();
    assert_eq!(vault.refill_tokens().await.unwrap().available_count, token_count as usize);
}

#[track_caller]
pub fn assert_tokens_exhausted(result: Result<RecordInfo, VaultError>) {
    assert!(
        matches!(result, Err(VaultError::Client(ClientError::Token(TokenError::Exhausted(0))))),
        "{result:?}"
    );
}

/// Returns a directory whose upload has one chunk.
pub fn create_source_directory(cluster: &Cluster) -> PathBuf {
    let path = cluster.root.path().join("archive");
    std::fs::create_dir(&path).unwrap();
    std::fs::write(path.join("memo.txt"), "content").unwrap();
    path
}
