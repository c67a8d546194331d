//! The batching of input between the ticks of the constant-rate links.

use std::{cell::Cell, time::Duration};

use tokio::time::Instant;

/// A relay processes its input this long before it sends, so that the work does not delay the tick.
const PROCESSING_LEAD: Duration = Duration::from_millis(3);
/// Bounds the delay that batching adds to new connections, which this thread accepts.
const MAX_SUSPENSION: Duration = Duration::from_millis(20);

thread_local! {
    static RESUME_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Makes the thread ignore its sockets until just before the tick that is `tick_delay` away. A relay
/// sends nothing in between, so a wake-up for each frame would only cost CPU time.
pub fn batch_input(tick_delay: Duration) {
    let suspension = tick_delay.saturating_sub(PROCESSING_LEAD).min(MAX_SUSPENSION);
    RESUME_AT.set(Some(Instant::now() + suspension));
}

/// The runtime calls this whenever its thread has no runnable task.
pub fn suspend_idle_thread() {
    if let Some(resume_at) = RESUME_AT.take() {
        std::thread::sleep(resume_at.saturating_duration_since(Instant::now()));
    }
}
