//! The cap on a store's files.

use tiwa_protocol::register::{PieceKey, PieceStore, RecordStore, StoreError, Version};
use tiwa_storage::{DiskStore, MIN_DISK_CAP_BYTES};

use crate::sample::{create_piece_key, create_record_key, create_sample_store};

#[test]
fn store_is_full_then_critical_then_fails_at_its_cap_and_recovers_after_deletions() {
    let (directory, mut store) = create_sample_store(1);
    store.set_max_bytes(MIN_DISK_CAP_BYTES).unwrap();
    let build_key =
        |random| PieceKey { version: Version { counter: 1, random }, ..create_piece_key(0) };
    let (mut levels, mut piece_count) = (Vec::new(), 0);
    let error = loop {
        (piece_count..piece_count + 16)
            .for_each(|index| store.put_piece(&build_key(index), &[7; 15_000]));
        if let Err(error) = store.sync() {
            break error;
        }
        piece_count += 16;
        store.update_capacity();
        levels.push((store.is_full(), store.has_piece_space()));
        let files = std::fs::read_dir(directory.path()).unwrap();
        let total_bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
        assert!(total_bytes < MIN_DISK_CAP_BYTES);
    };
    assert!(matches!(error, StoreError::Unavailable(_)), "{error}");
    levels.dedup();
    assert_eq!(levels, [(false, true), (true, true), (true, false)]);

    (0..piece_count).for_each(|index| store.delete_piece(&build_key(index)));
    store.erase_configuration(create_record_key(0).configuration).unwrap();
    store.update_capacity();
    assert!(piece_count > 512 && !store.is_full());
    drop(store);
    let mut store = tiwa_storage::DiskStore::open(directory.path()).unwrap();
    assert_eq!(store.get_piece(&build_key(piece_count - 1)), Ok(None));
}

#[test]
fn store_above_a_lowered_cap_is_critical_and_takes_the_writes_of_a_handoff() {
    let (_directory, mut store) = create_sample_store(1);
    store.put_piece(&create_piece_key(1), &vec![0; 30_000_000]);
    store.sync().unwrap();
    store.set_max_bytes(MIN_DISK_CAP_BYTES).unwrap();
    store.update_capacity();
    assert!(!store.has_piece_space());
    store.put_record(&create_record_key(1), &vec![0; 500_000]);
    assert_eq!(store.sync(), Ok(()));
}

#[test]
fn store_above_a_lowered_cap_gets_no_further_space_at_a_restart() {
    let (directory, mut store) = create_sample_store(1);
    store.put_piece(&create_piece_key(1), &vec![0; 30_000_000]);
    store.sync().unwrap();
    let results = [2, 3].map(|index| {
        store.set_max_bytes(MIN_DISK_CAP_BYTES).unwrap();
        store.put_piece(&create_piece_key(index), &vec![0; 2_000_000]);
        store.sync().is_ok()
    });
    assert_eq!(results, [true, false]);
    drop(store);
    let mut store = DiskStore::open(directory.path()).unwrap();
    store.set_max_bytes(MIN_DISK_CAP_BYTES).unwrap();
    store.put_piece(&create_piece_key(3), &vec![0; 2_000_000]);
    assert!(store.sync().is_err());
    store.set_max_bytes(2 * MIN_DISK_CAP_BYTES).unwrap();
    store.put_piece(&create_piece_key(3), &vec![0; 2_000_000]);
    assert_eq!(store.sync(), Ok(()));
}
