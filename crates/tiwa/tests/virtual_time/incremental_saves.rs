//! A save, a listing and a download of a directory cost what has changed or is requested.

use std::{
    fs::{self, File, Permissions},
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink},
    path::PathBuf,
    time::{Duration, UNIX_EPOCH},
};

use futures_util::FutureExt;
use tiwa_client::{
    Plaintext, Precondition, Secret, Vault,
    vault::{
        DirectoryEntry, PutMode, PutOptions, UpdateOptions, VaultError,
        index::hash_content,
        root::{CHUNK_BYTES, ChunkSecret, Root},
        stream_root::StreamRoot,
    },
};
use tiwa_crypto::encoding::encode;

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    command_costs::MeteredDevice,
    directory_copies::*,
    interruption::generate_bytes,
    owner::set_release,
};

/// Creates 300 notes and a video of 1.5 MB.
fn create_case(cluster: &Cluster) -> PathBuf {
    let directory = cluster.root.path().join("case");
    for index in 0..300 {
        write_file(&directory, &format!("notes/{index:03}.txt"), &generate_bytes(index, 900));
    }
    write_file(&directory, "video.mp4", &generate_bytes(1000, 1_500_000));
    directory
}

async fn delete_chunk(inspector: &Inspector, secret: ChunkSecret) {
    let (client, keys) = (&inspector.client, secret.derive_keys());
    let version = client.read(&keys, tiwa_client::ReadHint::HeaderOnly).await.unwrap().version;
    client.write(&keys, None, Precondition::Overwrite(version)).await.unwrap();
}

#[test]
fn edits_and_renames_write_no_unchanged_data() {
    run_scenario(12, 1, async |cluster| {
        let ((owner, vault), directory) = (cluster.create_owner(), &create_case(cluster));
        let inspector = Inspector::new(&vault, &owner.seed);
        let device = MeteredDevice::new(cluster, vault);
        let vault = &device.vault;
        let save =
            || vault.put_path(NAME, directory, PutMode::Overwrite, &|_| {}).map(Result::unwrap);
        device.measure_cost("first save", save()).await;
        let first_ids = list_chunk_ids(&inspector.read_manifest(NAME).await);

        let cost = device.measure_cost("no change", save()).await;
        assert!(cost.round_trip_count == 1 && cost.byte_count < 80_000);
        write_file(directory, "notes/150.txt", b"edited");
        let cost = device.measure_cost("edit of a note", save()).await;
        assert!(cost.round_trip_count == 3 && cost.byte_count < 150_000);
        fs::rename(directory.join("video.mp4"), directory.join("archive.mp4")).unwrap();
        fs::rename(directory.join("notes/007.txt"), directory.join("seventh.txt")).unwrap();
        assert!(device.measure_cost("renames", save()).await.byte_count < 200_000);
        assert!(list_chunk_ids(&inspector.read_manifest(NAME).await).is_subset(&first_ids));
        let mut video = generate_bytes(1000, 1_500_000);
        video.splice(700_000..700_000, *b"inserted");
        write_file(directory, "archive.mp4", &video);
        assert!(device.measure_cost("insertion", save()).await.byte_count < 1_000_000);
        device
            .measure_cost("deletion", vault.delete_unused_chunks(&|_| {}).map(Result::unwrap))
            .await;
        assert!(download_files(vault).await == read_files(directory));

        let blank = MeteredDevice::new(cluster, cluster.add_device(&owner));
        let read_note = async {
            let (_, content) = blank.vault.open_path("case/notes/200.txt").await.unwrap();
            assert!(blank.vault.read_content(&content).await.unwrap() == generate_bytes(200, 900));
        };
        assert!(blank.measure_cost("one note", read_note).await.byte_count < 350_000);
        let result = blank.vault.remove(NAME).await;
        assert!(matches!(result, Err(VaultError::UnseenVersion)), "a part counts as read");
        let (_, content) = blank.vault.open_path("case/notes/").await.unwrap();
        assert_eq!(blank.vault.list_entries(&content).await.unwrap().len(), 299);
        let result = blank.vault.open_path("case/notes/007.txt").await;
        assert!(matches!(result, Err(VaultError::PathNotFound(_))));
    });
}

