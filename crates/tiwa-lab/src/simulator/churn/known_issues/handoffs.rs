//! Handoffs that reduce a shard's availability, or start too late.

use std::time::Duration;

use tiwa_crypto::vss::THRESHOLD;

use crate::simulator::{
    churn::{
        cluster::{Cluster, Event},
        redundancy_tests::{count_refusals_after_3_failures, list_members, miss_handoffs},
        release::splicing::commit_withheld_records,
    },
    client::OperationKind,
};

/// Drops the next `Event::Epoch`, which would schedule all later ones.
fn stall_directory(cluster: &mut Cluster) {
    let events = std::iter::from_fn(|| cluster.scheduler.pop_event());
    let earlier_events: Vec<_> =
        events.take_while(|event| !matches!(event, Event::Epoch)).collect();
    for event in earlier_events {
        cluster.scheduler.schedule_event(Duration::ZERO, event);
    }
}

/// Starts a handoff, stalls the directory once `condition` holds, and reads a minute later.
fn count_refusals_during_stall(condition: fn(&Cluster) -> bool) -> usize {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let [member, ..] = cluster.shuffle_members();
    cluster.get_peer(member).restart_process();
    assert!(cluster.run_until(Duration::from_secs(60), condition));
    stall_directory(&mut cluster);
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(cluster.report.failures, []);
    cluster.read_records()
}

#[test]
#[should_panic(expected = "known issue: the sealed shard refuses reads")]
fn shard_serves_reads_if_the_directory_stalls_during_its_handoff() {
    assert_eq!(count_refusals_during_stall(|cluster| cluster.metrics.handoff_count > 0), 0);
    let refusal_count = count_refusals_during_stall(|cluster| !cluster.seals.is_empty());
    assert_eq!(refusal_count, 0, "known issue: the sealed shard refuses reads");
}

/// Two members miss a write, whose writer reaches no peer after `writer_lifetime`. Returns whether
/// a handoff follows within 35 s.
fn is_missed_write_repaired(seed: u64, writer_lifetime: Duration) -> bool {
    let mut cluster = Cluster::start(seed, 1, 1);
    cluster.clients.unreachable_peers = cluster.shuffle_members()[..2].to_vec();
    cluster.start_operation(0, OperationKind::Overwrite);
    cluster.run_for(writer_lifetime);
    cluster.clients.unreachable_peers = cluster.list_peer_ids();
    cluster.run_for(Duration::from_secs(35).saturating_sub(writer_lifetime));
    assert_eq!((cluster.report.history.len(), cluster.count_failed_operations(0)), (1, 0));
    cluster.metrics.handoff_count > 0
}

#[test]
#[should_panic(expected = "known issue: the repair waits for an audit")]
fn missed_write_is_repaired_within_35_s_although_its_writer_stops() {
    // With any one seed, an audit may happen to be early enough.
    let is_repaired = |lifetime_s| {
        (1..=6).all(|seed| is_missed_write_repaired(seed, Duration::from_secs(lifetime_s)))
    };
    assert!(is_repaired(10));
    assert!(is_repaired(2), "known issue: the repair waits for an audit");
}

/// Returns the cluster after a handoff of records whose fifth fragments a faulty member withholds.
fn run_handoff_with_withheld_fragments() -> Cluster {
    let mut cluster = Cluster::start(1, 1, 1);
    let faulty = commit_withheld_records(&mut cluster);
    cluster.get_peer(faulty).restart_process();
    cluster.wait_for_handoff();
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(cluster.report.failures, []);
    cluster
}

#[test]
#[should_panic(expected = "known issue: the shard was sealed for")]
fn owner_and_one_member_keep_a_shard_sealed_for_under_20_s() {
    let duration = run_handoff_with_withheld_fragments().metrics.max_seal_duration;
    assert!(duration.as_secs() < 20, "known issue: the shard was sealed for {duration:?}");
}

#[test]
#[should_panic(expected = "known issue: the network is degraded")]
fn owner_and_one_member_do_not_degrade_the_network_status() {
    let cluster = run_handoff_with_withheld_fragments();
    let statuses = cluster.peers.iter().flat_map(|peer| &peer.host).flat_map(|it| it.get_status());
    let report_count = statuses.filter(|status| status.loss.lacks_fragments).count();
    // The faulty member can add a report of its own.
    assert!(report_count + 1 < THRESHOLD, "known issue: the network is degraded");
}

#[test]
#[should_panic(expected = "known issue: the shard refuses reads")]
fn shard_serves_after_3_failures_although_2_crashed_members_missed_its_handoff() {
    let mut cluster = miss_handoffs(2, 1);
    for &member in &list_members(&cluster)[7..] {
        cluster.get_peer(member).restart_process();
    }
    assert_eq!(count_refusals_after_3_failures(cluster), 0, "known issue: the shard refuses reads");
}
