//! The durable counters of an issuer of storage tokens.

use std::{collections::BTreeMap, path::Path};

use rusqlite::Connection;
use tiwa_crypto::hash::Digest;
use tiwa_protocol::{
    register::StoreError,
    token::{CounterKey, IssuerLedger},
};

use crate::{
    database::{CONNECTION_SETTINGS, SOLE_CONNECTION_SETTINGS},
    directory::LockedDirectory,
    error::convert_database_error,
    table::query_value,
};

const FILE_NAME: &str = "ledger-v1.sqlite";
/// A row ID would record the order of the requests. Only earlier builds wrote to `counters`, whose
/// rows name no issuer and so are never deleted.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS counters (key BLOB PRIMARY KEY, value INTEGER) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS issuer_counters (
        issuer INTEGER, key BLOB, value INTEGER, PRIMARY KEY (issuer, key)
    ) WITHOUT ROWID";

/// What each invitation and voucher has paid for.
pub struct DiskLedger {
    connection: Connection,
    _directory: LockedDirectory,
}

impl DiskLedger {
    /// Opens or creates the ledger in the directory `path`.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        let directory = LockedDirectory::open(path)?;
        directory.open_file(FILE_NAME)?;
        let connection =
            Connection::open(directory.path().join(FILE_NAME)).map_err(convert_database_error)?;
        (connection
            .execute_batch(&[SOLE_CONNECTION_SETTINGS, CONNECTION_SETTINGS, SCHEMA].concat()))
        .map_err(convert_database_error)?;
        Ok(Self { connection, _directory: directory })
    }
}

/// Shortens `scope`, which every row holds.
fn compute_scope_column(scope: Digest) -> i64 {
    scope.to_u64().cast_signed()
}

impl IssuerLedger for DiskLedger {
    fn get_counter(&mut self, key: &CounterKey) -> Result<u32, StoreError> {
        let sql = "SELECT coalesce(
            (SELECT value FROM issuer_counters WHERE issuer = ?1 AND key = ?2),
            (SELECT value FROM counters WHERE key = ?2),
            0)";
        let parameters = (compute_scope_column(key.scope), key.hash.0);
        Ok(query_value(&self.connection, sql, parameters)?.unwrap_or(0))
    }

    fn set_counters(&mut self, counters: &BTreeMap<CounterKey, u32>) -> Result<(), StoreError> {
        let write_all = |connection: &mut Connection| {
            let transaction = connection.transaction()?;
            for (key, value) in counters {
                (transaction.prepare_cached("REPLACE INTO issuer_counters VALUES (?, ?, ?)")?)
                    .execute((compute_scope_column(key.scope), key.hash.0, value))?;
            }
            transaction.commit()
        };
        write_all(&mut self.connection).map_err(convert_database_error)
    }

    fn delete_counters(&mut self, scope: Digest, max_count: usize) -> Result<usize, StoreError> {
        let sql = "DELETE FROM issuer_counters WHERE issuer = ?1
            AND key IN (SELECT key FROM issuer_counters WHERE issuer = ?1 LIMIT ?2)";
        (self.connection.execute(sql, (compute_scope_column(scope), max_count as i64)))
            .map_err(convert_database_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_key(issuer_byte: u8, hash_byte: u8) -> CounterKey {
        CounterKey { scope: Digest([issuer_byte; 32]), hash: Digest([hash_byte; 32]) }
    }

    #[test]
    fn counters_survive_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let keys = [1, 2, 3].map(|byte| build_key(0, byte));
        let mut ledger = DiskLedger::open(directory.path()).unwrap();
        ledger.set_counters(&[(keys[0], 1), (keys[1], 2)].into()).unwrap();
        ledger.set_counters(&[(keys[0], u32::MAX)].into()).unwrap();
        drop(ledger);
        let mut ledger = DiskLedger::open(directory.path()).unwrap();
        assert_eq!(keys.map(|key| ledger.get_counter(&key).unwrap()), [u32::MAX, 2, 0]);
    }

    #[test]
    fn deletion_keeps_the_counters_of_other_issuers_and_of_earlier_builds() {
        let directory = tempfile::tempdir().unwrap();
        let keys = [build_key(1, 1), build_key(1, 2), build_key(2, 1), build_key(1, 3)];
        let mut ledger = DiskLedger::open(directory.path()).unwrap();
        ledger.connection.execute("INSERT INTO counters VALUES (?, 7)", [keys[3].hash.0]).unwrap();
        ledger.set_counters(&keys[..3].iter().map(|&key| (key, 1)).collect()).unwrap();
        let counts = [(); 3].map(|()| ledger.delete_counters(keys[0].scope, 1).unwrap());
        assert_eq!(counts, [1, 1, 0]);
        assert_eq!(keys.map(|key| ledger.get_counter(&key).unwrap()), [0, 0, 1, 7]);
    }
}
