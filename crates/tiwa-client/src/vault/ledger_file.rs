//! The encrypted file of one name's [`ChunkLedger`], and the deletion of unused chunks.

use std::{
    collections::BTreeSet,
    fs::{self, File, TryLockError},
    os::unix::fs::MetadataExt,
    time::Duration,
};

use rand::seq::SliceRandom;
use tiwa_crypto::keys::RecordId;

use super::{
    ProgressCallback, Vault, VaultError,
    chunk_ledger::{ChunkLedger, LatestVersion, Upload},
    index::CachedRecord,
    pack_reader::PackRetries,
    root::{CHUNK_BYTES, ChunkSecret, Root},
    state::StateDirectory,
    transfer::ChunkStore,
    transfer::{ChunkJob, Transfer},
};
use crate::{Plaintext, ReadHint, Version};

/// A transfer that has not advanced for this long is abandoned.
const TRANSFER_RETENTION: Duration = Duration::from_secs(14 * 24 * 3600);
/// About what the deletion of one chunk moves.
const DELETION_BYTES: u64 = 64 << 10;

/// Exclusive access to a ledger. Its file exists only while it lists a chunk.
pub struct LedgerFile<'a> {
    pub ledger: ChunkLedger,
    /// The version that the upload has read, so that the write of its root need not.
    pub latest: Option<LatestVersion>,
    state: &'a StateDirectory,
    file_name: String,
    _lock_file: File,
}

fn format_file_name(record_index: u64) -> String {
    format!("chunks-{record_index:016x}")
}

/// Returns the record index if `file_name` is that of a ledger.
pub fn parse_ledger_file_name(file_name: &str) -> Option<u64> {
    let record_index = u64::from_str_radix(file_name.strip_prefix("chunks-")?, 16).ok()?;
    (format_file_name(record_index) == file_name).then_some(record_index)
}

impl StateDirectory {
    /// Returns a copy of a ledger, without locking it.
    pub fn load_ledger(&self, record_index: u64) -> Result<ChunkLedger, VaultError> {
        self.load_cache(&format_file_name(record_index))
    }

    /// Fails at once if another task or process holds the ledger.
    pub fn lock_ledger(&self, record_index: u64) -> Result<LedgerFile<'_>, VaultError> {
        let file_name = format_file_name(record_index);
        loop {
            let lock_file = self.open_lock_file(&format!("{file_name}.lock"))?;
            if lock_linked_file(&lock_file)? {
                let ledger = self.load_ledger(record_index)?;
                return Ok(LedgerFile {
                    ledger,
                    latest: None,
                    state: self,
                    file_name,
                    _lock_file: lock_file,
                });
            }
        }
    }
}

/// Whether the file of a transfer has been unchanged for [`TRANSFER_RETENTION`].
pub fn is_transfer_expired(entry: &fs::DirEntry) -> bool {
    let modified_at = entry.metadata().and_then(|metadata| metadata.modified());
    modified_at.ok().and_then(|time| time.elapsed().ok()) > Some(TRANSFER_RETENTION)
}

/// Locks `file` without waiting. Returns false if its previous holder has removed it.
pub fn lock_linked_file(file: &File) -> Result<bool, VaultError> {
    match file.try_lock() {
        Ok(()) => Ok(file.metadata().map_err(VaultError::Stream)?.nlink() > 0),
        Err(TryLockError::WouldBlock) => Err(VaultError::TransferInProgress),
        Err(TryLockError::Error(error)) => Err(VaultError::Stream(error)),
    }
}

impl LedgerFile<'_> {
    /// Stores that a write over `latest` starts, whose content has `chunk_ids` if it is chunked. Returns
    /// the upload for [`Self::revert_write`]. Fails if one of those chunks may be deleted.
    pub fn begin_write(
        &mut self,
        latest: &LatestVersion,
        chunk_ids: Option<&BTreeSet<RecordId>>,
    ) -> Result<Option<Upload>, VaultError> {
        self.ledger.prepare_write(latest, chunk_ids.unwrap_or(&BTreeSet::new()));
        let previous_upload = self.ledger.get_upload();
        let is_outdated = chunk_ids.is_some_and(|ids| !self.ledger.publish_upload(latest, ids));
        self.store_ledger()?;
        if is_outdated { Err(VaultError::Contention) } else { Ok(previous_upload) }
    }

    /// Undoes [`Self::begin_write`] after the write of a root that took no effect.
    pub fn revert_write(&mut self, previous_upload: Option<Upload>) -> Result<(), VaultError> {
        self.ledger.withdraw_root(previous_upload);
        self.store_ledger()
    }

    /// Ignores a full disk, which must not hide the saved write and leaves the same state as a crash.
    pub fn complete_write(&mut self, chunk_ids: Option<&BTreeSet<RecordId>>) {
        self.ledger.record_saved_write(chunk_ids.unwrap_or(&BTreeSet::new()));
        let _ = self.store_ledger();
    }

    pub fn store_ledger(&self) -> Result<(), VaultError> {
        if self.ledger.chunks.is_empty() {
            self.state.remove_file(&self.file_name)
        } else {
            self.state.store_cache(&self.file_name, &self.ledger)
        }
    }
}

