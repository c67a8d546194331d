//! The store's directory: its lock, and the creation and identity of its files.

use std::{
    fs::{self, File, TryLockError},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{self, Path, PathBuf},
};

use nix::sys::{
    stat::{UtimensatFlags::NoFollowSymlink, utimensat},
    time::TimeSpec,
};
use tiwa_protocol::register::StoreError;

use crate::error::{convert_io_error, create_fatal_damage_error};

pub const DATABASE_FILE_NAME: &str = "store.sqlite";
pub const WAL_FILE_NAME: &str = "store.sqlite-wal";
pub const KEY_FILE_NAME: &str = "configuration-keys";
pub const SUMMARY_FILE_NAME: &str = "last-commit";
/// The files that a committed batch depends on.
const DURABLE_FILE_NAMES: [&str; 3] = [DATABASE_FILE_NAME, WAL_FILE_NAME, KEY_FILE_NAME];

/// A process that was killed between a write and its sync leaves bytes that are readable but not
/// durable. SQLite recovers such a commit from its WAL without syncing it.
fn sync_files(directory: &Path) -> std::io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_file() {
            File::open(path)?.sync_data()?;
        }
    }
    Ok(())
}

/// A directory that is exclusively locked until this value is dropped.
pub struct LockedDirectory {
    path: PathBuf,
    handle: File,
    inodes: Vec<(&'static str, u64)>,
}

impl Drop for LockedDirectory {
    /// Closing alone keeps the lock while a forked child process still has the descriptor.
    fn drop(&mut self) {
        let _ = self.handle.unlock();
    }
}

impl LockedDirectory {
    /// Creates `path` if it is absent, and locks it.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        let convert_error = |error| convert_io_error("open the store directory", path, error);
        let path = path::absolute(path).map_err(convert_error)?;
        tiwa_fs::create_private_directory(&path).map_err(convert_error)?;
        let handle = File::open(&path).map_err(convert_error)?;
        match handle.try_lock() {
            Ok(()) => {
                sync_files(&path).map_err(convert_error)?;
                Ok(Self { path, handle, inodes: Vec::new() })
            }
            Err(TryLockError::WouldBlock) => Err(StoreError::Unavailable(format!(
                "{path:?} is locked by another process; stop that peer or use another directory"
            ))),
            Err(TryLockError::Error(error)) => Err(convert_error(error)),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Opens `file_name` for reading and writing, and creates it with mode 0600 if it is absent.
    pub fn open_file(&self, file_name: &str) -> Result<File, StoreError> {
        let path = self.path.join(file_name);
        let result = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&path);
        result.map_err(|error| convert_io_error("open", &path, error))
    }

    /// Sets every file's times to now, so that they do not date the last request. It opens no file,
    /// because closing one would release SQLite's lock.
    pub fn touch_files(&self) {
        let names = fs::read_dir(&self.path).into_iter().flatten().flatten();
        for name in names.map(|entry| entry.file_name()).chain([".".into()]) {
            let now = &TimeSpec::UTIME_NOW;
            // The next call repeats a failed attempt.
            let _ = utimensat(&self.handle, name.as_os_str(), now, now, NoFollowSymlink);
        }
    }

    /// Makes the directory entries durable, and records them for [`Self::verify_entries`].
    pub fn sync_entries(&mut self) -> Result<(), StoreError> {
        let convert_error = |error| convert_io_error("sync", &self.path, error);
        for file_name in DURABLE_FILE_NAMES {
            let metadata = fs::metadata(self.path.join(file_name)).map_err(convert_error)?;
            self.inodes.push((file_name, metadata.ino()));
        }
        self.handle.sync_all().map_err(convert_error)
    }

    /// Fails if an open file was unlinked. Writes to such a file succeed, and are lost on exit.
    pub fn verify_entries(&self) -> Result<(), StoreError> {
        for &(file_name, inode) in &self.inodes {
            if !fs::metadata(self.path.join(file_name)).is_ok_and(|entry| entry.ino() == inode) {
                let cause = format!("{file_name} was deleted or replaced while it was open");
                return Err(create_fatal_damage_error(&self.path, &cause));
            }
        }
        Ok(())
    }
}
