//! Conditional writes of a named record, which never discard content that the owner has not seen.
//!
//! The first attempt of a small write stages it over the cached version, beside the record's read. Its
//! commit waits for that read, so consent, firings and losses are still judged on the true state. If
//! the cache is outdated, members answer with a conflict and stage nothing.

use std::{
    collections::BTreeSet,
    future::ready,
    ops::ControlFlow::{self, Break, Continue},
    sync::OnceLock,
    time::Duration,
};

use futures_util::FutureExt;
use tiwa_crypto::{hash::Digest, keys::RecordId};
use tokio::time::timeout;

use super::{
    Hazard, PutMode, Vault, VaultError, check_name,
    chunk_ledger::{ChunkLedger, LatestVersion},
    commit_gate::CommitGate,
    creation::MAX_OVERLAPPED_BYTES,
    index::{
        CachedRecord, ContentSummary, Index, Intent, derive_record_index, hash_content,
        normalize_name,
    },
    ledger_file::LedgerFile,
    outage::is_transient,
    pack_reader::PackRetries,
    retry::retry_on_conflict,
    root::Root,
    upload_base::PrefetchedRoot,
};
use crate::{
    ClientError, OperationError, Plaintext, ReleaseDraft, TokenError, Version,
    client::WriteOptions, stopwatch::Stopwatch,
};

/// The removal of a record with a release waits for its manifest, and for the write of its catalog
/// entry, each for 1% of the time until its deadline, within these limits.
const MIN_CANCELLATION_DELAY: Duration = Duration::from_secs(3);
const MAX_CANCELLATION_DELAY: Duration = Duration::from_secs(60);
/// After a longer upload, the record is read again before its root is written.
const MAX_BASE_AGE: Duration = Duration::from_secs(10);

/// The root of an upload whose chunks are saved.
pub struct NewRoot {
    pub root: Root,
    /// All of its chunks, reused ones included.
    pub chunk_ids: BTreeSet<RecordId>,
    /// The digest of the content whose changes it has merged, and which it may therefore replace.
    pub merged_digest: Option<Digest>,
    /// False if it has changes that this device has not downloaded.
    pub is_seen: bool,
}

/// The next version of a named record.
#[derive(Clone, Copy)]
pub enum Change<'a> {
    Inline(&'a [u8]),
    Chunked(&'a NewRoot),
    /// With a version, it deletes only that one, even if this device has not read it.
    Deletion(Option<Version>),
}

/// The arguments of one call that changes a named record.
#[derive(Clone, Copy)]
pub struct NamedWrite<'a> {
    pub name: &'a str,
    pub change: Change<'a>,
    pub mode: PutMode,
    pub intent: Intent,
}

/// The state that a write replaces.
pub struct WriteBase {
    /// Has the record's version, if there is one.
    pub index: Index,
    pub is_confirmed: bool,
    /// The time since the record was read. `None` if `index` is only the device's cache.
    pub age: Option<Stopwatch>,
}

/// What the next attempt of a write knows.
#[derive(Default)]
struct Retry {
    /// Replaces the attempt's read.
    base: Option<WriteBase>,
    /// The version with which an earlier attempt conflicted.
    conflicting_version: Option<Version>,
}

impl WriteBase {
    /// Lets a write replace the record's content if that has `digest`.
    pub fn accept_content(&mut self, record_index: u64, digest: Digest) {
        let record = self.index.records.get_mut(&record_index);
        let record = record.filter(|it| it.as_content().is_some_and(|it| it.digest == digest));
        record.into_iter().for_each(CachedRecord::mark_seen);
    }
}

/// What is known of new content before it is uploaded.
#[derive(Clone, Copy)]
pub struct ContentKind {
    pub is_empty: bool,
    pub is_directory: bool,
}

impl<'a> Change<'a> {
    pub fn to_kind(self) -> Option<ContentKind> {
        let (is_empty, is_directory) = match self {
            Self::Inline(content) => (content.is_empty(), false),
            Self::Chunked(NewRoot { root, .. }) => {
                (root.get_size_bytes() == 0, root.is_directory())
            }
            Self::Deletion(_) => return None,
        };
        Some(ContentKind { is_empty, is_directory })
    }

    pub fn to_intent(self, record_index: u64) -> Intent {
        let content_digest = match self {
            Self::Inline(content) => Some(hash_content(content)),
            Self::Chunked(root) => Some(root.root.get_digest()),
            Self::Deletion(_) => None,
        };
        Intent { record_index, content_digest }
    }

