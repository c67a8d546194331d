//! Decides when an exit relay answers for a member whose frames have stopped.
//!
//! Its report has the length of the reply, and usually reaches the same slot. A missing reply would show
//! the guard that the committee has a failed member. See `journal/hidden-member-failures.md`.

use super::hop::Hop;
use crate::directory::LinkRate;

const SHORT_REPLY_TIMEOUT_MS: u32 = 200;
/// A large read waits in queues anyway, and would repeat dozens of circuits after a brief stall.
const LONG_REPLY_TIMEOUT_MS: u32 = 600;
const MAX_SHORT_REPLY_CELLS: usize = 9;
/// Frames are lost, and their ticks have another phase than this end's.
const MIN_TICK_COUNT: u32 = 3;

/// The ticks of a padded link since its last received cell. A stall of this peer counts as one.
#[derive(Clone, Copy, Default)]
pub(super) struct LinkSilence {
    tick_count: u32,
    duration_ms: u32,
}

impl LinkSilence {
    /// Returns whether any circuit may have timed out.
    pub fn count_tick(&mut self, rate: LinkRate) -> bool {
        self.tick_count = self.tick_count.saturating_add(1);
        self.duration_ms = self.duration_ms.saturating_add(rate.tick_ms.into());
        self.tick_count >= MIN_TICK_COUNT && self.duration_ms >= SHORT_REPLY_TIMEOUT_MS
    }

    /// Whether the circuit of `hop` has timed out. A piece of a write is not worth sending again so soon.
    pub fn has_timed_out(self, hop: &Hop) -> bool {
        let is_short = hop.expected_reply_class.count_cells() <= MAX_SHORT_REPLY_CELLS;
        hop.is_exit()
            && hop.request_class.count_cells() == 1
            && (is_short || self.duration_ms >= LONG_REPLY_TIMEOUT_MS)
    }
}
