//! The catalog: a sequence of small records, without gaps, that lists an owner's names.
//!
//! Only listing depends on it. Two invariants make a listing complete:
//!
//! - A device claims an index only after it has read or saved a version of every lower one.
//! - A record is created only after this device holds 7 receipts for its catalog entry. Reading
//!   the entry back is not enough, because a concurrent claim can still replace an unsaved entry.

use std::{fs::TryLockError, time::Duration};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::{decode, encode};

use super::{
    MAX_WRITE_ATTEMPTS, Vault, VaultError,
    index::{CachedRecord, CachedValue, Index, derive_record_index},
    remote::MAX_CONCURRENT_READS,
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
        let value = CachedValue::CatalogEntry { name: name.to_owned(), base_version };
        let lock_file = self.state.open_lock_file(CLAIM_LOCK_FILE_NAME)?;
        let _ = tokio::time::timeout(CLAIM_LOCK_TIMEOUT, async {
            while matches!(lock_file.try_lock(), Err(TryLockError::WouldBlock)) {
                tokio::time::sleep(CLAIM_LOCK_POLL_INTERVAL).await;
            }
        })
        .await;
        let mut index = self.state.load_index()?;
        if index.iter_catalog().any(|(_, record)| record.proof.is_some() && record.value == value) {
            return Ok(());
        }
        for _ in 0..MAX_WRITE_ATTEMPTS {
            let end_index = index.find_catalog_end();
            let end_marker = index.records.get(&end_index);
            let marker_version = end_marker.map(|marker| marker.version);
            let claim = self.write_record(end_index, encode_catalog_entry(&value), marker_version);
            let Err(error) = claim.await else {
                if let Some(end_marker) = end_marker {
                    // If this fails and the next index is unconfirmed, the next listing says so.
                    let marker = encode_catalog_entry(&end_marker.value);
                    let _ = self.write_record(end_index + 1, marker, None).await;
                }
                return Ok(());
            };
            if !error.may_be_contention() {
                return Err(error);
            }
            index = self.scan_new_entries().await?;
        }
        Err(VaultError::Contention)
    }

    /// Deletes the entries of `name` that the saved deletion `deletion_version` made obsolete. The
    /// entry of a later creation has a `base_version` of at least that version, and stays.
    pub(super) async fn erase_catalog_entries(
        &self,
        name: &str,
        deletion_version: Version,
    ) -> Result<(), VaultError> {
        let index = self.scan_new_entries().await?;
        for (record_index, record) in index.iter_catalog() {
            if let CachedValue::CatalogEntry { name: listed_name, base_version } = &record.value
                && listed_name == name
                && *base_version < Some(deletion_version)
            {
                let result = self.write_record(record_index, None, Some(record.version)).await;
                // A conflict means that the entry is already replaced.
                let error = result.err().filter(|error| error.get_conflicting_version().is_none());
                error.map_or(Ok(()), Err)?;
            }
        }
        Ok(())
    }

    /// Returns an index that has an entry for every record that existed before the call.
    pub(super) async fn refresh_catalog(&self) -> Result<Index, VaultError> {
        let index = self.state.load_index()?;
        let unsettled_indexes = index
            .iter_catalog()
            .filter(|(_, record)| !self.is_entry_settled(&index, record))
            .map(|(record_index, _)| record_index)
            .collect();
        tokio::try_join!(self.refresh_records(unsettled_indexes), self.scan_new_entries())?;
        self.state.load_index()
    }

    /// An entry that this device saved changes only after the record that it lists is removed.
    fn is_entry_settled(&self, index: &Index, entry: &CachedRecord) -> bool {
        let CachedValue::CatalogEntry { name, .. } = &entry.value else {
            return entry.proof.is_some();
        };
        let listed_record = index.records.get(&derive_record_index(&self.seed, name));
        entry.proof.is_some() && listed_record.and_then(CachedRecord::as_content).is_some()
    }

    /// Reads from the end of the cached catalog to the first index that was never written. The
    /// batch size starts at 1 and doubles, so an up-to-date device reads one record.
    async fn scan_new_entries(&self) -> Result<Index, VaultError> {
        let mut index = self.state.load_index()?;
        let mut batch_size = 1;
        loop {
            let batch = (index.find_catalog_end()..).take(batch_size);
            let results =
                join_all(batch.map(|record_index| self.read_latest_version(&index, record_index)));
            let (mut records, mut has_end_marker) = (Vec::new(), false);
            for result in results.await.into_iter().map_while(Result::transpose) {
                if has_end_marker {
                    break;
                }
                // A caller that continues after the error uses the entries before it.
                let record =
                    result.or_else(|error| self.cache_records(&records).and(Err(error)))?;
                has_end_marker = record.1.is_catalog_end();
                records.push(record);
            }
            index = self.cache_records(&records)?;
            if records.len() < batch_size || has_end_marker {
                return Ok(index);
            }
            batch_size = (batch_size * 2).min(MAX_CONCURRENT_READS);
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
