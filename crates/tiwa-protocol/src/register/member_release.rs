//! A member's answers to check-ins, status queries and recipients, and its schedule of deadlines.

use std::collections::BTreeMap;

use tiwa_crypto::{
    keys::RecordId,
    onion::CircuitBinding,
    signature::{Signature, SigningKey},
    vss::MemberIndex,
};

use super::{
    CarriedRecord, CarriedVersion, Commit, Member, Part, ReadKind, ReadRequest, RecordKey,
    RecordState, RecordStore, Refusal, ReplyBody, Request, StoreRequest, Uncertainty,
    member::OpenRecord,
};
use crate::{
    placement::{ConfigurationId, ShardId},
    release::CheckIn,
    time::MonotonicTime,
};

/// For each release of one seat, a network time that is not after its deadline.
#[derive(Default)]
pub(super) struct ReleaseSchedule {
    times_ms: BTreeMap<RecordId, u64>,
    /// At most the lowest of `times_ms`.
    next_time_ms: u64,
}

impl Member {
    /// Applies the signed time of an epoch. Until the first call, the member refuses check-ins.
    pub fn observe_network_time(&mut self, time_ms: u64, now: MonotonicTime) {
        self.clock.observe_time(time_ms, now);
    }

    pub(crate) fn get_network_time_ms(&self, now: MonotonicTime) -> u64 {
        self.clock.get_time_ms(now)
    }

    pub(crate) fn identity_key(&self) -> &SigningKey {
        &self.identity_key
    }

    pub(crate) fn list_seats(&self) -> Vec<(ConfigurationId, MemberIndex)> {
        self.seats.values().map(|seat| (seat.configuration, seat.member_index)).collect()
    }

    pub(crate) fn is_serving(&self, configuration: ConfigurationId) -> bool {
        self.seats.get(&configuration.shard).is_some_and(|seat| seat.configuration == configuration)
    }

    /// Whether a missing member may yet show records or feed entries that this one lacks.
    pub(crate) fn is_absence_unconfirmed(&self, shard: ShardId) -> bool {
        self.seats.get(&shard).is_none_or(|seat| {
            seat.uncertainty.covers_absent_records
                && seat.uncertainty.kind == Uncertainty::Temporary
        })
    }

    /// Makes [`Self::take_due_records`] return the record at `time_ms` or earlier.
    pub(crate) fn schedule_release(&mut self, key: &RecordKey, time_ms: u64) {
        if let Some(seat) = self.seats.get_mut(&key.configuration.shard) {
            let scheduled_ms = seat.schedule.times_ms.entry(key.record_id).or_insert(time_ms);
            *scheduled_ms = time_ms.min(*scheduled_ms);
            seat.schedule.next_time_ms = time_ms.min(seat.schedule.next_time_ms);
        }
    }

    pub(crate) fn take_due_records(&mut self, shard: ShardId, time_ms: u64) -> Vec<RecordId> {
        let schedule = self.seats.get_mut(&shard).map(|seat| &mut seat.schedule);
        let Some(schedule) = schedule.filter(|schedule| schedule.next_time_ms <= time_ms) else {
            return Vec::new();
        };
        let due = schedule.times_ms.extract_if(.., |_, scheduled_ms| *scheduled_ms <= time_ms);
        let record_ids = due.map(|(record_id, _)| record_id).collect();
        schedule.next_time_ms = schedule.times_ms.values().copied().min().unwrap_or(u64::MAX);
        record_ids
    }

    /// Commits a staged version as a reader's write-back does. The caller syncs.
    pub(crate) fn adopt_commit(
        &mut self,
        store: &mut dyn RecordStore,
        key: &RecordKey,
        commit: &Commit,
        now: MonotonicTime,
    ) {
        if let Ok(record) = self.open_record(store, key.record_id)
            && !record.state.is_frozen_against(&commit.proposal.header)
            && record.state.get_highest_commit().as_ref() != Some(commit)
        {
            // If the version is not staged, the round stalls and a handoff repairs it.
            let request = StoreRequest { authorization: commit.clone(), part: None };
            let _ = self.handle_commit(store, record, request, now);
        }
    }

