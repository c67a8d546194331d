//! Revokes a check-in key, so that not even a client that has kept its delegations can use them.
//!
//! Each ordinary release is saved again with a higher offset, which puts every time that those
//! delegations allow in the past. See `journal/check-in-key.md`.

use std::ops::ControlFlow::{Break, Continue};

use futures_util::{StreamExt, stream};
use tiwa_protocol::release::draw_extension_ms;

use super::{
    ReleaseReport, ReleaseState, ReleaseTerms, Vault, VaultError, check_in::Pass,
    check_in_key::KeyState, index::derive_record_index, release::UnfiredContent,
    release_index::ReleaseIndex, release_plan::MAX_INTERVAL_MS, release_visit::Visit,
    retry::retry_on_conflict,
};
use crate::Policy;

const MAX_CONCURRENT_REWRITES: usize = 16;

/// The outcome of [`Vault::revoke_check_in_key`].
#[derive(Debug)]
pub struct Revocation {
    /// Whether there was a key, or an unfinished revocation.
    pub had_key: bool,
    /// The revocation is complete if this has no error, [`ReleaseReport::key_error`] included.
    pub check_in: ReleaseReport,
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
        let rewrites = outdated.map(|visit| self.rewrite_release(pass, visit, revocation_count));
        let rewrites = stream::iter(Vec::from_iter(rewrites));
        let results: Vec<_> = rewrites.buffer_unordered(MAX_CONCURRENT_REWRITES).collect().await;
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
        // A check-in that another device has saved under the old policy meanwhile must still count.
        let status = self.query_status(visit.record_index).await?;
        let earlier_ms = status.check_in_ms.filter(|&it| it < policy.check_in_offset_ms);
        let mut deadline_ms = policy.first_deadline_ms;
        let lost_deadline_ms =
            old_policy.compute_deadline_ms(earlier_ms).min(status.time_ms + MAX_INTERVAL_MS);
        if lost_deadline_ms > deadline_ms {
            let lead_ms = lost_deadline_ms.saturating_sub(status.time_ms + policy.interval_ms);
            let min_time_ms = status.time_ms + policy.check_in_offset_ms;
            self.save_check_in(visit, policy.interval_ms, (min_time_ms, lead_ms)).await?;
            deadline_ms = policy.compute_deadline_ms(visit.check_in_ms);
        }
        let remaining_ms = deadline_ms.saturating_sub(status.time_ms);
        let cached = self.state.load_releases([])?.records.remove(&visit.record_index);
        (visit.version, visit.policy) =
            (visit.version.max(cached.map(|it| it.version)), Some(policy));
        visit.state = Some(Ok(ReleaseState::Pending { deadline_ms, remaining_ms }));
        visit.saved_at = Some(tokio::time::Instant::now());
        Ok(())
    }

    /// Breaks with the old and the new policy, unless the release needs no change any more.
    async fn attempt_rewrite(
        &self,
        name: &str,
        revocation_count: u16,
    ) -> Result<std::ops::ControlFlow<Option<(Policy, Policy)>>, VaultError> {
        let record_index = derive_record_index(&self.seed, name);
        let reads = tokio::try_join!(
            Box::pin(self.read_unfired_content(name)),
            Box::pin(self.query_status(record_index))
        );
        let (UnfiredContent { record, plaintext, hazard, .. }, status) = match reads {
            Err(VaultError::NotFound | VaultError::Fired) => return Ok(Break(None)),
            reads => reads?,
        };
        // A suspended release gets the offset when its owner renews it.
        let Some(release) = record.as_release().filter(|release| {
            hazard.is_none() && release.policy.count_revocations() < revocation_count
        }) else {
            return Ok(Break(None));
        };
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
        // A version that this device has saved and cached would count as consent to unseen terms.
        let result = if self.find_unseen_release(record_index, &record)?.is_some() {
            Box::pin(self.save_version(&keys, content, base_version)).await.map(drop)
        } else {
            let is_seen = record.as_content().is_some_and(|summary| summary.is_seen);
            let result = self.write_version(record_index, content, base_version, is_seen).await;
            result.map(|_| self.store_seen_terms([(name, terms)]))
        };
        match result {
            Err(error) if error.is_conflict() => Ok(Continue(())),
            result => result.map(|()| Break(Some((release.policy, policy)))),
        }
    }
}
