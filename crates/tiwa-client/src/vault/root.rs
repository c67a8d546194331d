//! The root of chunked content, and the keys of its chunks.
//!
//! Chunked content is one byte stream: the files, and for a directory its listing after them. A
//! chunk's keys depend on its index and its digest, so a chunk record never changes its content.
//!
//! If a directory's stream has several chunks, further chunks hold a copy of its listing, so that one
//! lost chunk loses only the files in it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode, encode},
    hash::{Digest, hash_value},
    keys::RecordId,
};

use super::{VaultError, listing::MAX_LISTING_BYTES};
use crate::{RecordKeys, Secret};

/// Fills 7 stripes, and takes about 22 s to upload at 384 kbit/s.
pub const CHUNK_BYTES: usize = 512 << 10;
/// Largest file, or total of a directory's files. Its root still fits in one record.
pub const MAX_TOTAL_BYTES: u64 = 8 << 30;
/// Precedes a [`StructuredContent`]. A file that starts with it is chunked whatever its size.
pub const STRUCTURED_PREFIX: &[u8] = b"\0tiwa/structured-content\0";

/// The content of a record that is not a user's bytes.
#[derive(Serialize, Deserialize)]
pub enum StructuredContent {
    RootV1(Root),
    /// It has no field, so a sender cannot pass content off as a rehearsal.
    RehearsalV1,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Root {
    /// The total length of the files.
    pub size_bytes: u64,
    /// Present for a directory.
    pub listing_bytes: Option<u64>,
    pub chunks: Vec<ChunkReference>,
    /// Derives the chunks' owner keys. A root that has ever had a release omits it.
    pub upload_secret: Option<Secret>,
}

/// Read access to one chunk.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChunkReference {
    pub record_id: RecordId,
    record_secret: Secret,
    pub digest: Digest,
}

/// Write access to one chunk.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChunkSecret(Secret);

/// Returns the indexes of the chunks that hold `range`.
pub fn get_chunk_indexes(range: &Range<u64>) -> Range<usize> {
    if range.is_empty() {
        return 0..0;
    }
    (range.start / CHUNK_BYTES as u64) as usize..range.end.div_ceil(CHUNK_BYTES as u64) as usize
}

/// Returns the range of the listing's copy. It starts at the first chunk boundary after the stream,
/// and is empty if there is no copy.
pub fn locate_listing_copy(size_bytes: u64, listing_bytes: Option<u64>) -> Range<u64> {
    let start = (size_bytes + listing_bytes.unwrap_or(0)).next_multiple_of(CHUNK_BYTES as u64);
    start..start + listing_bytes.filter(|_| start > CHUNK_BYTES as u64).unwrap_or(0)
}

impl StructuredContent {
    pub fn to_bytes(&self) -> Vec<u8> {
        [STRUCTURED_PREFIX, &encode(self)].concat()
    }

    /// Returns `None` if `content` is a user's bytes.
    pub fn from_bytes(content: &[u8]) -> Result<Option<Self>, VaultError> {
        let Some(encoded) = content.strip_prefix(STRUCTURED_PREFIX) else { return Ok(None) };
        match decode(encoded).map_err(|_| VaultError::UnexpectedRecord)? {
            Self::RootV1(root) if !root.is_valid() => Err(VaultError::UnexpectedRecord),
            structured => Ok(Some(structured)),
        }
    }
}

impl Root {
    /// Returns `None` unless `content` is a root.
    pub fn from_content(content: &[u8]) -> Result<Option<Self>, VaultError> {
        Ok(match StructuredContent::from_bytes(content)? {
            Some(StructuredContent::RootV1(root)) => Some(root),
            _ => None,
        })
    }

    /// With `has_release`, the result grants only read access to the chunks.
    pub fn to_content(&self, has_release: bool) -> Vec<u8> {
        let upload_secret = self.upload_secret.clone().filter(|_| !has_release);
        StructuredContent::RootV1(Self { upload_secret, ..self.clone() }).to_bytes()
    }

    /// Returns the length of the files and the listing.
    pub fn get_stream_bytes(&self) -> u64 {
        self.size_bytes + self.listing_bytes.unwrap_or(0)
    }

    /// Returns the range of a directory's listing, and then that of its copy if it has one.
    pub fn list_listing_ranges(&self) -> Vec<Range<u64>> {
        let copy_range = Some(self.get_copy_range()).filter(|range| !range.is_empty());
        std::iter::once(self.size_bytes..self.get_stream_bytes()).chain(copy_range).collect()
    }

    pub fn get_chunk_bytes(&self, chunk_index: usize) -> usize {
        let (offset, copy_range) = (chunk_index as u64 * CHUNK_BYTES as u64, self.get_copy_range());
        let end = if offset < copy_range.start { self.get_stream_bytes() } else { copy_range.end };
        (end - offset).min(CHUNK_BYTES as u64) as usize
    }

