//! A removed name is neither listed nor reported as lost.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use tiwa_client::{
    Secret, Vault,
    vault::{
        PutMode, VaultError,
        index::{CachedValue, Intent, derive_record_index},
        state::StateDirectory,
    },
};
use tokio::time::timeout;

use crate::{
    cluster::{Cluster, run_scenario},
    interruption::{PASSPHRASE, StoredDevice, force_handoffs, poll_until},
    owner::{check_in, read_text, save_text, set_release},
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
        let mut saved_pages = index.iter_catalog().filter(|(_, page)| page.proof.is_some());
        saved_pages.any(|(_, page)| page.list_entry_names().any(|name| name == "notes"))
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
fn interrupted_removal_that_misses_a_second_entry_does_not_make_the_name_lost() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop, phone] = create_devices(cluster);
        drop(start_creation(&laptop).await);
        save_text(&desktop.vault, "notes", "").await;
        phone.vault.list().await.unwrap();
        read_text(&laptop.vault, "notes").await;
        let (state, identity) = StateDirectory::open(&laptop.state_path, PASSPHRASE).unwrap();
        let record_index = derive_record_index(&identity.seed, "notes");
        let is_deleted =
            || state.load_index().unwrap().records[&record_index].value == CachedValue::Deleted;
        drop(poll_until(laptop.vault.remove("notes"), is_deleted).await);
        // The desktop first reads the catalog, and the phone only the record.
        assert_removed_after_reclaim(cluster, &desktop.vault).await;
        let result = phone.vault.get("notes").await;
        assert!(matches!(result, Err(VaultError::NotFound)), "{result:?}");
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

/// Ends the removal of `notes` after its deletion. The link fails for `outage_s` after the first read.
fn interrupt_removal(has_release: bool, outage_s: u64) {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop, phone] = create_devices(cluster);
        let address = SocketAddr::from(([198, 19, 2, 1], 1));
        let vault = laptop.vault.with_dialer(Arc::new(cluster.network.create_dialer(address.ip())));
        save_text(&vault, "notes", "").await;
        desktop.vault.list().await.unwrap();
        phone.vault.list().await.unwrap();
        if has_release {
            set_release(&vault, "notes", Duration::from_secs(3600)).await;
        }
        let (state, identity) = StateDirectory::open(&laptop.state_path, PASSPHRASE).unwrap();
        let record_index = derive_record_index(&identity.seed, "notes");
        let removal = Intent { record_index, content_digest: None };
        let has_intent = || state.load_index().unwrap().intents.contains(&removal);
        let is_deleted =
            || state.load_index().unwrap().records[&record_index].value == CachedValue::Deleted;
        let attempts = async {
            while let Err(error) = Box::pin(vault.remove("notes")).await {
                assert!(outage_s > 0 && error.is_retryable(), "{error}");
            }
        };
        let mut attempts = poll_until(attempts, has_intent).await;
        if outage_s > 0 {
            cluster.network.isolate_host(address);
            timeout(Duration::from_secs(outage_s), &mut attempts).await.unwrap_err();
        }
        let _listener = cluster.network.bind_listener(address);
        drop(poll_until(attempts, is_deleted).await);
        assert_eq!(phone.vault.list_names().await.unwrap(), [""; 0]);
        assert_removed_after_reclaim(cluster, &desktop.vault).await;
    });
}

#[test]
fn interrupted_removal_leaves_no_listed_name() {
    interrupt_removal(false, 0);
}

#[test]
fn interrupted_removal_of_a_release_leaves_no_listed_name() {
    interrupt_removal(true, 0);
}

#[test]
fn interrupted_removal_after_a_link_outage_leaves_no_listed_name() {
    interrupt_removal(false, 12);
}

/// Ends the removal of a release with `interval` after its deletion. The link is so slow that the write
/// of the catalog entry takes over 3 s. Returns another device, which has cached the record.
pub async fn interrupt_slow_removal(cluster: &Cluster, interval: Duration) -> Vault {
    let [laptop, desktop] = create_devices(cluster);
    save_text(&laptop.vault, "notes", "").await;
    desktop.vault.list().await.unwrap();
    set_release(&laptop.vault, "notes", interval).await;
    let mut dialer = cluster.create_user_dialer();
    dialer.delay = Duration::from_secs(2);
    let vault = laptop.vault.with_dialer(Arc::new(dialer));
    let (state, identity) = StateDirectory::open(&laptop.state_path, PASSPHRASE).unwrap();
    let record_index = derive_record_index(&identity.seed, "notes");
    let is_deleted =
        || state.load_index().unwrap().records[&record_index].value == CachedValue::Deleted;
    drop(poll_until(vault.remove("notes"), is_deleted).await);
    desktop.vault
}

#[test]
fn interrupted_removal_of_a_release_over_a_slow_link_leaves_no_listed_name() {
    run_scenario(12, 1, async |cluster| {
        let vault = interrupt_slow_removal(cluster, Duration::from_secs(3600)).await;
        let names = vault.list_names().await.unwrap();
        assert!(names.is_empty(), "the removed name is listed");
    });
}

#[test]
fn removed_release_whose_entry_is_unchanged_is_not_lost_after_two_handoffs() {
    run_scenario(12, 1, async |cluster| {
        let vault = interrupt_slow_removal(cluster, Duration::from_secs(200)).await;
        force_handoffs(cluster, 2).await;
        let result = vault.get("notes").await;
        assert!(matches!(result, Err(VaultError::NotFound)), "{result:?}");
        assert_eq!(check_in(&vault).await, [""; 0]);
        assert_eq!(vault.list_names().await.unwrap(), [""; 0]);
    });
}
