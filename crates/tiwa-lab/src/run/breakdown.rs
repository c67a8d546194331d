//! Computes where the time went, from the operations' steps and the probes of every machine.

use std::collections::BTreeMap;

use tiwa_protocol::{directory::PeerClass, probe};

use super::{
    load::Sample,
    probes::{
        ENTRY_ROUND_TRIP_SHORT, EXIT_ROUND_TRIP_SHORT, HostTotals, LINK_THREAD_NAME, MEMBER_READ,
        MIDDLE_ROUND_TRIP_SHORT, MachineTotals, OperationSteps, PeerTotals, REPLY_SLOT_WAIT_SHORT,
    },
    read_causes::{count_slow_read_causes, summarize_sizes},
};
use crate::{
    report::LatencySummary,
    schedule::OperationKind,
    time_breakdown::{
        Distribution, LoadInterval, MachineShares, OperationBreakdown, RoleUsage, RunProfile,
        StepMeans, ThreadShares, TimeBreakdown, compute_percentile,
    },
};

const LOAD_INTERVAL_S: u32 = 10;

/// `samples` and each machine's totals in `hosts` cover one period of `duration_s`.
pub fn build_profile(samples: &[Sample], hosts: &[HostTotals], duration_s: f64) -> RunProfile {
    let mut network = HostTotals::default();
    hosts.iter().for_each(|host| network.add_totals(host));
    let summarize_role = |role| {
        let totals = network.sum_roles(|other| other == role);
        let divide_by_time = |value: u64| divide_counts(value, totals.peer_time_us);
        let usage = RoleUsage {
            count: hosts.iter().fold(0.0, |count, host| count + count_peers(host, role)),
            cpu_percent: divide_by_time(totals.cpu_time_us).map(|share| 100.0 * share),
            sent_mbit_per_s: divide_by_time(totals.sent_bytes).map(|bytes| 8.0 * bytes),
        };
        (role, usage)
    };
    let (refusals, mut refusal_causes) =
        (samples.iter().filter_map(Sample::get_refusal), BTreeMap::new());
    refusals.clone().for_each(|(_, cause)| *refusal_causes.entry(cause).or_default() += 1);
    RunProfile {
        roles: [PeerClass::Leaf, PeerClass::Relay, PeerClass::Guard].map(summarize_role).into(),
        refusal_delay: refusals.map(|(delay, _)| Some(delay)).collect(),
        refusal_causes,
        circuits_per_planned_circuit: compute_circuit_ratio(samples.iter()),
        time_breakdown: build_breakdown(samples, hosts, &network, duration_s),
    }
}

/// Returns the latency of the operations that arrived in every 10 s of a timed part of `duration_s`.
pub fn summarize_intervals(samples: &[Sample], duration_s: f64) -> Vec<LoadInterval> {
    let mut intervals = BTreeMap::<_, Vec<_>>::new();
    for sample in samples {
        intervals.entry(sample.offset_s / LOAD_INTERVAL_S).or_default().push(sample);
    }
    let summarize_interval = |(index, samples): (u32, Vec<&Sample>)| {
        let summarize_kind = |kind| {
            let samples = samples.iter().filter(|sample| sample.kind == kind);
            samples.map(|sample| sample.get_latency()).collect::<LatencySummary>()
        };
        let start_s = index * LOAD_INTERVAL_S;
        LoadInterval {
            start_s,
            duration_s: (duration_s - f64::from(start_s)).min(LOAD_INTERVAL_S.into()),
            read: summarize_kind(OperationKind::Read),
            write: summarize_kind(OperationKind::Write),
        }
    };
    intervals.into_iter().map(summarize_interval).collect()
}

