//! Decides when a store is full, and keeps disk space for the writes that it must still take.

use std::{
    fs,
    io::{self, Read},
};

use nix::sys::statvfs::statvfs;
use rusqlite::Connection;

use crate::{directory::LockedDirectory, table::query_value};

/// Holds space that other programs cannot take. It is deleted when the disk has none left.
pub const RESERVE_FILE_NAME: &str = "reserve";
const RESERVE_BYTES: u64 = 8 << 20;
/// The store is full while its disk has less than this available.
const MIN_AVAILABLE_BYTES: u64 = 128 << 20;
const PAGE_BYTES: u64 = 4096;

/// Returns the bytes that the file system of `directory` can still allocate.
pub fn measure_available_bytes(directory: &LockedDirectory) -> Option<u64> {
    let statistics = statvfs(directory.path()).ok()?;
    // The field types differ between platforms.
    (u128::from(statistics.blocks_available()) * u128::from(statistics.fragment_size()))
        .try_into()
        .ok()
}

/// Returns the size of the database without its free pages, which new rows take first.
pub fn measure_used_bytes(connection: &Connection) -> u64 {
    let [page_count, free_count] = ["PRAGMA page_count", "PRAGMA freelist_count"]
        .map(|sql| query_value::<u32>(connection, sql, []).ok().flatten().unwrap_or(0));
    u64::from(page_count.saturating_sub(free_count)) * PAGE_BYTES
}

/// Creates or releases the reserve, and returns whether the disk is nearly full.
pub fn update_reserve(directory: &LockedDirectory, available_bytes: u64) -> bool {
    if available_bytes < RESERVE_BYTES {
        release_reserve(directory);
    } else if available_bytes >= MIN_AVAILABLE_BYTES
        && !directory.path().join(RESERVE_FILE_NAME).exists()
        && let Ok(mut file) = directory.open_file(RESERVE_FILE_NAME)
        && io::copy(&mut io::repeat(0).take(RESERVE_BYTES), &mut file).is_err()
    {
        release_reserve(directory);
    }
    available_bytes < MIN_AVAILABLE_BYTES
}

/// Returns whether there was a reserve.
pub fn release_reserve(directory: &LockedDirectory) -> bool {
    fs::remove_file(directory.path().join(RESERVE_FILE_NAME)).is_ok()
}
