//! `tiwa-lab hosts merge`: combines the results of all hosts.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use tiwa_protocol::directory::Role;

use super::{
    churn::merge_churn,
    peer_usage::{PeerUsage, summarize_usage},
    plan::Plan,
    report::{Interval, MergedReport},
    results::{PeerResults, UserResults, read_results},
};
use crate::{
    live_shares::SavedVersion,
    report::MAX_PRINTED_VIOLATIONS,
    run::{
        MAX_SMALL_READ_BYTES, check_output_paths, load::Sample, summarize_latency, write_report,
    },
    schedule::OperationKind,
};

const INTERVAL_S: u32 = 10;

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
    /// Prints the report instead of the summary.
    #[arg(long)]
    json: bool,
}

/// Writes the report. Returns an error if a promise was broken, or a host's results are incomplete.
pub fn merge_results(options: &MergeOptions) -> Result<()> {
    check_output_paths(vec![&options.plan], [&options.report])?;
    ensure!(
        options.until_s.is_none_or(|end| end > options.from_s),
        "--until-s must exceed --from-s"
    );
    let (plan, directory) = (Plan::load(&options.plan)?, &options.results);
    let (peers, users) = (read_results(directory, &plan)?, read_results(directory, &plan)?);
    ensure!(peers.iter().flatten().next().is_some(), "{directory:?} holds no results");
    ensure!(
        users.iter().all(|results| results.len() <= 1),
        "{directory:?} holds the results of several runs of the plan; keep those of one"
    );
    let report = build_report(plan, &peers, users, options);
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
    Ok(())
}

/// `peers` and `users` are indexed by host.
fn build_report(
    plan: Plan,
    peers: &[Vec<PeerResults>],
    users: Vec<Vec<UserResults>>,
    &MergeOptions { from_s, until_s, .. }: &MergeOptions,
) -> MergedReport {
    let is_incomplete = |&index: &usize| {
        let is_checked = users[index].iter().any(|results| results.is_complete);
        peers[index].is_empty() || plan.hosts[index].has_users != is_checked
    };
    let incomplete_hosts = (0..plan.hosts.len()).filter(is_incomplete).collect();
    let users: Vec<_> = users.into_iter().flatten().collect();
    let offsets = from_s..until_s.unwrap_or(u32::MAX);
    let period = plan.convert_offset(from_s.into())..plan.convert_offset(offsets.end.into());
    let mut samples: Vec<_> = users.iter().flat_map(|results| &results.samples).copied().collect();
    let intervals = summarize_intervals(&mut samples);
    samples.retain(|sample| offsets.contains(&sample.offset_s));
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
        write: summarize_latency(&samples, OperationKind::Write, usize::MAX),
        check_in: summarize_latency(&samples, OperationKind::CheckIn, usize::MAX),
        scheduler_lag: samples.iter().map(|sample| Some(sample.scheduler_lag)).collect(),
        useful_bytes: samples.iter().map(|sample| sample.useful_bytes as u64).sum(),
        storage_peers: summarize_peers(|peer| peer.role == Role::Storage),
        guards: summarize_peers(|peer| peer.role == Role::Guard),
        authorities: summarize_peers(|peer| peer.is_authority),
        intervals,
        release_delay: users.iter().flat_map(|results| &results.release_delays).copied().collect(),
        start_lag_s: start_lag.as_secs_f64(),
        recovery_s: recoveries.iter().flatten().max().map(Duration::as_secs_f64),
        violation_counts,
        violation_examples: examples.take(MAX_PRINTED_VIOLATIONS).collect(),
        lost_records: users.iter().map(|results| results.lost_record_count).sum(),
        exited_peers: peers.iter().flatten().map(|results| results.exited_count).sum(),
        incomplete_hosts,
        churn: merge_churn(&plan, peers, versions, &period),
        workload: plan.workload,
    }
}

fn summarize_intervals(samples: &mut [Sample]) -> Vec<Interval> {
    let get_start_s = |sample: &Sample| sample.offset_s / INTERVAL_S * INTERVAL_S;
    samples.sort_unstable_by_key(get_start_s);
    let chunks = samples.chunk_by(|first, second| get_start_s(first) == get_start_s(second));
    let intervals = chunks.map(|chunk| Interval {
        start_s: get_start_s(&chunk[0]),
        read: summarize_latency(chunk, OperationKind::Read, usize::MAX),
        write: summarize_latency(chunk, OperationKind::Write, usize::MAX),
    });
    intervals.collect()
}