fn build_breakdown(
    samples: &[Sample],
    hosts: &[HostTotals],
    network: &HostTotals,
    duration_s: f64,
) -> TimeBreakdown {
    let all_peers = network.sum_roles(|_| true);
    let iter_roles = || network.roles.iter().map(|(&role, totals)| (role, totals));
    let summarize_probes = |totals: &PeerTotals| {
        let names = totals.histograms.keys();
        let rows = names.filter_map(|name| Some((name, summarize_probe(totals, name)?)));
        rows.map(|(name, row)| (convert_probe_name(name), row)).collect()
    };
    let summarize_threads = |totals: &PeerTotals| {
        let names = totals.thread_times_us.keys();
        names.filter_map(|name| Some((name.clone(), summarize_thread(totals, name)?))).collect()
    };
    let machines = hosts.iter().filter_map(|host| compute_shares(&host.machine));
    TimeBreakdown {
        read: break_down_operations(samples, OperationKind::Read, duration_s),
        save: break_down_operations(samples, OperationKind::Write, duration_s),
        slow_read_causes: count_slow_read_causes(samples),
        reads_by_size: summarize_sizes(samples),
        exit_round_trip_ms: summarize_probe(&all_peers, EXIT_ROUND_TRIP_SHORT),
        middle_round_trip_ms: summarize_probe(&all_peers, MIDDLE_ROUND_TRIP_SHORT),
        short_round_trip_ms: summarize_probe(&all_peers, ENTRY_ROUND_TRIP_SHORT),
        reply_slot_wait_ms: summarize_probe(&all_peers, REPLY_SLOT_WAIT_SHORT),
        long_queue_wait_ms: summarize_probe(&all_peers, probe::LONG_QUEUE_WAIT),
        member_read_ms: summarize_probe(&all_peers, MEMBER_READ),
        median_machine: MachineShares::compute_median(&Vec::from_iter(machines)),
        link_thread: iter_roles()
            .filter_map(|(role, totals)| Some((role, summarize_thread(totals, LINK_THREAD_NAME)?)))
            .collect(),
        used_cell_percent: iter_roles()
            .filter_map(|(role, totals)| Some((role, compute_used_percent(totals)?)))
            .collect(),
        probes: iter_roles().map(|(role, totals)| (role, summarize_probes(totals))).collect(),
        threads: iter_roles().map(|(role, totals)| (role, summarize_threads(totals))).collect(),
    }
}

fn break_down_operations(
    samples: &[Sample],
    kind: OperationKind,
    duration_s: f64,
) -> OperationBreakdown {
    let samples = samples.iter().filter(|sample| sample.kind == kind);
    let mut answered: Vec<_> = samples.clone().filter(|it| it.get_latency().is_some()).collect();
    answered.sort_unstable_by_key(|sample| sample.get_latency());
    let latencies_ms: Vec<_> = answered.iter().copied().map(get_latency_ms).collect();
    let count = samples.count();
    let [p50_ms, p90_ms, p99_ms] =
        [500, 900, 990].map(|per_mille| compute_percentile(&latencies_ms, count, per_mille));
    let average_ranks = |first_percent: usize, last_percent: usize| {
        let [first, last] = [first_percent, last_percent].map(|it| it * answered.len());
        average_steps(&answered[first / 100..last.div_ceil(100)])
    };
    OperationBreakdown {
        per_s: count as f64 / duration_s,
        refused_percent: divide_counts(100 * (count - answered.len()) as u64, count as u64),
        p50_ms,
        p90_ms,
        p99_ms,
        typical: average_ranks(45, 55),
        slowest: average_ranks(99, 100),
    }
}

fn get_latency_ms(sample: &Sample) -> f64 {
    sample.get_latency().unwrap_or_default().as_micros() as f64 / 1000.0
}

