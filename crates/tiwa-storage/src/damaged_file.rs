//! Reads a file directly, because SQLite reports the operating system's `EIO` as corruption.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::Duration,
};

use tiwa_protocol::register::StoreError;

use crate::error::convert_io_error;

const BLOCK_BYTES: u64 = 4096;
/// A block is bad if its first read fails, and another after each of these delays.
const RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(500), Duration::from_millis(1500)];
/// More failing blocks than this show an unavailable device, and not bad sectors.
const MAX_BAD_BLOCK_PERCENT: u64 = 25;

/// Calls `open_database`, and returns `Damaged` only if that result repeats after the device has
/// served direct reads of `file_names`.
pub fn confirm_damage<T>(
    directory: &Path,
    file_names: [&str; 2],
    open_database: impl Fn() -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    let result = open_database();
    if !matches!(result, Err(StoreError::Damaged(_))) {
        return result;
    }
    for name in file_names {
        DamagedFile::probe_blocks(&directory.join(name))?;
    }
    open_database()
}

/// A file whose bad blocks are known. A missing file is empty.
pub struct DamagedFile {
    path: PathBuf,
    file: Option<File>,
    pub length: u64,
    bad_blocks: BTreeSet<u64>,
}

impl DamagedFile {
    /// Reads every block of `path`, and fails with `Unavailable` if the device does not answer.
    pub fn probe_blocks(path: &Path) -> Result<Self, StoreError> {
        let convert_error = |error| convert_io_error("open", path, error);
        let file = match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            result => Some(result.map_err(convert_error)?),
        };
        let metadata = file.as_ref().map(File::metadata).transpose().map_err(convert_error)?;
        let length = metadata.map_or(0, |metadata| metadata.len());
        let probed = Self { path: path.to_owned(), file, length, bad_blocks: BTreeSet::new() };
        let is_failing = |block: &u64| {
            let offset = block * BLOCK_BYTES;
            probed.read_range(offset..length.min(offset + BLOCK_BYTES)).is_err()
        };
        let block_count = length.div_ceil(BLOCK_BYTES);
        let mut bad_blocks: BTreeSet<_> = (0..block_count).filter(is_failing).collect();
        for delay in RETRY_DELAYS {
            if !bad_blocks.is_empty() {
                std::thread::sleep(delay);
                bad_blocks.retain(is_failing);
            }
        }
        if bad_blocks.len() as u64 > (block_count * MAX_BAD_BLOCK_PERCENT).div_ceil(100) {
            return Err(StoreError::Unavailable(format!(
                "cannot read {} of the {block_count} blocks of {path:?}; check the disk",
                bad_blocks.len()
            )));
        }
        Ok(Self { bad_blocks, ..probed })
    }

    /// Returns `None` if `offsets` exceeds the file or fails in a bad block. Any other failure is
    /// unconfirmed, and so `Unavailable`.
    pub fn read_range(&self, offsets: Range<u64>) -> Result<Option<Vec<u8>>, StoreError> {
        let Some(file) = self.file.as_ref().filter(|_| offsets.end <= self.length) else {
            return Ok(None);
        };
        let blocks = offsets.start / BLOCK_BYTES..offsets.end.div_ceil(BLOCK_BYTES);
        let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
        match file.read_exact_at(&mut bytes, offsets.start) {
            Ok(()) => Ok(Some(bytes)),
            Err(_) if self.bad_blocks.range(blocks).next().is_some() => Ok(None),
            Err(error) => Err(convert_io_error("read", &self.path, error)),
        }
    }

    /// Whether the file exists, and no other hard link would see a change.
    pub fn is_modifiable(&self) -> bool {
        (self.file.as_ref()).is_some_and(|file| file.metadata().is_ok_and(|it| it.nlink() == 1))
    }

    pub fn write_bytes(&self, offset: u64, bytes: &[u8]) -> Result<(), StoreError> {
        self.modify_file(|file| file.write_all_at(bytes, offset))
    }

    pub fn sync_data(&self) -> Result<(), StoreError> {
        self.modify_file(File::sync_data)
    }

    pub fn truncate_to_empty(&self) -> Result<(), StoreError> {
        self.modify_file(|file| file.set_len(0))
    }

    fn modify_file(&self, modify: impl FnOnce(&File) -> io::Result<()>) -> Result<(), StoreError> {
        let result = self.file.as_ref().map_or(Err(ErrorKind::NotFound.into()), modify);
        result.map_err(|error| convert_io_error("write", &self.path, error))
    }

    /// Frees the disk space of `offsets`, unless the file has another hard link.
    pub fn deallocate_range(&self, offsets: Range<u64>) {
        if let Some(file) = self.file.as_ref().filter(|_| self.is_modifiable()) {
            // A file system without holes frees the space when the file is deleted.
            let _ = punch_hole(file, offsets);
        }
    }
}

#[cfg(target_os = "linux")]
fn punch_hole(file: &File, offsets: Range<u64>) -> io::Result<()> {
    use nix::fcntl::{FallocateFlags, fallocate};

    let flags = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
    let [offset, length] = [offsets.start, offsets.end - offsets.start]
        .map(|value| value.try_into().map_err(io::Error::other));
    Ok(fallocate(file, flags, offset?, length?)?)
}

#[cfg(not(target_os = "linux"))]
fn punch_hole(_: &File, _: Range<u64>) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}
