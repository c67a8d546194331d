//! What the guards' heartbeats say about owners' access to a member.
//!
//! Each cover circuit of a guard carries one, so it proves a whole path from that guard.

use std::time::Duration;

use super::grace::OUTAGE_THRESHOLD;
use crate::time::MonotonicTime;

/// A circuit left its guard at most this long before the tick that reports it.
const MAX_HEARTBEAT_AGE: Duration = Duration::from_secs(1);
/// A member that hears no guard asks the others this often. They answer if they have heard one
/// within this time.
const QUERY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct GuardHeartbeats {
    latest_at: Option<MonotonicTime>,
    next_query_at: MonotonicTime,
    /// Until then, another member's answer shows that a guard works.
    answer_expires_at: MonotonicTime,
}

impl GuardHeartbeats {
    pub fn record_heartbeat(&mut self, now: MonotonicTime) {
        self.latest_at = Some(now);
    }

    /// Returns `None` until the first heartbeat.
    pub fn get_silence(&self, now: MonotonicTime) -> Option<Duration> {
        Some(now.duration_since(self.latest_at?) + MAX_HEARTBEAT_AGE)
    }

    pub fn has_recent_heartbeat(&self, now: MonotonicTime) -> bool {
        self.latest_at.is_some_and(|time| now < time + QUERY_INTERVAL)
    }

    /// Returns true once in each [`QUERY_INTERVAL`].
    pub fn take_due_query(&mut self, now: MonotonicTime) -> bool {
        let is_due = now >= self.next_query_at;
        if is_due {
            self.next_query_at = now + QUERY_INTERVAL;
        }
        is_due
    }

    pub fn record_answer(&mut self, now: MonotonicTime) {
        self.answer_expires_at = now + OUTAGE_THRESHOLD;
    }

    pub fn has_recent_answer(&self, now: MonotonicTime) -> bool {
        now < self.answer_expires_at
    }

    /// Whether heartbeats have stopped for 10 s. The directory does not probe the overlay.
    pub fn is_cut_off(&self, now: MonotonicTime) -> bool {
        self.get_silence(now) >= Some(OUTAGE_THRESHOLD)
    }
}
