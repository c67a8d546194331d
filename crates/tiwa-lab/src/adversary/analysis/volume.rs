//! An observer of every link looks for peers whose traffic follows a client's.
//!
//! It is a matched filter on each peer's bytes and write times, and assumes nothing of the overlay.

use std::collections::HashMap;

use tiwa_crypto::vss::SHARE_COUNT;
use tiwa_protocol::overlay::CELL_BYTES;

use super::{
    Analysis, Target,
    learning::{Folds, sum_over_committees},
};
use crate::{
    adversary::{
        parallel::map_indexes,
        trace::{Hop, Links, Operation, Trace},
    },
    emulator::{TappedConnection, Transmission},
};

const BIN_US: i64 = 10_000;
const BINS_PER_WINDOW: usize = 6;
/// Consecutive windows from the start of an operation.
const WINDOW_COUNT: usize = 40;
const CHANNEL_COUNT: usize = Channel::Irregularity as usize + 1;
const FEATURE_COUNT: usize = CHANNEL_COUNT * WINDOW_COUNT;
/// A weight of this many standard errors is halved, and smaller ones nearly vanish.
const SIGNIFICANCE: f32 = 2.5;

/// A time series of one peer.
#[derive(Clone, Copy)]
enum Channel {
    SentToStorage,
    ReceivedFromStorage,
    SentToGuards,
    ReceivedFromGuards,
    /// Bytes sent minus bytes received, in which relayed traffic cancels.
    Surplus,
    /// The change of the interval between writes to storage peers, which work could disturb.
    Irregularity,
}

/// Indexed by peer and channel, and then by bin.
struct Series<'a> {
    trace: &'a Trace,
    values: Vec<Vec<f32>>,
}

pub fn build_analysis(trace: &Trace, is_control: bool) -> Analysis<'_> {
    let last_start_us = trace.operations.last().map_or(0, |operation| operation.start_us);
    let bin_count = (last_start_us / BIN_US) as usize + (WINDOW_COUNT + 1) * BINS_PER_WINDOW;
    let mut series =
        Series { trace, values: vec![vec![0.0; bin_count]; trace.count_peers() * CHANNEL_COUNT] };
    match &trace.links {
        Links::Recorded(connections) if !is_control => {
            connections.iter().for_each(|connection| series.add_connection(connection));
        }
        _ => series.add_unpadded_circuits(),
    }
    series.values = map_indexes(series.values.len(), |index| standardize(&series.values[index]));
    let folds = Folds::train(trace, |operations| series.learn_templates(operations));
    Analysis::new(Target::Shard, move |operation| {
        let mut peer_scores = vec![0.0; trace.count_peers()];
        if let Some(template) = folds.get_model(operation).get(&get_class(operation)) {
            for (peer, score) in peer_scores.iter_mut().enumerate() {
                let features = series.get_features(operation, peer);
                *score = features.iter().zip(template).map(|(value, weight)| value * weight).sum();
            }
        }
        Some(sum_over_committees(trace, operation, &peer_scores))
    })
}

/// The kind and the size, to a factor of 8, which the client's link shows.
fn get_class(operation: &Operation) -> (u8, u32) {
    (operation.kind as u8, operation.client_bytes.max(1).ilog(8))
}

/// Returns the z-score of the compressed sum of the window that starts at each bin.
fn standardize(bins: &[f32]) -> Vec<f32> {
    let compress = |window: &[f32]| (window.iter().sum::<f32>() / (4 * CELL_BYTES) as f32).asinh();
    let values: Vec<_> = bins.windows(BINS_PER_WINDOW).map(compress).map(f64::from).collect();
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    let squares = values.iter().map(|value| (value - mean) * (value - mean));
    let deviation = (squares.sum::<f64>() / values.len() as f64).sqrt().max(1e-6);
    values.iter().map(|value| ((value - mean) / deviation) as f32).collect()
}

