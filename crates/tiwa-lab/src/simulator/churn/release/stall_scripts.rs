//! Scenarios in which releases fall due, or are postponed, during a stall of the directory.

use std::time::Duration;

use rand::RngExt;
use tiwa_protocol::{directory::PeerId, placement::QUORUM};

use super::{clients::Update, interceptor::Strategy, scripts::start_lying};
use crate::{
    history::{Action, ReleaseEvent},
    simulator::churn::{
        adversary::Misbehavior, cluster::Cluster, stall_scripts::apply_random_stall_fault,
    },
};

const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(90);

impl Cluster {
    fn count_firings(&self) -> usize {
        let history = self.report.history.iter();
        let is_firing = |action: &Action| {
            matches!(action, Action::Release { event: ReleaseEvent::Fired { .. }, .. })
        };
        history.filter(|entry| is_firing(&entry.action)).count()
    }

    /// Cuts off the last 3 of `members` until the others have suspended, and those have replicas.
    pub fn suspend_committee(&mut self, members: &[PeerId]) {
        self.set_partitioned(&members[QUORUM - 1..], true);
        let is_suspended = self.run_until(SUSPENSION_TIMEOUT, |cluster| {
            cluster.count_suspended_members() == QUORUM - 1
                && cluster.list_complete_replicas().len() == 3
        });
        self.check_expectation(is_suspended, "6 members without a quorum suspend");
        self.run_for(Duration::from_secs(5));
    }

    pub fn resume_committee(&mut self, members: &[PeerId]) {
        self.set_partitioned(members, false);
        let is_resumed = self.run_until(SUSPENSION_TIMEOUT, |it| it.count_suspended_members() == 0);
        self.check_expectation(is_resumed, "a returning quorum resumes without the directory");
    }
}

/// Two releases fall due while the members are suspended. They resume, and one owner checks in.
pub fn resume_without_directory(cluster: &mut Cluster) {
    cluster.add_releases(2, 200_000);
    let (members, record_ids) = (cluster.shuffle_members(), cluster.list_release_records());
    cluster.start_stall();
    cluster.suspend_committee(&members);
    cluster.run_until_time(400_000);
    cluster.resume_committee(&members);
    cluster.run_for(Duration::from_secs(60));
    cluster.check_expectation(cluster.count_firings() == 0, "resuming starts the grace period");
    cluster.start_update(record_ids[0], Update::Set(2_000_000));
    cluster.save_updates();
    cluster.save_records();
    let has_fired = cluster.run_until(Duration::from_secs(300), |it| it.count_firings() == 1);
    cluster.check_expectation(has_fired, "a release fires without the directory");
    // The second statements must show both the firing and the update.
    cluster.suspend_committee(&members);
    members[QUORUM - 1..].iter().for_each(|&member| cluster.get_peer(member).host = None);
    cluster.stop_peers_gradually(&members[..QUORUM - 1]);
    cluster.recover_from_stall();
    cluster.start_update(record_ids[0], Update::Overwrite);
    cluster.save_updates();
}

/// Two releases fall due while no member is left. One owner acts a minute after the stall.
pub fn outlast_every_member(cluster: &mut Cluster) {
    cluster.add_releases(2, 500_000);
    let members = cluster.shuffle_members();
    cluster.start_stall();
    cluster.stop_peers_gradually(&members);
    cluster.recover_from_stall();
    cluster.run_for(Duration::from_secs(60));
    cluster.check_expectation(cluster.count_firings() == 0, "a merge starts the grace period");
    cluster.start_update(cluster.list_release_records()[0], Update::Overwrite);
    cluster.save_updates();
}

/// Members, replicas and links fail and return at random under load, and so does the directory.
pub fn return_at_random(cluster: &mut Cluster) {
    let deadline_ms = cluster.rng.random_range(100_000..400_000);
    cluster.add_releases(4, deadline_ms);
    let members = cluster.shuffle_members();
    start_lying(cluster, &members[..2], Strategy::VoteForAll(1.0));
    cluster.stall_faults.equivocating_witnesses = members[..2].to_vec();
    cluster.loss_probability = cluster.rng.random_range(0.0..0.03);
    cluster.clients.load_probability = 0.02;
    cluster.start_stall();
    for _ in 0..cluster.rng.random_range(4..20) {
        apply_random_stall_fault(cluster, &members);
        let duration_ms = cluster.rng.random_range(0..45_000);
        cluster.run_for(Duration::from_millis(duration_ms));
        let record_id = cluster.list_release_records()[cluster.rng.random_range(0..3)];
        cluster.start_update(record_id, Update::CheckIn(0));
        cluster.check_escrow_secrecy();
    }
    cluster.end_stall();
    let duration_ms = cluster.rng.random_range(0..40_000);
    cluster.run_for(Duration::from_millis(duration_ms));
    cluster.set_partitioned(&cluster.list_peer_ids(), false);
    cluster.stall_faults.cut_links.clear();
    cluster.get_peer(members[0]).restart_process();
    cluster.wait_for_handoff();
}

pub fn finalize_cancelled_statements(cluster: &mut Cluster) {
    revive_statements(cluster, 3, false);
}

/// The members resume on the fewest cancellations, and an owner cancels its release. Every honest witness that has
/// cancelled is then cut off and removed, while the liars and the uninformed one finalize.
///
/// With `is_decision_lost`, one honest witness forgets that it has cancelled, and stays reachable.
pub fn revive_statements(cluster: &mut Cluster, liar_count: usize, is_decision_lost: bool) {
    cluster.add_releases(2, 200_000);
    let members = cluster.shuffle_members();
    start_lying(cluster, &members[..liar_count], Strategy::VoteForAll(1.0));
    cluster.stall_faults.equivocating_witnesses = members[..liar_count].to_vec();
    cluster.start_stall();
    cluster.suspend_committee(&members);
    let replicas = cluster.list_complete_replicas();
    let (uninformed, mut informed) = replicas.split_at(replicas.len().min(1));
    if is_decision_lost {
        cluster.stall_faults.equivocating_witnesses.extend(informed.split_off_first());
    }
    cluster.stall_faults.uninformed_witnesses = uninformed.to_vec();
    cluster.resume_committee(&members);
    cluster.start_update(cluster.list_release_records()[0], Update::Overwrite);
    cluster.save_updates();
    cluster.set_misbehavior(&members[..liar_count], Some(Misbehavior::DealButHideCommits));
    let absent = [&members[liar_count..], informed].concat();
    cluster.set_partitioned(&absent, true);
    cluster.end_stall();
    cluster.run_for(Duration::from_secs(400));
    cluster.set_partitioned(&absent, false);
    cluster.set_misbehavior(&members, None);
    cluster.wait_for_repair();
}
