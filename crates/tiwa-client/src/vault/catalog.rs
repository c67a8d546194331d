//! The catalog: a sequence of pages, without gaps, that lists an owner's names.
//!
//! Only listing depends on it. Two invariants make a listing complete:
//!
//! - A device claims an index only after it has read or saved a version of every lower one.
//! - A creation succeeds only after this device holds 7 receipts for a page with its entry. Reading
//!   the entry back is not enough, because a concurrent write can still replace an unsaved page.

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::{decode, encode};

use super::{
    Vault, VaultError,
    catalog_page::CatalogPage,
    catalog_repair::MAX_LOST_RUN,
    index::{CachedRecord, CachedValue, Index},
};
use crate::{Plaintext, Version};

/// The pages of one batch take about 8 s at 384 kbit/s.
const MAX_SCAN_BATCH_SIZE: u64 = 16;
/// Holds the index of the last record that was no page when this device last listed its names.
/// Earlier builds changed single entries without an announcement, so each is read once more.
const SINGLE_ENTRY_END_FILE_NAME: &str = "catalog-read";

/// The content of a catalog record. The name of a `V1` record is the one name that it lists.
#[derive(Serialize, Deserialize)]
enum EncodedEntry {
    V1 { base_version: Option<Version> },
    End { is_acknowledged: bool },
    PageV1(CatalogPage),
}

pub fn decode_catalog_entry(plaintext: &Plaintext) -> Result<CachedValue, VaultError> {
    Ok(match decode(&plaintext.content).map_err(|_| VaultError::UnexpectedRecord)? {
        EncodedEntry::V1 { base_version } => {
            CachedValue::CatalogEntry { name: plaintext.name.clone(), base_version }
        }
        EncodedEntry::End { is_acknowledged } => CachedValue::CatalogEnd { is_acknowledged },
        EncodedEntry::PageV1(page) => CachedValue::CatalogPage(page),
    })
}

/// Returns `None` for a deletion.
pub fn encode_catalog_entry(value: &CachedValue) -> Option<Plaintext> {
    let (name, entry) = match *value {
        CachedValue::CatalogEntry { ref name, base_version } => {
            (name.clone(), EncodedEntry::V1 { base_version })
        }
        CachedValue::CatalogEnd { is_acknowledged } => {
            (String::new(), EncodedEntry::End { is_acknowledged })
        }
        CachedValue::CatalogPage(ref page) => (String::new(), EncodedEntry::PageV1(page.clone())),
        _ => return None,
    };
    Some(Plaintext { name, content: encode(&entry) })
}

fn accept_lost_page(_record_index: u64, error: VaultError) -> Result<(), VaultError> {
    if matches!(error, VaultError::Lost { .. }) { Ok(()) } else { Err(error) }
}

/// Reads, changes and repairs the list of a vault's names.
#[derive(Clone, Copy)]
pub struct Catalog<'a> {
    pub vault: &'a Vault,
}

