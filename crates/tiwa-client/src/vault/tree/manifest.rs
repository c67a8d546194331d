//! The entries of one version and the locations of their bytes, in memory.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    aead::{AeadKey, NONCE_BYTES, TAG_BYTES},
    hash::Digest,
    keys::RecordId,
};

use crate::{
    RecordKeys, Secret,
    vault::{
        DirectoryEntry, VaultError,
        root::{ChunkReference, ChunkSecret},
    },
};

/// The chunks of one version, each with its write access if the owner still has that.
pub type ChunkSet = BTreeMap<RecordId, Option<ChunkSecret>>;

/// A sequence of blobs that is stored in one chunk record for each copy.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pack {
    /// Derives the owner keys of the copies, together with the root's `owner_secret`.
    pub nonce: [u8; 16],
    pub byte_count: u32,
    pub copies: Vec<ChunkReference>,
}

/// A part of a file, or a node of the tree.
#[derive(Clone, Serialize, Deserialize)]
pub struct Blob {
    /// `None` if the blob is in the root.
    pub pack_index: Option<u32>,
    pub offset: u32,
    /// The stored length, which includes the tag.
    pub byte_count: u32,
    /// A keyed hash of the content. `None` in a stream root's chunks, which hold plaintext.
    pub key: Option<Secret>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    Directory,
    /// The value is the file's length.
    File(u64),
    /// Its target is one of the attributes.
    SymbolicLink,
}

#[derive(Clone)]
pub struct Entry {
    /// Empty if the content is a single file.
    pub path: String,
    pub kind: EntryKind,
    /// The [`Attributes`], which only the owner can decrypt.
    pub sealed_attributes: Vec<u8>,
    pub blobs: Vec<Blob>,
}

/// What a download restores for the owner, and recipients cannot read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// The Unix time in seconds, and its nanoseconds.
    pub modified_at: Option<(i64, u32)>,
    pub is_executable: bool,
    pub has_holes: bool,
    /// Equal for the hard links of one file.
    pub link_group: Option<u64>,
    pub link_target: Option<Vec<u8>>,
}

#[derive(Clone, Default)]
pub struct Manifest {
    /// In the order of [`compare_paths`], unless they are those of a stream root.
    pub entries: Vec<Entry>,
    /// The blobs that hold the tree's nodes.
    pub nodes: Vec<Blob>,
    pub packs: Vec<Pack>,
    /// The blobs in the root.
    pub inline_bytes: Vec<u8>,
}

/// Orders paths by their components, so that the entries below a directory follow it without a gap.
pub fn compare_paths(left: &str, right: &str) -> Ordering {
    left.split('/').cmp(right.split('/'))
}

/// Returns `Equal` if `path` is `directory` or is below it, and otherwise compares the two.
pub fn compare_with_subtree(path: &str, directory: &str) -> Ordering {
    path.split('/').take(directory.split('/').count()).cmp(directory.split('/'))
}

impl Pack {
    pub fn get_id(&self) -> RecordId {
        self.copies[0].record_id
    }

    /// Derives the write access to copy `copy_index` of the pack with `nonce` and `digest`.
    pub fn derive_secret(
        owner_secret: &Secret,
        nonce: [u8; 16],
        digest: Digest,
        copy_index: usize,
    ) -> ChunkSecret {
        ChunkSecret::derive(&owner_secret.derive_secret("tiwa/2/pack", &nonce), copy_index, digest)
    }

    pub fn iter_secrets(
        &self,
        owner_secret: &Secret,
    ) -> impl Iterator<Item = (RecordId, ChunkSecret)> {
        self.copies.iter().enumerate().map(move |(copy_index, copy)| {
            (copy.record_id, Self::derive_secret(owner_secret, self.nonce, copy.digest, copy_index))
        })
    }
}

impl Blob {
    pub fn get_range(&self) -> Range<usize> {
        self.offset as usize..(self.offset as usize).saturating_add(self.byte_count as usize)
    }

    pub fn get_content_bytes(&self) -> u64 {
        let tag_bytes = self.key.as_ref().map_or(0, |_| TAG_BYTES as u64);
        u64::from(self.byte_count).saturating_sub(tag_bytes)
    }

    /// Encrypts `content`. The nonce is constant, because `key` is a hash of `content`.
    pub fn seal_content(key: &Secret, content: &[u8]) -> Vec<u8> {
        let mut sealed = [content, &[0; TAG_BYTES]].concat();
        AeadKey::new(key).seal_in_place([0; NONCE_BYTES], &[], &mut sealed);
        sealed
    }

    /// Decrypts the blob's `stored` bytes.
    pub fn open_content(&self, mut stored: Vec<u8>) -> Result<Vec<u8>, VaultError> {
        if let Some(key) = &self.key {
            let result = AeadKey::new(key).open_in_place([0; NONCE_BYTES], &[], &mut stored);
            result.map_err(|_| VaultError::UnexpectedRecord)?;
            stored.truncate(stored.len() - TAG_BYTES);
        }
        Ok(stored)
    }
}

impl EntryKind {
    pub fn get_size_bytes(self) -> u64 {
        if let Self::File(size_bytes) = self { size_bytes } else { 0 }
    }

    /// A symbolic link becomes an empty file, so that no other path resolves below it.
    pub fn to_directory_entry(self, path: &str) -> DirectoryEntry {
        let size_bytes = (self != Self::Directory).then(|| self.get_size_bytes());
        DirectoryEntry { path: path.to_owned(), size_bytes }
    }
}

impl Manifest {
    pub fn iter_file_blobs(&self) -> impl Iterator<Item = &Blob> {
        self.entries.iter().flat_map(|entry| &entry.blobs)
    }

    /// Returns the indexes of the packs that hold the files' bytes.
    pub fn list_file_packs(&self) -> BTreeSet<usize> {
        self.iter_file_blobs().filter_map(|blob| Some(blob.pack_index? as usize)).collect()
    }

    pub fn sum_file_sizes(&self) -> u64 {
        self.entries.iter().map(|entry| entry.kind.get_size_bytes()).fold(0, u64::saturating_add)
    }

    /// Returns the keys that read each chunk.
    pub fn list_chunk_keys(&self) -> Vec<RecordKeys> {
        self.packs.iter().flat_map(|pack| &pack.copies).map(ChunkReference::derive_keys).collect()
    }

    /// Lists the chunks of a tree whose root has `owner_secret`.
    pub fn list_chunks(&self, owner_secret: Option<&Secret>) -> ChunkSet {
        let copies = self.packs.iter().flat_map(|pack| &pack.copies);
        let mut chunks = ChunkSet::from_iter(copies.map(|copy| (copy.record_id, None)));
        if let Some(owner_secret) = owner_secret {
            let secrets = self.packs.iter().flat_map(|pack| pack.iter_secrets(owner_secret));
            chunks.extend(secrets.map(|(record_id, secret)| (record_id, Some(secret))));
        }
        chunks
    }
}
