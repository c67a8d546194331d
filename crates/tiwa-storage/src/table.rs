//! Key-value tables whose row ID holds the checksum of the row.
//!
//! Such an ID carries no insertion order. It also makes the key index a compact list of
//! `(key, checksum)` pairs, so a digest of the index covers the values without reading them.

use rusqlite::{Connection, OptionalExtension, Params, types::FromSql};
use tiwa_crypto::hash::{Digest, hash_value};
use tiwa_protocol::register::StoreError;

use crate::{error::convert_database_error, summary::TableDigest};

pub type RowId = i64;
/// Random for each row, so that a client cannot construct two rows with one ID.
pub type Salt = [u8; 8];

const ENCODED_RECORD_ID_BYTES: usize = 33;
/// The high bits of a row ID, which keep the rows of one handoff adjacent. It then writes them to a
/// few pages instead of one page each. The other bits are the checksum.
type Cluster = u16;

pub const RECORDS: Table = Table {
    name: "records",
    compute_cluster: |key| {
        let configuration = &key[..key.len().saturating_sub(ENCODED_RECORD_ID_BYTES)];
        hash_value("tiwa/1/store-cluster", configuration).to_u64() as Cluster
    },
};
pub const PIECES: Table = Table {
    name: "pieces",
    compute_cluster: |key| key.first_chunk().copied().map_or(0, Cluster::from_be_bytes),
};

/// The two B-trees that each hold all `(key, row ID)` pairs of a table.
#[derive(Clone, Copy)]
pub enum ScanSource {
    KeyIndex,
    Rows,
}

#[derive(Clone, Copy)]
pub struct Table {
    name: &'static str,
    compute_cluster: fn(&[u8]) -> Cluster,
}

impl Table {
    pub fn create_schema(self, connection: &Connection) -> rusqlite::Result<()> {
        let name = self.name;
        connection.execute_batch(&format!(
            "CREATE TABLE {name} (id INTEGER PRIMARY KEY, key BLOB, salt BLOB, value BLOB);
             CREATE UNIQUE INDEX {name}_by_key ON {name} (key);"
        ))
    }

    pub fn compute_row_id(self, key: &[u8], salt: &Salt, value: &[u8]) -> RowId {
        let hash_key = hash_value("tiwa/1/store-row", &(key, salt));
        let checksum = Digest(blake3::keyed_hash(&hash_key.0, value).into()).to_u64();
        let cluster = u64::from((self.compute_cluster)(key));
        (cluster << (u64::BITS - Cluster::BITS) | checksum >> Cluster::BITS).cast_signed()
    }

    /// Searches the key index. `None` is unverified: a damaged index also yields it.
    pub fn find_row(
        self,
        connection: &Connection,
        key: &[u8],
    ) -> Result<Option<RowId>, StoreError> {
        query_value(connection, &format!("SELECT id FROM {} WHERE key = ?", self.name), [key])
    }

    /// Returns the value that [`Self::insert_row`] stored for `key` when it returned `row_id`.
    pub fn read_value(
        self,
        connection: &Connection,
        key: &[u8],
        row_id: RowId,
    ) -> Result<Vec<u8>, StoreError> {
        let name = self.name;
        let row: Option<(Salt, Vec<u8>)> = connection
            .prepare_cached(&format!("SELECT salt, value FROM {name} WHERE id = ?"))
            .and_then(|mut statement| {
                statement.query_row([row_id], |row| row.try_into()).optional()
            })
            .map_err(convert_database_error)?;
        match row {
            Some((salt, value)) if self.compute_row_id(key, &salt, &value) == row_id => Ok(value),
            Some(_) => Err(StoreError::Damaged(format!("a row of {name} has a wrong checksum"))),
            None => Err(StoreError::Damaged(format!("a row of {name} is missing"))),
        }
    }

    /// Inserts a row for `key`, which must have none, and adds it to `digest`.
    pub fn insert_row(
        self,
        connection: &Connection,
        key: &[u8],
        salt: Salt,
        value: &[u8],
        digest: &mut TableDigest,
    ) -> Result<RowId, StoreError> {
        let row_id = self.compute_row_id(key, &salt, value);
        let sql = format!("INSERT INTO {} (id, key, salt, value) VALUES (?, ?, ?, ?)", self.name);
        execute_statement(connection, &sql, (row_id, key, salt, value))?;
        digest.add_row(key, row_id);
        Ok(row_id)
    }

    /// Deletes the row of `key`, and removes it from `digest`.
    pub fn delete_row(
        self,
        connection: &Connection,
        key: &[u8],
        row_id: RowId,
        digest: &mut TableDigest,
    ) -> Result<(), StoreError> {
        digest.remove_row(key, row_id);
        execute_statement(connection, &format!("DELETE FROM {} WHERE id = ?", self.name), [row_id])
    }

    /// Calls `visit_entry` for each `(key, row ID)` pair up to the first unreadable one, and fails
    /// unless the pairs match `expected_digest`.
    pub fn scan_entries(
        self,
        connection: &Connection,
        source: ScanSource,
        expected_digest: TableDigest,
        mut visit_entry: impl FnMut(&[u8], RowId),
    ) -> Result<(), StoreError> {
        let name = self.name;
        let sql = match source {
            ScanSource::KeyIndex => format!("SELECT key, id FROM {name} INDEXED BY {name}_by_key"),
            ScanSource::Rows => format!("SELECT key, id FROM {name} NOT INDEXED"),
        };
        let mut statement = connection.prepare_cached(&sql).map_err(convert_database_error)?;
        let mut digest = TableDigest::default();
        for entry in
            statement.query_map([], |row| row.try_into()).map_err(convert_database_error)?
        {
            let (key, row_id): (Vec<u8>, RowId) = entry.map_err(convert_database_error)?;
            digest.add_row(&key, row_id);
            visit_entry(&key, row_id);
        }
        if digest != expected_digest {
            return Err(StoreError::Damaged(format!(
                "the keys of {name} do not match their digest"
            )));
        }
        Ok(())
    }
}

/// Returns the first column of the first row that `sql` selects.
pub fn query_value<T: FromSql>(
    connection: &Connection,
    sql: &str,
    parameters: impl Params,
) -> Result<Option<T>, StoreError> {
    let mut statement = connection.prepare_cached(sql).map_err(convert_database_error)?;
    statement.query_row(parameters, |row| row.get(0)).optional().map_err(convert_database_error)
}

pub fn execute_statement(
    connection: &Connection,
    sql: &str,
    parameters: impl Params,
) -> Result<(), StoreError> {
    let mut statement = connection.prepare_cached(sql).map_err(convert_database_error)?;
    statement.execute(parameters).map(drop).map_err(convert_database_error)
}
