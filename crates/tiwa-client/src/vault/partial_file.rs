//! The encrypted chunks of an unfinished download, in the state directory.
//!
//! Each chunk has a slot of one size. Its key derives from the seed and from the root, which is never
//! stored, so the file is unreadable after a wipe or after the record's removal.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use tiwa_crypto::{
    aead::{AeadKey, NONCE_BYTES, TAG_BYTES},
    hash::Digest,
};

use super::{
    ProgressCallback, Vault, VaultError,
    ledger_file::{is_transfer_expired, lock_linked_file},
    root::{CHUNK_BYTES, Root, get_chunk_indexes},
    source::run_blocking,
    transfer::{ChunkJob, Transfer},
};
use crate::{OperationError, Secret};

const SLOT_BYTES: usize = NONCE_BYTES + CHUNK_BYTES + TAG_BYTES;
/// A download ends once its lost chunks outnumber its stored ones by more than this. Otherwise a
/// sender could occupy an inbox for hours with a root whose chunks were never saved.
const MAX_EXCESS_LOST_COUNT: usize = 8;

/// Exclusive access to the chunks of `root` that are downloaded so far.
pub struct PartialFile {
    pub path: PathBuf,
    file: File,
    seed: Secret,
    root: Root,
    stored_indexes: BTreeSet<usize>,
    /// The latest decrypted chunk and its index, since small files share a chunk.
    cached_chunk: Option<(usize, Vec<u8>)>,
    _lock_file: File,
}

pub fn is_partial_file(file_name: &str) -> bool {
    let digits = file_name.strip_prefix("download-");
    digits.is_some_and(|digits| digits.len() == 16 && u64::from_str_radix(digits, 16).is_ok())
}

impl PartialFile {
    /// A slot that is torn, or that holds a chunk of another root, counts as empty.
    pub fn scan_slots(
        path: PathBuf,
        file: File,
        lock_file: File,
        seed: Secret,
        root: Root,
    ) -> Self {
        let stored_indexes = BTreeSet::new();
        let mut partial_file = Self {
            path,
            file,
            seed,
            root,
            stored_indexes,
            cached_chunk: None,
            _lock_file: lock_file,
        };
        partial_file.stored_indexes = (0..partial_file.root.chunks.len())
            .filter(|&chunk_index| partial_file.read_chunk(chunk_index).is_ok())
            .collect();
        partial_file
    }

    pub fn has_range(&self, range: &Range<u64>) -> bool {
        get_chunk_indexes(range).all(|chunk_index| self.stored_indexes.contains(&chunk_index))
    }

    /// Decrypts the bytes in `range` to `output`.
    pub fn copy_range(&mut self, range: &Range<u64>, mut output: impl Write) -> io::Result<()> {
        for chunk_index in get_chunk_indexes(range) {
            let chunk = match self.cached_chunk.take() {
                Some((cached_index, chunk)) if cached_index == chunk_index => chunk,
                _ => self.read_chunk(chunk_index)?,
            };
            let offset = chunk_index as u64 * CHUNK_BYTES as u64;
            let end = (range.end - offset).min(CHUNK_BYTES as u64) as usize;
            output.write_all(&chunk[range.start.saturating_sub(offset) as usize..end])?;
            self.cached_chunk = Some((chunk_index, chunk));
        }
        Ok(())
    }

    /// Returns the chunk with its zero padding.
    fn read_chunk(&self, chunk_index: usize) -> io::Result<Vec<u8>> {
        let mut slot = vec![0; SLOT_BYTES];
        self.file.read_exact_at(&mut slot, chunk_index as u64 * SLOT_BYTES as u64)?;
        self.derive_key(chunk_index).open_message(&[], &slot).map_err(io::Error::other)
    }

    pub fn write_chunk(&mut self, chunk_index: usize, mut chunk: Vec<u8>) -> io::Result<()> {
        chunk.resize(CHUNK_BYTES, 0);
        let slot = self.derive_key(chunk_index).seal_message(&[], &chunk, &mut rand::rng());
        self.file.write_all_at(&slot, chunk_index as u64 * SLOT_BYTES as u64)?;
        self.stored_indexes.insert(chunk_index);
        Ok(())
    }

