//! Every device lists a record whose creation was interrupted.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc, time::Duration};

use tiwa_client::{
    Client, Precondition, RecordKeys, Secret,
    vault::{
        PutMode,
        catalog::encode_catalog_entry,
        index::{Index, Intent, derive_record_index, hash_content},
        state::StateDirectory,
    },
};
use tokio::time::timeout;

use crate::{
    cluster::{run_scenario, sleep_s},
    interruption::{PASSPHRASE, StoredDevice},
    owner::{read_text, save_text, set_release},
    removed_names::{create_devices, start_creation},
    tokens::{add_tokens, set_issuers},
};

#[test]
fn poll_finds_a_repeated_creation_in_a_reused_entry() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, mut desktop] = create_devices(cluster);
        let desktop_address = SocketAddr::from(([198, 19, 2, 1], 1));
        let dialer = cluster.network.create_dialer(desktop_address.ip());
        desktop.vault = desktop.vault.with_dialer(Arc::new(dialer));
        save_text(&laptop.vault, "old", "").await;
        laptop.vault.remove("old").await.unwrap();
        desktop.vault.list().await.unwrap();
        drop(start_creation(&desktop).await);
        cluster.network.isolate_host(desktop_address);
        sleep_s(60).await;
        let _listener = cluster.network.bind_listener(desktop_address);
        let repeating_vault = desktop.copy_state(cluster).vault;
        save_text(&repeating_vault, "notes", "").await;
        repeating_vault.close().await.unwrap();
        assert!(laptop.vault.has_new_names().await.unwrap());
        assert_eq!(laptop.vault.list_cached_and_new().await.unwrap().len(), 1);
    });
}

#[test]
fn poll_finds_a_record_that_is_saved_after_its_entry_was_read() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop] = create_devices(cluster);
        drop(start_creation(&desktop).await);
        assert!(laptop.vault.list_cached_and_new().await.unwrap().is_empty());
        assert!(!laptop.vault.has_new_names().await.unwrap());
        save_text(&desktop.vault, "notes", "").await;
        assert!(laptop.vault.has_new_names().await.unwrap());
        assert_eq!(laptop.vault.list_cached_and_new().await.unwrap().len(), 1);
        assert!(!laptop.vault.has_new_names().await.unwrap());
    });
}

/// Saves `notes` as a creation does whose entry's commit is lost, and leaves its intent on `device`.
async fn create_unlisted_record(device: &StoredDevice) {
    let (state, identity) = StateDirectory::open(&device.state_path, PASSPHRASE).unwrap();
    save_text(&device.vault, "first", "").await;
    let earlier_page = state.load_index().unwrap().records[&0].value.clone();
    save_text(&device.vault, "notes", "content").await;
    let network = device.vault.network();
    let keys = RecordKeys::derive(&identity.seed, &network.directory().network_id(), 0);
    let (client, page) =
        (Client::new(network, &identity.seed), encode_catalog_entry(&earlier_page));
    Box::pin(client.write(&keys, page, Precondition::Overwrite(None))).await.unwrap();
    let record_index = derive_record_index(&identity.seed, "notes");
    let intent = Intent { record_index, content_digest: Some(hash_content(b"content")) };
    let forget_creation = |index: &mut Index| {
        *index = Index::default();
        index.add_intent(intent);
    };
    state.update_index(forget_creation).unwrap();
}

#[test]
fn record_whose_entry_was_not_committed_is_listed_after_any_later_save_or_a_listing_of_its_creator()
{
    run_scenario(12, 1, async |cluster| {
        for action in ["listing", "repeat", "overwrite", "release"] {
            let [laptop, desktop, phone] = create_devices(cluster);
            create_unlisted_record(&laptop).await;
            assert_eq!(phone.vault.list_names().await.unwrap(), ["first"]);
            read_text(&desktop.vault, "notes").await;
            match action {
                "listing" => drop(laptop.vault.list_names().await.unwrap()),
                "repeat" => drop(
                    laptop.vault.put("notes", "content".into(), PutMode::Create).await.unwrap(),
                ),
                "overwrite" => save_text(&desktop.vault, "notes", "other").await,
                _ => set_release(&desktop.vault, "notes", Duration::from_secs(3600)).await,
            }
            assert_eq!(phone.vault.list_names().await.unwrap(), ["first", "notes"], "{action}");
        }
    });
}

#[test]
fn creation_that_is_dropped_at_any_time_leaves_no_unlisted_record() {
    run_scenario(12, 4, async |cluster| {
        set_issuers(cluster, 1).await;
        let [laptop, desktop] = create_devices(cluster);
        add_tokens(cluster, &laptop.vault, 20).await;
        let mut outcomes = BTreeSet::new();
        for step_count in 1..8 {
            // It replaces any page that the previous step has staged and abandoned.
            save_text(&laptop.vault, &format!("draft-{step_count}"), "").await;
            let name = format!("note-{step_count}");
            let creation = Box::pin(save_text(&laptop.vault, &name, "content"));
            let _ = timeout(Duration::from_millis(50) * step_count * step_count, creation).await;
            sleep_s(1).await;
            let exists = desktop.vault.get(&name).await.is_ok();
            let names =
                cluster.create_blank_device(&read_seed(&laptop)).list_names().await.unwrap();
            assert_eq!(names.contains(&name), exists, "{name}");
            outcomes.insert(exists);
        }
        assert_eq!(outcomes.len(), 2);
    });
}

fn read_seed(device: &StoredDevice) -> Secret {
    StateDirectory::open(&device.state_path, PASSPHRASE).unwrap().1.seed
}
