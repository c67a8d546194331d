//! Drives one handoff. Every new member can coordinate, and no other peer trusts it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::RngExt;
use tiwa_crypto::vss::{MemberIndex, SHARE_COUNT};

use super::{
    Manifest, Message, Offer, Selection,
    attempt::Attempt,
    context::{Context, RetryTimer, StepError, StepResult, ignore_unless},
    shard::Shard,
    target::Target,
};
use crate::{
    directory::PeerId,
    placement::{MAX_SKIPPED_PEERS, QUORUM, is_blocked_by_silence},
    time::MonotonicTime,
};

/// The coordinator of rank `r` acts after `r` times this long without progress.
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);
/// The same at a backlogged peer or in a congested network, whose queues may hold the messages that
/// show progress.
const BACKLOGGED_TAKEOVER_DELAY: Duration = Duration::from_secs(12);
/// Longer than opening a connection and one round trip.
const PREPARE_RETRY_STEP: Duration = Duration::from_millis(400);
/// A new member that does not answer for this long is skipped, or its join fails.
const OFFER_TIMEOUT: Duration = Duration::from_secs(8);
/// The same for a member with a penalty. It is below [`TAKEOVER_DELAY`].
const PENALIZED_OFFER_TIMEOUT: Duration = Duration::from_secs(2);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);
/// About the CPU time that the handoff of a full shard costs one member.
const SEAL_JITTER_PER_SHARD: Duration = Duration::from_millis(100);
/// Below [`TAKEOVER_DELAY`], so that the jitter causes no takeover.
const MAX_SEAL_JITTER: Duration = Duration::from_millis(2500);

pub(super) struct Coordinator {
    target: Target,
    /// The shard's selection, to which `target` may add skipped peers.
    shard_selection: Selection,
    /// False once this coordinator has skipped peers, which may answer their probes.
    may_skip: bool,
    started_at: MonotonicTime,
    /// The replicas that deal. All offers must name the same.
    replicas: BTreeSet<PeerId>,
    offers: BTreeMap<MemberIndex, Offer>,
    phase: Phase,
}

enum Phase {
    /// It requests the new members' offers, while the shard serves.
    Preparing(RetryTimer),
    /// It has enough offers, and waits for a random delay and for this peer's other handoffs.
    Prepared { seal_at: MonotonicTime },
    /// It has requested the seals.
    Resharing(Box<Attempt>),
}

impl Shard {
    pub fn advance_coordinator(&mut self, context: &mut Context) {
        let now = context.now;
        let Some(rank) = self.due_since.and_then(|_| self.find_coordinator_rank(context)) else {
            self.coordinator = None;
            return;
        };
        if self.depends_on_silent_members(context)
            || self.is_queued(now)
            || context.directory.is_restore_undecided(self.active.id.shard)
        {
            (self.coordinator, self.progressed_at) = (None, now);
            return;
        }
        if self.confirmations.awaits_activation(context) {
            self.progressed_at = now;
        }
        // A later rank may have taken over while this peer waited for a slot.
        let is_slow = context.shared.is_backlogged || context.is_network_congested();
        let step = if is_slow { BACKLOGGED_TAKEOVER_DELAY } else { TAKEOVER_DELAY };
        let delay = step * rank.max(self.has_other_coordinator(context).into());
        let is_turn = now >= self.progressed_at + delay && context.is_directory_advancing();
        let coordinator = self.coordinator.take().filter(|coordinator| {
            let target = self.resolve_target(context, coordinator.target.selection.clone());
            coordinator.shard_selection == self.selection
                && target.as_ref() == Some(&coordinator.target)
                && !self.has_further_replica(context, coordinator)
        });
        let coordinator =
            coordinator.or_else(|| is_turn.then(|| self.start_coordinator(context, rank))?);
        let Some((mut coordinator, base)) = coordinator.zip(self.base.clone()) else { return };
        if !matches!(coordinator.phase, Phase::Resharing(_)) {
            self.prepare_handoff(context, &mut coordinator, is_turn);
        }
        if self.advance_attempt(context, &mut coordinator, &base) {
            self.coordinator = Some(coordinator);
        }
    }

