//! The root of chunked content, and the keys of its chunks.
//!
//! A chunk's keys depend on its digest, so a chunk record never changes its content.

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode, encode},
    hash::Digest,
    keys::RecordId,
};

use super::{VaultError, stream_root::StreamRoot, tree::node::TreeRoot};
use crate::{RecordKeys, Secret};

/// The largest chunk. It fills 7 stripes, and takes about 22 s to upload at 384 kbit/s.
pub const CHUNK_BYTES: usize = 512 << 10;
/// Largest file, or total of a directory's files.
pub const MAX_TOTAL_BYTES: u64 = 8 << 30;
/// Precedes a [`StructuredContent`]. A file that starts with it has a root whatever its size.
pub const STRUCTURED_PREFIX: &[u8] = b"\0tiwa/structured-content\0";

/// The content of a record that is not a user's bytes.
#[derive(Serialize, Deserialize)]
pub enum StructuredContent {
    RootV1(StreamRoot),
    /// It has no field, so a sender cannot pass content off as a rehearsal.
    RehearsalV1,
    RootV2(TreeRoot),
}

#[derive(Clone)]
pub enum Root {
    /// Saved by an earlier release.
    Stream(StreamRoot),
    Tree(TreeRoot),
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

impl StructuredContent {
    pub fn to_bytes(&self) -> Vec<u8> {
        [STRUCTURED_PREFIX, &encode(self)].concat()
    }

    /// Returns `None` if `content` is a user's bytes.
    pub fn from_bytes(content: &[u8]) -> Result<Option<Self>, VaultError> {
        let Some(encoded) = content.strip_prefix(STRUCTURED_PREFIX) else { return Ok(None) };
        match decode(encoded).map_err(|_| VaultError::UnexpectedRecord)? {
            Self::RootV1(root) if !root.is_valid() => Err(VaultError::UnexpectedRecord),
            Self::RootV2(root) if !root.is_valid() => Err(VaultError::UnexpectedRecord),
            structured => Ok(Some(structured)),
        }
    }

    pub fn into_root(self) -> Option<Root> {
        match self {
            Self::RootV1(root) => Some(Root::Stream(root)),
            Self::RootV2(root) => Some(Root::Tree(root)),
            Self::RehearsalV1 => None,
        }
    }
}

impl Root {
    /// Returns `None` unless `content` is a root.
    pub fn from_content(content: &[u8]) -> Result<Option<Self>, VaultError> {
        Ok(StructuredContent::from_bytes(content)?.and_then(StructuredContent::into_root))
    }

    /// With `has_release`, the result grants only read access to the chunks.
    pub fn to_content(&self, has_release: bool) -> Vec<u8> {
        let structured = match self.clone() {
            Self::Stream(mut root) => {
                root.upload_secret.take_if(|_| has_release);
                StructuredContent::RootV1(root)
            }
            Self::Tree(mut root) => {
                root.owner_secret.take_if(|_| has_release || root.sealed_secret.is_some());
                StructuredContent::RootV2(root)
            }
        };
        structured.to_bytes()
    }

    /// Returns a root that grants only read access to the chunks, even with the record's companion.
    pub fn to_read_only(&self) -> Self {
        match self.clone() {
            Self::Stream(mut root) => {
                root.upload_secret = None;
                Self::Stream(root)
            }
            Self::Tree(root) => {
                Self::Tree(TreeRoot { owner_secret: None, sealed_secret: None, ..root })
            }
        }
    }

    /// Whether it derives the owner keys of the chunks without the record's companion.
    pub fn has_write_access(&self) -> bool {
        match self {
            Self::Stream(root) => root.upload_secret.is_some(),
            Self::Tree(root) => root.owner_secret.is_some(),
        }
    }

    /// Returns the total length of the files.
    pub fn get_size_bytes(&self) -> u64 {
        match self {
            Self::Stream(root) => root.size_bytes,
            Self::Tree(root) => root.size_bytes,
        }
    }

    pub fn is_directory(&self) -> bool {
        match self {
            Self::Stream(root) => root.listing_bytes.is_some(),
            Self::Tree(root) => root.is_directory,
        }
    }

    /// Returns a hash of the content, which does not depend on the keys of its chunks.
    pub fn get_digest(&self) -> Digest {
        match self {
            Self::Stream(root) => root.compute_digest(),
            Self::Tree(root) => root.digest,
        }
    }

    /// Returns upper bounds on the length of the chunks, and on that of the list of entries.
    pub fn get_download_bytes(&self) -> (u64, u64) {
        match self {
            Self::Stream(root) => (root.get_stream_bytes(), root.listing_bytes.unwrap_or(0)),
            Self::Tree(root) => {
                (root.pack_bytes, root.manifest_bytes + encode(&root.node).len() as u64)
            }
        }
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

    /// Returns the XOR with `mask`.
    pub fn apply_mask(&self, mask: &Secret) -> Self {
        let (bytes, mask) = (self.0.expose_bytes(), mask.expose_bytes());
        Self(Secret::from_bytes(std::array::from_fn(|index| bytes[index] ^ mask[index])))
    }

    fn derive_record_secret(&self) -> Secret {
        self.0.derive_secret("tiwa/1/chunk-record", &())
    }
}
