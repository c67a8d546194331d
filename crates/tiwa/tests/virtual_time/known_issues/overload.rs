//! More reads arrive at once than the highest link rate can carry.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use tiwa_client::{Client, NetworkView, Plaintext, Precondition, ReadHint, RecordKeys, Secret};
use tiwa_protocol::directory::ParameterChange;
use tokio::time::Instant;

use crate::cluster::{Cluster, run_scenario};

fn create_client(cluster: &Cluster, seed: &Secret) -> Client {
    let network = NetworkView::from_genesis(&cluster.genesis).unwrap();
    Client::new(Arc::new(network.with_dialer(Arc::new(cluster.create_user_dialer()))), seed)
}

/// Starts `reader_count` reads of one record at once. Returns the time until the last one ended, and
/// the number of refusals.
pub async fn run_simultaneous_reads(
    cluster: &Cluster,
    content_bytes: usize,
    reader_count: usize,
) -> (Duration, usize) {
    cluster.decide_change(|directory| ParameterChange::SetMaxLinkRate(directory.link_rate())).await;
    let seed = Secret::from_bytes([1; 32]);
    let keys = RecordKeys::derive(&seed, &cluster.genesis.genesis.compute_network_id(), 0);
    let plaintext = Plaintext { name: String::new(), content: vec![7; content_bytes] };
    let writer = create_client(cluster, &seed);
    let saved = writer.write(&keys, Some(plaintext), Precondition::NotNewerThan(None)).await;
    saved.unwrap().wait_for_all_receipts().await;
    let readers: Vec<_> = (0..reader_count).map(|_| create_client(cluster, &seed)).collect();
    for reader in &readers {
        reader.connect().await.unwrap();
    }
    let started_at = Instant::now();
    let results = join_all(readers.iter().map(|it| it.read(&keys, ReadHint::None))).await;
    (started_at.elapsed(), results.iter().filter(|result| result.is_err()).count())
}

#[test]
#[should_panic(expected = "known issue")]
fn reads_of_a_surge_end_within_3_s() {
    run_scenario(12, 1, async |cluster| {
        let (duration, refused_count) = run_simultaneous_reads(cluster, 128 << 10, 30).await;
        assert!(
            duration <= Duration::from_secs(3) && refused_count == 0,
            "known issue: the last read ended after {duration:?}, and {refused_count} were refused"
        );
    });
}
