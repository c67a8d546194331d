//! Merges the syncs of many handoff steps into one.

use std::collections::BTreeSet;

use tiwa_protocol::{
    placement::ConfigurationId,
    register::{PieceKey, PieceStore, RecordKey, RecordStore, StoreError},
};
use tiwa_storage::DiskStore;

/// Erases several configurations with the syncs of one.
pub trait BulkErasure {
    fn erase_all(&mut self, configurations: &BTreeSet<ConfigurationId>) -> Result<(), StoreError>;
}

impl BulkErasure for DiskStore {
    fn erase_all(&mut self, configurations: &BTreeSet<ConfigurationId>) -> Result<(), StoreError> {
        self.erase_configurations(configurations)
    }
}

/// A store whose syncs and erasures can be deferred. The driver sends a message only while
/// [`Self::is_synced`], so none depends on an unsynced write.
pub struct BatchedStore<S> {
    pub store: S,
    is_deferring: bool,
    has_deferred_sync: bool,
    deferred_erasures: BTreeSet<ConfigurationId>,
    /// The failure of a sync whose caller was told that it had succeeded.
    lost_writes: Option<StoreError>,
}

impl<S: RecordStore + BulkErasure> BatchedStore<S> {
    pub fn new(store: S) -> Self {
        Self {
            store,
            is_deferring: false,
            has_deferred_sync: false,
            deferred_erasures: BTreeSet::new(),
            lost_writes: None,
        }
    }

    pub fn defer_syncs(&mut self, is_deferring: bool) {
        self.is_deferring = is_deferring;
    }

    /// Whether every write whose sync was deferred is durable.
    pub fn is_synced(&self) -> bool {
        !self.has_deferred_sync && self.lost_writes.is_none()
    }

    /// After an error the shard host's memory is ahead of the disk, so it must not continue.
    pub fn finish_batch(&mut self) -> Result<(), StoreError> {
        self.run_erasures();
        let result = self.sync_now();
        self.lost_writes.take().map_or(result, Err)
    }

    /// Their failure counts as a lost write, since the shard host has forgotten those configurations.
    fn run_erasures(&mut self) {
        let configurations = std::mem::take(&mut self.deferred_erasures);
        if !configurations.is_empty()
            && let Err(error) =
                self.sync_unless_lost().and_then(|()| self.store.erase_all(&configurations))
        {
            self.lost_writes = Some(error);
        }
    }

    /// Precedes each access to the rows of `configuration`.
    fn complete_erasure(&mut self, configuration: ConfigurationId) {
        if self.deferred_erasures.contains(&configuration) {
            self.run_erasures();
        }
    }

    /// Also fails after an earlier loss, since the caller may have acted on the lost writes.
    fn sync_unless_lost(&mut self) -> Result<(), StoreError> {
        self.sync_now()?;
        self.lost_writes.clone().map_or(Ok(()), Err)
    }

    fn sync_now(&mut self) -> Result<(), StoreError> {
        let result = self.store.sync();
        if std::mem::take(&mut self.has_deferred_sync)
            && let Err(error) = &result
        {
            self.lost_writes = Some(error.clone());
        }
        result
    }
}

impl<S: RecordStore + BulkErasure> PieceStore for BatchedStore<S> {
    fn get_piece(&mut self, key: &PieceKey) -> Result<Option<Vec<u8>>, StoreError> {
        self.store.get_piece(key)
    }

    fn contains_piece(&mut self, key: &PieceKey) -> bool {
        self.store.contains_piece(key)
    }

    fn put_piece(&mut self, key: &PieceKey, value: &[u8]) {
        self.has_deferred_sync |= self.is_deferring;
        self.store.put_piece(key, value);
    }

    fn delete_piece(&mut self, key: &PieceKey) {
        self.has_deferred_sync |= self.is_deferring;
        self.store.delete_piece(key);
    }

    fn has_piece_space(&self) -> bool {
        self.store.has_piece_space()
    }
}

impl<S: RecordStore + BulkErasure> RecordStore for BatchedStore<S> {
    fn get_record(&mut self, key: &RecordKey) -> Result<Option<Vec<u8>>, StoreError> {
        self.complete_erasure(key.configuration);
        self.store.get_record(key)
    }

