//! The release index: one record of each owner that lists the records with a release.
//!
//! Once a scan has made it complete, two invariants keep it so:
//!
//! - A release is set over a version only after 7 members have saved an entry with at least that
//!   `base_version`. A change or an overwrite of a release keeps its entry.
//! - An entry is removed only if a version above its `base_version` is saved without a release. That
//!   version makes every such write conflict. A version that was only read can still be replaced.

use std::{
    collections::BTreeMap,
    mem::take,
    ops::ControlFlow::{Break, Continue},
};

use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::{decode, encode};

use super::{
    Vault, VaultError,
    check_in_key::KeyState,
    index::{CachedRecord, derive_record_index},
    lock_list::LockEntries,
    retry::retry_on_conflict,
    successors::Successors,
};
use crate::{OperationError, Plaintext, ReadHint, ReadValue, RecordKeys, Version};

/// Most releases of one owner, fired ones included. With the longest names they fill 1.2 MB.
pub const MAX_RELEASE_COUNT: usize = 4096;

#[derive(Serialize, Deserialize)]
enum EncodedIndex {
    V1(ReleaseIndex),
    V2(ReleaseIndex, LockEntries, KeyState, Successors),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReleaseIndex {
    /// By name.
    pub entries: ReleaseEntries,
    /// Whether a scan has added the releases that were set without an entry, or whose entry was lost.
    pub is_complete: bool,
    /// Changes whenever entries may have been lost. A scan counts only within one generation.
    pub generation: u64,
    #[serde(skip)]
    pub locks: LockEntries,
    #[serde(skip)]
    pub key_state: KeyState,
    /// The records that hold the entries' releases, for the names whose first record has fired.
    #[serde(skip)]
    pub successors: Successors,
}

/// A record in the format of the index.
#[derive(Clone, Copy)]
pub enum IndexCopy {
    Primary = 0,
    /// It has only the locked releases and the state of the check-in key.
    LockBackup = 1,
}

pub type ReleaseEntries = BTreeMap<String, ReleaseEntry>;

/// A record that has a release, or whose release is being set.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReleaseEntry {
    /// The version that the release replaces, or one that has it.
    pub base_version: Version,
    /// Scales the random extension of a check-in whose record is unreadable, and tells other devices
    /// of a shortened release. It is not updated when the interval grows.
    pub interval_ms: u64,
}

/// The result of reading the index. An absent index is empty and incomplete.
pub struct StoredIndex {
    pub index: ReleaseIndex,
    version: Option<Version>,
    pub is_confirmed: bool,
}

impl ReleaseEntry {
    /// Whether `record` is a saved cancellation of every release that this entry stands for.
    pub fn is_cancelled_by(&self, record: &CachedRecord) -> bool {
        record.proof.is_some()
            && record.as_release().is_none()
            && record.version > self.base_version
    }
}

impl ReleaseIndex {
    fn into_bytes(mut self) -> Vec<u8> {
        let (locks, successors) = (take(&mut self.locks), take(&mut self.successors));
        let key_state = take(&mut self.key_state);
        encode(&match locks.is_empty() && successors.is_empty() && key_state == KeyState::default()
        {
            true => EncodedIndex::V1(self),
            false => EncodedIndex::V2(self, locks, key_state, successors),
        })
    }

    /// Keeps the higher `base_version`, and then the shorter interval, since devices finish in any order.
    pub fn merge_entry(&mut self, name: &str, entry: ReleaseEntry) {
        let listed = self.entries.entry(name.to_owned()).or_insert(entry);
        if (entry.base_version, listed.interval_ms) > (listed.base_version, entry.interval_ms) {
            *listed = entry;
        }
    }

    /// Removes the entry of `name` if `record` cancels it, and returns whether it did.
    pub fn remove_cancelled_entry(&mut self, name: &str, record: &CachedRecord) -> bool {
        self.entries.get(name).is_some_and(|entry| entry.is_cancelled_by(record))
            && self.entries.remove(name).is_some()
    }
}

