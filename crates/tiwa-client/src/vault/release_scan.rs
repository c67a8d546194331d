//! Finds an owner's releases without the release index, by reading the header of every record.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use rand::seq::SliceRandom;

use super::{
    Vault, VaultError,
    index::{Index, derive_record_index},
    outage::is_transient,
    release_index::{ReleaseEntries, ReleaseEntry},
    remote::{MAX_CONCURRENT_READS, delay_read},
};
use crate::ReadHint;

/// An attempt ends after this many consecutive transient failures, since the network is then down.
const MAX_FAILURE_RUN: usize = 2 * MAX_CONCURRENT_READS;

/// Called with releases that have been found. A name can occur in several calls.
pub type FoundCallback<'a> = &'a (dyn Fn(ReleaseEntries) + Sync);

/// The progress of one scan, which a further attempt continues.
#[derive(Default)]
pub struct ReleaseScan {
    /// The releases that it has found.
    pub entries: ReleaseEntries,
    /// Whether the catalog has lost entries, so that even a finished scan may miss a release.
    pub has_lost_entries: bool,
    is_catalog_read: bool,
    read_names: BTreeSet<String>,
}

impl Vault {
    /// Reads the catalog and the records that `scan` has not read. It succeeds once all are read.
    pub(super) async fn continue_scan(
        &self,
        scan: &mut ReleaseScan,
        on_found: FoundCallback<'_>,
    ) -> Result<(), VaultError> {
        let mut errors = Vec::new();
        if !scan.is_catalog_read {
            errors.extend(self.as_catalog().refresh_catalog().await.err());
            scan.is_catalog_read = errors.is_empty();
        }
        let cache = &self.state.load_index()?;
        scan.has_lost_entries = cache.has_lost_entries();
        let mut names = cache.list_names();
        if !scan.is_catalog_read {
            // One unavailable entry must not hide the releases of the entries after it.
            names.extend(self.as_catalog().scan_readable_names(cache).await);
        }
        let mut names = Vec::from_iter(&names - &scan.read_names);
        names.shuffle(&mut rand::rng());
        let (read_count, mut failure_count) = (names.len(), 0);
        let mut reads = stream::iter(names)
            .map(|name: String| async move {
                delay_read(read_count).await;
                (self.read_release_entry(cache, &name).await, name)
            })
            .buffer_unordered(MAX_CONCURRENT_READS);
        while failure_count < MAX_FAILURE_RUN
            && let Some((result, name)) = reads.next().await
        {
            failure_count =
                if result.as_ref().is_err_and(is_transient) { failure_count + 1 } else { 0 };
            match result {
                Ok(entry) => {
                    let found = ReleaseEntries::from_iter(entry.map(|entry| (name.clone(), entry)));
                    scan.entries.extend(found.clone());
                    scan.read_names.insert(name);
                    on_found(found);
                }
                Err(error) => errors.push(error),
            }
        }
        errors.into_iter().max_by_key(is_transient).map_or(Ok(()), Err)
    }

    /// Returns `None` if a quorum confirmed that `name` has no release.
    async fn read_release_entry(
        &self,
        cache: &Index,
        name: &str,
    ) -> Result<Option<ReleaseEntry>, VaultError> {
        let record_index = derive_record_index(&self.seed, name);
        let cached = cache.records.get(&record_index);
        let release = match self.read_checked(record_index, cached, ReadHint::HeaderOnly).await {
            Ok(header) => header.version.zip(header.release.map(|release| release.policy)),
            // A surviving release can fire once the record is confirmed, so it needs check-ins.
            Err(error) if error.is_data_loss() || matches!(error, VaultError::Unconfirmed) => {
                let surviving = self.read_surviving_record(record_index).await?;
                let release = surviving
                    .and_then(|(record, _)| Some((record.version, record.as_release()?.policy)));
                if error.is_data_loss() { release } else { Some(release.ok_or(error)?) }
            }
            Err(error) => return Err(error),
        };
        Ok(release.map(|(base_version, policy)| ReleaseEntry {
            base_version,
            interval_ms: policy.interval_ms,
        }))
    }
}
