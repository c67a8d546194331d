//! Lowers a guard's window of circuits while its replies show that they waited in queues.
//!
//! The link rate gives the capacity only while peers have the CPU time and the bandwidth to hold it.

use std::time::Duration;

use crate::time::MonotonicTime;

/// One large operation fits at any link rate, unless congestion lasts.
const MIN_UNCONGESTED_SIZE: usize = 256;
/// A guard with the lowest bandwidth cap forwards this many full circuits in under a second.
const MIN_SIZE: usize = 64;
const PERIOD: Duration = Duration::from_millis(500);
/// A period lasts until it has this many replies.
const MIN_SAMPLE_COUNT: usize = 32;
/// A median round trip that is this much above the base shows congestion. It is more than slow peers
/// can add by raising the reply slots.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(700);
/// The base rises by this much each period, so that it follows a network that became slower.
const BASE_DRIFT: Duration = Duration::from_millis(1);
const DECREASE_PERCENT: usize = 80;
const INCREASE_PERCENT: usize = 106;

#[derive(Default)]
pub(super) struct CongestionWindow {
    /// `None` until the first congestion.
    limit: Option<usize>,
    round_trips: Vec<Duration>,
    period_end: MonotonicTime,
    /// The lowest median of a recent period.
    base_round_trip: Option<Duration>,
}

impl CongestionWindow {
    /// Returns the window, given that the links could carry `link_capacity` circuits.
    pub fn get_size(&self, link_capacity: usize) -> usize {
        self.limit.unwrap_or(usize::MAX).min(link_capacity.max(MIN_UNCONGESTED_SIZE))
    }

    /// Records the `round_trip` of a reply, while `open_count` circuits are in the window.
    pub fn handle_reply(&mut self, round_trip: Duration, open_count: usize, now: MonotonicTime) {
        self.round_trips.push(round_trip);
        if now < self.period_end || self.round_trips.len() < MIN_SAMPLE_COUNT {
            return;
        }
        let middle = self.round_trips.len() / 2;
        let median = *self.round_trips.select_nth_unstable(middle).1;
        let base = self.base_round_trip.map_or(median, |base| median.min(base + BASE_DRIFT));
        self.limit = if median > base + MAX_QUEUE_DELAY {
            Some((self.get_size(open_count) * DECREASE_PERCENT / 100).max(MIN_SIZE))
        } else {
            self.limit.map(|limit| limit.saturating_mul(INCREASE_PERCENT) / 100)
        };
        (self.base_round_trip, self.period_end) = (Some(base), now + PERIOD);
        self.round_trips.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_follows_queue_delay_and_not_distance() {
        for base_ms in [100, 2000] {
            let (mut window, mut now) = (CongestionWindow::default(), MonotonicTime::default());
            let sizes = [0, 600, 900, 0].map(|delay_ms| {
                for _ in 0..4000 {
                    now = now + Duration::from_millis(10);
                    window.handle_reply(Duration::from_millis(base_ms + delay_ms), 1000, now);
                }
                window.get_size(2000)
            });
            assert_eq!(sizes, [2000, 2000, MIN_SIZE, 2000]);
        }
    }
}
