//! The operations of owners and recipients, and their entries in the history.

use rand::RngExt;
use tiwa_crypto::{
    envelope::{Envelope, Grant, Identity},
    keys::{RecordId, RecordKeys},
    record::Plaintext,
    secret::Secret,
};
use tiwa_protocol::{
    placement::{Configuration, get_shard},
    register::{Precondition, ReadHint, ReadOperation, ReadOutcome, ReadValue, WriteOperation},
    release::{CheckInKey, CheckInOperation, Delegation, REVOCATION_OFFSET_MS, ReleaseDraft},
    time::{MonotonicTime, NetworkClock},
};

use super::{ReleaseRecord, operation::Completion};
use crate::{
    history::{Action, ReadResult, ReleaseEvent, WriteResult, hash_content},
    simulator::{churn::cluster::Cluster, workload::SimulatedRecord},
};

pub(super) const INTERVAL_MS: u64 = 60_000;

/// What an owner does to a release.
#[derive(Clone, Copy)]
pub(super) enum Update {
    /// The owner's clock is wrong by this many milliseconds.
    CheckIn(i64),
    /// A check-in that is dated ahead by this many milliseconds.
    Postpone(u64),
    /// A check-in with a revocable key that follows this many revocations.
    KeyCheckIn(u16),
    /// Like `Set`, with the offset of one revocation.
    Revoke(u64),
    Overwrite,
    Delete,
    /// Writes a release to a new recipient, with this deadline.
    Set(u64),
}

impl Cluster {
    pub(super) fn get_record(&mut self, record_id: RecordId) -> &mut ReleaseRecord {
        self.releases.records.get_mut(&record_id).expect("the record has a release")
    }

    /// Saves `count` new records, each with a release at `deadline_ms`.
    pub(super) fn add_releases(&mut self, count: usize, deadline_ms: u64) {
        self.releases.interceptor.get_or_insert_default();
        for _ in 0..count {
            let keys = SimulatedRecord::generate(&self.directory, &mut self.rng).keys;
            let (record_id, (grants, envelope_hashes)) = (keys.record_id(), Default::default());
            let record = ReleaseRecord {
                keys,
                grants,
                envelope_hashes,
                deadline_ms: None,
                check_in_offset_ms: 0,
                is_received: false,
            };
            self.releases.records.insert(record_id, record);
            self.start_update(record_id, Update::Set(deadline_ms));
        }
        self.save_updates();
    }

    /// Waits for the running operations, and expects each update among them to be saved.
    pub(super) fn save_updates(&mut self) {
        let first_index = self.report.history.len();
        self.finish_release_operations();
        let is_saved = self.count_failed_operations(first_index) == 0;
        self.check_expectation(is_saved, "every check-in and write of a release is saved");
    }

    fn open_record(&mut self, record_id: RecordId) -> (RecordKeys, Configuration, MonotonicTime) {
        let configuration =
            self.directory.get_configuration(get_shard(&self.directory, &record_id));
        (self.get_record(record_id).keys.clone(), configuration, self.scheduler.now())
    }

    pub(super) fn start_update(&mut self, record_id: RecordId, update: Update) {
        let plaintext =
            Plaintext { name: String::new(), content: self.rng.random::<[u8; 16]>().into() };
        let content = match update {
            Update::CheckIn(clock_error_ms) => {
                let max_time_ms = self.releases.max_check_in_ms;
                return self.start_check_in(record_id, (clock_error_ms, 0), max_time_ms);
            }
            Update::Postpone(lead_ms) => return self.start_check_in(record_id, (0, lead_ms), None),
            Update::KeyCheckIn(revocation_count) => {
                let max_time_ms = (u64::from(revocation_count) + 1) * REVOCATION_OFFSET_MS - 1;
                return self.start_check_in(record_id, (0, 0), Some(max_time_ms));
            }
            Update::Revoke(deadline_ms) => {
                let mut draft = self.create_draft(record_id, deadline_ms);
                draft.policy.apply_revocations(1);
                Some((plaintext, Some(draft)))
            }
            Update::Overwrite => Some((plaintext, None)),
            Update::Delete => None,
            Update::Set(deadline_ms) => {
                Some((plaintext, Some(self.create_draft(record_id, deadline_ms))))
            }
        };
        let content_hash = content.as_ref().map(|(plaintext, _)| hash_content(&plaintext.content));
        let policy = content.as_ref().and_then(|(_, draft)| Some(draft.as_ref()?.policy));
        let ((keys, configuration, now), precondition) =
            (self.open_record(record_id), Precondition::Overwrite(None));
        let first_configuration_number = configuration.id.number;
        let operation = WriteOperation::with_release(
            keys,
            configuration,
            content,
            precondition,
            now,
            &mut self.rng,
        )
        .expect("the content is under 2 MiB");
        self.start_release_operation(record_id, operation, move |cluster, completion| {
            let Completion { result, configuration, started_at } = completion;
            let outcome = result.map_or_else(
                |error| WriteResult::from_error(&error, first_configuration_number),
                |saved| {
                    WriteResult::from_proof(saved.proof, configuration, first_configuration_number)
                },
            );
            let ReleaseRecord { deadline_ms, check_in_offset_ms, .. } =
                cluster.get_record(record_id);
            match outcome {
                WriteResult::Saved { .. } => {
                    *deadline_ms = policy.map(|policy| policy.first_deadline_ms);
                    *check_in_offset_ms = policy.map_or(0, |policy| policy.check_in_offset_ms);
                }
                WriteResult::Unknown { .. } => *deadline_ms = None,
                _ => {}
            }
            cluster.log_action(record_id, started_at, Action::Write { content_hash, outcome });
            if let Some(policy) = policy.map(Box::new) {
                let grants = (0..).zip(&cluster.get_record(record_id).grants);
                let recipient_ids = grants
                    .filter(|(_, (hash, _))| *hash == policy.envelope_hash)
                    .map(|(id, _)| id)
                    .collect();
                cluster.log_event(
                    record_id,
                    started_at,
                    ReleaseEvent::Set { policy, recipient_ids },
                );
            }
        });
    }

