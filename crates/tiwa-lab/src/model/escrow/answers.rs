//! One record of a shard that is escrowed, and one write or check-in that races its release.
//!
//! No step has a timer, so members, holders and the directory can fail or return at any point.
//! Liars sign everything, as members and as holders, and show nothing. A rolled-back disk is a liar.
//! A seal is final, so the properties consider every merge that the directory could accept in a
//! state, with a new seal of any honest member or with what that member stated in an escrow.

use stateright::{Model, Property};
use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};
use tiwa_protocol::placement::QUORUM;

pub const NO_STALE_READ: &str = "every confirming merge carries the saved update";
pub const NOT_AFTER_CHECK_IN: &str = "a saved update and the firing exclude each other";
pub const AT_MOST_ONCE: &str = "every confirming merge carries the firing";
pub const NOT_EARLY: &str = "no release fires before its deadline, or its blocked owner's grace";
pub const NO_WAIT: &str = "until an escrow is finalized, a quorum can serve without the directory";
pub const CONFIRMS_WITHOUT_MEMBERS: &str =
    "a merge confirms after every honest member has departed";

const MAX_ESCROW_COUNT: usize = 2;

/// What a member does when it deals.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DealingRule {
    /// It keeps serving, and its statement confirms nothing.
    Unsealed,
    /// It seals.
    Sealed,
    /// It stops serving until 7 holders cancel the escrow. Its statement counts as a seal once the
    /// holders have finalized the escrow. A holder does only one of the two.
    Suspended,
}

/// A rule of the protocol that a test disables.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum EscrowDefect {
    CountUnsealedStatements,
    ResumeWithoutHolders,
    ResumeAfterAnyCancellation,
    HolderForgetsItsDecision,
    FinalizationNamesNoEscrow,
    FiveFinalizationsWithoutRemoval,
    FiveStatementsWithoutRemoval,
    CountMemberTwice,
    StatementOmitsCertificate,
    NoGraceAfterResuming,
    GraceOnlyIfStatementIsMerged,
    GraceOnlyIfSealShowsSuspension,
}

/// The steps that a check explores. All of them together have too many states for a quick test.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scenario {
    /// A write, and 2 escrows with different holders or at different times.
    Write,
    /// A check-in or cancellation, a due release and one escrow. Members skip the grace period.
    CheckIn,
    /// A deadline that passes at any point, the grace period and one escrow.
    Deadline,
}

#[derive(Clone, Copy, Debug)]
pub struct EscrowModel {
    pub rule: DealingRule,
    pub scenario: Scenario,
    /// Among the members, and among the holders of each escrow.
    pub liar_count: usize,
    /// Whether the directory may remove any peers, which lowers both thresholds from 7 to 5.
    pub has_removals: bool,
    pub defect: Option<EscrowDefect>,
}

/// What a seal or an escrow's statement shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Statement {
    has_update: bool,
    has_certificate: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    current: Statement,
    has_voted: bool,
    /// Indexed by escrow.
    statements: [Option<Statement>; MAX_ESCROW_COUNT],
}

/// Only the fewest honest holders that reach a threshold act, since any further one is then
/// missing for the other decision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Escrow {
    is_cancelled: bool,
    is_finalized: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    members: Vec<Member>,
    escrows: [Escrow; MAX_ESCROW_COUNT],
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
    Deal { index: usize, escrow_index: usize },
    Cancel(usize),
    Finalize(usize),
    PassDeadline,
    EndGrace,
}

impl Member {
    fn has_dealt(&self) -> bool {
        self.statements.iter().any(Option::is_some)
    }
}

impl EscrowModel {
    fn has_defect(&self, defect: EscrowDefect) -> bool {
        self.defect == Some(defect)
    }

    fn get_escrow_count(&self) -> usize {
        if self.scenario == Scenario::Write { MAX_ESCROW_COUNT } else { 1 }
    }

    /// Returns the seals that a merge needs, or the holders that a finalization needs.
    fn get_threshold(&self, lowering_defect: Option<EscrowDefect>) -> usize {
        let is_lowered = lowering_defect.is_some_and(|defect| self.has_defect(defect));
        if self.has_removals || is_lowered { THRESHOLD } else { QUORUM }
    }

    fn count_with_liars(&self, state: &State, predicate: impl Fn(&Member) -> bool) -> usize {
        state.members.iter().filter(|member| predicate(member)).count() + self.liar_count
    }

    fn is_serving(&self, state: &State, member: &Member) -> bool {
        let mut escrows = state.escrows.iter().zip(member.statements).filter(|it| it.1.is_some());
        match self.rule {
            DealingRule::Unsealed => true,
            _ if self.has_defect(EscrowDefect::ResumeAfterAnyCancellation) => {
                !member.has_dealt() || escrows.any(|(escrow, _)| escrow.is_cancelled)
            }
            _ => escrows.all(|(escrow, _)| escrow.is_cancelled),
        }
    }

