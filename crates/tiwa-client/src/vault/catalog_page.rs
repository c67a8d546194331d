//! One record of the catalog, and which of those a device must read again.
//!
//! An entry is added only to a page that is not *sealed*, and a saved seal is never undone. Once a
//! later page names a saved, sealed version of a page, that page is *closed*: each further change of
//! it is announced in the same way, so a device reads it again only after an announcement.

use std::{borrow::Cow, collections::BTreeMap};

use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::encode;

use super::index::{CachedRecord, CachedValue, Index, derive_record_index};
use crate::{Secret, Version};

/// A page of this size takes no new name. With one more entry and one removal of the longest name,
/// it still fits in the smallest size class.
const FULL_PAGE_BYTES: usize = 3400;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CatalogPage {
    /// A name can have several, in any pages.
    pub entries: Vec<CatalogEntry>,
    /// By record index, the versions that earlier pages have at least.
    pub announced_versions: BTreeMap<u64, Version>,
    pub is_sealed: bool,
}

/// Says that a write of `name` over `base_version` has started: a creation, or a removal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CatalogEntry {
    pub name: String,
    /// `None` in an entry that replaces a lost one.
    pub base_version: Option<Version>,
    /// Whether a device has known content above `base_version`. If that holds for the name's highest
    /// `base_version`, a listing need not read the record.
    pub has_content: bool,
}

impl CatalogEntry {
    pub fn new(name: &str, base_version: Option<Version>) -> Self {
        Self { name: name.to_owned(), base_version, has_content: false }
    }

    pub fn is_same_write(&self, other: &Self) -> bool {
        (&self.name, self.base_version) == (&other.name, other.base_version)
    }
}

impl CatalogPage {
    pub fn is_full(&self) -> bool {
        encode(self).len() >= FULL_PAGE_BYTES
    }

    pub fn add_entry(&mut self, entry: &CatalogEntry) {
        if !self.entries.iter().any(|other| other.is_same_write(entry)) {
            self.entries.push(entry.clone());
        }
    }

    /// Sets [`CatalogEntry::has_content`] where `index` has such content.
    pub fn mark_cached_content(&mut self, index: &Index, seed: &Secret) {
        for entry in self.entries.iter_mut().filter(|entry| !entry.has_content) {
            let record = index.records.get(&derive_record_index(seed, &entry.name));
            entry.has_content = (entry.base_version.zip(record)).is_some_and(|(base, record)| {
                record.as_content().is_some() && record.version > base
            });
        }
    }

    /// Announces the sealed versions in `index` that no page announces yet. A version that was only
    /// read can be replaced by an unsealed one, so it does not close its page.
    pub fn announce_sealed_pages(&mut self, index: &Index) {
        let announced = index.list_announced_versions();
        for (record_index, record) in index.iter_catalog() {
            let is_new = match announced.get(&record_index) {
                Some(&version) => version < record.version,
                None => record.proof.is_some(),
            };
            if is_new && record.as_page().is_some_and(|page| page.is_sealed) {
                self.announced_versions.insert(record_index, record.version);
            }
        }
    }
}

impl CachedRecord {
    pub fn as_page(&self) -> Option<&CatalogPage> {
        let CachedValue::CatalogPage(page) = &self.value else { return None };
        Some(page)
    }

    /// Converts a single entry too. Any other value gives an empty page.
    pub fn to_page(&self) -> CatalogPage {
        match &self.value {
            CachedValue::CatalogPage(page) => page.clone(),
            CachedValue::CatalogEntry { name, base_version } => CatalogPage {
                entries: vec![CatalogEntry::new(name, *base_version)],
                ..CatalogPage::default()
            },
            _ => CatalogPage::default(),
        }
    }

    /// Like the entries of [`Self::to_page`], without copying those of a page.
    pub fn get_entries(&self) -> Cow<'_, [CatalogEntry]> {
        self.as_page().map_or_else(|| self.to_page().entries.into(), |page| (&page.entries).into())
    }

    /// Returns the names of this catalog record's entries.
    pub fn list_entry_names(&self) -> impl Iterator<Item = String> + use<> {
        self.to_page().entries.into_iter().map(|entry| entry.name)
    }
}

