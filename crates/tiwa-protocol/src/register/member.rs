//! A storage peer's side of reads and writes, for all its seats.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use tiwa_crypto::{
    encoding::decode,
    keys::RecordId,
    onion::CircuitBinding,
    signature::{Signature, SigningKey},
    vss::MemberIndex,
};

use super::{
    Body, Commit, Part, Proposal, ReadKind, ReadRequest, Receipt, RecordKey, RecordStore, Refusal,
    RepairHints, Reply, ReplyBody, Request, SignedProposal, StoreError, StoreRequest, Uncertainty,
    Version,
    marker_history::MarkerHistory,
    member_release::{ReleaseSchedule, build_fired_reply},
    read_server::{ReadError, ReadServer},
    readable_seats::SeatDescriptor,
    record_state::RecordState,
};
use crate::{
    directory::Directory,
    placement::{Configuration, ConfigurationId, ShardId, iter_possible_shards},
    time::{EpochClock, MonotonicTime},
};

/// Most records that a member accepts in one shard. It bounds the messages of a handoff.
pub const MAX_RECORDS_PER_SHARD: usize = 1200;
/// Most versions that a full store stages for a record, because they would cancel its release.
const MAX_STAGED_CANCELLATIONS: usize = 2;
/// How long a superseded version stays readable.
const SUPERSEDED_RETENTION: Duration = Duration::from_secs(30);
/// The least time between two cleanups, each of which costs a sync.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(2);
/// Most records that one call of [`Member::handle_timeout`] cleans up.
const MAX_CLEANUPS_PER_CALL: usize = 1024;

/// A request that arrived on a circuit.
#[derive(Clone)]
pub struct IncomingRequest {
    /// An encoded [`Request`].
    pub message: Vec<u8>,
    /// The binding of this peer's hop of the circuit.
    pub binding: CircuitBinding,
}

/// The state machine of a storage peer's seats.
pub struct Member {
    pub(super) identity_key: SigningKey,
    pub(super) clock: EpochClock,
    /// The highest of all seats so far.
    max_modulus: u32,
    pub(super) directory: Option<Arc<Directory>>,
    pub(super) seats: BTreeMap<ShardId, ServedSeat>,
    read_server: ReadServer,
    /// Kept in memory only, because a stored time would date a write.
    cleanups: VecDeque<Cleanup>,
    next_cleanup_at: MonotonicTime,
    pub(super) marker_history: MarkerHistory,
    store_error: Option<StoreError>,
}

/// What a configuration's manifest says of its unconfirmed records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShardUncertainty {
    /// Applies to all of them.
    pub kind: Uncertainty,
    /// Whether a record that has no state may still have been saved.
    pub covers_absent_records: bool,
}

pub(super) struct ServedSeat {
    pub configuration: ConfigurationId,
    modulus: u32,
    pub member_index: MemberIndex,
    pub uncertainty: ShardUncertainty,
    pub schedule: ReleaseSchedule,
    pub repair_hints: RepairHints,
    /// The records that were staged with [`super::Admission::Deferred`], and have had no admission since.
    pub unpaid_records: BTreeSet<RecordId>,
}

impl ServedSeat {
    fn to_descriptor(&self) -> SeatDescriptor {
        let Self { configuration, modulus, member_index, uncertainty, .. } = *self;
        SeatDescriptor { configuration, modulus, member_index, uncertainty }
    }
}

struct Cleanup {
    due_at: MonotonicTime,
    key: RecordKey,
    /// Versions below this one are dropped.
    version: Version,
}

/// The record that a request addresses.
pub(super) struct OpenRecord {
    pub key: RecordKey,
    member_index: MemberIndex,
    pub uncertainty: ShardUncertainty,
    pub state: RecordState,
}

