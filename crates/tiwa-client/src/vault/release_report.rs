//! Lists an owner's releases, and describes the outcome of a check-in.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::{StreamExt, stream};

use super::{
    Vault, VaultError,
    check_in::Pass,
    index::{CachedRecord, Firing, Index, Intent, derive_record_index, normalize_name},
    release_visit::{Target, Visit},
    remote::MAX_CONCURRENT_READS,
};
use crate::{Policy, ReleaseNote, Version};

/// The releases of one owner.
#[derive(Debug)]
pub struct ReleaseReport {
    /// In name order, each known to this device, listed in the release index or found by a scan.
    pub releases: Vec<ReleaseInfo>,
    /// Why neither the release index nor a scan was complete. Another device's release may be missing.
    pub discovery_error: Option<VaultError>,
    /// Whether the list depends on a catalog in which a repair has replaced entries of which nothing
    /// survived, until [`Vault::acknowledge_lost_entries`].
    pub has_lost_entries: bool,
    /// Why the release index was not brought up to date. This report is not affected.
    pub index_error: Option<VaultError>,
    /// Why a check-in did not bring the check-in key, or its revocation, up to date. A concurrent
    /// revocation may then have undone a [`super::CheckInOptions::until_ms`].
    pub key_error: Option<VaultError>,
    /// The names of the locked releases that this device knew, and that their codes have since cancelled.
    pub cancelled_locks: Vec<String>,
    /// The visited records of which a quorum confirmed that they have no release.
    pub(super) cancelled_indexes: BTreeSet<u64>,
    /// The version that each visit found, by record index.
    pub(super) visited_versions: BTreeMap<u64, Version>,
    /// Whether a disk error kept this device from storing the firings.
    pub(super) has_unstored_firings: bool,
}

/// One record that has, or may have, a release.
pub struct ReleaseInfo {
    /// The record's name.
    pub name: String,
    /// The policy and the recipients, or `None` if the record was unreadable or the release is locked.
    pub terms: Option<(Policy, ReleaseNote)>,
    /// Present if the release is locked. A name can have several, and one ordinary release.
    pub lock: Option<ReleaseLock>,
    /// An error means that a check-in is not known to be saved, or that the release may be unable
    /// to fire.
    pub state: Result<ReleaseState, VaultError>,
}

/// What a device knows of a locked release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReleaseLock {
    /// The Unix time beyond which no check-in postpones it.
    pub final_deadline_ms: u64,
    /// The time from a check-in to the next deadline.
    pub interval_ms: u64,
}

/// What a committee confirmed of a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReleaseState {
    /// The release has not fired. After [`Vault::check_in`], the check-in is saved.
    Pending {
        /// The Unix time at which it fires.
        deadline_ms: u64,
        /// The time until then, by the network's clock.
        remaining_ms: u64,
    },
    /// The check-in is saved and postpones the release, but its deadline could not be read.
    Postponed,
    /// The release has fired.
    Fired {
        /// Whether neither [`Vault::check_in`] without errors nor [`Vault::acknowledge_firing`] has reported it.
        /// It is false in a check-in that cannot store that, because each later one would repeat it.
        is_new: bool,
    },
}

impl ReleaseReport {
    pub(super) fn new(mut releases: Vec<ReleaseInfo>, index: &Index) -> Self {
        releases.sort_by(|left, right| left.name.cmp(&right.name));
        let has_lost_entries = index.has_lost_entries();
        Self {
            releases,
            discovery_error: None,
            has_lost_entries,
            index_error: None,
            key_error: None,
            cancelled_locks: Vec::new(),
            cancelled_indexes: BTreeSet::new(),
            visited_versions: BTreeMap::new(),
            has_unstored_firings: false,
        }
    }

    pub(super) fn add_locks(
        &mut self,
        (releases, cancelled_names): (Vec<ReleaseInfo>, Vec<String>),
    ) {
        self.releases.extend(releases);
        self.releases.sort_by(|left, right| left.name.cmp(&right.name));
        self.cancelled_locks = cancelled_names;
    }

