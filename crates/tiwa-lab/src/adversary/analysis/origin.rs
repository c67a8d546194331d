//! A storage peer infers a circuit's guard from the neighbour that the circuit came from.
//!
//! Each guard has its own entry relays, and so its own numbers of paths through each neighbour.

use std::{collections::BTreeMap, sync::OnceLock};

use rand::{SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::{Analysis, Target, add_scores};
use crate::adversary::trace::{Operation, Trace};

/// Circuits have fewer links than this.
const LINK_COUNT_LIMIT: usize = 4;
/// A member's exit relay does not depend on the entry relay, so the control's paths are shorter.
const MAX_CONTROL_HOP_COUNT: usize = 3;
/// The likelihood of a neighbour through which the initial topology has no path from the guard.
const MIN_LIKELIHOOD: f32 = 1e-3;

struct CuriousPeers<'a> {
    trace: &'a Trace,
    is_member: bool,
    /// The guards of which each peer is an entry relay.
    entry_guards: Vec<Vec<usize>>,
    /// For each peer, distance from the entry relay and neighbour, each guard's log-likelihood.
    likelihoods: Vec<[OnceLock<NeighborLikelihoods>; LINK_COUNT_LIMIT]>,
}

type NeighborLikelihoods = BTreeMap<usize, Vec<f32>>;

/// A user is as likely as their guard. The control has one user for each guard.
pub fn find_user(trace: &Trace, hop_index: Option<usize>, is_control: bool) -> Analysis<'_> {
    let analysis = find_guard(trace, hop_index, is_control);
    if is_control {
        return analysis;
    }
    Analysis::new(Target::User, move |operation| {
        let scores = (analysis.score_operation)(operation)?;
        Some(scores.repeat(Target::User.locate_truth(trace, operation).1 / scores.len()))
    })
}

/// With a `hop_index`, the adversary is that hop of one circuit of every operation. Without, it is
/// one member, and sees all circuits to it.
pub fn find_guard(trace: &Trace, hop_index: Option<usize>, is_control: bool) -> Analysis<'_> {
    let mut entry_guards = vec![Vec::new(); trace.count_peers()];
    for (guard, entry_relays) in trace.network.entry_relays.iter().enumerate() {
        let own_relay = [get_control_entry_relay(trace, guard)];
        let entry_relays = if is_control { &own_relay[..] } else { entry_relays };
        entry_relays.iter().for_each(|&peer| entry_guards[peer].push(guard));
    }
    let likelihoods = vec![Default::default(); trace.count_peers()];
    let peers = CuriousPeers { trace, is_member: hop_index.is_none(), entry_guards, likelihoods };
    Analysis::new(Target::Guard, move |operation| {
        let guard = trace.user_guards[operation.user];
        let mut scores = vec![0.0; trace.network.guards.len()];
        let mut rng = ChaCha8Rng::seed_from_u64(operation.start_us as u64);
        for mut path in list_observed_paths(trace, operation, hop_index) {
            if is_control {
                path = draw_control_path(
                    trace,
                    guard,
                    path.len().min(MAX_CONTROL_HOP_COUNT),
                    &mut rng,
                );
            }
            let &[.., previous, peer] = &path[..] else {
                scores[guard] -= MIN_LIKELIHOOD.ln();
                continue;
            };
            if let Some(likelihoods) = peers.get_likelihoods(peer, path.len() - 1).get(&previous) {
                add_scores(&mut scores, likelihoods);
            }
        }
        Some(scores)
    })
}

/// Guards share one only if there are more guards than relays.
fn get_control_entry_relay(trace: &Trace, guard: usize) -> usize {
    trace.network.relays[guard % trace.network.relays.len()]
}

fn draw_control_path(
    trace: &Trace,
    guard: usize,
    hop_count: usize,
    rng: &mut ChaCha8Rng,
) -> Vec<usize> {
    let mut path = vec![get_control_entry_relay(trace, guard)];
    for _ in 1..hop_count {
        let neighbors = trace.network.neighbors[path[path.len() - 1]].iter().copied();
        let next_hop = neighbors
            .filter(|&peer| trace.network.is_relay(peer) && !path.contains(&peer))
            .choose(rng);
        path.extend(next_hop);
    }
    path
}

/// Returns the paths from the entry relay to the curious peer.
fn list_observed_paths(
    trace: &Trace,
    operation: &Operation,
    hop_index: Option<usize>,
) -> Vec<Vec<usize>> {
    let member = trace.select_members(operation, 1)[0];
    let observed =
        operation.circuits.iter().enumerate().filter_map(|(index, circuit)| match hop_index {
            Some(hop_index) => circuit.hops.get(..=hop_index).filter(|_| index == 0),
            None => (circuit.get_member().peer == member).then_some(&circuit.hops[..]),
        });
    observed.map(|hops| hops.iter().map(|hop| hop.peer).collect()).collect()
}

impl CuriousPeers<'_> {
    /// Returns the entry relay and the previous hop of each path of `link_count` links to `peer`.
    fn list_paths(&self, peer: usize, link_count: usize) -> Vec<(usize, usize)> {
        let mut paths = Vec::new();
        self.trace.network.visit_paths(&mut vec![peer], link_count, &mut |path| {
            if !self.entry_guards[path[link_count]].is_empty() {
                paths.push((path[link_count], path[1]));
            }
        });
        paths
    }

    fn get_likelihoods(&self, peer: usize, link_count: usize) -> &NeighborLikelihoods {
        self.likelihoods[peer][link_count].get_or_init(|| {
            let (mut paths, guard_count) =
                (self.list_paths(peer, link_count), self.trace.network.guards.len());
            paths.sort_unstable();
            let (mut weights, mut totals) = (BTreeMap::new(), vec![0.0; guard_count]);
            for entry_paths in paths.chunk_by(|first, second| first.0 == second.0) {
                // A client draws the entry relay first, and then one of its paths to the member.
                let weight = if self.is_member { 1.0 / entry_paths.len() as f32 } else { 1.0 };
                for &(entry_relay, previous) in entry_paths {
                    let weights = weights.entry(previous).or_insert_with(|| vec![0.0; guard_count]);
                    for &guard in &self.entry_guards[entry_relay] {
                        weights[guard] += weight;
                        totals[guard] += if self.is_member { weight } else { 0.0 };
                    }
                }
            }
            for weights in weights.values_mut() {
                for (weight, total) in weights.iter_mut().zip(&totals) {
                    *weight = (*weight / f32::max(*total, 1.0) + MIN_LIKELIHOOD).ln();
                }
            }
            weights
        })
    }
}
