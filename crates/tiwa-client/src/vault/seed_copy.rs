//! Copies the records of an old seed to a new one, with all their attributes.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Mutex,
};

use futures_util::{StreamExt, stream};
use tiwa_crypto::{hash::Digest, size_class::MAX_NAME_BYTES};

use super::{
    Content, PutMode, Vault, VaultError,
    call_window::CallWindow,
    creation::MAX_OVERLAPPED_BYTES,
    download::Body,
    index::{CachedRecord, Index, derive_record_index},
    pack_reader::BlobStream,
    seed_change::{CHANGE_FILE_NAME, ChangeCallback, SeedChange, SeedChangeProgress},
    source::SourceEntry,
    upload_source::UploadSource,
};
use crate::{Plaintext, ReadHint};

/// The small records of one group are in memory together.
const GROUP_SIZE: usize = 256;
pub const MAX_CONCURRENT_RECORDS: usize = 32;

/// The latest version of each name that has content.
pub type Records = BTreeMap<String, CachedRecord>;

impl CachedRecord {
    pub(super) fn has_pending_release(&self) -> bool {
        self.as_release().is_some() && !self.is_fired()
    }

    fn get_digest(&self) -> Option<Digest> {
        self.as_content().map(|summary| summary.digest)
    }
}

fn build_conflict_name(name: &str, digest: Digest) -> String {
    let suffix = format!(" (old phrase {:08x})", digest.to_u64() as u32);
    format!("{}{suffix}", &name[..name.floor_char_boundary(MAX_NAME_BYTES - suffix.len())])
}

impl Vault {
    /// Copies the content of `names` that `change` does not list yet, and stores `change`.
    ///
    /// After the switch the owner may have edited a copy, so other content then gets another name.
    pub(super) async fn copy_records(
        &self,
        source: &Self,
        names: &BTreeSet<String>,
        change: &mut SeedChange,
        on_progress: ChangeCallback<'_>,
    ) -> Result<Records, VaultError> {
        let (mut records, is_switched) = (Records::new(), self.has_previous_seed());
        let (names, target) = (Vec::from_iter(names), self.with_consent_handler(|_| true));
        let mode = if is_switched { PutMode::Create } else { PutMode::Overwrite };
        for (group, group_index) in names.chunks(GROUP_SIZE).zip(0..) {
            on_progress(SeedChangeProgress::Copied(group_index * GROUP_SIZE, names.len()));
            let (mut small_files, mut copies) = (Vec::new(), Vec::new());
            for (name, record, content) in source.read_group(group, change).await? {
                let digest = record.get_digest().expect("the group has only content");
                records.insert(name.clone(), record);
                if change.copies.get(&name).is_some_and(|(copied, _)| *copied == digest) {
                    continue;
                }
                let is_taken = is_switched && self.has_other_content(&name, digest).await?;
                let new_name =
                    if is_taken { build_conflict_name(&name, digest) } else { name.clone() };
                match content {
                    Some(content) if !is_switched => {
                        small_files.push((copies.len(), new_name.clone(), content));
                        copies.push((name, (digest, new_name)));
                    }
                    _ => {
                        let copy =
                            target.copy_record(source, &name, (&new_name, mode), on_progress);
                        let record = Box::pin(copy).await?;
                        let digest = record.get_digest().expect("the record has content");
                        change.copies.insert(name.clone(), (digest, new_name));
                        self.state.store_cache(CHANGE_FILE_NAME, change)?;
                        records.insert(name, record);
                    }
                }
            }
            let mut first_error = None;
            let mut add_copy = |index: usize, result: Result<_, _>| match result {
                Ok(_) => change.copies.extend([copies[index].clone()]),
                Err(error) => _ = first_error.get_or_insert(error),
            };
            let (options, window) = (mode.into(), &mut CallWindow::default());
            let result = Box::pin(target.as_writer().put_group(
                &small_files,
                &options,
                window,
                &mut add_copy,
            ))
            .await;
            self.state.store_cache(CHANGE_FILE_NAME, change)?;
            first_error.map_or(result, Err)?;
        }
        on_progress(SeedChangeProgress::Copied(names.len(), names.len()));
        Ok(records)
    }

