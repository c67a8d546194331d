//! Drives one handoff. Every new member can coordinate, and no other peer trusts it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::RngExt;
use tiwa_crypto::vss::{MemberIndex, SHARE_COUNT, THRESHOLD};

use super::{
    Manifest, Message, Offer,
    attempt::Attempt,
    context::{Context, RetryTimer, StepError, StepResult, ignore_unless},
    shard::Shard,
};
use crate::{
    directory::{PeerId, PeerStatus},
    placement::{
        ALL_NEWCOMERS, Configuration, MAX_SKIPPED_PEERS, QUORUM, Seat, compute_skip_limit,
        compute_target_configuration,
    },
    time::MonotonicTime,
};

/// The coordinator of rank `r` acts after `r` times this long without progress.
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);
/// The same at a backlogged peer, whose queue may hold the messages that show progress.
const BACKLOGGED_TAKEOVER_DELAY: Duration = Duration::from_secs(12);
const PREPARE_RETRY_STEP: Duration = Duration::from_millis(200);
/// A new member that does not answer for this long is skipped.
const OFFER_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a copy may delay a repair, or make no progress. A newcomer that would displace an active
/// member is then skipped. Any other member finishes its copy after the activation.
const COPY_TIMEOUT: Duration = Duration::from_secs(120);
/// A newcomer that has copied for this long ignores probes, so that it can be skipped.
pub(super) const COPY_PROBE_TIMEOUT: Duration = Duration::from_secs(60);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);
/// About the CPU time that the handoff of a full shard costs one member.
const SEAL_JITTER_PER_SHARD: Duration = Duration::from_millis(100);
/// Below [`TAKEOVER_DELAY`], so that the jitter causes no takeover.
const MAX_SEAL_JITTER: Duration = Duration::from_millis(2500);

pub(super) struct Coordinator {
    target: Configuration,
    skipped: Vec<PeerId>,
    /// False once this coordinator has skipped peers, which may answer their probes.
    may_skip: bool,
    is_shard_sealed: bool,
    /// Whether only joins cause the handoff. A newcomer's claim of progress delays no other.
    is_join_only: bool,
    started_at: MonotonicTime,
    copy_advanced_at: MonotonicTime,
    prepare_timer: RetryTimer,
    offers: BTreeMap<MemberIndex, Offer>,
    copying_members: BTreeSet<MemberIndex>,
    /// The end of the random delay that starts when the offers are complete.
    seal_at: Option<MonotonicTime>,
    /// Present from the first seal request.
    attempt: Option<Attempt>,
}

