//! Limits how fast a guard may advance its client's directory.
//!
//! A client sends new circuits when an epoch changes its shard or one of its members. A guard that
//! withheld many epochs, and then sent them one by one during an operation, would learn the shard.

use std::time::Duration;

use crate::time::MonotonicTime;

/// How far the updates of one guard may run ahead of the client's monotonic clock.
const MAX_LEAD: Duration = Duration::from_secs(10);

/// The directory updates of one guard connection.
pub struct UpdatePacer {
    log_time_ms: u64,
    updated_at: MonotonicTime,
    remaining_lead: Duration,
}

impl UpdatePacer {
    /// Starts at the log time of the connection's first update.
    pub fn new(log_time_ms: u64, now: MonotonicTime) -> Self {
        Self { log_time_ms, updated_at: now, remaining_lead: MAX_LEAD }
    }

    /// Returns whether the client may apply an update to `log_time_ms`. If not, it leaves the guard.
    /// One update may cover any idle period, but the unused part of that period does not carry over.
    pub fn admit_update(&mut self, log_time_ms: u64, now: MonotonicTime) -> bool {
        let step = Duration::from_millis(log_time_ms.saturating_sub(self.log_time_ms));
        let allowance = self.remaining_lead + now.duration_since(self.updated_at);
        let Some(remainder) = allowance.checked_sub(step) else { return false };
        *self = Self { log_time_ms, updated_at: now, remaining_lead: remainder.min(MAX_LEAD) };
        true
    }
}