#[test]
fn owner_gets_the_attributes_and_a_recipient_only_the_files() {
    run_scenario(12, 1, async |cluster| {
        let ((_, vault), root) = (cluster.create_owner(), cluster.root.path());
        let (directory, time) = (root.join("case"), UNIX_EPOCH + Duration::new(1_500_000_000, 123));
        write_file(&directory, "tools/run", b"#!/bin/sh");
        fs::set_permissions(directory.join("tools/run"), Permissions::from_mode(0o755)).unwrap();
        fs::hard_link(directory.join("tools/run"), directory.join("start")).unwrap();
        symlink("/home/reporter", directory.join("link")).unwrap();
        File::create(directory.join("image")).unwrap().write_all_at(b"end", 8 << 20).unwrap();
        for path in ["tools/run", "tools"] {
            File::open(directory.join(path)).unwrap().set_modified(time).unwrap();
        }
        save_copy(&vault, &directory).await.unwrap();
        download_copy(&vault, NAME, &root.join("copy")).await;
        let [program, start, tools, image] = ["tools/run", "start", "tools", "image"]
            .map(|it| root.join("copy").join(it).metadata().unwrap());
        assert_eq!([program.modified().unwrap(), tools.modified().unwrap()], [time; 2]);
        assert_eq!((program.mode() & 0o777, program.ino()), (0o700, start.ino()));
        assert!(image.blocks() <= directory.join("image").metadata().unwrap().blocks() + 32);
        assert_eq!(root.join("copy/link").read_link().unwrap(), PathBuf::from("/home/reporter"));
        assert!(read_files(&root.join("copy")) == read_files(&directory));

        let entries = [DirectoryEntry { path: "start".into(), size_bytes: Some(9) }];
        let content = futures_util::stream::iter([Ok(b"#!/bin/sh".to_vec())]);
        Box::pin(vault.put_stream(NAME, Some(&entries), content, PutMode::Overwrite, &|_| {}))
            .await
            .unwrap();
        let (_, content) = vault.open_record(NAME).await.unwrap();
        assert!(vault.list_entries(&content).await.unwrap()[0].is_executable);
        save_copy(&vault, &directory).await.unwrap();

        set_release(&vault, NAME, Duration::from_secs(10)).await;
        sleep_s(30).await;
        let envelope = &vault.scan_inbox(&[]).await.unwrap().envelopes[0];
        let (_, copy) =
            vault.export_release(envelope, &root.join("inbox"), None, &|_| {}).await.unwrap();
        assert!(read_files(&copy.path) == read_files(&directory));
        let program = copy.path.join("tools/run").metadata().unwrap();
        assert!(program.mode() & 0o777 == 0o600 && program.modified().unwrap() != time);
        assert!(copy.path.join("link").symlink_metadata().is_err());
    });
}

#[test]
fn released_version_gives_no_key_to_a_deleted_file_in_its_packs() {
    run_scenario(12, 1, async |cluster| {
        let ((owner, vault), directory) = (cluster.create_owner(), &create_case(cluster));
        let (inspector, secret_text) =
            (Inspector::new(&vault, &owner.seed), b"the name of the source");
        write_file(directory, "notes/100-source.txt", secret_text);
        save_copy(&vault, directory).await.unwrap();
        let first = inspector.read_manifest(NAME).await;
        let blob = &first.entries.iter().find(|it| it.path.contains("source")).unwrap().blobs[0];
        fs::remove_file(directory.join("notes/100-source.txt")).unwrap();
        save_copy(&vault, directory).await.unwrap();

        let content = inspector.read_content(&inspector.derive_keys(NAME)).await.unwrap();
        let second = inspector.read_tree(&content).await;
        assert!(
            list_chunk_ids(&second)
                .contains(&first.packs[blob.pack_index.unwrap() as usize].get_id())
        );
        // Everything that the root leads to, at every level of decryption.
        let mut readable = vec![content];
        for pack in &second.packs {
            readable.extend(inspector.read_content(&pack.copies[0].derive_keys()).await);
        }
        for blob in second.iter_file_blobs().chain(&second.nodes) {
            let pack =
                blob.pack_index.map_or(&second.inline_bytes, |it| &readable[1 + it as usize]);
            readable.push(blob.open_content(pack[blob.get_range()].to_vec()).unwrap());
        }
        for secret in [&secret_text[..], b"100-source", blob.key.as_ref().unwrap().expose_bytes()] {
            assert!(
                !readable.iter().any(|it| it.windows(secret.len()).any(|window| window == secret))
            );
        }
    });
}

