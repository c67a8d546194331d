//! Members match the times and sizes of their requests with another event of the same user.

use std::time::Duration;

use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom, index},
};
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::vss::SHARE_COUNT;
use tiwa_protocol::overlay::draw_interval;

use super::{
    Analysis, SIBLING_CANDIDATE_COUNT, Target,
    learning::{Folds, RatioTable},
};
use crate::{
    adversary::trace::{Access, Operation, Trace},
    schedule::OperationKind,
};

/// An operation's first request reaches a member within this time.
const WINDOW_US: i64 = 1_000_000;
const DELAY_BIN_US: i64 = 25_000;
/// The size ratio has this many bins for each factor of 2.
const SIZE_BINS_PER_OCTAVE: f32 = 4.0;
/// The assumed probability that the matching request is not in the window.
const MISS_PROBABILITY: f32 = 0.02;

/// The peers whose requests the adversary sees.
#[derive(Clone, Copy)]
pub enum Coalition {
    /// This many members of the record. The adversary also has the guard or sees the client's link.
    Members(usize),
    /// This many peers, drawn for each record. They see the client only if one is its guard.
    Random(usize),
}

/// Finds the shard of a client's operation.
pub fn find_shard(trace: &Trace, coalition: Coalition, is_control: bool) -> Analysis<'_> {
    let (rates, seats) = (compute_shard_rates(trace, |_| true), list_seats(trace));
    let folds = Folds::train(trace, |operations| {
        let mut table = RatioTable::default();
        for operation in operations {
            for member in trace.select_members(operation, 3) {
                for access in find_accesses(trace, member, operation.start_us, WINDOW_US) {
                    let is_match = access.shard as usize == operation.shard;
                    for (class, value) in compute_features(operation, access) {
                        table.add_sample(class, is_match.into(), value);
                    }
                }
            }
        }
        table
    });
    Analysis::new(Target::Shard, move |operation| {
        let table = folds.get_model(operation);
        let mut totals = vec![(0.0, 0.0); rates.len()];
        for peer in coalition.list_peers(trace, operation)? {
            seats[peer].iter().for_each(|&shard| totals[shard].0 += 1.0);
            let accesses = find_accesses(trace, peer, operation.start_us, WINDOW_US).iter();
            for access in
                accesses.filter(|access| !is_control || access.shard == operation.shard as u32)
            {
                let features = compute_features(operation, access).into_iter();
                let odds = features.map(|(class, value)| table.compute_odds(class, value));
                totals[access.shard as usize].1 += odds.product::<f32>();
            }
        }
        let scores =
            totals.iter().zip(&rates).map(|(&(seat_count, odds), rate)| match seat_count {
                0.0 => 0.0,
                _ => (MISS_PROBABILITY + odds / (seat_count * rate * WINDOW_US as f32)).ln(),
            });
        Some(scores.collect())
    })
}

/// Finds the shard of another record of the same owner. Each operation stands for a command's request
/// for its record, and the other record's request is added at an offset from a real command.
pub fn find_sibling<'a>(
    trace: &'a Trace,
    offsets: &'a [i64],
    kind: OperationKind,
    is_control: bool,
) -> Analysis<'a> {
    let is_similar = move |access: &Access| access.kind == kind && !is_control;
    let (rates, seats) = (compute_shard_rates(trace, is_similar), list_seats(trace));
    // The offsets are modelled by a Laplace distribution with this scale.
    let scale_us =
        1 + offsets.iter().map(|offset| offset.abs() / offsets.len() as i64).sum::<i64>();
    Analysis::new(Target::Sibling, move |operation| {
        let member = trace.select_members(operation, 1)[0];
        let mut shards = seats[member].clone();
        shards.retain(|&shard| shard != operation.shard);
        shards.shuffle(&mut ChaCha8Rng::seed_from_u64(operation.record as u64));
        shards.truncate(SIBLING_CANDIDATE_COUNT);
        let mut rng = ChaCha8Rng::seed_from_u64(operation.start_us as u64);
        let Some(offset_us) = offsets.choose(&mut rng) else {
            // No member got requests for two of an owner's records.
            return Some(vec![0.0; SIBLING_CANDIDATE_COUNT]);
        };
        let others = find_accesses(trace, member, operation.start_us - 8 * scale_us, 16 * scale_us);
        let others = (others.iter().filter(|access| is_similar(access)))
            .map(|access| (access.shard as usize, access.time_us - operation.start_us));
        let mut likelihoods = vec![MISS_PROBABILITY; SIBLING_CANDIDATE_COUNT];
        for (shard, offset_us) in others.chain([(*shards.first()?, *offset_us)]) {
            if let Some(index) = shards.iter().position(|&candidate| candidate == shard) {
                let density = (-offset_us.abs() as f32 / scale_us as f32).exp();
                likelihoods[index] += density / (2.0 * scale_us as f32 * rates[shard]);
            }
        }
        Some(likelihoods.into_iter().map(f32::ln).collect())
    })
}

