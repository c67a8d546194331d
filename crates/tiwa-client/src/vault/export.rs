//! Writes records and releases to disk. A sender controls only sanitized names below one directory.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use futures_util::FutureExt;
use nix::sys::statvfs::{Statvfs, statvfs};
use tiwa_crypto::{hash::Digest, size_class::MAX_CONTENT_BYTES};
use tiwa_fs::{create_private_directory, rename_durably};
use tokio::sync::watch;

use super::{
    Content, Progress, ProgressCallback, TransferState, Vault, VaultError,
    destination::{
        check_destination, format_marker_name, is_irreplaceable_directory, move_entries,
    },
    download::Body,
    extraction::OutputPaths,
    file_name::{MAX_FILE_NAME_BYTES, RENAME_LIST_FILE_NAME, Rename},
};
use crate::OpenedEnvelope;

const MIN_FREE_BYTES: u128 = 1 << 30;
/// A small release leaves this much instead, or a tenth of the volume if that is less.
const MIN_FREE_BYTES_AFTER_SMALL_RELEASE: u128 = 256 << 20;
/// A directory with a longer listing is not small, since each entry can take a block.
const MAX_SMALL_LISTING_BYTES: u64 = 64 << 10;
/// The packs of a small release can be half unused.
const MAX_SMALL_CHUNK_BYTES: u64 = 3 * MAX_CONTENT_BYTES as u64;
const MAX_COPY_COUNT: usize = 10_000;
/// A longer extension counts as part of the stem, so that a numbered name fits.
const MAX_EXTENSION_BYTES: usize = MAX_FILE_NAME_BYTES / 2;

