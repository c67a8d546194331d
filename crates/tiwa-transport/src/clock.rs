//! Conversion between the machine's clock and the time that state machines take.

use std::{
    sync::LazyLock,
    time::{Duration, Instant},
};

use tiwa_protocol::time::MonotonicTime;

/// A monotonic clock whose origin is its creation.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    read_source: fn() -> Duration,
    origin: Duration,
}

impl Clock {
    /// Starts a clock at zero, on the standard library's monotonic clock.
    pub fn start() -> Self {
        static FIRST_READING: LazyLock<Instant> = LazyLock::new(Instant::now);
        Self::start_with_source(|| FIRST_READING.elapsed())
    }

    /// Starts a clock at zero. `read_source` returns a monotonic time since any origin.
    pub fn start_with_source(read_source: fn() -> Duration) -> Self {
        Self { read_source, origin: read_source() }
    }

    /// Returns the current time.
    pub fn now(self) -> MonotonicTime {
        MonotonicTime((self.read_source)().saturating_sub(self.origin))
    }

    /// Completes at `deadline`, or never if it is `None`.
    pub async fn sleep_until(self, deadline: Option<MonotonicTime>) {
        let Some(deadline) = deadline else { return std::future::pending().await };
        // The runtime's timer may run faster than the source. A past deadline still goes through
        // the timer, which makes a busy task yield.
        loop {
            let elapsed = self.now().0;
            tokio::time::sleep_until(tokio::time::Instant::now() + deadline.0 - elapsed).await;
            if self.now() >= deadline {
                return;
            }
        }
    }
}
