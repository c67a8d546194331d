//! Peers with full stores or repeated restarts, which must not block or multiply handoffs.

use std::time::Duration;

use tiwa_protocol::placement::compute_target_configuration;

use super::{byzantine_scripts::SHARD, cluster::Cluster};

/// Three members leave, and their first `full_count` successors have full stores.
fn is_repaired_with_full_successors(full_count: usize) -> bool {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.reports_full_stores = true;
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
fn shard_is_repaired_although_5_candidates_have_full_stores() {
    assert!(is_repaired_with_full_successors(2));
    assert!(is_repaired_with_full_successors(5), "the shard is not repaired");
}

#[test]
fn restarts_of_one_member_cause_no_more_handoffs_than_its_requests() {
    // The serving period doubles from 5 s to 160 s.
    const MAX_HANDOFF_COUNT: usize = 6;
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let [member, ..] = cluster.shuffle_members();
    for _ in 0..16 {
        cluster.get_peer(member).restart_process();
        cluster.run_for(Duration::from_secs(10));
    }
    assert_eq!(cluster.report.failures, []);
    let handoff_count = cluster.metrics.handoff_count;
    assert!(
        handoff_count <= MAX_HANDOFF_COUNT,
        "one member caused {handoff_count} handoffs in 160 s"
    );
}
