//! Handoffs that reduce a shard's availability, or start too late.

use std::time::Duration;

use tiwa_crypto::vss::THRESHOLD;
use tiwa_protocol::{directory::PeerStatus, register::RecordStore};

use crate::simulator::churn::{
    byzantine_scripts::SHARD,
    cluster::{Cluster, Peer},
    vacancy_tests::run_handoff_with_withheld_fragments,
};
use crate::simulator::client::OperationKind;

#[test]
#[should_panic(expected = "known issue: the network is degraded")]
fn owner_and_one_member_do_not_degrade_the_network_status() {
    let cluster = run_handoff_with_withheld_fragments(false);
    let statuses = cluster.peers.iter().flat_map(|peer| &peer.host).flat_map(|it| it.get_status());
    let report_count = statuses.filter(|status| status.loss.lacks_fragments).count();
    // The faulty member can add a report of its own.
    assert!(report_count + 1 < THRESHOLD, "known issue: the network is degraded");
}

#[test]
#[should_panic(expected = "known issue: the member has forced")]
fn member_that_is_removed_and_returns_in_a_loop_forces_under_2_handoffs_a_cycle() {
    const CYCLE_COUNT: usize = 4;
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let [member, ..] = cluster.shuffle_members();
    for _ in 0..CYCLE_COUNT {
        cluster.get_peer(member).host = None;
        assert!(cluster.run_until(Duration::from_secs(200), |cluster| {
            cluster.directory.get_peer(member).is_none_or(|it| it.status == PeerStatus::Removed)
        }));
        cluster.run_for(Duration::from_secs(3));
        cluster.get_peer(member).restart_process();
        cluster.run_for(Duration::from_secs(5));
    }
    assert_eq!(cluster.report.failures, []);
    let count = cluster.metrics.handoff_count;
    assert!(count < 2 * CYCLE_COUNT, "known issue: the member has forced {count} handoffs");
}

#[test]
#[should_panic(expected = "known issue: old shares remain")]
fn unconfirmed_shard_erases_its_old_shares_within_10_minutes() {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let (configuration, members) =
        (cluster.directory.get_configuration(SHARD).id, cluster.shuffle_members());
    cluster.peers.iter_mut().for_each(Peer::restart_process);
    members[..3].iter().for_each(|&member| cluster.get_peer(member).host = None);
    cluster.wait_for_repair();
    cluster.run_for(Duration::from_secs(660));
    assert_eq!(cluster.report.failures, []);
    let is_held = members[3..].iter().any(|&member| {
        cluster.get_peer(member).store.list_configurations().contains(&configuration)
    });
    assert!(!is_held, "known issue: old shares remain");
}

#[test]
#[should_panic(expected = "known issue: the repair waits for an audit")]
fn missed_write_is_repaired_within_35_s_although_no_report_arrives() {
    // With any one seed, an audit may happen to be early enough.
    let is_repaired = (1..=6).all(|seed| {
        let mut cluster = Cluster::start(seed, 1, 1);
        cluster.clients.unreachable_peers = cluster.shuffle_members()[..2].to_vec();
        cluster.start_operation(0, OperationKind::Overwrite);
        while cluster.report.history.is_empty() {
            cluster.run_for(Duration::from_micros(1));
        }
        assert_eq!(cluster.count_failed_operations(0), 0);
        cluster.clients.unreachable_peers = cluster.list_peer_ids();
        cluster.run_until(Duration::from_secs(35), |it| it.metrics.handoff_count > 0)
    });
    assert!(is_repaired, "known issue: the repair waits for an audit");
}