impl Drop for LedgerFile<'_> {
    /// Remaining lock files would show how many large records the owner has.
    fn drop(&mut self) {
        let _ = fs::remove_file(self.state.path.join(format!("{}.lock", self.file_name)));
    }
}

impl Vault {
    /// Deletes the chunks of the content that this device has overwritten or removed, and of uploads
    /// that it has not resumed for 14 days. An application calls this after each put and removal.
    /// It does not retry through an outage. An error affects no record, and the next call continues.
    pub async fn delete_unused_chunks(
        &self,
        on_progress: ProgressCallback<'_>,
    ) -> Result<(), VaultError> {
        let entries =
            fs::read_dir(&self.state.path).map_err(VaultError::for_path(&self.state.path))?;
        for entry in entries.flatten().collect::<Vec<_>>() {
            let Some(record_index) = entry.file_name().to_str().and_then(parse_ledger_file_name)
            else {
                continue;
            };
            let is_expired = is_transfer_expired(&entry);
            if !is_expired && self.state.load_ledger(record_index)?.list_unused_chunks().is_empty()
            {
                continue;
            }
            let mut file = match self.state.lock_ledger(record_index) {
                Err(VaultError::TransferInProgress) => continue,
                result => result?,
            };
            // A ledger from a backup may list chunks that the record has since come to hold.
            let cached = self.state.load_index()?.records.remove(&record_index);
            let reader = self.isolate_downloads();
            // A cached root is probably the latest version, whose content is needed.
            let hint = match &cached {
                Some(record) if !record.is_chunked() => ReadHint::KnownVersion(record.version),
                _ => ReadHint::None,
            };
            let (record, content) =
                reader.read_record(record_index, cached.as_ref(), hint).await?.unzip();
            self.cache_records(record.clone().map(|record| (record_index, record)).as_slice())?;
            let latest = self
                .as_chunk_store()
                .read_root(record_index, record.as_ref(), true, content.into(), PackRetries::Never)
                .await?;
            file.ledger.forget_chunks(latest.chunks.keys());
            let (moved, _) = self.as_chunk_store().read_moved_chunks(record_index).await?;
            let moved_ids =
                Vec::from_iter(file.ledger.chunks.keys().copied().filter(|it| moved.has_chunk(it)));
            file.ledger.forget_chunks(&moved_ids);
            // After a failure, such as a lack of tokens, the upload expires again 14 days later.
            if is_expired
                && file.ledger.has_unpublished_upload()
                && Box::pin(self.as_chunk_store().rewrite_record(record_index, latest.version))
                    .await
                    .is_ok()
            {
                file.ledger.abandon_upload();
            }
            file.store_ledger()?;
            Box::pin(self.as_chunk_store().delete_ledger_chunks(
                record_index,
                &mut file,
                latest,
                on_progress,
            ))
            .await?;
        }
        Ok(())
    }
}