/// A finished download whose name Tiwa chose.
pub struct SavedCopy {
    /// The file or directory.
    pub path: PathBuf,
    /// The names that were invalid, unsafe or ambiguous. An application tells the user of them.
    pub renames: Vec<Rename>,
    /// The text file that lists `renames`, if there are any.
    pub rename_list_path: Option<PathBuf>,
}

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
    /// only for the user. Chunks first go to an encrypted file in the state directory, from which
    /// a later call for `path` resumes. An empty mount point or working directory is kept, and gets
    /// its entries one by one once all are decrypted. A later call completes that too.
    ///
    /// It returns the entries whose names the file system could not hold, and were changed. A
    /// directory that has lost chunks gives [`VaultError::IncompleteDirectory`].
    pub async fn save_content(
        &self,
        content: &Content,
        path: &Path,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Vec<Rename>, VaultError> {
        let path = check_destination(path, content).map_err(VaultError::for_path(path))?;
        let parent = path.parent().filter(|_| !is_irreplaceable_directory(&path));
        let move_content = |source: &Path, renames: Vec<Rename>| match parent {
            Some(_) => rename_durably(source, &path).map(|()| renames),
            None => {
                let marker_name = format_marker_name(content);
                self.state.add_output_link(&path.join(&marker_name)).map_err(io::Error::other)?;
                let result = move_entries(source, &path, &marker_name);
                self.state.remove_unused_output_link(&path.join(&marker_name));
                result.map(|()| renames)
            }
        };
        let renames = self
            .write_content(
                content,
                OutputPaths {
                    destination: &path,
                    staging_parent: parent.unwrap_or(&path),
                    partial_key: None,
                },
                on_progress,
                |_| Ok(()),
                move_content,
            )
            .await?;
        // `path` replaces the content's own name.
        let remove_record_name = |rename: Rename| {
            let path = rename.path.split_once('/')?.1.to_owned();
            let original_path = rename.original_path.get(content.name.len() + 1..)?.to_owned();
            Some(Rename { original_path, path })
        };
        self.mark_downloaded(content, &[Some(&path)])
            .map(|()| renames.into_iter().filter_map(remove_record_name).collect())
    }

    /// Like [`Self::save_content`], but never replaces a file. It returns the new path in
    /// `output_directory`, which has the content's name and, if that exists, a number.
    pub async fn save_new_copy(
        &self,
        content: &Content,
        output_directory: &Path,
        on_progress: ProgressCallback<'_>,
    ) -> Result<SavedCopy, VaultError> {
        let directory = create_output_directory(output_directory)?;
        let file_name = content.convert_name(content.select_name_source(&directory));
        let move_content = |source: &Path, renames: Vec<Rename>| {
            let list_source = source.with_file_name(RENAME_LIST_FILE_NAME);
            let move_list = || move_to_unused_path(&list_source, &directory, RENAME_LIST_FILE_NAME);
            let rename_list_path = (!renames.is_empty()).then(move_list).transpose()?;
            let path = move_to_unused_path(source, &directory, &file_name)?;
            Ok(SavedCopy { path, renames, rename_list_path })
        };
        let destination = &directory.join(&file_name);
        let partial_key = content.derive_distinct_name(&file_name).map(|it| destination.join(it));
        let copy = self
            .write_content(
                content,
                OutputPaths { destination, staging_parent: &directory, partial_key },
                on_progress,
                |_| Ok(()),
                move_content,
            )
            .await?;
        self.mark_downloaded(content, &[Some(&copy.path), None]).map(|()| copy)
    }

    /// Creates the subdirectory [`OpenedEnvelope::get_id`] of `output_directory` atomically, and
    /// returns the path of the file or directory in it. It resumes, and never replaces a file.
    ///
    /// Concurrent calls share the counter `reserved_bytes`, and their releases together leave 1 GiB
    /// and half of the free disk space. One of up to 2 MiB only has to leave 256 MiB or a tenth of
    /// the volume. `None` disables both limits.
    pub async fn export_release(
        &self,
        envelope: &OpenedEnvelope,
        output_directory: &Path,
        reserved_bytes: Option<&AtomicU64>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<(Content, SavedCopy), VaultError> {
        let content = self.open_release(envelope).await?;
        let parent = create_output_directory(output_directory)?;
        let subdirectory = parent.join(envelope.get_id());
        let partial_path = self.as_chunk_store().get_partial_path(&subdirectory);
        let reserve_space = |counter| self.reserve_space(&content, &parent, &partial_path, counter);
        let file_name = content.get_file_name();
        let move_content = |source: &Path, renames: Vec<Rename>| {
            rename_durably(source, &source.with_file_name(&file_name))?;
            rename_durably(source.parent().ok_or(ErrorKind::InvalidInput)?, &subdirectory)?;
            let directory = output_directory.join(envelope.get_id());
            let rename_list_path =
                (!renames.is_empty()).then(|| directory.join(RENAME_LIST_FILE_NAME));
            Ok(SavedCopy { path: directory.join(&file_name), renames, rename_list_path })
        };
        let is_retrying = watch::Sender::new(false);
        let on_progress = |progress: Progress| {
            is_retrying.send_replace(progress.state == TransferState::Retrying);
            on_progress(progress);
        };
        let download = Box::pin(async {
            let mut reservation = reserved_bytes.map(reserve_space).transpose()?;
            // Each entry can take a block beyond its bytes.
            let reserve_entries = |entry_count| {
                let Some(reservation) = &mut reservation else { return Ok(()) };
                let block_bytes = read_volume_statistics(&parent)?.fragment_size() as usize;
                let byte_count = entry_count as u64 * block_bytes as u64;
                let is_reserved = byte_count == 0 || reservation.add_bytes(byte_count);
                is_reserved.then_some(()).ok_or(VaultError::DiskSpaceLimit(content.size_bytes))
            };
            self.write_content(
                &content,
                OutputPaths {
                    destination: &subdirectory,
                    staging_parent: &parent,
                    partial_key: None,
                },
                &on_progress,
                reserve_entries,
                move_content,
            )
            .await
        });
        let result = match content.body {
            Body::Chunked(_) => self.run_with_permit(download, is_retrying.subscribe()).await,
            Body::Inline(_) => download.await,
        };
        if result.as_ref().is_err_and(VaultError::is_invalid_release) {
            let _ = fs::remove_file(&partial_path);
        }
        result.map(|copy| (content, copy))
    }

    /// Runs `download` with an export permit, except while it `is_retrying`.
    async fn run_with_permit<T>(
        &self,
        mut download: impl Future<Output = T> + Unpin,
        mut is_retrying: watch::Receiver<bool>,
    ) -> T {
        let mut needs_permit = true;
        loop {
            let _permit = match needs_permit {
                true => Some(self.shared.export_permits.acquire().await),
                false => None,
            };
            tokio::select! {
                output = &mut download => return output,
                _ = is_retrying.wait_for(move |&it| it == needs_permit).map(drop) => needs_permit = !needs_permit,
            }
        }
    }

    fn reserve_space<'a>(
        &self,
        content: &Content,
        output_directory: &Path,
        partial_path: &Path,
        reserved_bytes: &'a AtomicU64,
    ) -> Result<DiskReservation<'a>, VaultError> {
        let (byte_count, max_bytes) = match &content.body {
            Body::Inline(_) => (content.size_bytes, measure_usable_bytes(output_directory, true)?),
            Body::Chunked(root) => {
                let (chunk_bytes, listing_bytes) = root.get_download_bytes();
                let is_small = content.size_bytes <= MAX_CONTENT_BYTES as u64
                    && chunk_bytes <= MAX_SMALL_CHUNK_BYTES
                    && listing_bytes <= MAX_SMALL_LISTING_BYTES;
                // The content is decrypted before its partial file, which may be sparse, is deleted.
                let partial_bytes =
                    partial_path.metadata().map_or(0, |metadata| metadata.blocks() * 512);
                let max_bytes = measure_usable_bytes(output_directory, is_small)?
                    .min(measure_usable_bytes(&self.state.path, is_small)?);
                (content.size_bytes + chunk_bytes.saturating_sub(partial_bytes), max_bytes)
            }
        };
        let reservation = DiskReservation::new(reserved_bytes, byte_count.max(1), max_bytes);
        reservation.ok_or(VaultError::DiskSpaceLimit(content.size_bytes))
    }
}

