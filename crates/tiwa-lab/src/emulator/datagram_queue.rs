//! One direction of an emulated UDP flow, without I/O or a clock.

use std::{collections::VecDeque, time::Duration};

use rand::{RngExt, SeedableRng, rngs::SmallRng};

use crate::workload::NetworkConditions;

/// UDP payload of a 1,500-byte packet.
const MAX_DATAGRAM_BYTES: usize = 1472;
/// A rate-limited flow drops the datagrams that would wait longer than this.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);

/// About how long a link takes to resend a lost datagram.
pub const RETRANSMISSION_ROUND_TRIPS: f64 = 1.25;

/// Drops datagrams at random, and holds the others until they arrive, in order.
pub struct DatagramQueue {
    conditions: NetworkConditions,
    rng: SmallRng,
    batches: VecDeque<(Duration, Batch)>,
    /// When the last datagram leaves the sender.
    last_send_time: Duration,
}

/// The datagrams of one system call.
pub struct Batch {
    /// The payloads, concatenated.
    pub bytes: Vec<u8>,
    /// The length of each. The last may be shorter.
    pub datagram_bytes: usize,
}

impl DatagramQueue {
    /// Creates an empty queue.
    pub fn new(conditions: NetworkConditions, seed: u64) -> Self {
        Self {
            conditions,
            rng: SmallRng::seed_from_u64(seed),
            batches: VecDeque::new(),
            last_send_time: Duration::ZERO,
        }
    }

    /// Replaces the delay and the loss, for the datagrams that are sent from now on.
    pub fn set_conditions(&mut self, conditions: NetworkConditions) {
        self.conditions = conditions;
    }

    /// Queues the datagrams of `batch` that are not lost, and returns when the receiver can have all
    /// of its content.
    pub fn push_batch(
        &mut self,
        mut batch: Batch,
        bits_per_s: Option<u64>,
        now: Duration,
    ) -> Duration {
        self.last_send_time = self.last_send_time.max(now);
        let (sent_bytes, mut kept_bytes) = (batch.bytes.len(), 0);
        for start in (0..sent_bytes).step_by(batch.datagram_bytes.max(1)) {
            let length = batch.datagram_bytes.min(sent_bytes - start);
            let is_lost = length > MAX_DATAGRAM_BYTES
                || self.rng.random_bool(self.conditions.loss_percent / 100.0);
            if !is_lost && self.last_send_time <= now + MAX_QUEUE_DELAY {
                let duration_ns = bits_per_s.map_or(0, |rate| length as u64 * 8_000_000_000 / rate);
                self.last_send_time += Duration::from_nanos(duration_ns);
                if kept_bytes < start {
                    batch.bytes.copy_within(start..start + length, kept_bytes);
                }
                kept_bytes += length;
            }
        }
        batch.bytes.truncate(kept_bytes);
        let round_trip_ms =
            self.conditions.round_trip_ms + self.conditions.jitter_ms * self.rng.random::<f64>();
        let arrival_time = self.last_send_time + Duration::from_secs_f64(round_trip_ms / 2000.0);
        let round_trip_count =
            if kept_bytes < sent_bytes { RETRANSMISSION_ROUND_TRIPS } else { 0.0 };
        let arrival_time =
            self.batches.back().map_or(arrival_time, |(previous, _)| arrival_time.max(*previous));
        self.batches.extend((kept_bytes > 0).then_some((arrival_time, batch)));
        arrival_time + Duration::from_secs_f64(round_trip_count * round_trip_ms / 1000.0)
    }

    /// Removes the next batch, if it has arrived.
    pub fn pop_batch(&mut self, now: Duration) -> Option<Batch> {
        Some(self.batches.pop_front_if(|(arrival_time, _)| *arrival_time <= now)?.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_are_delayed_dropped_and_limited_to_the_rate() {
        let conditions =
            NetworkConditions { round_trip_ms: 80.0, jitter_ms: 20.0, loss_percent: 5.0 };
        for (bits_per_s, expected_bytes) in
            [(None, 9_400_000..9_600_000), (Some(800_000), 1_000_000..1_030_000)]
        {
            let mut queue = DatagramQueue::new(conditions, 1);
            for tick_index in 0..1000 {
                let batch = Batch { bytes: vec![0; 10_000], datagram_bytes: 1000 };
                queue.push_batch(batch, bits_per_s, Duration::from_millis(10 * tick_index));
            }
            assert!(queue.pop_batch(Duration::from_millis(39)).is_none());
            let batches = std::iter::from_fn(|| queue.pop_batch(Duration::from_millis(10_250)));
            let byte_count: usize = batches.map(|batch| batch.bytes.len()).sum();
            assert!(expected_bytes.contains(&byte_count), "{byte_count}");
        }
    }
}
