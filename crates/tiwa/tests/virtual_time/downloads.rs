//! A download writes plaintext only to its destination and none after a wipe, and reports a lost chunk.

use std::{
    fs, io,
    net::SocketAddr,
    os::unix::fs::symlink,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, join_all},
    stream,
};
use tiwa_client::{
    Client, Precondition, ReadHint, ReadValue, RecordKeys, Secret, Vault,
    vault::{
        DirectoryEntry, PutMode, VaultError,
        index::derive_record_index,
        root::{Root, STRUCTURED_PREFIX},
    },
};
use tiwa_protocol::directory::Role;
use tiwa_transport::{ByteStream, Dialer};
use tokio::time::timeout;

use crate::{
    cluster::{run_scenario, sleep_s},
    interruption::{StoredDevice, generate_bytes, poll_until, save_directory},
    lost_shards::{abandon_all_shards, erase_stores},
    network::VirtualDialer,
    owner::{save_text, set_release},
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
        assert_eq!(fs::read_dir(&volume).unwrap().count(), 2);

        drop(volume);
        save_text(&vault, "notes", "content").await;
        let (_, file) = vault.open_record("notes").await.unwrap();
        vault.save_content(&file, &destination, &|_| {}).await.unwrap_err();
        assert!(destination.is_symlink());
    });
}

#[test]
fn wipe_erases_the_intact_files_of_an_incomplete_directory() {
    run_scenario(12, 1, async |cluster| {
        let seed = Secret::from_bytes([1; 32]);
        let StoredDevice { vault, state_path } = StoredDevice::create(cluster, &seed);
        // The root holds `file`, which survives the deletion of the only chunk.
        save_directory(&vault, b"content", &|_| {}).await.unwrap();
        let client = Client::new(vault.network(), &seed);
        let network_id = vault.network().directory().network_id();
        let keys = RecordKeys::derive(&seed, &network_id, derive_record_index(&seed, "story"));
        let ReadValue::Found(root) = client.read(&keys, ReadHint::None).await.unwrap().value else {
            panic!("the root is missing");
        };
        let Some(Root::Tree(root)) = Root::from_content(&root.content).unwrap() else {
            panic!("the root is no tree");
        };
        let keys = root.node.packs[0]
            .iter_secrets(&root.owner_secret.unwrap())
            .next()
            .unwrap()
            .1
            .derive_keys();
        let version = client.read(&keys, ReadHint::HeaderOnly).await.unwrap().version;
        client.write(&keys, None, Precondition::Overwrite(version)).await.unwrap();

        let (_, content) = vault.open_record("story").await.unwrap();
        let output_directory = tempfile::tempdir().unwrap();
        let result = vault.save_new_copy(&content, output_directory.path(), &|_| {}).await;
        assert!(matches!(result, Err(VaultError::IncompleteDirectory { .. })));
        Vault::wipe(&state_path).unwrap();
        assert_eq!(fs::read_dir(&output_directory).unwrap().count(), 0);
    });
}

/// The page repeats a download after any retryable [`VaultError::Client`].
#[test]
fn lost_chunk_of_a_file_is_reported_as_a_loss_of_data() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        let content = [STRUCTURED_PREFIX, &generate_bytes(1, 40_000)].concat();
        vault.put("notes", content, PutMode::Create).await.unwrap();
        let (_, content) = vault.open_record("notes").await.unwrap();
        erase_stores(cluster, &cluster.list_peers_with_role(Role::Storage)[..5]).await;
        abandon_all_shards(cluster).await;
        let result = vault.save_new_copy(&content, cluster.root.path(), &|_| {}).await;
        let error = result.err().expect("the chunk is lost");
        assert!(error.is_data_loss() && !matches!(error, VaultError::Client(_)), "{error:?}");
    });
}

/// Refuses every connection after the first.
#[derive(Debug)]
struct SingleUseDialer(Mutex<Option<VirtualDialer>>);

impl Dialer for SingleUseDialer {
    fn open_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        let dialer = self.0.lock().unwrap().take();
        async move { dialer.ok_or(io::ErrorKind::ConnectionRefused)?.open_stream(address).await }
            .boxed()
    }
}

