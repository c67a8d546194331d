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
        } else if network.bootstrap_peers.is_empty()
            && !self.network().bootstrap_addresses.is_empty()
        {
            return Err(VaultError::NoBootstrapPeers);
        }
        let update = |checkpoint: &mut Checkpoint| {
            checkpoint.bootstrap_peers = Some(network.bootstrap_peers.clone());
        };
        self.state.update_cache(CHECKPOINT_FILE_NAME, update).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, path::Path};

    use super::*;

    #[test]
    #[ignore = "rewrites the fixture; run it after changing the directory's stored format"]
    fn renew_checkpoint_fixture() {
        let fixture_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/vault/fixtures/v1");
        let copy = tempfile::tempdir().unwrap();
        fs::copy(fixture_path.join("identity"), copy.path().join("identity")).unwrap();
        let (state, identity) = StateDirectory::open(copy.path(), "fixture").unwrap();
        let genesis = SignedGenesis::from_toml(&identity.network_toml).unwrap().verify().unwrap();
        state.save_directory(&genesis.apply_entries(&[], 1).unwrap()).unwrap();
        fs::copy(copy.path().join(CHECKPOINT_FILE_NAME), fixture_path.join(CHECKPOINT_FILE_NAME))
            .unwrap();
    }
}
