//! Starts one host's peers, applies its churn and records what they report.

use std::{
    collections::{BTreeMap, VecDeque},
    path::PathBuf,
    time::Duration,
};

use anyhow::Result;
use tiwa::cluster::{ClusterPeer, LocalCluster, PeerAddress, Signal};
use tiwa_protocol::directory::{Directory, PeerId};
use tokio::{
    sync::watch,
    time::{sleep, sleep_until},
};

use super::{
    churn::DirectoryProgress,
    host::HostContext,
    peer_usage::PeerUsage,
    results::{PeerResults, SAVE_INTERVAL},
};
use crate::{
    live_shares::Outage,
    report::{Departure, DirectoryChange},
    run::{
        classes::ClassEmulator,
        monitor::{Monitor, SAMPLE_INTERVAL, count_handoffs},
        probes::ProbeCollector,
    },
    workload::FaultKind,
};

/// Without a signal, the peers stop this long after the timed part. It covers the wait for releases,
/// the recovery and the final reads of every host.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1800);
/// The peers of the whole network start this far apart.
const START_INTERVAL: Duration = Duration::from_millis(2);
/// A longer gap between two samples counts as an outage of the host.
const MAX_SAMPLE_GAP: Duration = Duration::from_secs(5);

struct Supervisor<'a> {
    context: &'a HostContext,
    cluster: &'a mut LocalCluster,
    monitor: Monitor,
    /// The offset in the timed part and the peer's index, in order of time.
    departures: VecDeque<(Duration, usize)>,
    classes: ClassEmulator,
    collector: ProbeCollector,
    /// During a `stall_directory` fault, its start and the peers that it has paused, by index.
    stall: Option<(Duration, BTreeMap<usize, PeerId>)>,
    results: PeerResults,
}

/// Runs until `stop_signal` or [`SHUTDOWN_TIMEOUT`], and sends each new epoch to `directory`.
/// Returns the ID and the configuration file of each peer that has not departed.
pub async fn supervise_peers(
    context: &HostContext,
    cluster: &mut LocalCluster,
    preload_duration: Option<Duration>,
    directory: watch::Sender<Directory>,
    stop_signal: impl Future<Output = ()>,
) -> Result<Vec<(PeerId, PathBuf)>> {
    let HostContext { plan, origin, host_index, .. } = context;
    let mut monitor = Monitor::new(directory.borrow().clone(), *origin);
    monitor.start = *origin + plan.convert_offset(0.0);
    let (machines, core_count) =
        (plan.list_machines(*host_index), plan.hosts[*host_index].core_count);
    let mut supervisor = Supervisor {
        context,
        cluster,
        monitor,
        departures: plan.list_departures(*host_index).into(),
        classes: ClassEmulator::new(&plan.workload, machines, core_count),
        collector: ProbeCollector::new(context.get_start_ms(), plan.workload.duration_s),
        stall: None,
        results: PeerResults { preload_duration, ..PeerResults::default() },
    };
    let deadline = *origin + plan.convert_offset(plan.workload.duration_s) + SHUTDOWN_TIMEOUT;
    tokio::select! {
        result = supervisor.run_peers(directory) => result?,
        () = stop_signal => {}
        () = sleep_until(deadline) => {}
    }
    supervisor.save_results()?;
    let peers = supervisor.monitor.peer_ids.iter().filter(|&(&it, _)| !supervisor.has_departed(it));
    Ok(peers.map(|(&index, &id)| (id, supervisor.cluster.get_config_path(index))).collect())
}