impl Vault {
    /// Saves `entry`, even if the index has it: only receipts prove that no write will replace it.
    /// Returns the number of revoked check-in keys.
    pub(super) async fn add_release_entry(
        &self,
        name: &str,
        entry: ReleaseEntry,
    ) -> Result<u16, VaultError> {
        let record_index = derive_record_index(&self.seed, name);
        let add_entry = |index: &mut ReleaseIndex| {
            if index.entries.len() >= MAX_RELEASE_COUNT && !index.entries.contains_key(name) {
                return Err(VaultError::TooManyReleases);
            }
            index.merge_entry(name, entry);
            self.share_successor(record_index, &mut index.successors);
            Ok(true)
        };
        Ok(self.update_release_index(add_entry).await?.key_state.revocation_count)
    }

    /// Ignores a failure, which must not hide that `cancellation` is saved. The next check-in on this
    /// device then removes the entry.
    pub(super) async fn remove_release_entry(&self, name: &str, cancellation: &CachedRecord) {
        let remove_entry =
            |index: &mut ReleaseIndex| Ok(self.remove_unfired_entry(index, name, cancellation));
        let _ = self.update_release_index(remove_entry).await;
    }

    /// Like [`ReleaseIndex::remove_cancelled_entry`], but a name that has fired keeps its entry until it
    /// is removed, so that every device reports the firing.
    pub(super) fn remove_unfired_entry(
        &self,
        index: &mut ReleaseIndex,
        name: &str,
        record: &CachedRecord,
    ) -> bool {
        let record_index = derive_record_index(&self.seed, name);
        let is_kept = record.as_content().is_some() && self.count_successors(record_index) > 0;
        let is_removed = !is_kept && index.remove_cancelled_entry(name, record);
        if is_removed {
            index.successors.remove(&record_index);
        }
        is_removed
    }

    /// Applies `update` to the latest index, and returns the result. If `update` returns true, it saves
    /// that, and then the list of any check-in key.
    pub(super) async fn update_release_index(
        &self,
        update: impl Fn(&mut ReleaseIndex) -> Result<bool, VaultError>,
    ) -> Result<ReleaseIndex, VaultError> {
        self.update_index_copy(IndexCopy::Primary, update).await
    }

    pub(super) async fn update_index_copy(
        &self,
        copy: IndexCopy,
        update: impl Fn(&mut ReleaseIndex) -> Result<bool, VaultError>,
    ) -> Result<ReleaseIndex, VaultError> {
        let (keys, update) = (&self.derive_release_index_keys(copy), &update);
        let (index, is_saved) =
            retry_on_conflict(None, |conflicting_version: Option<Version>| async move {
                let StoredIndex { mut index, version, is_confirmed } =
                    self.read_index_copy(copy).await?;
                if !update(&mut index)? {
                    return Ok(Break((index, false)));
                }
                // If the index is still unconfirmed after a conflict, that version is unreadable.
                let base_version = version.max(conflicting_version.filter(|_| !is_confirmed));
                let content = index.clone().into_bytes();
                let content = Some((Plaintext { name: String::new(), content }, None));
                match self.save_version(keys, content, base_version).await {
                    Err(error) if error.may_be_contention() => {
                        Ok(Continue(error.get_conflicting_version()))
                    }
                    result => result.map(|_| Break((index, true))),
                }
            })
            .await?;
        if let (IndexCopy::Primary, true, Some(key)) = (copy, is_saved, &index.key_state.key) {
            Box::pin(self.save_key_list(key)).await?;
        }
        Ok(index)
    }

    pub(super) async fn read_release_index(&self) -> Result<StoredIndex, VaultError> {
        self.read_index_copy(IndexCopy::Primary).await
    }

    /// An unconfirmed index gives its surviving entries, as an incomplete index of a new generation.
    pub(super) async fn read_index_copy(&self, copy: IndexCopy) -> Result<StoredIndex, VaultError> {
        let keys = self.derive_release_index_keys(copy);
        let result = self.client.read(&keys, ReadHint::None).await;
        let result = self.collect_faults(result, |read| &read.faults).map_err(VaultError::from);
        let is_confirmed = !result.as_ref().is_err_and(|error| {
            matches!(error.as_operation_error(), Some(OperationError::Unconfirmed(..)))
        });
        let read = if is_confirmed {
            result?
        } else {
            self.collect_faults(self.client.read_unconfirmed(&keys).await, |read| &read.faults)?
        };
        let encoded = match read.value {
            ReadValue::Found(plaintext) => {
                decode(&plaintext.content).map_err(|_| VaultError::UnexpectedRecord)?
            }
            _ => EncodedIndex::V1(ReleaseIndex::default()),
        };
        let mut index = match encoded {
            EncodedIndex::V1(index) => index,
            EncodedIndex::V2(index, locks, key_state, successors) => {
                ReleaseIndex { locks, key_state, successors, ..index }
            }
        };
        self.learn_successors(&index.successors);
        if !is_confirmed {
            (index.is_complete, index.generation) = (false, rand::random());
        }
        Ok(StoredIndex { index, version: read.version, is_confirmed })
    }

