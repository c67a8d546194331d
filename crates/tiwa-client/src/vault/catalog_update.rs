//! Adds entries to the catalog's last page, and erases them from any page.

use std::{
    collections::BTreeSet,
    fs::{File, TryLockError},
    ops::ControlFlow::{self, Break, Continue},
    time::Duration,
};

use futures_util::future::{OptionFuture, join, try_join_all};
use tokio::time::{sleep, timeout};

use super::{
    VaultError,
    catalog::Catalog,
    catalog::encode_catalog_entry,
    catalog_page::{CatalogEntry, CatalogPage},
    commit_gate::CommitGate,
    index::{CachedRecord, CachedValue, Index},
    retry::retry_on_conflict,
};
use crate::{Version, client::WriteOptions};

/// Stops processes on one device from preempting each other's writes of the last page. Correctness
/// does not depend on it, so a process continues without it after a timeout.
const LOCK_FILE_NAME: &str = "catalog.lock";
const CREATION_LOCK_TIMEOUT: Duration = Duration::from_secs(60);
const REMOVAL_LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A device with fewer tokens risks none to save a round trip.
const MIN_SPARE_TOKENS: usize = 8;

/// A record index and its unreadable version, which the next write of that page must replace.
type LostVersion = Option<(u64, Version)>;
type PageAttempt = Result<ControlFlow<(), LostVersion>, VaultError>;

/// A change of the last page.
#[derive(Clone, Copy)]
struct PageUpdate<'a> {
    edit: &'a (dyn Fn(&mut CatalogPage) + Sync),
    /// Whether a full page gets a successor, which takes a storage token.
    needs_room: bool,
    gate: &'a CommitGate,
}

