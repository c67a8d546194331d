//! Limits on the rate of one source address, and of the whole process.

use std::{
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use tiwa_protocol::{
    link::{DirectChannel, LinkPurpose},
    rate_limit::{RateLimit, TokenBucket},
    time::MonotonicTime,
};

use crate::{Clock, traffic::count_transferred_bytes};

/// Links take turns in units of at most this many bytes, which is one TLS record.
const MAX_CHUNK_BYTES: usize = 16 << 10;
/// Handling a message costs about as much CPU time as receiving this many bytes.
const MESSAGE_COST_BYTES: usize = 8 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Indexed by [`Direction`].
static PROCESS_THROTTLES: OnceLock<[Throttle; 2]> = OnceLock::new();

tokio::task_local! {
    static SOURCE_THROTTLE: Arc<Throttle>;
}

/// Limits the message bytes of all links of this process, each way. Only the first call counts.
pub fn limit_process_bandwidth(bytes_per_s: u64) {
    PROCESS_THROTTLES.get_or_init(|| [bytes_per_s; 2].map(Throttle::new));
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Send,
    Receive,
}

/// A higher priority may overdraw the bucket further, so a lower one never delays it.
#[derive(Clone, Copy)]
enum Priority {
    Bulk,
    Entry,
    /// Frames and votes. Their timing must not depend on any other traffic.
    Control,
}

/// A token bucket that many links share.
pub struct Throttle {
    bytes_per_s: u64,
    clock: Clock,
    bucket: Mutex<TokenBucket>,
    /// Indexed by priority. Waiting links are served in order of arrival.
    queues: [tokio::sync::Mutex<()>; 3],
}

impl Throttle {
    /// Creates a full bucket.
    pub fn new(bytes_per_s: u64) -> Self {
        let (bucket, queues) = Default::default();
        Self { bytes_per_s: bytes_per_s.max(1), clock: Clock::start(), bucket, queues }
    }

    /// Runs `task`, and limits both directions of the links that it creates.
    pub async fn limit_links<T>(self: Arc<Self>, task: impl Future<Output = T>) -> T {
        SOURCE_THROTTLE.scope(self, task).await
    }

    async fn acquire_bytes(&self, byte_count: usize, priority: Priority) {
        let _queue_head = self.queues[priority as usize].lock().await;
        while !self.try_consume(byte_count, priority, self.clock.now()) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn try_consume(&self, byte_count: usize, priority: Priority, now: MonotonicTime) -> bool {
        let burst = Duration::from_millis(match priority {
            Priority::Bulk => 100,
            Priority::Entry => 250,
            Priority::Control => 1000,
        });
        let limit = RateLimit { bytes_per_s: self.bytes_per_s, burst };
        let mut bucket = self.bucket.lock().expect("no holder of the lock panics");
        let has_tokens = !bucket.is_empty(limit, now);
        if has_tokens {
            bucket.consume_bytes(byte_count, limit, now);
        }
        has_tokens
    }
}

/// Counts and limits the traffic of one link.
#[derive(Clone)]
pub(crate) struct LinkMeter {
    priority: Priority,
    source_throttle: Option<Arc<Throttle>>,
}

impl LinkMeter {
    pub fn new(purpose: LinkPurpose) -> Self {
        let source_throttle = SOURCE_THROTTLE.try_with(Arc::clone).ok();
        let priority = match purpose {
            _ if source_throttle.is_some() => Priority::Bulk,
            LinkPurpose::Ring { .. } | LinkPurpose::Direct(DirectChannel::Directory) => {
                Priority::Control
            }
            LinkPurpose::Entry => Priority::Entry,
            _ => Priority::Bulk,
        };
        Self { priority, source_throttle }
    }

    /// An unlimited link needs no further system calls for smaller writes.
    pub fn get_max_chunk_bytes(&self) -> usize {
        let is_limited = self.source_throttle.is_some() || PROCESS_THROTTLES.get().is_some();
        if is_limited { MAX_CHUNK_BYTES } else { usize::MAX }
    }

    pub async fn charge_bytes(&self, byte_count: usize, direction: Direction) {
        count_transferred_bytes(byte_count);
        if let Some(throttle) = &self.source_throttle {
            throttle.acquire_bytes(byte_count, self.priority).await;
        }
        if let Some(throttles) = PROCESS_THROTTLES.get() {
            throttles[direction as usize].acquire_bytes(byte_count, self.priority).await;
        }
    }

    pub async fn charge_message(&self) {
        if let Some(throttle) = &self.source_throttle {
            throttle.acquire_bytes(MESSAGE_COST_BYTES, self.priority).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_traffic_gets_only_what_frames_leave_and_never_delays_one() {
        let (throttle, mut bulk_bytes) = (Throttle::new(1_000_000), 0);
        for tick_index in 0..1000 {
            let now = MonotonicTime(Duration::from_millis(10 * tick_index));
            while throttle.try_consume(MAX_CHUNK_BYTES, Priority::Bulk, now) {
                bulk_bytes += MAX_CHUNK_BYTES;
            }
            assert!(throttle.try_consume(6_000, Priority::Control, now));
        }
        assert!((4_000_000..4_120_000).contains(&bulk_bytes), "{bulk_bytes}");
    }
}
