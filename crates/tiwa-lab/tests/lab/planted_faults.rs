//! Faults beyond the budget, or edits of a simulated history, that the checks must report.

use tiwa_lab::{
    checker::{ViolationKind, check_history},
    history::{Action, HistoryEntry, ReadResult},
    simulator::{Failure, Lie, PeerFault, Scenario, run_scenario},
};
use tiwa_protocol::register::FaultKind;

use crate::{
    history_builder::find_first_proof,
    simulator::{build_liar, build_scenario, run_passing_scenario},
};

fn list_violation_kinds(history: &[HistoryEntry]) -> Vec<ViolationKind> {
    check_history(history).violations.iter().map(|violation| violation.kind).collect()
}

/// Returns the results of the first and the last read that found content.
fn find_outer_reads(history: &mut [HistoryEntry]) -> (ReadResult, &mut ReadResult) {
    let mut reads = history.iter_mut().filter_map(|entry| match &mut entry.action {
        Action::Read { is_final: false, outcome: outcome @ ReadResult::Found { .. } } => {
            Some(outcome)
        }
        _ => None,
    });
    (*reads.next().unwrap(), reads.next_back().unwrap())
}

fn simulate_valid_history() -> Vec<HistoryEntry> {
    run_passing_scenario(&build_scenario(1, build_liar(Lie::StaleState), 2)).history
}

#[test]
fn stale_read_in_a_simulated_history_is_caught() {
    let mut history = simulate_valid_history();
    let (first, last) = find_outer_reads(&mut history);
    *last = first;
    assert_eq!(list_violation_kinds(&history), [ViolationKind::StaleRead]);
}

#[test]
fn stale_read_from_a_captured_committee_is_caught() {
    let report = run_scenario(&build_scenario(1, build_liar(Lie::AcknowledgeWithoutStoring), 9));
    assert!(report.failures.iter().any(|failure| {
        matches!(failure, Failure::Violation(found) if found.kind == ViolationKind::StaleRead)
    }));
}

#[test]
fn save_on_six_receipts_is_caught() {
    let mut history = simulate_valid_history();
    find_first_proof(&mut history).receipts.truncate(6);
    assert_eq!(list_violation_kinds(&history), [ViolationKind::TooFewReceipts]);
}

#[test]
fn share_of_another_version_is_rejected_and_its_content_is_caught() {
    let mut report =
        run_passing_scenario(&build_scenario(1, build_liar(Lie::OtherVersionShare), 4));
    let kinds: Vec<_> = report.detected_faults.iter().map(|fault| fault.kind).collect();
    assert_eq!(kinds, [FaultKind::InvalidShare; 4]);
    // A client without verification would return the other version's content under this version.
    let (
        ReadResult::Found { content_hash: other_hash, .. },
        ReadResult::Found { content_hash, .. },
    ) = find_outer_reads(&mut report.history)
    else {
        unreachable!()
    };
    *content_hash = other_hash;
    assert_eq!(list_violation_kinds(&report.history), [ViolationKind::WrongContent]);
}

#[test]
fn store_that_acknowledges_before_it_syncs_loses_a_record() {
    let count_lost_records = |peer_count| {
        let max_idle_time = std::time::Duration::ZERO;
        // A store that happens to flush before the power cut loses nothing.
        let fault = PeerFault::DeferredSync { flush_probability: 0.0 };
        let scenario = build_scenario(1, fault, peer_count);
        check_history(&run_scenario(&Scenario { max_idle_time, ..scenario }).history)
            .lost_record_count
    };
    assert_eq!([2, 9].map(count_lost_records), [0, 1]);
}
