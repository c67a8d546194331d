//! The row ID of every record, in memory, where later disk damage cannot make a record absent.

use std::collections::BTreeMap;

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
        Self { row_ids, completeness }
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

    pub fn iter_configurations(&self) -> impl Iterator<Item = ConfigurationId> {
        self.row_ids.keys().map(|key| key.configuration)
    }

    pub fn remove_rows(&mut self, keys: &[RecordKey]) {
        for key in keys {
            self.row_ids.remove(key);
        }
    }

    pub fn insert_rows(&mut self, rows: Vec<(RecordKey, RowId)>) {
        self.row_ids.extend(rows);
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
