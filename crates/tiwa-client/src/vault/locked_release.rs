//! Setting, cancelling and extending a locked release.
//!
//! It releases a copy of a record, whose keys derive only from a [`ReleaseCode`]. Devices get a key that
//! can check in until the final deadline. See `journal/locked-releases.md`.

use std::ops::ControlFlow::{Break, Continue};

use super::{
    Content, ProgressCallback, ReleaseCode, ReleaseInfo, ReleasePlan, Vault, VaultError,
    check_in::Pass, index::normalize_name, lock_list::LockEntry, release_plan::MAX_INTERVAL_MS,
    retry::retry_on_conflict, root::Root,
};
use crate::{CompletedRead, Plaintext, ReadHint, ReadValue, RecordKeys};

/// Exactly what [`Vault::set_locked_release`] will save.
pub struct LockedPlan {
    /// The content, the recipients, the first deadline and the interval.
    pub terms: ReleasePlan,
    /// The Unix time at which it fires whatever the check-ins.
    pub final_deadline_ms: u64,
    /// The owner must have a copy, away from the device, before the release is set.
    pub code: ReleaseCode,
}

impl ReleasePlan {
    /// Draws a release code. It changes nothing.
    pub fn lock(mut self, final_deadline_ms: u64) -> Result<LockedPlan, VaultError> {
        if final_deadline_ms < self.deadline_ms.saturating_sub(self.interval_ms() / 100) {
            return Err(VaultError::FinalDeadlineTooEarly);
        }
        if final_deadline_ms > self.deadline_ms.saturating_add(MAX_INTERVAL_MS) {
            return Err(VaultError::DeadlineTooFar);
        }
        // Only its random extension can be beyond the final deadline.
        self.deadline_ms = self.deadline_ms.min(final_deadline_ms);
        Ok(LockedPlan { terms: self, final_deadline_ms, code: ReleaseCode::generate() })
    }
}

impl Vault {
    /// Releases a copy of the planned version. The record itself stays editable, and any ordinary
    /// release of it stays set. The copy takes storage tokens like a new record.
    ///
    /// After a retryable error the release may be set, and only the code cancels it.
    pub async fn set_locked_release(
        &self,
        LockedPlan { terms, final_deadline_ms, code }: &LockedPlan,
        on_progress: ProgressCallback<'_>,
    ) -> Result<(), VaultError> {
        let (keys, chunk_seed) = (self.derive_lock_keys(code), code.derive_chunk_seed());
        let name = terms.record.name.clone();
        let original = Content::new(terms.plaintext.clone(), None)?;
        let content = self.copy_content(&original, &chunk_seed, on_progress).await?;
        let draft =
            self.draft_release(&keys, terms.note(), terms.deadline_ms, terms.interval_ms())?;
        let mut entry =
            LockEntry::new(name.clone(), (code, &keys), &draft.policy, *final_deadline_ms);
        // The entry comes first, or an interruption could leave a release that no device postpones.
        let preparation = async {
            self.check_deadline(&keys, terms.deadline_ms).await?;
            self.add_lock_entry(&entry).await?;
            self.check_deadline(&keys, terms.deadline_ms).await
        };
        if let Err(error) = preparation.await {
            self.remove_lock_entry(keys.record_id()).await;
            let _ = self.delete_copy(&content, &chunk_seed, on_progress).await;
            return Err(error);
        }
        self.save_version(&keys, Some((Plaintext { name, content }, Some(draft))), None).await?;
        entry.is_saved = true;
        // The next check-in repeats this.
        let _ = self.add_lock_entry(&entry).await;
        Ok(())
    }

