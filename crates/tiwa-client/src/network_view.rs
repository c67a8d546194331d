//! What a client knows about a network.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tiwa_crypto::keys::RecordId;
use tiwa_protocol::{
    directory::{
        BootstrapPeer, Directory, GenesisError, LogOutage, RollbackProof, SignedGenesis,
        ViewDownload,
    },
    overlay::Topology,
    placement::{Configuration, ConfigurationId, get_shard},
};
use tiwa_transport::{Connector, Dialer};
use tokio::time::Instant;

use crate::{exposure::Exposure, view_age::ViewAge};

/// Gives the proxy for each new connection.
pub(crate) trait ProxySource: std::fmt::Debug + Send + Sync {
    fn get_proxy(&self) -> Option<SocketAddr>;
}

impl ProxySource for Option<SocketAddr> {
    fn get_proxy(&self) -> Option<SocketAddr> {
        *self
    }
}

/// A verified epoch and the links that follow from it. It holds nothing about a user's records.
#[derive(Clone, Debug)]
pub struct NetworkView {
    directory: Directory,
    pub(crate) age: ViewAge,
    /// The parts of an interrupted update of `directory`. Clones share them.
    download: Arc<Mutex<ViewDownload>>,
    pub(crate) proxy: Arc<dyn ProxySource>,
    pub(crate) topology: Arc<Topology>,
    pub(crate) network_file: Arc<SignedGenesis>,
    /// Replaces the list in `network_file`. Clones share it.
    bootstrap_peers: Arc<Mutex<Vec<BootstrapPeer>>>,
    dialer: Option<Arc<dyn Dialer>>,
    pub(crate) exposure: Exposure,
    pub(crate) is_checkpoint_unreadable: bool,
    /// The period in which the log has lost an epoch that this client had verified.
    lost_period: Option<LogOutage>,
    /// That epoch, until the log has recorded the rollback.
    pub(crate) rollback_proof: Option<RollbackProof>,
    /// For tests: pushed updates take this much longer, as from a guard that delays them.
    #[doc(hidden)]
    pub update_delay: Duration,
}

/// An event in which the network may have lost saved versions. Times are Unix times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataLoss {
    /// Peers were restored from old disks, which undid changes between these times.
    Rollback {
        /// The time of the last surviving epoch.
        start_ms: u64,
        /// The time at which the log resumed.
        end_ms: u64,
    },
    /// The groups gave up the missing members of some shards.
    Abandonment {
        /// The time of their latest such decision.
        time_ms: u64,
    },
}

impl DataLoss {
    /// The time of the event.
    pub fn time_ms(self) -> u64 {
        let (Self::Rollback { end_ms: time_ms, .. } | Self::Abandonment { time_ms }) = self;
        time_ms
    }
}

impl NetworkView {
    /// Verifies the content of `network.toml`, and starts from its genesis epoch.
    pub fn from_genesis(network: &SignedGenesis) -> Result<Self, GenesisError> {
        Ok(Self::from_checkpoint(network, network.verify_compact()?))
    }

    /// Starts from `checkpoint`, an epoch of `network` that an earlier client verified.
    pub fn from_checkpoint(network: &SignedGenesis, checkpoint: Directory) -> Self {
        Self {
            topology: Arc::new(Topology::new(&checkpoint)),
            directory: checkpoint,
            proxy: Arc::new(None),
            age: ViewAge::new(Instant::now()),
            download: Arc::default(),
            network_file: Arc::new(network.clone()),
            bootstrap_peers: Arc::new(network.bootstrap_peers.clone().into()),
            dialer: None,
            exposure: Exposure::default(),
            is_checkpoint_unreadable: false,
            lost_period: None,
            rollback_proof: None,
            update_delay: Duration::ZERO,
        }
    }

    /// Returns a view for another device. Unlike a clone, it shares no epoch, download or delay.
    pub fn fork(&self) -> Self {
        let directory = self.directory.copy_compact();
        Self {
            topology: Arc::new(Topology::new(&directory)),
            directory,
            download: Arc::default(),
            bootstrap_peers: Arc::new(self.lock_bootstrap_peers().clone().into()),
            exposure: Exposure::default(),
            ..self.clone()
        }
    }

    /// With a `proxy`, clients of this view connect only through that SOCKS5 server.
    pub fn with_proxy(&self, proxy: Option<SocketAddr>) -> Self {
        self.with_proxy_source(Arc::new(proxy))
    }

    pub(crate) fn with_proxy_source(&self, proxy: Arc<dyn ProxySource>) -> Self {
        Self { proxy, ..self.clone() }
    }

    /// Makes the clients of the returned view open their connections with `dialer`, unless they have a proxy.
    pub fn with_dialer(&self, dialer: Arc<dyn Dialer>) -> Self {
        Self { dialer: Some(dialer), ..self.clone() }
    }