/// Like [`find_sibling`], for requests at independent, uniform times within `spread`. That is longer
/// than a trace, so the other users' requests are a Poisson process with the trace's mean rate.
pub fn find_spread_sibling(
    trace: &Trace,
    spread: Duration,
    kind: OperationKind,
    is_control: bool,
) -> Analysis<'_> {
    let similar_count = trace.operations.iter().filter(|operation| operation.kind == kind).count();
    let shard_count = trace.get_committees(0).len() as u32;
    let mean_interval =
        Duration::from_micros(trace.duration_us as u64) * shard_count / similar_count.max(1) as u32;
    let requests_per_spread = spread.div_duration_f32(mean_interval);
    // `offset` is in units of `spread`. The difference of two uniform times has a triangular density.
    let compute_ratio = move |offset: f32| (1.0 - offset.abs()) / requests_per_spread;
    Analysis::new(Target::Sibling, move |operation| {
        let mut rng = ChaCha8Rng::seed_from_u64(operation.start_us as u64);
        let mut likelihoods = vec![MISS_PROBABILITY; SIBLING_CANDIDATE_COUNT];
        likelihoods[0] += compute_ratio(rng.random::<f32>() - rng.random::<f32>());
        for likelihood in likelihoods.iter_mut().filter(|_| !is_control) {
            let mut time = draw_interval(mean_interval, &mut rng);
            while time < 2 * spread {
                *likelihood += compute_ratio(time.div_duration_f32(spread) - 1.0);
                time += draw_interval(mean_interval, &mut rng);
            }
        }
        Some(likelihoods.into_iter().map(f32::ln).collect())
    })
}

impl Coalition {
    /// Returns `None` unless the coalition sees both the client and a member.
    fn list_peers(self, trace: &Trace, operation: &Operation) -> Option<Vec<usize>> {
        let peer_count = match self {
            Self::Members(count) => return Some(trace.select_members(operation, count)),
            Self::Random(count) => count,
        };
        let members = trace.select_members(operation, SHARE_COUNT);
        draw_peers(trace, operation, peer_count)
            .filter(|peers| members.iter().any(|member| peers.contains(member)))
    }
}

/// Draws `peer_count` peers for the record of `operation`. `None` unless one is the user's guard.
pub fn draw_peers(trace: &Trace, operation: &Operation, peer_count: usize) -> Option<Vec<usize>> {
    let mut rng = ChaCha8Rng::seed_from_u64((operation.record << 20 | operation.shard) as u64);
    let peers = index::sample(&mut rng, trace.network.neighbors.len(), peer_count).into_vec();
    peers.contains(&trace.network.guards[trace.user_guards[operation.user]]).then_some(peers)
}

fn find_accesses(trace: &Trace, peer: usize, start_us: i64, duration_us: i64) -> &[Access] {
    let accesses = &trace.accesses[peer];
    let find_index = |time_us| accesses.partition_point(|access| access.time_us < time_us);
    &accesses[find_index(start_us)..find_index(start_us + duration_us)]
}

/// Returns the class and the value of the delay, of the size ratio and of the kinds' equality.
fn compute_features(operation: &Operation, access: &Access) -> [(usize, i64); 3] {
    let size_ratio = operation.client_bytes as f32 / f32::from(access.cell_count);
    [
        (0, (access.time_us - operation.start_us) / DELAY_BIN_US),
        (1, (SIZE_BINS_PER_OCTAVE * size_ratio.log2()) as i64),
        (2, (access.kind == operation.kind).into()),
    ]
}

/// Returns the accesses a microsecond that one member has for each shard. No rate is 0.
fn compute_shard_rates(trace: &Trace, is_counted: impl Fn(&Access) -> bool) -> Vec<f32> {
    let mut counts = vec![SHARE_COUNT; trace.get_committees(0).len()];
    let accesses = trace.accesses.iter().flatten().filter(|access| is_counted(access));
    accesses.for_each(|access| counts[access.shard as usize] += 1);
    let exposure_us = SHARE_COUNT as f32 * trace.duration_us as f32;
    counts.into_iter().map(|count| count as f32 / exposure_us).collect()
}

/// Returns the initial shards of each peer.
fn list_seats(trace: &Trace) -> Vec<Vec<usize>> {
    let mut seats = vec![Vec::new(); trace.count_peers()];
    for (shard, committee) in trace.get_committees(0).iter().enumerate() {
        committee.iter().for_each(|&member| seats[usize::from(member)].push(shard));
    }
    seats
}
