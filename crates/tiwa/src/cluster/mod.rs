//! Creates, starts, inspects, changes and stops a cluster with one process a peer.
//!
//! The cluster's directory holds `network.toml`, `roster` and one `peer-N` directory for each peer.

mod addresses;
mod directory_link;
mod membership;
mod pending_changes;
mod processes;
mod roster;

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    process::Child,
};

pub use addresses::{PeerAddress, allocate_loopback_addresses};
use anyhow::{Result, ensure};
pub use nix::sys::signal::Signal;
pub use pending_changes::{is_cluster_settled, is_directory_settled, iter_pending_changes};
use rand::CryptoRng;
use roster::{Roster, RosterEntry};
use serde::Serialize;
use tiwa_crypto::signature::SigningKey;
use tiwa_peer::{PeerStatus, read_network_file, read_status};
use tiwa_protocol::directory::{
    GenesisPeer, GroupId, LinkRate, LocalNetwork, MIN_LOCAL_PEER_COUNT, PeerId, Role,
    SignedGenesis, generate_local_network,
};

/// The sizes that a new local cluster can have.
pub const PEER_COUNT_RANGE: RangeInclusive<usize> = MIN_LOCAL_PEER_COUNT..=4096;
/// Peers that share a machine are short of CPU time, not bandwidth, so they send few, large frames.
pub const LOCAL_LINK_RATE: LinkRate = LinkRate { tick_ms: 50, cells_per_frame: 10 };

const NETWORK_FILE_NAME: &str = "network.toml";
const DATA_DIRECTORY_NAME: &str = "data";

/// Whether a peer's process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum PeerState {
    /// The directory lists the process, its links are open and it serves all its seats.
    Running,
    /// The process runs, but it is starting, lacks a link or has a seat in a handoff.
    Connecting,
    /// There is no process.
    Down,
}

/// One row of the cluster's status.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterPeer {
    /// The peer's index, which is never reused. Except in a subset, a founder's is its peer ID.
    pub index: usize,
    /// The peer's ID, while the directory lists its process.
    pub peer_id: Option<PeerId>,
    /// The process ID, unless the peer is down.
    pub pid: Option<u32>,
    /// The partner group that admitted the peer.
    pub group: GroupId,
    /// The role that the peer reports, or else its last known role.
    pub role: Role,
    /// Holds the peer's shares, pieces and copy of the directory.
    pub data_dir: PathBuf,
    /// The peer's standard error.
    pub log_path: PathBuf,
    /// Whether the process runs.
    pub state: PeerState,
    /// The peer's own report, unless it is down.
    #[serde(skip)]
    pub status: Option<PeerStatus>,
}

/// A cluster's directory. Dropping the value kills the peers that it started, unless
/// [`Self::detach`] is called.
pub struct LocalCluster {
    directory: PathBuf,
    genesis: SignedGenesis,
    roster: Roster,
    executable: PathBuf,
    children: BTreeMap<usize, Child>,
}

