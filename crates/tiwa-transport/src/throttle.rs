//! Limits on the rate of one source address, and of the whole process.

use std::{
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::Duration,
};

use tiwa_protocol::{
    link::{DirectChannel, LinkPurpose},
    rate_limit::{RateLimit, TokenBucket},
    time::MonotonicTime,
};

use crate::{
    Clock,
    traffic::{count_sent_bytes, count_transferred_bytes},
};

/// Links take turns in units of at most this many bytes, which is one TLS record.
const MAX_CHUNK_BYTES: usize = 16 << 10;
/// Handling a message costs about as much CPU time as receiving this many bytes.
const MESSAGE_COST_BYTES: usize = 8 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// While control traffic alone exceeds the rate, the head of another queue joins it after this long.
const MAX_HEAD_DELAY: Duration = Duration::from_millis(100);
/// No lower priority overdraws the bucket this far. Frames do without joining a queue.
const MIN_CONTROL_DEBT: Duration = Duration::from_millis(500);

static UNLISTED_THROTTLE: OnceLock<Throttle> = OnceLock::new();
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
pub(crate) enum Priority {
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

    /// Limits the directory traffic of all unlisted parties together. Only the first call counts.
    pub fn limit_unlisted_traffic(bytes_per_s: u64) {
        UNLISTED_THROTTLE.get_or_init(|| Self::new(bytes_per_s));
    }

    /// Runs `task`, and limits both directions of the links that it creates.
    pub async fn limit_links<T>(self: Arc<Self>, task: impl Future<Output = T>) -> T {
        SOURCE_THROTTLE.scope(self, task).await
    }

    /// The next link of `priority` proceeds once the result is dropped.
    async fn acquire_bytes(
        &self,
        byte_count: usize,
        mut priority: Priority,
    ) -> tokio::sync::MutexGuard<'_, ()> {
        let queue_head = self.queues[priority as usize].lock().await;
        let deadline = self.clock.now() + MAX_HEAD_DELAY;
        let mut _control_queue_head = None;
        while !self.try_consume(byte_count, priority, self.clock.now()) {
            tokio::time::sleep(POLL_INTERVAL).await;
            let control_queue = &self.queues[Priority::Control as usize];
            let is_starved = self.clock.now() >= deadline
                && (control_queue.try_lock().is_err() || self.has_control_debt());
            if is_starved && !matches!(priority, Priority::Control) {
                (_control_queue_head, priority) =
                    (Some(control_queue.lock().await), Priority::Control);
            }
        }
        queue_head
    }

    fn has_control_debt(&self) -> bool {
        let limit = RateLimit { bytes_per_s: self.bytes_per_s, burst: MIN_CONTROL_DEBT };
        self.lock_bucket().is_empty(limit, self.clock.now())
    }

    fn lock_bucket(&self) -> MutexGuard<'_, TokenBucket> {
        self.bucket.lock().expect("no holder of the lock panics")
    }

    /// Sent bytes always count. A peer cannot refuse received ones, so their debt is bounded.
    fn charge_bytes(&self, byte_count: usize, direction: Direction) {
        let (limit, now) = (self.get_limit(Priority::Control), self.clock.now());
        match direction {
            Direction::Send => self.lock_bucket().consume_bytes(byte_count, limit, now),
            Direction::Receive => _ = self.try_consume(byte_count, Priority::Control, now),
        }
    }

    fn get_limit(&self, priority: Priority) -> RateLimit {
        let burst = Duration::from_millis(match priority {
            Priority::Bulk => 100,
            Priority::Entry => 250,
            Priority::Control => 1000,
        });
        RateLimit { bytes_per_s: self.bytes_per_s, burst }
    }

    fn try_consume(&self, byte_count: usize, priority: Priority, now: MonotonicTime) -> bool {
        let limit = self.get_limit(priority);
        let mut bucket = self.lock_bucket();
        let has_tokens = !bucket.is_empty(limit, now);
        if has_tokens {
            bucket.consume_bytes(byte_count, limit, now);
        }
        has_tokens
    }
}