#[test]
fn three_unavailable_chunked_releases_delay_no_other() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        save_directory(&vault, b"content", &|_| {}).await.unwrap();
        set_release(&vault, "story", Duration::from_secs(10)).await;
        sleep_s(30).await;
        let envelope = &vault.scan_inbox(&[]).await.unwrap().envelopes[0];
        // This handle keeps its open connection, but its transfers can open none.
        let dialer = Arc::new(SingleUseDialer(Mutex::new(Some(cluster.create_user_dialer()))));
        let blocked_vault = vault.clone().with_dialer(dialer);
        let directories = [(); 4].map(|()| tempfile::tempdir().unwrap());
        let exports = (directories[..3].iter())
            .map(|it| blocked_vault.export_release(envelope, it.path(), None, &|_| {}));
        let export = async {
            sleep_s(10).await;
            vault.export_release(envelope, directories[3].path(), None, &|_| {}).await
        };
        tokio::select! {
            _ = Box::pin(join_all(exports)) => panic!("the unavailable downloads ended"),
            result = timeout(Duration::from_secs(40), Box::pin(export)) => {
                result.expect("the available release waited for the others").unwrap();
            }
        }
    });
}

#[test]
fn release_reserves_a_block_for_each_entry_of_its_directory() {
    const ENTRY_COUNT: u64 = 1000;
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        let create_entry = |index| DirectoryEntry { path: format!("{index:04}"), size_bytes: None };
        let entries = Vec::from_iter((0..ENTRY_COUNT).map(create_entry));
        let upload =
            vault.put_stream("story", Some(&entries), stream::empty(), PutMode::Create, &|_| {});
        Box::pin(upload).await.unwrap();
        set_release(&vault, "story", Duration::from_secs(10)).await;
        sleep_s(30).await;
        let envelope = &vault.scan_inbox(&[]).await.unwrap().envelopes[0];
        let reserved_bytes = AtomicU64::new(0);
        let export =
            vault.export_release(envelope, cluster.root.path(), Some(&reserved_bytes), &|_| {});
        // No file system has smaller blocks.
        let has_blocks = || reserved_bytes.load(Ordering::Relaxed) >= ENTRY_COUNT * 512;
        poll_until(export, has_blocks).await.await.unwrap();
        assert_eq!(reserved_bytes.load(Ordering::Relaxed), 0);
    });
}

#[test]
fn download_into_memory_erases_the_plaintext_of_a_killed_download() {
    run_scenario(12, 1, async |cluster| {
        let StoredDevice { vault, state_path } =
            StoredDevice::create(cluster, &Secret::from_bytes([1; 32]));
        save_text(&vault, "notes", "content").await;
        let [link_path, staging_path] =
            [&state_path, cluster.root.path()].map(|it| it.join(".tiwa-temporary-killed"));
        fs::create_dir(&staging_path).unwrap();
        fs::write(staging_path.join("notes"), "plaintext").unwrap();
        fs::write(link_path, staging_path.to_str().unwrap()).unwrap();
        vault.get("notes").await.unwrap();
        assert!(!staging_path.exists());
    });
}

#[test]
fn different_contents_with_one_file_name_download_at_once() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        let (names, mut contents) = (["a/b", "a_b"], Vec::new());
        let get_bytes =
            |name: &str| [STRUCTURED_PREFIX, name.as_bytes(), &generate_bytes(1, 40_000)].concat();
        for name in names {
            vault.put(name, get_bytes(name), PutMode::Create).await.unwrap();
            contents.push(vault.open_record(name).await.unwrap().1);
        }
        assert_eq!(contents[0].get_file_name(), contents[1].get_file_name());
        let output_directory = tempfile::tempdir().unwrap();
        let downloads =
            contents.iter().map(|it| vault.save_new_copy(it, output_directory.path(), &|_| {}));
        for (name, result) in names.into_iter().zip(join_all(downloads).await) {
            assert_eq!(fs::read(result.unwrap().path).unwrap(), get_bytes(name));
        }
    });
}
