//! An exhaustive model check of P4's safety.

use super::{
    assert_properties, assert_violation,
    release::{AT_MOST_ONCE, NOT_AFTER_UPDATE, NOT_EARLY, ReleaseDefect, ReleaseModel, Update},
};

const FOUR_LIARS: ReleaseModel = ReleaseModel {
    update: Update::CheckIn,
    liar_count: 4,
    rollback_count: 0,
    fast_clock_count: 0,
    has_removals: false,
    defect: None,
};
const FIVE_SEALS: ReleaseModel =
    ReleaseModel { update: Update::Cancellation, liar_count: 2, has_removals: true, ..FOUR_LIARS };
const MASS_ROLLBACK: ReleaseModel = ReleaseModel { liar_count: 0, rollback_count: 4, ..FIVE_SEALS };

#[test]
fn releases_are_safe_within_the_fault_budget() {
    for update in [Update::CheckIn, Update::Cancellation, Update::Replacement] {
        assert_properties(ReleaseModel { update, fast_clock_count: 2, ..FOUR_LIARS });
        assert_properties(ReleaseModel { update, ..FIVE_SEALS });
    }
    assert_properties(ReleaseModel { liar_count: 3, rollback_count: 1, ..FOUR_LIARS });
    assert_properties(MASS_ROLLBACK);
}

#[test]
fn each_planted_defect_breaks_p4() {
    for (model, defect, property) in [
        (FOUR_LIARS, ReleaseDefect::ReceiptAfterVote, NOT_AFTER_UPDATE),
        (FOUR_LIARS, ReleaseDefect::FireWithoutAcknowledgements, NOT_AFTER_UPDATE),
        (FOUR_LIARS, ReleaseDefect::AcceptEarlierCertificate, NOT_AFTER_UPDATE),
        (FOUR_LIARS, ReleaseDefect::HandoffDropsUpdate, NOT_AFTER_UPDATE),
        (FOUR_LIARS, ReleaseDefect::HandoffDropsCertificates, AT_MOST_ONCE),
        (MASS_ROLLBACK, ReleaseDefect::TrustRestartedSeals, AT_MOST_ONCE),
    ] {
        assert_violation(ReleaseModel { defect: Some(defect), ..model }, property);
    }
}

#[test]
fn one_fault_beyond_the_budget_breaks_p4() {
    for (model, property) in [
        (ReleaseModel { fast_clock_count: 3, ..FOUR_LIARS }, NOT_EARLY),
        (ReleaseModel { rollback_count: 1, ..FOUR_LIARS }, NOT_AFTER_UPDATE),
        (ReleaseModel { liar_count: 3, ..FIVE_SEALS }, NOT_AFTER_UPDATE),
        (ReleaseModel { liar_count: 5, update: Update::Replacement, ..FOUR_LIARS }, AT_MOST_ONCE),
    ] {
        assert_violation(model, property);
    }
}