    fn as_root(self) -> Option<&'a NewRoot> {
        let Self::Chunked(root) = self else { return None };
        Some(root)
    }
}

/// Saves, renames and removes a vault's named records.
#[derive(Clone, Copy)]
pub struct RecordWriter<'a> {
    pub vault: &'a Vault,
}

impl Vault {
    /// Deletes the content of `name`, provided that this device has read or written it, and then
    /// erases the name from the catalog. It also discards an interrupted upload of `name`.
    pub async fn remove(&self, name: &str) -> Result<(), VaultError> {
        self.as_writer().remove_version(name, None).await
    }
}

impl<'a> RecordWriter<'a> {
    /// Like [`Vault::remove`]. See [`Change::Deletion`].
    pub(super) async fn remove_version(
        self,
        name: &str,
        version: Option<Version>,
    ) -> Result<(), VaultError> {
        let name = normalize_name(name)?;
        let record_index = derive_record_index(&self.vault.seed, &name);
        if !self.vault.state.load_ledger(record_index)?.chunks.is_empty() {
            // The intent permits the deletion of a name that has no content yet.
            let intent = Change::Deletion(version).to_intent(record_index);
            self.vault.update_index(|index| index.add_intent(intent))?;
        }
        let mut ledger_file = None;
        let result = self
            .apply_change(
                &name,
                Change::Deletion(version),
                PutMode::Overwrite,
                None,
                &mut ledger_file,
            )
            .await;
        match (result, ledger_file) {
            // Only a record that has no version needs a token, so the upload has saved no root.
            // One without receipts can still surface, so the chunks only lose their keys.
            (
                Err(error @ VaultError::Client(ClientError::Token(TokenError::Exhausted(_)))),
                Some(mut file),
            ) => {
                file.ledger = ChunkLedger::default();
                file.store_ledger()?;
                // That root also relies on the entry. The intent remains, and permits a repeat.
                if self.vault.state.load_index()?.has_entry(&name) {
                    return Err(VaultError::NameNotErased(Box::new(error)));
                }
            }
            (result, ledger_file) => {
                let deletion = result?;
                drop(ledger_file);
                self.vault.remove_seen_terms(record_index);
                self.vault.state.store_nodes(record_index, Vec::new());
                let result =
                    Box::pin(self.vault.as_catalog().erase_catalog_entries(&name, &deletion)).await;
                result.map_err(|error| VaultError::NameNotErased(Box::new(error)))?;
            }
        }
        // A full disk must not hide the removal, and a remaining intent only permits a retry.
        let _ = self
            .vault
            .state
            .update_index(|index| index.intents.retain(|other| other.record_index != record_index));
        Ok(())
    }

    /// Reads the record, checks that the write is allowed, and writes over exactly that version. It
    /// locks `ledger_file` if chunks are involved and the caller has not. A recent `first_base` replaces
    /// the first read.
    pub(super) async fn apply_change(
        self,
        name: &str,
        change: Change<'_>,
        mode: PutMode,
        first_base: Option<WriteBase>,
        ledger_file: &mut Option<LedgerFile<'a>>,
    ) -> Result<CachedRecord, VaultError> {
        let intent = change.to_intent(derive_record_index(&self.vault.seed, name));
        let (write, index) =
            (NamedWrite { name, change, mode, intent }, &self.vault.state.load_index()?);
        // Remembers an abandoned version, so that the next write does not wait for its commit.
        let record_id = self.vault.derive_keys(intent.record_index).record_id();
        let _activity = self.vault.client.active_records.open_record(record_id);
        let is_recent = |base: &WriteBase| base.age.is_some_and(|age| age.is_within(MAX_BASE_AGE));
        let base = first_base.filter(is_recent).or_else(|| {
            let build_base = || WriteBase { index: index.clone(), is_confirmed: true, age: None };
            self.may_stage_over_cache(write, index).then(build_base)
        });
        let prefetch = self.prefetch_token(name, index);
        let needs_prefetch = base.is_none() && !matches!(change, Change::Deletion(_));
        let state = (ledger_file, Retry { base, conflicting_version: None });
        let attempts = retry_on_conflict(state, |(ledger_file, retry)| async move {
            let base = match retry.base {
                Some(base) => base,
                None => self.read_write_base(name, mode, intent.content_digest.is_some()).await?,
            };
            let attempt = self.attempt_change(write, base, retry.conflicting_version, ledger_file);
            Ok(attempt.await?.map_continue(|retry| (ledger_file, retry)))
        });
        tokio::select! {
            biased;
            never = prefetch, if needs_prefetch => match never {},
            result = Box::pin(attempts) => result,
        }
    }