impl Index {
    /// Iterates over the catalog's entries, each with the record index of its page.
    pub fn iter_entries(&self) -> impl Iterator<Item = (u64, CatalogEntry)> {
        self.iter_catalog().flat_map(|(record_index, record)| {
            record.to_page().entries.into_iter().map(move |entry| (record_index, entry))
        })
    }

    pub fn has_entry(&self, name: &str) -> bool {
        self.has_matching_entry(|entry| entry.name == name)
    }

    pub fn has_matching_entry(&self, is_match: impl Fn(&CatalogEntry) -> bool) -> bool {
        self.iter_catalog().any(|(_, record)| record.get_entries().iter().any(&is_match))
    }

    /// Returns the record before the end of the catalog.
    pub fn find_last_page(&self) -> Option<(u64, &CachedRecord)> {
        let record_index = self.find_catalog_end().checked_sub(1)?;
        Some((record_index, &self.records[&record_index]))
    }

    /// Returns the highest announced version of each closed page.
    pub fn list_announced_versions(&self) -> BTreeMap<u64, Version> {
        let mut versions = BTreeMap::new();
        for page in self.iter_catalog().filter_map(|(_, record)| record.as_page()) {
            for (&record_index, &version) in &page.announced_versions {
                let highest = versions.entry(record_index).or_insert(version);
                *highest = version.max(*highest);
            }
        }
        versions
    }

    /// Lists the closed pages whose cached version is older than an announced one.
    pub fn list_outdated_pages(&self) -> Vec<u64> {
        let mut versions = self.list_announced_versions();
        versions
            .retain(|key, version| self.records.get(key).is_some_and(|it| it.version < *version));
        versions.into_keys().collect()
    }

    /// Lists the records that can change without an announcement. Those below `single_entry_end`
    /// are closed unless they are pages.
    pub fn list_open_pages(&self, single_entry_end: u64) -> Vec<u64> {
        let (announced, end) = (self.list_announced_versions(), self.find_catalog_end());
        let is_open = |&(record_index, record): &(u64, &CachedRecord)| {
            let is_closed = announced.contains_key(&record_index)
                || (record_index < single_entry_end && record.as_page().is_none());
            record_index + 1 == end
                || *record == CachedRecord::LOST_ENTRY
                || (!is_closed && record_index != end)
        };
        self.iter_catalog().filter(is_open).map(|(record_index, _)| record_index).collect()
    }
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::size_class::{MAX_NAME_BYTES, SizeClass};

    use super::*;

    fn build_version(counter: u64) -> Version {
        Version { counter, random: 0 }
    }

    fn build_page(is_sealed: bool, announced: &[(u64, u64)]) -> CachedValue {
        let announced_versions =
            announced.iter().map(|&(key, it)| (key, build_version(it))).collect();
        CachedValue::CatalogPage(CatalogPage { entries: Vec::new(), announced_versions, is_sealed })
    }

    /// Every record has the version counter 2, and no proof.
    fn build_index(values: impl IntoIterator<Item = CachedValue>) -> Index {
        let build_record = |value| CachedRecord { version: build_version(2), value, proof: None };
        Index {
            records: (0..).zip(values.into_iter().map(build_record)).collect(),
            intents: Vec::new(),
        }
    }

    #[test]
    fn only_an_announcement_closes_a_page() {
        let single = CachedValue::CatalogEntry { name: "a".to_owned(), base_version: None };
        let index = build_index([
            single.clone(),
            single,
            build_page(true, &[]),
            build_page(true, &[]),
            build_page(true, &[(2, 1)]),
            build_page(false, &[(3, 3)]),
        ]);
        assert_eq!(index.list_open_pages(0), [0, 1, 4, 5]);
        assert_eq!(index.list_open_pages(1), [1, 4, 5]);
        assert_eq!(index.list_outdated_pages(), [3]);
        let mut page = CatalogPage::default();
        page.announce_sealed_pages(&index);
        assert_eq!(page.announced_versions, [(2, build_version(2))].into());
    }

    #[test]
    fn full_page_has_room_for_a_removal() {
        let version = Version { counter: u64::MAX, random: u64::MAX };
        let entry = CatalogEntry::new(&"a".repeat(MAX_NAME_BYTES), Some(version));
        let page_bytes = FULL_PAGE_BYTES + 2 * encode(&entry).len();
        assert_eq!(SizeClass::from_content_bytes(page_bytes), SizeClass::from_content_bytes(0));
    }
}
