//! Decides when a store is full, and keeps disk space for the writes that it must still take.

use std::{
    fs,
    io::{Seek, SeekFrom, Write},
};

use nix::sys::statvfs::statvfs;
use rusqlite::Connection;
use tiwa_protocol::register::StoreError;

use crate::{directory::LockedDirectory, error::convert_database_error, table::query_value};

/// The smallest cap on a peer's files.
pub const MIN_DISK_CAP_BYTES: u64 = 150_000_000;

/// Holds space that other programs cannot take. It shrinks when a write needs that space.
pub const RESERVE_FILE_NAME: &str = "reserve";
/// Exists while the database exceeds its cap, and holds its limit in bytes, as decimal text.
pub const SIZE_LIMIT_FILE_NAME: &str = "size-limit";
const RESERVE_STEP_BYTES: u64 = 256 << 10;
/// A checkpoint can grow a database by the 16 MiB of its WAL, so the reserve grows with the database.
const MAX_RESERVE_GROWTH_BYTES: u64 = 20 << 20;
/// The part of a cap that is not the store's database: WALs, reserves, keys and the directory log.
const AUXILIARY_BYTES: u64 = 128 << 20;
/// The store is full while its disk has less than this available, and critical below half of it.
const MIN_AVAILABLE_BYTES: u64 = 128 << 20;
const FULL_PERCENT: u64 = 85;
const CRITICAL_PERCENT: u64 = 92;
const PAGE_BYTES: u64 = 4096;

/// How close a store is to its cap, or its disk to having no space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FillLevel {
    Normal,
    Full,
    /// The remaining space is for check-ins, votes, seals and deletions.
    Critical,
}

impl FillLevel {
    pub fn from_usage(used_bytes: u64, max_bytes: u64, available_bytes: u64) -> Self {
        let used_percent = 100 * used_bytes / max_bytes.max(1);
        if used_percent >= CRITICAL_PERCENT || available_bytes < MIN_AVAILABLE_BYTES / 2 {
            Self::Critical
        } else if used_percent >= FULL_PERCENT || available_bytes < MIN_AVAILABLE_BYTES {
            Self::Full
        } else {
            Self::Normal
        }
    }
}

/// Makes SQLite keep the database within its part of `cap_bytes`, and returns that part. A database
/// that already exceeds it is critical, and keeps that level's share of space for its handoffs, once.
pub fn limit_database_size(
    directory: &LockedDirectory,
    connection: &Connection,
    cap_bytes: u64,
) -> Result<u64, StoreError> {
    let max_bytes = cap_bytes.max(MIN_DISK_CAP_BYTES) - AUXILIARY_BYTES;
    let used_bytes = measure_used_bytes(connection);
    let path = directory.path().join(SIZE_LIMIT_FILE_NAME);
    let stored_limit = fs::read_to_string(&path).ok().and_then(|text| text.parse::<u64>().ok());
    // If a file operation fails, the next start only computes the limit again.
    let limit_bytes = if used_bytes <= max_bytes {
        let _ = fs::remove_file(&path);
        max_bytes
    } else {
        let new_limit = used_bytes * 100 / CRITICAL_PERCENT;
        stored_limit.filter(|limit| (used_bytes..=new_limit).contains(limit)).unwrap_or_else(|| {
            if let Ok(mut file) = directory.open_file(SIZE_LIMIT_FILE_NAME) {
                let _ = file.set_len(0).and_then(|()| write!(file, "{new_limit}"));
            }
            new_limit
        })
    };
    let page_count = u32::try_from(limit_bytes / PAGE_BYTES).unwrap_or(u32::MAX);
    connection.pragma_update(None, "max_page_count", page_count).map_err(convert_database_error)?;
    Ok(max_bytes)
}

/// Returns the bytes that the file system of `directory` can still allocate, or else `u64::MAX`.
pub fn measure_available_bytes(directory: &LockedDirectory) -> u64 {
    let Ok(statistics) = statvfs(directory.path()) else { return u64::MAX };
    // The field types differ between platforms.
    (u128::from(statistics.blocks_available()) * u128::from(statistics.fragment_size()))
        .try_into()
        .unwrap_or(u64::MAX)
}

/// Returns the size of the database without its free pages, which new rows take first.
pub fn measure_used_bytes(connection: &Connection) -> u64 {
    let [page_count, free_count] = ["PRAGMA page_count", "PRAGMA freelist_count"]
        .map(|sql| query_value::<u32>(connection, sql, []).ok().flatten().unwrap_or(0));
    u64::from(page_count.saturating_sub(free_count)) * PAGE_BYTES
}

/// Grows the reserve for a database of `used_bytes`, unless the disk is nearly full.
pub fn refill_reserve(directory: &LockedDirectory, base_bytes: u64, used_bytes: u64) {
    let growth_bytes = used_bytes.min(MAX_RESERVE_GROWTH_BYTES);
    let target_bytes = base_bytes + growth_bytes - growth_bytes % RESERVE_STEP_BYTES;
    let metadata = directory.path().join(RESERVE_FILE_NAME).metadata();
    let missing_bytes = target_bytes.saturating_sub(metadata.map_or(0, |file| file.len()));
    if missing_bytes > 0
        && measure_available_bytes(directory) >= MIN_AVAILABLE_BYTES
        && let Ok(mut file) = directory.open_file(RESERVE_FILE_NAME)
        && file.seek(SeekFrom::End(0)).is_ok()
    {
        // A compressing file system would allocate no space for zeros.
        let mut filler = vec![0; missing_bytes as usize];
        rand::fill(&mut filler[..]);
        // A partial reserve is still useful, and the next call continues.
        let _ = file.write_all(&filler);
    }
}

/// Makes space for the retry of a write that has failed `failure_count` times. Returns false if no
/// further space can be made.
///
/// The reserve shrinks in small steps, because the program that filled the disk may take the rest.
pub fn reclaim_space(
    directory: &LockedDirectory,
    failure_count: u32,
    restart_wal: impl FnOnce(),
) -> bool {
    let shrink_reserve = || {
        let file = directory.open_file(RESERVE_FILE_NAME).ok()?;
        let length = file.metadata().ok().map(|file| file.len()).filter(|&length| length > 0)?;
        file.set_len(length.saturating_sub(RESERVE_STEP_BYTES << (failure_count - 2))).ok()
    };
    let can_retry = failure_count == 1 || shrink_reserve().is_some();
    // After a complete checkpoint, commits overwrite the WAL instead of extending it.
    restart_wal();
    can_retry
}
