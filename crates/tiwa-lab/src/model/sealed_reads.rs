//! Reads that sealed members answer.
//!
//! Two rules keep such a read from returning a stale version:
//!
//! 1. A seal names its target seats, and counts only for them. A sealed reply lists the members that
//!    are absent from that target, and a reader counts no member that a counted reply lists. A seal
//!    without a target ends its member's reads.
//! 2. A member stops answering for a record before it sends a receipt, a vote or a read reply for it
//!    in a later configuration. It stops for all records when it seals a later one, erases or restarts.
//!
//! The model follows the members of the configuration that the reader names, and starts from every
//! choice of those that continue. Newcomers and liars join any quorum. Any quorum of a later
//! configuration may expose a new version, which covers carried and unconfirmed versions, late seals,
//! deletions and reclaimed markers. There is no clock, because a member that is cut off never learns
//! of an activation. See `journal/sealed-reads.md`.

use stateright::{Model, Property};
use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};
use tiwa_protocol::placement::QUORUM;

use super::{
    assert_properties, assert_violation,
    protocol::NO_STALE_READ,
    seals::{SealSet, list_seal_sets},
};

/// A rule that a test disables.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    ReturnUnstableVersion,
    CommitAfterSeal,
    CountSealForAnyTarget,
    CountOutgoingMembers,
    AnswerAfterDemandedSeal,
    AnswerAfter(LaterStep),
    AnswerAfterErasure,
    AnswerAfterRestart,
    TrustRestartedSeals,
}

/// What a member does for the record in the next configuration.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LaterStep {
    Receipt,
    ReadReply,
    Vote,
    /// The configuration after that one may have no member in common.
    Seal,
}

