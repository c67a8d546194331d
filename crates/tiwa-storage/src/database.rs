//! Opens the SQLite database: its settings, schema, format version and summary row.

use std::{fs, fs::File, os::unix::fs::FileExt};

use rusqlite::{Connection, OpenFlags, config::DbConfig};
use tiwa_protocol::register::StoreError;

use crate::{
    directory::{DATABASE_FILE_NAME, KEY_FILE_NAME, LockedDirectory, SUMMARY_FILE_NAME},
    error::convert_database_error,
    page_reader::PageNumber,
    recovery::is_recovery_pending,
    summary::Summary,
    table::{PIECES, RECORDS, execute_statement, query_value},
};

const FORMAT_VERSION: i64 = 1;
/// `application_id` is this plus the version, so a damaged version is not taken for a newer one.
const APPLICATION_ID_BASE: i64 = 0x5469_7700;
/// These follow from the order in which the schema creates its B-trees. A root page never moves.
pub const RECORDS_ROOT_PAGE: PageNumber = 2;
pub const PIECES_ROOT_PAGE: PageNumber = 4;
pub const INDEX_ROOT_PAGES: [PageNumber; 2] = [3, 5];
pub const SUMMARY_PAGE: PageNumber = 6;

/// Unlike the default, this VFS keeps the WAL index on the heap, where the connections of one
/// process share it. Otherwise it is a memory-mapped file, whose truncation raises SIGBUS.
const VFS_NAME: &str = "unix-excl";

/// Precedes [`CONNECTION_SETTINGS`] for a database that has one connection. This locking mode also
/// keeps the WAL index on the heap.
pub const SOLE_CONNECTION_SETTINGS: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA wal_autocheckpoint = 4096;";

/// `fullfsync` has an effect on macOS only.
pub const CONNECTION_SETTINGS: &str = "
    PRAGMA page_size = 4096;
    PRAGMA cell_size_check = ON;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    PRAGMA journal_mode = WAL;
    PRAGMA journal_size_limit = 33554432;
    PRAGMA cache_size = -2048;
    PRAGMA secure_delete = ON;
    PRAGMA temp_store = MEMORY;";

/// Opens the database in `directory`, or creates it for a new store or for a recovery.
pub fn open_database(directory: &LockedDirectory) -> Result<Connection, StoreError> {
    let path = directory.path().join(DATABASE_FILE_NAME);
    // These files are created after the schema is durable.
    let was_initialized =
        [KEY_FILE_NAME, SUMMARY_FILE_NAME].iter().any(|name| directory.path().join(name).exists())
            && !is_recovery_pending(directory.path())?;
    // SQLite treats a file of at most one byte as a new database, and deletes its WAL.
    if !fs::metadata(&path).is_ok_and(|metadata| metadata.len() > 1) {
        if was_initialized {
            return Err(StoreError::Damaged(format!("{DATABASE_FILE_NAME} is missing or empty")));
        }
        directory.open_file(DATABASE_FILE_NAME)?;
    }
    let mut connection = open_connection(directory)?;
    if !was_initialized && query_value(&connection, "PRAGMA schema_version", [])? == Some(0) {
        create_schema(&mut connection).map_err(convert_database_error)?;
    }
    verify_format_version(&connection)?;
    Ok(connection)
}

/// Opens a connection that runs no checkpoint by itself.
pub fn open_connection(directory: &LockedDirectory) -> Result<Connection, StoreError> {
    let path = directory.path().join(DATABASE_FILE_NAME);
    let connection = Connection::open_with_flags_and_vfs(path, OpenFlags::default(), VFS_NAME)
        .map_err(convert_database_error)?;
    set_checkpoint_on_close(&connection, false)?;
    connection.execute_batch(CONNECTION_SETTINGS).map_err(convert_database_error)?;
    connection.pragma_update(None, "wal_autocheckpoint", 0).map_err(convert_database_error)?;
    Ok(connection)
}

/// That checkpoint deletes the WAL with the commits after a damaged frame, which recovery needs. So
/// only a store for which [`load_summary`] has succeeded enables it.
pub fn set_checkpoint_on_close(
    connection: &Connection,
    is_enabled: bool,
) -> Result<(), StoreError> {
    let result = connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, !is_enabled);
    result.map(drop).map_err(convert_database_error)
}

fn create_schema(connection: &mut Connection) -> rusqlite::Result<()> {
    let transaction = connection.transaction()?;
    transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
    transaction.pragma_update(None, "application_id", APPLICATION_ID_BASE + FORMAT_VERSION)?;
    RECORDS.create_schema(&transaction)?;
    PIECES.create_schema(&transaction)?;
    transaction.execute("CREATE TABLE summary (value BLOB)", [])?;
    transaction.execute("INSERT INTO summary VALUES (?)", [Summary::default().to_bytes()])?;
    transaction.commit()
}

fn verify_format_version(connection: &Connection) -> Result<(), StoreError> {
    let version: Option<i64> = query_value(connection, "PRAGMA user_version", [])?;
    let application_id = query_value(connection, "PRAGMA application_id", [])?;
    match version.filter(|version| application_id == Some(APPLICATION_ID_BASE + version)) {
        Some(FORMAT_VERSION) => Ok(()),
        Some(version) if version > FORMAT_VERSION => Err(StoreError::Unavailable(format!(
            "its format version is {version}, and this program reads version {FORMAT_VERSION}; \
             upgrade Tiwa"
        ))),
        _ => Err(StoreError::Damaged(format!("{DATABASE_FILE_NAME} has no valid format version"))),
    }
}

/// Reads the summary row, and compares it with the copy in `summary_file` and with
/// `min_commit_count`, which the frames of the WAL show.
///
/// The copy is written after each commit and never synced. It can lag behind the database, and is
/// ahead only if the database lost commits: SQLite silently drops a damaged suffix of its WAL.
pub fn load_summary(
    connection: &Connection,
    summary_file: &File,
    min_commit_count: u64,
) -> Result<Summary, StoreError> {
    let mut bytes = [0; Summary::ENCODED_BYTES];
    let copy =
        summary_file.read_exact_at(&mut bytes, 0).ok().and_then(|()| Summary::from_bytes(&bytes));
    let row: Option<Vec<u8>> = match query_value(connection, "SELECT value FROM summary", []) {
        Err(StoreError::Damaged(_)) => None,
        result => result?,
    };
    let expected_count = min_commit_count.max(copy.map_or(0, |copy| copy.commit_count));
    match row.as_deref().and_then(Summary::from_bytes).or(copy) {
        Some(summary) if summary.commit_count < expected_count => Err(StoreError::Damaged(
            format!("the database has {} of {expected_count} commits", summary.commit_count),
        )),
        summary => summary.ok_or_else(|| {
            StoreError::Damaged("both copies of the summary are unreadable".to_owned())
        }),
    }
}

pub fn write_summary(connection: &Connection, summary: Summary) -> Result<(), StoreError> {
    execute_statement(connection, "UPDATE summary SET value = ?", [summary.to_bytes()])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// SQLite ignores a pragma that it does not know.
    #[test]
    fn durability_settings_are_in_effect() {
        let parent = tempfile::tempdir().unwrap();
        let connection = open_database(&LockedDirectory::open(parent.path()).unwrap()).unwrap();
        assert_eq!(query_value(&connection, "PRAGMA journal_mode", []), Ok(Some("wal".to_owned())));
        for (name, expected) in [("synchronous", 2), ("fullfsync", 1), ("secure_delete", 1)] {
            assert_eq!(query_value(&connection, &format!("PRAGMA {name}"), []), Ok(Some(expected)));
        }
    }
}
