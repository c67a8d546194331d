//! The catalog: a sequence of small records, without gaps, that lists an owner's names.
//!
//! Only listing depends on it. Two invariants make a listing complete:
//!
//! - A device claims an index only after it has read or saved a version of every lower one.
//! - A record is created only after this device holds 7 receipts for its catalog entry. Reading
//!   the entry back is not enough, because a concurrent claim can still replace an unsaved entry.

use std::{
    fs::TryLockError,
    ops::ControlFlow::{Break, Continue},
    time::Duration,
};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::{decode, encode};

use super::{
    Vault, VaultError,
    catalog_repair::MAX_LOST_RUN,
    index::{CachedRecord, CachedValue, Index},
    remote::MAX_CONCURRENT_READS,
    retry::retry_on_conflict,
};
use crate::{Plaintext, Version};

/// Stops processes on one device from preempting each other's claims. Correctness does not depend
/// on it, so a process continues without it after [`CLAIM_LOCK_TIMEOUT`].
const CLAIM_LOCK_FILE_NAME: &str = "catalog.lock";
const CLAIM_LOCK_TIMEOUT: Duration = Duration::from_secs(60);
const CLAIM_LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The content of a catalog entry. The entry's name is the listed name.
#[derive(Serialize, Deserialize)]
enum EncodedEntry {
    V1 { base_version: Option<Version> },
    End { is_acknowledged: bool },
}

