//! A file outside the store that shows whether the store was replaced by an old copy.
//!
//! Each run of a peer puts a random ID into the store, and its commit count into this file after
//! each commit. A store with the ID of a run, and fewer commits, was copied before that run ended.
//! A lost or damaged write to either file can only hide an old copy.

use std::{
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};

use nix::sys::{stat::futimens, time::TimeSpec};
use tiwa_crypto::hash::hash_value;

/// In the store's directory. A recovery deletes it, because the commit count then starts again.
pub const RUN_ID_FILE_NAME: &str = "run-id";
const MAX_RUN_COUNT: usize = 128;
const ENTRY_BYTES: usize = 24;

#[derive(Clone, Copy)]
struct Entry {
    run_id: u64,
    commit_count: u64,
}

impl Entry {
    fn to_bytes(self) -> Vec<u8> {
        let fields = [self.run_id, self.commit_count];
        let checksum = hash_value("tiwa/1/commit-history", &fields).to_u64();
        fields.into_iter().chain([checksum]).flat_map(u64::to_le_bytes).collect()
    }

    fn from_bytes(bytes: &[u8; ENTRY_BYTES]) -> Option<Self> {
        let [run_id, commit_count] = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        Some(Self { run_id, commit_count }).filter(|entry| entry.to_bytes() == bytes)
    }
}

/// The open file of the current run, whose entry is the first.
pub struct CommitHistory {
    file: File,
    run_id: u64,
}

impl CommitHistory {
    /// Whether the run that last used the store in `store_path` made over `commit_count` commits.
    pub fn has_later_commit(path: &Path, store_path: &Path, commit_count: u64) -> bool {
        let bytes = fs::read(store_path.join(RUN_ID_FILE_NAME)).unwrap_or_default();
        let run_id = bytes.first_chunk().copied().map(u64::from_le_bytes);
        (read_entries(path).iter())
            .any(|entry| Some(entry.run_id) == run_id && entry.commit_count > commit_count)
    }

    /// Starts a run on the store in `store_path`, which has `commit_count` commits.
    pub fn start_run(path: &Path, store_path: &Path, commit_count: u64) -> io::Result<Self> {
        let entry = Entry { run_id: rand::random(), commit_count };
        overwrite_file(&store_path.join(RUN_ID_FILE_NAME), &entry.run_id.to_le_bytes())?;
        let entries = [entry].into_iter().chain(read_entries(path)).take(MAX_RUN_COUNT);
        let file = overwrite_file(path, &Vec::from_iter(entries.flat_map(Entry::to_bytes)))?;
        Ok(Self { file, run_id: entry.run_id })
    }

    /// The commit must be durable. This write is not synced, and the next one repeats a failed one.
    pub fn record_commit(&self, commit_count: u64) {
        let _ = self.file.write_all_at(&Entry { run_id: self.run_id, commit_count }.to_bytes(), 0);
    }

    /// Sets the file's times to now, so that they do not date the last request.
    pub fn touch_file(&self) {
        let _ = futimens(&self.file, &TimeSpec::UTIME_NOW, &TimeSpec::UTIME_NOW);
    }
}

/// Skips the entries that are damaged or unreadable.
fn read_entries(path: &Path) -> Vec<Entry> {
    let (mut bytes, max_bytes) = (Vec::new(), (MAX_RUN_COUNT * ENTRY_BYTES) as u64);
    let _ = File::open(path).and_then(|file| file.take(max_bytes).read_to_end(&mut bytes));
    bytes.as_chunks().0.iter().filter_map(Entry::from_bytes).collect()
}

/// Writes in place, which needs no free block once the file exists.
fn overwrite_file(path: &Path, bytes: &[u8]) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.write_all_at(bytes, 0)?;
    file.set_len(bytes.len() as u64)?;
    file.sync_all()?;
    Ok(file)
}