impl Shard {
    pub fn advance_coordinator(&mut self, context: &mut Context) {
        let (now, shard) = (context.now, self.active.id.shard);
        let Some(rank) = self.due_since.and_then(|_| self.find_coordinator_rank(context)) else {
            self.coordinator = None;
            return;
        };
        if self.depends_on_silent_members(context)
            || self.is_queued(now)
            || context.directory.is_restore_undecided(shard)
        {
            (self.coordinator, self.progressed_at) = (None, now);
            return;
        }
        self.coordinator.take_if(|coordinator| {
            if coordinator.skipped == self.skipped {
                return coordinator.target != self.target;
            }
            coordinator.target
                != compute_target_configuration(context.directory, shard, &coordinator.skipped)
        });
        // A later rank may have taken over while this peer waited for a slot.
        let step =
            if context.shared.is_backlogged { BACKLOGGED_TAKEOVER_DELAY } else { TAKEOVER_DELAY };
        let delay = step * rank.max(self.has_other_coordinator(context).into());
        let is_turn = now >= self.progressed_at + delay && context.is_directory_advancing();
        if is_turn
            && self.coordinator.is_none()
            && self.base.is_some()
            && (context.shared.free_coordinator_slots > 0
                || (self.sealed_at.is_some() && rank == 0))
        {
            context.shared.free_coordinator_slots =
                context.shared.free_coordinator_slots.saturating_sub(1);
            self.coordinator =
                Some(Box::new(Coordinator::new(self.target.clone(), self.skipped.clone(), now)));
        }
        let is_join_only = self.is_join_only(context);
        let suspected = (self.coordinator.as_ref())
            .map_or(Vec::new(), |coordinator| self.list_suspected_members(&coordinator.target));
        let Some((coordinator, base)) = self.coordinator.as_mut().zip(self.base.as_ref()) else {
            return;
        };
        if coordinator.attempt.is_none() {
            if !suspected.is_empty() {
                coordinator.skip_non_signers(context, base, &suspected);
            }
            coordinator.is_shard_sealed = self.sealed_at.is_some();
            coordinator.is_join_only = is_join_only;
            if coordinator.is_waiting_for_copies(context) {
                self.progressed_at = now;
            }
            if !coordinator.collect_offers(context, base, self.sealed_at.is_some()) {
                if now >= coordinator.started_at + OFFER_TIMEOUT
                    && !coordinator.is_waiting_for_copies(context)
                {
                    coordinator.toggle_skipping(&self.target, &self.skipped, now);
                }
                return;
            }
            // With more than one changed seat, the shard may be close to losing its quorum.
            let changed_seats =
                self.target.seats.iter().filter(|seat| !self.active.seats.contains(seat));
            let has_jitter = changed_seats.count() <= 1
                && self.due_since.is_some_and(|due_since| now < due_since + MAX_SEAL_JITTER)
                && now < coordinator.schedule_seal(context);
            let is_deferred =
                (has_jitter || context.shared.is_resharing_saturated) && self.sealed_at.is_none();
            if !is_turn || is_deferred || context.shared.free_seal_slots == 0 {
                return;
            }
            context.shared.free_seal_slots -= 1;
            coordinator.start_attempt(now);
        }
        if let Some(attempt) = &mut coordinator.attempt {
            attempt.add_demanded_seals(context, base, self.seal_demands.seals.values());
            attempt.advance(context, base);
            if let Some(members) = attempt.list_overdue_dealers(context, base) {
                self.seal_demands.overdue_members = members;
            }
            self.non_signers.extend(attempt.list_overdue_signers(context));
            if now >= attempt.started_at + ATTEMPT_TIMEOUT {
                let non_signers = attempt.list_non_signers();
                let lacks_salvage_dealings = attempt.lacks_salvage_dealings(base);
                // An answered probe would prevent the deferral until the next activation.
                if now < attempt.started_at + COPY_PROBE_TIMEOUT
                    && coordinator.count_newcomers(base, &non_signers) > MAX_SKIPPED_PEERS
                {
                    return;
                }
                // Honest holders deal only while the directory advances.
                if lacks_salvage_dealings
                    && context.is_directory_advancing()
                    && !context.shared.is_backlogged
                {
                    self.loss.salvage_search.failed_attempt_count += 1;
                }
                if !coordinator.skip_non_signers(context, base, &non_signers)
                    && !coordinator.toggle_skipping(&self.target, &self.skipped, now)
                {
                    self.coordinator = None;
                }
            }
        }
    }

    /// Whether the active configuration could keep serving as it is. A silent member counts until
    /// its removal.
    fn is_join_only(&self, context: &Context) -> bool {
        let can_stay = |seat: &Seat| {
            context.directory.get_peer(seat.peer_id).is_some_and(|peer| {
                peer.status != PeerStatus::Removed
                    && peer.drain.is_none()
                    && peer.incarnation == seat.incarnation
            })
        };
        // With under 5 staying members, requests only tell the newcomers to coordinate.
        let is_requested = self.is_handoff_requested && self.count_staying_members() >= THRESHOLD;
        !(is_requested || self.has_gap || self.sealed_at.is_some())
            && self.active.seats.iter().all(can_stay)
    }

