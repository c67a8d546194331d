//! An exhaustive model check of writes, reads and handoffs of one record.
//!
//! Two writers both replace version 0, with versions 1 and 2. Any message may be lost, so a writer
//! may crash at any step. Liars are a counter: they acknowledge everything and report nothing.
//! Honest members are kept sorted, which merges symmetric states.

mod deadlines;
mod escrow;
mod fallback;
mod protocol;
mod release;
mod release_tests;
mod restart;
mod sealed_reads;
mod seals;
mod split;

use std::{fmt::Debug, hash::Hash};

use protocol::{COMMIT_HAS_SHARES, Defect, HandoffModel, NO_LOST_UPDATE, NO_STALE_READ};
use stateright::{Checker, HasDiscoveries, Model};

const FOUR_LIARS: HandoffModel = HandoffModel {
    liar_count: 4,
    rollback_count: 0,
    writer_count: 2,
    has_removals: false,
    defect: None,
};
const FIVE_SEALS: HandoffModel = HandoffModel { liar_count: 2, has_removals: true, ..FOUR_LIARS };
const MASS_ROLLBACK: HandoffModel =
    HandoffModel { liar_count: 0, rollback_count: 4, writer_count: 1, ..FIVE_SEALS };

#[test]
fn promises_hold_within_the_fault_budget() {
    let mixed = HandoffModel { liar_count: 3, rollback_count: 1, ..FOUR_LIARS };
    for model in [FOUR_LIARS, mixed, FIVE_SEALS, MASS_ROLLBACK] {
        assert_properties(model);
    }
}

/// The bounds that the checker needs.
trait CheckedModel:
    Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
    + Copy
    + Debug
    + Send
    + Sync
    + 'static
{
}

impl CheckedModel for HandoffModel {}
impl CheckedModel for deadlines::DeadlineModel {}
impl CheckedModel for release::ReleaseModel {}
impl CheckedModel for sealed_reads::SealedReadModel {}

fn assert_properties(model: impl CheckedModel) {
    let checker = model.checker().spawn_bfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_violation(model: impl CheckedModel, property: &'static str) {
    let condition = HasDiscoveries::AnyOf([property].into());
    let checker = model.checker().finish_when(condition).spawn_dfs().join();
    assert!(checker.discovery(property).is_some(), "{model:?} satisfies {property:?}");
}

#[test]
fn each_planted_defect_breaks_a_promise() {
    for (model, defect, property) in [
        (FOUR_LIARS, Defect::ServeAfterSeal, NO_STALE_READ),
        (FOUR_LIARS, Defect::SixSealsWithoutRemoval, NO_STALE_READ),
        (FOUR_LIARS, Defect::NoWriteBack, NO_STALE_READ),
        (FOUR_LIARS, Defect::ReceiptBelowStagedVersion, NO_LOST_UPDATE),
        (FOUR_LIARS, Defect::AcceptUncarriedCommit, NO_LOST_UPDATE),
        (
            HandoffModel { liar_count: 0, writer_count: 1, ..FOUR_LIARS },
            Defect::CommitWithoutStaging,
            COMMIT_HAS_SHARES,
        ),
        (MASS_ROLLBACK, Defect::TrustRestartedSeals, NO_STALE_READ),
    ] {
        assert_violation(HandoffModel { defect: Some(defect), ..model }, property);
    }
}

#[test]
fn one_fault_beyond_the_budget_causes_a_stale_read() {
    for model in [
        HandoffModel { rollback_count: 1, ..FOUR_LIARS },
        HandoffModel { liar_count: 3, ..FIVE_SEALS },
        HandoffModel { liar_count: 1, rollback_count: 2, ..MASS_ROLLBACK },
    ] {
        assert_violation(model, NO_STALE_READ);
    }
}
