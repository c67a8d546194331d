//! The durable records of a peer's directory node.

use std::{fs, path::Path};

use rusqlite::{Connection, params};
use tiwa_protocol::register::StoreError;

use crate::{
    capacity::{measure_used_bytes, reclaim_space, refill_reserve},
    damaged_file::confirm_damage,
    database::{CONNECTION_SETTINGS, SOLE_CONNECTION_SETTINGS},
    directory::LockedDirectory,
    error::{convert_database_error, convert_io_error},
};

const FILE_NAME: &str = "log.sqlite";
const WAL_FILE_NAME: &str = "log.sqlite-wal";
/// Disk space that is kept for epochs and votes.
const BASE_RESERVE_BYTES: u64 = 2 << 20;
const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS records (id INTEGER PRIMARY KEY, value BLOB)";

/// A list of opaque records. Each carries its own format version and checksum.
pub struct DirectoryLog {
    connection: Connection,
    directory: LockedDirectory,
}

impl DirectoryLog {
    /// Opens or creates the log in `path`, and returns its records. A damaged log is emptied: the
    /// node then catches up from other peers, as it does after any rollback.
    pub fn open(path: &Path) -> Result<(Self, Vec<Vec<u8>>), StoreError> {
        let directory = LockedDirectory::open(path)?;
        let open_log = || open_database(&directory);
        let (connection, records) = match confirm_damage(path, [FILE_NAME, WAL_FILE_NAME], open_log)
        {
            Err(StoreError::Damaged(_)) => (recreate_database(&directory)?, Vec::new()),
            result => result?,
        };
        Ok((Self { connection, directory }, records))
    }

    /// Durably stores each `(index, bytes)` in turn, deleting the records with a higher index.
    pub fn write_records(&mut self, records: &[(u32, Vec<u8>)]) -> Result<(), StoreError> {
        let write_all = |connection: &mut Connection| {
            let transaction = connection.transaction()?;
            for (index, bytes) in records {
                transaction.execute("DELETE FROM records WHERE id >= ?", [index])?;
                transaction.execute("INSERT INTO records VALUES (?, ?)", params![index, bytes])?;
            }
            transaction.commit()
        };
        refill_reserve(&self.directory, BASE_RESERVE_BYTES, measure_used_bytes(&self.connection));
        let mut failure_count = 0;
        loop {
            let result = write_all(&mut self.connection).map_err(convert_database_error);
            failure_count += 1;
            let restart_wal =
                || drop(self.connection.execute_batch("PRAGMA wal_checkpoint(RESTART)"));
            if !matches!(result, Err(StoreError::Unavailable(_)))
                || !reclaim_space(&self.directory, failure_count, restart_wal)
            {
                return result;
            }
        }
    }

    /// Replaces a damaged log with one that holds `records`.
    pub fn rebuild(self, records: &[(u32, Vec<u8>)]) -> Result<Self, StoreError> {
        let Self { connection, directory } = self;
        drop(connection);
        let mut log = Self { connection: recreate_database(&directory)?, directory };
        log.write_records(records)?;
        Ok(log)
    }
}

fn open_database(directory: &LockedDirectory) -> Result<(Connection, Vec<Vec<u8>>), StoreError> {
    directory.open_file(FILE_NAME)?;
    let read_all = || {
        let connection = Connection::open(directory.path().join(FILE_NAME))?;
        connection.execute_batch(&[SOLE_CONNECTION_SETTINGS, CONNECTION_SETTINGS].concat())?;
        connection.execute(SCHEMA, [])?;
        let records = connection
            .prepare("SELECT value FROM records ORDER BY id")?
            .query_map([], |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        Ok((connection, records))
    };
    read_all().map_err(convert_database_error)
}

/// SQLite discards the WAL of an empty database.
fn recreate_database(directory: &LockedDirectory) -> Result<Connection, StoreError> {
    let path = directory.path().join(FILE_NAME);
    fs::write(&path, []).map_err(|error| convert_io_error("truncate", &path, error))?;
    Ok(open_database(directory)?.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_replaces_its_successors_and_damage_empties_the_log() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, _) = DirectoryLog::open(directory.path()).unwrap();
        log.write_records(&[(0, vec![0]), (1, vec![1]), (2, vec![2]), (1, vec![3])]).unwrap();
        drop(log);
        let (log, records) = DirectoryLog::open(directory.path()).unwrap();
        assert_eq!(records, [[0], [3]]);
        drop(log.rebuild(&[(0, vec![4])]).unwrap());
        assert_eq!(DirectoryLog::open(directory.path()).unwrap().1, [[4]]);
        fs::write(directory.path().join(FILE_NAME), [7; 4096]).unwrap();
        assert!(DirectoryLog::open(directory.path()).unwrap().1.is_empty());
    }
}
