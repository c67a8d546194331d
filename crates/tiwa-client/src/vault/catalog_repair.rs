//! Listing and repair of a catalog that has unconfirmed entries.

use std::{
    collections::BTreeSet,
    ops::ControlFlow::{Break, Continue},
    pin::pin,
};

use futures_util::{StreamExt, TryStreamExt, stream};

use super::{
    RecordInfo, Vault, VaultError,
    catalog::Catalog,
    catalog::encode_catalog_entry,
    index::{CachedRecord, CachedValue, Index, derive_record_index},
    remote::MAX_CONCURRENT_READS,
    retry::retry_on_conflict,
};

/// A scan ends after this many consecutive unconfirmed indexes of which nothing survives.
pub const MAX_LOST_RUN: usize = 16;

/// The best known version of one record.
struct Survivor {
    record_index: u64,
    record: Option<CachedRecord>,
    is_unconfirmed: bool,
}

impl Vault {
    /// Like [`Self::list`], but uses the surviving version of whatever is unconfirmed, so the list
    /// may be incomplete or out of date. Each record comes with whether it is unconfirmed.
    pub async fn list_surviving(&self) -> Result<Vec<(RecordInfo, bool)>, VaultError> {
        let index = &self.state.load_index()?;
        let mut names = index.list_names();
        for entry in self.as_catalog().scan_surviving_entries(index).await? {
            names.extend(entry.record.iter().flat_map(CachedRecord::list_entry_names));
        }
        let vault = self.queue_downloads();
        let reads = stream::iter(names).map(|name| {
            vault.as_catalog().read_survivor(index, derive_record_index(&self.seed, &name))
        });
        let survivors: Vec<_> = reads.buffered(MAX_CONCURRENT_READS).try_collect().await?;
        let describe =
            |survivor: Survivor| Some((survivor.record?.to_info()?, survivor.is_unconfirmed));
        Ok(survivors.into_iter().filter_map(describe).collect())
    }

    /// Overwrites each unconfirmed catalog entry with its best known version, and adds the names that
    /// only this device knows. Returns the number of indexes of which nothing was known: if one listed
    /// a name, that record stays readable but unlisted until a device that knows it repairs too.
    pub async fn repair_catalog(&self) -> Result<usize, VaultError> {
        let index = self.state.load_index()?;
        let entries = self.as_catalog().scan_surviving_entries(&index).await?;
        let is_lost = |entry: &&Survivor| entry.is_unconfirmed && entry.record.is_none();
        let lost_count = entries.iter().filter(is_lost).count();
        let mut listed_names = BTreeSet::new();
        for entry in &entries {
            let is_last = entry.record_index + 1 == entries.len() as u64;
            let is_new_marker = is_last && lost_count > 0;
            let value = match &entry.record {
                _ if is_new_marker => &CachedValue::CatalogEnd { is_acknowledged: false },
                Some(record) => &record.value,
                None => &CachedValue::Deleted,
            };
            listed_names.extend(entry.record.iter().flat_map(CachedRecord::list_entry_names));
            if entry.is_unconfirmed || is_new_marker {
                self.as_catalog().overwrite_entry(&index, entry, value).await?;
            }
        }
        self.as_catalog()
            .restore_catalog_entries(&index, &index.list_names() - &listed_names)
            .await?;
        Ok(lost_count)
    }

    /// Accepts, for all devices, that the entries which a repair lost may have listed releases.
    /// Returns whether there was such a loss. A later loss is reported again.
    pub async fn acknowledge_lost_entries(&self) -> Result<bool, VaultError> {
        let index = self.as_catalog().refresh_catalog().await?;
        if !index.has_lost_entries() && !self.as_catalog().is_catalog_end_lost(&index).await? {
            return Ok(false);
        }
        for (record_index, entry) in index.iter_catalog() {
            if *entry == CachedRecord::LOST_ENTRY {
                let entry = Survivor { record_index, record: None, is_unconfirmed: true };
                self.as_catalog().overwrite_entry(&index, &entry, &CachedValue::Deleted).await?;
            }
        }
        self.as_catalog().write_end_marker(&index, true).await?;
        // Another device may have claimed the marker's index first.
        let is_acknowledged = !self.as_catalog().refresh_catalog().await?.has_lost_entries();
        is_acknowledged.then_some(true).ok_or(VaultError::Contention)
    }
}

