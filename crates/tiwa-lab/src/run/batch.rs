//! Runs untimed operations as fast as the cluster completes them, without overloading it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures_util::{
    StreamExt,
    future::{join, ready},
    stream::FuturesUnordered,
};
use tiwa_client::ClientError;
use tokio::time::{Instant, sleep, timeout};

use super::users::Users;

const MAX_ATTEMPT_COUNT: u32 = 4;
const RETRY_DELAY_STEP: Duration = Duration::from_secs(1);
/// What an operation's circuits and signatures count as, on top of its content.
const OPERATION_OVERHEAD_BYTES: usize = 32 << 10;
/// The window is [`MIN_WINDOW_BYTES`] plus the bytes completed in this period. By Little's law it
/// grows until operations take about this long, which is too short for duplicate requests.
const TARGET_LATENCY: Duration = Duration::from_secs(1);
const MIN_WINDOW_BYTES: usize = 1 << 20;
const MAX_WINDOW_BYTES: usize = 192 << 20;
/// An operation counts as stalled after this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// For this long, a guard's refusal asks no member, and does not count as an attempt.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);
/// This many stalled operations leave the window, so an unavailable shard does not stop the rest.
/// Further ones stay in it, so an overloaded cluster gets no more load.
const MIN_EXEMPT_COUNT: usize = 8;
/// One more leaves for this many that completed in time, up to [`MAX_EXEMPT_COUNT`].
const COMPLETIONS_PER_EXEMPTION: usize = 8;
const MAX_EXEMPT_COUNT: usize = 4096;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(15);

/// One element of a batch.
#[derive(Clone, Copy)]
pub struct BatchItem {
    pub index: usize,
    pub content_bytes: usize,
}

/// Decides when another operation may start.
#[derive(Default)]
struct Window {
    /// The cost of the operations in flight, apart from the exempt ones.
    occupied_bytes: usize,
    exempt_count: usize,
    timely_count: usize,
    /// The time and cost of each timely completion within [`TARGET_LATENCY`].
    completions: VecDeque<(Instant, usize)>,
    completed_bytes: usize,
}

impl Window {
    fn has_capacity(&mut self, now: Instant) -> bool {
        while let Some((_, cost_bytes)) =
            self.completions.pop_front_if(|(time, _)| now - *time > TARGET_LATENCY)
        {
            self.completed_bytes -= cost_bytes;
        }
        self.occupied_bytes < MAX_WINDOW_BYTES.min(MIN_WINDOW_BYTES + self.completed_bytes)
    }

    fn record_timely_completion(&mut self, cost_bytes: usize, now: Instant) {
        self.occupied_bytes -= cost_bytes;
        self.timely_count += 1;
        self.completions.push_back((now, cost_bytes));
        self.completed_bytes += cost_bytes;
    }

    /// Returns the cost that stays in the window, or `None` if the operation is exempt.
    fn record_stall(&mut self, cost_bytes: usize) -> Option<usize> {
        let limit = MIN_EXEMPT_COUNT + self.timely_count / COMPLETIONS_PER_EXEMPTION;
        if self.exempt_count >= limit.min(MAX_EXEMPT_COUNT) {
            return Some(cost_bytes);
        }
        self.exempt_count += 1;
        self.occupied_bytes -= cost_bytes;
        None
    }

    /// `remaining_bytes` is the result of [`Self::record_stall`].
    fn record_late_completion(&mut self, remaining_bytes: Option<usize>) {
        match remaining_bytes {
            Some(cost_bytes) => self.occupied_bytes -= cost_bytes,
            None => self.exempt_count -= 1,
        }
    }
}

/// Calls `operation` with each index and content size in `items`, up to [`MAX_ATTEMPT_COUNT`] times.
/// Each last error goes to `handle_error`, which ends the batch by returning it.
pub async fn run_batch<T, F>(
    users: &Arc<Users>,
    mut items: impl ExactSizeIterator<Item = (usize, usize)>,
    operation: fn(Arc<Users>, BatchItem) -> F,
    handle_error: fn(ClientError) -> Result<(), ClientError>,
) -> Result<(), ClientError>
where
    F: Future<Output = Result<T, ClientError>> + Send + 'static,
{
    let (total_count, mut completed_count) = (items.len(), 0);
    let (mut running, mut stalled) = (FuturesUnordered::new(), FuturesUnordered::new());
    let mut window = Window::default();
    let mut progress_time = Instant::now();
    while completed_count < total_count {
        while window.has_capacity(Instant::now())
            && let Some((index, content_bytes)) = items.next()
        {
            let (users, item) = (users.clone(), BatchItem { index, content_bytes });
            let mut task = tokio::spawn(async move {
                let (mut attempt_count, busy_deadline) = (1, Instant::now() + BUSY_TIMEOUT);
                loop {
                    let delay = match operation(users.clone(), item).await {
                        Err(ClientError::Busy { retry_after })
                            if Instant::now() < busy_deadline =>
                        {
                            retry_after
                        }
                        Err(_) if attempt_count < MAX_ATTEMPT_COUNT => {
                            attempt_count += 1;
                            RETRY_DELAY_STEP * (attempt_count - 1)
                        }
                        result => return result.map(drop),
                    };
                    sleep(delay).await;
                }
            });
            let cost_bytes = content_bytes + OPERATION_OVERHEAD_BYTES;
            window.occupied_bytes += cost_bytes;
            running.push(async move {
                (cost_bytes, timeout(STALL_TIMEOUT, &mut task).await.map_err(|_| task))
            });
        }
        let result = tokio::select! {
            Some((remaining_bytes, result)) = stalled.next() => {
                window.record_late_completion(remaining_bytes);
                result
            }
            Some((cost_bytes, outcome)) = running.next() => match outcome {
                Ok(result) => {
                    window.record_timely_completion(cost_bytes, Instant::now());
                    result
                }
                Err(task) => {
                    stalled.push(join(ready(window.record_stall(cost_bytes)), task));
                    continue;
                }
            },
        };
        result.expect("an operation panicked").or_else(handle_error)?;
        completed_count += 1;
        if progress_time.elapsed() >= PROGRESS_INTERVAL {
            progress_time = Instant::now();
            eprintln!("  {completed_count} of {total_count} done, {} stalled", stalled.len());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts operations that all stall, until `window` is full.
    fn stall_operations(window: &mut Window, now: Instant) -> Vec<Option<usize>> {
        let stall_operation = |_| {
            window.has_capacity(now).then(|| {
                window.occupied_bytes += OPERATION_OVERHEAD_BYTES;
                window.record_stall(OPERATION_OVERHEAD_BYTES)
            })
        };
        (0..100_000).map_while(stall_operation).collect()
    }

    #[test]
    fn stalled_operations_are_bounded_and_free_their_capacity_when_they_end() {
        for (timely_count, exempt_count) in [(0, 8), (80, 18), (1 << 20, MAX_EXEMPT_COUNT)] {
            let mut window = Window { timely_count, ..Window::default() };
            for _ in 0..2 {
                let stalled = stall_operations(&mut window, Instant::now());
                assert_eq!(
                    stalled.len(),
                    exempt_count + MIN_WINDOW_BYTES / OPERATION_OVERHEAD_BYTES
                );
                stalled.into_iter().for_each(|bytes| window.record_late_completion(bytes));
            }
        }
    }
}
