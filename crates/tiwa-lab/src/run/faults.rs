//! Injects a workload's faults and churn into a testbed, and undoes the faults.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    time::Duration,
};

use anyhow::{Context, Result};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tiwa::cluster::{ClusterPeer, Signal};
use tiwa_protocol::{
    directory::{Directory, GroupId, Role},
    overlay::CELL_BYTES,
};

use super::{classes::Machine, disk_faults::corrupt_files, monitor::Monitor, testbed::Testbed};
use crate::{
    live_shares::Outage,
    report::{AppliedFault, Departure},
    workload::{Fault, FaultKind, FaultPosition, Workload},
};

/// Separates the choice of peers from the schedule, which has the same seed.
const RNG_STREAM: u64 = 1;
/// The emulator's partition for departed peers. A fault's partition is its index plus 1.
const DEPARTED_PARTITION_ID: usize = usize::MAX;

/// What the injector did.
#[derive(Default)]
pub struct FaultLog {
    pub applied: Vec<AppliedFault>,
    pub departures: Vec<Departure>,
    pub not_applied: Vec<String>,
}

/// The pending and active faults of a run.
pub struct FaultInjector {
    faults: Vec<Fault>,
    /// By offset in the timed part.
    events: BTreeSet<(Duration, Event)>,
    /// The injected faults, by fault index.
    active: BTreeMap<usize, Targets>,
    /// The peers whose disks were copied for a later `rollback`, by fault index.
    snapshots: BTreeMap<usize, Targets>,
    /// The group and the machine of the departed peer that the next join replaces.
    vacancy: Option<(GroupId, Machine)>,
    rng: ChaCha8Rng,
    pub log: FaultLog,
}

struct Targets {
    /// The monitor's time before the first of `peers` was affected.
    time: Duration,
    peers: Vec<ClusterPeer>,
}

/// At equal times a fault ends before the next starts, so consecutive faults do not overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Undo { fault_index: usize },
    Inject { fault_index: usize },
    Join,
    Departure,
}

impl FaultInjector {
    /// Schedules the events of `workload` for a cluster of `peer_count` peers.
    pub fn new(workload: &Workload, peer_count: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(workload.seed);
        rng.set_stream(RNG_STREAM);
        let mut events = BTreeSet::new();
        let mut add_event = |offset_s: f64, event| {
            events.insert((Duration::from_secs_f64(offset_s.min(workload.duration_s)), event));
        };
        for (fault_index, fault) in workload.faults.iter().enumerate() {
            if find_skip_reason(fault, workload).is_none() {
                add_event(fault.at_s, Event::Inject { fault_index });
            }
        }
        // Each interval has a departure in its first half, and a join half an interval later.
        let departure_count = workload.count_departures(peer_count);
        let (interval_s, phase) =
            (workload.duration_s / departure_count as f64, rng.random_range(0.0..0.5));
        for index in 0..departure_count {
            add_event((index as f64 + phase) * interval_s, Event::Departure);
            add_event((index as f64 + phase + 0.5) * interval_s, Event::Join);
        }
        let shorten_fault = |fault: &Fault| Fault {
            duration_s: fault.duration_s.min(workload.duration_s - fault.at_s),
            ..*fault
        };
        Self {
            faults: workload.faults.iter().map(shorten_fault).collect(),
            events,
            active: BTreeMap::new(),
            snapshots: BTreeMap::new(),
            vacancy: None,
            rng,
            log: FaultLog::default(),
        }
    }

    /// Chooses the peers of every `rollback`, and copies their disks.
    pub fn take_snapshots(&mut self, testbed: &mut Testbed, monitor: &Monitor) -> Result<()> {
        for (_, event) in self.events.clone().into_iter().rev() {
            if let Event::Inject { fault_index } = event
                && self.faults[fault_index].kind == FaultKind::Rollback
            {
                let (time, peers) = (
                    monitor.get_time(),
                    self.choose_peers(testbed, monitor.get_directory(), fault_index)?,
                );
                for peer in &peers {
                    testbed.take_snapshot(peer, fault_index)?;
                }
                self.snapshots.insert(fault_index, Targets { time, peers });
            }
        }
        Ok(())
    }

    /// Returns the offset of the next event in the timed part.
    pub fn get_next_offset(&self) -> Option<Duration> {
        self.events.first().map(|&(offset, _)| offset)
    }

    /// Whether an active fault has suspended peer `peer_index`.
    pub fn is_paused(&self, peer_index: usize) -> bool {
        self.active.iter().any(|(&fault_index, targets)| {
            matches!(self.faults[fault_index].kind, FaultKind::Pause | FaultKind::StallDirectory)
                && targets.peers.iter().any(|peer| peer.index == peer_index)
        })
    }

