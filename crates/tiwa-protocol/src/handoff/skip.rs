//! Decides whether a coordinator may exclude a peer from the target committee.
//!
//! Each skipped peer seats the next in rank, so 3 liars could skip 2 honest members and hold 5
//! seats. They can also stall a handoff past any delay. Every dealer and signer therefore probes a
//! skipped peer itself. A peer that answers probes is skipped once 5 members, so at least one honest
//! coordinator, state that it did not sign their proposals, or once the directory shows its crash loop.
//! A leaving member, or a peer that already has a penalty, needs no evidence.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::vss::{MemberIndex, SHARE_COUNT, THRESHOLD};

use super::{
    Message,
    context::{Context, RetryTimer, StepResult, ignore_unless},
    shard::Shard,
};
use crate::{directory::PeerId, placement::Configuration, time::MonotonicTime};

/// Half of a coordinator's timeout for offers, which wait for the probe.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
const PROBE_RETRY_STEP: Duration = Duration::from_millis(200);
/// A peer that restarts this often during one handoff is in a crash loop.
const CRASH_LOOP_RESTART_COUNT: u32 = 2;

/// The probe of one peer. Its result holds until the next activation.
pub(super) enum Probe {
    Unanswered { timeout_at: MonotonicTime, timer: RetryTimer },
    Answered,
}

/// What the members of the active configuration state about non-signers.
#[derive(Default)]
pub(super) struct Accusations {
    by_member: BTreeMap<PeerId, BTreeSet<PeerId>>,
    request_timer: RetryTimer,
}

impl Accusations {
    pub fn set_statement(&mut self, member: PeerId, non_signers: BTreeSet<PeerId>) {
        self.by_member.insert(member, non_signers.into_iter().take(SHARE_COUNT).collect());
    }

    fn is_accused(&self, peer_id: PeerId) -> bool {
        self.by_member.values().filter(|non_signers| non_signers.contains(&peer_id)).count()
            >= THRESHOLD
    }
}

impl Shard {
    /// Counts the restarts that `target` shows. Returns whether it changes the seat of any peer that
    /// is not in a crash loop.
    pub fn record_target_change(&mut self, target: &Configuration) -> bool {
        let mut is_changed = target.id != self.target.id;
        for seat in target.seats.iter().filter(|seat| !self.target.seats.contains(seat)) {
            if self.due_since.is_some() && self.target.find_member_index(seat.peer_id).is_some() {
                *self.restart_counts.entry(seat.peer_id).or_default() += 1;
            }
            is_changed |= !self.is_in_crash_loop(seat.peer_id);
        }
        is_changed
    }

    /// Lists the members of `target` that a coordinator skips without waiting for their offers.
    pub fn list_suspected_members(&self, target: &Configuration) -> Vec<MemberIndex> {
        let is_suspected = |&index: &MemberIndex| self.is_suspected(target.get_seat(index).peer_id);
        MemberIndex::ALL.into_iter().filter(is_suspected).collect()
    }

    fn is_suspected(&self, peer_id: PeerId) -> bool {
        self.accusations.is_accused(peer_id) || self.is_in_crash_loop(peer_id)
    }

    /// Each restart of such a peer would restart the timeout for its offer, and it may answer probes.
    fn is_in_crash_loop(&self, peer_id: PeerId) -> bool {
        self.restart_counts.get(&peer_id).is_some_and(|&count| count >= CRASH_LOOP_RESTART_COUNT)
    }

    /// Fails unless each skipped peer that needs evidence is suspected, or its probe has timed out.
    /// Requests the missing evidence.
    pub fn verify_skipped_peers(
        &mut self,
        context: &mut Context,
        skipped: &[PeerId],
    ) -> StepResult {
        let mut is_verified = true;
        for &peer_id in skipped {
            if context.is_active(peer_id)
                && !self.placement.leaving.contains(&peer_id)
                && context.directory.get_penalty(peer_id).is_none()
            {
                is_verified &= self.probe_skipped_peer(peer_id, context.now);
            }
        }
        if !is_verified
            && self.accusations.request_timer.start_attempt(PROBE_RETRY_STEP, context.now)
        {
            for seat in self.active.seats {
                context.send_message(seat.peer_id, self.active.id, Message::GetNonSigners);
            }
        }
        ignore_unless(is_verified)
    }

    /// Returns whether `peer_id` is suspected or its probe has timed out. Starts a missing probe.
    fn probe_skipped_peer(&mut self, peer_id: PeerId, now: MonotonicTime) -> bool {
        if self.is_suspected(peer_id) {
            return true;
        }
        let probe = self.probes.entry(peer_id).or_insert(Probe::Unanswered {
            timeout_at: now + PROBE_TIMEOUT,
            timer: RetryTimer::default(),
        });
        matches!(probe, Probe::Unanswered { timeout_at, .. } if now >= *timeout_at)
    }

    pub fn send_non_signers(&self, context: &mut Context, to: PeerId) {
        if !self.non_signers.is_empty() {
            context.send_message(to, self.active.id, Message::NonSigners(self.non_signers.clone()));
        }
    }

    pub fn advance_probes(&mut self, context: &mut Context) {
        for (&peer_id, probe) in &mut self.probes {
            if let Probe::Unanswered { timeout_at, timer } = probe
                && context.now < *timeout_at
            {
                if context.shared.is_backlogged {
                    *timeout_at = context.now + PROBE_TIMEOUT;
                }
                if timer.start_attempt(PROBE_RETRY_STEP, context.now) {
                    context.send_message(peer_id, self.active.id, Message::Probe);
                }
            }
        }
    }

    /// A peer that cannot store a proposal does not answer, so that it can be skipped.
    pub fn handle_probe(&self, context: &mut Context, from: PeerId) {
        if !self.signer.is_store_failing && self.can_take_seat(context) {
            context.send_message(from, self.active.id, Message::ProbeReply);
        }
    }

    pub fn handle_probe_reply(&mut self, from: PeerId, now: MonotonicTime) {
        if let Some(probe) = self.probes.get_mut(&from)
            && matches!(probe, Probe::Unanswered { timeout_at, .. } if now < *timeout_at)
        {
            *probe = Probe::Answered;
        }
    }
}
