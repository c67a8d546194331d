//! A member's answers to reads, which another thread can give while the member syncs or reshares.
//!
//! A [`ReadServer`] reads only durable rows, so a read that overlaps a write precedes it, and no
//! crash undoes what a reader has seen. It answers in a seat from after the sync that installs it
//! until before the seat's rows are erased.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tiwa_crypto::{encoding::decode, keys::RecordId, onion::CircuitBinding};

use super::{
    IncomingRequest, Part, ReadKind, ReadRequest, RecordKey, Refusal, Reply, ReplyBody, Request,
    RowReader, StoreError,
    member::OpenRecord,
    member_release::build_fired_reply,
    readable_seats::{ReadableSeats, SeatDescriptor},
    record_state::RecordState,
};
use crate::{
    placement::{ConfigurationId, iter_possible_shards},
    rate_limit::{RateLimit, TokenBucket},
    time::MonotonicTime,
};

/// Piece bytes of one record that a member serves and accepts.
const RECORD_RATE_LIMIT: RateLimit =
    RateLimit { bytes_per_s: 2 << 20, burst: Duration::from_secs(2) };

/// Answers the reads of one [`super::Member`]. Its clones share their state with that member.
#[derive(Clone, Default)]
pub struct ReadServer(Arc<Mutex<SharedState>>);

/// Nobody holds its lock during I/O or cryptography.
#[derive(Default)]
struct SharedState {
    /// The highest of all seats so far.
    max_modulus: u32,
    seats: ReadableSeats,
    /// The seats whose rows may not be durable yet.
    unpublished_seats: BTreeSet<ConfigurationId>,
    /// By record, and by whether its recipients use the bucket.
    rate_limits: BTreeMap<(RecordId, bool), TokenBucket>,
}

/// Why a read has no [`ReplyBody`].
pub(super) enum ReadError {
    Refused(Refusal),
    UnreadableState(StoreError),
    UnreadablePiece(RecordKey, StoreError),
}

impl From<Refusal> for ReadError {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl ReadServer {
    /// Answers a `Read` or a `Collect` from `durable_rows`, which must show every write that the
    /// member has acknowledged and none that is unsynced.
    ///
    /// Returns `None` if the member must answer: for any other request, for a seat that it may be
    /// installing, and after a store error, which the member confirms and repairs.
    pub fn answer_read(
        &self,
        durable_rows: &mut impl RowReader,
        incoming: &IncomingRequest,
        now: MonotonicTime,
    ) -> Option<Reply> {
        let request = decode(&incoming.message).ok()?;
        let seat = self.open_seat(&request).ok()?;
        if self.lock_state().unpublished_seats.contains(&seat.configuration) {
            return None;
        }
        match self.answer_in_seat(durable_rows, seat, &request, &incoming.binding, now) {
            Ok(reply) => Some(reply),
            Err(ReadError::Refused(refusal)) if refusal != Refusal::NotServing => {
                Some(Reply::Refused(refusal))
            }
            Err(_) => None,
        }
    }

    /// Returns the seat that a `Read` or a `Collect` names, and stops earlier reads of its record.
    pub(super) fn open_seat(&self, request: &Request) -> Result<SeatDescriptor, Refusal> {
        let (Request::Read { request, .. } | Request::Collect { request, .. }) = request else {
            return Err(Refusal::Malformed);
        };
        let mut state = self.lock_state();
        let (record_id, number) = (request.record_id, request.configuration_number);
        let find_seat = |(shard, modulus)| {
            let key = RecordKey { configuration: ConfigurationId { shard, number }, record_id };
            Some(state.seats.find_seat(&key)?.descriptor).filter(|seat| seat.modulus == modulus)
        };
        let seat = iter_possible_shards(state.max_modulus.max(1), &record_id).find_map(find_seat);
        let seat = seat.ok_or(Refusal::NotServing)?;
        state.seats.stop_earlier_reads(&RecordKey { configuration: seat.configuration, record_id });
        Ok(seat)
    }

    /// Answers the `request` for which [`Self::open_seat`] returned `seat`.
    pub(super) fn answer_in_seat(
        &self,
        rows: &mut (impl RowReader + ?Sized),
        seat: SeatDescriptor,
        request: &Request,
        binding: &CircuitBinding,
        now: MonotonicTime,
    ) -> Result<Reply, ReadError> {
        let configuration = seat.configuration;
        let key = request.record_id().map(|record_id| RecordKey { configuration, record_id });
        let key = key.filter(|key| !key.is_metadata()).ok_or(Refusal::Malformed)?;
        let state = RecordState::load(rows, &key).map_err(ReadError::UnreadableState);
        let result = state.and_then(|state| {
            OpenRecord::new(key, seat, state).answer_read(rows, request, binding, self, now)
        });
        // If the seat is gone, its rows may have been erased, and the record would look absent.
        let outgoing = self.lock_state().seats.find_seat(&key).ok_or(Refusal::NotServing)?.outgoing;
        let Some(outgoing) = outgoing else {
            return Ok(Reply::Served { configuration, body: Box::new(result?) });
        };
        // The next configuration can fire a release on the votes in the seals.
        if matches!(request, Request::Collect { .. })
            && !matches!(result, Ok(ReplyBody::Fired { .. }))
        {
            return Err(Refusal::NotServing.into());
        }
        Ok(Reply::Sealed { configuration, outgoing, body: Box::new(result?) })
    }

