//! Applies faults and takes samples during the timed part, and waits for the cluster to recover.

use std::time::Duration;

use anyhow::Result;
use tiwa::cluster::{ClusterPeer, is_cluster_settled, iter_pending_changes};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    faults::{FaultInjector, FaultLog},
    monitor::{Monitor, SAMPLE_INTERVAL},
    probes::{ProbeCollector, ProbeLog},
    testbed::{ExitedPeer, Testbed},
    usage::UsageMeter,
    user_releases::get_unix_time_ms,
};
use crate::{
    live_shares::{Outage, ShareTimeline},
    report::{ChurnSummary, LatencySummary, ResourceUsage},
    workload::Workload,
};

/// Longer than the directory waits before it removes peers that fell silent together.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);
/// A peer has logged its probes this long after they were measured.
const PROBE_LOG_DELAY: Duration = Duration::from_millis(1200);

/// What was measured outside the clients, from the start of the timed part until recovery.
#[derive(Default)]
pub struct Observations {
    pub usage: ResourceUsage,
    pub emulator_lag: LatencySummary,
    pub fault_log: FaultLog,
    pub timeline: ShareTimeline,
    pub churn: Option<ChurnSummary>,
    pub exited_peers: Vec<ExitedPeer>,
    pub probes: ProbeLog,
}

/// Measures only the clients, for a cluster that runs elsewhere.
pub async fn observe_clients(duration: Duration) -> Observations {
    let mut meter = UsageMeter::start(&[], None);
    sleep(duration).await;
    meter.take_sample(&[], None);
    Observations { usage: meter.get_usage(), ..Observations::default() }
}

/// Supervises the timed part of `workload`, and passes its start time to `start_load`. `origin` is
/// the zero of the history's times. Every fault is undone on return.
pub async fn supervise_testbed(
    testbed: &mut Testbed,
    workload: &Workload,
    origin: Instant,
    start_load: impl FnOnce(Instant),
) -> Result<Observations> {
    let duration = Duration::from_secs_f64(workload.duration_s);
    let mut monitor = Monitor::new(testbed.cluster.fetch_directory().await?, origin);
    let peers = monitor.take_sample(&testbed.cluster).await?;
    let mut injector = FaultInjector::new(workload, peers.len());
    injector.take_snapshots(testbed, &monitor)?;

    let mut meter = UsageMeter::start(&peers, Some(&testbed.emulator));
    let lag_probe = testbed.emulator.spawn_lag_probe(duration);
    monitor.start = Instant::now();
    let mut collector = ProbeCollector::new(get_unix_time_ms(), workload.duration_s);
    start_load(monitor.start);
    loop {
        let offset = monitor.start.elapsed();
        let peers = monitor.take_sample(&testbed.cluster).await?;
        meter.take_sample(&peers, Some(&testbed.emulator));
        collect_probes(&mut collector, testbed, &monitor, &peers);
        if offset >= duration {
            break;
        }
        testbed.apply_classes(peers.iter().filter(|peer| !injector.is_paused(peer.index)), true)?;
        injector.apply_due_events(testbed, &mut monitor, offset)?;
        let event_offset = injector.get_next_offset().unwrap_or(duration);
        sleep_until(monitor.start + event_offset.min(offset + SAMPLE_INTERVAL)).await;
    }
    let mut usage = meter.get_usage();
    injector.apply_due_events(testbed, &mut monitor, Duration::MAX)?;
    let peers = monitor.take_sample(&testbed.cluster).await?;
    testbed.apply_classes(&peers, false)?;

    eprintln!("waiting for the last handoffs");
    let recovery_s = wait_for_recovery(testbed, &mut monitor, &mut meter, &mut collector).await?;
    sleep_until(monitor.start + duration + PROBE_LOG_DELAY).await;
    collect_probes(&mut collector, testbed, &monitor, &peers);
    let exited_peers = testbed.list_exited_peers()?;
    for peer in &exited_peers {
        let period = monitor.get_time().saturating_sub(peer.log_age)..Duration::MAX;
        let peer_id = monitor.peer_ids.get(&peer.index);
        monitor.timeline.outages.extend(peer_id.map(|&id| Outage::Unreachable(id, period)));
    }
    let ((churn, timeline), total_usage) = (monitor.into_summary(), meter.get_usage());
    let total_repair_sent_bytes = total_usage.repair_sent_bytes;
    usage.peer_max_rss_bytes = total_usage.peer_max_rss_bytes;
    Ok(Observations {
        usage,
        emulator_lag: lag_probe.await?.into_iter().map(Some).collect(),
        fault_log: injector.log,
        timeline,
        churn: Some(ChurnSummary { recovery_s, total_repair_sent_bytes, ..churn }),
        exited_peers,
        probes: collector.log,
    })
}

fn collect_probes(
    collector: &mut ProbeCollector,
    Testbed { cluster, emulator, .. }: &Testbed,
    monitor: &Monitor,
    peers: &[ClusterPeer],
) {
    collector.take_sample(cluster, peers, monitor.get_directory(), Some(emulator));
}

/// Returns the seconds until the peers that have not exited settled, or `None` after a timeout.
async fn wait_for_recovery(
    testbed: &mut Testbed,
    monitor: &mut Monitor,
    meter: &mut UsageMeter,
    collector: &mut ProbeCollector,
) -> Result<Option<f64>> {
    let start = Instant::now();
    loop {
        let mut peers = monitor.take_sample(&testbed.cluster).await?;
        meter.take_sample(&peers, Some(&testbed.emulator));
        collect_probes(collector, testbed, monitor, &peers);
        peers.retain(|peer| !matches!(testbed.cluster.find_pid(peer.index), Ok(None)));
        if is_cluster_settled(&peers, monitor.get_directory()) {
            return Ok(Some(start.elapsed().as_secs_f64()));
        }
        if start.elapsed() >= RECOVERY_TIMEOUT {
            eprintln!(
                "warning: the cluster has not settled {RECOVERY_TIMEOUT:?} after the timed part"
            );
            for change in iter_pending_changes(&peers, monitor.get_directory()) {
                eprintln!("  {change}");
            }
            return Ok(None);
        }
        sleep(SAMPLE_INTERVAL).await;
    }
}
