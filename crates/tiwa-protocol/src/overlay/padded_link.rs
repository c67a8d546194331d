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

/// Expires at each multiple of a period since the clock's origin, so timers whose periods divide
/// each other share their wake-ups. A late poll does not shift the phase, and skips missed ticks.
#[derive(Clone, Copy, Default)]
pub(super) struct TickTimer {
    pub next_tick_at: MonotonicTime,
}

impl TickTimer {
    /// Returns whether a tick of `rate` is due at `now`, and consumes it.
    pub fn poll_tick(&mut self, rate: LinkRate, now: MonotonicTime) -> bool {
        let is_due = now >= self.next_tick_at;
        if is_due {
            let tick_ms = u64::from(rate.tick_ms);
            let tick_index = now.0.as_millis() as u64 / tick_ms;
            self.next_tick_at = MonotonicTime(Duration::from_millis((tick_index + 1) * tick_ms));
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_poll_keeps_the_phase_and_skips_missed_ticks() {
        let (mut timer, rate) =
            (TickTimer::default(), LinkRate { tick_ms: 10, cells_per_frame: 1 });
        let poll_at =
            |time_ms| timer.poll_tick(rate, MonotonicTime(Duration::from_millis(time_ms)));
        let expected = [true, false, true, true, true, false, true];
        assert_eq!([3, 9, 14, 20, 75, 79, 80].map(poll_at), expected);
    }
}
