//! An observer of every link tests each possible path against a circuit's round trip.
//!
//! The observer knows when every frame left and arrived. For a request that reaches an entry relay,
//! that gives the tick at which the reply would return on each path. The observed tick is then more
//! likely for some members than for others, and so is the reply's phase, its time before that tick.
//! It also sees the client's next step, as if one directly followed every operation with early replies.

use std::collections::HashMap;

use super::{
    Analysis, Target,
    learning::{Folds, MemberEvidence, RatioTable, iter_scored_circuits, score_committees},
    next_step::NextStep,
};
use crate::adversary::{
    frames::{LinkFrames, MIN_PROCESSING_US, PaddedLinks, compute_last_cell_delay_us},
    trace::{Circuit, Hop, Network, Trace},
};

const BIN_US: i64 = 10_000;
/// The last bin holds all longer round trips.
const BIN_COUNT: usize = 200;
/// The processing time is fitted up to this value, in these steps, on this many operations.
const MAX_PROCESSING_US: i64 = 8000;
const PROCESSING_STEP_US: usize = 500;
const FITTED_OPERATION_COUNT: usize = 500;
/// A reply's phase is compared with the predicted arrival in these bins, which cover the slowest tick
/// and [`MAX_PROCESSING_US`].
const PHASE_BIN_US: i64 = 1000;
const PHASE_BIN_COUNT: usize = 32;
/// The class of phases in a table whose other classes are circuits' lengths.
const PHASE_CLASS: usize = usize::MAX;
/// That of next steps.
const EARLY_CLASS: usize = usize::MAX - 1;
/// The bin of an entry relay's median round trip, and that of an early reply.
const REFERENCE_BIN: i64 = 60;

/// What the observer sees of one circuit.
struct RoundTrip {
    entry_relay: usize,
    /// The time of bin 0, and the same for a comparison with the early reply.
    start_us: i64,
    early_start_us: i64,
    /// The entry relay's first tick after the reply.
    end_us: i64,
    bin: i64,
    phase_bin: i64,
}

struct Observer<'a> {
    trace: &'a Trace,
    links: PaddedLinks,
    is_control: bool,
    /// In whole bins. Entry relays have their own slots, but a difference of under a bin would only add noise.
    median_round_trips_us: HashMap<SlotKey, i64>,
}

/// An entry relay, and a result of [`get_class`].
type SlotKey = (usize, usize);

/// The state of a depth-first search of all paths from one entry relay.
struct PathSearch<'a> {
    network: &'a Network,
    links: &'a PaddedLinks,
    round_trip: RoundTrip,
    reply_delay_us: i64,
    /// The likelihood ratio of the observed round trip, for each predicted one.
    ratios: Vec<f32>,
    /// The same of the observed phase, for each result of [`RoundTrip::compute_arrival_bin`].
    phase_ratios: Vec<f32>,
    /// The same of the operation's next step, for each predicted time from the early reply.
    early_ratios: Vec<f32>,
    path: Vec<&'a LinkFrames>,
    /// The number of paths to each peer, and the sum of their ratios.
    totals: Vec<(f32, f32)>,
}

pub fn build_analysis(trace: &Trace, is_control: bool) -> Analysis<'_> {
    let (links, median_round_trips_us) = (PaddedLinks::from_trace(trace), HashMap::new());
    let mut observer = Observer { trace, links, is_control, median_round_trips_us };
    observer.fit_processing_time();
    observer.median_round_trips_us = observer.compute_median_round_trips();
    let folds = Folds::train(trace, |operations| {
        let mut table = RatioTable::default();
        for operation in operations {
            let step = NextStep::from_operation(operation);
            for circuit in iter_scored_circuits(operation) {
                observer.add_sample(&mut table, circuit, step);
            }
        }
        trace.cover_circuits.iter().for_each(|it| _ = observer.add_sample(&mut table, it, None));
        table
    });
    Analysis::new(Target::Shard, move |operation| {
        let (table, step) = (folds.get_model(operation), NextStep::from_operation(operation));
        Some(score_committees(trace, operation, &|it| observer.test_paths(table, it, step)))
    })
}

fn get_class(circuit: &Circuit) -> usize {
    2 * circuit.get_length_class() + usize::from(circuit.early_us.is_some())
}

fn get_slot_key(circuit: &Circuit) -> SlotKey {
    (circuit.hops[0].peer, get_class(circuit))
}

fn compute_median(mut samples: Vec<i64>) -> i64 {
    let middle = samples.len() / 2;
    *samples.select_nth_unstable(middle).1
}

/// Returns the bin of the time from `start_us` until `time_us`.
fn compute_bin(start_us: i64, time_us: i64) -> usize {
    ((time_us - start_us + BIN_US / 2) / BIN_US).clamp(0, BIN_COUNT as i64 - 1) as usize
}

