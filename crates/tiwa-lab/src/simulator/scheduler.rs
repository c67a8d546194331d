//! The event queue and the virtual clock.

use std::{collections::BTreeMap, time::Duration};

use tiwa_protocol::time::MonotonicTime;

/// Orders events by time, and then by insertion.
pub(super) struct Scheduler<E> {
    events: BTreeMap<(MonotonicTime, u64), E>,
    scheduled_count: u64,
    now: MonotonicTime,
}

impl<E> Scheduler<E> {
    pub fn new() -> Self {
        Self { events: BTreeMap::new(), scheduled_count: 0, now: MonotonicTime::default() }
    }

    pub fn now(&self) -> MonotonicTime {
        self.now
    }

    /// Every event takes at least 1 us, so that the history orders a cause before its effect.
    pub fn schedule_event(&mut self, delay: Duration, event: E) {
        let due_at = self.now + delay.max(Duration::from_micros(1));
        self.events.insert((due_at, self.scheduled_count), event);
        self.scheduled_count += 1;
    }

    /// Removes the next event and advances the clock to its time.
    pub fn pop_event(&mut self) -> Option<E> {
        let ((due_at, _), event) = self.events.pop_first()?;
        self.now = due_at;
        Some(event)
    }
}