    /// Whether a shard that may depend on replicas has one that `coordinator` could still include.
    fn has_further_replica(&self, context: &Context, coordinator: &Coordinator) -> bool {
        self.live_member_count < QUORUM
            && !matches!(&coordinator.phase, Phase::Resharing(attempt) if attempt.is_proposed())
            && !self.escrow.list_replicas(context).is_subset(&coordinator.replicas)
    }

    fn start_coordinator(&self, context: &mut Context, rank: u32) -> Option<Box<Coordinator>> {
        let has_slot =
            context.shared.free_coordinator_slots > 0 || (self.sealed_at.is_some() && rank == 0);
        let selection = (has_slot && self.base.is_some()).then(|| self.selection.clone())?;
        let target = self.resolve_target(context, selection.clone())?;
        context.shared.free_coordinator_slots =
            context.shared.free_coordinator_slots.saturating_sub(1);
        let replicas = self.escrow.list_replicas(context);
        Some(Box::new(Coordinator { replicas, ..Coordinator::new(target, selection, context.now) }))
    }

    /// Collects the offers of `coordinator`, and starts its attempt once this peer may seal.
    fn prepare_handoff(
        &mut self,
        context: &mut Context,
        coordinator: &mut Coordinator,
        is_turn: bool,
    ) {
        let now = context.now;
        let suspected = self.list_suspected_members(&coordinator.target.configuration);
        coordinator.skip_members(context, &suspected);
        // No honest newcomer offers while a skipped peer answers its probe.
        if now >= coordinator.started_at + OFFER_TIMEOUT && !coordinator.is_skipping() {
            let newcomers = coordinator.list_awaited_newcomers();
            newcomers.iter().for_each(|&newcomer| self.joins.record_failure(newcomer, now));
            if !newcomers.is_empty() {
                return self.update_target(context);
            }
        }
        let Some(seal_at) = coordinator.collect_offers(context, self) else { return };
        // With more than one changed seat, the shard may be close to losing its quorum.
        let changed_seats = self.target.seats.iter().filter(|it| !self.active.seats.contains(it));
        let has_jitter = changed_seats.count() <= 1
            && self.due_since.is_some_and(|due_since| now < due_since + MAX_SEAL_JITTER)
            && now < seal_at;
        let is_deferred =
            (has_jitter || context.shared.is_resharing_saturated) && self.sealed_at.is_none();
        if is_turn && !is_deferred && context.shared.free_seal_slots > 0 {
            context.shared.free_seal_slots -= 1;
            coordinator.start_attempt(now);
        }
    }

    /// Returns false if the attempt of `coordinator` has timed out, and no other target remains to try.
    fn advance_attempt(
        &mut self,
        context: &mut Context,
        coordinator: &mut Coordinator,
        base: &Manifest,
    ) -> bool {
        let Phase::Resharing(attempt) = &mut coordinator.phase else { return true };
        let statements = self.escrow.iter_seals(context.directory);
        attempt.add_demanded_seals(
            context,
            base,
            self.seal_demands.seals.values().chain(statements),
        );
        attempt.advance(context, base);
        if let Some(members) = attempt.list_overdue_dealers(context, base) {
            self.seal_demands.overdue_members = members;
        }
        self.non_signers.extend(attempt.list_overdue_signers(context));
        if context.now < attempt.started_at + ATTEMPT_TIMEOUT {
            return true;
        }
        // Honest holders deal only while the directory advances.
        if attempt.lacks_salvage_dealings(base)
            && context.is_directory_advancing()
            && !context.shared.is_backlogged
        {
            self.loss.salvage_search.failed_attempt_count += 1;
        }
        let non_signers = attempt.list_non_signers();
        coordinator.skip_members(context, &non_signers) || coordinator.toggle_skipping(context)
    }

    /// Whether no manifest can have enough seals until a silent member resumes or is removed. An
    /// attempt would only hold slots, and seal a shard that can serve again when its members resume.
    pub fn depends_on_silent_members(&self, context: &Context) -> bool {
        is_blocked_by_silence(context.directory, &self.active)
    }

