//! A Tiwa peer's durable state, on SQLite. `docs/storage.md` specifies the disk format.
//!
//! SQLite provides atomic, durable batches. It has no page checksums, so this crate verifies
//! every value that it returns, and every absence that it reports.

mod capacity;
mod checkpoint;
mod commit_history;
mod committed_rows;
mod damaged_file;
mod database;
mod directory;
mod directory_log;
mod disk_store;
mod error;
mod index_check;
mod issuer_ledger;
mod key_file;
mod page_reader;
mod record_index;
mod recovery;
mod revocable;
mod row_selection;
mod summary;
mod table;
mod wal_reader;

pub use capacity::MIN_DISK_CAP_BYTES;
pub use checkpoint::Checkpointer;
pub use committed_rows::DiskReader;
pub use directory_log::DirectoryLog;
pub use disk_store::DiskStore;
pub use issuer_ledger::DiskLedger;
