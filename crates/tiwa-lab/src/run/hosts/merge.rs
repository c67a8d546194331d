//! `tiwa-lab hosts merge`: combines the results of all hosts.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufWriter, Write},
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tiwa_protocol::directory::Role;

use super::{
    audit::{StoreResults, UnreadRecords, compare_digests},
    churn::merge_churn,
    machines::{Phase, PhaseDurations, compute_spread, summarize_machine, summarize_phases},
    peer_usage::{PeerUsage, summarize_usage},
    plan::Plan,
    report::MergedReport,
    results::{PeerResults, UserResults, read_results, select_examples},
};
use crate::{
    live_shares::SavedVersion,
    run::{
        MAX_SMALL_READ_BYTES,
        breakdown::{build_profile, summarize_intervals},
        check_output_paths,
        load::{Outcome, Sample},
        probes::HostTotals,
        summarize_latency, write_report,
    },
    schedule::OperationKind,
};

/// The arguments of `tiwa-lab hosts merge`.
#[derive(Debug, clap::Args)]
pub struct MergeOptions {
    /// The output of `tiwa-lab hosts plan`.
    #[arg(value_name = "PLAN.json")]
    plan: PathBuf,
    /// Holds the result files of every host.
    #[arg(long, value_name = "DIR")]
    results: PathBuf,
    /// Where to write the report.
    #[arg(long, value_name = "REPORT.json")]
    report: PathBuf,
    /// Latency, resource use and repair are measured from this offset in the timed part.
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    from_s: u32,
    /// They and the live shares are measured until this offset [default: the end of the run].
    #[arg(long, value_name = "SECONDS")]
    until_s: Option<u32>,
    /// Where to write the steps of every timed operation, one a line.
    #[arg(long, value_name = "OPERATIONS.jsonl")]
    operations: Option<PathBuf>,
    /// Prints the report instead of the summary.
    #[arg(long)]
    json: bool,
}

/// Writes the report. Returns an error if a promise was broken, or a host's results are incomplete.
pub fn merge_results(options: &MergeOptions) -> Result<()> {
    check_output_paths(vec![&options.plan], options.operations.iter().chain([&options.report]))?;
    ensure!(
        options.until_s.is_none_or(|end| end > options.from_s),
        "--until-s must exceed --from-s"
    );
    let (plan, directory) = (Plan::load(&options.plan)?, &options.results);
    let (peers, mut users) = (read_results(directory, &plan)?, read_results(directory, &plan)?);
    mark_local_guards(&plan, &mut users);
    ensure!(peers.iter().flatten().next().is_some(), "{directory:?} holds no results");
    ensure!(
        users.iter().all(|results| results.len() <= 1),
        "{directory:?} holds the results of several runs of the plan; keep those of one"
    );
    if let Some(path) = &options.operations {
        write_operations(path, &plan, &users).with_context(|| format!("cannot write {path:?}"))?;
    }
    let stores: Vec<Vec<StoreResults>> = read_results(directory, &plan)?;
    let unread_records = plan.untouched_sample.map(|_| compare_digests(stores.iter().flatten()));
    let report = build_report(plan, &peers, users, unread_records, options);
    write_report(&report, &options.report, options.json)?;
    ensure!(
        report.violation_counts.is_empty(),
        "the run broke a promise; see {:?}",
        options.report
    );
    ensure!(
        report.incomplete_hosts.is_empty(),
        "the results of hosts {:?} are missing or incomplete",
        report.incomplete_hosts
    );
    let unconfirmed_count = report.unread_records.map_or(0, |records| records.unconfirmed_count);
    ensure!(
        unconfirmed_count == 0,
        "{unconfirmed_count} unread records are in shards with under 5 complete members; a host \
         checks its stores only once it has been stopped"
    );
    Ok(())
}

/// `users` is indexed by host.
fn mark_local_guards(plan: &Plan, users: &mut [Vec<UserResults>]) {
    let locations = plan.locate_peers();
    for (host_index, results) in users.iter_mut().enumerate() {
        for sample in results.iter_mut().flat_map(|results| &mut results.samples) {
            let location = sample.guard_id.and_then(|id| locations.get(id.0 as usize));
            sample.is_guard_local = location.is_some_and(|&(index, _)| index == host_index);
        }
    }
}

/// `users` is indexed by host.
fn write_operations(path: &Path, plan: &Plan, users: &[Vec<UserResults>]) -> io::Result<()> {
    let (mut file, locations) = (BufWriter::new(File::create(path)?), plan.locate_peers());
    for (host_index, results) in users.iter().enumerate() {
        for sample in results.iter().flat_map(|results| &results.samples) {
            let guard_location = sample.guard_id.and_then(|id| locations.get(id.0 as usize));
            let line = json!({
                "host": host_index,
                "offset_s": sample.offset_s,
                "kind": sample.kind,
                "record_index": sample.record_index,
                "content_bytes": sample.content_bytes,
                "guard_id": sample.guard_id,
                "guard_host": guard_location.map(|&(index, _)| index),
                "latency_ms": sample.get_latency().map(|latency| latency.as_millis()),
                "refusal_cause": sample.get_refusal().map(|(_, cause)| cause),
                "steps": sample.steps,
            });
            writeln!(file, "{line}")?;
        }
    }
    file.flush()
}

fn select_samples(users: &[UserResults], offsets_s: &Range<u32>) -> Vec<Sample> {
    let samples = users.iter().flat_map(|results| &results.samples);
    samples.filter(|sample| offsets_s.contains(&sample.offset_s)).copied().collect()
}

