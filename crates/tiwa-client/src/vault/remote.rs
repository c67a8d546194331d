//! Reads and writes by record index, with their results merged into the index cache.

use std::{future::ready, time::Duration};

use futures_util::FutureExt;
use rand::seq::SliceRandom;

use super::{
    StoredProof, Vault, VaultError,
    call_window::{CallWindow, NextStep},
    catalog::Catalog,
    catalog::decode_catalog_entry,
    index::{
        CachedRecord, CachedRelease, CachedValue, ContentSummary, Firing, Index, Intent,
        NAMED_RECORD_BIT, derive_record_index, hash_content,
    },
    root::Root,
};
use crate::{
    ClientError, CompletedRead, MemberFault, OperationError, Plaintext, ReadHint, ReadValue,
    RecordKeys, ReleaseDraft, Uncertainty, Version, client::WriteOptions,
};

/// Most reads in flight during a repair or a catalog scan.
pub const MAX_CONCURRENT_READS: usize = 8;
/// A listing updates the index file after this many reads, so an interrupted one resumes.
const READS_PER_INDEX_UPDATE: usize = 64;
/// Each of several reads first waits a random time up to this, so that they form no burst.
const MAX_READ_DELAY_MS: u64 = 1000;
/// More reads take longer than that delay anyway.
const MAX_DELAYED_READ_COUNT: usize = 64;

/// Waits before one of `read_count` reads of an owner's records.
pub async fn delay_read(read_count: usize) {
    if read_count > 1 {
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..=MAX_READ_DELAY_MS))).await;
    }
}

impl Vault {
    /// Returns a clone whose large downloads take turns on a second connection, and wait for no other
    /// caller's. On a slow link, the next operation would otherwise time out behind their pieces.
    pub(super) fn isolate_downloads(&self) -> Self {
        Self { client: self.client.isolate_downloads(), ..self.clone() }
    }

    /// Reads a record with `hint`. Returns `None` if it was never written, and otherwise its
    /// version with its content, which is empty unless it was downloaded. `cached` is from an
    /// index that was loaded before this call.
    pub(super) async fn read_record(
        &self,
        record_index: u64,
        cached: Option<&CachedRecord>,
        hint: ReadHint,
    ) -> Result<Option<(CachedRecord, Vec<u8>)>, VaultError> {
        // Unboxed reads and writes enlarge every caller, and overflow an unoptimized stack.
        let read = Box::pin(self.read_checked(record_index, cached, hint)).await?;
        self.summarize_read(record_index, cached, read)
    }

    /// Reads a record with `hint`, and fails if it is unconfirmed or older than `cached`.
    pub(super) async fn read_checked(
        &self,
        record_index: u64,
        cached: Option<&CachedRecord>,
        hint: ReadHint,
    ) -> Result<CompletedRead, VaultError> {
        let result = self.read_last_successor(record_index, hint).await;
        let read =
            self.collect_faults(result, |read| &read.faults).map_err(|error| match error {
                ClientError::Operation {
                    error: OperationError::Unconfirmed(version, Uncertainty::Permanent),
                    ..
                } => VaultError::Lost { has_surviving_version: version.is_some() },
                ClientError::Operation { error: OperationError::Unconfirmed(..), .. } => {
                    match record_index {
                        NAMED_RECORD_BIT.. => VaultError::Unconfirmed,
                        _ => VaultError::UnconfirmedCatalog,
                    }
                }
                error => error.into(),
            })?;
        if let Some(cached) = cached.filter(|cached| read.version < Some(cached.version)) {
            self.evict_superseded_record(record_index, cached, read.version).await?;
        }
        Ok(read)
    }

    /// Like [`Self::read_record`], but returns the surviving version of an unconfirmed record,
    /// which may be older than the cached one.
    pub(super) async fn read_surviving_record(
        &self,
        record_index: u64,
    ) -> Result<Option<(CachedRecord, Vec<u8>)>, VaultError> {
        let result = self.client.read_unconfirmed(&self.derive_keys(record_index)).await;
        self.summarize_read(record_index, None, self.collect_faults(result, |read| &read.faults)?)
    }

