//! The time that drivers pass to state machines.

use std::{ops::Add, time::Duration};

/// Monotonic time since an origin that the driver chooses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct MonotonicTime(pub Duration);

impl MonotonicTime {
    /// Returns the time since `earlier`, or zero if `earlier` is later.
    pub fn duration_since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for MonotonicTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

/// A reading of the network's Unix time, plus the monotonic time since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NetworkClock {
    time_ms: u64,
    read_at: MonotonicTime,
}

impl NetworkClock {
    /// The clock runs slow by one part in this many, so a fast local clock cannot accumulate.
    const DRIFT_DIVISOR: u64 = 10_000;

    /// Starts from the reading `time_ms`, which arrived at `now`.
    pub fn new(time_ms: u64, now: MonotonicTime) -> Self {
        Self { time_ms, read_at: now }
    }

    /// Applies a further reading. One that was delayed does not set the clock back.
    pub fn observe_time(&mut self, time_ms: u64, now: MonotonicTime) {
        if time_ms > self.get_time_ms(now) {
            *self = Self::new(time_ms, now);
        }
    }

    /// Returns the Unix time at `now`.
    pub fn get_time_ms(&self, now: MonotonicTime) -> u64 {
        let elapsed_ms = now.duration_since(self.read_at).as_millis() as u64;
        self.time_ms.saturating_add(elapsed_ms - elapsed_ms / Self::DRIFT_DIVISOR)
    }
}
