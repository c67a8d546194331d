//! Handoffs that must not reduce the number of faults that a saved record survives.

use std::time::Duration;

use tiwa_protocol::{
    directory::{PeerId, Role},
    handoff::{DEFAULT_REPAIR_BYTES_PER_S, ShardHost},
    placement::compute_target_configuration,
    register::{MemoryStore, RecordStore},
};

use super::{byzantine_scripts::SHARD, cluster::Cluster};
use crate::simulator::client::OperationKind;

pub(super) fn list_members(cluster: &Cluster) -> [PeerId; 9] {
    cluster.directory.get_configuration(SHARD).seats.map(|seat| seat.peer_id)
}

/// Adds peers that copy at `bytes_per_s` until one is in the target committee.
pub(super) fn add_newcomer(bytes_per_s: u64) -> Cluster {
    let mut cluster = Cluster::start(1, 1, 40);
    cluster.clients.scenario.multi_stripe_probability = 0.0;
    cluster.save_records();
    let seats = cluster.directory.get_configuration(SHARD).seats;
    let has_newcomer = (0..20).any(|_| {
        cluster.add_peer();
        let peer = cluster.peers.last_mut().unwrap();
        peer.host = Some(ShardHost::new(peer.identity_key.clone(), bytes_per_s));
        cluster.run_for(Duration::from_secs(4));
        compute_target_configuration(&cluster.directory, SHARD, &[]).seats != seats
    });
    assert!(has_newcomer);
    cluster
}

/// Returns `cluster` 10 s after its first activation.
pub(super) fn complete_handoff(mut cluster: Cluster) -> Cluster {
    assert!(cluster.run_until(Duration::from_secs(600), |it| it.metrics.handoff_count > 0));
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.report.failures, []);
    cluster
}

pub(super) fn measure_copy_bytes() -> u64 {
    let pieces = complete_handoff(add_newcomer(DEFAULT_REPAIR_BYTES_PER_S)).repair_pieces;
    pieces.iter().map(|&(.., byte_count)| byte_count as u64).sum()
}

#[test]
fn join_whose_copy_takes_200_s_keeps_9_complete_members() {
    let copy_bytes = measure_copy_bytes();
    assert!(complete_handoff(add_newcomer(copy_bytes / 60)).is_repaired());
    assert!(
        complete_handoff(add_newcomer(copy_bytes / 200)).is_repaired(),
        "the join left under 9 complete members"
    );
}

#[test]
fn restart_during_a_slow_join_is_repaired_without_the_newcomer() {
    let mut cluster = add_newcomer(measure_copy_bytes() / 400);
    let members = list_members(&cluster);
    let target = compute_target_configuration(&cluster.directory, SHARD, &[]);
    let staying = members.into_iter().find(|&id| target.find_member_index(id).is_some());
    cluster.get_peer(staying.unwrap()).restart_process();
    let cluster = complete_handoff(cluster);
    assert!(cluster.is_repaired());
    assert_eq!(list_members(&cluster), members);
}

#[test]
fn newcomer_whose_copy_stalls_displaces_no_member() {
    let mut cluster = add_newcomer(1);
    let members = list_members(&cluster);
    assert!(!cluster.run_until(Duration::from_secs(610), |it| !it.is_repaired()));
    assert!(cluster.seals.is_empty() && cluster.report.failures.is_empty());
    assert_eq!(list_members(&cluster), members);
}

/// Returns the cluster at the last of `missed_count` activations that its last `paused_count`
/// members have missed. They have just resumed.
fn miss_handoffs(paused_count: usize, missed_count: usize) -> Cluster {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let members = list_members(&cluster);
    // Spare storage peers would replace the paused members.
    let storage_peers = cluster.directory.iter_peers_with_role(Role::Storage);
    let spares: Vec<_> =
        storage_peers.map(|(id, _)| id).filter(|id| !members.contains(id)).collect();
    for spare in spares {
        cluster.submit_departure(spare);
        cluster.run_for(Duration::from_secs(5));
    }
    let paused = &members[9 - paused_count..];
    cluster.set_partitioned(paused, true);
    for index in 0..missed_count {
        if index > 0 {
            cluster.run_for(Duration::from_millis(200));
        }
        cluster.get_peer(members[3]).restart_process();
        cluster.wait_for_handoff();
    }
    assert_eq!(list_members(&cluster), members);
    assert_eq!(cluster.report.failures, []);
    cluster.set_partitioned(paused, false);
    cluster
}

/// One member stops, and 2 lose their stores. Returns the number of refused reads after the repair.
fn count_refusals_after_3_failures(mut cluster: Cluster) -> usize {
    let (members, handoff_count) = (list_members(&cluster), cluster.metrics.handoff_count);
    cluster.get_peer(members[0]).host = None;
    for &member in &members[1..3] {
        cluster.get_peer(member).store = MemoryStore::default();
        cluster.get_peer(member).restart_process();
    }
    cluster.add_peer();
    cluster.run_for(Duration::from_secs(180));
    let refusal_count = cluster.read_records();
    if refusal_count == 0 {
        assert!(cluster.metrics.handoff_count > handoff_count && cluster.is_erased());
        cluster.run_operations(OperationKind::FinalRead);
        assert_eq!(cluster.into_report().0.failures, []);
    }
    refusal_count
}

#[test]
fn record_survives_2_failures_and_a_departure_after_a_handoff_with_7_signers() {
    assert_eq!(count_refusals_after_3_failures(miss_handoffs(0, 1)), 0);
    assert_eq!(count_refusals_after_3_failures(miss_handoffs(2, 1)), 0, "the record is unreadable");
}

