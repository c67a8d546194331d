//! Follows the directory and the peers' status files through a run.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::Result;
use tiwa::cluster::{ClusterPeer, LocalCluster};
use tiwa_peer::PeerStatus;
use tiwa_protocol::{
    directory::{self, Directory, PeerId},
    placement::{ConfigurationId, ShardId},
};
use tokio::time::{Instant, timeout};

use crate::{
    live_shares::ShareTimeline,
    report::{ChurnSummary, DirectoryChange, DirectoryEvent, LatencySummary, LinkRateChange},
};

/// The interval between samples, which is also the resolution of the measured times.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Status files lag, so one peer may report an erasure before the others report the new shares
/// that it waited for. An erasure therefore takes effect this much later.
const STATUS_LAG: Duration = Duration::from_secs(2);

pub struct Monitor {
    /// The zero of the timeline's times.
    origin: Instant,
    /// The zero of the report's times.
    pub start: Instant,
    directory: Directory,
    /// The last known peer ID, by peer index.
    pub peer_ids: BTreeMap<usize, PeerId>,
    pub timeline: ShareTimeline,
    /// The configurations that each peer has reported and not erased.
    unerased: BTreeMap<PeerId, Vec<ConfigurationId>>,
    /// The sealed members' measurements, by the configuration that was activated.
    pub seal_durations: BTreeMap<ConfigurationId, Vec<Duration>>,
    /// Each configuration that a departure left, with the time of the departure.
    pub vacated: Vec<(ConfigurationId, Duration)>,
    pub summary: ChurnSummary,
}

impl Monitor {
    pub fn new(directory: Directory, origin: Instant) -> Self {
        let summary = ChurnSummary {
            preload_handoff_count: count_handoffs(&directory),
            link_rates: vec![LinkRateChange { at_s: 0.0, link_rate: directory.link_rate() }],
            ..ChurnSummary::default()
        };
        Self {
            origin,
            start: Instant::now(),
            directory,
            peer_ids: BTreeMap::new(),
            timeline: ShareTimeline::default(),
            unerased: BTreeMap::new(),
            seal_durations: BTreeMap::new(),
            vacated: Vec::new(),
            summary,
        }
    }

    pub fn get_time(&self) -> Duration {
        self.origin.elapsed()
    }

    pub fn get_directory(&self) -> &Directory {
        &self.directory
    }

    /// Reads and records every peer's status, and the directory if it has advanced.
    pub async fn take_sample(&mut self, cluster: &LocalCluster) -> Result<Vec<ClusterPeer>> {
        let (peers, time) = (cluster.list_peers()?, self.get_time());
        let mut latest_epoch = 0;
        for peer in &peers {
            if let Some((peer_id, status)) = peer.peer_id.zip(peer.status.as_ref()) {
                self.peer_ids.insert(peer.index, peer_id);
                self.record_status(peer_id, status, time);
                latest_epoch = latest_epoch.max(status.epoch);
            }
        }
        // The next sample repeats an attempt that meets a paused peer.
        if latest_epoch > self.directory.epoch()
            && let Ok(Ok(directory)) =
                timeout(2 * SAMPLE_INTERVAL, cluster.sync_directory(&self.directory, &peers)).await
        {
            self.record_directory(directory);
        }
        Ok(peers)
    }

    /// Starts timing the repair of every shard in which `peer_id` has a seat.
    pub fn record_departure(&mut self, peer_id: PeerId, time: Duration) {
        let shards = self.directory.iter_seated_shards(peer_id);
        self.vacated.extend(shards.map(|shard| (self.directory.get_configuration(shard).id, time)));
    }

    pub fn into_summary(self) -> (ChurnSummary, ShareTimeline) {
        let repairs = (self.vacated.iter()).map(|&(configuration, time)| {
            self.timeline.compute_repair_duration(configuration, time)
        });
        let summary = ChurnSummary {
            departure_to_repair: repairs.collect(),
            seal_to_activation: summarize_seal_durations(self.seal_durations),
            handoff_count: count_handoffs(&self.directory) - self.summary.preload_handoff_count,
            ..self.summary
        };
        (summary, self.timeline)
    }

