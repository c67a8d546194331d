//! A model of the shard hosts: it paces the due handoffs, and submits their real activations.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::RngExt;
use tiwa_crypto::{hash::Digest, vss::MemberIndex};

use super::Simulation;
use crate::{
    directory::{Activation, ActivationProposal, Directory, Entry, PeerId, PeerStatus},
    placement::{
        ConfigurationId, Placement, QUORUM, ShardId, compute_score, derive_committee_key,
        is_blocked_by_silence, list_changed_candidates,
    },
    time::MonotonicTime,
};

// The shard host's values.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);
const DIRECTORY_STALL_TIMEOUT: Duration = Duration::from_secs(8);
const PEERS_PER_REPAIR_PER_S: f64 = 8.0;
const MAX_REPAIRS_PER_S: f64 = 150.0;
const PEERS_PER_JOIN_PER_S: f64 = 80.0;
const BURST_S: f64 = 2.0;
/// From the first request to the last signature, without queues.
const HANDOFF_DURATION: Duration = Duration::from_millis(1500);
/// A coordinator then reports the missing seals, unless it has 7.
const SEAL_GRACE_PERIOD: Duration = Duration::from_secs(2);

struct Handoff {
    next_step_at: MonotonicTime,
    attempt_count: usize,
    has_seals: bool,
    submission: Option<(MonotonicTime, [(PeerId, u32); 9])>,
    /// The new members that lack the seals of `overdue_members`.
    reporters: Vec<PeerId>,
    overdue_members: Vec<PeerId>,
}

#[derive(Default)]
pub struct Handoffs {
    /// By shard: its ranking key, the worst score of a member, and the members.
    committees: Vec<(u64, u64, [PeerId; 9])>,
    /// The waiting shards that have all their members, and those that lack one.
    queues: [BTreeSet<ShardId>; 2],
    running: BTreeMap<ShardId, Handoff>,
    /// The seconds of pacing that are available.
    credit_s: f64,
    pub demanded_seals: BTreeSet<(PeerId, ConfigurationId)>,
    pub completed_count: usize,
    /// From the submission to the inclusion of each completed one.
    pub inclusion_delays: Vec<Duration>,
}

impl Handoffs {
    pub fn new(directory: &Directory) -> Self {
        let shards = (0..directory.shard_count()).map(ShardId);
        Self {
            committees: shards.map(|it| describe_committee(directory, it)).collect(),
            ..<_>::default()
        }
    }

    pub fn count_submitted(&self) -> usize {
        self.running.values().filter(|handoff| handoff.submission.is_some()).count()
    }

    pub fn count_unfinished(&self) -> usize {
        self.running.len() + self.queues[0].len() + self.queues[1].len()
    }

    pub fn handle_epoch(&mut self, old: &Directory, new: &Directory, now: MonotonicTime) {
        let mut shards = BTreeSet::new();
        for shard in new.shards.iter_modified(old.epoch() + 1).map(|(key, _)| ShardId(key)) {
            self.committees[shard.0 as usize] = describe_committee(new, shard);
            let submission = self.running.remove(&shard).and_then(|handoff| handoff.submission);
            self.inclusion_delays.extend(submission.map(|(time, _)| now.duration_since(time)));
            self.completed_count += 1;
            shards.insert(shard);
        }
        let candidates = list_changed_candidates(old, new);
        let mut is_changed = vec![false; new.header.next_peer_id as usize];
        for (key, _) in new.peers.iter_modified(old.epoch() + 1) {
            is_changed[key as usize] = true;
        }
        candidates.iter().for_each(|peer| is_changed[peer.peer_id.0 as usize] = true);
        for (shard, (key, max_score, members)) in (0..).map(ShardId).zip(&self.committees) {
            if members.iter().any(|member| is_changed[member.0 as usize])
                || candidates.iter().any(|peer| compute_score(*key, peer.seed) <= *max_score)
            {
                shards.insert(shard);
            }
        }
        for shard in shards {
            self.queues.iter_mut().for_each(|queue| _ = queue.remove(&shard));
            let (active, placement) =
                (new.get_configuration(shard), Placement::compute(new, shard, &[]));
            if is_blocked_by_silence(new, &active) {
                self.running.remove(&shard);
            } else if let Some(handoff) = self.running.get_mut(&shard) {
                let is_obsolete = |(_, seats): &mut (_, [(PeerId, u32); 9])| {
                    let target = placement.build_target(|id| seats.iter().any(|it| it.0 == id));
                    target.seats.map(|seat| (seat.peer_id, seat.incarnation)) != *seats
                };
                if handoff.submission.take_if(is_obsolete).is_some() {
                    handoff.next_step_at = now + HANDOFF_DURATION;
                }
            } else if !placement.is_settled {
                self.queues[usize::from(placement.base.seats != active.seats)].insert(shard);
            }
        }
    }
}

fn describe_committee(directory: &Directory, shard: ShardId) -> (u64, u64, [PeerId; 9]) {
    let key = derive_committee_key(shard);
    let members = directory.get_configuration(shard).seats.map(|seat| seat.peer_id);
    let seeds = members.map(|member| directory.get_listed_peer(member).placement_seed.to_u64());
    (key, seeds.map(|seed| compute_score(key, seed)).into_iter().max().unwrap_or(0), members)
}

