//! Bounds the handshakes, the connections and the buffers of a guard's clients on QUIC. The others use TCP.

use std::{collections::HashMap, sync::Arc, time::Duration};

use tiwa_protocol::{link::SourceId, time::MonotonicTime};
use tiwa_transport::{BufferGauge, QuicAttempt};
use tokio::task::AbortHandle;

use crate::{connection_pool::compute_source_id, reply_budget::select_excess_links};

const PERIOD: Duration = Duration::from_secs(1);
/// In a period. Further attempts first prove their address, which costs them a round trip.
const MAX_UNVALIDATED_HANDSHAKES: usize = 32;
const MAX_HANDSHAKES: usize = 512;
const MAX_CONNECTIONS: usize = 1536;
const MAX_CONNECTIONS_PER_SOURCE: usize = 128;
/// Of all connections' incomplete and unread messages. One connection can have 0.9 MiB, which the
/// kernel's limits on TCP do not cover.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// The buffers can exceed their limit by what arrives in this time.
const BUFFER_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// The number of a counter's clones, less the original, is its value.
type Counter = Arc<()>;

#[derive(Default)]
pub struct QuicClientLimits {
    period_end: MonotonicTime,
    handshake_count: usize,
    connections: Counter,
    source_connections: HashMap<SourceId, Counter>,
    tasks: Vec<ConnectionTask>,
    buffers_checked_at: MonotonicTime,
}

/// The task that serves one connection.
pub struct ConnectionTask {
    pub source_id: SourceId,
    pub gauge: BufferGauge,
    pub handle: AbortHandle,
}

/// Counts a connection until it is dropped.
pub struct Permit {
    _counters: [Counter; 2],
}

#[derive(Debug, PartialEq, Eq)]
enum Rejection {
    NeedsValidation,
    OverLimit,
}

impl QuicClientLimits {
    /// Returns `attempt` if it may proceed, and otherwise answers it.
    pub fn admit_attempt(
        &mut self,
        attempt: QuicAttempt,
        now: MonotonicTime,
    ) -> Option<(QuicAttempt, Permit)> {
        let source_id = compute_source_id(attempt.get_source().ip());
        match self.acquire_permit(source_id, attempt.is_source_validated(), now) {
            Ok(permit) => return Some((attempt, permit)),
            Err(Rejection::NeedsValidation) => attempt.request_validation(),
            Err(Rejection::OverLimit) => drop(attempt),
        }
        None
    }

    pub fn add_task(&mut self, task: ConnectionTask) {
        self.tasks.push(task);
    }

    /// Returns when [`Self::limit_buffers`] is next due.
    pub fn get_check_time(&self) -> Option<MonotonicTime> {
        (!self.tasks.is_empty()).then(|| self.buffers_checked_at + BUFFER_CHECK_INTERVAL)
    }

    /// Ends connections until the others buffer at most [`MAX_BUFFERED_BYTES`].
    pub fn limit_buffers(&mut self, now: MonotonicTime) {
        self.buffers_checked_at = now;
        self.tasks.retain(|task| !task.handle.is_finished());
        let tasks = self.tasks.iter().enumerate();
        let links = tasks
            .map(|(index, task)| (task.gauge.estimate_buffered_bytes(), index, task.source_id))
            .filter(|&(bytes, ..)| bytes > 0);
        for index in select_excess_links(links.collect(), MAX_BUFFERED_BYTES) {
            self.tasks[index].handle.abort();
        }
    }

    fn acquire_permit(
        &mut self,
        source_id: SourceId,
        is_validated: bool,
        now: MonotonicTime,
    ) -> Result<Permit, Rejection> {
        if now >= self.period_end {
            (self.period_end, self.handshake_count) = (now + PERIOD, 0);
            self.source_connections.retain(|_, counter| Arc::strong_count(counter) > 1);
        }
        if self.handshake_count >= MAX_HANDSHAKES
            || Arc::strong_count(&self.connections) > MAX_CONNECTIONS
        {
            return Err(Rejection::OverLimit);
        }
        if !is_validated && self.handshake_count >= MAX_UNVALIDATED_HANDSHAKES {
            return Err(Rejection::NeedsValidation);
        }
        let source_connections = self.source_connections.entry(source_id).or_default();
        if Arc::strong_count(source_connections) > MAX_CONNECTIONS_PER_SOURCE {
            return Err(Rejection::OverLimit);
        }
        self.handshake_count += 1;
        Ok(Permit { _counters: [self.connections.clone(), source_connections.clone()] })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handshakes_and_connections_are_bounded_in_all_and_for_each_source() {
        let (mut limits, mut permits) = (QuicClientLimits::default(), Vec::new());
        let mut count_admitted = |source_count, is_validated, time_s| {
            let (now, earlier_count) = (MonotonicTime(PERIOD * time_s), permits.len());
            let sources = (0..2000u64).map(|index| SourceId(index % source_count));
            permits.extend(sources.flat_map(|id| limits.acquire_permit(id, is_validated, now)));
            permits.len() - earlier_count
        };
        assert_eq!([false, true].map(|it| count_admitted(1, it, 0)), [32, 96]);
        assert_eq!([1, 2, 3, 4].map(|it| count_admitted(100, true, it)), [512, 512, 384, 0]);
        permits.clear();
        assert!(limits.acquire_permit(SourceId(0), false, MonotonicTime(PERIOD * 5)).is_ok());
        assert_eq!(limits.source_connections.len(), 1);
    }
}
