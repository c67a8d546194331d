//! An authority's network time: monotonic time, with its drift corrected by a plausible wall clock.

use std::time::Duration;

use crate::time::{MAX_CLOCK_OFFSET_MS, MonotonicTime};

/// A monotonic clock is assumed to drift by at most one part in this many: 100 ppm.
const DRIFT_DIVISOR: u32 = 10_000;
/// The clock slews by at most one part in this many: 200 ppm.
const SLEW_DIVISOR: u32 = 5_000;
/// A larger change of the wall clock's offset between two readings is a step.
const MIN_STEP_MS: u128 = 1_000;

pub(super) struct SteadyClock {
    /// The Unix time at `updated_at`.
    time: Duration,
    updated_at: MonotonicTime,
    /// When the wall clock was last within [`MAX_CLOCK_OFFSET_MS`].
    agreed_at: MonotonicTime,
    /// The previous wall clock reading minus the time.
    wall_offset_ms: i128,
    /// The lead that the wall clock gained in a step. Following it would fire releases early.
    ignored_lead_ms: u64,
    is_slewing: bool,
}

impl SteadyClock {
    pub fn new(time_ms: u64, now: MonotonicTime) -> Self {
        let time = Duration::from_millis(time_ms);
        Self {
            time,
            updated_at: now,
            agreed_at: now,
            wall_offset_ms: 0,
            ignored_lead_ms: 0,
            is_slewing: false,
        }
    }

    pub fn get_time_ms(&self, now: MonotonicTime) -> u64 {
        (self.time + now.duration_since(self.updated_at)).as_millis() as u64
    }

    pub fn set_time(&mut self, time_ms: u64, now: MonotonicTime) {
        if time_ms != self.get_time_ms(now) {
            (self.time, self.updated_at) = (Duration::from_millis(time_ms), now);
        }
    }

    /// Slews towards `wall_time_ms` only if drift can explain its offset. The drift bound is tested
    /// when the wall clock steps closer, so a constant error is not accepted merely by lasting.
    pub fn observe_wall_time(&mut self, wall_time_ms: u64, now: MonotonicTime) {
        let elapsed = now.duration_since(self.updated_at);
        (self.time, self.updated_at) = (self.time + elapsed, now);
        let offset_ms = i128::from(wall_time_ms) - i128::from(self.get_time_ms(now));
        let previous_offset_ms = std::mem::replace(&mut self.wall_offset_ms, offset_ms);
        let max_slew = elapsed / SLEW_DIVISOR;
        let is_step =
            offset_ms.abs_diff(previous_offset_ms) > MIN_STEP_MS + 2 * max_slew.as_millis();
        if is_step {
            self.ignored_lead_ms =
                offset_ms.try_into().ok().filter(|&lead| lead <= MAX_CLOCK_OFFSET_MS).unwrap_or(0);
        }
        let (error_ms, tolerance_ms) = (offset_ms.unsigned_abs(), u128::from(MAX_CLOCK_OFFSET_MS));
        let max_drift = now.duration_since(self.agreed_at) / DRIFT_DIVISOR;
        if error_ms <= tolerance_ms {
            (self.is_slewing, self.agreed_at) = (true, now);
        } else if error_ms > tolerance_ms + max_drift.as_millis() {
            self.is_slewing = false;
        } else if is_step {
            self.is_slewing = error_ms < previous_offset_ms.unsigned_abs();
        }
        if self.is_slewing {
            self.time = Duration::from_millis(wall_time_ms.saturating_sub(self.ignored_lead_ms))
                .clamp(self.time.saturating_sub(max_slew), self.time + max_slew);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_TIME_MS: u64 = 1_800_000_000_000;
    const DAY_MS: i64 = 86_400_000;

    struct Machine {
        clock: SteadyClock,
        drift_ppm: i64,
        elapsed_ms: i64,
    }

    impl Machine {
        fn new(drift_ppm: i64) -> Self {
            let clock = SteadyClock::new(START_TIME_MS, MonotonicTime::default());
            Self { clock, drift_ppm, elapsed_ms: 0 }
        }

        /// Runs with a wall clock that is wrong by `offset_ms`, and returns the final error in ms.
        fn run_days(&mut self, day_count: i64, offset_ms: i64) -> u64 {
            let mut error_ms = 0;
            for _ in 0..day_count * 1440 {
                self.elapsed_ms += 60_000;
                let monotonic_us = self.elapsed_ms * 1000 + self.elapsed_ms * self.drift_ppm / 1000;
                let now = MonotonicTime(Duration::from_micros(monotonic_us as u64));
                let true_time_ms = START_TIME_MS + self.elapsed_ms as u64;
                self.clock.observe_wall_time(true_time_ms.strict_add_signed(offset_ms), now);
                error_ms = self.clock.get_time_ms(now).abs_diff(true_time_ms);
            }
            error_ms
        }
    }

    #[test]
    fn drift_does_not_accumulate_over_five_years() {
        for drift_ppm in [-100, 100] {
            assert_eq!(Machine::new(drift_ppm).run_days(5 * 365, 0), 0);
        }
    }

    #[test]
    fn step_that_lasts_a_year_is_not_followed() {
        for offset_ms in [-2 * DAY_MS, -11_000, 1_100, 9_000, 11_000, 600_000, 2 * DAY_MS] {
            let mut machine = Machine::new(0);
            machine.run_days(30, 0);
            assert_eq!(machine.run_days(365, offset_ms), 0, "offset_ms is {offset_ms}");
        }
    }

    #[test]
    fn drift_is_cancelled_while_a_small_lead_is_ignored() {
        for drift_ppm in [-100, 100] {
            let mut machine = Machine::new(drift_ppm);
            // A step includes the 6 ms of drift since the previous reading.
            assert!(machine.run_days(365, 5_000) <= 6);
            assert!(machine.run_days(1, 0) <= 2 * 6);
        }
    }

    #[test]
    fn wall_clock_that_a_time_daemon_slews_away_is_not_followed() {
        let mut clock = SteadyClock::new(START_TIME_MS, MonotonicTime::default());
        for elapsed_ms in (0..DAY_MS as u64).step_by(1000) {
            let now = MonotonicTime(Duration::from_millis(elapsed_ms));
            clock.observe_wall_time(START_TIME_MS + elapsed_ms + elapsed_ms / 12, now);
            assert!(clock.get_time_ms(now) < START_TIME_MS + elapsed_ms + 100);
        }
    }

    #[test]
    fn corrected_wall_clock_removes_the_drift_of_100_days() {
        for drift_ppm in [-50, 50] {
            let mut machine = Machine::new(drift_ppm);
            assert_eq!(machine.run_days(100, 2 * DAY_MS), 432_000);
            assert_eq!(machine.run_days(34, 0), 0);
        }
    }
}
