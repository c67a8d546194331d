//! The interface through which a member reaches its durable state.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use tiwa_crypto::{hash::Digest, keys::RecordId, vss::MemberIndex};

use super::Version;
use crate::placement::ConfigurationId;

/// Names a record's state in one configuration. The value contains shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RecordKey {
    /// The configuration that the shares belong to.
    pub configuration: ConfigurationId,
    /// The record.
    pub record_id: RecordId,
}

/// Starts the IDs of a configuration's own rows. Finding an owner key for one takes 2^128 hashes.
const METADATA_PREFIX: [u8; 16] = [0; 16];

impl RecordKey {
    /// Returns the range of all keys of `configuration`.
    pub fn get_range(configuration: ConfigurationId) -> RangeInclusive<Self> {
        let get_bound = |byte| Self { configuration, record_id: RecordId::from_bytes([byte; 32]) };
        get_bound(0)..=get_bound(u8::MAX)
    }

    pub(crate) fn for_metadata(configuration: ConfigurationId, Digest(mut name): Digest) -> Self {
        name[..METADATA_PREFIX.len()].copy_from_slice(&METADATA_PREFIX);
        Self { configuration, record_id: RecordId::from_bytes(name) }
    }

    pub(crate) fn is_metadata(&self) -> bool {
        self.record_id.expose_bytes().starts_with(&METADATA_PREFIX)
    }
}

/// Names one piece. Pieces are ciphertext, and do not depend on the configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PieceKey {
    /// The record.
    pub record_id: RecordId,
    /// The version.
    pub version: Version,
    /// The index that the piece was coded for. A peer can hold several across configurations.
    pub member_index: MemberIndex,
    /// The stripe.
    pub stripe_index: u8,
}

/// A store cannot give a trustworthy answer. The text never contains a key or a value.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// Stored bytes were modified or lost.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// The disk refused a read, write or sync.
    #[error("the store is unavailable: {0}")]
    Unavailable(String),
}

/// The reads that answering a client's read needs. Every [`RecordStore`] has them.
pub trait RowReader {
    /// Reads a record's state. `Ok(None)` means that it is absent, never that it is unreadable.
    fn read_record(&mut self, key: &RecordKey) -> Result<Option<Vec<u8>>, StoreError>;

    /// Reads a piece.
    fn read_piece(&mut self, key: &PieceKey) -> Result<Option<Vec<u8>>, StoreError>;
}

impl<S: RecordStore + ?Sized> RowReader for S {
    fn read_record(&mut self, key: &RecordKey) -> Result<Option<Vec<u8>>, StoreError> {
        self.get_record(key)
    }

    fn read_piece(&mut self, key: &PieceKey) -> Result<Option<Vec<u8>>, StoreError> {
        self.get_piece(key)
    }
}

/// The pieces of a [`RecordStore`], which share its transactions.
pub trait PieceStore {
    /// Reads a piece.
    fn get_piece(&mut self, key: &PieceKey) -> Result<Option<Vec<u8>>, StoreError>;

    /// Whether a piece is listed, without reading it. An unreadable list yields false.
    fn contains_piece(&mut self, key: &PieceKey) -> bool;

    /// Writes a piece. A failure is reported by the next [`RecordStore::sync`].
    fn put_piece(&mut self, key: &PieceKey, value: &[u8]);

    /// Deletes a piece if it exists. A failure is reported by the next [`RecordStore::sync`].
    fn delete_piece(&mut self, key: &PieceKey);

    /// False once a full store keeps its last space for check-ins, votes, seals and deletions.
    fn has_piece_space(&self) -> bool;
}

/// A transactional store.
///
/// Reads see earlier writes. `Ok(None)` means that the key is absent, never that it is unreadable.
/// The writes between two calls of [`Self::sync`] become durable together or not at all,
/// except that a crash may keep some of hundreds of deleted pieces.
pub trait RecordStore: PieceStore {
    /// Reads a record's state.
    fn get_record(&mut self, key: &RecordKey) -> Result<Option<Vec<u8>>, StoreError>;

    /// Writes a record's state. A failure is reported by the next [`Self::sync`].
    fn put_record(&mut self, key: &RecordKey, value: &[u8]);

    /// Lists the keys of all record states.
    fn list_records(&mut self) -> Result<Vec<RecordKey>, StoreError>;

    /// Lists the known keys of `configuration`, with an error if the list may be incomplete.
    fn list_configuration(
        &mut self,
        configuration: ConfigurationId,
    ) -> (Vec<RecordKey>, Result<(), StoreError>);

    /// Lists the configurations that have synced record states or an encryption key.
    fn list_configurations(&mut self) -> BTreeSet<ConfigurationId>;

    /// Syncs, and makes every record state of `configuration` unrecoverable.
    fn erase_configuration(&mut self, configuration: ConfigurationId) -> Result<(), StoreError>;

    /// As [`Self::erase_configuration`], but keeps the states at `retained_keys`, also in a crash.
    fn retain_records(
        &mut self,
        configuration: ConfigurationId,
        retained_keys: &BTreeSet<RecordKey>,
    ) -> Result<(), StoreError>;

