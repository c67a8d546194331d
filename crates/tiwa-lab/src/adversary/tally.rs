//! Runs the trials of one analysis, and estimates its accuracy.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom, index},
};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use super::{
    analysis::{Analysis, add_scores},
    statistics::{Estimate, Trial, compute_rates},
    trace::{Operation, Trace},
};
use crate::parallel::map_indexes;

pub const MAX_OPERATION_COUNT: usize = 100;
const OPERATION_COUNTS: [usize; 3] = [1, 10, MAX_OPERATION_COUNT];
/// More operations of a popular record would not be independent samples.
const MAX_POOLED_PER_RECORD: usize = 3;
/// With [`MAX_POOLED_CANDIDATES`], bounds the memory of one trace's pool.
const MAX_POOL_LENGTH: usize = 32_000;
const MAX_POOLED_CANDIDATES: usize = 8192;
/// A bootstrap of fewer operations gives intervals that are too narrow.
const MIN_POOL_LENGTH: usize = 30;
/// The range of this many bootstrap replicates is a 95% interval.
const REPLICATE_COUNT: usize = 39;
/// A large pool gets more trials, so that they use each operation about once.
const MIN_TRIALS_PER_REPLICATE: usize = 1000;

/// The trials of one analysis on one or more traces.
#[derive(Default)]
pub struct Tally {
    pub candidate_count: usize,
    /// For each of [`OPERATION_COUNTS`], one trial for each record with that many operations.
    trials: [Vec<Trial>; 3],
    /// The scores of single operations, rotated so that the true candidate is first.
    pool: Vec<Vec<f32>>,
    /// Records of which the adversary saw nothing.
    unobserved_count: usize,
}

/// How well an analysis does after several operations on one record.
#[derive(Serialize)]
pub struct Accuracy {
    pub operation_count: usize,
    /// Whether the trials combine random operations on different records.
    pub is_resampled: bool,
    /// Independent trials, or the operations from which trials were resampled.
    pub sample_count: usize,
    pub top_1: Estimate,
    pub true_positive_rate: Estimate,
}

impl Tally {
    pub fn run_trials(trace: &Trace, analysis: &Analysis) -> Result<Self> {
        let mut records = BTreeMap::<_, Vec<_>>::new();
        for operation in &trace.operations {
            records.entry(operation.record).or_default().push(operation);
        }
        let records: Vec<_> = records.into_values().collect();
        let tallies = map_indexes(records.len(), |index| {
            Self::score_record(trace, analysis, &records[index])
        });
        let mut total = Self::default();
        tallies.into_iter().try_for_each(|tally| total.merge(tally))?;
        total.pool.shuffle(&mut ChaCha8Rng::seed_from_u64(0));
        total.pool.truncate(MAX_POOL_LENGTH);
        Ok(total)
    }

    fn score_record(trace: &Trace, analysis: &Analysis, operations: &[&Operation]) -> Self {
        let (true_index, candidate_count) = analysis.target.locate_truth(trace, operations[0]);
        let mut rng = ChaCha8Rng::seed_from_u64(operations[0].record as u64);
        let mut tally = Self { candidate_count, unobserved_count: 1, ..Self::default() };
        let mut total = vec![0.0; candidate_count];
        // A record's first operations would overrepresent the start of the run, and its departure.
        let scored_count = operations.len().min(MAX_OPERATION_COUNT);
        let pooled_indexes =
            index::sample(&mut rng, scored_count, scored_count.min(MAX_POOLED_PER_RECORD))
                .into_vec();
        for (count, operation) in (1..=MAX_OPERATION_COUNT).zip(operations) {
            if let Some(mut scores) = (analysis.score_operation)(operation) {
                tally.unobserved_count = 0;
                add_scores(&mut total, &scores);
                if pooled_indexes.contains(&(count - 1)) && candidate_count <= MAX_POOLED_CANDIDATES
                {
                    scores.rotate_left(true_index);
                    tally.pool.push(scores);
                }
            }
            if let Ok(index) = OPERATION_COUNTS.binary_search(&count) {
                tally.trials[index].push(Trial::new(&total, true_index, &mut rng));
            }
        }
        tally
    }

