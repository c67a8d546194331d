//! Erasure of a configuration, and recovery of a damaged store.

use std::fs;

use tiwa_protocol::register::{RecordKey, RecordStore};
use tiwa_storage::DiskStore;

use crate::sample::*;

const KEY_FILE_NAME: &str = "configuration-keys";

#[test]
fn erased_shares_are_unreadable_even_from_an_earlier_database() {
    let (directory, mut store) = create_sample_store(3);
    let earlier = copy_directory(directory.path());
    let erased_key = create_record_key(0);
    store.erase_configuration(erased_key.configuration).unwrap();
    assert_eq!(store.get_record(&erased_key), Ok(None));
    assert_eq!(store.list_configurations().len(), 2);

    let secret = &fs::read(earlier.path().join(KEY_FILE_NAME)).unwrap()[12..44];
    assert!(contains_bytes(earlier.path(), secret) && !contains_bytes(directory.path(), secret));
    fs::copy(directory.path().join(KEY_FILE_NAME), earlier.path().join(KEY_FILE_NAME)).unwrap();
    let mut earlier_store = DiskStore::open(earlier.path()).unwrap();
    assert!(is_damaged(earlier_store.get_record(&erased_key), None));
    assert_eq!(count_damaged_reads(&mut earlier_store, 3), 1);
}

#[test]
fn new_configuration_reuses_an_erased_key_slot() {
    let (directory, mut store) = create_sample_store(3);
    let get_file_bytes = || fs::metadata(directory.path().join(KEY_FILE_NAME)).unwrap().len();
    let (file_bytes, RecordKey { mut configuration, record_id }) =
        (get_file_bytes(), create_record_key(1));
    store.erase_configuration(configuration).unwrap();
    configuration.number += 1;
    store.put_record(&RecordKey { configuration, record_id }, b"new");
    store.sync().unwrap();
    drop(store);
    let mut store = DiskStore::open(directory.path()).unwrap();
    assert_eq!(
        store.get_record(&RecordKey { configuration, record_id }),
        Ok(Some(b"new".to_vec()))
    );
    assert_eq!(store.get_record(&create_record_key(2)), Ok(Some(create_record_value(2))));
    assert_eq!(get_file_bytes(), file_bytes);
}

#[test]
fn recovery_keeps_the_readable_rows() {
    let (directory, store) = create_sample_store(4);
    drop(store);
    let connection = rusqlite::Connection::open(directory.path().join("store.sqlite"));
    connection
        .unwrap()
        .execute("DELETE FROM records WHERE id = (SELECT min(id) FROM records)", [])
        .unwrap();
    for is_first_start in [true, false] {
        let (mut store, damage) = DiskStore::open_or_recover(directory.path()).unwrap();
        assert_eq!(damage.is_some(), is_first_start);
        assert_eq!(store.list_records().unwrap().len(), 3);
        assert_eq!(store.get_piece(&create_piece_key(3)), Ok(Some(create_piece_value(3))));
    }
}

#[test]
fn recovery_replaces_an_unreadable_database_but_not_a_locked_one() {
    let (directory, store) = create_sample_store(4);
    assert!(DiskStore::open_or_recover(directory.path()).is_err());
    drop(store);
    fs::write(directory.path().join("store.sqlite"), [7; 8192]).unwrap();
    let (mut store, damage) = DiskStore::open_or_recover(directory.path()).unwrap();
    assert!(damage.is_some());
    assert_eq!(count_damaged_reads(&mut store, 0), 0);
}
