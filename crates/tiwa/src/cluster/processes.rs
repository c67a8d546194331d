//! Starts, signals, awaits and kills the processes of a cluster.

use std::{
    fs::{self, OpenOptions},
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use nix::{errno::Errno, sys::signal::kill, unistd::Pid};
use tiwa_peer::{PeerConfig, count_stored_configurations};

use super::{ClusterPeer, LocalCluster, PeerState, Signal};

const WAIT_TIMEOUT: Duration = Duration::from_secs(180);
/// Longer than a peer waits for its own store at a shutdown.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(2);

fn find_unready_peer(peers: &[ClusterPeer]) -> Option<&ClusterPeer> {
    let get_hash = |peer: &ClusterPeer| peer.status.as_ref().map(|status| status.directory_hash);
    (peers.iter().find(|peer| peer.state != PeerState::Running))
        .or_else(|| peers.iter().find(|peer| get_hash(peer) != get_hash(&peers[0])))
}

impl LocalCluster {
    /// Starts peer `index` on its existing disk, unless it is running.
    pub fn start_peer(&mut self, index: usize) -> Result<()> {
        if self.find_pid(index)?.is_some() {
            return Ok(());
        }
        let log_path = self.get_peer(index)?.log_path;
        let log = OpenOptions::new()
            .create(true)
            .append(true)
            .open(&log_path)
            .with_context(|| format!("cannot open {log_path:?}"))?;
        let child = Command::new(&self.executable)
            .args(["peer", "run", "--config"])
            .arg(self.get_config_path(index))
            .env_remove("TIWA_PROXY")
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log)
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot run {:?}", self.executable))?;
        self.children.insert(index, child);
        Ok(())
    }

    /// Starts every peer that is down, and blocks until all are ready.
    pub fn start(&mut self) -> Result<()> {
        self.refresh_bootstrap_peers()?;
        self.list_indexes().into_iter().try_for_each(|index| self.start_peer(index))?;
        self.wait_until_ready()
    }

    /// Blocks until the peers that have a process are ready, with one `directory_hash`.
    pub fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            let mut peers = self.list_peers()?;
            peers.retain(|peer| peer.pid.is_some() || self.children.contains_key(&peer.index));
            for ClusterPeer { index, log_path, .. } in
                peers.iter().filter(|peer| peer.pid.is_none())
            {
                if let Some(exit_status) =
                    self.children.get_mut(index).map(Child::try_wait).transpose()?.flatten()
                {
                    let log = fs::read_to_string(log_path).unwrap_or_default();
                    let last_line = log.lines().last().unwrap_or_default();
                    bail!("peer {index} stopped ({exit_status}): {last_line}; see {log_path:?}");
                }
            }
            let Some(ClusterPeer { index, log_path, .. }) = find_unready_peer(&peers) else {
                return self.refresh_bootstrap_peers();
            };
            ensure!(
                Instant::now() < deadline,
                "peer {index} is not ready after {WAIT_TIMEOUT:?}; see {log_path:?}"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Sends `signal` to peer `index`. Returns its process ID, or `None` if it is down.
    pub fn signal_peer(&mut self, index: usize, signal: Signal) -> Result<Option<Pid>> {
        let Some(pid) = self.find_pid(index)? else { return Ok(None) };
        let pid = Pid::from_raw(pid.try_into()?);
        match kill(pid, signal) {
            Ok(()) => Ok(Some(pid)),
            Err(Errno::ESRCH) => Ok(None),
            Err(error) => {
                Err(error).with_context(|| format!("cannot signal peer {index} (pid {pid})"))
            }
        }
    }

    /// Kills peer `index` with SIGKILL, and blocks until it has exited.
    pub fn kill_peer(&mut self, index: usize) -> Result<()> {
        if let Some(mut child) = self.children.remove(&index) {
            child.kill()?;
            child.wait()?;
        }
        self.signal_peer(index, Signal::SIGKILL)?;
        self.wait_until_down(index, EXIT_POLL_INTERVAL)
    }

    /// Asks peer `index` to hand off its seats and leave the network, and blocks until it has
    /// exited. Its files stay until [`Self::remove_peer`].
    pub fn drain_peer(&mut self, index: usize) -> Result<()> {
        // A peer handles SIGUSR1 from before it publishes its status.
        ensure!(
            self.get_peer(index)?.state != PeerState::Down,
            "peer {index} is down, so it cannot hand off its seats"
        );
        self.signal_peer(index, Signal::SIGUSR1)?;
        self.wait_until_down(index, POLL_INTERVAL)
    }

    /// Fails if the stopped peer `index` has shares that it has not erased.
    pub fn verify_erasure(&self, index: usize) -> Result<()> {
        let config = PeerConfig::load(&self.get_config_path(index))?;
        let stored_count = count_stored_configurations(&config)?;
        ensure!(
            stored_count == 0,
            "the successors of peer {index} may still need its shares of {stored_count} \
             configurations; run `tiwa cluster up` and repeat this command"
        );
        Ok(())
    }

    /// Stops every peer with SIGTERM, so that it seals its shards. Kills those that remain after 10 s.
    pub fn terminate_peers(&mut self) -> Result<()> {
        let deadline = Instant::now() + TERMINATION_TIMEOUT;
        let mut results = vec![self.refresh_bootstrap_peers()];
        for index in self.list_indexes() {
            results.push(self.signal_peer(index, Signal::SIGTERM).map(drop));
        }
        for index in self.list_indexes() {
            while matches!(self.find_pid(index), Ok(Some(_))) && Instant::now() < deadline {
                std::thread::sleep(POLL_INTERVAL);
            }
            results.push(self.kill_peer(index));
        }
        results.into_iter().collect()
    }

    /// Kills every peer at once. Their disks stay.
    pub fn stop(&mut self) -> Result<()> {
        let mut results = vec![self.refresh_bootstrap_peers()];
        for index in self.list_indexes() {
            results.push(self.signal_peer(index, Signal::SIGKILL).map(drop));
        }
        results.extend(self.list_indexes().into_iter().map(|index| self.kill_peer(index)));
        results.into_iter().collect()
    }

    /// Leaves the peers running after this process exits.
    pub fn detach(mut self) {
        self.children.clear();
    }

    /// Returns the process ID of peer `index`, even if it has not yet published its status.
    pub fn find_pid(&mut self, index: usize) -> Result<Option<u32>> {
        if let Some(child) = self.children.get_mut(&index)
            && child.try_wait()?.is_none()
        {
            return Ok(Some(child.id()));
        }
        let status = self.get_peer(index)?.status.filter(|status| status.pid > 0);
        Ok(status.map(|status| status.get_local_pid()).transpose()?)
    }

    fn wait_until_down(&self, index: usize, poll_interval: Duration) -> Result<()> {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while self.get_peer(index)?.state != PeerState::Down {
            ensure!(Instant::now() < deadline, "peer {index} still runs after {WAIT_TIMEOUT:?}");
            std::thread::sleep(poll_interval);
        }
        Ok(())
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        for child in self.children.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