impl Series<'_> {
    fn add_value(&mut self, peer: usize, channel: Channel, time_us: i64, value: f32) {
        let bins = &mut self.values[peer * CHANNEL_COUNT + channel as usize];
        bins.get_mut((time_us / BIN_US) as usize).into_iter().for_each(|sum| *sum += value);
    }

    fn add_transfer(&mut self, peers: [usize; 2], times_us: [i64; 2], byte_count: usize) {
        let channels = if peers.iter().any(|peer| self.trace.network.guards.contains(peer)) {
            [Channel::SentToGuards, Channel::ReceivedFromGuards]
        } else {
            [Channel::SentToStorage, Channel::ReceivedFromStorage]
        };
        for (side, sign) in [(0, 1.0), (1, -1.0)] {
            self.add_value(peers[side], channels[side], times_us[side], byte_count as f32);
            self.add_value(peers[side], Channel::Surplus, times_us[side], sign * byte_count as f32);
        }
    }

    fn add_connection(&mut self, connection: &TappedConnection) {
        let [Some(first), Some(second)] = connection.peers else { return };
        let has_guard = [first, second].iter().any(|peer| self.trace.network.guards.contains(peer));
        let directions = [[first, second], [second, first]].into_iter();
        for (peers, transmissions) in directions.zip(&connection.transmissions) {
            let get_time = |transmission: &Transmission| i64::from(transmission.sent_us);
            for sent in transmissions {
                let times_us = [get_time(sent), sent.get_arrival_us()];
                self.add_transfer(peers, times_us, sent.byte_count as usize);
            }
            for window in transmissions.windows(3).filter(|_| !has_guard) {
                let [first_us, second_us, third_us] = [0, 1, 2].map(|i| get_time(&window[i]));
                let change_us = (third_us - 2 * second_us + first_us).abs();
                if change_us < BIN_US {
                    self.add_value(peers[0], Channel::Irregularity, third_us, change_us as f32);
                }
            }
        }
    }

    /// Adds the traffic of links that carry only the operations' own cells.
    fn add_unpadded_circuits(&mut self) {
        for operation in &self.trace.operations {
            let guard = self.trace.network.guards[self.trace.user_guards[operation.user]];
            for circuit in &operation.circuits {
                let [request_bytes, reply_bytes] =
                    [circuit.request_cell_count, circuit.reply_cell_count].map(|n| n * CELL_BYTES);
                let mut near = Hop { peer: guard, ..circuit.hops[0] };
                for &far in &circuit.hops {
                    let times_us = [near.opened_us, far.opened_us];
                    self.add_transfer([near.peer, far.peer], times_us, request_bytes);
                    let times_us = [far.answered_us, near.answered_us];
                    self.add_transfer([far.peer, near.peer], times_us, reply_bytes);
                    near = far;
                }
            }
        }
    }

    fn get_features(&self, operation: &Operation, peer: usize) -> [f32; FEATURE_COUNT] {
        let first_bin = (operation.start_us / BIN_US) as usize;
        std::array::from_fn(|index| {
            let values = &self.values[peer * CHANNEL_COUNT + index / WINDOW_COUNT];
            values[first_bin + index % WINDOW_COUNT * BINS_PER_WINDOW]
        })
    }

    /// Returns, for each class, by how much the members' features exceed other storage peers'.
    fn learn_templates(&self, operations: &[&Operation]) -> HashMap<(u8, u32), Vec<f32>> {
        let (mut sums, network) = (HashMap::new(), &self.trace.network);
        let storage_peers = network.guards.len()..network.neighbors.len();
        let other_weight =
            -(SHARE_COUNT as f32) / (storage_peers.len() - SHARE_COUNT).max(1) as f32;
        for operation in operations {
            let (count, sums) =
                sums.entry(get_class(operation)).or_insert((0.0, [0.0; FEATURE_COUNT]));
            let committee = self.trace.get_committees(operation.start_us)[operation.shard];
            for peer in storage_peers.clone() {
                let weight = if committee.contains(&(peer as u16)) { 1.0 } else { other_weight };
                let features = self.get_features(operation, peer);
                sums.iter_mut().zip(features).for_each(|(sum, value)| *sum += weight * value);
            }
            *count += SHARE_COUNT as f32;
        }
        let compute_weight = |sum: f32, count: f32| {
            let strength = (sum * sum / count / SIGNIFICANCE.powi(2)).powi(2);
            sum / count * strength / (1.0 + strength)
        };
        let templates = sums.into_iter().map(|(class, (count, sums))| {
            (class, sums.iter().map(|&sum| compute_weight(sum, count)).collect())
        });
        templates.collect()
    }
}
