//! Conversion between the runtime's clock and the time that state machines take.

use tiwa_protocol::time::MonotonicTime;
use tokio::time::Instant;

/// A monotonic clock whose origin is its creation.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Instant,
}

impl Clock {
    /// Starts a clock at zero.
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    /// Returns the current time.
    pub fn now(self) -> MonotonicTime {
        MonotonicTime(self.origin.elapsed())
    }

    /// Completes at `deadline`, or never if it is `None`.
    pub async fn sleep_until(self, deadline: Option<MonotonicTime>) {
        match deadline {
            Some(deadline) => tokio::time::sleep_until(self.origin + deadline.0).await,
            None => std::future::pending().await,
        }
    }
}