impl Catalog<'_> {
    /// Records that the last entries may be lost, if the release index cannot make up for them. It
    /// precedes a claim, which would overwrite that evidence.
    pub(super) async fn mark_lost_catalog_end(self) -> Result<Index, VaultError> {
        let index = self.scan_new_entries().await?;
        if self.is_catalog_end_lost(&index).await? {
            let releases = self.vault.read_release_index().await?.index;
            if !releases.is_complete && releases.generation != 0 {
                self.write_end_marker(&index, false).await?;
            }
        }
        self.vault.state.load_index()
    }

    async fn write_end_marker(
        self,
        index: &Index,
        is_acknowledged: bool,
    ) -> Result<(), VaultError> {
        let record_index = index.find_catalog_end();
        let record = index.records.get(&record_index).cloned();
        let entry = Survivor { record_index, record, is_unconfirmed: true };
        self.overwrite_entry(index, &entry, &CachedValue::CatalogEnd { is_acknowledged }).await
    }

    /// Whether an entry after the last one may have been lost, while its record survived. A rollback
    /// that loses an entry also loses the record, which is created later.
    pub(super) async fn is_catalog_end_lost(self, index: &Index) -> Result<bool, VaultError> {
        let end_index = index.find_catalog_end();
        // The surviving version of the last page may lack entries, unless a marker has settled that.
        let page_index =
            end_index.checked_sub(1).filter(|_| !index.records.contains_key(&end_index));
        for record_index in page_index.into_iter().chain([end_index]) {
            if self.vault.is_in_abandoned_shard(record_index) {
                match self.vault.read_latest_version(index, record_index).await {
                    Err(VaultError::Lost { .. }) => return Ok(true),
                    result => drop(result?),
                }
            }
        }
        Ok(false)
    }

    /// Returns the names in the readable entries after the end of the cached catalog.
    pub(super) async fn scan_readable_names(self, index: &Index) -> BTreeSet<String> {
        let reads = stream::iter(index.find_catalog_end()..)
            .map(|record_index| self.vault.read_latest_version(index, record_index));
        let mut reads = pin!(reads.buffered(MAX_CONCURRENT_READS));
        let (mut names, mut failure_count) = (BTreeSet::new(), 0);
        while failure_count < MAX_CONCURRENT_READS {
            match reads.next().await {
                Some(Ok(Some((_, entry)))) if !entry.is_catalog_end() => {
                    names.extend(entry.list_entry_names());
                    failure_count = 0;
                }
                Some(Err(_)) => failure_count += 1,
                _ => break,
            }
        }
        names
    }

    /// Reads every index from 0, up to and including the one that ends the catalog.
    async fn scan_surviving_entries(self, index: &Index) -> Result<Vec<Survivor>, VaultError> {
        let reads = stream::iter(0..).map(|record_index| self.read_survivor(index, record_index));
        let mut reads = pin!(reads.buffered(MAX_CONCURRENT_READS));
        let (mut entries, mut confirmed, mut lost_run) = (Vec::new(), Vec::new(), 0);
        while let Some(entry) = reads.try_next().await? {
            lost_run = if entry.record.is_none() { lost_run + 1 } else { 0 };
            let is_last = match &entry.record {
                Some(record) => record.is_catalog_end(),
                None => !entry.is_unconfirmed || lost_run == MAX_LOST_RUN,
            };
            let record = entry.record.clone().filter(|_| !entry.is_unconfirmed);
            confirmed.extend(record.map(|record| (entry.record_index, record)));
            entries.push(entry);
            if is_last {
                break;
            }
        }
        self.vault.cache_records(&confirmed)?;
        Ok(entries)
    }

    async fn read_survivor(self, index: &Index, record_index: u64) -> Result<Survivor, VaultError> {
        let (record, is_unconfirmed) =
            match self.vault.read_latest_version(index, record_index).await {
                Ok(latest) => (latest.map(|(_, record)| record), false),
                // Another device's repair of an entry that it did not know looks like a rollback.
                Err(
                    VaultError::Unconfirmed
                    | VaultError::UnconfirmedCatalog
                    | VaultError::Rollback
                    | VaultError::Lost { .. },
                ) => {
                    let surviving = self.vault.read_surviving_record(record_index).await?;
                    let cached = index
                        .records
                        .get(&record_index)
                        .filter(|&it| *it != CachedRecord::LOST_ENTRY)
                        .cloned();
                    let known = surviving.map(|(record, _)| record).into_iter().chain(cached);
                    (known.max_by_key(|record| record.version), true)
                }
                Err(error) => return Err(error),
            };
        Ok(Survivor { record_index, record, is_unconfirmed })
    }

    /// Stops if another device has written the entry meanwhile, which confirms it too.
    async fn overwrite_entry(
        self,
        index: &Index,
        entry: &Survivor,
        value: &CachedValue,
    ) -> Result<(), VaultError> {
        let base_version = entry.record.as_ref().map(|record| record.version);
        retry_on_conflict(base_version, |base_version| async move {
            let write = self.vault.write_record(
                entry.record_index,
                encode_catalog_entry(value),
                base_version,
            );
            let Err(error) = write.await else { return Ok(Break(())) };
            // Members that have no version refuse an old base, so the next attempt is a creation.
            let base_version =
                error.is_conflict().then(|| error.get_conflicting_version()).ok_or(error)?;
            let survivor = self.read_survivor(index, entry.record_index).await?;
            Ok(if survivor.is_unconfirmed { Continue(base_version) } else { Break(()) })
        })
        .await
    }
}
