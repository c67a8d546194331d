//! Finds the releases of all devices, in the release index or by a scan, and completes the index.

use std::time::Duration;

use super::{
    Vault, VaultError,
    check_in::{CheckInProgress, Pass},
    index::derive_record_index,
    release_index::{ReleaseEntries, ReleaseIndex},
    release_scan::{FoundCallback, ReleaseScan},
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
    index: Option<ReleaseIndex>,
    /// Why a scan has replaced the index.
    index_error: Option<VaultError>,
    index_failure_count: usize,
    scan: Option<ReleaseScan>,
    /// The index's generation before the scan started, if it was readable.
    scan_generation: Option<u64>,
}

impl Discovery {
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
        let result = self.reconcile_release_index(&mut discovery, ReleaseEntries::new()).await;
        discovery.error.map_or(result, Err)
    }

    /// Lists the names in the release index with one read, so that an application can poll for the
    /// releases that other devices set. [`Self::refresh_record`] tells whether each has a release.
    pub async fn list_indexed_names(&self) -> Result<Vec<String>, VaultError> {
        let mut stored = self.read_release_index().await?;
        self.remove_cancelled_entries(&mut stored.index);
        let names = stored.index.entries.into_keys().collect();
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
                let mut uncancelled = stored.index.clone();
                self.remove_cancelled_entries(&mut uncancelled);
                on_found(uncancelled.entries);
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
        self.continue_scan(discovery.scan.get_or_insert_default(), on_found).await
    }

    /// Adds to the index the scan's result and the `visited` releases, and removes what this device has
    /// cancelled. It sends no request if that changes nothing.
    pub(super) async fn reconcile_release_index(
        &self,
        discovery: &mut Discovery,
        visited: ReleaseEntries,
    ) -> Result<(), VaultError> {
        let Some(mut index) = discovery.index.take() else {
            return discovery.index_error.take().map_or(Ok(()), Err);
        };
        let is_finished = discovery.error.is_none() && !discovery.has_lost_entries();
        let scanned_generation = discovery.scan_generation.filter(|_| is_finished);
        let scanned = discovery.scan.as_ref().map(|scan| scan.entries.clone()).unwrap_or_default();
        let update = |index: &mut ReleaseIndex| -> Result<bool, VaultError> {
            let previous = index.clone();
            for (name, entry) in scanned.iter().chain(&visited) {
                index.merge_entry(name, *entry);
            }
            self.remove_cancelled_entries(index);
            index.is_complete |= scanned_generation == Some(index.generation);
            // An unconfirmed index is saved as incomplete, so that the next scan counts.
            Ok((scanned_generation.is_some() && !previous.is_complete)
                || !index.entries.keys().eq(previous.entries.keys()))
        };
        if update(&mut index)? { self.update_release_index(update).await } else { Ok(()) }
    }

    /// An unreadable cache removes nothing, which only costs a read of each cancelled record.
    fn remove_cancelled_entries(&self, index: &mut ReleaseIndex) {
        let record_indexes = index.entries.keys().map(|name| derive_record_index(&self.seed, name));
        let cache = self.state.load_releases(record_indexes).unwrap_or_default();
        index.entries.retain(|name, entry| {
            let cached = cache.records.get(&derive_record_index(&self.seed, name));
            !cached.is_some_and(|record| entry.is_cancelled_by(record))
        });
    }
}
