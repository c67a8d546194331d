//! Scenarios with releases. Each starts about 1 s after the Unix epoch, on one shard.

use std::time::Duration;

use rand::RngExt;
use tiwa_protocol::{
    directory::PeerId,
    placement::{QUORUM, ShardId},
    register::MemoryStore,
    release::{Ballot, RoundMessage},
};

use super::{
    clients::{INTERVAL_MS, Update},
    interceptor::Strategy,
};
use crate::simulator::churn::cluster::{Cluster, Peer};

pub(super) const DEADLINE_MS: u64 = 12_000;
/// One record for each.
const UPDATES: [Option<Update>; 5] = [
    Some(Update::CheckIn(0)),
    Some(Update::Overwrite),
    Some(Update::Delete),
    Some(Update::Set(DEADLINE_MS)),
    None,
];

pub fn race_deadlines(cluster: &mut Cluster) {
    cluster.add_releases(2 * UPDATES.len(), DEADLINE_MS);
    cluster.loss_probability = cluster.rng.random_range(0.0..0.05);
    let ([victim, ..], fault_index) = (cluster.shuffle_members(), cluster.rng.random_range(0..5));
    run_race(cluster, |cluster| match fault_index {
        0 | 1 => cluster.get_peer(victim).restart_process(),
        2 => cluster.submit_departure(victim),
        3 => cluster.get_peer(victim).store.is_sync_failing = true,
        _ => cluster.get_peer(victim).host = None,
    });
    cluster.get_peer(victim).store.is_sync_failing = false;
}

pub fn race_deadlines_with_liars(cluster: &mut Cluster) {
    cluster.add_releases(2 * UPDATES.len(), DEADLINE_MS);
    let (members, probability) = (cluster.shuffle_members(), cluster.rng.random_range(0.5..=1.0));
    start_lying(cluster, &members[..4], Strategy::VoteForAll(probability));
    run_race(cluster, |cluster| cluster.get_peer(members[0]).restart_process());
    cluster.run_for(Duration::from_secs(35));
    replay_certificates(cluster);
}

pub fn race_final_deadlines(cluster: &mut Cluster) {
    let max_time_ms = DEADLINE_MS - cluster.rng.random_range(0..4000);
    cluster.releases.max_check_in_ms = Some(max_time_ms);
    race_deadlines_with_liars(cluster);
    let final_deadline_ms = max_time_ms + INTERVAL_MS;
    for time_ms in [final_deadline_ms - 5000, final_deadline_ms - 200, final_deadline_ms + 500] {
        cluster.run_until_time(time_ms);
        for record_id in cluster.list_release_records().into_iter().step_by(UPDATES.len()) {
            cluster.start_update(record_id, Update::CheckIn(0));
        }
    }
}

/// Postponements and keys race the first deadline. Every key is then revoked, and races the next one.
pub fn race_revocations(cluster: &mut Cluster) {
    const REVOKED_DEADLINE_MS: u64 = DEADLINE_MS + 3 * INTERVAL_MS;
    let updates = [Update::Postpone(INTERVAL_MS), Update::KeyCheckIn(0), Update::KeyCheckIn(1)];
    cluster.add_releases(3 * updates.len(), DEADLINE_MS);
    let (members, probability) = (cluster.shuffle_members(), cluster.rng.random_range(0.5..=1.0));
    start_lying(cluster, &members[..4], Strategy::VoteForAll(probability));
    let records = Vec::from_iter(cluster.list_release_records().into_iter().zip(updates.repeat(3)));
    let race_deadline = |cluster: &mut Cluster, deadline_ms: u64| {
        // The first third of the updates are in time.
        for (group, lead_ms) in records.chunks(updates.len()).zip([3000..4000, 200..500, 0..200]) {
            let time_ms = deadline_ms - cluster.rng.random_range(lead_ms);
            cluster.run_until_time(time_ms);
            group.iter().for_each(|&(record_id, update)| cluster.start_update(record_id, update));
        }
        cluster.finish_release_operations();
    };
    race_deadline(cluster, DEADLINE_MS);
    for &(record_id, _) in &records {
        cluster.start_update(record_id, Update::Revoke(REVOKED_DEADLINE_MS));
    }
    cluster.finish_release_operations();
    run_handoff(cluster, members[0]);
    race_deadline(cluster, REVOKED_DEADLINE_MS);
    run_handoff(cluster, members[1]);
    cluster.run_until_time(REVOKED_DEADLINE_MS + INTERVAL_MS / 2);
    collect_all(cluster);
    let deadlines = [0, 1, 2].map(|index| cluster.get_record(records[index].0).deadline_ms);
    cluster.check_expectation(
        deadlines[0] > deadlines[2]
            && deadlines[2] > deadlines[1]
            && deadlines[1] == Some(REVOKED_DEADLINE_MS),
        "a postponement and the next key move the deadline, and the revoked key does not",
    );
}

