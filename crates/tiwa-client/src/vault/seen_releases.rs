//! The release terms that the owner has set or seen on this device.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Hazard, ReleaseReport, Vault, VaultError,
    index::{CachedRecord, CachedRelease, Index, Intent, derive_record_index},
};
use crate::{Policy, ReleaseNote};

pub const SEEN_RELEASES_FILE_NAME: &str = "releases";
const LISTED_RELEASES_FILE_NAME: &str = "listed-releases";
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
    /// The last are the seen terms. Any before them are those of unresolved changes, oldest first.
    /// It is empty if only a check-in or [`Vault::mark_releases_listed`] has reported the release.
    terms: Vec<ReleaseTerms>,
}

/// By record index.
type SeenReleases = BTreeMap<u64, SeenRelease>;
/// The first terms that [`Vault::mark_releases_listed`] got, by record index.
type ListedReleases = BTreeMap<u64, ReleaseTerms>;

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

impl SeenRelease {
    /// Returns the terms that need no warning. Those of a change count only while it is unresolved.
    fn get_accepted_terms(&self, is_set_unresolved: bool) -> &[ReleaseTerms] {
        &self.terms[if is_set_unresolved { 0 } else { self.terms.len().saturating_sub(1) }..]
    }
}

impl ReleaseReport {
    /// Lists the terms that were readable, by name.
    pub fn list_terms(&self) -> BTreeMap<String, ReleaseTerms> {
        let terms = self.releases.iter().filter_map(|release| {
            let (policy, note) = release.terms.as_ref()?;
            Some((release.name.clone(), ReleaseTerms::new(policy, note)))
        });
        terms.collect()
    }
}

/// The state before [`Vault::store_pending_terms`].
pub(super) struct TermsSnapshot {
    record_index: u64,
    had_intent: bool,
    seen: Option<SeenRelease>,
}

impl Vault {
    /// Records that the application has shown the owner the terms in `report`, so that changing
    /// those releases needs no consent. After a disk error, it still does.
    pub fn mark_releases_seen(&self, report: &ReleaseReport) {
        self.mark_terms_seen(&report.list_terms());
    }

    /// Records that the application lists the releases in `report`, where the owner may not look. A later
    /// change is then an external change, but unlike [`Self::mark_releases_seen`] it gives no consent.
    /// It ignores a disk error.
    pub fn mark_releases_listed(&self, report: &ReleaseReport) {
        self.store_reported_names(report);
        let Ok(seen) = self.state.load_cache::<SeenReleases>(SEEN_RELEASES_FILE_NAME) else {
            return;
        };
        let terms = report.list_terms();
        let update = |listed: &mut ListedReleases| {
            for (&record_index, entry) in seen.iter().filter(|(_, entry)| entry.terms.is_empty()) {
                if let Some(terms) = terms.get(&entry.name) {
                    listed.entry(record_index).or_insert_with(|| terms.clone());
                }
            }
        };
        let _ = self.state.update_or_replace_cache(LISTED_RELEASES_FILE_NAME, update);
    }

    /// Like [`Self::mark_releases_seen`], for the result of [`ReleaseReport::list_terms`].
    pub fn mark_terms_seen(&self, terms: &BTreeMap<String, ReleaseTerms>) {
        self.store_seen_terms(terms.iter().map(|(name, terms)| (name.as_str(), terms.clone())));
    }

    /// Records that the application has shown the owner the cancellations among `changes`.
    pub fn mark_cancellations_seen(&self, changes: &[ExternalChange]) {
        for change in changes.iter().filter(|change| change.is_cancelled) {
            self.remove_seen_terms(derive_record_index(&self.seed, &change.name));
        }
    }