pub fn decode_catalog_entry(plaintext: &Plaintext) -> Result<CachedValue, VaultError> {
    Ok(match decode(&plaintext.content).map_err(|_| VaultError::UnexpectedRecord)? {
        EncodedEntry::V1 { base_version } => {
            CachedValue::CatalogEntry { name: plaintext.name.clone(), base_version }
        }
        EncodedEntry::End { is_acknowledged } => CachedValue::CatalogEnd { is_acknowledged },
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
        _ => return None,
    };
    Some(Plaintext { name, content: encode(&entry) })
}

impl Vault {
    /// Saves an entry for the creation of `name` over `base_version`, unless this device has.
    pub(super) async fn add_catalog_entry(
        &self,
        name: &str,
        base_version: Option<Version>,
    ) -> Result<(), VaultError> {
        self.verify_catalog_before_claim().await?;
        self.claim_catalog_entry(name, base_version).await
    }

    /// Like [`Self::add_catalog_entry`], if the network is known to have the cached entries.
    pub(super) async fn claim_catalog_entry(
        &self,
        name: &str,
        base_version: Option<Version>,
    ) -> Result<(), VaultError> {
        let value = &CachedValue::CatalogEntry { name: name.to_owned(), base_version };
        let lock_file = self.state.open_lock_file(CLAIM_LOCK_FILE_NAME)?;
        let _ = tokio::time::timeout(CLAIM_LOCK_TIMEOUT, async {
            while matches!(lock_file.try_lock(), Err(TryLockError::WouldBlock)) {
                tokio::time::sleep(CLAIM_LOCK_POLL_INTERVAL).await;
            }
        })
        .await;
        let index = self.state.load_index()?;
        let saved_entries = index
            .iter_catalog()
            .filter(|(_, record)| record.proof.is_some() && record.value == *value);
        // A poll finds a reused entry only through the marker. Without that, the name gets a second
        // entry at the end.
        let may_reuse = match saved_entries.map(|(_, it)| it.version.sequence()).min() {
            None => true,
            Some(sequence) if sequence == 1 || self.announce_entry_reuse().await => return Ok(()),
            Some(_) => false,
        };
        // An index and its unreadable version, which a claim must replace.
        let lost_version: Option<(u64, Version)> = None;
        let state = (index, may_reuse, lost_version);
        retry_on_conflict(state, |(mut index, may_reuse, mut lost_version)| async move {
            if self.is_in_abandoned_shard(index.find_catalog_end()) {
                index = Box::pin(self.mark_lost_catalog_end()).await?;
            }
            let free_index = index.iter_free_entries().next().filter(|_| may_reuse);
            let record_index = free_index.unwrap_or_else(|| index.find_catalog_end());
            let replaced = index.records.get(&record_index);
            let lost = lost_version.filter(|&(lost_index, _)| lost_index == record_index);
            let replaced_version = replaced.map(|entry| entry.version).max(lost.map(|lost| lost.1));
            let claim =
                self.write_record(record_index, encode_catalog_entry(value), replaced_version);
            let Err(error) = claim.await else {
                if free_index.is_some() {
                    if !self.announce_entry_reuse().await {
                        return Ok(Continue((index, false, lost_version)));
                    }
                } else if let Some(end_marker) = replaced {
                    // If this fails and the next index is unconfirmed, the next listing says so.
                    let marker = encode_catalog_entry(&end_marker.value);
                    let _ = self.write_record(record_index + 1, marker, None).await;
                }
                return Ok(Break(()));
            };
            if !error.may_be_contention() {
                return Err(error);
            }
            let (latest, scan) = tokio::join!(
                self.read_latest_version(&index, record_index),
                self.refresh_entries(index.iter_free_entries().collect())
            );
            if matches!(latest, Err(VaultError::Lost { .. })) {
                lost_version = Some(record_index).zip(error.get_conflicting_version());
            }
            Ok(Continue((scan?, may_reuse, lost_version)))
        })
        .await
    }

    /// Raises the `base_version` of the entries of `name` to `version`, which is about to be deleted.
    /// If the removal is then interrupted, no device takes those entries as proof of the content.
    pub(super) async fn invalidate_catalog_entries(
        &self,
        name: &str,
        version: Version,
    ) -> Result<(), VaultError> {
        let base_version = Some(version);
        let value = CachedValue::CatalogEntry { name: name.to_owned(), base_version };
        let is_outdated = |base| base < base_version;
        self.replace_entries(&self.state.load_index()?, name, &value, is_outdated).await?;
        // Another device may have listed the name, or replaced its cached entry.
        if self.state.load_index()?.iter_catalog().all(|(_, entry)| entry.value != value) {
            let index = self.refresh_catalog().await?;
            self.replace_entries(&index, name, &value, is_outdated).await?;
        }
        Ok(())
    }

    /// Deletes the entries of `name` that the saved `deletion` made obsolete. The entry of a later
    /// creation stays: its `base_version` is at least that version, or starts a later configuration's
    /// generation.
    pub(super) async fn erase_catalog_entries(
        &self,
        name: &str,
        deletion: &CachedRecord,
    ) -> Result<(), VaultError> {
        let generation = deletion.proof.as_ref().map(|proof| proof.configuration.id.number);
        // A creation that expects an absent record in such a generation conflicts with `deletion`.
        let is_earlier_absence =
            |base: Version| base.sequence() == 0 && Some(base.generation()) <= generation;
        let is_obsolete = |base: Option<Version>| {
            base < Some(deletion.version) || base.is_some_and(is_earlier_absence)
        };
        self.verify_cached_catalog().await?;
        let index = self.scan_new_entries().await?;
        self.replace_entries(&index, name, &CachedValue::Deleted, is_obsolete).await?;
        // Another device may have listed the name in a reused entry.
        let index = self.refresh_catalog().await?;
        self.replace_entries(&index, name, &CachedValue::Deleted, is_obsolete).await
    }

    /// Writes `value` over each entry of `name` in `index` whose `base_version` is selected.
    async fn replace_entries(
        &self,
        index: &Index,
        name: &str,
        value: &CachedValue,
        is_selected: impl Fn(Option<Version>) -> bool,
    ) -> Result<(), VaultError> {
        for (&record_index, record) in &index.records {
            if let CachedValue::CatalogEntry { name: listed_name, base_version } = &record.value
                && listed_name == name
                && is_selected(*base_version)
            {
                let entry = encode_catalog_entry(value);
                match self.write_record(record_index, entry, Some(record.version)).await {
                    // The entry is already replaced.
                    Err(error) if error.is_conflict() => {}
                    result => drop(result?),
                }
            }
        }
        Ok(())
    }

    /// Returns an index that has an entry for every record that existed before the call.
    pub(super) async fn refresh_catalog(&self) -> Result<Index, VaultError> {
        self.verify_cached_catalog().await?;
        let record_indexes = self.state.load_index()?.iter_catalog().map(|entry| entry.0).collect();
        self.refresh_entries(record_indexes).await
    }

    /// Reads the entries at `record_indexes`, and those after the cached ones.
    pub(super) async fn refresh_entries(
        &self,
        record_indexes: Vec<u64>,
    ) -> Result<Index, VaultError> {
        let accept_loss =
            |_, error| if matches!(error, VaultError::Lost { .. }) { Ok(()) } else { Err(error) };
        tokio::try_join!(
            self.refresh_surviving_records(record_indexes, accept_loss),
            self.scan_new_entries()
        )?;
        self.state.load_index()
    }

    /// Reads from the end of the cached catalog to the first index that was never written, or to a
    /// long run of indexes that may be lost. The batch size starts at 1 and doubles, so an up-to-date
    /// device reads one record.
    pub(super) async fn scan_new_entries(&self) -> Result<Index, VaultError> {
        let mut index = self.state.load_index()?;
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
            index = self.cache_records(&records)?;
            if let Some(result) = end {
                return result.map(|()| index);
            }
            next_index += batch_size;
            batch_size = (batch_size * 2).min(MAX_CONCURRENT_READS as u64);
        }
    }

    /// Fails with [`VaultError::Lost`] only if no version of the entry survives.
    pub(super) async fn read_catalog_entry(
        &self,
        index: &Index,
        record_index: u64,
    ) -> Result<Option<(u64, CachedRecord)>, VaultError> {
        match self.read_latest_version(index, record_index).await {
            Err(VaultError::Lost { has_surviving_version: true }) => {
                self.read_surviving_version(record_index).await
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
    }
}
