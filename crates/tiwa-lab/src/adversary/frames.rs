//! When each frame of each padded link left and arrived, from a recording or from a model.

use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tiwa_protocol::{
    directory::LinkRate,
    overlay::{CELL_BYTES, count_tick_phases},
};

use super::trace::{Links, Network, Trace};
use crate::{
    emulator::{RETRANSMISSION_ROUND_TRIPS, TappedConnection, Transmission},
    workload::{MachineClass, NetworkConditions},
};

/// A cell that arrives later than this before a tick misses it. Real peers may need longer.
pub const MIN_PROCESSING_US: i64 = 300;
/// The index of a recording has one element for each interval of this length.
const INDEX_INTERVAL_US: u32 = 1 << 14;
/// A connection with a longer mean interval between writes is not a padded link.
const MAX_FRAME_INTERVAL_US: usize = 100_000;
/// Writes that are closer belong to one frame.
const MIN_FRAME_INTERVAL_US: i64 = 2000;
const MIN_FRAME_COUNT: usize = 50;
/// A modelled peer is suspended in slices of this length, the mean of the lab's real ones.
const STALL_SLICE_US: i64 = 55_000;
/// The mean distance of two random points in the unit square.
const MEAN_DISTANCE: f64 = 0.5214;

/// Frames at a constant rate, with the emulator's delay and jitter. As on QUIC, a lost datagram delays
/// only its own frame.
#[derive(Clone, Serialize, Deserialize)]
pub struct FrameModel {
    /// From a leaf, towards a leaf and between relays.
    pub link_rates: [LinkRate; 3],
    pub conditions: NetworkConditions,
    /// By peer. Only `stall_percent` and `extra_round_trip_ms` apply.
    pub machines: Vec<MachineClass>,
    /// Puts the peers at random points of a square, and makes round trips proportional to distance.
    pub has_unequal_delays: bool,
    pub seed: u64,
}

/// The padded links of a network.
pub struct PaddedLinks {
    pub by_peer: Vec<Vec<LinkFrames>>,
    /// The frames of all links of each peer. At any of them it can send a reply to a guard.
    ticks: Vec<Frames>,
}

pub struct LinkFrames {
    pub neighbor: usize,
    pub outbound: Frames,
    pub inbound: Frames,
}

/// One direction of a link.
#[derive(Clone)]
pub enum Frames {
    Recorded { transmissions: Arc<[Transmission]>, first_indexes: Vec<u32>, processing_us: i64 },
    Modelled(ModelledFrames),
}

/// Computes each frame from a hash, because 4,000 peers send too many to store.
#[derive(Clone, Default)]
pub struct ModelledFrames {
    seed: u64,
    /// Common to a sender's links.
    stall_seed: u64,
    stall_offset_us: i64,
    /// The probability that the sender is suspended in a slice, times 2^32.
    stall_threshold: i64,
    phase_us: i64,
    tick_us: i64,
    delay_us: i64,
    jitter_us: i64,
    retransmission_us: i64,
    /// The probability that a frame loses a datagram, times 2^32.
    loss_threshold: i64,
}

impl FrameModel {
    pub fn get_link_rate(&self, network: &Network, [sender, receiver]: [usize; 2]) -> LinkRate {
        let [from_leaf, towards_leaf, core] = self.link_rates;
        match [sender, receiver].map(|peer| network.is_relay(peer)) {
            [false, _] => from_leaf,
            [true, false] => towards_leaf,
            [true, true] => core,
        }
    }
}

impl PaddedLinks {
    fn new(peer_count: usize) -> Self {
        Self { by_peer: (0..peer_count).map(|_| Vec::new()).collect(), ticks: Vec::new() }
    }

    pub fn from_trace(trace: &Trace) -> Self {
        let connections = match &trace.links {
            Links::Recorded(connections) => connections,
            Links::Modelled(model) => return Self::from_model(model, &trace.network),
        };
        let mut links = Self::new(trace.count_peers());
        let mut peer_transmissions = vec![Vec::new(); trace.count_peers()];
        for TappedConnection { peers, transmissions, .. } in connections {
            if let [Some(first), Some(second)] = *peers
                && !trace.network.guards.contains(&first)
                && transmissions.iter().all(|transmissions| is_constant_rate(transmissions))
            {
                let frames = transmissions.each_ref().map(|sent| Frames::from_recording(sent));
                links.add_link([first, second], frames);
                for (peer, sent) in [first, second].into_iter().zip(transmissions) {
                    peer_transmissions[peer].extend(sent);
                }
            }
        }
        links.ticks = peer_transmissions.iter().map(|sent| Frames::from_recording(sent)).collect();
        links
    }