    pub(super) fn add_seat(&self, seat: SeatDescriptor) {
        let mut state = self.lock_state();
        state.max_modulus = seat.modulus.max(state.max_modulus);
        state.seats.add_seat(seat);
        state.unpublished_seats.insert(seat.configuration);
    }

    pub(super) fn publish_seats(&self) {
        self.lock_state().unpublished_seats.clear();
    }

    pub(super) fn access_seats<T>(&self, access: impl FnOnce(&mut ReadableSeats) -> T) -> T {
        access(&mut self.lock_state().seats)
    }

    /// Charges `part` to `record_id`. Callers authorize the request first, so that only the
    /// record's own users can exhaust its bandwidth.
    pub(super) fn apply_rate_limit(
        &self,
        record_id: RecordId,
        part: Option<&Part>,
        now: MonotonicTime,
    ) -> Result<(), Refusal> {
        self.charge_part((record_id, false), part, now)
    }

    fn charge_part(
        &self,
        bucket_key: (RecordId, bool),
        part: Option<&Part>,
        now: MonotonicTime,
    ) -> Result<(), Refusal> {
        let Some(part) = part else { return Ok(()) };
        let mut state = self.lock_state();
        let bucket = state.rate_limits.entry(bucket_key).or_default();
        if bucket.is_empty(RECORD_RATE_LIMIT, now) {
            return Err(Refusal::RateLimited);
        }
        bucket.consume_bytes(part.piece.data.len(), RECORD_RATE_LIMIT, now);
        Ok(())
    }

    pub(super) fn remove_full_buckets(&self, now: MonotonicTime) {
        self.lock_state().rate_limits.retain(|_, bucket| !bucket.is_full(now));
    }

    fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl OpenRecord {
    /// Authorizes and answers a `Read` or a `Collect`.
    fn answer_read(
        &self,
        rows: &mut (impl RowReader + ?Sized),
        request: &Request,
        binding: &CircuitBinding,
        server: &ReadServer,
        now: MonotonicTime,
    ) -> Result<ReplyBody, ReadError> {
        let is_collection = matches!(request, Request::Collect { .. });
        let request = match request {
            Request::Read { request, proof } => {
                self.verify_read_proof(ReadKind::Read, request, proof, binding)?;
                request
            }
            Request::Collect { request, proof } => {
                if !self.is_released_to(request, proof, binding)? {
                    return Ok(self.build_unconfirmed_reply().unwrap_or(ReplyBody::NotReleased));
                }
                request
            }
            _ => return Err(Refusal::Malformed.into()),
        };
        self.build_state_reply(rows, request, is_collection, server, now)
    }

    fn build_state_reply(
        &self,
        rows: &mut (impl RowReader + ?Sized),
        request: &ReadRequest,
        is_collection: bool,
        server: &ReadServer,
        now: MonotonicTime,
    ) -> Result<ReplyBody, ReadError> {
        let state = &self.state;
        let commit = state.get_highest_commit();
        let version = request.version.or(commit.as_ref().map(|commit| commit.proposal.version()));
        // A fired version that a handoff could not reshare reads like any other such version.
        let is_missing = state.is_unconfirmed && state.get_fired_version().is_none();
        let fired = state.release.fired_version.filter(|_| !is_missing);
        let version = version.filter(|&version| fired.is_none_or(|fired| fired == version));
        let held = version.and_then(|version| state.find_version(version));
        // A companion holds what its owner must lose at the firing. See `docs/incremental-saves.md`.
        if let Some(header) = held.map(|held| &held.proposal.header).filter(|it| it.is_companion())
        {
            let key =
                RecordKey { record_id: RecordId::from_owner_key(&header.owner_key), ..self.key };
            let main_state = RecordState::load(rows, &key).map_err(ReadError::UnreadableState)?;
            if main_state.release.get_frozen_version().is_some() {
                return Err(Refusal::Firing.into());
            }
        }
        let part = match held.zip(request.stripe_index) {
            Some((held, stripe_index)) => held
                .get_part(rows, stripe_index)
                .map_err(|error| ReadError::UnreadablePiece(self.key, error))?,
            None => None,
        };
        server.charge_part((self.key.record_id, is_collection), part.as_ref(), now)?;
        if fired.is_some() {
            return Ok(build_fired_reply(state, part)?);
        }
        Ok(match state.get_carried_record(self.uncertainty) {
            Some(carried) => ReplyBody::CarriedState { record: Box::new(carried), part },
            None => ReplyBody::State { commit, part },
        })
    }
}