    fn record_status(&mut self, peer_id: PeerId, status: &PeerStatus, time: Duration) {
        // A peer that has just started lists no shard until it has opened its store.
        if status.shards.is_empty() && !status.is_serving {
            return;
        }
        let reports: BTreeMap<_, _> =
            status.shards.iter().map(|report| (report.shard, report)).collect();
        let unerased = self.unerased.entry(peer_id).or_default();
        for (&shard, report) in &reports {
            let configuration = ConfigurationId { shard, number: report.configuration_number };
            let peers = self.timeline.holdings.entry(configuration).or_default();
            let holding = peers.entry(peer_id).or_insert_with(|| {
                unerased.push(configuration);
                if let Some(duration) = report.seal_to_activation_ms.map(Duration::from_millis) {
                    self.seal_durations.entry(configuration).or_default().push(duration);
                }
                Default::default()
            });
            if report.has_all_shares {
                holding.complete_time.get_or_insert(time);
            }
        }
        let erased = unerased.extract_if(.., |configuration| {
            reports.get(&configuration.shard).is_none_or(|report| {
                report.configuration_number > configuration.number && report.unerased_count == 0
            })
        });
        for configuration in erased {
            let peers = self.timeline.holdings.entry(configuration).or_default();
            peers.entry(peer_id).or_default().erase_time = Some(time + STATUS_LAG);
        }
    }

    fn record_directory(&mut self, directory: Directory) {
        use directory::PeerStatus::{Active, Removed, Silent};
        let previous = std::mem::replace(&mut self.directory, directory);
        let (at_s, link_rate) = (self.start.elapsed().as_secs_f64(), self.directory.link_rate());
        if link_rate != previous.link_rate() {
            self.summary.link_rates.push(LinkRateChange { at_s, link_rate });
        }
        let [old_relays, new_relays] = [&previous, &self.directory].map(list_relays);
        for &peer_id in old_relays.symmetric_difference(&new_relays) {
            let is_relay = new_relays.contains(&peer_id);
            let change = if is_relay { DirectoryChange::Relay } else { DirectoryChange::Leaf };
            self.summary.directory_events.push(DirectoryEvent { at_s, peer_id, change });
        }
        let peers: BTreeMap<_, _> =
            previous.iter_peers().chain(self.directory.iter_peers()).collect();
        for peer_id in peers.into_keys() {
            let (old, new) = (previous.get_peer(peer_id), self.directory.get_peer(peer_id));
            let statuses = [old, new].map(|peer| peer.map_or(Removed, |peer| peer.status));
            let change = match (statuses, old.zip(new)) {
                ([Active | Silent, Removed], _) => DirectoryChange::Removed,
                ([Removed, Active | Silent], _) => DirectoryChange::Joined,
                ([Active, Silent], _) => DirectoryChange::Silent,
                (_, Some((old, new))) if old.incarnation != new.incarnation => {
                    DirectoryChange::Restarted
                }
                ([Silent, Active], _) => DirectoryChange::Resumed,
                (_, Some((old, new))) if old.role != new.role => DirectoryChange::Promoted,
                (_, Some((old, new))) if !old.is_slow() && new.is_slow() => DirectoryChange::Slow,
                _ => match [&previous, &self.directory]
                    .map(|directory| Some(directory.get_penalty(peer_id)?.shed_level))
                {
                    [None, Some(0)] => DirectoryChange::Penalized,
                    [old_level, new_level] if new_level > old_level => DirectoryChange::Shedding,
                    _ => continue,
                },
            };
            self.summary.removal_count += usize::from(change == DirectoryChange::Removed);
            self.summary.directory_events.push(DirectoryEvent { at_s, peer_id, change });
        }
    }
}

/// Counts each handoff once, with the median of its members' measurements.
pub fn summarize_seal_durations(
    seal_durations: BTreeMap<ConfigurationId, Vec<Duration>>,
) -> LatencySummary {
    let medians = seal_durations.into_values().map(|mut durations| {
        durations.sort_unstable();
        Some(durations[durations.len() / 2])
    });
    medians.collect()
}

pub fn list_relays(directory: &Directory) -> BTreeSet<PeerId> {
    directory.iter_relays().map(|(peer_id, _)| peer_id).collect()
}

pub fn count_handoffs(directory: &Directory) -> u64 {
    let shards = (0..directory.shard_count()).map(ShardId);
    shards.map(|shard| directory.get_configuration(shard).id.number).sum()
}
