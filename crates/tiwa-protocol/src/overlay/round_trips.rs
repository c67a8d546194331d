//! A guard's measurement of its circuits' round trips, from which it derives its timers.

use std::{collections::VecDeque, time::Duration};

use crate::time::MonotonicTime;

/// The median until there are [`MIN_SAMPLE_COUNT`] samples.
pub(super) const INITIAL_MEDIAN: Duration = Duration::from_millis(700);
const MIN_SAMPLE_COUNT: usize = 8;
const MAX_SAMPLE_COUNT: usize = 256;
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(8);
/// A reply that misses the first reply slot takes a third longer.
const MIN_TIMEOUT_FACTOR: f64 = 1.4;
/// A few slow members, or one client's circuits to them, must not delay every hedge further.
const MAX_TIMEOUT_FACTOR: f64 = 2.5;
const TAIL_PERCENTILE: usize = 97;
/// On fast links, shorter delays are those of a scheduler or a disk, and not losses.
const MIN_TIMEOUT: Duration = Duration::from_millis(600);

/// Recent round trips of one class of circuits, without the time to transmit their cells.
#[derive(Default)]
pub(super) struct RoundTrips {
    samples: VecDeque<(MonotonicTime, Duration)>,
    /// The median and the [`TAIL_PERCENTILE`] at the latest update that had enough samples.
    percentiles: Option<[Duration; 2]>,
}

impl RoundTrips {
    pub fn add_sample(&mut self, round_trip: Duration, now: MonotonicTime) {
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back((now, round_trip));
    }

    pub fn update_percentiles(&mut self, now: MonotonicTime) {
        self.samples.retain(|&(sampled_at, _)| now < sampled_at + MAX_SAMPLE_AGE);
        let mut samples = Vec::from_iter(self.samples.iter().map(|&(_, sample)| sample));
        let sample_count = samples.len();
        self.percentiles = (sample_count >= MIN_SAMPLE_COUNT).then(|| {
            [50, TAIL_PERCENTILE]
                .map(|percentile| *samples.select_nth_unstable(sample_count * percentile / 100).1)
        });
    }

    pub fn get_median(&self) -> Option<Duration> {
        self.percentiles.map(|[median, _]| median)
    }

    /// Returns the time after which a circuit is probably lost, if there are enough samples.
    pub fn get_timeout(&self) -> Option<Duration> {
        let [median, tail] = self.percentiles?;
        let timeout =
            tail.clamp(median.mul_f64(MIN_TIMEOUT_FACTOR), median.mul_f64(MAX_TIMEOUT_FACTOR));
        Some(timeout.max(MIN_TIMEOUT))
    }

    pub fn get_timeout_or_initial(&self) -> Duration {
        self.get_timeout().unwrap_or(INITIAL_MEDIAN.mul_f64(MIN_TIMEOUT_FACTOR))
    }
}