impl Member {
    /// Creates a member that serves no shard.
    pub fn new(identity_key: SigningKey) -> Self {
        Self {
            identity_key,
            clock: EpochClock::default(),
            max_modulus: 1,
            directory: None,
            seats: BTreeMap::new(),
            read_server: ReadServer::default(),
            cleanups: VecDeque::new(),
            next_cleanup_at: MonotonicTime::default(),
            marker_history: MarkerHistory::default(),
            store_error: None,
        }
    }

    /// Serves `configuration`, one of `modulus` shards, from the record states in the store.
    pub fn start_serving(
        &mut self,
        modulus: u32,
        configuration: ConfigurationId,
        member_index: MemberIndex,
        uncertainty: ShardUncertainty,
    ) {
        self.max_modulus = modulus.max(self.max_modulus);
        let descriptor = SeatDescriptor { configuration, modulus, member_index, uncertainty };
        self.read_server.add_seat(descriptor);
        self.seats.insert(
            configuration.shard,
            ServedSeat {
                configuration,
                modulus,
                member_index,
                uncertainty,
                schedule: Default::default(),
                repair_hints: Default::default(),
                unpaid_records: BTreeSet::new(),
            },
        );
    }

    /// Returns the server that answers reads for this member from another thread.
    pub fn get_read_server(&self) -> ReadServer {
        self.read_server.clone()
    }

    /// Lets the [`ReadServer`] serve the new seats. Every write so far must be durable.
    pub fn publish_seats(&mut self) {
        self.read_server.publish_seats();
    }

    /// Refuses all further requests for `shard` but reads, and leaves its record states as they are.
    pub fn stop_writing(&mut self, shard: ShardId) {
        if let Some(seat) = self.seats.remove(&shard) {
            self.read_server.access_seats(|seats| seats.mark_sealed(seat.configuration));
        }
        self.cleanups.retain(|cleanup| cleanup.key.configuration.shard != shard);
    }

    /// As [`Self::stop_writing`], and refuses reads too.
    pub fn stop_serving(&mut self, shard: ShardId) {
        self.stop_writing(shard);
        self.read_server.access_seats(|seats| seats.retain_seats(shard, |_, _| false));
    }

    /// Must precede each seal for a handoff from `active`. A seal without a `target` counts for any,
    /// and so ends the reads of `active`.
    pub fn record_seal(&mut self, active: &Configuration, target: Option<&Configuration>) {
        self.read_server.access_seats(|seats| seats.record_target(active, target));
    }

    /// Answers reads of the sealed `previous` for only [`super::SEALED_READ_PERIOD`] more.
    pub fn record_activation(
        &mut self,
        previous: &Configuration,
        active: &Configuration,
        now: MonotonicTime,
    ) {
        self.read_server.access_seats(|seats| seats.record_activation(previous, active, now));
    }

    /// Whether reads may still need the rows of `configuration`.
    pub fn is_readable(&self, configuration: ConfigurationId) -> bool {
        self.read_server.access_seats(|seats| seats.contains_seat(configuration))
    }

    /// Must precede the erasure of any row of `configuration`.
    pub fn stop_reading(&mut self, ConfigurationId { shard, number }: ConfigurationId) {
        self.read_server.access_seats(|seats| seats.retain_seats(shard, |it, _| it != number));
    }

    /// Must precede every reply and vote for the record of `key`.
    pub(crate) fn stop_earlier_reads(&mut self, key: &RecordKey) {
        self.read_server.access_seats(|seats| seats.stop_earlier_reads(key));
    }

    /// Returns one reply for each of `requests`, after one sync has made their writes durable.
    pub fn handle_requests(
        &mut self,
        store: &mut impl RecordStore,
        requests: &[IncomingRequest],
        now: MonotonicTime,
    ) -> Vec<Reply> {
        let mut replies: Vec<_> = requests
            .iter()
            .map(|request| self.handle_request(store, request, now).unwrap_or_else(Reply::Refused))
            .collect();
        if let Err(error) = store.sync() {
            // Reads are refused too, because they may have seen the discarded writes.
            replies.fill(Reply::Refused(self.record_store_error(error)));
        }
        replies
    }

