//! A download writes plaintext only to its destination, and none after a wipe.

use std::{fs, os::unix::fs::symlink};

use tiwa_client::{Secret, Vault, vault::VaultError};

use crate::{
    cluster::run_scenario,
    interruption::{StoredDevice, poll_until, save_directory},
    owner::save_text,
};

#[test]
fn running_downloads_write_nothing_after_a_wipe() {
    run_scenario(12, 1, async |cluster| {
        let StoredDevice { vault, state_path } =
            StoredDevice::create(cluster, &Secret::from_bytes([1; 32]));
        save_directory(&vault, b"content", &|_| {}).await.unwrap();
        save_text(&vault, "notes", "content").await;
        let (_, chunked) = vault.open_record("story").await.unwrap();
        let (_, inline) = vault.open_record("notes").await.unwrap();
        let list_state_files = || {
            let entries = fs::read_dir(&state_path).unwrap();
            Vec::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()))
        };
        let output_directory = tempfile::tempdir().unwrap();
        let output_path = output_directory.path().join("copy");
        let has_partial_file = || list_state_files().iter().any(|it| it.starts_with("download-"));
        let download = vault.save_content(&chunked, &output_path, &|_| {});
        let download = poll_until(download, has_partial_file).await;
        fs::write(state_path.join("other"), "").unwrap();
        Vault::wipe(&state_path).unwrap();

        let results = [download.await, vault.save_content(&inline, &output_path, &|_| {}).await];
        let _ = vault.close().await;
        assert_eq!(fs::read_dir(&output_directory).unwrap().count(), 0);
        assert_eq!(list_state_files(), ["other"]);
        for result in results {
            assert!(matches!(result, Err(VaultError::NotInitialized(_))), "{result:?}");
        }
    });
}

/// A symbolic link stands for a mount point, which needs privileges. A rename can replace neither.
#[test]
fn directory_is_decrypted_inside_a_destination_that_cannot_be_replaced() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        save_directory(&vault, b"content", &|_| {}).await.unwrap();
        let (_, content) = vault.open_record("story").await.unwrap();
        let [parent, volume] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let destination = parent.path().join("volume");
        symlink(&volume, &destination).unwrap();
        let parent = fs::File::open(&parent).unwrap();
        parent.set_modified(std::time::UNIX_EPOCH).unwrap();
        let result = vault.save_content(&content, &destination, &|_| {}).await;
        assert_eq!(parent.metadata().unwrap().modified().unwrap(), std::time::UNIX_EPOCH);
        result.unwrap();
        assert_eq!(fs::read(volume.path().join("file")).unwrap(), b"content");
        assert_eq!(fs::read_dir(&volume).unwrap().count(), 1);

        drop(volume);
        save_text(&vault, "notes", "content").await;
        let (_, file) = vault.open_record("notes").await.unwrap();
        vault.save_content(&file, &destination, &|_| {}).await.unwrap_err();
        assert!(destination.is_symlink());
    });
}
