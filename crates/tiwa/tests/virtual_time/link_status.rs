//! A peer's status reports a missing link only if a link may be missing.

use std::{future::poll_fn, task::Poll, time::Duration};

use tiwa_protocol::directory::{LinkRate, ParameterChange};
use tokio::time::sleep;

use crate::cluster::run_scenario;

/// Exceeds the polls of all peers at one instant.
const SAMPLES_PER_INSTANT: usize = 200;

#[test]
fn epoch_that_changes_no_peer_reports_no_missing_link() {
    run_scenario(12, 1, async |cluster| {
        let statuses: Vec<_> = (0..12).map(|index| cluster.get_shared_status(index)).collect();
        let previous_hash = cluster.get_status(0).directory_hash;
        // A peer's threads run at one instant, so the sampler runs between any two of their polls.
        let sampler = tokio::task::spawn_local(async move {
            loop {
                let mut sample_count = 0;
                let sample_statuses = poll_fn(|context| {
                    let lacks_link = statuses.iter().any(|it| it.get_status().lacks_link());
                    assert!(!lacks_link, "a peer reports a missing link");
                    sample_count += 1;
                    context.waker().wake_by_ref();
                    if sample_count < SAMPLES_PER_INSTANT { Poll::Pending } else { Poll::Ready(()) }
                });
                sample_statuses.await;
                if statuses.iter().all(|it| it.get_status().directory_hash != previous_hash) {
                    return;
                }
                sleep(Duration::from_millis(1)).await;
            }
        });
        // Like an activation, this changes the directory's hash and no peer.
        let link_rate = LinkRate { tick_ms: 100, cells_per_frame: 7 };
        cluster.decide_change(|_| ParameterChange::SetLinkRate(link_rate)).await;
        tokio::time::timeout(Duration::from_secs(10), sampler).await.unwrap().unwrap();
    });
}