#[test]
fn lost_copy_of_the_manifest_loses_nothing_and_a_verified_save_replaces_lost_chunks() {
    run_scenario(12, 1, async |cluster| {
        let ((owner, vault), directory) = (cluster.create_owner(), &create_case(cluster));
        let inspector = Inspector::new(&vault, &owner.seed);
        save_copy(&vault, directory).await.unwrap();
        let manifest = inspector.read_manifest(NAME).await;
        let owner_secret = inspector.read_owner_secret(NAME).await.unwrap();
        let get_secret = |pack_index: Option<u32>| {
            manifest.packs[pack_index.unwrap() as usize]
                .iter_secrets(&owner_secret)
                .next()
                .unwrap()
                .1
        };
        delete_chunk(&inspector, get_secret(manifest.nodes[0].pack_index)).await;
        assert!(download_files(&cluster.add_device(&owner)).await == read_files(directory));

        delete_chunk(&inspector, get_secret(manifest.entries.last().unwrap().blobs[0].pack_index))
            .await;
        let options = PutOptions { verifies_chunks: true, ..PutMode::Overwrite.into() };
        Box::pin(vault.put_path_with(NAME, directory, &options, &|_| {})).await.unwrap();
        let chunks = inspector.read_manifest(NAME).await.list_chunk_keys();
        assert_eq!(inspector.find_existing(&chunks).await.len(), chunks.len());
        assert!(download_files(&vault).await == read_files(directory));
    });
}

#[test]
fn directory_of_an_earlier_release_is_readable_and_its_next_save_converts_it() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        let inspector = Inspector::new(&vault, &owner.seed);
        let files =
            Files::from([("a".into(), generate_bytes(1, 600_000)), ("b/c".into(), b"note".into())]);
        let describe_file = |(path, bytes): (&String, &Vec<u8>)| DirectoryEntry {
            path: path.clone(),
            size_bytes: Some(bytes.len() as u64),
        };
        let listing = encode(&Vec::from_iter(files.iter().map(describe_file)));
        let stream = [&files["a"][..], &files["b/c"], &listing].concat();
        let (upload_secret, mut chunks) = (Secret::from_bytes([9; 32]), Vec::new());
        let write_record = async |keys, name: &str, content| {
            let plaintext = Some(Plaintext { name: name.into(), content });
            inspector
                .client
                .write(&keys, plaintext, Precondition::NotNewerThan(None))
                .await
                .unwrap();
        };
        for content in stream.chunks(CHUNK_BYTES).chain([&listing[..]]) {
            let secret = ChunkSecret::derive(&upload_secret, chunks.len(), hash_content(content));
            write_record(secret.derive_keys(), "", content.to_vec()).await;
            chunks.push(secret.to_reference(hash_content(content)));
        }
        let old_chunks = Vec::from_iter(chunks.iter().map(|chunk| chunk.derive_keys()));
        let (listing_bytes, upload_secret) = (Some(listing.len() as u64), Some(upload_secret));
        let root =
            Root::Stream(StreamRoot { size_bytes: 600_004, listing_bytes, chunks, upload_secret });
        write_record(inspector.derive_keys(NAME), NAME, root.to_content(false)).await;

        let (_, note) = vault.open_path("case/b/c").await.unwrap();
        assert_eq!(vault.read_content(&note).await.unwrap(), b"note");
        let directory = &cluster.root.path().join("case");
        download_copy(&vault, NAME, directory).await;
        assert!(read_files(directory) == files);
        save_copy(&vault, directory).await.unwrap();
        assert_eq!(inspector.read_manifest(NAME).await.entries.len(), 3);
        assert!(inspector.find_existing(&old_chunks).await.is_empty());
        assert!(download_files(&vault).await == files);
    });
}

#[test]
fn copy_under_another_seed_outlives_the_removal_of_its_record() {
    run_scenario(12, 1, async |cluster| {
        let ((owner, vault), directory) = (cluster.create_owner(), &create_case(cluster));
        let (inspector, copy_seed) =
            (Inspector::new(&vault, &owner.seed), Secret::from_bytes([3; 32]));
        save_copy(&vault, directory).await.unwrap();
        let (_, content) = vault.open_record(NAME).await.unwrap();
        let content = Box::pin(vault.copy_content(&content, &copy_seed, &|_| {})).await.unwrap();
        vault.remove(NAME).await.unwrap();
        vault.delete_unused_chunks(&|_| {}).await.unwrap();

        let plaintext = Some(Plaintext { name: "copy".into(), content: content.clone() });
        let precondition = Precondition::NotNewerThan(None);
        inspector
            .client
            .write(&inspector.derive_keys("copy"), plaintext, precondition)
            .await
            .unwrap();
        download_copy(&vault, "copy", &cluster.root.path().join("copy")).await;
        assert!(read_files(&cluster.root.path().join("copy")) == read_files(directory));
        let manifest = inspector.read_tree(&content).await;
        assert!(inspector.read_owner_secret("copy").await.is_none());
        Box::pin(vault.delete_copy(&content, &copy_seed, &|_| {})).await.unwrap();
        assert!(inspector.find_existing(&manifest.list_chunk_keys()).await.is_empty());
    });
}

