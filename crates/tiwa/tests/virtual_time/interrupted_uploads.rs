//! Uploads that are suspended or removed, and the requests of an owner without storage tokens.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use tiwa_client::{
    Client, ClientError, ReadHint, ReadValue, RecordKeys, Secret,
    vault::{
        PutMode, RecordInfo, VaultError,
        index::{derive_record_index, hash_content},
        root::ChunkSecret,
        state::StateDirectory,
    },
};

use crate::{
    cluster::run_scenario,
    interruption::{PASSPHRASE, StoredDevice, force_handoffs, poll_until, save_directory},
    tokens::{add_tokens, set_issuers},
};

#[test]
fn upload_that_is_suspended_for_two_handoffs_before_the_commit_of_its_root_is_saved() {
    run_scenario(12, 1, async |cluster| {
        let StoredDevice { vault, state_path } =
            StoredDevice::create(cluster, &Secret::from_bytes([1; 32]));
        let (state, _) = StateDirectory::open(&state_path, PASSPHRASE).unwrap();
        let has_intent = || !state.load_index().unwrap().intents.is_empty();
        let upload = poll_until(save_directory(&vault, b"content", &|_| {}), has_intent).await;
        force_handoffs(cluster, 2).await;
        upload.await.unwrap();
    });
}

#[test]
fn removal_without_a_token_reports_a_remaining_catalog_entry_and_its_repeat_erases_it() {
    run_scenario(12, 1, async |cluster| {
        let StoredDevice { vault, state_path } =
            StoredDevice::create(cluster, &Secret::from_bytes([1; 32]));
        let (state, identity) = StateDirectory::open(&state_path, PASSPHRASE).unwrap();
        let has_entry = || !state.load_index().unwrap().list_catalog_names().is_empty();
        // Content of this size is not sent before its catalog entry is saved.
        drop(poll_until(vault.put("story", vec![7; 65 << 10], PutMode::Create), has_entry).await);
        set_issuers(cluster, 1).await;
        // An upload of an earlier release leaves a ledger, and no version of the record.
        let mut file = state.lock_ledger(derive_record_index(&identity.seed, "story")).unwrap();
        let secret = ChunkSecret::derive(&identity.seed, 0, hash_content(b"content"));
        file.ledger.start_chunk(secret.derive_keys().record_id(), &secret);
        file.store_ledger().unwrap();
        drop(file);

        let result = vault.remove("story").await;
        assert!(matches!(result, Err(VaultError::NameNotErased(_))), "{result:?}");
        add_tokens(cluster, &vault, 1).await;
        vault.remove("story").await.unwrap();
        assert!(!has_entry());
    });
}

#[test]
fn check_in_on_an_absent_record_names_no_member_as_faulty() {
    run_scenario(12, 1, async |cluster| {
        set_issuers(cluster, 1).await;
        let (owner, vault) = cluster.create_owner();
        let keys = RecordKeys::derive(&owner.seed, &vault.network().directory().network_id(), 0);
        let result = Client::new(vault.network(), &owner.seed).check_in(&keys, 0).await;
        assert!(
            matches!(&result, Err(ClientError::Operation { faults, .. }) if faults.is_empty()),
            "{result:?}"
        );
    });
}

#[test]
fn removal_without_a_token_deletes_the_chunks_of_an_interrupted_upload() {
    run_scenario(12, 1, async |cluster| {
        set_issuers(cluster, 1).await;
        let seed = Secret::from_bytes([1; 32]);
        let StoredDevice { vault, state_path } = StoredDevice::create(cluster, &seed);
        // The name and the chunk take both tokens, so the catalog entry gets none.
        add_tokens(cluster, &vault, 2).await;
        save_directory(&vault, b"content", &|_| {}).await.unwrap_err();
        let (state, _) = StateDirectory::open(&state_path, PASSPHRASE).unwrap();
        let ledger = state.load_ledger(derive_record_index(&seed, "story")).unwrap();
        vault.remove("story").await.unwrap();
        vault.delete_unused_chunks(&|_| {}).await.unwrap();
        let client = Client::new(vault.network(), &seed);
        let read = client.read(&ledger.list_saved_chunks()[0], ReadHint::HeaderOnly).await.unwrap();
        assert!(read.value == ReadValue::NotFound, "the chunk is orphaned");
    });
}