    /// Reads the content and the version of a record that the index does not cache. If the network has
    /// lost the latest version, it returns the surviving one.
    pub(super) async fn read_surviving_content(
        &self,
        keys: &RecordKeys,
    ) -> Result<(Option<Vec<u8>>, Option<Version>), VaultError> {
        let mut result = Box::pin(self.client.read(keys, ReadHint::None)).await;
        if let Err(ClientError::Operation {
            error: OperationError::Unconfirmed(_, Uncertainty::Permanent),
            ..
        }) = result
        {
            result = Box::pin(self.client.read_unconfirmed(keys)).await;
        }
        let read = self.collect_faults(result, |read| &read.faults)?;
        let ReadValue::Found(plaintext) = read.value else { return Ok((None, read.version)) };
        Ok((Some(plaintext.content), read.version))
    }

    pub(super) async fn read_surviving_version(
        &self,
        record_index: u64,
    ) -> Result<Option<(u64, CachedRecord)>, VaultError> {
        Ok(self
            .read_surviving_record(record_index)
            .await?
            .map(|(record, _)| (record_index, record)))
    }

    fn summarize_read(
        &self,
        record_index: u64,
        cached: Option<&CachedRecord>,
        read: CompletedRead,
    ) -> Result<Option<(CachedRecord, Vec<u8>)>, VaultError> {
        let Some(version) = read.version else { return Ok(None) };
        let is_fired = read.release.as_ref().is_some_and(|release| release.is_fired);
        let firing = if is_fired { Firing::Seen } else { Firing::NotSeen };
        let plaintext = match read.value {
            ReadValue::Unchanged => {
                let mut record = cached.cloned();
                record.iter_mut().for_each(|record| record.record_firing(firing));
                return Ok(record.map(|record| (record, Vec::new())));
            }
            ReadValue::NotFound => None,
            ReadValue::Found(plaintext) => Some(plaintext),
        };
        let release = read.release.and_then(|release| {
            Some(CachedRelease { policy: release.policy, note: release.note?, firing })
        });
        let value = self.summarize_plaintext(record_index, plaintext.as_ref(), release)?;
        let content = plaintext.map(|plaintext| plaintext.content).unwrap_or_default();
        Ok(Some((CachedRecord { version, value, proof: None }, content)))
    }

    /// Reads a record's latest version, and downloads it only if `index` holds another.
    pub(super) async fn read_latest_version(
        &self,
        index: &Index,
        record_index: u64,
    ) -> Result<Option<(u64, CachedRecord)>, VaultError> {
        let cached = index.records.get(&record_index);
        let hint = cached.map_or(ReadHint::None, |record| ReadHint::KnownVersion(record.version));
        let latest = self.read_record(record_index, cached, hint).await?;
        Ok(latest.map(|(record, _)| (record_index, record)))
    }

    /// Brings `record_indexes` up to date in the cache, in random order, and returns the new index.
    pub(super) async fn refresh_records(
        &self,
        record_indexes: Vec<u64>,
    ) -> Result<Index, VaultError> {
        self.refresh_surviving_records(record_indexes, |_, error| Err(error)).await
    }

