//! Reads each locked release, and in a check-in postpones it.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use super::{
    ApproachingDeadline, ReleaseInfo, ReleaseLock, ReleaseState, Vault, VaultError,
    check_in::{CheckInProgress, Pass},
    deadlines::draw_check_in_delay,
    index::Firing,
    lock_list::{CachedLock, LockEntries, LockEntry, merge_lock},
    release_index::ReleaseIndex,
    remote::delay_read,
};
use crate::ReadHint;

/// What the committee of one locked release answered.
pub struct LockVisit {
    entry: LockEntry,
    check_in_ms: Option<u64>,
    answered_at: Instant,
    /// `None` if a quorum confirmed that there is no release.
    state: Option<Result<ReleaseState, VaultError>>,
}

impl LockEntry {
    fn describe(&self, state: Result<ReleaseState, VaultError>) -> ReleaseInfo {
        let lock = ReleaseLock {
            final_deadline_ms: self.compute_final_deadline_ms(),
            interval_ms: self.interval_ms,
        };
        ReleaseInfo { name: self.name.clone(), terms: None, lock: Some(lock), state }
    }

    fn compute_state(&self, check_in_ms: Option<u64>, time_ms: u64) -> ReleaseState {
        let deadline_ms = self.compute_deadline_ms(check_in_ms);
        ReleaseState::Pending { deadline_ms, remaining_ms: deadline_ms.saturating_sub(time_ms) }
    }
}

impl Vault {
    /// Visits the cached `locks`, each at a random time within `spread` and 1% of its remaining time.
    /// `other_count` ordinary releases are visited with them.
    pub(super) async fn visit_cached_locks(
        &self,
        pass: &Pass<'_>,
        locks: Vec<CachedLock>,
        (spread, other_count): (Duration, usize),
    ) -> Vec<LockVisit> {
        let release_count = locks.len() + other_count;
        let visits = locks.into_iter().map(|lock| {
            let spread = if pass.is_check_in { spread } else { Duration::ZERO };
            self.visit_lock(pass, lock.entry, (spread, release_count))
        });
        join_all(visits).await
    }

    /// Retries as `pass` allows, and reports a saved check-in at once.
    pub(super) async fn visit_lock(
        &self,
        pass: &Pass<'_>,
        entry: LockEntry,
        mut spread: (Duration, usize),
    ) -> LockVisit {
        let mut visit =
            LockVisit { entry, check_in_ms: None, answered_at: Instant::now(), state: None };
        let mut outage = pass.create_outage();
        visit.state = loop {
            match self.attempt_lock_visit(pass, &mut visit, std::mem::take(&mut spread)).await {
                Ok(state) => break state.map(Ok),
                Err(error) => match pass.wait_for_retry(&mut outage, error).await {
                    Ok(()) => continue,
                    Err(error) => break Some(Err(error)),
                },
            }
        };
        visit.answered_at = Instant::now();
        if let (true, Some(Ok(state))) = (pass.is_check_in, &visit.state) {
            pass.report_progress(CheckInProgress::Saved(Box::new(
                visit.entry.describe(Ok(*state)),
            )));
        }
        visit
    }

    async fn attempt_lock_visit(
        &self,
        pass: &Pass<'_>,
        visit: &mut LockVisit,
        (spread, release_count): (Duration, usize),
    ) -> Result<Option<ReleaseState>, VaultError> {
        let (keys, entry) = (visit.entry.build_header_keys(), &mut visit.entry);
        let activity = pass.start_activity();
        delay_read(release_count).await;
        let (header, status) = tokio::join!(
            self.client.read(&keys, ReadHint::HeaderOnly),
            self.query_status_by_keys(&keys)
        );
        let header = self.collect_faults(header, |read| &read.faults).map_err(VaultError::from);
        let mut time_ms = match status {
            Ok(status) => {
                visit.check_in_ms = status.check_in_ms;
                Ok(status.time_ms)
            }
            Err(VaultError::Fired) => return Err(VaultError::Fired),
            Err(error) => Err(error),
        };
        match &header {
            Ok(read) if read.release.is_some() => entry.is_saved = true,
            Ok(read) if read.version.is_some() || entry.is_saved => return Ok(None),
            // A write that arrived now would fire at once, so no check-in could help.
            Ok(_) if time_ms.as_ref().is_ok_and(|&it| it > entry.first_deadline_ms) => {
                return Ok(None);
            }
            Ok(_) => return Err(VaultError::UnfinishedLock),
            Err(_) => {}
        }
        if !pass.is_check_in {
            return Ok(Some(entry.compute_state(visit.check_in_ms, header.and(time_ms)?)));
        }
        drop(activity);
        if let Ok(time_ms) = &mut time_ms {
            let remaining_ms =
                entry.compute_deadline_ms(visit.check_in_ms).saturating_sub(*time_ms);
            let delay = draw_check_in_delay(release_count, remaining_ms, &mut rand::rng())
                .max(spread.min(Duration::from_millis(remaining_ms / 100)).mul_f64(rand::random()));
            sleep(delay).await;
            *time_ms += delay.as_millis() as u64;
        }
        // A check-in names no version, so it needs neither read.
        let (_activity, key) = (pass.start_activity(), entry.build_check_in_key());
        let min_time_ms = *time_ms.as_ref().unwrap_or(&0);
        let lead_ms = time_ms.as_ref().map_or(0, |&it| pass.compute_lead_ms(it, entry.interval_ms));
        let result = self.client.check_in_ahead(key, entry.interval_ms, min_time_ms, lead_ms).await;
        let saved = self.collect_faults(result, |completed| &completed.faults)?.saved;
        visit.check_in_ms = visit.check_in_ms.max(Some(saved.check_in.time_ms));
        header?;
        let time_ms = match time_ms {
            // A lead needs the committee's time.
            Err(_) if pass.until_ms.is_none() => self.estimate_network_time_ms(),
            result => result?,
        };
        Ok(Some(entry.compute_state(visit.check_in_ms, time_ms)))
    }