/// `peers` has the results of each run of one host's command.
fn sum_probes(peers: &[PeerResults], offsets_s: &Range<u32>) -> HostTotals {
    let mut sum = HostTotals::default();
    peers
        .iter()
        .for_each(|results| sum.add_totals(&results.probes.sum_intervals(offsets_s.clone())));
    sum
}

/// `peers` and `users` are the results of one host.
fn list_phases(peers: &[PeerResults], users: &[UserResults]) -> PhaseDurations {
    let preload = peers.iter().find_map(|results| results.preload_duration);
    let phases = users.iter().flat_map(|results| results.phases.clone());
    phases.chain(preload.map(|duration| (Phase::Preload, duration))).collect()
}

/// `peers` and `users` are indexed by host.
fn build_report(
    plan: Plan,
    peers: &[Vec<PeerResults>],
    users: Vec<Vec<UserResults>>,
    unread_records: Option<UnreadRecords>,
    &MergeOptions { from_s, until_s, .. }: &MergeOptions,
) -> MergedReport {
    let is_incomplete = |&index: &usize| {
        let is_checked = users[index].iter().any(|results| results.is_complete);
        peers[index].is_empty() || plan.hosts[index].has_users != is_checked
    };
    let incomplete_hosts = (0..plan.hosts.len()).filter(is_incomplete).collect();
    let offsets = from_s..until_s.unwrap_or(u32::MAX);
    let totals: Vec<_> = peers.iter().map(|results| sum_probes(results, &offsets)).collect();
    let machines: Vec<_> = (plan.hosts.iter().enumerate())
        .map(|host @ (index, _)| {
            summarize_machine(host, &select_samples(&users[index], &offsets), &totals[index])
        })
        .collect();
    let read_p99s = (machines.iter().filter(|machine| machine.read.count > 0))
        .map(|machine| (machine.host, machine.read.p99_ms.map(|time_ms| time_ms / 1000.0)));
    let durations: Vec<_> =
        peers.iter().zip(&users).map(|(peers, users)| list_phases(peers, users)).collect();
    let users: Vec<_> = users.into_iter().flatten().collect();
    let period = plan.convert_offset(from_s.into())..plan.convert_offset(offsets.end.into());
    let duration_s = plan.workload.duration_s;
    let intervals = summarize_intervals(&select_samples(&users, &(0..u32::MAX)), duration_s);
    let samples = select_samples(&users, &offsets);
    let cold_samples: Vec<_> = samples.iter().filter(|it| it.record_index > 0).copied().collect();
    let period_s = duration_s.min(offsets.end.into()) - f64::from(from_s);
    let (mut versions, mut violation_counts) = (Vec::new(), BTreeMap::new());
    for (position, results) in users.iter().enumerate() {
        versions.extend(results.saved_versions.iter().map(|version| SavedVersion {
            record_index: version.record_index * users.len() + position,
            ..version.clone()
        }));
        for (description, count) in &results.violation_counts {
            *violation_counts.entry(description.clone()).or_default() += count;
        }
    }
    let summarize_peers = |is_selected: fn(&&PeerUsage) -> bool| {
        let usage = peers.iter().flatten().flat_map(|results| results.usage.values());
        summarize_usage(usage.filter(is_selected), &period)
    };
    let examples = users.iter().flat_map(|results| results.violation_examples.clone());
    let recoveries: Option<Vec<_>> = users.iter().map(|results| results.recovery).collect();
    let start_lag = users.iter().map(|results| results.start_lag).max().unwrap_or_default();
    MergedReport {
        hosts: plan.hosts.len(),
        peers: plan.locate_peers().len(),
        preloaded_records: users.iter().map(|results| results.preloaded_count).sum(),
        from_s,
        until_s,
        read: summarize_latency(&samples, OperationKind::Read, usize::MAX),
        small_read: summarize_latency(&samples, OperationKind::Read, MAX_SMALL_READ_BYTES),
        cold_read: summarize_latency(&cold_samples, OperationKind::Read, usize::MAX),
        write: summarize_latency(&samples, OperationKind::Write, usize::MAX),
        check_in: summarize_latency(&samples, OperationKind::CheckIn, usize::MAX),
        scheduler_lag: samples.iter().map(|sample| Some(sample.scheduler_lag)).collect(),
        useful_bytes: samples.iter().map(|sample| sample.useful_bytes as u64).sum(),
        storage_peers: summarize_peers(|peer| peer.role == Role::Storage),
        guards: summarize_peers(|peer| peer.role == Role::Guard),
        authorities: summarize_peers(|peer| peer.is_authority),
        unfinished_operations: samples.iter().filter(|it| it.outcome == Outcome::Open).count(),
        profile: build_profile(&samples, &totals, period_s),
        machine_read_p99: compute_spread(read_p99s),
        machines,
        phases: summarize_phases(&plan.hosts, &durations),
        intervals,
        release_delay: users.iter().flat_map(|results| &results.release_delays).copied().collect(),
        start_lag_s: start_lag.as_secs_f64(),
        recovery_s: recoveries.iter().flatten().max().map(Duration::as_secs_f64),
        violation_examples: select_examples(examples.collect(), &violation_counts),
        violation_counts,
        lost_records: users.iter().map(|results| results.lost_record_count).sum(),
        exited_peers: peers.iter().flatten().map(|results| results.exited_count).sum(),
        unread_records,
        incomplete_hosts,
        churn: merge_churn(&plan, peers, versions, &period),
        workload: plan.workload,
    }
}