    fn create_draft(&mut self, record_id: RecordId, deadline_ms: u64) -> ReleaseDraft {
        let keys = self.get_record(record_id).keys.clone();
        let (draft, grant) = self.generate_draft(&keys, deadline_ms);
        self.get_record(record_id).grants.push((draft.policy.envelope_hash, grant));
        draft
    }

    /// `age` draws from the operating system, so seeded bytes replace the envelope once it is opened.
    pub(super) fn generate_draft(
        &mut self,
        keys: &RecordKeys,
        deadline_ms: u64,
    ) -> (ReleaseDraft, Grant) {
        let identity = Identity::derive(&Secret::generate(&mut self.rng));
        let recipients = [identity.to_recipient()];
        let mut draft =
            ReleaseDraft::new(keys, &recipients, None, deadline_ms, INTERVAL_MS, &mut self.rng)
                .expect("there is one recipient");
        let grant = draft.envelope.open(&[identity]).expect("a recipient opens its envelope");
        draft.envelope = Envelope(self.rng.random::<[u8; 32]>().into());
        draft.policy.envelope_hash = draft.envelope.compute_hash();
        (draft, grant)
    }

    /// With `max_time_ms`, a delegate signs.
    fn start_check_in(
        &mut self,
        record_id: RecordId,
        (clock_error_ms, lead_ms): (i64, u64),
        max_time_ms: Option<u64>,
    ) {
        let (keys, configuration, now) = self.open_record(record_id);
        let clock =
            NetworkClock::new(self.get_true_time_ms().saturating_add_signed(clock_error_ms), now);
        let key = match max_time_ms {
            None => keys.into(),
            Some(max_time_ms) => {
                let delegation =
                    Delegation::sign(&keys.owner_key, keys.read_key.verifying_key(), max_time_ms);
                CheckInKey::for_delegate(keys.read_key, keys.owner_key.verifying_key(), delegation)
            }
        };
        let operation =
            CheckInOperation::new(key, configuration, INTERVAL_MS, clock, now, &mut self.rng)
                .with_lead(lead_ms, now);
        self.start_release_operation(record_id, operation, move |cluster, completion| {
            let Completion { result, configuration, started_at } = completion;
            let record = cluster.get_record(record_id);
            if let (Ok(saved), Some(deadline_ms)) = (&result, &mut record.deadline_ms) {
                let postponed_ms = saved.check_in.time_ms + INTERVAL_MS;
                *deadline_ms =
                    postponed_ms.saturating_sub(record.check_in_offset_ms).max(*deadline_ms);
            }
            let event = ReleaseEvent::from_check_in(result.ok().zip(Some(configuration)));
            cluster.log_event(record_id, started_at, event);
        });
    }

    /// Tries every envelope of the record, as if it had leaked to its recipient.
    pub(super) fn start_collections(&mut self, record_id: RecordId) {
        for (envelope_hash, grant) in self.get_record(record_id).grants.clone() {
            let (_, configuration, now) = self.open_record(record_id);
            let operation = ReadOperation::for_recipient(&grant, configuration, now, &mut self.rng);
            self.start_release_operation(record_id, operation, move |cluster, completion| {
                let (started_at, is_collected) = (completion.started_at, completion.result.is_ok());
                let event = ReleaseEvent::Collection { envelope_hash, is_collected };
                cluster.log_event(record_id, started_at, event);
                if is_collected {
                    cluster.log_action(record_id, started_at, describe_read(completion, false));
                }
            });
        }
    }

    pub(super) fn start_final_read(&mut self, record_id: RecordId) {
        let (keys, configuration, now) = self.open_record(record_id);
        let operation = ReadOperation::new(keys, configuration, ReadHint::None, now, &mut self.rng);
        self.start_release_operation(record_id, operation, move |cluster, completion| {
            cluster.log_action(record_id, completion.started_at, describe_read(completion, true));
        });
    }
}

fn describe_read(completion: Completion<ReadOutcome>, is_final: bool) -> Action {
    let configuration_number = completion.configuration.id.number;
    let outcome = match completion.result {
        Ok(ReadOutcome { version: Some(version), value: ReadValue::Found(plaintext), .. }) => {
            ReadResult::Found { version, content_hash: hash_content(&plaintext.content) }
        }
        Ok(outcome) => ReadResult::NotFound { version: outcome.version, configuration_number },
        Err(_) => ReadResult::Refused,
    };
    Action::Read { is_final, outcome }
}
