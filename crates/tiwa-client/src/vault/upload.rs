//! Saves content of any size: a file of up to 2 MiB as one record, and anything else as a tree.

use std::{
    collections::BTreeSet,
    io,
    ops::ControlFlow::{Break, Continue},
    path::Path,
    sync::Arc,
};

use futures_util::{Stream, StreamExt, stream};
use tiwa_crypto::hash::Digest;

use super::{
    DirectoryEntry, Progress, ProgressCallback, PutMode, RecordInfo, Vault, VaultError,
    chunk_ledger::{ChunkState, LatestVersion},
    index::{CachedRecord, derive_record_index, normalize_name},
    ledger_file::LedgerFile,
    outage::Outage,
    pack_upload::PackUpload,
    retry::{UnknownOutcomes, retry_on_conflict},
    root::{CHUNK_BYTES, Root},
    source::PathFilter,
    staging::erase_abandoned_directories,
    transfer::TransferState,
    tree::{
        keys::TreeKeys,
        manifest::Manifest,
        merge::Baseline,
        writer::{MAX_INLINE_FILE_BYTES, TreeWriter},
    },
    upload_base::UploadBase,
    upload_source::{StreamEntry, UploadSource},
    write::RecordWriter,
    write::{Change, ContentKind, NewRoot},
};
use crate::{ReadHint, Secret, Version};

/// A directory on disk is read again this often while other devices save versions during its upload.
const MAX_MERGE_ATTEMPTS: usize = 4;

/// The arguments of [`Vault::put_path_with`].
#[derive(Clone)]
pub struct PutOptions {
    /// What to do if the name exists.
    pub mode: PutMode,
    /// Gets the relative path of each entry of a directory. If it returns true, the entry and those
    /// below it are not saved.
    pub is_excluded: PathFilter,
    /// Whether to check that each chunk of the replaced version exists before it is reused. That
    /// costs one small read a chunk, and is done anyway after a recorded loss of data.
    pub verifies_chunks: bool,
    /// Gets each symbolic link of a directory whose target is outside it, and so is not saved.
    pub on_external_link: Arc<dyn Fn(&Path) + Send + Sync>,
}

/// What is known of an upload before its content is read.
struct UploadRequest<'a> {
    name: &'a str,
    mode: PutMode,
    content_kind: ContentKind,
    /// What it takes without a version to reuse.
    new_bytes: u64,
    /// Whether it has no chunk, and so needs no marker.
    fits_in_root: bool,
    /// Present for a directory on disk.
    directory: Option<&'a Path>,
}

impl From<PutMode> for PutOptions {
    fn from(mode: PutMode) -> Self {
        Self {
            mode,
            is_excluded: Arc::new(|_| false),
            verifies_chunks: false,
            on_external_link: Arc::new(|_| {}),
        }
    }
}

impl Vault {
    /// Saves `content` under `name`, and returns once 7 members have signed receipts.
    ///
    /// An overwrite keeps the latest version's release and its deadline. It drops the release of an
    /// unconfirmed record, which a lost version may have cancelled. Each [`super::Hazard`] needs consent.
    pub async fn put(
        &self,
        name: &str,
        content: Vec<u8>,
        mode: PutMode,
    ) -> Result<RecordInfo, VaultError> {
        self.put_stream(name, None, stream::iter([Ok(content)]), mode, &|_| {}).await
    }

    /// Like [`Self::put_stream`], for the file or directory at `path`. It fails if a file changes
    /// while it is read. A directory keeps its modification times, executable bits, links and holes.
    pub async fn put_path(
        &self,
        name: &str,
        path: &Path,
        mode: PutMode,
        on_progress: ProgressCallback<'_>,
    ) -> Result<RecordInfo, VaultError> {
        self.put_path_with(name, path, &mode.into(), on_progress).await
    }

    /// Like [`Self::put_path`], with further `options`.
    pub async fn put_path_with(
        &self,
        name: &str,
        path: &Path,
        options: &PutOptions,
        on_progress: ProgressCallback<'_>,
    ) -> Result<RecordInfo, VaultError> {
        // An interrupted update leaves its temporary directory inside the copy.
        if !self.state.is_in_memory() && path.is_dir() {
            erase_abandoned_directories(&self.state.path);
        }
        let mut attempt_count = 0;
        loop {
            let source = UploadSource::open_path(path, options.is_excluded.clone()).await?;
            let is_directory = source.is_directory;
            if attempt_count == 0 {
                source
                    .list_external_links()
                    .iter()
                    .for_each(|link| (options.on_external_link)(link));
            }
            attempt_count += 1;
            match self.as_writer().put_content(name, source, options, on_progress).await {
                Err(VaultError::Contention)
                    if is_directory && attempt_count < MAX_MERGE_ATTEMPTS => {}
                result => return result,
            }
        }
    }