    /// Whether `index` shows that this device has saved the record since its visit.
    pub(super) fn is_outdated(&self, index: &Index, record_index: u64) -> bool {
        let own = index.records.get(&record_index).filter(|record| record.proof.is_some());
        own.zip(self.visited_versions.get(&record_index))
            .is_some_and(|(record, &version)| record.version > version)
    }

    /// Whether no release can be missing.
    pub fn is_complete(&self) -> bool {
        self.discovery_error.is_none() && !self.has_lost_entries
    }
}

impl std::fmt::Debug for ReleaseInfo {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ReleaseInfo({:?})", self.state)
    }
}

impl Vault {
    /// Lists the releases with their deadlines. This is not a check-in.
    pub async fn list_releases(&self) -> Result<ReleaseReport, VaultError> {
        let pass = Pass::for_listing(self.state.load_releases([])?);
        Ok(Box::pin(self.visit_releases_of_both_seeds(&pass, Duration::ZERO)).await)
    }

    /// Lists the releases as this device last saw them, without using the network. One may since have
    /// fired, and another device may have set, changed or cancelled one.
    pub fn list_cached_releases(&self) -> Result<ReleaseReport, VaultError> {
        let index = self.state.load_releases([])?;
        let deadlines = self.list_cached_deadlines(&index).into_iter();
        let deadlines = BTreeMap::from_iter(deadlines.map(|due| (due.name.clone(), due)));
        let releases = index.records.values().filter_map(|record| {
            let (name, release) = (record.get_name()?.to_owned(), record.as_release()?.clone());
            let state = match deadlines.get(&name) {
                Some(due) => ReleaseState::Pending {
                    deadline_ms: due.deadline_ms,
                    remaining_ms: due.remaining_ms,
                },
                None => ReleaseState::Fired { is_new: release.firing < Firing::Acknowledged },
            };
            Some(ReleaseInfo {
                name,
                terms: Some((release.policy, release.note)),
                lock: None,
                state: Ok(state),
            })
        });
        let releases = releases.chain(self.describe_cached_locks());
        Ok(ReleaseReport::new(releases.chain(self.describe_cached_firings()?).collect(), &index))
    }

    /// Brings one record up to date in the cache, and lists its release, if any. It first waits up to
    /// 1 s, because a browser aligns the timers of a hidden page to seconds.
    ///
    /// An unreadable record that is not known to have a release gives only a `discovery_error`.
    pub async fn refresh_record(&self, name: &str) -> Result<ReleaseReport, VaultError> {
        let name = normalize_name(name)?;
        let record_index = derive_record_index(&self.seed, &name);
        let pass = Pass::for_listing(self.state.load_releases([record_index])?);
        let locks = self.load_cached_locks().into_values().filter(|lock| lock.entry.name == name);
        let (lock_visits, mut visit) = tokio::join!(
            self.visit_cached_locks(&pass, locks.collect(), (Duration::ZERO, 1)),
            self.visit_until_answered(&pass, Target::new(name.clone(), 2))
        );
        self.resolve_release_intent(&pass, &mut visit, None);
        if visit.version > pass.cache.records.get(&record_index).map(|record| record.version) {
            // A failed download must not hide the deadline that was read.
            let _ = self.refresh_records(vec![record_index]).await;
        }
        let index = self.state.load_releases([])?;
        let may_have_release = visit.policy.is_some()
            || index.records.get(&record_index).and_then(CachedRecord::as_release).is_some()
            || index.intents.contains(&Intent::for_release(record_index));
        let discovery_error = visit.state.take_if(|_| !may_have_release).and_then(Result::err);
        let mut report = self.build_report(&index, vec![visit]).await;
        report.add_locks(self.report_locks(lock_visits));
        // A failed read does not show that a release is cancelled.
        report.cancelled_indexes.retain(|_| discovery_error.is_none());
        Ok(ReleaseReport { discovery_error, ..report })
    }

