//! A device's cache of what it has read from the network and written to it.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::{Digest, hash_value},
    size_class::MAX_NAME_BYTES,
};
use unicode_normalization::UnicodeNormalization;

use super::{
    RecordInfo, StoredProof, VaultError, catalog_page::CatalogPage, record_map::RecordMap,
};
use crate::{Policy, ReleaseNote, Secret, Version};

/// Catalog pages have consecutive record indexes from 0. Named records have this bit set.
pub const NAMED_RECORD_BIT: u64 = 1 << 63;
/// Beyond this many unresolved writes, the oldest is dropped, and its retry needs an overwrite.
const MAX_INTENT_COUNT: usize = 1024;

/// The content of the index file.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Index {
    /// The highest known version of each record, by record index.
    pub records: RecordMap,
    /// Writes that this device started and has not completed, oldest first.
    pub intents: Vec<Intent>,
}

/// One version of one record.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct CachedRecord {
    pub version: Version,
    pub value: CachedValue,
    /// Present if this device saved the version. Sharing it makes an index cheap to clone and compare.
    pub proof: Option<Arc<StoredProof>>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum CachedValue {
    Deleted,
    /// A catalog record of an earlier build, with one entry. Its next write makes it a page.
    CatalogEntry {
        name: String,
        base_version: Option<Version>,
    },
    Content(ContentSummary),
    ContentWithRelease(ContentSummary, CachedRelease),
    /// Ends a repaired catalog, whose next index may be unconfirmed. A claim replaces it.
    CatalogEnd {
        /// Whether the owner has accepted the loss of entries.
        is_acknowledged: bool,
    },
    /// The root of chunked content. The summary describes that content.
    Root {
        summary: ContentSummary,
        release: Option<CachedRelease>,
        is_directory: bool,
    },
    CatalogPage(CatalogPage),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct CachedRelease {
    pub policy: Policy,
    pub note: ReleaseNote,
    pub firing: Firing,
}

/// What this device knows of a release's firing. It only increases.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Firing {
    NotSeen,
    Seen,
    /// A check-in has reported it, or the owner has dismissed its notice.
    Acknowledged,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ContentSummary {
    pub name: String,
    /// Unless the content is chunked, it determines the size class, which is the read hint.
    pub size_bytes: usize,
    pub digest: Digest,
    /// Whether this device wrote the content or returned it from `get`. Listing does not count.
    pub is_seen: bool,
}

/// A write that may have taken effect.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Intent {
    pub record_index: u64,
    /// `None` for a removal.
    pub content_digest: Option<Digest>,
}

/// Returns `name` in Unicode Normalization Form C, if that has 1 to 255 bytes.
pub fn normalize_name(name: &str) -> Result<String, VaultError> {
    let name: String = name.nfc().collect();
    match name.len() {
        1..=MAX_NAME_BYTES => Ok(name),
        byte_count => Err(VaultError::InvalidNameLength(byte_count)),
    }
}

/// Derives the record index of the normalized `name`, which is the same on every device.
pub fn derive_record_index(seed: &Secret, name: &str) -> u64 {
    Digest(*seed.derive_secret("tiwa/1/record-name", name).expose_bytes()).to_u64()
        | NAMED_RECORD_BIT
}

pub fn hash_content(content: &[u8]) -> Digest {
    hash_value("tiwa/1/vault-content", serde_bytes::Bytes::new(content))
}

impl Intent {
    /// Marks a release that may have been set, and that reads may not show yet.
    pub fn for_release(record_index: u64) -> Self {
        Self { record_index, content_digest: Some(Digest::default()) }
    }
}

impl CachedRecord {
    /// Stands for a lost catalog entry that precedes a surviving one.
    pub const LOST_ENTRY: Self = Self {
        version: Version { counter: 0, random: 0 },
        value: CachedValue::Deleted,
        proof: None,
    };

    pub fn as_content(&self) -> Option<&ContentSummary> {
        match &self.value {
            CachedValue::Content(summary)
            | CachedValue::ContentWithRelease(summary, _)
            | CachedValue::Root { summary, .. } => Some(summary),
            _ => None,
        }
    }

    pub fn as_release(&self) -> Option<&CachedRelease> {
        match &self.value {
            CachedValue::ContentWithRelease(_, release) => Some(release),
            CachedValue::Root { release, .. } => release.as_ref(),
            _ => None,
        }
    }

    pub fn is_chunked(&self) -> bool {
        matches!(self.value, CachedValue::Root { .. })
    }

    pub fn is_catalog_end(&self) -> bool {
        matches!(self.value, CachedValue::CatalogEnd { .. })
    }

    pub fn is_fired(&self) -> bool {
        self.as_release().is_some_and(|release| release.firing > Firing::NotSeen)
    }

    pub fn record_firing(&mut self, firing: Firing) {
        if let CachedValue::ContentWithRelease(_, release)
        | CachedValue::Root { release: Some(release), .. } = &mut self.value
        {
            release.firing = firing.max(release.firing);
        }
    }

    /// Returns the name of this record's content.
    pub fn get_name(&self) -> Option<&str> {
        self.as_content().map(|summary| summary.name.as_str())
    }

    pub fn mark_seen(&mut self) {
        if let CachedValue::Content(summary)
        | CachedValue::ContentWithRelease(summary, _)
        | CachedValue::Root { summary, .. } = &mut self.value
        {
            summary.is_seen = true;
        }
    }

