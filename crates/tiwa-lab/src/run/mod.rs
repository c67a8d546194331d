//! `tiwa-lab run`: drives real peers with a workload, and checks every answer.

mod batch;
mod command;
mod disk_faults;
mod faults;
mod load;
mod monitor;
mod preload;
mod supervisor;
mod testbed;
mod usage;
mod users;

use std::{iter::repeat_n, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use batch::{BatchItem, run_batch};
pub use command::{RunOptions, run_command};
pub use disk_faults::corrupt_files;
use faults::find_skip_reason;
use load::{Sample, run_arrivals};
use preload::preload_stores;
use supervisor::{Observations, observe_clients, supervise_testbed};
use testbed::Testbed;
use tiwa::cluster::PEER_COUNT_RANGE;
use tiwa_client::{Client, NetworkView, Secret};
use tokio::{runtime::Handle, task::JoinSet, time::Instant};
use usage::read_peak_rss_bytes;
use users::{OperationLog, Users};

use crate::{
    checker::check_history,
    emulator::Emulator,
    history::HistoryEntry,
    report::{LatencySummary, MemberFaultCount, Report},
    schedule::{OperationKind, Schedule},
    workload::Workload,
};

/// The cluster size that workload files are written for.
const WORKLOAD_PEER_COUNT: f64 = 64.0;
const MAX_SMALL_READ_BYTES: usize = 64 << 10;
/// The listener, and two sockets for each of at most 16 overlay links a peer on average.
const OPEN_FILES_PER_PEER: usize = 33;
/// Two sockets for each of the 3 direct channels between two peers.
const OPEN_FILES_PER_PEER_PAIR: usize = 6;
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
    workload.users = options.users.unwrap_or(workload.users);
    let (peer_count, external_network) = resolve_network(options).await?;
    let is_external = external_network.is_some();
    let scale = options.scale.unwrap_or(peer_count as f64 / WORKLOAD_PEER_COUNT);
    let workload = workload.apply_scale(scale)?;
    reserve_open_files(workload.users, (!is_external).then_some(peer_count))?;
    let mut not_applied = list_not_applied(&workload, is_external);
    print_not_applied(&not_applied);
    let Schedule { record_owners, preload_sizes, arrivals } = Schedule::from_workload(&workload);

    let (network, mut testbed) = match external_network {
        Some(network) => (network, None),
        None => {
            let emulator = Emulator::new(workload.network, emulator_runtime.clone());
            let testbed = Testbed::create(emulator, peer_count, &workload, options)?;
            (Arc::new(NetworkView::from_genesis(testbed.cluster.genesis())?), Some(testbed))
        }
    };
    let origin = Instant::now();
    let users = Arc::new(Users::new(network.clone(), workload.users, &record_owners, origin));
    let preload_duration = preload_records(testbed.as_ref(), &users, preload_sizes).await?;
    let cluster_start_s = testbed.as_mut().map(start_peers).transpose()?;
    connect_users(&users, workload.users).await?;

    let mut load = JoinSet::new();
    let start_load = |start| {
        eprintln!("running {} operations in {} s", arrivals.len(), workload.duration_s);
        load.spawn(run_arrivals(users.clone(), arrivals, start));
    };
    let Observations { mut usage, emulator_lag, mut fault_log, timeline, churn, exited_peers } =
        if let Some(testbed) = &mut testbed {
            testbed.emulator.suspend_delay(false);
            supervise_testbed(testbed, &workload, origin, start_load).await?
        } else {
            start_load(Instant::now());
            observe_clients(Duration::from_secs_f64(workload.duration_s)).await
        };
    print_not_applied(&fault_log.not_applied);
    not_applied.append(&mut fault_log.not_applied);
    let samples = load.join_next().await.expect("the load was started")?;

    // A stopped directory must not discard the run's result.
    if let Some(testbed) = &testbed
        && let Err(error) = testbed.enter_untimed_mode().await
    {
        eprintln!("warning: {error:#}");
    }
    let final_read_duration = read_all_records(&users, record_owners.len()).await?;
    let OperationLog { history, member_fault_counts, saved_versions, .. } = users.take_log();
    // Dropping the testbed here frees the cores for the checker.
    drop(testbed);

    let check = check_history(&history);
    let min_live_shares = timeline.compute_min_live_shares(&saved_versions);
    usage.lab_max_rss_bytes = read_peak_rss_bytes(Path::new("/proc/self"));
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
        min_live_shares,
        useful_bytes: samples.iter().map(|sample| sample.useful_bytes as u64).sum(),
        churn,
        usage,
        cluster_start_s,
        preload_s: preload_duration.as_secs_f64(),
        final_read_s: final_read_duration.as_secs_f64(),
        scheduler_lag: samples.iter().map(|sample| Some(sample.scheduler_lag)).collect(),
        emulator_lag,
        faults: fault_log.applied,
        departures: fault_log.departures,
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

/// Returns the peer count, and the current view of the cluster that `--network` names.
async fn resolve_network(options: &RunOptions) -> Result<(usize, Option<Arc<NetworkView>>)> {
    let Some(path) = &options.network else {
        let (min, max) = PEER_COUNT_RANGE.into_inner();
        let peer_count = options.peers.filter(|count| PEER_COUNT_RANGE.contains(count));
        return Ok((
            peer_count.with_context(|| format!("--peers must be from {min} to {max}"))?,
            None,
        ));
    };
    let genesis = NetworkView::from_genesis(&tiwa_peer::read_network_file(path)?)?;
    let client = Client::new(Arc::new(genesis), &Secret::generate(&mut rand::rng()));
    client.connect().await.with_context(|| format!("cannot reach the cluster of {path:?}"))?;
    let peer_count = client.network().directory().iter_unremoved_peers().count();
    ensure!(
        options.peers.is_none_or(|count| count == peer_count),
        "--peers differs from the {peer_count} peers in {path:?}; omit --peers"
    );
    Ok((peer_count, Some(client.network())))
}

/// Raises the limit on open files. The emulator adds two sockets to each client's own.
fn reserve_open_files(user_count: usize, emulated_peer_count: Option<usize>) -> Result<()> {
    let emulator_file_count = emulated_peer_count.map_or(0, |count| {
        let pair_count = count * (count - 1) / 2;
        2 * user_count + count * OPEN_FILES_PER_PEER + pair_count * OPEN_FILES_PER_PEER_PAIR
    });
    let required_count = user_count + emulator_file_count + SPARE_OPEN_FILES;
    let limit =
        tiwa_peer::raise_open_file_limit().context("cannot raise the limit on open files")?;
    ensure!(
        limit >= required_count as u64,
        "the peers and {user_count} users need {required_count} open files, but the hard limit \
         is {limit}; raise it (ulimit -Hn), or lower --users or --peers"
    );
    Ok(())
}

fn list_not_applied(workload: &Workload, is_external: bool) -> Vec<String> {
    let external_reason = is_external.then_some("--network drives a cluster that runs elsewhere");
    let fields = [
        ("network", external_reason),
        (
            "churn_percent_per_hour",
            external_reason.filter(|_| workload.churn_percent_per_hour > 0.0),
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

/// Writes records of `sizes`, and returns the time that this took.
async fn preload_records(
    testbed: Option<&Testbed>,
    users: &Arc<Users>,
    sizes: Vec<usize>,
) -> Result<Duration> {
    eprintln!("preloading {} records", sizes.len());
    let start = Instant::now();
    if let Some(testbed) = testbed {
        preload_stores(&testbed.cluster, users, sizes).await?;
        return Ok(start.elapsed());
    }
    let write_record = |users: Arc<Users>, item: BatchItem| async move {
        users.write_record(item.index, Some(item.content_bytes)).await
    };
    run_batch(users, sizes.into_iter(), write_record, Err).await.context(
        "a preloaded write failed in every attempt; check that the peers run and have spare CPU",
    )?;
    users.wait_for_receipts().await;
    Ok(start.elapsed())
}

/// Returns the seconds until all peers were ready.
fn start_peers(testbed: &mut Testbed) -> Result<f64> {
    eprintln!("starting {} peers", testbed.cluster.peer_count());
    let start = Instant::now();
    testbed.emulator.suspend_delay(true);
    testbed.cluster.start()?;
    Ok(start.elapsed().as_secs_f64())
}

async fn connect_users(users: &Arc<Users>, user_count: usize) -> Result<()> {
    eprintln!("connecting {user_count} users");
    let connect_user =
        |users: Arc<Users>, item: BatchItem| async move { users.connect_user(item.index).await };
    run_batch(users, repeat_n(0, user_count), connect_user, Err)
        .await
        .context("a user cannot connect")
}

/// Runs the final read of every record, and returns the time that this took.
async fn read_all_records(users: &Arc<Users>, record_count: usize) -> Result<Duration> {
    users.wait_for_receipts().await;
    eprintln!("reading back {record_count} records");
    let start = Instant::now();
    let sizes = (0..record_count).map(|record_index| users.get_cached_size(record_index));
    let read_record = |users: Arc<Users>, item: BatchItem| async move {
        users.read_record(item.index, true).await
    };
    // The checker reports a saved record whose last read is refused as lost.
    run_batch(users, sizes, read_record, |_| Ok(())).await?;
    Ok(start.elapsed())
}

fn summarize_latency(samples: &[Sample], kind: OperationKind, max_bytes: usize) -> LatencySummary {
    let is_selected = |sample: &&Sample| sample.kind == kind && sample.content_bytes <= max_bytes;
    samples.iter().filter(is_selected).map(|sample| sample.latency).collect()
}
