//! A removed name is neither listed nor reported as lost.

use tiwa_client::{
    Secret, Vault,
    vault::{
        PutMode, VaultError,
        index::{CachedValue, derive_record_index},
        state::StateDirectory,
    },
};

use crate::{
    cluster::{Cluster, run_scenario},
    interruption::{PASSPHRASE, StoredDevice, force_handoffs, poll_until},
    owner::{read_text, save_text},
};

/// Content of this size is not sent before its catalog entry is saved.
const CONTENT_BYTES: usize = 65 << 10;

pub fn create_devices<const N: usize>(cluster: &Cluster) -> [StoredDevice; N] {
    let seed = Secret::generate(&mut rand::rng());
    [(); N].map(|()| StoredDevice::create(cluster, &seed))
}

/// Returns a creation of `notes` that has saved its catalog entry, and has sent no content.
pub async fn start_creation(device: &StoredDevice) -> impl Future<Output = ()> {
    let (state, _) = StateDirectory::open(&device.state_path, PASSPHRASE).unwrap();
    let has_saved_entry = move || {
        let index = state.load_index().unwrap();
        index.iter_catalog().any(|(_, it)| it.proof.is_some() && it.get_name() == Some("notes"))
    };
    let creation = async {
        let content = vec![7; CONTENT_BYTES];
        Box::pin(device.vault.put("notes", content, PutMode::Create)).await.unwrap();
    };
    poll_until(creation, has_saved_entry).await
}

/// Reclaims the deletion marker of `notes`, whose content `vault` has cached.
async fn assert_removed_after_reclaim(cluster: &mut Cluster, vault: &Vault) {
    force_handoffs(cluster, 2).await;
    assert_eq!(vault.list_names().await.unwrap(), [""; 0]);
    let result = vault.get("notes").await;
    assert!(matches!(result, Err(VaultError::NotFound)), "{result:?}");
}

#[test]
fn removal_erases_a_second_entry_in_a_reused_index() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop] = create_devices(cluster);
        save_text(&laptop.vault, "old", "").await;
        read_text(&desktop.vault, "old").await;
        desktop.vault.remove("old").await.unwrap();
        drop(start_creation(&desktop).await);
        save_text(&laptop.vault, "notes", "").await;
        desktop.vault.list().await.unwrap();
        laptop.vault.remove("notes").await.unwrap();
        assert_removed_after_reclaim(cluster, &desktop.vault).await;
    });
}

#[test]
fn removal_erases_an_entry_of_a_later_generation() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop] = create_devices(cluster);
        let creation = start_creation(&laptop).await;
        force_handoffs(cluster, 1).await;
        drop(start_creation(&desktop).await);
        creation.await;
        desktop.vault.list().await.unwrap();
        laptop.vault.remove("notes").await.unwrap();
        assert_removed_after_reclaim(cluster, &desktop.vault).await;
        let (state, _) = StateDirectory::open(&desktop.state_path, PASSPHRASE).unwrap();
        assert!(state.load_index().unwrap().list_catalog_names().is_empty());
    });
}

#[test]
fn interrupted_creation_does_not_make_a_removed_name_lost() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop] = create_devices(cluster);
        save_text(&laptop.vault, "notes", "").await;
        desktop.vault.list().await.unwrap();
        laptop.vault.remove("notes").await.unwrap();
        drop(start_creation(&laptop).await);
        assert_removed_after_reclaim(cluster, &desktop.vault).await;
    });
}

#[test]
fn repair_does_not_list_a_removed_name() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop] = create_devices(cluster);
        save_text(&laptop.vault, "notes", "").await;
        desktop.vault.list().await.unwrap();
        laptop.vault.remove("notes").await.unwrap();
        desktop.vault.repair_catalog().await.unwrap();
        assert_eq!(desktop.vault.list_names().await.unwrap(), [""; 0]);
    });
}

#[test]
fn interrupted_removal_leaves_no_listed_name() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop, phone] = create_devices(cluster);
        save_text(&laptop.vault, "notes", "").await;
        desktop.vault.list().await.unwrap();
        phone.vault.list().await.unwrap();
        let (state, identity) = StateDirectory::open(&laptop.state_path, PASSPHRASE).unwrap();
        let record_index = derive_record_index(&identity.seed, "notes");
        let is_deleted =
            || state.load_index().unwrap().records[&record_index].value == CachedValue::Deleted;
        drop(poll_until(laptop.vault.remove("notes"), is_deleted).await);
        assert_eq!(phone.vault.list_names().await.unwrap(), [""; 0]);
        assert_removed_after_reclaim(cluster, &desktop.vault).await;
    });
}
