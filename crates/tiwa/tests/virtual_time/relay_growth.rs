//! The core grows to its next size under load.

use std::time::Duration;

use tiwa_protocol::{
    directory::{GroupId, LinkRate, ParameterChange},
    overlay::Topology,
};

use crate::{
    cluster::{run_scenario, sleep_s},
    load::{Load, MIXED_SIZES},
};

/// 28 guards and 199 storage peers, one short of a core of 31.
const PEER_COUNT: usize = 227;
const MIXED_READ_CELLS: f64 = 147.0;
const LOAD_SHARE: f64 = 0.3;

#[test]
#[ignore = "takes several minutes of CPU time"]
fn core_grows_from_13_to_31_relays_with_read_p99_within_3_s() {
    run_scenario(PEER_COUNT, 64, async |cluster| {
        let level = LinkRate { tick_ms: 20, cells_per_frame: 2 };
        cluster.decide_change(|_| ParameterChange::SetLinkRate(level)).await;
        cluster.decide_change(|_| ParameterChange::SetMaxLinkRate(level)).await;
        let directory = cluster.fetch_directory().await;
        assert_eq!(directory.iter_relays().count(), 13);
        let capacity = Topology::new(&directory).compute_capacity(level);
        let rate = LOAD_SHARE * capacity as f64 / MIXED_READ_CELLS;
        let run = Load::create(cluster, MIXED_SIZES).await.run_phases(&[(20, rate)]);
        sleep_s(5).await;
        cluster.add_peer(GroupId(0), None);
        sleep_s(5).await;
        assert_eq!(cluster.fetch_directory().await.iter_relays().count(), 31);
        let result = run.await;
        for period_s in [0..5, 5..6, 6..7, 7..8, 8..9, 9..10, 10..20] {
            assert_eq!(result.summarize(period_s).refused_count, 0);
        }
        assert!(result.summarize(5..15).p99 <= Duration::from_secs(3));
        let directory = cluster.fetch_directory().await;
        assert!(directory.iter_peers().all(|(_, peer)| peer.is_routable()));
        assert!(cluster.find_peers(|status| !status.is_connected).is_empty());
    });
}