    /// Whether `write` is small, and needs no consent if `cache` is up to date.
    fn may_stage_over_cache(self, write: NamedWrite<'_>, cache: &Index) -> bool {
        let cached = cache.records.get(&write.intent.record_index);
        let vault = Vault { consent_handler: None, ..self.vault.clone() };
        // A listed name without cached content probably has content.
        let is_predictable = match cached.filter(|record| record.as_content().is_some()) {
            Some(record) => !record.is_fired(),
            None => !cache.has_entry(write.name),
        };
        matches!(write.change, Change::Inline(content) if content.len() <= MAX_OVERLAPPED_BYTES)
            && is_predictable
            && matches!(self.involves_chunks(write.intent.record_index, cached), Ok(false))
            && vault
                .as_writer()
                .authorize_write(cache, write.intent, write.mode, write.change.to_kind(), true)
                .is_ok()
    }

    /// Returns whether `write` may be committed over `base`. It reads the record if `base` is only
    /// cached, and stores that read in `read_base`.
    async fn prepare_commit(
        self,
        NamedWrite { name, change, mode, intent }: NamedWrite<'_>,
        base: &WriteBase,
        read_base: &OnceLock<WriteBase>,
    ) -> Result<bool, VaultError> {
        let latest = base.index.records.get(&intent.record_index);
        let confirm_cache = async {
            if base.age.is_some() {
                return Ok(true);
            }
            let read = self.read_write_base(name, mode, true).await?;
            let WriteBase { index, is_confirmed, .. } = read_base.get_or_init(|| read);
            let version = index.records.get(&intent.record_index).map(|record| record.version);
            if !is_confirmed || version != latest.map(|record| record.version) {
                return Ok(false);
            }
            self.authorize_write(index, intent, mode, change.to_kind(), true).map(|()| true)
        };
        let kept = latest.filter(|_| intent.content_digest.is_some());
        let (is_current, ()) = tokio::try_join!(
            confirm_cache,
            self.vault.as_catalog().restore_missing_entry(kept, &base.index)
        )?;
        // An intent permits an overwrite, which would discard the merged changes.
        if is_current && change.as_root().is_none_or(|root| root.is_seen) {
            self.vault.update_index(|index| index.add_intent(intent))?;
        }
        Ok(is_current)
    }

