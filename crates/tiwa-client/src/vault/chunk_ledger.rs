//! Decides which chunks of one name an upload may reuse, and which may be deleted.
//!
//! A chunk becomes unused only after a saved write whose content omits it. A read is not enough,
//! since a root without receipts can surface later, and a copy of this device can still write one.
//!
//! Every copy of an upload ends with such a write, because an upload continues only over its base
//! version. That base is never an absent record, since reclaiming makes an absence repeat.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::keys::RecordId;

use super::root::{ChunkSecret, Root};
use crate::{RecordKeys, Secret, Version};

/// The chunks of one name that this device may have to delete.
#[derive(Default, Serialize, Deserialize)]
pub struct ChunkLedger {
    upload: Option<Upload>,
    pub chunks: BTreeMap<RecordId, (ChunkSecret, ChunkState)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Upload {
    secret: Secret,
    /// The record's version when the upload began, or before the latest write of its root.
    base_version: Option<Version>,
    /// Whether such a write was started, and may have taken effect.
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

/// The result of a read of the named record.
pub struct LatestVersion {
    pub version: Option<Version>,
    /// Present if the version is chunked and confirmed.
    pub root: Option<Root>,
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

    /// Prepares a write over `latest`.
    pub fn prepare_write(&mut self, latest: &LatestVersion) {
        let is_published = self.upload.as_ref().is_some_and(|upload| upload.is_published);
        if (is_published && !latest.is_confirmed) || self.is_upload_outdated(latest) {
            self.end_upload(ChunkState::Replaced);
        }
        let Some(Root { chunks, upload_secret: Some(upload_secret), .. }) = &latest.root else {
            return;
        };
        for (chunk_index, chunk) in chunks.iter().enumerate() {
            let secret = ChunkSecret::derive(upload_secret, chunk_index, chunk.digest);
            self.chunks.entry(chunk.record_id).or_insert((secret, ChunkState::Replaced));
        }
    }

    /// Prepares a write of the upload's `root` over `latest`. Returns false if the upload has ended.
    pub fn publish_upload(&mut self, latest: &LatestVersion, root: &Root) -> bool {
        self.end_saved_upload(latest, |saved| saved.compute_digest() == root.compute_digest());
        let Some(upload) = &mut self.upload else { return false };
        (upload.base_version, upload.is_published) = (latest.version, true);
        true
    }

    /// Ends the upload if `latest` is a root of it, unless `is_repeat` accepts that root. Its writer
    /// may be a copy of this device, which deletes the upload's other chunks.
    pub fn end_saved_upload(&mut self, latest: &LatestVersion, is_repeat: impl Fn(&Root) -> bool) {
        if latest.root.as_ref().is_some_and(|root| self.is_own_root(root) && !is_repeat(root)) {
            self.end_upload(ChunkState::Replaced);
        }
    }

    pub fn get_upload(&self) -> Option<Upload> {
        self.upload.clone()
    }

    /// Reverts [`Self::publish_upload`] to the `previous` upload, after a write that took no effect.
    pub fn withdraw_root(&mut self, previous: Option<Upload>) {
        self.upload = previous;
    }

    /// Applies a saved write, whose content is `root` if it is chunked.
    pub fn record_saved_write(&mut self, root: Option<&Root>) {
        root.into_iter().for_each(|root| self.forget_chunks(root));
        self.upload = None;
        self.chunks.values_mut().for_each(|(_, state)| *state = ChunkState::Unused);
    }

    /// Drops everything that grants write access to the chunks of `root`.
    pub fn forget_chunks(&mut self, root: &Root) {
        if self.is_own_root(root) {
            self.end_upload(ChunkState::Replaced);
        }
        for chunk in &root.chunks {
            self.chunks.remove(&chunk.record_id);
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

    /// Whether another write may have made the upload's chunks unused: one that replaced its root, or
    /// any write by a device with a copy of this ledger.
    fn is_upload_outdated(&self, latest: &LatestVersion) -> bool {
        let Some(Upload { base_version, .. }) = self.upload else { return false };
        // The record is also absent after any number of writes, once their removal is reclaimed.
        if latest.version.is_none() && latest.is_confirmed {
            return true;
        }
        base_version != latest.version
            && !latest.root.as_ref().is_some_and(|root| self.is_own_root(root))
    }

    /// Whether `root` holds chunks of the current upload.
    fn is_own_root(&self, root: &Root) -> bool {
        root.chunks.iter().any(|chunk| self.get_state(&chunk.record_id) == Some(ChunkState::Saved))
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
    use super::{super::root::tests::build_root, ChunkState::*, *};

    const BASE_VERSION: Option<Version> = Some(Version { counter: 1, random: 0 });
    const MARKER: LatestVersion =
        LatestVersion { version: BASE_VERSION, root: None, is_confirmed: true, has_content: false };
    const LATER_VERSION: Option<Version> = Some(Version { counter: 2, random: 0 });

    fn upload_chunks(
        ledger: &mut ChunkLedger,
        latest: &LatestVersion,
        digest_bytes: &[u8],
    ) -> Root {
        let upload_secret = ledger.begin_upload(latest);
        let root = build_root(&upload_secret, digest_bytes);
        for (chunk_index, chunk) in root.chunks.iter().enumerate() {
            let secret = ChunkSecret::derive(&upload_secret, chunk_index, chunk.digest);
            ledger.chunks.insert(chunk.record_id, (secret, Saved));
        }
        root
    }

    fn list_states(ledger: &ChunkLedger, root: &Root) -> Vec<Option<ChunkState>> {
        root.chunks.iter().map(|chunk| ledger.get_state(&chunk.record_id)).collect()
    }

    #[test]
    fn only_a_saved_write_makes_the_chunks_that_it_omits_unused() {
        let mut ledger = ChunkLedger::default();
        let previous = build_root(&Secret::from_bytes([7; 32]), &[1]);
        let first = upload_chunks(&mut ledger, &MARKER, &[1, 2]);
        ledger.prepare_write(&LatestVersion { root: Some(previous.clone()), ..MARKER });
        assert!(ledger.publish_upload(&MARKER, &first));
        ledger.abandon_upload();
        assert!(ledger.list_unused_chunks().is_empty());

        let latest = LatestVersion { version: LATER_VERSION, root: Some(first.clone()), ..MARKER };
        let second = upload_chunks(&mut ledger, &latest, &[1, 3]);
        ledger.record_saved_write(Some(&second));
        assert_eq!(list_states(&ledger, &previous), [Some(Unused)]);
        assert_eq!(list_states(&ledger, &first), [None, Some(Unused)]);
        assert_eq!(list_states(&ledger, &second), [None, None]);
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
            let root = upload_chunks(&mut ledger, &MARKER, &[1]);
            assert!(!is_published || ledger.publish_upload(&MARKER, &root));
            let latest = LatestVersion { version, is_confirmed, ..MARKER };
            ledger.prepare_write(&latest);
            assert_eq!(list_states(&ledger, &root), [Some(expected)]);
            assert_eq!(ledger.publish_upload(&latest, &root), expected == Saved);
        }
    }

    #[test]
    fn upload_over_an_absent_record_continues_only_while_that_is_unconfirmed() {
        for is_confirmed in [false, true] {
            let mut ledger = ChunkLedger::default();
            let absent = LatestVersion { version: None, is_confirmed, ..MARKER };
            let root = upload_chunks(&mut ledger, &absent, &[1]);
            ledger.prepare_write(&absent);
            assert_eq!(ledger.publish_upload(&absent, &root), !is_confirmed);
        }
    }

    #[test]
    fn saved_root_of_an_upload_is_replaced_only_by_the_same_root() {
        for (digest_bytes, expected) in [([1, 2], true), ([1, 3], false)] {
            let mut ledger = ChunkLedger::default();
            let root = Some(upload_chunks(&mut ledger, &MARKER, &[1, 2]));
            let latest = LatestVersion { version: LATER_VERSION, root, ..MARKER };
            let root = upload_chunks(&mut ledger, &latest, &digest_bytes);
            ledger.prepare_write(&latest);
            assert_eq!(ledger.publish_upload(&latest, &root), expected);
        }
    }

    #[test]
    fn upload_resumes_only_while_the_record_is_unchanged() {
        let mut ledger = ChunkLedger::default();
        let changed = LatestVersion { version: LATER_VERSION, ..MARKER };
        let [first, resumed, restarted] = [&MARKER, &MARKER, &changed]
            .map(|latest| upload_chunks(&mut ledger, latest, &[1]).chunks[0].record_id);
        assert!(first == resumed && first != restarted);
    }

    #[test]
    fn abandoned_upload_without_a_root_is_unused() {
        let mut ledger = ChunkLedger::default();
        let root = upload_chunks(&mut ledger, &MARKER, &[1]);
        ledger.abandon_upload();
        assert_eq!(list_states(&ledger, &root), [Some(Unused)]);
    }
}
