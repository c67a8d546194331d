//! Percentiles and the count of live shares.

use std::{iter::repeat_n, ops::Range, time::Duration};

use tiwa_lab::{
    live_shares::{Outage, SavedVersion, compute_min_live_shares},
    report::LatencySummary,
};
use tiwa_protocol::directory::PeerId;

#[test]
fn refusals_rank_last() {
    let latencies = (1..=990).rev().map(|latency_ms| Some(Duration::from_millis(latency_ms)));
    let expected = LatencySummary {
        count: 1000,
        refused: 10,
        p50_ms: Some(500.0),
        p99_ms: Some(990.0),
        p999_ms: None,
        max_ms: None,
    };
    assert_eq!(LatencySummary::from_iter(repeat_n(None, 10).chain(latencies.clone())), expected);
    assert_eq!(LatencySummary::from_iter(repeat_n(None, 11).chain(latencies)).p99_ms, None);
    assert_eq!(LatencySummary::from_iter([]), LatencySummary::default());
}

fn build_version(save_s: u64, holders: Option<Range<u32>>) -> SavedVersion {
    let holders = holders.map(|holders| holders.map(PeerId).collect());
    SavedVersion { record_index: 0, save_time: Duration::from_secs(save_s), holders }
}

fn build_outage(peer_index: u32, seconds: Range<u64>) -> Outage {
    Outage::Unreachable(
        PeerId(peer_index),
        Duration::from_secs(seconds.start)..Duration::from_secs(seconds.end),
    )
}

#[test]
fn only_simultaneous_outages_of_holders_add_up() {
    let versions = [build_version(5, Some(0..9))];
    for (second_outage, expected) in [
        (build_outage(1, 15..25), 7),
        (build_outage(1, 20..30), 8),
        (build_outage(9, 15..25), 8),
        (Outage::Damaged(PeerId(1), Duration::from_secs(6)), 7),
        (Outage::Damaged(PeerId(1), Duration::from_secs(4)), 8),
    ] {
        let outages = [build_outage(0, 10..20), second_outage];
        assert_eq!(compute_min_live_shares(&versions, &outages), Some(expected), "{outages:?}");
    }
}

#[test]
fn replaced_and_deleted_versions_stop_counting() {
    let outages = [build_outage(0, 10..20)];
    let first = build_version(1, Some(0..7));
    for (second, expected) in [
        (build_version(5, Some(0..9)), 7),
        (build_version(5, None), 7),
        (build_version(15, None), 6),
    ] {
        assert_eq!(compute_min_live_shares(&[second, first.clone()], &outages), Some(expected));
    }
    assert_eq!(compute_min_live_shares(&[], &outages), None);
}
