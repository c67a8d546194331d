//! Properties of the scenarios with handoffs. `churn_scenarios.rs` runs each of them.

use std::collections::BTreeSet;

use tiwa_lab::{
    history::{Action, ReleaseEvent, WriteResult},
    simulator::{ChurnScenario, run_churn_scenario},
};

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
