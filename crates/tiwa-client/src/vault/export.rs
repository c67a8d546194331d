//! Writes records and releases to disk. A sender controls only sanitized names below one directory.

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, ErrorKind, Read, Seek, Write},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use nix::sys::statvfs::statvfs;
use tempfile::TempDir;
use tiwa_crypto::hash::Digest;
use tokio::sync::mpsc;

use super::{
    Content, DirectoryEntry, ProgressCallback, Vault, VaultError,
    download::Body,
    index::hash_content,
    ledger_file::lock_linked_file,
    root::{CHUNK_BYTES, Root},
    source::run_blocking,
    state::TEMPORARY_PREFIX,
    write_private_file,
};
use crate::OpenedEnvelope;

const MIN_FREE_BYTES: u128 = 1 << 30;

impl OpenedEnvelope {
    /// Returns the name of the release's subdirectory: 128 bits of its hash, in hexadecimal.
    pub fn get_id(&self) -> String {
        format_release_id(self.hash)
    }
}

pub fn format_release_id(envelope_hash: Digest) -> String {
    format!("{envelope_hash:?}")[..32].to_owned()
}

impl Vault {
    /// Creates or replaces the file at `path`, or creates the directory, atomically and with access
    /// only for the user. Chunks go to a `.partial` file beside `path`, from which a later call resumes.
    pub async fn save_content(
        &self,
        content: &Content,
        path: &Path,
        on_progress: ProgressCallback<'_>,
    ) -> Result<(), VaultError> {
        let path =
            check_destination(path, content.is_directory).map_err(VaultError::for_path(path))?;
        self.write_content(content, &path, &self.get_partial_path(&path), on_progress).await?;
        self.mark_seen(content)
    }

