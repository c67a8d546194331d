//! A temporary cluster behind the network emulator.

use std::{collections::BTreeMap, fs, time::Duration};

use anyhow::{Context, Result};
use tempfile::TempDir;
use tiwa::cluster::{LocalCluster, PeerState};
use tiwa_protocol::directory::LinkRate;
use tokio::time::{Instant, sleep};

use crate::emulator::Emulator;

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Dropping it kills the peers and then removes their files, in the order of the fields.
pub struct Testbed {
    pub cluster: LocalCluster,
    pub emulator: Emulator,
    pub start_duration: Duration,
    _directory: TempDir,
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

    /// Returns the last log line of each peer that is down, by peer index.
    pub fn list_exited_peers(&self) -> Result<BTreeMap<usize, String>> {
        let peers = self.cluster.list_peers()?;
        let exited_peers = peers.iter().filter(|peer| peer.state == PeerState::Down).map(|peer| {
            let log = fs::read_to_string(&peer.log_path).unwrap_or_default();
            // A panic message is followed by a note about backtraces.
            let last_line = log.lines().rfind(|line| !line.starts_with("note:"));
            (peer.index, last_line.unwrap_or_default().to_owned())
        });
        Ok(exited_peers.collect())
    }
}