    /// Cancels the locked release of `name` and deletes its copy. Any owner's vault can do so. Repeating
    /// it completes an interrupted cancellation, and then returns false.
    pub async fn cancel_locked_release(
        &self,
        name: &str,
        code: &ReleaseCode,
        on_progress: ProgressCallback<'_>,
    ) -> Result<bool, VaultError> {
        let keys = &self.derive_lock_keys(code);
        let is_listed = self.load_cached_locks().contains_key(&keys.record_id());
        let had_release = retry_on_conflict(None, |_| async move {
            let read = self.read_locked_record(name, keys).await?;
            let mut base_version = read.version;
            let deletion = async {
                match read.value {
                    // The chunks can go only once nothing releases them, and the root lists them.
                    ReadValue::Found(copy) if Root::from_content(&copy.content)?.is_some() => {
                        let content = copy.content.clone();
                        let saved =
                            self.save_version(keys, Some((copy, None)), base_version).await?;
                        base_version = Some(saved.version());
                        self.delete_copy(&content, &code.derive_chunk_seed(), on_progress).await?;
                    }
                    // If it is listed, an interrupted write could still surface.
                    _ if base_version.is_none() && !is_listed => {
                        return Err(VaultError::UnknownReleaseCode);
                    }
                    _ => {}
                }
                self.save_version(keys, None, base_version).await
            };
            match deletion.await {
                Err(error) if error.is_conflict() => Ok(Continue(error.get_conflicting_version())),
                result => result.map(|_| Break(read.release.is_some())),
            }
        })
        .await?;
        self.remove_lock_entry(keys.record_id()).await;
        Ok(had_release)
    }

    /// Moves the final deadline of the locked release of `name` to the later `final_deadline_ms`, and
    /// checks in. This vault's devices can then postpone it until that time, even if another owner set it.
    pub async fn extend_locked_release(
        &self,
        name: &str,
        code: &ReleaseCode,
        final_deadline_ms: u64,
    ) -> Result<ReleaseInfo, VaultError> {
        let keys = self.derive_lock_keys(code);
        let read = self.read_locked_record(name, &keys).await?;
        let policy = read.release.ok_or(VaultError::UnknownReleaseCode)?.policy;
        let status = self.query_status_by_keys(&keys).await?;
        let listed = self.read_release_index().await?.index.locks.remove(&keys.record_id());
        let min_deadline_ms = (policy.compute_deadline_ms(status.check_in_ms).max(status.time_ms))
            .max(listed.map_or(0, |entry| entry.compute_final_deadline_ms()));
        if final_deadline_ms < min_deadline_ms {
            return Err(VaultError::FinalDeadlineTooEarly);
        }
        if final_deadline_ms > status.time_ms + MAX_INTERVAL_MS {
            return Err(VaultError::DeadlineTooFar);
        }
        let mut entry =
            LockEntry::new(normalize_name(name)?, (code, &keys), &policy, final_deadline_ms);
        entry.is_saved = true;
        // The deadline may be near, so the check-in does not wait for the release index.
        let pass = Pass::for_single_check_in();
        let (visit, result) = tokio::join!(
            self.visit_lock(&pass, entry.clone(), Default::default()),
            self.add_lock_entry(&entry)
        );
        result?;
        let mut release =
            self.report_locks(vec![visit]).0.pop().ok_or(VaultError::UnknownReleaseCode)?;
        release.state = Ok(release.state?);
        Ok(release)
    }

    /// Whether `name` has a locked release that is not known to have fired. If the release index is
    /// unreadable, only those count that this device knows.
    pub async fn has_locked_release(&self, name: &str) -> Result<bool, VaultError> {
        let name = normalize_name(name)?;
        if let Ok(stored) = self.read_release_index().await {
            self.cache_lock_entries(stored.index.locks.values())?;
        }
        Ok(self.list_cached_lock_deadlines().iter().any(|due| due.name == name))
    }

    fn derive_lock_keys(&self, code: &ReleaseCode) -> RecordKeys {
        code.derive_keys(&self.network().directory().network_id())
    }

    /// Fails if the release has fired, or is that of another name.
    async fn read_locked_record(
        &self,
        name: &str,
        keys: &RecordKeys,
    ) -> Result<CompletedRead, VaultError> {
        let result = self.client.read(keys, ReadHint::None).await;
        let read = self.collect_faults(result, |read| &read.faults)?;
        match &read.value {
            ReadValue::Found(copy) if copy.name != normalize_name(name)? => {
                Err(VaultError::ReleaseCodeOfOtherName)
            }
            _ if read.release.as_ref().is_some_and(|it| it.is_fired) => Err(VaultError::Fired),
            _ => Ok(read),
        }
    }
}
