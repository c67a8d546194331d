//! Decides when an operation stops waiting for one member.

use std::time::Duration;

use super::RequestId;
use crate::time::MonotonicTime;

/// A member counts as overloaded after this many refused circuits, plus
/// [`OVERLOAD_BUDGET_PER_TASK`] for each of its tasks.
const BASE_OVERLOAD_BUDGET: i32 = 6;
const OVERLOAD_BUDGET_PER_TASK: i32 = 2;
/// A member is down after this many attempts, each on new paths, that report it as unreachable. Lost
/// circuits do not count, since a few in a row are common on a lossy network.
const UNREACHABLE_ATTEMPT_COUNT: u32 = 2;
/// One such report suffices once relays have also failed this many attempts. After several relays have
/// stopped, most circuits end before they reach the member's exit.
const FAILED_ATTEMPT_COUNT: u32 = 2;
/// It must also have been silent this long, in which the client tries the member's other links.
const MIN_SILENCE: Duration = Duration::from_millis(3500);

#[derive(Clone, Copy)]
pub(super) struct MemberProgress {
    pub first_reply_at: Option<MonotonicTime>,
    last_reply_at: MonotonicTime,
    unreachable: Attempts,
    failed: Attempts,
    overload_budget: i32,
    is_given_up: bool,
}

/// Counts attempts since the last reply. The requests that were in flight together are one attempt.
#[derive(Clone, Copy, Default)]
struct Attempts {
    count: u32,
    /// The first request of the next attempt.
    next_id: RequestId,
}

impl Attempts {
    fn add_request(&mut self, request_id: RequestId, next_request_id: RequestId) {
        if request_id >= self.next_id {
            *self = Self { count: self.count + 1, next_id: next_request_id };
        }
    }
}

impl MemberProgress {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            first_reply_at: None,
            last_reply_at: now,
            unreachable: Attempts::default(),
            failed: Attempts::default(),
            overload_budget: BASE_OVERLOAD_BUDGET,
            is_given_up: false,
        }
    }

    pub fn add_task(&mut self) {
        self.overload_budget += OVERLOAD_BUDGET_PER_TASK;
    }

    pub fn record_reply(&mut self, now: MonotonicTime) {
        self.first_reply_at.get_or_insert(now);
        (self.last_reply_at, self.unreachable.count, self.failed.count) = (now, 0, 0);
    }

    /// `next_request_id` is not yet used.
    pub fn record_unreachable(&mut self, request_id: RequestId, next_request_id: RequestId) {
        self.unreachable.add_request(request_id, next_request_id);
    }

    pub fn record_failure(&mut self, request_id: RequestId, next_request_id: RequestId) {
        self.failed.add_request(request_id, next_request_id);
    }

    pub fn record_overload(&mut self) {
        self.overload_budget -= 1;
    }

    pub fn give_up(&mut self) {
        self.is_given_up = true;
    }

    pub fn is_given_up(&self) -> bool {
        self.is_given_up || self.overload_budget < 0
    }

    /// Returns when the member counts as silent, if it is unreachable. The network has carried
    /// the operation's circuits since `reachable_since`.
    pub fn get_silence_deadline(&self, reachable_since: MonotonicTime) -> Option<MonotonicTime> {
        let has_failed = self.failed.count >= FAILED_ATTEMPT_COUNT;
        (self.unreachable.count + u32::from(has_failed) >= UNREACHABLE_ATTEMPT_COUNT)
            .then(|| self.last_reply_at.max(reachable_since) + MIN_SILENCE)
    }
}
