//! Setting and cancelling the release of a named record.

use std::{
    ops::ControlFlow::{Break, Continue},
    time::Duration,
};

use tiwa_crypto::{envelope::MAX_RECIPIENTS, signature::SigningKey};

use super::{
    Hazard, RecordInfo, ReleasePlan, ReleaseTerms, Vault, VaultError, check_name,
    export::format_release_id,
    index::{CachedRecord, CachedRelease, derive_record_index, normalize_name},
    release_index::ReleaseEntry,
    retry::retry_on_conflict,
    root::StructuredContent,
};
use crate::{
    Fingerprint, OperationError, Plaintext, ReadHint, Recipient, RecordKeys, ReleaseDraft,
    ReleaseNote, ReleaseStatus, Secret, stopwatch::Stopwatch,
};

/// The deadline of an older plan is checked again before it is set.
const MAX_PLAN_AGE: Duration = Duration::from_secs(1);
/// So is that of a plan whose entry in the release index took longer to save.
const MAX_ENTRY_DELAY: Duration = Duration::from_secs(20);
/// A rehearsal fires this long after it is requested.
const REHEARSAL_INTERVAL_MS: u64 = 10_000;

/// The version that a change of a release saves again.
pub(super) struct UnfiredContent {
    pub record_index: u64,
    pub record: CachedRecord,
    pub plaintext: Plaintext,
    /// Present if the network may have lost a later version.
    pub hazard: Option<Hazard>,
}

impl Vault {
    /// Returns the fingerprint that recipients see as the sender of this owner's releases.
    pub fn get_fingerprint(&self) -> Fingerprint {
        Fingerprint::from_key(&self.derive_sender_key().verifying_key())
    }

    /// Saves the planned release as a new version, and returns once 7 members have signed receipts.
    /// A new or shortened release is first added to the release index, whose creation takes a storage
    /// token. See also [`Self::build_release_index`].
    ///
    /// Once it has fired, nobody can delete the chunks of the version.
    pub async fn set_release(&self, mut plan: ReleasePlan) -> Result<RecordInfo, VaultError> {
        let record_index = derive_record_index(&self.seed, &plan.plaintext.name);
        let index = self.state.load_index()?;
        self.as_catalog().restore_missing_entry(index.records.get(&record_index), &index).await?;
        if let Some(root) = &mut plan.root {
            self.as_chunk_store().seal_root(record_index, root).await?;
        }
        if !plan.age.is_within(MAX_PLAN_AGE) {
            self.check_deadline(&self.derive_keys(record_index), plan.deadline_ms).await?;
        }
        if plan.needs_index_entry {
            let (base_version, interval_ms) = (plan.record.version, plan.interval_ms());
            let (entry, stopwatch) =
                (ReleaseEntry { base_version, interval_ms }, Stopwatch::start());
            let revocation_count = self.add_release_entry(&plan.record.name, entry).await?;
            if plan.draft.policy.count_revocations() < revocation_count {
                plan.draft.policy.first_deadline_ms = plan.deadline_ms;
                plan.draft.policy.apply_revocations(revocation_count);
            }
            if !stopwatch.is_within(MAX_ENTRY_DELAY) {
                self.check_deadline(&self.derive_keys(record_index), plan.deadline_ms).await?;
            }
        }
        if let Some(root) = &plan.root {
            plan.plaintext.content = root.to_content(true);
            self.as_chunk_store().forget_released_chunks(record_index, root).await?;
        }
        let terms = ReleaseTerms::new(&plan.draft.policy, plan.note());
        let content = Some((plan.plaintext, Some(plan.draft)));
        let snapshot = self.store_pending_terms(&plan.record.name, &terms)?;
        let base_version = Some(plan.record.version);
        match self.write_version(record_index, content, base_version, plan.is_content_seen).await {
            Ok(record) => {
                self.store_seen_terms([(plan.record.name.as_str(), terms)]);
                Ok(record.to_info().expect("the saved version has content"))
            }
            Err(error) => {
                let may_be_set = matches!(error, VaultError::Fired)
                    || matches!(
                        error.as_operation_error(),
                        Some(OperationError::OutcomeUnknown(_))
                    );
                if !may_be_set {
                    self.restore_terms(&snapshot);
                }
                Err(if error.is_conflict() { VaultError::OutdatedPlan } else { error })
            }
        }
    }

    /// Saves the content of `name` again without a release, and returns whether it had one. It
    /// writes even if it sees none, so that an interrupted [`Self::set_release`] cannot surface.
    pub async fn cancel_release(&self, name: &str) -> Result<bool, VaultError> {
        retry_on_conflict(None, |conflicting_version| async move {
            let UnfiredContent { record_index, record, plaintext, hazard } =
                self.read_unfired_content(name).await?;
            // If the record is still unconfirmed after a conflict, that version is unreadable.
            let base_version = Some(record.version).max(hazard.as_ref().and(conflicting_version));
            let unseen_release = self.find_unseen_release(record_index, &record)?;
            self.require_consent(record_index, unseen_release.into_iter().chain(hazard).collect())?;
            let is_seen = record.as_content().is_some_and(|summary| summary.is_seen);
            let (name, content) = (plaintext.name.clone(), Some((plaintext, None)));
            match self.write_version(record_index, content, base_version, is_seen).await {
                Err(error) if error.is_conflict() => Ok(Continue(error.get_conflicting_version())),
                Err(error) => Err(error),
                Ok(cancellation) => {
                    self.remove_seen_terms(record_index);
                    self.remove_release_entry(&name, &cancellation).await;
                    Ok(Break(record.as_release().is_some()))
                }
            }
        })
        .await
    }

