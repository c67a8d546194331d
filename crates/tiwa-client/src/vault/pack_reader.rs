//! Downloads the manifest and the packs of chunked content, in either format.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::{
    ProgressCallback, Vault, VaultError,
    root::{ChunkReference, Root},
    transfer::ChunkStore,
    transfer::{ChunkJob, Transfer},
    tree::manifest::{Blob, Manifest, Pack},
};
use crate::{OperationError, RecordKeys};

/// A download ends once its lost chunks outnumber its stored ones by more than this. Otherwise a
/// sender could occupy an inbox for hours with a root whose chunks were never saved.
const MAX_EXCESS_LOST_COUNT: usize = 8;
/// A stream keeps a pack for later blobs until it has needed this many other packs.
const MAX_REUSED_PACKS: usize = 24;
/// Most packs of a stream that are in flight or wait for an earlier one.
const MAX_PREFETCHED_PACKS: usize = 40;

/// Whether a download waits for the end of an outage.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PackRetries {
    UntilTimeout,
    Never,
}

/// Yields the content of a sequence of blobs, in bounded memory.
pub struct BlobStream<'a> {
    manifest: &'a Manifest,
    /// Each remaining blob, with the index in `reads` of the read that has its pack.
    blobs: VecDeque<(&'a Blob, Option<usize>)>,
    /// The pack index of each read, and the number of remaining blobs that need it.
    reads: Vec<(usize, usize)>,
    started_count: usize,
    /// One more than the highest read index that a blob has needed so far.
    needed_count: usize,
    received: BTreeMap<usize, Vec<u8>>,
    transfer: Transfer<'a, usize>,
}

fn create_read_job(pack: &Pack, copy_index: usize) -> Option<ChunkJob> {
    Some(ChunkJob::Read(pack.copies.get(copy_index)?.clone(), pack.byte_count as usize))
}

impl<'a> BlobStream<'a> {
    /// Streams the files of `manifest`, one after the other.
    pub fn new(vault: &Vault, manifest: &'a Manifest, on_progress: ProgressCallback<'a>) -> Self {
        let mut reads = Vec::<(usize, usize)>::new();
        let mut assign_read = |pack_index| {
            let mut recent_indexes = (0..reads.len()).rev().take(MAX_REUSED_PACKS);
            let read_index =
                recent_indexes.find(|&it| reads[it].0 == pack_index).unwrap_or_else(|| {
                    reads.push((pack_index, 0));
                    reads.len() - 1
                });
            reads[read_index].1 += 1;
            read_index
        };
        let blobs = (manifest.iter_file_blobs())
            .map(|blob| (blob, blob.pack_index.map(|index| assign_read(index as usize))))
            .collect();
        let read_bytes =
            reads.iter().map(|&(index, _)| u64::from(manifest.packs[index].byte_count));
        let mut transfer = Transfer::new(vault, Some(manifest.sum_file_sizes()), on_progress)
            .share_connection_if_small(vault, read_bytes.sum());
        transfer.add_completed_bytes(0);
        let received = BTreeMap::new();
        Self { manifest, blobs, reads, started_count: 0, needed_count: 0, received, transfer }
    }

    /// Returns the verified content of the next blob, or `None` after the last.
    pub async fn read_blob(&mut self) -> Result<Option<Vec<u8>>, VaultError> {
        let Some((blob, read_index)) = self.blobs.pop_front() else { return Ok(None) };
        let stored = match read_index {
            None => self.manifest.inline_bytes[blob.get_range()].to_vec(),
            Some(read_index) => {
                self.wait_for_read(read_index).await?;
                let stored = self.received[&read_index][blob.get_range()].to_vec();
                self.reads[read_index].1 -= 1;
                if self.reads[read_index].1 == 0 {
                    self.received.remove(&read_index);
                }
                stored
            }
        };
        self.transfer.add_completed_bytes(blob.get_content_bytes());
        blob.open_content(stored).map(Some)
    }