    /// Drops expired superseded versions. The driver calls this about once a second.
    pub fn handle_timeout(&mut self, store: &mut impl RecordStore, now: MonotonicTime) {
        self.read_server.remove_full_buckets(now);
        self.read_server.access_seats(|seats| seats.remove_expired_seats(now));
        self.marker_history.remove_expired(now);
        let due_count = self
            .cleanups
            .partition_point(|cleanup| cleanup.due_at <= now)
            .min(MAX_CLEANUPS_PER_CALL);
        if due_count == 0 || now < self.next_cleanup_at {
            return;
        }
        for Cleanup { key, version, .. } in self.cleanups.iter().take(due_count) {
            match RecordState::load(store, key) {
                Ok(mut state) => {
                    // A failed sync may have discarded the commit that scheduled this cleanup.
                    let committed =
                        state.get_highest_commit().map(|commit| commit.proposal.version());
                    let version = Some(*version).min(committed);
                    if version.is_some_and(|version| state.remove_versions_below(store, version)) {
                        state.save(store, key);
                        if due_count < MAX_CLEANUPS_PER_CALL {
                            self.next_cleanup_at = now + CLEANUP_INTERVAL;
                        }
                    }
                }
                Err(error) => self.store_error = Some(error),
            }
        }
        let result = store.sync();
        // A retry would fail on the same damaged page, and block all later cleanups.
        if !matches!(result, Err(StoreError::Unavailable(_))) {
            self.cleanups.drain(..due_count);
        }
        if let Err(error) = result {
            self.store_error = Some(error);
        }
    }

    /// Returns the latest store error since the last call, for the operator's log.
    pub fn poll_store_error(&mut self) -> Option<StoreError> {
        self.store_error.take()
    }

    fn handle_request(
        &mut self,
        store: &mut impl RecordStore,
        incoming: &IncomingRequest,
        now: MonotonicTime,
    ) -> Result<Reply, Refusal> {
        let request: Request = decode(&incoming.message).map_err(|_| Refusal::Malformed)?;
        if matches!(request, Request::Read { .. } | Request::Collect { .. }) {
            return self.handle_read(store, &request, &incoming.binding, now);
        }
        let (request, admission) = request.split_admission();
        let record = self.open_record(store, request.record_id().ok_or(Refusal::Malformed)?)?;
        let (configuration, binding) = (record.key.configuration, &incoming.binding);
        if request.get_proposal().is_some_and(|proposal| proposal.configuration != configuration) {
            return Err(Refusal::NotServing);
        }
        let unpaid_id =
            self.verify_admission(&record, &request, admission)?.then_some(record.key.record_id);
        let body = match request {
            _ if record.is_frozen_against(&request)? => build_fired_reply(&record.state, None),
            Request::Store(request) => self.handle_store(store, record, request, now),
            Request::Commit(request) => self.handle_commit(store, record, request, now),
            Request::ReleaseStatus { request, proof } => {
                record.verify_read_proof(ReadKind::ReleaseStatus, &request, &proof, binding)?;
                self.handle_status_query(&record, now)
            }
            Request::Attest(_) => Ok(self.attest_record(&record)),
            Request::MissedWrite { commit, members, is_provisional } => {
                Ok(self.handle_missed_write(&record, commit, members, is_provisional))
            }
            Request::Read { .. }
            | Request::Collect { .. }
            | Request::Admitted(..)
            | Request::Issue(_) => Err(Refusal::Malformed),
            Request::CheckIn { check_in, extension_ms } => {
                self.handle_check_in(store, record, (check_in, extension_ms), now)
            }
        }?;
        if let (Some(seat), ReplyBody::Staged) = (self.seats.get_mut(&configuration.shard), &body) {
            seat.unpaid_records.extend(unpaid_id);
        }
        Ok(Reply::Served { configuration, body: Box::new(body) })
    }

