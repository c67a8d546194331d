//! The rules and planted defects that [`EscrowModel`] is checked with.

use stateright::{Checker, Model};

use super::answers::*;
use crate::model::{CheckedModel, assert_properties, assert_violation};

const FOUR_LIARS: EscrowModel = EscrowModel {
    rule: DealingRule::Suspended,
    scenario: Scenario::Write,
    liar_count: 4,
    has_removals: false,
    defect: None,
};
const FIVE_SEALS: EscrowModel = EscrowModel { liar_count: 2, has_removals: true, ..FOUR_LIARS };

impl CheckedModel for EscrowModel {}

#[test]
fn suspension_keeps_every_promise_with_4_liars() {
    for scenario in [Scenario::Write, Scenario::CheckIn, Scenario::Deadline] {
        assert_properties(EscrowModel { scenario, ..FOUR_LIARS });
    }
}

#[test]
fn suspension_keeps_every_promise_with_2_liars_and_any_removals() {
    for scenario in [Scenario::Write, Scenario::CheckIn, Scenario::Deadline] {
        assert_properties(EscrowModel { scenario, ..FIVE_SEALS });
    }
}

#[test]
fn dealing_without_a_seal_is_safe_but_confirms_nothing() {
    for scenario in [Scenario::Write, Scenario::CheckIn] {
        let model = EscrowModel { rule: DealingRule::Unsealed, scenario, ..FOUR_LIARS };
        let checker = model.checker().spawn_bfs().join();
        for property in [NO_STALE_READ, NOT_AFTER_CHECK_IN, AT_MOST_ONCE, NOT_EARLY, NO_WAIT] {
            checker.assert_no_discovery(property);
        }
        checker.assert_no_discovery(CONFIRMS_WITHOUT_MEMBERS);
    }
}

/// This needs no liar, so no threshold makes it safe.
#[test]
fn confirming_without_a_seal_breaks_each_promise_on_answers() {
    let (rule, defect) = (DealingRule::Unsealed, Some(EscrowDefect::CountUnsealedStatements));
    let model =
        EscrowModel { rule, defect, scenario: Scenario::CheckIn, liar_count: 0, ..FOUR_LIARS };
    for property in [NO_STALE_READ, NOT_AFTER_CHECK_IN, AT_MOST_ONCE] {
        assert_violation(model, property);
    }
}

#[test]
fn sealing_makes_a_reachable_quorum_wait_for_the_directory() {
    assert_violation(
        EscrowModel { rule: DealingRule::Sealed, liar_count: 0, ..FOUR_LIARS },
        NO_WAIT,
    );
}

#[test]
fn each_planted_escrow_defect_breaks_a_promise() {
    use EscrowDefect::*;
    use Scenario::*;
    for (model, scenario, defect, property) in [
        (FOUR_LIARS, CheckIn, ResumeWithoutWitnesses, NOT_AFTER_CHECK_IN),
        (FOUR_LIARS, Write, ResumeAfterAnyCancellation, NO_STALE_READ),
        (FOUR_LIARS, CheckIn, WitnessForgetsItsDecision, AT_MOST_ONCE),
        (FOUR_LIARS, Write, FinalizationNamesNoStatement, NO_STALE_READ),
        (FOUR_LIARS, Write, SevenCancellations, NO_STALE_READ),
        (FOUR_LIARS, Write, FiveFinalizationsWithoutRemoval, NO_STALE_READ),
        (FOUR_LIARS, Write, FiveStatementsWithoutRemoval, NO_STALE_READ),
        (FOUR_LIARS, Write, CountMemberTwice, NO_STALE_READ),
        (FOUR_LIARS, CheckIn, StatementOmitsCertificate, AT_MOST_ONCE),
        (FOUR_LIARS, Deadline, NoGraceAfterResuming, NOT_EARLY),
        (FOUR_LIARS, Deadline, NoGraceAtStayingMembers, NOT_EARLY),
        (FIVE_SEALS, Deadline, NoGraceAtNewcomers, NOT_EARLY),
    ] {
        assert_violation(EscrowModel { scenario, defect: Some(defect), ..model }, property);
    }
}

#[test]
fn one_liar_beyond_the_budget_of_an_escrow_causes_a_stale_read() {
    assert_violation(EscrowModel { liar_count: 5, ..FOUR_LIARS }, NO_STALE_READ);
    assert_violation(EscrowModel { liar_count: 3, ..FIVE_SEALS }, NO_STALE_READ);
}
