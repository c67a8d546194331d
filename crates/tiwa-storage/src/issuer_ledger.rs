//! The durable counters of an issuer of storage tokens.

use std::path::Path;

use rusqlite::Connection;
use tiwa_crypto::hash::Digest;
use tiwa_protocol::{register::StoreError, token::IssuerLedger};

use crate::{
    database::CONNECTION_SETTINGS, directory::LockedDirectory, error::convert_database_error,
    table::query_value,
};

const FILE_NAME: &str = "ledger-v1.sqlite";
/// A row ID would record the order of the requests.
const SCHEMA: &str =
    "CREATE TABLE IF NOT EXISTS counters (key BLOB PRIMARY KEY, value INTEGER) WITHOUT ROWID";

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
        (connection.execute_batch(&[CONNECTION_SETTINGS, SCHEMA].concat()))
            .map_err(convert_database_error)?;
        Ok(Self { connection, _directory: directory })
    }
}

impl IssuerLedger for DiskLedger {
    fn get_counter(&mut self, key: &Digest) -> Result<u32, StoreError> {
        let sql = "SELECT value FROM counters WHERE key = ?";
        Ok(query_value(&self.connection, sql, [key.0])?.unwrap_or(0))
    }

    fn set_counters(&mut self, counters: &[(Digest, u32)]) -> Result<(), StoreError> {
        let write_all = |connection: &mut Connection| {
            let transaction = connection.transaction()?;
            for (key, value) in counters {
                transaction.execute("REPLACE INTO counters VALUES (?, ?)", (key.0, value))?;
            }
            transaction.commit()
        };
        write_all(&mut self.connection).map_err(convert_database_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_survive_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let keys = [1, 2, 3].map(|byte| Digest([byte; 32]));
        let mut ledger = DiskLedger::open(directory.path()).unwrap();
        ledger.set_counters(&[(keys[0], 1), (keys[1], 2)]).unwrap();
        ledger.set_counters(&[(keys[0], u32::MAX)]).unwrap();
        drop(ledger);
        let mut ledger = DiskLedger::open(directory.path()).unwrap();
        assert_eq!(keys.map(|key| ledger.get_counter(&key).unwrap()), [u32::MAX, 2, 0]);
    }
}
