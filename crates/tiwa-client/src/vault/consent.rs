//! Effects that a call does not have without the owner's explicit consent.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, PoisonError},
};

use serde::Serialize;
use tiwa_crypto::hash::Digest;

use super::{
    RecordInfo, ReleaseTerms, Vault, VaultError,
    index::{CachedRecord, Index},
};
use crate::Version;

/// Holds the digest of each record's content at recovery, by record index.
const RECOVERED_FILE_NAME: &str = "recovered";
/// Holds the version counter of the creation of each record that a recovery listed without a read.
const RECOVERED_COUNTERS_FILE_NAME: &str = "recovered-counters";
/// Exists from the start of a recovery until a listing succeeds.
const PENDING_RECOVERY_FILE_NAME: &str = "recovery-pending";

/// An effect that the owner may not intend.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum Hazard {
    /// The call changes, removes or gives new content to a release that this device has not shown.
    UnseenRelease(ReleaseTerms),
    /// Overwriting an unconfirmed record removes this release.
    DroppedRelease(ReleaseTerms),
    /// The call replaces or releases content that this device found at recovery and has not read.
    UnreadContent,
    /// The call confirms a surviving version, although the network may have lost a later one.
    OutdatedContent,
    /// Content of 0 bytes replaces other content.
    EmptyReplacement,
    /// A file replaces a directory.
    FileReplacesDirectory,
    /// A directory replaces a file.
    DirectoryReplacesFile,
}

type ConsentCallback = dyn Fn(&[Hazard]) -> bool + Send + Sync;

pub struct ConsentHandler {
    ask_owner: Box<ConsentCallback>,
    /// By record index, so that a write's retries do not ask again.
    accepted: Mutex<BTreeMap<u64, Vec<Hazard>>>,
}

impl Vault {
    /// Returns a handle for one of the owner's requests, which calls `ask_owner` instead of failing
    /// with [`VaultError::ConsentRequired`]. That shows the hazards, and returns whether the owner
    /// accepts them.
    pub fn with_consent_handler(
        &self,
        ask_owner: impl Fn(&[Hazard]) -> bool + Send + Sync + 'static,
    ) -> Self {
        let handler = ConsentHandler { ask_owner: Box::new(ask_owner), accepted: Mutex::default() };
        Self { consent_handler: Some(Arc::new(handler)), ..self.clone() }
    }

    pub(super) fn require_consent(
        &self,
        record_index: u64,
        mut hazards: Vec<Hazard>,
    ) -> Result<(), VaultError> {
        if let Some(handler) = &self.consent_handler {
            let mut accepted = handler.accepted.lock().unwrap_or_else(PoisonError::into_inner);
            let accepted = accepted.entry(record_index).or_default();
            hazards.retain(|hazard| !accepted.contains(hazard));
            if !hazards.is_empty() && (handler.ask_owner)(&hazards) {
                accepted.append(&mut hazards);
            }
        }
        if hazards.is_empty() { Ok(()) } else { Err(VaultError::ConsentRequired(hazards)) }
    }

    pub(super) fn begin_recovery(&self) -> Result<(), VaultError> {
        self.state.store_cache(PENDING_RECOVERY_FILE_NAME, &true)
    }

    pub(super) fn is_recovery_pending(&self) -> Result<bool, VaultError> {
        self.state.load_cache(PENDING_RECOVERY_FILE_NAME)
    }

    /// Counts the first version after each of `base_versions`, by record index, as recovered.
    pub(super) fn store_recovered_creations(
        &self,
        base_versions: &BTreeMap<u64, Version>,
    ) -> Result<(), VaultError> {
        let counters =
            base_versions.iter().map(|(&key, base)| (key, base.counter.saturating_add(1)));
        let add_counters = |stored: &mut BTreeMap<u64, u64>| stored.extend(counters.clone());
        self.state.update_cache(RECOVERED_COUNTERS_FILE_NAME, add_counters).map(drop)
    }

    /// Like [`Self::refresh_and_list`]. While a recovery is pending, the records that this device did
    /// not know count as recovered. A later version of a known one is another device's change.
    pub(super) async fn list_and_recover(
        &self,
        record_indexes: Vec<u64>,
    ) -> Result<Vec<RecordInfo>, VaultError> {
        let is_pending = self.is_recovery_pending()?;
        let earlier_index = is_pending.then(|| self.state.load_index()).transpose()?;
        let result = self.refresh_and_list(record_indexes).await;
        let Some(earlier_index) = earlier_index else { return result };
        let mut index = self.state.load_index()?;
        index.records.retain(|record_index, _| !earlier_index.records.contains_key(record_index));
        self.store_recovered_digests(&index)?;
        let records = result?;
        self.state.remove_file(PENDING_RECOVERY_FILE_NAME).map(|()| records)
    }

    pub(super) fn store_recovered_digests(&self, index: &Index) -> Result<(), VaultError> {
        let digests = (index.records.iter()).filter_map(|(&record_index, record)| {
            Some((record_index, record.as_content()?.digest))
        });
        let add_digests = |stored: &mut BTreeMap<u64, Digest>| stored.extend(digests.clone());
        self.state.update_cache(RECOVERED_FILE_NAME, add_digests).map(drop)
    }

    /// Whether a recovery found exactly the content of `record`.
    pub(super) fn is_recovered_content(
        &self,
        record_index: u64,
        record: &CachedRecord,
    ) -> Result<bool, VaultError> {
        let digests: BTreeMap<u64, Digest> = self.state.load_cache(RECOVERED_FILE_NAME)?;
        let counters: BTreeMap<u64, u64> = self.state.load_cache(RECOVERED_COUNTERS_FILE_NAME)?;
        Ok(record.as_content().is_some_and(|it| digests.get(&record_index) == Some(&it.digest))
            || counters.get(&record_index) == Some(&record.version.counter))
    }
}
