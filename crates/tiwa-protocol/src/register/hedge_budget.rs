//! Limits the requests that duplicate or replace overdue ones.

use std::time::Duration;

use crate::time::MonotonicTime;

const HEDGE_INTERVAL: Duration = Duration::from_millis(1500);
const CREDITS_PER_WON_HEDGE: u32 = 2;

/// One operation's budget for one member.
///
/// A request is overdue because it is lost or because it is queued, and a hedge adds load in the
/// second case. So the budget is one hedge an interval, and grows only when a hedge is answered
/// before the original, which is evidence of loss.
#[derive(Clone, Copy, Default)]
pub(super) struct HedgeBudget {
    credit_count: u32,
    pub available_at: MonotonicTime,
}

impl HedgeBudget {
    pub fn try_spend(&mut self, now: MonotonicTime) -> bool {
        if self.credit_count > 0 {
            self.credit_count -= 1;
        } else if self.available_at <= now {
            self.available_at = now + HEDGE_INTERVAL;
        } else {
            return false;
        }
        true
    }

    pub fn record_won_hedge(&mut self) {
        self.credit_count += CREDITS_PER_WON_HEDGE;
    }
}
