//! Percentiles and the count of live shares.

use std::{iter::repeat_n, ops::Range, time::Duration};

use tiwa_lab::{
    live_shares::{Holding, Outage, SavedVersion, ShareTimeline},
    report::LatencySummary,
};
use tiwa_protocol::{
    directory::PeerId,
    placement::{ConfigurationId, ShardId},
};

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

fn build_id(number: u64) -> ConfigurationId {
    ConfigurationId { shard: ShardId(0), number }
}

fn compute_min_live_shares(versions: &[SavedVersion], outages: &[Outage]) -> Option<usize> {
    ShareTimeline { outages: outages.to_vec(), ..ShareTimeline::default() }
        .compute_min_live_shares(versions)
}

fn build_damage(seconds: Range<u64>) -> Outage {
    Outage::Damaged(PeerId(1), Duration::from_secs(seconds.start)..Duration::from_secs(seconds.end))
}

fn build_version(save_s: u64, holders: Option<Range<u32>>) -> SavedVersion {
    let holders = holders.map(|holders| holders.map(PeerId).collect());
    SavedVersion {
        record_index: 0,
        configuration: build_id(0),
        save_time: Duration::from_secs(save_s),
        holders,
    }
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
        (build_damage(0..6), 7),
        (build_damage(6..8), 8),
        (build_damage(0..4), 8),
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

#[test]
fn only_a_complete_handoff_replaces_departed_and_erased_shares() {
    let at_second = |second| Some(Duration::from_secs(second));
    let build_holdings = |peers: Range<u32>, complete_time, erase_time| {
        peers.map(|index| (PeerId(index), Holding { complete_time, erase_time })).collect()
    };
    for (new_members, expected_count, expected_duration) in
        [(1..10, 8, at_second(15)), (1..8, 6, None), (6..10, 4, None)]
    {
        let holdings = [
            (build_id(0), build_holdings(1..9, at_second(0), at_second(30))),
            (build_id(1), build_holdings(new_members, at_second(25), None)),
        ];
        let outages = vec![build_outage(0, 10..1000), build_outage(1, 40..1000)];
        let timeline = ShareTimeline { holdings: holdings.into(), outages };
        let versions = [build_version(5, Some(0..9))];
        assert_eq!(timeline.compute_min_live_shares(&versions), Some(expected_count));
        let duration = timeline.compute_repair_duration(build_id(0), Duration::from_secs(10));
        assert_eq!(duration, expected_duration);
    }
}
