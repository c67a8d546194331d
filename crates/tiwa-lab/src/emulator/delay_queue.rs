//! One direction of an emulated TCP connection, without I/O or a clock.

use std::{collections::VecDeque, time::Duration};

use bytes::{Buf, Bytes};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use crate::workload::NetworkConditions;

/// TCP payload of a 1,500-byte packet with timestamps.
pub const SEGMENT_BYTES: usize = 1448;
/// Linux's default limit on a send buffer. A full queue stops reading from the sender.
pub const MAX_QUEUED_BYTES: usize = 4 << 20;

/// A rate-limited link delivers at most this much at one time.
const MAX_BURST_BYTES: usize = 12 * SEGMENT_BYTES;
/// Linux's minimum for the variance term of the retransmission timeout.
const MIN_TIMEOUT_MARGIN: Duration = Duration::from_millis(200);
const SYN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RETRANSMISSION_COUNT: u32 = 8;

/// Holds sent bytes until they arrive, in order. Times count from any fixed origin.
pub struct DelayQueue {
    conditions: NetworkConditions,
    bits_per_s: Option<u64>,
    rng: SmallRng,
    chunks: VecDeque<Chunk>,
    queued_bytes: usize,
    /// When the last segment leaves the sender.
    last_send_time: Duration,
    /// When the last segment is retransmitted, if it was lost and nothing follows it.
    tail_retransmission_time: Option<Duration>,
}

struct Chunk {
    bytes: Bytes,
    arrival_time: Duration,
}

impl DelayQueue {
    /// Creates an empty queue. `bits_per_s` is `None` for an unlimited rate.
    pub fn new(conditions: NetworkConditions, bits_per_s: Option<u64>, seed: u64) -> Self {
        Self {
            conditions,
            bits_per_s,
            rng: SmallRng::seed_from_u64(seed),
            chunks: VecDeque::new(),
            queued_bytes: 0,
            last_send_time: Duration::ZERO,
            tail_retransmission_time: None,
        }
    }

    /// Replaces the delay and the loss, for the bytes that are sent from now on.
    pub fn set_conditions(&mut self, conditions: NetworkConditions) {
        self.conditions = conditions;
    }

    /// Replaces the rate, for the bytes that are sent from now on.
    pub fn set_rate(&mut self, bits_per_s: Option<u64>) {
        self.bits_per_s = bits_per_s;
    }

    /// Draws the time that a SYN or a SYN-ACK takes in this direction.
    pub fn draw_handshake_delay(&mut self) -> Duration {
        self.draw_one_way_delay() + self.draw_backoff_delay(SYN_TIMEOUT)
    }

    /// Whether the queue holds less than [`MAX_QUEUED_BYTES`].
    pub fn has_capacity(&self) -> bool {
        self.queued_bytes < MAX_QUEUED_BYTES
    }

    /// Queues `bytes`, sent at `now`. Empty `bytes` are one segment, and stand for a FIN.
    pub fn push_bytes(&mut self, mut bytes: Bytes, now: Duration) {
        self.queued_bytes += bytes.len();
        self.last_send_time = self.last_send_time.max(now);
        // The acknowledgement of a later segment, plus RACK's reordering window.
        let round_trip = self.get_round_trip();
        let detection_delay = round_trip * 5 / 4;
        let timeout = round_trip + round_trip.max(MIN_TIMEOUT_MARGIN);
        if let Some(retransmission_time) = self.tail_retransmission_time.take()
            && let Some(tail) = self.chunks.back_mut()
        {
            tail.arrival_time -=
                retransmission_time.saturating_sub(self.last_send_time + detection_delay);
        }
        let one_way_delay = self.draw_one_way_delay();
        let mut is_lost = self.draw_loss();
        loop {
            // A chunk is one lost segment, or a run of segments that are not lost.
            let (mut chunk_bytes, is_chunk_lost) = (0, is_lost);
            loop {
                chunk_bytes = bytes.len().min(chunk_bytes + SEGMENT_BYTES);
                is_lost = self.draw_loss();
                let is_full = self.bits_per_s.is_some() && chunk_bytes >= MAX_BURST_BYTES;
                if is_chunk_lost || is_lost || is_full || chunk_bytes == bytes.len() {
                    break;
                }
            }
            if let Some(bits_per_s) = self.bits_per_s {
                self.last_send_time +=
                    Duration::from_nanos(chunk_bytes as u64 * 8_000_000_000 / bits_per_s);
            }
            let is_tail = chunk_bytes == bytes.len();
            let mut arrival_time = self.last_send_time + one_way_delay;
            if is_chunk_lost {
                arrival_time += if is_tail { timeout } else { detection_delay };
                arrival_time += self.draw_backoff_delay(timeout);
                self.tail_retransmission_time = is_tail.then_some(self.last_send_time + timeout);
            }
            self.chunks.push_back(Chunk { bytes: bytes.split_to(chunk_bytes), arrival_time });
            if is_tail {
                return;
            }
        }
    }

    /// Like [`Self::push_bytes`], but `bytes` arrive as soon as all earlier ones have.
    pub fn push_undelayed_bytes(&mut self, bytes: Bytes, now: Duration) {
        self.queued_bytes += bytes.len();
        self.tail_retransmission_time = None;
        self.chunks.push_back(Chunk { bytes, arrival_time: now });
    }

    /// Returns the next bytes of the stream and their arrival time, which may be in the past.
    pub fn peek_bytes(&self) -> Option<(&[u8], Duration)> {
        self.chunks.front().map(|chunk| (&chunk.bytes[..], chunk.arrival_time))
    }

    /// Removes the first `byte_count` of the bytes that [`Self::peek_bytes`] returned.
    pub fn consume_bytes(&mut self, byte_count: usize) {
        self.queued_bytes -= byte_count;
        self.chunks.pop_front_if(|chunk| {
            chunk.bytes.advance(byte_count);
            chunk.bytes.is_empty()
        });
    }

    fn get_round_trip(&self) -> Duration {
        Duration::from_secs_f64(self.conditions.round_trip_ms / 1000.0)
    }

    fn draw_loss(&mut self) -> bool {
        self.rng.random_bool(self.conditions.loss_percent / 100.0)
    }

    fn draw_one_way_delay(&mut self) -> Duration {
        let max_jitter = Duration::from_secs_f64(self.conditions.jitter_ms / 1000.0) / 2;
        self.get_round_trip() / 2 + max_jitter.mul_f64(self.rng.random())
    }

    /// Draws the time until a transmission succeeds. `timeout` doubles after each loss.
    fn draw_backoff_delay(&mut self, timeout: Duration) -> Duration {
        let loss_count = (0..MAX_RETRANSMISSION_COUNT).take_while(|_| self.draw_loss()).count();
        timeout * ((1 << loss_count) - 1)
    }
}
