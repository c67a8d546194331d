//! Reads one record's release, and in a check-in postpones it.

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use super::{
    ReleaseInfo, ReleaseState, Vault, VaultError,
    check_in::{CheckInProgress, Pass, ReadPermit},
    deadlines::draw_check_in_delay,
    index::{CachedRecord, Intent, derive_record_index},
    release_index::{ReleaseEntry, ReleaseIndex},
    remote::delay_read,
};
use crate::{ClientError, OperationError, Policy, ReadHint, Version};

/// A record that has a release, according to the cache or the release index.
pub struct Target {
    pub name: String,
    /// The number of releases that are visited together.
    pub release_count: usize,
    /// Whether the whole visit is delayed. Otherwise the deadline is read before any delay.
    pub is_scheduled: bool,
    /// Scales the random extension if no policy is readable or cached.
    pub interval_ms: u64,
}

/// What one record's committee answered.
#[derive(Default)]
pub struct Visit {
    pub name: String,
    pub record_index: u64,
    /// How many of the name's records this device knew to be replaced, before the visit.
    pub successor_count: u32,
    /// The latest version, if it was read.
    pub version: Option<Version>,
    /// Like `version`, but never taken from the cache.
    pub reported_version: Option<Version>,
    /// The policy of that version.
    pub policy: Option<Policy>,
    pub check_in_ms: Option<u64>,
    /// When this call saved a check-in.
    pub saved_at: Option<Instant>,
    /// Whether the version has no release, but an interrupted [`Vault::set_release`] may set one.
    pub has_unresolved_intent: bool,
    /// `None` if a quorum confirmed that there is no release.
    pub state: Option<Result<ReleaseState, VaultError>>,
}

impl Target {
    pub fn new(name: String, release_count: usize) -> Self {
        Self { name, release_count, is_scheduled: false, interval_ms: 0 }
    }
}

/// The part of a [`Visit`] that the release index needs.
pub struct VisitedVersion {
    pub name: String,
    pub record_index: u64,
    pub version: Option<Version>,
    /// Present if a release was read.
    pub entry: Option<ReleaseEntry>,
    /// Whether a quorum confirmed that there is no release.
    pub is_cancelled: bool,
}

impl Visit {
    fn report_saved_check_in(&self, pass: &Pass<'_>) {
        if let (Some(Ok(state)), Some(_)) = (&self.state, self.saved_at) {
            let release =
                ReleaseInfo { name: self.name.clone(), terms: None, lock: None, state: Ok(*state) };
            pass.report_progress(CheckInProgress::Saved(Box::new(release)));
        }
    }

    pub fn to_version(&self) -> VisitedVersion {
        let entry = self.version.zip(self.policy).map(|(base_version, policy)| ReleaseEntry {
            base_version,
            interval_ms: policy.interval_ms,
        });
        let Self { record_index, version, .. } = *self;
        let (name, is_cancelled) = (self.name.clone(), self.state.is_none());
        VisitedVersion { name, record_index, version, entry, is_cancelled }
    }
}

impl Vault {
    /// Retries as `pass` allows, and reports a saved check-in at once. The caller then calls
    /// [`Self::resolve_release_intent`].
    pub(super) async fn visit_until_answered(&self, pass: &Pass<'_>, target: Target) -> Visit {
        let mut outage = pass.create_outage();
        loop {
            let mut visit = self.visit_record(pass, &target).await;
            visit.state = match visit.state.take() {
                Some(Err(error)) => match pass.wait_for_retry(&mut outage, error).await {
                    Ok(()) => continue,
                    Err(error) => Some(Err(error)),
                },
                state => state,
            };
            visit.report_saved_check_in(pass);
            return visit;
        }
    }

    /// Repeats each of `visits` that found a firing in a record which has since proved to have a
    /// successor. The release index can show that while the successor itself is unreadable.
    pub(super) async fn repeat_outdated_visits(&self, pass: &Pass<'_>, visits: &mut [Visit]) {
        let outdated = visits.iter_mut().filter(|visit| {
            matches!(visit.state, Some(Err(VaultError::Fired)))
                && self.count_successors(visit.record_index) > visit.successor_count
        });
        let repeats = outdated.map(|visit| async {
            *visit = self.visit_until_answered(pass, Target::new(visit.name.clone(), 1)).await;
        });
        join_all(Vec::from_iter(repeats)).await;
    }

    /// Drops the intent of an interrupted [`Self::set_release`] if the visited version, which has no
    /// release, has replaced the base of that write. The base of a change has a release, and that
    /// of a new release is in `index`.
    pub(super) fn resolve_release_intent(
        &self,
        pass: &Pass<'_>,
        visit: &mut Visit,
        index: Option<&ReleaseIndex>,
    ) {
        if !visit.has_unresolved_intent {
            return;
        }
        let cached = pass.cache.records.get(&visit.record_index);
        let is_base_replaced = cached.and_then(CachedRecord::as_release).is_some()
            || index.filter(|index| index.is_complete).is_some_and(|index| {
                let entry = index.entries.get(&visit.name);
                entry.zip(visit.version).is_none_or(|(entry, version)| version > entry.base_version)
            });
        if is_base_replaced {
            self.remove_release_intent(visit.record_index);
            visit.state = None;
        }
    }