    /// Creates the subdirectory [`OpenedEnvelope::get_id`] of `output_directory` atomically, and
    /// returns the path of the file or directory in it. It resumes, and never replaces a file.
    ///
    /// Concurrent calls share the counter `reserved_bytes`, and their chunked releases together
    /// leave 1 GiB and half of the free disk space. `None` disables that limit.
    pub async fn export_release(
        &self,
        envelope: &OpenedEnvelope,
        output_directory: &Path,
        reserved_bytes: Option<&AtomicU64>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<(Content, PathBuf), VaultError> {
        let content = self.open_release(envelope).await?;
        let _permit = match content.body {
            Body::Chunked(_) => Some(self.shared.export_permits.acquire().await),
            Body::Inline(_) => None,
        };
        let (subdirectory, file_name) =
            (output_directory.join(envelope.get_id()), content.get_file_name());
        let temporary = (DirBuilder::new().recursive(true).mode(0o700).create(output_directory))
            .and_then(|()| create_sibling_directory(&subdirectory))
            .map_err(VaultError::for_path(output_directory))?;
        let (path, partial_path) =
            (temporary.path().join(&file_name), self.get_partial_path(&subdirectory));
        let _reservation = match (&content.body, reserved_bytes) {
            (Body::Chunked(root), Some(reserved_bytes)) => {
                // A directory is extracted before its partial file is deleted.
                let peak_bytes = root.get_stream_bytes() * (1 + u64::from(content.is_directory));
                let partial_bytes = partial_path.metadata().map_or(0, |metadata| metadata.len());
                let byte_count = peak_bytes.saturating_sub(partial_bytes);
                let free_bytes = measure_free_bytes(output_directory)
                    .map_err(VaultError::for_path(output_directory))?;
                let reservation = DiskReservation::new(reserved_bytes, byte_count, free_bytes);
                Some(reservation.ok_or(VaultError::DiskSpaceLimit(content.size_bytes))?)
            }
            _ => None,
        };
        let result = self.write_content(&content, &path, &partial_path, on_progress).await;
        if result.as_ref().is_err_and(VaultError::is_invalid_release) {
            let _ = fs::remove_file(&partial_path);
        }
        result?;
        rename_durably(temporary.path(), &subdirectory)
            .map_err(VaultError::for_path(&subdirectory))?;
        Ok((content, subdirectory.join(file_name)))
    }

    /// The name depends on the seed, so other users of a shared directory cannot predict it.
    fn get_partial_path(&self, path: &Path) -> PathBuf {
        let file_name = path.file_name().unwrap_or_default().as_encoded_bytes();
        let secret = self.seed.derive_secret("tiwa/1/partial-file", file_name);
        path.with_file_name(format!(
            "tiwa-{:016x}.partial",
            Digest(*secret.expose_bytes()).to_u64()
        ))
    }

    async fn write_content(
        &self,
        content: &Content,
        path: &Path,
        partial_path: &Path,
        on_progress: ProgressCallback<'_>,
    ) -> Result<(), VaultError> {
        let root = match &content.body {
            Body::Inline(bytes) => {
                return write_private_file(path, bytes).map_err(VaultError::for_path(path));
            }
            Body::Chunked(root) => root,
        };
        let file = self.download_to_file(root, partial_path, on_progress).await?;
        let mut listing = vec![0; root.listing_bytes.unwrap_or(0) as usize];
        file.read_exact_at(&mut listing, root.size_bytes)
            .map_err(VaultError::for_path(partial_path))?;
        let entries = content.is_directory.then(|| content.decode_entries(&listing)).transpose()?;
        let (destination, partial_path) = (path.to_owned(), partial_path.to_owned());
        let result = run_blocking(move || match entries {
            Some(entries) => {
                extract_directory(&file, &entries, &destination)?;
                fs::remove_file(partial_path)
            }
            None => {
                file.sync_all()?;
                rename_durably(&partial_path, &destination)
            }
        });
        result.await.map_err(VaultError::for_path(path))
    }

    /// Completes the stream of `root` in the file at `path`, and returns that file, locked.
    async fn download_to_file(
        &self,
        root: &Root,
        path: &Path,
        on_progress: ProgressCallback<'_>,
    ) -> Result<File, VaultError> {
        let file = open_partial_file(path)?;
        let digests: Vec<_> = root.chunks.iter().map(|chunk| chunk.digest).collect();
        let (result, mut file) =
            run_blocking(move || (keep_valid_prefix(&file, &digests), file)).await;
        let range = result.map_err(VaultError::for_path(path))?..root.get_stream_bytes();
        let (sender, mut receiver) = mpsc::channel::<Vec<u8>>(1);
        let append_chunks = async {
            while let Some(bytes) = receiver.recv().await {
                file.write_all(&bytes).map_err(VaultError::for_path(path))?;
            }
            Ok(())
        };
        tokio::try_join!(self.download_range(root, range, sender, on_progress), append_chunks)?;
        Ok(file)
    }
}

/// Adds `byte_count` to `reserved_bytes` until it is dropped.
struct DiskReservation<'a> {
    reserved_bytes: &'a AtomicU64,
    byte_count: u64,
}

impl<'a> DiskReservation<'a> {
    /// Returns `None` unless all reservations leave [`MIN_FREE_BYTES`] and half of `free_bytes`.
    fn new(reserved_bytes: &'a AtomicU64, byte_count: u64, free_bytes: u128) -> Option<Self> {
        let total_bytes = reserved_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        let reservation = Self { reserved_bytes, byte_count };
        let max_bytes = free_bytes.saturating_sub(MIN_FREE_BYTES).min(free_bytes / 2);
        (u128::from(total_bytes) <= max_bytes).then_some(reservation)
    }
}

