//! Works out the exact terms of a new or changed release, for the owner to confirm.

use std::time::Duration;

use tiwa_protocol::release::{MAX_LEAD_MS, draw_extension_ms};

use super::{
    Hazard, ProgressCallback, RecordInfo, Vault, VaultError,
    index::{CachedRecord, Intent, derive_record_index, normalize_name},
    release::UnfiredContent,
    release::build_note,
    root::Root,
};
use crate::{Plaintext, Recipient, ReleaseDraft, ReleaseNote, stopwatch::Stopwatch};

pub(super) const MAX_INTERVAL_MS: u64 = MAX_LEAD_MS;

/// The terms to set. Each `None` keeps that term of the record's current release.
#[derive(Clone, Default)]
pub struct ReleaseChange {
    /// Replaces all recipients. A new release needs it.
    pub recipients: Option<Vec<Recipient>>,
    /// Replaces the deadline and the interval. A new release needs it.
    pub deadline: Option<Deadline>,
    /// Whether recipients see no sender. A new release is signed by default.
    pub is_anonymous: Option<bool>,
}

/// When a release first fires. The time until then is also the interval of its check-ins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deadline {
    /// This long from now, by the network's clock.
    After(Duration),
    /// At this Unix time in milliseconds.
    At(u64),
}

/// Exactly what [`Vault::set_release`] will save, for the owner to confirm.
pub struct ReleasePlan {
    /// The version whose content is released.
    pub record: RecordInfo,
    /// The Unix time at which it fires without a check-in.
    pub deadline_ms: u64,
    /// The recipients of the release that this one replaces.
    pub replaced_recipients: Vec<Recipient>,
    /// Whether the release is new, or has a shorter interval than the one that it replaces.
    pub(super) needs_index_entry: bool,
    /// Whether this device has read or written the content. Releasing it does not count.
    pub(super) is_content_seen: bool,
    pub(super) plaintext: Plaintext,
    pub(super) root: Option<Root>,
    pub(super) draft: ReleaseDraft,
    pub(super) age: Stopwatch,
}

impl ReleasePlan {
    /// The content that the recipients will get, unless it is overwritten. `None` if it is chunked.
    pub fn content(&self) -> Option<&[u8]> {
        self.root.is_none().then_some(&self.plaintext.content)
    }

    /// The distinct recipients, and whether they will see the sender.
    pub fn note(&self) -> &ReleaseNote {
        self.draft.note()
    }

    /// The time from a check-in to the next deadline.
    pub fn interval_ms(&self) -> u64 {
        self.draft.policy.interval_ms
    }
}

impl ReleaseChange {
    fn is_complete(&self) -> bool {
        self.recipients.is_some() && self.deadline.is_some()
    }
}

impl Deadline {
    /// Returns the first deadline and the interval, at the network time `now_ms`.
    fn draw_schedule_ms(self, now_ms: u64) -> Result<(u64, u64), VaultError> {
        let interval_ms = match self {
            Self::After(duration) => duration.as_millis().try_into().unwrap_or(u64::MAX),
            Self::At(time_ms) => time_ms.saturating_sub(now_ms),
        };
        match interval_ms {
            0 => return Err(VaultError::DeadlinePassed),
            1..=MAX_INTERVAL_MS => {}
            _ => return Err(VaultError::DeadlineTooFar),
        }
        // Otherwise the deadline minus the interval would be the time of this request.
        let extension_ms = draw_extension_ms(interval_ms, &mut rand::rng());
        Ok(match self {
            Self::After(_) => (now_ms + interval_ms + extension_ms, interval_ms),
            Self::At(time_ms) => (time_ms, interval_ms + extension_ms),
        })
    }
}

impl Vault {
    /// Like [`Self::plan_release_change`], with every term.
    pub async fn plan_release(
        &self,
        name: &str,
        recipients: &[Recipient],
        deadline: Deadline,
        is_anonymous: bool,
    ) -> Result<ReleasePlan, VaultError> {
        let change = ReleaseChange {
            recipients: Some(recipients.to_vec()),
            deadline: Some(deadline),
            is_anonymous: Some(is_anonymous),
        };
        self.plan_release_change(name, change, &|_| {}).await
    }

