//! Rebuilds a manifest, or its part below one path, from a root and nodes that a sender may have chosen.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet, HashMap},
};

use tiwa_crypto::{encoding::decode, keys::RecordId};

use super::{
    cache::derive_node_id,
    manifest::{Blob, ChunkSet, Entry, EntryKind, Manifest, Pack, compare_with_subtree},
    node::{Item, Node, TreeRoot},
};
use crate::vault::transfer::ChunkStore;
use crate::{
    Secret,
    vault::{VaultError, pack_reader::PackRetries},
};

/// Reads a tree one level at a time, without I/O.
pub struct TreeReader<'a> {
    root: &'a TreeRoot,
    subtree: Option<&'a str>,
    pub manifest: Manifest,
    pack_indexes: HashMap<RecordId, u32>,
    /// The levels that are not read yet.
    remaining_height: u8,
    /// The first path and the blob of each node of the next level.
    children: Vec<(String, Blob)>,
    pack_bytes: u64,
    manifest_bytes: u64,
}

fn ensure_valid(is_valid: bool) -> Result<(), VaultError> {
    is_valid.then_some(()).ok_or(VaultError::UnexpectedRecord)
}

impl<'a> TreeReader<'a> {
    /// With a `subtree`, it reads only that entry and those below it.
    pub fn new(root: &'a TreeRoot, subtree: Option<&'a str>) -> Result<Self, VaultError> {
        let mut reader = Self {
            root,
            subtree,
            manifest: Manifest { inline_bytes: root.inline_bytes.to_vec(), ..Manifest::default() },
            pack_indexes: HashMap::new(),
            remaining_height: root.height,
            children: Vec::new(),
            pack_bytes: 0,
            manifest_bytes: 0,
        };
        reader.add_node(root.node.clone())?;
        Ok(reader)
    }

    /// Returns the blobs of the next level's nodes, which the caller passes to [`Self::add_sealed_node`]
    /// in that order. Returns `None` after the leaves.
    pub fn start_level(&mut self) -> Result<Option<Vec<Blob>>, VaultError> {
        let Some(remaining_height) = self.remaining_height.checked_sub(1) else { return Ok(None) };
        self.remaining_height = remaining_height;
        let children = std::mem::take(&mut self.children);
        let compare = |index: usize| match self.subtree.zip(children.get(index)) {
            Some((subtree, (first_path, _))) => compare_with_subtree(first_path, subtree),
            None => Ordering::Equal,
        };
        // A node ends with the entry that the next one starts with, or with an earlier one.
        let is_needed = |&index: &usize| compare(index).is_le() && compare(index + 1).is_ge();
        let blobs: Vec<_> =
            (0..children.len()).filter(is_needed).map(|index| children[index].1.clone()).collect();
        self.manifest_bytes += blobs.iter().map(|blob| u64::from(blob.byte_count)).sum::<u64>();
        ensure_valid(self.manifest_bytes <= self.root.manifest_bytes)?;
        self.manifest.nodes.extend(blobs.iter().cloned());
        Ok(Some(blobs))
    }

    pub fn add_sealed_node(&mut self, blob: &Blob, sealed: Vec<u8>) -> Result<(), VaultError> {
        self.add_node(
            decode(&blob.open_content(sealed)?).map_err(|_| VaultError::UnexpectedRecord)?,
        )
    }

    /// Checks the entries against the root.
    pub fn finish_manifest(self) -> Result<Manifest, VaultError> {
        let Self { root, subtree, mut manifest, .. } = self;
        if let Some(subtree) = subtree {
            manifest.entries.retain(|entry| compare_with_subtree(&entry.path, subtree).is_eq());
        }
        let has_its_bytes = |entry: &Entry| {
            entry.kind.get_size_bytes() == entry.blobs.iter().map(Blob::get_content_bytes).sum()
        };
        let is_file = matches!(manifest.entries[..], [Entry { kind: EntryKind::File(_), .. }]);
        ensure_valid(
            manifest.entries.iter().all(has_its_bytes)
                && (subtree.is_some()
                    || (manifest.sum_file_sizes() == root.size_bytes
                        && (root.is_directory || is_file))),
        )?;
        Ok(manifest)
    }

