//! How far a client's epoch is behind the network, judged without the device's wall clock.

use std::time::Duration;

use tokio::time::Instant;

/// An operation starts only with a view that is at most this old. An idle log has an epoch every 3 s.
const MAX_AGE_MS: i64 = 5_000;
/// While the log is slower than an idle one, the limit grows by this multiple of the difference. Every
/// operation would otherwise ask a standby guard. The intervals are signed, so no guard can forge them.
const SLOW_LOG_FACTOR: i64 = 3;
const IDLE_EPOCH_INTERVAL_MS: i64 = 3_000;
const MAX_SLOW_LOG_AGE_MS: i64 = 30_000;
/// The monotonic clock runs faster than the network time by under one part in this many.
const CLOCK_ERROR_DIVISOR: i64 = 1_000;
/// After the standby guards had no later epoch, operations start without asking them for this long.
const STALL_PERIOD: Duration = Duration::from_secs(60);

/// A lower bound on the age of an epoch. The network time is at least the signed time of any received
/// epoch plus the time since its arrival, so a guard that delays later epochs makes this bound grow.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ViewAge {
    received_at: Instant,
    /// The age at `received_at`.
    lag_ms: i64,
    max_age_ms: i64,
    stall_assumed_at: Option<Instant>,
}

impl ViewAge {
    /// For an epoch of unknown age.
    pub fn new(received_at: Instant) -> Self {
        Self { received_at, lag_ms: 0, max_age_ms: MAX_AGE_MS, stall_assumed_at: None }
    }

    /// Returns the age of an epoch that arrived at `received_at`, and whose signed time is `step_ms`
    /// after that of this one.
    pub fn advance(self, step_ms: i64, received_at: Instant) -> Self {
        let lag_ms = self.compute_age_ms(received_at).saturating_sub(step_ms).max(0);
        Self { received_at, lag_ms, max_age_ms: MAX_AGE_MS, stall_assumed_at: None }
    }

    /// Allows for a log whose latest epochs were `interval_ms` apart on average.
    pub fn with_epoch_interval(self, interval_ms: i64) -> Self {
        let excess_ms = SLOW_LOG_FACTOR
            .saturating_mul(interval_ms.max(IDLE_EPOCH_INTERVAL_MS) - IDLE_EPOCH_INTERVAL_MS);
        Self { max_age_ms: MAX_SLOW_LOG_AGE_MS.min(MAX_AGE_MS.saturating_add(excess_ms)), ..self }
    }

    /// Records that other guards had no later epoch. The log has then stalled or corrected its time.
    pub fn assume_stall(self, now: Instant) -> Self {
        Self { lag_ms: 0, stall_assumed_at: Some(now), ..self }
    }

    /// Whether an operation may start with the epoch.
    pub fn is_current(self, now: Instant) -> bool {
        self.compute_age_ms(now) <= self.max_age_ms
            || self.stall_assumed_at.is_some_and(|time| now < time + STALL_PERIOD)
    }

    /// Returns about when the epoch became too old, or its arrival if it already was.
    pub fn compute_expiry(self) -> Instant {
        self.received_at + Duration::from_millis((self.max_age_ms - self.lag_ms).max(0) as u64)
    }

    pub fn received_at(self) -> Instant {
        self.received_at
    }

    fn compute_age_ms(self, time: Instant) -> i64 {
        let elapsed_ms = (time - self.received_at).as_millis() as i64;
        self.lag_ms + elapsed_ms - elapsed_ms / CLOCK_ERROR_DIVISOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 10,000 epochs, one a second, arrive while the view is current.
    fn count_current_epochs(arrival_interval_us: u64) -> usize {
        let (mut now, mut age) = (Instant::now(), ViewAge::new(Instant::now()));
        let epochs = (0..10_000).take_while(|_| {
            now += Duration::from_micros(arrival_interval_us);
            age = age.advance(1000, now);
            age.is_current(now)
        });
        epochs.count()
    }

    #[test]
    fn growing_delays_add_up_but_clock_drift_does_not() {
        assert_eq!(count_current_epochs(1_501_000), 10);
        assert_eq!(count_current_epochs(1_000_900), 10_000);
    }

    #[test]
    fn assumed_stall_expires_and_does_not_excuse_a_late_epoch() {
        let start = Instant::now();
        let after_s = |time_s| start + Duration::from_secs(time_s);
        let age = ViewAge::new(start);
        assert!(age.is_current(after_s(5)) && !age.is_current(after_s(6)));
        let age = age.assume_stall(after_s(10));
        assert!(age.is_current(after_s(69)) && !age.is_current(after_s(71)));
        assert!(!age.advance(12_000, after_s(30)).is_current(after_s(30)));
        assert!(age.advance(29_000, after_s(30)).is_current(after_s(30)));
    }
}
