//! Issues the open-loop operations of the timed part.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::users::Users;
use crate::schedule::{Arrival, OperationKind};

/// The measurement of one timed operation.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sample {
    /// The scheduled arrival, in whole seconds of the timed part.
    pub offset_s: u32,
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
                OperationKind::CheckIn => {
                    Box::pin(users.check_in(record_index)).await.map(|()| None)
                }
                OperationKind::Write | OperationKind::Delete => {
                    let write = Box::pin(users.write_record(record_index, written_bytes));
                    write.await.map(|()| written_bytes)
                }
            };
            let latency = result.is_ok().then(|| arrival_time.elapsed());
            let transferred_bytes = result.ok().flatten();
            Sample {
                offset_s: offset.as_secs() as u32,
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
