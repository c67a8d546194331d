//! Flipped bytes, and truncated and deleted files.

use std::{fs, path::Path};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tiwa_protocol::register::{PieceStore, RecordStore};
use tiwa_storage::DiskStore;

use crate::sample::*;

/// Enough for two levels in every B-tree.
const RECORD_COUNT: u8 = 120;
const PAGE_BYTES: usize = 4096;

fn damage_file(path: &Path, seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut content = fs::read(path).unwrap();
    match seed {
        0 => return fs::remove_file(path).unwrap(),
        1 => content.clear(),
        _ if seed.is_multiple_of(10) => content.truncate(rng.random_range(0..content.len())),
        _ => {
            for _ in 0..1 << rng.random_range(0..5) {
                let mut offset = rng.random_range(0..content.len());
                if rng.random() {
                    // Page headers and cell pointers are at the start of a database page.
                    offset = offset - offset % PAGE_BYTES + offset % 32;
                }
                content[offset] ^= rng.random_range(1..=u8::MAX);
            }
        }
    }
    fs::write(path, content).unwrap();
}

/// Damages `file_name` in copies of `source`, both before and after opening them.
fn verify_damage_detection(source: &Path, file_name: &str, seed_count: u64) {
    let mut detection_count = 0;
    for (seed, is_open) in (0..seed_count).flat_map(|seed| [(seed, false), (seed, true)]) {
        println!("file_name {file_name}, seed {seed}, is_open {is_open}");
        let directory = copy_directory(source);
        let store = is_open.then(|| DiskStore::open(directory.path()).unwrap());
        damage_file(&directory.path().join(file_name), seed);
        if let Some(mut store) = store {
            count_damaged_reads(&mut store, RECORD_COUNT);
        }
        // The second pass shows that a write to a damaged store does not conceal the damage.
        for _ in 0..2 {
            match DiskStore::open_with_rng(directory.path(), StdRng::seed_from_u64(!seed)) {
                Ok(mut store) => {
                    detection_count += count_damaged_reads(&mut store, RECORD_COUNT);
                    let index = seed as u8 % RECORD_COUNT;
                    store.put_record(&create_record_key(index), &create_record_value(index));
                    store.put_piece(&create_piece_key(index), &create_piece_value(index));
                    detection_count += usize::from(store.sync().is_err());
                }
                Err(error) => detection_count += usize::from(is_damaged(Err(error), ())),
            }
        }
    }
    assert!(detection_count > 0, "no damage to {file_name} had an effect");
}

#[test]
fn damaged_database_never_yields_a_wrong_result() {
    let (directory, store) = create_sample_store(RECORD_COUNT);
    drop(store);
    verify_damage_detection(directory.path(), "store.sqlite", 200);
}

#[test]
fn damaged_files_of_a_killed_process_never_yield_a_wrong_result() {
    let (directory, _store) = create_sample_store(RECORD_COUNT);
    for file_name in ["store.sqlite", "store.sqlite-wal", "configuration-keys"] {
        verify_damage_detection(directory.path(), file_name, 40);
    }
}

/// Opens a copy of `source` with one byte flipped.
fn count_damaged_reads_after_flip(source: &Path, file_name: &str, offset: usize) -> usize {
    let directory = copy_directory(source);
    let mut content = fs::read(source.join(file_name)).unwrap();
    content[offset] ^= 0x80;
    fs::write(directory.path().join(file_name), content).unwrap();
    count_damaged_reads(&mut DiskStore::open(directory.path()).unwrap(), RECORD_COUNT)
}

#[test]
fn one_flipped_byte_outside_the_database_loses_nothing() {
    let (directory, store) = create_sample_store(RECORD_COUNT);
    drop(store);
    for (file_name, length) in [("configuration-keys", 128), ("last-commit", 32)] {
        for offset in (0..length).step_by(3) {
            assert_eq!(count_damaged_reads_after_flip(directory.path(), file_name, offset), 0);
        }
    }
}

#[test]
fn one_flipped_byte_in_a_key_or_value_leaves_the_other_rows_readable() {
    let (directory, store) = create_sample_store(RECORD_COUNT);
    drop(store);
    let content = fs::read(directory.path().join("store.sqlite")).unwrap();
    // A damaged piece key fails the read of that piece, and of the absent piece.
    for (pattern, expected_count) in [(create_piece_value(50), 1), (vec![50; 32], 2)] {
        let damaged_counts = (0..content.len())
            .filter(|&offset| content[offset..].starts_with(&pattern))
            .map(|offset| {
                count_damaged_reads_after_flip(directory.path(), "store.sqlite", offset + 16)
            });
        assert_eq!(damaged_counts.max(), Some(expected_count));
    }
}

#[test]
fn lost_commit_is_refused_until_the_operator_accepts_it() {
    let (source, mut store) = create_sample_store(3);
    store.put_record(&create_record_key(0), b"lost");
    store.sync().unwrap();
    let directory = copy_directory(source.path());
    let wal =
        fs::File::options().write(true).open(directory.path().join("store.sqlite-wal")).unwrap();
    wal.set_len(wal.metadata().unwrap().len() - 1).unwrap();
    assert!(get_open_error(directory.path()).contains("has 2 of 3 commits"));
    fs::remove_file(directory.path().join("last-commit")).unwrap();
    assert_eq!(count_damaged_reads(&mut DiskStore::open(directory.path()).unwrap(), 3), 0);
}

#[test]
fn sync_fails_after_an_open_file_is_deleted() {
    for file_name in ["store.sqlite", "store.sqlite-wal", "configuration-keys"] {
        let (directory, mut store) = create_sample_store(3);
        fs::remove_file(directory.path().join(file_name)).unwrap();
        store.put_record(&create_record_key(0), b"not durable");
        assert!(is_damaged(store.sync(), ()));
        assert_eq!(count_damaged_reads(&mut store, 3), 0);
    }
}