    /// Caches what `visits` found. Returns the releases, and the names of the cancelled ones. Of two
    /// visits of one release, the one with the later final deadline counts.
    pub(super) fn report_locks(
        &self,
        mut visits: Vec<LockVisit>,
    ) -> (Vec<ReleaseInfo>, Vec<String>) {
        visits.sort_by_key(|it| {
            (*it.entry.get_record_id().expose_bytes(), !it.entry.compute_final_deadline_ms())
        });
        visits.dedup_by_key(|visit| visit.entry.get_record_id());
        let previous = self.load_cached_locks();
        // A full disk must not hide the outcome.
        let _ = self.update_cached_locks(|cached| {
            for LockVisit { entry, check_in_ms, state, .. } in &visits {
                let record_id = entry.get_record_id();
                let lock =
                    cached.entry(record_id).or_insert_with(|| CachedLock::new(entry.clone()));
                lock.entry.merge(entry);
                lock.check_in_ms = lock.check_in_ms.max(*check_in_ms);
                match state {
                    None => _ = cached.remove(&record_id),
                    Some(Err(VaultError::Fired)) => lock.firing = lock.firing.max(Firing::Seen),
                    Some(Ok(_)) => lock.firing = Firing::NotSeen,
                    Some(Err(_)) => {}
                }
            }
        });
        let (mut releases, mut cancelled_names) = (Vec::new(), Vec::new());
        for LockVisit { entry, answered_at, state, .. } in visits {
            let firing = previous.get(&entry.get_record_id()).map(|lock| lock.firing);
            let state = match state {
                None => {
                    cancelled_names.extend(firing.and(Some(entry.name)).filter(|_| entry.is_saved));
                    continue;
                }
                Some(Err(VaultError::Fired)) => {
                    Ok(ReleaseState::Fired { is_new: firing < Some(Firing::Acknowledged) })
                }
                Some(Ok(ReleaseState::Pending { deadline_ms, remaining_ms })) => {
                    let age_ms = answered_at.elapsed().as_millis() as u64;
                    let remaining_ms = remaining_ms.saturating_sub(age_ms);
                    Ok(ReleaseState::Pending { deadline_ms, remaining_ms })
                }
                Some(state) => state,
            };
            releases.push(entry.describe(state));
        }
        (releases, cancelled_names)
    }

    /// Brings both saved lists up to date with `visits`, unless `listed` already is.
    pub(super) async fn reconcile_locks(
        &self,
        listed: Option<LockEntries>,
        visits: &[LockVisit],
    ) -> Result<(), VaultError> {
        let update = |locks: &mut LockEntries| {
            let previous = locks.clone();
            for visit in visits {
                match visit.state {
                    None => _ = locks.remove(&visit.entry.get_record_id()),
                    Some(_) => merge_lock(locks, &visit.entry),
                }
            }
            *locks != previous
        };
        if listed.is_none_or(|mut listed| !update(&mut listed)) {
            return Ok(());
        }
        self.update_both_indexes(|index: &mut ReleaseIndex| Ok(update(&mut index.locks))).await
    }

    pub(super) fn describe_cached_locks(&self) -> impl Iterator<Item = ReleaseInfo> {
        let time_ms = self.estimate_network_time_ms();
        self.load_cached_locks().into_values().map(
            move |CachedLock { entry, check_in_ms, firing }| {
                entry.describe(Ok(match firing {
                    Firing::NotSeen => entry.compute_state(check_in_ms, time_ms),
                    _ => ReleaseState::Fired { is_new: firing < Firing::Acknowledged },
                }))
            },
        )
    }

    pub(super) fn list_cached_lock_deadlines(&self) -> Vec<ApproachingDeadline> {
        let deadlines = self.describe_cached_locks().filter_map(|release| {
            let Ok(ReleaseState::Pending { deadline_ms, remaining_ms }) = release.state else {
                return None;
            };
            let lock = release.lock?;
            Some(ApproachingDeadline {
                name: release.name,
                deadline_ms,
                remaining_ms,
                is_final: deadline_ms >= lock.final_deadline_ms,
                interval_ms: lock.interval_ms,
                version: None,
            })
        });
        deadlines.collect()
    }

    pub(super) fn acknowledge_lock_firings(&self, names: &[String]) -> Result<(), VaultError> {
        self.update_cached_locks(|cached| {
            for lock in cached.values_mut().filter(|lock| lock.firing == Firing::Seen) {
                if names.contains(&lock.entry.name) {
                    lock.firing = Firing::Acknowledged;
                }
            }
        })
    }
}