    fn handle_read(
        &mut self,
        store: &mut impl RecordStore,
        request: &Request,
        binding: &CircuitBinding,
        now: MonotonicTime,
    ) -> Result<Reply, Refusal> {
        let seat = self.read_server.open_seat(request)?;
        let result = self.read_server.answer_in_seat(store, seat, request, binding, now);
        result.map_err(|error| match error {
            ReadError::Refused(refusal) => refusal,
            ReadError::UnreadableState(error) => self.record_store_error(error),
            ReadError::UnreadablePiece(key, error) => {
                self.record_damaged_piece(&key);
                self.record_store_error(error)
            }
        })
    }

    pub(super) fn open_record(
        &mut self,
        store: &mut dyn RecordStore,
        record_id: RecordId,
    ) -> Result<OpenRecord, Refusal> {
        let seat =
            iter_possible_shards(self.max_modulus, &record_id).find_map(|(shard, modulus)| {
                self.seats.get(&shard).filter(|seat| seat.modulus == modulus)
            });
        let seat = seat.ok_or(Refusal::NotServing)?.to_descriptor();
        let key = RecordKey { configuration: seat.configuration, record_id };
        if key.is_metadata() {
            return Err(Refusal::Malformed);
        }
        self.stop_earlier_reads(&key);
        let state =
            RecordState::load(store, &key).map_err(|error| self.record_store_error(error))?;
        Ok(OpenRecord::new(key, seat, state))
    }

    fn handle_store(
        &mut self,
        store: &mut impl RecordStore,
        mut record: OpenRecord,
        request: StoreRequest<SignedProposal>,
        now: MonotonicTime,
    ) -> Result<ReplyBody, Refusal> {
        let StoreRequest { authorization: signed, part } = request;
        let proposal = &signed.proposal;
        // Every part of a large record repeats the signature. It is verified for the first only.
        let is_verified = record.state.versions().iter().any(|held| {
            held.proposal_signature == Some(signed.signature) && held.proposal == *proposal
        });
        if !is_verified {
            signed
                .verify(&record.key.record_id, record.key.configuration)
                .map_err(|_| Refusal::Unauthorized)?;
        }
        if part.is_none() && proposal.stripe_count() > 0 {
            return Err(Refusal::Malformed);
        }
        let pending =
            record.state.pending.clone().filter(|commit| commit.proposal.header != proposal.header);
        if let Some(held) = record.state.find_version(proposal.version())
            && held.reshared_commitments.is_some()
            && held.proposal.header == proposal.header
        {
            let is_held = held.is_complete() && !record.state.is_unconfirmed;
            return Ok(ReplyBody::Carried(
                self.sign_receipt(&record, proposal).filter(|_| is_held),
            ));
        }
        record.verify_dealing(proposal, part.as_ref())?;
        match pending.or(record.state.get_highest_commit()) {
            Some(commit) if commit.proposal == *proposal => return Ok(ReplyBody::Staged),
            Some(commit) if Some(commit.proposal.version()) > proposal.header.replaces => {
                return Ok(ReplyBody::Conflict(commit));
            }
            None if is_from_reclaimed_generation(proposal) => {
                let unreclaimed_since = self.marker_history.find_unreclaimed_since(proposal);
                return Ok(ReplyBody::Reclaimed { unreclaimed_since });
            }
            _ => {}
        }
        if let Some(competitor) = record.state.find_competing_proposal(proposal.version()) {
            return Ok(ReplyBody::Preempted(competitor));
        }
        if record.state.is_staging_full() && record.state.find_version(proposal.version()).is_none()
        {
            return Err(Refusal::StagingFull);
        }
        self.read_server.apply_rate_limit(record.key.record_id, part.as_ref(), now)?;
        record.verify_capacity(store, Some(proposal))?;
        let held = record.state.get_or_insert_version(store, proposal, record.member_index);
        held.proposal_signature = Some(signed.signature);
        if let Some(part) = part {
            held.put_part(store, part);
        }
        let body = if held.is_complete() { ReplyBody::Staged } else { ReplyBody::Incomplete };
        record.state.save(store, &record.key);
        self.record_write(&record.key);
        Ok(body)
    }

