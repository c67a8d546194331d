//! `tiwa-lab run`: drives real peers with a workload, and checks every answer.

mod command;
mod faults;
mod load;
mod testbed;
mod usage;
mod users;

use std::{iter::repeat_n, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
pub use command::{RunOptions, run_command};
pub use faults::corrupt_files;
use faults::{FaultInjector, FaultLog, find_skip_reason};
use futures_util::{StreamExt, TryStreamExt, future::OptionFuture};
use load::{BatchRunner, Sample, run_arrivals};
use testbed::Testbed;
use tiwa::cluster::PEER_COUNT_RANGE;
use tiwa_client::NetworkView;
use tiwa_protocol::directory::{Directory, LinkRate, PeerId};
use tokio::{
    runtime::Handle,
    time::{Instant, sleep_until},
};
use usage::UsageMeter;
use users::{OperationLog, Users};

use crate::{
    checker::check_history,
    emulator::Emulator,
    history::HistoryEntry,
    live_shares::{Outage, compute_min_live_shares},
    report::{LatencySummary, MemberFaultCount, Report, ResourceUsage},
    schedule::{OperationKind, Schedule},
    workload::Workload,
};

/// The cluster size that workload files are written for.
const WORKLOAD_PEER_COUNT: f64 = 64.0;
const MAX_SMALL_READ_BYTES: usize = 64 << 10;
const USAGE_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The listener, and two sockets for each of at most 16 links a peer on average.
const OPEN_FILES_PER_PEER: usize = 33;
const SPARE_OPEN_FILES: usize = 256;

/// Runs all parts of a run. Dropping the future stops the peers and removes their files.
///
/// Process control blocks the calling thread, so this must not run on a worker thread.
async fn run_workload(
    options: &RunOptions,
    emulator_runtime: &Handle,
) -> Result<(Report, Vec<HistoryEntry>)> {
    let mut workload = Workload::load(&options.workload)?;
    workload.seed = options.seed.unwrap_or(workload.seed);
    workload.duration_s = options.duration_s.unwrap_or(workload.duration_s);
    let (peer_count, external_directory) = resolve_network(options)?;
    let is_external = external_directory.is_some();
    let scale = options.scale.unwrap_or(peer_count as f64 / WORKLOAD_PEER_COUNT);
    let workload = workload.apply_scale(scale)?;
    reserve_open_files(workload.users, (!is_external).then_some(peer_count))?;
    let mut not_applied = list_not_applied(&workload, is_external);
    print_not_applied(&not_applied);
    let Schedule { record_owners, preload_sizes, arrivals } = Schedule::from_workload(&workload);

    let (directory, mut testbed) = match external_directory {
        Some(directory) => (directory, None),
        None => {
            eprintln!("starting {peer_count} peers");
            let RunOptions { tick_ms, cells_per_frame, .. } = *options;
            let emulator = Emulator::new(workload.network, emulator_runtime.clone());
            let testbed =
                Testbed::start(emulator, peer_count, LinkRate { tick_ms, cells_per_frame })?;
            (testbed.cluster.genesis().verify()?, Some(testbed))
        }
    };
    let network = Arc::new(NetworkView::new(directory));
    let origin = Instant::now();
    let users = Arc::new(Users::new(network.clone(), workload.users, &record_owners, origin));
    let runner = BatchRunner::new(users.clone(), network.directory());
    let preload_duration = prepare_users(&runner, preload_sizes, workload.users).await?;

    eprintln!("running {} operations in {} s", arrivals.len(), workload.duration_s);
    let start = Instant::now();
    let duration = Duration::from_secs_f64(workload.duration_s);
    let lag_probe = testbed.as_ref().map(|testbed| testbed.emulator.spawn_lag_probe(duration));
    let load = tokio::spawn(run_arrivals(users.clone(), arrivals, start));
    let (usage, mut fault_log) =
        supervise_peers(testbed.as_mut(), &workload, origin, start).await?;
    print_not_applied(&fault_log.not_applied);
    not_applied.append(&mut fault_log.not_applied);
    let samples = load.await?;
    let emulator_lags = OptionFuture::from(lag_probe).await.transpose()?.unwrap_or_default();

    eprintln!("reading back {} records", record_owners.len());
    if let Some(testbed) = &testbed {
        testbed.wait_for_recovery().await?;
    }
    let sizes = (0..record_owners.len()).map(|record_index| users.get_cached_size(record_index));
    // The checker reports a saved record whose last read is refused as lost.
    let reads = runner
        .run_batch(sizes, |users, item| async move { users.read_record(item.index, true).await });
    reads.count().await;
    let OperationLog { history, member_fault_counts, saved_versions } = users.take_log();
    let saved_versions = saved_versions.join_all().await;
    let exited_peers =
        testbed.as_ref().map(Testbed::list_exited_peers).transpose()?.unwrap_or_default();
    fault_log.outages.extend(exited_peers.iter().map(|peer| {
        let exit_time = origin.elapsed().saturating_sub(peer.log_age);
        Outage::Unreachable(PeerId(peer.index as u32), exit_time..Duration::MAX)
    }));
    // Dropping the testbed here frees the cores for the checker.
    let cluster_start_s = testbed.map(|testbed| testbed.start_duration.as_secs_f64());

    let check = check_history(&history);
    let report = Report {
        workload,
        scale,
        peers: peer_count,
        link_rate: network.directory().link_rate(),
        not_applied,
        read: summarize_latency(&samples, OperationKind::Read, usize::MAX),
        small_read: summarize_latency(&samples, OperationKind::Read, MAX_SMALL_READ_BYTES),
        write: summarize_latency(&samples, OperationKind::Write, usize::MAX),
        delete: summarize_latency(&samples, OperationKind::Delete, usize::MAX),
        check_in: LatencySummary::default(),
        release: (),
        violations: check.violations,
        lost_records: check.lost_record_count,
        min_live_shares: compute_min_live_shares(&saved_versions, &fault_log.outages),
        useful_bytes: samples.iter().map(|sample| sample.useful_bytes as u64).sum(),
        repair_sent_bytes: (),
        usage,
        cluster_start_s,
        preload_s: preload_duration.as_secs_f64(),
        scheduler_lag: samples.iter().map(|sample| Some(sample.scheduler_lag)).collect(),
        emulator_lag: emulator_lags.into_iter().map(Some).collect(),
        faults: fault_log.applied,
        member_faults: member_fault_counts
            .into_iter()
            .map(|((peer_id, kind), count)| MemberFaultCount { peer_id, kind, count })
            .collect(),
        exited_peers: exited_peers
            .into_iter()
            .map(|peer| (peer.index, peer.last_log_line))
            .collect(),
    };
    Ok((report, history))
}

/// Returns the peer count, and the directory of the cluster that `--network` names.
fn resolve_network(options: &RunOptions) -> Result<(usize, Option<Directory>)> {
    let Some(path) = &options.network else {
        let (min, max) = PEER_COUNT_RANGE.into_inner();
        let peer_count = options.peers.filter(|count| PEER_COUNT_RANGE.contains(count));
        return Ok((
            peer_count.with_context(|| format!("--peers must be from {min} to {max}"))?,
            None,
        ));
    };
    let directory = tiwa_peer::read_network_file(path)?.verify()?;
    let peer_count = directory.iter_peers().count();
    ensure!(
        options.peers.is_none_or(|count| count == peer_count),
        "--peers differs from the {peer_count} peers in {path:?}; omit --peers"
    );
    Ok((peer_count, Some(directory)))
}

/// Raises the limit on open files. The emulator adds two sockets to each client's own.
fn reserve_open_files(user_count: usize, emulated_peer_count: Option<usize>) -> Result<()> {
    let emulator_file_count =
        emulated_peer_count.map_or(0, |count| 2 * user_count + count * OPEN_FILES_PER_PEER);
    let required_count = user_count + emulator_file_count + SPARE_OPEN_FILES;
    let limit =
        tiwa_peer::raise_open_file_limit().context("cannot raise the limit on open files")?;
    ensure!(
        limit >= required_count as u64,
        "{user_count} users need {required_count} open files, but the hard limit is {limit}; \
         raise it (ulimit -Hn) or lower --scale"
    );
    Ok(())
}

fn list_not_applied(workload: &Workload, is_external: bool) -> Vec<String> {
    let external_reason = is_external.then_some("--network drives a cluster that runs elsewhere");
    let fields = [
        ("network", external_reason),
        (
            "churn_percent_per_hour",
            (workload.churn_percent_per_hour > 0.0).then_some("joins are not implemented"),
        ),
        (
            "rate_per_s.check_in",
            (workload.rate_per_s.check_in > 0.0).then_some("check-ins are not implemented"),
        ),
        ("release_storm", workload.release_storm.map(|_| "releases are not implemented")),
    ];
    let faults = workload.faults.iter().enumerate().filter_map(|(index, fault)| {
        Some(format!("faults[{index}]: {}", external_reason.or(find_skip_reason(fault, workload))?))
    });
    let fields =
        fields.into_iter().filter_map(|(name, reason)| Some(format!("{name}: {}", reason?)));
    fields.chain(faults).collect()
}

fn print_not_applied(items: &[String]) {
    for item in items {
        eprintln!("not applied: {item}");
    }
}

/// Preloads the records and connects every user. Returns the time that the preload took.
async fn prepare_users(
    runner: &BatchRunner,
    preload_sizes: Vec<usize>,
    user_count: usize,
) -> Result<Duration> {
    eprintln!("preloading {} records", preload_sizes.len());
    let start = Instant::now();
    let writes = runner.run_batch(preload_sizes, |users, item| async move {
        users.write_record(item.index, Some(item.content_bytes)).await
    });
    writes.try_collect::<()>().await.context(
        "a preloaded write failed in every attempt; check that the peers run and have spare CPU",
    )?;
    let preload_duration = start.elapsed();
    eprintln!("connecting {user_count} users");
    let connections = runner.run_batch(repeat_n(0, user_count), |users, item| async move {
        users.connect_user(item.index).await
    });
    connections.try_collect::<()>().await.context("a user cannot connect")?;
    Ok(preload_duration)
}

/// Applies faults and samples resource use until the end of the timed part, which begins at
/// `start`. Every fault is undone on return.
async fn supervise_peers(
    mut testbed: Option<&mut Testbed>,
    workload: &Workload,
    origin: Instant,
    start: Instant,
) -> Result<(ResourceUsage, FaultLog)> {
    let end = start + Duration::from_secs_f64(workload.duration_s);
    let mut meter = UsageMeter::start(testbed.as_deref())?;
    let mut injector = FaultInjector::new(workload, origin, start);
    loop {
        let now = Instant::now();
        let mut deadline = end.min(now + USAGE_SAMPLE_INTERVAL);
        meter.take_sample(testbed.as_deref())?;
        if let Some(testbed) = &mut testbed {
            injector.apply_due_events(testbed, now)?;
            deadline = deadline.min(injector.get_next_deadline().unwrap_or(end));
        }
        if now >= end {
            return Ok((meter.get_usage(), injector.log));
        }
        sleep_until(deadline).await;
    }
}

fn summarize_latency(samples: &[Sample], kind: OperationKind, max_bytes: usize) -> LatencySummary {
    let is_selected = |sample: &&Sample| sample.kind == kind && sample.content_bytes <= max_bytes;
    samples.iter().filter(is_selected).map(|sample| sample.latency).collect()
}
