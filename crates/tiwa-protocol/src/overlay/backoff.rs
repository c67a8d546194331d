//! Delays a client's retries while the network refuses its circuits.

use std::time::Duration;

use rand::{CryptoRng, RngExt};

use crate::time::MonotonicTime;

/// The mean delay when every recent circuit was refused.
const MAX_MEAN_DELAY: Duration = Duration::from_secs(4);
/// The weight of one circuit in the moving average.
const SMOOTHING_FACTOR: f64 = 1.0 / 16.0;

/// Holds back the failures of refused circuits, because an operation retries when it sees one.
pub(super) struct Backoff<Token> {
    refusal_ratio: f64,
    delayed: Vec<(MonotonicTime, Token)>,
}

impl<Token> Backoff<Token> {
    pub fn new() -> Self {
        Self { refusal_ratio: 0.0, delayed: Vec::new() }
    }

    pub fn record_reply(&mut self) {
        self.refusal_ratio -= SMOOTHING_FACTOR * self.refusal_ratio;
    }

    /// The delay is quadratic in the ratio, so one busy link costs almost none.
    pub fn delay_failure(&mut self, token: Token, now: MonotonicTime, rng: &mut impl CryptoRng) {
        self.refusal_ratio += SMOOTHING_FACTOR * (1.0 - self.refusal_ratio);
        let factor = self.refusal_ratio.powi(2) * rng.random_range(0.5..1.5);
        self.delayed.push((now + MAX_MEAN_DELAY.mul_f64(factor), token));
    }

    pub fn get_next_time(&self) -> Option<MonotonicTime> {
        self.delayed.iter().map(|&(due_at, _)| due_at).min()
    }

    pub fn take_due_failures(&mut self, now: MonotonicTime) -> impl Iterator<Item = Token> {
        self.delayed.extract_if(.., move |(due_at, _)| *due_at <= now).map(|(_, token)| token)
    }
}