    async fn visit_record(&self, pass: &Pass<'_>, target: &Target) -> Visit {
        let record_index = derive_record_index(&self.seed, &target.name);
        let cached = pass.cache.records.get(&record_index);
        let cached_policy = cached.and_then(CachedRecord::as_release).map(|release| release.policy);
        let (name, successor_count) = (target.name.clone(), self.count_successors(record_index));
        let mut visit = Visit { name, record_index, successor_count, ..Visit::default() };
        let permit = pass.acquire_read_permit(&self.client).await;
        let spread_count = if target.is_scheduled { 1 } else { target.release_count };
        delay_read(spread_count).await;
        let header = self.read_checked(record_index, cached, ReadHint::HeaderOnly).await;
        if let Ok(header) = &header {
            visit.version = header.version;
            visit.policy = header.release.as_ref().map(|release| release.policy);
        }
        let is_set_unresolved = pass.cache.intents.contains(&Intent::for_release(record_index));
        visit.has_unresolved_intent = is_set_unresolved && header.is_ok() && visit.policy.is_none();
        let is_lost = matches!(header, Err(VaultError::Lost { .. }));
        let state = match header.map(|header| header.release) {
            Ok(Some(release)) if release.is_fired => Err(VaultError::Fired),
            Ok(Some(release)) => {
                self.visit_policy(pass, &mut visit, &release.policy, spread_count, permit).await
            }
            Ok(None) if !(pass.is_check_in && is_set_unresolved) => return visit,
            Err(error @ VaultError::Client(ClientError::GuardUnreachable(_))) => Err(error),
            // The members know of a firing even if they cannot serve the fired version.
            Err(error @ (VaultError::Lost { .. } | VaultError::Unconfirmed))
                if !pass.is_check_in =>
            {
                match self.query_status(record_index).await {
                    Err(VaultError::Fired) => Err(VaultError::Fired),
                    _ => Err(error),
                }
            }
            Err(error) if !pass.is_check_in => Err(error),
            // A check-in names no version, so it needs no read.
            header => {
                drop(permit);
                let interval_ms =
                    cached_policy.map_or(target.interval_ms, |policy| policy.interval_ms);
                let result = self.save_check_in(&mut visit, interval_ms, (0, 0)).await;
                // It covers any surviving version, and a write that is still in flight. But no
                // release that can fire was read.
                result.and(header).and(Err(VaultError::UnfinishedRelease))
            }
        };
        visit.reported_version = visit.version;
        // A loss of data can undo a firing, and another device can then renew the release. The cache
        // therefore counts only if the record is lost, or is unavailable in a network without a loss.
        if let Some(fired) = cached.filter(|record| record.is_fired())
            && visit.policy.is_none()
            && state.is_err()
            && !self.has_successor(record_index, fired.version)
            && (is_lost || self.network().list_data_losses().is_empty())
        {
            let (version, state) = (Some(fired.version), Some(Err(VaultError::Fired)));
            return Visit { version, policy: cached_policy, state, ..visit };
        }
        // The fired version will never be cached, so the cached release records its firing.
        if is_lost
            && matches!(state, Err(VaultError::Fired))
            && let Some(record) = cached.filter(|_| cached_policy.is_some())
        {
            visit.version = Some(record.version);
        }
        Visit { state: Some(state), ..visit }
    }

    /// A check-in is delayed as one of `spread_count` releases.
    async fn visit_policy(
        &self,
        pass: &Pass<'_>,
        visit: &mut Visit,
        policy: &Policy,
        spread_count: usize,
        read_permit: ReadPermit,
    ) -> Result<ReleaseState, VaultError> {
        let status = match self.query_status(visit.record_index).await {
            Err(error) if error.is_retryable() && pass.is_check_in => {
                self.save_check_in(visit, policy.interval_ms, (0, 0)).await?;
                // A lead needs the committee's time.
                return pass.until_ms.map_or(Ok(ReleaseState::Postponed), |_| Err(error));
            }
            result => result?,
        };
        drop(read_permit);
        let mut time_ms = status.time_ms;
        visit.check_in_ms = status.check_in_ms;
        if pass.is_check_in {
            let remaining_ms =
                policy.compute_deadline_ms(visit.check_in_ms).saturating_sub(time_ms);
            let delay = draw_check_in_delay(spread_count, remaining_ms, &mut rand::rng());
            sleep(delay).await;
            time_ms += delay.as_millis() as u64;
            let min_time_ms = time_ms + policy.check_in_offset_ms;
            let lead_ms = pass.compute_lead_ms(time_ms, policy.interval_ms);
            self.save_check_in(visit, policy.interval_ms, (min_time_ms, lead_ms)).await?;
        }
        let deadline_ms = policy.compute_deadline_ms(visit.check_in_ms);
        Ok(ReleaseState::Pending { deadline_ms, remaining_ms: deadline_ms.saturating_sub(time_ms) })
    }

    pub(super) async fn save_check_in(
        &self,
        visit: &mut Visit,
        interval_ms: u64,
        (min_time_ms, lead_ms): (u64, u64),
    ) -> Result<(), VaultError> {
        let keys = self.derive_keys(visit.record_index);
        let result =
            self.client.check_in_ahead(keys.into(), interval_ms, min_time_ms, lead_ms).await;
        if let Err(ClientError::Operation { error: OperationError::Fired(version), .. }) = result {
            visit.version = visit.version.or(Some(version));
        }
        let saved = self.collect_faults(result, |completed| &completed.faults)?.saved;
        visit.check_in_ms = visit.check_in_ms.max(Some(saved.check_in.time_ms));
        visit.saved_at = Some(Instant::now());
        Ok(())
    }
}