    /// Returns `None` for a deletion or a catalog entry.
    pub fn to_info(&self) -> Option<RecordInfo> {
        self.as_content().map(|summary| RecordInfo {
            name: summary.name.clone(),
            size_bytes: summary.size_bytes,
            is_directory: matches!(self.value, CachedValue::Root { is_directory: true, .. }),
            version: self.version,
            is_seen: summary.is_seen,
            proof: self.proof.as_deref().cloned(),
            has_release: self.as_release().is_some(),
            is_fired: self.is_fired(),
            loss: None,
        })
    }
}

impl Index {
    /// Keeps the higher of `record` and the cached version, since processes finish in any order.
    pub fn merge_record(&mut self, record_index: u64, record: &CachedRecord) {
        let Some(cached) = self.records.get_mut(&record_index) else {
            return self.records.insert(record_index, record.clone());
        };
        let mut lower = record.clone();
        if (lower.version, lower.proof.is_some()) > (cached.version, cached.proof.is_some()) {
            std::mem::swap(cached, &mut lower);
        }
        if let Some(release) = lower.as_release().filter(|_| lower.version == cached.version) {
            cached.record_firing(release.firing);
        }
        if let (Some(lower), Some(higher)) = (lower.as_content(), cached.as_content())
            && lower.is_seen
            && lower.digest == higher.digest
        {
            cached.mark_seen();
        }
    }

    /// Removes the record unless another process has cached a version other than `version`.
    pub fn remove_record(&mut self, record_index: u64, version: Version) {
        if self.records.get(&record_index).is_some_and(|record| record.version == version) {
            self.records.remove(&record_index);
        }
    }

    pub fn add_intent(&mut self, intent: Intent) {
        if !self.intents.contains(&intent) {
            self.intents.push(intent);
            self.intents.drain(..self.intents.len().saturating_sub(MAX_INTENT_COUNT));
        }
    }

    /// Keeps the records that have or may have a release, and what [`Self::has_lost_entries`] needs.
    pub fn summarize_releases(&self) -> Self {
        let mut intents = self.intents.clone();
        intents.retain(|intent| *intent == Intent::for_release(intent.record_index));
        let records = self.records.iter().filter(|&(&record_index, record)| {
            record.as_release().is_some()
                || record.is_catalog_end()
                || intents.contains(&Intent::for_release(record_index))
        });
        Self { records: records.map(|(key, record)| (*key, record.clone())).collect(), intents }
    }

    /// Iterates over the catalog's records, deleted ones included.
    pub fn iter_catalog(&self) -> impl Iterator<Item = (u64, &CachedRecord)> {
        let records = self.records.iter().map(|(&record_index, record)| (record_index, record));
        records.take_while(|&(record_index, _)| record_index < NAMED_RECORD_BIT)
    }

    pub fn list_catalog_names(&self) -> BTreeSet<String> {
        self.iter_catalog().flat_map(|(_, record)| record.list_entry_names()).collect()
    }

    /// Lists every name that has a catalog entry or cached content.
    pub fn list_names(&self) -> BTreeSet<String> {
        let cached_names =
            self.records.values().filter_map(CachedRecord::get_name).map(str::to_owned);
        cached_names.chain(self.list_catalog_names()).collect()
    }

    /// Whether the catalog has entries of which nothing survived, and that is unacknowledged.
    pub fn has_lost_entries(&self) -> bool {
        self.iter_catalog().any(|(_, entry)| {
            *entry == CachedRecord::LOST_ENTRY
                || entry.value == CachedValue::CatalogEnd { is_acknowledged: false }
        })
    }

    /// Returns the lowest catalog index that this device has not seen claimed.
    pub fn find_catalog_end(&self) -> u64 {
        let pairs = self.iter_catalog().zip(0..);
        pairs
            .take_while(|((record_index, record), position)| {
                record_index == position && !record.is_catalog_end()
            })
            .count() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_record(counter: u64, content: &[u8], is_seen: bool) -> CachedRecord {
        let (name, digest) = ("notes".to_owned(), hash_content(content));
        let summary = ContentSummary { name, size_bytes: content.len(), digest, is_seen };
        let version = Version { counter, random: 0 };
        CachedRecord { version, value: CachedValue::Content(summary), proof: None }
    }

    #[test]
    fn merge_is_commutative_and_marks_only_identical_content_as_seen() {
        let seen = build_record(1, b"draft", true);
        for (counter, content, is_seen) in
            [(1, b"draft", true), (2, b"draft", true), (2, b"final", false)]
        {
            let listed = build_record(counter, content, false);
            for order in [[&seen, &listed], [&listed, &seen]] {
                let mut index = Index::default();
                order.into_iter().for_each(|record| index.merge_record(0, record));
                assert!(index.records[&0] == build_record(counter, content, is_seen));
            }
        }
    }

    #[test]
    fn catalog_end_is_the_first_uncached_index() {
        let mut index = Index::default();
        for record_index in [0, 1, 3, NAMED_RECORD_BIT] {
            index.merge_record(record_index, &build_record(1, b"", false));
        }
        assert_eq!(index.find_catalog_end(), 2);
    }

    #[test]
    fn name_length_is_checked_after_normalization() {
        assert_eq!(normalize_name(&"e\u{301}".repeat(127)).unwrap(), "\u{e9}".repeat(127));
        assert!(matches!(normalize_name(""), Err(VaultError::InvalidNameLength(0))));
        let result = normalize_name(&"\u{e9}".repeat(128));
        assert!(matches!(result, Err(VaultError::InvalidNameLength(256))));
    }
}