    /// Applies the events up to `offset` in the timed part.
    pub fn apply_due_events(
        &mut self,
        testbed: &mut Testbed,
        monitor: &mut Monitor,
        offset: Duration,
    ) -> Result<()> {
        while self.get_next_offset().is_some_and(|next_offset| next_offset <= offset)
            && let Some((_, event)) = self.events.pop_first()
        {
            testbed.classes.suspend_stalls();
            match event {
                Event::Inject { fault_index } => self.inject_fault(testbed, monitor, fault_index),
                Event::Undo { fault_index } => self.undo_fault(testbed, monitor, fault_index),
                Event::Departure => self.remove_peer(testbed, monitor),
                Event::Join => self
                    .vacancy
                    .take()
                    .map_or(Ok(()), |(group, machine)| testbed.add_peer(group, machine)),
            }
            .with_context(|| format!("cannot apply {event:?}"))?;
        }
        Ok(())
    }

    /// Returns, in random order, the peers that have no active fault and no `rollback` before
    /// the offset `end_s`.
    fn list_eligible_peers(&mut self, testbed: &Testbed, end_s: f64) -> Result<Vec<ClusterPeer>> {
        let snapshots =
            self.snapshots.iter().filter(|&(&index, _)| self.faults[index].at_s < end_s);
        let busy_indexes: BTreeSet<_> = (self.active.iter().chain(snapshots))
            .flat_map(|(_, targets)| targets.peers.iter().map(|peer| peer.index))
            .collect();
        let mut peers = testbed.cluster.list_peers()?;
        peers.shuffle(&mut self.rng);
        peers.retain(|peer| !busy_indexes.contains(&peer.index));
        Ok(peers)
    }

    fn choose_peers(
        &mut self,
        testbed: &Testbed,
        directory: &Directory,
        fault_index: usize,
    ) -> Result<Vec<ClusterPeer>> {
        let Fault { kind, peer_fraction, group, position, .. } = self.faults[fault_index];
        let is_target = |peer: &ClusterPeer| {
            (peer.role == Role::Storage || !(kind.is_disk_fault() || kind == FaultKind::Slow))
                && group.is_none_or(|group| peer.group == group)
                && position.is_none_or(|position| match position {
                    FaultPosition::Guard => peer.role == Role::Guard,
                    FaultPosition::Relay => {
                        directory.iter_relays().any(|(id, _)| Some(id) == peer.peer_id)
                    }
                })
        };
        let target_count = match peer_fraction {
            Some(fraction) => (testbed.cluster.peer_count() as f64 * fraction).round() as usize,
            None => testbed.cluster.list_peers()?.into_iter().filter(is_target).count(),
        }
        .max(1);
        self.select_targets(testbed, fault_index, target_count, is_target)
    }

    fn choose_authorities(
        &mut self,
        testbed: &Testbed,
        directory: &Directory,
        fault_index: usize,
    ) -> Result<Vec<ClusterPeer>> {
        let authorities = directory.get_authorities();
        let is_target =
            |peer: &ClusterPeer| peer.peer_id.is_some_and(|id| authorities.contains(id));
        self.select_targets(testbed, fault_index, authorities.get_honest_threshold(), is_target)
    }

    fn select_targets(
        &mut self,
        testbed: &Testbed,
        fault_index: usize,
        target_count: usize,
        is_target: impl Fn(&ClusterPeer) -> bool,
    ) -> Result<Vec<ClusterPeer>> {
        let Fault { at_s, duration_s, .. } = self.faults[fault_index];
        let mut peers = self.list_eligible_peers(testbed, at_s + duration_s)?;
        peers.retain(is_target);
        if peers.len() < target_count {
            self.log.not_applied.push(format!(
                "faults[{fault_index}]: only {} of {target_count} peers were eligible",
                peers.len()
            ));
        }
        peers.truncate(target_count);
        peers.sort_by_key(|peer| peer.index);
        Ok(peers)
    }

