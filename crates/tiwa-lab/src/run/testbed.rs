//! A temporary cluster behind the network emulator.

use std::{fs, time::Duration};

use anyhow::{Context, Result};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tempfile::TempDir;
use tiwa::cluster::{LocalCluster, PeerState};
use tiwa_protocol::directory::LinkRate;
use tokio::time::{Instant, sleep};

use crate::emulator::Emulator;

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(15);
/// A peer that has just restarted needs time to publish its new process ID.
const PID_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Dropping it kills the peers and then removes their files, in the order of the fields.
pub struct Testbed {
    pub cluster: LocalCluster,
    pub emulator: Emulator,
    pub start_duration: Duration,
    _directory: TempDir,
}

/// A peer that is down although no fault is active.
pub struct ExitedPeer {
    pub index: usize,
    pub last_log_line: String,
    /// Time since the last write to its log, which is at least the time since it exited.
    pub log_age: Duration,
}

impl Testbed {
    /// Starts `peer_count` peers from the current executable, and blocks until they are ready.
    pub fn start(mut emulator: Emulator, peer_count: usize, link_rate: LinkRate) -> Result<Self> {
        let start = Instant::now();
        let directory = TempDir::with_prefix("tiwa-lab-")
            .context("cannot create a temporary directory; set TMPDIR to a writable one")?;
        let addresses = (0..peer_count).map(|_| emulator.add_peer()).collect::<Result<Vec<_>>>()?;
        let executable = std::env::current_exe().context("cannot find this executable")?;
        let mut cluster =
            LocalCluster::create(directory.path(), &executable, &addresses, link_rate)?;
        cluster.start()?;
        Ok(Self { cluster, emulator, start_duration: start.elapsed(), _directory: directory })
    }

    /// Sends SIGSTOP to a peer. Returns false if it has no process after [`PID_TIMEOUT`].
    pub fn pause_peer(&self, peer_index: usize) -> Result<bool> {
        let deadline = Instant::now() + PID_TIMEOUT;
        while Instant::now() < deadline {
            if let Some(pid @ 1..) = self.cluster.get_peer(peer_index)?.pid
                && kill(Pid::from_raw(pid.try_into()?), Signal::SIGSTOP).is_ok()
            {
                return Ok(true);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(false)
    }

    /// Waits up to [`RECOVERY_TIMEOUT`] for all links to open. They never do if a peer has exited.
    pub async fn wait_for_recovery(&self) -> Result<()> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while Instant::now() < deadline
            && self.cluster.list_peers()?.iter().any(|peer| peer.state != PeerState::Running)
        {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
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
