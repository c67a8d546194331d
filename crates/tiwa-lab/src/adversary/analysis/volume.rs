//! An observer of every link looks for peers whose traffic follows a client's.
//!
//! It is a matched filter on each peer's bytes and write times, and assumes nothing of the overlay.

use std::{collections::HashMap, ops::Range};

use tiwa_protocol::overlay::CELL_BYTES;

use super::{
    Analysis, Target, add_scores,
    learning::{Folds, sum_over_committees},
};
use crate::{
    adversary::trace::{Hop, Links, Operation, Trace},
    emulator::{TappedConnection, Transmission},
    parallel::map_indexes,
};

const BIN_US: i64 = 10_000;
const BINS_PER_WINDOW: usize = 6;
/// Consecutive windows from the start of an operation.
const WINDOW_COUNT: usize = 40;
/// A series' baseline is its mean over this many bins on each side, so it follows churn.
const BASELINE_RADIUS: usize = 300;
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
    /// For each peer, the bins from its first write to a storage peer until its last.
    active_bins: Vec<Range<usize>>,
}

pub fn build_analysis(trace: &Trace, is_control: bool) -> Analysis<'_> {
    let last_start_us = trace.operations.last().map_or(0, |operation| operation.start_us);
    let bin_count = (last_start_us / BIN_US) as usize + (WINDOW_COUNT + 1) * BINS_PER_WINDOW;
    let values = vec![vec![0.0; bin_count]; trace.count_peers() * CHANNEL_COUNT];
    let mut series = Series { trace, values, active_bins: Vec::new() };
    match &trace.links {
        Links::Recorded(connections) if !is_control => {
            connections.iter().for_each(|connection| series.add_connection(connection));
        }
        _ => series.add_unpadded_circuits(),
    }
    for bins in series.values.iter().skip(Channel::SentToStorage as usize).step_by(CHANNEL_COUNT) {
        let is_used = |&byte_count: &f32| byte_count > 0.0;
        let bounds = bins.iter().position(is_used).zip(bins.iter().rposition(is_used));
        series.active_bins.push(bounds.map_or(0..0, |(first, last)| first..last));
    }
    series.values = map_indexes(series.values.len(), |index| standardize(&series.values[index]));
    let folds = Folds::train(trace, |operations| series.learn_templates(operations));
    Analysis::new(Target::Shard, move |operation| {
        let mut peer_scores = vec![0.0; trace.count_peers()];
        if let Some(template) = folds.get_model(operation).get(&get_class(operation)) {
            for (peer, features) in series.list_features(operation) {
                peer_scores[peer] =
                    features.iter().zip(template).map(|(value, weight)| value * weight).sum();
            }
        }
        Some(sum_over_committees(trace, operation, &peer_scores))
    })
}

/// The kind and the size, to a factor of 8, which the client's link shows.
fn get_class(operation: &Operation) -> (u8, u32) {
    (operation.kind as u8, operation.client_bytes.max(1).ilog(8))
}

/// Returns the z-score of the compressed sum of the window that starts at each bin, over its baseline.
fn standardize(bins: &[f32]) -> Vec<f32> {
    let compress = |window: &[f32]| (window.iter().sum::<f32>() / (4 * CELL_BYTES) as f32).asinh();
    let values: Vec<_> = bins.windows(BINS_PER_WINDOW).map(compress).map(f64::from).collect();
    let mut prefix_sums = vec![0.0];
    values
        .iter()
        .enumerate()
        .for_each(|(index, value)| prefix_sums.push(prefix_sums[index] + value));
    let residuals = values.iter().enumerate().map(|(index, value)| {
        let first = index.saturating_sub(BASELINE_RADIUS);
        let end = values.len().min(index + BASELINE_RADIUS);
        value - (prefix_sums[end] - prefix_sums[first]) / (end - first) as f64
    });
    // The residual is exactly 0 while the peer is absent.
    let squares = residuals.clone().filter(|&value| value != 0.0).map(|value| value * value);
    let deviation = (squares.clone().sum::<f64>() / squares.count() as f64).sqrt().max(1e-6);
    residuals.map(|value| (value / deviation) as f32).collect()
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

    /// Returns the features of each storage peer that is present, minus their mean over those peers.
    fn list_features(&self, operation: &Operation) -> Vec<(usize, [f32; FEATURE_COUNT])> {
        let first_bin = (operation.start_us / BIN_US) as usize;
        let end_bin = first_bin + WINDOW_COUNT * BINS_PER_WINDOW;
        let get_feature = |peer: usize, index: usize| {
            let values = &self.values[peer * CHANNEL_COUNT + index / WINDOW_COUNT];
            values[first_bin + index % WINDOW_COUNT * BINS_PER_WINDOW]
        };
        let mut peers: Vec<(_, [_; FEATURE_COUNT])> = (self.active_bins.iter().enumerate())
            .filter(|(_, bins)| bins.start < end_bin && first_bin < bins.end)
            .map(|(peer, _)| (peer, std::array::from_fn(|index| get_feature(peer, index))))
            .collect();
        for index in 0..FEATURE_COUNT {
            let sum: f32 = peers.iter().map(|(_, features)| features[index]).sum();
            let mean = sum / peers.len() as f32;
            peers.iter_mut().for_each(|(_, features)| features[index] -= mean);
        }
        peers
    }

    /// Returns, for each class, by how much the members' features exceed other storage peers'.
    fn learn_templates(&self, operations: &[&Operation]) -> HashMap<(u8, u32), Vec<f32>> {
        let mut sums = HashMap::new();
        for operation in operations {
            let (count, sums) =
                sums.entry(get_class(operation)).or_insert((f32::EPSILON, [0.0; FEATURE_COUNT]));
            let committee = self.trace.get_committees(operation.start_us)[operation.shard];
            let mut peers = self.list_features(operation);
            let peer_count = peers.len().max(1);
            peers.retain(|&(peer, _)| committee.contains(&(peer as u16)));
            peers.iter().for_each(|(_, features)| add_scores(sums, features));
            // The variance of that sum, if the features are independent of membership.
            *count += (peers.len() * (peer_count - peers.len())) as f32 / peer_count as f32;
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
