//! One record of a shard that is escrowed, and one write or check-in that races its release.
//!
//! No step has a timer, so members, witnesses and the directory can fail or return at any point.
//! Liars sign everything, as members and as witnesses, and show nothing. A rolled-back disk is a liar.
//! A seal is final, so the properties consider every merge that the directory could accept in a
//! state, with a new seal of any honest member or with any of its finalized statements.

use stateright::{Model, Property};
use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};
use tiwa_protocol::{handoff::FINALIZATION_QUORUM, placement::QUORUM};

pub const NO_STALE_READ: &str = "every confirming merge carries the saved update";
pub const NOT_AFTER_CHECK_IN: &str = "a saved update and the firing exclude each other";
pub const AT_MOST_ONCE: &str = "every confirming merge carries the firing";
pub const NOT_EARLY: &str = "no release fires before its deadline, or its blocked owner's grace";
pub const NO_WAIT: &str =
    "until a statement is finalized, a quorum can serve without the directory";
pub const CONFIRMS_WITHOUT_MEMBERS: &str =
    "a merge confirms after every honest member has departed";

/// The statements of one member that are not cancelled.
const MAX_STATEMENT_COUNT: usize = 2;

/// What a member does when it makes a statement.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DealingRule {
    /// It keeps serving, and its statement confirms nothing.
    Unsealed,
    /// It seals.
    Sealed,
    /// It stops serving until 8 witnesses cancel the statement, which counts as a seal once they have
    /// finalized it. A witness does only one of the two.
    Suspended,
}

/// A rule of the protocol that a test disables.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum EscrowDefect {
    CountUnsealedStatements,
    ResumeWithoutWitnesses,
    ResumeAfterAnyCancellation,
    WitnessForgetsItsDecision,
    FinalizationNamesNoStatement,
    SevenCancellations,
    FiveFinalizationsWithoutRemoval,
    FiveStatementsWithoutRemoval,
    CountMemberTwice,
    StatementOmitsCertificate,
    NoGraceAfterResuming,
    NoGraceAtNewcomers,
    NoGraceAtStayingMembers,
}

/// The steps that a check explores. All of them together have too many states for a quick test.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scenario {
    /// A write, and 2 open statements of each member, with different witnesses.
    Write,
    /// A check-in or cancellation, a due release and one open statement. Members skip the grace period.
    CheckIn,
    /// A deadline that passes at any point, the grace period and one open statement.
    Deadline,
}

#[derive(Clone, Copy, Debug)]
pub struct EscrowModel {
    pub rule: DealingRule,
    pub scenario: Scenario,
    /// Among the members, and among the witnesses of each statement.
    pub liar_count: usize,
    /// Whether the directory may remove any peers, which lowers the seals and the finalizations to 5.
    pub has_removals: bool,
    pub defect: Option<EscrowDefect>,
}

/// What a seal or a statement shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Statement {
    has_update: bool,
    has_certificate: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    current: Statement,
    has_voted: bool,
    /// Tracked only in [`Scenario::Deadline`].
    has_suspended: bool,
    /// Sorted.
    statements: [Option<(Statement, Decision)>; MAX_STATEMENT_COUNT],
}

/// Only the fewest honest witnesses that reach a threshold act, since any further one is then
/// missing for the other decision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Decision {
    is_cancelled: bool,
    is_finalized: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    members: Vec<Member>,
    is_due: bool,
    /// Whether no quorum served at the deadline, and no grace period has passed since.
    is_owner_blocked: bool,
    has_grace_ended: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    AcceptUpdate(usize),
    Vote(usize),
    Acknowledge(usize),
    Suspend(usize),
    Cancel { index: usize, statement_index: usize },
    Finalize { index: usize, statement_index: usize },
    PassDeadline,
    EndGrace,
}

impl Member {
    fn iter_decisions(&self) -> impl Iterator<Item = Decision> + Clone {
        self.statements.into_iter().flatten().map(|(_, decision)| decision)
    }
}

impl EscrowModel {
    fn has_defect(&self, defect: EscrowDefect) -> bool {
        self.defect == Some(defect)
    }

    fn get_statement_count(&self) -> usize {
        if self.scenario == Scenario::Write { MAX_STATEMENT_COUNT } else { 1 }
    }

    /// Returns the seals that a merge needs.
    fn get_threshold(&self, lowering_defect: Option<EscrowDefect>) -> usize {
        let is_lowered = lowering_defect.is_some_and(|defect| self.has_defect(defect));
        if self.has_removals || is_lowered { THRESHOLD } else { QUORUM }
    }

    fn count_with_liars(&self, state: &State, predicate: impl Fn(&Member) -> bool) -> usize {
        state.members.iter().filter(|member| predicate(member)).count() + self.liar_count
    }

