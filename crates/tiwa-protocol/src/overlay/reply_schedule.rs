//! The times at which an entry relay returns replies to guards.
//!
//! Those links are not padded, and an observer knows when every frame of the padded links arrived. An
//! exact round trip would therefore tell the possible paths, and so the members, apart.

use std::{collections::VecDeque, time::Duration};

use crate::directory::LinkRate;

/// The first slot is this percentile of recent round trips, so nearly all replies take equally long.
const FIRST_SLOT_PERCENTILE: usize = 99;
/// It is at most [`MAX_TAIL_EXTENSION`] above this one, or one busy member would delay every reply.
const BASE_PERCENTILE: usize = 97;
const MAX_TAIL_EXTENSION: Duration = Duration::from_millis(40);
/// The first slot adds the distance from the early slot's percentile to the base one, within these bounds.
/// An entry relay has only 4 paths to a leaf, so a reply that misses the slot because of visible frame
/// times names its member. See `journal/relay-core-privacy.md` and `journal/send-gate.md`.
const FIRST_SLOT_MARGINS: [Duration; 2] = [Duration::from_millis(25), Duration::from_millis(55)];
/// Bounds the delay that slow or lying peers can impose on other circuits.
const MAX_FIRST_SLOT: Duration = Duration::from_millis(850);
/// Later slots are this fraction of the first one apart.
const SLOT_INTERVAL_DIVISOR: u32 = 3;
/// Those of a request or reply with more cells than this are [`LONG_SLOT_INTERVAL`] apart. Queues that no
/// observer sees decide its time, and a large record waits for its latest piece.
const MAX_SHORT_MESSAGE_CELLS: usize = 9;
const LONG_SLOT_INTERVAL: Duration = Duration::from_millis(30);
/// An early reply leaves at this percentile, by which 95% of reads have 7 of their 9 replies.
const EARLY_SLOT_PERCENTILE: usize = 90;
/// It is at most this multiple of the median, or one congested neighbour would delay every early reply.
const MAX_EARLY_SLOT_FACTOR: f64 = 1.35;
/// After an early reply, few clients wait for the first slot, so it is later by this fraction.
const EARLY_REPLY_EXTENSION_DIVISOR: u32 = 8;
const MAX_SAMPLE_COUNT: usize = 1024;
/// The early slot follows only this many, so that it recovers soon after a burst of delays.
const EARLY_SAMPLE_COUNT: usize = 256;
/// Fewer replace no existing slot.
const MIN_REPLACING_SAMPLE_COUNT: usize = 64;
const SAMPLES_PER_UPDATE: usize = 16;
/// Longer circuits wait in queues, which makes their round trips both longer and less telling.
const MAX_SAMPLED_CELLS: usize = 6;

/// What an observer of the guard's link sees of a circuit.
#[derive(Clone, Copy)]
pub struct CircuitShape {
    /// The length of the request.
    pub request_cell_count: usize,
    /// The length of the reply.
    pub reply_cell_count: usize,
    /// Whether the client asked for an early reply.
    pub has_early_reply: bool,
}

/// Rounds each circuit's round trip up to one of a few slots.
///
/// A write's reply waits for the member's disk, so shared slots would make every read wait as long.
/// The two differ in whether the reply is longer than the request, which an observer sees anyway.
#[derive(Clone, Default)]
pub struct ReplySchedule {
    long_replies: RoundTrips,
    short_replies: RoundTrips,
    /// Of circuits with an early reply and more than [`MAX_SAMPLED_CELLS`].
    queued_replies: RoundTrips,
    /// At the latest sample.
    cells_per_s: u32,
}

#[derive(Clone, Default)]
struct RoundTrips {
    /// Recent round trips, without the time to transmit their cells.
    samples: VecDeque<Duration>,
    first_slot: Duration,
    early_slot: Duration,
}

impl CircuitShape {
    fn count_cells(self) -> usize {
        self.request_cell_count + self.reply_cell_count
    }

    fn has_long_reply(self) -> bool {
        self.reply_cell_count > self.request_cell_count
    }
}

impl ReplySchedule {
    /// Returns the time from a request until its reply may leave. The reply was complete after
    /// `round_trip`.
    pub fn schedule_reply(
        &mut self,
        round_trip: Duration,
        shape: CircuitShape,
        link_rate: LinkRate,
    ) -> Duration {
        let transmission = link_rate.compute_transmission_time(shape.count_cells());
        let latency = round_trip.saturating_sub(transmission);
        // Samples from slower links would keep the slots late until nearly all were replaced.
        if std::mem::replace(&mut self.cells_per_s, link_rate.cells_per_s()) < self.cells_per_s {
            for round_trips in
                [&mut self.long_replies, &mut self.short_replies, &mut self.queued_replies]
            {
                round_trips.samples.clear();
            }
        }
        let mut first_slot = self.get_round_trips(shape).first_slot;
        match (shape.count_cells() <= MAX_SAMPLED_CELLS, shape.has_long_reply()) {
            (true, true) => self.long_replies.add_sample(latency),
            (true, false) => self.short_replies.add_sample(latency),
            (false, _) if shape.has_early_reply => self.queued_replies.add_sample(latency),
            (false, _) => {}
        }
        let mut interval = first_slot / SLOT_INTERVAL_DIVISOR;
        if shape.has_early_reply {
            first_slot =
                MAX_FIRST_SLOT.min(first_slot + first_slot / EARLY_REPLY_EXTENSION_DIVISOR);
        } else if shape.reply_cell_count.max(shape.request_cell_count) > MAX_SHORT_MESSAGE_CELLS {
            interval = interval.min(LONG_SLOT_INTERVAL);
        }
        if interval.is_zero() {
            return round_trip;
        }
        let slot_index =
            latency.saturating_sub(first_slot).as_nanos().div_ceil(interval.as_nanos());
        transmission + first_slot + interval * slot_index as u32
    }

