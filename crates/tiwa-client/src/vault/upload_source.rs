//! The entries and the bytes of one upload, which are read once and in order.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use futures_util::{StreamExt, TryStreamExt, stream::BoxStream};
use tiwa_crypto::size_class::MAX_CONTENT_BYTES;

use super::{
    DirectoryEntry, VaultError,
    listing::check_entries,
    pack_upload::PackUpload,
    root::{CHUNK_BYTES, MAX_TOTAL_BYTES, STRUCTURED_PREFIX},
    source::{
        ConsistentReader, DirectoryReader, PathFilter, SourceEntry, has_holes, list_directory,
        run_blocking, stream_reader,
    },
    tree::{
        manifest::{Attributes, EntryKind},
        writer::{MAX_INLINE_FILE_BYTES, MAX_INLINE_NODE_BYTES, TreeWriter},
    },
    write::ContentKind,
};

/// What a leaf takes for an entry with one blob, apart from its path and its link target.
const MAX_ENTRY_OVERHEAD_BYTES: usize = 128;

/// An entry of a directory that is saved from a stream.
pub struct StreamEntry {
    /// Its path and length.
    pub entry: DirectoryEntry,
    /// Its modification time, if that is known.
    pub modified_unix_ms: Option<i64>,
}

pub struct UploadSource<'a> {
    pub is_directory: bool,
    /// Present for a directory on disk.
    pub directory: Option<PathBuf>,
    /// A directory's files must have this length. For a file it is an estimate.
    pub expected_bytes: Option<u64>,
    /// A file is one entry, whose length may be an estimate.
    entries: Vec<SourceEntry>,
    /// The concatenated files. `None` once it has ended.
    files: Option<BoxStream<'a, io::Result<Vec<u8>>>>,
    read_bytes: u64,
    buffer: Vec<u8>,
    /// How much of `buffer` a writer has got.
    buffer_offset: usize,
}

impl<'a> UploadSource<'a> {
    pub fn from_stream(
        files: BoxStream<'a, io::Result<Vec<u8>>>,
        entries: Option<Vec<StreamEntry>>,
    ) -> Result<Self, VaultError> {
        let Some(entries) = entries else { return Self::for_file(files, None, false) };
        let split_time = |ms: i64| (ms.div_euclid(1000), ms.rem_euclid(1000) as u32 * 1_000_000);
        let convert_entry = |StreamEntry { entry, modified_unix_ms }| SourceEntry {
            path: entry.path,
            kind: entry.size_bytes.map_or(EntryKind::Directory, EntryKind::File),
            attributes: Attributes {
                modified_at: modified_unix_ms.map(split_time),
                ..Attributes::default()
            },
        };
        Self::for_directory(files, entries.into_iter().map(convert_entry).collect())
    }

    pub async fn open_path(path: &Path, is_excluded: PathFilter) -> Result<Self, VaultError> {
        let file = File::open(path).map_err(VaultError::for_path(path))?;
        let metadata = file.metadata().map_err(VaultError::for_path(path))?;
        if metadata.is_dir() {
            let directory = path.to_owned();
            let entries = run_blocking(move || list_directory(&directory, &*is_excluded)).await?;
            let files = stream_reader(DirectoryReader::new(path, &entries));
            Ok(Self {
                directory: Some(path.to_owned()),
                ..Self::for_directory(files.boxed(), entries)?
            })
        } else if metadata.is_file() {
            let reader = ConsistentReader::new(file, path).map_err(VaultError::for_path(path))?;
            Self::for_file(
                stream_reader(reader).boxed(),
                Some(metadata.len()),
                has_holes(&metadata),
            )
        } else {
            Self::for_file(stream_reader(file).boxed(), None, false)
        }
    }

    pub fn for_directory(
        files: BoxStream<'a, io::Result<Vec<u8>>>,
        entries: Vec<SourceEntry>,
    ) -> Result<Self, VaultError> {
        check_entries(&Vec::from_iter(
            entries.iter().map(|it| it.kind.to_directory_entry(&it.path)),
        ))?;
        let sizes = entries.iter().map(|entry| entry.kind.get_size_bytes());
        let expected_bytes = Some(sizes.fold(0, u64::saturating_add));
        Ok(Self { is_directory: true, entries, ..Self::for_file(files, expected_bytes, false)? })
    }

    pub fn for_file(
        files: BoxStream<'a, io::Result<Vec<u8>>>,
        expected_bytes: Option<u64>,
        has_holes: bool,
    ) -> Result<Self, VaultError> {
        if expected_bytes > Some(MAX_TOTAL_BYTES) {
            return Err(VaultError::ContentTooLarge);
        }
        let attributes = Attributes { has_holes, ..Attributes::default() };
        let kind = EntryKind::File(expected_bytes.unwrap_or(u64::MAX));
        Ok(Self {
            is_directory: false,
            directory: None,
            expected_bytes,
            entries: vec![SourceEntry { path: String::new(), kind, attributes }],
            files: Some(files),
            read_bytes: 0,
            buffer: Vec::new(),
            buffer_offset: 0,
        })
    }