    /// Counts the versions that this peer has dealt in a handoff that has not stalled.
    pub fn count_resharing_versions(&self, now: MonotonicTime) -> usize {
        let sealed_at = self.sealed_at.filter(|&sealed_at| now < sealed_at + OFFER_TIMEOUT);
        sealed_at.map_or(0, |_| self.dealer.count_dealt_versions())
    }

    /// Ranks the active new members: those that stay come first, in an order that rotates with
    /// each configuration.
    pub fn find_coordinator_rank(&self, context: &Context) -> Option<u32> {
        let mut seats = self.target.seats;
        let rotation = u64::from(self.active.id.shard.0) + self.active.id.number;
        seats.rotate_left((rotation % SHARE_COUNT as u64) as usize);
        seats.sort_by_key(|seat| {
            (
                !context.is_active(seat.peer_id),
                self.active.find_member_index(seat.peer_id).is_none(),
            )
        });
        seats.iter().position(|seat| seat.peer_id == context.peer_id).map(|rank| rank as u32)
    }
}

impl Coordinator {
    fn new(target: Target, shard_selection: Selection, now: MonotonicTime) -> Self {
        Self {
            target,
            shard_selection,
            may_skip: true,
            started_at: now,
            replicas: BTreeSet::new(),
            offers: BTreeMap::new(),
            phase: Phase::Preparing(RetryTimer::default()),
        }
    }

    /// Whether the handoff counts against the limit on coordinators. A stalled one does not.
    pub fn is_running(&self, now: MonotonicTime) -> bool {
        match &self.phase {
            Phase::Resharing(it) => !it.is_submitted() && now < it.started_at + OFFER_TIMEOUT,
            _ => now < self.started_at + OFFER_TIMEOUT,
        }
    }

    /// Whether the handoff counts against the limit on concurrent seals. A stalled one does not.
    pub fn occupies_seal_slot(&self, now: MonotonicTime) -> bool {
        matches!(&self.phase, Phase::Resharing(attempt)
            if !attempt.is_submitted() && now < attempt.started_at + TAKEOVER_DELAY)
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        base: &Manifest,
        from: PeerId,
        reply: Message,
    ) -> StepResult {
        let (network_id, target) = (context.directory.network_id(), &self.target.configuration);
        match (&mut self.phase, reply) {
            (Phase::Resharing(_), Message::ForwardedOffer(member_index, offer)) => {
                ignore_unless(!self.offers.contains_key(&member_index))?;
                offer.verify_for_dealers(
                    (base, &self.replicas),
                    network_id,
                    target,
                    member_index,
                )?;
                self.offers.insert(member_index, offer);
                self.start_attempt(context.now);
            }
            (Phase::Resharing(attempt), reply) => {
                attempt.handle_reply(context, base, from, reply)?
            }
            (_, Message::Offer(offer)) => {
                let member_index = target.find_member_index(from).ok_or(StepError::Ignored)?;
                offer.verify_for_dealers(
                    (base, &self.replicas),
                    network_id,
                    target,
                    member_index,
                )?;
                self.offers.insert(member_index, offer);
            }
            _ => {}
        }
        Ok(())
    }

    fn start_attempt(&mut self, now: MonotonicTime) {
        let attempt =
            Attempt::new(self.target.clone(), self.offers.clone(), self.replicas.clone(), now);
        self.phase = Phase::Resharing(Box::new(attempt));
    }

    fn is_skipping(&self) -> bool {
        self.target.selection != self.shard_selection
    }

    fn get_member(&self, member_index: MemberIndex) -> PeerId {
        self.target.configuration.get_seat(member_index).peer_id
    }

    fn iter_missing_offers(&self) -> impl Iterator<Item = MemberIndex> {
        MemberIndex::ALL.into_iter().filter(|index| !self.offers.contains_key(index))
    }

    fn list_awaited_newcomers(&self) -> Vec<PeerId> {
        let awaited = self.iter_missing_offers().filter(|it| self.target.admitted.contains(it));
        awaited.map(|index| self.get_member(index)).collect()
    }

