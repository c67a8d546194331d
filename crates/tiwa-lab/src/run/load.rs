//! Issues operations: open-loop in the timed part, and in bounded batches outside it.

use std::{sync::Arc, time::Duration};

use futures_util::{Stream, StreamExt, stream};
use tiwa_client::ClientError;
use tiwa_protocol::directory::{Directory, LinkRate};
use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use super::users::Users;
use crate::schedule::{Arrival, OperationKind};

const MAX_ATTEMPT_COUNT: u32 = 4;
const RETRY_DELAY_STEP: Duration = Duration::from_secs(1);
/// Bytes that a batch keeps in flight, for each peer and each cell a second of the link rate. By
/// estimate, writes that take 2 s then use half of the overlay's capacity.
const WINDOW_BYTES_PER_CELL_RATE: usize = 3000;
/// What an operation's circuits and signatures count as, on top of its content.
const OPERATION_OVERHEAD_BYTES: usize = 64 << 10;

/// The measurement of one timed operation.
pub struct Sample {
    pub kind: OperationKind,
    /// From the scheduled arrival until the operation's task ran.
    pub scheduler_lag: Duration,
    /// From the scheduled arrival until the result, or `None` for a refusal.
    pub latency: Option<Duration>,
    /// The size of the content that was transferred, or else the size in the schedule.
    pub content_bytes: usize,
    pub useful_bytes: usize,
}

/// Starts each of `arrivals` at its offset from `start`, and returns when all have ended.
pub async fn run_arrivals(
    users: Arc<Users>,
    arrivals: Vec<Arrival>,
    start: Instant,
) -> Vec<Sample> {
    let mut tasks = JoinSet::new();
    for Arrival { offset, kind, record_index, content_bytes } in arrivals {
        let (users, arrival_time) = (users.clone(), start + offset);
        sleep_until(arrival_time).await;
        tasks.spawn(async move {
            let scheduler_lag = arrival_time.elapsed();
            let written_bytes = (kind == OperationKind::Write).then_some(content_bytes);
            // Boxed, because a completed task keeps the memory of its future until it is joined.
            let result = match kind {
                OperationKind::Read => Box::pin(users.read_record(record_index, false)).await,
                OperationKind::Write | OperationKind::Delete => {
                    let write = Box::pin(users.write_record(record_index, written_bytes));
                    write.await.map(|()| written_bytes)
                }
            };
            let latency = result.is_ok().then(|| arrival_time.elapsed());
            let transferred_bytes = result.ok().flatten();
            Sample {
                kind,
                scheduler_lag,
                latency,
                content_bytes: transferred_bytes.unwrap_or(content_bytes),
                useful_bytes: transferred_bytes.unwrap_or(0),
            }
        });
    }
    tasks.join_all().await
}

/// Runs untimed operations concurrently, without overloading the overlay.
pub struct BatchRunner {
    users: Arc<Users>,
    window_bytes: usize,
}

impl BatchRunner {
    pub fn new(users: Arc<Users>, directory: &Directory) -> Self {
        let LinkRate { tick_ms, cells_per_frame } = directory.link_rate();
        let cells_per_s = usize::from(cells_per_frame) * 1000 / usize::from(tick_ms);
        let window_bytes =
            directory.iter_peers().count() * cells_per_s * WINDOW_BYTES_PER_CELL_RATE;
        Self { users, window_bytes }
    }

    /// Calls `operation` with the index of each of `content_sizes`, retrying errors up to
    /// [`MAX_ATTEMPT_COUNT`] attempts. Yields each index's last result, in order of completion.
    pub fn run_batch<T, F>(
        &self,
        content_sizes: impl IntoIterator<Item = usize>,
        operation: fn(Arc<Users>, BatchItem) -> F,
    ) -> impl Stream<Item = Result<(), ClientError>>
    where
        F: Future<Output = Result<T, ClientError>> + Send + 'static,
    {
        let window = Arc::new(Semaphore::new(self.window_bytes));
        let start_task = move |(index, content_bytes): (usize, usize)| {
            let (users, window) = (self.users.clone(), window.clone());
            let item = BatchItem { index, content_bytes };
            let cost_bytes = self.window_bytes.min(content_bytes + OPERATION_OVERHEAD_BYTES);
            tokio::spawn(async move {
                let _permit = window.acquire_many(cost_bytes as u32).await;
                for attempt_count in 1..MAX_ATTEMPT_COUNT {
                    if operation(users.clone(), item).await.is_ok() {
                        return Ok(());
                    }
                    sleep(RETRY_DELAY_STEP * attempt_count).await;
                }
                operation(users, item).await.map(drop)
            })
        };
        stream::iter(content_sizes.into_iter().enumerate())
            .map(start_task)
            .buffer_unordered(self.window_bytes.div_ceil(OPERATION_OVERHEAD_BYTES))
            .map(|result| result.expect("an operation panicked"))
    }
}

/// One element of a batch.
#[derive(Clone, Copy)]
pub struct BatchItem {
    pub index: usize,
    pub content_bytes: usize,
}