    /// Reads and caches the records of `names` that have content. It also returns content that is small.
    async fn read_group(
        &self,
        names: &[&String],
        change: &SeedChange,
    ) -> Result<Vec<(String, CachedRecord, Option<Vec<u8>>)>, VaultError> {
        let (cache, reader) = (&self.state.load_index()?, &self.queue_downloads());
        let reads = names.iter().map(|&name| reader.read_for_copy(cache, name, change));
        let reads = stream::iter(Vec::from_iter(reads)).buffered(MAX_CONCURRENT_RECORDS);
        let mut group = Vec::new();
        for (name, result) in names.iter().zip(reads.collect::<Vec<_>>().await) {
            let to_error = |error| VaultError::NotMoved((*name).clone(), Box::new(error));
            group.extend(
                result.map_err(to_error)?.map(|(record, it)| ((*name).clone(), record, it)),
            );
        }
        let records =
            group.iter().map(|(name, it, _)| (derive_record_index(&self.seed, name), it.clone()));
        self.cache_records(&Vec::from_iter(records))?;
        Ok(group)
    }

    async fn read_for_copy(
        &self,
        cache: &Index,
        name: &str,
        change: &SeedChange,
    ) -> Result<Option<(CachedRecord, Option<Vec<u8>>)>, VaultError> {
        let record_index = derive_record_index(&self.seed, name);
        let cached = cache.records.get(&record_index);
        let is_small = |record: &CachedRecord| {
            !record.is_chunked()
                && record.as_content().is_some_and(|it| it.size_bytes <= MAX_OVERLAPPED_BYTES)
        };
        let copied_digest = change.copies.get(name).map(|&(digest, _)| digest);
        let known =
            cached.filter(|record| !is_small(record) || record.get_digest() == copied_digest);
        let hint = known.map_or(ReadHint::None, |record| ReadHint::KnownVersion(record.version));
        let latest = self.read_record(record_index, cached, hint).await?;
        Ok(latest.filter(|(record, _)| record.as_content().is_some()).map(|(record, content)| {
            let has_content =
                is_small(&record) && known.is_none_or(|it| it.version != record.version);
            (record, has_content.then_some(content))
        }))
    }

    /// An equal copy is that of an interrupted call.
    async fn has_other_content(&self, name: &str, digest: Digest) -> Result<bool, VaultError> {
        let record_index = derive_record_index(&self.seed, name);
        let index = self.refresh_records(vec![record_index]).await?;
        let existing = index.records.get(&record_index).and_then(CachedRecord::get_digest);
        Ok(existing.is_some_and(|existing| existing != digest))
    }

    /// Copies the latest version of `name` in bounded memory, and returns that version.
    async fn copy_record(
        &self,
        source: &Self,
        name: &str,
        (new_name, mode): (&str, PutMode),
        on_progress: ChangeCallback<'_>,
    ) -> Result<CachedRecord, VaultError> {
        let record_index = derive_record_index(&source.seed, name);
        let (record, bytes) = (source.read_record(record_index, None, ReadHint::None).await?)
            .filter(|(record, _)| record.as_content().is_some())
            .ok_or(VaultError::Contention)?;
        let plaintext = Plaintext { name: name.to_owned(), content: bytes };
        let content = Content::new(plaintext, Some(record.clone()))?;
        let (manifest, keys) =
            (source.read_content_manifest(&content).await?, source.derive_tree_keys(&content));
        let entries = Vec::from_iter(manifest.entries.iter().map(|entry| SourceEntry {
            path: entry.path.clone(),
            kind: entry.kind,
            attributes: keys.as_ref().map(|keys| keys.open_attributes(entry)).unwrap_or_default(),
        }));
        // The upload would report a failed download as one of the local disk.
        let download_error = &Mutex::new(None);
        let files = match &content.body {
            Body::Inline(bytes) => stream::iter([Ok(bytes.clone())]).boxed(),
            Body::Chunked(_) => {
                let blobs = BlobStream::new(source, &manifest, &|_| {});
                stream::try_unfold(blobs, move |mut blobs| async move {
                    let blob = blobs.read_blob().await.map_err(|error| {
                        *download_error.lock().expect("no holder panics") = Some(error);
                        io::Error::from(io::ErrorKind::Interrupted)
                    })?;
                    Ok(blob.map(|blob| (blob, blobs)))
                })
                .boxed()
            }
        };
        let upload_source = if content.is_directory {
            UploadSource::for_directory(files, entries)?
        } else {
            let has_holes = entries.iter().any(|entry| entry.attributes.has_holes);
            UploadSource::for_file(files, Some(content.size_bytes), has_holes)?
        };
        let report_transfer = |progress| on_progress(SeedChangeProgress::Transfer(progress));
        let result = self
            .as_writer()
            .put_content(new_name, upload_source, &mode.into(), &report_transfer)
            .await;
        let download_error = download_error.lock().expect("no holder panics").take();
        match download_error.map_or(result, Err) {
            // The caller has found no other content, so an interrupted call has saved this.
            Ok(_) | Err(VaultError::AlreadyExists) => Ok(record),
            Err(error) => Err(VaultError::NotMoved(name.to_owned(), Box::new(error))),
        }
    }
}
