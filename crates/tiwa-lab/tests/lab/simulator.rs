//! A fixed set of seeds, and scenarios that isolate one fault.

use std::{collections::BTreeSet, time::Duration};

use tiwa_lab::{
    history::{Action, ReadResult, WriteResult},
    simulator::{Lie, PeerFault, Scenario, SimulationReport, run_scenario},
};
use tiwa_protocol::register::FaultKind;

/// The scenario of `seed` on one record, with `peer_count` members that have `fault`.
pub fn build_scenario(seed: u64, fault: PeerFault, peer_count: usize) -> Scenario {
    Scenario {
        record_count: 1,
        operation_count: 30,
        max_idle_time: Duration::from_secs(60),
        client_crash_probability: 0.1,
        peer_faults: vec![fault; peer_count],
        ..Scenario::from_seed(seed)
    }
}

pub fn build_liar(lie: Lie) -> PeerFault {
    PeerFault::Lying { lies: vec![lie], probability: 1.0 }
}

#[track_caller]
pub fn run_passing_scenario(scenario: &Scenario) -> SimulationReport {
    let report = run_scenario(scenario);
    assert!(report.failures.is_empty(), "{scenario:?}: {}", report.failures[0]);
    report
}

#[test]
fn fixed_seeds_pass_and_reach_every_outcome() {
    let mut outcomes = BTreeSet::new();
    for seed in 1..=40 {
        let history = run_passing_scenario(&Scenario::from_seed(seed)).history;
        outcomes.extend(history.iter().map(|entry| match entry.action {
            Action::Read { outcome: ReadResult::Found { .. }, .. } => "found",
            Action::Read { outcome: ReadResult::NotFound { version: None, .. }, .. } => {
                "never written"
            }
            Action::Read { outcome: ReadResult::NotFound { .. }, .. } => "deleted",
            Action::Read { outcome: ReadResult::Refused, .. } => "read refused",
            Action::Read { outcome: ReadResult::Crashed, .. } => "read crashed",
            Action::Write { outcome: WriteResult::Saved { .. }, .. } => "saved",
            Action::Write { outcome: WriteResult::Conflict, .. } => "conflict",
            Action::Write { outcome: WriteResult::Refused, .. } => "write refused",
            Action::Write { outcome: WriteResult::Unknown { .. }, .. } => "unknown",
            Action::Write { outcome: WriteResult::Crashed, .. } => "write crashed",
            Action::Release { .. } => unreachable!("only churn scenarios have releases"),
        }));
    }
    assert_eq!(outcomes.len(), 10, "{outcomes:?}");
}

#[test]
fn seed_determines_the_history() {
    let run_seed = |seed| run_scenario(&Scenario::from_seed(seed));
    let reports = [1, 2, 3].map(run_seed);
    assert_eq!(reports, [1, 2, 3].map(run_seed));
    assert_ne!(reports[0].history, reports[1].history);
}

#[test]
fn each_lie_is_tolerated_and_each_invalid_value_is_named() {
    for (seed, lie) in (1..).zip(Lie::ALL) {
        let expected_kind = match lie {
            Lie::InvalidShare | Lie::OtherVersionShare => Some(FaultKind::InvalidShare),
            Lie::InvalidPiece => Some(FaultKind::InvalidPiece),
            Lie::ForgedReceipt => Some(FaultKind::InvalidReceipt),
            Lie::ForgedCommit => Some(FaultKind::InvalidVersion),
            Lie::TruncatedReply => Some(FaultKind::MalformedReply),
            _ => None,
        };
        for liar_count in [2, 4] {
            let report = run_passing_scenario(&build_scenario(seed, build_liar(lie), liar_count));
            let kinds: Vec<_> = report.detected_faults.iter().map(|fault| fault.kind).collect();
            assert_eq!(kinds, expected_kind.as_slice().repeat(liar_count), "{lie:?}");
        }
    }
}

#[test]
fn replayed_commits_do_not_exhaust_an_overwrite() {
    for seed in 1..=3 {
        let scenario = build_scenario(seed, build_liar(Lie::ReplayCommit), 1);
        run_passing_scenario(&Scenario { operation_count: 50, ..scenario });
    }
}

#[test]
fn replayed_proposals_do_not_exhaust_a_write() {
    for seed in 1..=3 {
        let scenario = build_scenario(seed, build_liar(Lie::ReplayProposal), 1);
        run_passing_scenario(&Scenario { operation_count: 60, ..scenario });
    }
}

#[test]
fn failed_sync_does_not_lose_an_earlier_commit() {
    for seed in 1..=3 {
        run_passing_scenario(&build_scenario(seed, PeerFault::FailingSync, 2));
    }
}
