//! Erasure of a configuration, and recovery of a damaged store.

use std::{fs, time::UNIX_EPOCH};

use tiwa_crypto::keys::RecordId;
use tiwa_protocol::register::{PieceStore, RecordKey, RecordStore};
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
fn retained_record_outlives_the_key_of_the_erased_ones_and_a_crash_at_each_step() {
    let (directory, mut store) = create_sample_store(1);
    let retained_key = create_record_key(0);
    let erased_key = RecordKey { record_id: RecordId::from_bytes([9; 32]), ..retained_key };
    store.put_record(&erased_key, b"erased");
    store.sync().unwrap();
    let earlier = copy_directory(directory.path());
    store.retain_records(retained_key.configuration, &[retained_key].into()).unwrap();
    assert_eq!(store.get_record(&erased_key), Ok(None));

    let [old_keys, new_keys] =
        [&earlier, &directory].map(|source| fs::read(source.path().join(KEY_FILE_NAME)).unwrap());
    assert!(!contains_bytes(directory.path(), &old_keys[12..44]));
    let both_keys = [&old_keys[..], &new_keys[old_keys.len()..]].concat();
    let open_store = |source: &tempfile::TempDir, keys: &[u8]| {
        let copy = copy_directory(source.path());
        fs::write(copy.path().join(KEY_FILE_NAME), keys).unwrap();
        (DiskStore::open(copy.path()).unwrap(), copy)
    };
    for (source, keys) in
        [(&earlier, &both_keys), (&directory, &both_keys), (&directory, &new_keys)]
    {
        let actual = open_store(source, keys).0.get_record(&retained_key);
        assert_eq!(actual, Ok(Some(create_record_value(0))));
    }
    assert!(is_damaged(open_store(&earlier, &new_keys).0.get_record(&erased_key), None));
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

/// After a failed sync, Linux keeps the zeros in its cache as clean pages, and the key on the disk.
#[test]
fn erasure_overwrites_slots_that_already_read_as_zeros() {
    let (directory, mut store) = create_sample_store(1);
    let path = directory.path().join(KEY_FILE_NAME);
    fs::write(&path, [0; 128]).unwrap();
    let file = fs::File::open(&path).unwrap();
    file.set_modified(UNIX_EPOCH).unwrap();
    store.erase_configuration(create_record_key(0).configuration).unwrap();
    assert_ne!(file.metadata().unwrap().modified().unwrap(), UNIX_EPOCH);

    drop(store);
    file.set_modified(UNIX_EPOCH).unwrap();
    drop(DiskStore::open(directory.path()).unwrap());
    assert_ne!(file.metadata().unwrap().modified().unwrap(), UNIX_EPOCH);
}