    /// Writes over `base`, and continues after a conflict.
    async fn attempt_change(
        self,
        write: NamedWrite<'_>,
        mut base: WriteBase,
        conflicting_version: Option<Version>,
        ledger_file: &mut Option<LedgerFile<'a>>,
    ) -> Result<ControlFlow<CachedRecord, Retry>, VaultError> {
        let NamedWrite { name, change, mode, intent } = write;
        let (record_index, is_confirmed) = (intent.record_index, base.is_confirmed);
        let chunk_ids = change.as_root().map(|root| &root.chunk_ids);
        let is_seen = change.as_root().is_none_or(|root| root.is_seen);
        if let Some(digest) = change.as_root().and_then(|root| root.merged_digest) {
            base.accept_content(record_index, digest);
        }
        if let Change::Deletion(Some(version)) = change
            && let Some(record) = base.index.records.get_mut(&record_index)
        {
            if record.version != version && record.as_content().is_some() {
                return Err(VaultError::UnseenVersion);
            }
            record.mark_seen();
        }
        let latest = base.index.records.get(&record_index);
        self.authorize_write(&base.index, intent, mode, change.to_kind(), is_confirmed)?;
        if ledger_file.is_none() && self.involves_chunks(record_index, latest)? {
            *ledger_file = Some(self.vault.state.lock_ledger(record_index)?);
        }
        let mut previous_upload = None;
        if let Some(file) = ledger_file {
            previous_upload = match Box::pin(self.read_replaced_version(write, &base, file)).await {
                Err(VaultError::Contention) => {
                    return Ok(Continue(Retry { base: None, conflicting_version }));
                }
                latest => file.begin_write(&latest?, chunk_ids)?,
            };
        }
        let read_base = OnceLock::new();
        let mut check = Box::pin(self.prepare_commit(write, &base, &read_base)).left_future();
        if base.age.is_some() {
            check = ready(Ok(check.await?)).right_future();
        }
        // An upload over an unconfirmed record has no marker as its base.
        let mut keeps_marker = !is_confirmed && ledger_file.is_some();
        // Without the marker, other devices would take a remaining entry as proof of a rollback.
        if let Some(latest) = latest.filter(|_| matches!(change, Change::Deletion(_))) {
            keeps_marker |=
                !is_confirmed || !self.announce_removal(name, latest, &base.index).await?;
        }
        let base_version = latest.map(|record| record.version);
        // If the record is still unconfirmed after a conflict, that version is unreadable.
        let replaced_version = base_version.max(conflicting_version.filter(|_| !is_confirmed));
        let result = match self.build_content(write, latest.filter(|_| is_confirmed)).await? {
            Some((plaintext, None)) if latest.and_then(CachedRecord::as_content).is_none() => {
                let versions = (base_version, replaced_version);
                Box::pin(self.create_record(plaintext, versions, is_seen, check)).await
            }
            content => {
                let keeps_marker = keeps_marker && content.is_none();
                let options = WriteOptions { keeps_marker, ..WriteOptions::default() };
                let gate = CommitGate::default();
                let staging = self.vault.write_with_barrier(
                    record_index,
                    content,
                    replaced_version,
                    is_seen,
                    options,
                    gate.wait_until_open(),
                );
                gate.run_write(staging, check).await.and_then(Option::transpose)
            }
        };
        let Some(result) = result.transpose() else {
            return Ok(Continue(Retry { base: read_base.into_inner(), conflicting_version }));
        };
        if let (Some(file), Some(_), Err(error)) = (&mut *ledger_file, change.as_root(), &result)
            && error.has_changed_nothing()
        {
            file.revert_write(previous_upload)?;
            // The caller checks the chunks again, since a copy of this device may have deleted them.
            if error.as_operation_error() == Some(&OperationError::Reclaimed) {
                return result.map(Break);
            }
        }
        let record = match result {
            Err(error) if error.is_conflict() => {
                let conflicting_version = error.get_conflicting_version();
                return Ok(Continue(Retry { base: None, conflicting_version }));
            }
            result => result?,
        };
        ledger_file.iter_mut().for_each(|file| file.complete_write(chunk_ids));
        self.complete_change(write, read_base.get().unwrap_or(&base), &record).await;
        Ok(Break(record))
    }

    /// Returns the chunks of `base`, which `write` replaces.
    async fn read_replaced_version(
        self,
        write: NamedWrite<'_>,
        base: &WriteBase,
        file: &LedgerFile<'_>,
    ) -> Result<LatestVersion, VaultError> {
        let record_index = write.intent.record_index;
        let latest = base.index.records.get(&record_index);
        let state = (latest.map(|record| record.version), base.is_confirmed);
        if let Some(known) =
            file.latest.as_ref().filter(|it| (it.version, it.is_confirmed) == state)
        {
            return Ok(known.clone());
        }
        let (prefetched, retries) = (PrefetchedRoot::default(), PackRetries::Never);
        let read = self.vault.as_chunk_store().read_root(
            record_index,
            latest,
            base.is_confirmed,
            prefetched,
            retries,
        );
        if write.change.to_kind().is_some() || latest.and_then(CachedRecord::as_release).is_none() {
            return read.await;
        }
        // An unavailable manifest must not stop the cancellation of a release. Its chunks then stay.
        match timeout(self.compute_cancellation_delay(write.name, &base.index), read).await {
            Ok(result @ (Ok(_) | Err(VaultError::Contention))) => result,
            _ => Ok(LatestVersion::without_chunks(latest, base.is_confirmed)),
        }
    }

    /// Whether a write over `latest` needs the record's ledger.
    fn involves_chunks(
        self,
        record_index: u64,
        latest: Option<&CachedRecord>,
    ) -> Result<bool, VaultError> {
        Ok(latest.is_some_and(CachedRecord::is_chunked)
            || !self.vault.state.load_ledger(record_index)?.chunks.is_empty())
    }

