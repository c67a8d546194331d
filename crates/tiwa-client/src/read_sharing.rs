//! Bounds one client's concurrent reads of a record, and lets the waiting ones share a result.
//!
//! A read takes only the result of one that started after its own call, so it never returns an older
//! version than its own requests could have found.

use std::sync::{
    Mutex,
    atomic::{AtomicU64, Ordering},
};

use tiwa_protocol::register::ReadHint;
use tokio::sync::Semaphore;

use crate::{ClientError, CompletedRead};

/// A quarter of a client's operations, so that its check-ins and other records never wait for these.
const MAX_CONCURRENT_READS: usize = 16;

type ReadResult = Result<CompletedRead, ClientError>;

pub struct SharedReads {
    permits: Semaphore,
    /// Orders the calls and the starts of reads.
    next_sequence: AtomicU64,
    /// The latest start of a read that ended while others waited.
    latest: Mutex<Option<(u64, ReadHint, ReadResult)>>,
}

impl Default for SharedReads {
    fn default() -> Self {
        let permits = Semaphore::new(MAX_CONCURRENT_READS);
        Self { permits, next_sequence: AtomicU64::new(0), latest: Mutex::new(None) }
    }
}

impl SharedReads {
    /// Returns the result of `read`, or of a later read with the same `hint`.
    pub async fn run_read(
        &self,
        hint: ReadHint,
        read: impl Future<Output = ReadResult>,
    ) -> ReadResult {
        let take_sequence = || self.next_sequence.fetch_add(1, Ordering::SeqCst);
        let lock_latest = || self.latest.lock().expect("no holder of the lock panics");
        let call_sequence = take_sequence();
        let _permit = self.permits.acquire().await;
        if let Some((start_sequence, shared_hint, result)) = &*lock_latest()
            && *start_sequence > call_sequence
            && *shared_hint == hint
        {
            return result.clone();
        }
        let (start_sequence, result) = (take_sequence(), read.await);
        let mut latest = lock_latest();
        if self.permits.available_permits() == 0
            && matches!(result, Ok(_) | Err(ClientError::Busy { .. }))
            && latest.as_ref().is_none_or(|&(sequence, ..)| sequence < start_sequence)
        {
            *latest = Some((start_sequence, hint, result.clone()));
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, time::Duration};

    use futures_util::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn waiting_reads_share_only_the_results_of_reads_that_started_after_their_calls() {
        let (reads, origin, read_count) = (SharedReads::default(), Instant::now(), Cell::new(0));
        let read = async || {
            // The retry time stands for the state at the start of the read.
            let retry_after = origin.elapsed();
            read_count.set(read_count.get() + 1);
            sleep(Duration::from_secs(1)).await;
            Err(ClientError::Busy { retry_after })
        };
        let call_read = async |index: u32| {
            let called_at = index * Duration::from_millis(10);
            sleep(called_at).await;
            let result = reads.run_read(ReadHint::None, read()).await;
            assert!(
                matches!(result, Err(ClientError::Busy { retry_after }) if retry_after >= called_at)
            );
            assert!(origin.elapsed() <= called_at + Duration::from_secs(2));
        };
        join_all((0..1000).map(call_read)).await;
        assert!(read_count.get() <= 12 * MAX_CONCURRENT_READS);
    }
}
