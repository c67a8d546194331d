//! The time that drivers pass to state machines.

use std::{ops::Add, time::Duration};

/// Two clocks agree if they differ by at most this.
pub const MAX_CLOCK_OFFSET_MS: u64 = 10_000;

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
    /// The clock runs slow by one part in this many, which exceeds the error of most crystals.
    const DRIFT_DIVISOR: u64 = 10_000;

    /// Starts from the reading `time_ms`, which arrived at `now`.
    pub fn new(time_ms: u64, now: MonotonicTime) -> Self {
        Self { time_ms, read_at: now }
    }

    /// Returns the Unix time at `now`.
    pub fn get_time_ms(&self, now: MonotonicTime) -> u64 {
        let elapsed_ms = now.duration_since(self.read_at).as_millis() as u64;
        self.time_ms.saturating_add(elapsed_ms - elapsed_ms / Self::DRIFT_DIVISOR)
    }
}

/// Follows the signed times of epochs. It keeps the least delayed reading of the last one or two
/// windows, so a late epoch does not set it back, and a fast local clock cannot accumulate a lead.
#[derive(Default)]
pub struct EpochClock {
    /// The best readings of the previous and the current window.
    readings: [NetworkClock; 2],
    window_ends_at: MonotonicTime,
}

impl EpochClock {
    const WINDOW: Duration = Duration::from_secs(30);

    /// Applies the signed time of an epoch that arrived at `now`.
    pub fn observe_time(&mut self, time_ms: u64, now: MonotonicTime) {
        let reading = NetworkClock::new(time_ms, now);
        if now >= self.window_ends_at {
            (self.readings, self.window_ends_at) =
                ([self.readings[1], reading], now + Self::WINDOW);
        } else if time_ms > self.readings[1].get_time_ms(now) {
            self.readings[1] = reading;
        }
    }

    /// Returns the Unix time at `now`.
    pub fn get_time_ms(&self, now: MonotonicTime) -> u64 {
        self.readings[0].get_time_ms(now).max(self.readings[1].get_time_ms(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fast_local_clock_gains_no_lead_and_a_late_epoch_sets_nothing_back() {
        let mut clock = EpochClock::default();
        for time_ms in (3000..86_400_000).step_by(3000) {
            let now = MonotonicTime(Duration::from_millis(time_ms + time_ms / 1000));
            clock.observe_time(time_ms, now);
            clock.observe_time(time_ms - 3000, now);
            assert!((time_ms..time_ms + 100).contains(&clock.get_time_ms(now)));
        }
    }
}
