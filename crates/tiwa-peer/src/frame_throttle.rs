//! Lowers the rate of a padded link whose path cannot carry it.
//!
//! The only inputs are the loss and the delay of packets, dummies included, so the rate shows no real traffic. Whole
//! frames are skipped, because a shorter frame can need as many packets. See
//! `journal/links-under-congestion.md`.

use std::time::Duration;

use tiwa_transport::PacketCounts;

/// Only loss above this counts. Random loss of 5% must not lower the rate.
const MAX_LOSS_PERCENT: u64 = 10;
/// Below its full rate, a link tolerates only this plus twice the path's own loss. Its queue then
/// drains, and does not settle at [`MAX_LOSS_PERCENT`].
const THROTTLED_LOSS_PERCENT: u64 = 2;
/// The path's own loss covers about this many packets.
const BASELINE_PACKETS: u64 = 2048;
/// The rate falls once the loss exceeds its tolerance by this many packets, which chance does not cause.
const MIN_EXCESS_PACKETS: u64 = 12;
/// This many samples must also have exceeded it, which one burst does not cause.
const MIN_LOSSY_SAMPLE_COUNT: u32 = 3;
/// The new rate is this share of what the path delivered, so that its queue drains.
const DECREASE_PERCENT: u64 = 85;
/// A link that still loses too much at this share of its frames is closed by its receiver.
const MIN_RATE_PERCENT: u64 = 25;
/// Each sample without excess loss adds one percentage point, and one more for each this many before it.
const ACCELERATION_SAMPLE_COUNT: u64 = 16;
/// A round trip this far above the path's own shows a queue that may hold seconds before it drops.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(300);
/// While such a queue does not shrink, each sample lowers the rate to this share of it.
const QUEUE_DECREASE_PERCENT: u64 = 85;
/// Delay lowers the rate no further, since its cause may be other traffic or a busy CPU.
const MIN_QUEUE_RATE_PERCENT: u64 = 35;
/// The path's own round trip rises by this in each sample, so it follows a change of route.
const ROUND_TRIP_DRIFT: Duration = Duration::from_millis(1);

/// The share of its frames that one direction of a link sends.
pub struct FrameThrottle {
    rate_percent: u64,
    /// A frame costs 100. It starts at random, so that the links of a peer skip different ticks.
    credit: u64,
    episode: LossEpisode,
    /// The samples whose loss the link's rate did not cause.
    baseline: PacketCounts,
    /// The increases since the last decrease.
    increase_count: u64,
    /// The path's own round trip, and the latest.
    round_trips: Option<[Duration; 2]>,
    /// The consecutive samples with a long queue.
    queued_sample_count: u32,
}

/// The samples since the excess loss was last zero.
#[derive(Default)]
struct LossEpisode {
    /// In hundredths of a packet. It is bounded, so that a burst is soon forgotten.
    excess: u64,
    lossy_sample_count: u32,
    counts: PacketCounts,
}

impl Default for FrameThrottle {
    fn default() -> Self {
        let credit = rand::random_range(0..100);
        Self {
            rate_percent: 100,
            credit,
            episode: LossEpisode::default(),
            baseline: PacketCounts::default(),
            increase_count: 0,
            round_trips: None,
            queued_sample_count: 0,
        }
    }
}

impl FrameThrottle {
    /// Whether the link sends its next frame.
    pub fn can_send_frame(&self) -> bool {
        self.credit + self.rate_percent >= 100
    }

    /// Counts a frame that is due, and returns whether the link sends it.
    pub fn poll_frame(&mut self) -> bool {
        let is_sent = self.can_send_frame();
        self.credit = (self.credit + self.rate_percent) % 100;
        is_sent
    }

