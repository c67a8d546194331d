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

/// A tick has this many evenly spaced phases, at one of which a link sends.
pub const TICK_PHASE_COUNT: u32 = 4;
/// With fewer padded links a tick's work is short, and further wake-ups would gain little.
const MAX_SINGLE_PHASE_LINKS: usize = 12;

/// Returns the number of phases over which a peer spreads its `padded_link_count` links.
pub fn count_tick_phases(padded_link_count: usize) -> u32 {
    if padded_link_count > MAX_SINGLE_PHASE_LINKS { TICK_PHASE_COUNT } else { 1 }
}

/// Expires at its phase of each period since the clock's origin, so timers with the same phase
/// share their wake-ups. A late poll does not shift the phase.
#[derive(Clone, Copy, Default)]
pub(super) struct TickTimer {
    /// `None` until the first poll.
    pub next_tick_at: Option<MonotonicTime>,
    /// Below [`TICK_PHASE_COUNT`].
    pub phase: u32,
}

impl TickTimer {
    /// Consumes the ticks of `rate` that are due at `now`, and returns how many of them count.
    pub fn poll_ticks(&mut self, rate: LinkRate, now: MonotonicTime) -> usize {
        let (tick_ms, due_at) = (u64::from(rate.tick_ms), self.next_tick_at.unwrap_or(now));
        if now < due_at {
            return 0;
        }
        let tick = Duration::from_millis(tick_ms);
        let advance = tick * (TICK_PHASE_COUNT - self.phase) / TICK_PHASE_COUNT;
        let tick_index = (now.0 + advance).as_millis() as u64 / tick_ms;
        let next_time = Duration::from_millis((tick_index + 1) * tick_ms) - advance;
        self.next_tick_at = Some(MonotonicTime(next_time));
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

    #[test]
    fn phase_delays_every_tick_by_its_share() {
        let mut timer = TickTimer { next_tick_at: None, phase: 3 };
        let rate = LinkRate { tick_ms: 10, cells_per_frame: 1 };
        let times_us = [(); 3].map(|()| {
            assert_eq!(timer.poll_ticks(rate, timer.next_tick_at.unwrap_or_default()), 1);
            timer.next_tick_at.unwrap().0.as_micros()
        });
        assert_eq!(times_us, [7500, 17_500, 27_500]);
    }
}
