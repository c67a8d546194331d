//! A member's release state, and how a handoff carries it: as evidence in seals, merged into a
//! manifest.

use std::collections::{BTreeMap, btree_map::Entry};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::encode,
    envelope::Envelope,
    hash::{Digest, hash_value},
    keys::RecordId,
    signature::InvalidSignature,
    vss::{SHARE_COUNT, THRESHOLD},
};

use super::{
    Certificate, CheckIn,
    feed::{
        FeedEntry, FeedId, FeedSet, MAX_ACCEPTED_ENTRIES, MAX_ENTRY_BYTES, MAX_FEED_ENTRIES,
        MAX_NEW_ENTRIES,
    },
};
use crate::{
    directory::Directory,
    placement::{Configuration, ConfigurationId},
    register::{MAX_RECORDS_PER_SHARD, RecordState, RecordStore, StoreError, Version},
};

/// A check-in, a certificate and a `Delivered`, each with its hash.
const MAX_RECORD_EVIDENCE_BYTES: usize = 790;
/// Most bytes of evidence in one seal, with their hashes. A shard that a merge has left above its
/// cap still has under 3 times as many records with content.
pub(crate) const MAX_SEALED_BYTES: usize =
    3 * MAX_RECORDS_PER_SHARD * MAX_RECORD_EVIDENCE_BYTES + MAX_NEW_ENTRIES * MAX_ENTRY_BYTES;
/// Most evidence in one seal: 3 items for each of those records, and the new feed entries.
pub(crate) const MAX_SEALED_EVIDENCE: usize = 3 * 3 * MAX_RECORDS_PER_SHARD + MAX_NEW_ENTRIES;
/// Most bytes of a [`ReleaseManifest`].
pub(crate) const MAX_CARRIED_BYTES: usize =
    SHARE_COUNT * MAX_RECORDS_PER_SHARD * 170 + MAX_FEED_ENTRIES * MAX_ENTRY_BYTES;

/// The release part of a member's durable state for one record.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReleaseState {
    /// The highest check-in.
    pub check_in: Option<CheckIn>,
    /// Whether `check_in` is higher than the manifest's.
    is_check_in_new: bool,
    /// The version that the member voted for in this configuration.
    pub voted_version: Option<Version>,
    /// A verified certificate of this configuration.
    pub certificate: Option<Certificate>,
    /// Set once 7 members hold a certificate, or an activated manifest has carried one.
    pub fired_version: Option<Version>,
    /// Whether the member has opened the envelope in this configuration.
    pub is_opened: bool,
    /// Whether 7 members of a feed hold the envelope.
    pub is_delivered: bool,
}

/// One change since the last manifest. A seal names each by its hash.
#[derive(Clone, Serialize, Deserialize)]
pub enum Evidence {
    /// A record's highest check-in.
    CheckIn(CheckIn),
    /// A certificate of the sealed configuration.
    Certificate(Certificate),
    /// The member has seen 7 feed members hold this record's envelope.
    Delivered(RecordId),
    /// An entry of one of the shard's feeds.
    FeedEntry(FeedEntry),
}

/// The evidence of several seals, by hash, with its encoded length. Check-ins are verified.
#[derive(Default)]
pub(crate) struct EvidenceTable(BTreeMap<Digest, (Evidence, usize)>);

/// The release state with which a configuration starts. It has no votes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ReleaseManifest {
    records: BTreeMap<RecordId, CarriedRelease>,
    feed_entries: BTreeMap<(FeedId, Digest), Envelope>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct CarriedRelease {
    check_in: Option<CheckIn>,
    fired_version: Option<Version>,
    is_delivered: bool,
}

impl ReleaseState {
    pub fn get_check_in_ms(&self) -> Option<u64> {
        self.check_in.map(|check_in| check_in.time_ms)
    }

    /// Keeps `check_in`, which the caller has verified, if it is the highest.
    pub fn add_check_in(&mut self, check_in: CheckIn) {
        if Some(check_in.time_ms) > self.get_check_in_ms() {
            (self.check_in, self.is_check_in_new) = (Some(check_in), true);
        }
    }

    /// Returns the version that may be certified. The member then accepts no other, and no check-in.
    pub fn get_frozen_version(&self) -> Option<Version> {
        let certified = self.certificate.as_ref().map(|certificate| certificate.ballot.version);
        self.fired_version.or(certified).or(self.voted_version)
    }
}

impl Evidence {
    /// Computes the hash by which a seal names this.
    pub fn compute_hash(&self) -> Digest {
        hash_value("tiwa/1/release-evidence", self)
    }
}

/// Lists a member's evidence in order of hash, with an error if the list may be incomplete.
pub(crate) fn list_evidence(
    store: &mut dyn RecordStore,
    configuration: ConfigurationId,
    states: &BTreeMap<RecordId, RecordState>,
) -> (Vec<Evidence>, Result<(), StoreError>) {
    let mut evidence = Vec::new();
    for (&record_id, RecordState { release, .. }) in states {
        evidence
            .extend(release.check_in.filter(|_| release.is_check_in_new).map(Evidence::CheckIn));
        evidence.extend(release.certificate.clone().map(Evidence::Certificate));
        let is_newly_delivered = release.is_opened && release.is_delivered;
        evidence.extend(is_newly_delivered.then_some(Evidence::Delivered(record_id)));
    }
    let completeness = FeedSet::load(store, configuration).and_then(|feeds| {
        let mut completeness = Ok(());
        for entry in feeds.load_new_entries(store) {
            completeness =
                entry.map(|entry| evidence.push(Evidence::FeedEntry(entry))).and(completeness);
        }
        completeness
    });
    evidence.sort_by_cached_key(Evidence::compute_hash);
    (evidence, completeness)
}

