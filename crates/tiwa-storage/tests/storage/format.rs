//! The format version, and what the files reveal.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use tiwa_protocol::register::{PieceStore, RecordStore};
use tiwa_storage::DiskStore;

use crate::sample::*;

/// The files of `create_sample_store(4)` as version 1 wrote them. Never regenerate them.
const VERSION_1_FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/version-1");

#[test]
fn version_1_fixture_is_readable() {
    let directory = copy_directory(Path::new(VERSION_1_FIXTURE));
    assert_eq!(count_damaged_reads(&mut DiskStore::open(directory.path()).unwrap(), 4), 0);
}

#[test]
fn newer_version_is_distinguished_from_a_damaged_version() {
    let directory = copy_directory(Path::new(VERSION_1_FIXTURE));
    for (pragma, value, expected) in [
        ("user_version", 2, "damaged: store.sqlite has no valid format version"),
        ("application_id", 0x5469_7702, "version is 2, and this program reads version 1; upgrade"),
    ] {
        let connection = rusqlite::Connection::open(directory.path().join("store.sqlite"));
        connection.unwrap().pragma_update(None, pragma, value).unwrap();
        assert!(get_open_error(directory.path()).contains(expected));
    }
}

#[test]
fn files_contain_no_record_plaintext_and_no_deleted_piece() {
    let (directory, mut store) = create_sample_store(4);
    assert!(contains_bytes(directory.path(), b"piece 000;"));
    assert!(!contains_bytes(directory.path(), b"share 00"));
    store.delete_piece(&create_piece_key(0));
    store.sync().unwrap();
    drop(store);
    assert!(!contains_bytes(directory.path(), b"piece 000;"));
}

#[test]
fn zeroed_key_slots_make_only_their_configuration_unreadable() {
    let directory = copy_directory(Path::new(VERSION_1_FIXTURE));
    let path = directory.path().join("configuration-keys");
    let mut content = fs::read(&path).unwrap();
    content[128..256].fill(0);
    fs::write(path, content).unwrap();
    let mut store = DiskStore::open(directory.path()).unwrap();
    assert!(is_damaged(store.get_record(&create_record_key(1)), None));
    assert_eq!(count_damaged_reads(&mut store, 4), 1);
}

#[test]
fn new_directory_and_files_are_private() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("peer/store");
    let _store = DiskStore::open(&directory).unwrap();
    assert_eq!(fs::metadata(&directory).unwrap().permissions().mode() & 0o777, 0o700);
    for entry in fs::read_dir(directory).unwrap() {
        assert_eq!(entry.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}
