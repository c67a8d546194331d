//! Turns files into packs and a root, without I/O. It reuses the blobs of the version that it replaces.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use serde_bytes::ByteBuf;
use tiwa_crypto::{encoding::encode, hash::Digest, keys::RecordId};

use super::{
    keys::{MAX_BLOB_BYTES, TreeKeys},
    manifest::{Attributes, Blob, Entry, EntryKind, Manifest, Pack, compare_paths},
    merge::Baseline,
    node::{Item, MAX_MANIFEST_BYTES, NODE_COPY_COUNT, Node, TreeRoot},
};
use crate::{
    Secret,
    vault::{
        VaultError,
        index::hash_content,
        root::{CHUNK_BYTES, ChunkSecret},
    },
};

/// Files up to this size share small packs, so that reading one of them costs little.
const MAX_SMALL_FILE_BYTES: u64 = 24 << 10;
const SMALL_PACK_BYTES: usize = 96 << 10;
/// Further packs of small files have the full size, which bounds the extra tokens of one save.
const MAX_SMALL_PACK_COUNT: usize = 192;
const NODE_PACK_BYTES: usize = 32 << 10;
/// The root holds at most this much of the files, and this much of each level of the tree.
pub const MAX_INLINE_FILE_BYTES: usize = 32 << 10;
pub const MAX_INLINE_NODE_BYTES: usize = NODE_PACK_BYTES;
/// A node ends at a boundary after this size, which exceeds that of any [`Item::Child`].
const MIN_NODE_BYTES: usize = 1536;
const MEAN_BOUNDARY_DISTANCE_BYTES: u64 = 1 << 10;
const MAX_NODE_BYTES: usize = 5 << 10;

/// One copy of a full pack, which the caller saves before the root.
pub struct NewChunk {
    pub record_id: RecordId,
    pub secret: ChunkSecret,
    pub content: Arc<[u8]>,
    /// How many bytes of the files count as complete once it is saved.
    pub progress_bytes: u64,
}

/// A finished version.
pub struct Tree {
    pub root: TreeRoot,
    pub manifest: Manifest,
    /// The stored bytes of every node below the root, with its key.
    pub sealed_nodes: Vec<(Secret, Vec<u8>)>,
}

