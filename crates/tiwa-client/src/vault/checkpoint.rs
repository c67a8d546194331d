//! The latest directory that a device has verified, its bootstrap peers and the peers that it avoids.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::Digest;
use tiwa_protocol::directory::{BootstrapPeer, Directory, PeerId};

use super::{SignedGenesis, Vault, VaultError, state::StateDirectory};
use crate::{NetworkView, avoidance::AvoidanceState};

const CHECKPOINT_FILE_NAME: &str = "checkpoint";
const AVOIDANCE_FILE_NAME: &str = "avoided-peers";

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

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct AvoidedPeers {
    peer_ids: Vec<PeerId>,
    /// A Unix time of the device's clock.
    end_time: Duration,
    follows_link_outage: bool,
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
        let directory = decoded.unwrap_or_default().map_or_else(|| network.verify(), Ok)?;
        let mut view = NetworkView::from_checkpoint(&network, directory);
        view.is_checkpoint_unreadable = is_unreadable;
        let AvoidedPeers { peer_ids, end_time, follows_link_outage } = self.load_avoided_peers();
        let duration = end_time.saturating_sub(get_unix_time());
        view.avoidance.set_state(AvoidanceState { peer_ids, duration, follows_link_outage });
        Ok(view)
    }

    /// Also reads the file of an earlier release, which lacks the last field.
    fn load_avoided_peers(&self) -> AvoidedPeers {
        self.load_cache(AVOIDANCE_FILE_NAME).unwrap_or_else(|_| {
            let (peer_ids, end_time) = self.load_cache(AVOIDANCE_FILE_NAME).unwrap_or_default();
            AvoidedPeers { peer_ids, end_time, follows_link_outage: false }
        })
    }

    /// Keeps a checkpoint that proves a rollback until the log has recorded that.
    pub fn save_network(&self, network: &NetworkView) -> Result<(), VaultError> {
        let AvoidanceState { peer_ids, duration, follows_link_outage } =
            network.avoidance.get_state();
        if !peer_ids.is_empty() {
            let end_time = get_unix_time() + duration;
            let avoided = AvoidedPeers { peer_ids, end_time, follows_link_outage };
            self.update_or_replace_cache(AVOIDANCE_FILE_NAME, |stored| *stored = avoided.clone())?;
        }
        if network.rollback_proof.is_some() {
            Ok(())
        } else {
            self.save_directory(network.directory())
        }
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
        if network.verify()?.network_id() != self.network().directory().network_id() {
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

#[cfg(test)]
mod tests {
    use std::{fs, path::Path};

    use super::*;

    #[test]
    fn avoided_peers_of_an_earlier_release_load() {
        let state = StateDirectory::in_memory(&crate::Secret::from_bytes([1; 32]));
        let stored = (vec![PeerId(7)], Duration::from_secs(9));
        state.store_cache(AVOIDANCE_FILE_NAME, &stored).unwrap();
        let AvoidedPeers { peer_ids, end_time, .. } = state.load_avoided_peers();
        assert_eq!((peer_ids, end_time), stored);
    }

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
