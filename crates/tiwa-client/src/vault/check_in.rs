//! Lists or postpones all of an owner's releases. A failure of one record never stops the others.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, stream};
use rand::seq::SliceRandom;

use super::{
    Vault, VaultError,
    index::{CachedRecord, CachedValue, Firing, Index, Intent, derive_record_index},
    remote::MAX_CONCURRENT_READS,
};
use crate::{Policy, ReleaseNote};

/// Each of several check-ins waits a random time up to this, or up to 1% of its remaining time, so
/// that they do not reach their committees together.
const MAX_SPREAD_MS: u64 = 5000;

/// The releases of one owner.
#[derive(Debug)]
pub struct ReleaseReport {
    /// In name order. An unreadable record is listed too, since it may have a release.
    pub releases: Vec<ReleaseInfo>,
    /// Why the catalog was not read completely. Another device's release may then be missing.
    pub catalog_error: Option<VaultError>,
    /// Whether a repair has replaced catalog entries of which nothing survived.
    pub has_lost_entries: bool,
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

impl std::fmt::Debug for ReleaseInfo {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ReleaseInfo({:?})", self.state)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Action {
    Query,
    CheckIn { is_spread: bool },
}

impl Vault {
    /// Lists the releases with their deadlines. This is not a check-in.
    pub async fn list_releases(&self) -> Result<ReleaseReport, VaultError> {
        self.visit_releases(false).await
    }

    /// Postpones every pending release, those of other devices included, to its interval from now.
    /// All are postponed only if no state is an error and there is no `catalog_error`.
    pub async fn check_in(&self) -> Result<ReleaseReport, VaultError> {
        self.visit_releases(true).await
    }

    /// The releases that this device knows do not wait for the catalog.
    async fn visit_releases(&self, is_check_in: bool) -> Result<ReleaseReport, VaultError> {
        let index = self.state.load_index()?;
        let known = index.records.values().filter(|record| record.as_release().is_some());
        let pending_count = known.clone().filter(|record| !record.is_fired()).count();
        let known_names: BTreeSet<_> =
            known.filter_map(CachedRecord::get_name).map(str::to_owned).collect();
        let select_action =
            |is_spread| if is_check_in { Action::CheckIn { is_spread } } else { Action::Query };
        let visit_others = async {
            let catalog_error = self.refresh_catalog().await.err();
            let index = self.state.load_index()?;
            let names = &index.list_names() - &known_names;
            let action = select_action(pending_count + names.len() > 1);
            let releases = self.visit_names(&index, &names, action).await;
            let mut entries = index.iter_catalog();
            let has_lost_entries = entries.any(|(_, entry)| entry.value == CachedValue::CatalogEnd);
            Ok::<_, VaultError>(ReleaseReport { releases, catalog_error, has_lost_entries })
        };
        let visit_known = self.visit_names(&index, &known_names, select_action(pending_count > 1));
        let (mut releases, report) = tokio::join!(visit_known, visit_others);
        let mut report = report?;
        report.releases.append(&mut releases);
        report.releases.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(report)
    }

    async fn visit_names(
        &self,
        index: &Index,
        names: &BTreeSet<String>,
        action: Action,
    ) -> Vec<ReleaseInfo> {
        let mut names: Vec<_> = names.iter().cloned().collect();
        names.shuffle(&mut rand::rng());
        names.sort_by_cached_key(|name| {
            let cached = index.records.get(&derive_record_index(&self.seed, name));
            Some(cached?.as_release()?.policy.interval_ms)
        });
        // The queue already spreads these, and a delay would hold up the releases behind it.
        let action = match action {
            Action::CheckIn { .. } if names.len() > MAX_CONCURRENT_READS => {
                Action::CheckIn { is_spread: false }
            }
            action => action,
        };
        let visits = stream::iter(names).map(|name| self.visit_name(index, name, action));
        visits.buffer_unordered(MAX_CONCURRENT_READS).flat_map(stream::iter).collect().await
    }

