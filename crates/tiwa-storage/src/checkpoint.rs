//! Moves the WAL into the database, in small steps beside the commits.
//!
//! A commit appends to the WAL, so it costs few disk operations. Moving its pages costs one for
//! each run of adjacent pages, and a whole WAL takes seconds on a slow disk.

use std::{
    fs::File,
    sync::{Arc, OnceLock, atomic::AtomicBool},
};

use rusqlite::Connection;
use tiwa_protocol::register::StoreError;

use crate::{
    database::open_connection,
    directory::{DATABASE_FILE_NAME, LockedDirectory},
    error::{convert_database_error, convert_io_error},
    index_check::IndexPrefetch,
    revocable::{Revocable, RevocationGuard},
};

/// A step waits for this many frames, about 7 saves, because it also costs 2 syncs.
const MIN_STEP_FRAMES: i64 = 512;
/// SQLite reuses the WAL only if no commit overlaps a checkpoint. At this length, 16 MiB, commits
/// therefore wait for one, which moves only the frames since the latest step.
const MAX_WAL_FRAMES: i64 = 4096;

/// The store's side of its checkpoints. All of them use one connection, so none overlap.
pub struct Checkpoints {
    state: RevocationGuard<CheckpointState>,
    failure: Failure,
}

/// Runs a [`crate::DiskStore`]'s checkpoints on another thread. Without one, commits run them.
pub struct Checkpointer(Revocable<CheckpointState>);

/// Set once the disk has lost pages that SQLite counts as moved. Only the WAL has them, so no
/// further checkpoint may run. The next process moves all of the WAL again.
type Failure = Arc<OnceLock<StoreError>>;

struct CheckpointState {
    connection: Connection,
    /// SQLite syncs the database only after the last frame, which would leave all writes to that sync.
    database_file: File,
    prefetch: IndexPrefetch,
    failure: Failure,
}

/// The frames of the WAL, and those of them that the database has.
struct WalProgress {
    frame_count: i64,
    moved_count: i64,
}

impl Checkpoints {
    pub fn open(directory: &LockedDirectory) -> Result<Self, StoreError> {
        let failure = Failure::default();
        let state = CheckpointState {
            connection: open_connection(directory)?,
            database_file: directory.open_file(DATABASE_FILE_NAME)?,
            prefetch: IndexPrefetch::default(),
            failure: failure.clone(),
        };
        Ok(Self { state: RevocationGuard::new(state), failure })
    }

    pub fn create_checkpointer(&self) -> Checkpointer {
        Checkpointer(self.state.create_handle())
    }

    /// Has the next steps read the index of the pieces. Returns a flag that the last one sets.
    pub fn start_prefetch(&self) -> Result<Arc<AtomicBool>, StoreError> {
        self.state.create_handle().use_value(|state| Ok(state.prefetch.start()))
    }

    /// Fails if the store must be opened again before any further commit or checkpoint.
    pub fn verify_usable(&self) -> Result<(), StoreError> {
        verify_no_failure(&self.failure)
    }

    /// Follows each commit on `connection`. After a failure, the next commit tries again.
    pub fn limit_wal(&self, connection: &Connection) {
        if run_checkpoint(connection, "NOOP").is_ok_and(|wal| wal.frame_count >= MAX_WAL_FRAMES) {
            let _ = self.restart_wal();
        }
    }

    /// Makes the next commit overwrite the WAL instead of extending it.
    pub fn restart_wal(&self) -> Result<(), StoreError> {
        self.state.create_handle().use_value(|state| {
            self.verify_usable()?;
            run_checkpoint(&state.connection, "RESTART").map(drop)
        })
    }

    /// Closes the connection, and returns whether the last one may checkpoint when it closes.
    pub fn close_connection(&self) -> bool {
        self.state.revoke_value();
        self.verify_usable().is_ok()
    }
}

impl Checkpointer {
    /// Moves and syncs the frames since the last step, if they are enough. Call it a few times a
    /// second. After an error, the store refuses all writes until it is opened again.
    pub fn run_step(&self) -> Result<(), StoreError> {
        self.0.use_value(|state| {
            verify_no_failure(&state.failure)?;
            state.prefetch.run_step(&state.connection);
            let is_due = run_checkpoint(&state.connection, "NOOP")
                .is_ok_and(|wal| wal.frame_count - wal.moved_count >= MIN_STEP_FRAMES);
            // SQLite repeats the frames of a checkpoint that fails, as on a full disk.
            if !is_due || run_checkpoint(&state.connection, "PASSIVE").is_err() {
                return Ok(());
            }
            state.sync_moved_pages()
        })
    }
}

impl CheckpointState {
    fn sync_moved_pages(&self) -> Result<(), StoreError> {
        let progress = run_checkpoint(&self.connection, "NOOP");
        // Without a concurrent commit the checkpoint was complete, so SQLite has synced it.
        if progress.is_ok_and(|wal| wal.moved_count == wal.frame_count) {
            return Ok(());
        }
        self.database_file.sync_data().map_err(|error| {
            let error = convert_io_error("sync", DATABASE_FILE_NAME.as_ref(), error);
            self.failure.get_or_init(|| error).clone()
        })
    }
}

fn verify_no_failure(failure: &Failure) -> Result<(), StoreError> {
    failure.get().cloned().map_or(Ok(()), Err)
}

fn run_checkpoint(connection: &Connection, mode: &str) -> Result<WalProgress, StoreError> {
    let statement = connection.prepare_cached(&format!("PRAGMA wal_checkpoint({mode})"));
    let read_row = |row: &rusqlite::Row| {
        Ok(WalProgress { frame_count: row.get(1)?, moved_count: row.get(2)? })
    };
    statement.and_then(|mut it| it.query_row([], read_row)).map_err(convert_database_error)
}