    /// Like [`Self::refresh_records`], but calls `on_loss` for each record that has lost data. Unless
    /// that fails, it caches the surviving version.
    pub(super) async fn refresh_surviving_records(
        &self,
        mut record_indexes: Vec<u64>,
        on_loss: impl Fn(u64, VaultError) -> Result<(), VaultError>,
    ) -> Result<Index, VaultError> {
        let on_loss = &on_loss;
        let index = &self.state.load_index()?;
        record_indexes.shuffle(&mut rand::rng());
        let read_count = record_indexes.len();
        // Catalog entries are small, and one read may be part of a cancellation.
        let is_queued = read_count > 1 && record_indexes.iter().any(|&it| it >= NAMED_RECORD_BIT);
        let vault = &if is_queued { self.queue_downloads() } else { self.isolate_downloads() };
        let reads = record_indexes.into_iter().map(|record_index| async move {
            if read_count <= MAX_DELAYED_READ_COUNT {
                delay_read(read_count).await;
            }
            match vault.read_latest_version(index, record_index).await {
                Err(error) if error.is_data_loss() => {
                    let has_version =
                        !matches!(error, VaultError::Lost { has_surviving_version: false });
                    on_loss(record_index, error)?;
                    if has_version {
                        vault.read_surviving_version(record_index).await
                    } else {
                        Ok(None)
                    }
                }
                result => result,
            }
        });
        let (mut records, mut first_error) = (Vec::new(), None);
        let add_read = |read: Result<Option<_>, _>| {
            let mut result = read.map(|record| records.extend(record));
            if records.len() == READS_PER_INDEX_UPDATE {
                result = self.cache_records(&std::mem::take(&mut records)).map(drop);
            }
            first_error = result.err();
            if first_error.is_some() { NextStep::Abort } else { NextStep::Continue }
        };
        CallWindow::default().run_calls(reads, add_read).await;
        let index = self.cache_records(&records)?;
        first_error.map_or(Ok(index), Err)
    }

    /// Saves `plaintext`, or a deletion, unless the record is newer than `base_version`.
    pub(super) async fn write_record(
        &self,
        record_index: u64,
        plaintext: Option<Plaintext>,
        base_version: Option<Version>,
    ) -> Result<CachedRecord, VaultError> {
        let content = plaintext.map(|plaintext| (plaintext, None));
        self.write_version(record_index, content, base_version, true).await
    }

    /// Like [`Self::write_record`], with an optional release. Without `is_seen`, the user has not
    /// seen the content, so this device still may not overwrite it.
    pub(super) async fn write_version(
        &self,
        record_index: u64,
        content: Option<(Plaintext, Option<ReleaseDraft>)>,
        base_version: Option<Version>,
        is_seen: bool,
    ) -> Result<CachedRecord, VaultError> {
        let options = WriteOptions::default();
        self.write_with_barrier(record_index, content, base_version, is_seen, options, ready(()))
            .await
    }

    /// Saves a deletion that no handoff reclaims.
    pub(super) async fn write_permanent_marker(
        &self,
        record_index: u64,
        base_version: Option<Version>,
    ) -> Result<CachedRecord, VaultError> {
        let options = WriteOptions { keeps_marker: true, ..WriteOptions::default() };
        self.write_with_barrier(record_index, None, base_version, false, options, ready(())).await
    }

    /// Like [`Self::write_version`], but only stages the version until `commit_barrier` completes.
    /// The record may need further `options`, which it adds.
    pub(super) async fn write_with_barrier(
        &self,
        record_index: u64,
        content: Option<(Plaintext, Option<ReleaseDraft>)>,
        base_version: Option<Version>,
        is_seen: bool,
        options: WriteOptions,
        commit_barrier: impl Future<Output = ()> + Send,
    ) -> Result<CachedRecord, VaultError> {
        let (plaintext, draft) =
            content.as_ref().map(|(plaintext, draft)| (plaintext, draft.as_ref())).unzip();
        let release = draft.flatten().map(|draft| CachedRelease {
            policy: draft.policy,
            note: draft.note().clone(),
            firing: Firing::NotSeen,
        });
        let value = self.summarize_plaintext(record_index, plaintext, release)?;
        let keys = self.derive_keys(record_index);
        // A scan of the catalog ends at the first absent entry, and so does a chain of successors.
        let options = WriteOptions {
            keeps_marker: options.keeps_marker
                || record_index < NAMED_RECORD_BIT
                || self.count_successors(record_index) > 0,
            ..options
        };
        // With the concrete type, proving that a caller's future is `Send` exceeds the recursion limit.
        let write = self.save_with_options(&keys, content, base_version, options, commit_barrier);
        let saved = write.boxed().await?;
        let version = saved.version();
        let proof = StoredProof { save_proof: saved.proof, configuration: saved.configuration };
        let mut record = CachedRecord { version, value, proof: Some(proof.into()) };
        if is_seen {
            record.mark_seen();
        }
        let cache_result = self.update_index(|index| {
            index.merge_record(record_index, &record);
            index.intents.retain(|intent| *intent != Intent::for_release(record_index));
        });
        // A full disk must not hide that a named record is saved. Catalog scans need the cache.
        if record_index < NAMED_RECORD_BIT {
            cache_result?;
        }
        Ok(record)
    }

