//! Copies and damages a peer's data directory.

use std::{
    fs::{self, OpenOptions},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

/// `corrupt` flips one byte in each block of this size.
const CORRUPTION_BLOCK_BYTES: u64 = 64 << 10;

/// Copies the file or directory at `source` to the new path `destination`.
pub fn copy_files(source: &Path, destination: &Path) -> io::Result<()> {
    let metadata = fs::symlink_metadata(source)?;
    if !metadata.is_dir() {
        return fs::copy(source, destination).map(drop);
    }
    fs::create_dir(destination)?;
    fs::set_permissions(destination, metadata.permissions())?;
    fs::read_dir(source)?.try_for_each(|entry| {
        let file_name = entry?.file_name();
        copy_files(&source.join(&file_name), &destination.join(file_name))
    })
}

/// Inverts one random byte in every 64 KiB of every regular file at or under `path`, in place.
pub fn corrupt_files(path: &Path) -> io::Result<()> {
    let metadata = fs::symlink_metadata(path)?;
    if metadata.is_dir() {
        for entry in fs::read_dir(path)? {
            corrupt_files(&entry?.path()).or_else(|error| match error.kind() {
                // The running peer may remove or truncate a file at any time.
                io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => Ok(()),
                _ => Err(error),
            })?;
        }
    } else if metadata.is_file() {
        let file = OpenOptions::new().read(true).write(true).open(path)?;
        for block_start in (0..metadata.len()).step_by(CORRUPTION_BLOCK_BYTES as usize) {
            let block_end = metadata.len().min(block_start + CORRUPTION_BLOCK_BYTES);
            let (offset, mut byte) = (rand::random_range(block_start..block_end), [0]);
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[!byte[0]], offset)?;
        }
    }
    Ok(())
}
