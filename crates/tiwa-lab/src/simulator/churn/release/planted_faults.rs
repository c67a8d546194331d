//! Faults beyond the budget, which the simulator must report.

use std::time::Duration;

use super::scripts::{DEADLINE_MS, collect_all, copy_stores, hide_updates, restore_stores};
use crate::{
    checker::ViolationKind::{self, *},
    simulator::{Failure, churn::cluster::Cluster},
};

#[track_caller]
fn assert_violations(script: impl Fn(&mut Cluster), expected_kinds: &[ViolationKind]) {
    let mut cluster = Cluster::start(1, 1, 0);
    script(&mut cluster);
    let failures = cluster.into_report().0.failures;
    for kind in expected_kinds {
        let is_kind =
            |failure: &Failure| matches!(failure, Failure::Violation(found) if found.kind == *kind);
        assert!(failures.iter().any(is_kind), "{kind:?} is not in {failures:?}");
    }
}

#[test]
fn five_liars_fire_releases_after_saved_updates() {
    let expected = [FiredAfterCheckIn, FiredAfterCancel, ReplacedReleaseFired];
    assert_violations(|cluster| hide_updates(cluster, 5), &expected);
}

#[test]
fn fast_authority_clocks_let_a_recipient_collect_early() {
    let script = |cluster: &mut Cluster| {
        cluster.add_releases(1, DEADLINE_MS);
        // Without the observer and the feeds, only the collection shows the firing.
        (cluster.releases.interceptor, cluster.clock_offset) = (None, Duration::from_secs(5));
        cluster.run_until_time(DEADLINE_MS - 1000);
        collect_all(cluster);
    };
    assert_violations(script, &[EarlyRelease]);
}

#[test]
fn rollback_of_every_disk_certifies_a_release_twice() {
    let script = |cluster: &mut Cluster| {
        cluster.add_releases(1, DEADLINE_MS);
        let members = cluster.shuffle_members();
        let snapshots = copy_stores(cluster, &members);
        cluster.run_until_time(DEADLINE_MS + 2000);
        restore_stores(cluster, snapshots);
        cluster.wait_for_releases();
    };
    assert_violations(script, &[DuplicateRelease]);
}

#[test]
fn permanent_message_loss_misses_a_release() {
    let script = |cluster: &mut Cluster| {
        cluster.add_releases(1, DEADLINE_MS);
        cluster.get_interceptor().is_lost = Some(Box::new(|_, _, _| true));
        cluster.wait_for_releases();
    };
    assert_violations(script, &[MissedRelease]);
}
