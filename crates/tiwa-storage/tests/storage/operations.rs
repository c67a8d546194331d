//! Behaviour of an undamaged store.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tiwa_protocol::register::{MemoryStore, PieceStore, RecordStore};
use tiwa_storage::DiskStore;

use crate::sample::*;

#[test]
fn random_operations_and_crashes_match_the_memory_store() {
    let mut rng = StdRng::seed_from_u64(2);
    let (mut directory, mut store) = create_sample_store(0);
    let mut model = MemoryStore::default();
    for _ in 0..3000 {
        let (index, operation) = (rng.random_range(0..40), rng.random_range(0..4));
        let value = vec![rng.random(); rng.random_range(0..16) * 1021];
        for target in [&mut store as &mut dyn RecordStore, &mut model] {
            match operation {
                0 => target.put_record(&create_record_key(index), &value),
                1 => target.put_piece(&create_piece_key(index), &value),
                2 => target.delete_piece(&create_piece_key(index)),
                _ => target.sync().unwrap(),
            }
        }
        if rng.random_ratio(1, 100) {
            if rng.random() {
                directory = copy_directory(directory.path());
            }
            drop(store);
            store = DiskStore::open(directory.path()).unwrap();
            model.discard_unsynced_writes();
        }
        for index in [index, rng.random_range(0..40)] {
            let (record_key, piece_key) = (create_record_key(index), create_piece_key(index));
            assert_eq!(store.get_record(&record_key), model.get_record(&record_key));
            assert_eq!(store.get_piece(&piece_key), model.get_piece(&piece_key));
        }
        let mut expected_keys = model.list_records().unwrap();
        expected_keys.sort();
        assert_eq!(store.list_records(), Ok(expected_keys));
    }
}

#[test]
fn second_open_fails_until_the_store_is_closed() {
    let (directory, store) = create_sample_store(3);
    assert!(get_open_error(directory.path()).contains("is locked by another process"));
    drop(store);
    assert_eq!(count_damaged_reads(&mut DiskStore::open(directory.path()).unwrap(), 3), 0);
}
