//! Runs many small calls concurrently, without filling the queue of a slow link.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::Instant;

const FIRST_WINDOW: usize = 8;
/// Below the client's limit on concurrent operations, which catalog pages need too.
const MAX_WINDOW: usize = 56;
/// The window shrinks after a slower call, which keeps the queue of a slow link short.
const TARGET_LATENCY: Duration = Duration::from_secs(3);

/// Runs calls concurrently, in a window that follows the link's speed.
pub struct CallWindow(usize);

impl Default for CallWindow {
    fn default() -> Self {
        Self(FIRST_WINDOW)
    }
}

/// What follows the output of one call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NextStep {
    Continue,
    /// Start no further call, and wait for the running ones.
    Drain,
    /// Drop the running calls.
    Abort,
}

impl CallWindow {
    /// Passes each output to `on_output`.
    pub async fn run_calls<Call: Future>(
        &mut self,
        mut calls: impl Iterator<Item = Call>,
        mut on_output: impl FnMut(Call::Output) -> NextStep,
    ) {
        let (mut running, mut is_continued) = (FuturesUnordered::new(), true);
        loop {
            while is_continued
                && running.len() < self.0
                && let Some(call) = calls.next()
            {
                let started_at = Instant::now();
                running.push(async move { (call.await, started_at.elapsed()) });
            }
            let Some((output, latency)) = running.next().await else { return };
            let change = if latency < TARGET_LATENCY { 2 } else { -1 };
            self.0 = self.0.saturating_add_signed(change).clamp(1, MAX_WINDOW);
            match on_output(output) {
                NextStep::Continue => {}
                NextStep::Drain => is_continued = false,
                NextStep::Abort => return,
            }
        }
    }
}
