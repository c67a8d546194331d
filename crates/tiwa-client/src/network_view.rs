//! What a client knows about a network.

use std::{net::SocketAddr, sync::Arc, time::Instant};

use tiwa_crypto::{encoding::decode, keys::RecordId};
use tiwa_protocol::{
    directory::{Directory, GenesisError, SignedGenesis},
    overlay::Topology,
    placement::{Configuration, get_shard},
};
use tiwa_transport::Connector;

/// A verified epoch and the links that follow from it. It holds nothing about a user's records.
#[derive(Clone, Debug)]
pub struct NetworkView {
    directory: Directory,
    created_at: Instant,
    proxy: Option<SocketAddr>,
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
            created_at: Instant::now(),
            bootstrap_addresses: network.bootstrap_peers.iter().map(|peer| peer.address).collect(),
        }
    }

    /// With a `proxy`, clients of this view connect only through that SOCKS5 server.
    pub fn with_proxy(&self, proxy: Option<SocketAddr>) -> Self {
        Self { proxy, ..self.clone() }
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
        let response =
            decode(response).map_err(|error| format!("invalid directory update: {error}"))?;
        let directory =
            self.directory.apply_sync_response(&response).map_err(|error| error.to_string())?;
        Ok(directory.map(|directory| {
            let has_same_peers = directory.get_peers_hash() == self.directory.get_peers_hash();
            let topology = if has_same_peers {
                self.topology.clone()
            } else {
                Arc::new(Topology::new(&directory))
            };
            Self {
                directory,
                created_at: Instant::now(),
                topology,
                proxy: self.proxy,
                bootstrap_addresses: self.bootstrap_addresses.clone(),
            }
        }))
    }
}