    pub(super) fn handle_commit(
        &mut self,
        store: &mut dyn RecordStore,
        mut record: OpenRecord,
        request: StoreRequest<Commit>,
        now: MonotonicTime,
    ) -> Result<ReplyBody, Refusal> {
        let StoreRequest { authorization: commit, part } = request;
        let commit = commit
            .verify(&record.key.record_id, record.key.configuration)
            .map_err(|_| Refusal::Unauthorized)?;
        let (proposal, version) = (&commit.proposal, commit.proposal.version());
        record.verify_dealing(proposal, part.as_ref())?;
        match record.state.get_highest_commit() {
            Some(highest) if highest.proposal.version() > version => {
                return Ok(ReplyBody::Conflict(highest));
            }
            Some(highest) if highest.proposal.version() == version => {}
            None if record.state.pending.is_none() && is_from_reclaimed_generation(proposal) => {
                return Err(Refusal::Malformed);
            }
            _ => {
                self.read_server.apply_rate_limit(record.key.record_id, part.as_ref(), now)?;
                let is_staged =
                    record.state.find_version(version).is_some_and(|held| held.is_complete());
                if part.is_none() && proposal.stripe_count() > 0 && !is_staged {
                    return Ok(ReplyBody::Incomplete);
                }
                record.verify_capacity(store, Some(proposal))?;
                let held = record.state.get_or_insert_version(store, proposal, record.member_index);
                if let Some(part) = part {
                    held.put_part(store, part);
                }
                let is_complete = held.is_complete();
                held.commit_signature = is_complete.then_some(commit.signature);
                if is_complete {
                    (record.state.is_unconfirmed, record.state.pending) = (false, None);
                }
                record.state.save(store, &record.key);
                self.record_write(&record.key);
                if !is_complete {
                    return Ok(ReplyBody::Incomplete);
                }
                if proposal.header.body == Body::Reclaimable {
                    self.record_marker(&record.key);
                }
                if let Some(policy) = proposal.policy() {
                    self.schedule_release(&record.key, policy.first_deadline_ms);
                }
                self.cleanups.push_back(Cleanup {
                    due_at: now + SUPERSEDED_RETENTION,
                    key: record.key,
                    version,
                });
            }
        }
        Ok(ReplyBody::Committed(self.sign_receipt(&record, proposal)))
    }

    /// The writer of a competing version may replace `proposal` without having seen it, so the
    /// two must not both be told that they saved.
    fn sign_receipt(&self, record: &OpenRecord, proposal: &Proposal) -> Option<Receipt> {
        let is_preempted =
            record.state.iter_competing_versions(proposal.version()).next().is_some();
        (!is_preempted).then(|| Receipt::sign(proposal, record.member_index, &self.identity_key))
    }

    fn record_store_error(&mut self, error: StoreError) -> Refusal {
        self.store_error = Some(error);
        Refusal::StoreFailure
    }
}

/// Whether the write of an absent record may predate a deletion whose marker is gone.
fn is_from_reclaimed_generation(proposal: &Proposal) -> bool {
    let base = proposal.header.replaces.unwrap_or(proposal.version());
    base.may_be_reclaimed_in(proposal.configuration.number)
}

impl OpenRecord {
    pub fn new(key: RecordKey, seat: SeatDescriptor, state: RecordState) -> Self {
        Self { key, member_index: seat.member_index, uncertainty: seat.uncertainty, state }
    }

