//! Removals that other devices miss, that leave chunks, or that delete the chunks of a saved record.

use std::{
    fs::File,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use tiwa_client::{
    Client, ReadHint, ReadValue, Secret,
    vault::{Progress, TransferState, index::derive_record_index, state::StateDirectory},
};

use crate::{
    cluster::run_scenario,
    interruption::{PASSPHRASE, StoredDevice, force_handoffs, poll_until, save_directory},
    removed_names::interrupt_slow_removal,
    tokens::{add_tokens, set_issuers},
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
fn removal_without_a_token_deletes_the_chunks_of_an_interrupted_upload() {
    run_scenario(12, 1, async |cluster| {
        set_issuers(cluster, 1).await;
        let seed = Secret::from_bytes([1; 32]);
        let StoredDevice { vault, state_path } = StoredDevice::create(cluster, &seed);
        add_tokens(cluster, &vault, 1).await;
        save_directory(&vault, b"content", &|_| {}).await.unwrap_err();
        let (state, _) = StateDirectory::open(&state_path, PASSPHRASE).unwrap();
        let ledger = state.load_ledger(derive_record_index(&seed, "story")).unwrap();
        vault.remove("story").await.unwrap();
        vault.delete_unused_chunks(&|_| {}).await.unwrap();
        let client = Client::new(vault.network(), &seed);
        let read = client.read(&ledger.list_saved_chunks()[0], ReadHint::HeaderOnly).await.unwrap();
        assert!(read.value == ReadValue::NotFound, "known issue: the chunk is orphaned");
    });
}

#[test]
#[should_panic(expected = "known issue: the saved record lacks its chunk")]
fn suspended_deletion_keeps_the_chunks_that_a_copy_of_the_device_saves_again() {
    run_scenario(12, 1, async |cluster| {
        let original = StoredDevice::create(cluster, &Secret::from_bytes([1; 32]));
        let has_event = AtomicBool::new(false);
        let take_event = || has_event.swap(false, Ordering::Relaxed);
        let on_chunk = |it: Progress| has_event.store(it.completed_bytes > 0, Ordering::Relaxed);
        let upload = save_directory(&original.vault, b"content", &on_chunk);
        let upload = poll_until(upload, take_event).await;
        let copy = original.copy_state(cluster).vault;
        upload.await.unwrap();
        original.vault.remove("story").await.unwrap();

        // The lock of a check-in suspends the deletion before its first chunk.
        let lock_file = File::open(original.state_path.join("check-in.lock")).unwrap();
        lock_file.lock().unwrap();
        take_event();
        let on_pause = |it: Progress| {
            has_event.store(it.state == TransferState::PausedForCheckIn, Ordering::Relaxed)
        };
        let deletion = poll_until(original.vault.delete_unused_chunks(&on_pause), take_event).await;
        force_handoffs(cluster, 2).await;
        save_directory(&copy, b"content", &|_| {}).await.unwrap();
        drop(lock_file);
        deletion.await.unwrap();

        let (_, content) = copy.open_record("story").await.unwrap();
        let result = copy.save_new_copy(&content, cluster.root.path(), &|_| {}).await;
        let error = result.err().map(|error| error.to_string());
        assert!(error.iter().all(|error| error.contains("chunk")), "{error:?}");
        assert!(error.is_none(), "known issue: the saved record lacks its chunk");
    });
}
