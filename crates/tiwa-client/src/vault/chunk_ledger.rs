//! Decides which chunks of one name an upload may reuse, and which may be deleted.
//!
//! A chunk becomes unused only after a saved write whose content omits it. A read is not enough,
//! since a root without receipts can surface later, and a copy of this device can still write one.
//!
//! A root holds only chunks of the version that it replaces, and new ones. So no root can hold a chunk
//! again once a saved version has omitted it.
//!
//! Every copy of an upload ends with such a write, because an upload continues only over its base
//! version. That base is never an absent record, since reclaiming makes an absence repeat.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tiwa_crypto::keys::RecordId;

use super::{
    companion::Companion,
    root::ChunkSecret,
    tree::{
        manifest::{ChunkSet, Manifest},
        node::TreeRoot,
    },
};
use crate::{RecordKeys, Secret, Version};

/// The chunks of one name that this device may have to delete.
#[derive(Default, Serialize, Deserialize)]
pub struct ChunkLedger {
    upload: Option<Upload>,
    /// The secret of a chunk of a sealed root is masked under the key in the record's companion.
    pub chunks: BTreeMap<RecordId, (ChunkSecret, ChunkState)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Upload {
    secret: Secret,
    /// The record's version when the upload began.
    base_version: Option<Version>,
    /// Whether a write of its root was started, and may have taken effect.
    is_published: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChunkState {
    /// Part of the upload, and possibly stored by one of this many runs.
    Started(u64),
    /// Part of the upload, with 7 receipts.
    Saved,
    /// A root that is, or may become, the latest version may hold it.
    Replaced,
    /// No root that holds it can be the latest version again.
    Unused,
}

pub struct SavedTree {
    pub root: TreeRoot,
    pub manifest: Manifest,
}

/// The result of a read of the named record.
#[derive(Clone)]
pub struct LatestVersion {
    pub version: Option<Version>,
    /// Empty unless the version is chunked and confirmed.
    pub chunks: Arc<ChunkSet>,
    /// Present if that version is a tree whose nodes are all readable.
    pub tree: Option<Arc<SavedTree>>,
    /// Present if that version is a root whose secret is sealed.
    pub companion: Option<Companion>,
    pub is_confirmed: bool,
    /// False for an absent record and for a deletion marker.
    pub has_content: bool,
}

impl ChunkLedger {
    /// Returns the secret of the interrupted upload if no other write has replaced it, and otherwise
    /// that of a new one.
    pub fn begin_upload(&mut self, latest: &LatestVersion) -> Secret {
        if !latest.is_confirmed || self.is_upload_outdated(latest) {
            self.end_upload(ChunkState::Replaced);
        }
        let secret = Secret::generate(&mut rand::rng());
        let upload = Upload { secret, base_version: latest.version, is_published: false };
        self.upload.get_or_insert(upload).secret.clone()
    }

    pub fn get_state(&self, record_id: &RecordId) -> Option<ChunkState> {
        self.chunks.get(record_id).map(|&(_, state)| state)
    }

    /// Adds a chunk to the upload. Returns how many earlier runs started it, or `None` if it is saved.
    pub fn start_chunk(&mut self, record_id: RecordId, secret: &ChunkSecret) -> Option<u64> {
        let run_count = match self.get_state(&record_id) {
            Some(ChunkState::Saved) => return None,
            Some(ChunkState::Started(run_count)) => run_count,
            _ => 0,
        };
        self.chunks.insert(record_id, (secret.clone(), ChunkState::Started(run_count + 1)));
        Some(run_count)
    }

    pub fn list_saved_chunks(&self) -> Vec<RecordKeys> {
        let saved = self.chunks.values().filter(|(_, state)| *state == ChunkState::Saved);
        saved.map(|(secret, _)| secret.derive_keys()).collect()
    }

    /// Prepares a write over `latest`, whose content has the chunks `kept_ids`.
    pub fn prepare_write(&mut self, latest: &LatestVersion, kept_ids: &BTreeSet<RecordId>) {
        let is_published = self.upload.as_ref().is_some_and(|upload| upload.is_published);
        if (is_published && !latest.is_confirmed) || self.is_upload_outdated(latest) {
            self.end_upload(ChunkState::Replaced);
        }
        for (record_id, secret) in latest.chunks.iter().filter(|(it, _)| !kept_ids.contains(it)) {
            let Some(secret) = secret.clone() else { continue };
            self.chunks.entry(*record_id).or_insert((secret, ChunkState::Replaced));
        }
    }

    /// Prepares the write of a root with `chunk_ids`, after [`Self::prepare_write`]. Returns false
    /// unless each is a chunk of `latest`, or a saved one of an upload that has not ended.
    pub fn publish_upload(
        &mut self,
        latest: &LatestVersion,
        chunk_ids: &BTreeSet<RecordId>,
    ) -> bool {
        let is_usable = |record_id| {
            latest.chunks.contains_key(record_id)
                || self.get_state(record_id) == Some(ChunkState::Saved)
        };
        if !chunk_ids.iter().all(is_usable) {
            return false;
        }
        self.upload.iter_mut().for_each(|upload| upload.is_published = true);
        true
    }

    pub fn get_upload(&self) -> Option<Upload> {
        self.upload.clone()
    }

    /// Reverts [`Self::publish_upload`] to the `previous` upload, after a write that took no effect.
    pub fn withdraw_root(&mut self, previous: Option<Upload>) {
        self.upload = previous;
    }

    /// Applies a saved write, whose content has the chunks `kept_ids`.
    pub fn record_saved_write(&mut self, kept_ids: &BTreeSet<RecordId>) {
        self.forget_chunks(kept_ids);
        self.upload = None;
        self.chunks.values_mut().for_each(|(_, state)| *state = ChunkState::Unused);
    }

    /// Drops the write access to the chunks `record_ids`, which a root holds.
    pub fn forget_chunks<'a>(&mut self, record_ids: impl IntoIterator<Item = &'a RecordId>) {
        for record_id in record_ids {
            if let Some((_, ChunkState::Started(_) | ChunkState::Saved)) =
                self.chunks.remove(record_id)
            {
                self.end_upload(ChunkState::Replaced);
            }
        }
    }

    /// Ends the upload unless a root of it may exist.
    pub fn abandon_upload(&mut self) {
        if self.has_unpublished_upload() {
            self.end_upload(ChunkState::Unused);
        }
    }

    pub fn has_unpublished_upload(&self) -> bool {
        self.upload.as_ref().is_some_and(|upload| !upload.is_published)
    }

    pub fn list_unused_chunks(&self) -> Vec<(RecordId, ChunkSecret)> {
        let unused = self.chunks.iter().filter(|(_, (_, state))| *state == ChunkState::Unused);
        unused.map(|(&record_id, (secret, _))| (record_id, secret.clone())).collect()
    }

    /// Whether a write may have made the upload's chunks unused: one that replaced its root, or any
    /// write by a device with a copy of this ledger.
    fn is_upload_outdated(&self, latest: &LatestVersion) -> bool {
        let Some(Upload { base_version, .. }) = self.upload else { return false };
        // The record is also absent after any number of writes, once their removal is reclaimed.
        (latest.version.is_none() && latest.is_confirmed) || base_version != latest.version
    }

    /// The next upload has a new secret, and so reuses no chunk of this one.
    pub fn end_upload(&mut self, next_state: ChunkState) {
        self.upload = None;
        for (_, state) in self.chunks.values_mut() {
            if matches!(state, ChunkState::Started(_) | ChunkState::Saved) {
                *state = next_state;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::hash::Digest;

    use super::{ChunkState::*, *};

    const BASE_VERSION: Option<Version> = Some(Version { counter: 1, random: 0 });
    const LATER_VERSION: Option<Version> = Some(Version { counter: 2, random: 0 });

    fn build_version(version: Option<Version>, chunks: &ChunkSet) -> LatestVersion {
        let (has_content, chunks) = (!chunks.is_empty(), Arc::new(chunks.clone()));
        LatestVersion {
            version,
            chunks,
            tree: None,
            companion: None,
            is_confirmed: true,
            has_content,
        }
    }

    fn build_marker() -> LatestVersion {
        build_version(BASE_VERSION, &ChunkSet::new())
    }

    /// Saves one chunk for each of `digest_bytes`.
    fn upload_chunks(
        ledger: &mut ChunkLedger,
        latest: &LatestVersion,
        digest_bytes: &[u8],
    ) -> ChunkSet {
        let upload_secret = ledger.begin_upload(latest);
        let upload_chunk = |&byte: &u8| {
            let secret = ChunkSecret::derive(&upload_secret, 0, Digest([byte; 32]));
            let record_id = secret.derive_keys().record_id();
            ledger.chunks.insert(record_id, (secret.clone(), Saved));
            (record_id, Some(secret))
        };
        digest_bytes.iter().map(upload_chunk).collect()
    }

    fn list_ids(chunk_sets: &[&ChunkSet]) -> BTreeSet<RecordId> {
        chunk_sets.iter().flat_map(|chunks| chunks.keys().copied()).collect()
    }

    fn begin_write(
        ledger: &mut ChunkLedger,
        latest: &LatestVersion,
        chunk_sets: &[&ChunkSet],
    ) -> bool {
        ledger.prepare_write(latest, &list_ids(chunk_sets));
        ledger.publish_upload(latest, &list_ids(chunk_sets))
    }

    fn list_states(ledger: &ChunkLedger, chunks: &ChunkSet) -> Vec<Option<ChunkState>> {
        chunks.keys().map(|record_id| ledger.get_state(record_id)).collect()
    }

    #[test]
    fn only_a_saved_write_makes_the_chunks_that_it_omits_unused() {
        let mut ledger = ChunkLedger::default();
        let previous = upload_chunks(&mut ChunkLedger::default(), &build_marker(), &[1]);
        let latest = build_version(BASE_VERSION, &previous);
        let [kept, dropped] = [1, 2].map(|byte| upload_chunks(&mut ledger, &latest, &[byte]));
        assert!(begin_write(&mut ledger, &latest, &[&kept, &dropped]));
        ledger.abandon_upload();
        assert!(ledger.list_unused_chunks().is_empty());

        let latest = build_version(
            LATER_VERSION,
            &kept.clone().into_iter().chain(dropped.clone()).collect(),
        );
        let added = upload_chunks(&mut ledger, &latest, &[3]);
        assert!(begin_write(&mut ledger, &latest, &[&kept, &added]));
        ledger.record_saved_write(&list_ids(&[&kept, &added]));
        let states =
            [previous, dropped, kept, added].map(|chunks| list_states(&ledger, &chunks)[0]);
        assert_eq!(states, [Some(Unused), Some(Unused), None, None]);
        assert!(ledger.upload.is_none());
    }

    #[test]
    fn upload_is_not_reused_once_another_device_may_have_deleted_it() {
        for (is_published, version, is_confirmed, expected) in [
            (false, BASE_VERSION, true, Saved),
            (false, LATER_VERSION, true, Replaced),
            (false, None, true, Replaced),
            (false, None, false, Replaced),
            (true, BASE_VERSION, true, Saved),
            (true, BASE_VERSION, false, Replaced),
            (true, None, true, Replaced),
            (true, None, false, Replaced),
            (true, LATER_VERSION, true, Replaced),
        ] {
            let mut ledger = ChunkLedger::default();
            let chunks = upload_chunks(&mut ledger, &build_marker(), &[1]);
            assert!(!is_published || begin_write(&mut ledger, &build_marker(), &[&chunks]));
            let latest = LatestVersion { version, is_confirmed, ..build_marker() };
            assert_eq!(begin_write(&mut ledger, &latest, &[&chunks]), expected == Saved);
            assert_eq!(list_states(&ledger, &chunks), [Some(expected)]);
        }
    }

    #[test]
    fn upload_over_an_absent_record_continues_only_while_that_is_unconfirmed() {
        for is_confirmed in [false, true] {
            let mut ledger = ChunkLedger::default();
            let absent = LatestVersion { version: None, is_confirmed, ..build_marker() };
            let chunks = upload_chunks(&mut ledger, &absent, &[1]);
            assert_eq!(begin_write(&mut ledger, &absent, &[&chunks]), !is_confirmed);
        }
    }

    #[test]
    fn later_version_is_replaced_only_by_a_root_of_its_own_chunks() {
        for is_kept in [true, false] {
            let mut ledger = ChunkLedger::default();
            let [saved, omitted] =
                [1, 2].map(|byte| upload_chunks(&mut ledger, &build_marker(), &[byte]));
            let latest = build_version(LATER_VERSION, &saved);
            let second = if is_kept { &saved } else { &omitted };
            assert_eq!(begin_write(&mut ledger, &latest, &[&saved, second]), is_kept);
        }
    }

    #[test]
    fn chunk_of_the_base_is_not_reused_after_another_device_has_dropped_it() {
        let reused = upload_chunks(&mut ChunkLedger::default(), &build_marker(), &[1]);
        let mut ledger = ChunkLedger::default();
        ledger.begin_upload(&build_version(BASE_VERSION, &reused));
        assert!(!begin_write(
            &mut ledger,
            &build_version(LATER_VERSION, &ChunkSet::new()),
            &[&reused]
        ));
    }

    #[test]
    fn upload_resumes_only_while_the_record_is_unchanged() {
        let mut ledger = ChunkLedger::default();
        let [first, resumed, restarted] =
            [BASE_VERSION, BASE_VERSION, LATER_VERSION].map(|version| {
                list_ids(&[&upload_chunks(
                    &mut ledger,
                    &LatestVersion { version, ..build_marker() },
                    &[1],
                )])
            });
        assert!(first == resumed && first != restarted);
    }

    #[test]
    fn abandoned_upload_without_a_root_is_unused() {
        let mut ledger = ChunkLedger::default();
        let chunks = upload_chunks(&mut ledger, &build_marker(), &[1]);
        ledger.abandon_upload();
        assert_eq!(list_states(&ledger, &chunks), [Some(Unused)]);
    }
}