    fn put_record(&mut self, key: &RecordKey, value: &[u8]) {
        self.complete_erasure(key.configuration);
        self.has_deferred_sync |= self.is_deferring;
        self.store.put_record(key, value);
    }

    fn list_records(&mut self) -> Result<Vec<RecordKey>, StoreError> {
        self.run_erasures();
        self.store.list_records()
    }

    fn list_configuration(
        &mut self,
        configuration: ConfigurationId,
    ) -> (Vec<RecordKey>, Result<(), StoreError>) {
        self.complete_erasure(configuration);
        self.store.list_configuration(configuration)
    }

    fn list_configurations(&mut self) -> BTreeSet<ConfigurationId> {
        self.run_erasures();
        self.store.list_configurations()
    }

    fn erase_configuration(&mut self, configuration: ConfigurationId) -> Result<(), StoreError> {
        if self.is_deferring && self.lost_writes.is_none() {
            self.deferred_erasures.insert(configuration);
            return Ok(());
        }
        self.sync_unless_lost()?;
        self.store.erase_configuration(configuration)
    }

    fn retain_records(
        &mut self,
        configuration: ConfigurationId,
        retained_keys: &BTreeSet<RecordKey>,
    ) -> Result<(), StoreError> {
        self.complete_erasure(configuration);
        self.sync_unless_lost()?;
        self.store.retain_records(configuration, retained_keys)
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        if self.is_deferring { Ok(()) } else { self.sync_unless_lost() }
    }

    fn is_full(&self) -> bool {
        self.store.is_full()
    }
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::keys::RecordId;
    use tiwa_protocol::{placement::ShardId, register::MemoryStore};

    use super::*;

    impl BulkErasure for MemoryStore {
        fn erase_all(
            &mut self,
            configurations: &BTreeSet<ConfigurationId>,
        ) -> Result<(), StoreError> {
            configurations.iter().try_for_each(|&it| self.erase_configuration(it))
        }
    }

    #[test]
    fn deferred_erasures_run_with_the_batch_or_before_their_rows_are_used_again() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = BatchedStore::new(DiskStore::open(directory.path()).unwrap());
        let keys = [0, 1, 2, 3].map(|number| RecordKey {
            configuration: ConfigurationId { shard: ShardId(0), number },
            record_id: RecordId::from_bytes([1; 32]),
        });
        store.defer_syncs(true);
        keys.iter().for_each(|key| store.put_record(key, b"old"));
        store.erase_configuration(keys[0].configuration).unwrap();
        store.put_record(&keys[0], b"new");
        keys[1..3].iter().for_each(|key| store.erase_configuration(key.configuration).unwrap());
        let synced = store.store.list_configurations();
        assert_eq!(keys.map(|key| synced.contains(&key.configuration)), [false, true, true, true]);
        store.finish_batch().unwrap();
        drop(store);
        let mut store = DiskStore::open(directory.path()).unwrap();
        let expected = [Some(b"new".to_vec()), None, None, Some(b"old".to_vec())];
        assert_eq!(keys.map(|key| store.get_record(&key).unwrap()), expected);
        assert_eq!(store.list_configurations().len(), 2);
    }

    #[test]
    fn batch_fails_only_if_a_deferred_sync_is_lost() {
        let configuration = ConfigurationId { shard: ShardId(0), number: 0 };
        let key = RecordKey { configuration, record_id: RecordId::from_bytes([1; 32]) };
        for is_deferring in [false, true] {
            let mut store = BatchedStore::new(MemoryStore::default());
            store.store.is_sync_failing = true;
            store.defer_syncs(is_deferring);
            store.put_record(&key, b"value");
            assert_eq!(store.sync().is_ok(), is_deferring);
            assert_eq!(store.is_synced(), !is_deferring);
            store.defer_syncs(false);
            assert!(store.sync().is_err());
            store.store.is_sync_failing = false;
            assert_eq!(store.sync().is_err(), is_deferring);
            assert_eq!(store.erase_configuration(configuration).is_err(), is_deferring);
            assert_eq!(store.finish_batch().is_err(), is_deferring);
        }
    }
}