    /// Reads `name`, its current release and the network's time, and changes nothing. This device
    /// must have read or written the content. For a new release, it checks that every chunk exists.
    pub async fn plan_release_change(
        &self,
        name: &str,
        change: ReleaseChange,
        on_progress: ProgressCallback<'_>,
    ) -> Result<ReleasePlan, VaultError> {
        self.validate_release_change(name, &change)?;
        let UnfiredContent { record_index, mut record, plaintext, hazard } =
            self.read_unfired_content(name).await?;
        // This device wrote the content if it is that of an interrupted write.
        let content_digest = record.as_content().map(|summary| summary.digest);
        if self.state.load_index()?.intents.contains(&Intent { record_index, content_digest }) {
            record.mark_seen();
        }
        let (current, root) = (record.as_release(), Root::from_content(&plaintext.content)?);
        if current.is_none() && !change.is_complete() {
            return Err(VaultError::IncompleteTerms);
        }
        let is_suspended = hazard.is_some();
        self.authorize_release(record_index, &record, hazard)?;
        // A lost chunk must not keep the owner from changing a release that is already set.
        if let (Some(root), None) = (&root, current) {
            let chunks = self.as_chunk_store().list_chunk_keys(root, record_index).await?;
            let missing_ids =
                self.as_chunk_store().find_missing_chunks(chunks, on_progress).await?;
            if !missing_ids.is_empty() {
                return Err(VaultError::LostChunks(missing_ids.len()));
            }
        }
        let current_note = current.map(|release| release.note.clone()).unwrap_or_default();
        let note = build_note(
            change.recipients.as_ref().unwrap_or(&current_note.recipients),
            change.is_anonymous.unwrap_or(current_note.is_anonymous),
        )?;
        let status = self.query_status(record_index).await?;
        let (first_deadline_ms, interval_ms) = match change.deadline {
            Some(deadline) => deadline.draw_schedule_ms(status.time_ms)?,
            None => {
                let policy = current.ok_or(VaultError::IncompleteTerms)?.policy;
                if is_suspended && policy.compute_deadline_ms(status.check_in_ms) <= status.time_ms
                {
                    return Err(VaultError::DeadlinePassed);
                }
                (policy.first_deadline_ms, policy.interval_ms)
            }
        };
        let keys = self.derive_keys(record_index);
        let mut draft = self.draft_release(&keys, &note, first_deadline_ms, interval_ms)?;
        match current.filter(|_| change.deadline.is_none()) {
            Some(release) => draft.policy.check_in_offset_ms = release.policy.check_in_offset_ms,
            None => {
                let revocation_count = current.map(|release| release.policy.count_revocations());
                draft.policy.apply_revocations(revocation_count.unwrap_or(0));
                // One of the two has no random extension.
                let requested_deadline_ms = first_deadline_ms.min(status.time_ms + interval_ms);
                draft.policy.supersede_check_in(status.check_in_ms, requested_deadline_ms);
            }
        }
        Ok(ReleasePlan {
            record: record.to_info().ok_or(VaultError::NotFound)?,
            deadline_ms: draft.policy.compute_deadline_ms(status.check_in_ms),
            replaced_recipients: current_note.recipients,
            needs_index_entry: current.is_none_or(|old| interval_ms < old.policy.interval_ms),
            is_content_seen: record.as_content().is_some_and(|summary| summary.is_seen),
            root,
            plaintext,
            draft,
            age: Stopwatch::start(),
        })
    }

    /// Rejects what cannot succeed, without using the network.
    pub fn validate_release_change(
        &self,
        name: &str,
        change: &ReleaseChange,
    ) -> Result<(), VaultError> {
        change.recipients.as_ref().map(|recipients| build_note(recipients, false)).transpose()?;
        let record_index = derive_record_index(&self.seed, &normalize_name(name)?);
        let is_known = self.state.load_index()?.records.contains_key(&record_index);
        if is_known || change.is_complete() { Ok(()) } else { Err(VaultError::IncompleteTerms) }
    }

    fn authorize_release(
        &self,
        record_index: u64,
        record: &CachedRecord,
        hazard: Option<Hazard>,
    ) -> Result<(), VaultError> {
        let mut hazards = Vec::from_iter(self.find_unseen_release(record_index, record)?);
        hazards.extend(hazard);
        if record.as_content().is_some_and(|summary| !summary.is_seen) {
            if !self.is_recovered_content(record_index, record)? {
                return Err(VaultError::UnseenVersion);
            }
            hazards.push(Hazard::UnreadContent);
        }
        self.require_consent(record_index, hazards)
    }
}