pub fn split_committee(cluster: &mut Cluster) {
    hide_updates(cluster, 4);
}

/// Saves the updates on the liars and as few others as possible. The liars then make the remaining 2
/// members vote, before and after the deadline, and hide the check-ins in a handoff.
pub(super) fn hide_updates(cluster: &mut Cluster, liar_count: usize) {
    cluster.add_releases(UPDATES.len(), DEADLINE_MS);
    let (members, ballots) = (cluster.shuffle_members(), list_first_ballots(cluster));
    let (liars, uninformed) = (&members[..liar_count], members[QUORUM..].to_vec());
    start_lying(cluster, liars, Strategy::VoteForAll(1.0));
    cluster.releases.unreachable_members = uninformed.clone();
    cluster.get_interceptor().is_lost =
        Some(Box::new(move |from, to, _| uninformed.contains(&from) != uninformed.contains(&to)));
    cluster.run_until_time(DEADLINE_MS - 6000);
    start_updates(cluster);
    cluster.save_updates();
    for ballot in ballots {
        for &liar in liars {
            members[liar_count..].iter().for_each(|&to| cluster.support_ballot(liar, to, ballot));
        }
    }
    cluster.run_until_time(DEADLINE_MS - 1000);
    collect_all(cluster);
    cluster.run_until_time(DEADLINE_MS + 3000);
    run_handoff(cluster, liars[0]);
}

pub fn withhold_certificates(cluster: &mut Cluster) {
    cluster.add_releases(UPDATES.len(), DEADLINE_MS);
    let members = cluster.shuffle_members();
    start_lying(cluster, &members[..4], Strategy::WithholdVotes);
    cluster.run_until_time(DEADLINE_MS + 2000);
    let certificate_count = cluster.get_interceptor().list_certificates().len();
    cluster.check_expectation(certificate_count == UPDATES.len(), "the liars hold certificates");
    cluster.get_interceptor().strategy = Some(Strategy::Abstain);
    run_handoff(cluster, members[0]);
    start_updates(cluster);
    cluster.save_updates();
    replay_certificates(cluster);
    run_handoff(cluster, members[0]);
    replay_certificates(cluster);
}

/// Members forget the receipts of saved updates, and their votes or certificates for other records.
pub fn roll_back_voters(cluster: &mut Cluster) {
    cluster.add_releases(2 * UPDATES.len(), DEADLINE_MS);
    let (members, rollback_count) = (cluster.shuffle_members(), cluster.rng.random_range(2..=4));
    let snapshots = copy_stores(cluster, &members[..rollback_count]);
    start_updates(cluster);
    cluster.save_updates();
    let step_index = cluster.rng.random_range(0..3);
    let informed = members[..cluster.rng.random_range(2..=QUORUM)].to_vec();
    cluster.get_interceptor().is_lost = Some(Box::new(move |_, to, message| {
        let message_step_index = match message {
            RoundMessage::Vote(..) => 0,
            RoundMessage::Certificate(_) | RoundMessage::Acknowledge => 1,
            RoundMessage::Fired(..) => 2,
            _ => return false,
        };
        message_step_index >= step_index && !informed.contains(&to)
    }));
    cluster.run_until_time(DEADLINE_MS + 1500);
    restore_stores(cluster, snapshots);
    for (record_id, update) in cluster.list_release_records().into_iter().rev().zip(UPDATES) {
        update.into_iter().for_each(|update| cluster.start_update(record_id, update));
    }
    cluster.wait_for_handoff();
}

/// Rolls back `snapshots`, restarts every peer, and waits for a handoff without `late_members`.
fn restart_without_members(
    cluster: &mut Cluster,
    snapshots: Vec<(PeerId, MemoryStore)>,
    late_members: &[PeerId],
) {
    restore_stores(cluster, snapshots);
    cluster.peers.iter_mut().for_each(Peer::restart_process);
    cluster.get_interceptor().stop_interfering();
    cluster.set_partitioned(late_members, true);
    cluster.wait_for_repair();
}

