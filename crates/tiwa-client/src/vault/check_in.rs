//! Lists or postpones all of an owner's releases. A failure of one record never stops the others.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, future::join_all, stream};
use rand::seq::SliceRandom;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{
    Vault, VaultError,
    deadlines::{draw_check_in_delay, limit_spread, schedule_check_ins},
    index::{CachedRecord, Firing, Index, Intent, derive_record_index, normalize_name},
    remote::{MAX_CONCURRENT_READS, delay_read},
};
use crate::{Policy, ReadHint, ReleaseNote, Version};

/// The releases of one owner.
#[derive(Debug)]
pub struct ReleaseReport {
    /// In name order. An unreadable record is listed too, since it may have a release.
    pub releases: Vec<ReleaseInfo>,
    /// Why the catalog was not read completely. Another device's release may then be missing.
    pub catalog_error: Option<VaultError>,
    /// Whether a repair has replaced catalog entries of which nothing survived, until
    /// [`Vault::acknowledge_lost_entries`].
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

/// Names that are visited together.
struct Batch<'a> {
    index: &'a Index,
    is_check_in: bool,
    /// An upper bound on the number of releases.
    release_count: usize,
    /// Bounds the concurrent reads. A delayed check-in holds no permit.
    read_permits: Semaphore,
}

/// What one record's committee answered.
#[derive(Default)]
struct Visit {
    name: String,
    record_index: u64,
    /// The latest version, if it was read.
    version: Option<Version>,
    check_in_ms: Option<u64>,
    /// When this call saved a check-in.
    saved_at: Option<Instant>,
    /// `None` if a quorum confirmed that there is no release.
    state: Option<Result<ReleaseState, VaultError>>,
}

impl<'a> Batch<'a> {
    fn new(index: &'a Index, is_check_in: bool, release_count: usize) -> Self {
        Self {
            index,
            is_check_in,
            release_count,
            read_permits: Semaphore::new(MAX_CONCURRENT_READS),
        }
    }
}

impl Vault {
    /// Lists the releases with their deadlines. This is not a check-in.
    pub async fn list_releases(&self) -> Result<ReleaseReport, VaultError> {
        self.visit_releases(false, Duration::ZERO).await
    }

    /// Lists the releases as this device last saw them, and reads only those that seem overdue.
    /// Another device may since have set one, or brought a deadline forward.
    pub async fn list_cached_releases(&self) -> Result<ReleaseReport, VaultError> {
        let index = self.state.load_index()?;
        let records = index.records.values().filter(|record| record.as_release().is_some());
        let mut names: BTreeSet<_> =
            records.filter_map(|record| Some(record.get_name()?.to_owned())).collect();
        let mut visits = Vec::new();
        for due in self.list_cached_deadlines(&index) {
            let (name, deadline_ms, remaining_ms) = (due.name, due.deadline_ms, due.remaining_ms);
            if remaining_ms > 0 && names.remove(&name) {
                let record_index = derive_record_index(&self.seed, &name);
                let version = index.records.get(&record_index).map(|record| record.version);
                let state = Some(Ok(ReleaseState::Pending { deadline_ms, remaining_ms }));
                visits.push(Visit { name, record_index, version, state, ..Visit::default() });
            }
        }
        visits.extend(self.visit_unscheduled(&index, names, false, 0, Duration::ZERO).await);
        Ok(self.build_report(&index, visits, false).await)
    }

    /// Brings one record up to date in the cache, and lists its release, if any. It first waits up to
    /// 1 s, because a browser aligns the timers of a hidden page to seconds.
    pub async fn refresh_record(&self, name: &str) -> Result<ReleaseReport, VaultError> {
        let index = self.state.load_index()?;
        let visit =
            self.visit_name(&Batch::new(&index, false, 2), normalize_name(name)?, None).await;
        if visit.version > index.records.get(&visit.record_index).map(|record| record.version) {
            // A failed download must not hide the deadline that was read.
            let _ = self.refresh_records(vec![visit.record_index]).await;
        }
        Ok(self.build_report(&self.state.load_index()?, vec![visit], false).await)
    }

    /// Postpones every pending release, those of other devices included, to its interval from now.
    /// All are postponed only if no state is an error and there is no `catalog_error`.
    ///
    /// It has its own connection, and pauses the chunk transfers of every process on this state.
    pub async fn check_in(&self) -> Result<ReleaseReport, VaultError> {
        self.check_in_over(Duration::ZERO).await
    }

