//! Gives a record another name, with the same chunks and the same release.
//!
//! A name determines its record's keys, so this creates the new record and then removes the old one.
//! Until the end, neither name can delete a chunk that both hold.

use std::{collections::BTreeSet, future::ready};

use tiwa_crypto::{hash::hash_value, keys::RecordId};

use super::{
    PutMode, RecordInfo, ReleasePlan, Vault, VaultError,
    index::{CachedRecord, CachedRelease, Intent, derive_record_index, normalize_name},
    pack_reader::PackRetries,
    release::UnfiredContent,
    root::Root,
    tree::node::TreeRoot,
    write::RecordWriter,
    write::WriteBase,
};
use crate::{Plaintext, ReadHint, Version, stopwatch::Stopwatch};

impl Vault {
    /// Renames the record `name` to `new_name`, which must not exist. It uploads no chunk, and a pending
    /// release keeps its recipients and its deadline. It fails if `name` has a locked release.
    ///
    /// After an interruption both names may exist, each with the release. The same call then completes it.
    pub async fn rename(&self, name: &str, new_name: &str) -> Result<RecordInfo, VaultError> {
        let (name, new_name) = (&normalize_name(name)?, &normalize_name(new_name)?);
        let intent = self.as_writer().build_rename_intent(name, new_name);
        let target_index = intent.record_index;
        let is_repeat = self.state.load_index()?.intents.contains(&intent);
        let (source, is_locked) = tokio::join!(
            Box::pin(self.read_unfired_content(name)),
            Box::pin(self.has_locked_release(name))
        );
        // Its copy keeps the old name, so the new one would seem to have no release.
        if !is_repeat && is_locked? {
            return Err(VaultError::LockedName);
        }
        let source = match source {
            Err(VaultError::NotFound) if is_repeat => None,
            source => Some(source?),
        };
        let base =
            Box::pin(self.as_writer().read_write_base(new_name, PutMode::Create, true)).await?;
        let existing = base.index.records.get(&target_index).filter(|it| it.as_content().is_some());
        let get_digest = |record: &CachedRecord| record.as_content().map(|summary| summary.digest);
        let info = match (source, existing) {
            (Some(source), Some(existing))
                if !is_repeat || get_digest(&source.record) != get_digest(existing) =>
            {
                return Err(VaultError::AlreadyExists);
            }
            (Some(source), _) => {
                Box::pin(self.as_writer().move_content(source, new_name, base, intent)).await?
            }
            (None, existing) => {
                let info = existing.and_then(CachedRecord::to_info).ok_or(VaultError::NotFound)?;
                // No content has this version, so the call only erases the old name.
                match Box::pin(
                    self.as_writer().remove_version(name, Some(Version::start_generation(0))),
                )
                .await
                {
                    Ok(()) | Err(VaultError::NotFound) => info,
                    Err(error) => return Err(error),
                }
            }
        };
        let _ = self.update_index(|index| index.intents.retain(|other| *other != intent));
        Ok(info)
    }

    /// Whether a call of [`Self::rename`] with these names may have created `new_name`, and has not ended.
    pub fn has_unfinished_rename(&self, name: &str, new_name: &str) -> bool {
        let (Ok(name), Ok(new_name)) = (normalize_name(name), normalize_name(new_name)) else {
            return false;
        };
        let intent = self.as_writer().build_rename_intent(&name, &new_name);
        self.state.load_index().is_ok_and(|index| index.intents.contains(&intent))
    }
}

