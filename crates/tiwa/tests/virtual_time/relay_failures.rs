//! Relays stop, pause or slow down under load.

use std::time::Duration;

use tiwa_protocol::{
    directory::{Directory, LinkRate, ParameterChange, PeerId},
    overlay::Topology,
};
use tokio::time::{Instant, sleep};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    datagram_network::PathConditions,
    load::{Load, MIXED_SIZES},
};

/// 3 guards, 13 relays and 12 leaves.
const PEER_COUNT: usize = 28;
const SHARD_COUNT: u32 = 8;
const MIXED_READ_CELLS: f64 = 147.0;

/// Fixes the level at a production step, and returns the reads a second that use `load_share` of it.
async fn set_level(cluster: &Cluster, load_share: f64) -> f64 {
    let level = LinkRate { tick_ms: 20, cells_per_frame: 4 };
    cluster.decide_change(|_| ParameterChange::SetLinkRate(level)).await;
    cluster.decide_change(|_| ParameterChange::SetMaxLinkRate(level)).await;
    let capacity = Topology::new(&cluster.fetch_directory().await).compute_capacity(level);
    load_share * capacity as f64 / MIXED_READ_CELLS
}

fn list_relays(directory: &Directory) -> Vec<usize> {
    directory.iter_relays().map(|(peer_id, _)| peer_id.0 as usize).collect()
}

fn list_slow_peers(directory: &Directory) -> Vec<usize> {
    let slow_peers = directory.iter_peers().filter(|(_, peer)| peer.is_slow());
    slow_peers.map(|(peer_id, _)| peer_id.0 as usize).collect()
}

fn slow_down_peers(cluster: &Cluster, indexes: &[usize], stall_percent: u64) {
    for &index in indexes {
        let path = PathConditions { stall_percent, ..PathConditions::default() };
        cluster.network.datagrams.set_path(cluster.peers[index].listing.address, path);
    }
}

/// Stops every tenth relay under load, and returns the read p99 of the next 10 s.
async fn stop_tenth_of_relays(cluster: &mut Cluster, load_share: f64) -> Duration {
    let rate = set_level(cluster, load_share).await;
    let directory = cluster.fetch_directory().await;
    let run = Load::create(cluster, MIXED_SIZES).await.run_phases(&[(15, rate)]);
    sleep_s(5).await;
    let dead_relays = Vec::from_iter(list_relays(&directory).into_iter().skip(1).step_by(10));
    let (stopped_at, guard_hash) = (Instant::now(), cluster.get_status(0).directory_hash);
    cluster.kill_peers(&dead_relays).await;
    while cluster.get_status(0).directory_hash == guard_hash {
        sleep(Duration::from_millis(10)).await;
    }
    println!("a guard had the first verdict on {dead_relays:?} after {:?}", stopped_at.elapsed());
    sleep(Duration::from_secs(2).saturating_sub(stopped_at.elapsed())).await;
    let relays = list_relays(&cluster.fetch_directory().await);
    let result = run.await;
    for period_s in [0..4, 4..5, 5..6, 6..7, 7..8, 8..10, 10..12, 12..15] {
        assert_eq!(result.summarize(period_s).refused_count, 0);
    }
    let p99 = result.summarize(5..15).p99;
    assert!(dead_relays.iter().all(|index| !relays.contains(index)));
    let is_known = |&index: &usize| {
        list_relays(&directory).contains(&index) || directory.is_standby_relay(PeerId(index as u32))
    };
    assert!(relays.iter().all(is_known));
    p99
}

#[test]
fn standbys_replace_a_tenth_of_the_relays_within_2_s_and_reads_end_within_3_s() {
    run_scenario(PEER_COUNT, SHARD_COUNT, async |cluster| {
        assert!(stop_tenth_of_relays(cluster, 0.3).await <= Duration::from_secs(3));
    });
}

/// The smallest network with a polarity graph.
#[test]
#[ignore = "takes minutes of CPU time"]
fn measure_reads_while_a_tenth_of_31_relays_stop() {
    run_scenario(232, 64, async |cluster| _ = stop_tenth_of_relays(cluster, 0.1).await);
}

#[test]
fn slow_relay_is_replaced_by_a_standby_that_is_not_slow() {
    run_scenario(PEER_COUNT, SHARD_COUNT, async |cluster| {
        let rate = set_level(cluster, 0.2).await;
        let directory = cluster.fetch_directory().await;
        let standbys = Vec::from_iter(directory.iter_standby_relays().map(|id| id.0 as usize));
        let run = Load::create(cluster, MIXED_SIZES).await.run_phases(&[(30, rate)]);
        slow_down_peers(cluster, &standbys[..1], 40);
        sleep_s(10).await;
        let slow_relay = list_relays(&directory)[5];
        slow_down_peers(cluster, &[slow_relay], 40);
        sleep_s(10).await;
        let directory = cluster.fetch_directory().await;
        let result = run.await;
        for period_s in [3..10, 10..14, 14..17, 17..23, 23..30] {
            assert_eq!(result.summarize(period_s).refused_count, 0);
        }
        assert!(result.circuit_ratio < 1.02);
        assert_eq!(list_slow_peers(&directory), [slow_relay, standbys[0]]);
        assert_eq!(list_relays(&directory)[5], standbys[1]);
    });
}

#[test]
fn slowdown_of_every_peer_demotes_none() {
    run_scenario(PEER_COUNT, 1, async |cluster| {
        set_level(cluster, 0.0).await;
        let relays = list_relays(&cluster.fetch_directory().await);
        slow_down_peers(cluster, &cluster.list_running_peers(), 40);
        sleep_s(20).await;
        let directory = cluster.fetch_directory().await;
        assert_eq!((list_relays(&directory), list_slow_peers(&directory)), (relays, Vec::new()));
    });
}
