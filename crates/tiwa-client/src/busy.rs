//! What an operation does when its guard has no capacity for it.

use std::time::Duration;

use tiwa_protocol::{register::RequestEvent, time::MonotonicTime};
use tokio::{sync::watch, time::Instant};

use crate::{Client, Vault};

/// A vault's operations wait this long, and so do every client's check-ins, commits and header reads.
pub(crate) const LONG_BUSY_TIMEOUT: Duration = Duration::from_secs(60);

/// Clones share the retry time.
#[derive(Clone, Default)]
pub(crate) struct BusyPolicy {
    timeout: Duration,
    retry_at: watch::Sender<Option<Instant>>,
}

impl BusyPolicy {
    pub fn with_timeout(timeout: Duration) -> Self {
        Self { timeout, ..Self::default() }
    }
}

/// The refusals of one operation.
#[derive(Default)]
pub(crate) struct BusyState {
    first_refused_at: Option<MonotonicTime>,
    /// Set by the refusal that ends the operation.
    pub final_retry_after: Option<Duration>,
}

impl BusyState {
    /// Decides whether the operation waits, if `event` is a refusal.
    pub fn apply_policy(
        &mut self,
        policy: &BusyPolicy,
        event: &mut RequestEvent,
        now: MonotonicTime,
    ) {
        let RequestEvent::Busy { retry_after, is_final } = event else { return };
        let timeout =
            if *is_final { policy.timeout } else { policy.timeout.max(LONG_BUSY_TIMEOUT) };
        let waited = (now + *retry_after).duration_since(*self.first_refused_at.get_or_insert(now));
        *is_final = waited >= timeout;
        if *is_final {
            self.final_retry_after.get_or_insert(*retry_after);
            return;
        }
        // Each circuit of a batch has its own event, and the first stands for all.
        policy.retry_at.send_if_modified(|retry_at| {
            let is_new = retry_at.is_none_or(|time| time <= Instant::now());
            if is_new {
                *retry_at = Some(Instant::now() + *retry_after);
            }
            is_new
        });
    }
}

impl Client {
    /// Returns a handle whose operations wait for up to `timeout` while the network is busy, and
    /// retry at the times that the guard names. By default they fail at once with
    /// [`crate::ClientError::Busy`], except check-ins, commits and header reads, which wait for 60 s.
    pub fn with_busy_timeout(mut self, timeout: Duration) -> Self {
        self.busy_policy.timeout = timeout;
        self
    }

    pub(crate) fn with_busy_policy(mut self, policy: BusyPolicy) -> Self {
        self.busy_policy = policy;
        self
    }
}

impl Vault {
    /// Returns a receiver that changes when an operation starts to wait for a busy network. Its
    /// value is the time of the retry. An operation fails with [`crate::ClientError::Busy`] after 60 s.
    pub fn watch_busy_retries(&self) -> watch::Receiver<Option<Instant>> {
        self.get_busy_policy().retry_at.subscribe()
    }
}