    fn inject_fault(
        &mut self,
        testbed: &mut Testbed,
        monitor: &Monitor,
        fault_index: usize,
    ) -> Result<()> {
        let Fault { at_s, kind, duration_s, .. } = self.faults[fault_index];
        let peers = match self.snapshots.get(&fault_index) {
            Some(snapshot) => snapshot.peers.clone(),
            None if kind == FaultKind::StallDirectory => {
                self.choose_authorities(testbed, monitor.get_directory(), fault_index)?
            }
            None => self.choose_peers(testbed, monitor.get_directory(), fault_index)?,
        };
        let time = monitor.get_time();
        for peer in &peers {
            match kind {
                FaultKind::Kill | FaultKind::Wipe | FaultKind::Rollback => {
                    testbed.cluster.kill_peer(peer.index)?;
                }
                FaultKind::Pause | FaultKind::StallDirectory => {
                    if testbed.cluster.signal_peer(peer.index, Signal::SIGSTOP)?.is_none() {
                        let reason = format!("peer {} was not running", peer.index);
                        self.log.not_applied.push(format!("faults[{fault_index}]: {reason}"));
                    }
                }
                FaultKind::Partition => testbed.emulator.set_partition(peer.index, fault_index + 1),
                FaultKind::Corrupt => corrupt_files(&peer.data_dir)?,
                FaultKind::Slow => {
                    let cells_per_s = testbed.cluster.genesis().genesis.link_rate.cells_per_s();
                    let bits_per_s = 8 * CELL_BYTES as u64 * u64::from(cells_per_s);
                    testbed.emulator.limit_send_rate(peer.index, Some(bits_per_s / 4));
                }
            }
        }
        self.active.insert(fault_index, Targets { time, peers });
        let end_offset = Duration::from_secs_f64(at_s + duration_s);
        self.events.insert((end_offset, Event::Undo { fault_index }));
        Ok(())
    }

    fn undo_fault(
        &mut self,
        testbed: &mut Testbed,
        monitor: &mut Monitor,
        fault_index: usize,
    ) -> Result<()> {
        let kind = self.faults[fault_index].kind;
        let Targets { time: start_time, peers } =
            self.active.remove(&fault_index).expect("only an injected fault has an undo event");
        let snapshot_time = self.snapshots.remove(&fault_index).map(|snapshot| snapshot.time);
        testbed.cluster.refresh_bootstrap_peers()?;
        for peer in &peers {
            match kind {
                FaultKind::Pause | FaultKind::StallDirectory => {
                    testbed.cluster.signal_peer(peer.index, Signal::SIGCONT)?;
                }
                FaultKind::Partition => testbed.emulator.set_partition(peer.index, 0),
                FaultKind::Slow => testbed.emulator.limit_send_rate(peer.index, None),
                FaultKind::Kill => {}
                // The restart discards the cache that hides the damage.
                FaultKind::Corrupt => testbed.cluster.kill_peer(peer.index)?,
                FaultKind::Wipe => fs::remove_dir_all(&peer.data_dir)?,
                FaultKind::Rollback => Testbed::restore_snapshot(peer, fault_index)?,
            }
            if kind == FaultKind::Kill || kind.is_disk_fault() {
                testbed.cluster.start_peer(peer.index)?;
            }
            let Some(&peer_id) = monitor.peer_ids.get(&peer.index) else { continue };
            let end_time = monitor.get_time();
            monitor.timeline.outages.push(Outage::Unreachable(peer_id, start_time..end_time));
            if kind.is_disk_fault() {
                let lost_period = snapshot_time.unwrap_or_default()..end_time;
                monitor.timeline.outages.push(Outage::Damaged(peer_id, lost_period));
            }
        }
        let end_s = monitor.start.elapsed().as_secs_f64();
        self.log.applied.push(AppliedFault {
            kind,
            peer_indexes: peers.iter().map(|peer| peer.index).collect(),
            start_s: end_s - (monitor.get_time() - start_time).as_secs_f64(),
            end_s,
        });
        Ok(())
    }

    /// Cuts a random peer off before killing it, so that no other peer sees a connection close.
    fn remove_peer(&mut self, testbed: &mut Testbed, monitor: &mut Monitor) -> Result<()> {
        let (time, at_s) = (monitor.get_time(), monitor.start.elapsed().as_secs_f64());
        let Some(peer) = self.list_eligible_peers(testbed, f64::INFINITY)?.pop() else {
            let reason = format!("every peer had a fault at {at_s:.0} s");
            self.log.not_applied.push(format!("churn_percent_per_hour: {reason}"));
            return Ok(());
        };
        testbed.emulator.set_partition(peer.index, DEPARTED_PARTITION_ID);
        testbed.remove_peer(&peer)?;
        let peer_id = monitor.peer_ids.get(&peer.index).copied();
        if let Some(peer_id) = peer_id {
            monitor.timeline.outages.push(Outage::Unreachable(peer_id, time..Duration::MAX));
            monitor.record_departure(peer_id, time);
        }
        self.vacancy = Some((peer.group, testbed.classes.get_machine(peer.index)));
        let is_authority = peer.status.is_some_and(|status| status.is_authority);
        let (peer_index, role) = (peer.index, peer.role);
        self.log.departures.push(Departure { at_s, peer_index, peer_id, role, is_authority });
        Ok(())
    }
}

/// Returns why `fault` of `workload` cannot be injected into a local cluster.
pub fn find_skip_reason(fault: &Fault, workload: &Workload) -> Option<&'static str> {
    (fault.at_s >= workload.duration_s).then_some("at_s is not before the end of the run")
}