    pub fn from_model(model: &FrameModel, network: &Network) -> Self {
        let NetworkConditions { round_trip_ms, jitter_ms, loss_percent } = model.conditions;
        let mut rng = ChaCha8Rng::seed_from_u64(model.seed);
        let [leaf_tick_us, _, core_tick_us] = model.link_rates.map(get_tick_us);
        let count_phases =
            |peer: usize| i64::from(count_tick_phases(network.neighbors[peer].len()));
        let retransmission_ms = RETRANSMISSION_ROUND_TRIPS * (round_trip_ms + jitter_ms / 2.0);
        let phases: Vec<_> =
            network.neighbors.iter().map(|_| rng.random_range(0..leaf_tick_us)).collect();
        let points: Vec<[f64; 2]> = phases.iter().map(|_| rng.random()).collect();
        let stall_seeds: Vec<u64> = phases.iter().map(|_| rng.random()).collect();
        let get_machine = |peer: usize| model.machines.get(peer).copied().unwrap_or_default();
        let to_threshold = |probability: f64| (probability * f64::from(u32::MAX)) as i64;
        let describe_ticks = |peer: usize| ModelledFrames {
            stall_seed: stall_seeds[peer],
            stall_offset_us: (stall_seeds[peer] % STALL_SLICE_US as u64) as i64,
            stall_threshold: to_threshold(get_machine(peer).stall_percent / 100.0),
            phase_us: phases[peer],
            tick_us: match network.is_relay(peer) {
                true => core_tick_us / count_phases(peer),
                false => leaf_tick_us,
            },
            ..ModelledFrames::default()
        };
        let mut links = Self::new(phases.len());
        links.ticks = (0..phases.len()).map(describe_ticks).map(Frames::Modelled).collect();
        for (peer, neighbors) in network.neighbors.iter().enumerate() {
            for &neighbor in neighbors.iter().filter(|&&neighbor| neighbor > peer) {
                let [[x1, y1], [x2, y2]] = [points[peer], points[neighbor]];
                let scale = match model.has_unequal_delays {
                    true => (x1 - x2).hypot(y1 - y2) / MEAN_DISTANCE,
                    false => 1.0,
                };
                let round_trip_ms = scale * round_trip_ms
                    + get_machine(peer).extra_round_trip_ms
                    + get_machine(neighbor).extra_round_trip_ms;
                let frames = [[peer, neighbor], [neighbor, peer]].map(|ends @ [sender, _]| {
                    let link_rate = model.get_link_rate(network, ends);
                    let (tick_us, phase_count) = (get_tick_us(link_rate), count_phases(sender));
                    let phase_index = links.by_peer[sender].len() as i64 % phase_count;
                    let delivery_probability =
                        (1.0 - loss_percent / 100.0).powi(link_rate.cells_per_frame.into());
                    ModelledFrames {
                        seed: rng.random(),
                        phase_us: phases[sender] + tick_us * phase_index / phase_count,
                        tick_us,
                        delay_us: (500.0 * round_trip_ms) as i64,
                        jitter_us: (500.0 * jitter_ms) as i64,
                        retransmission_us: (1000.0 * retransmission_ms) as i64,
                        loss_threshold: to_threshold(1.0 - delivery_probability),
                        ..describe_ticks(sender)
                    }
                });
                links.add_link([peer, neighbor], frames.map(Frames::Modelled));
            }
        }
        links
    }

    fn add_link(&mut self, peers: [usize; 2], frames: [Frames; 2]) {
        for side in 0..2 {
            let (outbound, inbound) = (frames[side].clone(), frames[1 - side].clone());
            self.by_peer[peers[side]].push(LinkFrames {
                neighbor: peers[1 - side],
                outbound,
                inbound,
            });
        }
    }

    /// Sets how long before a tick a recorded frame must arrive for its cells to leave at that tick.
    pub fn set_processing_time(&mut self, time_us: i64) {
        for link in self.by_peer.iter_mut().flatten() {
            for frames in [&mut link.outbound, &mut link.inbound] {
                if let Frames::Recorded { processing_us, .. } = frames {
                    *processing_us = time_us;
                }
            }
        }
    }

    /// Returns the first tick of `peer` at or after `time_us`.
    pub fn find_next_tick(&self, peer: usize, time_us: i64) -> Option<i64> {
        Some(self.ticks[peer].find_next_frame(time_us)?.0)
    }
}

