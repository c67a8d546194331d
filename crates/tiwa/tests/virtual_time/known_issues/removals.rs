//! Removals that other devices miss, or that leave chunks.

use std::time::Duration;

use tiwa_client::{
    Client, ReadHint, ReadValue, Secret, Vault,
    vault::{VaultError, index::derive_record_index, state::StateDirectory},
};

use crate::{
    cluster::run_scenario,
    interruption::{PASSPHRASE, StoredDevice, poll_until, save_directory},
    removed_names::interrupt_slow_removal,
};

#[test]
#[should_panic(expected = "known issue: the removed name is listed")]
fn interrupted_removal_of_a_release_near_its_deadline_leaves_no_listed_name() {
    run_scenario(12, 1, async |cluster| {
        let vault = interrupt_slow_removal(cluster, Duration::from_secs(200)).await;
        let names = vault.list_names().await.unwrap();
        assert!(names.is_empty(), "known issue: the removed name is listed");
    });
}

#[test]
#[should_panic(expected = "known issue: the chunk is orphaned")]
fn removal_after_a_wipe_deletes_the_chunks_of_an_interrupted_upload() {
    run_scenario(12, 1, async |cluster| {
        let seed = Secret::from_bytes([1; 32]);
        let StoredDevice { vault, state_path } = StoredDevice::create(cluster, &seed);
        let (state, _) = StateDirectory::open(&state_path, PASSPHRASE).unwrap();
        let record_index = derive_record_index(&seed, "story");
        let list_chunks = || state.load_ledger(record_index).unwrap().list_saved_chunks();
        let upload = save_directory(&vault, b"content", &|_| {});
        drop(poll_until(upload, || !list_chunks().is_empty()).await);
        let chunk_keys = &list_chunks()[0];
        Vault::wipe(&state_path).unwrap();

        let vault = StoredDevice::create(cluster, &seed).vault;
        let result = vault.remove("story").await;
        assert!(matches!(result, Ok(()) | Err(VaultError::NotFound)), "{result:?}");
        vault.delete_unused_chunks(&|_| {}).await.unwrap();
        let client = Client::new(vault.network(), &seed);
        let read = client.read(chunk_keys, ReadHint::HeaderOnly).await.unwrap();
        assert!(read.value == ReadValue::NotFound, "known issue: the chunk is orphaned");
    });
}
