//! A member's answers to reads, which another thread can give while the member syncs or reshares.
//!
//! A [`ReadServer`] reads only durable rows, so a read that overlaps a write precedes it, and no
//! crash undoes what a reader has seen. It serves a seat from after the sync that installs it until
//! before its seal is built.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tiwa_crypto::{encoding::decode, keys::RecordId, onion::CircuitBinding, vss::MemberIndex};

use super::{
    IncomingRequest, Part, ReadKind, ReadRequest, RecordKey, Refusal, Reply, ReplyBody, Request,
    RowReader, ShardUncertainty, StoreError, member::OpenRecord, member_release::build_fired_reply,
    record_state::RecordState,
};
use crate::{
    placement::{ConfigurationId, ShardId, compute_shard},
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
    shard_count: u32,
    seats: BTreeMap<ShardId, SeatDescriptor>,
    rate_limits: BTreeMap<RecordId, TokenBucket>,
}

/// What every request needs of the seat that serves its record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct SeatDescriptor {
    pub configuration: ConfigurationId,
    pub member_index: MemberIndex,
    pub uncertainty: ShardUncertainty,
}

/// Why a read has no [`ReplyBody`].
pub(super) enum ReadError {
    Refused(Refusal),
    UnreadablePiece(StoreError),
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
    /// Returns `None` if the member must answer: for any other request, for a shard that is in a
    /// handoff, and after a store error, which the member confirms and repairs.
    pub fn answer_read(
        &self,
        durable_rows: &mut impl RowReader,
        incoming: &IncomingRequest,
        now: MonotonicTime,
    ) -> Option<Reply> {
        let request = decode(&incoming.message).ok()?;
        let record_id = match &request {
            Request::Read { request, .. } | Request::Collect { request, .. } => request.record_id,
            _ => return None,
        };
        let seat = self.find_seat(&record_id)?;
        let key = RecordKey { configuration: seat.configuration, record_id };
        let state = (!key.is_metadata()).then(|| RecordState::load(durable_rows, &key))?.ok()?;
        let record = OpenRecord::new(key, seat, state);
        let result = record.answer_read(durable_rows, &request, &incoming.binding, self, now);
        // After a seal, the rows may have been erased, and the record would look absent.
        if self.find_seat(&record_id) != Some(seat) {
            return None;
        }
        match result {
            Ok(body) => {
                Some(Reply::Served { configuration: seat.configuration, body: Box::new(body) })
            }
            Err(ReadError::Refused(refusal)) => Some(Reply::Refused(refusal)),
            Err(ReadError::UnreadablePiece(_)) => None,
        }
    }

    pub(super) fn add_seat(&self, shard_count: u32, seat: SeatDescriptor) {
        let mut state = self.lock_state();
        state.shard_count = shard_count;
        state.seats.insert(seat.configuration.shard, seat);
    }

    pub(super) fn remove_seat(&self, shard: ShardId) {
        self.lock_state().seats.remove(&shard);
    }

    /// Charges `part` to `record_id`. Callers authorize the request first, so that only the
    /// record's own users can exhaust its bandwidth.
    pub(super) fn apply_rate_limit(
        &self,
        record_id: RecordId,
        part: Option<&Part>,
        now: MonotonicTime,
    ) -> Result<(), Refusal> {
        let Some(part) = part else { return Ok(()) };
        let mut state = self.lock_state();
        let bucket = state.rate_limits.entry(record_id).or_default();
        if bucket.is_empty(RECORD_RATE_LIMIT, now) {
            return Err(Refusal::RateLimited);
        }
        bucket.consume_bytes(part.piece.data.len(), RECORD_RATE_LIMIT, now);
        Ok(())
    }

    pub(super) fn remove_full_buckets(&self, now: MonotonicTime) {
        self.lock_state().rate_limits.retain(|_, bucket| !bucket.is_full(now));
    }

    fn find_seat(&self, record_id: &RecordId) -> Option<SeatDescriptor> {
        let state = self.lock_state();
        state.seats.get(&compute_shard(state.shard_count.max(1), record_id)).copied()
    }

    fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl OpenRecord {
    /// Authorizes and answers a `Read` or a `Collect`.
    pub(super) fn answer_read(
        &self,
        rows: &mut (impl RowReader + ?Sized),
        request: &Request,
        binding: &CircuitBinding,
        server: &ReadServer,
        now: MonotonicTime,
    ) -> Result<ReplyBody, ReadError> {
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
        self.build_state_reply(rows, request, server, now)
    }

    fn build_state_reply(
        &self,
        rows: &mut (impl RowReader + ?Sized),
        request: &ReadRequest,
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
        let part = match held.zip(request.stripe_index) {
            Some((held, stripe_index)) => {
                held.get_part(rows, stripe_index).map_err(ReadError::UnreadablePiece)?
            }
            None => None,
        };
        server.apply_rate_limit(self.key.record_id, part.as_ref(), now)?;
        if fired.is_some() {
            return Ok(build_fired_reply(state, part)?);
        }
        Ok(match state.get_carried_record(self.uncertainty) {
            Some(carried) => ReplyBody::CarriedState { record: Box::new(carried), part },
            None => ReplyBody::State { commit, part },
        })
    }
}