#[test]
fn marker_of_a_removed_upload_is_reclaimed() {
    run_scenario(12, 1, async |cluster| {
        let seed = Secret::from_bytes([1; 32]);
        let device = StoredDevice::create(cluster, &seed);
        drop(suspend_upload(&device).await);
        device.vault.remove("story").await.unwrap();
        force_handoffs(cluster, 2).await;
        let network = device.vault.network();
        let record_index = derive_record_index(&seed, "story");
        let keys = RecordKeys::derive(&seed, &network.directory().network_id(), record_index);
        let read = Client::new(network, &seed).read(&keys, ReadHint::HeaderOnly).await.unwrap();
        assert_eq!(read.version, None);
    });
}

#[test]
fn start_of_an_upload_does_not_end_that_of_another_device() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop] =
            [(); 2].map(|()| StoredDevice::create(cluster, &Secret::from_bytes([1; 32])));
        let upload = suspend_upload(&laptop).await;
        drop(suspend_upload(&desktop).await);
        upload.await.unwrap();
    });
}

#[test]
fn upload_retries_its_base_marker_through_an_outage() {
    run_scenario(12, 1, async |cluster| {
        set_issuers(cluster, 1).await;
        let address = SocketAddr::from(([198, 19, 2, 1], 1));
        let dialer = Arc::new(cluster.network.create_dialer(address.ip()));
        let vault = cluster.create_owner().1.with_dialer(dialer);
        add_tokens(cluster, &vault, 3).await;
        // The marker reserves the first token.
        let has_reservation = || vault.get_token_balance().unwrap().available_count < 3;
        let upload = save_directory(&vault, b"content", &|_| {});
        let mut upload = poll_until(upload, has_reservation).await;
        cluster.network.isolate_host(address);
        // The timeouts of the issuer and of the write take 40 s.
        let result = tokio::time::timeout(Duration::from_secs(50), &mut upload).await;
        assert!(result.is_err(), "the upload ended during the outage: {result:?}");
        let _listener = cluster.network.bind_listener(address);
        upload.await.unwrap();
    });
}

/// Returns an unfinished upload of `story` that has saved its chunk.
async fn suspend_upload(
    device: &StoredDevice,
) -> impl Future<Output = Result<RecordInfo, VaultError>> {
    let (state, identity) = StateDirectory::open(&device.state_path, PASSPHRASE).unwrap();
    let record_index = derive_record_index(&identity.seed, "story");
    let has_chunk = || !state.load_ledger(record_index).unwrap().list_saved_chunks().is_empty();
    poll_until(save_directory(&device.vault, b"content", &|_| {}), has_chunk).await
}

#[test]
fn removal_erases_the_catalog_entry_of_an_upload_that_spent_the_only_token() {
    run_scenario(12, 1, async |cluster| {
        let StoredDevice { vault, state_path } =
            StoredDevice::create(cluster, &Secret::from_bytes([1; 32]));
        let (state, _) = StateDirectory::open(&state_path, PASSPHRASE).unwrap();
        let has_entry = || !state.load_index().unwrap().list_catalog_names().is_empty();
        drop(poll_until(vault.put("story", vec![7; 65 << 10], PutMode::Create), has_entry).await);
        set_issuers(cluster, 1).await;
        add_tokens(cluster, &vault, 1).await;
        save_directory(&vault, b"content", &|_| {}).await.unwrap_err();

        let result = vault.remove("story").await;
        assert!(!has_entry(), "{result:?}");
    });
}