    pub(super) fn cache_records(
        &self,
        records: &[(u64, CachedRecord)],
    ) -> Result<Index, VaultError> {
        self.update_index(|index| {
            for (record_index, record) in records {
                index.merge_record(*record_index, record);
            }
        })
    }

    /// Returns the generation in which the record of `keys` would now be created.
    pub(super) fn get_generation(&self, keys: &RecordKeys) -> u64 {
        self.network().get_configuration(&keys.record_id()).id.number
    }

    pub(super) fn derive_keys(&self, record_index: u64) -> RecordKeys {
        self.derive_successor_keys(record_index, self.count_successors(record_index))
    }

    fn summarize_plaintext(
        &self,
        record_index: u64,
        plaintext: Option<&Plaintext>,
        release: Option<CachedRelease>,
    ) -> Result<CachedValue, VaultError> {
        match plaintext {
            None => Ok(CachedValue::Deleted),
            Some(plaintext) if record_index < NAMED_RECORD_BIT => decode_catalog_entry(plaintext),
            Some(Plaintext { name, content })
                if derive_record_index(&self.seed, name) == record_index =>
            {
                let summary = ContentSummary {
                    name: name.clone(),
                    size_bytes: content.len(),
                    digest: hash_content(content),
                    is_seen: false,
                };
                Ok(match (Root::from_content(content)?, release) {
                    (Some(root), release) => {
                        let (size_bytes, digest) =
                            (root.get_size_bytes() as usize, root.get_digest());
                        let summary = ContentSummary { size_bytes, digest, ..summary };
                        CachedValue::Root { summary, release, is_directory: root.is_directory() }
                    }
                    (None, Some(release)) => CachedValue::ContentWithRelease(summary, release),
                    (None, None) => CachedValue::Content(summary),
                })
            }
            Some(_) => Err(VaultError::UnexpectedRecord),
        }
    }

    /// Adds the member faults of `result` to those that [`Self::take_faults`] returns.
    pub(super) fn collect_faults<T>(
        &self,
        result: Result<T, ClientError>,
        get_faults: impl Fn(&T) -> &[MemberFault],
    ) -> Result<T, ClientError> {
        let faults = match &result {
            Ok(output) => get_faults(output),
            Err(ClientError::Operation { faults, .. }) => faults,
            Err(_) => &[][..],
        };
        self.lock_faults().extend(faults);
        result
    }
}

impl Catalog<'_> {
    /// Reads a catalog record without comparing it with the cache. One that may be lost is absent.
    pub(super) async fn read_page_unchecked(
        self,
        record_index: u64,
    ) -> Result<Option<CachedRecord>, VaultError> {
        let result =
            Box::pin(self.vault.client.read(&self.vault.derive_keys(record_index), ReadHint::None))
                .await;
        match self.vault.collect_faults(result, |read| &read.faults) {
            Err(ClientError::Operation {
                error: OperationError::Unconfirmed(_, Uncertainty::Permanent),
                ..
            }) => Ok(None),
            read => {
                Ok(self.vault.summarize_read(record_index, None, read?)?.map(|(record, _)| record))
            }
        }
    }
}
