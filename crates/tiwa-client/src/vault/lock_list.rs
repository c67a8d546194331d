//! What an owner's devices know of the locked releases: enough to check in, and no more.
//!
//! No scan can find a locked release, so the list is in the release index, in a backup of it on
//! another committee, and on each device.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    keys::RecordId,
    signature::{SigningKey, VerifyingKey},
};
use tiwa_protocol::release::{CheckInKey, Delegation};

use super::{
    ReleaseCode, Vault, VaultError,
    index::Firing,
    key_list::ListedRelease,
    release_index::{IndexCopy, ReleaseIndex},
};
use crate::{Policy, RecordKeys, Secret};

pub const LOCKS_FILE_NAME: &str = "locked-releases";
/// Most locked releases of one owner, fired ones included.
pub const MAX_LOCK_COUNT: usize = 256;

pub type LockEntries = BTreeMap<RecordId, LockEntry>;
pub type CachedLocks = BTreeMap<RecordId, CachedLock>;

/// One locked release.
#[derive(Clone, Serialize, Deserialize)]
pub struct LockEntry {
    pub name: String,
    pub first_deadline_ms: u64,
    pub interval_ms: u64,
    /// Whether a quorum has held the record. If it is absent after that, it was cancelled.
    pub is_saved: bool,
    owner_key: VerifyingKey,
    delegation: Delegation,
    check_in_seed: Secret,
    read_seed: Secret,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct CachedLock {
    pub entry: LockEntry,
    /// The highest known check-in time.
    pub check_in_ms: Option<u64>,
    pub firing: Firing,
}

impl LockEntry {
    pub fn new(
        name: String,
        (code, keys): (&ReleaseCode, &RecordKeys),
        policy: &Policy,
        final_deadline_ms: u64,
    ) -> Self {
        let max_time_ms = final_deadline_ms.saturating_sub(policy.interval_ms);
        let check_in_key = code.derive_check_in_key().verifying_key();
        Self {
            name,
            first_deadline_ms: policy.first_deadline_ms,
            interval_ms: policy.interval_ms,
            is_saved: false,
            owner_key: keys.owner_key.verifying_key(),
            delegation: Delegation::sign(&keys.owner_key, check_in_key, max_time_ms),
            check_in_seed: code.derive_check_in_seed(),
            read_seed: keys.derive_read_seed(),
        }
    }

    pub fn get_record_id(&self) -> RecordId {
        RecordId::from_owner_key(&self.owner_key)
    }

    pub fn compute_deadline_ms(&self, check_in_ms: Option<u64>) -> u64 {
        let postponed_ms = check_in_ms.map_or(0, |time| time.saturating_add(self.interval_ms));
        self.first_deadline_ms.max(postponed_ms)
    }

    pub fn compute_final_deadline_ms(&self) -> u64 {
        self.compute_deadline_ms(Some(self.delegation.max_time_ms))
    }

    pub fn build_check_in_key(&self) -> CheckInKey {
        let signing_key = SigningKey::from_secret(&self.check_in_seed);
        CheckInKey::for_delegate(signing_key, self.owner_key, self.delegation)
    }

    pub fn to_listed_release(&self) -> ListedRelease {
        ListedRelease {
            owner_key: self.owner_key,
            delegation: self.delegation,
            check_in_seed: self.check_in_seed.clone(),
            interval_ms: self.interval_ms,
            locked_deadline_ms: Some(self.first_deadline_ms),
        }
    }

    pub fn build_header_keys(&self) -> RecordKeys {
        RecordKeys::for_header_reader(self.get_record_id(), &self.read_seed)
    }

    /// Keeps the later final deadline, since devices finish in any order.
    pub fn merge(&mut self, other: &Self) {
        self.is_saved |= other.is_saved;
        if other.delegation.max_time_ms > self.delegation.max_time_ms {
            self.delegation = other.delegation;
        }
    }
}

/// The other fields follow from the record.
impl PartialEq for LockEntry {
    fn eq(&self, other: &Self) -> bool {
        (self.delegation, self.is_saved) == (other.delegation, other.is_saved)
    }
}

impl CachedLock {
    pub fn new(entry: LockEntry) -> Self {
        Self { entry, check_in_ms: None, firing: Firing::NotSeen }
    }
}

pub fn merge_lock(locks: &mut LockEntries, entry: &LockEntry) {
    locks.entry(entry.get_record_id()).or_insert_with(|| entry.clone()).merge(entry);
}

impl Vault {
    /// Without the file, the release index names every locked release, as on a new device.
    pub(super) fn load_cached_locks(&self) -> CachedLocks {
        self.state.load_cache(LOCKS_FILE_NAME).unwrap_or_default()
    }

    pub(super) fn update_cached_locks(
        &self,
        update: impl Fn(&mut CachedLocks),
    ) -> Result<(), VaultError> {
        self.state.update_or_replace_cache(LOCKS_FILE_NAME, update).map(drop)
    }

    pub(super) fn cache_lock_entries<'a>(
        &self,
        entries: impl Iterator<Item = &'a LockEntry> + Clone,
    ) -> Result<(), VaultError> {
        self.update_cached_locks(|cached| {
            for entry in entries.clone() {
                let lock = cached.entry(entry.get_record_id());
                lock.or_insert_with(|| CachedLock::new(entry.clone())).entry.merge(entry);
            }
        })
    }

    /// Returns once both records and this device have `entry`.
    pub(super) async fn add_lock_entry(&self, entry: &LockEntry) -> Result<(), VaultError> {
        let add_entry = |index: &mut ReleaseIndex| {
            merge_lock(&mut index.locks, entry);
            (index.locks.len() <= MAX_LOCK_COUNT).then_some(true).ok_or(VaultError::TooManyLocks)
        };
        self.update_both_indexes(add_entry).await?;
        self.cache_lock_entries([entry].into_iter())
    }

    /// Ignores a failure, after which a check-in finds the release cancelled and repeats this.
    pub(super) async fn remove_lock_entry(&self, record_id: RecordId) {
        let _ = self.update_cached_locks(|cached| _ = cached.remove(&record_id));
        let remove_entry = |index: &mut ReleaseIndex| Ok(index.locks.remove(&record_id).is_some());
        let _ = self.update_both_indexes(remove_entry).await;
    }

    pub(super) async fn update_both_indexes(
        &self,
        update: impl Fn(&mut ReleaseIndex) -> Result<bool, VaultError>,
    ) -> Result<(), VaultError> {
        let (primary, backup) = tokio::join!(
            self.update_index_copy(IndexCopy::Primary, &update),
            self.update_index_copy(IndexCopy::LockBackup, &update)
        );
        primary.and(backup).map(drop)
    }

    /// Lists the keys with which this device reads and postpones each locked release.
    #[doc(hidden)]
    pub fn list_lock_keys(&self) -> Vec<(RecordKeys, CheckInKey)> {
        let entries = self.load_cached_locks().into_values().map(|lock| lock.entry);
        entries.map(|entry| (entry.build_header_keys(), entry.build_check_in_key())).collect()
    }
}
