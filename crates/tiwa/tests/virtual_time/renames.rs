//! A rename keeps the chunks and the release, and no interruption of it loses a chunk.

use std::{fs, path::PathBuf, time::Duration};

use tiwa_client::{
    Secret, Vault,
    vault::{PutMode, ReleaseState, VaultError, index::derive_record_index, state::StateDirectory},
};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    directory_copies::*,
    interruption::{PASSPHRASE, StoredDevice, generate_bytes, poll_until},
    owner::{check_in, count_received_releases, read_text, save_text, set_release},
};

const NEW_NAME: &str = "story";

/// Saves a directory with one chunk as [`NAME`].
async fn save_photo(cluster: &Cluster, vault: &Vault, seed: u64) -> PathBuf {
    let directory = cluster.root.path().join(NAME);
    write_file(&directory, "photo", &generate_bytes(seed, 40_000));
    save_copy(vault, &directory).await.unwrap();
    directory
}

async fn assert_photo(vault: &Vault, name: &str, seed: u64) {
    let (_, content) = vault.open_path(&format!("{name}/photo")).await.unwrap();
    assert!(vault.read_content(&content).await.unwrap() == generate_bytes(seed, 40_000));
}

async fn remove_record(vault: &Vault, name: &str) {
    vault.remove(name).await.unwrap();
    vault.delete_unused_chunks(&|_| {}).await.unwrap();
}

async fn list_deadlines(vault: &Vault) -> Vec<(String, u64)> {
    let releases = vault.list_releases().await.unwrap().releases.into_iter();
    let get_deadline = |state| match state {
        Ok(ReleaseState::Pending { deadline_ms, .. }) => deadline_ms,
        _ => panic!("the release is not pending"),
    };
    releases.map(|release| (release.name, get_deadline(release.state))).collect()
}

#[test]
fn new_name_has_the_same_chunks_and_deletes_them_although_a_ledger_of_the_old_name_lists_them() {
    run_scenario(12, 1, async |cluster| {
        let seed = Secret::from_bytes([1; 32]);
        let [laptop, desktop] = [(); 2].map(|()| StoredDevice::create(cluster, &seed));
        let inspector = Inspector::new(&laptop.vault, &seed);
        save_photo(cluster, &laptop.vault, 1).await;
        let chunks = inspector.read_manifest(NAME).await.list_chunk_keys();
        // The laptop's removal ends after it has listed the chunk as replaced.
        let (state, _) = StateDirectory::open(&laptop.state_path, PASSPHRASE).unwrap();
        let has_ledger =
            || !state.load_ledger(derive_record_index(&seed, NAME)).unwrap().chunks.is_empty();
        drop(poll_until(laptop.vault.remove(NAME), has_ledger).await);

        let record = Box::pin(desktop.vault.rename(NAME, NEW_NAME)).await.unwrap();
        desktop.vault.delete_unused_chunks(&|_| {}).await.unwrap();
        assert!(!record.is_seen && record.is_directory);
        assert_eq!(laptop.vault.list_names().await.unwrap(), [NEW_NAME]);
        save_photo(cluster, &laptop.vault, 2).await;
        assert_photo(&laptop.vault, NEW_NAME, 1).await;
        let result = Box::pin(laptop.vault.rename(NEW_NAME, NAME)).await;
        assert!(matches!(result, Err(VaultError::AlreadyExists)));

        download_copy(&desktop.vault, NEW_NAME, &cluster.root.path().join("copy")).await;
        remove_record(&desktop.vault, NEW_NAME).await;
        assert!(inspector.find_existing(&chunks).await.is_empty());
    });
}

#[test]
fn name_that_an_interrupted_rename_has_created_keeps_its_chunks() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        let directory = save_photo(cluster, &vault, 1).await;
        let has_both_names = || vault.list_cached().unwrap().len() == 2;
        drop(poll_until(vault.rename(NAME, NEW_NAME), has_both_names).await);
        Box::pin(vault.rename(NAME, "third")).await.unwrap();
        fs::remove_file(directory.join("photo")).unwrap();
        write_file(&directory, "note", b"text");
        Box::pin(vault.put_path("third", &directory, PutMode::Overwrite, &|_| {})).await.unwrap();
        remove_record(&vault, "third").await;
        assert_photo(&vault, NEW_NAME, 1).await;
    });
}

#[test]
fn release_keeps_its_postponed_deadline_through_an_interrupted_rename_and_fires_once() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, NAME, "content").await;
        set_release(&vault, NAME, Duration::from_secs(60)).await;
        sleep_s(10).await;
        check_in(&vault).await;
        let deadline_ms = list_deadlines(&vault).await[0].1;
        let has_both_releases =
            || vault.list_cached().unwrap().iter().filter(|it| it.has_release).count() == 2;
        drop(poll_until(vault.rename(NAME, NEW_NAME), has_both_releases).await);
        assert!(vault.has_unfinished_rename(NAME, NEW_NAME));
        assert!(Box::pin(vault.rename(NAME, NEW_NAME)).await.unwrap().has_release);

        let other = cluster.add_device(&owner);
        assert_eq!(list_deadlines(&other).await, [(NEW_NAME.to_owned(), deadline_ms)]);
        assert_eq!(read_text(&other, NEW_NAME).await, "content");
        sleep_s(80).await;
        assert_eq!(count_received_releases(&vault).await, 1);
        assert!(matches!(Box::pin(vault.rename(NEW_NAME, NAME)).await, Err(VaultError::Fired)));
    });
}

#[test]
fn copies_of_a_renamed_directory_still_merge_and_update() {
    run_scenario(12, 1, async |cluster| {
        let (owner, laptop) = cluster.create_owner();
        let directory = &save_photo(cluster, &laptop, 1).await;
        let (desktop, copy) = (cluster.add_device(&owner), &cluster.root.path().join("copy"));
        download_copy(&desktop, NAME, copy).await;
        Box::pin(laptop.rename(NAME, NEW_NAME)).await.unwrap();
        for (vault, directory, path) in [(&laptop, directory, "photo"), (&desktop, copy, "note")] {
            write_file(directory, path, b"edited");
            Box::pin(vault.put_path(NEW_NAME, directory, PutMode::Overwrite, &|_| {}))
                .await
                .unwrap();
        }
        let (_, content) = desktop.open_record(NEW_NAME).await.unwrap();
        Box::pin(desktop.update_copy(&content, copy, Default::default(), &|_| {})).await.unwrap();
        let expected = ["note", "photo"].map(|path| (path.to_owned(), b"edited".to_vec()));
        assert!(read_files(copy) == Files::from(expected));
    });
}
