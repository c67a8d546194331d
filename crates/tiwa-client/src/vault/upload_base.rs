//! Reads the version that a write of chunks, or over chunks, replaces.

use std::{
    convert::Infallible,
    future::pending,
    ops::ControlFlow::{Break, Continue},
    path::Path,
    sync::Arc,
};

use futures_util::{FutureExt, future::OptionFuture};

use super::{
    PutMode, VaultError, check_name,
    chunk_ledger::{ChunkLedger, LatestVersion, SavedTree},
    companion::{Companion, CompanionKey},
    index::{CachedRecord, Intent, derive_record_index},
    pack_reader::PackRetries,
    retry::retry_on_conflict,
    root::Root,
    transfer::ChunkStore,
    tree::{keys::TreeKeys, merge::Baseline, reader::TreeRead},
    write::RecordWriter,
    write::{ContentKind, NewRoot, WriteBase},
};
use crate::{ReadHint, stopwatch::Stopwatch};

/// The version from which an upload starts.
pub struct UploadBase {
    pub latest: LatestVersion,
    /// Whether this device has not read its content, and has a baseline to merge it.
    pub needs_merge: bool,
    /// That of the uploaded directory, if it is a known copy of this tree.
    pub baseline: Option<Baseline>,
    /// The read that found it, unless the upload has since written a marker.
    pub write_base: Option<WriteBase>,
}

/// What the caller of [`ChunkStore::read_root`] has already read.
#[derive(Default)]
pub struct PrefetchedRoot {
    pub content: Option<Vec<u8>>,
    pub companion: Option<Companion>,
}

impl From<Option<Vec<u8>>> for PrefetchedRoot {
    fn from(content: Option<Vec<u8>>) -> Self {
        Self { content, companion: None }
    }
}

impl UploadBase {
    /// Returns this version if the device holds its receipts, and a write of `root` would change nothing:
    /// not the content, its chunks, their time of checking, nor the state of an interrupted write.
    pub fn find_unchanged_record(
        &self,
        record_index: u64,
        root: &NewRoot,
        ledger: &ChunkLedger,
        loss_time_ms: u64,
    ) -> Option<&CachedRecord> {
        let (index, tree) = (&self.write_base.as_ref()?.index, &self.latest.tree.as_ref()?.root);
        let is_unchanged = !self.needs_merge
            && (tree.digest, tree.checked_at_ms) == (root.root.get_digest(), loss_time_ms)
            && self.latest.chunks.keys().eq(&root.chunk_ids)
            && ledger.chunks.is_empty()
            && index.intents.iter().all(|intent| intent.record_index != record_index);
        index.records.get(&record_index).filter(|record| is_unchanged && record.proof.is_some())
    }
}

impl LatestVersion {
    pub(super) fn without_chunks(record: Option<&CachedRecord>, is_confirmed: bool) -> Self {
        let has_content = record.and_then(CachedRecord::as_content).is_some();
        let version = record.map(|record| record.version);
        Self {
            version,
            chunks: Arc::default(),
            tree: None,
            companion: None,
            is_confirmed,
            has_content,
        }
    }
}

impl ChunkStore<'_> {
    /// Lists the chunks of exactly the version `latest`, if that is chunked and confirmed. It downloads
    /// what the caller has not, and fails with [`VaultError::Contention`] if the record
    /// has another version by now.
    pub(super) async fn read_root(
        self,
        record_index: u64,
        latest: Option<&CachedRecord>,
        is_confirmed: bool,
        PrefetchedRoot { content, companion }: PrefetchedRoot,
        retries: PackRetries,
    ) -> Result<LatestVersion, VaultError> {
        let mut result = LatestVersion::without_chunks(latest, is_confirmed);
        let Some(record) = latest.filter(|record| is_confirmed && record.is_chunked()) else {
            return Ok(result);
        };
        let content = match content {
            Some(content) => content,
            None => {
                let read = self
                    .vault
                    .isolate_downloads()
                    .read_record(record_index, latest, ReadHint::None)
                    .await?;
                read.filter(|(read, _)| read.version == record.version)
                    .ok_or(VaultError::Contention)?
                    .1
            }
        };
        match Root::from_content(&content)? {
            None => {}
            Some(Root::Stream(root)) => result.chunks = root.list_chunks().into(),
            Some(Root::Tree(mut root)) => {
                let read_companion = async {
                    Ok(match (&root.sealed_secret, companion) {
                        (None, _) => None,
                        _ if record.is_fired() => Some(Companion::default()),
                        (_, None) => Some(Box::pin(self.read_companion(record_index)).await?),
                        (_, companion) => companion,
                    })
                };
                let read_nodes = Box::pin(self.read_tree(&root, None, Some(record_index), retries));
                let read;
                (read, result.companion) = tokio::try_join!(read_nodes, read_companion)?;
                let key = result.companion.as_ref().and_then(|companion| companion.key.as_ref());
                if result.companion.is_some() {
                    CompanionKey::open_root(key, &mut root);
                }
                let mut chunks = read.list_chunks(root.owner_secret.as_ref());
                for (record_id, secret) in chunks.iter_mut().filter(|_| key.is_some()) {
                    *secret =
                        key.zip(secret.as_ref()).map(|(key, it)| key.mask_secret(record_id, it));
                }
                result.chunks = chunks.into();
                if let TreeRead::Complete(manifest) = read {
                    result.tree = Some(Arc::new(SavedTree { root, manifest }));
                } else if self.vault.has_later_version(record_index, record.version).await {
                    return Err(VaultError::Contention);
                }
            }
        }
        Ok(result)
    }
}

