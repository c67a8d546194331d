//! The users' single operations on releases, as owners and as recipients.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
    time::{Duration, SystemTime},
};

use tiwa_client::{
    Client, ClientError, FeedCursor, FeedScan, Identity, OpenedEnvelope, OperationError, Policy,
    ReleaseDraft,
};

use super::users::{Users, build_entry, get_error_faults};
use crate::history::{Action, ReadResult, ReleaseEvent, hash_content};

/// Longer than any run, so a release that has had a check-in is never due.
pub const RELEASE_INTERVAL_MS: u64 = 7 * 24 * 3_600_000;

/// One record's release, and what its owner and recipients have seen.
#[derive(Default)]
pub struct Release {
    pub deadline_ms: u64,
    /// By recipient ID.
    pub identities: BTreeMap<u64, Identity>,
    /// As written. The lab gives recipients the envelope early, so that they can try it.
    pub written: Option<(Policy, OpenedEnvelope)>,
    pub has_saved_check_in: bool,
    /// The Unix time at which each recipient first had the envelope from a guard.
    pub received_times_ms: BTreeMap<u64, u64>,
    pub is_collected: bool,
}

impl Release {
    /// Returns the time from the deadline until the last recipient had the envelope.
    pub fn compute_delay(&self) -> Option<Duration> {
        let last_ms = self.received_times_ms.values().max()?;
        (self.received_times_ms.len() >= self.identities.len())
            .then(|| Duration::from_millis(last_ms.saturating_sub(self.deadline_ms)))
    }
}

/// The local authorities read the same clock, so network time is never ahead of it.
pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Users {
    /// Makes the write of `record_index` carry a release.
    pub fn plan_release(&self, record_index: usize, release: Release) {
        self.records[record_index].release.get_or_init(|| Box::new(Mutex::new(release)));
    }

    /// Returns `None` for a record without a release.
    pub fn lock_release(&self, record_index: usize) -> Option<MutexGuard<'_, Release>> {
        Some(
            self.records[record_index].release.get()?.lock().expect("no holder of the lock panics"),
        )
    }

    pub fn create_draft(&self, record_index: usize) -> Option<ReleaseDraft> {
        let mut release = self.lock_release(record_index)?;
        let identities: Vec<_> = release.identities.values().cloned().collect();
        let recipients: Vec<_> = identities.iter().map(Identity::to_recipient).collect();
        let (keys, rng) = (self.derive_keys(record_index), &mut rand::rng());
        let draft = ReleaseDraft::new(
            &keys,
            &recipients,
            None,
            release.deadline_ms,
            RELEASE_INTERVAL_MS,
            rng,
        )
        .expect("a validated workload has 1 to 8 recipients");
        let grant = draft.envelope.open(&identities).expect("a recipient opens its envelope");
        release.written =
            Some((draft.policy, OpenedEnvelope { hash: draft.policy.envelope_hash, grant }));
        Some(draft)
    }

    /// Records the release, if any, of the write that started at `start_time` and has just ended.
    pub fn log_written_release(&self, record_index: usize, start_time: Duration) {
        let event = self.lock_release(record_index).and_then(|release| {
            let recipient_ids = release.identities.keys().copied().collect();
            Some(ReleaseEvent::Set { policy: Box::new(release.written.as_ref()?.0), recipient_ids })
        });
        if let Some(event) = event {
            self.log_release_event(record_index, start_time, event, None);
        }
    }

    pub async fn check_in(&self, record_index: usize) -> Result<(), ClientError> {
        let ((_, client, keys), start_time) =
            (self.open_record(record_index), self.origin.elapsed());
        let result = client.check_in(&keys, RELEASE_INTERVAL_MS).await;
        let saved = result.clone().ok().map(|completed| (completed.saved, completed.configuration));
        let event = ReleaseEvent::from_check_in(saved);
        self.log_release_event(record_index, start_time, event, result.as_ref().err());
        self.update_release(record_index, |release| release.has_saved_check_in |= result.is_ok());
        result.map(drop)
    }

    /// Tries to collect a record's release, from another user's device. Returns whether it has fired.
    pub async fn collect_release(
        &self,
        record_index: usize,
        is_final: bool,
    ) -> Result<bool, ClientError> {
        let written = self.lock_release(record_index).and_then(|release| release.written.clone());
        let Some((_, envelope)) = written else { return Ok(false) };
        let ((record, _, keys), start_time) =
            (self.open_record(record_index), self.origin.elapsed());
        let result = self.get_client(record.user_index + 1).collect(&envelope).await;
        let event =
            ReleaseEvent::Collection { envelope_hash: envelope.hash, is_collected: result.is_ok() };
        // Members refuse an unreleased record by design, which is not a fault.
        if matches!(result, Err(ClientError::Operation { error: OperationError::NotReleased, .. }))
        {
            self.log_release_event(record_index, start_time, event, None);
            return Ok(false);
        }
        self.log_release_event(record_index, start_time, event, result.as_ref().err());
        let collected = result?;
        let content_hash = hash_content(&collected.plaintext.content);
        let outcome = ReadResult::Found { version: collected.version, content_hash };
        let period = [start_time, self.origin.elapsed()];
        self.log_operation(
            record,
            &keys,
            period,
            Action::Read { is_final, outcome },
            &collected.faults,
        );
        self.update_release(record_index, |release| release.is_collected = true);
        Ok(true)
    }

    /// Reads the feeds after `cursor` on the device `client_id`, and records each opened envelope.
    pub async fn scan_feeds(
        &self,
        (client_id, client): (u64, &Client),
        cursor: FeedCursor,
        recipient_id: u64,
        identities: &[Identity],
    ) -> Result<FeedScan, ClientError> {
        let start_time = self.origin.elapsed();
        let scan = client.scan_feeds(cursor, identities).await?;
        let (period, time_ms) = ([start_time, self.origin.elapsed()], get_unix_time_ms());
        self.lock_log().history.extend(scan.opened.iter().map(|opened| {
            let event = ReleaseEvent::Received { envelope_hash: opened.hash, recipient_id };
            build_entry(
                client_id,
                opened.grant.record_id,
                period,
                Action::Release { time_ms, event },
            )
        }));
        Ok(scan)
    }

    pub fn update_release(&self, record_index: usize, update: impl FnOnce(&mut Release)) {
        update(&mut self.lock_release(record_index).expect("the record has a release"));
    }

    /// Records an `event` that ends now, and the member faults in its `error`.
    pub fn log_release_event(
        &self,
        record_index: usize,
        start_time: Duration,
        event: ReleaseEvent,
        error: Option<&ClientError>,
    ) {
        let (period, time_ms) = ([start_time, self.origin.elapsed()], get_unix_time_ms());
        let (record, _, keys) = self.open_record(record_index);
        let faults = error.map(get_error_faults).unwrap_or_default();
        self.log_operation(record, &keys, period, Action::Release { time_ms, event }, faults);
    }
}
