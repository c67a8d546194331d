//! The repair bandwidth that all shards of a peer share.

use std::time::Duration;

use crate::{
    rate_limit::{RateLimit, TokenBucket},
    time::MonotonicTime,
};

/// All shards together expect at most this much, so requests follow the rate of the replies.
const MAX_REQUESTED_BYTES: usize = 4 << 20;
const BURST: Duration = Duration::from_millis(500);

pub(in crate::handoff) struct RepairBudget {
    limit: RateLimit,
    bucket: TokenBucket,
    /// Fragment bytes that all shards have requested and still expect.
    requested_bytes: usize,
}

impl RepairBudget {
    pub fn new(bytes_per_s: u64) -> Self {
        Self {
            limit: RateLimit { bytes_per_s: bytes_per_s.max(1), burst: BURST },
            bucket: TokenBucket::default(),
            requested_bytes: 0,
        }
    }

    /// Takes the sum of [`super::Repair::count_requested_bytes`] over all shards.
    pub fn set_requested_bytes(&mut self, byte_count: usize) {
        self.requested_bytes = byte_count;
    }

    pub(super) fn allows_request(&self, is_urgent: bool, now: MonotonicTime) -> bool {
        (is_urgent || self.requested_bytes < MAX_REQUESTED_BYTES)
            && !self.bucket.is_empty(self.limit, now)
    }

    pub(super) fn charge_request(&mut self, byte_count: usize, now: MonotonicTime) {
        self.requested_bytes += byte_count;
        self.bucket.consume_bytes(byte_count, self.limit, now);
    }
}
