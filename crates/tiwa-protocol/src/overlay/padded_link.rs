//! The parameters of a constant-rate link, and the times of its frames.

use std::time::Duration;

use crate::{
    directory::{LinkRate, PeerId},
    time::MonotonicTime,
};

/// One end of a constant-rate link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaddedLink {
    /// The other end.
    pub neighbor: PeerId,
    /// What this end sends.
    pub send_rate: LinkRate,
    /// What the other end sends.
    pub receive_rate: LinkRate,
    /// Which end may create circuits.
    pub circuits: CircuitDirection,
}

/// The direction in which a link carries create cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CircuitDirection {
    /// Both ends relay.
    Both,
    /// This end only receives circuits.
    Inbound,
    /// The other end only receives circuits.
    Outbound,
}

impl PaddedLink {
    /// Describes a link on which both ends relay and send at `rate`.
    pub fn symmetric(neighbor: PeerId, rate: LinkRate) -> Self {
        Self { neighbor, send_rate: rate, receive_rate: rate, circuits: CircuitDirection::Both }
    }
}

/// A late frame also has the cells of this many missed ticks at most. That holds the rate through a
/// scheduler's delays, while an overloaded peer still has time for its input.
const MAX_MADE_UP_TICKS: u64 = 2;

/// Expires at each multiple of a period since the clock's origin, so timers whose periods divide
/// each other share their wake-ups. A late poll does not shift the phase.
#[derive(Clone, Copy, Default)]
pub(super) struct TickTimer {
    /// `None` until the first poll.
    pub next_tick_at: Option<MonotonicTime>,
}

impl TickTimer {
    /// Consumes the ticks of `rate` that are due at `now`, and returns how many of them count.
    pub fn poll_ticks(&mut self, rate: LinkRate, now: MonotonicTime) -> usize {
        let (tick_ms, due_at) = (u64::from(rate.tick_ms), self.next_tick_at.unwrap_or(now));
        if now < due_at {
            return 0;
        }
        let tick_index = now.0.as_millis() as u64 / tick_ms;
        self.next_tick_at = Some(MonotonicTime(Duration::from_millis((tick_index + 1) * tick_ms)));
        let missed_count = now.duration_since(due_at).as_millis() as u64 / tick_ms;
        1 + missed_count.min(MAX_MADE_UP_TICKS) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_poll_keeps_the_phase_and_makes_up_at_most_two_ticks() {
        let mut timer = TickTimer::default();
        let rate = LinkRate { tick_ms: 10, cells_per_frame: 1 };
        let poll_at =
            |time_ms| timer.poll_ticks(rate, MonotonicTime(Duration::from_millis(time_ms)));
        assert_eq!([3, 9, 14, 20, 41, 175, 179, 180].map(poll_at), [1, 0, 1, 1, 2, 3, 0, 1]);
    }
}
