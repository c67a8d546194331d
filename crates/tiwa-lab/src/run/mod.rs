//! `tiwa-lab run`: drives real peers with a workload, and checks every answer.

mod batch;
mod breakdown;
mod capture;
mod classes;
mod command;
mod disk_faults;
mod faults;
mod hosts;
mod load;
mod monitor;
mod preload;
mod probes;
mod read_causes;
mod setup;
mod stalls;
mod storm;
mod supervisor;
mod testbed;
mod tokens;
mod usage;
mod user_releases;
mod users;
mod vault;

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use batch::{BatchItem, run_batch};
use breakdown::{build_profile, summarize_intervals};
use capture::Capture;
pub(crate) use classes::{assign_machines, count_designated_peers};
use command::RunOutput;
pub use command::{RunOptions, run_command};
pub(crate) use command::{check_output_paths, execute_run, write_report};
pub use disk_faults::corrupt_files;
use faults::find_skip_reason;
pub use hosts::{HostsCommand, start_traffic_log};
pub(crate) use hosts::{MachineReport, MachineSpread, Phase};
use load::{Sample, SampleLog, run_arrivals};
pub use probes::start_probes;
pub(crate) use read_causes::{DelayCause, SizeLatency};
use setup::{connect_users, preload_records, start_peers, wait_for_planned_start};
use storm::{Storm, count_pollers};
use supervisor::{Observations, observe_clients, supervise_testbed};
use testbed::Testbed;
pub(crate) use testbed::select_link_rate;
use tiwa_client::{Client, NetworkView, Secret};
use tokio::{runtime::Handle, task::JoinSet, time::Instant};
use usage::read_peak_rss_bytes;
use user_releases::get_unix_time_ms;
use users::{OperationLog, Users};
pub use vault::{TaskGroup, VaultOptions, run_vault_command};

