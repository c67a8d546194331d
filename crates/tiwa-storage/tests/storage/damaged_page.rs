//! Recovery from damage that only a write finds.

use std::{fs::File, os::unix::fs::FileExt};

use tiwa_crypto::keys::RecordId;
use tiwa_protocol::{
    placement::{ConfigurationId, ShardId},
    register::{RecordKey, RecordStore, StoreError},
};
use tiwa_storage::DiskStore;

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
