//! Runs untimed operations as fast as the cluster completes them, without overloading it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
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
/// An operation leaves the window after this long, so an unavailable shard does not stop the rest.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(15);

/// One element of a batch.
#[derive(Clone, Copy)]
pub struct BatchItem {
    pub index: usize,
    pub content_bytes: usize,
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
    let mut completions = VecDeque::<(Instant, usize)>::new();
    let (mut running_bytes, mut completed_bytes) = (0, 0);
    let mut progress_time = Instant::now();
    while completed_count < total_count {
        while let Some((_, cost_bytes)) =
            completions.pop_front_if(|(time, _)| time.elapsed() > TARGET_LATENCY)
        {
            completed_bytes -= cost_bytes;
        }
        while running_bytes < MAX_WINDOW_BYTES.min(MIN_WINDOW_BYTES + completed_bytes)
            && let Some((index, content_bytes)) = items.next()
        {
            let (users, item) = (users.clone(), BatchItem { index, content_bytes });
            let mut task = tokio::spawn(async move {
                for attempt_count in 1..MAX_ATTEMPT_COUNT {
                    if operation(users.clone(), item).await.is_ok() {
                        return Ok(());
                    }
                    sleep(RETRY_DELAY_STEP * attempt_count).await;
                }
                operation(users, item).await.map(drop)
            });
            let cost_bytes = content_bytes + OPERATION_OVERHEAD_BYTES;
            running_bytes += cost_bytes;
            running.push(async move {
                (cost_bytes, timeout(STALL_TIMEOUT, &mut task).await.map_err(|_| task))
            });
        }
        let result = tokio::select! {
            Some(result) = stalled.next() => result,
            Some((cost_bytes, outcome)) = running.next() => {
                running_bytes -= cost_bytes;
                let Ok(result) = outcome.map_err(|task| stalled.push(task)) else { continue };
                completions.push_back((Instant::now(), cost_bytes));
                completed_bytes += cost_bytes;
                result
            }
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