impl EvidenceTable {
    pub fn insert_evidence(&mut self, evidence: Vec<Evidence>) -> Result<(), InvalidSignature> {
        for item in evidence {
            if let Entry::Vacant(entry) = self.0.entry(item.compute_hash()) {
                if let Evidence::CheckIn(check_in) = &item {
                    check_in.verify()?;
                }
                let byte_count = encode(&(entry.key(), &item)).len();
                entry.insert((item, byte_count));
            }
        }
        Ok(())
    }

    /// Whether the table has each of one seal's `hashes`, and an honest member can have as many.
    pub fn contains_seal(&self, hashes: &[Digest]) -> bool {
        let items: Option<Vec<_>> = hashes.iter().map(|hash| self.0.get(hash)).collect();
        let Some(items) = items else { return false };
        let entries = items.iter().filter(|(item, _)| matches!(item, Evidence::FeedEntry(_)));
        hashes.is_sorted_by(|left, right| left < right)
            && entries.count() <= MAX_NEW_ENTRIES
            && self.count_bytes(hashes) <= MAX_SEALED_BYTES
    }

    /// Sums the lengths of the evidence with `hashes`, and of those hashes.
    pub fn count_bytes<'a>(&self, hashes: impl IntoIterator<Item = &'a Digest>) -> usize {
        hashes.into_iter().map(|hash| self.0[hash].1).sum()
    }

    pub fn list_evidence<'a>(&self, hashes: impl IntoIterator<Item = &'a Digest>) -> Vec<Evidence> {
        hashes.into_iter().map(|hash| self.0[hash].0.clone()).collect()
    }
}

impl ReleaseManifest {
    /// Merges the evidence that the seals name. `sealed` is the configuration that is ending: a
    /// certificate of an earlier one does not count, since check-ins were saved after it.
    pub fn merge_evidence<'a>(
        &self,
        sealed: &Configuration,
        hashes: impl Iterator<Item = &'a Digest>,
        table: &EvidenceTable,
        directory: &Directory,
    ) -> Self {
        let mut seal_counts = BTreeMap::<_, usize>::new();
        hashes.for_each(|hash| *seal_counts.entry(hash).or_default() += 1);
        let mut merged = self.clone();
        for (hash, seal_count) in seal_counts {
            let has_honest_witness = seal_count >= THRESHOLD;
            match &table.0[hash].0 {
                Evidence::CheckIn(check_in) => {
                    let highest =
                        &mut merged.records.entry(check_in.record_id()).or_default().check_in;
                    if highest.is_none_or(|highest| highest.time_ms < check_in.time_ms) {
                        *highest = Some(*check_in);
                    }
                }
                Evidence::Certificate(certificate) => {
                    let ballot = certificate.ballot;
                    if merged.get_fired_version(&ballot.record_id).is_none()
                        && certificate.verify(sealed).is_ok()
                    {
                        merged.records.entry(ballot.record_id).or_default().fired_version =
                            Some(ballot.version);
                    }
                }
                Evidence::Delivered(record_id) if has_honest_witness => {
                    merged.records.entry(*record_id).or_default().is_delivered = true;
                }
                // No honest member accepted this one.
                Evidence::FeedEntry(_) if self.feed_entries.len() >= MAX_ACCEPTED_ENTRIES => {}
                Evidence::FeedEntry(entry) if has_honest_witness || entry.is_valid(directory) => {
                    let key = (entry.feed, entry.envelope.compute_hash());
                    merged.feed_entries.insert(key, entry.envelope.clone());
                }
                Evidence::Delivered(_) | Evidence::FeedEntry(_) => {}
            }
        }
        merged
    }

    /// Returns the only version of the record that counts, if its release has fired.
    pub fn get_fired_version(&self, record_id: &RecordId) -> Option<Version> {
        self.records.get(record_id)?.fired_version
    }

    /// Drops the check-ins of records that have no version.
    pub fn retain_records(&mut self, has_record: impl Fn(&RecordId) -> bool) {
        self.records.retain(|record_id, _| has_record(record_id));
    }

    /// Returns the first state of a record in the new configuration.
    pub fn build_state(&self, record_id: &RecordId) -> ReleaseState {
        let CarriedRelease { check_in, fired_version, is_delivered } =
            self.records.get(record_id).cloned().unwrap_or_default();
        ReleaseState { check_in, fired_version, is_delivered, ..ReleaseState::default() }
    }

    /// Writes the feeds' rows of the new `configuration`.
    pub fn install_feeds(&self, store: &mut dyn RecordStore, configuration: ConfigurationId) {
        FeedSet::install(store, configuration, &self.feed_entries);
    }
}
