//! Moves the releases of an old seed to the new one, and deletes what the old seed has.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering},
};

use futures_util::{StreamExt, stream};

use super::{
    ReleasePlan, Vault, VaultError,
    check_in_key::KeyState,
    index::{CachedRecord, CachedValue, derive_record_index},
    release_index::{ReleaseEntry, ReleaseIndex},
    root::Root,
    seed_change::{
        CHANGE_FILE_NAME, ChangeCallback, SeedChange, SeedChangeProgress, SeedChangeReport,
    },
    seed_copy::{MAX_CONCURRENT_RECORDS, Records},
    state_swap::wipe_subdirectory,
    wipe::erase_file,
};
use crate::{Plaintext, ReadHint, Version, stopwatch::Stopwatch};

impl Vault {
    /// Sets each release of the old seed again, with its recipients, deadline and interval. It then
    /// deletes the old records and their chunks, the list of names and the check-in key, and forgets the
    /// old seed. One record's failure stops no other, and a repeated call continues.
    ///
    /// Recipients see the new fingerprint. This device goes on collecting for the old address.
    pub async fn finish_seed_change(
        &self,
        on_progress: ChangeCallback<'_>,
    ) -> Result<SeedChangeReport, VaultError> {
        let _change_lock = self.lock_seed_change()?;
        let Some(previous) = &self.open_previous_vault() else { return Ok(Default::default()) };
        let mut change: SeedChange = self.state.load_cache(CHANGE_FILE_NAME)?;
        let names = previous.list_names_to_move().await?;
        let records = Box::pin(self.copy_records(previous, &names, &mut change, &|_| {})).await?;
        let cache = self.state.load_releases([])?;
        for name in &change.unmoved_names {
            let new_name = change.copies.get(name).map_or(name, |(_, new_name)| new_name);
            let copy = cache.records.get(&derive_record_index(&self.seed, new_name));
            if records.get(name).into_iter().chain(copy).all(|record| record.as_release().is_none())
            {
                change.cancelled_names.insert(name.clone());
            }
        }
        change.unmoved_names.retain(|name| records.contains_key(name));
        let entry_versions = self.add_moved_entries(&records, &change).await?;

        let (deleted_count, record_count) = (&AtomicUsize::new(0), records.len());
        let moves = records.iter().map(|(name, record)| {
            let (new_name, entry_version) =
                (&change.copies[name].1, entry_versions.get(name).copied());
            Box::pin(async move {
                let result =
                    self.move_record(previous, (name, record), new_name, entry_version).await;
                let count = deleted_count.fetch_add(1, Ordering::Relaxed) + 1;
                on_progress(SeedChangeProgress::Deleted(count, record_count));
                (name, result)
            })
        });
        let moves = stream::iter(Vec::from_iter(moves)).buffer_unordered(MAX_CONCURRENT_RECORDS);
        let (mut report, mut first_error) = (SeedChangeReport::default(), None);
        for (name, result) in moves.collect::<Vec<_>>().await {
            let has_fired =
                previous.count_successors(derive_record_index(&previous.seed, name)) > 0;
            match result {
                Ok(()) if !has_fired => {}
                Ok(()) | Err(VaultError::Fired) => report.fired_names.push(name.clone()),
                Err(error @ VaultError::ConsentRequired(_)) => {
                    first_error = Some(error);
                    continue;
                }
                Err(error) => {
                    first_error.get_or_insert(VaultError::NotMoved(name.clone(), Box::new(error)));
                    continue;
                }
            }
            change.unmoved_names.remove(name);
        }
        self.state.store_cache(CHANGE_FILE_NAME, &change)?;
        first_error.map_or(Ok(()), Err)?;

        let report_transfer = |progress| on_progress(SeedChangeProgress::Transfer(progress));
        previous.delete_unused_chunks(&report_transfer).await?;
        let locks = previous.read_all_locks().await?;
        if !locks.keys().all(|record_id| self.load_cached_locks().contains_key(record_id)) {
            self.add_moved_locks(&locks).await?;
        }
        Box::pin(previous.delete_lists(&names)).await?;
        previous.client.close().await;
        wipe_subdirectory(&previous.state.path)?;
        let path = self.state.path.join(CHANGE_FILE_NAME);
        erase_file(&path).map_err(VaultError::for_path(&path))?;
        let copies = change.copies.iter().filter(|&(name, (_, new_name))| name != new_name);
        report.conflict_names = copies.map(|(_, (_, new_name))| new_name.clone()).collect();
        report.fired_names.sort();
        report.cancelled_names = Vec::from_iter(change.cancelled_names.iter().cloned());
        Ok(SeedChangeReport { record_count: change.copies.len(), ..report })
    }

    /// Fails unless this device has shown the release of `record`, or the owner consents.
    pub(super) fn authorize_move(
        &self,
        name: &str,
        record: &CachedRecord,
    ) -> Result<(), VaultError> {
        let record_index = derive_record_index(&self.seed, name);
        // Only the cached record tells whether this device has saved the version.
        let cached = self.state.load_releases([])?.records.remove(&record_index);
        let record = cached.as_ref().filter(|it| it.version == record.version).unwrap_or(record);
        let hazards = Vec::from_iter(self.find_unseen_release(record_index, record)?);
        if !hazards.is_empty() {
            self.require_consent(record_index, hazards)?;
            self.store_seen_terms(record.as_release().map(|release| (name, release.to_terms())));
        }
        Ok(())
    }

