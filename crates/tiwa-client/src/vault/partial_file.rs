//! The encrypted chunks of an unfinished download, in the state directory.
//!
//! Each pack has a slot, which is encrypted in pages so that a blob is read without the rest. Its key
//! derives from the seed and from the root, which is never stored, so the file is unreadable after a
//! wipe or after the record's removal.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use tiwa_crypto::{
    aead::{AeadKey, NONCE_BYTES, TAG_BYTES},
    hash::Digest,
};

use super::{
    Progress, ProgressCallback, TransferState, VaultError,
    ledger_file::{is_transfer_expired, lock_linked_file},
    pack_reader::PackRetries,
    source::run_blocking,
    transfer::ChunkStore,
    tree::manifest::{Blob, Manifest},
};
use crate::Secret;

const PAGE_BYTES: usize = 16 << 10;
const PAGE_OVERHEAD_BYTES: usize = NONCE_BYTES + TAG_BYTES;

/// Exclusive access to the packs of `manifest` that are downloaded so far.
pub struct PartialFile {
    pub path: PathBuf,
    file: File,
    seed: Secret,
    manifest: Arc<Manifest>,
    /// The position of the slot of each needed pack, by pack index.
    slot_offsets: BTreeMap<usize, u64>,
    stored_indexes: BTreeSet<usize>,
    _lock_file: File,
}

pub fn is_partial_file(file_name: &str) -> bool {
    let digits = file_name.strip_prefix("download-");
    digits.is_some_and(|digits| digits.len() == 16 && u64::from_str_radix(digits, 16).is_ok())
}

impl PartialFile {
    /// It holds the packs with `pack_indexes`. A slot that is torn, or that holds another pack, counts
    /// as empty.
    pub fn scan_slots(
        path: PathBuf,
        [file, lock_file]: [File; 2],
        seed: Secret,
        manifest: Arc<Manifest>,
        pack_indexes: BTreeSet<usize>,
    ) -> Self {
        let get_length = |pack_index: usize| manifest.packs[pack_index].byte_count as usize;
        let mut file_bytes = 0;
        let allocate_slot = |&pack_index: &usize| {
            let (offset, length) = (file_bytes, get_length(pack_index));
            file_bytes += (length + length.div_ceil(PAGE_BYTES) * PAGE_OVERHEAD_BYTES) as u64;
            (pack_index, offset)
        };
        let mut partial_file = Self {
            path,
            file,
            seed,
            manifest: manifest.clone(),
            slot_offsets: pack_indexes.iter().map(allocate_slot).collect(),
            stored_indexes: BTreeSet::new(),
            _lock_file: lock_file,
        };
        partial_file.stored_indexes = (pack_indexes.into_iter())
            .filter(|&index| partial_file.read_range(index, 0..get_length(index)).is_ok())
            .collect();
        partial_file
    }

    pub fn has_blob(&self, blob: &Blob) -> bool {
        blob.pack_index.is_none_or(|index| self.stored_indexes.contains(&(index as usize)))
    }

    /// Returns the content of `blob`. The error's kind is `InvalidData` if its sender made it invalid.
    pub fn read_blob(&self, blob: &Blob) -> io::Result<Vec<u8>> {
        let stored = match blob.pack_index {
            None => self.manifest.inline_bytes[blob.get_range()].to_vec(),
            Some(pack_index) => self.read_range(pack_index as usize, blob.get_range())?,
        };
        blob.open_content(stored).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }

    pub fn write_pack(&mut self, pack_index: usize, pack: &[u8]) -> io::Result<()> {
        let key = self.derive_key(pack_index);
        let seal_page = |(page_index, page): (usize, &[u8])| {
            key.seal_message(&(page_index as u64).to_le_bytes(), page, &mut rand::rng())
        };
        let pages = Vec::from_iter(pack.chunks(PAGE_BYTES).enumerate().map(seal_page));
        self.file.write_all_at(&pages.concat(), self.slot_offsets[&pack_index])?;
        self.stored_indexes.insert(pack_index);
        Ok(())
    }