    /// Returns the time from a request until its early reply, if there are slots yet.
    pub fn get_early_delay(&self, shape: CircuitShape, link_rate: LinkRate) -> Option<Duration> {
        let &RoundTrips { first_slot, mut early_slot, .. } = self.get_round_trips(shape);
        if shape.count_cells() > MAX_SAMPLED_CELLS {
            early_slot = early_slot.max(self.queued_replies.early_slot);
        }
        let transmission = link_rate.compute_transmission_time(shape.count_cells());
        (!first_slot.is_zero()).then_some(transmission + early_slot.min(first_slot))
    }

    fn get_round_trips(&self, shape: CircuitShape) -> &RoundTrips {
        let (own, other) = match shape.has_long_reply() {
            true => (&self.long_replies, &self.short_replies),
            false => (&self.short_replies, &self.long_replies),
        };
        if own.first_slot.is_zero() { other } else { own }
    }
}

impl RoundTrips {
    fn add_sample(&mut self, latency: Duration) {
        self.samples.push_back(latency);
        let sample_count = self.samples.len();
        if sample_count.is_multiple_of(SAMPLES_PER_UPDATE)
            && (self.first_slot.is_zero() || sample_count >= MIN_REPLACING_SAMPLE_COUNT)
        {
            self.samples.drain(..sample_count.saturating_sub(MAX_SAMPLE_COUNT));
            let mut samples = Vec::from_iter(self.samples.iter().rev().copied());
            let recent = &mut samples[..sample_count.min(EARLY_SAMPLE_COUNT)];
            let max_early_slot = find_percentile(recent, 50).mul_f64(MAX_EARLY_SLOT_FACTOR);
            self.early_slot = find_percentile(recent, EARLY_SLOT_PERCENTILE).min(max_early_slot);
            // No slot hides a circuit beyond the latest first slot, so those do not delay the others.
            if find_percentile(&mut samples, 50) <= MAX_FIRST_SLOT {
                samples.retain(|&sample| sample <= MAX_FIRST_SLOT);
            }
            let [tail, base, early] =
                [FIRST_SLOT_PERCENTILE, BASE_PERCENTILE, EARLY_SLOT_PERCENTILE]
                    .map(|percentile| find_percentile(&mut samples, percentile));
            let margin = (base - early).clamp(FIRST_SLOT_MARGINS[0], FIRST_SLOT_MARGINS[1]);
            let first_slot = tail.min(base + MAX_TAIL_EXTENSION) + margin;
            self.first_slot = first_slot.min(MAX_FIRST_SLOT);
        }
    }
}

