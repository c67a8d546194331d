//! Reads and checkpoints on other threads, beside syncs that block or fail.

use std::{
    env, fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU8, Ordering},
    thread,
    time::Duration,
};

use tiwa_protocol::register::{PieceStore, RecordStore, RowReader, StoreError};
use tiwa_storage::{DiskReader, DiskStore};

use crate::{
    disk_faults::{SYNC_FAULT_VARIABLE, SYNC_STARTED_VARIABLE, run_with_disk_faults},
    sample::*,
};

/// A piece of this size has more pages than a checkpoint's step waits for.
const STEP_BYTES: usize = 3 << 20;

#[derive(Clone, Copy)]
enum SyncFault {
    Failing,
    Blocking,
}

fn get_path(variable: &str) -> PathBuf {
    env::var_os(variable).unwrap().into()
}

fn inject_sync_fault(path: &Path, fault: SyncFault) {
    let _ = fs::remove_file(get_path(SYNC_STARTED_VARIABLE));
    // A sync must never see the file empty.
    let temporary_path = get_path(SYNC_FAULT_VARIABLE).with_extension("new");
    let text = format!("{} {}", path.metadata().unwrap().ino(), fault as u8);
    fs::write(&temporary_path, text).unwrap();
    fs::rename(temporary_path, get_path(SYNC_FAULT_VARIABLE)).unwrap();
}

fn clear_sync_fault() {
    fs::remove_file(get_path(SYNC_FAULT_VARIABLE)).unwrap();
}

/// Calls `observe` while `operation` is blocked in a sync of `path`. If `observe` waits for that
/// sync, the test never ends.
fn observe_blocked_sync<T: Send, U>(
    path: &Path,
    operation: impl FnOnce() -> T + Send,
    observe: impl FnOnce() -> U,
) -> (T, U) {
    inject_sync_fault(path, SyncFault::Blocking);
    thread::scope(|scope| {
        let blocked = scope.spawn(operation);
        while !get_path(SYNC_STARTED_VARIABLE).exists() {
            assert!(!blocked.is_finished(), "the operation did not sync {path:?}");
            thread::sleep(Duration::from_millis(1));
        }
        let observation = observe();
        clear_sync_fault();
        (blocked.join().unwrap(), observation)
    })
}

type Rows = [Result<Option<Vec<u8>>, StoreError>; 2];

fn read_rows(reader: &mut DiskReader, index: u8) -> Rows {
    [reader.read_record(&create_record_key(index)), reader.read_piece(&create_piece_key(index))]
}

fn create_sample_rows(index: u8) -> Rows {
    [create_record_value(index), create_piece_value(index)].map(|value| Ok(Some(value)))
}

fn put_rows(store: &mut DiskStore, index: u8, value: &[u8]) {
    store.put_record(&create_record_key(index), value);
    store.put_piece(&create_piece_key(index), value);
}

#[test]
fn reader_gets_the_previous_rows_while_a_sync_is_blocked() {
    run_with_disk_faults(|| {
        let (directory, mut store) = create_sample_store(3);
        let mut reader = store.create_reader();
        [0, 3].into_iter().for_each(|index| put_rows(&mut store, index, b"new"));
        let (result, rows) = observe_blocked_sync(
            &directory.path().join("store.sqlite-wal"),
            || store.sync(),
            || [0, 1, 3].map(|index| read_rows(&mut reader, index)),
        );
        assert_eq!(result, Ok(()));
        assert_eq!(rows, [create_sample_rows(0), create_sample_rows(1), [Ok(None), Ok(None)]]);
        for index in [0, 3] {
            assert_eq!(read_rows(&mut reader, index), [(); 2].map(|()| Ok(Some(b"new".to_vec()))));
        }
    });
}

#[test]
fn reader_never_sees_a_batch_whose_sync_failed() {
    run_with_disk_faults(|| {
        let (directory, mut store) = create_sample_store(3);
        put_rows(&mut store, 0, b"lost");
        inject_sync_fault(&directory.path().join("store.sqlite-wal"), SyncFault::Failing);
        assert!(matches!(store.sync(), Err(StoreError::Unavailable(_))));
        clear_sync_fault();
        assert_eq!(read_rows(&mut store.create_reader(), 0), create_sample_rows(0));
    });
}

#[test]
fn reader_does_not_wait_for_an_erasure() {
    run_with_disk_faults(|| {
        let (directory, mut store) = create_sample_store(3);
        let mut reader = store.create_reader();
        let (result, rows) = observe_blocked_sync(
            &directory.path().join("configuration-keys"),
            || store.erase_configuration(create_record_key(0).configuration),
            || read_rows(&mut reader, 1),
        );
        assert_eq!((result, rows), (Ok(()), create_sample_rows(1)));
        assert_eq!(reader.read_record(&create_record_key(0)), Ok(None));
    });
}

