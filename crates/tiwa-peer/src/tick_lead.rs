//! How long before a tick the link loop starts to process input, and when it must stop.

use std::time::Duration;

use tiwa_protocol::time::MonotonicTime;

/// Covers a late wake-up.
const MIN_LEAD: Duration = Duration::from_millis(1);
/// Covers one cell or handshake that starts just before the input's deadline.
const DEADLINE_MARGIN: Duration = Duration::from_micros(300);
/// A loop that starts after its deadline processes input for up to this long, or late ticks would
/// starve its input.
const LATE_INPUT_DURATION: Duration = Duration::from_millis(20);
/// A longer duration comes from a pause of the process, which says nothing about the next tick.
const MAX_SAMPLE: Duration = Duration::from_millis(50);
/// A peak rises to at most twice its value plus this in one tick, since a single long sample usually
/// comes from preemption.
const MAX_PEAK_STEP: Duration = Duration::from_millis(1);
/// A leaf starts this much earlier, so that the reply to a read can join the next frame.
const MEMBER_DURATION: Duration = Duration::from_millis(2);
/// Each tick lowers a peak by one part in this many.
const DECAY_DIVISOR: u32 = 16;

/// The recent peak durations of a tick's work. Input that arrives within the lead waits for the next
/// tick, so the lead is as short as they allow. Once it reaches a tick, the loop wakes only to send.
#[derive(Default)]
pub struct TickLead {
    input_peak: Duration,
    preparation_peak: Duration,
}

impl TickLead {
    pub fn get_start_time(&self, tick_at: MonotonicTime) -> MonotonicTime {
        let lead = MIN_LEAD + (self.input_peak + self.preparation_peak) * 3 / 2;
        MonotonicTime(tick_at.0.saturating_sub(lead))
    }

    /// Returns the start time of a leaf, which collects its replies at [`Self::get_start_time`].
    pub fn get_request_time(&self, tick_at: MonotonicTime) -> MonotonicTime {
        MonotonicTime(self.get_start_time(tick_at).0.saturating_sub(MEMBER_DURATION))
    }

    pub fn get_input_deadline(&self, tick_at: MonotonicTime, now: MonotonicTime) -> MonotonicTime {
        let deadline =
            MonotonicTime(tick_at.0.saturating_sub(DEADLINE_MARGIN + self.preparation_peak));
        if now < deadline { deadline } else { now + LATE_INPUT_DURATION }
    }

    /// `has_backlog` means that the input reached its deadline, so it needs more than it took.
    pub fn record_tick(&mut self, input: Duration, preparation: Duration, has_backlog: bool) {
        let limit_step = |sample: Duration, peak: Duration| if tiwa_protocol::link::has_switch('p') { sample.min(2 * peak + MAX_PEAK_STEP) } else { sample };
        let preparation = limit_step(preparation, self.preparation_peak);
        let input = match has_backlog {
            true => 2 * input.max(self.input_peak),
            false => limit_step(input, self.input_peak),
        };
        for (peak, sample) in
            [(&mut self.input_peak, input), (&mut self.preparation_peak, preparation)]
        {
            *peak = (*peak - *peak / DECAY_DIVISOR).max(sample.min(MAX_SAMPLE));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(time_us: u64) -> MonotonicTime {
        MonotonicTime(Duration::from_micros(time_us))
    }

    #[test]
    fn lead_follows_the_work_and_input_ends_before_the_tick_unless_it_starts_late() {
        let (mut lead, tick_at) = (TickLead::default(), create_time(100_000));
        lead.record_tick(Duration::from_millis(1), Duration::from_millis(1), true);
        assert_eq!(lead.get_start_time(tick_at), create_time(94_500));
        assert_eq!(lead.get_input_deadline(tick_at, create_time(95_000)), create_time(98_700));
        assert_eq!(lead.get_input_deadline(tick_at, create_time(99_000)), create_time(119_000));
        (0..200).for_each(|_| lead.record_tick(Duration::ZERO, Duration::ZERO, false));
        assert!(lead.get_start_time(tick_at) > create_time(98_990));
        lead.record_tick(Duration::from_millis(30), Duration::from_millis(30), false);
        assert!(lead.get_start_time(tick_at) > create_time(95_900));
    }
}