impl RoundTrip {
    /// Returns the bin of the time from a predicted reply until the tick after the observed one.
    fn compute_arrival_bin(&self, reply_us: i64) -> usize {
        let bin = (self.end_us + MAX_PROCESSING_US - reply_us) / PHASE_BIN_US;
        bin.clamp(0, PHASE_BIN_COUNT as i64 - 1) as usize
    }
}

impl Observer<'_> {
    /// Selects the processing time that predicts the most hops exactly. Any peer could measure it.
    fn fit_processing_time(&mut self) {
        let operations = self.trace.operations.iter().take(FITTED_OPERATION_COUNT);
        let pairs: Vec<_> = operations
            .flat_map(iter_scored_circuits)
            .flat_map(|circuit| circuit.hops.windows(2))
            .collect();
        let candidates = (MIN_PROCESSING_US..MAX_PROCESSING_US).step_by(PROCESSING_STEP_US);
        let best_us = candidates.max_by_key(|&time_us| {
            self.links.set_processing_time(time_us);
            pairs.iter().filter(|pair| matches!(self.find_used_link(pair), Some((0, _)))).count()
        });
        self.links.set_processing_time(best_us.expect("there are candidates"));
    }

    /// Returns when the request's last cell is first in its queue, and how long the reply's waits.
    fn locate_last_cells(&self, circuit: &Circuit) -> (i64, i64) {
        let opened_us = self.observe_circuit(circuit).0[0].opened_us;
        let link_rate = self.trace.get_epoch(opened_us).link_rate;
        let compute_delay = |cell_count| compute_last_cell_delay_us(link_rate, cell_count);
        (
            opened_us + compute_delay(circuit.request_cell_count),
            compute_delay(circuit.reply_cell_count),
        )
    }

    /// Returns the hops and the time of the reply. The control starts at the last relay.
    fn observe_circuit<'c>(&self, circuit: &'c Circuit) -> (&'c [Hop], i64) {
        match circuit.hops.last_chunk::<2>() {
            Some(hops) if self.is_control => (hops, hops[0].answered_us),
            _ => (&circuit.hops, circuit.returned_us),
        }
    }

    fn compute_median_round_trips(&self) -> HashMap<SlotKey, i64> {
        let (mut own_samples, mut class_samples) =
            (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
        let circuits = self.trace.operations.iter().flat_map(iter_scored_circuits);
        for circuit in circuits.chain(&self.trace.cover_circuits) {
            let (key, round_trip_us) = (get_slot_key(circuit), circuit.get_round_trip_us());
            own_samples.entry(key).or_default().push(round_trip_us);
            class_samples.entry(key.1).or_default().push(round_trip_us);
        }
        let class_medians: HashMap<_, _> =
            class_samples.into_iter().map(|(class, it)| (class, compute_median(it))).collect();
        let medians = own_samples.into_iter().map(|(key, samples)| {
            let (own_us, class_us) = (compute_median(samples), class_medians[&key.1]);
            let median_us = if (own_us - class_us).abs() <= BIN_US { class_us } else { own_us };
            (key, median_us / BIN_US * BIN_US)
        });
        medians.collect()
    }

    fn measure_round_trip(&self, circuit: &Circuit) -> Option<RoundTrip> {
        let (hops, returned_us) = self.observe_circuit(circuit);
        let end_us = self.links.find_next_tick(hops[0].peer, returned_us)?;
        let median_us = match self.is_control {
            true => 0,
            false => *self.median_round_trips_us.get(&get_slot_key(circuit))?,
        };
        let first_tick_us = self.links.find_next_tick(hops[0].peer, hops[0].opened_us)?;
        let start_us = first_tick_us + median_us - REFERENCE_BIN * BIN_US;
        let bin = compute_bin(start_us, end_us);
        Some(RoundTrip {
            entry_relay: hops[0].peer,
            start_us,
            early_start_us: circuit.early_us.unwrap_or_default() - REFERENCE_BIN * BIN_US,
            end_us,
            bin: bin as i64,
            phase_bin: if bin < BIN_COUNT - 1 { (end_us - returned_us) / PHASE_BIN_US } else { -1 },
        })
    }

    /// Counts the round trip of `circuit` under the one that its true path predicts.
    fn add_sample(
        &self,
        table: &mut RatioTable,
        circuit: &Circuit,
        next_step: Option<NextStep>,
    ) -> Option<()> {
        let round_trip = self.measure_round_trip(circuit)?;
        let RoundTrip { entry_relay, start_us, early_start_us, bin, phase_bin, .. } = round_trip;
        let hops = self.observe_circuit(circuit).0;
        let path: Option<Vec<_>> =
            hops.windows(2).map(|pair| Some(self.find_used_link(pair)?.1)).collect();
        let path = path?;
        let (request_us, reply_delay_us) = self.locate_last_cells(circuit);
        let delivered_us = (path.iter())
            .try_fold(request_us, |time_us, link| link.outbound.find_delivery_time(time_us))?;
        let reply_us = predict_reply_time(&path, delivered_us + reply_delay_us)?;
        let tick_us = self.links.find_next_tick(entry_relay, reply_us)?;
        table.add_sample(get_class(circuit), compute_bin(start_us, tick_us), bin);
        if let Some(step) = next_step.filter(|_| !self.is_control) {
            table.add_sample(
                EARLY_CLASS,
                compute_bin(early_start_us, tick_us),
                step.classify_circuit(circuit),
            );
        }
        table.add_sample(PHASE_CLASS, round_trip.compute_arrival_bin(reply_us), phase_bin);
        Some(())
    }

    /// Of parallel links between two hops, returns the least error of their times, and its link.
    fn find_used_link(&self, pair: &[Hop]) -> Option<(i64, &LinkFrames)> {
        let (near, far) = (pair[0], pair[1]);
        let compute_error = |peer, predicted_us, actual_us| {
            let find_tick = |time_us| self.links.find_next_tick(peer, time_us);
            Some((find_tick(predicted_us)? - find_tick(actual_us)?).abs())
        };
        let links = self.links.by_peer[near.peer].iter().filter(|link| link.neighbor == far.peer);
        let errors = links.filter_map(|link| {
            let request_us = link.outbound.find_delivery_time(near.opened_us)?;
            let reply_us = link.inbound.find_delivery_time(far.answered_us)?;
            let request_error = compute_error(far.peer, request_us, far.opened_us)?;
            Some((request_error + compute_error(near.peer, reply_us, near.answered_us)?, link))
        });
        errors.min_by_key(|&(error, _)| error)
    }

    fn test_paths(
        &self,
        table: &RatioTable,
        circuit: &Circuit,
        next_step: Option<NextStep>,
    ) -> Option<Vec<MemberEvidence>> {
        let round_trip = self.measure_round_trip(circuit)?;
        let RoundTrip { entry_relay, bin, phase_bin, .. } = round_trip;
        let peer_count = self.links.by_peer.len();
        let (request_us, reply_delay_us) = self.locate_last_cells(circuit);
        let mut search = PathSearch {
            network: &self.trace.network,
            links: &self.links,
            round_trip,
            reply_delay_us,
            ratios: table.compute_ratios(get_class(circuit), bin, BIN_COUNT),
            phase_ratios: table.compute_ratios(PHASE_CLASS, phase_bin, PHASE_BIN_COUNT),
            early_ratios: table.compute_ratios(
                EARLY_CLASS,
                next_step.map_or(-1, |step| step.classify_circuit(circuit)),
                BIN_COUNT,
            ),
            path: Vec::new(),
            totals: vec![(0.0, 0.0); peer_count],
        };
        search.extend_path(entry_relay, request_us, self.observe_circuit(circuit).0.len() - 1);
        let evidence = search.totals.into_iter().map(|(path_count, sum)| match path_count {
            0.0 => MemberEvidence::default(),
            _ => MemberEvidence { weight: 1.0, weighted_ratio: sum / path_count },
        });
        Some(evidence.collect())
    }
}

