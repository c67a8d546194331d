//! The envelopes that this user has found in the feeds.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiwa_protocol::release::feed::PERIOD_MS;

use super::{Vault, VaultError};
use crate::{
    CollectedRelease, DataLoss, FeedCursor, FeedScan, Identity, OpenedEnvelope, Recipient,
    ScanProgress,
};

const INBOX_FILE_NAME: &str = "inbox";
/// Holds the result of [`Vault::load_release_times_ms`].
const TIMES_FILE_NAME: &str = "inbox-times";
/// Holds, for each key of the inbox file, the times of the rollbacks that precede its cursor.
const ROLLBACKS_FILE_NAME: &str = "inbox-rollbacks";

/// Everything that was released to a user.
#[derive(Clone, Debug)]
pub struct Inbox {
    /// Each envelope once, in order of discovery, those of earlier scans included.
    pub envelopes: Vec<OpenedEnvelope>,
    /// The feeds that no guard proved to be complete. Unless this is 0, an envelope may be missing,
    /// and the next scan looks for it again.
    pub unread_feed_count: usize,
    /// The feeds that have lost too many members to confirm their content.
    pub unconfirmed_feed_count: usize,
    /// The older feeds that further steps of the scan will read.
    pub remaining_feed_count: usize,
}

/// The inbox file, a cache with one entry for each sorted set of addresses that was scanned for.
pub type InboxFile = BTreeMap<Vec<Recipient>, Mailbox>;
type RollbacksFile = BTreeMap<Vec<Recipient>, BTreeSet<u64>>;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Mailbox {
    pub cursor: FeedCursor,
    pub envelopes: Vec<OpenedEnvelope>,
}

/// A text is not an `age` identity file. No variant holds a part of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum IdentityFileError {
    /// The line with this number, counted from 1, is neither a comment nor a key.
    #[error("line {0} is not an AGE-SECRET-KEY-1 private key")]
    InvalidLine(usize),
    /// The text has only comments.
    #[error("the file has no key")]
    NoKey,
}

/// Parses an identity file as `age-keygen` writes it.
pub fn parse_identities(text: &str) -> Result<Vec<Identity>, IdentityFileError> {
    let mut identities = Vec::new();
    for (line, line_number) in text.trim_start_matches('\u{feff}').lines().map(str::trim).zip(1..) {
        if !line.is_empty() && !line.starts_with('#') {
            identities.push(line.parse().map_err(|_| IdentityFileError::InvalidLine(line_number))?);
        }
    }
    if identities.is_empty() { Err(IdentityFileError::NoKey) } else { Ok(identities) }
}

/// Returns the latest Unix time at which a feed of `period` can have taken an envelope, given the
/// current Unix time and log time. Log time omits outages, which can only make the result later.
fn compute_latest_delivery_ms(period: u32, time_ms: u64, log_time_ms: u64) -> u64 {
    let period_end_ms = (u64::from(period) + 1) * PERIOD_MS;
    time_ms.saturating_sub(log_time_ms.saturating_sub(period_end_ms))
}

impl Vault {
    /// Returns the `age` recipient that owners name in order to release to this user.
    pub fn get_address(&self) -> Recipient {
        Identity::derive(&self.seed).to_recipient()
    }

    /// Reads what the feeds have gained since this device's last scan. The first scan, and the
    /// first after a rollback, go back to genesis. An interrupted one resumes. It opens envelopes
    /// for this user's address and for `other_identities`, which are not stored.
    pub async fn scan_inbox(&self, other_identities: &[Identity]) -> Result<Inbox, VaultError> {
        let progress = &mut ScanProgress::default();
        loop {
            let inbox = self.scan_inbox_step(other_identities, progress).await?;
            if inbox.remaining_feed_count == 0 {
                return Ok(inbox);
            }
        }
    }