    fn is_serving(&self, member: &Member) -> bool {
        let mut decisions = member.iter_decisions();
        match self.rule {
            DealingRule::Unsealed => true,
            _ if self.has_defect(EscrowDefect::ResumeAfterAnyCancellation) => {
                decisions.clone().count() == 0 || decisions.any(|it| it.is_cancelled)
            }
            _ => decisions.all(|it| it.is_cancelled),
        }
    }

    fn has_serving_quorum(&self, state: &State) -> bool {
        self.count_with_liars(state, |member| self.is_serving(member)) >= QUORUM
    }

    fn is_saved(&self, state: &State) -> bool {
        self.count_with_liars(state, |member| member.current.has_update) >= QUORUM
    }

    fn is_certified(&self, state: &State) -> bool {
        self.count_with_liars(state, |member| member.has_voted) >= QUORUM
    }

    fn has_fired(&self, state: &State) -> bool {
        self.count_with_liars(state, |member| member.current.has_certificate) >= QUORUM
    }

    /// Whether enough honest witnesses exist for both a cancellation and a finalization.
    fn allows_both_decisions(&self) -> bool {
        let finalizing_count = FINALIZATION_QUORUM
            .min(self.get_threshold(Some(EscrowDefect::FiveFinalizationsWithoutRemoval)));
        let cancelling_count =
            SHARE_COUNT - 1 - usize::from(self.has_defect(EscrowDefect::SevenCancellations));
        cancelling_count + finalizing_count <= SHARE_COUNT + self.liar_count
            || self.has_defect(EscrowDefect::WitnessForgetsItsDecision)
            || self.has_defect(EscrowDefect::ResumeWithoutWitnesses)
    }

    fn can_cancel(&self, decision: Decision) -> bool {
        self.rule == DealingRule::Suspended
            && (!decision.is_finalized || self.allows_both_decisions())
    }

    /// Iterates over the statements of `member` that a merge counts as its seal.
    fn iter_counted_statements(&self, member: &Member) -> impl Iterator<Item = Statement> {
        let is_counted = |decision: Decision| match self.rule {
            DealingRule::Unsealed => self.has_defect(EscrowDefect::CountUnsealedStatements),
            DealingRule::Sealed => true,
            DealingRule::Suspended
                if self.has_defect(EscrowDefect::FinalizationNamesNoStatement) =>
            {
                member.iter_decisions().any(|it| it.is_finalized)
            }
            DealingRule::Suspended => decision.is_finalized,
        };
        let statements = member.statements.into_iter().flatten();
        statements
            .filter_map(move |(statement, decision)| is_counted(decision).then_some(statement))
    }

    fn count_merged_statements(&self, state: &State) -> usize {
        self.count_with_liars(state, |member| self.iter_counted_statements(member).count() > 0)
    }

    /// Whether a merge can confirm the record without any seal for which `is_shown` holds.
    fn can_merge_without(&self, state: &State, is_shown: fn(Statement) -> bool) -> bool {
        let (mut seal_count, mut statement_count) = (self.liar_count, self.liar_count);
        for member in &state.members {
            let has_statement = self.iter_counted_statements(member).any(|it| !is_shown(it));
            let count = usize::from(has_statement) + usize::from(!is_shown(member.current));
            seal_count +=
                if self.has_defect(EscrowDefect::CountMemberTwice) { count } else { count.min(1) };
            statement_count += usize::from(has_statement);
        }
        seal_count >= self.get_threshold(None)
            || statement_count
                >= self.get_threshold(Some(EscrowDefect::FiveStatementsWithoutRemoval))
    }

    /// Whether under 3 honest members of the next configuration may start the grace period. Those that
    /// seal stay, and have seen the stall. The others start it if the merge has a statement.
    fn can_merge_without_grace(&self, state: &State) -> bool {
        let (threshold, max_waiting_count) = (self.get_threshold(None), SHARE_COUNT - QUORUM);
        match self.defect {
            Some(EscrowDefect::NoGraceAtNewcomers) => {
                self.count_merged_statements(state) + max_waiting_count >= threshold
            }
            Some(EscrowDefect::NoGraceAtStayingMembers) => true,
            _ => threshold <= self.liar_count + max_waiting_count,
        }
    }

