//! Finds the releases of all devices, in the release index or by a scan, and completes the index.

use std::time::Duration;

use super::{
    Vault, VaultError,
    check_in::{CheckInProgress, Pass},
    check_in_key::KeyState,
    index::derive_record_index,
    lock_list::{LockEntries, merge_lock},
    release_index::{IndexCopy, ReleaseIndex},
    release_scan::{FoundCallback, ReleaseScan},
    release_visit::VisitedVersion,
};

/// A scan replaces an index whose committee has failed this many consecutive reads. One failure may
/// be the device's link, and a scan lets members relate all of an owner's records.
const MAX_INDEX_FAILURE_COUNT: usize = 2;

/// What the attempts of one call have read.
#[derive(Default)]
pub struct Discovery {
    /// Why a release may be missing.
    pub error: Option<VaultError>,
    /// The latest index that was read.
    pub index: Option<ReleaseIndex>,
    /// The locked releases in the index, and in its backup if the index may lack some.
    pub locks: LockEntries,
    backup_key_state: KeyState,
    /// Why a scan has replaced the index.
    index_error: Option<VaultError>,
    index_failure_count: usize,
    scan: Option<ReleaseScan>,
    /// The index's generation before the scan started, if it was readable.
    scan_generation: Option<u64>,
}

impl Discovery {
    fn add_locks(&mut self, index: &ReleaseIndex) {
        index.locks.values().for_each(|entry| merge_lock(&mut self.locks, entry));
    }

    pub fn has_lost_entries(&self) -> bool {
        self.scan.as_ref().is_some_and(|scan| scan.has_lost_entries)
    }
}

impl Vault {
    /// Completes the release index unless it is complete. It then calls `on_scan`, and reads every
    /// record. Call it after [`Self::set_release`]; otherwise the next check-in does that work.
    pub async fn build_release_index(&self, on_scan: impl Fn() + Sync) -> Result<(), VaultError> {
        let on_progress = |progress: CheckInProgress| {
            if matches!(progress, CheckInProgress::Scanning) {
                on_scan();
            }
        };
        let pass = Pass::new(self.state.load_releases([])?, false, Duration::ZERO, &on_progress);
        let mut discovery = self.discover_releases(&pass, &|_| {}).await;
        let result = self.reconcile_release_index(&mut discovery, &[]).await;
        discovery.error.map_or(result, Err)
    }

    /// Lists the names in the release index with one read, so that an application can poll for the
    /// releases that other devices set. [`Self::refresh_record`] tells whether each has a release.
    pub async fn list_indexed_names(&self) -> Result<Vec<String>, VaultError> {
        let stored = self.read_release_index().await?;
        let ReleaseIndex { entries, locks, .. } = stored.index;
        self.cache_lock_entries(locks.values())?;
        let names = entries.into_keys().chain(locks.into_values().map(|lock| lock.name)).collect();
        if stored.is_confirmed { Ok(names) } else { Err(VaultError::Unconfirmed) }
    }

    /// Passes each release to `on_found` as soon as it is known, and retries as `pass` allows.
    pub(super) async fn discover_releases(
        &self,
        pass: &Pass<'_>,
        on_found: FoundCallback<'_>,
    ) -> Discovery {
        let (mut discovery, mut outage) = (Discovery::default(), pass.create_outage());
        while discovery.error.is_none()
            && let Err(error) = self.attempt_discovery(pass, &mut discovery, on_found).await
        {
            discovery.error = pass.wait_for_retry(&mut outage, error).await.err();
        }
        discovery
    }

