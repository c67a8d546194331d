//! Loads the key index of the pieces into the page cache, so that a large store can verify it after
//! it has opened. Its pages are scattered, and reading them takes 8 s on a slow disk.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use rusqlite::Connection;

use crate::table::query_value;

/// A store with more records verifies that index after it has opened.
pub const MAX_RECORDS_CHECKED_AT_OPENING: usize = 8192;
/// About 40 pages. A step is one read transaction, which delays a restart of the WAL.
const KEYS_PER_STEP: i64 = 1500;

/// The progress of the thread that runs the checkpoints.
#[derive(Default)]
pub struct IndexPrefetch {
    /// The last key that was read. `None` unless a prefetch is in progress.
    cursor: Option<Vec<u8>>,
    is_check_due: Arc<AtomicBool>,
}

impl IndexPrefetch {
    /// Starts a prefetch, and returns the flag that its end sets.
    pub fn start(&mut self) -> Arc<AtomicBool> {
        self.cursor = Some(Vec::new());
        self.is_check_due.clone()
    }

    pub fn run_step(&mut self, connection: &Connection) {
        let Some(cursor) = self.cursor.take() else { return };
        let sql = "SELECT key FROM pieces INDEXED BY pieces_by_key WHERE key > ? LIMIT 1 OFFSET ?";
        // The check reports any error, and finds keys that are out of order.
        let next: Option<Vec<u8>> =
            query_value(connection, sql, (&cursor, KEYS_PER_STEP)).ok().flatten();
        self.cursor = next.filter(|next| *next > cursor);
        self.is_check_due.store(self.cursor.is_none(), Ordering::Relaxed);
    }
}