/// Adds `byte_count` to `reserved_bytes` until it is dropped.
struct DiskReservation<'a> {
    reserved_bytes: &'a AtomicU64,
    byte_count: u64,
    max_bytes: u128,
}

impl<'a> DiskReservation<'a> {
    /// Returns `None` if all reservations together exceed `max_bytes`.
    fn new(reserved_bytes: &'a AtomicU64, byte_count: u64, max_bytes: u128) -> Option<Self> {
        let mut reservation = Self { reserved_bytes, byte_count: 0, max_bytes };
        reservation.add_bytes(byte_count).then_some(reservation)
    }

    /// Returns false if all reservations together then exceed `max_bytes`.
    fn add_bytes(&mut self, byte_count: u64) -> bool {
        self.byte_count += byte_count;
        let total_bytes = self.reserved_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        u128::from(total_bytes) <= self.max_bytes
    }
}

impl Drop for DiskReservation<'_> {
    fn drop(&mut self) {
        self.reserved_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// Returns how many of `free_bytes` releases may take.
fn compute_usable_bytes(free_bytes: u128, volume_bytes: u128, is_small: bool) -> u128 {
    match is_small {
        // Some file systems, such as ramfs, report no size.
        true if volume_bytes == 0 => u128::MAX,
        true => {
            free_bytes.saturating_sub(MIN_FREE_BYTES_AFTER_SMALL_RELEASE.min(volume_bytes / 10))
        }
        false => free_bytes.saturating_sub(MIN_FREE_BYTES).min(free_bytes / 2),
    }
}

fn read_volume_statistics(directory: &Path) -> Result<Statvfs, VaultError> {
    statvfs(directory).map_err(|errno| VaultError::for_path(directory)(errno.into()))
}

fn measure_usable_bytes(directory: &Path, is_small: bool) -> Result<u128, VaultError> {
    let statistics = read_volume_statistics(directory)?;
    let [free_bytes, volume_bytes] = [statistics.blocks_available(), statistics.blocks()]
        .map(|block_count| u128::from(block_count) * u128::from(statistics.fragment_size()));
    Ok(compute_usable_bytes(free_bytes, volume_bytes, is_small))
}

/// Returns the absolute form of `path`.
fn create_output_directory(path: &Path) -> Result<PathBuf, VaultError> {
    let result = create_private_directory(path);
    result.and_then(|()| std::path::absolute(path)).map_err(VaultError::for_path(path))
}

/// Renames `source` to `file_name` in `directory`, with a number if that name exists.
fn move_to_unused_path(source: &Path, directory: &Path, file_name: &str) -> io::Result<PathBuf> {
    let is_extension = |&index: &usize| index > 0 && file_name.len() - index <= MAX_EXTENSION_BYTES;
    let extension_start = file_name.rfind('.').filter(is_extension).filter(|_| source.is_file());
    let (stem, extension) = file_name.split_at(extension_start.unwrap_or(file_name.len()));
    let numbered_names = (2..=MAX_COPY_COUNT).map(|number| {
        let suffix = format!(" ({number}){extension}");
        let stem_bytes = stem.floor_char_boundary(MAX_FILE_NAME_BYTES.saturating_sub(suffix.len()));
        format!("{}{suffix}", &stem[..stem_bytes])
    });
    for name in std::iter::once(file_name.to_owned()).chain(numbered_names) {
        let path = directory.join(name);
        // The rename then replaces only this empty placeholder.
        let reservation =
            if source.is_dir() { fs::create_dir(&path) } else { File::create_new(&path).map(drop) };
        if !reservation.as_ref().is_err_and(|error| error.kind() == ErrorKind::AlreadyExists) {
            return reservation.and_then(|()| rename_durably(source, &path)).map(|()| path);
        }
    }
    Err(ErrorKind::AlreadyExists.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn download_never_replaces_a_file_or_directory() {
        let temporary = tempfile::tempdir().unwrap();
        let (directory, source) = (temporary.path(), &temporary.path().join("content"));
        for expected_name in ["a.b.txt", "a.b (2).txt", "a.b (3).txt"] {
            fs::write(source, expected_name).unwrap();
            let path = move_to_unused_path(source, directory, "a.b.txt").unwrap();
            assert_eq!(path, directory.join(expected_name));
        }
        fs::create_dir(source).unwrap();
        let path = move_to_unused_path(source, directory, "a.b.txt").unwrap();
        assert!(path.is_dir() && path.ends_with("a.b.txt (2)"));
        assert_eq!(fs::read_to_string(directory.join("a.b.txt")).unwrap(), "a.b.txt");
    }

    #[test]
    fn second_download_of_a_name_with_a_253_byte_extension_gets_a_number() {
        let temporary = tempfile::tempdir().unwrap();
        let (directory, source) = (temporary.path(), &temporary.path().join("content"));
        for _ in 0..2 {
            fs::write(source, "").unwrap();
            move_to_unused_path(source, directory, &format!("a.{}", "x".repeat(253))).unwrap();
        }
        assert_eq!(directory.read_dir().unwrap().count(), 2);
    }

    #[test]
    fn reservations_leave_one_gibibyte_and_half_of_the_free_space() {
        let reserved_bytes = AtomicU64::new(0);
        let reserve_bytes = |byte_count, free_bytes| {
            let max_bytes = compute_usable_bytes(free_bytes, 1 << 40, false);
            DiskReservation::new(&reserved_bytes, byte_count, max_bytes)
        };
        assert!(reserve_bytes(1, 1 << 30).is_none());
        let reservation = reserve_bytes(4 << 30, 8 << 30).unwrap();
        assert!(reserve_bytes(1, 8 << 30).is_none());
        drop(reservation);
        assert_eq!(reserved_bytes.load(Ordering::Relaxed), 0);
    }

    #[test]
    fn volume_without_a_size_takes_only_small_releases() {
        assert_eq!(
            [true, false].map(|is_small| compute_usable_bytes(0, 0, is_small) > 0),
            [true, false]
        );
    }

    #[test]
    fn small_releases_leave_256_mebibytes_or_a_tenth_of_the_volume() {
        for (free_mib, volume_mib, expected_mib) in
            [(900, 900, 810), (900, 1 << 20, 644), (256, 1 << 20, 0), (5, 60, 0)]
        {
            assert_eq!(
                compute_usable_bytes(free_mib << 20, volume_mib << 20, true),
                expected_mib << 20
            );
        }
    }
}