#[derive(Clone, Copy, Debug)]
pub struct SealedReadModel {
    liar_count: usize,
    rollback_count: usize,
    /// The fewest seals of either handoff.
    min_seal_count: usize,
    /// The most honest members that the first handoff replaces.
    max_outgoing_count: usize,
    defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Value {
    Absent,
    #[default]
    Old,
    New,
}

/// An honest member of the reader's configuration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    is_continuing: bool,
    value: Value,
    /// A receipt or a read reply for the new version, which a rollback does not undo.
    has_acknowledged: bool,
    is_sealed: bool,
    lists_outgoing: bool,
    is_stopped: bool,
    is_rolled_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Merge {
    Unconfirmed,
    CarriesOld,
    CarriesNew,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SealKind {
    ForTarget,
    /// For a competing target, which may list no member.
    ForOtherTarget,
    Demanded,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted, since equal members are interchangeable.
    members: Vec<Member>,
    continuing_liar_count: usize,
    merge: Option<Merge>,
    /// Whether a client has saved or read the new version in the reader's configuration.
    is_visible: bool,
    /// The same in a later configuration, or its release has fired there.
    is_visible_later: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// From the writer, or from a reader's write-back.
    Commit(usize),
    /// A save, or a read that returns the new version.
    Expose,
    RollBack(usize),
    Activate(SealSet, SealKind),
    /// The mask selects the honest members that take the step.
    ExposeLater(LaterStep, u16),
    Erase(usize),
    Restart(usize),
}

impl State {
    fn count_members(&self, predicate: impl Fn(&Member) -> bool) -> usize {
        self.members.iter().filter(|member| predicate(member)).count()
    }

    fn update_members(&mut self, mask: u16, update: impl Fn(&mut Member)) {
        let members = self.members.iter_mut().enumerate();
        members.filter(|(index, _)| mask >> index & 1 == 1).for_each(|(_, member)| update(member));
    }
}

impl SealedReadModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    /// Whether 7 members that `is_replying` and liars can form a quorum under rule 1.
    fn has_quorum(&self, state: &State, is_replying: impl Fn(&Member) -> bool) -> bool {
        let is_replying = |member: &Member| !member.is_stopped && is_replying(member);
        let ignores_lists = self.has_defect(Defect::CountOutgoingMembers);
        let unlisting_count =
            state.count_members(|it| is_replying(it) && (!it.lists_outgoing || ignores_lists));
        let continuing_count = state.count_members(|it| is_replying(it) && it.is_continuing);
        unlisting_count + self.liar_count >= QUORUM
            || continuing_count + state.continuing_liar_count >= QUORUM
    }

    fn add_later_steps(&self, state: &State, actions: &mut Vec<Action>) {
        let other_count = SHARE_COUNT - state.count_members(|member| member.is_continuing);
        // With 5 liars and a minimum of 5, every set of honest members is listed.
        let sets = list_seal_sets(&state.members, THRESHOLD, 0);
        for set in sets.into_iter().filter(|set| set.lying_count == THRESHOLD) {
            let members = set.select_members(&state.members);
            for (step, required_count) in [
                (LaterStep::Receipt, QUORUM),
                (LaterStep::ReadReply, QUORUM),
                (LaterStep::Vote, QUORUM),
                (LaterStep::Seal, self.min_seal_count),
            ] {
                // Further members could only stop further replies.
                if members.len() == required_count.saturating_sub(other_count)
                    && members.iter().all(|member| member.is_continuing)
                {
                    actions.push(Action::ExposeLater(step, set.honest_mask));
                }
            }
        }
    }

    fn merge_seals(&self, state: &State, seals: SealSet) -> Merge {
        let sealed = seals.select_members(&state.members);
        let continuous_count = sealed.iter().filter(|member| !member.is_rolled_back).count();
        if !seals.is_trusted(continuous_count) && !self.has_defect(Defect::TrustRestartedSeals) {
            Merge::Unconfirmed
        } else if sealed.iter().any(|member| member.value == Value::New) {
            Merge::CarriesNew
        } else {
            Merge::CarriesOld
        }
    }
}

impl Model for SealedReadModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let honest_count = SHARE_COUNT - self.liar_count;
        let build_state = |outgoing_count, continuing_liar_count| {
            let build_member =
                |index| Member { is_continuing: index >= outgoing_count, ..Member::default() };
            let members = (0..honest_count).map(build_member).collect();
            State { members, continuing_liar_count, ..State::default() }
        };
        let build_states = |count| (0..=self.liar_count).map(move |it| build_state(count, it));
        (0..=honest_count.min(self.max_outgoing_count)).flat_map(build_states).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let may_roll_back = state.merge.is_none()
            && state.count_members(|member| member.is_rolled_back) < self.rollback_count;
        for (index, member) in state.members.iter().enumerate() {
            if state.members[..index].last() == Some(member) {
                continue;
            }
            let accepts_commit = (!member.is_sealed || self.has_defect(Defect::CommitAfterSeal))
                && !member.is_rolled_back;
            // A correct erasure or restart only removes replies.
            let may_erase = state.merge.is_some() && self.has_defect(Defect::AnswerAfterErasure);
            for (action, is_enabled) in [
                (Action::Commit(index), accepts_commit && !state.is_visible_later),
                (Action::RollBack(index), may_roll_back),
                (Action::Erase(index), may_erase),
                (Action::Restart(index), self.has_defect(Defect::AnswerAfterRestart)),
            ] {
                actions.extend(is_enabled.then_some(action));
            }
        }
        if state.count_members(|member| member.has_acknowledged) + self.liar_count >= QUORUM
            || (state.merge.is_some() && self.has_defect(Defect::ReturnUnstableVersion))
        {
            actions.push(Action::Expose);
        }
        if state.merge.is_none() {
            for seals in list_seal_sets(&state.members, self.liar_count, self.min_seal_count) {
                let seal_count = seals.honest_mask.count_ones() as usize + seals.lying_count;
                let other = self.has_defect(Defect::CountSealForAnyTarget);
                let kinds = [SealKind::ForTarget, SealKind::Demanded].into_iter();
                let kinds = kinds.chain(other.then_some(SealKind::ForOtherTarget));
                let kinds = kinds.filter(|_| seal_count >= self.min_seal_count);
                actions.extend(kinds.map(|kind| Action::Activate(seals, kind)));
            }
        } else if !state.is_visible_later {
            self.add_later_steps(state, actions);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Commit(index) => state.update_members(1 << index, |member| {
                (member.value, member.has_acknowledged) = (Value::New, true)
            }),
            Action::Expose => state.is_visible = true,
            Action::RollBack(index) => state.update_members(1 << index, |member| {
                (member.value, member.is_rolled_back, member.is_stopped) = (Value::Old, true, true)
            }),
            Action::Activate(seals, kind) => {
                state.merge = Some(self.merge_seals(&state, seals));
                let stops =
                    kind == SealKind::Demanded && !self.has_defect(Defect::AnswerAfterDemandedSeal);
                state.update_members(seals.honest_mask, |member| {
                    (member.is_sealed, member.lists_outgoing) = (true, kind == SealKind::ForTarget);
                    member.is_stopped |= stops;
                });
            }
            Action::ExposeLater(step, mask) => {
                let stops = !self.has_defect(Defect::AnswerAfter(step));
                state.update_members(mask, |member| member.is_stopped |= stops);
                state.is_visible_later = true;
            }
            Action::Erase(index) => state.members[index].value = Value::Absent,
            Action::Restart(index) => state.members[index].is_stopped = false,
        }
        state.members.sort_unstable();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // Replies only become newer, list more or stop, so it suffices to check a read that takes no time.
            Property::<Self>::always(NO_STALE_READ, |model, state| {
                // No member of the reader's configuration holds a version of a later one.
                let is_stale = |member: &Member| {
                    state.is_visible_later
                        || member.value < if state.is_visible { Value::New } else { Value::Old }
                };
                let is_lost = state.is_visible && state.merge == Some(Merge::CarriesOld);
                !is_lost && !model.has_quorum(state, is_stale)
            }),
            Property::<Self>::sometimes("only sealed replies complete a read", |model, state| {
                model.has_quorum(state, |_| true) && !model.has_quorum(state, |it| !it.is_sealed)
            }),
        ]
    }
}

