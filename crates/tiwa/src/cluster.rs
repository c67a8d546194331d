//! Creates, starts, inspects and stops a cluster with one process a peer.
//!
//! The cluster's directory holds `network.toml` and one `peer-N` directory for each peer.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder, File, OpenOptions},
    io::Write,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::RangeInclusive,
    os::unix::{fs::DirBuilderExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
pub use nix::sys::signal::Signal;
use nix::{errno::Errno, sys::signal::kill, unistd::Pid};
use serde::Serialize;
use tiwa_peer::{LogLevel, PeerConfig, read_status};
use tiwa_protocol::directory::{
    LinkRate, MIN_LOCAL_PEER_COUNT, Role, SignedGenesis, generate_local_network,
};

/// The sizes that a local cluster can have.
pub const PEER_COUNT_RANGE: RangeInclusive<usize> = MIN_LOCAL_PEER_COUNT..=4096;

const NETWORK_FILE_NAME: &str = "network.toml";
const DATA_DIRECTORY_NAME: &str = "data";
/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped peer.
const PORT_RANGE: RangeInclusive<u16> = 10_000..=32_000;
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Where a peer listens, and where others reach it.
#[derive(Clone, Copy, Debug)]
pub struct PeerAddress {
    /// The address that the peer binds.
    pub listen: SocketAddr,
    /// The address in the directory.
    pub advertised: SocketAddr,
}

/// Whether a peer's process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum PeerState {
    /// The process runs, and all the links that it initiates are open.
    Running,
    /// The process runs, but it is still starting or one of its neighbours is down.
    Connecting,
    /// There is no process.
    Down,
}

/// One row of the cluster's status.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterPeer {
    /// The peer's index, which is also its peer ID.
    pub index: usize,
    /// The process ID, unless the peer is down.
    pub pid: Option<u32>,
    /// Guard or storage.
    pub role: Role,
    /// Holds the peer's shares and pieces.
    pub data_dir: PathBuf,
    /// The peer's standard error.
    pub log_path: PathBuf,
    /// Whether the process runs.
    pub state: PeerState,
}

/// A cluster's directory. Dropping the value kills the peers that it started, unless
/// [`Self::detach`] is called.
pub struct LocalCluster {
    directory: PathBuf,
    genesis: SignedGenesis,
    executable: PathBuf,
    children: BTreeMap<usize, Child>,
}

/// Finds `peer_count` free ports on 127.0.0.1.
pub fn allocate_loopback_addresses(peer_count: usize) -> Result<Vec<PeerAddress>> {
    let ports =
        PORT_RANGE.cycle().skip(rand::random_range(0..PORT_RANGE.len())).take(PORT_RANGE.len());
    let addresses: Vec<_> = ports
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .filter(|&address| TcpListener::bind(address).is_ok())
        .map(|address| PeerAddress { listen: address, advertised: address })
        .take(peer_count)
        .collect();
    ensure!(
        addresses.len() == peer_count,
        "only {} of {peer_count} ports are free",
        addresses.len()
    );
    Ok(addresses)
}

impl LocalCluster {
    /// Whether `directory` holds a cluster.
    pub fn exists(directory: &Path) -> bool {
        directory.join(NETWORK_FILE_NAME).exists()
    }

    /// Generates a network with one peer at each of `addresses`, without starting it. Peers run as
    /// `executable peer run --config FILE`.
    pub fn create(
        directory: &Path,
        executable: &Path,
        addresses: &[PeerAddress],
        link_rate: LinkRate,
    ) -> Result<Self> {
        let (peer_count, (min, max)) = (addresses.len(), PEER_COUNT_RANGE.into_inner());
        ensure!(
            PEER_COUNT_RANGE.contains(&peer_count),
            "a cluster has {min} to {max} peers, not {peer_count}"
        );
        ensure!(!Self::exists(directory), "{directory:?} already holds a cluster");
        let advertised: Vec<_> = addresses.iter().map(|address| address.advertised).collect();
        let (genesis, seeds) = generate_local_network(&advertised, link_rate, &mut rand::rng());
        let cluster = Self::new(directory, executable, genesis)?;
        for (index, (address, seed)) in addresses.iter().zip(&seeds).enumerate() {
            let peer_directory = cluster.get_peer_directory(index);
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(peer_directory.join(DATA_DIRECTORY_NAME))
                .with_context(|| format!("cannot create {peer_directory:?}"))?;
            let config = PeerConfig {
                network_file: Path::new("..").join(NETWORK_FILE_NAME),
                seed_file: "peer.seed".into(),
                data_dir: DATA_DIRECTORY_NAME.into(),
                listen_address: address.listen,
                log_level: LogLevel::default(),
            };
            config.create(&cluster.get_config_path(index), seed)?;
        }
        let network_path = cluster.network_path();
        File::create_new(&network_path)
            .and_then(|mut file| {
                file.write_all(cluster.genesis.to_toml().as_bytes()).and_then(|()| file.sync_all())
            })
            .with_context(|| format!("cannot write {network_path:?}"))?;
        Ok(cluster)
    }