    /// Like [`Self::check_in`], at random times within `spread`, or within 1% of the time until the
    /// earliest cached deadline if that is less. It spreads the reads of the records without a release
    /// too. A deadline that another device has since set or brought forward may pass meanwhile.
    pub async fn check_in_over(&self, spread: Duration) -> Result<ReleaseReport, VaultError> {
        let vault = self.fork_connection();
        let report = tokio::select! {
            biased;
            never = self.pause_transfers() => match never {},
            report = vault.visit_releases(true, spread) => report,
        };
        // The checkpoint is only a cache, and a full disk must not hide the outcome.
        let _ = vault.close().await;
        report
    }

    /// The releases that this device knows do not wait for the catalog, and no check-in waits for
    /// the download of a record.
    async fn visit_releases(
        &self,
        is_check_in: bool,
        spread: Duration,
    ) -> Result<ReleaseReport, VaultError> {
        let index = self.state.load_index()?;
        self.store_own_terms(&index);
        let deadlines = self.list_cached_deadlines(&index);
        let schedule = schedule_check_ins(&deadlines, spread, &mut rand::rng());
        let spread = limit_spread(&deadlines, spread);
        let visit_known = async {
            let batch = Batch::new(&index, is_check_in, schedule.len());
            let mut visits = Vec::new();
            for (name, delay) in &schedule {
                visits.push(self.visit_name(&batch, name.clone(), is_check_in.then_some(*delay)));
            }
            join_all(visits).await
        };
        let visit_others = async {
            let catalog_error = self.refresh_catalog().await.err();
            let index = self.state.load_index()?;
            let known_names = schedule.iter().map(|(name, _)| name.clone()).collect();
            let listed_names = index.list_names();
            let visit_names =
                |names| self.visit_unscheduled(&index, names, is_check_in, schedule.len(), spread);
            // One unavailable entry must not hide the releases of the entries after it.
            let visit_unlisted = async {
                match catalog_error {
                    Some(_) => {
                        visit_names(&self.scan_readable_names(&index).await - &listed_names).await
                    }
                    None => Vec::new(),
                }
            };
            let (mut visits, unlisted_visits) =
                tokio::join!(visit_names(&listed_names - &known_names), visit_unlisted);
            visits.extend(unlisted_visits);
            Ok::<_, VaultError>((visits, catalog_error, index))
        };
        let (mut visits, others) = tokio::join!(visit_known, visit_others);
        let (other_visits, catalog_error, index) = others?;
        visits.extend(other_visits);
        Ok(ReleaseReport { catalog_error, ..self.build_report(&index, visits, is_check_in).await })
    }

    async fn build_report(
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
        ReleaseReport { releases, catalog_error: None, has_lost_entries: index.has_lost_entries() }
    }

    /// Visits `names` in random order, beside `scheduled_count` releases with a cached deadline.
    async fn visit_unscheduled(
        &self,
        index: &Index,
        names: BTreeSet<String>,
        is_check_in: bool,
        scheduled_count: usize,
        spread: Duration,
    ) -> Vec<Visit> {
        let mut names = Vec::from_iter(names);
        names.shuffle(&mut rand::rng());
        let batch = &Batch::new(index, is_check_in, scheduled_count + names.len());
        let visit_after_delay = |name: String| async move {
            if !spread.is_zero() && had_no_release(index, derive_record_index(&self.seed, &name)) {
                tokio::time::sleep(spread.mul_f64(rand::random())).await;
            }
            self.visit_name(batch, name, None).await
        };
        join_all(names.into_iter().map(visit_after_delay)).await
    }

