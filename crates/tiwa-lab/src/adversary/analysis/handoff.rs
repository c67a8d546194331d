//! An observer matches a client's irregular operations with departures and the directory's changes.
//!
//! It sees each circuit on the client's link as exactly as the guard does.

use std::ops::Range;

use tiwa_crypto::vss::SHARE_COUNT;
use tiwa_protocol::placement::QUORUM;

use super::{
    Analysis, Target, add_scores,
    learning::{Folds, RatioTable},
};
use crate::{
    adversary::trace::{Committee, Links, Operation, Trace},
    schedule::OperationKind,
};

/// A longer pause between two circuits starts a new batch.
const BATCH_GAP_US: i64 = 50_000;
/// An activation that causes a restart is within this range of it.
const ACTIVATION_OFFSETS_US: Range<i64> = -1_200_000..400_000;
const OFFSET_BIN_US: i64 = 200_000;
/// The class of those offsets in a table whose other classes are kinds of operations.
const OFFSET_CLASS: usize = usize::MAX;
/// The assumed share of extra batches near an activation that are its restarts.
const RESTART_PROBABILITY: f32 = 0.7;
/// A client with an outdated directory restarts within this time.
const EARLY_RESTART_US: i64 = 250_000;
/// The ends of the periods in which an activation may affect an operation, from its start.
const PERIOD_ENDS_US: [i64; 4] = [0, 600_000, 1_200_000, 2_000_000];
/// A request reaches its member about this long after the operation's start.
const REQUEST_DELAY_US: i64 = 300_000;

/// What the observer uses.
#[derive(Clone, Copy)]
pub enum Evidence {
    /// A member is listed as unreachable.
    ListedMembers,
    /// A member has stopped sending, and is not yet listed.
    UnlistedMembers,
    /// The shard activates during the operation, or since the client's previous one.
    Restarts,
}

type ScoreShards<'a> = Box<dyn Fn(&Operation) -> Vec<f32> + Sync + 'a>;

impl Evidence {
    pub const ALL: [Self; 3] = [Self::ListedMembers, Self::UnlistedMembers, Self::Restarts];
}

pub fn build_analysis<'a>(
    trace: &'a Trace,
    evidence: &[Evidence],
    is_control: bool,
) -> Analysis<'a> {
    let parts = Vec::from_iter(evidence.iter().map(|evidence| match evidence {
        Evidence::ListedMembers => match_absent_members(trace, true),
        Evidence::UnlistedMembers => match_absent_members(trace, false),
        Evidence::Restarts => match_restarts(trace, is_control),
    }));
    Analysis::new(Target::Shard, move |operation| {
        let mut scores = vec![0.0; trace.get_committees(0).len()];
        parts.iter().for_each(|score_shards| add_scores(&mut scores, &score_shards(operation)));
        Some(scores)
    })
}

/// Learns how operations differ by whether an absent peer is one of their members.
fn match_absent_members(trace: &Trace, is_listed: bool) -> ScoreShards<'_> {
    let stop_times = find_stop_times(trace);
    let mark_shards = move |operation: &Operation| {
        let listed_peers = &trace.get_epoch(operation.start_us).unreachable_peers;
        let is_absent = |peer: usize| {
            listed_peers.contains(&peer) == is_listed
                && (is_listed || stop_times[peer] < operation.start_us + REQUEST_DELAY_US)
        };
        let has_absent =
            |committee: &Committee| committee.iter().any(|&peer| is_absent(peer.into()));
        let marks = Vec::from_iter(trace.get_committees(operation.start_us).iter().map(has_absent));
        marks.contains(&true).then_some(marks)
    };
    let folds = Folds::train(trace, |operations| {
        let mut table = RatioTable::default();
        for operation in operations {
            // An unlisted peer also disturbs the operations for which it is a relay.
            let is_member = mark_shards(operation).map(|marks| marks[operation.shard]);
            if let Some(is_member) = is_member.or(is_listed.then_some(false)) {
                for (class, value) in compute_features(operation) {
                    table.add_sample(class, is_member.into(), value);
                }
            }
        }
        table
    });
    Box::new(move |operation| {
        let (table, features) = (folds.get_model(operation), compute_features(operation));
        let score =
            features.iter().map(|&(class, value)| table.compute_odds(class, value).ln()).sum();
        let marks = mark_shards(operation).unwrap_or_default();
        marks.into_iter().map(|is_marked| if is_marked { score } else { 0.0 }).collect()
    })
}

/// Returns the time of each peer's last write.
fn find_stop_times(trace: &Trace) -> Vec<i64> {
    let mut stop_times = vec![0; trace.count_peers()];
    let Links::Recorded(connections) = &trace.links else { return stop_times };
    for connection in connections {
        for (peer, transmissions) in connection.peers.iter().zip(&connection.transmissions) {
            if let Some((peer, last)) = peer.zip(transmissions.last()) {
                stop_times[peer] = stop_times[peer].max(last.sent_us.into());
            }
        }
    }
    stop_times
}

/// Returns the class and the value of the circuit count, the short replies and the batch count.
fn compute_features(operation: &Operation) -> [(usize, i64); 3] {
    let circuits = &operation.client_circuits;
    let reply_lengths = circuits.iter().map(|circuit| circuit.reply_cell_count);
    let max_length = reply_lengths.clone().max();
    let short_count = reply_lengths.filter(|&length| Some(length) < max_length).count();
    let batches = list_batches(operation, 1);
    let is_striped = batches.first().is_some_and(|&(_, length)| length > SHARE_COUNT);
    let class = 3 * (2 * operation.kind as usize + usize::from(is_striped));
    let values = [circuits.len() % SHARE_COUNT, short_count.min(5), batches.len().min(8)];
    std::array::from_fn(|index| (class + index, values[index] as i64))
}

