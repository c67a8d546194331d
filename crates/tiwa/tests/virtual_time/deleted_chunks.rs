//! An upload never saves a root whose chunks another device has deleted.

use std::{
    fs::{self, File},
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, UNIX_EPOCH},
};

use futures_util::{StreamExt, stream};
use tiwa_client::{
    Secret, Vault,
    vault::{
        Progress, PutMode, RecordInfo, TransferState, VaultError,
        index::derive_record_index,
        root::{CHUNK_BYTES, STRUCTURED_PREFIX},
        state::StateDirectory,
    },
};

use crate::{
    cluster::{Cluster, run_scenario},
    interruption::{
        PASSPHRASE, StoredDevice, force_handoffs, generate_bytes, poll_until, save_directory,
    },
    owner::{check_in, read_text, save_text, set_release},
};

/// Asserts that the upload with `result` saved nothing, and that its repeat saves `content`.
async fn assert_repeat_is_needed(
    vault: &Vault,
    result: Result<RecordInfo, VaultError>,
    content: &[u8],
) {
    assert!(result.as_ref().is_err_and(VaultError::is_retryable), "{result:?}");
    assert!(matches!(vault.get("story").await, Err(VaultError::NotFound)));
    save_directory(vault, content, &|_| {}).await.unwrap();
    let output_directory = tempfile::tempdir().unwrap();
    let (_, saved) = vault.open_record("story").await.unwrap();
    let copy = vault.save_new_copy(&saved, output_directory.path(), &|_| {}).await.unwrap();
    assert!(fs::read(copy.path.join("file")).unwrap() == content);
}

#[test]
fn root_is_not_written_again_after_its_removal_is_reclaimed() {
    run_scenario(12, 1, async |cluster| {
        let (owner, desktop) = cluster.create_owner();
        let laptop_address = SocketAddr::from(([198, 19, 2, 1], 1));
        let mut dialer = cluster.network.create_dialer(laptop_address.ip());
        // The desktop reads the root before its receipts reach the laptop.
        dialer.delay = Duration::from_secs(2);
        let StoredDevice { vault, state_path } = StoredDevice::create(cluster, &owner.seed);
        let laptop = vault.with_dialer(Arc::new(dialer));
        let (state, _) = StateDirectory::open(&state_path, PASSPHRASE).unwrap();
        let is_writing_root = || !state.load_index().unwrap().intents.is_empty();
        desktop.list().await.unwrap();
        let mut upload =
            poll_until(save_directory(&laptop, b"content", &|_| {}), is_writing_root).await;
        let reads = stream::repeat(Duration::from_millis(300))
            .then(tokio::time::sleep)
            .map(|()| desktop.open_record("story"))
            .buffer_unordered(16);
        tokio::select! {
            result = &mut upload => panic!("the upload ended before the outage: {result:?}"),
            _ = Box::pin(reads.any(async |result| result.is_ok())) => {}
        }
        cluster.network.isolate_host(laptop_address);
        desktop.recover_records().await.unwrap();
        desktop.remove("story").await.unwrap();
        desktop.delete_unused_chunks(&|_| {}).await.unwrap();
        force_handoffs(cluster, 2).await;
        let _listener = cluster.network.bind_listener(laptop_address);
        let result = upload.await;
        let laptop = laptop.with_dialer(Arc::new(cluster.create_user_dialer()));
        assert_repeat_is_needed(&laptop, result, b"content").await;
    });
}

/// Resumes an upload in a copy of a device, and calls `discard_upload` with the original meanwhile.
async fn resume_in_copy(
    cluster: &mut Cluster,
    discard_upload: impl AsyncFnOnce(&mut Cluster, &StoredDevice),
) {
    let original = StoredDevice::create(cluster, &Secret::generate(&mut rand::rng()));
    let (content, completed_bytes) = (generate_bytes(1, CHUNK_BYTES), AtomicU64::new(0));
    let on_progress = |it: Progress| completed_bytes.store(it.completed_bytes, Ordering::Relaxed);
    let has_saved_chunk = || completed_bytes.swap(0, Ordering::Relaxed) > 0;
    drop(
        poll_until(save_directory(&original.vault, &content, &on_progress), has_saved_chunk).await,
    );
    let copy = original.copy_state(cluster).vault;
    let upload = poll_until(save_directory(&copy, &content, &on_progress), has_saved_chunk).await;
    Box::pin(discard_upload(cluster, &original)).await;
    assert_repeat_is_needed(&copy, upload.await, &content).await;
}

#[test]
fn upload_ends_if_a_copy_of_its_device_removes_the_name() {
    run_scenario(12, 1, async |cluster| {
        // The original can delete the chunks at any later time.
        resume_in_copy(cluster, async |_, device| device.vault.remove("story").await.unwrap())
            .await;
    });
}

#[test]
fn upload_ends_if_a_removal_by_a_copy_of_its_device_is_reclaimed() {
    run_scenario(12, 1, async |cluster| {
        let remove_name = async |cluster: &mut Cluster, device: &StoredDevice| {
            device.vault.remove("story").await.unwrap();
            device.vault.delete_unused_chunks(&|_| {}).await.unwrap();
            force_handoffs(cluster, 2).await;
        };
        resume_in_copy(cluster, remove_name).await;
    });
}

