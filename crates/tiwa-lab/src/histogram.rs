//! A mergeable histogram with logarithmic buckets.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// A percentile is within 2.2% of the exact value plus 1.
const BUCKETS_PER_DOUBLING: f64 = 16.0;

/// The distribution of a probe's values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    sum: u64,
    /// The number of values, by bucket index.
    buckets: BTreeMap<u16, u64>,
}

impl Histogram {
    /// Adds one `value`.
    pub fn record_value(&mut self, value: u64) {
        let index = (BUCKETS_PER_DOUBLING * (value as f64 + 1.0).log2()).round() as u16;
        self.sum = self.sum.saturating_add(value);
        *self.buckets.entry(index).or_default() += 1;
    }

    /// Adds every value of `other`.
    pub fn add_histogram(&mut self, other: &Self) {
        self.sum = self.sum.saturating_add(other.sum);
        for (&index, &count) in &other.buckets {
            let total = self.buckets.entry(index).or_default();
            *total = total.saturating_add(count);
        }
    }

    /// Returns the number of values.
    pub fn count_values(&self) -> u64 {
        self.buckets.values().copied().fold(0, u64::saturating_add)
    }

    /// Returns the exact sum of the values.
    pub fn get_sum(&self) -> u64 {
        self.sum
    }

    /// Returns the nearest-rank percentile at `fraction`, or `None` without a value.
    pub fn compute_percentile(&self, fraction: f64) -> Option<f64> {
        let (rank, mut seen_count) = (fraction * self.count_values() as f64, 0.0);
        let (&index, _) = self.buckets.iter().find(|&(_, &count)| {
            seen_count += count as f64;
            seen_count >= rank
        })?;
        Some((f64::from(index) / BUCKETS_PER_DOUBLING).exp2() - 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_histogram_has_the_percentiles_of_all_values() {
        let (mut low, mut high) = (Histogram::default(), Histogram::default());
        assert_eq!(low.compute_percentile(0.5), None);
        (0..5000).for_each(|value| low.record_value(value));
        (5000..10_000).for_each(|value| high.record_value(value));
        low.add_histogram(&high);
        assert_eq!((low.count_values(), low.get_sum()), (10_000, 49_995_000));
        assert_eq!(low.compute_percentile(0.0), Some(0.0));
        for (fraction, expected) in [(0.01, 99.0), (0.5, 4999.0), (0.99, 9899.0)] {
            let value = low.compute_percentile(fraction).unwrap();
            assert!((value / expected - 1.0).abs() < 0.023, "{value} at {fraction}");
        }
    }
}