    /// Sends `recipients` a marked test through a real release, which fires after about 10 s. It has
    /// no name or content, and changes no record. Returns the ID that the recipients will see.
    pub async fn rehearse_release(
        &self,
        recipients: &[Recipient],
        is_anonymous: bool,
    ) -> Result<String, VaultError> {
        let note = build_note(recipients, is_anonymous)?;
        let network_id = self.network().directory().network_id();
        let keys = RecordKeys::derive(&Secret::generate(&mut rand::rng()), &network_id, 0);
        let deadline_ms = self.client.get_network_time_ms().await? + REHEARSAL_INTERVAL_MS;
        let draft = self.draft_release(&keys, &note, deadline_ms, REHEARSAL_INTERVAL_MS)?;
        let id = format_release_id(draft.policy.envelope_hash);
        let plaintext =
            Plaintext { name: String::new(), content: StructuredContent::RehearsalV1.to_bytes() };
        let content = Some((plaintext, Some(draft)));
        self.save_version(&keys, content, None).await?;
        Ok(id)
    }

    /// Reads the recipients of the pending release of `name`. Returns `None` if it has no release.
    pub async fn read_release_note(&self, name: &str) -> Result<Option<ReleaseNote>, VaultError> {
        let record = self.read_unfired_content(name).await?.record;
        Ok(record.as_release().map(|release| release.note.clone()))
    }

    /// Drafts `release` again for a new version, with fresh keys and the same deadline.
    pub(super) fn redraft_release(
        &self,
        record_index: u64,
        release: &CachedRelease,
    ) -> Result<ReleaseDraft, VaultError> {
        let CachedRelease { policy, note, .. } = release;
        let keys = self.derive_keys(record_index);
        let mut draft =
            self.draft_release(&keys, note, policy.first_deadline_ms, policy.interval_ms)?;
        draft.policy.check_in_offset_ms = policy.check_in_offset_ms;
        Ok(draft)
    }

    pub(super) async fn check_deadline(
        &self,
        keys: &RecordKeys,
        deadline_ms: u64,
    ) -> Result<(), VaultError> {
        let is_passed = self.query_status_by_keys(keys).await?.time_ms >= deadline_ms;
        if is_passed { Err(VaultError::DeadlinePassed) } else { Ok(()) }
    }

    pub(super) async fn query_status(
        &self,
        record_index: u64,
    ) -> Result<ReleaseStatus, VaultError> {
        self.query_status_by_keys(&self.derive_keys(record_index)).await
    }

    pub(super) async fn query_status_by_keys(
        &self,
        keys: &RecordKeys,
    ) -> Result<ReleaseStatus, VaultError> {
        let result = self.client.get_release_status(keys).await;
        let status = self.collect_faults(result, |status| &status.faults)?;
        self.store_clock_offset(status.time_ms);
        Ok(status)
    }

    pub(super) fn draft_release(
        &self,
        keys: &RecordKeys,
        note: &ReleaseNote,
        first_deadline_ms: u64,
        interval_ms: u64,
    ) -> Result<ReleaseDraft, VaultError> {
        let draft = ReleaseDraft::new(
            keys,
            &note.recipients,
            (!note.is_anonymous).then(|| self.derive_sender_key()).as_ref(),
            first_deadline_ms,
            interval_ms,
            &mut rand::rng(),
        );
        draft.ok_or(VaultError::InvalidRecipientCount(note.recipients.len()))
    }

    /// Downloads the latest version of `name`, without counting it as seen.
    pub(super) async fn read_unfired_content(
        &self,
        name: &str,
    ) -> Result<UnfiredContent, VaultError> {
        let name = normalize_name(name)?;
        self.check_release_moved(&name)?;
        let record_index = derive_record_index(&self.seed, &name);
        let mut index = self.state.load_index()?;
        let cached = index.records.get(&record_index);
        let reader = self.isolate_downloads();
        let ((record, content), hazard) =
            match reader.read_record(record_index, cached, ReadHint::None).await {
                Err(error) if error.is_data_loss() => {
                    let surviving = reader.read_surviving_record(record_index).await?;
                    let surviving = surviving.filter(|(record, _)| record.as_content().is_some());
                    (surviving.ok_or(error)?, Some(Hazard::OutdatedContent))
                }
                latest => (latest?.ok_or(VaultError::NotFound)?, None),
            };
        // A full disk must not prevent a cancellation.
        let _ = self.cache_records(&[(record_index, record.clone())]);
        index.merge_record(record_index, &record);
        let merged = index.records.remove(&record_index);
        let record = match merged {
            Some(merged) if merged.version == record.version => merged,
            // The owner has seen a successor, and the next version must follow that in every cache.
            Some(lost) if hazard.is_some() => {
                let mut record = CachedRecord { version: lost.version, ..record };
                record.mark_seen();
                record
            }
            _ => record,
        };
        check_name(Some(record.as_content().ok_or(VaultError::NotFound)?), &name)?;
        if record.is_fired() {
            return Err(VaultError::Fired);
        }
        Ok(UnfiredContent { record_index, record, plaintext: Plaintext { name, content }, hazard })
    }

    fn derive_sender_key(&self) -> SigningKey {
        SigningKey::from_secret(&self.seed.derive_secret("tiwa/1/sender-key", &()))
    }
}

pub fn build_note(recipients: &[Recipient], is_anonymous: bool) -> Result<ReleaseNote, VaultError> {
    let mut note = ReleaseNote { recipients: Vec::new(), is_anonymous };
    for recipient in recipients {
        if !note.recipients.contains(recipient) {
            note.recipients.push(*recipient);
        }
    }
    if !(1..=MAX_RECIPIENTS).contains(&note.recipients.len()) {
        return Err(VaultError::InvalidRecipientCount(note.recipients.len()));
    }
    Ok(note)
}
