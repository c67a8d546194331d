//! Opens records and releases, and streams their content.

use std::{
    path::Path,
    sync::{Arc, OnceLock},
};

use tiwa_crypto::{hash::hash_value, size_class::SizeClass};
use tokio::sync::mpsc;

use super::{
    ProgressCallback, RecordInfo, Vault, VaultError, check_name,
    file_name::{
        NameSource, REHEARSAL_FILE_NAME, Rename, convert_record_name, is_restricted_volume,
    },
    index::{CachedRecord, derive_record_index, normalize_name},
    pack_reader::BlobStream,
    root::{Root, StructuredContent},
    staging::erase_abandoned_directories,
    tree::{
        keys::TreeKeys,
        manifest::{Entry, EntryKind, Manifest},
        merge::Baseline,
    },
};
use crate::{OpenedEnvelope, Plaintext, ReadHint, Version};

const REHEARSAL_TEXT: &str = "\
THIS IS A REHEARSAL. Nothing has been released, and the sender has not missed a check-in.
The sender is testing that a release would reach you. Tell them that this test arrived.
";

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
    pub(super) own_record: Option<CachedRecord>,
    /// The path of the content in its record, unless it is the whole record.
    pub(super) subtree: Option<String>,
    /// The entries of chunked content, once they are read.
    pub(super) manifest: OnceLock<Arc<Manifest>>,
}

pub enum Body {
    Inline(Vec<u8>),
    Chunked(Root),
}

impl Content {
    pub(super) fn new(
        plaintext: Plaintext,
        own_record: Option<CachedRecord>,
    ) -> Result<Self, VaultError> {
        let structured = StructuredContent::from_bytes(&plaintext.content)?;
        let is_rehearsal = matches!(structured, Some(StructuredContent::RehearsalV1));
        let (name, body) = match structured.and_then(StructuredContent::into_root) {
            Some(root) => (plaintext.name, Body::Chunked(root)),
            None if is_rehearsal => {
                (REHEARSAL_FILE_NAME.to_owned(), Body::Inline(REHEARSAL_TEXT.into()))
            }
            None => (plaintext.name, Body::Inline(plaintext.content)),
        };
        let (size_bytes, is_directory) = match &body {
            Body::Inline(content) => (content.len() as u64, false),
            Body::Chunked(root) => (root.get_size_bytes(), root.is_directory()),
        };
        let (subtree, manifest) = (None, OnceLock::new());
        Ok(Self {
            name,
            size_bytes,
            is_directory,
            is_rehearsal,
            body,
            own_record,
            subtree,
            manifest,
        })
    }

    /// Returns the content's path in its record, unless it is the whole record.
    pub fn get_path(&self) -> Option<&str> {
        self.subtree.as_deref()
    }

    /// Returns the path of `entry` below this directory.
    pub(super) fn get_relative_path<'a>(&self, entry: &'a Entry) -> &'a str {
        let prefix_bytes = self.subtree.as_ref().map_or(0, |subtree| subtree.len() + 1);
        entry.path.get(prefix_bytes..).unwrap_or_default()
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
        let digest = hash_value(
            "tiwa/2/distinct-name",
            &(root.to_read_only().to_content(true), &self.subtree),
        );
        (self.own_record.is_none() || self.subtree.is_some() || self.name != file_name)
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
            Body::Chunked(_) => {
                let manifest = self.read_content_manifest(content).await?;
                if manifest.entries.iter().any(|entry| entry.kind == EntryKind::SymbolicLink) {
                    return Err(VaultError::IsSymbolicLink);
                }
                let mut blobs = BlobStream::new(self, &manifest, on_progress);
                while let Some(bytes) = blobs.read_blob().await? {
                    send_bytes(&output, bytes).await?;
                }
                Ok(())
            }
        }
    }

    /// Returns the entries of `content`, of which inline content has none.
    pub(super) async fn read_content_manifest(
        &self,
        content: &Content,
    ) -> Result<Arc<Manifest>, VaultError> {
        let Body::Chunked(root) = &content.body else { return Ok(Arc::default()) };
        if let Some(manifest) = content.manifest.get() {
            return Ok(manifest.clone());
        }
        let manifest =
            self.as_chunk_store().read_manifest(root, None, self.get_record_index(content)).await?;
        Ok(content.manifest.get_or_init(|| manifest.into()).clone())
    }

    /// Returns `None` for a release.
    pub(super) fn get_record_index(&self, content: &Content) -> Option<u64> {
        Some(derive_record_index(&self.seed, content.own_record.as_ref()?.get_name()?))
    }

    /// Returns `None` unless `content` is a tree of the owner's.
    pub(super) fn derive_tree_keys(&self, content: &Content) -> Option<TreeKeys> {
        let Body::Chunked(Root::Tree(root)) = &content.body else { return None };
        content.own_record.as_ref().map(|_| TreeKeys::derive(&self.seed, root.salt))
    }

    /// Like [`Self::mark_seen`]. A directory also becomes the baseline of each of `copies`, which are
    /// those of [`TreeKeys::derive_copy_id`].
    pub(super) fn mark_downloaded(
        &self,
        content: &Content,
        copies: &[Option<&Path>],
    ) -> Result<(), VaultError> {
        if let Some((keys, manifest)) = self.derive_tree_keys(content).zip(content.manifest.get())
            && content.is_directory
            && content.subtree.is_none()
        {
            let baseline = Baseline::new(&keys, &manifest.entries);
            for &directory in copies {
                self.state.store_baseline(keys.derive_copy_id(directory), &baseline)?;
            }
        }
        self.mark_seen(content)
    }

    /// Whether the record of `content` has a later version, whose writer may have deleted the chunks.
    pub(super) async fn is_superseded(&self, content: &Content) -> bool {
        match content.own_record.as_ref().zip(self.get_record_index(content)) {
            Some((record, record_index)) => {
                self.has_later_version(record_index, record.version).await
            }
            None => false,
        }
    }

    pub(super) async fn has_later_version(&self, record_index: u64, version: Version) -> bool {
        let read = self.read_checked(record_index, None, ReadHint::HeaderOnly).await;
        read.is_ok_and(|read| read.version > Some(version))
    }

    /// Records that the owner has received `content`, so this device may overwrite or remove it. A part
    /// of a directory does not count.
    pub fn mark_seen(&self, content: &Content) -> Result<(), VaultError> {
        let record = content.own_record.clone().filter(|_| content.subtree.is_none());
        let Some(mut record) = record else { return Ok(()) };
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
