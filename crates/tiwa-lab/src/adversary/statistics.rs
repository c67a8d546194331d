//! Top-1 accuracy, the true-positive rate at 1% false positives, and their confidence intervals.

use rand::{Rng, RngExt};
use serde::Serialize;

const FALSE_POSITIVE_RATE: f64 = 0.01;
/// The wrong candidates of each trial from which the threshold is estimated.
const DECOYS_PER_TRIAL: usize = 32;
/// The standard normal quantile of a two-sided 95% interval.
const Z_SCORE: f64 = 1.96;

/// The adversary's answer for one record.
#[derive(Clone)]
pub struct Trial {
    /// The probability that a random one of the best candidates is the true one.
    credit: f64,
    /// Log posterior probabilities, which are comparable between trials.
    true_score: f32,
    decoy_scores: [f32; DECOYS_PER_TRIAL],
}

/// A percentage with its 95% confidence interval.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Estimate {
    pub percent: f64,
    pub low: f64,
    pub high: f64,
}

impl Trial {
    /// `scores` holds the log-likelihood of each candidate.
    pub fn new(scores: &[f32], true_index: usize, rng: &mut impl Rng) -> Self {
        let max_score = scores.iter().copied().fold(f32::MIN, f32::max);
        let (mut total, mut best_count) = (0.0, 0.0);
        for &score in scores {
            assert!(score.is_finite(), "an analysis returned the score {score}");
            total += f64::from((score - max_score).max(-80.0).exp());
            best_count += f64::from(score == max_score);
        }
        let normalize = |index: usize| scores[index % scores.len()] - max_score - total.ln() as f32;
        Self {
            credit: f64::from(scores[true_index] == max_score) / best_count,
            true_score: normalize(true_index),
            decoy_scores: std::array::from_fn(|_| {
                normalize(true_index + rng.random_range(1..scores.len().max(2)))
            }),
        }
    }
}

/// Returns the top-1 accuracy and the true-positive rate of at least one trial.
pub fn compute_rates(trials: &[Trial]) -> [f64; 2] {
    let mut decoys: Vec<_> = trials.iter().flat_map(|trial| trial.decoy_scores).collect();
    let allowed_count = FALSE_POSITIVE_RATE * decoys.len() as f64;
    let threshold = *decoys.select_nth_unstable_by(allowed_count as usize, |a, b| b.total_cmp(a)).1;
    let count_above_and_equal = |scores: &[f32]| {
        [f32::gt, f32::eq].map(|test| scores.iter().filter(|s| test(s, &threshold)).count() as f64)
    };
    // Scores that equal the threshold are accepted with the probability that gives exactly 1%.
    let [above_count, equal_count] = count_above_and_equal(&decoys);
    let acceptance = (allowed_count - above_count) / equal_count;
    let true_scores: Vec<_> = trials.iter().map(|trial| trial.true_score).collect();
    let [above_count, equal_count] = count_above_and_equal(&true_scores);
    [trials.iter().map(|trial| trial.credit).sum(), above_count + acceptance * equal_count]
        .map(|count: f64| count / trials.len() as f64)
}

impl Estimate {
    /// Uses the Wilson score interval.
    pub fn from_trials(rate: f64, trial_count: usize) -> Self {
        let weight = Z_SCORE * Z_SCORE / trial_count as f64;
        let radius = (weight * rate * (1.0 - rate) + weight * weight / 4.0).sqrt();
        let get_bound = |offset: f64| (rate + weight / 2.0 + offset) / (1.0 + weight);
        Self::from_fractions([rate, get_bound(-radius), get_bound(radius)])
    }

    /// Uses the mean and the range of bootstrap replicates.
    pub fn from_replicates(rates: &[f64]) -> Self {
        let mean = rates.iter().sum::<f64>() / rates.len() as f64;
        let rates = rates.iter().copied();
        Self::from_fractions([mean, rates.clone().fold(1.0, f64::min), rates.fold(0.0, f64::max)])
    }

    fn from_fractions(fractions: [f64; 3]) -> Self {
        let [percent, low, high] = fractions.map(|fraction| (1e6 * fraction).round().abs() / 1e4);
        Self { percent, low, high }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn rates_are_chance_without_a_signal_and_complete_with_one() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for (noise, signal, expected) in
            [(0.0, 0.0, [0.05, 0.01]), (1.0, 0.0, [0.05, 0.01]), (1.0, 5.0, [1.0, 1.0])]
        {
            let run_trial = |_| {
                let mut scores = [0.0; 20].map(|_: f32| noise * rng.random::<f32>());
                scores[3] += signal;
                Trial::new(&scores, 3, &mut rng)
            };
            let rates = compute_rates(&(0..20_000).map(run_trial).collect::<Vec<_>>());
            assert!(
                (0..2).all(|index| (rates[index] - expected[index]).abs() < 0.005),
                "{rates:?}"
            );
        }
    }

    #[test]
    fn wilson_interval_matches_known_values() {
        let Estimate { low, high, .. } = Estimate::from_trials(0.1, 100);
        assert!((low - 5.52).abs() < 0.01 && (high - 17.44).abs() < 0.01, "{low} to {high}");
    }
}