    fn get_copy_range(&self) -> Range<u64> {
        locate_listing_copy(self.size_bytes, self.listing_bytes)
    }

    /// Hashes the content, and none of its keys.
    pub fn compute_digest(&self) -> Digest {
        let digests: Vec<_> = self.chunks.iter().map(|chunk| chunk.digest).collect();
        hash_value("tiwa/1/chunked-content", &(self.listing_bytes, digests))
    }

    /// A repeated chunk would let a sender fill a recipient's disk from one record.
    fn is_valid(&self) -> bool {
        let record_ids: std::collections::BTreeSet<_> =
            self.chunks.iter().map(|chunk| chunk.record_id).collect();
        self.size_bytes <= MAX_TOTAL_BYTES
            && self.listing_bytes <= Some(MAX_LISTING_BYTES as u64)
            && record_ids.len() == self.chunks.len()
            && self.get_copy_range().end.div_ceil(CHUNK_BYTES as u64) == self.chunks.len() as u64
    }
}

impl ChunkReference {
    pub fn derive_keys(&self) -> RecordKeys {
        RecordKeys::for_reader(self.record_id, self.record_secret.clone())
    }
}

impl ChunkSecret {
    pub fn derive(upload_secret: &Secret, chunk_index: usize, digest: Digest) -> Self {
        Self(upload_secret.derive_secret("tiwa/1/chunk", &(chunk_index as u64, digest)))
    }

    pub fn derive_keys(&self) -> RecordKeys {
        let owner_seed = self.0.derive_secret("tiwa/1/chunk-owner", &());
        RecordKeys::for_writer(&owner_seed, self.derive_record_secret())
    }

    pub fn to_reference(&self, digest: Digest) -> ChunkReference {
        let record_id = self.derive_keys().record_id();
        ChunkReference { record_id, record_secret: self.derive_record_secret(), digest }
    }

    fn derive_record_secret(&self) -> Secret {
        self.0.derive_secret("tiwa/1/chunk-record", &())
    }
}

#[cfg(test)]
pub mod tests {
    use tiwa_crypto::size_class::MAX_CONTENT_BYTES;

    use super::*;

    /// Builds a root of full chunks, each with a digest of one repeated byte of `digest_bytes`.
    pub fn build_root(upload_secret: &Secret, digest_bytes: &[u8]) -> Root {
        let build_chunk = |(chunk_index, &byte): (usize, &u8)| {
            let digest = Digest([byte; 32]);
            ChunkSecret::derive(upload_secret, chunk_index, digest).to_reference(digest)
        };
        Root {
            size_bytes: (digest_bytes.len() * CHUNK_BYTES) as u64,
            listing_bytes: None,
            chunks: digest_bytes.iter().enumerate().map(build_chunk).collect(),
            upload_secret: Some(upload_secret.clone()),
        }
    }

    #[test]
    fn root_with_a_release_grants_only_read_access() {
        let upload_secret = Secret::from_bytes([7; 32]);
        let root = build_root(&upload_secret, &[1]);
        let has_secret = |content: &[u8]| content.windows(32).any(|window| window == [7; 32]);
        assert!(has_secret(&root.to_content(false)) && !has_secret(&root.to_content(true)));
        let released = Root::from_content(&root.to_content(true)).unwrap().unwrap();
        assert_eq!(released.compute_digest(), root.compute_digest());
        let writer = ChunkSecret::derive(&upload_secret, 0, Digest([1; 32])).derive_keys();
        let reader = released.chunks[0].derive_keys();
        assert_eq!(reader.record_id(), writer.record_id());
        assert_eq!(reader.read_key.verifying_key(), writer.read_key.verifying_key());
        assert_ne!(reader.owner_key.verifying_key(), writer.owner_key.verifying_key());
    }

    #[test]
    fn inconsistent_roots_are_rejected() {
        let root = build_root(&Secret::from_bytes([7; 32]), &[1, 2]);
        for invalid in [
            Root { size_bytes: 1, ..root.clone() },
            Root { size_bytes: u64::MAX, listing_bytes: Some(1), ..root.clone() },
            Root { listing_bytes: Some(u64::MAX), ..root.clone() },
            Root { chunks: vec![root.chunks[0].clone(); 2], ..root.clone() },
        ] {
            assert!(Root::from_content(&invalid.to_content(true)).is_err());
        }
    }

    #[test]
    fn largest_root_fits_in_a_record() {
        let mut root = build_root(&Secret::from_bytes([7; 32]), &[1]);
        let chunk_count = (MAX_TOTAL_BYTES as usize + 2 * MAX_LISTING_BYTES).div_ceil(CHUNK_BYTES);
        root.chunks = vec![root.chunks[0].clone(); chunk_count];
        assert!(root.to_content(false).len() < MAX_CONTENT_BYTES);
    }
}