    /// Compares the seen terms with `report`, or with the cache for a record that it lacks. It returns
    /// a cancellation until [`Self::mark_cancellations_seen`], and other terms until
    /// [`Self::mark_releases_seen`].
    pub fn list_external_changes(
        &self,
        report: &ReleaseReport,
    ) -> Result<Vec<ExternalChange>, VaultError> {
        let seen: SeenReleases = self.state.load_cache(SEEN_RELEASES_FILE_NAME)?;
        let listed: ListedReleases =
            self.state.load_cache(LISTED_RELEASES_FILE_NAME).unwrap_or_default();
        let index = self.state.load_releases(seen.keys().copied())?;
        let ordinary = report.releases.iter().filter(|release| release.lock.is_none());
        let reported = BTreeMap::from_iter(ordinary.map(|it| (&it.name, it)));
        let seen = seen.into_iter().filter(|&(key, _)| !report.is_outdated(&index, key));
        let changes = seen.filter_map(|(record_index, mut seen)| {
            if seen.terms.is_empty() {
                seen.terms.extend(listed.get(&record_index).cloned());
            }
            let (record, reported) = (index.records.get(&record_index), reported.get(&seen.name));
            let is_set_unresolved = index.intents.contains(&Intent::for_release(record_index));
            let cached_terms = record.and_then(|record| Some(record.as_release()?.to_terms()));
            let is_cancelled = report.cancelled_indexes.contains(&record_index)
                || (reported.is_none()
                    && record.is_some()
                    && cached_terms.is_none()
                    && !is_set_unresolved);
            let own_terms = record.and_then(find_own_terms);
            let terms = (reported.and_then(|release| release.terms.as_ref()))
                .map(|(policy, note)| ReleaseTerms::new(policy, note))
                .or(cached_terms);
            let is_changed = !seen.terms.is_empty()
                && !record.is_some_and(CachedRecord::is_fired)
                && terms != own_terms
                && terms
                    .is_some_and(|it| !seen.get_accepted_terms(is_set_unresolved).contains(&it));
            (is_cancelled || is_changed).then_some(ExternalChange { name: seen.name, is_cancelled })
        });
        Ok(changes.collect())
    }

    /// Returns a hazard if `record` has a release whose terms this device has not shown.
    pub(super) fn find_unseen_release(
        &self,
        record_index: u64,
        record: &CachedRecord,
    ) -> Result<Option<Hazard>, VaultError> {
        let Some(release) = record.as_release().filter(|_| record.proof.is_none()) else {
            return Ok(None);
        };
        let TermsSnapshot { had_intent, seen, .. } = self.load_terms_snapshot(record_index)?;
        let terms = release.to_terms();
        let is_seen = seen.unwrap_or_default().get_accepted_terms(had_intent).contains(&terms);
        Ok((!is_seen).then_some(Hazard::UnseenRelease(terms)))
    }

    /// Lists the seen releases that `index` lacks. Only a read tells whether they were removed.
    pub(super) fn list_uncached_seen_names(&self, index: &Index) -> Vec<String> {
        let seen: SeenReleases = self.state.load_cache(SEEN_RELEASES_FILE_NAME).unwrap_or_default();
        let uncached = seen.iter().filter(|&(record_index, _)| {
            index.records.get(record_index).and_then(CachedRecord::get_name).is_none()
        });
        uncached.map(|(_, seen)| seen.name.clone()).collect()
    }

    /// Returns the interval that this device last set or showed for a record.
    pub(super) fn find_seen_interval_ms(&self, record_index: u64) -> Option<u64> {
        let seen: SeenReleases = self.state.load_cache(SEEN_RELEASES_FILE_NAME).ok()?;
        seen.get(&record_index)?.terms.iter().map(|terms| terms.interval_ms).min()
    }

    /// Adds the releases that this device saved, which a state without the file has only in `index`.
    pub(super) fn store_own_terms(&self, index: &Index) {
        let records =
            index.records.iter().filter(|&(&key, it)| !self.has_successor(key, it.version));
        self.store_seen_terms(records.filter_map(|(_, it)| it.get_name().zip(find_own_terms(it))));
    }