/// The means of the steps add up to the mean latency of `samples`.
fn average_steps(samples: &[&Sample]) -> Option<StepMeans> {
    let count = (!samples.is_empty()).then_some(samples.len() as f64)?;
    let mut means_ms = [0.0; 5];
    for sample in samples {
        let (steps, end_ms, mut time_ms) = (sample.steps, get_latency_ms(sample), 0.0);
        let times_ms =
            [steps.start_ms, steps.first_request_ms, steps.first_reply_ms, steps.seventh_reply_ms];
        for (mean_ms, next_ms) in
            means_ms.iter_mut().zip(times_ms.map(f64::from).into_iter().chain([end_ms]))
        {
            let next_ms = next_ms.max(time_ms).min(end_ms);
            *mean_ms += (next_ms - std::mem::replace(&mut time_ms, next_ms)) / count;
        }
    }
    let [directory_wait_ms, preparation_ms, first_reply_ms, seventh_reply_ms, remaining_ms] =
        means_ms;
    let compute_percent = |get_count: fn(&OperationSteps) -> u32| {
        100.0 * samples.iter().filter(|sample| get_count(&sample.steps) > 0).count() as f64 / count
    };
    Some(StepMeans {
        directory_wait_ms,
        preparation_ms,
        first_reply_ms,
        seventh_reply_ms,
        remaining_ms,
        circuits_per_planned_circuit: compute_circuit_ratio(samples.iter().copied()),
        content_kib: samples.iter().map(|it| it.content_bytes as f64 / 1024.0).sum::<f64>() / count,
        overdue_percent: compute_percent(|steps| steps.overdue_count),
        failed_percent: compute_percent(|steps| steps.failed_count),
        overloaded_percent: compute_percent(|steps| steps.overloaded_count),
    })
}

fn compute_circuit_ratio<'a>(samples: impl Iterator<Item = &'a Sample> + Clone) -> Option<f64> {
    divide_counts(
        samples.clone().map(|sample| u64::from(sample.steps.circuit_count)).sum(),
        samples.map(|sample| u64::from(sample.steps.planned_circuit_count)).sum(),
    )
}

fn divide_counts(numerator: u64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| numerator as f64 / denominator as f64)
}

/// A report has milliseconds where a probe has microseconds.
fn convert_probe_name(name: &str) -> String {
    name.strip_suffix("_us").map_or_else(|| name.to_owned(), |prefix| format!("{prefix}_ms"))
}

/// Returns the mean number of running peers of `role` on `host`.
pub fn count_peers(host: &HostTotals, role: PeerClass) -> f64 {
    let peer_time_ms = host.roles.get(&role).map_or(0, |totals| totals.peer_time_us / 1000);
    divide_counts(peer_time_ms, host.machine.duration_ms).unwrap_or(0.0)
}

pub fn summarize_probe(totals: &PeerTotals, name: &str) -> Option<Distribution> {
    let histogram = totals.histograms.get(name)?;
    let (count, unit) = (histogram.count_values(), if name.ends_with("_us") { 1e3 } else { 1.0 });
    Some(Distribution {
        per_peer_s: 1e6 * divide_counts(count, totals.peer_time_us)?,
        mean: divide_counts(histogram.get_sum(), count)? / unit,
        p50: histogram.compute_percentile(0.5)? / unit,
        p99: histogram.compute_percentile(0.99)? / unit,
    })
}

pub fn summarize_thread(totals: &PeerTotals, name: &str) -> Option<ThreadShares> {
    let [running, waiting] = totals
        .thread_times_us
        .get(name)?
        .map(|time_us| divide_counts(time_us, totals.peer_time_us));
    Some(ThreadShares { running_percent: 100.0 * running?, waiting_percent: 100.0 * waiting? })
}

fn compute_used_percent(totals: &PeerTotals) -> Option<f64> {
    let [used, capacity] = [probe::FRAME_USED, probe::FRAME_CAPACITY]
        .map(|name| Some(totals.histograms.get(name)?.get_sum()));
    Some(100.0 * divide_counts(used?, capacity?)?)
}