    /// Returns the content of `write` with the release of `confirmed`, or `None` for a deletion.
    async fn build_content(
        self,
        NamedWrite { name, change, intent, .. }: NamedWrite<'_>,
        confirmed: Option<&CachedRecord>,
    ) -> Result<Option<(Plaintext, Option<ReleaseDraft>)>, VaultError> {
        let release = confirmed.and_then(CachedRecord::as_release);
        let content = match change {
            Change::Inline(content) => content.to_vec(),
            Change::Chunked(NewRoot { root, .. }) => {
                let mut root = root.clone();
                if release.is_some() {
                    self.vault.as_chunk_store().seal_root(intent.record_index, &mut root).await?;
                }
                root.to_content(release.is_some())
            }
            Change::Deletion(_) => return Ok(None),
        };
        let draft = release.map(|release| self.vault.redraft_release(intent.record_index, release));
        Ok(Some((Plaintext { name: name.to_owned(), content }, draft.transpose()?)))
    }

    /// Updates the intents and the releases after `record` has replaced `base`. It ignores errors,
    /// which must not hide the saved write.
    async fn complete_change(self, write: NamedWrite<'_>, base: &WriteBase, record: &CachedRecord) {
        let NamedWrite { name, intent, .. } = write;
        let has_content = intent.content_digest.is_some();
        if has_content {
            let _ = self.vault.update_index(|index| index.intents.retain(|other| *other != intent));
        }
        let latest = base.index.records.get(&intent.record_index);
        let release = latest.and_then(CachedRecord::as_release).filter(|_| base.is_confirmed);
        self.vault.store_seen_terms(release.map(|release| (name, release.to_terms())));
        let may_have_had_release =
            latest.map_or(!base.is_confirmed && !has_content, |it| it.as_release().is_some());
        if may_have_had_release && record.as_release().is_none() {
            self.vault.remove_release_entry(name, record).await;
        }
    }

    /// Adds a catalog entry for the deletion of `latest`, the version of `name` in `index`. Returns
    /// whether that is saved, or is not needed.
    async fn announce_removal(
        self,
        name: &str,
        latest: &CachedRecord,
        index: &Index,
    ) -> Result<bool, VaultError> {
        if latest.as_content().is_none() && !index.has_entry(name) {
            return Ok(true);
        }
        let entry_write = Box::pin(self.vault.as_catalog().add_removal_entry(name, latest.version));
        if latest.as_release().is_some() {
            // An unavailable entry must not stop the cancellation of a release.
            let delay = self.compute_cancellation_delay(name, index);
            return Ok(matches!(timeout(delay, entry_write).await, Ok(Ok(()))));
        }
        match entry_write.await {
            // A permanent fault of the catalog must not stop a removal.
            Err(error) if is_transient(&error) && latest.as_content().is_some() => Err(error),
            result => Ok(result.is_ok()),
        }
    }

    /// Returns how long the removal of `name`, which has a release, waits for another record.
    fn compute_cancellation_delay(self, name: &str, index: &Index) -> Duration {
        let deadline =
            self.vault.list_cached_deadlines(index).into_iter().find(|it| it.name == name);
        let delay = Duration::from_millis(deadline.map_or(0, |it| it.remaining_ms) / 100);
        delay.clamp(MIN_CANCELLATION_DELAY, MAX_CANCELLATION_DELAY)
    }

    /// Fails unless `intent` may replace the version in `index`. `kind` is `None` for a deletion.
    pub(super) fn authorize_write(
        self,
        index: &Index,
        intent: Intent,
        mode: PutMode,
        kind: Option<ContentKind>,
        is_confirmed: bool,
    ) -> Result<(), VaultError> {
        let (record_index, mut hazards) = (intent.record_index, Vec::new());
        let latest = index.records.get(&record_index);
        let existing = latest.and_then(CachedRecord::as_content);
        match (check_intent(intent, mode, existing, &index.intents), latest) {
            (Err(VaultError::UnseenVersion), Some(latest))
                if self.vault.is_recovered_content(record_index, latest)? =>
            {
                hazards.extend(kind.map(|_| Hazard::UnreadContent));
            }
            (Err(VaultError::NotFound), _) if !is_confirmed => {}
            (result, _) => result?,
        }
        let Some((latest, info)) = latest.zip(latest.and_then(CachedRecord::to_info)) else {
            return Ok(());
        };
        if let Some(ContentKind { is_empty, is_directory }) = kind {
            hazards.extend((is_empty && info.size_bytes > 0).then_some(Hazard::EmptyReplacement));
            hazards.extend(match (is_directory, info.is_directory) {
                (false, true) => Some(Hazard::FileReplacesDirectory),
                (true, false) => Some(Hazard::DirectoryReplacesFile),
                _ => None,
            });
        }
        hazards.extend(if is_confirmed {
            self.vault.find_unseen_release(record_index, latest)?
        } else {
            latest.as_release().map(|release| Hazard::DroppedRelease(release.to_terms()))
        });
        self.vault.require_consent(record_index, hazards)
    }

