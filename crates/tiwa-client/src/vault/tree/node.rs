//! The stored form of a manifest: a root, and a tree of nodes whose leaves list the entries and their
//! blobs in the order of their paths.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tiwa_crypto::{aead::TAG_BYTES, hash::Digest};

use super::manifest::{Blob, EntryKind, Pack};
use crate::{
    Secret,
    vault::{
        listing::MAX_ENTRY_COUNT,
        root::{CHUNK_BYTES, MAX_TOTAL_BYTES},
    },
};

/// A pack of nodes is stored twice, so that one lost chunk loses only the files in it.
pub const NODE_COPY_COUNT: usize = 2;
/// Bounds the nodes of one version. 8 GiB in blobs of the least size need 46 MiB.
pub const MAX_MANIFEST_BYTES: u64 = 128 << 20;
/// A branch has at least 2 children, and a leaf at least 1.5 KiB.
pub const MAX_HEIGHT: u8 = 17;

#[derive(Clone, Serialize, Deserialize)]
pub struct TreeRoot {
    /// The total length of the files.
    pub size_bytes: u64,
    pub is_directory: bool,
    /// A keyed hash of the entries and their content, wherever that is stored.
    pub digest: Digest,
    /// See [`super::keys::TreeKeys`].
    pub salt: Digest,
    /// Derives the owner keys of the chunks. A root with a release omits it, so that nobody can delete
    /// them after the firing. If it is lost, the next root has a new one, which fits only its new chunks.
    pub owner_secret: Option<Secret>,
    /// `owner_secret`, encrypted under the key in the record's companion. A stored root has at most
    /// one of the two.
    pub sealed_secret: Option<Box<[u8]>>,
    /// The Unix time of the latest loss of data after which every pack was written or checked.
    pub checked_at_ms: u64,
    pub entry_count: u32,
    /// The total length of the nodes below `node`.
    pub manifest_bytes: u64,
    /// The total length of one copy of each pack.
    pub pack_bytes: u64,
    /// The number of levels below `node`.
    pub height: u8,
    pub node: Node,
    /// The latest blobs, until they are enough for a pack. A small edit therefore writes no chunk.
    pub inline_bytes: ByteBuf,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Node {
    /// The `pack_index` of an item's blob selects one of these.
    pub packs: Vec<Pack>,
    pub items: Vec<Item>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Item {
    Entry {
        path: String,
        kind: EntryKind,
        sealed_attributes: ByteBuf,
    },
    /// The next part of the latest entry, which may be in an earlier leaf.
    Data(Blob),
    /// A node whose first item belongs to the entry at `first_path`.
    Child {
        first_path: String,
        blob: Blob,
    },
}

impl TreeRoot {
    /// Whether the declared sizes are within their limits. A reader holds the tree to those sizes.
    pub fn is_valid(&self) -> bool {
        self.size_bytes <= MAX_TOTAL_BYTES
            && self.entry_count as usize <= MAX_ENTRY_COUNT
            && self.manifest_bytes <= MAX_MANIFEST_BYTES
            && self.pack_bytes <= 8 * MAX_TOTAL_BYTES
            && self.height <= MAX_HEIGHT
    }
}

impl Pack {
    pub fn is_valid(&self) -> bool {
        (1..=NODE_COPY_COUNT).contains(&self.copies.len())
            && self.byte_count as usize <= CHUNK_BYTES
    }
}

impl Blob {
    /// Whether it is encrypted, is not empty, and lies within a pack of `pack_bytes`.
    pub fn is_valid(&self, pack_bytes: usize) -> bool {
        self.key.is_some()
            && self.byte_count as usize > TAG_BYTES
            && self.get_range().end <= pack_bytes
    }
}

impl Item {
    pub fn as_blob_mut(&mut self) -> Option<&mut Blob> {
        match self {
            Self::Entry { .. } => None,
            Self::Data(blob) | Self::Child { blob, .. } => Some(blob),
        }
    }
}
