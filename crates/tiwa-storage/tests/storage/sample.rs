//! Deterministic store content, and the checker that reads it back.

use std::{fs, path::Path};

use rand::{SeedableRng, rngs::StdRng};
use tempfile::TempDir;
use tiwa_crypto::keys::RecordId;
use tiwa_protocol::{
    placement::{ConfigurationId, ShardId},
    register::{PieceKey, PieceStore, RecordKey, RecordStore, StoreError, Version},
};
use tiwa_storage::DiskStore;

pub fn create_record_key(index: u8) -> RecordKey {
    RecordKey {
        configuration: ConfigurationId { shard: ShardId(u32::from(index % 3) * 200), number: 1 },
        record_id: RecordId::from_bytes([index; 32]),
    }
}

pub fn create_piece_key(index: u8) -> PieceKey {
    let version = Version { counter: 2, random: u64::MAX };
    PieceKey {
        record_id: create_record_key(index).record_id,
        version,
        member_index: tiwa_crypto::vss::MemberIndex::ALL[0],
        stripe_index: index % 4,
    }
}

pub fn create_record_value(index: u8) -> Vec<u8> {
    format!("share {index:03};").repeat(50).into_bytes()
}

pub fn create_piece_value(index: u8) -> Vec<u8> {
    format!("piece {index:03};")
        .repeat(if index.is_multiple_of(30) { 900 } else { 20 })
        .into_bytes()
}

/// Stores `record_count` records with one piece each. Every value overwrites a stale one.
pub fn create_sample_store(record_count: u8) -> (TempDir, DiskStore) {
    let directory = tempfile::tempdir().unwrap();
    let mut store = DiskStore::open_with_rng(directory.path(), StdRng::seed_from_u64(1)).unwrap();
    for index in 0..record_count {
        store.put_record(&create_record_key(index), b"stale");
        store.put_piece(&create_piece_key(index), b"stale");
    }
    store.sync().unwrap();
    for index in 0..record_count {
        store.put_record(&create_record_key(index), &create_record_value(index));
        store.put_piece(&create_piece_key(index), &create_piece_value(index));
    }
    store.sync().unwrap();
    (directory, store)
}

/// Reads a whole sample store, and panics on any result that is neither right nor `Damaged`.
pub fn count_damaged_reads(store: &mut DiskStore, record_count: u8) -> usize {
    let mut keys: Vec<_> = (0..record_count).map(create_record_key).collect();
    keys.sort();
    let mut outcomes = vec![is_damaged(store.list_records(), keys)];
    for index in 0..=record_count {
        let record = (index < record_count).then(|| create_record_value(index));
        outcomes.push(is_damaged(store.get_record(&create_record_key(index)), record));
        let piece = (index < record_count).then(|| create_piece_value(index));
        outcomes.push(is_damaged(store.get_piece(&create_piece_key(index)), piece));
    }
    outcomes.into_iter().filter(|&outcome| outcome).count()
}

pub fn is_damaged<T: PartialEq>(result: Result<T, StoreError>, expected: T) -> bool {
    match result {
        Ok(actual) => {
            assert!(actual == expected, "the store returned a wrong result");
            false
        }
        Err(StoreError::Damaged(_)) => true,
        Err(error) => panic!("expected Damaged, got {error:?}"),
    }
}

/// The copy of an open store is what a killed process leaves behind.
pub fn copy_directory(source: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    copy
}

pub fn contains_bytes(directory: &Path, pattern: &[u8]) -> bool {
    fs::read_dir(directory).unwrap().any(|entry| {
        let content = fs::read(entry.unwrap().path()).unwrap();
        content.windows(pattern.len()).any(|window| window == pattern)
    })
}

pub fn get_open_error(directory: &Path) -> String {
    DiskStore::open(directory).err().expect("open must fail").to_string()
}