    /// Requests the missing offers. Returns the earliest time of the seal once there are enough.
    fn collect_offers(&mut self, context: &mut Context, shard: &Shard) -> Option<MonotonicTime> {
        let is_due = match &mut self.phase {
            Phase::Preparing(timer) => timer.start_attempt(PREPARE_RETRY_STEP, context.now),
            &mut Phase::Prepared { seal_at } => return Some(seal_at),
            Phase::Resharing(_) => return None,
        };
        for index in self.iter_missing_offers().filter(|_| is_due) {
            let (member, selection) = (self.get_member(index), &self.target.selection);
            context.send_for_target(
                member,
                shard.active.id,
                selection,
                Message::Prepare(self.replicas.clone()),
            );
        }
        let waited = context.now.duration_since(self.started_at);
        let is_active = |&index: &MemberIndex| context.is_active(self.get_member(index));
        let mut awaited = Vec::from_iter(self.iter_missing_offers().filter(is_active));
        if waited < OFFER_TIMEOUT && !awaited.is_empty() {
            if waited >= PENALIZED_OFFER_TIMEOUT && !context.shared.is_backlogged {
                awaited.retain(|&it| context.directory.get_penalty(self.get_member(it)).is_some());
                self.skip_members(context, &awaited);
            }
            return None;
        }
        if self.skip_members(context, &awaited) {
            return None;
        }
        if self.offers.len() < QUORUM || !self.list_awaited_newcomers().is_empty() {
            if waited >= OFFER_TIMEOUT {
                self.toggle_skipping(context);
            }
            return None;
        }
        // One epoch makes many handoffs due. Without jitter, every coordinator would seal before it
        // has dealt in any other handoff, and so before its limit on resharing applies.
        let other_count = context.shared.due_shard_count.saturating_sub(1) as u32;
        let max_jitter = MAX_SEAL_JITTER.min(SEAL_JITTER_PER_SHARD * other_count);
        let seal_at = context.now + max_jitter.mul_f64(context.rng.random());
        self.phase = Phase::Prepared { seal_at };
        Some(seal_at)
    }

    /// After a failure with skipped peers, starts again with the shard's target and skips no further
    /// peer. If that fails too, allows skipping again. Returns whether it restarted.
    fn toggle_skipping(&mut self, context: &Context) -> bool {
        let (may_skip, shard) = (!self.is_skipping(), self.target.configuration.id.shard);
        let target = Target::compute(context.directory, shard, self.shard_selection.clone());
        let Some(target) = target.filter(|_| !(may_skip && self.may_skip)) else { return false };
        self.restart(target, may_skip, context.now);
        true
    }

    /// Starts again without as many of `members` as placement allows, if that changes the seats.
    /// Returns whether it restarted.
    fn skip_members(&mut self, context: &Context, members: &[MemberIndex]) -> bool {
        let peer_ids = (members.iter().filter(|index| !self.target.admitted.contains(index)))
            .map(|&index| self.get_member(index))
            .filter(|id| *id != context.peer_id && !self.shard_selection.skipped.contains(id));
        let peer_ids = Vec::from_iter(peer_ids.take(MAX_SKIPPED_PEERS));
        if !self.may_skip || peer_ids.is_empty() {
            return false;
        }
        let mut selection = self.shard_selection.clone();
        selection.skipped.extend(peer_ids);
        let earlier = &self.target.configuration;
        let target = Target::compute(context.directory, earlier.id.shard, selection).filter(|it| {
            it.configuration != *earlier
                && it.configuration.seats.iter().all(|seat| context.is_active(seat.peer_id))
        });
        let Some(target) = target else { return false };
        self.restart(target, false, context.now);
        true
    }

    fn restart(&mut self, target: Target, may_skip: bool, now: MonotonicTime) {
        let replicas = std::mem::take(&mut self.replicas);
        *self = Self { may_skip, replicas, ..Self::new(target, self.shard_selection.clone(), now) };
    }
}
