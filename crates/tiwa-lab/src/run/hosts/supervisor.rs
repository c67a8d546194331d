//! Starts one host's peers, applies its churn and records what they report.

use std::{collections::VecDeque, time::Duration};

use anyhow::Result;
use tiwa::cluster::{ClusterPeer, LocalCluster, PeerAddress, Signal};
use tiwa_protocol::directory::Directory;
use tokio::{
    sync::watch,
    time::{sleep, sleep_until},
};

use super::{host::HostContext, peer_usage::PeerUsage, results::PeerResults};
use crate::{
    live_shares::Outage,
    report::{Departure, DirectoryChange},
    run::monitor::{Monitor, SAMPLE_INTERVAL, count_handoffs},
};

/// Without a signal, the peers stop this long after the timed part. It covers the wait for releases,
/// the recovery and the final reads of every host.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1800);
/// The peers of the whole network start this far apart.
const START_INTERVAL: Duration = Duration::from_millis(2);
/// Resource use is sampled, and the results are written, this often.
const SAVE_INTERVAL: Duration = Duration::from_secs(3);
/// A longer gap between two samples counts as an outage of the host.
const MAX_SAMPLE_GAP: Duration = Duration::from_secs(5);

struct Supervisor<'a> {
    context: &'a HostContext,
    cluster: &'a mut LocalCluster,
    monitor: Monitor,
    /// The offset in the timed part and the peer's index, in order of time.
    departures: VecDeque<(Duration, usize)>,
    results: PeerResults,
}

/// Runs until `stop_signal` or [`SHUTDOWN_TIMEOUT`], and sends each new epoch to `directory`.
pub async fn supervise_peers(
    context: &HostContext,
    cluster: &mut LocalCluster,
    directory: watch::Sender<Directory>,
    stop_signal: impl Future<Output = ()>,
) -> Result<()> {
    let HostContext { plan, origin, .. } = context;
    let mut monitor = Monitor::new(directory.borrow().clone(), *origin);
    monitor.start = *origin + plan.convert_offset(0.0);
    let departures = plan.list_departures(context.host_index).into();
    let mut supervisor =
        Supervisor { context, cluster, monitor, departures, results: PeerResults::default() };
    let deadline = *origin + plan.convert_offset(plan.workload.duration_s) + SHUTDOWN_TIMEOUT;
    tokio::select! {
        result = supervisor.run_peers(directory) => result?,
        () = stop_signal => {}
        () = sleep_until(deadline) => {}
    }
    supervisor.save_results()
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
            while let Some(index) = self.take_due_departure() {
                self.replace_peer(index)?;
            }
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

    /// Suspends peer `index` permanently, so that no connection closes, and starts a new peer.
    fn replace_peer(&mut self, index: usize) -> Result<()> {
        let (time, at_s) = (self.monitor.get_time(), self.monitor.start.elapsed().as_secs_f64());
        let ClusterPeer { peer_id, role, group, status, .. } = self.cluster.get_peer(index)?;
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
        self.cluster.add_peer(PeerAddress { listen, advertised: listen }, group).map(drop)
    }

    fn sample_processes(&mut self, peers: &[ClusterPeer], time: Duration) -> Result<()> {
        let (plan, results) = (&self.context.plan, &mut self.results);
        let timed_part = plan.convert_offset(0.0)..plan.convert_offset(plan.workload.duration_s);
        results.exited_count = 0;
        for peer in peers {
            results.exited_count += usize::from(self.cluster.find_pid(peer.index)?.is_none());
            if let Some(pid) = peer.pid.filter(|_| timed_part.contains(&time))
                && results.departures.iter().all(|departure| departure.peer_index != peer.index)
            {
                let usage = results.usage.entry(pid).or_insert_with(|| PeerUsage::new(peer));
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
        results.peer_ids = monitor.peer_ids.values().copied().collect();
        results.timeline.clone_from(&monitor.timeline);
        results.seal_durations.clone_from(&monitor.seal_durations);
        results.vacated.clone_from(&monitor.vacated);
        results.directory_events.clone_from(&monitor.summary.directory_events);
        let link_rates = monitor.summary.link_rates.iter();
        results.link_rates = link_rates.map(|change| (change.at_s, change.link_rate)).collect();
        results.handoff_count = count_handoffs(monitor.get_directory());
        self.context.writer.write_results(results)
    }
}
