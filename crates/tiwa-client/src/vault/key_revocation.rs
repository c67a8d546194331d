//! Revokes a check-in key, so that not even a client that has kept its delegations can use them.
//!
//! Each ordinary release is saved again with a higher offset, which puts every time that those
//! delegations allow in the past. See `journal/check-in-key.md`.

use std::{
    future::pending,
    ops::ControlFlow::{self, Break, Continue},
    time::Duration,
};

use futures_util::future::join_all;
use tiwa_protocol::release::draw_extension_ms;
use tokio::sync::{Notify, Semaphore};

use super::{
    ReleaseReport, ReleaseState, ReleaseTerms, Vault, VaultError,
    check_in::Pass,
    check_in_key::KeyState,
    index::{CachedRecord, derive_record_index},
    release::UnfiredContent,
    release_index::ReleaseIndex,
    release_plan::MAX_INTERVAL_MS,
    release_visit::Visit,
    retry::retry_on_conflict,
};
use crate::{Policy, client::WriteOptions, stopwatch::Stopwatch};

/// Below the client's limit on concurrent operations.
const MAX_CONCURRENT_REWRITES: usize = 48;
/// A larger record counts as several, so that about 3 MiB are in flight.
const BYTES_PER_REWRITE: usize = 64 << 10;
/// The longest random extension of a check-in.
const MAX_EXTENSION_MS: u64 = 600_000;

/// The outcome of [`Vault::revoke_check_in_key`].
#[derive(Debug)]
pub struct Revocation {
    /// Whether there was a key, or an unfinished revocation.
    pub had_key: bool,
    /// The revocation is complete if this has no error, [`ReleaseReport::key_error`] included.
    pub check_in: ReleaseReport,
}

/// A root, or a record that this device has not read, counts as 3.
fn compute_permit_count(cached: Option<&CachedRecord>) -> u32 {
    let summary = cached.filter(|record| !record.is_chunked()).and_then(CachedRecord::as_content);
    summary.map_or(3, |summary| 1 + (summary.size_bytes / BYTES_PER_REWRITE) as u32)
}

impl Vault {
    /// Revokes the check-in key, and checks in. Any later check-in completes an interrupted call.
    ///
    /// A locked release cannot be saved again, so a modified client that has used the key can still
    /// postpone that until its final deadline. No deadline is brought forward.
    pub async fn revoke_check_in_key(&self) -> Result<Revocation, VaultError> {
        let remove_key = |index: &mut ReleaseIndex| {
            let state = &mut index.key_state;
            if let Some(key) = state.key.take() {
                state.revoked_key = Some(key);
                state.revocation_count = state.revocation_count.saturating_add(1);
            }
            Ok(state.revoked_key.is_some())
        };
        let had_key = self.update_release_index(remove_key).await?.key_state.revoked_key.is_some();
        let check_in = self.check_in_without_acknowledging(Default::default(), |_| {}).await?;
        Ok(Revocation { had_key, check_in })
    }

    /// Brings the key's list up to date with `index`, and applies its revocations to the releases of
    /// `visits`. It sends no request if the owner has never had a key.
    pub(super) async fn reconcile_key(
        &self,
        pass: &Pass<'_>,
        index: &ReleaseIndex,
        visits: &mut [Visit],
    ) -> Result<(), VaultError> {
        // A revocation that started after the index was read may have missed the postponement.
        let may_be_raced = pass.until_ms.is_some() && index.key_state != KeyState::default();
        let read_index = || self.read_release_index();
        let latest = match may_be_raced {
            true => Some(pass.repeat_until_answered(read_index).await?.index),
            false => None,
        };
        let index = latest.as_ref().unwrap_or(index);
        let KeyState { revocation_count, ref revoked_key, .. } = index.key_state;
        let mut result = self.repair_key_list(index).await;
        if let Some(key) = revoked_key {
            let (backup_result, list_result) =
                tokio::join!(self.back_up_key_state(&index.key_state), self.end_key_list(key));
            result = result.and(backup_result).and(list_result);
        }
        let outdated = visits.iter_mut().filter(|visit| {
            matches!(visit.state, Some(Ok(_)))
                && visit.policy.is_some_and(|it| it.count_revocations() < revocation_count)
        });
        let permits = &Semaphore::new(MAX_CONCURRENT_REWRITES);
        let rewrites = outdated.map(|visit| async move {
            let cached = pass.cache.records.get(&visit.record_index);
            let _permit = permits.acquire_many(compute_permit_count(cached)).await;
            Box::pin(self.rewrite_release(pass, visit, revocation_count)).await
        });
        let results = join_all(Vec::from_iter(rewrites)).await;
        results.into_iter().fold(result, Result::and)?;
        if revoked_key.is_some() {
            let end_revocation = |index: &mut ReleaseIndex| {
                let state = &mut index.key_state;
                Ok(state.revocation_count == revocation_count && state.revoked_key.take().is_some())
            };
            self.update_release_index(end_revocation).await?;
        }
        Ok(())
    }

