//! A token bucket over bytes.

use std::time::Duration;

use crate::time::MonotonicTime;

/// A sustained rate and the burst that is allowed above it.
#[derive(Clone, Copy, Debug)]
pub struct RateLimit {
    /// Sustained rate.
    pub bytes_per_s: u64,
    /// The burst size, as the time that the sustained rate needs to supply it.
    pub burst: Duration,
}

/// The state of one bucket. The default is full.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    full_at: MonotonicTime,
}

impl TokenBucket {
    /// Whether the burst of `limit` is used up.
    pub fn is_empty(&self, limit: RateLimit, now: MonotonicTime) -> bool {
        self.full_at.duration_since(now) >= limit.burst
    }

    /// Whether the bucket equals a new one.
    pub fn is_full(&self, now: MonotonicTime) -> bool {
        self.full_at <= now
    }

    /// Takes `byte_count` tokens.
    pub fn consume_bytes(&mut self, byte_count: usize, limit: RateLimit, now: MonotonicTime) {
        let refill_ns = byte_count as u64 * 1_000_000_000 / limit.bytes_per_s;
        self.full_at = self.full_at.max(now) + Duration::from_nanos(refill_ns);
    }
}
