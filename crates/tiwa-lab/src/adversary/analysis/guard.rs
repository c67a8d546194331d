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
    round_trip::LONG_PATH_WEIGHT,
};
use crate::adversary::trace::{Circuit, Operation, Trace};

const BIN_US: i64 = 20_000;
/// Round trips further than this many bins from the median count as equal.
const MAX_BIN: i64 = 24;
const MAX_HELD_OUT_CIRCUITS: usize = 50_000;
const SHORT_PATH_LINK_COUNT: usize = 3;
/// The control gives each member a round trip of its own, within a range of this width.
const CONTROL_LATENCY_SPREAD_US: usize = 800_000;

struct Guard<'a> {
    trace: &'a Trace,
    is_control: bool,
    /// By length class.
    median_round_trips: HashMap<usize, i64>,
    /// For each entry relay, whether it has a short path to each peer.
    short_paths: Vec<OnceLock<Vec<bool>>>,
}

#[derive(Default)]
struct Tables {
    /// Round trips, by whether the member has a short path.
    distance: RatioTable,
    /// How often an operation enters at a peer, by whether that is a member.
    entry_use: RatioTable,
}

pub fn build_analysis(trace: &Trace, is_control: bool) -> Analysis<'_> {
    let short_paths = vec![OnceLock::new(); trace.count_peers()];
    let mut guard = Guard { trace, is_control, median_round_trips: HashMap::new(), short_paths };
    guard.median_round_trips = guard.compute_medians();
    let (profiles, reliability) = guard.learn_profiles();
    let folds = Folds::train(trace, |operations| guard.learn_tables(operations));
    Analysis::new(Target::Shard, move |operation| {
        let Tables { distance, entry_use } = folds.get_model(operation);
        let mut scores = score_committees(trace, operation, &|circuit| {
            let (class, bin) = guard.classify_circuit(circuit);
            let distance_ratios = distance.compute_ratios(class, bin, 2);
            let ratios = profiles.compute_ratios(class, bin, trace.count_peers());
            let evidence = guard.get_short_paths(circuit).iter().zip(ratios);
            let evidence = evidence.map(|(&is_short, ratio)| {
                let weight = if is_short { 1.0 } else { LONG_PATH_WEIGHT };
                let ratio = 1.0 + reliability * (ratio - 1.0);
                let weighted_ratio = weight * ratio * distance_ratios[usize::from(is_short)];
                MemberEvidence { weight, weighted_ratio }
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

impl Guard<'_> {
    fn get_round_trip_us(&self, circuit: &Circuit) -> i64 {
        let spread_us = usize::from(self.is_control) * CONTROL_LATENCY_SPREAD_US;
        let offset_us = spread_us * circuit.get_member().peer / self.trace.count_peers();
        circuit.get_round_trip_us() + offset_us as i64 - spread_us as i64 / 2
    }

    fn compute_medians(&self) -> HashMap<usize, i64> {
        let mut round_trips = HashMap::<_, Vec<_>>::new();
        let circuits = self.trace.operations.iter().flat_map(iter_scored_circuits);
        for circuit in circuits.chain(&self.trace.cover_circuits) {
            let times = round_trips.entry(circuit.get_length_class()).or_default();
            times.push(circuit.get_round_trip_us());
        }
        round_trips.values_mut().for_each(|times| times.sort_unstable());
        round_trips.into_iter().map(|(class, times)| (class, times[times.len() / 2])).collect()
    }

    /// Returns whether the circuit is long enough to wait in queues, and its round trip's bin.
    fn classify_circuit(&self, circuit: &Circuit) -> (usize, i64) {
        let excess_us =
            self.get_round_trip_us(circuit) - self.median_round_trips[&circuit.get_length_class()];
        let bin = (excess_us + BIN_US / 2).div_euclid(BIN_US).clamp(-MAX_BIN, MAX_BIN);
        (usize::from(circuit.request_cell_count + circuit.reply_cell_count > 5), bin)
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

    fn get_short_paths(&self, circuit: &Circuit) -> &[bool] {
        let entry_relay = circuit.hops[0].peer;
        self.short_paths[entry_relay].get_or_init(|| {
            let mut has_path = vec![false; self.trace.count_peers()];
            let mark_end = &mut |path: &[usize]| has_path[path[SHORT_PATH_LINK_COUNT]] = true;
            self.trace.network.visit_paths(&mut vec![entry_relay], SHORT_PATH_LINK_COUNT, mark_end);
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
            for circuit in iter_scored_circuits(operation) {
                let (class, bin) = self.classify_circuit(circuit);
                let is_short = self.get_short_paths(circuit)[circuit.get_member().peer];
                tables.distance.add_sample(class, is_short.into(), bin);
            }
            let committee = self.trace.get_committees(operation.start_us)[operation.shard];
            let favoured = self.find_favoured_entries(operation);
            for &peer in &self.trace.network.entry_relays[self.trace.user_guards[operation.user]] {
                let is_member = committee.contains(&(peer as u16));
                tables.entry_use.add_sample(0, is_member.into(), favoured[peer].into());
            }
        }
        tables
    }
}