use crate::{
    checker::check_history,
    emulator::Emulator,
    report::{LatencySummary, MemberFaultCount, Report},
    schedule::{Arrival, OperationKind, Schedule},
    workload::Workload,
};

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
    is_traced: bool,
) -> Result<RunOutput> {
    let (peer_count, external_network) = resolve_network(options).await?;
    let is_external = external_network.is_some();
    let (mut workload, scale) = options.load_workload(peer_count)?;
    let mut not_applied = list_not_applied(&workload, is_external);
    print_not_applied(&not_applied);
    if find_storm_skip_reason(&workload).is_some() {
        workload.release_storm = None;
    }
    reserve_open_files(&workload, (!is_external).then_some(peer_count))?;
    let Schedule {
        mut record_owners,
        preload_sizes,
        mut arrivals,
        releases,
        check_ins,
        cancellations,
    } = Schedule::from_workload(&workload);
    record_owners.extend(releases.iter().map(|release| release.user_index));

    let (network, mut testbed) = match external_network {
        Some(network) => (network, None),
        None => {
            let emulator = Emulator::new(workload.network, emulator_runtime.clone());
            let designated_count = count_designated_peers(&workload, peer_count);
            let (machines, mut omitted) = assign_machines(&workload, peer_count, designated_count);
            print_not_applied(&omitted);
            not_applied.append(&mut omitted);
            let testbed = Testbed::create(emulator, machines, &workload, options)?;
            (Arc::new(NetworkView::from_genesis(testbed.cluster.genesis())?), Some(testbed))
        }
    };
    let origin = Instant::now();
    let new_record_count = tokens::count_new_records(&arrivals, preload_sizes.len());
    let seed = Secret::generate(&mut rand::rng());
    let users =
        Arc::new(Users::new(network.clone(), &seed, workload.users, &record_owners, origin));
    let storm = Arc::new(Storm::new(users.clone(), releases, &workload, count_pollers(&workload)));
    if is_external {
        tokens::redeem_invitation(options.invite.as_ref(), &users, record_owners.len()).await?;
    }
    let planned_start_ms =
        preload_records(testbed.as_ref(), &users, preload_sizes, &storm, options.storm_setup_s)
            .await?;
    let preload_duration = origin.elapsed();
    let traced_testbed = testbed.as_ref().filter(|_| is_traced);
    let mut capture =
        traced_testbed.map(|testbed| Capture::install(testbed, &workload)).transpose()?;
    let cluster_start_s = testbed.as_mut().map(start_peers).transpose()?;
    if let Some((testbed, cells_per_s)) = testbed.as_ref().zip(options.max_cells_per_s) {
        testbed.limit_link_rate(cells_per_s).await?;
    }
    // A trace attributes every circuit to a record's committee, which the issuer is not.
    if let Some(testbed) = testbed.as_ref().filter(|_| !options.no_tokens && !is_traced) {
        tokens::require_tokens(&testbed.cluster, &users, new_record_count).await?;
    }
    eprintln!("connecting {} users", workload.users);
    match &capture {
        Some(capture) => capture.connect_users(&users).await?,
        None => connect_users(&users, 0..workload.users).await?,
    }
    let recipient_tasks = storm.start_recipients();
    wait_for_planned_start(planned_start_ms).await;

    let (mut load, mut start_ms, mut start_lag) = (JoinSet::new(), 0, Duration::ZERO);
    let sample_log = SampleLog::default();
    let start_load = |start| {
        start_ms = get_unix_time_ms();
        start_lag =
            Duration::from_millis(start_ms.saturating_sub(planned_start_ms.unwrap_or(start_ms)));
        // The storm's deadlines are fixed, so its check-ins do not follow a late start.
        let advance_arrival = |arrival: Arrival| Arrival {
            offset: arrival.offset.saturating_sub(start_lag),
            ..arrival
        };
        arrivals.extend(cancellations.into_iter().map(advance_arrival).chain(check_ins));
        arrivals.sort_by_key(|arrival| arrival.offset);
        eprintln!("running {} operations in {} s", arrivals.len(), workload.duration_s);
        capture.iter_mut().for_each(|capture| capture.start_recording(&users));
        load.spawn(run_arrivals(users.clone(), arrivals, start, sample_log.clone()));
    };
    let Observations {
        mut usage,
        emulator_lag,
        mut fault_log,
        timeline,
        churn,
        exited_peers,
        probes,
    } = if let Some(testbed) = &mut testbed {
        testbed.emulator.suspend_delay(false);
        supervise_testbed(testbed, &workload, origin, start_load).await?
    } else {
        start_load(Instant::now());
        observe_clients(Duration::from_secs_f64(workload.duration_s)).await
    };
    print_not_applied(&fault_log.not_applied);
    not_applied.append(&mut fault_log.not_applied);
    load.join_next().await.expect("the load was started")?;
    let last_fault_end_s = fault_log.applied.iter().map(|fault| fault.end_s).fold(0.0, f64::max);
    let quorum_since_ms = start_ms + (last_fault_end_s * 1000.0) as u64;
    let mut release = storm.stop_recipients(recipient_tasks, quorum_since_ms).await;
    release.start_lag_s = start_lag.as_secs_f64();
    let recording = match capture.zip(testbed.as_ref()) {
        Some((capture, testbed)) => Some(capture.finish(testbed).await?),
        None => None,
    };

    // A stopped directory must not discard the run's result.
    if let Some(testbed) = &testbed
        && let Err(error) = testbed.enter_untimed_mode().await
    {
        eprintln!("warning: {error:#}");
    }
    let final_read_duration =
        read_back_records(&users, Vec::from_iter(0..record_owners.len())).await?;
    let OperationLog { history, member_fault_counts, saved_versions, .. } = users.take_log();
    let samples = sample_log.lock_samples().clone();
    let class_members = testbed.iter().flat_map(|it| it.classes.list_members()).collect();
    // Dropping the testbed here frees the cores for the checker.
    drop(testbed);

    let check = check_history(&history);
    storm.count_outcomes(&mut release);
    release.count_violations(&check.violations);
    let min_live_shares = timeline.compute_min_live_shares(&saved_versions);
    usage.lab_max_rss_bytes = read_peak_rss_bytes(Path::new("/proc/self"));
    let report = Report {
        profile: build_profile(&samples, &[probes.sum_intervals(0..u32::MAX)], workload.duration_s),
        intervals: summarize_intervals(&samples, workload.duration_s),
        class_members,
        workload,
        scale,
        peers: peer_count,
        link_rate: network.directory().link_rate(),
        not_applied,
        read: summarize_latency(&samples, OperationKind::Read, usize::MAX),
        small_read: summarize_latency(&samples, OperationKind::Read, MAX_SMALL_READ_BYTES),
        write: summarize_latency(&samples, OperationKind::Write, usize::MAX),
        delete: summarize_latency(&samples, OperationKind::Delete, usize::MAX),
        check_in: summarize_latency(&samples, OperationKind::CheckIn, usize::MAX),
        release,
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
    let trace = recording.map(|recording| recording.into_trace(&report, &history));
    Ok(RunOutput { report, history, trace })
}

/// Returns the peer count, and the current view of the cluster that `--network` names.
async fn resolve_network(options: &RunOptions) -> Result<(usize, Option<Arc<NetworkView>>)> {
    let Some(path) = &options.network else {
        return Ok((options.get_peer_count()?, None));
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
fn reserve_open_files(workload: &Workload, emulated_peer_count: Option<usize>) -> Result<()> {
    let (user_count, connection_count) = (workload.users, workload.users + count_pollers(workload));
    let emulator_file_count = emulated_peer_count.map_or(0, |count| {
        let pair_count = count * (count - 1) / 2;
        2 * connection_count + count * OPEN_FILES_PER_PEER + pair_count * OPEN_FILES_PER_PEER_PAIR
    });
    let required_count = connection_count + emulator_file_count + SPARE_OPEN_FILES;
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
        ("peer_classes", external_reason.filter(|_| !workload.peer_classes.is_empty())),
        ("designated_fraction", workload.designated_fraction.and(external_reason)),
        ("release_storm", find_storm_skip_reason(workload)),
    ];
    let faults = workload.faults.iter().enumerate().filter_map(|(index, fault)| {
        Some(format!("faults[{index}]: {}", external_reason.or(find_skip_reason(fault, workload))?))
    });
    let fields =
        fields.into_iter().filter_map(|(name, reason)| Some(format!("{name}: {}", reason?)));
    fields.chain(faults).collect()
}

fn find_storm_skip_reason(workload: &Workload) -> Option<&'static str> {
    let storm = workload.release_storm?;
    (storm.first_deadline_s + storm.window_s > workload.duration_s)
        .then_some("first_deadline_s plus window_s is after the end of the run")
}

fn print_not_applied(items: &[String]) {
    for item in items {
        eprintln!("not applied: {item}");
    }
}

/// Collects every release that has fired, reads every other record of `record_indexes`, and returns
/// the time that this took.
async fn read_back_records(users: &Arc<Users>, record_indexes: Vec<usize>) -> Result<Duration> {
    users.wait_for_receipts().await;
    eprintln!("reading back {} records", record_indexes.len());
    let start = Instant::now();
    let sizes = record_indexes.into_iter().map(|index| (index, users.get_cached_size(index)));
    let read_record = |users: Arc<Users>, item: BatchItem| async move {
        let result = users.collect_release(item.index, true).await;
        if result != Ok(true) {
            users.read_record(item.index, true).await?;
        }
        result
    };
    // The checker reports a saved record whose last read is refused as lost.
    run_batch(users, sizes, read_record, |_| Ok(())).await?;
    Ok(start.elapsed())
}

fn summarize_latency(samples: &[Sample], kind: OperationKind, max_bytes: usize) -> LatencySummary {
    let is_selected = |sample: &&Sample| sample.kind == kind && sample.content_bytes <= max_bytes;
    samples.iter().filter(is_selected).map(Sample::get_latency).collect()
}
