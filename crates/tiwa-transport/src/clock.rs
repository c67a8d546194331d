//! Conversion between the machine's clock and the time that state machines take.

use std::time::Duration;

use tiwa_protocol::time::MonotonicTime;
use tokio::time::Instant;

/// A monotonic clock whose origin is its creation.
#[derive(Clone, Copy, Debug)]
pub struct Clock(Source);

#[derive(Clone, Copy, Debug)]
enum Source {
    Runtime { origin: Instant },
    External { read_source: fn() -> Duration, origin: Duration },
}

impl Clock {
    /// Starts a clock at zero, on the async runtime's monotonic clock.
    pub fn start() -> Self {
        Self(Source::Runtime { origin: Instant::now() })
    }

    /// Starts a clock at zero. `read_source` returns a monotonic time since any origin.
    pub fn start_with_source(read_source: fn() -> Duration) -> Self {
        Self(Source::External { read_source, origin: read_source() })
    }

    /// Returns the current time.
    pub fn now(self) -> MonotonicTime {
        MonotonicTime(match self.0 {
            Source::Runtime { origin } => origin.elapsed(),
            Source::External { read_source, origin } => read_source().saturating_sub(origin),
        })
    }

    /// Completes at `deadline`, or never if it is `None`.
    pub async fn sleep_until(self, deadline: Option<MonotonicTime>) {
        let Some(deadline) = deadline else { return std::future::pending().await };
        // The runtime's timer may run faster than the source. A past deadline still goes through
        // the timer, which makes a busy task yield.
        loop {
            let elapsed = self.now().0;
            tokio::time::sleep_until(Instant::now() + deadline.0 - elapsed).await;
            if self.now() >= deadline {
                return;
            }
        }
    }
}
