//! Notices a disk that is too slow for the peer's seats.

use std::time::Duration;

use tiwa_protocol::time::MonotonicTime;

/// A longer sync outlasts a coordinator's wait for the last signatures, and makes writers hedge.
const SLOW_SYNC_DURATION: Duration = Duration::from_millis(1500);
/// One pause of the disk or the machine counts for no more than this.
const MAX_COUNTED_DURATION: Duration = Duration::from_secs(5);
/// The disk is overloaded if slow syncs fill half of this.
const PERIOD: Duration = Duration::from_secs(60);

pub struct SyncMonitor {
    period_start: MonotonicTime,
    slow_duration: Duration,
    is_overloaded: bool,
}

impl SyncMonitor {
    pub fn new(now: MonotonicTime) -> Self {
        Self { period_start: now, slow_duration: Duration::ZERO, is_overloaded: false }
    }

    /// Records a sync that ended at `now`. Returns whether the disk is overloaded, if that has changed.
    pub fn record_sync(&mut self, duration: Duration, now: MonotonicTime) -> Option<bool> {
        if duration >= SLOW_SYNC_DURATION {
            self.slow_duration += duration.min(MAX_COUNTED_DURATION);
        }
        if now < self.period_start + PERIOD {
            return None;
        }
        let (was_overloaded, is_overloaded) =
            (self.is_overloaded, 2 * self.slow_duration >= PERIOD);
        *self = Self { is_overloaded, ..Self::new(now) };
        (is_overloaded != was_overloaded).then_some(is_overloaded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_minute_of_mostly_slow_syncs_is_an_overload() {
        let mut now = MonotonicTime::default();
        let mut monitor = SyncMonitor::new(now);
        for (duration_ms, expected) in
            [(1000, None), (60_000, None), (2000, Some(true)), (3000, None), (300, Some(false))]
        {
            let (duration, mut change) = (Duration::from_millis(duration_ms), None);
            for _ in 0..60_000 / duration_ms {
                now = now + duration;
                change = change.or(monitor.record_sync(duration, now));
            }
            assert_eq!(change, expected, "syncs of {duration_ms} ms");
        }
    }
}