    /// Like [`Self::put`], for up to 8 GiB in bounded memory. With `entries` it saves a directory,
    /// and `content` is the concatenation of its files in that order.
    ///
    /// It uploads only what the replaced version lacks. After an interruption, the next call for
    /// `name` also skips the chunks that are saved. If another device has changed other files of a
    /// directory since this one saved or downloaded it, the new version has the changes of both.
    pub async fn put_stream(
        &self,
        name: &str,
        entries: Option<&[DirectoryEntry]>,
        content: impl Stream<Item = io::Result<Vec<u8>>> + Send,
        mode: PutMode,
        on_progress: ProgressCallback<'_>,
    ) -> Result<RecordInfo, VaultError> {
        let add_time =
            |entry: &DirectoryEntry| StreamEntry { entry: entry.clone(), modified_unix_ms: None };
        let entries = entries.map(|entries| entries.iter().map(add_time).collect());
        self.put_dated_stream(name, entries, content, mode, on_progress).await
    }

    /// Like [`Self::put_stream`], and keeps the modification times of the new and changed `entries`.
    pub async fn put_dated_stream(
        &self,
        name: &str,
        entries: Option<Vec<StreamEntry>>,
        content: impl Stream<Item = io::Result<Vec<u8>>> + Send,
        mode: PutMode,
        on_progress: ProgressCallback<'_>,
    ) -> Result<RecordInfo, VaultError> {
        let source = UploadSource::from_stream(content.boxed(), entries)?;
        self.as_writer().put_content(name, source, &mode.into(), on_progress).await
    }
}