    /// Whether no manifest can have enough seals until a silent member resumes or is removed. An
    /// attempt would only hold slots, and seal a shard that can serve again when its members resume.
    pub fn depends_on_silent_members(&self, context: &Context) -> bool {
        let statuses = self.active.seats.iter().map(|seat| context.get_peer_status(seat.peer_id));
        statuses.filter(|&status| status != PeerStatus::Silent).count() < QUORUM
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
    fn new(target: Configuration, skipped: Vec<PeerId>, now: MonotonicTime) -> Self {
        Self {
            target,
            skipped,
            may_skip: true,
            is_shard_sealed: false,
            is_join_only: false,
            started_at: now,
            copy_advanced_at: now,
            prepare_timer: RetryTimer::default(),
            offers: BTreeMap::new(),
            copying_members: BTreeSet::new(),
            seal_at: None,
            attempt: None,
        }
    }

    /// Whether the handoff counts against the limit on coordinators. A stalled one does not.
    pub fn is_running(&self, now: MonotonicTime) -> bool {
        match &self.attempt {
            Some(attempt) => !attempt.is_submitted() && now < attempt.started_at + OFFER_TIMEOUT,
            None => now < self.started_at + OFFER_TIMEOUT,
        }
    }

    /// Whether the handoff counts against the limit on concurrent seals. A stalled one does not.
    pub fn occupies_seal_slot(&self, now: MonotonicTime) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| {
            !attempt.is_submitted() && now < attempt.started_at + TAKEOVER_DELAY
        })
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        base: &Manifest,
        from: PeerId,
        reply: Message,
    ) -> StepResult {
        let network_id = context.directory.network_id();
        if let Some(attempt) = &mut self.attempt {
            let Message::ForwardedOffer(member_index, offer) = reply else {
                return attempt.handle_reply(context, base, from, reply);
            };
            ignore_unless(!self.offers.contains_key(&member_index))?;
            offer.verify_for_dealers(base, network_id, &self.target, member_index)?;
            self.offers.insert(member_index, offer);
            self.start_attempt(context.now);
            return Ok(());
        }
        let member_index = self.target.find_member_index(from).ok_or(StepError::Ignored)?;
        match reply {
            Message::Copying => drop(self.copying_members.insert(member_index)),
            Message::CopyAdvanced => {
                self.copying_members.insert(member_index);
                if base.configuration.find_member_index(from).is_none() {
                    self.copy_advanced_at = context.now;
                }
            }
            Message::Offer(offer) => {
                offer.verify_for_dealers(base, network_id, &self.target, member_index)?;
                self.offers.insert(member_index, offer);
            }
            _ => {}
        }
        Ok(())
    }

    /// One epoch makes many handoffs due. Without jitter, every coordinator would seal before it
    /// has dealt in any other handoff, and so before its limit on resharing applies.
    fn schedule_seal(&mut self, context: &mut Context) -> MonotonicTime {
        *self.seal_at.get_or_insert_with(|| {
            let other_count = context.shared.due_shard_count.saturating_sub(1) as u32;
            let max_jitter = MAX_SEAL_JITTER.min(SEAL_JITTER_PER_SHARD * other_count);
            context.now + max_jitter.mul_f64(context.rng.random())
        })
    }

    fn start_attempt(&mut self, now: MonotonicTime) {
        let Self { target, skipped, offers, .. } = self;
        self.attempt = Some(Attempt::new(target.clone(), skipped.clone(), offers.clone(), now));
    }

    fn list_awaited_members(&self, context: &Context) -> Vec<MemberIndex> {
        let is_awaited = |index: &MemberIndex| {
            !self.offers.contains_key(index)
                && context.is_active(self.target.get_seat(*index).peer_id)
        };
        MemberIndex::ALL.into_iter().filter(is_awaited).collect()
    }

    fn is_waiting_for_copies(&self, context: &Context) -> bool {
        let waiting_since = if self.is_join_only { self.copy_advanced_at } else { self.started_at };
        // Clients wait for a sealed shard, and a liar can claim to be copying.
        !(self.is_shard_sealed && self.offers.len() >= QUORUM)
            && context.now < waiting_since + COPY_TIMEOUT
            && self
                .list_awaited_members(context)
                .iter()
                .any(|index| self.copying_members.contains(index))
    }

    /// Requests the missing offers, and returns whether the shard can be sealed.
    fn collect_offers(&mut self, context: &mut Context, base: &Manifest, is_sealed: bool) -> bool {
        if self.prepare_timer.start_attempt(PREPARE_RETRY_STEP, context.now) {
            for index in
                MemberIndex::ALL.into_iter().filter(|index| !self.offers.contains_key(index))
            {
                let peer_id = self.target.get_seat(index).peer_id;
                context.send_message(
                    peer_id,
                    base.configuration.id,
                    &self.skipped,
                    if is_sealed { Message::PrepareSealed } else { Message::Prepare },
                );
            }
        }
        let awaited_members = self.list_awaited_members(context);
        let is_waiting = !awaited_members.is_empty()
            && (context.now < self.started_at + OFFER_TIMEOUT
                || self.is_waiting_for_copies(context)
                || self.skip_awaited_members(context, base, &awaited_members));
        !is_waiting && self.offers.len() >= QUORUM
    }

    /// Starts again without `members`, which have made no offer, unless that would only replace one
    /// copy with another. Returns whether it restarted.
    fn skip_awaited_members(
        &mut self,
        context: &Context,
        base: &Manifest,
        members: &[MemberIndex],
    ) -> bool {
        let mut copying = members.to_vec();
        copying.retain(|index| self.copying_members.contains(index));
        let may_skip_each =
            copying.is_empty() || self.can_keep_displaced_members(context, base, members);
        let can_skip_all = may_skip_each
            && self.skipped.len() + members.len() <= compute_skip_limit(&self.skipped);
        let must_defer =
            !can_skip_all && !self.is_shard_sealed && self.count_newcomers(base, &copying) > 0;
        (must_defer && self.defer_joins(context))
            || (may_skip_each && self.skip_members(context, members))
    }

    /// Starts again without `members`, which have not signed. Returns whether it restarted.
    fn skip_non_signers(
        &mut self,
        context: &Context,
        base: &Manifest,
        members: &[MemberIndex],
    ) -> bool {
        // Skipping 2 of more newcomers would seat the others without their fragments.
        let must_defer = self.count_newcomers(base, members) > MAX_SKIPPED_PEERS
            && self.compute_deferring_target(context).0 != self.target;
        if must_defer { self.defer_joins(context) } else { self.skip_members(context, members) }
    }

    fn count_newcomers(&self, base: &Manifest, members: &[MemberIndex]) -> usize {
        let peer_ids = members.iter().map(|&index| self.target.get_seat(index).peer_id);
        peer_ids.filter(|&id| base.configuration.find_member_index(id).is_none()).count()
    }

    /// Whether `members` are newcomers, and skipping them seats only old members that can stay.
    fn can_keep_displaced_members(
        &self,
        context: &Context,
        base: &Manifest,
        members: &[MemberIndex],
    ) -> bool {
        let is_old_member =
            |seat: &Seat| base.configuration.find_member_index(seat.peer_id).is_some();
        let needs_no_copy = |seat: &Seat| {
            self.target.find_member_index(seat.peer_id).is_some()
                || (is_old_member(seat)
                    && context.directory.get_listed_peer(seat.peer_id).drain.is_none())
        };
        !self.is_shard_sealed
            && !members.iter().any(|&index| is_old_member(self.target.get_seat(index)))
            && self.compute_skipping_target(context, members).0.seats.iter().all(needs_no_copy)
    }

    /// After a failure with newly skipped peers, starts again with the shard's `target` and skips
    /// no further peer. If that fails too, allows skipping again. Returns whether it restarted.
    fn toggle_skipping(
        &mut self,
        target: &Configuration,
        skipped: &[PeerId],
        now: MonotonicTime,
    ) -> bool {
        let must_restart = self.skipped != skipped || !self.may_skip;
        if must_restart {
            *self = Self {
                may_skip: self.skipped == skipped,
                ..Self::new(target.clone(), skipped.to_vec(), now)
            };
        }
        must_restart
    }

    /// Returns the target and the skipped peers, without as many of `members` as placement allows.
    fn compute_skipping_target(
        &self,
        context: &Context,
        members: &[MemberIndex],
    ) -> (Configuration, Vec<PeerId>) {
        let peer_ids = members.iter().map(|&index| self.target.get_seat(index).peer_id);
        let mut skipped = self.skipped.clone();
        skipped.extend(peer_ids.filter(|id| *id != context.peer_id && !self.skipped.contains(id)));
        skipped.truncate(compute_skip_limit(&skipped));
        (compute_target_configuration(context.directory, self.target.id.shard, &skipped), skipped)
    }

    /// Starts again without as many of `members` as placement allows, if that changes the seats.
    fn skip_members(&mut self, context: &Context, members: &[MemberIndex]) -> bool {
        let (target, skipped) = self.compute_skipping_target(context, members);
        self.change_target(context, target, skipped)
    }

    /// Returns the target and the skipped peers with which every old member stays that can.
    fn compute_deferring_target(&self, context: &Context) -> (Configuration, Vec<PeerId>) {
        let skipped = [&self.skipped[..], &[ALL_NEWCOMERS]].concat();
        (compute_target_configuration(context.directory, self.target.id.shard, &skipped), skipped)
    }

    /// Starts again with all joins deferred, if that changes the seats and keeps this peer's.
    fn defer_joins(&mut self, context: &Context) -> bool {
        let (target, skipped) = self.compute_deferring_target(context);
        target.find_member_index(context.peer_id).is_some()
            && self.change_target(context, target, skipped)
    }

    fn change_target(
        &mut self,
        context: &Context,
        target: Configuration,
        skipped: Vec<PeerId>,
    ) -> bool {
        let is_changed = self.may_skip
            && target != self.target
            && target.seats.iter().all(|seat| context.is_active(seat.peer_id));
        if is_changed {
            *self = Self { may_skip: false, ..Self::new(target, skipped, context.now) };
        }
        is_changed
    }
}
