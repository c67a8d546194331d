//! Handoffs that reduce a shard's redundancy or availability, with honest members.

use std::time::Duration;

use tiwa_protocol::{
    directory::Role,
    handoff::{DEFAULT_REPAIR_BYTES_PER_S, ShardHost},
    placement::compute_target_configuration,
    register::MemoryStore,
};

use crate::simulator::churn::{
    byzantine_scripts::SHARD,
    cluster::{Cluster, Event},
};

/// Adds peers that copy at `bytes_per_s` until one is in the target committee. Returns the cluster
/// 10 s after the next activation.
fn seat_newcomer(bytes_per_s: u64) -> Cluster {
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
    assert!(cluster.run_until(Duration::from_secs(600), |it| it.metrics.handoff_count > 0));
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.report.failures, []);
    cluster
}

#[test]
#[should_panic(expected = "known issue: the join left under 9 complete members")]
fn join_whose_copy_takes_200_s_keeps_9_complete_members() {
    let pieces = seat_newcomer(DEFAULT_REPAIR_BYTES_PER_S).repair_pieces;
    let copy_bytes: u64 = pieces.iter().map(|&(.., byte_count)| byte_count as u64).sum();
    assert!(seat_newcomer(copy_bytes / 60).is_repaired());
    assert!(
        seat_newcomer(copy_bytes / 200).is_repaired(),
        "known issue: the join left under 9 complete members"
    );
}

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

/// `paused_count` members miss a handoff. At its activation they resume, one
/// other member stops, and 2 lose their stores. Returns the number of refused reads after the repair.
fn count_refusals_after_missed_handoff(paused_count: usize) -> usize {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let members = cluster.directory.get_configuration(SHARD).seats.map(|seat| seat.peer_id);
    // Spare storage peers would replace the paused members.
    let storage_peers = cluster.directory.iter_peers_with_role(Role::Storage);
    let spares: Vec<_> =
        storage_peers.map(|(id, _)| id).filter(|id| !members.contains(id)).collect();
    for spare in spares {
        cluster.submit_departure(spare);
        cluster.run_for(Duration::from_secs(5));
    }
    let paused = &members[9 - paused_count..];
    cluster.get_peer(members[3]).restart_process();
    cluster.set_partitioned(paused, true);
    cluster.wait_for_handoff();
    assert_eq!(cluster.directory.get_configuration(SHARD).seats.map(|seat| seat.peer_id), members);
    assert_eq!(cluster.report.failures, []);
    cluster.set_partitioned(paused, false);
    cluster.get_peer(members[0]).host = None;
    for &member in &members[1..3] {
        cluster.get_peer(member).store = MemoryStore::default();
        cluster.get_peer(member).restart_process();
    }
    cluster.add_peer();
    cluster.run_for(Duration::from_secs(180));
    assert!(cluster.metrics.handoff_count > 1);
    cluster.read_records()
}

#[test]
#[should_panic(expected = "known issue: the record is unreadable")]
fn record_survives_2_failures_and_a_departure_after_a_handoff_with_7_signers() {
    assert_eq!(count_refusals_after_missed_handoff(0), 0);
    assert_eq!(count_refusals_after_missed_handoff(2), 0, "known issue: the record is unreadable");
}

/// Three members leave, and their first `full_count` successors have full stores.
fn is_repaired_with_full_successors(full_count: usize) -> bool {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let members = cluster.shuffle_members();
    let mut excluded = members[..3].to_vec();
    for _ in 0..full_count {
        let seats = compute_target_configuration(&cluster.directory, SHARD, &excluded).seats;
        let successor = seats.iter().find(|seat| !members.contains(&seat.peer_id)).unwrap().peer_id;
        cluster.get_peer(successor).store.is_full = true;
        excluded.push(successor);
    }
    members[..3].iter().for_each(|&member| cluster.submit_departure(member));
    let is_repaired = cluster
        .run_until(Duration::from_secs(600), |it| it.metrics.handoff_count > 0 && it.is_repaired());
    assert_eq!(cluster.report.failures, []);
    is_repaired
}

#[test]
#[should_panic(expected = "known issue: the shard is not repaired")]
fn shard_is_repaired_although_5_candidates_have_full_stores() {
    assert!(is_repaired_with_full_successors(2));
    assert!(is_repaired_with_full_successors(5), "known issue: the shard is not repaired");
}
