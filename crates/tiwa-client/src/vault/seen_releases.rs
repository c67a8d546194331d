//! The release terms that the owner has set or seen on this device.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Hazard, ReleaseReport, Vault, VaultError,
    index::{CachedRecord, CachedRelease, Index, Intent, derive_record_index},
};
use crate::{Policy, ReleaseNote};

pub const SEEN_RELEASES_FILE_NAME: &str = "releases";
/// Each interrupted change leaves one more set of terms that may be the record's.
const MAX_TERMS_PER_RECORD: usize = 8;

/// What an overwrite keeps of a release. A check-in does not change it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseTerms {
    /// The Unix time at which it fires if there was no check-in.
    pub first_deadline_ms: u64,
    /// The time from a check-in to the next deadline.
    pub interval_ms: u64,
    /// The recipients, and whether they see the sender.
    pub note: ReleaseNote,
}

/// A release that differs from what the owner has seen on this device.
#[derive(Clone, PartialEq, Eq)]
pub struct ExternalChange {
    /// The record's name.
    pub name: String,
    /// Whether the record has no release any more, rather than one with other terms.
    pub is_cancelled: bool,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct SeenRelease {
    name: String,
    /// Oldest first.
    terms: Vec<ReleaseTerms>,
}

/// By record index.
type SeenReleases = BTreeMap<u64, SeenRelease>;

impl ReleaseTerms {
    pub(super) fn new(policy: &Policy, note: &ReleaseNote) -> Self {
        let Policy { first_deadline_ms, interval_ms, .. } = *policy;
        Self { first_deadline_ms, interval_ms, note: note.clone() }
    }
}

impl CachedRelease {
    pub(super) fn to_terms(&self) -> ReleaseTerms {
        ReleaseTerms::new(&self.policy, &self.note)
    }
}

impl Vault {
    /// Records that the application has shown the owner the terms in `report`, so that changing
    /// those releases needs no consent. After a disk error, it still does.
    pub fn mark_releases_seen(&self, report: &ReleaseReport) {
        self.store_seen_terms(report.releases.iter().filter_map(|release| {
            let (policy, note) = release.terms.as_ref()?;
            Some((release.name.as_str(), ReleaseTerms::new(policy, note)))
        }));
    }

    /// Compares the cache with the seen terms, after a check-in or a listing of the releases. It
    /// returns a cancellation once, and other terms until [`Self::mark_releases_seen`].
    pub fn take_external_changes(&self) -> Result<Vec<ExternalChange>, VaultError> {
        let seen: SeenReleases = self.state.load_cache(SEEN_RELEASES_FILE_NAME)?;
        let (index, mut changes) = (self.state.load_releases(seen.keys().copied())?, Vec::new());
        for (record_index, SeenRelease { name, terms }) in seen {
            let Some(record) = index.records.get(&record_index) else { continue };
            let is_cancelled = record.as_release().is_none()
                && !index.intents.contains(&Intent::for_release(record_index));
            if is_cancelled {
                self.remove_seen_terms(record_index);
            }
            if is_cancelled || (find_unseen_terms(record, &terms).is_some() && !record.is_fired()) {
                changes.push(ExternalChange { name, is_cancelled });
            }
        }
        Ok(changes)
    }

    /// Returns a hazard if `record` has a release whose terms this device has not shown.
    pub(super) fn find_unseen_release(
        &self,
        record_index: u64,
        record: &CachedRecord,
    ) -> Result<Option<Hazard>, VaultError> {
        let mut seen: SeenReleases = self.state.load_cache(SEEN_RELEASES_FILE_NAME)?;
        let seen_terms = seen.remove(&record_index).unwrap_or_default().terms;
        Ok(find_unseen_terms(record, &seen_terms).map(Hazard::UnseenRelease))
    }

    /// Returns the interval that this device last set or showed for a record.
    pub(super) fn find_seen_interval_ms(&self, record_index: u64) -> Option<u64> {
        let seen: SeenReleases = self.state.load_cache(SEEN_RELEASES_FILE_NAME).ok()?;
        Some(seen.get(&record_index)?.terms.last()?.interval_ms)
    }

    /// Adds the releases that this device saved, which a state without the file has only in `index`.
    pub(super) fn store_own_terms(&self, index: &Index) {
        let own_records = index.records.values().filter(|record| record.proof.is_some());
        self.store_seen_terms(
            own_records
                .filter_map(|record| Some((record.get_name()?, record.as_release()?.to_terms()))),
        );
    }

    /// Ignores a disk error, which must not stop a check-in and only causes a request for consent.
    pub(super) fn store_seen_terms<'a>(
        &self,
        releases: impl IntoIterator<Item = (&'a str, ReleaseTerms)>,
    ) {
        let releases = Vec::from_iter(releases);
        let _ = self.state.update_cache(SEEN_RELEASES_FILE_NAME, |seen: &mut SeenReleases| {
            for (name, terms) in &releases {
                let entry = seen.entry(derive_record_index(&self.seed, name)).or_default();
                entry.name = (*name).to_owned();
                if !entry.terms.contains(terms) {
                    entry.terms.push(terms.clone());
                    entry.terms.drain(..entry.terms.len().saturating_sub(MAX_TERMS_PER_RECORD));
                }
            }
        });
    }

    /// Ignores a disk error, after which the next check-in reports the cancellation.
    pub(super) fn remove_seen_terms(&self, record_index: u64) {
        let _ = self.state.update_cache(SEEN_RELEASES_FILE_NAME, |seen: &mut SeenReleases| {
            seen.remove(&record_index);
        });
    }
}

/// The owner has set or accepted the release of each version that this device saved.
fn find_unseen_terms(record: &CachedRecord, seen_terms: &[ReleaseTerms]) -> Option<ReleaseTerms> {
    let terms = record.as_release()?.to_terms();
    (record.proof.is_none() && !seen_terms.contains(&terms)).then_some(terms)
}