    fn add_member_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let member = &state.members[index];
        if member.iter_decisions().count() < self.get_statement_count() {
            actions.push(Action::Suspend(index));
        }
        for (statement_index, statement) in member.statements.into_iter().enumerate() {
            let Some((_, decision)) = statement else { continue };
            actions.extend(
                self.can_cancel(decision).then_some(Action::Cancel { index, statement_index }),
            );
            if self.rule == DealingRule::Suspended
                && (!decision.is_cancelled || self.allows_both_decisions())
            {
                actions.push(Action::Finalize { index, statement_index });
            }
        }
        if !self.is_serving(member) {
            return;
        }
        let is_frozen = member.has_voted || member.current.has_certificate;
        if !is_frozen && self.scenario != Scenario::Deadline {
            actions.push(Action::AcceptUpdate(index));
        }
        let awaits_grace = member.has_suspended
            && !state.has_grace_ended
            && !self.has_defect(EscrowDefect::NoGraceAfterResuming);
        if !is_frozen && !member.current.has_update && state.is_due && !awaits_grace {
            actions.push(Action::Vote(index));
        }
        if self.is_certified(state) && self.scenario == Scenario::CheckIn {
            actions.push(Action::Acknowledge(index));
        }
    }
}

impl Model for EscrowModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let members = vec![Member::default(); SHARE_COUNT - self.liar_count];
        let is_due = self.scenario == Scenario::CheckIn;
        vec![State { members, is_due, has_grace_ended: is_due, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, member) in state.members.iter().enumerate() {
            if state.members[..index].last() != Some(member) {
                self.add_member_actions(state, index, actions);
            }
        }
        if self.scenario == Scenario::Deadline && !state.is_due {
            actions.push(Action::PassDeadline);
        } else if self.scenario == Scenario::Deadline && self.has_serving_quorum(state) {
            actions.push(Action::EndGrace);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::AcceptUpdate(index) => state.members[index].current.has_update = true,
            Action::Vote(index) => state.members[index].has_voted = true,
            Action::Acknowledge(index) => state.members[index].current.has_certificate = true,
            Action::Suspend(index) => {
                let member = &mut state.members[index];
                let mut statement = member.current;
                statement.has_certificate &=
                    !self.has_defect(EscrowDefect::StatementOmitsCertificate);
                member.statements[0] = Some((statement, Decision::default()));
                member.has_suspended = self.scenario == Scenario::Deadline;
            }
            Action::Cancel { index, statement_index } => {
                let slot = &mut state.members[index].statements[statement_index];
                slot.as_mut()?.1.is_cancelled = true;
                // Nothing depends on it any more, and the member can suspend again.
                slot.take_if(|_| self.defect.is_none() && !self.allows_both_decisions());
            }
            Action::Finalize { index, statement_index } => {
                state.members[index].statements[statement_index].as_mut()?.1.is_finalized = true
            }
            Action::PassDeadline => {
                (state.is_due, state.is_owner_blocked) = (true, !self.has_serving_quorum(previous))
            }
            Action::EndGrace => (state.has_grace_ended, state.is_owner_blocked) = (true, false),
        }
        state.members.iter_mut().for_each(|member| member.statements.sort_unstable());
        state.members.sort_unstable();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(NO_STALE_READ, |model, state| {
                !model.is_saved(state) || !model.can_merge_without(state, |it| it.has_update)
            }),
            Property::<Self>::always(NOT_AFTER_CHECK_IN, |model, state| {
                let can_fire = model.is_certified(state)
                    || (state.is_due && model.can_merge_without(state, |it| it.has_update));
                !model.is_saved(state) || !can_fire
            }),
            Property::<Self>::always(AT_MOST_ONCE, |model, state| {
                !model.has_fired(state) || !model.can_merge_without(state, |it| it.has_certificate)
            }),
            Property::<Self>::always(NOT_EARLY, |model, state| {
                let is_certified = model.is_certified(state);
                let can_fire = is_certified || model.can_merge_without_grace(state);
                (state.is_due || !is_certified) && !(state.is_owner_blocked && can_fire)
            }),
            Property::<Self>::always(NO_WAIT, |model, state| {
                let mut decisions = state.members.iter().flat_map(Member::iter_decisions);
                let can_serve = |it: &Member| {
                    model.is_serving(it) || it.iter_decisions().all(|it| model.can_cancel(it))
                };
                decisions.any(|decision| decision.is_finalized)
                    || model.count_with_liars(state, can_serve) >= QUORUM
            }),
            Property::<Self>::sometimes(CONFIRMS_WITHOUT_MEMBERS, |model, state| {
                model.count_merged_statements(state) >= model.get_threshold(None)
            }),
        ];
        if self.scenario == Scenario::Deadline {
            let name = "a release is certified after every member has resumed";
            properties.push(Property::<Self>::sometimes(name, |model, state| {
                let has_resumed =
                    |member: &Member| member.has_suspended && model.is_serving(member);
                model.is_certified(state) && state.members.iter().all(has_resumed)
            }));
        }
        properties
    }
}
