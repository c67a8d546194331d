//! Postpones another owner's releases with that owner's check-in key.

use futures_util::future::join_all;
use tokio::{sync::Semaphore, time::Instant};

use super::{
    CheckInOptions, CheckInProgress, CheckInWords, ReleaseInfo, ReleaseLock, ReleaseReport,
    ReleaseState, Vault, VaultError, check_in::Pass, index::Index, key_list::ListedRelease,
    remote::delay_read,
};

const MAX_CONCURRENT_CHECK_INS: usize = 16;

impl Vault {
    /// Postpones every release of the owner of `key`. It uses only this vault's connection, and stores
    /// nothing. Of `options` only the retry timeout applies.
    ///
    /// The report numbers the releases. A deadline in it is the earliest that the release can have.
    pub async fn check_in_with_key(
        &self,
        key: &CheckInWords,
        options: CheckInOptions,
        on_progress: impl Fn(CheckInProgress) + Sync,
    ) -> Result<ReleaseReport, VaultError> {
        let pass = &Pass::new(Index::default(), true, options.retry_timeout, &on_progress);
        let read_list = || async {
            let read_time = async { Ok(self.client.get_network_time_ms().await?) };
            tokio::try_join!(self.read_key_list(key), read_time)
        };
        let (listed, start_time_ms) = pass.repeat_until_answered(read_list).await?;
        let (started_at, permits) = (Instant::now(), &Semaphore::new(MAX_CONCURRENT_CHECK_INS));
        let (release_count, width) = (listed.len(), listed.len().to_string().len());
        let check_ins = listed.iter().zip(1..).map(|(release, number): (_, usize)| async move {
            delay_read(release_count).await;
            let check_in = || async {
                let _permit = permits.acquire().await;
                let time_ms = start_time_ms + started_at.elapsed().as_millis() as u64;
                self.postpone_listed_release(release, time_ms).await
            };
            let state = match pass.repeat_until_answered(check_in).await {
                Err(VaultError::Fired) => Ok(ReleaseState::Fired { is_new: false }),
                state => state,
            };
            let lock = release.locked_deadline_ms.map(|first_deadline_ms| ReleaseLock {
                final_deadline_ms: first_deadline_ms
                    .max(release.delegation.max_time_ms.saturating_add(release.interval_ms)),
                interval_ms: release.interval_ms,
            });
            let name = format!("release {number:0width$}");
            let describe = |state| ReleaseInfo { name: name.clone(), terms: None, lock, state };
            if let Ok(state @ ReleaseState::Pending { .. }) = state {
                pass.report_progress(CheckInProgress::Saved(Box::new(describe(Ok(state)))));
            }
            describe(state)
        });
        Ok(ReleaseReport::new(join_all(Vec::from_iter(check_ins)).await, &pass.cache))
    }

    async fn postpone_listed_release(
        &self,
        release: &ListedRelease,
        time_ms: u64,
    ) -> Result<ReleaseState, VaultError> {
        let ListedRelease { interval_ms, locked_deadline_ms, .. } = *release;
        let result =
            self.client.check_in_at(release.build_check_in_key(), interval_ms, time_ms).await;
        let saved = self.collect_faults(result, |completed| &completed.faults)?.saved;
        let deadline_ms = match (locked_deadline_ms, saved.check_in.time_ms) {
            (Some(first_ms), signed_ms) => first_ms.max(signed_ms.saturating_add(interval_ms)),
            // The members' time, which includes the policy's offset, is beyond the delegation.
            (None, signed_ms) if signed_ms == release.delegation.max_time_ms => {
                return Err(VaultError::RevokedCheckInKey);
            }
            (None, _) => time_ms.saturating_add(interval_ms),
        };
        Ok(ReleaseState::Pending { deadline_ms, remaining_ms: deadline_ms.saturating_sub(time_ms) })
    }
}