    pub(super) fn handle_check_in(
        &mut self,
        store: &mut dyn RecordStore,
        mut record: OpenRecord,
        (check_in, extension_ms): (CheckIn, u64),
        now: MonotonicTime,
    ) -> Result<ReplyBody, Refusal> {
        check_in.verify().map_err(|_| Refusal::Unauthorized)?;
        if record.state.release.get_frozen_version().is_some() {
            return build_fired_reply(&record.state, None);
        }
        // A client that has not read the policy learns the offset as an error of its clock.
        let policy = record.state.get_highest_commit().and_then(|it| it.proposal.policy().copied());
        let time_ms =
            self.get_network_time_ms(now) + policy.map_or(0, |policy| policy.check_in_offset_ms);
        let is_absent = record.state.versions().is_empty() && record.state.pending.is_none();
        if !check_in.is_current(extension_ms, time_ms) {
            return Ok(ReplyBody::CheckedIn { time_ms, receipt: None });
        }
        if is_absent {
            record.verify_capacity(store, None)?;
        }
        record.state.release.add_check_in(check_in);
        record.state.save(store, &record.key);
        // A late seal may show that the release has fired. The check-in counts only if none does.
        // The release of a lost record is suspended, so no check-in gives it a deadline.
        if (record.uncertainty.covers_absent_records
            || record.uncertainty.kind == Uncertainty::Permanent)
            && let Some(reply) = record.build_unconfirmed_reply()
        {
            return Ok(reply);
        }
        let receipt = check_in.sign_receipt(record.key.configuration, &self.identity_key);
        Ok(ReplyBody::CheckedIn { time_ms, receipt: Some(receipt) })
    }

    pub(super) fn handle_status_query(
        &self,
        record: &OpenRecord,
        now: MonotonicTime,
    ) -> Result<ReplyBody, Refusal> {
        let release = &record.state.release;
        if release.get_frozen_version().is_some() {
            return build_fired_reply(&record.state, None);
        }
        let time_ms = self.get_network_time_ms(now);
        Ok(ReplyBody::ReleaseStatus { time_ms, check_in_ms: release.get_check_in_ms() })
    }
}

impl OpenRecord {
    /// Reports only the uncertainty of the record. Returns `None` if the record is confirmed.
    pub(super) fn build_unconfirmed_reply(&self) -> Option<ReplyBody> {
        let uncertainty = Some(self.state.get_carried_record(self.uncertainty)?.uncertainty?);
        let record = Box::new(CarriedRecord { surviving: None, uncertainty });
        Some(ReplyBody::CarriedState { record, part: None })
    }

    /// Whether the member has voted on a version other than the one that `request` writes. Only a
    /// request that the owner signed learns this.
    pub(super) fn is_frozen_against(&self, request: &Request) -> Result<bool, Refusal> {
        let proposal = request.get_proposal();
        if !proposal.is_some_and(|proposal| self.state.is_frozen_against(&proposal.header)) {
            return Ok(false);
        }
        let RecordKey { configuration, record_id } = self.key;
        let result = match request {
            Request::Store(request) => request.authorization.verify(&record_id, configuration),
            Request::Commit(request) => {
                request.authorization.clone().verify(&record_id, configuration).map(drop)
            }
            _ => return Ok(false),
        };
        result.map(|()| true).map_err(|_| Refusal::Unauthorized)
    }

    /// Whether `proof` is by the collection key of the fired version.
    pub(super) fn is_released_to(
        &self,
        request: &ReadRequest,
        proof: &Signature,
        binding: &CircuitBinding,
    ) -> Result<bool, Refusal> {
        let frozen = self.state.release.get_frozen_version();
        let policy = frozen.and_then(|version| self.state.find_version(version)?.proposal.policy());
        let is_valid = policy.is_some_and(|policy| {
            request.verify_proof(ReadKind::Collect, proof, &policy.collection_key, binding).is_ok()
        });
        if is_valid && self.state.release.fired_version.is_none() {
            return Err(Refusal::Firing);
        }
        Ok(is_valid)
    }
}

/// Reports the fired version, even if too few of its shares survive, or refuses until there is one.
pub(super) fn build_fired_reply(
    state: &RecordState,
    part: Option<Part>,
) -> Result<ReplyBody, Refusal> {
    let version = state.get_fired_version().and_then(|held| held.to_carried_version());
    let version = version.or_else(|| {
        let commit = state.pending.clone()?;
        let coefficient_commitments = commit.proposal.coefficient_commitments;
        (Some(commit.proposal.version()) == state.release.fired_version)
            .then_some(CarriedVersion { commit, coefficient_commitments })
    });
    Ok(ReplyBody::Fired { version: Box::new(version.ok_or(Refusal::Firing)?), part })
}
