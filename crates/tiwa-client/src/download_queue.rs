//! Keeps a client's concurrent reads of large records from timing out on a slow link.
//!
//! An operation ends after 20 s without a reply, and replies arrive in order. A queued read that finds
//! content of several stripes therefore starts again, in its turn and on a second guard connection.

use std::{
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use tiwa_crypto::keys::RecordId;
use tiwa_protocol::register::{MemberFault, ReadOperation, ReadOutcome};
use tokio::{sync::Semaphore, time::Instant};

use crate::{Client, ClientError};

/// A read holds 1 until it knows the content's size. A download holds this many, divided by the window.
const PERMIT_COUNT: u32 = 64;
/// Most concurrent downloads.
const MAX_WINDOW: u32 = 8;
/// The window grows after a faster download, and is halved after a slower or failed one.
const TARGET_LATENCY: Duration = Duration::from_secs(5);

pub struct DownloadQueue {
    permits: Semaphore,
    state: Mutex<QueueState>,
}

struct QueueState {
    window: u32,
    /// Has the second connection.
    client: Option<Client>,
}

impl Default for DownloadQueue {
    fn default() -> Self {
        let state = QueueState { window: 1, client: None }.into();
        Self { permits: Semaphore::new(PERMIT_COUNT as usize), state }
    }
}

impl DownloadQueue {
    /// Runs the operation that `create_operation` returns for a client, which may be `client`.
    pub async fn run_read(
        &self,
        client: &Client,
        record_id: RecordId,
        create_operation: impl Fn(&Client) -> ReadOperation,
    ) -> Result<(ReadOutcome, Vec<MemberFault>), ClientError> {
        {
            let _permit = self.permits.acquire().await;
            let mut driver = client.start_driver(record_id).await?;
            let mut operation = Box::new(create_operation(client).defer_download());
            driver.run_until(&mut *operation, ReadOperation::is_download_deferred).await;
            if !operation.is_download_deferred() {
                return driver.wait_for_result(&mut *operation).await;
            }
        }
        let permit_count = PERMIT_COUNT / self.lock_state().window;
        let _permits = self.permits.acquire_many(permit_count).await;
        let create_client = || {
            Client::new(client.network(), &client.guard_key)
                .with_busy_policy(client.busy_policy.clone())
        };
        let client = self.lock_state().client.get_or_insert_with(create_client).clone();
        // The time to connect says nothing about the link's bandwidth.
        client.connect().await?;
        let started_at = Instant::now();
        let result = client.run_read_operation(record_id, create_operation).await;
        let mut state = self.lock_state();
        if result.is_ok() && started_at.elapsed() < TARGET_LATENCY {
            state.window = MAX_WINDOW.min(state.window + 1);
        } else {
            // A read requests more pieces than it needs, and the next one would wait behind those.
            *state = QueueState { window: state.window.div_ceil(2), client: None };
        }
        result
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().expect("no holder of the lock panics")
    }
}