impl Supervisor<'_> {
    async fn run_peers(&mut self, directory: watch::Sender<Directory>) -> Result<()> {
        self.start_peers().await?;
        let mut save_time = Duration::ZERO;
        loop {
            let peers = self.monitor.take_sample(self.cluster).await?;
            if self.monitor.get_directory().epoch() > directory.borrow().epoch() {
                directory.send_replace(self.monitor.get_directory().clone());
            }
            let time = self.monitor.get_time();
            match self.results.running_periods.last_mut() {
                Some([_, end]) if time <= *end + MAX_SAMPLE_GAP => *end = time,
                _ => self.results.running_periods.push([time, time]),
            }
            self.collector.take_sample(self.cluster, &peers, self.monitor.get_directory(), None);
            self.update_stall(&peers, time)?;
            while let Some(index) = self.take_due_departure() {
                self.replace_peer(index)?;
            }
            self.apply_classes(&peers, time)?;
            if time >= save_time {
                save_time = time + SAVE_INTERVAL;
                self.sample_processes(&peers, time)?;
                self.save_results()?;
            }
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    async fn start_peers(&mut self) -> Result<()> {
        // After a restart of the host, these peers have already departed.
        while let Some(index) = self.take_due_departure() {
            if self.cluster.get_peer(index).is_ok() {
                self.cluster.remove_peer(index)?;
            }
        }
        let interval = START_INTERVAL * self.context.plan.hosts.len() as u32;
        for peer in self.cluster.list_peers()? {
            sleep_until(self.context.origin + interval * peer.index as u32).await;
            self.cluster.start_peer(peer.index)?;
        }
        Ok(())
    }

    fn take_due_departure(&mut self) -> Option<usize> {
        let elapsed = self.monitor.start.elapsed();
        self.departures.pop_front_if(|(offset, _)| *offset < elapsed).map(|(_, index)| index)
    }

    fn has_departed(&self, peer_index: usize) -> bool {
        self.results.departures.iter().any(|departure| departure.peer_index == peer_index)
    }

    /// Starts or ends a `stall_directory` fault. Every host pauses its own peers among the
    /// authorities with the lowest IDs.
    fn update_stall(&mut self, peers: &[ClusterPeer], time: Duration) -> Result<()> {
        let plan = &self.context.plan;
        let is_stalled = plan.get_timed_part().contains(&time)
            && plan.workload.faults.iter().any(|fault| {
                let [start, end] =
                    [fault.at_s, fault.at_s + fault.duration_s].map(|it| plan.convert_offset(it));
                fault.kind == FaultKind::StallDirectory && (start..end).contains(&time)
            });
        if let Some((start_time, paused)) = self.stall.take_if(|_| !is_stalled) {
            for (index, peer_id) in paused {
                self.monitor.timeline.outages.push(Outage::Unreachable(peer_id, start_time..time));
                if !self.has_departed(index) {
                    self.cluster.signal_peer(index, Signal::SIGCONT)?;
                }
            }
        } else if is_stalled && self.stall.is_none() {
            let authorities = self.monitor.get_directory().get_authorities();
            let ids = authorities.members.keys().take(authorities.get_honest_threshold());
            let find_index = |id| Some(peers.iter().find(|peer| peer.peer_id == Some(id))?.index);
            let paused: BTreeMap<_, _> =
                ids.filter_map(|&id| Some((find_index(id)?, id))).collect();
            self.classes.suspend_stalls();
            for &index in paused.keys() {
                self.cluster.signal_peer(index, Signal::SIGSTOP)?;
            }
            self.stall = Some((time, paused));
        }
        Ok(())
    }

    fn apply_classes(&mut self, peers: &[ClusterPeer], time: Duration) -> Result<()> {
        let is_paused = |index| self.stall.iter().any(|(_, paused)| paused.contains_key(&index));
        let peers: Vec<_> = peers
            .iter()
            .filter(|peer| !is_paused(peer.index) && !self.has_departed(peer.index))
            .collect();
        let is_timed = self.context.plan.get_timed_part().contains(&time);
        self.classes.apply_classes(self.cluster, peers, None, is_timed)
    }

    /// Suspends peer `index` permanently, so that no connection closes, and starts a new peer.
    fn replace_peer(&mut self, index: usize) -> Result<()> {
        let (time, at_s) = (self.monitor.get_time(), self.monitor.start.elapsed().as_secs_f64());
        let ClusterPeer { peer_id, role, group, status, .. } = self.cluster.get_peer(index)?;
        self.classes.suspend_stalls();
        self.cluster.signal_peer(index, Signal::SIGSTOP)?;
        if let Some(peer_id) = peer_id {
            self.monitor.timeline.outages.push(Outage::Unreachable(peer_id, time..Duration::MAX));
            self.monitor.record_departure(peer_id, time);
        }
        let is_authority = status.is_some_and(|status| status.is_authority);
        let departure = Departure { at_s, peer_index: index, peer_id, role, is_authority };
        self.results.departures.push(departure);
        let HostContext { plan, host_index, .. } = self.context;
        let listen = plan.get_address((*host_index, plan.hosts[*host_index].peer_count + index));
        let (address, machine) =
            (PeerAddress { listen, advertised: listen }, self.classes.get_machine(index));
        let new_index = self.cluster.add_machine(address, group, machine.is_designated)?;
        self.classes.add_peer(new_index, machine);
        Ok(())
    }

    fn sample_processes(&mut self, peers: &[ClusterPeer], time: Duration) -> Result<()> {
        let is_timed = self.context.plan.get_timed_part().contains(&time);
        self.results.exited_count = 0;
        for peer in peers {
            self.results.exited_count += usize::from(self.cluster.find_pid(peer.index)?.is_none());
            if let Some(pid) = peer.pid.filter(|_| is_timed && !self.has_departed(peer.index)) {
                let usage = self.results.usage.entry(pid).or_insert_with(|| PeerUsage::new(peer));
                usage.take_sample(peer, time);
            }
        }
        Ok(())
    }

    fn save_results(&mut self) -> Result<()> {
        let Self { monitor, results, .. } = self;
        // A restart before the timed part is only the first announcement of a founding peer.
        monitor
            .summary
            .directory_events
            .retain(|event| event.at_s > 0.0 || event.change != DirectoryChange::Restarted);
        results.probes.clone_from(&self.collector.log);
        results.peer_ids = monitor.peer_ids.values().copied().collect();
        results.timeline.clone_from(&monitor.timeline);
        results.seal_durations.clone_from(&monitor.seal_durations);
        results.vacated.clone_from(&monitor.vacated);
        results.directory_events.clone_from(&monitor.summary.directory_events);
        let link_rates = monitor.summary.link_rates.iter();
        results.link_rates = link_rates.map(|change| (change.at_s, change.link_rate)).collect();
        results.directory_progress.push(DirectoryProgress {
            at_s: (monitor.get_time().as_secs_f64() - f64::from(self.context.plan.setup_s)),
            epoch: monitor.get_directory().epoch(),
            handoff_count: count_handoffs(monitor.get_directory()),
        });
        self.context.writer.write_results(results)
    }
}