    /// Returns the content if it is a file that needs no root.
    pub async fn read_inline_content(&mut self) -> Result<Option<&[u8]>, VaultError> {
        if self.is_directory {
            return Ok(None);
        }
        while self.buffer.len() <= MAX_CONTENT_BYTES && self.extend_buffer().await? {}
        let is_inline = self.files.is_none() && !self.buffer.starts_with(STRUCTURED_PREFIX);
        Ok(is_inline.then_some(&self.buffer))
    }

    /// Returns the symbolic links that lead to an existing path outside the directory.
    pub fn list_external_links(&self) -> Vec<PathBuf> {
        let Some((directory, Ok(resolved))) =
            self.directory.as_ref().map(|it| (it, it.canonicalize()))
        else {
            return Vec::new();
        };
        let links = self.entries.iter().filter(|entry| entry.kind == EntryKind::SymbolicLink);
        let is_external =
            |link: &PathBuf| link.canonicalize().is_ok_and(|it| !it.starts_with(&resolved));
        links.map(|entry| directory.join(&entry.path)).filter(is_external).collect()
    }

    pub fn to_kind(&self) -> ContentKind {
        let is_empty = self.is_directory && self.expected_bytes == Some(0);
        ContentKind { is_empty, is_directory: self.is_directory }
    }

    /// Whether the content is so small that its root holds all of it.
    pub fn fits_in_root(&self) -> bool {
        let estimate_bytes = |SourceEntry { path, attributes, .. }: &SourceEntry| {
            MAX_ENTRY_OVERHEAD_BYTES
                + path.len()
                + attributes.link_target.as_ref().map_or(0, Vec::len)
        };
        let file_bytes = match self.is_directory {
            true => self.expected_bytes,
            false => self.files.is_none().then_some(self.read_bytes),
        };
        file_bytes.is_some_and(|bytes| bytes <= MAX_INLINE_FILE_BYTES as u64 / 2)
            && self.entries.iter().map(estimate_bytes).sum::<usize>() <= MAX_INLINE_NODE_BYTES / 4
    }

    /// Returns the length of the files, without those that have holes or hard links.
    pub fn estimate_stored_bytes(&self) -> u64 {
        let entries = self.entries.iter().filter(|SourceEntry { attributes, .. }| {
            self.expected_bytes.is_some()
                && !attributes.has_holes
                && attributes.link_group.is_none()
        });
        entries.map(|entry| entry.kind.get_size_bytes()).sum()
    }

    /// Passes every entry to `writer`, and its full packs to `upload`.
    pub async fn write_entries(
        &mut self,
        writer: &mut TreeWriter,
        upload: &mut PackUpload<'_, '_>,
    ) -> Result<(), VaultError> {
        for SourceEntry { path, kind, attributes } in std::mem::take(&mut self.entries) {
            writer.start_entry(path, kind, &attributes);
            let mut remaining_bytes =
                if self.is_directory { kind.get_size_bytes() } else { u64::MAX };
            while remaining_bytes > 0 && self.refill_buffer().await? {
                let bytes = &self.buffer[self.buffer_offset..];
                let byte_count = remaining_bytes.min(bytes.len().min(CHUNK_BYTES) as u64) as usize;
                writer.add_bytes(&bytes[..byte_count]);
                self.buffer_offset += byte_count;
                remaining_bytes -= byte_count as u64;
                upload.send_chunks(writer).await?;
            }
        }
        writer.end_entry();
        // The end of the stream also reports a file that has changed.
        if self.refill_buffer().await?
            || (self.is_directory && self.expected_bytes != Some(self.read_bytes))
        {
            let message = "the content's length differs from the total of the entries";
            return Err(VaultError::Stream(io::Error::other(message)));
        }
        Ok(())
    }

    /// Reads until the buffer has bytes that no writer has got. Returns false at the end.
    async fn refill_buffer(&mut self) -> Result<bool, VaultError> {
        while self.buffer_offset == self.buffer.len() {
            (self.buffer, self.buffer_offset) = (Vec::new(), 0);
            if !self.extend_buffer().await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns false at the end of the stream.
    async fn extend_buffer(&mut self) -> Result<bool, VaultError> {
        let Some(files) = &mut self.files else { return Ok(false) };
        let Some(bytes) = files.try_next().await.map_err(VaultError::Stream)? else {
            self.files = None;
            return Ok(false);
        };
        self.read_bytes += bytes.len() as u64;
        match self.buffer.is_empty() {
            true => self.buffer = bytes,
            false => self.buffer.extend(bytes),
        }
        if self.read_bytes > MAX_TOTAL_BYTES { Err(VaultError::ContentTooLarge) } else { Ok(true) }
    }
}