impl ChunkStore<'_> {
    /// Deletes the unused chunks in `file`, and then the record's companion unless `latest` needs that.
    async fn delete_ledger_chunks(
        self,
        record_index: u64,
        file: &mut LedgerFile<'_>,
        latest: LatestVersion,
        on_progress: ProgressCallback<'_>,
    ) -> Result<(), VaultError> {
        let mut unused = file.ledger.list_unused_chunks();
        let mut masked = Vec::from_iter(
            unused.iter_mut().filter(|(record_id, it)| it.derive_keys().record_id() != *record_id),
        );
        let is_companion_needed = latest.companion.is_some();
        let companion = match latest.companion {
            None if !masked.is_empty() => self.read_companion(record_index).await?,
            companion => companion.unwrap_or_default(),
        };
        if let Some(key) = &companion.key {
            masked.iter_mut().for_each(|(record_id, it)| *it = key.mask_secret(record_id, it));
        }
        // One masked entry stays until the companion is deleted, so that the next call continues.
        let last_id = masked.pop().map(|(record_id, _)| *record_id);
        let mut forget_chunk = |record_id| {
            file.ledger.chunks.remove(&record_id);
            file.store_ledger()
        };
        let on_deleted = |record_id| match Some(record_id) == last_id {
            true => Ok(()),
            false => forget_chunk(record_id),
        };
        self.delete_chunks(unused, on_progress, on_deleted).await?;
        if !is_companion_needed {
            self.delete_companion(record_index, &companion).await?;
        }
        last_id.map_or(Ok(()), forget_chunk)
    }

    /// Drops this device's write access to the chunks of `root`, which is about to get a release, or
    /// whose release has fired.
    pub(super) async fn forget_released_chunks(
        self,
        record_index: u64,
        root: &Root,
    ) -> Result<(), VaultError> {
        let ledger = self.vault.state.load_ledger(record_index)?;
        if ledger.chunks.is_empty() {
            return Ok(());
        }
        let chunks = match root {
            Root::Stream(root) => root.list_chunks(),
            Root::Tree(tree) => {
                let read = self.read_tree(tree, None, Some(record_index), PackRetries::Never);
                match Box::pin(read).await {
                    // An outage must not keep the owner from changing a release that is already set.
                    Err(_) if tree.owner_secret.is_none() => return Ok(()),
                    read => read?.list_chunks(None),
                }
            }
        };
        if chunks.keys().any(|record_id| ledger.get_state(record_id).is_some()) {
            let mut file = self.vault.state.lock_ledger(record_index)?;
            file.ledger.forget_chunks(chunks.keys());
            file.store_ledger()?;
        }
        Ok(())
    }

    /// Replaces `version` with the same content and release, or with a deletion if it has no content.
    /// That ends an upload which a copy of this device has resumed.
    async fn rewrite_record(
        self,
        record_index: u64,
        version: Option<Version>,
    ) -> Result<(), VaultError> {
        let (record, bytes) = self
            .vault
            .isolate_downloads()
            .read_record(record_index, None, ReadHint::None)
            .await?
            .unzip();
        let record = record.as_ref();
        if record.map(|record| record.version) != version {
            return Err(VaultError::Contention);
        } else if record.is_some_and(CachedRecord::is_fired) {
            return Ok(());
        }
        // A version that this device has saved counts as consent to its release.
        if let Some(cached) = self.vault.state.load_index()?.records.get(&record_index)
            && let Some(hazard) = self.vault.find_unseen_release(record_index, cached)?
        {
            return Err(VaultError::ConsentRequired(vec![hazard]));
        }
        let release = record.and_then(CachedRecord::as_release);
        let draft =
            release.map(|release| self.vault.redraft_release(record_index, release)).transpose()?;
        let name = record.and_then(CachedRecord::get_name).map(str::to_owned);
        let content = name.zip(bytes).map(|(name, content)| (Plaintext { name, content }, draft));
        match content {
            Some(_) => {
                self.vault.write_version(record_index, content, version, false).await.map(drop)
            }
            None => self.vault.write_permanent_marker(record_index, version).await.map(drop),
        }
    }

    /// Deletes `unused` until the first failure, and calls `on_deleted` after each.
    pub(super) async fn delete_chunks(
        self,
        mut unused: Vec<(RecordId, ChunkSecret)>,
        on_progress: ProgressCallback<'_>,
        mut on_deleted: impl FnMut(RecordId) -> Result<(), VaultError>,
    ) -> Result<(), VaultError> {
        // An unavailable chunk must not stop every call at the same point.
        unused.shuffle(&mut rand::rng());
        let total_bytes = unused.len() as u64 * CHUNK_BYTES as u64;
        let mut transfer = Transfer::new(self.vault, Some(total_bytes), on_progress)
            .without_retries()
            .share_connection_if_small(self.vault, unused.len() as u64 * DELETION_BYTES);
        loop {
            while transfer.has_capacity()
                && let Some((record_id, secret)) = unused.pop()
            {
                // A chunk whose owner secret was lost does not fit that of a later root.
                match secret.derive_keys().record_id() == record_id {
                    true => transfer.add_job(record_id, ChunkJob::Delete(secret)),
                    false => on_deleted(record_id)?,
                }
            }
            let Some((record_id, ..)) = transfer.wait_for_job().await? else { break };
            on_deleted(record_id)?;
            transfer.add_completed_bytes(CHUNK_BYTES as u64);
        }
        transfer.close().await;
        Ok(())
    }
}
