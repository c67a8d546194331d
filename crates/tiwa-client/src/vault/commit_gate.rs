//! Stages a version while the reads and writes that its commit depends on are still running.
//!
//! A version that is only staged never becomes visible, so staging needs no permission.

use std::{future::pending, pin::pin, time::Duration};

use futures_util::future::maybe_done;
use tiwa_protocol::register::CONTENTION_TIMEOUT;
use tokio::{
    sync::{Notify, watch},
    time::sleep,
};

use super::VaultError;

/// A version that has been staged for this long is abandoned, because its commit must reach the
/// members before a concurrent writer stops waiting for it.
const MAX_COMMIT_DELAY: Duration = CONTENTION_TIMEOUT.saturating_sub(Duration::from_secs(3));

/// Holds back the commits of one call of [`Self::run_write`].
#[derive(Default)]
pub struct CommitGate {
    staged: Notify,
    is_open: watch::Sender<bool>,
    is_committing: watch::Sender<bool>,
}

impl CommitGate {
    /// Returns a gate that holds nothing back.
    pub fn new_open() -> Self {
        Self { is_open: watch::Sender::new(true), ..Self::default() }
    }

    pub fn is_open(&self) -> bool {
        *self.is_open.borrow()
    }

    /// The write's commit barrier.
    pub async fn wait_until_open(&self) {
        self.staged.notify_one();
        let _ = self.is_open.subscribe().wait_for(|&is_open| is_open).await;
    }

    /// Says that the write is staged, and that its commit is being sent.
    pub fn announce_commit(&self) {
        self.is_committing.send_replace(true);
    }

    pub async fn wait_for_commit(&self) {
        let _ = self.is_committing.subscribe().wait_for(|&is_committing| is_committing).await;
    }

    /// Runs `write` beside `check`, and opens the gate if that returns true. Returns `None`, after the
    /// end of `check`, if it has abandoned `write` without a commit.
    pub async fn run_write<Output>(
        &self,
        write: impl Future<Output = Output>,
        check: impl Future<Output = Result<bool, VaultError>>,
    ) -> Result<Option<Output>, VaultError> {
        let (mut check, mut write) = (pin!(check), Box::pin(maybe_done(write)));
        let advance_write = async {
            write.as_mut().await;
            pending().await
        };
        let expiry = async {
            self.staged.notified().await;
            sleep(MAX_COMMIT_DELAY).await;
        };
        let is_allowed = tokio::select! {
            biased;
            // After a suspension, both this and `check` are ready.
            () = expiry => None,
            is_allowed = &mut check => Some(is_allowed?),
            () = advance_write => None,
        };
        match is_allowed {
            Some(true) => {
                self.is_open.send_replace(true);
                write.as_mut().await;
                Ok(write.as_mut().take_output())
            }
            Some(false) => Ok(None),
            None => {
                // `check` may need the operation permit that `write` holds.
                drop(write);
                check.await.map(|_| None)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn write_commits_only_after_a_timely_and_successful_check() {
        for (delay_s, result, expected) in [
            (1, Some(true), Some(true)),
            (1, Some(false), Some(false)),
            (1, None, None),
            (8, Some(true), Some(false)),
            (8, None, None),
        ] {
            let (gate, mut has_committed) = (CommitGate::default(), false);
            let write = async {
                gate.wait_until_open().await;
                has_committed = true;
            };
            let check = async {
                sleep(Duration::from_secs(delay_s)).await;
                result.ok_or(VaultError::Fired)
            };
            let output = gate.run_write(write, check).await;
            assert_eq!(output.ok().map(|output| output.is_some()), expected);
            assert_eq!(has_committed, expected == Some(true));
        }
    }
}
