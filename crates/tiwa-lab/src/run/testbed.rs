//! A temporary cluster behind the network emulator.

use std::{
    fs,
    num::NonZero,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use tempfile::TempDir;
use tiwa::cluster::{ClusterPeer, LocalCluster, PeerState, Signal};
use tiwa_protocol::directory::{GroupId, LinkRate, ParameterChange};

use super::{
    RunOptions,
    classes::{ClassEmulator, Machine},
    disk_faults::copy_files,
    probes::{enable_probes, get_no_escrow_path},
};
use crate::{emulator::Emulator, workload::Workload};

/// The untimed cells a second on a link, for each core a peer. More would only take CPU time.
const UNTIMED_CELL_RATE_PER_CORE: usize = 1600;
/// The cells a second at which the directory settles, for each content byte a second and peer.
const CELL_RATE_PER_BYTE_RATE: f64 = 8.3e-4;

/// Dropping it kills the peers and then removes their files, in the order of the fields.
pub struct Testbed {
    pub classes: ClassEmulator,
    pub cluster: LocalCluster,
    pub emulator: Emulator,
    /// `None` with `--keep-dir`.
    _temporary_directory: Option<TempDir>,
}

/// A peer that is down although no fault is active.
pub struct ExitedPeer {
    pub index: usize,
    pub last_log_line: String,
    /// Time since the last write to its log, which is at least the time since it exited.
    pub log_age: Duration,
}

impl Testbed {
    /// Creates a peer for each of `machines`, without starting them. They run the current executable.
    pub fn create(
        mut emulator: Emulator,
        machines: Vec<Machine>,
        workload: &Workload,
        options: &RunOptions,
    ) -> Result<Self> {
        let (peer_count, mut temporary_directory) = (machines.len(), None);
        let directory = match &options.keep_dir {
            Some(path) => {
                create_empty_directory(path)
                    .with_context(|| format!("cannot use --keep-dir {path:?}"))?;
                path
            }
            None => {
                let directory = TempDir::with_prefix("tiwa-lab-")
                    .context("cannot create a temporary directory; set TMPDIR to a writable one")?;
                temporary_directory.insert(directory).path()
            }
        };
        let addresses = (0..peer_count).map(|_| emulator.add_peer()).collect::<Result<Vec<_>>>()?;
        let executable = std::env::current_exe().context("cannot find this executable")?;
        let RunOptions { tick_ms, cells_per_frame, shards, .. } = *options;
        let step = select_link_rate(workload, peer_count);
        let link_rate = LinkRate {
            tick_ms: tick_ms.unwrap_or(step.tick_ms),
            cells_per_frame: cells_per_frame.unwrap_or(step.cells_per_frame),
        };
        let cluster = LocalCluster::create_with_shard_count(
            directory,
            &executable,
            &addresses,
            link_rate,
            shards,
            machines.iter().filter(|machine| machine.is_designated).count(),
        )?;
        enable_probes(&cluster.get_config_path(0))?;
        if options.no_escrow {
            fs::write(get_no_escrow_path(&cluster.get_config_path(0)), [])?;
        }
        let classes = ClassEmulator::new(workload, machines, None);
        Ok(Self { classes, cluster, emulator, _temporary_directory: temporary_directory })
    }

    /// Makes the lowest step that has `cells_per_s` the groups' maximum.
    pub async fn limit_link_rate(&self, cells_per_s: u32) -> Result<()> {
        let (link_rate, initial_rate) =
            (LinkRate::select_step(cells_per_s), self.cluster.genesis().genesis.link_rate);
        ensure!(
            link_rate.cells_per_s() >= initial_rate.cells_per_s(),
            "--max-cells-per-s must be at least the initial link rate, {}",
            initial_rate.cells_per_s()
        );
        self.cluster.decide_change(ParameterChange::SetMaxLinkRate(link_rate)).await
    }

    /// Suspends the emulated delay, and raises the link rate as far as the cores allow.
    pub async fn enter_untimed_mode(&self) -> Result<()> {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let cells_per_s = UNTIMED_CELL_RATE_PER_CORE * core_count / self.cluster.peer_count();
        let initial_rate = self.cluster.genesis().genesis.link_rate;
        // CPU time mostly follows the number of frames, so the tick stays.
        let cell_count = (cells_per_s * usize::from(initial_rate.tick_ms) / 1000)
            .min(LinkRate::MAX_CELLS_PER_FRAME.into());
        let link_rate = LinkRate {
            cells_per_frame: initial_rate.cells_per_frame.max(cell_count as u16),
            ..initial_rate
        };
        self.emulator.suspend_delay(true);
        self.cluster.set_link_rate(link_rate).await?;
        // The final reads saturate the links, which would otherwise raise the rate.
        self.cluster.decide_change(ParameterChange::SetMaxLinkRate(link_rate)).await
    }

    /// Starts a new peer of `group` at a new address.
    pub fn add_peer(&mut self, group: GroupId, machine: Machine) -> Result<()> {
        let address = self.emulator.add_peer()?;
        let index = self.cluster.add_machine(address, group, machine.is_designated)?;
        self.classes.add_peer(index, machine);
        Ok(())
    }

    /// See [`ClassEmulator::apply_classes`].
    pub fn apply_classes<'a>(
        &mut self,
        peers: impl IntoIterator<Item = &'a ClusterPeer>,
        is_timed: bool,
    ) -> Result<()> {
        self.classes.apply_classes(&self.cluster, peers, Some(&self.emulator), is_timed)
    }

    /// Kills `peer`, and deletes all its files but the log.
    pub fn remove_peer(&mut self, peer: &ClusterPeer) -> Result<()> {
        let log_name = format!("departed-peer-{}.log", peer.index);
        fs::rename(&peer.log_path, self.cluster.network_path().with_file_name(log_name))?;
        self.cluster.remove_peer(peer.index)
    }

    /// Copies the data directory of `peer` while all its threads are stopped.
    pub fn take_snapshot(&mut self, peer: &ClusterPeer, fault_index: usize) -> Result<()> {
        if let Some(pid) = self.cluster.signal_peer(peer.index, Signal::SIGSTOP)? {
            waitid(
                Id::Pid(pid),
                WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT,
            )?;
        }
        copy_files(&peer.data_dir, &get_snapshot_path(peer, fault_index)).with_context(|| {
            format!("cannot copy {:?} for faults[{fault_index}]", peer.data_dir)
        })?;
        self.cluster.signal_peer(peer.index, Signal::SIGCONT).map(drop)
    }

    /// Replaces the data directory of `peer`, which is down, with its copy.
    pub fn restore_snapshot(peer: &ClusterPeer, fault_index: usize) -> Result<()> {
        fs::remove_dir_all(&peer.data_dir)?;
        Ok(fs::rename(get_snapshot_path(peer, fault_index), &peer.data_dir)?)
    }

    /// Lists the peers that are down.
    pub fn list_exited_peers(&self) -> Result<Vec<ExitedPeer>> {
        let peers = self.cluster.list_peers()?;
        let exited_peers = peers.iter().filter(|peer| peer.state == PeerState::Down).map(|peer| {
            let log = fs::read_to_string(&peer.log_path).unwrap_or_default();
            // A panic message is followed by a note about backtraces.
            let last_line = log.lines().rfind(|line| !line.starts_with("note:"));
            let log_time = fs::metadata(&peer.log_path).and_then(|metadata| metadata.modified());
            ExitedPeer {
                index: peer.index,
                last_log_line: last_line.unwrap_or_default().to_owned(),
                log_age: log_time
                    .ok()
                    .and_then(|time| time.elapsed().ok())
                    .unwrap_or(Duration::MAX),
            }
        });
        Ok(exited_peers.collect())
    }
}

/// Returns the step that fits the initial load of the scaled `workload`.
pub fn select_link_rate(workload: &Workload, peer_count: usize) -> LinkRate {
    let bytes_per_s = workload.get_initial_bytes_per_s() / peer_count as f64;
    LinkRate::select_step((CELL_RATE_PER_BYTE_RATE * bytes_per_s) as u32)
}

fn get_snapshot_path(peer: &ClusterPeer, fault_index: usize) -> PathBuf {
    peer.data_dir.with_file_name(format!("snapshot-{fault_index}"))
}

fn create_empty_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path)?;
    ensure!(fs::read_dir(path)?.next().is_none(), "it is not empty; name a new directory");
    Ok(())
}
