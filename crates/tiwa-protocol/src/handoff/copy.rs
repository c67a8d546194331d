//! A newcomer's side of a join: it copies one member's fragments without a seat, while the shard serves.

use std::{collections::BTreeMap, time::Duration};

use tiwa_crypto::vss::MemberIndex;

use super::{
    FragmentId, Manifest, Message,
    context::{Context, RetryTimer, StepError, StepResult},
    contribution::CommitTable,
    durable::{Row, load_ledger},
    repair::{HeldFragments, VersionStatus},
    shard::Shard,
};
use crate::{directory::PeerId, placement::ConfigurationId, time::MonotonicTime};

/// Each copy holds a manifest in memory. This many use all of a peer's repair bandwidth.
pub(super) const MAX_CONCURRENT_COPIES: usize = 8;
/// A copy that lasts longer does not count against that limit, since its holders may withhold.
const SLOT_TIMEOUT: Duration = Duration::from_secs(60);
const INVENTORY_RETRY_STEP: Duration = Duration::from_secs(1);
/// Each pass copies what was written during the one before. The rest is copied after the seal.
const MAX_PASS_COUNT: u32 = 3;

#[derive(Clone, Copy)]
enum Phase {
    /// It waits for the copies of other shards.
    Queued,
    /// It waits for the manifest, or for a member's list of later commits.
    Listing(RetryTimer),
    /// The listed fragments are queued for repair.
    Fetching,
    /// The members have been told.
    Complete,
}

/// What the shard must do for its copy.
#[derive(Debug, PartialEq, Eq)]
enum CopyAction {
    RequestInventory,
    ReportCompletion,
}

pub(super) struct FragmentCopy {
    member_index: MemberIndex,
    incarnation: u32,
    phase: Phase,
    started_at: MonotonicTime,
    remaining_pass_count: u32,
}

impl FragmentCopy {
    fn new(member_index: MemberIndex, incarnation: u32) -> Self {
        Self {
            member_index,
            incarnation,
            phase: Phase::Queued,
            started_at: MonotonicTime::default(),
            remaining_pass_count: MAX_PASS_COUNT,
        }
    }

    pub fn is_started(&self) -> bool {
        !matches!(self.phase, Phase::Queued)
    }

    pub fn is_complete(&self, member_index: MemberIndex) -> bool {
        matches!(self.phase, Phase::Complete) && self.member_index == member_index
    }

    pub fn occupies_slot(&self, now: MonotonicTime) -> bool {
        matches!(self.phase, Phase::Listing(_) | Phase::Fetching)
            && now < self.started_at + SLOT_TIMEOUT
    }

    /// Ends a listing. One that lacked no fragment is the last.
    fn record_listing(&mut self, lacks_fragments: bool) {
        self.remaining_pass_count = if lacks_fragments { self.remaining_pass_count - 1 } else { 0 };
        self.phase = Phase::Fetching;
    }

    fn poll_action(
        &mut self,
        free_slots: &mut usize,
        is_repair_idle: bool,
        now: MonotonicTime,
    ) -> Option<CopyAction> {
        match self.phase {
            Phase::Queued => {
                *free_slots = free_slots.checked_sub(1)?;
                (self.phase, self.started_at) = (Phase::Listing(RetryTimer::default()), now);
            }
            Phase::Fetching if is_repair_idle && self.remaining_pass_count == 0 => {
                self.phase = Phase::Complete;
                return Some(CopyAction::ReportCompletion);
            }
            Phase::Fetching if is_repair_idle => self.phase = Phase::Listing(RetryTimer::default()),
            _ => {}
        }
        let Phase::Listing(timer) = &mut self.phase else { return None };
        timer.start_attempt(INVENTORY_RETRY_STEP, now).then_some(CopyAction::RequestInventory)
    }

    fn build_report(&self) -> Message {
        Message::CopyComplete { member_index: self.member_index, incarnation: self.incarnation }
    }
}

impl Shard {
    /// Starts, ends or restarts this peer's copy, as the placement requires.
    pub fn update_copy(&mut self, context: &Context) {
        let join = (self.placement.find_join_index(context.peer_id))
            .filter(|index| self.placement.joins[index].incarnation == context.incarnation)
            .map(|index| (index, context.incarnation));
        if self.copy.as_ref().map(|copy| (copy.member_index, copy.incarnation)) != join {
            if self.copy.is_some() {
                self.repair.retain_index(self.placement.find_member_index(context.peer_id));
            }
            self.copy = join.map(|(index, incarnation)| FragmentCopy::new(index, incarnation));
        }
    }

