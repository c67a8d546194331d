//! The latest directory that a device has verified, its bootstrap peers and its [`crate::exposure`].

use std::{
    net::SocketAddr,
    time::{Duration, SystemTime},
};

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::Digest;
use tiwa_protocol::directory::{BootstrapPeer, Directory};

use super::{SignedGenesis, Vault, VaultError, state::StateDirectory};
use crate::NetworkView;

const CHECKPOINT_FILE_NAME: &str = "checkpoint";
const EXPOSURE_FILE_NAME: &str = "exposure";
/// Has the hash of an epoch, and the parts of its interrupted update.
const DOWNLOAD_FILE_NAME: &str = "directory-download";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Checkpoint {
    /// Replaces the list in the identity file.
    bootstrap_peers: Option<Vec<BootstrapPeer>>,
    directory: Option<StoredDirectory>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct StoredDirectory {
    epoch: u64,
    public_hash: Digest,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct StoredExposure {
    addresses: Vec<SocketAddr>,
    /// A Unix time of the device's clock.
    end_time: Duration,
}

fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl StateDirectory {
    /// Returns the checkpoint's view of `network`, or its genesis if the checkpoint is absent or
    /// unreadable. The file is a cache, and its damage must not stop a check-in.
    pub fn load_network(&self, mut network: SignedGenesis) -> Result<NetworkView, VaultError> {
        let checkpoint = self.load_cache::<Checkpoint>(CHECKPOINT_FILE_NAME);
        let is_file_unreadable = checkpoint.is_err();
        let Checkpoint { bootstrap_peers, directory } = checkpoint.unwrap_or_default();
        network.bootstrap_peers = bootstrap_peers.unwrap_or(network.bootstrap_peers);
        let decoded = directory.map(|stored| Directory::from_bytes(&stored.bytes)).transpose();
        let is_unreadable = is_file_unreadable || decoded.is_err();
        let directory = decoded.unwrap_or_default().map_or_else(|| network.verify_compact(), Ok)?;
        let mut view = NetworkView::from_checkpoint(&network, directory);
        view.is_checkpoint_unreadable = is_unreadable;
        if let Ok(StoredExposure { addresses, end_time }) = self.load_cache(EXPOSURE_FILE_NAME) {
            view.exposure.set_state(addresses, end_time.saturating_sub(get_unix_time()));
        }
        if let Ok(Some((epoch_hash, download))) = self.load_optional_cache(DOWNLOAD_FILE_NAME)
            && view.directory().compute_epoch_hash() == epoch_hash
        {
            *view.lock_download() = download;
        }
        Ok(view)
    }

    /// Keeps a checkpoint that proves a rollback until the log has recorded that.
    pub fn save_network(&self, network: &NetworkView) -> Result<(), VaultError> {
        if network.exposure.get_delay(network.directory()).is_some()
            && let Some((addresses, delay)) = network.exposure.get_state()
        {
            let exposure = StoredExposure { addresses, end_time: get_unix_time() + delay };
            self.update_or_replace_cache(EXPOSURE_FILE_NAME, |stored| *stored = exposure.clone())?;
        }
        if network.rollback_proof.is_some() {
            return Ok(());
        }
        self.save_directory(network.directory())?;
        let download = network.lock_download().clone();
        if download.byte_count() == 0 {
            return self.remove_file(DOWNLOAD_FILE_NAME);
        }
        self.store_cache(DOWNLOAD_FILE_NAME, &(network.directory().compute_epoch_hash(), download))
    }

    /// Stores `directory` if it is later than the checkpoint. Only the latest epoch proves a rollback.
    fn save_directory(&self, directory: &Directory) -> Result<(), VaultError> {
        let (epoch, public_hash) = (directory.epoch(), directory.get_public_hash());
        let update = |checkpoint: &mut Checkpoint| {
            let is_newer = checkpoint.directory.as_ref().map_or(epoch > 0, |stored| {
                let is_lost =
                    |old: Directory| directory.find_common_epoch(old.create_sync_request()) == 0;
                epoch > stored.epoch
                    || (public_hash != stored.public_hash
                        && Directory::from_bytes(&stored.bytes).ok().is_none_or(is_lost))
            });
            if is_newer {
                let bytes = directory.to_bytes();
                checkpoint.directory = Some(StoredDirectory { epoch, public_hash, bytes });
            }
        };
        self.update_or_replace_cache(CHECKPOINT_FILE_NAME, update).map(drop)
    }
}

impl Vault {
    /// Stores the bootstrap peers of `network`, a newer `network.toml` of the vault's own network.
    /// This vault uses them at once, and other processes from their next [`Self::open`].
    pub fn update_bootstrap_peers(&self, network: &SignedGenesis) -> Result<(), VaultError> {
        if network.verify_compact()?.network_id() != self.network().directory().network_id() {
            return Err(VaultError::OtherNetwork);
        } else if network.bootstrap_peers.is_empty()
            && !self.network().lock_bootstrap_peers().is_empty()
        {
            return Err(VaultError::NoBootstrapPeers);
        }
        let update = |checkpoint: &mut Checkpoint| {
            checkpoint.bootstrap_peers = Some(network.bootstrap_peers.clone());
        };
        self.state.update_or_replace_cache(CHECKPOINT_FILE_NAME, update)?;
        self.network().lock_bootstrap_peers().clone_from(&network.bootstrap_peers);
        Ok(())
    }
}