pub fn compute_shares(machine: &MachineTotals) -> Option<MachineShares> {
    let tick_count = machine.cpu_ticks.into_iter().fold(0, u64::saturating_add);
    let [computing, kernel, disk, idle, stolen] =
        machine.cpu_ticks.map(|ticks| Some(100.0 * divide_counts(ticks, tick_count)?));
    let [sent_bytes, sent_packets, dropped_packets] = (machine.interface_counters)
        .map(|count| Some(1000.0 * divide_counts(count, machine.duration_ms)?));
    Some(MachineShares {
        sent_mbit_per_s: 8e-6 * sent_bytes?,
        sent_packets_per_s: sent_packets?,
        dropped_packets_per_s: dropped_packets?,
        computing_percent: computing?,
        kernel_percent: kernel?,
        disk_percent: disk?,
        idle_percent: idle?,
        stolen_percent: stolen?,
        lab_percent: 100.0 * divide_counts(machine.lab_cpu_ticks, tick_count)?,
        dropped_datagrams_per_s: 1000.0
            * divide_counts(machine.dropped_datagram_count, machine.duration_ms)?,
    })
}

#[cfg(test)]
pub mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{run::load::Outcome, time_breakdown::RefusalCause};

    pub fn build_read(outcome: Outcome, circuit_count: u32) -> Sample {
        let steps = OperationSteps {
            start_ms: 20,
            first_request_ms: 21,
            first_reply_ms: 400,
            seventh_reply_ms: 450,
            planned_circuit_count: 9,
            circuit_count,
            ..OperationSteps::default()
        };
        Sample {
            offset_s: 0,
            kind: OperationKind::Read,
            record_index: 0,
            guard_id: None,
            is_guard_local: false,
            scheduler_lag: Duration::ZERO,
            outcome,
            content_bytes: 4096,
            useful_bytes: 4096,
            steps,
        }
    }

    #[test]
    fn steps_add_up_to_the_latency_and_open_operations_count_as_refused() {
        let mut samples = vec![build_read(Outcome::Answered(Duration::from_millis(500)), 9); 96];
        samples.push(build_read(Outcome::Answered(Duration::from_millis(2000)), 18));
        samples
            .push(build_read(Outcome::Refused(Duration::from_millis(70), RefusalCause::Busy), 9));
        samples.extend([build_read(Outcome::Open, 9); 2]);
        let profile = build_profile(&samples, &[], 10.0);
        assert_eq!((profile.refusal_delay.count, profile.refusal_delay.p50_ms), (1, Some(70.0)));
        assert_eq!(profile.refusal_causes, [(RefusalCause::Busy, 1)].into());
        assert_eq!(profile.circuits_per_planned_circuit, Some(1.01));
        let read = profile.time_breakdown.read;
        assert_eq!((read.per_s, read.refused_percent), (10.0, Some(3.0)));
        assert_eq!([read.p50_ms, read.p90_ms, read.p99_ms], [Some(500.0), Some(500.0), None]);
        let [typical, slowest] = [read.typical, read.slowest].map(Option::unwrap);
        assert_eq!(typical.list_steps_ms().map(f64::round), [20.0, 1.0, 379.0, 50.0, 50.0]);
        assert_eq!(slowest.list_steps_ms(), [20.0, 1.0, 379.0, 50.0, 1550.0]);
        assert_eq!(slowest.circuits_per_planned_circuit, Some(2.0));
        assert!(profile.time_breakdown.save.typical.is_none());
    }

    #[test]
    fn roles_are_means_over_the_peers_of_all_machines() {
        let build_host = |cpu_time_us| {
            let totals = PeerTotals {
                peer_time_us: 10_000_000,
                cpu_time_us,
                sent_bytes: 5_000_000,
                ..PeerTotals::default()
            };
            let machine = MachineTotals { duration_ms: 10_000, ..MachineTotals::default() };
            HostTotals { roles: [(PeerClass::Leaf, totals)].into(), machine }
        };
        let roles = build_profile(&[], &[1_000_000, 4_000_000].map(build_host), 10.0).roles;
        let RoleUsage { count, cpu_percent, sent_mbit_per_s } = roles[&PeerClass::Leaf];
        assert_eq!((count, cpu_percent, sent_mbit_per_s), (2.0, Some(25.0), Some(4.0)));
        assert_eq!(roles[&PeerClass::Relay].cpu_percent, None);
    }
}