/// Lets the upload of `story` expire, and stops before the first chunk is deleted.
async fn expire_upload(device: &StoredDevice) {
    for entry in fs::read_dir(&device.state_path).unwrap() {
        File::open(entry.unwrap().path()).unwrap().set_modified(UNIX_EPOCH).unwrap();
    }
    let (state, identity) = StateDirectory::open(&device.state_path, PASSPHRASE).unwrap();
    let record_index = derive_record_index(&identity.seed, "story");
    let is_unused = || !state.load_ledger(record_index).unwrap().list_unused_chunks().is_empty();
    drop(poll_until(device.vault.delete_unused_chunks(&|_| {}), is_unused).await);
}

#[test]
fn upload_ends_if_it_expires_in_a_copy_of_its_device() {
    run_scenario(12, 1, async |cluster| {
        resume_in_copy(cluster, async |_, device| expire_upload(device).await).await;
    });
}

/// The original still deletes the chunks after its suspension, so the copy must not save their root.
#[test]
fn upload_ends_if_a_copy_of_its_device_discards_it_and_is_suspended_for_two_handoffs() {
    run_scenario(12, 1, async |cluster| {
        let remove_name = async |cluster: &mut Cluster, device: &StoredDevice| {
            device.vault.remove("story").await.unwrap();
            force_handoffs(cluster, 2).await;
        };
        resume_in_copy(cluster, remove_name).await;
    });
}

#[test]
fn upload_ends_if_it_expires_in_a_copy_that_is_suspended_for_two_handoffs() {
    run_scenario(12, 1, async |cluster| {
        let suspend_expiry = async |cluster: &mut Cluster, device: &StoredDevice| {
            expire_upload(device).await;
            force_handoffs(cluster, 2).await;
        };
        resume_in_copy(cluster, suspend_expiry).await;
    });
}

#[test]
fn expiry_of_an_overwrite_keeps_the_content_and_its_release() {
    run_scenario(12, 1, async |cluster| {
        let device = StoredDevice::create(cluster, &Secret::from_bytes([1; 32]));
        let vault = &device.vault;
        save_text(vault, "story", "saved").await;
        set_release(vault, "story", Duration::from_secs(3600)).await;
        let content = [STRUCTURED_PREFIX, &generate_bytes(1, 40_000)].concat();
        let has_ledger = || {
            let mut paths = fs::read_dir(&device.state_path).unwrap().map(|it| it.unwrap().path());
            paths.any(|it| it.to_string_lossy().contains("chunks-") && it.extension().is_none())
        };
        drop(poll_until(vault.put("story", content, PutMode::Overwrite), has_ledger).await);
        expire_upload(&device).await;
        assert_eq!(read_text(vault, "story").await, "saved");
        assert_eq!(check_in(vault).await, ["story"]);
    });
}

/// Runs `action` while the deletion of the unused chunks of `device` is suspended before the first.
async fn suspend_deletion(device: &StoredDevice, action: impl Future<Output = ()>) {
    // A transfer pauses while a check-in holds this lock.
    let lock_file = File::open(device.state_path.join("check-in.lock")).unwrap();
    lock_file.lock().unwrap();
    let is_paused = AtomicBool::new(false);
    let on_progress = |it: Progress| {
        is_paused.store(it.state == TransferState::PausedForCheckIn, Ordering::Relaxed)
    };
    let deletion = device.vault.delete_unused_chunks(&on_progress);
    let deletion = poll_until(deletion, || is_paused.load(Ordering::Relaxed)).await;
    Box::pin(action).await;
    drop(lock_file);
    deletion.await.unwrap();
}

#[test]
fn suspended_deletion_keeps_the_chunks_that_a_copy_of_the_device_saves_over_their_root() {
    run_scenario(12, 1, async |cluster| {
        let original = StoredDevice::create(cluster, &Secret::from_bytes([1; 32]));
        // Only their second chunks differ.
        let [draft, edited] = [1, 2]
            .map(|byte| [STRUCTURED_PREFIX, &generate_bytes(1, CHUNK_BYTES), &[byte]].concat());
        let completed_bytes = AtomicU64::new(0);
        let on_progress =
            |it: Progress| completed_bytes.store(it.completed_bytes, Ordering::Relaxed);
        let content = stream::iter([Ok(draft.clone())]);
        let upload =
            original.vault.put_stream("story", None, content, PutMode::Create, &on_progress);
        let has_all_chunks = || completed_bytes.load(Ordering::Relaxed) == draft.len() as u64;
        drop(poll_until(upload, has_all_chunks).await);
        let copy = original.copy_state(cluster).vault;
        original.vault.put("story", edited, PutMode::Create).await.unwrap();

        let restore_draft = async {
            copy.get("story").await.unwrap();
            if let Err(error) = copy.put("story", draft.clone(), PutMode::Overwrite).await {
                assert!(error.is_retryable(), "{error}");
                copy.put("story", draft.clone(), PutMode::Overwrite).await.unwrap();
            }
        };
        suspend_deletion(&original, restore_draft).await;
        assert!(copy.get("story").await.unwrap().1 == draft);
    });
}

#[test]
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

        let resume_upload = async {
            force_handoffs(cluster, 2).await;
            save_directory(&copy, b"content", &|_| {}).await.unwrap();
        };
        suspend_deletion(&original, resume_upload).await;

        let (_, content) = copy.open_record("story").await.unwrap();
        let result = copy.save_new_copy(&content, cluster.root.path(), &|_| {}).await;
        let error = result.err().map(|error| error.to_string());
        assert!(error.iter().all(|error| error.contains("chunk")), "{error:?}");
        assert!(error.is_none(), "the saved record lacks its chunk");
    });
}