const FOUR_LIARS: SealedReadModel = SealedReadModel {
    liar_count: 4,
    rollback_count: 0,
    min_seal_count: QUORUM,
    max_outgoing_count: SHARE_COUNT,
    defect: None,
};
const MASS_ROLLBACK: SealedReadModel = SealedReadModel {
    liar_count: 0,
    rollback_count: 4,
    min_seal_count: THRESHOLD,
    max_outgoing_count: 2,
    defect: None,
};

#[test]
fn sealed_reads_are_never_stale_with_4_liars() {
    assert_properties(FOUR_LIARS);
    assert_properties(SealedReadModel { liar_count: 3, rollback_count: 1, ..FOUR_LIARS });
}

/// That is the budget of a handoff with 5 or 6 seals, with or without sealed reads.
#[test]
fn sealed_reads_with_k_seals_tolerate_exactly_k_minus_3_liars() {
    for min_seal_count in THRESHOLD..=QUORUM {
        let model =
            SealedReadModel { liar_count: min_seal_count - 3, min_seal_count, ..FOUR_LIARS };
        assert_properties(model);
        assert_violation(
            SealedReadModel { liar_count: min_seal_count - 2, ..model },
            NO_STALE_READ,
        );
    }
}

#[test]
fn sealed_reads_are_never_stale_beside_unconfirmed_records() {
    assert_properties(MASS_ROLLBACK);
    let defect = Some(Defect::TrustRestartedSeals);
    assert_violation(SealedReadModel { defect, ..MASS_ROLLBACK }, NO_STALE_READ);
}

#[test]
fn each_rule_of_sealed_reads_is_necessary() {
    for defect in [
        Defect::ReturnUnstableVersion,
        Defect::CommitAfterSeal,
        Defect::CountSealForAnyTarget,
        Defect::CountOutgoingMembers,
        Defect::AnswerAfterDemandedSeal,
        Defect::AnswerAfter(LaterStep::Receipt),
        Defect::AnswerAfter(LaterStep::ReadReply),
        Defect::AnswerAfter(LaterStep::Vote),
        Defect::AnswerAfter(LaterStep::Seal),
        Defect::AnswerAfterErasure,
        Defect::AnswerAfterRestart,
    ] {
        assert_violation(SealedReadModel { defect: Some(defect), ..FOUR_LIARS }, NO_STALE_READ);
    }
}