    fn read_range(&self, pack_index: usize, range: Range<usize>) -> io::Result<Vec<u8>> {
        let (key, pack_bytes) =
            (self.derive_key(pack_index), self.manifest.packs[pack_index].byte_count);
        let slot_offset = *self.slot_offsets.get(&pack_index).ok_or(io::ErrorKind::NotFound)?;
        let mut bytes = Vec::with_capacity(range.len());
        for page_index in range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES) {
            let start = page_index * PAGE_BYTES;
            let mut page =
                vec![0; (pack_bytes as usize - start).min(PAGE_BYTES) + PAGE_OVERHEAD_BYTES];
            let offset = slot_offset + (start + page_index * PAGE_OVERHEAD_BYTES) as u64;
            self.file.read_exact_at(&mut page, offset)?;
            let page = key
                .open_message(&(page_index as u64).to_le_bytes(), &page)
                .map_err(io::Error::other)?;
            bytes.extend(
                &page[range.start.saturating_sub(start)..page.len().min(range.end - start)],
            );
        }
        Ok(bytes)
    }

    fn derive_key(&self, pack_index: usize) -> AeadKey {
        let pack = &self.manifest.packs[pack_index];
        AeadKey::new(
            &self.seed.derive_secret("tiwa/2/partial-pack", &(&pack.copies[0], pack.byte_count)),
        )
    }
}

impl ChunkStore<'_> {
    /// Returns the path of the partial file for the absolute path `destination`.
    pub(super) fn get_partial_path(self, destination: &Path) -> PathBuf {
        self.vault.state.path.join(self.derive_partial_file_name(destination))
    }

    /// Opens or creates the partial file for `destination`, which gets the packs with `pack_indexes`.
    pub(super) async fn open_partial_file(
        self,
        manifest: Arc<Manifest>,
        pack_indexes: BTreeSet<usize>,
        destination: &Path,
    ) -> Result<PartialFile, VaultError> {
        let lock_file =
            self.vault.state.open_lock_file(&self.derive_partial_file_name(destination))?;
        if !lock_linked_file(&lock_file)? {
            return Err(VaultError::TransferInProgress);
        }
        self.remove_expired_partial_files();
        let path = self.get_partial_path(destination);
        // The lock file's descriptor only appends.
        let file = File::options().read(true).write(true).open(&path);
        let file = file.map_err(VaultError::for_path(&path))?;
        let (seed, files) = (self.vault.seed.clone(), [file, lock_file]);
        Ok(run_blocking(move || PartialFile::scan_slots(path, files, seed, manifest, pack_indexes))
            .await)
    }

    /// Adds its missing packs to `file`. If some are lost or stay unavailable, it adds the others and
    /// returns the error of one.
    pub(super) async fn fill_partial_file(
        self,
        file: &mut PartialFile,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Option<VaultError>, VaultError> {
        if file.slot_offsets.is_empty() {
            return Ok(None);
        }
        let (manifest, stored_count) = (file.manifest.clone(), file.stored_indexes.len());
        let (stored, missing): (BTreeSet<usize>, BTreeSet<usize>) =
            file.slot_offsets.keys().partition(|&index| file.stored_indexes.contains(index));
        let [stored_bytes, missing_bytes] = [&stored, &missing].map(|indexes| {
            indexes.iter().map(|&it| u64::from(manifest.packs[it].byte_count)).sum::<u64>()
        });
        let total_bytes = Some(stored_bytes + missing_bytes);
        let report_progress = |Progress { completed_bytes, state, .. }| {
            on_progress(Progress {
                completed_bytes: stored_bytes + completed_bytes,
                total_bytes,
                state,
            })
        };
        report_progress(Progress {
            completed_bytes: 0,
            total_bytes,
            state: TransferState::Running,
        });
        let add_pack = |pack_index, pack: Vec<u8>| {
            file.write_pack(pack_index, &pack).map_err(VaultError::for_path(&file.path))
        };
        let retries = PackRetries::UntilTimeout;
        self.download_packs(
            &manifest.packs,
            missing,
            stored_count,
            retries,
            &report_progress,
            add_pack,
        )
        .await
    }

    fn derive_partial_file_name(self, destination: &Path) -> String {
        let path_bytes = destination.as_os_str().as_encoded_bytes();
        let secret = self.vault.seed.derive_secret("tiwa/1/partial-file", path_bytes);
        format!("download-{:016x}", Digest(*secret.expose_bytes()).to_u64())
    }

    /// A failure only leaves a file for the next download to remove.
    fn remove_expired_partial_files(self) {
        for entry in fs::read_dir(&self.vault.state.path).into_iter().flatten().flatten() {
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
