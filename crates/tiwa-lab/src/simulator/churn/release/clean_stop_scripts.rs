//! Scenarios in which every peer stops cleanly, and some members never return.

use std::time::Duration;

use tiwa_protocol::directory::PeerId;

use super::scripts::{DEADLINE_MS, copy_stores, restore_stores};
use crate::simulator::churn::{cluster::Cluster, scenarios::RECORD_COUNT};

pub fn restart_five_members(cluster: &mut Cluster) {
    cluster.add_releases(2, DEADLINE_MS);
    cluster.run_for(Duration::from_secs(1));
    let members = cluster.shuffle_members();
    restart_cleanly(cluster, &members[5..]);
    cluster.wait_for_repair();
    let refusal_count = cluster.read_records();
    cluster.check_expectation(refusal_count == 0, "5 cleanly stopped members confirm every record");
}

/// No returning member has the second write: 2 have missed it, and 4 are restored after their stop.
pub fn restore_after_clean_stop(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    let snapshots = copy_stores(cluster, &members[..4]);
    cluster.set_partitioned(&members[4..6], true);
    cluster.save_records();
    cluster.run_for(Duration::from_millis(200));
    cluster.set_partitioned(&members[4..6], false);
    restart_cleanly(cluster, &members[6..]);
    restore_stores(cluster, snapshots);
    cluster.wait_for_repair();
    let refusal_count = cluster.read_records();
    cluster.check_expectation(refusal_count == RECORD_COUNT, "reads refuse with 2 intact disks");
    cluster.save_records();
    members[6..].iter().for_each(|&member| cluster.get_peer(member).restart_process());
    cluster.wait_for_handoff();
}

/// Stops every peer cleanly, and starts all but `absent_members`.
fn restart_cleanly(cluster: &mut Cluster, absent_members: &[PeerId]) {
    for peer_id in cluster.list_peer_ids() {
        cluster.call_host(peer_id, |host, store, now, rng| host.handle_shutdown(store, now, rng));
        cluster.get_peer(peer_id).restart_process();
    }
    absent_members.iter().for_each(|&member| cluster.get_peer(member).host = None);
}

#[cfg(test)]
mod tests {
    use tiwa_protocol::directory::Entry;

    use super::*;
    use crate::simulator::{
        churn::{byzantine_scripts::SHARD, cluster::Peer},
        client::OperationKind,
    };

    /// All peers stop cleanly just before an activation, and 4 signers never return. Of the other members,
    /// `early_count` have stopped before the proposal.
    fn count_refusals_after_stop_during_handoff(early_count: usize) -> usize {
        let mut cluster = Cluster::start(1, 1, RECORD_COUNT);
        cluster.save_records();
        let members = cluster.directory.get_configuration(SHARD).seats.map(|seat| seat.peer_id);
        cluster.get_peer(members[0]).restart_process();
        let deadline = cluster.scheduler.now() + Duration::from_secs(30);
        while cluster.seals.is_empty() && cluster.scheduler.now() < deadline {
            cluster.run_for(Duration::from_micros(1));
        }
        for &member in &members[4 - early_count..4] {
            cluster
                .call_host(member, |host, store, now, rng| host.handle_shutdown(store, now, rng));
            cluster.get_peer(member).host = None;
        }
        assert!(cluster.run_until(Duration::from_secs(30), |cluster| {
            cluster.pending_entries.iter().any(|entry| matches!(entry, Entry::Activation(_)))
        }));
        restart_cleanly(&mut cluster, &members[5..]);
        cluster.wait_for_repair();
        assert!(cluster.metrics.handoff_count > 1);
        let refusal_count = cluster.read_records();
        if refusal_count == 0 {
            cluster.run_operations(OperationKind::FinalRead);
            assert_eq!(cluster.into_report().0.failures, []);
        }
        refusal_count
    }

    #[test]
    fn five_signers_confirm_records_after_a_clean_stop_during_their_activation() {
        assert_eq!(count_refusals_after_stop_during_handoff(0), 0);
    }

    #[test]
    fn member_that_stopped_cleanly_before_the_proposal_counts_as_the_fifth() {
        assert_eq!(count_refusals_after_stop_during_handoff(1), 0);
    }

    #[test]
    #[should_panic(expected = "known issue: a crash of all peers")]
    fn six_intact_members_confirm_records_after_a_crash() {
        let mut cluster = Cluster::start(1, 1, RECORD_COUNT);
        cluster.save_records();
        cluster.peers.iter_mut().for_each(Peer::restart_process);
        for &member in &cluster.shuffle_members()[..3] {
            cluster.get_peer(member).host = None;
        }
        cluster.wait_for_repair();
        let refusal_count = cluster.read_records();
        assert_eq!(cluster.report.failures, []);
        assert!(refusal_count == 0, "known issue: a crash of all peers needs 7 returning members");
    }

    #[test]
    fn restore_of_7_members_causes_no_stale_read_while_2_slow_members_run() {
        let mut cluster = Cluster::start(1, 1, RECORD_COUNT);
        cluster.save_records();
        let members = cluster.shuffle_members();
        let snapshots = copy_stores(&mut cluster, &members[2..]);
        cluster.save_records();
        for &member in &members[..2] {
            cluster.get_peer(member).inbox_delay = Duration::from_secs(1);
        }
        restore_stores(&mut cluster, snapshots);
        cluster.wait_for_handoff();
        members[..2].iter().for_each(|&it| cluster.get_peer(it).inbox_delay = Duration::ZERO);
        cluster.wait_for_repair();
        assert_eq!(cluster.report.failures, []);
        assert_eq!(cluster.read_records(), RECORD_COUNT, "an old version is confirmed");
    }

    /// Restores `count` members to before `write_count` writes, and tells each that its store is old.
    fn count_refusals_after_a_detected_restore(count: usize, write_count: usize) -> usize {
        let mut cluster = Cluster::start(1, 1, RECORD_COUNT);
        cluster.save_records();
        let members = cluster.shuffle_members();
        let snapshots = copy_stores(&mut cluster, &members[..count]);
        (0..write_count).for_each(|_| cluster.save_records());
        restore_stores(&mut cluster, snapshots);
        for &member in &members[..count] {
            cluster.get_peer(member).host.as_mut().unwrap().set_outdated(true);
        }
        cluster.run_for(Duration::from_secs(5));
        // A later process has an up-to-date log.
        members[..count].iter().for_each(|&member| cluster.get_peer(member).restart_process());
        cluster.run_for(Duration::from_secs(30));
        assert_eq!(cluster.report.failures, []);
        cluster.read_records()
    }

    #[test]
    fn members_that_know_their_stores_are_old_confirm_no_record() {
        assert_eq!(count_refusals_after_a_detected_restore(9, 1), RECORD_COUNT);
        assert_eq!(count_refusals_after_a_detected_restore(6, 0), 0);
    }

    #[test]
    #[should_panic(expected = "known issue: a restore of members")]
    fn restore_of_members_alone_causes_no_stale_read() {
        let mut cluster = Cluster::start(1, 1, RECORD_COUNT);
        cluster.save_records();
        let members = cluster.shuffle_members();
        let snapshots = copy_stores(&mut cluster, &members);
        cluster.save_records();
        restore_stores(&mut cluster, snapshots);
        cluster.wait_for_repair();
        assert_eq!(cluster.report.failures, []);
        let refusal_count = cluster.read_records();
        assert!(refusal_count == RECORD_COUNT, "known issue: a restore of members is not detected");
    }
}