    /// Stores what `visits` found, with one update of the index if it differs from `index`.
    pub(super) async fn build_report(&self, index: &Index, visits: Vec<Visit>) -> ReleaseReport {
        let cancelled = visits.iter().filter(|visit| visit.state.is_none());
        let cancelled_indexes = cancelled.map(|visit| visit.record_index).collect();
        let visited_versions =
            visits.iter().filter_map(|visit| Some((visit.record_index, visit.version?))).collect();
        let reader = self.isolate_downloads();
        let reads = stream::iter(visits).map(|visit: Visit| async {
            (reader.read_visited_version(index, &visit).await, visit)
        });
        let visits: Vec<_> = reads.buffer_unordered(MAX_CONCURRENT_READS).collect().await;
        let (mut changed_records, mut check_in_times) = (Vec::new(), Vec::new());
        for (record, visit) in &visits {
            check_in_times.extend(visit.check_in_ms.map(|time_ms| (visit.record_index, time_ms)));
            let Some(mut record) = record.clone() else { continue };
            if matches!(visit.state, Some(Err(VaultError::Fired))) {
                record.record_firing(Firing::Seen);
            }
            if index.records.get(&visit.record_index) != Some(&record) {
                changed_records.push((visit.record_index, record));
            }
        }
        // These are only caches, and a full disk must not hide the outcome.
        if !changed_records.is_empty() {
            let _ = self.cache_records(&changed_records);
        }
        let _ = self.cache_check_in_times(&check_in_times);
        let (acknowledged_indexes, has_unstored_firings) =
            self.store_firings(&Vec::from_iter(visits.iter().map(|(_, visit)| visit)));
        let earlier_firings =
            self.describe_earlier_firings(visits.iter().map(|(_, visit)| {
                (visit.name.as_str(), visit.record_index, visit.state.is_some())
            }));
        let releases = visits.into_iter().filter_map(|(record, visit)| {
            let is_acknowledged = acknowledged_indexes.contains(&visit.record_index);
            describe_visit(visit, record, is_acknowledged)
        });
        ReleaseReport {
            cancelled_indexes,
            visited_versions,
            has_unstored_firings,
            ..ReleaseReport::new(releases.chain(earlier_firings).collect(), index)
        }
    }

    /// Returns the visited version of a record that has or had a release. It downloads that version
    /// if `index` lacks it.
    async fn read_visited_version(&self, index: &Index, visit: &Visit) -> Option<CachedRecord> {
        let (cached, version) = (index.records.get(&visit.record_index), visit.version?);
        if visit.state.is_none() {
            cached?.as_release()?;
        }
        match cached.filter(|record| record.version == version) {
            Some(record) => Some(record.clone()),
            None => Some(self.read_latest_version(index, visit.record_index).await.ok()??.1),
        }
    }
}

/// Adds the terms in `record`, the visited version. Returns `None` if it has no release.
fn describe_visit(
    visit: Visit,
    record: Option<CachedRecord>,
    is_acknowledged: bool,
) -> Option<ReleaseInfo> {
    let release = record.as_ref().and_then(CachedRecord::as_release);
    let state = match visit.state? {
        Err(VaultError::Fired) => {
            let is_new = !is_acknowledged
                && release.is_none_or(|release| release.firing < Firing::Acknowledged);
            Ok(ReleaseState::Fired { is_new })
        }
        Ok(ReleaseState::Pending { deadline_ms, remaining_ms }) => {
            let age_ms = visit.saved_at.map_or(0, |time| time.elapsed().as_millis() as u64);
            let remaining_ms = remaining_ms.saturating_sub(age_ms);
            Ok(ReleaseState::Pending { deadline_ms, remaining_ms })
        }
        state => state,
    };
    let terms = release.map(|release| (release.policy, release.note.clone()));
    Some(ReleaseInfo { name: visit.name, terms, lock: None, state })
}
