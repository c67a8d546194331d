//! The row ID of every record, in memory, where later disk damage cannot make a record absent.

use std::{collections::BTreeMap, iter, mem, ops::Bound};

use rusqlite::Connection;
use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{
    placement::ConfigurationId,
    register::{RecordKey, StoreError},
};

use crate::{
    summary::TableDigest,
    table::{RECORDS, RowId, ScanSource},
};

pub struct RecordIndex {
    row_ids: BTreeMap<RecordKey, RowId>,
    /// The rows that the commit in progress writes.
    committing_row_ids: BTreeMap<RecordKey, RowId>,
    /// An error if `row_ids` may lack a stored record.
    completeness: Result<(), StoreError>,
}

impl RecordIndex {
    /// Loads whichever copy of the keys matches `expected_digest`, or else what is left of both.
    pub fn load(connection: &Connection, expected_digest: TableDigest) -> Self {
        let from_index = Self::scan_source(connection, ScanSource::KeyIndex, expected_digest);
        if from_index.completeness.is_ok() {
            return from_index;
        }
        let mut from_rows = Self::scan_source(connection, ScanSource::Rows, expected_digest);
        if from_rows.completeness.is_err() {
            from_rows.row_ids.extend(from_index.row_ids);
        }
        from_rows
    }

    fn scan_source(
        connection: &Connection,
        source: ScanSource,
        expected_digest: TableDigest,
    ) -> Self {
        let mut row_ids = BTreeMap::new();
        let completeness =
            RECORDS.scan_entries(connection, source, expected_digest, |key, row_id| {
                // A key that does not decode also fails the digest.
                row_ids.extend(decode_record_key(key).map(|key| (key, row_id)));
            });
        Self { row_ids, committing_row_ids: BTreeMap::new(), completeness }
    }

    /// Returns `None` only if `key` is verified to be absent.
    pub fn find_row(&self, key: &RecordKey) -> Result<Option<RowId>, StoreError> {
        match self.row_ids.get(key) {
            Some(&row_id) => Ok(Some(row_id)),
            None => self.completeness.clone().map(|()| None),
        }
    }

    pub fn list_keys(&self) -> Result<impl Iterator<Item = &RecordKey>, StoreError> {
        self.completeness.clone().map(|()| self.row_ids.keys())
    }

    /// Also returns an error if the store may have other rows of `configuration`.
    pub fn list_configuration(
        &self,
        configuration: ConfigurationId,
    ) -> (Vec<RecordKey>, Result<(), StoreError>) {
        let rows = self.row_ids.range(RecordKey::get_range(configuration));
        (rows.map(|(&key, _)| key).collect(), self.completeness.clone())
    }

    /// Visits one row of each configuration.
    pub fn iter_configurations(&self) -> impl Iterator<Item = ConfigurationId> {
        let find_next = |&configuration: &ConfigurationId| {
            let last_key = *RecordKey::get_range(configuration).end();
            let mut later_rows = self.row_ids.range((Bound::Excluded(last_key), Bound::Unbounded));
            later_rows.next().map(|(key, _)| key.configuration)
        };
        iter::successors(self.row_ids.keys().next().map(|key| key.configuration), find_next)
    }

    /// Returns the row that replaces the one of `key` if the commit in progress succeeds.
    pub fn find_committing_row(&self, key: &RecordKey) -> Option<RowId> {
        self.committing_row_ids.get(key).copied()
    }

    pub fn start_commit(&mut self, written_rows: BTreeMap<RecordKey, RowId>) {
        self.committing_row_ids = written_rows;
    }

    pub fn abort_commit(&mut self) {
        self.committing_row_ids.clear();
    }

    pub fn finish_commit(&mut self, deleted_keys: &[RecordKey]) {
        for key in deleted_keys {
            self.row_ids.remove(key);
        }
        self.row_ids.extend(mem::take(&mut self.committing_row_ids));
    }
}

pub fn decode_record_key(encoded_key: &[u8]) -> Option<RecordKey> {
    let (configuration, record_id) = decode(encoded_key).ok()?;
    Some(RecordKey { configuration, record_id })
}

/// The configuration comes first, so its rows are one range of the key index.
pub fn encode_record_key(key: &RecordKey) -> Vec<u8> {
    encode(&(key.configuration, key.record_id))
}
