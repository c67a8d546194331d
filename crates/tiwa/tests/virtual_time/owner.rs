//! An owner's devices in a virtual cluster.

use std::{path::PathBuf, sync::Arc, time::Duration};

use tiwa_client::{
    Secret, Vault,
    vault::{Deadline, PutMode, ReleaseState},
};

use crate::{cluster::Cluster, network::VirtualDialer};

const PASSPHRASE: &str = "virtual passphrase";

pub struct Owner {
    pub seed: Secret,
    state_path: PathBuf,
}

impl Cluster {
    pub fn create_user_dialer(&self) -> VirtualDialer {
        self.network.create_dialer([198, 19, 1, 1].into())
    }

    /// Returns a new owner, and the device that has state on disk.
    pub fn create_owner(&self) -> (Owner, Vault) {
        self.create_stored_device(Secret::generate(&mut rand::rng()))
    }

    /// Returns a blank device with state on disk, which can create names.
    pub fn add_device(&self, owner: &Owner) -> Vault {
        self.create_stored_device(owner.seed.clone()).1
    }

    pub fn create_stored_device(&self, seed: Secret) -> (Owner, Vault) {
        let state_path = self.root.path().join(format!("device-{}", rand::random::<u64>()));
        let vault = Vault::create(&state_path, PASSPHRASE, &self.genesis, seed.clone()).unwrap();
        (Owner { seed, state_path }, vault.with_dialer(Arc::new(self.create_user_dialer())))
    }

    pub async fn reopen_device(&self, owner: &Owner, vault: Vault) -> Vault {
        vault.close().await.unwrap();
        self.crash_device(owner, vault)
    }

    /// Opens the device again without storing the epochs that `vault` has received.
    pub fn crash_device(&self, owner: &Owner, vault: Vault) -> Vault {
        drop(vault);
        let vault = Vault::open(&owner.state_path, PASSPHRASE).unwrap();
        vault.with_dialer(Arc::new(self.create_user_dialer()))
    }

    /// Returns a device that has only the seed and the founding `network.toml`.
    pub fn create_blank_device(&self, seed: &Secret) -> Vault {
        let vault = Vault::create_ephemeral(&self.genesis, seed.clone()).unwrap();
        vault.with_dialer(Arc::new(self.create_user_dialer()))
    }
}

pub async fn save_text(vault: &Vault, name: &str, text: &str) {
    vault.put(name, text.into(), PutMode::Overwrite).await.unwrap();
}

pub async fn read_text(vault: &Vault, name: &str) -> String {
    String::from_utf8(vault.get(name).await.unwrap().1).unwrap()
}

/// Releases `name` to its own owner.
pub async fn set_release(vault: &Vault, name: &str, interval: Duration) {
    let plan =
        vault.plan_release(name, &[vault.get_address()], Deadline::After(interval), false).await;
    vault.set_release(plan.unwrap()).await.unwrap();
    vault.build_release_index(|| {}).await.unwrap();
}

/// Returns the names of the releases, all of which must be postponed.
pub async fn check_in(vault: &Vault) -> Vec<String> {
    let report = vault.check_in().await.unwrap();
    assert!(report.is_complete(), "{:?}", report.discovery_error);
    let names = report.releases.into_iter().map(|release| {
        assert!(matches!(release.state.unwrap(), ReleaseState::Pending { .. }));
        release.name
    });
    names.collect()
}

/// Counts the uncollected releases in an inbox, which must be complete.
pub async fn count_received_releases(vault: &Vault) -> usize {
    let inbox = vault.scan_inbox(&[]).await.unwrap();
    assert_eq!((inbox.unread_feed_count, inbox.unconfirmed_feed_count), (0, 0));
    inbox.envelopes.len()
}