#[test]
fn record_survives_2_failures_and_a_departure_after_2_handoffs_with_7_signers() {
    assert_eq!(count_refusals_after_3_failures(miss_handoffs(2, 2)), 0);
}

/// Returns the ID of the latest added peer, which may have to wait for its group's join rate.
fn wait_for_admission(cluster: &mut Cluster) -> PeerId {
    let peer_id = *cluster.list_peer_ids().last().unwrap();
    let is_listed = |cluster: &Cluster| cluster.directory.get_peer(peer_id).is_some();
    assert!(cluster.run_until(Duration::from_secs(600), is_listed));
    peer_id
}

#[test]
fn awaited_member_deals_after_it_has_returned_with_a_new_peer_id() {
    let mut cluster = Cluster::start(1, 1, 1);
    let members = cluster.shuffle_members();
    cluster.clients.unreachable_peers = members[..2].to_vec();
    cluster.save_records();
    cluster.clients.unreachable_peers.clear();
    members[2..5].iter().for_each(|&member| cluster.get_peer(member).host = None);
    cluster.wait_for_handoff();
    cluster.wait_for_repair();
    let identity_key = cluster.get_peer(members[2]).identity_key.clone();
    // Further departures push the member out of the list of former peers.
    while cluster.directory.find_known_peer(&identity_key.verifying_key()).is_some() {
        assert!(cluster.peers.len() < 200);
        cluster.add_peer();
        let visitor = wait_for_admission(&mut cluster);
        cluster.submit_departure(visitor);
        let is_delisted = |cluster: &Cluster| cluster.directory.get_peer(visitor).is_none();
        assert!(cluster.run_until(Duration::from_secs(60), is_delisted));
        cluster.get_peer(visitor).host = None;
    }
    assert_eq!(cluster.read_records(), 1);
    // An earlier erasure may have left only the awaited record, and no manifest with the old ID.
    let record_id = cluster.clients.records[0].keys.record_id();
    let store = &mut cluster.get_peer(members[2]).store;
    for configuration in store.list_configurations() {
        let keys = store.list_configuration(configuration).0.into_iter();
        let retained_keys = keys.filter(|key| key.record_id == record_id).collect();
        store.retain_records(configuration, &retained_keys).unwrap();
    }
    cluster.add_peer_with_identity(identity_key);
    cluster.peers.last_mut().unwrap().store =
        std::mem::take(&mut cluster.get_peer(members[2]).store);
    wait_for_admission(&mut cluster);
    cluster.run_for(Duration::from_secs(200));
    assert_eq!(cluster.read_records(), 0, "the returned member has not dealt");
    cluster.run_operations(OperationKind::FinalRead);
    assert_eq!(cluster.into_report().0.failures, []);
}

#[test]
fn two_members_that_restart_repeatedly_are_seated_without_a_serving_period() {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let members = cluster.shuffle_members();
    for index in 0..5 {
        members[..2].iter().for_each(|&member| cluster.get_peer(member).restart_process());
        let is_repaired = cluster.run_until(Duration::from_secs(10), Cluster::is_repaired);
        assert!(is_repaired, "restart {index} left writes with 7 holders");
    }
}

#[test]
fn members_that_restart_in_turn_leave_8_serving() {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let members = cluster.shuffle_members();
    let has_8_serving_members = |cluster: &Cluster| {
        let hosts = cluster.peers.iter().flat_map(|peer| &peer.host);
        hosts.flat_map(ShardHost::get_status).filter(|status| status.is_serving).count() >= 8
    };
    for index in 0..8 {
        cluster.get_peer(members[index % 2]).restart_process();
        for wait_count in 0.. {
            if cluster.run_until(Duration::from_secs(1), Cluster::is_repaired) {
                break;
            }
            assert!(wait_count < 200, "restart {index} is not repaired");
            let is_serving = cluster.run_until(Duration::from_secs(15), has_8_serving_members);
            assert!(is_serving, "restart {index} left writes with 7 holders");
        }
    }
}

#[test]
fn shard_serves_after_3_failures_although_2_crashed_members_missed_its_handoff() {
    let mut cluster = miss_handoffs(2, 1);
    for &member in &list_members(&cluster)[7..] {
        cluster.get_peer(member).restart_process();
    }
    assert_eq!(count_refusals_after_3_failures(cluster), 0, "the shard refuses reads");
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
fn missed_write_is_repaired_within_35_s_although_its_writer_stops() {
    // With any one seed, an audit may happen to be early enough.
    let is_repaired = |lifetime_s| {
        (1..=6).all(|seed| is_missed_write_repaired(seed, Duration::from_secs(lifetime_s)))
    };
    assert!(is_repaired(10));
    assert!(is_repaired(2), "the repair waits for an audit");
}

#[test]
fn six_members_that_are_restored_to_before_2_handoffs_keep_their_shares() {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let (configuration, members) =
        (cluster.directory.get_configuration(SHARD).id, cluster.shuffle_members());
    let snapshots: Vec<_> = members[..6]
        .iter()
        .map(|&member| (member, cluster.get_peer(member).store.clone()))
        .collect();
    for &member in &members[..2] {
        cluster.get_peer(member).restart_process();
        cluster.wait_for_handoff();
        cluster.run_for(Duration::from_secs(10));
    }
    for (member, snapshot) in snapshots {
        cluster.get_peer(member).store = snapshot;
        cluster.get_peer(member).restart_process();
    }
    cluster.run_for(Duration::from_secs(60));
    for &member in &members[..6] {
        let held = cluster.get_peer(member).store.list_configurations();
        assert!(held.contains(&configuration), "the last 5 shares of a record are erased");
    }
}