impl Catalog<'_> {
    /// Like [`Self::refresh_catalog`], but reads a closed page only if a change of it is announced.
    pub(super) async fn refresh_changed_pages(self) -> Result<Index, VaultError> {
        self.verify_cached_catalog().await?;
        let cache = self.vault.state.load_index()?;
        let single_entry_end = self.vault.state.load_cache(SINGLE_ENTRY_END_FILE_NAME).unwrap_or(0);
        let mut index = self.refresh_entries(cache.list_open_pages(single_entry_end)).await?;
        let outdated_indexes = index.list_outdated_pages();
        if !outdated_indexes.is_empty() {
            index =
                self.vault.refresh_surviving_records(outdated_indexes, accept_lost_page).await?;
        }
        let is_single =
            |it: &(u64, &CachedRecord)| it.1.as_page().is_none() && !it.1.is_catalog_end();
        let last_single = index.iter_catalog().filter(is_single).last().map_or(0, |it| it.0);
        // After a disk error, the next call reads the single entries again.
        let _ = self
            .vault
            .state
            .update_or_replace_cache(SINGLE_ENTRY_END_FILE_NAME, |end| *end = last_single);
        Ok(index)
    }

    /// Returns an index that has an entry for every record that existed before the call.
    pub(super) async fn refresh_catalog(self) -> Result<Index, VaultError> {
        self.verify_cached_catalog().await?;
        let record_indexes =
            self.vault.state.load_index()?.iter_catalog().map(|entry| entry.0).collect();
        self.refresh_entries(record_indexes).await
    }

    /// Reads the entries at `record_indexes`, and those after the cached ones.
    pub(super) async fn refresh_entries(
        self,
        record_indexes: Vec<u64>,
    ) -> Result<Index, VaultError> {
        tokio::try_join!(
            self.vault.refresh_surviving_records(record_indexes, accept_lost_page),
            self.scan_new_entries()
        )?;
        self.vault.state.load_index()
    }

    /// Reads from the end of the cached catalog to the first index that was never written, or to a
    /// long run of indexes that may be lost. The batch size starts at 1, so an up-to-date device
    /// reads one record, and grows faster after a sealed page, which has a successor.
    pub(super) async fn scan_new_entries(self) -> Result<Index, VaultError> {
        let mut index = self.vault.state.load_index()?;
        let mut next_index = index.find_catalog_end();
        let (mut batch_size, mut lost_indexes) = (1, Vec::new());
        loop {
            let batch = next_index..next_index + batch_size;
            let results =
                join_all(batch.clone().map(|it| self.read_catalog_entry(&index, it))).await;
            let (mut records, mut end) = (Vec::new(), None);
            for (record_index, result) in batch.zip(results) {
                end = match result {
                    Ok(Some((_, entry))) => {
                        let end = entry.is_catalog_end().then_some(Ok(()));
                        records.extend(
                            lost_indexes.drain(..).map(|it| (it, CachedRecord::LOST_ENTRY)),
                        );
                        records.push((record_index, entry));
                        end
                    }
                    Err(VaultError::Lost { .. }) => {
                        lost_indexes.push(record_index);
                        (lost_indexes.len() == MAX_LOST_RUN).then_some(Ok(()))
                    }
                    result => Some(result.map(drop)),
                };
                if end.is_some() {
                    break;
                }
            }
            // A caller that continues after an error uses the entries before it.
            index = self.vault.cache_records(&records)?;
            if let Some(result) = end {
                return result.map(|()| index);
            }
            next_index += batch_size;
            let is_sealed =
                records.last().and_then(|(_, it)| it.as_page()).is_some_and(|it| it.is_sealed);
            batch_size = (batch_size * if is_sealed { 4 } else { 2 }).min(MAX_SCAN_BATCH_SIZE);
        }
    }

    /// Fails with [`VaultError::Lost`] only if no version of the entry survives.
    pub(super) async fn read_catalog_entry(
        self,
        index: &Index,
        record_index: u64,
    ) -> Result<Option<(u64, CachedRecord)>, VaultError> {
        match self.vault.read_latest_version(index, record_index).await {
            Err(VaultError::Lost { has_surviving_version: true }) => {
                self.vault.read_surviving_version(record_index).await
            }
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_1_entry_encoding_is_stable() {
        let base_version = Some(Version { counter: 2, random: 3 });
        assert_eq!(encode(&EncodedEntry::V1 { base_version }), [0, 1, 2, 3]);
        let entry = super::super::catalog_page::CatalogEntry::new("a", base_version);
        let announced_versions = [(4, Version { counter: 5, random: 6 })].into();
        let page = CatalogPage { entries: vec![entry], announced_versions, is_sealed: true };
        assert_eq!(encode(&EncodedEntry::PageV1(page)), [2, 1, 1, b'a', 1, 2, 3, 0, 1, 4, 5, 6, 1]);
    }
}
