//! The commit history tells an old copy of a store from an intact one.

use std::{
    fs::{self, File},
    path::Path,
    time::UNIX_EPOCH,
};

use tempfile::{NamedTempFile, TempDir};
use tiwa_protocol::register::RecordStore;
use tiwa_storage::DiskStore;

use crate::sample::*;

/// Starts a run as a peer does, and also returns whether the store is an old copy.
fn start_run(directory: &Path, history: &NamedTempFile) -> (DiskStore, bool) {
    let (mut store, _) = DiskStore::open_or_recover(directory).unwrap();
    let is_old = store.mark_old_copy(history.path()).unwrap();
    store.start_commit_history(history.path()).unwrap();
    (store, is_old)
}

fn commit_records(store: &mut DiskStore, commit_count: u8) {
    for index in 0..commit_count {
        store.put_record(&create_record_key(index), &create_record_value(index));
        store.sync().unwrap();
    }
}

/// Returns a history, a copy from before the last commit of its run, and the files after a crash.
fn run_until_crash() -> (NamedTempFile, TempDir, TempDir) {
    let (directory, history) = (TempDir::new().unwrap(), NamedTempFile::new().unwrap());
    let (mut store, is_old) = start_run(directory.path(), &history);
    assert!(!is_old);
    commit_records(&mut store, 20);
    let old = copy_directory(directory.path());
    commit_records(&mut store, 1);
    (history, old, copy_directory(directory.path()))
}

#[test]
fn only_a_copy_that_lacks_a_commit_of_its_run_is_old() {
    let (history, old, intact) = run_until_crash();
    // The volunteer switches between the copies, and each run adds commits.
    for (source, expected) in [(&old, true), (&intact, false), (&intact, false), (&old, true)] {
        let directory = copy_directory(source.path());
        let (mut store, is_old) = start_run(directory.path(), &history);
        assert_eq!(is_old, expected);
        // Each of the 3 configurations of an old copy has a row that marks it.
        assert_eq!(store.list_records().unwrap().len(), if expected { 20 + 3 } else { 20 });
        commit_records(&mut store, 5);
        drop(store);
        assert!(!start_run(directory.path(), &history).1);
    }
}

#[test]
fn store_is_not_old_after_a_crash_at_the_end_of_its_recovery() {
    let (history, old, intact) = run_until_crash();
    fs::write(intact.path().join("needs-recovery"), []).unwrap();
    assert!(DiskStore::open_or_recover(intact.path()).unwrap().1.is_some());
    assert!(!start_run(intact.path(), &history).1);
    assert!(start_run(old.path(), &history).1);
}

#[test]
fn damaged_history_makes_no_store_old() {
    let (history, _, intact) = run_until_crash();
    let (mut store, bytes) = (DiskStore::open(intact.path()).unwrap(), fs::read(&history).unwrap());
    for index in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[index] ^= 0x80;
        for content in [&damaged[..], &bytes[..index]] {
            fs::write(&history, content).unwrap();
            assert_eq!(store.mark_old_copy(history.path()), Ok(false));
        }
    }
}

#[test]
fn history_does_not_keep_the_time_of_the_last_commit() {
    let (history, _, intact) = run_until_crash();
    let (mut store, _) = start_run(intact.path(), &history);
    let file = File::open(&history).unwrap();
    file.set_modified(UNIX_EPOCH).unwrap();
    store.update_capacity();
    assert_ne!(file.metadata().unwrap().modified().unwrap(), UNIX_EPOCH);
}