impl RecordWriter<'_> {
    pub(super) async fn put_content(
        self,
        name: &str,
        mut source: UploadSource<'_>,
        options: &PutOptions,
        on_progress: ProgressCallback<'_>,
    ) -> Result<RecordInfo, VaultError> {
        let name = normalize_name(name)?;
        let record = match source.read_inline_content().await? {
            Some(content) => {
                self.apply_change(&name, Change::Inline(content), options.mode, None, &mut None)
                    .await?
            }
            None => Box::pin(self.upload_tree(&name, source, options, on_progress)).await?,
        };
        Ok(record.to_info().expect("the saved version has content"))
    }

    async fn upload_tree(
        self,
        name: &str,
        mut source: UploadSource<'_>,
        options: &PutOptions,
        on_progress: ProgressCallback<'_>,
    ) -> Result<CachedRecord, VaultError> {
        let record_index = derive_record_index(&self.vault.seed, name);
        let mut file = self.vault.state.lock_ledger(record_index)?;
        let total_bytes = source.expected_bytes;
        let on_progress: ProgressCallback<'_> =
            if source.fits_in_root() { &|_| {} } else { on_progress };
        let report_state =
            &|progress| on_progress(Progress { completed_bytes: 0, total_bytes, ..progress });
        let (content_kind, new_bytes) = (source.to_kind(), source.estimate_stored_bytes());
        let preparation = UploadRequest {
            name,
            mode: options.mode,
            content_kind,
            new_bytes,
            fits_in_root: source.fits_in_root(),
            directory: source.directory.as_deref(),
        };
        let (upload_secret, mut base) =
            Box::pin(self.prepare_upload(preparation, &mut file, report_state)).await?;
        let (no_manifest, tree) = (Manifest::default(), base.latest.tree.clone());
        let manifest = tree.as_ref().map_or(&no_manifest, |tree| &tree.manifest);
        let loss_time_ms =
            self.vault.network().list_data_losses().last().map_or(0, |loss| loss.time_ms());
        let mut missing_ids = BTreeSet::new();
        if tree
            .as_ref()
            .is_some_and(|it| options.verifies_chunks || it.root.checked_at_ms < loss_time_ms)
        {
            missing_ids = self
                .vault
                .as_chunk_store()
                .find_missing_chunks(manifest.list_chunk_keys(), report_state)
                .await?;
        }
        let new_salt = || Digest(*upload_secret.derive_secret("tiwa/2/salt", &()).expose_bytes());
        let keys = TreeKeys::derive(
            &self.vault.seed,
            tree.as_ref().map_or_else(new_salt, |it| it.root.salt),
        );
        let (copy_id, baseline) =
            (keys.derive_copy_id(source.directory.as_deref()), base.baseline.take());
        let owner_secret = tree.as_ref().and_then(|tree| tree.root.owner_secret.clone());
        let owner_secret =
            owner_secret.unwrap_or_else(|| upload_secret.derive_secret("tiwa/2/owner-secret", &()));
        let mut writer = TreeWriter::new(keys, owner_secret, upload_secret, manifest, &missing_ids);
        let mut upload = PackUpload::new(self.vault, Some(&mut file), total_bytes, on_progress);
        source.write_entries(&mut writer, &mut upload).await?;
        // A stream has at most a time in milliseconds, and replacing attributes would change every node.
        if source.is_directory && source.directory.is_none() {
            writer.inherit_attributes(manifest);
        }

        let next_baseline = Baseline::new(&writer.keys, &writer.entries);
        let merged_digest = tree.as_ref().filter(|_| base.needs_merge).map(|tree| tree.root.digest);
        let mut is_seen = true;
        if let Some(baseline) = baseline.as_ref().filter(|_| base.needs_merge) {
            is_seen = !writer.merge_entries(baseline, manifest)?;
        }
        let mut new_tree = writer.finish_tree(source.is_directory, loss_time_ms)?;
        upload.finish_chunks(&mut writer).await?;
        if let Some(sealed_secret) = tree.as_ref().and_then(|tree| tree.root.sealed_secret.clone())
        {
            // The replaced version can fire meanwhile, so no root may hold its secret in the clear.
            new_tree.root.owner_secret = None;
            new_tree.root.sealed_secret = (new_tree.root.pack_bytes > 0).then_some(sealed_secret);
        }
        let chunk_ids = new_tree.manifest.list_chunks(None).into_keys().collect();
        let root = NewRoot { root: Root::Tree(new_tree.root), chunk_ids, merged_digest, is_seen };
        // A merge keeps files of the replaced version, even if they are lost.
        if let lost_count @ 1.. = missing_ids.intersection(&root.chunk_ids).count() {
            return Err(VaultError::LostChunks(lost_count));
        }
        if let Some(record) =
            base.find_unchanged_record(record_index, &root, &file.ledger, loss_time_ms)
        {
            if source.is_directory {
                self.vault.state.store_baseline(copy_id, &next_baseline)?;
            }
            return Ok(record.clone());
        }
        if let Some(baseline) = baseline.clone() {
            self.vault.state.store_baseline(copy_id, &baseline.add_candidate(&next_baseline))?;
        }
        let record = match self.save_root(name, &root, options.mode, base, file, on_progress).await
        {
            // A repeat merges the version that another device has saved meanwhile.
            Err(VaultError::UnseenVersion) if baseline.is_some() => {
                return Err(VaultError::Contention);
            }
            result => result?,
        };
        self.vault.state.store_nodes(record_index, new_tree.sealed_nodes);
        if source.is_directory {
            // A full disk must not hide the saved write, and the stored baseline is still safe.
            let _ = self.vault.state.store_baseline(copy_id, &next_baseline);
        }
        Ok(record)
    }

    /// Writes `root` through an outage, unless one of its new chunks is missing before an attempt.
    async fn save_root(
        self,
        name: &str,
        root: &NewRoot,
        mode: PutMode,
        base: UploadBase,
        mut file: LedgerFile<'_>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<CachedRecord, VaultError> {
        file.latest = Some(base.latest);
        let (mut file, mut outage) = (Some(file), Outage::default());
        let (mut unknown, mut first_base) = (UnknownOutcomes::default(), base.write_base);
        let completed_bytes = root.root.get_size_bytes();
        let report_state = |progress| {
            on_progress(Progress {
                completed_bytes,
                total_bytes: Some(completed_bytes),
                ..progress
            })
        };
        loop {
            let attempt = async {
                let locked_file = file.as_mut().expect("apply_change keeps the lock");
                self.end_incomplete_upload(locked_file, &report_state).await?;
                self.apply_change(name, Change::Chunked(root), mode, first_base.take(), &mut file)
                    .await
            };
            match attempt.await {
                Ok(record) => return Ok(record),
                Err(error) => {
                    unknown.record_error(&error);
                    let delay = outage.record_failure(error);
                    tokio::time::sleep(delay.map_err(|error| unknown.select_error(error))?).await
                }
            }
        }
    }

    /// Ends the upload in `file` if a saved chunk is missing. A device with a copy of the ledger can
    /// delete chunks while the record's version is unchanged, and may go on to delete the others.
    async fn end_incomplete_upload(
        self,
        file: &mut LedgerFile<'_>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<(), VaultError> {
        if self
            .vault
            .as_chunk_store()
            .find_missing_chunks(file.ledger.list_saved_chunks(), on_progress)
            .await?
            .is_empty()
        {
            return Ok(());
        }
        file.ledger.end_upload(ChunkState::Replaced);
        file.store_ledger()
    }

    /// Resumes or begins the upload in `file`, and returns its secret. A record without content first
    /// gets a permanent marker as the upload's base version.
    async fn prepare_upload(
        self,
        UploadRequest { name, mode, content_kind, new_bytes, fits_in_root, directory }: UploadRequest<'_>,
        file: &mut LedgerFile<'_>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<(Secret, UploadBase), VaultError> {
        let record_index = derive_record_index(&self.vault.seed, name);
        retry_on_conflict(file, |file| async move {
            let mut base = self.check_upload(name, mode, content_kind, directory).await?;
            self.end_incomplete_upload(file, on_progress).await?;
            let mut upload_secret = file.ledger.begin_upload(&base.latest);
            if fits_in_root {
                return Ok(Break((upload_secret, base)));
            }
            let reusable_bytes = base.latest.tree.as_ref().map_or(0, |tree| tree.root.size_bytes);
            let chunk_count = (new_bytes
                .saturating_sub(reusable_bytes + MAX_INLINE_FILE_BYTES as u64))
            .div_ceil(CHUNK_BYTES as u64);
            let started_chunks = (file.ledger.chunks.values())
                .filter(|(_, state)| matches!(state, ChunkState::Started(_) | ChunkState::Saved));
            self.vault
                .check_token_balance(chunk_count.saturating_sub(started_chunks.count() as u64))?;
            match self.save_base_marker(record_index, &base.latest, on_progress).await {
                Err(error) if error.is_conflict() => return Ok(Continue(file)),
                Err(error) => return Err(error),
                Ok(None) => {}
                Ok(version) => {
                    (base.latest.version, base.write_base) = (version, None);
                    upload_secret = file.ledger.begin_upload(&base.latest);
                }
            }
            Ok(Break((upload_secret, base)))
        })
        .await
    }

    /// Writes a permanent marker over `latest` through an outage, and returns its version. Returns
    /// `None` if `latest` needs none.
    async fn save_base_marker(
        self,
        record_index: u64,
        latest: &LatestVersion,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Option<Version>, VaultError> {
        let mut outage = Outage::default();
        loop {
            let attempt = async {
                if !self.needs_base_marker(record_index, latest).await? {
                    return Ok::<_, VaultError>(None);
                }
                Ok(Some(
                    self.vault.write_permanent_marker(record_index, latest.version).await?.version,
                ))
            };
            let delay = match attempt.await {
                Err(error) if !error.is_conflict() => outage.record_failure(error)?,
                result => return result,
            };
            on_progress(Progress {
                completed_bytes: 0,
                total_bytes: None,
                state: TransferState::Retrying,
            });
            tokio::time::sleep(delay).await;
        }
    }

    /// Whether `latest` is an absence, or a marker that can become one. A marker must not replace an
    /// unconfirmed record, whose loss it would hide, or the base of another device's upload.
    async fn needs_base_marker(
        self,
        record_index: u64,
        latest: &LatestVersion,
    ) -> Result<bool, VaultError> {
        if latest.has_content || !latest.is_confirmed || latest.version.is_none() {
            return Ok(latest.is_confirmed && !latest.has_content);
        }
        let read = self.vault.read_checked(record_index, None, ReadHint::HeaderOnly).await?;
        Ok(!read.is_permanent_marker || read.version != latest.version)
    }
}