    /// The SOCKS5 server, or `None` if clients connect directly.
    pub fn proxy(&self) -> Option<SocketAddr> {
        self.proxy.get_proxy()
    }

    /// Returns the connector for every connection of a client.
    pub(crate) fn create_connector(&self) -> Connector {
        Connector::for_client(self.directory.network_id())
            .with_proxy(self.proxy())
            .with_dialer(self.dialer.clone())
    }

    /// Whether the view started from the genesis because its device's checkpoint was unreadable. It
    /// then cannot detect an earlier rollback, and may lack updated bootstrap peers.
    pub fn is_checkpoint_unreadable(&self) -> bool {
        self.is_checkpoint_unreadable
    }

    /// The membership and the committees.
    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Lists the losses that the directory records or that this client has detected, oldest first.
    pub fn list_data_losses(&self) -> Vec<DataLoss> {
        let recorded = self.directory.iter_outages().filter(|outage| outage.is_rollback);
        let mut losses: Vec<_> = (recorded.chain(&self.lost_period))
            .map(|&LogOutage { start_ms, end_ms, .. }| DataLoss::Rollback { start_ms, end_ms })
            .collect();
        let times = self.directory.iter_abandoned_configurations().map(|(_, time_ms)| time_ms);
        losses.extend(times.max().map(|time_ms| DataLoss::Abandonment { time_ms }));
        losses.sort_by_key(|loss| loss.time_ms());
        losses.dedup();
        losses
    }

    /// Extrapolates the epoch's signed time. A guard can serve an old epoch, so it may be far behind.
    pub(crate) fn estimate_time_ms(&self) -> u64 {
        self.directory.time_ms() + self.age.received_at().elapsed().as_millis() as u64
    }

    /// Returns the committee that holds `record_id`.
    pub fn get_configuration(&self, record_id: &RecordId) -> Configuration {
        self.directory.get_configuration(get_shard(&self.directory, record_id))
    }

    /// Whether a rollback was proven after the committee of `record_id` was activated.
    pub(crate) fn is_rolled_back(&self, record_id: &RecordId) -> bool {
        self.directory.is_rolled_back(get_shard(&self.directory, record_id))
    }

    /// Whether the groups have abandoned any configuration of the shard of `record_id`.
    pub(crate) fn is_in_abandoned_shard(&self, record_id: &RecordId) -> bool {
        let shard = get_shard(&self.directory, record_id);
        self.directory.has_abandoned_since(ConfigurationId { shard, number: 0 })
    }

    /// Verifies consecutive updates, of which the last began to arrive at `received_at`. Returns `None`
    /// unless they hold a later epoch.
    pub(crate) fn apply_updates(
        &self,
        updates: &ViewDownload,
        received_at: Instant,
    ) -> Result<Option<Self>, String> {
        let get_genesis = || self.network_file.verify_compact().ok();
        let directory = match self.directory.apply_view(updates.iter_parts()) {
            Ok(Some(directory)) => Some(directory),
            result => match self.directory.switch_view_branch(get_genesis, updates.iter_parts()) {
                None => result.map_err(|error| error.to_string())?,
                branch => branch,
            },
        };
        Ok(directory.map(|directory| self.with_epoch(directory, received_at)))
    }

    fn with_epoch(&self, directory: Directory, received_at: Instant) -> Self {
        let topology = match directory.get_peers_hash() == self.directory.get_peers_hash() {
            true => self.topology.clone(),
            false => Arc::new(Topology::new(&directory)),
        };
        let lost_period =
            directory.find_lost_period(&self.directory).or(self.lost_period.as_ref()).cloned();
        let is_valid = |entry| directory.validate_entry(&entry).is_ok();
        let rollback_proof = (self.rollback_proof.clone())
            .filter(|proof| is_valid(proof.clone().into()))
            .or_else(|| directory.find_rollback_proof(&self.directory));
        let step_ms = directory.time_ms().wrapping_sub(self.directory.time_ms()).cast_signed();
        // The genesis has no time, and a rollback lowers the number.
        let epoch_count = directory.epoch().saturating_sub(self.directory.epoch()).cast_signed();
        let interval_ms = step_ms.checked_div(epoch_count).filter(|_| self.directory.epoch() > 0);
        let age =
            self.age.advance(step_ms, received_at).with_epoch_interval(interval_ms.unwrap_or(0));
        let download = Arc::default();
        Self { directory, topology, age, download, lost_period, rollback_proof, ..self.clone() }
    }

    pub(crate) fn lock_download(&self) -> MutexGuard<'_, ViewDownload> {
        self.download.lock().expect("no holder of the lock panics")
    }

    pub(crate) fn lock_bootstrap_peers(&self) -> MutexGuard<'_, Vec<BootstrapPeer>> {
        self.bootstrap_peers.lock().expect("no holder of the lock panics")
    }
}