/// Returns when the entry relay has a reply that the last peer of `path` sends at `time_us`.
#[inline]
fn predict_reply_time(path: &[&LinkFrames], mut time_us: i64) -> Option<i64> {
    for link in path.iter().rev() {
        time_us = link.inbound.find_delivery_time(time_us)?;
    }
    Some(time_us)
}

impl PathSearch<'_> {
    /// Adds every path with `link_count` more links from `peer`, which has the request at `time_us`.
    fn extend_path(&mut self, peer: usize, time_us: i64, link_count: usize) {
        let RoundTrip { entry_relay, start_us, early_start_us, .. } = self.round_trip;
        for link in &self.links.by_peer[peer] {
            let next = link.neighbor;
            if (link_count == 1 || self.network.is_relay(next))
                && next != entry_relay
                && self.path.iter().all(|earlier| earlier.neighbor != next)
                && let Some(time_us) = link.outbound.find_delivery_time(time_us)
            {
                self.path.push(link);
                if link_count > 1 {
                    self.extend_path(next, time_us, link_count - 1);
                } else if let Some(reply_us) =
                    predict_reply_time(&self.path, time_us + self.reply_delay_us)
                    && let Some(tick_us) = self.links.find_next_tick(entry_relay, reply_us)
                {
                    let ratio = self.ratios[compute_bin(start_us, tick_us)]
                        * self.phase_ratios[self.round_trip.compute_arrival_bin(reply_us)]
                        * self.early_ratios[compute_bin(early_start_us, tick_us)];
                    let (path_count, sum) = &mut self.totals[next];
                    (*path_count, *sum) = (*path_count + 1.0, *sum + ratio);
                }
                self.path.pop();
            }
        }
    }
}