/// Returns the 3 partitioned members that alone still hold the certificates.
pub(super) fn hide_certificates(cluster: &mut Cluster, may_fire: bool) -> Vec<PeerId> {
    cluster.add_releases(UPDATES.len(), DEADLINE_MS);
    let members = cluster.shuffle_members();
    let snapshots = copy_stores(cluster, &members[..4]);
    cluster.get_interceptor().is_lost = Some(Box::new(move |_, to, message| {
        let is_acknowledgement =
            matches!(message, RoundMessage::Certificate(_) | RoundMessage::Acknowledge);
        members[4..6].contains(&to) || (is_acknowledgement && !may_fire)
    }));
    cluster.run_until_time(DEADLINE_MS + 2000);
    if may_fire {
        collect_all(cluster);
    }
    restart_without_members(cluster, snapshots, &members[6..]);
    members[6..].to_vec()
}

pub fn delay_certificates(cluster: &mut Cluster) {
    let late_members = hide_certificates(cluster, true);
    cluster.set_partitioned(&late_members, false);
    cluster.wait_for_handoff();
    start_updates(cluster);
}

/// Some check-ins reach 6 members, and the others all 9.
pub fn check_in_before_late_seals(cluster: &mut Cluster) {
    let late_members = hide_certificates(cluster, true);
    for (record_ids, unreachable_count) in cluster.list_release_records().chunks(3).zip([3, 0]) {
        cluster.releases.unreachable_members =
            cluster.shuffle_members()[..unreachable_count].into();
        record_ids
            .iter()
            .for_each(|&record_id| cluster.start_update(record_id, Update::CheckIn(0)));
        cluster.finish_release_operations();
    }
    cluster.set_partitioned(&late_members, false);
    cluster.wait_for_handoff();
    start_updates(cluster);
}

pub fn defer_certificates(cluster: &mut Cluster) {
    let certificate_holders = hide_certificates(cluster, false);
    let members = cluster.shuffle_members();
    let snapshots = copy_stores(cluster, &members[..4]);
    cluster.releases.unreachable_members = members[4..6].into();
    cluster.start_update(cluster.list_release_records()[0], Update::Delete);
    cluster.save_updates();
    cluster.releases.unreachable_members.clear();
    cluster.set_partitioned(&certificate_holders, false);
    restart_without_members(cluster, snapshots, &members[6..]);
    cluster.run_for(Duration::from_secs(40));
    cluster.set_partitioned(&members[6..], false);
    cluster.wait_for_handoff();
    let is_received = cluster.run_until(Duration::from_secs(300), |cluster| {
        cluster.releases.records.values().skip(1).all(|record| record.is_received)
    });
    let certificate_count = cluster.get_interceptor().list_certificates().len();
    cluster.check_expectation(
        is_received && certificate_count == UPDATES.len(),
        "the deferred certificates fire the other releases, without a second vote",
    );
}

pub fn delay_rounds(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    for (partitioned_count, inbox_delay) in [(4, Duration::ZERO), (0, Duration::from_secs(14))] {
        cluster.add_releases(2, cluster.get_true_time_ms() + DEADLINE_MS);
        cluster.set_partitioned(&members[..partitioned_count], true);
        members.iter().for_each(|&member| cluster.get_peer(member).inbox_delay = inbox_delay);
        cluster.run_for(Duration::from_secs(70));
        cluster.set_partitioned(&members, false);
        members.iter().for_each(|&member| cluster.get_peer(member).inbox_delay = Duration::ZERO);
        let is_received = cluster.run_until(Duration::from_secs(300), |cluster| {
            cluster.releases.records.values().all(|record| record.is_received)
        });
        cluster.check_expectation(
            is_received && cluster.seals.is_empty(),
            "a round that a partition or an overload delays starts no handoff",
        );
    }
    run_handoff(cluster, members[0]);
}

