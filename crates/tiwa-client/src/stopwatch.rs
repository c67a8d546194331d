//! Measures the age of a value on a device that may be suspended.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// The monotonic clock stops during a suspension, and the wall clock can be set back.
#[derive(Clone, Copy)]
pub struct Stopwatch(Instant, SystemTime);

impl Stopwatch {
    pub fn start() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    /// Whether both clocks have advanced by less than `duration`.
    pub fn is_within(&self, duration: Duration) -> bool {
        self.0.elapsed() < duration && self.1.elapsed().is_ok_and(|elapsed| elapsed < duration)
    }
}