    /// Makes the cancellation of each release in `report` an external change, even if its terms are
    /// not shown. It ignores a disk error, which must not hide the outcome of a check-in.
    pub(super) fn store_reported_names(&self, report: &ReleaseReport) {
        let releases = report.releases.iter().filter(|release| release.terms.is_some());
        let mut names: BTreeMap<_, _> =
            releases.map(|it| (derive_record_index(&self.seed, &it.name), &it.name)).collect();
        if let Ok(index) = self.state.load_releases(names.keys().copied()) {
            names.retain(|&record_index, _| !report.is_outdated(&index, record_index));
        }
        let _ = self.state.update_cache(SEEN_RELEASES_FILE_NAME, |seen: &mut SeenReleases| {
            for (&record_index, name) in &names {
                seen.entry(record_index).or_default().name.clone_from(name);
            }
        });
    }

    /// Records, before the write, that `terms` may become those of `name`.
    pub(super) fn store_pending_terms(
        &self,
        name: &str,
        terms: &ReleaseTerms,
    ) -> Result<TermsSnapshot, VaultError> {
        let record_index = derive_record_index(&self.seed, name);
        let snapshot = self.load_terms_snapshot(record_index)?;
        let _ = self.state.update_cache(SEEN_RELEASES_FILE_NAME, |seen: &mut SeenReleases| {
            let entry = seen.entry(record_index).or_default();
            let mut accepted = entry.get_accepted_terms(snapshot.had_intent).to_vec();
            if !accepted.contains(terms) {
                accepted.insert(accepted.len().saturating_sub(1), terms.clone());
                accepted.drain(..accepted.len().saturating_sub(MAX_TERMS_PER_RECORD));
            }
            *entry = SeenRelease { name: name.to_owned(), terms: accepted };
        });
        let result = self.update_index(|index| index.add_intent(Intent::for_release(record_index)));
        result.inspect_err(|_| self.restore_terms(&snapshot))?;
        Ok(snapshot)
    }

    /// Undoes [`Self::store_pending_terms`] after a write that changed nothing. A disk error leaves
    /// the same state as a crash.
    pub(super) fn restore_terms(&self, snapshot: &TermsSnapshot) {
        let _ = self.state.update_cache(SEEN_RELEASES_FILE_NAME, |seen: &mut SeenReleases| {
            seen.remove(&snapshot.record_index);
            seen.extend(snapshot.seen.clone().map(|entry| (snapshot.record_index, entry)));
        });
        if !snapshot.had_intent {
            self.remove_release_intent(snapshot.record_index);
        }
    }

    /// Ignores a disk error, after which a later visit resolves the intent.
    pub(super) fn remove_release_intent(&self, record_index: u64) {
        let intent = Intent::for_release(record_index);
        let _ = self.update_index(|index| index.intents.retain(|other| *other != intent));
    }

    fn load_terms_snapshot(&self, record_index: u64) -> Result<TermsSnapshot, VaultError> {
        let mut seen: SeenReleases = self.state.load_cache(SEEN_RELEASES_FILE_NAME)?;
        let intents = self.state.load_releases([])?.intents;
        let had_intent = intents.contains(&Intent::for_release(record_index));
        Ok(TermsSnapshot { record_index, had_intent, seen: seen.remove(&record_index) })
    }

    /// Replaces the seen terms of `releases`.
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
                if entry.terms.last() != Some(terms) {
                    entry.terms = vec![terms.clone()];
                }
            }
        });
    }

    /// Ignores a disk error, after which the next check-in reports the cancellation.
    pub(super) fn remove_seen_terms(&self, record_index: u64) {
        let _ =
            self.state.update_cache(LISTED_RELEASES_FILE_NAME, |listed: &mut ListedReleases| {
                listed.remove(&record_index);
            });
        let _ = self.state.update_cache(SEEN_RELEASES_FILE_NAME, |seen: &mut SeenReleases| {
            seen.remove(&record_index);
        });
    }
}

/// The owner has set or accepted the release of each version that this device saved.
fn find_own_terms(record: &CachedRecord) -> Option<ReleaseTerms> {
    record.as_release().filter(|_| record.proof.is_some()).map(CachedRelease::to_terms)
}