fn get_tick_us(link_rate: LinkRate) -> i64 {
    1000 * i64::from(link_rate.tick_ms)
}

/// Returns how much later than its first cell a message's last cell leaves on an idle link.
pub fn compute_last_cell_delay_us(link_rate: LinkRate, cell_count: usize) -> i64 {
    let frame_count = cell_count.saturating_sub(1) / usize::from(link_rate.cells_per_frame);
    get_tick_us(link_rate) * frame_count as i64
}

fn iter_frames(transmissions: &[Transmission]) -> impl Iterator<Item = Transmission> {
    transmissions.iter().copied().filter(|sent| sent.byte_count as usize >= CELL_BYTES)
}

fn is_constant_rate(transmissions: &[Transmission]) -> bool {
    let [first, .., last] = transmissions else { return false };
    let duration_us = last.sent_us.abs_diff(first.sent_us) as usize;
    iter_frames(transmissions).count() >= MIN_FRAME_COUNT.max(duration_us / MAX_FRAME_INTERVAL_US)
}

impl Frames {
    fn from_recording(transmissions: &[Transmission]) -> Self {
        let mut frames: Vec<_> = iter_frames(transmissions).collect();
        frames.sort_by_key(|frame| frame.sent_us);
        let mut first_indexes = Vec::new();
        for (index, transmission) in (0..).zip(&frames) {
            first_indexes.resize((transmission.sent_us / INDEX_INTERVAL_US + 1) as usize, index);
        }
        Self::Recorded {
            transmissions: frames.into(),
            first_indexes,
            processing_us: MIN_PROCESSING_US,
        }
    }

    /// Returns when the receiver has processed a cell that the sender queued at `time_us`, if no
    /// other cell is ahead of it. The next frame repeats it. `None` if the link was not open.
    #[inline]
    pub fn find_delivery_time(&self, time_us: i64) -> Option<i64> {
        let (sent_us, arrival_us) = self.find_next_frame(time_us)?;
        let repeat_arrival_us = match self {
            Self::Modelled(frames) if !frames.is_lost(sent_us) => arrival_us,
            _ => self.find_next_frame(sent_us + MIN_FRAME_INTERVAL_US)?.1,
        };
        let processing_us = match *self {
            Self::Recorded { processing_us, .. } => processing_us,
            Self::Modelled(_) => MIN_PROCESSING_US,
        };
        Some(arrival_us.min(repeat_arrival_us) + processing_us)
    }

    /// Returns when the first frame at or after `time_us` left and arrived.
    #[inline]
    fn find_next_frame(&self, time_us: i64) -> Option<(i64, i64)> {
        match self {
            Self::Recorded { transmissions, first_indexes, .. } => {
                let interval = time_us as usize / INDEX_INTERVAL_US as usize;
                let mut index = *first_indexes.get(interval)? as usize;
                while i64::from(transmissions.get(index)?.sent_us) < time_us {
                    index += 1;
                }
                let frame = transmissions[index];
                (index > 0).then_some((frame.sent_us.into(), frame.get_arrival_us()))
            }
            Self::Modelled(frames) => {
                let sent_us = frames.find_next_tick(time_us);
                let jitter_us = (hash_value(sent_us, frames.seed) * frames.jitter_us) >> u32::BITS;
                let departure_us =
                    sent_us + i64::from(frames.is_lost(sent_us)) * frames.retransmission_us;
                Some((sent_us, departure_us + frames.delay_us + jitter_us))
            }
        }
    }
}

impl ModelledFrames {
    #[inline]
    fn find_next_tick(&self, time_us: i64) -> i64 {
        let mut tick_us = time_us + (self.phase_us - time_us).rem_euclid(self.tick_us);
        while self.stall_threshold > 0
            && hash_value((tick_us + self.stall_offset_us) / STALL_SLICE_US, self.stall_seed)
                < self.stall_threshold
        {
            tick_us += self.tick_us;
        }
        tick_us
    }

    #[inline]
    fn is_lost(&self, sent_us: i64) -> bool {
        hash_value(!sent_us, self.seed) < self.loss_threshold
    }
}

/// Returns 32 pseudorandom bits, by a folded multiplication.
#[inline]
fn hash_value(value: i64, seed: u64) -> i64 {
    let factor = (value as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ seed;
    let product = u128::from(factor).wrapping_mul(u128::from(factor ^ 0xe703_7ed1_a0b4_28db));
    i64::from((product >> u64::BITS) as u32 ^ product as u32)
}