    fn derive_key(&self, chunk_index: usize) -> AeadKey {
        let context = (&self.root.chunks[chunk_index], self.root.get_chunk_bytes(chunk_index));
        AeadKey::new(&self.seed.derive_secret("tiwa/1/partial-chunk", &context))
    }
}

impl Vault {
    /// Returns the path of the partial file for the absolute path `destination`.
    pub(super) fn get_partial_path(&self, destination: &Path) -> PathBuf {
        self.state.path.join(self.derive_partial_file_name(destination))
    }

    /// Opens or creates the partial file for `destination`.
    pub(super) async fn open_partial_file(
        &self,
        root: &Root,
        destination: &Path,
    ) -> Result<PartialFile, VaultError> {
        let lock_file = self.state.open_lock_file(&self.derive_partial_file_name(destination))?;
        if !lock_linked_file(&lock_file)? {
            return Err(VaultError::TransferInProgress);
        }
        self.remove_expired_partial_files();
        let path = self.get_partial_path(destination);
        // The lock file's descriptor only appends.
        let file = File::options().read(true).write(true).open(&path);
        let file = file.map_err(VaultError::for_path(&path))?;
        let (seed, root) = (self.seed.clone(), root.clone());
        Ok(run_blocking(move || PartialFile::scan_slots(path, file, lock_file, seed, root)).await)
    }

    /// Adds the chunks of `range` to `file`. If some are lost or stay unavailable, it adds the
    /// others and returns the error of one.
    pub(super) async fn download_missing_chunks(
        &self,
        file: &mut PartialFile,
        range: &Range<u64>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Option<VaultError>, VaultError> {
        let mut transfer = Transfer::new(self, Some(range.end - range.start), on_progress);
        let (mut stored_bytes, mut lost_count, mut chunk_error) = (0, 0, None);
        for chunk_index in get_chunk_indexes(range) {
            let byte_count = file.root.get_chunk_bytes(chunk_index);
            if file.stored_indexes.contains(&chunk_index) {
                stored_bytes += byte_count as u64;
            } else {
                let chunk = file.root.chunks[chunk_index].clone();
                transfer.add_job(chunk_index, ChunkJob::Read(chunk, byte_count));
            }
        }
        transfer.add_completed_bytes(stored_bytes);
        loop {
            match transfer.wait_for_job().await {
                Ok(None) => return Ok(chunk_error),
                Ok(Some((chunk_index, _, chunk))) => {
                    let byte_count = chunk.len() as u64;
                    let result = file.write_chunk(chunk_index, chunk);
                    result.map_err(VaultError::for_path(&file.path))?;
                    transfer.add_completed_bytes(byte_count);
                }
                // The guard is reachable, but every remaining chunk was refused until the timeout.
                Err(error) if error.as_operation_error() == Some(&OperationError::Refused) => {
                    return Ok(Some(error));
                }
                Err(error) => {
                    lost_count += 1;
                    if !error.is_absent_chunk()
                        || lost_count > file.stored_indexes.len() + MAX_EXCESS_LOST_COUNT
                    {
                        return Err(error);
                    }
                    chunk_error = Some(error);
                }
            }
        }
    }

    fn derive_partial_file_name(&self, destination: &Path) -> String {
        let path_bytes = destination.as_os_str().as_encoded_bytes();
        let secret = self.seed.derive_secret("tiwa/1/partial-file", path_bytes);
        format!("download-{:016x}", Digest(*secret.expose_bytes()).to_u64())
    }

    /// A failure only leaves a file for the next download to remove.
    fn remove_expired_partial_files(&self) {
        for entry in fs::read_dir(&self.state.path).into_iter().flatten().flatten() {
            if entry.file_name().to_str().is_some_and(is_partial_file)
                && is_transfer_expired(&entry)
                && let Ok(file) = File::open(entry.path())
                && let Ok(true) = lock_linked_file(&file)
            {
                let _ = fs::remove_file(entry.path());
            }
        }
    }
}