impl RecordWriter<'_> {
    /// Fails before the first chunk is sent if the root could not be saved. If `directory`, or without one
    /// the stream, has a baseline, the root may replace a version that this device has not read.
    pub(super) async fn check_upload(
        self,
        name: &str,
        mode: PutMode,
        kind: ContentKind,
        directory: Option<&Path>,
    ) -> Result<UploadBase, VaultError> {
        let record_index = derive_record_index(&self.vault.seed, name);
        retry_on_conflict((), |()| async move {
            let (mut base, prefetched) = Box::pin(self.read_base_and_root(name, mode)).await?;
            let cached = base.index.records.get(&record_index);
            let digest = cached.and_then(CachedRecord::as_content).map(|existing| existing.digest);
            let may_merge = kind.is_directory
                && cached.and_then(CachedRecord::to_info).is_some_and(|it| it.is_directory);
            // The digest is not known yet. Only a creation is assumed to repeat the same content.
            let intent =
                Intent { record_index, content_digest: digest.filter(|_| mode == PutMode::Create) };
            let authorize = |WriteBase { index, is_confirmed, .. }: &WriteBase| {
                self.authorize_write(index, intent, mode, Some(kind), *is_confirmed)
            };
            let needs_merge = match digest.map_or(Ok(()), |_| authorize(&base)) {
                Err(VaultError::UnseenVersion) if may_merge => true,
                result => result.map(|()| false)?,
            };
            let (record, retries) =
                (base.index.records.get(&record_index), PackRetries::UntilTimeout);
            let latest = match self
                .vault
                .as_chunk_store()
                .read_root(record_index, record, base.is_confirmed, prefetched, retries)
                .await
            {
                Err(VaultError::Contention) => return Ok(Continue(())),
                result => result?,
            };
            let baseline = latest.tree.as_ref().filter(|_| may_merge).and_then(|tree| {
                let keys = TreeKeys::derive(&self.vault.seed, tree.root.salt);
                self.vault.state.load_baseline(keys.derive_copy_id(directory))
            });
            if let Some(digest) = digest.filter(|_| needs_merge) {
                baseline.as_ref().ok_or(VaultError::UnseenVersion)?;
                base.accept_content(record_index, digest);
                authorize(&base)?;
            }
            Ok(Break(UploadBase { latest, needs_merge, baseline, write_base: Some(base) }))
        })
        .await
    }

    /// Like [`Self::read_base_and_content`], and reads the companion beside the cached root of a release.
    async fn read_base_and_root(
        self,
        name: &str,
        mode: PutMode,
    ) -> Result<(WriteBase, PrefetchedRoot), VaultError> {
        let record_index = derive_record_index(&self.vault.seed, name);
        let cached = self.vault.state.load_index()?.records.remove(&record_index);
        let has_release =
            cached.is_some_and(|it| it.is_chunked() && it.as_release().is_some() && !it.is_fired());
        let successor_count = self.vault.count_successors(record_index);
        let companion = OptionFuture::from(
            has_release.then(|| self.vault.as_chunk_store().read_companion(record_index)),
        );
        let companion = Box::pin(companion.map(|read| read?.ok())).shared();
        let (base, content) = tokio::select! {
            read = Box::pin(self.read_base_and_content(name, mode)) => read?,
            never = companion.clone().then(|_| pending::<Infallible>()) => match never {},
        };
        // The key of a record that has fired meanwhile must not open the root of its successor.
        let is_same_record = self.vault.count_successors(record_index) == successor_count;
        let companion = if is_same_record { companion.await } else { None };
        // An absence may precede the root that was read beside it.
        Ok((base, PrefetchedRoot { content, companion: companion.filter(|it| it.key.is_some()) }))
    }

    /// Like [`Self::read_write_base`]. If the cached version is a root, the same read returns the content.
    async fn read_base_and_content(
        self,
        name: &str,
        mode: PutMode,
    ) -> Result<(WriteBase, Option<Vec<u8>>), VaultError> {
        let record_index = derive_record_index(&self.vault.seed, name);
        let cached = self.vault.state.load_index()?.records.remove(&record_index);
        if cached.as_ref().is_some_and(|record| record.is_chunked() && !record.is_fired()) {
            let reader = self.vault.isolate_downloads();
            match reader.read_record(record_index, cached.as_ref(), ReadHint::None).await {
                Ok(Some((record, content))) if !record.is_fired() => {
                    check_name(record.as_content(), name)?;
                    let index = self.vault.cache_records(&[(record_index, record.clone())])?;
                    if index
                        .records
                        .get(&record_index)
                        .is_some_and(|it| it.version == record.version)
                    {
                        let base =
                            WriteBase { index, is_confirmed: true, age: Some(Stopwatch::start()) };
                        return Ok((base, Some(content)));
                    }
                }
                Err(error @ VaultError::Client(_)) => return Err(error),
                _ => {}
            }
        }
        Ok((self.read_write_base(name, mode, true).await?, None))
    }
}