impl Catalog<'_> {
    /// Saves an entry for the creation of `name` over `base_version`, unless this device has. It
    /// commits nothing until `gate` is open.
    pub(super) async fn add_catalog_entry(
        self,
        name: &str,
        base_version: Option<Version>,
        gate: &CommitGate,
    ) -> Result<(), VaultError> {
        let entries = [CatalogEntry::new(name, base_version)];
        self.update_verified_catalog(|| self.save_catalog_entries(&entries, gate)).await
    }

    /// Like [`Self::add_catalog_entry`], for many names in few writes.
    pub(super) async fn add_catalog_entries(
        self,
        entries: &[CatalogEntry],
    ) -> Result<(), VaultError> {
        let gate = &CommitGate::new_open();
        self.update_verified_catalog(|| self.save_catalog_entries(entries, gate)).await
    }

    /// Saves [`CatalogEntry::has_content`] for those of `names` whose records this device has created.
    /// A full page may otherwise never be written again.
    pub(super) async fn mark_created_entries(
        self,
        names: &BTreeSet<&str>,
    ) -> Result<(), VaultError> {
        let (_lock_file, gate) =
            (self.lock_catalog(REMOVAL_LOCK_TIMEOUT).await, &CommitGate::new_open());
        let index = &self.vault.state.load_index()?;
        let entries = index
            .iter_entries()
            .filter(|(_, it)| !it.has_content && names.contains(it.name.as_str()));
        let mut record_indexes = BTreeSet::from_iter(entries.map(|(record_index, _)| record_index));
        record_indexes.retain(|record_index| record_index + 1 != index.find_catalog_end());
        let writes = record_indexes.into_iter().map(|record_index| {
            let page = CatalogPage { is_sealed: true, ..index.records[&record_index].to_page() };
            self.write_page(index, record_index, page, None, gate)
        });
        try_join_all(writes).await?;
        self.update_last_page(PageUpdate { edit: &|_| {}, needs_room: false, gate }).await
    }

    /// Saves an entry for the deletion of `version`. If the removal is then interrupted, no device
    /// takes the earlier entries of `name` as proof of the content.
    pub(super) async fn add_removal_entry(
        self,
        name: &str,
        version: Version,
    ) -> Result<(), VaultError> {
        let entry = CatalogEntry::new(name, Some(version));
        let (edit, gate) =
            (&|page: &mut CatalogPage| page.add_entry(&entry), &CommitGate::new_open());
        self.update_verified_catalog(|| async {
            let _lock_file = self.lock_catalog(REMOVAL_LOCK_TIMEOUT).await;
            self.update_last_page(PageUpdate { edit, needs_room: false, gate }).await
        })
        .await
    }

    /// Deletes the entries of `name` that the saved `deletion` made obsolete. The entry of a later
    /// creation stays: its `base_version` is at least that version, or starts a later configuration's
    /// generation.
    pub(super) async fn erase_catalog_entries(
        self,
        name: &str,
        deletion: &CachedRecord,
    ) -> Result<(), VaultError> {
        let generation = deletion.proof.as_ref().map(|proof| proof.configuration.id.number);
        // A creation that expects an absent record in such a generation conflicts with `deletion`.
        let is_earlier_absence =
            |base: Version| base.sequence() == 0 && Some(base.generation()) <= generation;
        let is_obsolete = |entry: &CatalogEntry| {
            let base = entry.base_version;
            entry.name == name
                && (base < Some(deletion.version) || base.is_some_and(is_earlier_absence))
        };
        self.refresh_changed_pages().await?;
        self.update_verified_catalog(|| self.erase_selected_entries(&is_obsolete)).await
    }

    /// Runs `update` on a cache that has no page which the network has lost.
    async fn update_verified_catalog<Update>(
        self,
        update: impl Fn() -> Update,
    ) -> Result<(), VaultError>
    where
        Update: Future<Output = Result<(), VaultError>>,
    {
        Box::pin(self.verify_cached_catalog()).await?;
        match Box::pin(update()).await {
            // A rollback can be too short to be an outage.
            Err(error) if error.is_data_loss() => {
                Box::pin(self.reload_catalog_after_loss(true)).await?;
                Box::pin(update()).await
            }
            result => result,
        }
    }

    /// Saves those of `entries` that are in no page which this device has saved.
    pub(super) async fn save_catalog_entries(
        self,
        entries: &[CatalogEntry],
        gate: &CommitGate,
    ) -> Result<(), VaultError> {
        let _lock_file = self.lock_catalog(CREATION_LOCK_TIMEOUT).await?;
        let mut entries = entries.to_vec();
        loop {
            let index = self.vault.state.load_index()?;
            for (_, record) in index.iter_catalog().filter(|(_, record)| record.proof.is_some()) {
                let saved = record.get_entries();
                entries.retain(|entry| !saved.iter().any(|other| other.is_same_write(entry)));
            }
            let Some((first, others)) = entries.split_first() else { return Ok(()) };
            let edit = &|page: &mut CatalogPage| {
                page.add_entry(first);
                for entry in others {
                    if !page.is_full() {
                        page.add_entry(entry);
                    }
                }
            };
            self.update_last_page(PageUpdate { edit, needs_room: true, gate }).await?;
            entries.remove(0);
            if entries.is_empty() {
                return Ok(());
            }
        }
    }

    /// Erases from one page at a time, in ascending order, and announces each before the next. The
    /// entry of the removal therefore stays until no device can keep an earlier one.
    async fn erase_selected_entries(
        self,
        is_selected: &(impl Fn(&CatalogEntry) -> bool + Sync),
    ) -> Result<(), VaultError> {
        let _lock_file = self.lock_catalog(REMOVAL_LOCK_TIMEOUT).await;
        let gate = &CommitGate::new_open();
        let find_earlier_page = |index: &Index| {
            let first = index.iter_entries().find(|(_, entry)| is_selected(entry));
            first
                .map(|(record_index, _)| record_index)
                .filter(|it| it + 1 != index.find_catalog_end())
        };
        retry_on_conflict(None, |lost_version| async move {
            let mut index = self.vault.state.load_index()?;
            if !index.has_matching_entry(is_selected) {
                return Ok(Break(()));
            }
            if let Some(record_index) = find_earlier_page(&index) {
                let mut page =
                    CatalogPage { is_sealed: true, ..index.records[&record_index].to_page() };
                page.entries.retain(|entry| !is_selected(entry));
                let attempt =
                    self.write_page(&index, record_index, page, lost_version, gate).await?;
                if attempt.is_continue() {
                    return Ok(attempt);
                }
                index = self.vault.state.load_index()?;
            }
            let is_last = find_earlier_page(&index).is_none();
            let edit =
                &|page: &mut CatalogPage| page.entries.retain(|it| !(is_last && is_selected(it)));
            self.update_last_page(PageUpdate { edit, needs_room: false, gate }).await?;
            Ok(Continue(None))
        })
        .await
    }

    /// Saves `update` in the last page or in a new one, with the announcements that are due.
    async fn update_last_page(self, update: PageUpdate<'_>) -> Result<(), VaultError> {
        let attempts =
            retry_on_conflict(None, |lost_version| self.attempt_update(update, lost_version));
        // The next creation repeats a seal that fails.
        let seal = OptionFuture::from(
            update.needs_room.then(|| Box::pin(self.seal_earlier_page(update.gate))),
        );
        join(Box::pin(attempts), seal).await.0
    }

    async fn attempt_update(
        self,
        update: PageUpdate<'_>,
        lost_version: LostVersion,
    ) -> PageAttempt {
        let PageUpdate { edit, needs_room, gate } = update;
        let is_writable = |record: &CachedRecord| {
            let page = record.to_page();
            !(page.is_sealed
                || (needs_room && page.is_full())
                || *record == CachedRecord::LOST_ENTRY)
        };
        let build_page = |index: &Index, mut page: CatalogPage| {
            edit(&mut page);
            page.announce_sealed_pages(index);
            page
        };
        let mut index = self.vault.state.load_index()?;
        // Other devices take a single entry for closed unless it is the last record, and the claim of
        // an index that another device has taken wastes a token.
        let needs_scan =
            !(self.is_first_page(&index) && !gate.is_open() && self.has_spare_tokens())
                && index.find_last_page().is_none_or(|(record_index, record)| {
                    record.as_page().is_none()
                        || !is_writable(record)
                        || self.vault.is_in_abandoned_shard(record_index)
                });
        if needs_scan {
            index = Box::pin(self.mark_lost_catalog_end()).await?;
            // The name may turn out to exist, and an abandoned version would delay the next writer.
            gate.wait_until_open().await;
        }
        if let Some((record_index, record)) = index.find_last_page() {
            if is_writable(record) {
                let page = build_page(&index, record.to_page());
                match self.write_page(&index, record_index, page, lost_version, gate).await {
                    // Missing members may hold entries that the cached version lacks.
                    Err(VaultError::UnconfirmedCatalog) => {
                        index = Box::pin(self.mark_lost_catalog_end()).await?;
                        if index.find_catalog_end() != record_index + 1 {
                            return Ok(Continue(None));
                        }
                    }
                    result => return result,
                }
            } else if self.needs_page_read(record_index, record)
                && self.is_last_entry_lost().await.unwrap_or(false)
            {
                // No scan would reach a page after a lost one. An unavailable page blocks no name.
                return Err(VaultError::Rollback);
            }
        }
        if index.find_catalog_end() > 0 {
            gate.wait_until_open().await;
        }
        let (record_index, page) =
            (index.find_catalog_end(), build_page(&index, CatalogPage::default()));
        let attempt = self.write_page(&index, record_index, page, lost_version, gate).await?;
        if let Some(end_marker) = index.records.get(&record_index).filter(|_| attempt.is_break()) {
            // If this fails and the next index is unconfirmed, the next listing says so.
            let marker = encode_catalog_entry(&end_marker.value);
            let _ = self.vault.write_record(record_index + 1, marker, None).await;
        }
        Ok(attempt)
    }

    /// Whether the next page is the first, which a read beside its write can confirm instead of a scan.
    fn is_first_page(self, index: &Index) -> bool {
        index.iter_catalog().next().is_none() && self.vault.network().list_data_losses().is_empty()
    }

    /// Whether a claim may risk a token to save a round trip.
    fn has_spare_tokens(self) -> bool {
        let balance = self.vault.client.get_token_balance();
        balance.is_ok_and(|it| !it.is_required || it.available_count > MIN_SPARE_TOKENS)
    }

    /// Seals the latest open page before the last one, so that the next update can close it.
    async fn seal_earlier_page(self, gate: &CommitGate) -> Result<(), VaultError> {
        let index = self.vault.state.load_index()?;
        let (announced, end) = (index.list_announced_versions(), index.find_catalog_end());
        let needs_seal = |&(record_index, record): &(u64, &CachedRecord)| {
            record_index + 1 < end
                && !announced.contains_key(&record_index)
                && record.as_page().is_some_and(|page| !page.is_sealed || record.proof.is_none())
        };
        let Some((record_index, record)) = index.iter_catalog().filter(needs_seal).last() else {
            return Ok(());
        };
        let page = CatalogPage { is_sealed: true, ..record.to_page() };
        self.write_page(&index, record_index, page, None, gate).await.map(drop)
    }

    /// Writes `page` over the version in `index`. If that is outdated, it caches the latest one.
    async fn write_page(
        self,
        index: &Index,
        record_index: u64,
        mut page: CatalogPage,
        lost_version: LostVersion,
        outer_gate: &CommitGate,
    ) -> PageAttempt {
        page.mark_cached_content(index, &self.vault.seed);
        let (cached, gate) = (index.records.get(&record_index), CommitGate::default());
        let (cached_version, is_last) = (cached.map(|record| record.version), !page.is_sealed);
        let needs_read = match cached {
            Some(cached) => self.needs_page_read(record_index, cached),
            None => self.is_first_page(index),
        };
        let commit_barrier = async {
            gate.wait_until_open().await;
            if is_last {
                outer_gate.announce_commit();
            }
        };
        let confirm_cache = async {
            let mut newer = None;
            if needs_read {
                let latest = self.read_catalog_entry(index, record_index).await?;
                newer = latest.filter(|(_, record)| Some(record.version) > cached_version);
                self.vault.cache_records(newer.as_slice())?;
            }
            outer_gate.wait_until_open().await;
            Ok(newer.is_none())
        };
        let lost_version = lost_version.filter(|&(lost_index, _)| lost_index == record_index);
        let write = self.vault.write_with_barrier(
            record_index,
            encode_catalog_entry(&CachedValue::CatalogPage(page))
                .map(|plaintext| (plaintext, None)),
            cached_version.max(lost_version.map(|(_, version)| version)),
            true,
            WriteOptions { defers_token: true, ..WriteOptions::default() },
            commit_barrier,
        );
        let error = match gate.run_write(write, Box::pin(confirm_cache)).await? {
            None => return Ok(Continue(lost_version)),
            Some(Ok(_)) => return Ok(Break(())),
            Some(Err(error)) if error.may_be_contention() => error,
            Some(Err(error)) => return Err(error),
        };
        match self.vault.read_latest_version(index, record_index).await {
            Err(VaultError::Lost { has_surviving_version }) => {
                if has_surviving_version {
                    self.vault.cache_records(
                        self.vault.read_surviving_version(record_index).await?.as_slice(),
                    )?;
                }
                Ok(Continue(Some(record_index).zip(error.get_conflicting_version())))
            }
            latest => self.vault.cache_records(latest?.as_slice()).map(|_| Continue(None)),
        }
    }

    /// Whether the network may have lost the cached `record`, or no longer confirm it. Only a handoff
    /// seats restored members or leaves a record unconfirmed.
    fn needs_page_read(self, record_index: u64, record: &CachedRecord) -> bool {
        let current = self
            .vault
            .network()
            .get_configuration(&self.vault.derive_keys(record_index).record_id());
        !record.is_catalog_end()
            && record.proof.as_ref().is_none_or(|proof| proof.configuration != current)
    }

    async fn lock_catalog(self, lock_timeout: Duration) -> Result<File, VaultError> {
        let lock_file = self.vault.state.open_lock_file(LOCK_FILE_NAME)?;
        let wait_for_lock = async {
            while matches!(lock_file.try_lock(), Err(TryLockError::WouldBlock)) {
                sleep(LOCK_POLL_INTERVAL).await;
            }
        };
        let _ = timeout(lock_timeout, wait_for_lock).await;
        Ok(lock_file)
    }
}
