//! Likelihood ratios that are learned from labelled operations.

use std::collections::HashMap;

use crate::adversary::trace::{Circuit, Operation, Trace};
use crate::parallel::map_indexes;

/// The weight of the prior that a ratio is 1, in samples.
const PRIOR_WEIGHT: f32 = 0.5;
/// Later circuits of an operation wait behind its earlier ones, which hides their paths.
const MAX_SCORED_CIRCUITS: usize = 27;

/// Two models, each learned from half of the records. No record is scored by its own half's.
pub struct Folds<Model>(Vec<Model>);

/// Counts how often each observed value occurs under each hypothesis, for each class of samples.
#[derive(Default)]
pub struct RatioTable {
    /// Each vector is indexed by hypothesis.
    value_counts: HashMap<(usize, i64), Vec<f32>>,
    class_counts: HashMap<usize, Vec<f32>>,
}

/// What one circuit says of one peer as its member.
#[derive(Clone, Copy, Default)]
pub struct MemberEvidence {
    /// The relative probability that a client pairs the circuit's entry relay with the peer.
    pub weight: f32,
    /// `weight` times the likelihood ratio of the circuit's timing.
    pub weighted_ratio: f32,
}

impl<Model: Send + Sync> Folds<Model> {
    pub fn train(trace: &Trace, train_model: impl Fn(&[&Operation]) -> Model + Sync) -> Self {
        Self(map_indexes(2, |fold| {
            let others = trace.operations.iter().filter(|operation| operation.record % 2 != fold);
            train_model(&others.collect::<Vec<_>>())
        }))
    }

    pub fn get_model(&self, operation: &Operation) -> &Model {
        &self.0[operation.record % 2]
    }
}

impl RatioTable {
    pub fn add_sample(&mut self, class: usize, hypothesis: usize, value: i64) {
        let value_counts = self.value_counts.entry((class, value)).or_default();
        for counts in [value_counts, self.class_counts.entry(class).or_default()] {
            counts.resize(counts.len().max(hypothesis + 1), 0.0);
            counts[hypothesis] += 1.0;
        }
    }

    /// Returns `P(value | hypothesis) / P(value)` for each hypothesis below `hypothesis_count`.
    pub fn compute_ratios(&self, class: usize, value: i64, hypothesis_count: usize) -> Vec<f32> {
        let mut ratios = vec![1.0; hypothesis_count];
        if let Some(counts) = self.value_counts.get(&(class, value)) {
            let totals = &self.class_counts[&class];
            let probability = counts.iter().sum::<f32>() / totals.iter().sum::<f32>();
            let counts = counts.iter().chain(std::iter::repeat(&0.0));
            for ((ratio, total), count) in ratios.iter_mut().zip(totals).zip(counts) {
                *ratio = (count + PRIOR_WEIGHT) / (total * probability + PRIOR_WEIGHT);
            }
        }
        ratios
    }

    /// Returns `P(value | hypothesis 1) / P(value | hypothesis 0)`.
    pub fn compute_odds(&self, class: usize, value: i64) -> f32 {
        let ratios = self.compute_ratios(class, value, 2);
        ratios[1] / ratios[0]
    }
}

pub fn iter_scored_circuits(operation: &Operation) -> impl Iterator<Item = &Circuit> {
    operation.circuits.iter().take(MAX_SCORED_CIRCUITS)
}

/// Returns each shard's log-likelihood, given that every circuit ends at one of its members.
/// `compute_evidence` returns one element for each peer.
pub fn score_committees(
    trace: &Trace,
    operation: &Operation,
    compute_evidence: &dyn Fn(&Circuit) -> Option<Vec<MemberEvidence>>,
) -> Vec<f32> {
    let committees = trace.get_committees(operation.start_us);
    let mut likelihoods = vec![1.0; committees.len()];
    for evidence in iter_scored_circuits(operation).filter_map(compute_evidence) {
        for (likelihood, committee) in likelihoods.iter_mut().zip(committees) {
            let (mut weighted_ratio, mut weight) = (1e-3, 1e-3);
            for &member in committee {
                weighted_ratio += evidence[member as usize].weighted_ratio;
                weight += evidence[member as usize].weight;
            }
            *likelihood *= f64::from(weighted_ratio / weight);
        }
    }
    likelihoods.into_iter().map(|likelihood: f64| likelihood.ln() as f32).collect()
}

/// Returns the sum of `peer_scores` over each shard's members.
pub fn sum_over_committees(trace: &Trace, operation: &Operation, peer_scores: &[f32]) -> Vec<f32> {
    let committees = trace.get_committees(operation.start_us).iter();
    committees.map(|members| members.iter().map(|&peer| peer_scores[peer as usize]).sum()).collect()
}
