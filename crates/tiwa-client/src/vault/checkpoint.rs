//! The latest directory that a device has verified, and its list of bootstrap peers.

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::Digest;
use tiwa_protocol::directory::{BootstrapPeer, Directory};

use super::{SignedGenesis, Vault, VaultError, state::StateDirectory};
use crate::NetworkView;

const CHECKPOINT_FILE_NAME: &str = "checkpoint";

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
    bytes: Vec<u8>,
}

impl StateDirectory {
    /// Returns the checkpoint's view of `network`, or its genesis if there is no checkpoint.
    pub fn load_network(&self, mut network: SignedGenesis) -> Result<NetworkView, VaultError> {
        let checkpoint: Checkpoint = self.load_cache(CHECKPOINT_FILE_NAME)?;
        network.bootstrap_peers = checkpoint.bootstrap_peers.unwrap_or(network.bootstrap_peers);
        let Some(stored) = checkpoint.directory else {
            return Ok(NetworkView::from_genesis(&network)?);
        };
        let directory = Directory::from_bytes(&stored.bytes)
            .map_err(|_| VaultError::UnreadableIndex(self.path.join(CHECKPOINT_FILE_NAME)))?;
        Ok(NetworkView::from_checkpoint(&network, directory))
    }

    /// Stores `directory` if it is later than the checkpoint and differs in a table.
    pub fn save_directory(&self, directory: &Directory) -> Result<(), VaultError> {
        let (epoch, public_hash) = (directory.epoch(), directory.get_public_hash());
        let update = |checkpoint: &mut Checkpoint| {
            let is_newer = checkpoint.directory.as_ref().map_or(epoch > 0, |stored| {
                epoch > stored.epoch && public_hash != stored.public_hash
            });
            if is_newer {
                let bytes = directory.to_bytes();
                checkpoint.directory = Some(StoredDirectory { epoch, public_hash, bytes });
            }
        };
        self.update_cache(CHECKPOINT_FILE_NAME, update).map(drop)
    }
}

impl Vault {
    /// Stores the bootstrap peers of `network`, a newer `network.toml` of the vault's own network.
    /// They apply from the next [`Self::open`].
    pub fn update_bootstrap_peers(&self, network: &SignedGenesis) -> Result<(), VaultError> {
        if network.verify()?.network_id() != self.network().directory().network_id() {
            return Err(VaultError::OtherNetwork);
        }
        let update = |checkpoint: &mut Checkpoint| {
            checkpoint.bootstrap_peers = Some(network.bootstrap_peers.clone());
        };
        self.state.update_cache(CHECKPOINT_FILE_NAME, update).map(drop)
    }
}
