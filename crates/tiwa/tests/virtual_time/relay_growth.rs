//! The core grows to its next size under load.

use std::time::Duration;

use tiwa_protocol::directory::{GroupId, LinkRate, ParameterChange};

use crate::{
    cluster::{run_scenario, sleep_s},
    load::Load,
};

/// 28 guards and 199 storage peers, one short of a core of 31.
const PEER_COUNT: usize = 227;
/// A larger record fills the window of one of 28 guards, which then refuses reads whatever the core does.
const SIZES_KIB: &[usize] = &[4, 4, 8, 16, 24, 48];
const READS_PER_S: f64 = 100.0;

#[test]
#[ignore = "takes several minutes of CPU time"]
fn core_grows_from_13_to_31_relays_with_read_p99_within_3_s() {
    run_scenario(PEER_COUNT, 64, async |cluster| {
        let level = LinkRate { tick_ms: 20, cells_per_frame: 2 };
        cluster.decide_change(|_| ParameterChange::SetLinkRate(level)).await;
        cluster.decide_change(|_| ParameterChange::SetMaxLinkRate(level)).await;
        let directory = cluster.fetch_directory().await;
        assert_eq!(directory.iter_relays().count(), 13);
        let run = Load::create(cluster, SIZES_KIB).await.run_phases(&[(14, READS_PER_S)]);
        sleep_s(4).await;
        cluster.add_peer(GroupId(0), None);
        sleep_s(3).await;
        assert_eq!(cluster.fetch_directory().await.iter_relays().count(), 31);
        let result = run.await;
        let summaries =
            [0..3, 3..4, 4..5, 5..6, 6..7, 7..8, 8..10, 10..14].map(|it| result.summarize(it));
        assert!(summaries.iter().all(|summary| summary.refused_count == 0));
        assert!(result.summarize(4..14).p99 <= Duration::from_secs(3));
        let directory = cluster.fetch_directory().await;
        assert!(directory.iter_peers().all(|(_, peer)| peer.is_routable()));
        assert!(cluster.find_peers(|status| !status.is_connected).is_empty());
    });
}
