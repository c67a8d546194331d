//! Injects a workload's faults into a testbed, and undoes them.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, OpenOptions},
    io,
    os::unix::fs::FileExt,
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tiwa::cluster::Signal;
use tiwa_protocol::directory::{PeerId, Role};
use tokio::time::Instant;

use super::testbed::Testbed;
use crate::{
    live_shares::Outage,
    report::AppliedFault,
    workload::{Fault, FaultKind, Workload},
};

/// `corrupt` flips one byte in each block of this size.
const CORRUPTION_BLOCK_BYTES: u64 = 64 << 10;
/// Separates the choice of peers from the schedule, which has the same seed.
const RNG_STREAM: u64 = 1;

/// What the injector did.
#[derive(Default)]
pub struct FaultLog {
    pub applied: Vec<AppliedFault>,
    pub not_applied: Vec<String>,
    /// Times count from the history's origin.
    pub outages: Vec<Outage>,
}

/// The pending and active faults of a run.
pub struct FaultInjector {
    faults: Vec<Fault>,
    /// The offset in the timed part, the step and the fault index.
    events: BTreeSet<(Duration, Step, usize)>,
    /// The injection time and the peer indexes, by fault index.
    active: BTreeMap<usize, (Instant, Vec<usize>)>,
    origin: Instant,
    start: Instant,
    duration_s: f64,
    rng: ChaCha8Rng,
    pub log: FaultLog,
}

/// At equal times a fault ends before the next starts, so consecutive faults do not overlap.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Undo,
    Inject,
}

impl FaultInjector {
    /// `origin` is the zero of the history's times, and `start` the start of the timed part.
    pub fn new(workload: &Workload, origin: Instant, start: Instant) -> Self {
        let mut injector = Self {
            faults: workload.faults.clone(),
            events: BTreeSet::new(),
            active: BTreeMap::new(),
            origin,
            start,
            duration_s: workload.duration_s,
            rng: ChaCha8Rng::seed_from_u64(workload.seed),
            log: FaultLog::default(),
        };
        injector.rng.set_stream(RNG_STREAM);
        for (fault_index, fault) in workload.faults.iter().enumerate() {
            if find_skip_reason(fault, workload).is_none() {
                let offset = Duration::from_secs_f64(fault.at_s);
                injector.events.insert((offset, Step::Inject, fault_index));
            }
        }
        injector
    }

    /// Returns when the next event is due, which is never after the end of the timed part.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.events.first().map(|&(offset, ..)| self.start + offset)
    }

    /// Injects and undoes the faults that are due at `now`.
    pub fn apply_due_events(&mut self, testbed: &mut Testbed, now: Instant) -> Result<()> {
        while self.get_next_deadline().is_some_and(|deadline| deadline <= now)
            && let Some((_, step, fault_index)) = self.events.pop_first()
        {
            match step {
                Step::Inject => self.inject_fault(testbed, fault_index),
                Step::Undo => self.undo_fault(testbed, fault_index),
            }
            .with_context(|| format!("cannot apply faults[{fault_index}]"))?;
        }
        Ok(())
    }

    fn inject_fault(&mut self, testbed: &mut Testbed, fault_index: usize) -> Result<()> {
        let Fault { at_s, kind, peer_fraction, duration_s } = self.faults[fault_index];
        let mut peers = testbed.cluster.list_peers()?;
        let target_count = ((peers.len() as f64 * peer_fraction).round() as usize).max(1);
        peers.retain(|peer| {
            (kind != FaultKind::Corrupt || peer.role == Role::Storage)
                && self.active.values().all(|(_, indexes)| !indexes.contains(&peer.index))
        });
        if peers.len() < target_count {
            self.log.not_applied.push(format!(
                "faults[{fault_index}]: only {} of {target_count} peers were eligible",
                peers.len()
            ));
        }
        peers.shuffle(&mut self.rng);
        peers.truncate(target_count);
        let injection_time = Instant::now();
        for peer in &peers {
            match kind {
                FaultKind::Kill => testbed.cluster.kill_peer(peer.index)?,
                FaultKind::Pause => {
                    if !testbed.pause_peer(peer.index)? {
                        let reason = format!("peer {} was not running", peer.index);
                        self.log.not_applied.push(format!("faults[{fault_index}]: {reason}"));
                    }
                }
                FaultKind::Partition => testbed.emulator.set_partition(peer.index, fault_index + 1),
                FaultKind::Corrupt => corrupt_files(&peer.data_dir)?,
                FaultKind::Wipe | FaultKind::Rollback => unreachable!("{kind:?} is not scheduled"),
            }
        }
        let peer_indexes = peers.iter().map(|peer| peer.index).collect();
        self.active.insert(fault_index, (injection_time, peer_indexes));
        let end_offset = Duration::from_secs_f64(self.duration_s.min(at_s + duration_s));
        self.events.insert((end_offset, Step::Undo, fault_index));
        Ok(())
    }

    fn undo_fault(&mut self, testbed: &mut Testbed, fault_index: usize) -> Result<()> {
        let kind = self.faults[fault_index].kind;
        let (injection_time, peer_indexes) =
            self.active.remove(&fault_index).expect("only an injected fault has an undo event");
        for &peer_index in &peer_indexes {
            match kind {
                FaultKind::Pause => testbed.cluster.signal_peer(peer_index, Signal::SIGCONT)?,
                FaultKind::Partition => testbed.emulator.set_partition(peer_index, 0),
                // After `corrupt`, the restart discards the cache that hides the damage.
                _ => {
                    testbed.cluster.kill_peer(peer_index)?;
                    testbed.cluster.start_peer(peer_index)?;
                }
            }
            let (peer_id, start_time) = (PeerId(peer_index as u32), injection_time - self.origin);
            self.log.outages.push(match kind {
                FaultKind::Corrupt => Outage::Damaged(peer_id, start_time),
                _ => Outage::Unreachable(peer_id, start_time..self.origin.elapsed()),
            });
        }
        self.log.applied.push(AppliedFault {
            kind,
            peer_indexes,
            start_s: (injection_time - self.start).as_secs_f64(),
            end_s: self.start.elapsed().as_secs_f64(),
        });
        Ok(())
    }
}

/// Returns why `fault` of `workload` cannot be injected into a local cluster.
pub fn find_skip_reason(fault: &Fault, workload: &Workload) -> Option<&'static str> {
    match fault.kind {
        FaultKind::Wipe => Some("wipe is not implemented"),
        FaultKind::Rollback => Some("rollback is not implemented"),
        _ => (fault.at_s >= workload.duration_s).then_some("at_s is not before the end of the run"),
    }
}

/// Inverts one random byte in every 64 KiB of every regular file at or under `path`, in place.
pub fn corrupt_files(path: &Path) -> io::Result<()> {
    let metadata = fs::symlink_metadata(path)?;
    if metadata.is_dir() {
        for entry in fs::read_dir(path)? {
            corrupt_files(&entry?.path()).or_else(|error| match error.kind() {
                // The running peer may remove or truncate a file at any time.
                io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => Ok(()),
                _ => Err(error),
            })?;
        }
    } else if metadata.is_file() {
        let file = OpenOptions::new().read(true).write(true).open(path)?;
        for block_start in (0..metadata.len()).step_by(CORRUPTION_BLOCK_BYTES as usize) {
            let block_end = metadata.len().min(block_start + CORRUPTION_BLOCK_BYTES);
            let (offset, mut byte) = (rand::random_range(block_start..block_end), [0]);
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[!byte[0]], offset)?;
        }
    }
    Ok(())
}