fn match_restarts(trace: &Trace, is_control: bool) -> ScoreShards<'_> {
    let mut activations = Vec::new();
    for epoch in &trace.epochs {
        activations.extend(epoch.activated_shards.iter().map(|&shard| (epoch.time_us, shard)));
    }
    let mut user_times = vec![Vec::new(); trace.user_guards.len()];
    for Operation { user, start_us, shard, .. } in &trace.operations {
        user_times[*user].push(*start_us);
        activations.extend(is_control.then_some((*start_us, *shard)));
    }
    activations.sort_unstable();
    let restarts = Restarts { trace, is_control, activations, user_times };
    let folds = Folds::train(trace, |operations| {
        let mut table = RatioTable::default();
        for operation in operations {
            let period = restarts.assign_periods(operation)[operation.shard];
            table.add_sample(operation.kind as usize, period, restarts.classify_restart(operation));
            for (shard, bin) in restarts.list_near_activations(operation).concat() {
                table.add_sample(OFFSET_CLASS, (shard == operation.shard).into(), bin);
            }
        }
        table
    });
    Box::new(move |operation| restarts.score_shards(folds.get_model(operation), operation))
}

struct Restarts<'a> {
    trace: &'a Trace,
    is_control: bool,
    /// Each has its time and its shard, in order of time.
    activations: Vec<(i64, usize)>,
    /// When each user started operations, in order.
    user_times: Vec<Vec<i64>>,
}

impl Restarts<'_> {
    fn find_activations(&self, start_us: i64, end_us: i64) -> &[(i64, usize)] {
        let find_index =
            |limit_us| self.activations.partition_point(|&(time_us, _)| time_us < limit_us);
        &self.activations[find_index(start_us)..find_index(end_us)]
    }

    /// Returns, for each shard, the number of the period in which it activated, or 0.
    fn assign_periods(&self, operation: &Operation) -> Vec<usize> {
        let mut periods = vec![0; self.trace.get_committees(0).len()];
        let mut user_times = self.user_times[operation.user].iter().copied();
        let mut start_us = user_times.rfind(|&time_us| time_us < operation.start_us).unwrap_or(0);
        for (period, end_us) in (1..).zip(PERIOD_ENDS_US.map(|end_us| operation.start_us + end_us))
        {
            self.find_activations(start_us, end_us)
                .iter()
                .for_each(|&(_, shard)| periods[shard] = period);
            start_us = end_us;
        }
        periods
    }

    /// Returns the time of each batch that could reach a quorum, and that a regular operation lacks.
    fn list_restart_times(&self, operation: &Operation) -> Vec<i64> {
        let (min_cell_count, regular_count) = match operation.kind {
            OperationKind::Read => (1, usize::from(!self.is_control)),
            OperationKind::Write => (2, 1),
            _ => (1, 2),
        };
        let batches = list_batches(operation, min_cell_count).into_iter();
        let times = batches.filter_map(|(time_us, length)| (length >= QUORUM).then_some(time_us));
        times.skip(regular_count).collect()
    }

    /// Returns 0 for no restart, 1 for an early one and 2 for a later one.
    fn classify_restart(&self, operation: &Operation) -> i64 {
        let is_late = |time_us| time_us > operation.start_us + EARLY_RESTART_US;
        self.list_restart_times(operation)
            .first()
            .map_or(0, |&time_us| 1 + i64::from(is_late(time_us)))
    }

    /// Returns, for each restart but an early one, each activation's shard and the bin of its offset.
    fn list_near_activations(&self, operation: &Operation) -> Vec<Vec<(usize, i64)>> {
        let skipped_count = usize::from(self.classify_restart(operation) == 1 && !self.is_control);
        let list_activations = |restart_us: i64| {
            let Range { start, end } = ACTIVATION_OFFSETS_US;
            let near = self.find_activations(restart_us + start, restart_us + end).iter();
            near.map(|&(time_us, shard)| (shard, (time_us - restart_us).div_euclid(OFFSET_BIN_US)))
                .collect()
        };
        self.list_restart_times(operation)
            .into_iter()
            .skip(skipped_count)
            .map(list_activations)
            .collect()
    }

    fn score_shards(&self, table: &RatioTable, operation: &Operation) -> Vec<f32> {
        let (class, value) = (operation.kind as usize, self.classify_restart(operation));
        let ratios = table.compute_ratios(class, value, 1 + PERIOD_ENDS_US.len());
        let periods = self.assign_periods(operation).into_iter();
        let mut scores: Vec<_> = periods.map(|period| ratios[period].ln()).collect();
        for near in self.list_near_activations(operation) {
            let odds = RESTART_PROBABILITY / (1.0 - RESTART_PROBABILITY);
            let odds = odds * scores.len() as f32 / near.len() as f32;
            for (shard, bin) in near {
                scores[shard] += (odds * table.compute_odds(OFFSET_CLASS, bin)).ln_1p();
            }
        }
        scores
    }
}

/// Returns the time and the length of each batch of requests that have at least `min_cell_count`.
fn list_batches(operation: &Operation, min_cell_count: usize) -> Vec<(i64, usize)> {
    let mut circuits = operation.client_circuits.clone();
    circuits.retain(|circuit| circuit.request_cell_count >= min_cell_count);
    let batches =
        circuits.chunk_by(|earlier, later| later.sent_us - earlier.sent_us <= BATCH_GAP_US);
    batches.map(|batch| (batch[0].sent_us, batch.len())).collect()
}