enum PackSlot {
    Open,
    /// Its blobs are in the root, from this offset.
    Inline(u32),
    Stored(Pack),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PackKind {
    SmallFiles,
    LargeFiles,
    Nodes,
}

/// An item, and what decides whether its node ends after it.
struct RankedItem {
    item: Item,
    entry_index: usize,
    /// A keyed hash that depends only on the item, or on the last item below it.
    rank: u64,
}

pub struct TreeWriter {
    pub keys: TreeKeys,
    owner_secret: Secret,
    upload_secret: Secret,
    /// The packs of the replaced version, and then the new ones. Here, every blob has a `pack_index`.
    slots: Vec<PackSlot>,
    base_pack_count: usize,
    /// The blobs that need no upload, by key.
    known_blobs: HashMap<[u8; 32], Blob>,
    /// The slot index and the content of each unfinished pack.
    open_packs: BTreeMap<PackKind, (usize, Vec<u8>)>,
    /// How many packs of each kind are new. For nodes, it counts those of the current level.
    pack_counts: BTreeMap<PackKind, usize>,
    inline_bytes: Vec<u8>,
    pub entries: Vec<Entry>,
    /// The end of the latest file, which is not yet in a blob.
    buffer: Vec<u8>,
    new_chunks: Vec<NewChunk>,
    /// The files' bytes that no [`NewChunk`] accounts for yet.
    unpacked_bytes: u64,
    reused_bytes: u64,
}

/// Returns the indexes of the packs of `base` whose blobs a save writes again. Those are the emptiest
/// ones, until the others are at least half in use. Each frees more bytes than it costs.
fn select_sparse_packs(base: &Manifest) -> BTreeSet<usize> {
    let (mut used_bytes, mut locations) = (vec![0; base.packs.len()], HashSet::new());
    for blob in base.iter_file_blobs().chain(&base.nodes) {
        if let Some(pack_index) = blob.pack_index.filter(|&it| locations.insert((it, blob.offset)))
        {
            used_bytes[pack_index as usize] += i64::from(blob.byte_count);
        }
    }
    let get_surplus =
        |index: usize| i64::from(base.packs[index].byte_count) - 2 * used_bytes[index];
    let mut pack_indexes = Vec::from_iter(0..base.packs.len());
    let mut surplus: i64 = pack_indexes.iter().map(|&index| get_surplus(index)).sum();
    pack_indexes.sort_by_key(|&index| -get_surplus(index));
    let is_needed = |&index: &usize| {
        let was_positive = surplus > 0;
        surplus -= get_surplus(index);
        was_positive
    };
    pack_indexes.into_iter().take_while(is_needed).collect()
}

impl TreeWriter {
    /// The owner keys of the new chunks derive from `owner_secret`, and differ for each `upload_secret`.
    /// It reuses blobs of `base`, which has the same `keys`, except those in `missing_ids`.
    pub fn new(
        keys: TreeKeys,
        owner_secret: Secret,
        upload_secret: Secret,
        base: &Manifest,
        missing_ids: &BTreeSet<RecordId>,
    ) -> Self {
        let sparse_packs = select_sparse_packs(base);
        let index_blob = |blob: &Blob| {
            let pack_index = blob.pack_index? as usize;
            let is_lost =
                base.packs[pack_index].copies.iter().any(|it| missing_ids.contains(&it.record_id));
            let key =
                blob.key.as_ref().filter(|_| !is_lost && !sparse_packs.contains(&pack_index))?;
            Some((*key.expose_bytes(), blob.clone()))
        };
        Self {
            keys,
            owner_secret,
            upload_secret,
            slots: base.packs.iter().cloned().map(PackSlot::Stored).collect(),
            base_pack_count: base.packs.len(),
            known_blobs: base.iter_file_blobs().chain(&base.nodes).filter_map(index_blob).collect(),
            open_packs: BTreeMap::new(),
            pack_counts: BTreeMap::new(),
            inline_bytes: Vec::new(),
            entries: Vec::new(),
            buffer: Vec::new(),
            new_chunks: Vec::new(),
            unpacked_bytes: 0,
            reused_bytes: 0,
        }
    }

    /// Ends the previous entry. The length in `kind` is only an estimate; [`Self::add_bytes`] sets it.
    pub fn start_entry(&mut self, path: String, kind: EntryKind, attributes: &Attributes) {
        self.end_entry();
        let sealed_attributes = self.keys.seal_attributes(&path, attributes);
        self.entries.push(Entry { path, kind, sealed_attributes, blobs: Vec::new() });
    }

    /// Appends `bytes` to the latest entry, which is a file.
    pub fn add_bytes(&mut self, bytes: &[u8]) {
        self.buffer.extend(bytes);
        self.cut_blobs(MAX_BLOB_BYTES);
    }

    pub fn end_entry(&mut self) {
        self.cut_blobs(1);
        if let Some(Entry { kind: EntryKind::File(size_bytes), blobs, .. }) =
            self.entries.last_mut()
        {
            *size_bytes = blobs.iter().map(Blob::get_content_bytes).sum();
        }
    }

    /// Gives each entry the attributes that it has in `base`, if its content is the same there.
    pub fn inherit_attributes(&mut self, base: &Manifest) {
        let earlier: HashMap<_, _> =
            base.entries.iter().map(|entry| (&entry.path, entry)).collect();
        let get_key = |blob: &Blob| blob.key.as_ref().map(|key| *key.expose_bytes());
        for entry in &mut self.entries {
            if let Some(earlier) =
                earlier.get(&entry.path).filter(|earlier| earlier.kind == entry.kind)
                && earlier.blobs.iter().map(get_key).eq(entry.blobs.iter().map(get_key))
            {
                entry.sealed_attributes.clone_from(&earlier.sealed_attributes);
            }
        }
    }

