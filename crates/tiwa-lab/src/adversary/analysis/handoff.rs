//! An observer matches a client's irregular operations with the directory's public changes.
//!
//! An operation restarts when its shard activates, and omits a member that is listed as unreachable.

use tiwa_crypto::vss::SHARE_COUNT;
use tiwa_protocol::placement::QUORUM;

use super::{
    Analysis, Target,
    learning::{Folds, RatioTable},
};
use crate::{
    adversary::trace::{Committee, Operation, Trace},
    schedule::OperationKind,
};

/// A longer pause between two circuits starts a new batch.
const BATCH_GAP_US: i64 = 60_000;
/// The most by which two clients differ in receiving an epoch.
const EPOCH_TOLERANCE_US: i64 = 400_000;
/// The assumed share of extra batches near an activation that are its restarts.
const RESTART_PROBABILITY: f32 = 0.7;

pub fn build_analysis(trace: &Trace, is_control: bool) -> Analysis<'_> {
    let mut activations = Vec::new();
    for epoch in &trace.epochs {
        activations.extend(epoch.activated_shards.iter().map(|&shard| (epoch.time_us, shard)));
    }
    let stalled = trace.operations.iter().filter(|_| is_control);
    activations.extend(stalled.map(|operation| (operation.start_us, operation.shard)));
    activations.sort_unstable();
    let folds = Folds::train(trace, |operations| {
        let mut table = RatioTable::default();
        for operation in operations {
            let committee = &trace.get_committees(operation.start_us)[operation.shard];
            let is_incomplete = has_any_member(committee, get_unreachable_peers(trace, operation));
            table.add_sample(operation.kind as usize, is_incomplete.into(), get_shape(operation));
        }
        table
    });
    Analysis::new(Target::Shard, move |operation| {
        let table = folds.get_model(operation);
        let score = table.compute_odds(operation.kind as usize, get_shape(operation)).ln();
        let unreachable_peers = get_unreachable_peers(trace, operation);
        let mut scores: Vec<_> = (trace.get_committees(operation.start_us).iter())
            .map(|committee| if has_any_member(committee, unreachable_peers) { score } else { 0.0 })
            .collect();
        let phase_count = match operation.kind {
            OperationKind::Read => usize::from(!is_control),
            _ => 2,
        };
        for restart_us in list_batch_times(operation).into_iter().skip(phase_count) {
            let [first, end] = [-EPOCH_TOLERANCE_US, EPOCH_TOLERANCE_US].map(|offset_us| {
                activations.partition_point(|&(time_us, _)| time_us < restart_us + offset_us)
            });
            let odds = RESTART_PROBABILITY / (1.0 - RESTART_PROBABILITY);
            let score = (odds * scores.len() as f32 / (end - first) as f32).ln_1p();
            activations[first..end].iter().for_each(|&(_, shard)| scores[shard] += score);
        }
        Some(scores)
    })
}

fn get_unreachable_peers<'a>(trace: &'a Trace, operation: &Operation) -> &'a [usize] {
    trace.get_epochs_until(operation.start_us).last().map_or(&[], |epoch| &epoch.unreachable_peers)
}

fn has_any_member(committee: &Committee, peers: &[usize]) -> bool {
    peers.iter().any(|&peer| committee.contains(&(peer as u16)))
}

/// Returns the number of circuits modulo the committee's size, with the number that carry no piece.
fn get_shape(operation: &Operation) -> i64 {
    let circuits = operation.circuits.iter();
    let short =
        circuits.filter(|circuit| circuit.request_cell_count + circuit.reply_cell_count == 2);
    (short.count() * SHARE_COUNT + operation.circuits.len() % SHARE_COUNT) as i64
}

/// Returns the start of each batch of circuits that could reach a quorum.
fn list_batch_times(operation: &Operation) -> Vec<i64> {
    let times: Vec<_> =
        operation.circuits.iter().map(|circuit| circuit.hops[0].opened_us).collect();
    let batches = times.chunk_by(|earlier, later| later - earlier <= BATCH_GAP_US);
    batches.filter(|batch| batch.len() >= QUORUM).map(|batch| batch[0]).collect()
}
