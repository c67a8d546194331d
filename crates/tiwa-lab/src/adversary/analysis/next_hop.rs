//! Relays infer the shard of a user's record from the next hops of its circuits.
//!
//! They are told which of their circuits belong to the record. Real ones must find those among all
//! others by the times on the user's link, so the scores are upper bounds.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::OnceLock,
};

use rand::{SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::vss::SHARE_COUNT;

use super::{Analysis, Target, coincidence::draw_peers, learning::sum_over_committees};
use crate::adversary::trace::{Operation, Trace};

/// The likelihood of an observation that no initial path to a committee explains.
const MIN_LIKELIHOOD: f32 = 1e-9;

/// The relays whose circuits the adversary sees.
#[derive(Clone, Copy)]
pub enum HostileRelays {
    /// One that is no member of the record, at every position in a circuit.
    One,
    /// The same, only as the entry relay. There it knows the guard, which excludes most circuits.
    OneEntry,
    /// The exit relays among this many peers. They see the client only if one is its guard.
    RandomExits(usize),
    /// Every exit relay.
    AllExits,
}

/// A hop's index in its circuit, its peer and the next peer.
type Observation = [u16; 3];

/// What the hostile relays of one record can observe.
struct Exposure {
    is_hostile: Vec<bool>,
    hop_indexes: Range<usize>,
    /// The probability of each observation in one circuit to each member, in order of observation.
    probabilities: Vec<(Observation, u16, f32)>,
    /// For each shard, the expected number of observations in one circuit.
    shard_rates: Vec<f32>,
}

/// Finds the shard of a client's operation.
pub fn find_shard(trace: &Trace, relays: HostileRelays) -> Analysis<'_> {
    let circuits = trace.operations.iter().flat_map(|operation| &operation.circuits);
    let link_count = circuits.map(|circuit| circuit.hops.len() - 1).max().unwrap_or(1);
    let exposures: BTreeMap<_, _> =
        trace.operations.iter().map(|operation| (operation.record, OnceLock::new())).collect();
    Analysis::new(Target::Shard, move |operation| {
        let compute_exposure = || Exposure::new(trace, operation, relays, link_count);
        let exposure = exposures[&operation.record].get_or_init(compute_exposure).as_ref()?;
        Some(exposure.score_shards(trace, operation))
    })
}

impl HostileRelays {
    fn list_peers(self, trace: &Trace, operation: &Operation) -> Option<Vec<usize>> {
        let relays = (0..trace.count_peers()).filter(|&peer| trace.network.is_relay(peer));
        match self {
            Self::One | Self::OneEntry => {
                let members = trace.select_members(operation, SHARE_COUNT);
                let rng = &mut ChaCha8Rng::seed_from_u64(operation.record as u64);
                Some(vec![relays.filter(|peer| !members.contains(peer)).choose(rng)?])
            }
            Self::RandomExits(peer_count) => draw_peers(trace, operation, peer_count),
            Self::AllExits => Some(relays.collect()),
        }
    }
}

impl Exposure {
    /// Returns `None` if the adversary does not see the client.
    fn new(
        trace: &Trace,
        operation: &Operation,
        relays: HostileRelays,
        link_count: usize,
    ) -> Option<Self> {
        let mut is_hostile = vec![false; trace.count_peers()];
        relays.list_peers(trace, operation)?.into_iter().for_each(|peer| is_hostile[peer] = true);
        let hop_indexes = match relays {
            HostileRelays::One => 0..link_count,
            HostileRelays::OneEntry => 0..1,
            HostileRelays::RandomExits(_) | HostileRelays::AllExits => link_count - 1..link_count,
        };
        let mut exposure =
            Self { is_hostile, hop_indexes, probabilities: Vec::new(), shard_rates: Vec::new() };
        let entry_relays = &trace.network.entry_relays[trace.user_guards[operation.user]];
        let mut probabilities = HashMap::<_, f32>::new();
        let mut member_rates = vec![0.0; trace.count_peers()];
        for &entry_relay in entry_relays {
            // A client draws the entry relay first, and then one of its paths to the member.
            let (mut path_counts, start) = (vec![0; trace.count_peers()], &mut vec![entry_relay]);
            trace.network.visit_paths(start, link_count, &mut |path| {
                path_counts[path[link_count]] += 1;
            });
            trace.network.visit_paths(start, link_count, &mut |path| {
                let member = path[link_count];
                for observation in exposure.iter_observations(path) {
                    let probability = 1.0 / (entry_relays.len() * path_counts[member]) as f32;
                    *probabilities.entry((observation, member as u16)).or_default() += probability;
                    member_rates[member] += probability / SHARE_COUNT as f32;
                }
            });
        }
        let rows = probabilities.into_iter().map(|((seen, member), value)| (seen, member, value));
        exposure.probabilities = rows.collect();
        exposure.probabilities.sort_unstable_by_key(|&(observation, ..)| observation);
        exposure.shard_rates = sum_over_committees(trace, operation, &member_rates);
        Some(exposure)
    }

    fn iter_observations(&self, path: &[usize]) -> impl Iterator<Item = Observation> {
        (self.hop_indexes.clone())
            .filter(|&index| index + 1 < path.len() && self.is_hostile[path[index]])
            .map(|index| [index, path[index], path[index + 1]].map(|value| value as u16))
    }

    /// Treats the number of each observation as Poisson-distributed.
    fn score_shards(&self, trace: &Trace, operation: &Operation) -> Vec<f32> {
        let circuit_count = operation.circuits.len() as f32;
        let mut scores = Vec::from_iter(self.shard_rates.iter().map(|rate| -circuit_count * rate));
        for circuit in &operation.circuits {
            let path: Vec<_> = circuit.hops.iter().map(|hop| hop.peer).collect();
            for observation in self.iter_observations(&path) {
                let start = self.probabilities.partition_point(|&(seen, ..)| seen < observation);
                let rows = self.probabilities[start..].iter();
                let mut member_probabilities = vec![0.0; trace.count_peers()];
                for &(_, member, probability) in rows.take_while(|row| row.0 == observation) {
                    member_probabilities[usize::from(member)] = probability;
                }
                let likelihoods = sum_over_committees(trace, operation, &member_probabilities);
                for (score, likelihood) in scores.iter_mut().zip(likelihoods) {
                    *score += (likelihood + MIN_LIKELIHOOD).ln();
                }
            }
        }
        scores
    }
}
