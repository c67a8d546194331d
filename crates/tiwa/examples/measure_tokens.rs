//! Measures how many storage tokens a local cluster issues a second, through circuits.
//!
//! Usage: `measure_tokens TIWA_EXECUTABLE PEER_COUNT ISSUER_COUNT CLIENT_COUNT LEVEL`. The link rate
//! is fixed at `LEVEL` cells a second. The issuers start as leaves, and the directory can make them relays.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use tiwa::cluster::{LocalCluster, allocate_loopback_addresses};
use tiwa_client::{Client, Invitation, NetworkView, Secret};
use tiwa_crypto::keys::RecordId;
use tiwa_protocol::directory::{LinkRate, ParameterChange, PeerClass};
use tokio::time::{Instant, sleep};

const TOKENS_PER_CLIENT: usize = 224;
const CONCURRENT_EXCHANGE_COUNT: usize = 8;
/// Further clients would wait longer for their vouchers than a refill allows.
const CONCURRENT_REFILL_COUNT: usize = 16;

async fn connect_client(network: Arc<NetworkView>, invitation: Invitation) -> Result<Client> {
    let client = Client::new(network, &Secret::generate(&mut rand::rng()));
    while !client.network().directory().requires_tokens() {
        client.connect().await?;
        sleep(Duration::from_millis(50)).await;
    }
    client.add_invitation(&invitation)?;
    Ok(client)
}

async fn refill_wallets(clients: Vec<Client>, token_count: usize) -> Result<()> {
    for client in clients {
        ensure!(client.refill_tokens(token_count).await?.available_count == token_count);
    }
    Ok(())
}

async fn exchange_vouchers(client: Client) -> Result<()> {
    for _ in 0..TOKENS_PER_CLIENT / CONCURRENT_EXCHANGE_COUNT {
        let record_id = RecordId::from_bytes(rand::random());
        let token = client.fetch_token(record_id).await?.context("no token is required")?;
        ensure!(token.is_valid(client.network().directory(), &record_id), "a token is invalid");
    }
    Ok(())
}

/// Runs each of `tasks` on its own, and returns the seconds until all have ended.
async fn time_tasks(
    tasks: impl Iterator<Item = impl Future<Output = Result<()>> + Send + 'static>,
) -> Result<f64> {
    let started_at = Instant::now();
    try_join_all(tasks.map(tokio::spawn)).await?.into_iter().collect::<Result<()>>()?;
    Ok(started_at.elapsed().as_secs_f64())
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let numbers = arguments.iter().skip(1).map(|text| text.parse()).collect::<Result<Vec<_>, _>>();
    let [peer_count, issuer_count, client_count, level]: [usize; 4] =
        numbers?.try_into().ok().context("expected an executable and 4 numbers")?;
    let (root, link_rate) = (tempfile::tempdir()?, LinkRate::select_step(level as u32));
    let addresses = allocate_loopback_addresses(peer_count)?;
    let mut cluster =
        LocalCluster::create(root.path(), Path::new(&arguments[0]), &addresses, link_rate)?;
    cluster.start()?;
    cluster.decide_change(ParameterChange::SetMaxLinkRate(link_rate)).await?;
    let directory = cluster.fetch_directory().await?;
    let is_leaf = |peer_id| directory.get_peer_class(peer_id) == Some(PeerClass::Leaf);
    let leaves = cluster.list_peers()?.into_iter().filter(|it| it.peer_id.is_some_and(is_leaf));
    cluster.set_issuers(&Vec::from_iter(leaves.map(|it| it.index).take(issuer_count))).await?;

    let network = Arc::new(NetworkView::from_genesis(cluster.genesis())?);
    let connect = |quota| connect_client(network.clone(), cluster.create_invitation(quota));
    let refill_s =
        time_tasks([refill_wallets(vec![connect(1000).await?], 1000)].into_iter()).await?;
    println!("one refill of 1,000 vouchers: {refill_s:.2} s");
    let clients =
        try_join_all((0..client_count).map(|_| connect(TOKENS_PER_CLIENT as u32))).await?;
    let token_count = (client_count * TOKENS_PER_CLIENT) as f64;
    let groups = clients.chunks(client_count.div_ceil(CONCURRENT_REFILL_COUNT));
    let refills = groups.map(|group| refill_wallets(group.to_vec(), TOKENS_PER_CLIENT));
    println!("{:.0} vouchers a second", token_count / time_tasks(refills).await?);
    let callers = clients.iter().flat_map(|it| vec![it.clone(); CONCURRENT_EXCHANGE_COUNT]);
    println!(
        "{:.0} tokens a second",
        token_count / time_tasks(callers.map(exchange_vouchers)).await?
    );
    let directory = cluster.fetch_directory().await?;
    let issuer_ids = directory.issuers().iter().filter_map(|it| directory.find_signing_peer(it));
    let classes = Vec::from_iter(issuer_ids.filter_map(|id| directory.get_peer_class(id)));
    println!("at the end: level {}, issuers {classes:?}", directory.link_rate().cells_per_s());
    Ok(())
}