impl Simulation {
    /// Must be called ten times a second.
    pub(super) fn advance_handoffs(&mut self, step_index: usize) {
        let (now, handoffs) = (self.now, &mut self.handoffs);
        let peer_count = self.directory.get_candidates().len() as f64;
        let repairs_per_s = (peer_count / PEERS_PER_REPAIR_PER_S).min(MAX_REPAIRS_PER_S);
        let rates_per_s = [peer_count / PEERS_PER_JOIN_PER_S, repairs_per_s];
        handoffs.credit_s = (handoffs.credit_s + 0.1).min(BURST_S);
        while handoffs.credit_s > 0.0
            && now < self.advanced_at + DIRECTORY_STALL_TIMEOUT
            && let Some(index) = handoffs.queues.iter().rposition(|queue| !queue.is_empty())
        {
            handoffs.credit_s -= 1.0 / rates_per_s[index];
            let handoff = Handoff {
                next_step_at: now + HANDOFF_DURATION.mul_f64(self.rng.random_range(1.0..2.0)),
                attempt_count: 0,
                has_seals: false,
                submission: None,
                reporters: Vec::new(),
                overdue_members: Vec::new(),
            };
            handoffs.running.extend(handoffs.queues[index].pop_first().zip(Some(handoff)));
        }
        let due = Vec::from_iter(handoffs.running.extract_if(.., |_, it| it.next_step_at <= now));
        for (shard, mut handoff) in due {
            let entry = self.run_attempt(shard, &mut handoff);
            self.handoffs.running.insert(shard, handoff);
            if let Some((coordinator, entry)) = entry {
                self.call_node(coordinator.0 as usize, |node, now| {
                    let _ = node.submit_entry(entry, now);
                });
            }
        }
        if step_index.is_multiple_of(10) {
            self.report_missing_seals();
        }
    }

    /// Returns the coordinator and its activation, if enough members answer.
    fn run_attempt(&mut self, shard: ShardId, handoff: &mut Handoff) -> Option<(PeerId, Entry)> {
        let (directory, now) = (self.directory.clone(), self.now);
        let active = directory.get_configuration(shard);
        let placement = Placement::compute(&directory, shard, &[]);
        let target = placement.build_target(|id| self.is_responsive(id.0 as usize));
        let get_status = |id| directory.get_listed_peer(id).status;
        let [old_members, mut signers] =
            [&active, &target].map(|it| it.seats.map(|it| it.peer_id).to_vec());
        signers.retain(|id| self.is_responsive(id.0 as usize));
        let dealer_count = (old_members.iter())
            .filter(|&&id| {
                self.is_responsive(id.0 as usize) || get_status(id) == PeerStatus::Removed
            })
            .count();
        (handoff.next_step_at, handoff.submission) = (now + HANDOFF_DURATION, None);
        let coordinator_index = (shard.0 as usize + handoff.attempt_count) % signers.len().max(1);
        let coordinator = *signers.get(coordinator_index)?;
        let get_delay = |id: PeerId| self.transport.get_queue_delay(id.0 as usize, now);
        let get_round_trip = |id| 2 * (get_delay(coordinator) + get_delay(id));
        let mut round_trips = Vec::from_iter(signers.iter().copied().map(get_round_trip));
        round_trips.sort();
        handoff.overdue_members = old_members;
        handoff.overdue_members.retain(|&id| {
            get_status(id) == PeerStatus::Active
                && (!self.is_responsive(id.0 as usize) || get_round_trip(id) > SEAL_GRACE_PERIOD)
        });
        handoff.reporters.clear();
        if dealer_count < QUORUM || signers.len() < QUORUM {
            handoff.reporters = signers;
            return None;
        }
        if !std::mem::replace(&mut handoff.has_seals, true) {
            let round_trip = round_trips[QUORUM - 1];
            handoff.next_step_at = now + round_trip;
            handoff.reporters.extend((round_trip > SEAL_GRACE_PERIOD).then_some(coordinator));
            return None;
        }
        handoff.attempt_count += 1;
        let known = self.hosts[coordinator.0 as usize].node.as_ref()?.get_directory();
        let proposal =
            ActivationProposal::new(&target, Vec::new(), Digest(self.rng.random()), known.epoch());
        let admitted = placement.list_admitted_indexes(&target);
        let mut indexes = MemberIndex::ALL;
        indexes.sort_by_key(|index| !admitted.contains(index));
        let signatures = indexes[..QUORUM.max(admitted.len())].iter().map(|&index| {
            let key = &self.hosts[target.get_seat(index).peer_id.0 as usize].identity_key;
            (index, proposal.sign(directory.network_id(), key))
        });
        // A coordinator that lacks the latest epoch has another target.
        let known_target = Placement::compute(known, shard, &[]);
        (known_target == placement).then(|| {
            (handoff.next_step_at, handoff.submission) =
                (now + ATTEMPT_TIMEOUT, Some((now, proposal.seats)));
            (
                coordinator,
                Entry::Activation(Activation {
                    signatures: signatures.collect(),
                    proposal: proposal.clone(),
                }),
            )
        })
    }

    fn report_missing_seals(&mut self) {
        let mut reports = BTreeMap::<PeerId, Vec<_>>::new();
        for (&shard, handoff) in &self.handoffs.running {
            let configuration = self.directory.get_configuration(shard).id;
            let seals = (handoff.overdue_members.iter().map(|&member| (member, configuration)))
                .filter(|seal| !self.handoffs.demanded_seals.contains(seal));
            for &reporter in &handoff.reporters {
                reports.entry(reporter).or_default().extend(seals.clone());
            }
        }
        for (reporter, seals) in reports {
            if let Some(node) = &mut self.hosts[reporter.0 as usize].node {
                node.set_missing_seals(&seals, self.now);
            }
        }
    }
}
