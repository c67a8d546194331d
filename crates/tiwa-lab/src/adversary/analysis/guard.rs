//! A guard infers a client's committee from entry relays and round trips.
//!
//! It knows the topology, and learns each member's round trips from its own cover circuits.

use std::{collections::HashMap, sync::OnceLock};

use super::{
    Analysis, Target, add_scores,
    learning::{
        Folds, MemberEvidence, RatioTable, iter_scored_circuits, score_committees,
        sum_over_committees,
    },
};
use crate::adversary::trace::{Circuit, Operation, Trace};

const BIN_US: i64 = 20_000;
/// Round trips further than this many bins from the median count as equal.
const MAX_BIN: i64 = 24;
const MAX_HELD_OUT_CIRCUITS: usize = 50_000;
/// Longer circuits wait in queues.
const MAX_SHORT_CELLS: usize = 5;
/// This many consecutive short circuits share a median, so that it follows the reply slots.
const CIRCUITS_PER_MEDIAN: usize = 32;
const LINK_COUNT: usize = 3;
/// The control gives each member a round trip of its own, within a range of this width.
const CONTROL_LATENCY_SPREAD_US: usize = 800_000;

struct Guard<'a> {
    trace: &'a Trace,
    is_control: bool,
    /// By length class, each with the time from which it applies.
    median_round_trips: HashMap<usize, Vec<(i64, i64)>>,
    /// For each entry relay, whether it has a path to each peer.
    reachable_peers: Vec<OnceLock<Vec<bool>>>,
    /// For each peer, the bin of its median round trip, plus [`MAX_BIN`].
    latency_groups: Vec<usize>,
}

#[derive(Default)]
struct Tables {
    /// Round trips minus a peer's latency group, by whether it is the member. All peers share it, so
    /// it needs far fewer circuits than their profiles.
    latency: RatioTable,
    /// How often an operation enters at a peer, by whether that is a member.
    entry_use: RatioTable,
}

pub fn build_analysis(trace: &Trace, is_control: bool) -> Analysis<'_> {
    let reachable_peers = vec![OnceLock::new(); trace.count_peers()];
    let mut guard = Guard {
        trace,
        is_control,
        median_round_trips: HashMap::new(),
        reachable_peers,
        latency_groups: Vec::new(),
    };
    guard.median_round_trips = guard.compute_medians();
    let (profiles, reliability) = guard.learn_profiles();
    guard.latency_groups = guard.group_members_by_latency();
    let folds = Folds::train(trace, |operations| guard.learn_tables(operations));
    Analysis::new(Target::Shard, move |operation| {
        let Tables { latency, entry_use } = folds.get_model(operation);
        let mut scores = score_committees(trace, operation, &|circuit| {
            let (class, bin) = guard.classify_circuit(circuit);
            let ratios = profiles.compute_ratios(class, bin, trace.count_peers());
            let (length_class, exact_bin) =
                (circuit.get_length_class(), guard.compute_bin(circuit));
            let compute_odds = |group| latency.compute_odds(length_class, exact_bin - group);
            let latency_ratios = Vec::from_iter((0..=2 * MAX_BIN).map(compute_odds));
            let evidence =
                guard.get_reachable_peers(circuit).iter().zip(ratios).zip(&guard.latency_groups);
            let evidence = evidence.map(|((&has_path, ratio), &group)| {
                let weight = f32::from(has_path);
                let ratio = (1.0 + reliability * (ratio - 1.0)) * latency_ratios[group];
                MemberEvidence { weight, weighted_ratio: weight * ratio }
            });
            Some(evidence.collect())
        });
        let odds = [0, 1].map(|is_favoured| entry_use.compute_odds(0, is_favoured).ln());
        let favoured = guard.find_favoured_entries(operation).into_iter();
        let peer_scores: Vec<_> = favoured.map(|is_favoured| odds[is_favoured as usize]).collect();
        add_scores(&mut scores, &sum_over_committees(trace, operation, &peer_scores));
        Some(scores)
    })
}

fn is_long(circuit: &Circuit) -> bool {
    circuit.request_cell_count + circuit.reply_cell_count > MAX_SHORT_CELLS
}