    pub fn merge(&mut self, other: Self) -> Result<()> {
        ensure!(
            [0, other.candidate_count].contains(&self.candidate_count),
            "the traces differ in their numbers of shards, guards or users"
        );
        self.candidate_count = other.candidate_count;
        self.unobserved_count += other.unobserved_count;
        self.trials.iter_mut().zip(other.trials).for_each(|(trials, other)| trials.extend(other));
        self.pool.extend(other.pool);
        Ok(())
    }

    /// Returns the direct and the resampled estimates, in order of operation count.
    pub fn estimate_accuracy(&self) -> Vec<Accuracy> {
        let replicate_count = if self.pool.len() < MIN_POOL_LENGTH { 0 } else { REPLICATE_COUNT };
        let replicates = map_indexes(replicate_count, |seed| self.run_replicate(seed as u64));
        let mut results = Vec::new();
        for (index, operation_count) in OPERATION_COUNTS.into_iter().enumerate() {
            let mut add_result = |is_resampled, sample_count, estimates: [Estimate; 2]| {
                let [top_1, true_positive_rate] = estimates;
                results.push(Accuracy {
                    operation_count,
                    is_resampled,
                    sample_count,
                    top_1,
                    true_positive_rate,
                });
            };
            if let trials @ [_, ..] = &self.trials[index][..] {
                let estimate = |rate| Estimate::from_trials(rate, trials.len());
                add_result(false, trials.len(), compute_rates(trials).map(estimate));
            }
            if index > 0 && !replicates.is_empty() {
                let estimate = |kind: usize| {
                    let rates = replicates.iter().map(|rates| rates[index - 1][kind]);
                    Estimate::from_replicates(&rates.collect::<Vec<_>>())
                };
                add_result(true, self.pool.len(), [0, 1].map(estimate));
            }
        }
        results
    }

    /// Resamples the pool, and returns the rates of sums of 10 and of 100 of its operations.
    fn run_replicate(&self, seed: u64) -> [[f64; 2]; 2] {
        let (mut rng, record_count) = (ChaCha8Rng::seed_from_u64(seed), self.trials[0].len());
        let draws = (0..record_count).map(|_| rng.random_range(..record_count));
        let unobserved_count = draws.filter(|&index| index < self.unobserved_count).count();
        let guess = Trial::new(&vec![0.0; self.candidate_count], 0, &mut rng);
        let sample: Vec<_> = self.pool.iter().filter_map(|_| self.pool.choose(&mut rng)).collect();
        let trial_count = MIN_TRIALS_PER_REPLICATE.max(sample.len() / 10);
        let sums_of_10 = draw_sums(&sample, trial_count, &mut rng);
        let sums_of_100 = draw_sums(&sums_of_10.iter().collect::<Vec<_>>(), trial_count, &mut rng);
        [sums_of_10, sums_of_100].map(|sums| {
            let run_trial = |scores: &Vec<f32>| {
                let is_observed = rng.random_range(..record_count) >= unobserved_count;
                if is_observed { Trial::new(scores, 0, &mut rng) } else { guess.clone() }
            };
            compute_rates(&sums.iter().map(run_trial).collect::<Vec<_>>())
        })
    }
}

/// Returns sums of 10 random `terms`.
fn draw_sums(terms: &[&Vec<f32>], sum_count: usize, rng: &mut ChaCha8Rng) -> Vec<Vec<f32>> {
    let mut sums = vec![vec![0.0; terms[0].len()]; sum_count];
    for sum in &mut sums {
        for _ in 0..10 {
            add_scores(sum, terms.choose(rng).expect("the pool is not empty"));
        }
    }
    sums
}