    /// Applies the changes from `baseline` to `base`, the manifest that [`Self::new`] got, after the
    /// last entry has ended. Returns whether that has changed an entry.
    pub fn merge_entries(
        &mut self,
        baseline: &Baseline,
        base: &Manifest,
    ) -> Result<bool, VaultError> {
        let local_entries = std::mem::take(&mut self.entries);
        let merged = baseline.merge_entries(&self.keys, &local_entries, &base.entries)?;
        self.entries.extend(merged.local.into_iter().cloned());
        for mut entry in merged.saved.iter().copied().cloned() {
            for blob in entry.blobs.iter_mut().filter(|blob| blob.pack_index.is_none()) {
                let key = blob.key.clone().expect("a tree's blobs are encrypted");
                let sealed = &base.inline_bytes[blob.get_range()];
                *blob = self.store_blob(key, PackKind::SmallFiles, |_| sealed.to_vec());
            }
            self.entries.push(entry);
        }
        Ok(!merged.saved.is_empty() || !merged.outdated.is_empty())
    }

    pub fn count_new_bytes(&self) -> u64 {
        self.new_chunks.iter().map(|chunk| chunk.content.len() as u64).sum()
    }

    pub fn take_new_chunks(&mut self) -> Vec<NewChunk> {
        std::mem::take(&mut self.new_chunks)
    }