/// Generates a network with `shard_count` shards, or else 16 a peer.
pub fn generate_network(
    addresses: &[SocketAddr],
    link_rate: LinkRate,
    shard_count: Option<u32>,
    rng: &mut impl CryptoRng,
) -> LocalNetwork {
    let network = generate_local_network(addresses, link_rate, rng);
    let group_keys: Vec<_> = network.group_seeds.iter().map(SigningKey::from_secret).collect();
    let mut genesis = network.genesis.genesis;
    genesis.shard_count = shard_count.unwrap_or(genesis.shard_count);
    LocalNetwork { genesis: genesis.sign(&group_keys), ..network }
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
        Self::create_with_shard_count(
            directory,
            executable,
            addresses,
            link_rate,
            None,
            addresses.len(),
        )
    }

    /// Like [`Self::create`], with `shard_count` instead of 16 shards a peer if it is given, and
    /// with only the first `designated_count` peers designated.
    pub fn create_with_shard_count(
        directory: &Path,
        executable: &Path,
        addresses: &[PeerAddress],
        link_rate: LinkRate,
        shard_count: Option<u32>,
        designated_count: usize,
    ) -> Result<Self> {
        let (peer_count, (min, max)) = (addresses.len(), PEER_COUNT_RANGE.into_inner());
        ensure!(
            PEER_COUNT_RANGE.contains(&peer_count),
            "a cluster has {min} to {max} peers, not {peer_count}"
        );
        let advertised: Vec<_> = addresses.iter().map(|address| address.advertised).collect();
        let network = generate_network(&advertised, link_rate, shard_count, &mut rand::rng())
            .with_designated_count(designated_count);
        let peers: Vec<_> = addresses.iter().copied().enumerate().collect();
        Self::create_subset(directory, executable, network, &peers)
    }

    /// Creates only some founding peers of `network`, without starting them. `peers` has their
    /// positions in the genesis epoch and their addresses. The others run on other machines.
    pub fn create_subset(
        directory: &Path,
        executable: &Path,
        LocalNetwork { genesis, peer_seeds, group_seeds }: LocalNetwork,
        peers: &[(usize, PeerAddress)],
    ) -> Result<Self> {
        ensure!(!Self::exists(directory), "{directory:?} already holds a cluster");
        let entries = peers.iter().map(|&(position, address)| {
            let GenesisPeer { identity_key, group, role, .. } = genesis.genesis.peers[position];
            RosterEntry { identity_key, group, address, role, is_removed: false }
        });
        let roster = Roster { group_seeds, peers: entries.collect() };
        let mut cluster = Self::new(directory, executable, genesis, roster)?;
        for (index, &(position, address)) in peers.iter().enumerate() {
            cluster.create_peer_files(index, address, &peer_seeds[position], None)?;
        }
        cluster.save_files()?;
        Ok(cluster)
    }

    /// Opens the cluster in `directory`, whether or not its peers run.
    pub fn open(directory: &Path, executable: &Path) -> Result<Self> {
        ensure!(
            Self::exists(directory),
            "{directory:?} holds no cluster; create one with `tiwa cluster up`"
        );
        let genesis = read_network_file(&directory.join(NETWORK_FILE_NAME))?;
        Self::new(directory, executable, genesis, Roster::load(directory)?)
    }

    fn new(
        directory: &Path,
        executable: &Path,
        genesis: SignedGenesis,
        roster: Roster,
    ) -> Result<Self> {
        genesis.verify()?;
        let (directory, executable) = (std::path::absolute(directory)?, executable.to_owned());
        Ok(Self { directory, genesis, roster, executable, children: BTreeMap::new() })
    }

    /// The content of `network.toml`.
    pub fn genesis(&self) -> &SignedGenesis {
        &self.genesis
    }

    /// The path of `network.toml`.
    pub fn network_path(&self) -> PathBuf {
        self.directory.join(NETWORK_FILE_NAME)
    }

    /// The number of unremoved peers, running or not.
    pub fn peer_count(&self) -> usize {
        self.roster.iter_peers().count()
    }

    /// Returns the path of the configuration file of peer `index`.
    pub fn get_config_path(&self, index: usize) -> PathBuf {
        self.get_peer_directory(index).join("peer.toml")
    }

    /// Returns the current status of peer `index`.
    pub fn get_peer(&self, index: usize) -> Result<ClusterPeer> {
        let entry = self.roster.get_peer(index)?;
        let status = read_status(&self.get_config_path(index))?;
        let peer_directory = self.get_peer_directory(index);
        Ok(ClusterPeer {
            index,
            peer_id: status.as_ref().and_then(|status| status.peer_id),
            pid: status.as_ref().map(|status| status.pid),
            group: entry.group,
            role: status.as_ref().and_then(|status| status.role).unwrap_or(entry.role),
            data_dir: peer_directory.join(DATA_DIRECTORY_NAME),
            log_path: peer_directory.join("peer.log"),
            state: match &status {
                Some(status) if status.is_ready() => PeerState::Running,
                Some(_) => PeerState::Connecting,
                None => PeerState::Down,
            },
            status,
        })
    }

    /// Returns the current status of every unremoved peer, in order of index.
    pub fn list_peers(&self) -> Result<Vec<ClusterPeer>> {
        self.roster.iter_peers().map(|(index, _)| self.get_peer(index)).collect()
    }

    fn list_indexes(&self) -> Vec<usize> {
        self.roster.iter_peers().map(|(index, _)| index).collect()
    }

    fn get_peer_directory(&self, index: usize) -> PathBuf {
        self.directory.join(format!("peer-{index}"))
    }
}