fn find_percentile(samples: &mut [Duration], percentile: usize) -> Duration {
    *samples.select_nth_unstable(samples.len() * percentile / 100).1
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_shape((request_cell_count, reply_cell_count): (usize, usize)) -> CircuitShape {
        CircuitShape { request_cell_count, reply_cell_count, has_early_reply: false }
    }

    #[test]
    fn early_slot_is_the_90th_percentile_and_postpones_the_first_slot() {
        let (mut schedule, link_rate) = (ReplySchedule::default(), LinkRate::default());
        let shape = CircuitShape { has_early_reply: true, ..build_shape((0, 0)) };
        assert_eq!(schedule.get_early_delay(shape, link_rate), None);
        for index in 0..1000 {
            let round_trip = Duration::from_millis(if index % 20 == 19 { 375 } else { 340 });
            schedule.schedule_reply(round_trip, shape, link_rate);
        }
        assert_eq!(schedule.get_early_delay(shape, link_rate), Some(Duration::from_millis(340)));
        let slots = [build_shape((0, 0)), shape]
            .map(|shape| schedule.schedule_reply(Duration::ZERO, shape, link_rate).as_millis());
        assert_eq!(slots, [410, 461]);
    }

    #[test]
    fn two_percent_of_late_replies_raise_the_first_slot_by_at_most_40_ms() {
        for (late_ms, expected_ms) in [(420, 445), (800, 465)] {
            let mut schedule = ReplySchedule::default();
            let mut schedule_ms = |round_trip_ms| {
                schedule
                    .schedule_reply(
                        Duration::from_millis(round_trip_ms),
                        build_shape((0, 0)),
                        LinkRate::default(),
                    )
                    .as_millis()
            };
            (0..2000)
                .for_each(|index| _ = schedule_ms(if index % 50 == 0 { late_ms } else { 400 }));
            assert_eq!(schedule_ms(400), expected_ms);
        }
    }

    /// `get_round_trip_ms` takes a rank from 0 to 99.
    fn train_schedule(get_round_trip_ms: impl Fn(u64) -> u64) -> ReplySchedule {
        let mut schedule = ReplySchedule::default();
        for index in 0..2000 {
            let round_trip = Duration::from_millis(get_round_trip_ms(index * 37 % 100));
            schedule.schedule_reply(round_trip, build_shape((0, 0)), LinkRate::default());
        }
        schedule
    }

    fn compute_first_slot_ms(get_round_trip_ms: impl Fn(u64) -> u64) -> u128 {
        let mut schedule = train_schedule(get_round_trip_ms);
        schedule
            .schedule_reply(Duration::ZERO, build_shape((0, 0)), LinkRate::default())
            .as_millis()
    }

    #[test]
    fn slow_relay_raises_the_first_slot_little_but_unequal_delays_are_covered() {
        assert_eq!(compute_first_slot_ms(|rank| if rank < 85 { 400 } else { 1400 }), 425);
        assert!(compute_first_slot_ms(|rank| 300 + 4 * rank) >= 300 + 4 * 99);
        assert_eq!(compute_first_slot_ms(|rank| if rank < 85 { 400 } else { 800 }), 825);
    }

    #[test]
    fn margin_of_the_first_slot_grows_with_the_tail_up_to_55_ms() {
        for (late_ms, expected_ms) in [(410, 435), (440, 480), (600, 655)] {
            assert_eq!(
                compute_first_slot_ms(|rank| if rank < 95 { 400 } else { late_ms }),
                expected_ms
            );
        }
    }

    #[test]
    fn late_circuits_raise_the_early_slot_by_at_most_35_percent() {
        for (late_percent, late_ms, expected_ms) in [(8, 1400, 400), (8, 800, 400), (16, 800, 540)]
        {
            let schedule = train_schedule(|rank| if rank < late_percent { late_ms } else { 400 });
            let delay = schedule.get_early_delay(build_shape((0, 0)), LinkRate::default());
            assert_eq!(delay, Some(Duration::from_millis(expected_ms)));
        }
    }

    #[test]
    fn slots_follow_a_rise_of_the_link_rate_within_64_samples() {
        let mut schedule = ReplySchedule::default();
        for (tick_ms, round_trip_ms, sample_count) in [(100, 700, 2000), (10, 300, 64)] {
            let link_rate = LinkRate { tick_ms, cells_per_frame: 2 };
            let round_trip = Duration::from_millis(round_trip_ms);
            for _ in 0..sample_count {
                schedule.schedule_reply(round_trip, build_shape((0, 0)), link_rate);
            }
            assert_eq!(schedule.get_early_delay(build_shape((0, 0)), link_rate), Some(round_trip));
        }
    }

    #[test]
    fn slow_writes_delay_reads_only_until_reads_have_their_own_samples() {
        let (mut schedule, link_rate) = (ReplySchedule::default(), LinkRate::default());
        let mut schedule_ms = |latency_ms, cell_counts: (usize, usize)| {
            let transmission = link_rate.compute_transmission_time(cell_counts.0 + cell_counts.1);
            let round_trip = Duration::from_millis(latency_ms) + transmission;
            (schedule.schedule_reply(round_trip, build_shape(cell_counts), link_rate)
                - transmission)
                .as_millis()
        };
        (0..SAMPLES_PER_UPDATE).for_each(|_| _ = schedule_ms(675, (1, 1)));
        assert_eq!(schedule_ms(10, (1, 14)), 700);
        (0..SAMPLES_PER_UPDATE).for_each(|_| _ = schedule_ms(275, (1, 2)));
        assert_eq!([(1, 14), (1, 1), (14, 1)].map(|it| schedule_ms(10, it)), [300, 700, 700]);
    }

    #[test]
    fn slots_follow_recent_round_trips_and_hide_their_differences() {
        let mut schedule = ReplySchedule::default();
        // Two cells take 40 ms at the default rate.
        let mut schedule_ms = |round_trip_ms| {
            let round_trip = Duration::from_millis(round_trip_ms);
            schedule
                .schedule_reply(round_trip, build_shape((1, 1)), LinkRate::default())
                .as_millis()
        };
        for (usual_ms, expected) in
            [(615, [640, 640, 840]), (5000, [890, 890, 890]), (315, [340, 640, 740])]
        {
            (0..2 * MAX_SAMPLE_COUNT).for_each(|_| _ = schedule_ms(usual_ms));
            assert_eq!([10, 600, 650].map(&mut schedule_ms), expected);
        }
    }
}