    /// Keeps what this peer has copied for `earlier_target`, which has not seated it.
    pub fn carry_copied_fragments(
        &mut self,
        context: &mut Context,
        earlier_target: ConfigurationId,
    ) -> StepResult {
        if self.active.find_member_index(context.peer_id).is_some() {
            return Ok(());
        }
        let member_index = self.placement.find_member_index(context.peer_id);
        let mut ledger = load_ledger(context.store, earlier_target);
        ledger.retain(|id, _| Some(id.member_index) == member_index);
        if ledger.is_empty() {
            return Ok(());
        }
        ledger.append(&mut load_ledger(context.store, self.target.id));
        Row::CopiedFragments.save(context.store, self.target.id, &ledger);
        self.held.insert(self.target.id.number);
        Ok(context.store.sync()?)
    }

    pub fn advance_copy(&mut self, context: &mut Context) {
        let can_take_seat = self.can_take_seat(context);
        let Some(copy) = self.copy.as_mut().filter(|_| can_take_seat) else { return };
        let free_slots = &mut context.shared.free_copy_slots;
        match copy.poll_action(free_slots, self.repair.is_idle(), context.now) {
            Some(CopyAction::RequestInventory) => {
                self.request_inventory(context, self.needs_manifest(context), None)
            }
            Some(CopyAction::ReportCompletion) => {
                let report = copy.build_report();
                for seat in self.active.seats {
                    context.send_message(seat.peer_id, self.active.id, report.clone());
                }
            }
            None => {}
        }
    }

    pub fn handle_invitation(&self, context: &mut Context, member: PeerId) -> StepResult {
        let copy = self.copy.as_ref().ok_or(StepError::Ignored)?;
        if matches!(copy.phase, Phase::Complete) && self.can_take_seat(context) {
            context.send_message(member, self.active.id, copy.build_report());
        }
        Ok(())
    }

    /// Queues the fragments of `base` and of the later `commits`, if the copy waits for that list.
    pub fn queue_copied_fragments(
        &mut self,
        context: &mut Context,
        base: &Manifest,
        commits: &CommitTable,
    ) {
        let Some(copy) = self.copy.as_mut().filter(|it| matches!(it.phase, Phase::Listing(_)))
        else {
            return;
        };
        let carried =
            base.records.values().filter_map(|entry| Some(&entry.surviving.as_ref()?.commit));
        let mut missing: BTreeMap<_, _> = carried
            .chain(commits.0.values())
            .map(|commit| (commit.proposal.record_id(), &commit.proposal))
            .collect();
        // One member's inventory must not replace a held fragment with another header's.
        let held = HeldFragments { target: self.target.id, numbers: &self.held };
        missing.retain(|_, proposal| {
            held.find_fragment(context.store, FragmentId::new(proposal, copy.member_index))
                .is_none()
        });
        self.repair.queue_missing_fragments(
            context.store,
            held,
            copy.member_index,
            missing.into_values().map(|proposal| (proposal, &base.configuration)),
            VersionStatus::Reported,
        );
        copy.record_listing(!self.repair.is_idle());
        self.request_fragments(context);
        self.advance_copy(context);
    }
}

#[cfg(test)]
mod tests {
    use super::{CopyAction::*, *};

    #[test]
    fn copy_needs_a_slot_and_is_complete_after_an_empty_listing_or_3_passes() {
        let (index, now) = (MemberIndex::ALL[4], MonotonicTime::default());
        for listings in [&[false][..], &[true, false], &[true, true, true]] {
            let (mut copy, mut free_slots) = (FragmentCopy::new(index, 1), 1);
            assert_eq!(copy.poll_action(&mut 0, true, now), None);
            for &lacks_fragments in listings {
                assert_eq!(copy.poll_action(&mut free_slots, true, now), Some(RequestInventory));
                copy.record_listing(lacks_fragments);
                assert_eq!(copy.poll_action(&mut free_slots, false, now), None);
                assert!(copy.occupies_slot(now) && !copy.is_complete(index));
            }
            assert_eq!(copy.poll_action(&mut free_slots, true, now), Some(ReportCompletion));
            assert!(copy.is_complete(index) && !copy.is_complete(MemberIndex::ALL[5]));
            assert!(free_slots == 0 && !copy.occupies_slot(now));
        }
    }
}