impl RecordWriter<'_> {
    fn build_rename_intent(self, name: &str, new_name: &str) -> Intent {
        let content_digest = Some(hash_value("tiwa/2/rename", name));
        Intent { record_index: derive_record_index(&self.vault.seed, new_name), content_digest }
    }

    /// `base` has no content, or that of `source` from an earlier call with `intent`.
    async fn move_content(
        self,
        UnfiredContent { record_index, record, plaintext, hazard }: UnfiredContent,
        new_name: &str,
        base: WriteBase,
        intent: Intent,
    ) -> Result<RecordInfo, VaultError> {
        // A loss of data must not become invisible under a new name.
        if hazard.is_some() {
            return Err(VaultError::Lost { has_surviving_version: true });
        }
        let (target_index, summary) =
            (intent.record_index, record.as_content().ok_or(VaultError::NotFound)?);
        self.vault.require_consent(
            record_index,
            Vec::from_iter(self.vault.find_unseen_release(record_index, &record)?),
        )?;
        let content = Some(plaintext.content.clone()).into();
        let latest = self
            .vault
            .as_chunk_store()
            .read_root(record_index, Some(&record), true, content, PackRetries::UntilTimeout)
            .await?;
        let root = match &latest.tree {
            Some(tree) => Some(Root::Tree(TreeRoot { sealed_secret: None, ..tree.root.clone() })),
            None => Root::from_content(&plaintext.content)?,
        };
        let shared_root = root.as_ref().map(Root::to_read_only);
        let chunk_ids: BTreeSet<RecordId> = latest.chunks.keys().copied().collect();
        if !chunk_ids.is_empty() {
            self.vault
                .as_chunk_store()
                .add_moved_chunks(record_index, target_index, &chunk_ids)
                .await?;
            let read = self.vault.read_checked(record_index, None, ReadHint::HeaderOnly).await?;
            if read.version != Some(record.version) {
                return Err(VaultError::Contention);
            }
        }
        self.vault.update_index(|index| index.add_intent(intent))?;
        let build_plaintext = |content| Plaintext { name: new_name.to_owned(), content };
        let shared = build_plaintext(
            shared_root.as_ref().map_or(plaintext.content.clone(), |it| it.to_content(true)),
        );
        let existing = base.index.records.get(&target_index);
        let base_version = existing.map(|existing| existing.version);
        // A repeat writes again, because a version that was only read can still be replaced.
        let write = match existing.and_then(CachedRecord::as_content) {
            Some(_) => {
                self.vault.as_catalog().restore_missing_entry(existing, &base.index).await?;
                self.vault
                    .write_version(
                        target_index,
                        Some((shared.clone(), None)),
                        base_version,
                        summary.is_seen,
                    )
                    .await
            }
            None => {
                let (versions, check) = ((base_version, base_version), ready(Ok(true)));
                let creation = self.create_record(shared.clone(), versions, summary.is_seen, check);
                creation.await.and_then(|created| created.ok_or(VaultError::Contention))
            }
        };
        let created = write
            .map_err(|error| if error.is_conflict() { VaultError::Contention } else { error })?;
        let mut info = created.to_info().expect("the saved version has content");
        let replacement = async {
            if let Some(release) = record.as_release() {
                info = Box::pin(self.copy_release(
                    record_index,
                    release,
                    info.clone(),
                    shared,
                    shared_root,
                ))
                .await?;
            }
            Box::pin(self.remove_version(&plaintext.name, Some(record.version))).await
        };
        if let Err(error) = replacement.await {
            // The old name stays as it is now, so a second release of the earlier content must not fire.
            if matches!(
                error,
                VaultError::Fired | VaultError::DeadlinePassed | VaultError::UnseenVersion
            ) {
                Box::pin(self.remove_version(new_name, Some(info.version))).await?;
            }
            return Err(error);
        }
        if let Some(root) = root.filter(|root| root.has_write_access() && !chunk_ids.is_empty()) {
            let restoration = async {
                // It must not give the chunks' secret after the new name's release has fired.
                self.vault
                    .as_chunk_store()
                    .delete_companion(record_index, &latest.companion.unwrap_or_default())
                    .await?;
                self.restore_write_access(record_index, &chunk_ids, &info, root).await
            };
            // After a failure, the new name only cannot delete these chunks.
            info = Box::pin(restoration).await.ok().flatten().unwrap_or(info);
        }
        Ok(info)
    }

    /// Sets `release` of the record `source_index` on `record`, with the deadline that it has now.
    async fn copy_release(
        self,
        source_index: u64,
        CachedRelease { policy, note, .. }: &CachedRelease,
        mut record: RecordInfo,
        plaintext: Plaintext,
        root: Option<Root>,
    ) -> Result<RecordInfo, VaultError> {
        let target_index = derive_record_index(&self.vault.seed, &record.name);
        let (keys, mut copied_deadline_ms) = (self.vault.derive_keys(target_index), None);
        // Another device's check-in can miss the new name until its release is set.
        loop {
            let (source, target) = tokio::try_join!(
                self.vault.query_status(source_index),
                self.vault.query_status(target_index)
            )?;
            let deadline_ms = policy.compute_deadline_ms(source.check_in_ms);
            if copied_deadline_ms == Some(deadline_ms) {
                return Ok(record);
            } else if deadline_ms <= source.time_ms {
                return Err(VaultError::DeadlinePassed);
            }
            let mut draft =
                self.vault.draft_release(&keys, note, deadline_ms, policy.interval_ms)?;
            // A second pass adds no index entry, and so would not learn of revoked check-in keys.
            draft.policy.apply_revocations(policy.count_revocations());
            draft.policy.supersede_check_in(target.check_in_ms, deadline_ms);
            let plan = ReleasePlan {
                is_content_seen: record.is_seen,
                record,
                deadline_ms,
                replaced_recipients: Vec::new(),
                needs_index_entry: copied_deadline_ms.is_none(),
                plaintext: plaintext.clone(),
                root: root.clone(),
                draft,
                age: Stopwatch::start(),
            };
            (record, copied_deadline_ms) = (self.vault.set_release(plan).await?, Some(deadline_ms));
        }
    }

    /// Saves `root`, which can delete `chunk_ids`, over `record`, unless another rename of the
    /// removed record `source_index` may have taken one of them too.
    async fn restore_write_access(
        self,
        source_index: u64,
        chunk_ids: &BTreeSet<RecordId>,
        record: &RecordInfo,
        mut root: Root,
    ) -> Result<Option<RecordInfo>, VaultError> {
        let target_index = derive_record_index(&self.vault.seed, &record.name);
        let (mut moved, _) = self.vault.as_chunk_store().read_moved_chunks(source_index).await?;
        moved.remove_target(target_index);
        if chunk_ids.iter().any(|record_id| moved.has_chunk(record_id)) {
            return Ok(None);
        }
        let cached = self.vault.state.load_index()?.records.remove(&target_index);
        let cached =
            cached.filter(|it| it.version == record.version).ok_or(VaultError::Contention)?;
        let draft = cached
            .as_release()
            .map(|it| self.vault.redraft_release(target_index, it))
            .transpose()?;
        if draft.is_some() {
            self.vault.as_chunk_store().seal_root(target_index, &mut root).await?;
        }
        let content = root.to_content(draft.is_some());
        let content = Some((Plaintext { name: record.name.clone(), content }, draft));
        Ok(self
            .vault
            .write_version(target_index, content, Some(record.version), record.is_seen)
            .await?
            .to_info())
    }
}
