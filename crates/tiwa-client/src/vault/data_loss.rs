//! Brings the cache into line with a network that has lost or reclaimed versions.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Mutex,
};

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::{
    RecordInfo, Vault, VaultError,
    catalog::Catalog,
    catalog_page::CatalogEntry,
    commit_gate::CommitGate,
    index::{CachedRecord, Index, NAMED_RECORD_BIT, derive_record_index},
    list_records,
    remote::MAX_CONCURRENT_READS,
};
use crate::Version;

const VERIFICATION_FILE_NAME: &str = "catalog-verified";

/// What a loss of data has left of a listed record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordLoss {
    /// A later version than the network's may have been saved.
    MayBeOutdated,
    /// The network has no version.
    NoVersion,
}

/// The Unix times of the latest events that can have removed catalog entries.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct NetworkEvents {
    /// Any outage can be a rollback of which nobody holds a proof.
    outage_ms: Option<u64>,
    data_loss_ms: Option<u64>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct CatalogVerification {
    events: NetworkEvents,
    /// The names that an unfinished verification must still compare with the catalog.
    pending_names: BTreeSet<String>,
}

impl Vault {
    /// Drops `cached` if the confirmed, lower `version` is a later state of the record. Otherwise the
    /// network has rolled back.
    pub(super) async fn evict_superseded_record(
        &self,
        record_index: u64,
        cached: &CachedRecord,
        version: Option<Version>,
    ) -> Result<(), VaultError> {
        let is_superseded = match version {
            // Only a write after a recorded rollback is confirmed, and its writer lacked `cached`.
            Some(_) => {
                self.has_recorded_loss(record_index)
                    && self.is_cached_before_loss(record_index, cached.version)
            }
            None => self.is_reclaimed(record_index, cached).await?,
        };
        if !is_superseded {
            return Err(VaultError::Rollback);
        }
        self.state.update_index(|index| index.remove_record(record_index, cached.version)).map(drop)
    }

    fn has_recorded_loss(&self, record_index: u64) -> bool {
        let network = self.network();
        let has_loss = network.directory().iter_outages().any(|outage| outage.is_rollback)
            || self.is_in_abandoned_shard(record_index);
        has_loss && !network.is_rolled_back(&self.derive_keys(record_index).record_id())
    }

    pub(super) fn is_in_abandoned_shard(&self, record_index: u64) -> bool {
        self.network().is_in_abandoned_shard(&self.derive_keys(record_index).record_id())
    }

    async fn is_reclaimed(
        &self,
        record_index: u64,
        cached: &CachedRecord,
    ) -> Result<bool, VaultError> {
        let generation = self.get_generation(&self.derive_keys(record_index));
        if record_index < NAMED_RECORD_BIT || !cached.version.may_be_reclaimed_in(generation) {
            return Ok(false);
        }
        // A removal also adds an entry, and then erases all. A rollback of the record does neither.
        let mut index = self.state.load_index()?;
        let mut record_indexes = match find_unchanged_pages(&index, cached) {
            record_indexes if record_indexes.is_empty() => return Ok(true),
            record_indexes => record_indexes,
        };
        record_indexes.extend(index.list_open_pages(u64::MAX));
        // Pages that follow the cached ones can hold the removal's entry too.
        for record_index in record_indexes.into_iter().chain(index.find_catalog_end()..) {
            let is_cached = record_index < index.find_catalog_end();
            match self.as_catalog().read_page_unchecked(record_index).await? {
                Some(page) if !page.is_catalog_end() => index.merge_record(record_index, &page),
                _ if is_cached => {}
                _ => break,
            }
        }
        Ok(find_unchanged_pages(&index, cached).is_empty())
    }

    /// Refreshes `record_indexes`, and lists all cached records and the catalog's lost ones.
    pub(super) async fn refresh_and_list(
        &self,
        record_indexes: Vec<u64>,
    ) -> Result<Vec<RecordInfo>, VaultError> {
        let losses = Mutex::new(BTreeMap::new());
        let record_loss = |record_index, error| {
            let loss = match error {
                VaultError::Lost { has_surviving_version: false } => RecordLoss::NoVersion,
                _ => RecordLoss::MayBeOutdated,
            };
            losses.lock().expect("no holder of the lock panics").insert(record_index, loss);
            Ok(())
        };
        let index = self.refresh_surviving_records(record_indexes, record_loss).await?;
        let losses = losses.into_inner().expect("no holder of the lock panics");
        let mut records: BTreeMap<_, _> =
            list_records(&index).into_iter().map(|record| (record.name.clone(), record)).collect();
        let catalog_names = index.list_catalog_names();
        for name in index.list_names() {
            let loss = losses.get(&derive_record_index(&self.seed, &name)).copied();
            if loss == Some(RecordLoss::NoVersion) && !catalog_names.contains(&name) {
                records.remove(&name);
            } else if loss.is_some() {
                records
                    .entry(name.clone())
                    .or_insert_with(|| RecordInfo::without_version(name))
                    .loss = loss;
            }
        }
        Ok(records.into_values().collect())
    }
}