impl Drop for DiskReservation<'_> {
    fn drop(&mut self) {
        self.reserved_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

fn measure_free_bytes(directory: &Path) -> io::Result<u128> {
    let statistics = statvfs(directory)?;
    Ok(u128::from(statistics.blocks_available()) * u128::from(statistics.fragment_size()))
}

/// Returns the absolute form of `path`, unless the final rename would fail.
fn check_destination(path: &Path, is_directory: bool) -> io::Result<PathBuf> {
    let is_empty_directory = path.read_dir().is_ok_and(|mut entries| entries.next().is_none());
    if is_directory && path.symlink_metadata().is_ok() && !is_empty_directory {
        let message = "it exists; a directory needs a new path or an empty directory";
        Err(io::Error::new(ErrorKind::AlreadyExists, message))
    } else if !is_directory && (path.is_dir() || path.to_string_lossy().ends_with('/')) {
        Err(io::Error::new(ErrorKind::IsADirectory, "the path must name a file"))
    } else {
        std::path::absolute(path)
    }
}

/// Opens and locks the file at `path`. It must not be a link, or accessible to other users.
fn open_partial_file(path: &Path) -> Result<File, VaultError> {
    let options = File::options().read(true).append(true).mode(0o600).clone();
    let result = match path.symlink_metadata() {
        Ok(metadata) if metadata.is_file() && metadata.mode() & 0o077 == 0 => options.open(path),
        Ok(_) => fs::remove_file(path).and_then(|()| { options }.create_new(true).open(path)),
        Err(_) => { options }.create_new(true).open(path),
    };
    let file = result.map_err(VaultError::for_path(path))?;
    // The previous holder of the lock may have renamed the file to its destination.
    let get_inode =
        |metadata: io::Result<fs::Metadata>| metadata.ok().map(|metadata| metadata.ino());
    if lock_linked_file(&file)? && get_inode(path.symlink_metadata()) == get_inode(file.metadata())
    {
        Ok(file)
    } else {
        Err(VaultError::TransferInProgress)
    }
}

/// Truncates `file` before its first chunk that differs from `digests`, and returns the new length.
fn keep_valid_prefix(file: &File, digests: &[Digest]) -> io::Result<u64> {
    let (mut chunk, mut valid_bytes) = (Vec::with_capacity(CHUNK_BYTES), 0);
    for digest in digests {
        chunk.clear();
        file.take(CHUNK_BYTES as u64).read_to_end(&mut chunk)?;
        if hash_content(&chunk) != *digest {
            break;
        }
        valid_bytes += chunk.len() as u64;
    }
    file.set_len(valid_bytes)?;
    Ok(valid_bytes)
}

/// Creates the directory `path` from resolved `entries` and the `stream` of their files.
fn extract_directory(mut stream: &File, entries: &[DirectoryEntry], path: &Path) -> io::Result<()> {
    let temporary = create_sibling_directory(path)?;
    let list_paths = || entries.iter().map(|entry| temporary.path().join(&entry.path));
    stream.rewind()?;
    for (entry, entry_path) in entries.iter().zip(list_paths()) {
        if let Some(size_bytes) = entry.size_bytes {
            let mut file =
                File::options().write(true).create_new(true).mode(0o600).open(entry_path)?;
            io::copy(&mut stream.take(size_bytes), &mut file)?;
        } else {
            DirBuilder::new().mode(0o700).create(entry_path)?;
        }
    }
    for entry_path in list_paths().chain([temporary.path().to_owned()]) {
        File::open(entry_path)?.sync_all()?;
    }
    rename_durably(temporary.path(), path)
}

fn create_sibling_directory(path: &Path) -> io::Result<TempDir> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(TEMPORARY_PREFIX).permissions(Permissions::from_mode(0o700));
    builder.tempdir_in(get_parent(path)?)
}

fn rename_durably(source: &Path, destination: &Path) -> io::Result<()> {
    fs::rename(source, destination)?;
    File::open(get_parent(destination)?)?.sync_all()
}

fn get_parent(path: &Path) -> io::Result<&Path> {
    path.parent().ok_or(ErrorKind::InvalidInput.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_leave_one_gibibyte_and_half_of_the_free_space() {
        let reserved_bytes = AtomicU64::new(0);
        assert!(DiskReservation::new(&reserved_bytes, 1, 1 << 30).is_none());
        let reservation = DiskReservation::new(&reserved_bytes, 4 << 30, 8 << 30).unwrap();
        assert!(DiskReservation::new(&reserved_bytes, 1, 8 << 30).is_none());
        drop(reservation);
        assert_eq!(reserved_bytes.load(Ordering::Relaxed), 0);
    }
}
