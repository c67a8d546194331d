//! Classifies file and database errors as damage or unavailability.

use std::{io, path::Path};

use rusqlite::{ErrorCode, ffi};
use tiwa_protocol::register::StoreError;

/// Damage that prevents all use of the store in `directory`.
pub fn create_fatal_damage_error(directory: &Path, cause: &str) -> StoreError {
    StoreError::Damaged(format!(
        "{cause}; restore {directory:?}, or move it away to start with an empty store"
    ))
}

pub fn convert_io_error(operation: &str, path: &Path, error: io::Error) -> StoreError {
    StoreError::Unavailable(format!("cannot {operation} {path:?}: {error}"))
}

/// Keeps only the error code, because SQLite's message can quote bytes of a damaged page.
///
/// All statements are constant, so an error that the operating system did not cause (a missing
/// column, a wrong type, a violated constraint) means that the file was modified.
pub fn convert_database_error(error: rusqlite::Error) -> StoreError {
    let Some(cause) = error.sqlite_error() else {
        return StoreError::Damaged("a database row or the schema is malformed".to_owned());
    };
    match cause.code {
        ErrorCode::CannotOpen
        | ErrorCode::DatabaseBusy
        | ErrorCode::DiskFull
        | ErrorCode::OutOfMemory
        | ErrorCode::PermissionDenied
        | ErrorCode::ReadOnly
        | ErrorCode::SystemIoFailure
            if cause.extended_code.get() != ffi::SQLITE_IOERR_SHORT_READ =>
        {
            StoreError::Unavailable(format!("SQLite: {cause}"))
        }
        _ => StoreError::Damaged(format!("SQLite: {cause}")),
    }
}