    /// Saves the entries of all releases with one write. Returns their base versions, by old name.
    async fn add_moved_entries(
        &self,
        records: &Records,
        change: &SeedChange,
    ) -> Result<std::collections::BTreeMap<String, Version>, VaultError> {
        let cache = self.state.load_index()?;
        let pending = records.iter().filter(|(_, record)| record.has_pending_release());
        let entries = Vec::from_iter(pending.filter_map(|(name, record)| {
            let new_name = &change.copies[name].1;
            let base_version =
                cache.records.get(&derive_record_index(&self.seed, new_name))?.version;
            let interval_ms = record.as_release()?.policy.interval_ms;
            Some((name, new_name, ReleaseEntry { base_version, interval_ms }))
        }));
        let add_entries = |index: &mut ReleaseIndex| {
            entries.iter().for_each(|&(_, new_name, entry)| index.merge_entry(new_name, entry));
            Ok(true)
        };
        if !entries.is_empty() {
            self.update_release_index(add_entries).await?;
        }
        Ok(entries.iter().map(|&(name, _, entry)| (name.clone(), entry.base_version)).collect())
    }

    /// Sets the release of `record` on `new_name`, and then deletes `record`.
    async fn move_record(
        &self,
        previous: &Self,
        (name, record): (&str, &CachedRecord),
        new_name: &str,
        entry_version: Option<Version>,
    ) -> Result<(), VaultError> {
        let record_index = derive_record_index(&previous.seed, name);
        let result = async {
            if record.is_fired() {
                return Err(VaultError::Fired);
            } else if record.has_pending_release() {
                previous.authorize_move(name, record)?;
                Box::pin(self.copy_pending_release(previous, record, new_name, entry_version))
                    .await?;
            }
            // Only chunks need the catalog entry and the ledger of a removal.
            match record.is_chunked() {
                true => {
                    Box::pin(previous.as_writer().remove_version(name, Some(record.version))).await
                }
                false => {
                    previous.write_record(record_index, None, Some(record.version)).await.map(drop)
                }
            }
        };
        let result = result.await;
        // The recipients must not get it twice.
        if matches!(result, Err(VaultError::Fired)) && self.check_release_moved(name).is_err() {
            self.drop_copied_release(new_name).await?;
        }
        result.map_err(|error| match error {
            VaultError::UnseenVersion => VaultError::Contention,
            error => error,
        })
    }

    async fn copy_pending_release(
        &self,
        previous: &Self,
        source: &CachedRecord,
        new_name: &str,
        entry_version: Option<Version>,
    ) -> Result<(), VaultError> {
        let (Some(name), Some(release)) = (source.get_name(), source.as_release()) else {
            return Ok(());
        };
        let record_index = derive_record_index(&self.seed, new_name);
        let (status, copy) = tokio::try_join!(
            previous.query_status(derive_record_index(&previous.seed, name)),
            self.read_copy(new_name)
        )?;
        let (record, plaintext) = copy.ok_or(VaultError::NotFound)?;
        let deadline_ms = release.policy.compute_deadline_ms(status.check_in_ms);
        if deadline_ms <= status.time_ms {
            return Err(VaultError::DeadlinePassed);
        }
        let keys = self.derive_keys(record_index);
        let plan = ReleasePlan {
            draft: self.draft_release(
                &keys,
                &release.note,
                deadline_ms,
                release.policy.interval_ms,
            )?,
            needs_index_entry: entry_version != Some(record.version),
            record: record.to_info().ok_or(VaultError::NotFound)?,
            deadline_ms,
            replaced_recipients: Vec::new(),
            is_content_seen: true,
            root: Root::from_content(&plaintext.content)?,
            plaintext,
            age: Stopwatch::start(),
        };
        self.set_release(plan).await.map(drop)
    }

    async fn drop_copied_release(&self, name: &str) -> Result<(), VaultError> {
        let Some((record, plaintext)) = self.read_copy(name).await? else { return Ok(()) };
        if record.has_pending_release() {
            let (record_index, content) =
                (derive_record_index(&self.seed, name), Some((plaintext, None)));
            let saved =
                self.write_version(record_index, content, Some(record.version), true).await?;
            self.remove_seen_terms(record_index);
            self.remove_release_entry(name, &saved).await;
        }
        Ok(())
    }

    async fn read_copy(&self, name: &str) -> Result<Option<(CachedRecord, Plaintext)>, VaultError> {
        let record_index = derive_record_index(&self.seed, name);
        let latest = self.queue_downloads().read_record(record_index, None, ReadHint::None).await?;
        Ok(latest.map(|(record, content)| (record, Plaintext { name: name.to_owned(), content })))
    }

    /// Empties the catalog and both release indexes, unless one has a name beyond `names`.
    async fn delete_lists(&self, names: &BTreeSet<String>) -> Result<(), VaultError> {
        let index = self.as_catalog().refresh_catalog().await?;
        if !index.list_catalog_names().is_subset(names) {
            return Err(VaultError::Contention);
        }
        let pages = index.iter_catalog().filter(|(_, page)| page.value != CachedValue::Deleted);
        for (record_index, version) in Vec::from_iter(pages.map(|(key, page)| (key, page.version)))
        {
            self.write_record(record_index, None, Some(version)).await?;
        }
        let key_state = self.read_release_index().await?.index.key_state;
        let clear_index = |index: &mut ReleaseIndex| {
            if !index.entries.keys().all(|name| names.contains(name)) {
                return Err(VaultError::Contention);
            }
            let is_empty = index.entries.is_empty()
                && index.locks.is_empty()
                && index.key_state == KeyState::default();
            let revoked_key = index.key_state.key.take().or(index.key_state.revoked_key.take());
            index.key_state.revoked_key = revoked_key;
            (index.entries, index.locks, index.successors) = Default::default();
            Ok(!is_empty)
        };
        self.update_both_indexes(clear_index).await?;
        match key_state.key.or(key_state.revoked_key) {
            Some(key) => self.end_key_list(&key).await,
            None => Ok(()),
        }
    }
}