/// Whether the process's cap allows further traffic of `priority`, for a link that cannot wait.
pub(crate) fn has_tokens(direction: Direction, priority: Priority) -> bool {
    PROCESS_THROTTLES.get().is_none_or(|throttles| {
        let throttle = &throttles[direction as usize];
        throttle.try_consume(0, priority, throttle.clock.now())
    })
}

/// Counts the traffic of such a link.
pub(crate) fn charge_bytes(byte_count: usize, direction: Direction) {
    count_bytes(byte_count, direction);
    if let Some(throttles) = PROCESS_THROTTLES.get() {
        throttles[direction as usize].charge_bytes(byte_count, direction);
    }
}

fn count_bytes(byte_count: usize, direction: Direction) {
    count_transferred_bytes(byte_count);
    if matches!(direction, Direction::Send) {
        count_sent_bytes(byte_count);
    }
}

/// Counts and limits the traffic of one TCP link.
#[derive(Clone)]
pub(crate) struct LinkMeter {
    priority: Priority,
    source_throttle: Option<Arc<Throttle>>,
    unlisted_throttle: Option<&'static Throttle>,
}

impl LinkMeter {
    pub fn new(purpose: LinkPurpose) -> Self {
        let source_throttle = SOURCE_THROTTLE.try_with(Arc::clone).ok();
        let priority = match purpose {
            _ if source_throttle.is_some() => Priority::Bulk,
            LinkPurpose::Direct(DirectChannel::Directory) => Priority::Control,
            LinkPurpose::Direct(DirectChannel::Handoff) => Priority::Entry,
            _ => Priority::Bulk,
        };
        let is_directory_traffic =
            matches!(purpose, LinkPurpose::Bootstrap | LinkPurpose::Direct(_));
        let unlisted_throttle =
            UNLISTED_THROTTLE.get().filter(|_| source_throttle.is_some() && is_directory_traffic);
        Self { priority, source_throttle, unlisted_throttle }
    }

    /// An unlimited link needs no further system calls for smaller writes.
    pub fn get_max_chunk_bytes(&self) -> usize {
        let is_limited = self.source_throttle.is_some() || PROCESS_THROTTLES.get().is_some();
        if is_limited { MAX_CHUNK_BYTES } else { usize::MAX }
    }

    pub async fn charge_bytes(&self, byte_count: usize, direction: Direction) {
        count_bytes(byte_count, direction);
        // A source has one link at a time in the later queues, so they serve sources equally.
        let _source_queue_head = match &self.source_throttle {
            Some(throttle) => Some(throttle.acquire_bytes(byte_count, self.priority).await),
            None => None,
        };
        if let Some(throttle) = self.unlisted_throttle {
            drop(throttle.acquire_bytes(byte_count, self.priority).await);
        }
        if let Some(throttles) = PROCESS_THROTTLES.get() {
            drop(throttles[direction as usize].acquire_bytes(byte_count, self.priority).await);
        }
    }

    pub async fn charge_message(&self) {
        if let Some(throttle) = &self.source_throttle {
            drop(throttle.acquire_bytes(MESSAGE_COST_BYTES, self.priority).await);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn frames_above_the_cap_are_limited_to_it_and_starve_no_handoff() {
        for direction in [Direction::Send, Direction::Receive] {
            let (throttle, mut frame_bytes) = (Throttle::new(1_000_000), 0);
            let send_frames = async {
                for _ in 0..400 {
                    if throttle.try_consume(0, Priority::Control, throttle.clock.now()) {
                        (0..16).for_each(|_| throttle.charge_bytes(5000, direction));
                        frame_bytes += 16 * 5000;
                    }
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            };
            let send_chunks = async {
                tokio::time::sleep(Duration::from_secs(5)).await;
                for _ in 0..20 {
                    drop(throttle.acquire_bytes(MAX_CHUNK_BYTES, Priority::Entry).await);
                }
                throttle.clock.now()
            };
            let ((), chunks_sent_at) = tokio::join!(send_frames, send_chunks);
            assert!(chunks_sent_at.0 < Duration::from_secs(10), "{chunks_sent_at:?}");
            assert!(matches!(direction, Direction::Receive) || frame_bytes < 21_100_000);
        }
    }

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