    /// Returns `None` if a quorum confirms that `name` has no release.
    async fn visit_name(&self, index: &Index, name: String, action: Action) -> Option<ReleaseInfo> {
        let record_index = derive_record_index(&self.seed, &name);
        let latest = match index.records.get(&record_index) {
            Some(cached) if cached.is_fired() => Ok(cached.clone()),
            _ => self
                .read_latest_version(index, record_index)
                .await
                .transpose()?
                .map(|(_, record)| record),
        };
        let is_set_unresolved = index.intents.contains(&Intent::for_release(record_index));
        let mut record = match latest {
            Ok(record)
                if action == Action::Query
                    || record.as_release().is_some()
                    || !is_set_unresolved =>
            {
                record
            }
            Err(error) if action == Action::Query => {
                return Some(ReleaseInfo { name, terms: None, state: Err(error) });
            }
            // A check-in names no version, so it needs no read.
            _ => {
                let cached = index.records.get(&record_index).and_then(CachedRecord::as_release);
                let interval_ms = cached.map_or(0, |release| release.policy.interval_ms);
                let state = self
                    .save_check_in(record_index, interval_ms, 0)
                    .await
                    .map(|_| ReleaseState::Postponed);
                return Some(ReleaseInfo { name, terms: None, state });
            }
        };
        let release = record.as_release().cloned();
        let mut state = match &release {
            Some(_) if record.is_fired() => Some(Err(VaultError::Fired)),
            Some(release) => Some(self.visit_policy(record_index, &release.policy, action).await),
            None => None,
        };
        if let Some(release) = &release
            && matches!(state, Some(Err(VaultError::Fired)))
        {
            let was_reported = release.firing == Firing::ReportedByCheckIn;
            state = Some(Ok(ReleaseState::Fired { was_reported }));
            record.record_firing(match action {
                Action::Query => Firing::Seen,
                Action::CheckIn { .. } => Firing::ReportedByCheckIn,
            });
        }
        // The index is only a cache, and a full disk must not hide the outcome.
        let _ = self.cache_records(&[(record_index, record)]);
        let terms = release.map(|release| (release.policy, release.note));
        Some(ReleaseInfo { name, terms, state: state? })
    }

    async fn visit_policy(
        &self,
        record_index: u64,
        policy: &Policy,
        action: Action,
    ) -> Result<ReleaseState, VaultError> {
        let status = match self.query_status(record_index).await {
            Err(error) if error.is_retryable() && action != Action::Query => {
                self.save_check_in(record_index, policy.interval_ms, 0).await?;
                return Ok(ReleaseState::Postponed);
            }
            result => result?,
        };
        let (mut time_ms, mut deadline_ms) =
            (status.time_ms, policy.compute_deadline_ms(status.check_in_ms));
        if let Action::CheckIn { is_spread } = action {
            let max_delay_ms = MAX_SPREAD_MS.min(deadline_ms.saturating_sub(time_ms) / 100);
            let delay_ms = if is_spread { rand::random_range(0..=max_delay_ms) } else { 0 };
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            time_ms += delay_ms;
            let check_in_ms = self.save_check_in(record_index, policy.interval_ms, time_ms).await?;
            deadline_ms = deadline_ms.max(policy.compute_deadline_ms(Some(check_in_ms)));
        }
        Ok(ReleaseState::Pending { deadline_ms, remaining_ms: deadline_ms.saturating_sub(time_ms) })
    }

    /// Returns the saved time.
    async fn save_check_in(
        &self,
        record_index: u64,
        interval_ms: u64,
        min_time_ms: u64,
    ) -> Result<u64, VaultError> {
        let keys = self.derive_keys(record_index);
        let result = self.client.check_in_at(&keys, interval_ms, min_time_ms).await;
        Ok(self.collect_faults(result, |completed| &completed.faults)?.saved.check_in.time_ms)
    }
}