    fn has_serving_quorum(&self, state: &State) -> bool {
        self.count_with_liars(state, |member| self.is_serving(state, member)) >= QUORUM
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

    /// Whether enough honest holders exist for both a cancellation and a finalization.
    fn allows_both_decisions(&self) -> bool {
        let finalizing_count =
            self.get_threshold(Some(EscrowDefect::FiveFinalizationsWithoutRemoval));
        QUORUM + finalizing_count <= SHARE_COUNT + self.liar_count
            || self.has_defect(EscrowDefect::HolderForgetsItsDecision)
            || self.has_defect(EscrowDefect::ResumeWithoutHolders)
    }

    fn can_cancel(&self, escrow: Escrow) -> bool {
        self.rule == DealingRule::Suspended
            && (!escrow.is_finalized || self.allows_both_decisions())
    }

    /// Iterates over the statements of `member` that a merge counts as its seal.
    fn iter_counted_statements(
        &self,
        state: &State,
        member: &Member,
    ) -> impl Iterator<Item = Statement> {
        let is_counted = |escrow: &Escrow| match self.rule {
            DealingRule::Unsealed => self.has_defect(EscrowDefect::CountUnsealedStatements),
            DealingRule::Sealed => true,
            DealingRule::Suspended if self.has_defect(EscrowDefect::FinalizationNamesNoEscrow) => {
                state.escrows.iter().any(|escrow| escrow.is_finalized)
            }
            DealingRule::Suspended => escrow.is_finalized,
        };
        let statements = state.escrows.iter().zip(member.statements);
        statements.filter_map(move |(escrow, statement)| statement.filter(|_| is_counted(escrow)))
    }

    /// Whether a merge can confirm the record without any seal for which `is_shown` holds.
    fn can_merge_without(&self, state: &State, is_shown: fn(Statement) -> bool) -> bool {
        let (mut seal_count, mut statement_count) = (self.liar_count, self.liar_count);
        for member in &state.members {
            let has_statement = self.iter_counted_statements(state, member).any(|it| !is_shown(it));
            let count = usize::from(has_statement) + usize::from(!is_shown(member.current));
            seal_count +=
                if self.has_defect(EscrowDefect::CountMemberTwice) { count } else { count.min(1) };
            statement_count += usize::from(has_statement);
        }
        seal_count >= self.get_threshold(None)
            || statement_count
                >= self.get_threshold(Some(EscrowDefect::FiveStatementsWithoutRemoval))
    }

    /// A merge starts the grace period unless it has 7 seals of members that never suspended.
    fn can_merge_without_grace(&self, state: &State) -> bool {
        let min_count = match self.defect {
            Some(EscrowDefect::GraceOnlyIfStatementIsMerged) => 0,
            Some(EscrowDefect::GraceOnlyIfSealShowsSuspension) => self.get_threshold(None),
            _ => QUORUM,
        };
        self.count_with_liars(state, |member| !member.has_dealt()) >= min_count
    }

    fn add_member_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let member = &state.members[index];
        let escrow_indexes =
            (0..self.get_escrow_count()).filter(|&it| member.statements[it].is_none());
        actions.extend(escrow_indexes.map(|escrow_index| Action::Deal { index, escrow_index }));
        if !self.is_serving(state, member) {
            return;
        }
        let is_frozen = member.has_voted || member.current.has_certificate;
        if !is_frozen && self.scenario != Scenario::Deadline {
            actions.push(Action::AcceptUpdate(index));
        }
        let awaits_grace = member.has_dealt()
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
        for (index, &escrow) in state.escrows[..self.get_escrow_count()].iter().enumerate() {
            actions.extend(self.can_cancel(escrow).then_some(Action::Cancel(index)));
            if self.rule == DealingRule::Suspended
                && (!escrow.is_cancelled || self.allows_both_decisions())
            {
                actions.push(Action::Finalize(index));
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
            Action::Deal { index, escrow_index } => {
                let mut statement = state.members[index].current;
                statement.has_certificate &=
                    !self.has_defect(EscrowDefect::StatementOmitsCertificate);
                state.members[index].statements[escrow_index] = Some(statement);
            }
            Action::Cancel(index) => state.escrows[index].is_cancelled = true,
            Action::Finalize(index) => state.escrows[index].is_finalized = true,
            Action::PassDeadline => {
                (state.is_due, state.is_owner_blocked) = (true, !self.has_serving_quorum(previous))
            }
            Action::EndGrace => (state.has_grace_ended, state.is_owner_blocked) = (true, false),
        }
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
                let escrows = state.escrows.map(|escrow| Escrow {
                    is_cancelled: escrow.is_cancelled || model.can_cancel(escrow),
                    ..escrow
                });
                escrows.iter().any(|escrow| escrow.is_finalized)
                    || model.has_serving_quorum(&State { escrows, ..state.clone() })
            }),
            Property::<Self>::sometimes(CONFIRMS_WITHOUT_MEMBERS, |model, state| {
                let is_counted = |it: &Member| model.iter_counted_statements(state, it).count() > 0;
                model.count_with_liars(state, is_counted) >= model.get_threshold(None)
            }),
        ];
        if self.scenario != Scenario::Write {
            let name = "a release is certified after every member has resumed";
            properties.push(Property::<Self>::sometimes(name, |model, state| {
                let has_resumed =
                    |member: &Member| member.has_dealt() && model.is_serving(state, member);
                model.is_certified(state) && state.members.iter().all(has_resumed)
            }));
        }
        properties
    }
}