    /// Runs and stores one step of [`Self::scan_inbox`]. Each includes the latest releases.
    pub async fn scan_inbox_step(
        &self,
        other_identities: &[Identity],
        progress: &mut ScanProgress,
    ) -> Result<Inbox, VaultError> {
        let (identities, addresses) = self.list_inbox_keys(other_identities);
        let Mailbox { mut cursor, envelopes } = self.load_mailbox(&addresses)?;
        self.client.connect().await?;
        let rollback_times_ms = self.list_rollback_times_ms();
        let stored: RollbacksFile = self.state.load_cache(ROLLBACKS_FILE_NAME).unwrap_or_default();
        // A rollback reopens feeds that the cursor has closed.
        if !rollback_times_ms.is_subset(stored.get(&addresses).unwrap_or(&BTreeSet::new())) {
            cursor = FeedCursor::default();
        }
        // The results of the earlier steps are gone, or were for other addresses.
        if cursor == FeedCursor::default() {
            *progress = ScanProgress::default();
        }
        // After an error, the next step must not skip the feeds of this one.
        let mut next_progress = std::mem::take(progress);
        let scan = self.client.scan_feeds_step(cursor, &identities, &mut next_progress).await?;
        self.store_release_times(&scan);
        // A concurrent scan can set the cursor back, but envelopes are only added.
        let mut file = self.state.update_cache(INBOX_FILE_NAME, |file: &mut InboxFile| {
            let mailbox = file.entry(addresses.clone()).or_default();
            mailbox.cursor = scan.cursor.clone();
            // The file may have been deleted meanwhile, and the cursor is past `envelopes` too.
            for envelope in envelopes.iter().chain(&scan.opened) {
                if !mailbox.envelopes.contains(envelope) {
                    mailbox.envelopes.push(envelope.clone());
                }
            }
        })?;
        // After a disk error, the next scan starts at genesis again.
        let _ =
            self.state.update_or_replace_cache(ROLLBACKS_FILE_NAME, |file: &mut RollbacksFile| {
                file.insert(addresses.clone(), rollback_times_ms.clone());
                file.retain(|_, times_ms| !times_ms.is_empty());
            });
        *progress = next_progress;
        Ok(Inbox {
            envelopes: file.remove(&addresses).unwrap_or_default().envelopes,
            unread_feed_count: scan.unread_feed_count,
            unconfirmed_feed_count: scan.unconfirmed_feed_count,
            remaining_feed_count: scan.remaining_feed_count,
        })
    }

    /// Maps each [`OpenedEnvelope::get_id`] to a Unix time by which it was released. Feeds record only
    /// the day, so the release can be 24 hours earlier. The sender cannot choose this time.
    ///
    /// It lacks the envelopes that an older version of Tiwa found, and is empty after a disk error.
    pub fn load_release_times_ms(&self) -> BTreeMap<String, u64> {
        self.state.load_cache(TIMES_FILE_NAME).unwrap_or_default()
    }

    /// Returns the identities for which a scan opens envelopes, and their sorted addresses.
    pub(super) fn list_inbox_keys(&self, others: &[Identity]) -> (Vec<Identity>, Vec<Recipient>) {
        let identities =
            [&[Identity::derive(&self.seed)], &self.list_former_identities()[..], others].concat();
        let addresses = BTreeSet::from_iter(identities.iter().map(Identity::to_recipient));
        (identities, addresses.into_iter().collect())
    }

    pub(super) fn load_mailbox(&self, addresses: &[Recipient]) -> Result<Mailbox, VaultError> {
        let mut file: InboxFile = self.state.load_cache(INBOX_FILE_NAME)?;
        Ok(file.remove(addresses).unwrap_or_default())
    }

    fn list_rollback_times_ms(&self) -> BTreeSet<u64> {
        let losses = self.network().list_data_losses().into_iter();
        losses
            .filter(|loss| matches!(loss, DataLoss::Rollback { .. }))
            .map(DataLoss::time_ms)
            .collect()
    }

    /// Ignores a disk error, which must not hide a release.
    fn store_release_times(&self, scan: &FeedScan) {
        let network = self.network();
        let (time_ms, log_time_ms) =
            (scan.end_time_ms.max(network.estimate_time_ms()), network.directory().log_time_ms());
        let _ = self.state.update_cache(TIMES_FILE_NAME, |times: &mut BTreeMap<String, u64>| {
            for envelope in &scan.opened {
                let period = scan.source_feeds[&envelope.hash].period;
                let delivery_ms = compute_latest_delivery_ms(period, time_ms, log_time_ms);
                // A scan finds the later of two deliveries first.
                let time_ms = times.entry(envelope.get_id()).or_insert(delivery_ms);
                *time_ms = delivery_ms.min(*time_ms);
            }
        });
    }

    /// Downloads the record that `envelope` releases. Unlike [`Self::open_release`], it does not
    /// interpret the root of chunked content or a rehearsal.
    pub async fn collect(&self, envelope: &OpenedEnvelope) -> Result<CollectedRelease, VaultError> {
        let result = self.client.collect(envelope).await;
        Ok(self.collect_faults(result, |collected| &collected.faults)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_scan_dates_an_envelope_by_the_end_of_its_feed() {
        const GENESIS_MS: u64 = 1_800_000_000_000;
        let compute_ms = |period, log_time_ms| {
            compute_latest_delivery_ms(period, GENESIS_MS + log_time_ms, log_time_ms) - GENESIS_MS
        };
        assert_eq!(compute_ms(2, 90 * PERIOD_MS), 3 * PERIOD_MS);
        assert_eq!(compute_ms(2, 2 * PERIOD_MS + 7), 2 * PERIOD_MS + 7);
    }
}