    async fn wait_for_read(&mut self, read_index: usize) -> Result<(), VaultError> {
        self.needed_count = self.needed_count.max(read_index + 1);
        while !self.received.contains_key(&read_index) {
            while self.transfer.has_capacity()
                && self.started_count < self.needed_count + MAX_PREFETCHED_PACKS
                && let Some(&(pack_index, _)) = self.reads.get(self.started_count)
            {
                let job = create_read_job(&self.manifest.packs[pack_index], 0);
                self.transfer.add_job(self.started_count, job.expect("a pack has a copy"));
                self.started_count += 1;
            }
            let output = self.transfer.wait_for_job().await?;
            let (read_index, _, pack) = output.expect("the needed read has started");
            self.received.insert(read_index, pack);
        }
        Ok(())
    }
}

impl ChunkStore<'_> {
    /// Returns the entries of `root`, or at least those of its `subtree`. `record_index` is that of the
    /// owner's record, whose nodes the device caches.
    pub(super) async fn read_manifest(
        self,
        root: &Root,
        subtree: Option<&str>,
        record_index: Option<u64>,
    ) -> Result<Manifest, VaultError> {
        match root {
            Root::Stream(root) => self.read_stream_manifest(root).await,
            Root::Tree(root) => {
                let read = self.read_tree(root, subtree, record_index, PackRetries::UntilTimeout);
                Box::pin(read).await?.into_manifest()
            }
        }
    }

    /// Returns the keys that read each chunk of `root`, the owner's record `record_index`.
    pub(super) async fn list_chunk_keys(
        self,
        root: &Root,
        record_index: u64,
    ) -> Result<Vec<RecordKeys>, VaultError> {
        Ok(match root {
            Root::Stream(root) => root.chunks.iter().map(ChunkReference::derive_keys).collect(),
            Root::Tree(_) => {
                self.read_manifest(root, None, Some(record_index)).await?.list_chunk_keys()
            }
        })
    }

    /// Passes each of `packs` with one of `missing_indexes` to `add_pack`, with its index. If some are
    /// lost or stay unavailable in every copy, it passes the others and returns the error of one.
    /// `stored_count` packs of the same download are complete already.
    pub(super) async fn download_packs(
        self,
        packs: &[Pack],
        mut missing_indexes: BTreeSet<usize>,
        mut stored_count: usize,
        retries: PackRetries,
        on_progress: ProgressCallback<'_>,
        mut add_pack: impl FnMut(usize, Vec<u8>) -> Result<(), VaultError>,
    ) -> Result<Option<VaultError>, VaultError> {
        let mut chunk_error = None;
        for copy_index in 0.. {
            let jobs: Vec<_> = (missing_indexes.iter())
                .filter_map(|&index| Some((index, create_read_job(&packs[index], copy_index)?)))
                .collect();
            if jobs.is_empty() {
                break;
            }
            let total_bytes =
                jobs.iter().map(|&(index, _)| u64::from(packs[index].byte_count)).sum();
            let mut transfer = Transfer::new(self.vault, Some(total_bytes), on_progress)
                .share_connection_if_small(self.vault, total_bytes);
            if retries == PackRetries::Never {
                transfer = transfer.without_retries();
            }
            jobs.into_iter().for_each(|(index, job)| transfer.add_job(index, job));
            let mut lost_count = 0;
            loop {
                match transfer.wait_for_job().await {
                    Ok(None) => break,
                    Ok(Some((index, _, pack))) => {
                        add_pack(index, pack)?;
                        missing_indexes.remove(&index);
                        stored_count += 1;
                        transfer.add_completed_bytes(packs[index].byte_count.into());
                    }
                    // The guard is reachable, but every remaining chunk was refused until the timeout.
                    Err(error) if error.as_operation_error() == Some(&OperationError::Refused) => {
                        chunk_error = Some(error);
                        break;
                    }
                    Err(error) => {
                        lost_count += 1;
                        if !error.is_absent_chunk()
                            || lost_count > stored_count + MAX_EXCESS_LOST_COUNT
                        {
                            return Err(error);
                        }
                        chunk_error = Some(error);
                    }
                }
            }
        }
        Ok(chunk_error.filter(|_| !missing_indexes.is_empty()))
    }
}
