//! One test for each seed of each scenario with handoffs, named `SCENARIO::seed_N`.

use std::{process::ExitCode, time::Duration};

use clap::ValueEnum;
use libtest_mimic::{Arguments, Trial};
use tiwa_lab::simulator::{ChurnScenario, run_churn_scenario};

fn get_seed_count(scenario: ChurnScenario) -> u64 {
    match scenario {
        ChurnScenario::RandomChurn | ChurnScenario::OldViews | ChurnScenario::LateSeals => 5,
        ChurnScenario::RandomReturns => 4,
        // These include a failing seed for each defence in `docs/checking.md`.
        ChurnScenario::SplicedFields => 14,
        _ => 1,
    }
}

fn assert_promises_hold(scenario: ChurnScenario, seed: u64) {
    let (report, metrics) = run_churn_scenario(scenario, seed);
    assert_eq!(report.failures, []);
    assert!(metrics.handoff_count > 0);
    if scenario == ChurnScenario::FullShard {
        // Virtual time, which counts message delays only.
        assert!(metrics.max_seal_duration < Duration::from_secs(1));
    }
}

fn main() -> ExitCode {
    let mut trials = Vec::new();
    for &scenario in ChurnScenario::value_variants() {
        let value = scenario.to_possible_value().expect("`--churn` accepts every scenario");
        for seed in 1..=get_seed_count(scenario) {
            trials.push(Trial::test(format!("{}::seed_{seed}", value.get_name()), move || {
                assert_promises_hold(scenario, seed);
                Ok(())
            }));
        }
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
