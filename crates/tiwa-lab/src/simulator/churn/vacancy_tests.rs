//! Handoffs that unseat no holder of a missing fragment, and so do not wait for it.

use std::time::Duration;

use tiwa_protocol::{
    handoff::{DEFAULT_REPAIR_BYTES_PER_S, ShardHost},
    placement::compute_target_configuration,
};

use super::{
    ChurnScenario,
    byzantine_scripts::SHARD,
    cluster::Cluster,
    redundancy_tests::{list_members, measure_copy_bytes},
    release::splicing::commit_withheld_records,
};
use crate::simulator::client::OperationKind;

/// Stops `departure_count` members of a shard whose newcomers copy at `bytes_per_s`.
fn start_departures(departure_count: usize, bytes_per_s: u64) -> Cluster {
    let mut cluster = Cluster::start(1, 1, 40);
    cluster.clients.scenario.multi_stripe_probability = 0.0;
    cluster.save_records();
    let members = list_members(&cluster);
    for spare in cluster.list_peer_ids().into_iter().filter(|id| !members.contains(id)) {
        let peer = cluster.get_peer(spare);
        peer.host = Some(ShardHost::new(peer.identity_key.clone(), bytes_per_s));
    }
    members[..departure_count].iter().for_each(|&member| cluster.get_peer(member).host = None);
    cluster
}

#[test]
fn shard_with_3_vacant_seats_serves_within_5_minutes_although_its_newcomers_are_slow() {
    for bytes_per_s in [DEFAULT_REPAIR_BYTES_PER_S, measure_copy_bytes() / 1000] {
        let mut cluster = start_departures(3, bytes_per_s);
        assert!(cluster.run_until(Duration::from_secs(300), |it| it.metrics.handoff_count > 0));
        cluster.run_for(Duration::from_secs(2));
        assert_eq!((cluster.read_records(), cluster.report.failures), (0, Vec::new()));
    }
}

#[test]
fn vacant_seat_is_filled_before_its_fragments_which_then_follow() {
    // Rebuilding a fragment takes 5 others, so this takes 200 s.
    let mut cluster = start_departures(1, measure_copy_bytes() / 40);
    let departed_at = cluster.scheduler.now();
    assert!(cluster.run_until(Duration::from_secs(30), |it| it.metrics.handoff_count > 0));
    println!("seated after {:?}", cluster.scheduler.now().duration_since(departed_at));
    cluster.run_for(Duration::from_secs(10));
    assert!(!cluster.is_repaired());
    assert!(cluster.run_until(Duration::from_secs(300), Cluster::is_repaired));
    println!("complete after {:?}", cluster.scheduler.now().duration_since(departed_at));
    assert_eq!(cluster.metrics.handoff_count, 1);
    cluster.run_operations(OperationKind::FinalRead);
    assert_eq!(cluster.into_report().0.failures, []);
}

/// Returns the cluster after a handoff of records whose fifth fragments a faulty member withholds,
/// once every repair of them has failed. A join causes it if `is_join`, and otherwise a restart.
pub(super) fn run_handoff_with_withheld_fragments(is_join: bool) -> Cluster {
    let mut cluster = Cluster::start(1, 1, 1);
    let faulty = commit_withheld_records(&mut cluster);
    let seats = cluster.directory.get_configuration(SHARD).seats;
    if !is_join {
        cluster.get_peer(faulty).restart_process();
    }
    while is_join && compute_target_configuration(&cluster.directory, SHARD, &[]).seats == seats {
        cluster.add_peer();
        cluster.run_for(Duration::from_secs(4));
    }
    assert!(cluster.run_until(Duration::from_secs(300), |it| it.metrics.handoff_count > 0));
    cluster.run_for(Duration::from_secs(150));
    assert_eq!(cluster.report.failures, []);
    cluster
}

#[test]
fn owner_and_one_member_keep_a_shard_sealed_for_under_20_s() {
    let duration = run_handoff_with_withheld_fragments(false).metrics.max_seal_duration;
    println!("sealed for {duration:?}");
    assert!(duration.as_secs() < 20, "the shard was sealed for {duration:?}");
}

#[test]
fn owner_and_one_member_keep_a_shard_sealed_for_under_20_s_during_a_join() {
    let duration = run_handoff_with_withheld_fragments(true).metrics.max_seal_duration;
    println!("sealed for {duration:?}");
    assert!(duration.as_secs() < 20, "the shard was sealed for {duration:?}");
}

/// With these seeds, the degraded shard's vacant seat is filled during the repair.
#[test]
fn shard_whose_vacant_seat_is_filled_is_still_repaired_first() {
    for seed in [104, 106, 135, 218, 259] {
        assert_eq!(ChurnScenario::SlowRepair.run_script(seed).into_report().0.failures, []);
    }
}