    /// Returns how many bytes of the files were found in the replaced version since the last call.
    pub fn take_reused_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.reused_bytes)
    }

    /// Builds the tree. [`Self::take_new_chunks`] then returns the last chunks.
    pub fn finish_tree(
        &mut self,
        is_directory: bool,
        checked_at_ms: u64,
    ) -> Result<Tree, VaultError> {
        self.end_entry();
        self.close_pack(PackKind::SmallFiles, MAX_INLINE_FILE_BYTES);
        self.close_pack(PackKind::LargeFiles, MAX_INLINE_FILE_BYTES - self.inline_bytes.len());
        let mut entries = std::mem::take(&mut self.entries);
        entries.sort_by(|left, right| compare_paths(&left.path, &right.path));
        let (mut nodes, mut sealed_nodes, mut height) = (Vec::new(), Vec::new(), 0);
        let mut level = self.cut_nodes(self.list_leaf_items(&entries));
        while level.len() > 1 {
            let mut children = Vec::new();
            for (node, entry_index, rank) in level {
                let content = encode(&node);
                let key = self.keys.derive_blob_key(&content);
                let sealed = Blob::seal_content(&key, &content);
                let blob = self.store_blob(key.clone(), PackKind::Nodes, |_| sealed.clone());
                sealed_nodes.push((key, sealed));
                nodes.push(blob.clone());
                let item = Item::Child { first_path: entries[entry_index].path.clone(), blob };
                let rank = self.keys.hash_value("tiwa/2/branch-rank", &rank).to_u64();
                children.push(RankedItem { item, entry_index, rank });
            }
            // A node holds the digests of its children's packs, so it cannot share a pack with them.
            // A first version leaves half of the room for edits.
            let divisor = if self.base_pack_count == 0 { 2 } else { 1 };
            self.close_pack(PackKind::Nodes, MAX_INLINE_NODE_BYTES / divisor);
            self.pack_counts.remove(&PackKind::Nodes);
            (level, height) = (self.cut_nodes(children), height + 1);
        }
        let (mut packs, mut pack_indexes) = (Vec::new(), HashMap::new());
        for blob in entries.iter_mut().flat_map(|entry| &mut entry.blobs).chain(&mut nodes) {
            self.locate_blob(blob, &mut packs, &mut pack_indexes);
        }
        let manifest = Manifest { entries, nodes, packs, inline_bytes: self.inline_bytes.clone() };
        let root = TreeRoot {
            size_bytes: manifest.sum_file_sizes(),
            is_directory,
            digest: self.hash_entries(&manifest.entries, is_directory),
            salt: self.keys.salt,
            owner_secret: Some(self.owner_secret.clone()),
            sealed_secret: None,
            checked_at_ms,
            entry_count: manifest.entries.len() as u32,
            manifest_bytes: manifest.nodes.iter().map(|blob| u64::from(blob.byte_count)).sum(),
            pack_bytes: manifest.packs.iter().map(|pack| u64::from(pack.byte_count)).sum(),
            height,
            node: level.pop().map(|(node, ..)| node).unwrap_or_default(),
            inline_bytes: ByteBuf::from(std::mem::take(&mut self.inline_bytes)),
        };
        match root.manifest_bytes {
            _ if root.is_valid() => Ok(Tree { root, manifest, sealed_nodes }),
            ..=MAX_MANIFEST_BYTES => Err(VaultError::ContentTooLarge),
            _ => Err(VaultError::ListingTooLarge),
        }
    }

    /// Moves blobs out of the buffer while it has `min_bytes`.
    fn cut_blobs(&mut self, min_bytes: usize) {
        let mut buffer = std::mem::take(&mut self.buffer);
        let mut remainder = &buffer[..];
        while remainder.len() >= min_bytes {
            let content;
            (content, remainder) = remainder.split_at(self.keys.find_boundary(remainder));
            let kind = match self.entries.last().map(|entry| entry.kind) {
                Some(EntryKind::File(..=MAX_SMALL_FILE_BYTES)) => PackKind::SmallFiles,
                _ => PackKind::LargeFiles,
            };
            let key = self.keys.derive_blob_key(content);
            let blob = self.store_blob(key, kind, |key| Blob::seal_content(key, content));
            match blob.pack_index.is_some_and(|index| (index as usize) < self.base_pack_count) {
                true => self.reused_bytes += content.len() as u64,
                false => self.unpacked_bytes += content.len() as u64,
            }
            self.entries.last_mut().expect("an entry precedes its bytes").blobs.push(blob);
        }
        buffer.drain(..buffer.len() - remainder.len());
        self.buffer = buffer;
    }

    fn store_blob(
        &mut self,
        key: Secret,
        kind: PackKind,
        seal_content: impl FnOnce(&Secret) -> Vec<u8>,
    ) -> Blob {
        if let Some(blob) = self.known_blobs.get(key.expose_bytes()) {
            return blob.clone();
        }
        let sealed = seal_content(&key);
        let capacity = match kind {
            PackKind::SmallFiles if self.pack_counts.get(&kind) < Some(&MAX_SMALL_PACK_COUNT) => {
                SMALL_PACK_BYTES
            }
            PackKind::Nodes => NODE_PACK_BYTES,
            _ => CHUNK_BYTES,
        };
        if self.open_packs.get(&kind).is_some_and(|(_, it)| it.len() + sealed.len() > capacity) {
            self.close_pack(kind, 0);
        }
        let (slot_index, content) = self.open_packs.entry(kind).or_insert_with(|| {
            self.slots.push(PackSlot::Open);
            (self.slots.len() - 1, Vec::new())
        });
        let blob = Blob {
            pack_index: Some(*slot_index as u32),
            offset: content.len() as u32,
            byte_count: sealed.len() as u32,
            key: Some(key.clone()),
        };
        content.extend(sealed);
        self.known_blobs.insert(*key.expose_bytes(), blob.clone());
        blob
    }

    /// Ends the open pack of `kind`. It goes into the root if it has at most `max_inline_bytes`, and is
    /// not the rest of a larger upload, which would leave less room for edits.
    fn close_pack(&mut self, kind: PackKind, max_inline_bytes: usize) {
        let Some((slot_index, content)) = self.open_packs.remove(&kind) else { return };
        if content.len() <= max_inline_bytes && !self.pack_counts.contains_key(&kind) {
            self.slots[slot_index] = PackSlot::Inline(self.inline_bytes.len() as u32);
            return self.inline_bytes.extend(content);
        }
        *self.pack_counts.entry(kind).or_default() += 1;
        let (digest, content) = (hash_content(&content), Arc::<[u8]>::from(content));
        let nonce = self.upload_secret.derive_secret("tiwa/2/pack-nonce", &digest);
        let nonce = *nonce.expose_bytes().first_chunk().expect("a secret has 32 bytes");
        let mut copies = Vec::new();
        for copy_index in 0..if kind == PackKind::Nodes { NODE_COPY_COUNT } else { 1 } {
            let secret = Pack::derive_secret(&self.owner_secret, nonce, digest, copy_index);
            let copy = secret.to_reference(digest);
            self.new_chunks.push(NewChunk {
                record_id: copy.record_id,
                secret,
                content: content.clone(),
                progress_bytes: std::mem::take(&mut self.unpacked_bytes),
            });
            copies.push(copy);
        }
        let byte_count = content.len() as u32;
        self.slots[slot_index] = PackSlot::Stored(Pack { nonce, byte_count, copies });
    }

    /// Makes `blob` refer to the root or to one of `packs`, which `pack_indexes` lists by slot index.
    /// Returns the pack if it adds one.
    fn locate_blob<'a>(
        &self,
        blob: &mut Blob,
        packs: &'a mut Vec<Pack>,
        pack_indexes: &mut HashMap<u32, u32>,
    ) -> Option<&'a Pack> {
        let slot_index = blob.pack_index.take().expect("a writer's blobs have a slot");
        match &self.slots[slot_index as usize] {
            PackSlot::Open => unreachable!("a pack is closed before a node refers to it"),
            PackSlot::Inline(offset) => blob.offset += offset,
            PackSlot::Stored(pack) => {
                let pack_index = *pack_indexes.entry(slot_index).or_insert(packs.len() as u32);
                blob.pack_index = Some(pack_index);
                if pack_index as usize == packs.len() {
                    packs.push(pack.clone());
                    return packs.last();
                }
            }
        }
        None
    }

    fn list_leaf_items(&self, entries: &[Entry]) -> Vec<RankedItem> {
        let mut items = Vec::new();
        for (entry_index, Entry { path, kind, sealed_attributes, blobs }) in
            entries.iter().enumerate()
        {
            let sealed_attributes = ByteBuf::from(sealed_attributes.clone());
            let item = Item::Entry { path: path.clone(), kind: *kind, sealed_attributes };
            let rank = self.keys.hash_value("tiwa/2/entry-rank", path).to_u64();
            items.push(RankedItem { item, entry_index, rank });
            items.extend(blobs.iter().map(|blob| RankedItem {
                item: Item::Data(blob.clone()),
                entry_index,
                rank: self.keys.hash_value("tiwa/2/blob-rank", &blob.key).to_u64(),
            }));
        }
        items
    }

    /// Splits one level into nodes, at boundaries that an edit moves only nearby. Each node comes with
    /// the entry index of its first item and the rank of its last.
    fn cut_nodes(&self, items: Vec<RankedItem>) -> Vec<(Node, usize, u64)> {
        let (mut nodes, mut pack_indexes) = (Vec::new(), HashMap::new());
        let (mut node_bytes, mut is_full) = (0, true);
        for RankedItem { mut item, entry_index, rank } in items {
            if is_full {
                nodes.push((Node::default(), entry_index, rank));
                (node_bytes, pack_indexes) = (0, HashMap::new());
            }
            let (node, _, last_rank) = nodes.last_mut().expect("the first item starts a node");
            let new_pack = (item.as_blob_mut())
                .and_then(|blob| self.locate_blob(blob, &mut node.packs, &mut pack_indexes));
            let item_bytes = encode(&item).len();
            node_bytes += item_bytes + new_pack.map_or(0, |pack| encode(pack).len());
            let is_boundary = rank % MEAN_BOUNDARY_DISTANCE_BYTES < item_bytes as u64;
            is_full = node_bytes >= if is_boundary { MIN_NODE_BYTES } else { MAX_NODE_BYTES };
            node.items.push(item);
            *last_rank = rank;
        }
        nodes
    }

    fn hash_entries(&self, entries: &[Entry], is_directory: bool) -> Digest {
        let hash_entry = |Entry { path, kind, sealed_attributes, blobs }: &Entry| {
            let keys = Vec::from_iter(blobs.iter().map(|blob| &blob.key));
            self.keys.hash_value("tiwa/2/entry", &(path, kind, sealed_attributes, keys))
        };
        let digests = Vec::from_iter(entries.iter().map(hash_entry));
        self.keys.hash_value("tiwa/2/content", &(is_directory, digests))
    }
}
