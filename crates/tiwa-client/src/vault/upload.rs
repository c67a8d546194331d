//! Saves content of any size: as one record up to 2 MiB, and otherwise as chunks and a root.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, Read},
    ops::{
        ControlFlow::{Break, Continue},
        Range,
    },
    path::Path,
};

use futures_util::{Stream, StreamExt, TryStreamExt, stream, stream::BoxStream};
use tiwa_crypto::size_class::MAX_CONTENT_BYTES;

use super::{
    DirectoryEntry, Progress, ProgressCallback, PutMode, RecordInfo, Vault, VaultError,
    chunk_ledger::{ChunkState, LatestVersion},
    index::{CachedRecord, derive_record_index, hash_content, normalize_name},
    ledger_file::LedgerFile,
    listing::{encode_listing, sum_file_sizes},
    outage::Outage,
    retry::{UnknownOutcomes, retry_on_conflict},
    root::{
        CHUNK_BYTES, ChunkSecret, MAX_TOTAL_BYTES, Root, STRUCTURED_PREFIX, locate_listing_copy,
    },
    source::{ConsistentReader, DirectoryReader, list_directory, run_blocking, stream_reader},
    transfer::{ChunkJob, Transfer, TransferState},
    write::{Change, ContentKind},
};
use crate::{ReadHint, Secret, Version};

/// One run of an upload is assumed to send a chunk at most this often. More cost one extra attempt.
const ATTEMPTS_PER_RUN: u64 = 1024;

/// Splits files, followed by their listing and its copy, into chunks.
struct Chunker<'a> {
    /// `None` once it has ended.
    files: Option<BoxStream<'a, io::Result<Vec<u8>>>>,
    listing: Option<Vec<u8>>,
    /// The files must have this length if there is a listing. Otherwise it is an estimate.
    expected_bytes: Option<u64>,
    file_bytes: u64,
    buffer: VecDeque<u8>,
}

impl<'a> Chunker<'a> {
    fn new(
        files: BoxStream<'a, io::Result<Vec<u8>>>,
        entries: Option<&[DirectoryEntry]>,
    ) -> Result<Self, VaultError> {
        Ok(Self {
            files: Some(files),
            listing: entries.map(encode_listing).transpose()?,
            expected_bytes: entries.map(sum_file_sizes),
            file_bytes: 0,
            buffer: VecDeque::new(),
        })
    }

    /// Reads until the buffer has `byte_count` bytes or the stream has ended.
    async fn fill_buffer(&mut self, byte_count: usize) -> Result<(), VaultError> {
        while self.buffer.len() < byte_count
            && let Some(files) = &mut self.files
        {
            let bytes = files.try_next().await.map_err(VaultError::Stream)?;
            self.file_bytes += bytes.as_ref().map_or(0, Vec::len) as u64;
            if self.expected_bytes.max(Some(self.file_bytes)) > Some(MAX_TOTAL_BYTES) {
                return Err(VaultError::ContentTooLarge);
            }
            if bytes.is_none() {
                self.files = None;
                if self.listing.is_some() && self.expected_bytes != Some(self.file_bytes) {
                    let message = "the content's length differs from the total of the entries";
                    return Err(VaultError::Stream(io::Error::other(message)));
                }
            }
            self.buffer.extend(bytes.as_deref().or(self.listing.as_deref()).unwrap_or_default());
        }
        Ok(())
    }

    async fn read_chunk(&mut self) -> Result<Option<Vec<u8>>, VaultError> {
        self.fill_buffer(CHUNK_BYTES).await?;
        if self.buffer.is_empty()
            && let Some(listing) = self.listing.take()
            && !locate_listing_copy(self.file_bytes, Some(listing.len() as u64)).is_empty()
        {
            self.buffer.extend(listing);
        }
        let mut chunk = vec![0; self.buffer.len().min(CHUNK_BYTES)];
        self.buffer.read_exact(&mut chunk).expect("the buffer has that many bytes");
        Ok((!chunk.is_empty()).then_some(chunk))
    }

    /// Returns the expected range of the listing's copy, and the expected length of all chunks.
    fn estimate_layout(&self) -> (Range<u64>, Option<u64>) {
        let listing_bytes = self.listing.as_ref().map(|listing| listing.len() as u64);
        let copy_range = locate_listing_copy(self.expected_bytes.unwrap_or(0), listing_bytes);
        let metadata_bytes = listing_bytes.unwrap_or(0) + copy_range.end - copy_range.start;
        (copy_range, self.expected_bytes.map(|bytes| bytes + metadata_bytes))
    }