    async fn attempt_discovery(
        &self,
        pass: &Pass<'_>,
        discovery: &mut Discovery,
        on_found: FoundCallback<'_>,
    ) -> Result<(), VaultError> {
        match self.read_release_index().await {
            Ok(stored) => {
                (discovery.index_error, discovery.index_failure_count) = (None, 0);
                on_found(stored.index.entries.clone());
                discovery.add_locks(&stored.index);
                if discovery.index.insert(stored.index).is_complete {
                    (discovery.scan, discovery.scan_generation) = (None, None);
                    return Ok(());
                }
            }
            Err(error) => {
                discovery.index_failure_count =
                    error.as_operation_error().map_or(0, |_| discovery.index_failure_count + 1);
                if error.is_retryable() && discovery.index_failure_count < MAX_INDEX_FAILURE_COUNT {
                    return Err(error);
                }
                (discovery.index, discovery.index_error) = (None, Some(error));
            }
        }
        if discovery.scan.is_none() {
            discovery.scan_generation = discovery.index.as_ref().map(|index| index.generation);
            pass.report_progress(CheckInProgress::Scanning);
        }
        let read_backup = async {
            let is_needed = discovery.scan_generation != Some(0);
            if is_needed { Some(self.read_index_copy(IndexCopy::LockBackup).await) } else { None }
        };
        let scan = discovery.scan.get_or_insert_default();
        let (backup, result) = tokio::join!(read_backup, self.continue_scan(scan, on_found));
        if let Some(backup) = backup.transpose()? {
            discovery.add_locks(&backup.index);
            discovery.backup_key_state = backup.index.key_state;
        }
        result?;
        let scan = discovery.scan.get_or_insert_default();
        // An index of generation 0 has lost no entry, so it lists the release of a lost last name.
        if discovery.scan_generation != Some(0) {
            scan.has_lost_entries |=
                self.as_catalog().is_catalog_end_lost(&self.state.load_index()?).await?;
        }
        Ok(())
    }

    /// Adds to the index the scan's result and the releases of `visits`, and removes what this device
    /// has cancelled. It sends no request if that changes nothing.
    pub(super) async fn reconcile_release_index(
        &self,
        discovery: &mut Discovery,
        visits: &[VisitedVersion],
    ) -> Result<(), VaultError> {
        let Some(mut index) = discovery.index.take() else {
            return discovery.index_error.take().map_or(Ok(()), Err);
        };
        let is_finished = discovery.error.is_none() && !discovery.has_lost_entries();
        let scanned_generation = discovery.scan_generation.filter(|_| is_finished);
        let scanned = discovery.scan.as_ref().map(|scan| scan.entries.clone()).unwrap_or_default();
        let update = |index: &mut ReleaseIndex| -> Result<bool, VaultError> {
            let previous = index.clone();
            let visited = visits.iter().filter_map(|it| Some((&it.name, it.entry.as_ref()?)));
            for (name, entry) in scanned.iter().chain(visited) {
                index.merge_entry(name, *entry);
                self.share_successor(derive_record_index(&self.seed, name), &mut index.successors);
            }
            // It counts as complete only with the locked releases of its backup.
            if scanned_generation.is_some_and(|generation| generation != 0) {
                discovery.locks.values().for_each(|entry| merge_lock(&mut index.locks, entry));
                index.key_state.merge(&discovery.backup_key_state);
            }
            self.remove_cancelled_entries(index, visits);
            index.is_complete |= scanned_generation == Some(index.generation);
            // An unconfirmed index is saved as incomplete, so that the next scan counts.
            Ok((scanned_generation.is_some() && !previous.is_complete)
                || index.successors != previous.successors
                || !index.entries.keys().eq(previous.entries.keys())
                || (index.entries.values().zip(previous.entries.values()))
                    .any(|(entry, previous)| entry.interval_ms < previous.interval_ms))
        };
        if update(&mut index)? { self.update_release_index(update).await.map(drop) } else { Ok(()) }
    }

    /// An unreadable cache removes nothing, which only costs a read of each cancelled record.
    fn remove_cancelled_entries(&self, index: &mut ReleaseIndex, visits: &[VisitedVersion]) {
        let cancelled = visits.iter().filter(|visit| visit.is_cancelled);
        let record_indexes = cancelled.clone().map(|visit| visit.record_index);
        let cache = self.state.load_releases(record_indexes).unwrap_or_default();
        for visit in cancelled {
            let generation = self.get_generation(&self.derive_keys(visit.record_index));
            // A rollback may have undone the cached cancellation.
            if let Some(cached) = cache.records.get(&visit.record_index)
                && visit.version.map_or(cached.version.may_be_reclaimed_in(generation), |version| {
                    version >= cached.version
                })
            {
                self.remove_unfired_entry(index, &visit.name, cached);
            }
        }
    }
}