    fn add_node(&mut self, Node { packs, items }: Node) -> Result<(), VaultError> {
        let pack_indexes = packs.into_iter().map(|pack| self.add_pack(pack));
        let pack_indexes = pack_indexes.collect::<Result<Vec<_>, _>>()?;
        let Manifest { entries, packs, inline_bytes, .. } = &mut self.manifest;
        for mut item in items {
            if let Some(blob) = item.as_blob_mut() {
                let mut pack_bytes = inline_bytes.len();
                if let Some(pack_index) = &mut blob.pack_index {
                    *pack_index = *pack_indexes
                        .get(*pack_index as usize)
                        .ok_or(VaultError::UnexpectedRecord)?;
                    pack_bytes = packs[*pack_index as usize].byte_count as usize;
                }
                ensure_valid(blob.is_valid(pack_bytes))?;
            }
            ensure_valid(matches!(item, Item::Child { .. }) == (self.remaining_height > 0))?;
            match item {
                Item::Child { first_path, blob } => self.children.push((first_path, blob)),
                Item::Entry { path, kind, sealed_attributes } => {
                    ensure_valid(entries.len() < self.root.entry_count as usize)?;
                    let sealed_attributes = sealed_attributes.into_vec();
                    entries.push(Entry { path, kind, sealed_attributes, blobs: Vec::new() });
                }
                // The first leaf of a subtree can start with the rest of an earlier file.
                Item::Data(blob) => {
                    entries.last_mut().into_iter().for_each(|it| it.blobs.push(blob.clone()))
                }
            }
        }
        Ok(())
    }

    fn add_pack(&mut self, pack: Pack) -> Result<u32, VaultError> {
        ensure_valid(pack.is_valid())?;
        let packs = &mut self.manifest.packs;
        let pack_index = *self.pack_indexes.entry(pack.get_id()).or_insert(packs.len() as u32);
        if pack_index as usize == packs.len() {
            self.pack_bytes += u64::from(pack.byte_count);
            packs.push(pack);
        }
        ensure_valid(self.pack_bytes <= self.root.pack_bytes).map(|()| pack_index)
    }
}

/// What `Vault::read_tree` found.
pub enum TreeRead {
    Complete(Manifest),
    /// Both copies of some nodes are deleted or lost. The manifest has only the packs that the others
    /// refer to.
    Damaged(Manifest, VaultError),
}

impl TreeRead {
    /// Lists the chunks that were found. See [`Manifest::list_chunks`].
    pub fn list_chunks(&self, owner_secret: Option<&Secret>) -> ChunkSet {
        let (Self::Complete(manifest) | Self::Damaged(manifest, _)) = self;
        manifest.list_chunks(owner_secret)
    }

    pub fn into_manifest(self) -> Result<Manifest, VaultError> {
        match self {
            Self::Complete(manifest) => Ok(manifest),
            Self::Damaged(_, error) => Err(error),
        }
    }
}

impl ChunkStore<'_> {
    /// Downloads the nodes of `root`, or those of its `subtree`. With the `record_index` of the owner's
    /// record, it uses and updates the device's cache.
    pub(in crate::vault) async fn read_tree(
        self,
        root: &TreeRoot,
        subtree: Option<&str>,
        record_index: Option<u64>,
        retries: PackRetries,
    ) -> Result<TreeRead, VaultError> {
        let mut reader = TreeReader::new(root, subtree)?;
        let record_index = record_index.filter(|_| root.height > 0);
        let cache = record_index.map(|it| self.vault.state.load_nodes(it)).unwrap_or_default();
        let (mut sealed_nodes, mut loss) = (Vec::<(Secret, Vec<u8>)>::new(), None);
        while let Some(blobs) = reader.start_level()? {
            let get_cached = |blob: &Blob| match blob.pack_index {
                None => Some(root.inline_bytes[blob.get_range()].to_vec()),
                Some(_) => Some(cache.get(&derive_node_id(blob.key.as_ref()?))?.to_vec()),
            };
            let mut nodes: Vec<_> = blobs.iter().map(get_cached).collect();
            let mut blob_indexes = BTreeMap::<usize, Vec<usize>>::new();
            for (index, blob) in
                blobs.iter().enumerate().filter(|(index, _)| nodes[*index].is_none())
            {
                blob_indexes.entry(blob.pack_index.unwrap_or(0) as usize).or_default().push(index);
            }
            let pack_indexes: BTreeSet<_> = blob_indexes.keys().copied().collect();
            let add_pack = |pack_index, pack: Vec<u8>| {
                for &index in &blob_indexes[&pack_index] {
                    nodes[index] = Some(pack[blobs[index].get_range()].to_vec());
                }
                Ok(())
            };
            let packs = &reader.manifest.packs;
            match self.download_packs(packs, pack_indexes, 0, retries, &|_| {}, add_pack).await? {
                Some(error) if !error.is_absent_chunk() => return Err(error),
                error => loss = loss.or(error),
            }
            for (blob, sealed) in blobs.iter().zip(nodes) {
                let Some(sealed) = sealed else { continue };
                if record_index.is_some() {
                    sealed_nodes.extend(blob.key.clone().map(|key| (key, sealed.clone())));
                }
                reader.add_sealed_node(blob, sealed)?;
            }
        }
        if let Some(error) = loss {
            return Ok(TreeRead::Damaged(
                Manifest { entries: Vec::new(), ..reader.manifest },
                error,
            ));
        }
        let manifest = reader.finish_manifest()?;
        if let (Some(record_index), None) = (record_index, subtree) {
            self.vault.state.store_nodes(record_index, sealed_nodes);
        }
        Ok(TreeRead::Complete(manifest))
    }
}