    /// Whether `root` has the expected length and the buffered chunks. No chunk has been read yet.
    fn may_equal_root(&self, root: &Root) -> bool {
        let buffer = Vec::from(self.buffer.clone());
        // The last chunk is partial while the stream continues.
        let chunks =
            buffer.chunks(CHUNK_BYTES).filter(|it| it.len() == CHUNK_BYTES || self.files.is_none());
        self.expected_bytes.is_none_or(|bytes| bytes == root.size_bytes)
            && chunks.zip(&root.chunks).all(|(bytes, chunk)| hash_content(bytes) == chunk.digest)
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
    /// while it is read.
    pub async fn put_path(
        &self,
        name: &str,
        path: &Path,
        mode: PutMode,
        on_progress: ProgressCallback<'_>,
    ) -> Result<RecordInfo, VaultError> {
        let file = File::open(path).map_err(VaultError::for_path(path))?;
        let metadata = file.metadata().map_err(VaultError::for_path(path))?;
        let chunker = if metadata.is_dir() {
            let directory = path.to_owned();
            let entries = run_blocking(move || list_directory(&directory)).await?;
            let files = stream_reader(DirectoryReader::new(path, &entries));
            Chunker::new(files.boxed(), Some(&entries))?
        } else if metadata.is_file() {
            let reader = ConsistentReader::new(file, path).map_err(VaultError::for_path(path))?;
            let expected_bytes = Some(metadata.len());
            Chunker { expected_bytes, ..Chunker::new(stream_reader(reader).boxed(), None)? }
        } else {
            Chunker::new(stream_reader(file).boxed(), None)?
        };
        self.put_content(name, chunker, mode, on_progress).await
    }

    /// Like [`Self::put`], for up to 8 GiB in bounded memory. With `entries` it saves a directory,
    /// and `content` is the concatenation of its files in that order.
    ///
    /// After an interruption, the next call for `name` skips the unchanged chunks that are saved.
    pub async fn put_stream(
        &self,
        name: &str,
        entries: Option<&[DirectoryEntry]>,
        content: impl Stream<Item = io::Result<Vec<u8>>> + Send,
        mode: PutMode,
        on_progress: ProgressCallback<'_>,
    ) -> Result<RecordInfo, VaultError> {
        self.put_content(name, Chunker::new(content.boxed(), entries)?, mode, on_progress).await
    }

    async fn put_content(
        &self,
        name: &str,
        mut chunker: Chunker<'_>,
        mode: PutMode,
        on_progress: ProgressCallback<'_>,
    ) -> Result<RecordInfo, VaultError> {
        let name = normalize_name(name)?;
        chunker.fill_buffer(MAX_CONTENT_BYTES + 1).await?;
        let is_inline = chunker.listing.is_none()
            && chunker.buffer.len() <= MAX_CONTENT_BYTES
            && !chunker.buffer.make_contiguous().starts_with(STRUCTURED_PREFIX);
        let record = if is_inline {
            let change = Change::Inline(chunker.buffer.make_contiguous());
            self.apply_change(&name, change, mode, &mut None).await?
        } else {
            let mut file = self.state.lock_ledger(derive_record_index(&self.seed, &name))?;
            let upload_secret =
                Box::pin(self.prepare_upload(&name, mode, &mut chunker, &mut file, on_progress))
                    .await?;
            let root = self.upload_chunks(chunker, upload_secret, &mut file, on_progress).await?;
            self.save_root(&name, &root, mode, file, on_progress).await?
        };
        Ok(record.to_info().expect("the saved version has content"))
    }

    /// Writes `root` through an outage, unless one of its chunks is missing before an attempt.
    async fn save_root(
        &self,
        name: &str,
        root: &Root,
        mode: PutMode,
        file: LedgerFile<'_>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<CachedRecord, VaultError> {
        let (mut file, mut outage) = (Some(file), Outage::default());
        let mut unknown = UnknownOutcomes::default();
        let completed_bytes =
            (0..root.chunks.len()).map(|it| root.get_chunk_bytes(it) as u64).sum();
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
                self.apply_change(name, Change::Chunked(root), mode, &mut file).await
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
        &self,
        file: &mut LedgerFile<'_>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<(), VaultError> {
        if self.find_missing_chunks(file.ledger.list_saved_chunks(), on_progress).await?.is_empty()
        {
            return Ok(());
        }
        file.ledger.end_upload(ChunkState::Replaced);
        file.store_ledger()
    }

    /// Resumes or begins the upload in `file`, and returns its secret. A record without content first
    /// gets a permanent marker as the upload's base version.
    async fn prepare_upload(
        &self,
        name: &str,
        mode: PutMode,
        chunker: &mut Chunker<'_>,
        file: &mut LedgerFile<'_>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Secret, VaultError> {
        let record_index = derive_record_index(&self.seed, name);
        let kind = ContentKind {
            is_empty: chunker.files.is_none() && chunker.file_bytes == 0,
            is_directory: chunker.listing.is_some(),
        };
        let (copy_range, total_bytes) = chunker.estimate_layout();
        let chunk_count = copy_range.end.div_ceil(CHUNK_BYTES as u64);
        let report_state =
            &|progress| on_progress(Progress { completed_bytes: 0, total_bytes, ..progress });
        retry_on_conflict((file, chunker), |(file, chunker)| async move {
            let latest = self.check_upload(name, mode, kind).await?;
            self.end_incomplete_upload(file, report_state).await?;
            file.ledger.end_saved_upload(&latest, |root| chunker.may_equal_root(root));
            let upload_secret = file.ledger.begin_upload(&latest);
            let started_chunks = (file.ledger.chunks.values())
                .filter(|(_, state)| matches!(state, ChunkState::Started(_) | ChunkState::Saved));
            self.check_token_balance(chunk_count.saturating_sub(started_chunks.count() as u64))?;
            match self.save_base_marker(record_index, &latest, report_state).await {
                Err(error) if error.is_conflict() => Ok(Continue((file, chunker))),
                Err(error) => Err(error),
                Ok(None) => Ok(Break(upload_secret)),
                Ok(version) => {
                    Ok(Break(file.ledger.begin_upload(&LatestVersion { version, ..latest })))
                }
            }
        })
        .await
    }

    /// Writes a permanent marker over `latest` through an outage, and returns its version. Returns
    /// `None` if `latest` needs none.
    async fn save_base_marker(
        &self,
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
                Ok(Some(self.write_permanent_marker(record_index, latest.version).await?.version))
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
        &self,
        record_index: u64,
        latest: &LatestVersion,
    ) -> Result<bool, VaultError> {
        if latest.has_content || !latest.is_confirmed || latest.version.is_none() {
            return Ok(latest.is_confirmed && !latest.has_content);
        }
        let read = self.read_checked(record_index, None, ReadHint::HeaderOnly).await?;
        Ok(!read.is_permanent_marker || read.version != latest.version)
    }

    /// Returns the root once every chunk is saved. The ledger lists a chunk before it is sent.
    async fn upload_chunks(
        &self,
        mut chunker: Chunker<'_>,
        upload_secret: Secret,
        file: &mut LedgerFile<'_>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Root, VaultError> {
        let listing_bytes = chunker.listing.as_ref().map(|listing| listing.len() as u64);
        let mut transfer = Transfer::new(self, chunker.estimate_layout().1, on_progress);
        transfer.add_completed_bytes(0);
        let mut chunks = Vec::new();
        loop {
            while transfer.has_capacity()
                && let Some(content) = chunker.read_chunk().await?
            {
                let digest = hash_content(&content);
                let secret = ChunkSecret::derive(&upload_secret, chunks.len(), digest);
                let chunk = secret.to_reference(digest);
                match file.ledger.start_chunk(chunk.record_id, &secret) {
                    Some(run_count) => {
                        let attempt_count = run_count * ATTEMPTS_PER_RUN;
                        let job =
                            ChunkJob::Write { secret, content: content.into(), attempt_count };
                        transfer.add_job(chunk.record_id, job);
                    }
                    None => transfer.add_completed_bytes(content.len() as u64),
                }
                chunks.push(chunk);
            }
            file.store_ledger()?;
            let Some((record_id, job, _)) = transfer.wait_for_job().await? else { break };
            if let ChunkJob::Write { secret, content, .. } = job {
                file.ledger.chunks.insert(record_id, (secret, ChunkState::Saved));
                transfer.add_completed_bytes(content.len() as u64);
            }
        }
        transfer.close().await;
        let size_bytes = chunker.file_bytes;
        Ok(Root { size_bytes, listing_bytes, chunks, upload_secret: Some(upload_secret) })
    }
}
