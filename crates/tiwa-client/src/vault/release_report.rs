//! Lists an owner's releases, and describes the outcome of a check-in.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, future::join_all, stream};

use super::{
    Vault, VaultError,
    check_in::Pass,
    index::{CachedRecord, Firing, Index, derive_record_index, normalize_name},
    release_visit::{Target, Visit},
    remote::MAX_CONCURRENT_READS,
};
use crate::{Policy, ReleaseNote};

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
}

/// One record that has, or may have, a release.
pub struct ReleaseInfo {
    /// The record's name.
    pub name: String,
    /// The policy and the recipients, or `None` if the record was unreadable.
    pub terms: Option<(Policy, ReleaseNote)>,
    /// An error means that a check-in is not known to be saved.
    pub state: Result<ReleaseState, VaultError>,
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
    /// The check-in is saved and postpones any release, but none could be read: the record is
    /// unavailable, or an interrupted [`Vault::set_release`] may still take effect.
    Postponed,
    /// The release has fired.
    Fired {
        /// Whether an earlier check-in on this device has said so.
        was_reported: bool,
    },
}

impl ReleaseReport {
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
        let pass = Pass::for_listing(self.state.load_index()?);
        Ok(self.visit_releases(&pass, Duration::ZERO).await)
    }

    /// Lists the releases as this device last saw them, and reads only those that seem overdue.
    /// Another device may since have set one, or brought a deadline forward.
    pub async fn list_cached_releases(&self) -> Result<ReleaseReport, VaultError> {
        let pass = Pass::for_listing(self.state.load_index()?);
        let index = &pass.cache;
        let records = index.records.values().filter(|record| record.as_release().is_some());
        let mut names: BTreeSet<_> =
            records.filter_map(|record| Some(record.get_name()?.to_owned())).collect();
        let mut visits = Vec::new();
        for due in self.list_cached_deadlines(index) {
            let (name, deadline_ms, remaining_ms) = (due.name, due.deadline_ms, due.remaining_ms);
            if remaining_ms > 0 && names.remove(&name) {
                let record_index = derive_record_index(&self.seed, &name);
                let version = index.records.get(&record_index).map(|record| record.version);
                let state = Some(Ok(ReleaseState::Pending { deadline_ms, remaining_ms }));
                visits.push(Visit { name, record_index, version, state, ..Visit::default() });
            }
        }
        let release_count = names.len();
        let visit_name =
            |name: String| self.visit_until_answered(&pass, Target::new(name, release_count));
        visits.extend(join_all(names.into_iter().map(visit_name)).await);
        Ok(self.build_report(index, visits, false).await)
    }

    /// Brings one record up to date in the cache, and lists its release, if any. It first waits up to
    /// 1 s, because a browser aligns the timers of a hidden page to seconds.
    pub async fn refresh_record(&self, name: &str) -> Result<ReleaseReport, VaultError> {
        let pass = Pass::for_listing(self.state.load_index()?);
        let visit = self.visit_until_answered(&pass, Target::new(normalize_name(name)?, 2)).await;
        if visit.version > pass.cache.records.get(&visit.record_index).map(|record| record.version)
        {
            // A failed download must not hide the deadline that was read.
            let _ = self.refresh_records(vec![visit.record_index]).await;
        }
        Ok(self.build_report(&self.state.load_index()?, vec![visit], false).await)
    }

    pub(super) async fn build_report(
        &self,
        index: &Index,
        visits: Vec<Visit>,
        is_check_in: bool,
    ) -> ReleaseReport {
        let check_in_times: Vec<_> = visits
            .iter()
            .filter_map(|visit| Some((visit.record_index, visit.check_in_ms?)))
            .collect();
        let descriptions =
            stream::iter(visits).map(|visit| self.describe_visit(index, visit, is_check_in));
        let mut releases: Vec<_> = descriptions
            .buffer_unordered(MAX_CONCURRENT_READS)
            .flat_map(stream::iter)
            .collect()
            .await;
        releases.sort_by(|left, right| left.name.cmp(&right.name));
        let _ = self.cache_check_in_times(&check_in_times);
        let has_lost_entries = index.has_lost_entries();
        ReleaseReport { releases, discovery_error: None, has_lost_entries, index_error: None }
    }

    /// Updates the cache, and adds the recipients. It downloads a record that has or had a release
    /// if `index` lacks its latest version.
    async fn describe_visit(
        &self,
        index: &Index,
        visit: Visit,
        is_check_in: bool,
    ) -> Option<ReleaseInfo> {
        let Visit { name, record_index, version, saved_at, mut state, .. } = visit;
        let cached = index.records.get(&record_index);
        if state.is_none() {
            cached?.as_release()?;
        }
        let mut record = cached.filter(|record| Some(record.version) == version).cloned();
        if record.is_none() && version.is_some() {
            let latest = self.read_latest_version(index, record_index).await;
            record = latest.ok().flatten().map(|(_, record)| record);
        }
        let release = record.as_ref().and_then(CachedRecord::as_release).cloned();
        if matches!(state, Some(Err(VaultError::Fired))) {
            let firing = release.as_ref().map(|release| release.firing);
            let was_reported = firing == Some(Firing::ReportedByCheckIn);
            state = Some(Ok(ReleaseState::Fired { was_reported }));
            let firing = if is_check_in { Firing::ReportedByCheckIn } else { Firing::Seen };
            record.iter_mut().for_each(|record| record.record_firing(firing));
        }
        if let Some(Ok(ReleaseState::Pending { remaining_ms, .. })) = &mut state {
            let age_ms = saved_at.map_or(0, |time| time.elapsed().as_millis() as u64);
            *remaining_ms = remaining_ms.saturating_sub(age_ms);
        }
        // The index is only a cache, and a full disk must not hide the outcome.
        let _ = self.cache_records(record.map(|record| (record_index, record)).as_slice());
        let terms = release.map(|release| (release.policy, release.note));
        Some(ReleaseInfo { name, terms, state: state? })
    }
}
