//! A fixed set of seeds for every scenario with handoffs.

use std::time::Duration;

use clap::ValueEnum;
use tiwa_lab::simulator::{ChurnScenario, run_churn_scenario};

#[test]
fn every_churn_scenario_keeps_the_promises() {
    for &scenario in ChurnScenario::value_variants() {
        let seed_count =
            if matches!(scenario, ChurnScenario::RandomChurn | ChurnScenario::LateSeals) {
                5
            } else {
                1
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
    let [first, second] = [(); 2].map(|()| run_churn_scenario(ChurnScenario::SpanningWrites, 2));
    assert_eq!(first, second);
}
