//! A guard's state of one client connection.

use std::time::Duration;

use super::{
    access::{AccessEvent, BatchSize, MAX_ACCESS_MESSAGE_BYTES},
    admission::{Account, ClientCredit},
};
use crate::{
    link::SourceId,
    placement::QUORUM,
    rate_limit::{RateLimit, TokenBucket},
    time::MonotonicTime,
};

/// Most open circuits of one client connection.
pub(super) const MAX_CIRCUITS_PER_CLIENT: usize = 2048;
/// A client that waits for the guard gets a message at least this often.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// Every circuit is charged as a full one: 1,000 circuits a second, in bursts of up to 2,000.
const CIRCUIT_RATE_LIMIT: RateLimit = RateLimit {
    bytes_per_s: 1000 * MAX_ACCESS_MESSAGE_BYTES as u64,
    burst: Duration::from_secs(2),
};
/// A batch ends this long after its latest request. The client may have dropped the others.
const BATCH_TIMEOUT: Duration = Duration::from_secs(20);
/// A batch this long after a report of overdue circuits does not count as their hedge.
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);

pub(super) struct GuardClient {
    pub source_id: SourceId,
    pub credit: ClientCredit,
    /// Open or waiting.
    pub circuit_count: usize,
    token_bucket: TokenBucket,
    batch: Option<OpenBatch>,
    /// The reports of overdue circuits that no batch has followed, and the time of the latest.
    overdue_reports: (usize, MonotonicTime),
    /// The same for all lost circuits, overdue ones included.
    lost_circuits: (usize, MonotonicTime),
    heartbeat_at: MonotonicTime,
}

/// A declared batch whose requests are arriving.
struct OpenBatch {
    remaining_count: usize,
    decision: BatchDecision,
    expires_at: MonotonicTime,
}

/// What applies to each circuit of a batch.
#[derive(Clone, Copy)]
pub(super) struct BatchDecision {
    /// The mean of the declared cells.
    pub declared_cells: f64,
    /// Whether the batch can start an operation. Smaller ones are retries, hedges and commits, and so
    /// are those that follow as many lost circuits.
    pub is_demand: bool,
    /// The error is the retry time.
    pub account: Result<Account, MonotonicTime>,
}

impl GuardClient {
    pub fn new(source_id: SourceId) -> Self {
        Self {
            source_id,
            credit: ClientCredit::default(),
            circuit_count: 0,
            token_bucket: TokenBucket::default(),
            batch: None,
            overdue_reports: Default::default(),
            lost_circuits: Default::default(),
            heartbeat_at: MonotonicTime::default(),
        }
    }

    /// Replaces the remainder of any earlier batch.
    pub fn start_batch(
        &mut self,
        size: BatchSize,
        account: Result<Account, MonotonicTime>,
        now: MonotonicTime,
    ) {
        if !self.is_waiting(now) {
            self.heartbeat_at = now + HEARTBEAT_INTERVAL;
        }
        let remaining_count = usize::from(size.circuit_count);
        let declared_cells = size.count_cells() as f64 / remaining_count as f64;
        let lost_count = count_recent(self.lost_circuits, now);
        self.lost_circuits.0 = lost_count.saturating_sub(remaining_count);
        let is_demand = remaining_count >= QUORUM && remaining_count > lost_count;
        let decision = BatchDecision { declared_cells, is_demand, account };
        self.batch = Some(OpenBatch { remaining_count, decision, expires_at: now + BATCH_TIMEOUT });
    }

    /// Returns the decision for the request that has just arrived, if a batch declared it.
    pub fn take_decision(&mut self, now: MonotonicTime) -> Option<BatchDecision> {
        let mut batch = self.batch.take().filter(|batch| now < batch.expires_at)?;
        let decision = batch.decision;
        batch.remaining_count -= 1;
        batch.expires_at = now + BATCH_TIMEOUT;
        self.batch = (batch.remaining_count > 0).then_some(batch);
        Some(decision)
    }

    /// Counts a request until its last event, and returns whether the connection's limits allow it.
    pub fn add_circuit(&mut self, now: MonotonicTime) -> bool {
        self.circuit_count += 1;
        let is_allowed = self.circuit_count <= MAX_CIRCUITS_PER_CLIENT
            && !self.token_bucket.is_empty(CIRCUIT_RATE_LIMIT, now);
        if is_allowed {
            self.token_bucket.consume_bytes(MAX_ACCESS_MESSAGE_BYTES, CIRCUIT_RATE_LIMIT, now);
        }
        is_allowed
    }

    /// Notes an event that the guard sends to the client.
    pub fn record_event(&mut self, event: &AccessEvent, now: MonotonicTime) {
        self.heartbeat_at = now + HEARTBEAT_INTERVAL;
        if *event == AccessEvent::Overdue {
            self.overdue_reports = (count_recent(self.overdue_reports, now) + 1, now);
        } else {
            self.circuit_count -= 1;
        }
        if !matches!(event, AccessEvent::Refused { .. }) {
            self.credit.record_activity(now);
        }
        if matches!(event, AccessEvent::Overdue | AccessEvent::Failed(_)) {
            self.record_lost_circuit(now);
        }
    }

    /// Notes a circuit that the client will probably repeat.
    pub fn record_lost_circuit(&mut self, now: MonotonicTime) {
        self.lost_circuits = (count_recent(self.lost_circuits, now) + 1, now);
    }

    /// Returns the recent reports of overdue circuits, and forgets up to `circuit_count` of them.
    pub fn take_overdue_reports(&mut self, circuit_count: usize, now: MonotonicTime) -> usize {
        let report_count = count_recent(self.overdue_reports, now);
        self.overdue_reports.0 = report_count.saturating_sub(circuit_count);
        report_count
    }

    /// Returns true once for each heartbeat that is due.
    pub fn poll_heartbeat(&mut self, now: MonotonicTime) -> bool {
        let is_due = now >= self.heartbeat_at && self.is_waiting(now);
        if is_due {
            self.heartbeat_at = now + HEARTBEAT_INTERVAL;
        }
        is_due
    }

    /// Whether the client has circuits, or is still sending a batch.
    pub fn is_waiting(&self, now: MonotonicTime) -> bool {
        self.circuit_count > 0 || self.batch.as_ref().is_some_and(|batch| now < batch.expires_at)
    }
}

fn count_recent((count, latest_at): (usize, MonotonicTime), now: MonotonicTime) -> usize {
    if now < latest_at + MAX_HEDGE_DELAY { count } else { 0 }
}
