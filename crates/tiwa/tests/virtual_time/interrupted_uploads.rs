//! Uploads that are suspended or removed, and the requests of an owner without storage tokens.

use tiwa_client::{
    Client, ClientError, RecordKeys, Secret,
    vault::{PutMode, VaultError, state::StateDirectory},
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
        let (state, _) = StateDirectory::open(&state_path, PASSPHRASE).unwrap();
        let has_entry = || !state.load_index().unwrap().list_catalog_names().is_empty();
        // Content of this size is not sent before its catalog entry is saved.
        drop(poll_until(vault.put("story", vec![7; 65 << 10], PutMode::Create), has_entry).await);
        set_issuers(cluster, 1).await;
        // The chunk takes the only token.
        add_tokens(cluster, &vault, 1).await;
        save_directory(&vault, b"content", &|_| {}).await.unwrap_err();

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