    /// Saves the release of `visit` with the offset of `revocation_count`, and updates `visit`.
    async fn rewrite_release(
        &self,
        pass: &Pass<'_>,
        visit: &mut Visit,
        revocation_count: u16,
    ) -> Result<(), VaultError> {
        let name = visit.name.as_str();
        let rewrite = || retry_on_conflict((), |()| self.attempt_rewrite(name, revocation_count));
        let Some((old_policy, policy)) = Box::pin(pass.repeat_until_answered(rewrite)).await?
        else {
            return Ok(());
        };
        // A check-in that another device has saved under the old policy meanwhile must still count. So
        // must this postponement, if another device has saved the new policy.
        let query_status = || self.query_status(visit.record_index);
        let status = pass.repeat_until_answered(query_status).await?;
        let earlier_ms = status.check_in_ms.filter(|&it| it < policy.check_in_offset_ms);
        let mut deadline_ms = policy.compute_deadline_ms(status.check_in_ms);
        let lost_deadline_ms = (old_policy.compute_deadline_ms(earlier_ms))
            // The revoked key's latest time, which members still store, counts as a check-in of now.
            .min(
                status.time_ms
                    + policy.interval_ms
                    + MAX_EXTENSION_MS.min(policy.interval_ms / 100),
            )
            .max(pass.until_ms.unwrap_or(0));
        if lost_deadline_ms > deadline_ms {
            let lead_ms = lost_deadline_ms.saturating_sub(status.time_ms + policy.interval_ms);
            let min_time_ms = status.time_ms + policy.check_in_offset_ms;
            self.save_check_in(visit, policy.interval_ms, (min_time_ms, lead_ms)).await?;
            deadline_ms = deadline_ms.max(policy.compute_deadline_ms(visit.check_in_ms));
        }
        let remaining_ms = deadline_ms.saturating_sub(status.time_ms);
        let cached = self.state.load_releases([])?.records.remove(&visit.record_index);
        (visit.version, visit.policy) =
            (visit.version.max(cached.map(|it| it.version)), Some(policy));
        visit.state = Some(Ok(ReleaseState::Pending { deadline_ms, remaining_ms }));
        visit.saved_at = Some(tokio::time::Instant::now());
        Ok(())
    }

    /// Breaks with the old and the new policy, which may be equal, unless no release is pending.
    async fn attempt_rewrite(
        &self,
        name: &str,
        revocation_count: u16,
    ) -> Result<ControlFlow<Option<(Policy, Policy)>>, VaultError> {
        let record_index = derive_record_index(&self.seed, name);
        let stopwatch = Stopwatch::start();
        let reads = tokio::try_join!(
            Box::pin(self.read_unfired_content(name)),
            Box::pin(self.query_status(record_index))
        );
        let (UnfiredContent { record, plaintext, hazard, .. }, status) = match reads {
            Err(VaultError::NotFound | VaultError::Fired) => return Ok(Break(None)),
            reads => reads?,
        };
        // A suspended release gets the offset when its owner renews it.
        let Some(release) = record.as_release().filter(|_| hazard.is_none()) else {
            return Ok(Break(None));
        };
        if release.policy.count_revocations() >= revocation_count {
            return Ok(Break(Some((release.policy, release.policy))));
        }
        let Policy { interval_ms, .. } = release.policy;
        let extension_ms = draw_extension_ms(interval_ms, &mut rand::rng());
        let deadline_ms = (release.policy.compute_deadline_ms(status.check_in_ms))
            .min(status.time_ms + MAX_INTERVAL_MS)
            .max(status.time_ms + interval_ms + extension_ms);
        let keys = self.derive_keys(record_index);
        let mut draft = self.draft_release(&keys, &release.note, deadline_ms, interval_ms)?;
        draft.policy.apply_revocations(revocation_count);
        let (policy, terms) = (draft.policy, ReleaseTerms::new(&draft.policy, &release.note));
        let (content, base_version) = (Some((plaintext, Some(draft))), Some(record.version));
        // After a suspension the new deadline may be near or past, and would void later check-ins.
        let (expiry, options) = (Notify::new(), WriteOptions::default());
        let commit_barrier = async {
            if !stopwatch.is_within(Duration::from_millis(interval_ms / 2)) {
                expiry.notify_one();
                pending::<()>().await;
            }
        };
        // A version that this device has saved and cached would count as consent to unseen terms.
        let is_shown = self.find_unseen_release(record_index, &record)?.is_none();
        let is_seen = record.as_content().is_some_and(|summary| summary.is_seen);
        let write = Box::pin(async {
            if !is_shown {
                return self
                    .save_with_options(&keys, content, base_version, options, commit_barrier)
                    .await
                    .map(drop);
            }
            self.write_with_barrier(
                record_index,
                content,
                base_version,
                is_seen,
                options,
                commit_barrier,
            )
            .await?;
            self.store_seen_terms([(name, terms)]);
            Ok(())
        });
        let result = tokio::select! {
            result = write => result,
            () = expiry.notified() => return Ok(Continue(())),
        };
        match result {
            Err(error) if error.is_conflict() => Ok(Continue(())),
            result => result.map(|()| Break(Some((release.policy, policy)))),
        }
    }
}