    /// With a `scheduled_delay`, every request waits for it. Otherwise the deadline is read first.
    async fn visit_name(
        &self,
        batch: &Batch<'_>,
        name: String,
        scheduled_delay: Option<Duration>,
    ) -> Visit {
        let record_index = derive_record_index(&self.seed, &name);
        let cached = batch.index.records.get(&record_index);
        let mut visit = Visit { name, record_index, ..Visit::default() };
        if let Some(fired) = cached.filter(|record| record.is_fired()) {
            return Visit {
                version: Some(fired.version),
                state: Some(Err(VaultError::Fired)),
                ..visit
            };
        }
        if let Some(delay) = scheduled_delay.filter(|delay| !delay.is_zero()) {
            tokio::time::sleep(delay).await;
        }
        let permit = batch.read_permits.acquire().await.expect("the semaphore is never closed");
        let spread_count = if scheduled_delay.is_some() { 1 } else { batch.release_count };
        delay_read(spread_count).await;
        let header = self.read_checked(record_index, cached, ReadHint::HeaderOnly).await;
        visit.version = header.as_ref().ok().and_then(|header| header.version);
        let is_set_unresolved = batch.index.intents.contains(&Intent::for_release(record_index));
        let state = match header.map(|header| header.release) {
            Ok(Some(release)) if release.is_fired => Err(VaultError::Fired),
            Ok(Some(release)) => {
                let spread_count = batch.is_check_in.then_some(spread_count);
                self.visit_policy(&mut visit, &release.policy, spread_count, permit).await
            }
            Ok(None) if !(batch.is_check_in && is_set_unresolved) => return visit,
            Err(error) if !batch.is_check_in => Err(error),
            // A check-in names no version, so it needs no read.
            _ => {
                let release = cached.and_then(CachedRecord::as_release);
                let interval_ms = release.map_or(0, |release| release.policy.interval_ms);
                self.save_check_in(&mut visit, interval_ms, 0)
                    .await
                    .map(|()| ReleaseState::Postponed)
            }
        };
        Visit { state: Some(state), ..visit }
    }

    /// With a `spread_count` it checks in, delayed as one of that many releases.
    async fn visit_policy(
        &self,
        visit: &mut Visit,
        policy: &Policy,
        spread_count: Option<usize>,
        read_permit: SemaphorePermit<'_>,
    ) -> Result<ReleaseState, VaultError> {
        let status = match self.query_status(visit.record_index).await {
            Err(error) if error.is_retryable() && spread_count.is_some() => {
                self.save_check_in(visit, policy.interval_ms, 0).await?;
                return Ok(ReleaseState::Postponed);
            }
            result => result?,
        };
        drop(read_permit);
        let mut time_ms = status.time_ms;
        visit.check_in_ms = status.check_in_ms;
        if let Some(spread_count) = spread_count {
            let remaining_ms =
                policy.compute_deadline_ms(visit.check_in_ms).saturating_sub(time_ms);
            let delay = draw_check_in_delay(spread_count, remaining_ms, &mut rand::rng());
            tokio::time::sleep(delay).await;
            time_ms += delay.as_millis() as u64;
            self.save_check_in(visit, policy.interval_ms, time_ms).await?;
        }
        let deadline_ms = policy.compute_deadline_ms(visit.check_in_ms);
        Ok(ReleaseState::Pending { deadline_ms, remaining_ms: deadline_ms.saturating_sub(time_ms) })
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

    async fn save_check_in(
        &self,
        visit: &mut Visit,
        interval_ms: u64,
        min_time_ms: u64,
    ) -> Result<(), VaultError> {
        let keys = self.derive_keys(visit.record_index);
        let result = self.client.check_in_at(&keys, interval_ms, min_time_ms).await;
        let saved = self.collect_faults(result, |completed| &completed.faults)?.saved;
        visit.check_in_ms = visit.check_in_ms.max(Some(saved.check_in.time_ms));
        visit.saved_at = Some(Instant::now());
        Ok(())
    }
}

/// Whether this device has seen the record without a release, and has not tried to set one since.
fn had_no_release(index: &Index, record_index: u64) -> bool {
    let cached = index.records.get(&record_index);
    cached.is_some_and(|record| record.as_content().is_some() && record.as_release().is_none())
        && !index.intents.contains(&Intent::for_release(record_index))
}

#[cfg(test)]
mod tests {
    use super::{
        super::index::{CachedValue, ContentSummary},
        *,
    };

    #[test]
    fn unknown_record_and_unresolved_release_are_not_delayed() {
        let (name, digest) = (String::new(), Default::default());
        let content =
            CachedValue::Content(ContentSummary { name, size_bytes: 0, digest, is_seen: true });
        let version = Version { counter: 1, random: 0 };
        let records = [content.clone(), content, CachedValue::Deleted].map(|value| CachedRecord {
            version,
            value,
            proof: None,
        });
        let index =
            Index { records: (0..).zip(records).collect(), intents: vec![Intent::for_release(1)] };
        let is_delayed = [0, 1, 2, 3].map(|record_index| had_no_release(&index, record_index));
        assert_eq!(is_delayed, [true, false, false, false]);
    }
}
