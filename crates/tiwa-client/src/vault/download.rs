//! Opens records and releases, and streams their content.

use std::path::Path;

use tiwa_crypto::{hash::hash_value, size_class::SizeClass};
use tokio::sync::mpsc;

use super::{
    ProgressCallback, RecordInfo, Vault, VaultError, check_name,
    file_name::{
        NameSource, REHEARSAL_FILE_NAME, Rename, convert_record_name, is_restricted_volume,
    },
    index::{CachedRecord, derive_record_index, normalize_name},
    root::{Root, StructuredContent},
    staging::erase_abandoned_directories,
    transfer::{ChunkJob, Transfer},
};
use crate::{OpenedEnvelope, Plaintext, ReadHint};

const REHEARSAL_TEXT: &str = "\
THIS IS A REHEARSAL. Nothing has been released, and the sender has not missed a check-in.
The sender is testing that a release would reach you. Tell them that this test arrived.
";
/// Most chunks that are in flight or wait for an earlier one.
const MAX_BUFFERED_CHUNKS: usize = 64;

/// One version of a file or directory. Its chunks, if it has any, are not downloaded yet.
pub struct Content {
    /// It may hold control characters and path separators.
    pub name: String,
    /// The length of the file, or the total of the directory's files.
    pub size_bytes: u64,
    /// Whether it is a directory.
    pub is_directory: bool,
    /// Whether it is a test from [`Vault::rehearse_release`]. The content is then a fixed text.
    pub is_rehearsal: bool,
    pub(super) body: Body,
    /// The version that counts as seen after the download, or `None` for a release.
    own_record: Option<CachedRecord>,
}

pub enum Body {
    Inline(Vec<u8>),
    Chunked(Root),
}

impl Content {
    fn new(plaintext: Plaintext, own_record: Option<CachedRecord>) -> Result<Self, VaultError> {
        let structured = StructuredContent::from_bytes(&plaintext.content)?;
        let is_rehearsal = matches!(structured, Some(StructuredContent::RehearsalV1));
        let (name, body) = match structured {
            None => (plaintext.name, Body::Inline(plaintext.content)),
            Some(StructuredContent::RootV1(root)) => (plaintext.name, Body::Chunked(root)),
            Some(StructuredContent::RehearsalV1) => {
                (REHEARSAL_FILE_NAME.to_owned(), Body::Inline(REHEARSAL_TEXT.into()))
            }
        };
        let (size_bytes, is_directory) = match &body {
            Body::Inline(content) => (content.len() as u64, false),
            Body::Chunked(root) => (root.size_bytes, root.listing_bytes.is_some()),
        };
        Ok(Self { name, size_bytes, is_directory, is_rehearsal, body, own_record })
    }

    /// Converts the name to one path component. That of a release is also not hidden.
    pub fn get_file_name(&self) -> String {
        self.convert_name(self.get_name_source())
    }

    pub(super) fn convert_name(&self, source: NameSource) -> String {
        convert_record_name(&self.name, if self.is_rehearsal { NameSource::Owner } else { source })
    }

    /// Returns the rules for the content's names on the file system of `directory`.
    pub(super) fn select_name_source(&self, directory: &Path) -> NameSource {
        match self.get_name_source() {
            NameSource::Owner if is_restricted_volume(directory) => {
                NameSource::OwnerOnRestrictedVolume
            }
            source => source,
        }
    }

    /// Lists the changed names, with paths that start at the content's own name.
    pub(super) fn list_renames(&self, entry_renames: &[Rename], source: NameSource) -> Vec<Rename> {
        let root = Rename { original_path: self.name.clone(), path: self.convert_name(source) };
        let entry_renames = entry_renames.iter().map(|entry| Rename {
            original_path: format!("{}/{}", root.original_path, entry.original_path),
            path: format!("{}/{}", root.path, entry.path),
        });
        (root.path != root.original_path)
            .then(|| root.clone())
            .into_iter()
            .chain(entry_renames)
            .collect()
    }

    /// Returns a name that tells chunked content from others with `file_name`, or `None` for the
    /// owner's record of exactly that name.
    pub(super) fn derive_distinct_name(&self, file_name: &str) -> Option<String> {
        let Body::Chunked(root) = &self.body else { return None };
        let digest = hash_value("tiwa/1/distinct-name", &root.chunks.first()?.record_id);
        (self.own_record.is_none() || self.name != file_name)
            .then(|| format!("{:016x}", digest.to_u64()))
    }

    fn get_name_source(&self) -> NameSource {
        if self.own_record.is_some() { NameSource::Owner } else { NameSource::Sender }
    }
}

impl Vault {
    /// Returns the latest saved version of the file `name` and its content, in memory.
    pub async fn get(&self, name: &str) -> Result<(RecordInfo, Vec<u8>), VaultError> {
        let (info, content) = self.open_record(name).await?;
        Ok((info, self.read_content(&content).await?))
    }

    /// Downloads a file into memory, and counts it as read.
    pub async fn read_content(&self, content: &Content) -> Result<Vec<u8>, VaultError> {
        let bytes = self.fetch_content(content).await?;
        self.mark_seen(content).map(|()| bytes)
    }

    /// Like [`Self::read_content`], for a caller that can still fail to deliver the bytes. It calls
    /// [`Self::mark_seen`] once it has delivered them.
    pub async fn fetch_content(&self, content: &Content) -> Result<Vec<u8>, VaultError> {
        let (sender, receiver) = mpsc::channel(1);
        let (result, bytes) =
            tokio::join!(self.send_content(content, sender, &|_| {}), receive_all(receiver));
        result.map(|()| bytes)
    }

