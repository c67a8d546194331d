//! A fixed set of seeds for every scenario with handoffs.

use std::{collections::BTreeSet, time::Duration};

use clap::ValueEnum;
use tiwa_lab::{
    history::{Action, ReleaseEvent, WriteResult},
    simulator::{ChurnScenario, run_churn_scenario},
};

#[test]
fn every_churn_scenario_keeps_the_promises() {
    for &scenario in ChurnScenario::value_variants() {
        let seed_count = match scenario {
            ChurnScenario::RandomChurn | ChurnScenario::LateSeals => 5,
            // These include a failing seed for each defence in `docs/checking.md`.
            ChurnScenario::SplicedFields => 14,
            _ => 1,
        };
        for seed in 1..=seed_count {
            let (report, metrics) = run_churn_scenario(scenario, seed);
            assert_eq!(report.failures, [], "{scenario:?}, seed {seed}");
            assert!(metrics.handoff_count > 0, "{scenario:?}, seed {seed}");
            if scenario == ChurnScenario::FullShard {
                // Virtual time, which counts message delays only.
                assert!(metrics.max_seal_duration < Duration::from_secs(1));
            }
        }
    }
}

#[test]
fn one_seed_replays_a_run_with_handoffs() {
    for scenario in [ChurnScenario::SpanningWrites, ChurnScenario::ReleaseRaces] {
        let [first, second] = [(); 2].map(|()| run_churn_scenario(scenario, 2));
        assert_eq!(first, second);
    }
}

#[test]
fn updates_both_win_and_lose_races_with_deadlines() {
    for scenario in
        [ChurnScenario::ReleaseRaces, ChurnScenario::ReleaseLiars, ChurnScenario::RolledBackVoters]
    {
        let mut outcomes = BTreeSet::new();
        for seed in 2..=6 {
            let (report, _) = run_churn_scenario(scenario, seed);
            assert_eq!(report.failures, [], "{scenario:?}, seed {seed}");
            outcomes.extend(report.history.iter().filter_map(|entry| match &entry.action {
                Action::Release { event: ReleaseEvent::CheckIn { proof }, .. } => {
                    Some(("check-in", proof.is_some()))
                }
                Action::Release {
                    event: ReleaseEvent::Collection { is_collected, .. }, ..
                } => Some(("collection", *is_collected)),
                Action::Write { content_hash: None, outcome } => {
                    Some(("delete", matches!(outcome, WriteResult::Saved { .. })))
                }
                _ => None,
            }));
        }
        assert_eq!(outcomes.len(), 6, "{scenario:?}: {outcomes:?}");
    }
}
