//! Decides whether to repeat a request that an outage made fail.

use std::time::Duration;

use tiwa_protocol::register::Refusal;
use tokio::time::Instant;

use super::VaultError;
use crate::OperationError;

/// By default, retries end this long after the first of consecutive failures.
pub const OUTAGE_TIMEOUT: Duration = Duration::from_secs(600);
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// The consecutive failures of one task.
pub struct Outage {
    timeout: Duration,
    started_at: Option<Instant>,
}

impl Default for Outage {
    fn default() -> Self {
        Self::with_timeout(OUTAGE_TIMEOUT)
    }
}

impl Outage {
    pub fn with_timeout(timeout: Duration) -> Self {
        Self { timeout, started_at: None }
    }

    /// Returns the delay before a retry, or `error` unless a retry may succeed.
    pub fn record_failure(&mut self, error: VaultError) -> Result<Duration, VaultError> {
        let duration = self.started_at.get_or_insert_with(Instant::now).elapsed();
        if is_transient(&error) && duration < self.timeout { Ok(RETRY_DELAY) } else { Err(error) }
    }
}

/// Whether `error` ends with an outage. A full shard or an unconfirmed record can be permanent.
pub fn is_transient(error: &VaultError) -> bool {
    matches!(error, VaultError::Client(_))
        && error.is_retryable()
        && !matches!(
            error.as_operation_error(),
            Some(
                OperationError::NoCapacity(Refusal::ShardFull | Refusal::StoreFull)
                    | OperationError::Unconfirmed(..)
            )
        )
}