impl Guard<'_> {
    fn get_round_trip_us(&self, circuit: &Circuit) -> i64 {
        let spread_us = usize::from(self.is_control) * CONTROL_LATENCY_SPREAD_US;
        let offset_us = spread_us * circuit.get_member().peer / self.trace.count_peers();
        circuit.get_round_trip_us() + offset_us as i64 - spread_us as i64 / 2
    }

    fn compute_medians(&self) -> HashMap<usize, Vec<(i64, i64)>> {
        let mut round_trips = HashMap::<_, Vec<_>>::new();
        let circuits = self.trace.operations.iter().flat_map(iter_scored_circuits);
        for circuit in circuits.chain(&self.trace.cover_circuits) {
            let samples =
                round_trips.entry((circuit.get_length_class(), is_long(circuit))).or_default();
            samples.push((circuit.hops[0].opened_us, circuit.get_round_trip_us()));
        }
        let compute_median = |samples: &mut [(i64, i64)]| {
            let start_us = samples[0].0;
            samples.sort_unstable_by_key(|&(_, round_trip_us)| round_trip_us);
            (start_us, samples[samples.len() / 2].1)
        };
        let medians = round_trips.into_iter().map(|((class, is_long), mut samples)| {
            samples.sort_unstable();
            let chunk_length = if is_long { usize::MAX } else { CIRCUITS_PER_MEDIAN };
            (class, samples.chunks_mut(chunk_length).map(compute_median).collect())
        });
        medians.collect()
    }

    /// Returns the bin of the round trip's excess over the median of its length class.
    fn compute_bin(&self, circuit: &Circuit) -> i64 {
        let medians = &self.median_round_trips[&circuit.get_length_class()];
        let count = medians.partition_point(|&(start_us, _)| start_us <= circuit.hops[0].opened_us);
        let excess_us = self.get_round_trip_us(circuit) - medians[count - 1].1;
        (excess_us + BIN_US / 2).div_euclid(BIN_US)
    }

    /// Returns whether the circuit is long enough to wait in queues, and its clamped bin.
    fn classify_circuit(&self, circuit: &Circuit) -> (usize, i64) {
        let bin = self.compute_bin(circuit).clamp(-MAX_BIN, MAX_BIN);
        (usize::from(is_long(circuit)), bin)
    }

    /// Returns the round trips by member, and how much of their differences held-out circuits confirm.
    fn learn_profiles(&self) -> (RatioTable, f32) {
        let circuits = &self.trace.cover_circuits;
        let (held_out, training) = circuits.split_at(MAX_HELD_OUT_CIRCUITS.min(circuits.len() / 4));
        let (mut profiles, mut gain, mut variance) = (RatioTable::default(), 0.0, f32::EPSILON);
        for circuit in training {
            let (class, bin) = self.classify_circuit(circuit);
            profiles.add_sample(class, circuit.get_member().peer, bin);
        }
        for (circuit, other) in held_out.iter().zip(training) {
            let (class, bin) = self.classify_circuit(circuit);
            let ratios = profiles.compute_ratios(class, bin, self.trace.count_peers());
            gain += ratios[circuit.get_member().peer] - 1.0;
            variance += (ratios[other.get_member().peer] - 1.0).powi(2);
        }
        (profiles, f32::clamp(gain / variance, 0.0, 1.0))
    }

    fn group_members_by_latency(&self) -> Vec<usize> {
        let mut member_bins = vec![vec![0]; self.trace.count_peers()];
        for circuit in &self.trace.cover_circuits {
            let (class, bin) = self.classify_circuit(circuit);
            member_bins[circuit.get_member().peer].extend((class == 0).then_some(bin));
        }
        member_bins.iter_mut().for_each(|bins| bins.sort_unstable());
        member_bins.iter().map(|bins| (bins[bins.len() / 2] + MAX_BIN) as usize).collect()
    }

    fn get_reachable_peers(&self, circuit: &Circuit) -> &[bool] {
        let entry_relay = circuit.hops[0].peer;
        self.reachable_peers[entry_relay].get_or_init(|| {
            let mut has_path = vec![false; self.trace.count_peers()];
            let mark_end = &mut |path: &[usize]| has_path[path[LINK_COUNT]] = true;
            self.trace.network.visit_paths(&mut vec![entry_relay], LINK_COUNT, mark_end);
            has_path
        })
    }

    /// Returns whether each peer is the entry relay of more circuits than the mean.
    fn find_favoured_entries(&self, operation: &Operation) -> Vec<bool> {
        let guard = self.trace.user_guards[operation.user];
        let mean_count = operation.circuits.len() / self.trace.network.entry_relays[guard].len();
        let mut counts = vec![0; self.trace.count_peers()];
        operation.circuits.iter().for_each(|circuit| counts[circuit.hops[0].peer] += 1);
        counts.into_iter().map(|count| count > mean_count).collect()
    }

    fn learn_tables(&self, operations: &[&Operation]) -> Tables {
        let mut tables = Tables::default();
        for operation in operations {
            let committee = self.trace.get_committees(operation.start_us)[operation.shard];
            let favoured = self.find_favoured_entries(operation);
            for &peer in &self.trace.network.entry_relays[self.trace.user_guards[operation.user]] {
                let is_member = committee.contains(&(peer as u16));
                tables.entry_use.add_sample(0, is_member.into(), favoured[peer].into());
            }
        }
        let circuits = operations.iter().flat_map(|operation| iter_scored_circuits(operation));
        let decoys = self.trace.cover_circuits.iter().rev().cycle();
        for (circuit, decoy) in circuits.zip(decoys) {
            for (is_member, peer) in
                [decoy, circuit].map(|circuit| circuit.get_member().peer).into_iter().enumerate()
            {
                let excess = self.compute_bin(circuit) - self.latency_groups[peer] as i64;
                tables.latency.add_sample(circuit.get_length_class(), is_member, excess);
            }
        }
        tables
    }
}
