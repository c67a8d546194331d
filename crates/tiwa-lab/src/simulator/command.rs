//! The `simulate` command: runs seeds on all cores, and counts the failed ones by kind.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    panic::catch_unwind,
};

use anyhow::ensure;
use clap::ValueEnum;

use super::{ChurnScenario, Failure, Scenario, run_churn_scenario, run_scenario};
use crate::parallel::map_indexes;

/// Bounds the memory for the results of a large range of seeds.
const SEEDS_PER_BATCH: usize = 65_536;
const MAX_LISTED_SEEDS: usize = 10;

struct SeedResult {
    operation_count: usize,
    failure_kinds: BTreeSet<String>,
}

/// Runs each of `seeds`, and returns an error if one fails.
pub fn simulate_seeds(
    mut seeds: RangeInclusive<u64>,
    churn: Option<ChurnScenario>,
    is_verbose: bool,
) -> anyhow::Result<()> {
    let (mut seed_count, mut operation_count, mut failed_count) = (0, 0, 0);
    let mut seeds_by_kind = BTreeMap::<_, Vec<_>>::new();
    while !seeds.is_empty() {
        let batch: Vec<_> = seeds.by_ref().take(SEEDS_PER_BATCH).collect();
        let results =
            map_indexes(batch.len(), |index| simulate_seed(batch[index], churn, is_verbose));
        for (seed, result) in batch.into_iter().zip(results) {
            seed_count += 1u64;
            operation_count += result.operation_count;
            failed_count += u64::from(!result.failure_kinds.is_empty());
            for kind in result.failure_kinds {
                seeds_by_kind.entry(kind).or_default().push(seed);
            }
        }
    }
    for (kind, seeds) in seeds_by_kind {
        let listed = &seeds[..seeds.len().min(MAX_LISTED_SEEDS)];
        println!("{kind}: {} seeds, first {listed:?}", seeds.len());
    }
    println!("seeds: {seed_count}, operations: {operation_count}, failed seeds: {failed_count}");
    ensure!(failed_count == 0, "the simulation broke a promise or an invariant");
    Ok(())
}

fn simulate_seed(seed: u64, churn: Option<ChurnScenario>, is_verbose: bool) -> SeedResult {
    // The panic hook prints the message of a panic, and the seed follows it.
    let outcome = catch_unwind(|| match churn {
        Some(churn) => {
            let (report, metrics) = run_churn_scenario(churn, seed);
            (report, format!("{metrics:#?}"))
        }
        None => {
            let scenario = Scenario::from_seed(seed);
            (run_scenario(&scenario), format!("{scenario:#?}"))
        }
    });
    // Keeps the lines of one seed together.
    let _stdout_lock = std::io::stdout().lock();
    let mut result = SeedResult { operation_count: 0, failure_kinds: ["Panic".to_owned()].into() };
    if let Ok((report, description)) = outcome {
        result.operation_count = report.history.len();
        result.failure_kinds = report.failures.iter().map(Failure::describe_kind).collect();
        if is_verbose {
            println!("{description}");
            for (index, entry) in report.history.iter().enumerate() {
                println!("operation {index}: {entry}");
            }
        }
        for failure in &report.failures {
            println!("seed {seed}: {failure}");
        }
    }
    if !result.failure_kinds.is_empty() {
        let name = churn.and_then(|churn| churn.to_possible_value());
        let option = name.map(|name| format!(" --churn {}", name.get_name())).unwrap_or_default();
        println!(
            "seed {seed} failed; replay: tiwa-lab simulate --seeds {seed}..{seed}{option} --verbose"
        );
    }
    result
}