#[test]
fn reads_and_commits_continue_while_a_checkpoint_is_blocked() {
    run_with_disk_faults(|| {
        let (directory, mut store) = create_sample_store(3);
        let (mut reader, checkpointer) = (store.create_reader(), store.create_checkpointer());
        store.put_piece(&create_piece_key(9), &vec![9; STEP_BYTES]);
        store.sync().unwrap();
        let (result, observation) = observe_blocked_sync(
            &directory.path().join("store.sqlite"),
            || checkpointer.run_step(),
            || {
                store.put_record(&create_record_key(1), b"new");
                (store.sync(), read_rows(&mut reader, 0))
            },
        );
        assert_eq!((result, observation), (Ok(()), (Ok(()), create_sample_rows(0))));
        let copied = copy_directory(directory.path());
        let mut copy = DiskStore::open(copied.path()).unwrap();
        assert_eq!(copy.get_record(&create_record_key(1)), Ok(Some(b"new".to_vec())));
    });
}

/// After a failed sync, Linux drops the pages, which SQLite counts as moved. The test restores the
/// database's earlier content to show that loss.
#[test]
fn failed_sync_of_a_checkpoint_step_keeps_the_wal() {
    run_with_disk_faults(|| {
        let (directory, mut store) = create_sample_store(3);
        let [database_path, wal_path] =
            ["store.sqlite", "store.sqlite-wal"].map(|name| directory.path().join(name));
        let (checkpointer, synced_content) =
            (store.create_checkpointer(), fs::read(&database_path).unwrap());
        store.put_piece(&create_piece_key(9), &vec![9; STEP_BYTES]);
        store.sync().unwrap();
        // A commit after the step has started leaves the sync of the database to the step.
        let (result, ()) = observe_blocked_sync(
            &wal_path,
            || checkpointer.run_step(),
            || {
                store.put_record(&create_record_key(0), &create_record_value(0));
                store.sync().unwrap();
                inject_sync_fault(&database_path, SyncFault::Failing);
                while !get_path(SYNC_STARTED_VARIABLE).exists() {
                    thread::sleep(Duration::from_millis(1));
                }
            },
        );
        assert!(matches!(result, Err(StoreError::Unavailable(_))), "{result:?}");
        store.put_record(&create_record_key(1), b"refused");
        assert_eq!((store.sync(), checkpointer.run_step()), (result.clone(), result));
        drop(store);
        fs::write(&database_path, synced_content).unwrap();
        let mut store = DiskStore::open(directory.path()).unwrap();
        assert_eq!(count_damaged_reads(&mut store, 3), 0);
        assert!(store.get_piece(&create_piece_key(9)) == Ok(Some(vec![9; STEP_BYTES])));
    });
}

#[test]
fn concurrent_reads_are_never_stale_and_the_wal_stays_bounded() {
    const COMMIT_COUNT: u8 = 200;
    const MAX_WAL_BYTES: u64 = 17 << 20;
    let (directory, mut store) = create_sample_store(0);
    let (mut reader, checkpointer) = (store.create_reader(), store.create_checkpointer());
    let synced_count = AtomicU8::new(0);
    let is_writing = || synced_count.load(Ordering::SeqCst) < COMMIT_COUNT;
    thread::scope(|scope| {
        scope.spawn(|| {
            while is_writing() {
                checkpointer.run_step().unwrap();
                thread::sleep(Duration::from_millis(1));
            }
        });
        scope.spawn(|| {
            while is_writing() {
                let min_count = synced_count.load(Ordering::SeqCst);
                // A reader that is descheduled for a whole commit gets an error.
                if let Ok(value) = reader.read_record(&create_record_key(0)) {
                    assert!(value.map_or(0, |value| value[0]) >= min_count);
                }
                thread::yield_now();
            }
        });
        for count in 1..=COMMIT_COUNT {
            store.put_record(&create_record_key(0), &[count]);
            store.put_piece(&create_piece_key(count), &vec![count; 200_000]);
            let result = store.sync();
            synced_count.store(if result.is_ok() { count } else { COMMIT_COUNT }, Ordering::SeqCst);
            result.unwrap();
        }
    });
    assert!(directory.path().join("store.sqlite-wal").metadata().unwrap().len() < MAX_WAL_BYTES);
    let copied = copy_directory(directory.path());
    let mut copy = DiskStore::open(copied.path()).unwrap();
    for count in 1..=COMMIT_COUNT {
        assert!(copy.get_piece(&create_piece_key(count)) == Ok(Some(vec![count; 200_000])));
    }
}

#[test]
fn closing_the_store_deletes_the_wal_and_revokes_its_reader() {
    let (directory, store) = create_sample_store(1);
    let (mut reader, checkpointer) = (store.create_reader(), store.create_checkpointer());
    assert_eq!(read_rows(&mut reader, 0), create_sample_rows(0));
    assert!(!directory.path().join("store.sqlite-shm").exists());
    drop(store);
    assert!(!directory.path().join("store.sqlite-wal").exists());
    assert!(read_rows(&mut reader, 0).iter().all(Result::is_err));
    assert!(checkpointer.run_step().is_err());
}
