//! What a client knows about a network.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Instant,
};

use tiwa_crypto::{encoding::decode, hash::Digest, keys::RecordId};
use tiwa_protocol::{
    directory::{Directory, GenesisError, SignedGenesis, SyncResponse},
    overlay::Topology,
    placement::{Configuration, get_shard},
};
use tiwa_transport::Connector;

/// More than the guards of one network are apart.
const MAX_SHARED_EPOCHS: usize = 32;

/// Verified epochs with their hashes, newest first.
type SharedEpochs = VecDeque<(Digest, Directory, Arc<Topology>)>;

/// A verified epoch and the links that follow from it. It holds nothing about a user's records.
#[derive(Clone, Debug)]
pub struct NetworkView {
    directory: Directory,
    created_at: Instant,
    proxy: Option<SocketAddr>,
    shared_epochs: Option<Arc<Mutex<SharedEpochs>>>,
    pub(crate) topology: Arc<Topology>,
    pub(crate) bootstrap_addresses: Arc<[SocketAddr]>,
}

impl NetworkView {
    /// Verifies the content of `network.toml`, and starts from its genesis epoch.
    pub fn from_genesis(network: &SignedGenesis) -> Result<Self, GenesisError> {
        Ok(Self::from_checkpoint(network, network.verify()?))
    }

    /// Starts from `checkpoint`, an epoch of `network` that an earlier client verified.
    pub fn from_checkpoint(network: &SignedGenesis, checkpoint: Directory) -> Self {
        Self {
            topology: Arc::new(Topology::new(&checkpoint)),
            directory: checkpoint,
            proxy: None,
            shared_epochs: None,
            created_at: Instant::now(),
            bootstrap_addresses: network.bootstrap_peers.iter().map(|peer| peer.address).collect(),
        }
    }

    /// With a `proxy`, clients of this view connect only through that SOCKS5 server.
    pub fn with_proxy(&self, proxy: Option<SocketAddr>) -> Self {
        Self { proxy, ..self.clone() }
    }

    /// Makes the clients of the returned view apply each epoch once between them. Each still downloads
    /// its own updates. It is off by default because a device has one client, and is for a load
    /// generator with hundreds, which otherwise runs out of CPU time. See `journal/scale.md`.
    pub fn with_shared_epochs(self) -> Self {
        Self { shared_epochs: Some(Arc::default()), ..self }
    }

    /// The SOCKS5 server, or `None` if clients connect directly.
    pub fn proxy(&self) -> Option<SocketAddr> {
        self.proxy
    }

    /// Returns the connector for every connection of a client.
    pub(crate) fn create_connector(&self) -> Connector {
        Connector::for_client(self.directory.network_id()).with_proxy(self.proxy)
    }

    /// The membership and the committees.
    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Extrapolates the epoch's signed time. A guard can serve an old epoch, so it may be far behind.
    pub(crate) fn estimate_time_ms(&self) -> u64 {
        self.directory.time_ms() + self.created_at.elapsed().as_millis() as u64
    }

    /// Returns the committee that holds `record_id`.
    pub fn get_configuration(&self, record_id: &RecordId) -> Configuration {
        self.directory.get_configuration(get_shard(&self.directory, record_id))
    }

    /// Verifies an encoded sync response. Returns `None` unless it holds a later epoch.
    pub(crate) fn apply_update(&self, response: &[u8]) -> Result<Option<Self>, String> {
        let response: SyncResponse =
            decode(response).map_err(|error| format!("invalid directory update: {error}"))?;
        if let Some(view) = self.find_shared_epoch(&response) {
            return Ok(Some(view));
        }
        let directory =
            self.directory.apply_sync_response(&response).map_err(|error| error.to_string())?;
        Ok(directory.map(|directory| {
            let has_same_peers = directory.get_peers_hash() == self.directory.get_peers_hash();
            let topology = if has_same_peers {
                self.topology.clone()
            } else {
                Arc::new(Topology::new(&directory))
            };
            if let Some(mut epochs) = self.lock_shared_epochs() {
                epochs.push_front((
                    directory.compute_epoch_hash(),
                    directory.clone(),
                    topology.clone(),
                ));
                epochs.truncate(MAX_SHARED_EPOCHS);
            }
            self.with_epoch(directory, topology)
        }))
    }

    fn find_shared_epoch(&self, response: &SyncResponse) -> Option<Self> {
        let (epochs, epoch_hash) = (self.lock_shared_epochs()?, response.compute_epoch_hash()?);
        let (_, directory, topology) = epochs.iter().find(|(hash, ..)| *hash == epoch_hash)?;
        (directory.epoch() > self.directory.epoch())
            .then(|| self.with_epoch(directory.clone(), topology.clone()))
    }

    fn with_epoch(&self, directory: Directory, topology: Arc<Topology>) -> Self {
        Self { directory, topology, created_at: Instant::now(), ..self.clone() }
    }

    fn lock_shared_epochs(&self) -> Option<MutexGuard<'_, SharedEpochs>> {
        Some(self.shared_epochs.as_ref()?.lock().expect("no holder of the lock panics"))
    }
}