impl Catalog<'_> {
    /// Reads the catalog again if the network may have lost cached entries. A claim after a lost
    /// entry would be invisible to other devices.
    pub(super) async fn verify_cached_catalog(self) -> Result<(), VaultError> {
        self.vault.client.connect().await?;
        self.reload_catalog_after_loss(false).await
    }

    pub(super) async fn reload_catalog_after_loss(
        self,
        is_entry_lost: bool,
    ) -> Result<(), VaultError> {
        let network = self.vault.network();
        let events = NetworkEvents {
            outage_ms: network.directory().iter_outages().last().map(|outage| outage.end_ms),
            data_loss_ms: network.list_data_losses().last().map(|loss| loss.time_ms()),
        };
        let verified: CatalogVerification =
            self.vault.state.load_cache(VERIFICATION_FILE_NAME).unwrap_or_default();
        if events == verified.events && !is_entry_lost && verified.pending_names.is_empty() {
            return Ok(());
        }
        if is_entry_lost
            || events.data_loss_ms != verified.events.data_loss_ms
            || !verified.pending_names.is_empty()
            || self.is_last_entry_lost().await?
        {
            let names = self.vault.state.load_index()?.list_names();
            let add_names = |it: &mut CatalogVerification| it.pending_names.extend(names.clone());
            let names =
                self.vault.state.update_cache(VERIFICATION_FILE_NAME, add_names)?.pending_names;
            self.vault
                .update_index(|index| index.records.retain(|&key, _| key >= NAMED_RECORD_BIT))?;
            match self.list_names_again(&names).await {
                // The cached catalog is complete, so the call can continue. The next one tries again.
                Err(VaultError::Client(crate::ClientError::Token(_))) => return Ok(()),
                result => result?,
            }
        }
        let verification = CatalogVerification { events, pending_names: BTreeSet::new() };
        self.vault
            .state
            .update_cache(VERIFICATION_FILE_NAME, |it| verification.clone_into(it))
            .map(drop)
    }

    pub(super) async fn is_last_entry_lost(self) -> Result<bool, VaultError> {
        let index = self.vault.state.load_index()?;
        let Some((record_index, _)) = index.iter_catalog().last() else { return Ok(false) };
        match self.vault.read_latest_version(&index, record_index).await {
            Err(VaultError::Lost { has_surviving_version }) => Ok(!has_surviving_version),
            Err(VaultError::Rollback) => Ok(true),
            result => result.map(|_| false),
        }
    }

    /// Adds an entry for each of `names` whose entry is lost, so that every device reports the name.
    async fn list_names_again(self, names: &BTreeSet<String>) -> Result<(), VaultError> {
        let index = self.scan_new_entries().await?;
        self.restore_catalog_entries(&index, names - &index.list_catalog_names()).await
    }

    /// Adds an entry for each of `names`, unless a quorum confirms that it is removed.
    pub(super) async fn restore_catalog_entries(
        self,
        index: &Index,
        names: BTreeSet<String>,
    ) -> Result<(), VaultError> {
        let vault = &self.vault.queue_downloads();
        let reads = stream::iter(names).map(|name: String| async move {
            let record_index = derive_record_index(&self.vault.seed, &name);
            let is_removed = match vault.read_latest_version(index, record_index).await {
                Err(error) if error.is_data_loss() || matches!(error, VaultError::Unconfirmed) => {
                    false
                }
                latest => latest?.is_none_or(|(_, record)| record.as_content().is_none()),
            };
            Ok::<_, VaultError>((!is_removed).then(|| CatalogEntry::new(&name, None)))
        });
        let entries: Vec<_> = reads.buffered(MAX_CONCURRENT_READS).try_collect().await?;
        let entries = Vec::from_iter(entries.into_iter().flatten());
        if entries.is_empty() {
            return Ok(());
        }
        self.save_catalog_entries(&entries, &CommitGate::new_open()).await
    }
}

/// Returns the pages whose entries list the content `cached`, or none if its removal has started.
fn find_unchanged_pages(index: &Index, cached: &CachedRecord) -> BTreeSet<u64> {
    let mut record_indexes = BTreeSet::new();
    for (record_index, entry) in
        index.iter_entries().filter(|(_, it)| Some(&*it.name) == cached.get_name())
    {
        match entry.base_version.filter(|&base| base >= cached.version) {
            None => record_indexes.extend([record_index]),
            Some(base) if base.generation() == cached.version.generation() => {
                return BTreeSet::new();
            }
            // The entry of a creation over an absent record says nothing about `cached`.
            Some(_) => {}
        }
    }
    record_indexes
}

impl RecordInfo {
    fn without_version(name: String) -> Self {
        Self {
            name,
            size_bytes: 0,
            is_directory: false,
            is_seen: false,
            version: Version::start_generation(0),
            proof: None,
            has_release: false,
            is_fired: false,
            loss: None,
        }
    }
}