    /// Makes all writes durable, or discards those since the last call and returns an error.
    fn sync(&mut self) -> Result<(), StoreError>;

    /// Whether the remaining space is reserved for the seats and records that the store has.
    fn is_full(&self) -> bool;
}

/// A store in memory, for tests and the simulator.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    records: MemoryTable<RecordKey>,
    pieces: MemoryTable<PieceKey>,
    /// While set, [`RecordStore::sync`] fails, as it does when a crash interrupts it.
    pub is_sync_failing: bool,
    /// Whether that failure is [`StoreError::Damaged`].
    pub is_damaged: bool,
    /// The result of [`RecordStore::is_full`].
    pub is_full: bool,
    /// The negation of [`PieceStore::has_piece_space`].
    pub lacks_piece_space: bool,
    /// The keys of the existing pieces that [`PieceStore::delete_piece`] was called for.
    pub deleted_pieces: Vec<PieceKey>,
    /// The number of calls of [`RecordStore::get_record`].
    pub record_read_count: usize,
}

#[derive(Clone, Debug)]
struct MemoryTable<K> {
    synced: BTreeMap<K, Vec<u8>>,
    unsynced: BTreeMap<K, Option<Vec<u8>>>,
}

impl<K> Default for MemoryTable<K> {
    fn default() -> Self {
        Self { synced: BTreeMap::new(), unsynced: BTreeMap::new() }
    }
}

impl<K: Ord> MemoryTable<K> {
    fn get_value(&self, key: &K) -> Option<Vec<u8>> {
        self.unsynced.get(key).cloned().unwrap_or_else(|| self.synced.get(key).cloned())
    }

    fn apply_writes(&mut self) {
        for (key, value) in std::mem::take(&mut self.unsynced) {
            match value {
                Some(value) => self.synced.insert(key, value),
                None => self.synced.remove(&key),
            };
        }
    }
}

impl MemoryStore {
    /// Loses every write since the last sync, as a power cut does.
    pub fn discard_unsynced_writes(&mut self) {
        self.records.unsynced.clear();
        self.pieces.unsynced.clear();
    }

    /// Number of synced pieces.
    pub fn piece_count(&self) -> usize {
        self.pieces.synced.len()
    }
}

impl PieceStore for MemoryStore {
    fn get_piece(&mut self, key: &PieceKey) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.pieces.get_value(key))
    }

    fn contains_piece(&mut self, key: &PieceKey) -> bool {
        let MemoryTable { synced, unsynced } = &self.pieces;
        unsynced.get(key).map_or_else(|| synced.contains_key(key), Option::is_some)
    }

    fn put_piece(&mut self, key: &PieceKey, value: &[u8]) {
        self.pieces.unsynced.insert(*key, Some(value.to_vec()));
    }

    fn delete_piece(&mut self, key: &PieceKey) {
        if self.contains_piece(key) {
            self.deleted_pieces.push(*key);
        }
        self.pieces.unsynced.insert(*key, None);
    }

    fn has_piece_space(&self) -> bool {
        !self.lacks_piece_space
    }
}

impl RecordStore for MemoryStore {
    fn get_record(&mut self, key: &RecordKey) -> Result<Option<Vec<u8>>, StoreError> {
        self.record_read_count += 1;
        Ok(self.records.get_value(key))
    }

    fn put_record(&mut self, key: &RecordKey, value: &[u8]) {
        self.records.unsynced.insert(*key, Some(value.to_vec()));
    }

    fn list_records(&mut self) -> Result<Vec<RecordKey>, StoreError> {
        let MemoryTable { synced, unsynced } = &self.records;
        let new_keys = unsynced.keys().filter(|key| !synced.contains_key(key));
        Ok(synced.keys().chain(new_keys).copied().collect())
    }

    fn list_configuration(
        &mut self,
        configuration: ConfigurationId,
    ) -> (Vec<RecordKey>, Result<(), StoreError>) {
        let range = RecordKey::get_range(configuration);
        let mut keys: BTreeSet<_> =
            self.records.synced.range(range.clone()).map(|(&key, _)| key).collect();
        keys.extend(self.records.unsynced.range(range).map(|(&key, _)| key));
        (keys.into_iter().collect(), Ok(()))
    }

    fn list_configurations(&mut self) -> BTreeSet<ConfigurationId> {
        self.records.synced.keys().map(|key| key.configuration).collect()
    }

    fn erase_configuration(&mut self, configuration: ConfigurationId) -> Result<(), StoreError> {
        self.retain_records(configuration, &BTreeSet::new())
    }

    fn retain_records(
        &mut self,
        configuration: ConfigurationId,
        retained_keys: &BTreeSet<RecordKey>,
    ) -> Result<(), StoreError> {
        self.sync()?;
        let records = &mut self.records.synced;
        records.retain(|key, _| key.configuration != configuration || retained_keys.contains(key));
        Ok(())
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        if self.is_sync_failing {
            self.discard_unsynced_writes();
            let build_error =
                if self.is_damaged { StoreError::Damaged } else { StoreError::Unavailable };
            return Err(build_error("injected sync failure".to_owned()));
        }
        self.records.apply_writes();
        self.pieces.apply_writes();
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.is_full
    }
}
