//! The report of `tiwa-lab adversary` and `tiwa-lab score`.

use std::{fmt, time::Duration};

use anyhow::{Result, ensure};
use serde::Serialize;
use tiwa_crypto::vss::SHARE_COUNT;
use tiwa_protocol::placement::QUORUM;

use super::{
    analysis::{Label, visit_analyses},
    statistics::Estimate,
    tally::{Accuracy, Tally},
    trace::{Operation, Trace},
};
use crate::report::LatencySummary;

/// Clients receive one epoch within about this time of each other.
const EPOCH_SKEW_US: i64 = 300_000;

/// Accumulates the trials of several traces.
#[derive(Default)]
pub struct Evaluation {
    traces: Vec<TraceSummary>,
    tallies: Vec<(Label, Tally)>,
}

#[derive(Serialize)]
pub struct AdversaryReport {
    traces: Vec<TraceSummary>,
    analyses: Vec<AnalysisResult>,
    pub failed_controls: Vec<&'static str>,
}

#[derive(Serialize)]
struct TraceSummary {
    workload: String,
    is_simulated: bool,
    peers: usize,
    duration_s: f64,
    operation_count: usize,
    cover_circuit_count: usize,
    handoff_count: usize,
    /// The operations that sent circuits both before and after an activation of their shard.
    interrupted_operation_count: usize,
    read_p50_ms: Option<f64>,
    read_p99_ms: Option<f64>,
    /// Of the operations' circuits, until the entry relay had the reply.
    circuit_answer: LatencySummary,
    /// The same until it sent the reply to the guard.
    circuit_round_trip: LatencySummary,
    /// Of the operations with one circuit a member, until the entry relays had sent 7 replies.
    quorum_round_trip: LatencySummary,
}

#[derive(Serialize)]
struct AnalysisResult {
    #[serde(flatten)]
    label: Label,
    candidate_count: usize,
    chance_percent: f64,
    results: Vec<Accuracy>,
}

impl Evaluation {
    /// Runs the analyses whose names contain `name_filter` on `trace`.
    pub fn add_trace(&mut self, trace: &Trace, name_filter: &str) -> Result<()> {
        ensure!(!trace.operations.is_empty(), "the trace has no operation; raise --duration-s");
        let circuits = trace.operations.iter().flat_map(|operation| &operation.circuits);
        let to_duration = |time_us: i64| Some(Duration::from_micros(time_us as u64));
        let entries = circuits.clone().map(|circuit| circuit.hops[0]);
        self.traces.push(TraceSummary {
            workload: trace.workload_name.clone(),
            is_simulated: trace.is_simulated(),
            peers: trace.network.neighbors.len(),
            duration_s: trace.duration_us as f64 / 1e6,
            operation_count: trace.operations.len(),
            cover_circuit_count: trace.cover_circuits.len(),
            handoff_count: trace.epochs.iter().map(|epoch| epoch.activated_shards.len()).sum(),
            interrupted_operation_count: (trace.operations.iter())
                .filter(|operation| spans_activation(trace, operation))
                .count(),
            read_p50_ms: trace.read_latency_ms[0],
            read_p99_ms: trace.read_latency_ms[1],
            circuit_answer: entries
                .map(|hop| to_duration(hop.answered_us - hop.opened_us))
                .collect(),
            circuit_round_trip: circuits
                .map(|circuit| to_duration(circuit.get_round_trip_us()))
                .collect(),
            quorum_round_trip: (trace.operations.iter())
                .filter_map(measure_quorum_round_trip)
                .map(to_duration)
                .collect(),
        });
        visit_analyses(trace, name_filter, &mut |label, analysis| {
            let tally = Tally::run_trials(trace, &analysis)?;
            match self.tallies.iter_mut().find(|(known, _)| *known == label) {
                Some((_, total)) => total.merge(tally)?,
                None => self.tallies.push((label, tally)),
            }
            Ok(())
        })?;
        ensure!(!self.tallies.is_empty(), "no analysis has {name_filter:?} in its name");
        Ok(())
    }

    pub fn into_report(self) -> AdversaryReport {
        let analyses: Vec<_> = (self.tallies.into_iter())
            .map(|(label, tally)| AnalysisResult {
                label,
                candidate_count: tally.candidate_count,
                chance_percent: 100.0 / tally.candidate_count as f64,
                results: tally.estimate_accuracy(),
            })
            .collect();
        let failed = analyses.iter().filter(|analysis| analysis.is_failed_control());
        let failed_controls = failed.map(|analysis| analysis.label.name).collect();
        AdversaryReport { traces: self.traces, analyses, failed_controls }
    }
}

fn measure_quorum_round_trip(operation: &Operation) -> Option<i64> {
    let mut round_trips_us = Vec::from_iter(operation.circuits.iter().map(|circuit| {
        let early_us = circuit.early_us.filter(|&time_us| circuit.hops[0].answered_us <= time_us);
        early_us.unwrap_or(circuit.returned_us) - circuit.hops[0].opened_us
    }));
    (round_trips_us.len() == SHARE_COUNT).then(|| *round_trips_us.select_nth_unstable(QUORUM - 1).1)
}

fn spans_activation(trace: &Trace, operation: &Operation) -> bool {
    let Some(last_circuit) = operation.client_circuits.last() else { return false };
    let epochs = trace.get_epochs_until(last_circuit.sent_us + EPOCH_SKEW_US).iter().rev();
    epochs
        .take_while(|epoch| epoch.time_us >= operation.start_us - EPOCH_SKEW_US)
        .any(|epoch| epoch.activated_shards.contains(&operation.shard))
}

impl AnalysisResult {
    /// After the most operations, a control must be nearer to 100% than to chance.
    fn is_failed_control(&self) -> bool {
        let min_percent = self.chance_percent.midpoint(100.0);
        self.label.control.is_some()
            && self.results.last().is_none_or(|result| result.top_1.percent < min_percent)
    }
}

impl fmt::Display for AdversaryReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_estimate =
            |Estimate { percent, low, high }| format!("{percent:6.2}% ({low:.2} to {high:.2})");
        for AnalysisResult { label, chance_percent, results, .. } in &self.analyses {
            let Label { score, name, control } = label;
            let control = control.map(|text| format!(", control ({text})")).unwrap_or_default();
            writeln!(formatter, "score {score}, {name}{control}: chance {chance_percent:.4}%")?;
            for result in results {
                let unit = if result.is_resampled { "operations, resampled" } else { "trials" };
                writeln!(
                    formatter,
                    "  after {:3}: top-1 {:26} true positives {:26} {} {unit}",
                    result.operation_count,
                    format_estimate(result.top_1),
                    format_estimate(result.true_positive_rate),
                    result.sample_count,
                )?;
            }
        }
        write!(formatter, "failed controls: {}", self.failed_controls.len())
    }
}