    fn derive_release_index_keys(&self, copy: IndexCopy) -> RecordKeys {
        let seed = self.seed.derive_secret("tiwa/1/release-index", &());
        RecordKeys::derive(&seed, &self.network().directory().network_id(), copy as u64)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use tiwa_crypto::{
        hash::Digest,
        size_class::{MAX_CONTENT_BYTES, MAX_NAME_BYTES},
    };

    use super::{
        super::{
            ReleaseCode,
            lock_list::{LockEntry, MAX_LOCK_COUNT},
            state::StateDirectory,
            successors::Successor,
        },
        *,
    };

    fn build_entry(counter: u64) -> ReleaseEntry {
        ReleaseEntry { base_version: Version { counter, random: 3 }, interval_ms: 4 }
    }

    #[test]
    fn entry_is_removed_only_below_a_saved_cancellation() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/vault/fixtures/v1");
        let cache = StateDirectory::open(&path, "fixture").unwrap().0.load_index().unwrap();
        let saved = cache.records.into_values().find(|record| record.to_info().is_some()).unwrap();
        let saved = CachedRecord { version: build_entry(5).base_version, ..saved };
        let read = CachedRecord { proof: None, ..saved.clone() };
        // Entry 5 is that of a release that another device sets over the cancellation.
        for (counters, record, is_removed) in [
            (&[4][..], &saved, true),
            (&[4], &read, false),
            (&[4, 5], &saved, false),
            (&[5, 4], &saved, false),
        ] {
            let mut index = ReleaseIndex::default();
            counters.iter().for_each(|&counter| index.merge_entry("a", build_entry(counter)));
            assert_eq!(index.remove_cancelled_entry("a", record), is_removed);
            assert_eq!(index.entries.is_empty(), is_removed);
        }
    }

    #[test]
    fn version_1_encoding_is_stable() {
        let entries = [("a".to_owned(), build_entry(2))].into();
        let index =
            ReleaseIndex { entries, is_complete: true, generation: 5, ..Default::default() };
        assert_eq!(encode(&EncodedIndex::V1(index)), [0, 1, 1, b'a', 2, 3, 4, 1, 5]);
    }

    #[test]
    fn largest_index_fits_in_a_record() {
        let base_version = Version { counter: u64::MAX, random: u64::MAX };
        let entry = ReleaseEntry { base_version, interval_ms: u64::MAX };
        let entries = (0..MAX_RELEASE_COUNT)
            .map(|number| (format!("{number:0MAX_NAME_BYTES$}"), entry))
            .collect();
        let index =
            ReleaseIndex { entries, is_complete: true, generation: u64::MAX, ..Default::default() };
        let build_lock = |_| {
            let code = ReleaseCode::generate();
            let keys = code.derive_keys(&Digest::default());
            let policy = crate::Policy {
                first_deadline_ms: u64::MAX,
                interval_ms: u64::MAX / 2,
                check_in_offset_ms: 0,
                collection_key: keys.read_key.verifying_key(),
                envelope_hash: Digest::default(),
            };
            let name = "a".repeat(MAX_NAME_BYTES);
            (keys.record_id(), LockEntry::new(name, (&code, &keys), &policy, u64::MAX))
        };
        let locks = (0..MAX_LOCK_COUNT).map(build_lock).collect();
        let successor = Successor { count: u32::MAX, min_version: base_version };
        let successors = (0..MAX_RELEASE_COUNT as u64).map(|it| (!it, successor)).collect();
        assert!(ReleaseIndex { locks, successors, ..index }.into_bytes().len() < MAX_CONTENT_BYTES);
    }
}