    /// Bounds the shard's records, and the commits and shares in this member's seal. The second
    /// bound matters after a merge has put more than [`MAX_RECORDS_PER_SHARD`] in the manifest.
    ///
    /// `proposal` is `None` for a check-in. A full store still accepts the cancellation of a release.
    pub fn verify_capacity(
        &self,
        store: &mut dyn RecordStore,
        proposal: Option<&Proposal>,
    ) -> Result<(), Refusal> {
        let is_new = !self.is_held();
        let needs_space = |proposal: &Proposal| {
            let committed = self.state.get_highest_commit();
            let committed_version = committed.as_ref().map(|commit| commit.proposal.version());
            let versions = self.state.versions().iter();
            let staged = versions.filter(|held| Some(held.proposal.version()) > committed_version);
            let is_cancellation = proposal.policy().is_none()
                && staged.count() < MAX_STAGED_CANCELLATIONS
                && (store.has_piece_space() || proposal.stripe_count() == 1)
                && self.state.get_deadline_ms().is_some()
                && committed.is_some_and(|old| proposal.size_class() <= old.proposal.size_class());
            proposal.stripe_count() > u8::from(store.has_piece_space())
                && !is_cancellation
                && self.state.find_version(proposal.version()).is_none()
        };
        if store.is_full() && (is_new || proposal.is_some_and(needs_space)) {
            return Err(Refusal::StoreFull);
        }
        let configuration = self.key.configuration;
        let is_in_seal = |state: &RecordState| {
            state.versions().iter().any(|held| {
                held.proposal.configuration == configuration || held.proposal.stripe_count() > 0
            })
        };
        if is_in_seal(&self.state) {
            return Ok(());
        }
        let (mut keys, _) = store.list_configuration(configuration);
        keys.retain(|key| !key.is_metadata());
        if !is_new && keys.len() >= MAX_RECORDS_PER_SHARD {
            keys.retain(|key| {
                RecordState::load(store, key).ok().is_none_or(|state| is_in_seal(&state))
            });
        }
        (keys.len() < MAX_RECORDS_PER_SHARD).then_some(()).ok_or(Refusal::ShardFull)
    }

    /// A record with no versions has no read key, and its reply is empty.
    pub fn verify_read_proof(
        &self,
        kind: ReadKind,
        request: &ReadRequest,
        proof: &Signature,
        binding: &CircuitBinding,
    ) -> Result<(), Refusal> {
        let pending = self.state.pending.as_ref().map(|commit| &commit.proposal);
        let Some(proposal) = self.state.versions().last().map(|held| &held.proposal).or(pending)
        else {
            return Ok(());
        };
        request
            .verify_proof(kind, proof, &proposal.header.read_key, binding)
            .map_err(|_| Refusal::Unauthorized)
    }

    /// Checks that `proposal` is the only one with its version, and that `part` matches it.
    fn verify_dealing(&self, proposal: &Proposal, part: Option<&Part>) -> Result<(), Refusal> {
        let held = self.state.find_version(proposal.version());
        let is_equivocation = held.is_some_and(|held| held.proposal != *proposal);
        if is_equivocation || Some(proposal.version()) <= proposal.header.replaces {
            return Err(Refusal::Malformed);
        }
        let Some(part) = part else { return Ok(()) };
        let (pieces, commitments) = proposal.get_commitments().ok_or(Refusal::Malformed)?;
        // Every part of a large record repeats the share. It is verified for the first only.
        let dealt = held.filter(|held| held.reshared_commitments.is_none());
        if !dealt.and_then(|held| held.share.as_ref()).is_some_and(|it| it.is_equal_to(&part.share))
        {
            commitments
                .verify_share(self.member_index, &part.share)
                .map_err(|_| Refusal::InvalidShare)?;
        }
        pieces
            .verify_piece(part.stripe_index, self.member_index, &part.piece)
            .map_err(|_| Refusal::InvalidPiece)?;
        Ok(())
    }
}