    /// Reads the version of `name` that a write replaces. Only an overwrite that `has_content` may
    /// replace one that missing members can still confirm.
    pub(super) async fn read_write_base(
        self,
        name: &str,
        mode: PutMode,
        has_content: bool,
    ) -> Result<WriteBase, VaultError> {
        if mode == PutMode::Overwrite {
            self.vault.check_release_moved(name)?;
        }
        let record_index = derive_record_index(&self.vault.seed, name);
        let (index, is_confirmed) = match self.vault.refresh_records(vec![record_index]).await {
            Err(error)
                if error.is_data_loss()
                    || (matches!(error, VaultError::Unconfirmed)
                        && mode == PutMode::Overwrite
                        && has_content) =>
            {
                let surviving =
                    self.vault.isolate_downloads().read_surviving_version(record_index).await?;
                // Without a version in the network, the write is a creation.
                let update = |index: &mut Index| match &surviving {
                    Some((_, record)) => index.merge_record(record_index, record),
                    None => drop(index.records.remove(&record_index)),
                };
                (self.vault.update_index(update)?, false)
            }
            result => (result?, true),
        };
        let latest = index.records.get(&record_index);
        check_name(latest.and_then(CachedRecord::as_content), name)?;
        if mode == PutMode::Overwrite && latest.is_some_and(CachedRecord::is_fired) {
            if !has_content {
                return Err(VaultError::Fired);
            }
            Box::pin(self.vault.create_successor(name)).await?;
            return Box::pin(self.read_write_base(name, mode, has_content)).await;
        }
        Ok(WriteBase { index, is_confirmed, age: Some(Stopwatch::start()) })
    }
}

/// Decides whether `intent` may replace `existing`, given this device's `unresolved` intents.
fn check_intent(
    intent: Intent,
    mode: PutMode,
    existing: Option<&ContentSummary>,
    unresolved: &[Intent],
) -> Result<(), VaultError> {
    let Some(existing) = existing else {
        let is_allowed = intent.content_digest.is_some() || unresolved.contains(&intent);
        return if is_allowed { Ok(()) } else { Err(VaultError::NotFound) };
    };
    let existing_intent = Intent { content_digest: Some(existing.digest), ..intent };
    let (is_own_write, is_identical) =
        (unresolved.contains(&existing_intent), existing_intent == intent);
    match mode {
        PutMode::Create if is_own_write && is_identical => Ok(()),
        PutMode::Create => Err(VaultError::AlreadyExists),
        PutMode::Overwrite if existing.is_seen || is_own_write || is_identical => Ok(()),
        PutMode::Overwrite => Err(VaultError::UnseenVersion),
    }
}

#[cfg(test)]
mod tests {
    use super::{PutMode::*, VaultError::*, *};

    #[test]
    fn unresolved_intent_permits_only_its_own_retry_or_an_overwrite() {
        let digest = hash_content(b"draft");
        let [draft, other, removal] = [Some(digest), Some(hash_content(b"other")), None]
            .map(|content_digest| Intent { record_index: 1, content_digest });
        let unseen =
            Some(&ContentSummary { name: String::new(), size_bytes: 5, digest, is_seen: false });
        assert!(check_intent(draft, Create, unseen, &[draft]).is_ok());
        assert!(check_intent(other, Overwrite, unseen, &[draft]).is_ok());
        assert!(check_intent(removal, Overwrite, None, &[removal]).is_ok());
        assert!(matches!(check_intent(draft, Create, unseen, &[]), Err(AlreadyExists)));
        assert!(matches!(check_intent(other, Create, unseen, &[draft, other]), Err(AlreadyExists)));
        assert!(matches!(check_intent(other, Overwrite, unseen, &[other]), Err(UnseenVersion)));
        assert!(matches!(check_intent(removal, Overwrite, unseen, &[removal]), Err(UnseenVersion)));
        assert!(matches!(check_intent(removal, Overwrite, None, &[draft]), Err(NotFound)));
    }
}
