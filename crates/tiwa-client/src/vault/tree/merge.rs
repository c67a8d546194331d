//! Combines the changes of a local copy of a directory with those that other devices have saved.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::Digest;

use super::{
    keys::TreeKeys,
    manifest::{Entry, EntryKind, compare_paths, compare_with_subtree},
};
use crate::vault::VaultError;

/// The hash of each entry's content, by the hash of its path.
type EntryHashes = BTreeMap<u128, u128>;

/// The entries that a local copy had when it was last saved or downloaded.
#[derive(Clone, Serialize, Deserialize)]
pub struct Baseline {
    /// Several while the outcome of a save is unknown.
    candidates: Vec<EntryHashes>,
}

/// The result of a merge. Each list is in the order of [`compare_paths`].
#[derive(Default)]
pub struct MergedEntries<'a> {
    /// The local entries that stay.
    pub local: Vec<&'a Entry>,
    /// The saved entries that the local copy lacks, or has in an earlier form.
    pub saved: Vec<&'a Entry>,
    /// The local entries that another device has replaced or removed.
    pub outdated: Vec<&'a Entry>,
    /// The paths that only the local copy has changed, added or removed.
    pub changed_paths: Vec<&'a str>,
}

fn truncate_digest(digest: Digest) -> u128 {
    u128::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

fn hash_path(keys: &TreeKeys, path: &str) -> u128 {
    truncate_digest(keys.hash_value("tiwa/2/baseline-path", &path))
}

/// It omits the attributes that a file system may not keep.
fn hash_content(keys: &TreeKeys, entry: &Entry) -> u128 {
    let blob_keys = Vec::from_iter(entry.blobs.iter().map(|blob| &blob.key));
    let attributes = keys.open_attributes(entry);
    let content = (entry.kind, blob_keys, attributes.link_target, attributes.is_executable);
    truncate_digest(keys.hash_value("tiwa/2/baseline-content", &content))
}

fn hash_entries(keys: &TreeKeys, entries: &[Entry]) -> EntryHashes {
    entries.iter().map(|entry| (hash_path(keys, &entry.path), hash_content(keys, entry))).collect()
}

impl Baseline {
    pub fn new(keys: &TreeKeys, entries: &[Entry]) -> Self {
        Self { candidates: vec![hash_entries(keys, entries)] }
    }

    /// Returns the baseline while a save of `next` may or may not have taken effect.
    pub fn add_candidate(mut self, next: &Self) -> Self {
        self.candidates.retain(|candidate| !next.candidates.contains(candidate));
        self.candidates.extend(next.candidates.iter().cloned());
        self
    }

    /// Returns the baseline after an update that has applied `included` and not `excluded`, or `None`
    /// if this one already has each of `excluded` as it is.
    pub fn apply_partial_update(
        &self,
        keys: &TreeKeys,
        included: &[Entry],
        excluded: &[Entry],
    ) -> Option<Self> {
        let [included, excluded] = [included, excluded].map(|entries| hash_entries(keys, entries));
        let keep_excluded = |earlier: &EntryHashes| -> EntryHashes {
            excluded.keys().filter_map(|path| Some((*path, *earlier.get(path)?))).collect()
        };
        let mut candidates = Vec::from_iter(self.candidates.iter().map(keep_excluded));
        if candidates.iter().all(|candidate| *candidate == excluded) {
            return None;
        }
        candidates.iter_mut().for_each(|candidate| candidate.extend(&included));
        Some(Self { candidates })
    }

    /// Takes each path from the side that has changed it. It fails if both have, differently.
    pub fn merge_entries<'a>(
        &self,
        keys: &TreeKeys,
        local: &'a [Entry],
        saved: &'a [Entry],
    ) -> Result<MergedEntries<'a>, VaultError> {
        let mut sides = BTreeMap::<&str, [Option<&Entry>; 2]>::new();
        for (side_index, entries) in [local, saved].into_iter().enumerate() {
            entries.iter().for_each(|it| sides.entry(&it.path).or_default()[side_index] = Some(it));
        }
        let mut sides = Vec::from_iter(sides);
        sides.sort_by(|(left, _), (right, _)| compare_paths(left, right));
        let mut merged = MergedEntries::default();
        let (mut conflicts, mut latest_file) = (Vec::new(), None);
        for (path, [local, saved]) in sides {
            let [local_hash, saved_hash] = [local, saved].map(|it| Some(hash_content(keys, it?)));
            let path_hash = hash_path(keys, path);
            let iter_earlier = || self.candidates.iter().map(|it| it.get(&path_hash).copied());
            let entry = if local_hash == saved_hash || iter_earlier().any(|it| it == saved_hash) {
                merged.local.extend(local);
                merged.changed_paths.extend((local_hash != saved_hash).then_some(path));
                local
            } else if iter_earlier().all(|it| it == local_hash) {
                merged.saved.extend(saved);
                merged.outdated.extend(local);
                saved
            } else {
                conflicts.push(path.to_owned());
                continue;
            };
            // One side has made a file of a directory to which the other has added an entry.
            match entry {
                Some(_) if latest_file.is_some_and(|it| compare_with_subtree(path, it).is_eq()) => {
                    conflicts.push(path.to_owned())
                }
                Some(entry) if entry.kind != EntryKind::Directory => latest_file = Some(path),
                _ => {}
            }
        }
        if conflicts.is_empty() { Ok(merged) } else { Err(VaultError::ConflictingPaths(conflicts)) }
    }
}
