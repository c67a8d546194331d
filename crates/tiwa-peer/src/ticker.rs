//! The timer of the constant-rate links, and the batching of input between its ticks.

use std::{cell::Cell, time::Duration};

use tiwa_protocol::directory::LinkRate;
use tokio::time::{Instant, Interval, MissedTickBehavior};

/// A relay processes its input this long before it sends, so that the work does not delay the tick.
const PROCESSING_LEAD: Duration = Duration::from_millis(3);
/// Bounds the delay that batching adds to new connections, which this thread accepts.
const MAX_SUSPENSION: Duration = Duration::from_millis(20);

thread_local! {
    static RESUME_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Ticks with a random phase, which a late tick does not shift.
pub struct Ticker(Interval);

impl Ticker {
    pub fn start(link_rate: LinkRate) -> Self {
        let period = Duration::from_millis(link_rate.tick_ms.into());
        let mut interval =
            tokio::time::interval_at(Instant::now() + period.mul_f64(rand::random()), period);
        interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
        Self(interval)
    }

    /// Waits for the next tick. With `batches_input` the thread then ignores its sockets until just
    /// before the following one. A relay sends nothing in between, so a wake-up for each frame would
    /// only cost CPU time.
    pub async fn wait_for_tick(&mut self, batches_input: bool) {
        let suspension = (self.0.period() - PROCESSING_LEAD).min(MAX_SUSPENSION);
        let resume_at = self.0.tick().await + suspension;
        RESUME_AT.set(batches_input.then_some(resume_at));
    }
}

/// The runtime calls this whenever its thread has no runnable task.
pub fn suspend_idle_thread() {
    if let Some(resume_at) = RESUME_AT.take() {
        std::thread::sleep(resume_at.saturating_duration_since(Instant::now()));
    }
}