    /// Reads the latest saved version of `name`, always from the network. This device may overwrite
    /// it after [`Self::read_content`], [`Self::save_content`] or [`Self::mark_seen`].
    pub async fn open_record(&self, name: &str) -> Result<(RecordInfo, Content), VaultError> {
        let name = normalize_name(name)?;
        let record_index = derive_record_index(&self.seed, &name);
        let cached = self.state.load_index()?.records.remove(&record_index);
        let hint = (cached.as_ref().filter(|record| !record.is_chunked()))
            .and_then(|record| SizeClass::from_content_bytes(record.as_content()?.size_bytes))
            .map_or(ReadHint::None, ReadHint::SizeClass);
        let latest = self.read_record(record_index, cached.as_ref(), hint).await?;
        self.accept_content(name, latest, cached)?.ok_or(VaultError::NotFound)
    }

    /// Reads the surviving version of `name` after [`VaultError::Unconfirmed`]. It may be older
    /// than the latest saved version, so only the owner's explicit request justifies this call.
    pub async fn open_surviving_record(
        &self,
        name: &str,
    ) -> Result<(RecordInfo, Content), VaultError> {
        let name = normalize_name(name)?;
        let surviving = self.read_surviving_record(derive_record_index(&self.seed, &name)).await?;
        self.accept_content(name, surviving, None)?.ok_or(VaultError::NoSurvivingVersion)
    }

    /// Reads the record that `envelope` releases. It can be opened any number of times.
    pub async fn open_release(&self, envelope: &OpenedEnvelope) -> Result<Content, VaultError> {
        Content::new(self.collect(envelope).await?.plaintext, None)
    }

    /// Sends a file to `output`. Every byte is verified before it is sent. The caller calls
    /// [`Self::mark_seen`] once the receiver has delivered every byte.
    pub async fn send_content(
        &self,
        content: &Content,
        output: mpsc::Sender<Vec<u8>>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<(), VaultError> {
        if !self.state.is_in_memory() {
            erase_abandoned_directories(&self.state.path);
        }
        match &content.body {
            _ if content.is_directory => Err(VaultError::IsDirectory),
            Body::Inline(bytes) => send_bytes(&output, bytes.clone()).await,
            Body::Chunked(root) => self.send_chunks(root, output, on_progress).await,
        }
    }

    /// Sends the chunks of `root` to `output`, in order.
    async fn send_chunks(
        &self,
        root: &Root,
        output: mpsc::Sender<Vec<u8>>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<(), VaultError> {
        let (mut output_index, mut unrequested) = (0, 0..root.chunks.len());
        let mut transfer = Transfer::new(self, Some(root.size_bytes), on_progress);
        let mut received = std::collections::BTreeMap::new();
        transfer.add_completed_bytes(0);
        loop {
            while transfer.has_capacity()
                && unrequested.start < output_index + MAX_BUFFERED_CHUNKS
                && let Some(chunk_index) = unrequested.next()
            {
                let byte_count = root.get_chunk_bytes(chunk_index);
                let job = ChunkJob::Read(root.chunks[chunk_index].clone(), byte_count);
                transfer.add_job(chunk_index, job);
            }
            let Some((chunk_index, _, bytes)) = transfer.wait_for_job().await? else {
                return Ok(());
            };
            transfer.add_completed_bytes(bytes.len() as u64);
            received.insert(chunk_index, bytes);
            while let Some(bytes) = received.remove(&output_index) {
                send_bytes(&output, bytes).await?;
                output_index += 1;
            }
        }
    }

    /// Whether the record of `content` has a later version, whose writer may have deleted the chunks.
    pub(super) async fn is_superseded(&self, content: &Content) -> bool {
        let Some(record) = &content.own_record else { return false };
        let record_index = derive_record_index(&self.seed, &content.name);
        let read = self.read_checked(record_index, None, ReadHint::HeaderOnly).await;
        read.is_ok_and(|read| read.version > Some(record.version))
    }

    /// Records that the owner has received `content`, so this device may overwrite or remove it.
    pub fn mark_seen(&self, content: &Content) -> Result<(), VaultError> {
        let Some(mut record) = content.own_record.clone() else { return Ok(()) };
        record.mark_seen();
        self.cache_records(&[(derive_record_index(&self.seed, &content.name), record)]).map(drop)
    }

    /// Caches the result of a `read` of `name`. Returns `None` unless it has content.
    fn accept_content(
        &self,
        name: String,
        read: Option<(CachedRecord, Vec<u8>)>,
        cached: Option<CachedRecord>,
    ) -> Result<Option<(RecordInfo, Content)>, VaultError> {
        let Some((mut record, content)) = read else { return Ok(None) };
        check_name(record.as_content(), &name)?;
        record.proof = cached
            .filter(|cached| cached.version == record.version)
            .and_then(|cached| cached.proof);
        self.cache_records(&[(derive_record_index(&self.seed, &name), record.clone())])?;
        let Some(info) = record.to_info() else { return Ok(None) };
        Ok(Some((info, Content::new(Plaintext { name, content }, Some(record))?)))
    }
}

async fn send_bytes(output: &mpsc::Sender<Vec<u8>>, bytes: Vec<u8>) -> Result<(), VaultError> {
    let result = output.send(bytes).await;
    result.map_err(|_| VaultError::Stream(std::io::ErrorKind::BrokenPipe.into()))
}

async fn receive_all(mut receiver: mpsc::Receiver<Vec<u8>>) -> Vec<u8> {
    let mut content = Vec::new();
    while let Some(bytes) = receiver.recv().await {
        content.extend(bytes);
    }
    content
}
