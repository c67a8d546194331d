//! A model of TLS connections between machines whose packets wait in one queue each.

use std::{collections::BTreeMap, time::Duration};

use crate::time::MonotonicTime;

/// Half of the reference round trip, with its mean jitter.
const PROPAGATION_DELAY: Duration = Duration::from_millis(45);
/// What the overlay leaves of a machine's 30,000 packets a second, sent and received.
const SPARE_PACKETS_PER_S: u32 = 5000;
/// A longer queue drops packets.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(8);
const SEGMENT_BYTES: usize = 8900;
/// The bytes of one round trip. BBR keeps about 4 segments in flight behind another flow's queue.
const WINDOW_BYTES: usize = 40_000;
const HANDSHAKE_PACKET_COUNT: u32 = 14;
// The driver's limits on a direct link.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_QUEUED_BYTES: usize = 4 << 20;
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(4);
const IDLE_TIMEOUTS: [Duration; 2] = [Duration::from_secs(135), Duration::from_secs(22)];
const MAX_IDLE_CONNECTIONS: usize = 200;

#[derive(Clone, Default)]
pub struct Machine {
    /// The delay that the overlay's packets cause.
    pub load_delay: Duration,
    /// The machine runs no process and forwards no packet until then.
    pub stalled_until: MonotonicTime,
    /// Whether some of its overlay links are closed for heavy loss.
    pub is_lossy: bool,
    pub is_cut_off: bool,
    /// When the queue has sent the directory's packets.
    drained_at: MonotonicTime,
}

#[derive(Default)]
struct Connection {
    /// Until then, an attempt to connect is failing.
    failing_until: Option<MonotonicTime>,
    used_at: MonotonicTime,
    /// For each direction, when the window is free and when the last message arrives.
    directions: [[MonotonicTime; 2]; 2],
}

#[derive(Default)]
pub struct Transport {
    pub machines: Vec<Machine>,
    /// By the lower and the higher peer index.
    connections: BTreeMap<(usize, usize), Connection>,
    /// By peer index, at the last [`Self::close_idle_connections`].
    pub connection_counts: BTreeMap<usize, usize>,
    pub packet_count: u64,
    pub byte_count: u64,
    pub handshake_count: u64,
}

impl Transport {
    pub fn new(machine_count: usize) -> Self {
        Self { machines: vec![Machine::default(); machine_count], ..Self::default() }
    }

    pub fn get_machine(&self, peer_index: usize) -> &Machine {
        &self.machines[peer_index % self.machines.len()]
    }

    /// Returns how long a packet of `peer_index` waits on its machine.
    pub fn get_queue_delay(&self, peer_index: usize, now: MonotonicTime) -> Duration {
        let machine = self.get_machine(peer_index);
        machine.load_delay + machine.drained_at.max(machine.stalled_until).duration_since(now)
    }

    /// Returns when a message arrives, unless it is lost.
    pub fn send_message(
        &mut self,
        [sender, receiver]: [usize; 2],
        byte_count: usize,
        is_receiver_running: bool,
        now: MonotonicTime,
    ) -> Option<MonotonicTime> {
        let queue_delays = [sender, receiver].map(|index| self.get_queue_delay(index, now));
        let delay = PROPAGATION_DELAY + queue_delays[0] + queue_delays[1];
        let is_reachable = is_receiver_running
            && self.get_machine(sender).is_cut_off == self.get_machine(receiver).is_cut_off
            && queue_delays.iter().all(|&delay| delay < MAX_QUEUE_DELAY);
        let key = (sender.min(receiver), sender.max(receiver));
        let mut connection = match self.connections.remove(&key) {
            Some(connection) if connection.failing_until.is_none_or(|time| now < time) => {
                connection
            }
            _ => {
                self.handshake_count += 1;
                self.charge_packets(
                    key,
                    if is_reachable { HANDSHAKE_PACKET_COUNT } else { 3 },
                    now,
                );
                let failing_until = (2 * delay > CONNECT_TIMEOUT).then_some(now + CONNECT_TIMEOUT);
                Connection { failing_until, used_at: now, directions: [[now + 4 * delay; 2]; 2] }
            }
        };
        if !is_reachable {
            connection.failing_until.get_or_insert(now + CONNECT_TIMEOUT);
        }
        let [free_at, arrival] = &mut connection.directions[usize::from(sender < receiver)];
        let transmit = |byte_count| 2 * delay.mul_f64(byte_count as f64 / WINDOW_BYTES as f64);
        if free_at.duration_since(now) > transmit(MAX_QUEUED_BYTES) {
            return None;
        }
        let result = connection.failing_until.is_none().then(|| {
            let sent_at = now.max(*free_at);
            *free_at = sent_at + transmit(byte_count);
            let last_window_at = sent_at + transmit(byte_count - byte_count % WINDOW_BYTES);
            *arrival = (last_window_at + delay).max(*arrival);
            connection.used_at = *arrival;
            self.byte_count += byte_count as u64;
            // One acknowledgement follows every two segments.
            let segment_count = byte_count.div_ceil(SEGMENT_BYTES) as u32;
            self.charge_packets(key, segment_count + segment_count.div_ceil(2), now);
            *arrival
        });
        self.connections.insert(key, connection);
        result
    }

    /// Must be called ten times a second. Also sends the heartbeats of that time.
    pub fn close_idle_connections(&mut self, step_index: usize, now: MonotonicTime) {
        // Each connection is visited once in a heartbeat's interval.
        let step_count = HEARTBEAT_INTERVAL.as_millis() as usize / 100;
        let is_due = |key: &(usize, usize)| (key.0 + key.1) % step_count == step_index % step_count;
        let mut idle_keys = Vec::new();
        self.connections.retain(|key, connection| {
            if !is_due(key) {
                return true;
            }
            let is_busy = |index| self.connection_counts.get(index) > Some(&MAX_IDLE_CONNECTIONS);
            let timeout = IDLE_TIMEOUTS[usize::from(is_busy(&key.0) || is_busy(&key.1))];
            let idle_duration = now.duration_since(connection.used_at);
            if connection.failing_until.is_none() && idle_duration >= HEARTBEAT_INTERVAL {
                idle_keys.push(*key);
            }
            connection.failing_until.map_or(idle_duration < timeout, |time| now < time)
        });
        idle_keys.into_iter().for_each(|key| self.charge_packets(key, 4, now));
        if step_index.is_multiple_of(step_count) {
            self.connection_counts.clear();
            for (key, _) in self.connections.iter().filter(|(_, it)| it.failing_until.is_none()) {
                for index in [key.0, key.1] {
                    *self.connection_counts.entry(index).or_default() += 1;
                }
            }
        }
    }

    fn charge_packets(&mut self, key: (usize, usize), packet_count: u32, now: MonotonicTime) {
        self.packet_count += u64::from(packet_count);
        for index in [key.0, key.1].map(|index| index % self.machines.len()) {
            let drained_at = &mut self.machines[index].drained_at;
            let duration = packet_count * Duration::from_secs(1) / SPARE_PACKETS_PER_S;
            *drained_at = (now.max(*drained_at) + duration).min(now + MAX_QUEUE_DELAY);
        }
    }
}
