//! Reads of durable rows, on the store's own connection or on another thread's.

use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};

use rusqlite::Connection;
use tiwa_protocol::register::{PieceKey, RecordKey, RowReader, StoreError};

use crate::{
    disk_store::encode_piece_key,
    key_file::KeyRing,
    record_index::{RecordIndex, encode_record_key},
    revocable::Revocable,
    table::{PIECES, RECORDS},
};

/// What a connection needs to verify and decrypt a record. Nobody holds its locks during I/O.
#[derive(Clone)]
pub struct CommittedRecords {
    index: Arc<RwLock<RecordIndex>>,
    pub keys: KeyRing,
}

/// Reads a [`crate::DiskStore`]'s durable rows, and never waits for its syncs or checkpoints.
///
/// SQLite shows a transaction to other connections only after its sync has succeeded. An error
/// needs confirmation by the store, because a concurrent commit or erasure can cause one. So can
/// an absent piece.
pub struct DiskReader {
    pub(crate) connection: Revocable<Connection>,
    pub(crate) records: CommittedRecords,
}

impl CommittedRecords {
    pub fn new(index: RecordIndex, keys: KeyRing) -> Self {
        Self { index: Arc::new(RwLock::new(index)), keys }
    }

    pub fn read_index(&self) -> RwLockReadGuard<'_, RecordIndex> {
        self.index.read().expect("no holder of the lock panics")
    }

    pub fn write_index(&self) -> RwLockWriteGuard<'_, RecordIndex> {
        self.index.write().expect("no holder of the lock panics")
    }

    pub fn read_record(
        &self,
        connection: &Connection,
        key: &RecordKey,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let (row_id, next_row_id) = {
            let index = self.read_index();
            (index.find_row(key)?, index.find_committing_row(key))
        };
        let Some(row_id) = row_id else { return Ok(None) };
        let encoded_key = encode_record_key(key);
        let read_row = |row_id| RECORDS.read_value(connection, &encoded_key, row_id);
        // The next row exists only once its commit is durable, which also deletes the first.
        let ciphertext = read_row(row_id).or_else(|error| next_row_id.map_or(Err(error), read_row));
        self.keys.decrypt_record(key, &ciphertext?).map(Some)
    }
}

/// `None` is unverified: a damaged key index also yields it.
pub fn read_piece(connection: &Connection, key: &PieceKey) -> Result<Option<Vec<u8>>, StoreError> {
    let encoded_key = encode_piece_key(key);
    let row_id = PIECES.find_row(connection, &encoded_key)?;
    row_id.map(|row_id| PIECES.read_value(connection, &encoded_key, row_id)).transpose()
}

impl RowReader for DiskReader {
    fn read_record(&mut self, key: &RecordKey) -> Result<Option<Vec<u8>>, StoreError> {
        self.connection.use_value(|connection| self.records.read_record(connection, key))
    }

    fn read_piece(&mut self, key: &PieceKey) -> Result<Option<Vec<u8>>, StoreError> {
        self.connection.use_value(|connection| read_piece(connection, key))
    }
}