    /// Opens the cluster in `directory`, whether or not its peers run.
    pub fn open(directory: &Path, executable: &Path) -> Result<Self> {
        ensure!(
            Self::exists(directory),
            "{directory:?} holds no cluster; create one with `tiwa cluster up`"
        );
        Self::new(
            directory,
            executable,
            tiwa_peer::read_network_file(&directory.join(NETWORK_FILE_NAME))?,
        )
    }

    fn new(directory: &Path, executable: &Path, genesis: SignedGenesis) -> Result<Self> {
        genesis.verify()?;
        let directory = std::path::absolute(directory)?;
        Ok(Self {
            directory,
            genesis,
            executable: executable.to_owned(),
            children: BTreeMap::new(),
        })
    }

    /// The content of `network.toml`.
    pub fn genesis(&self) -> &SignedGenesis {
        &self.genesis
    }

    /// The path of `network.toml`.
    pub fn network_path(&self) -> PathBuf {
        self.directory.join(NETWORK_FILE_NAME)
    }

    /// The number of peers, running or not.
    pub fn peer_count(&self) -> usize {
        self.genesis.genesis.peers.len()
    }

    /// Returns the path of the configuration file of peer `index`.
    pub fn get_config_path(&self, index: usize) -> PathBuf {
        self.get_peer_directory(index).join("peer.toml")
    }

    /// Returns the current status of peer `index`.
    pub fn get_peer(&self, index: usize) -> Result<ClusterPeer> {
        let status = read_status(&self.get_config_path(index))?;
        let peer_directory = self.get_peer_directory(index);
        Ok(ClusterPeer {
            index,
            pid: status.as_ref().map(|status| status.pid),
            role: self.genesis.genesis.peers[index].role,
            data_dir: peer_directory.join(DATA_DIRECTORY_NAME),
            log_path: peer_directory.join("peer.log"),
            state: match status {
                Some(status) if status.is_ready() => PeerState::Running,
                Some(_) => PeerState::Connecting,
                None => PeerState::Down,
            },
        })
    }

    /// Returns the current status of every peer.
    pub fn list_peers(&self) -> Result<Vec<ClusterPeer>> {
        (0..self.peer_count()).map(|index| self.get_peer(index)).collect()
    }

    /// Starts peer `index` on its existing disk, unless it is running.
    pub fn start_peer(&mut self, index: usize) -> Result<()> {
        let peer = self.get_peer(index)?;
        let is_starting =
            self.children.get_mut(&index).is_some_and(|child| matches!(child.try_wait(), Ok(None)));
        if is_starting || peer.state != PeerState::Down {
            return Ok(());
        }
        let log = OpenOptions::new()
            .create(true)
            .append(true)
            .open(&peer.log_path)
            .with_context(|| format!("cannot open {:?}", peer.log_path))?;
        let child = Command::new(&self.executable)
            .args(["peer", "run", "--config"])
            .arg(self.get_config_path(index))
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
        (0..self.peer_count()).try_for_each(|index| self.start_peer(index))?;
        self.wait_until_ready()
    }

    /// Blocks until every peer runs with all its links open.
    pub fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        for index in 0..self.peer_count() {
            loop {
                let ClusterPeer { pid, state, log_path, .. } = self.get_peer(index)?;
                let child = self.children.get_mut(&index);
                if state == PeerState::Running
                    && child.as_ref().is_none_or(|child| Some(child.id()) == pid)
                {
                    break;
                } else if let Some(exit_status) = child.map(Child::try_wait).transpose()?.flatten()
                {
                    let log = fs::read_to_string(&log_path).unwrap_or_default();
                    bail!(
                        "peer {index} stopped ({exit_status}): {}; see {log_path:?}",
                        log.lines().last().unwrap_or_default()
                    );
                }
                ensure!(
                    Instant::now() < deadline,
                    "peer {index} is not ready after {WAIT_TIMEOUT:?}; see {log_path:?}"
                );
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// Sends `signal` to peer `index`, unless it is down.
    pub fn signal_peer(&self, index: usize, signal: Signal) -> Result<()> {
        let Some(pid) = self.get_peer(index)?.pid.filter(|&pid| pid > 0) else { return Ok(()) };
        match kill(Pid::from_raw(pid.try_into()?), signal) {
            Ok(()) | Err(Errno::ESRCH) => Ok(()),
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
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while self.get_peer(index)?.state != PeerState::Down {
            ensure!(Instant::now() < deadline, "peer {index} still runs after {WAIT_TIMEOUT:?}");
            std::thread::sleep(POLL_INTERVAL / 10);
        }
        Ok(())
    }

    /// Stops every peer. Their disks stay.
    pub fn stop(&mut self) -> Result<()> {
        (0..self.peer_count())
            .map(|index| self.kill_peer(index))
            .collect::<Vec<_>>()
            .into_iter()
            .collect()
    }

    /// Leaves the peers running after this process exits.
    pub fn detach(mut self) {
        self.children.clear();
    }

    fn get_peer_directory(&self, index: usize) -> PathBuf {
        self.directory.join(format!("peer-{index}"))
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        for child in self.children.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
