//! What an operation does when its guard, or its record's members, have no capacity for it.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use tiwa_crypto::vss::SHARE_COUNT;
use tiwa_protocol::{
    placement::QUORUM,
    register::{FaultKind, MemberFault, Refusal, RequestEvent, RequestId},
    time::MonotonicTime,
};
use tokio::{sync::watch, time::Instant};

use crate::{Client, ClientError, Vault};

/// A vault's operations wait this long, and so do every client's check-ins, commits and header reads.
pub(crate) const LONG_BUSY_TIMEOUT: Duration = Duration::from_secs(60);

/// The range of the retry time after members have refused a busy record.
const RECORD_RETRY_AFTER_MS: Range<u64> = 1000..4000;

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

    /// Repeats a read that members refuse as busy, until the timeout.
    pub async fn retry_while_busy<T, Read>(
        &self,
        mut start_read: impl FnMut() -> Read,
    ) -> Result<T, ClientError>
    where
        Read: Future<Output = Result<T, ClientError>>,
    {
        let started_at = Instant::now();
        loop {
            let retry_after = match start_read().await {
                Err(ClientError::Busy { retry_after })
                    if started_at.elapsed() + retry_after < self.timeout =>
                {
                    retry_after
                }
                result => return result,
            };
            self.announce_retry(retry_after);
            tokio::time::sleep(retry_after).await;
        }
    }

    /// Each circuit of a batch has its own refusal, and the first stands for all.
    fn announce_retry(&self, retry_after: Duration) {
        self.retry_at.send_if_modified(|retry_at| {
            let is_new = retry_at.is_none_or(|time| time <= Instant::now());
            if is_new {
                *retry_at = Some(Instant::now() + retry_after);
            }
            is_new
        });
    }
}

/// The refusals of one operation.
#[derive(Default)]
pub(crate) struct BusyState {
    first_refused_at: Option<MonotonicTime>,
    /// The circuits that the guard has admitted, and that have ended.
    ended_count: usize,
    /// The circuits that are overdue and still open.
    overdue_ids: BTreeSet<RequestId>,
    /// Set by the refusal that ends the operation.
    final_retry_after: Option<Duration>,
}

impl BusyState {
    /// Decides whether the operation waits, if `event` is a refusal.
    pub fn apply_policy(
        &mut self,
        policy: &BusyPolicy,
        request_id: RequestId,
        event: &mut RequestEvent,
        now: MonotonicTime,
    ) {
        let RequestEvent::Busy { retry_after, is_final } = event else {
            if *event == RequestEvent::Overdue {
                self.overdue_ids.insert(request_id);
            } else {
                self.overdue_ids.remove(&request_id);
                self.ended_count += 1;
            }
            return;
        };
        // Beyond one circuit to each member, the bulk was admitted, and the batch is a retry. While a
        // quorum of circuits is overdue it is their hedge, and they may still be answered.
        let is_new_work =
            *is_final && self.ended_count <= SHARE_COUNT && self.overdue_ids.len() < QUORUM;
        let timeout =
            if is_new_work { policy.timeout } else { policy.timeout.max(LONG_BUSY_TIMEOUT) };
        let waited = (now + *retry_after).duration_since(*self.first_refused_at.get_or_insert(now));
        *is_final = waited >= timeout;
        if *is_final {
            self.final_retry_after.get_or_insert(*retry_after);
            return;
        }
        policy.announce_retry(*retry_after);
    }

    /// Returns the retry time, if the operation with `faults` was refused for lack of capacity.
    pub fn find_retry_after(&self, faults: &[MemberFault]) -> Option<Duration> {
        let is_record_busy =
            faults.iter().any(|it| it.kind == FaultKind::Refused(Refusal::RateLimited));
        let draw_delay = || Duration::from_millis(rand::random_range(RECORD_RETRY_AFTER_MS));
        self.final_retry_after.or_else(|| is_record_busy.then(draw_delay))
    }
}

impl Client {
    /// Returns a handle whose operations wait for up to `timeout` while the network is busy, and
    /// retry at the named times. By default they fail at once with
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_of_a_hedge_does_not_end_an_admitted_operation() {
        for (overdue_count, expected) in [(0, true), (QUORUM - 1, true), (QUORUM, false)] {
            let (mut state, retry_after) = (BusyState::default(), Duration::from_secs(1));
            let mut events = vec![RequestEvent::Overdue; overdue_count];
            events.push(RequestEvent::Busy { retry_after, is_final: true });
            for (request_id, event) in (0..).map(RequestId).zip(&mut events) {
                state.apply_policy(&BusyPolicy::default(), request_id, event, Default::default());
            }
            assert_eq!(state.find_retry_after(&[]).is_some(), expected);
        }
    }
}