/// Four members' clocks are up to 30% fast, 2 are up to 30% slow, and the owners' are hours wrong.
pub fn skew_clocks(cluster: &mut Cluster) {
    let deadline_ms = 10 * DEADLINE_MS;
    cluster.add_releases(3, deadline_ms);
    for (index, peer_id) in cluster.shuffle_members().into_iter().enumerate().take(6) {
        let rate = cluster.rng.random_range(if index < 4 { 1.2..1.3 } else { 0.7..1.0 });
        cluster.get_peer(peer_id).clock_skew = Some((cluster.scheduler.now(), rate));
    }
    cluster.run_until_time(deadline_ms - 10_000);
    for (record_id, error_ms) in
        cluster.list_release_records().into_iter().zip([-7_200_000, 7_200_000])
    {
        cluster.start_update(record_id, Update::CheckIn(error_ms));
    }
    cluster.save_updates();
    cluster.run_until_time(deadline_ms - 500);
    collect_all(cluster);
    let [member, ..] = cluster.shuffle_members();
    run_handoff(cluster, member);
}

/// Starts `inject_fault`, each record's update and an early collection close to the deadline.
fn run_race(cluster: &mut Cluster, inject_fault: impl Fn(&mut Cluster)) {
    let records = cluster.list_release_records().into_iter().zip(UPDATES.into_iter().cycle());
    let mut draw_time =
        |lead_ms| cluster.rng.random_range(DEADLINE_MS - lead_ms..DEADLINE_MS + 500);
    let mut steps = vec![(draw_time(2000), None)];
    for (record_id, update) in records {
        steps.push((draw_time(2000), Some((record_id, None))));
        steps.push((draw_time(500), Some((record_id, update))));
    }
    steps.sort_by_key(|&(time_ms, _)| time_ms);
    for (time_ms, step) in steps {
        cluster.run_until_time(time_ms);
        match step {
            None => inject_fault(cluster),
            Some((record_id, None)) => cluster.start_collections(record_id),
            Some((record_id, Some(update))) => cluster.start_update(record_id, update),
        }
    }
    cluster.run_for(Duration::from_secs(2));
}

pub(super) fn start_lying(cluster: &mut Cluster, liars: &[PeerId], strategy: Strategy) {
    let interceptor = cluster.get_interceptor();
    (interceptor.liars, interceptor.strategy) = (liars.to_vec(), Some(strategy));
}

fn start_updates(cluster: &mut Cluster) {
    for (record_id, update) in cluster.list_release_records().into_iter().zip(UPDATES) {
        update.into_iter().for_each(|update| cluster.start_update(record_id, update));
    }
}

pub(super) fn collect_all(cluster: &mut Cluster) {
    cluster.list_release_records().into_iter().for_each(|id| cluster.start_collections(id));
    cluster.finish_release_operations();
}

fn run_handoff(cluster: &mut Cluster, restarted_member: PeerId) {
    cluster.get_peer(restarted_member).restart_process();
    cluster.wait_for_handoff();
    cluster.wait_for_repair();
}

pub(super) fn copy_stores(
    cluster: &mut Cluster,
    peer_ids: &[PeerId],
) -> Vec<(PeerId, MemoryStore)> {
    peer_ids.iter().map(|&peer_id| (peer_id, cluster.get_peer(peer_id).store.clone())).collect()
}

pub(super) fn restore_stores(cluster: &mut Cluster, snapshots: Vec<(PeerId, MemoryStore)>) {
    for (peer_id, snapshot) in snapshots {
        cluster.get_peer(peer_id).store = snapshot;
        cluster.get_peer(peer_id).restart_process();
    }
}

/// Lists a ballot without a check-in for each release so far.
fn list_first_ballots(cluster: &Cluster) -> Vec<Ballot> {
    let configuration = cluster.directory.get_configuration(ShardId(0)).id;
    let ballots = cluster.releases.records.iter().flat_map(|(&record_id, record)| {
        let versions = record.envelope_hashes.keys();
        versions.map(move |&(version, header_hash)| Ballot {
            configuration,
            record_id,
            version,
            check_in_ms: None,
            header_hash,
        })
    });
    ballots.collect()
}

/// Every liar sends every member each certificate so far, and recipients then try to collect.
fn replay_certificates(cluster: &mut Cluster) {
    for certificate in cluster.get_interceptor().list_certificates() {
        let liars = cluster.get_interceptor().liars.clone();
        for to in cluster.shuffle_members().into_iter().filter(|to| !liars.contains(to)) {
            for &liar in &liars {
                let messages = vec![RoundMessage::Certificate(certificate.clone())];
                cluster.send_round_messages(liar, to, certificate.ballot, messages);
            }
        }
    }
    cluster.run_for(Duration::from_secs(1));
    collect_all(cluster);
}