    /// Adapts the rate to the smoothed `round_trip`. It precedes each [`Self::record_sample`].
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        let [base, previous] = self.round_trips.unwrap_or([round_trip; 2]);
        self.round_trips = Some([round_trip.min(base + ROUND_TRIP_DRIFT), round_trip]);
        let has_queue = round_trip > base + MAX_QUEUE_DELAY;
        self.queued_sample_count = if has_queue { self.queued_sample_count + 1 } else { 0 };
        if self.queued_sample_count >= MIN_LOSSY_SAMPLE_COUNT && round_trip >= previous {
            let min_percent = MIN_QUEUE_RATE_PERCENT.min(self.rate_percent);
            self.rate_percent = (self.rate_percent * QUEUE_DECREASE_PERCENT / 100).max(min_percent);
            self.increase_count = 0;
        }
    }

    fn compute_tolerated_percent(&self) -> u64 {
        let PacketCounts { sent_count, lost_count } = self.baseline;
        match self.rate_percent {
            100 => MAX_LOSS_PERCENT,
            _ => {
                MAX_LOSS_PERCENT.min(THROTTLED_LOSS_PERCENT + 200 * lost_count / sent_count.max(1))
            }
        }
    }

    /// Adapts the rate to the packets of the last few round trips.
    pub fn record_sample(&mut self, sample: PacketCounts) {
        let tolerated_percent = self.compute_tolerated_percent();
        let LossEpisode { excess, lossy_sample_count, counts } = &mut self.episode;
        let (loss, tolerance) = (100 * sample.lost_count, tolerated_percent * sample.sent_count);
        *excess = (*excess + loss).saturating_sub(tolerance).min(200 * MIN_EXCESS_PACKETS);
        *lossy_sample_count += u32::from(loss > tolerance);
        *counts += sample;
        if self.rate_percent == MIN_RATE_PERCENT || (self.rate_percent == 100 && *excess == 0) {
            self.baseline += if *excess == 0 { *counts } else { sample };
            if self.baseline.sent_count > BASELINE_PACKETS {
                self.baseline.sent_count /= 2;
                self.baseline.lost_count /= 2;
            }
        }
        if *excess == 0 {
            self.episode = LossEpisode::default();
            if self.queued_sample_count == 0 {
                let increase = 1 + self.increase_count / ACCELERATION_SAMPLE_COUNT;
                self.rate_percent = (self.rate_percent + increase).min(100);
                self.increase_count += 1;
            }
        } else if *excess >= 100 * MIN_EXCESS_PACKETS
            && *lossy_sample_count >= MIN_LOSSY_SAMPLE_COUNT
        {
            let delivered_count = counts.sent_count.saturating_sub(counts.lost_count);
            let factor_percent = DECREASE_PERCENT * delivered_count / counts.sent_count.max(1);
            self.rate_percent = (self.rate_percent * factor_percent / 100).max(MIN_RATE_PERCENT);
            (self.episode, self.increase_count) = Default::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Runs 40 ticks, and returns the sample that `count_lost` yields for their packets.
    fn run_sample(
        throttle: &mut FrameThrottle,
        packets_per_frame: u64,
        count_lost: impl FnOnce(u64) -> u64,
    ) -> PacketCounts {
        let mut sent_count = 0;
        for _ in 0..40 {
            sent_count += packets_per_frame * u64::from(throttle.poll_frame());
        }
        let sample = PacketCounts { sent_count, lost_count: count_lost(sent_count) };
        throttle.record_sample(sample);
        sample
    }

    #[test]
    fn random_loss_of_5_percent_and_single_bursts_keep_the_rate() {
        let (mut throttle, rng) = (FrameThrottle::default(), &mut StdRng::seed_from_u64(1));
        for packets_per_frame in [1, 2, 8] {
            for _ in 0..5000 {
                let count_lost =
                    |count| (0..count).filter(|_| rng.random_bool(0.05)).count() as u64;
                run_sample(&mut throttle, packets_per_frame, count_lost);
                assert_eq!(throttle.rate_percent, 100);
            }
        }
        for lost_count in [0, 200, 200, 0] {
            run_sample(&mut throttle, 8, |_| lost_count);
            assert_eq!(throttle.rate_percent, 100);
        }
    }

    #[test]
    fn rate_returns_although_random_loss_begins_during_a_limit() {
        let (mut throttle, rng) = (FrameThrottle::default(), &mut StdRng::seed_from_u64(1));
        (0..10).for_each(|_| _ = run_sample(&mut throttle, 8, |count| count.saturating_sub(160)));
        for _ in 0..300 {
            let count_lost = |count| (0..count).filter(|_| rng.random_bool(0.05)).count() as u64;
            run_sample(&mut throttle, 8, count_lost);
        }
        assert_eq!(throttle.rate_percent, 100);
    }

    #[test]
    fn queue_without_loss_stays_short_and_a_pause_or_a_longer_route_keeps_the_rate() {
        let run_delayed_sample = |throttle: &mut FrameThrottle, round_trip_ms| {
            throttle.record_round_trip(Duration::from_millis(round_trip_ms));
            run_sample(throttle, 1, |_| 0).sent_count
        };
        // The path sends 28 of the 40 packets of a sample, and drops none.
        let (mut throttle, mut queued_count, mut sent_count) = (FrameThrottle::default(), 0, 0);
        for _ in 0..300 {
            let count = run_delayed_sample(&mut throttle, 100 + queued_count * 400 / 28);
            (queued_count, sent_count) =
                ((queued_count + count).saturating_sub(28), sent_count + count);
            assert!(queued_count < 3 * 28, "{queued_count}");
        }
        assert!(sent_count > 300 * 28 * 85 / 100, "{sent_count}");

        let mut throttle = FrameThrottle::default();
        for round_trip_ms in [100, 900, 900, 700, 500, 100] {
            assert_eq!(run_delayed_sample(&mut throttle, round_trip_ms), 40);
        }
        (0..200).for_each(|_| _ = run_delayed_sample(&mut throttle, 500));
        assert_eq!(throttle.rate_percent, 100);
    }

    #[test]
    fn rate_follows_a_limit_and_returns_after_it() {
        let mut throttle = FrameThrottle::default();
        let samples: Vec<_> = (0..300)
            .map(|_| run_sample(&mut throttle, 8, |count| count.saturating_sub(160)))
            .collect();
        let sent_count: u64 = samples[3..].iter().map(|it| it.sent_count).sum();
        let lost_count: u64 = samples[3..].iter().map(|it| it.lost_count).sum();
        assert!(100 * lost_count < 6 * sent_count, "{lost_count} of {sent_count}");
        assert!(sent_count - lost_count > 297 * 160 * 9 / 10, "{sent_count} - {lost_count}");
        (0..40).for_each(|_| _ = run_sample(&mut throttle, 8, |_| 0));
        assert_eq!(throttle.rate_percent, 100);
    }
}
