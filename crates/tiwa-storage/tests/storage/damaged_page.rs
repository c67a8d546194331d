//! Recovery from damage that only a write, or a large store's deferred check, finds.

use std::{fs::File, os::unix::fs::FileExt};

use tiwa_crypto::{encoding::encode, keys::RecordId};
use tiwa_protocol::{
    placement::{ConfigurationId, ShardId},
    register::{PieceKey, PieceStore, RecordKey, RecordStore, StoreError},
};
use tiwa_storage::DiskStore;

use crate::sample::{create_piece_key, create_record_key};

#[test]
fn restart_replaces_a_store_whose_write_hit_a_damaged_page() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("store");
    let write_record = || {
        let (mut store, _) = DiskStore::open_or_recover(&directory).unwrap();
        let configuration = ConfigurationId { shard: ShardId(0), number: 0 };
        store.put_record(
            &RecordKey { configuration, record_id: RecordId::from_bytes([7; 32]) },
            b"state",
        );
        store.sync()
    };
    write_record().unwrap();
    // The second page is the root of `records`. Its key index stays intact.
    let file = File::options().write(true).open(directory.join("store.sqlite")).unwrap();
    file.write_all_at(&[0; 4096], 4096).unwrap();
    assert!(matches!(write_record(), Err(StoreError::Damaged(_))));
    assert_eq!(write_record(), Ok(()));
}

#[test]
fn large_store_finds_a_damaged_piece_index_after_it_has_opened_and_loses_no_piece() {
    let directory = tempfile::tempdir().unwrap();
    let record_ids = (0..9000_u32).map(|index| blake3::hash(&index.to_le_bytes()).into());
    let record_ids = Vec::from_iter(record_ids.map(RecordId::from_bytes));
    let mut store = DiskStore::open(directory.path()).unwrap();
    for &record_id in &record_ids {
        store.put_record(&RecordKey { record_id, ..create_record_key(0) }, b"state");
        store.put_piece(&PieceKey { record_id, ..create_piece_key(0) }, &encode(&record_id));
    }
    store.sync().unwrap();
    drop(store);
    let run_check = || {
        let (mut store, damage) = DiskStore::open_or_recover(directory.path()).unwrap();
        let checkpointer = store.create_checkpointer();
        assert_eq!((damage, store.run_deferred_check()), (None, Ok(())));
        (0..10).try_for_each(|_| checkpointer.run_step().and(store.run_deferred_check()))
    };
    assert_eq!(run_check(), Ok(()));

    // The fifth page is the root of the key index of `pieces`.
    let file = File::options().write(true).open(directory.path().join("store.sqlite")).unwrap();
    file.write_all_at(&[0; 4096], 4 * 4096).unwrap();
    assert!(matches!(run_check(), Err(StoreError::Damaged(_))));
    let (mut store, damage) = DiskStore::open_or_recover(directory.path()).unwrap();
    assert!(damage.is_some());
    for record_id in record_ids {
        let piece = store.get_piece(&PieceKey { record_id, ..create_piece_key(0) });
        assert_eq!(piece, Ok(Some(encode(&record_id))));
    }
}