#[test]
fn update_downloads_only_the_changed_bytes_and_keeps_local_changes() {
    run_scenario(12, 1, async |cluster| {
        let ((owner, laptop), directory) = (cluster.create_owner(), &create_case(cluster));
        let (desktop, copy) = (
            MeteredDevice::new(cluster, cluster.add_device(&owner)),
            &cluster.root.path().join("copy"),
        );
        save_copy(&laptop, directory).await.unwrap();
        download_copy(&desktop.vault, NAME, copy).await;
        let update_copy = async |vault: &Vault| {
            let (_, content) = vault.open_record(NAME).await?;
            Box::pin(vault.update_copy(&content, copy, Default::default(), &|_| {})).await
        };
        fs::remove_file(directory.join("video.mp4")).unwrap();
        write_file(
            directory,
            "video.mp4/cut",
            &[&generate_bytes(1000, 1_500_000)[..], b"end"].concat(),
        );
        fs::remove_file(directory.join("notes/001.txt")).unwrap();
        save_copy(&laptop, directory).await.unwrap();
        write_file(copy, "notes/002.txt", b"local");
        let cost =
            desktop.measure_cost("update", update_copy(&desktop.vault).map(Result::unwrap)).await;
        assert!(cost.byte_count < 300_000);
        let mut expected = read_files(directory);
        expected.insert("notes/002.txt".into(), b"local".into());
        assert!(read_files(copy) == expected);

        write_file(directory, "notes/002.txt", b"remote");
        write_file(directory, "notes/003.txt", b"remote");
        save_copy(&laptop, directory).await.unwrap();
        let result = update_copy(&desktop.vault).await;
        assert!(
            matches!(&result, Err(VaultError::ConflictingPaths(paths)) if paths == &["notes/002.txt"])
        );
        assert!(read_files(copy) == expected);
    });
}

#[test]
fn save_after_an_update_keeps_the_changes_that_the_update_excluded() {
    run_scenario(12, 1, async |cluster| {
        let ((owner, laptop), directory) =
            (cluster.create_owner(), &cluster.root.path().join("case"));
        let (desktop, copy) = (cluster.add_device(&owner), &cluster.root.path().join("copy"));
        ["memo", "drafts/edited"].iter().for_each(|path| write_file(directory, path, b"first"));
        save_copy(&laptop, directory).await.unwrap();
        download_copy(&desktop, NAME, copy).await;
        for path in ["memo", "drafts/edited", "drafts/added"] {
            write_file(directory, path, b"remote");
        }
        save_copy(&laptop, directory).await.unwrap();
        let update_copy = async |options| {
            let (_, content) = desktop.open_record(NAME).await.unwrap();
            Box::pin(desktop.update_copy(&content, copy, options, &|_| {})).await.unwrap()
        };
        let is_excluded = std::sync::Arc::new(|path: &std::path::Path| path.starts_with("drafts"));
        let update = update_copy(UpdateOptions { is_excluded, ..Default::default() }).await;
        assert_eq!(update.written_paths, ["memo"]);
        write_file(copy, "memo", b"local");
        save_copy(&desktop, copy).await.unwrap();
        let mut expected = read_files(directory);
        expected.insert("memo".into(), b"local".into());
        assert_eq!(download_files(&laptop).await, expected);
        update_copy(UpdateOptions::default()).await;
        assert_eq!(read_files(copy), expected);
    });
}

#[test]
fn devices_that_save_different_files_at_once_both_succeed() {
    run_scenario(12, 1, async |cluster| {
        let ((owner, laptop), directory) = (cluster.create_owner(), &create_case(cluster));
        let (desktop, copy) = (cluster.add_device(&owner), &cluster.root.path().join("copy"));
        save_copy(&laptop, directory).await.unwrap();
        download_copy(&desktop, NAME, copy).await;
        let mut expected = read_files(directory);
        for (directory, path) in [(directory, "first"), (copy, "second")] {
            expected.insert(path.into(), generate_bytes(path.len() as u64 + 2000, 100_000));
            write_file(directory, path, &expected[path]);
        }
        let (first, second) =
            tokio::join!(save_copy(&laptop, directory), save_copy(&desktop, copy));
        assert_ne!(first.unwrap().is_seen, second.unwrap().is_seen);
        // Neither copy has the other's file, and a further save must not remove it.
        save_copy(&laptop, directory).await.unwrap();
        save_copy(&desktop, copy).await.unwrap();
        assert!(download_files(&cluster.add_device(&owner)).await == expected);
    });
}
