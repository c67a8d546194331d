//! A storage peer's side of reads and writes, for all its seats.

use std::{
    collections::{BTreeMap, VecDeque},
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
    Commit, Part, Proposal, ReadRequest, Receipt, RecordKey, RecordStore, Refusal, Reply,
    ReplyBody, Request, SignedProposal, StoreError, StoreRequest, Version,
    record_state::RecordState,
};
use crate::{
    directory::{Directory, PeerId},
    placement::{ConfigurationId, ShardId, compute_configuration, get_shard},
    rate_limit::{RateLimit, TokenBucket},
    time::MonotonicTime,
};

/// How long a superseded version stays readable.
const SUPERSEDED_RETENTION: Duration = Duration::from_secs(30);
/// Piece bytes of one record that a member serves and accepts.
const RECORD_RATE_LIMIT: RateLimit =
    RateLimit { bytes_per_s: 2 << 20, burst: Duration::from_secs(2) };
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
    directory: Arc<Directory>,
    peer_id: PeerId,
    identity_key: SigningKey,
    seats: BTreeMap<ShardId, Option<(ConfigurationId, MemberIndex)>>,
    rate_limits: BTreeMap<RecordId, TokenBucket>,
    /// Kept in memory only, because a stored time would date a write.
    cleanups: VecDeque<Cleanup>,
    store_error: Option<StoreError>,
}

struct Cleanup {
    due_at: MonotonicTime,
    key: RecordKey,
    /// Versions below this one are dropped. `None` stands for the highest commit.
    version: Option<Version>,
}

/// The record that a request addresses.
struct OpenRecord {
    key: RecordKey,
    member_index: MemberIndex,
    state: RecordState,
}

impl Member {
    /// Starts serving the seats of `peer_id` from `store`.
    pub fn new(
        directory: Arc<Directory>,
        peer_id: PeerId,
        identity_key: SigningKey,
        store: &mut impl RecordStore,
        now: MonotonicTime,
    ) -> Self {
        let keys = store.list_records();
        let due_at = now + SUPERSEDED_RETENTION;
        Self {
            directory,
            peer_id,
            identity_key,
            seats: BTreeMap::new(),
            rate_limits: BTreeMap::new(),
            cleanups: keys
                .iter()
                .flatten()
                .map(|&key| Cleanup { due_at, key, version: None })
                .collect(),
            store_error: keys.err(),
        }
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
        self.rate_limits.retain(|_, bucket| !bucket.is_full(now));
        let due_count = self
            .cleanups
            .partition_point(|cleanup| cleanup.due_at <= now)
            .min(MAX_CLEANUPS_PER_CALL);
        for Cleanup { key, version, .. } in self.cleanups.iter().take(due_count) {
            match RecordState::load(store, key) {
                Ok(mut state) => {
                    // A failed sync may have discarded the commit that scheduled this cleanup.
                    let committed =
                        state.get_highest_commit().map(|commit| commit.proposal.version());
                    let version = version.or(committed).min(committed);
                    if version.is_some_and(|version| state.remove_versions_below(store, version)) {
                        state.save(store, key);
                    }
                }
                Err(error) => self.store_error = Some(error),
            }
        }
        match store.sync() {
            Ok(()) => drop(self.cleanups.drain(..due_count)),
            Err(error) => self.store_error = Some(error),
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
        let record_id = request.record_id();
        let (configuration, member_index) =
            self.find_seat(&record_id).ok_or(Refusal::NotServing)?;
        let key = RecordKey { configuration, record_id };
        let state =
            RecordState::load(store, &key).map_err(|error| self.record_store_error(error))?;
        let record = OpenRecord { key, member_index, state };
        let body = match request {
            Request::Read { request, proof } => {
                record.verify_read_proof(&request, &proof, &incoming.binding)?;
                self.handle_read(store, record, &request, now)
            }
            Request::Store(request) => self.handle_store(store, record, request, now),
            Request::Commit(request) => self.handle_commit(store, record, request, now),
        }?;
        Ok(Reply::Served { configuration, body: Box::new(body) })
    }

    fn handle_read(
        &mut self,
        store: &mut impl RecordStore,
        record: OpenRecord,
        request: &ReadRequest,
        now: MonotonicTime,
    ) -> Result<ReplyBody, Refusal> {
        let commit = record.state.get_highest_commit();
        let version = request.version.or(commit.as_ref().map(|commit| commit.proposal.version()));
        let part = match (
            version.and_then(|version| record.state.find_version(version)),
            request.stripe_index,
        ) {
            (Some(held), Some(stripe_index)) => held
                .get_part(store, stripe_index)
                .map_err(|error| self.record_store_error(error))?,
            _ => None,
        };
        self.apply_rate_limit(&record, part.as_ref(), now)?;
        Ok(ReplyBody::State { commit, part })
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
        record.verify_dealing(proposal, part.as_ref())?;
        match record.state.get_highest_commit() {
            Some(commit) if commit.proposal == *proposal => return Ok(ReplyBody::Staged),
            Some(commit) if Some(commit.proposal.version()) > proposal.header.replaces => {
                return Ok(ReplyBody::Conflict(commit));
            }
            _ => {}
        }
        if let Some(higher) = record.state.find_proposal_above(proposal.version()) {
            return Ok(ReplyBody::Preempted(higher));
        }
        self.apply_rate_limit(&record, part.as_ref(), now)?;
        let held = record.state.get_or_insert_version(store, proposal);
        held.proposal_signature = Some(signed.signature);
        if let Some(part) = part {
            held.put_part(store, part);
        }
        let body = if held.is_complete() { ReplyBody::Staged } else { ReplyBody::Incomplete };
        record.state.save(store, &record.key);
        Ok(body)
    }

    fn handle_commit(
        &mut self,
        store: &mut impl RecordStore,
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
            _ => {
                self.apply_rate_limit(&record, part.as_ref(), now)?;
                let is_staged =
                    record.state.find_version(version).is_some_and(|held| held.is_complete());
                if part.is_none() && proposal.stripe_count() > 0 && !is_staged {
                    return Ok(ReplyBody::Incomplete);
                }
                let held = record.state.get_or_insert_version(store, proposal);
                if let Some(part) = part {
                    held.put_part(store, part);
                }
                let is_complete = held.is_complete();
                held.commit_signature = is_complete.then_some(commit.signature);
                record.state.save(store, &record.key);
                if !is_complete {
                    return Ok(ReplyBody::Incomplete);
                }
                self.cleanups.push_back(Cleanup {
                    due_at: now + SUPERSEDED_RETENTION,
                    key: record.key,
                    version: Some(version),
                });
            }
        }
        // The writer of a higher staged version may replace this one without having seen it, so
        // the two must not both be told that they saved.
        let is_preempted =
            record.state.versions().iter().any(|held| held.proposal.version() > version);
        Ok(ReplyBody::Committed(
            (!is_preempted)
                .then(|| Receipt::sign(proposal, record.member_index, &self.identity_key)),
        ))
    }

    fn find_seat(&mut self, record_id: &RecordId) -> Option<(ConfigurationId, MemberIndex)> {
        *self.seats.entry(get_shard(&self.directory, record_id)).or_insert_with_key(|&shard| {
            let configuration = compute_configuration(&self.directory, shard);
            Some((configuration.id, configuration.find_member_index(self.peer_id)?))
        })
    }

    /// Charges `part` to its record. Callers authorize the request first, so that only the
    /// record's own users can exhaust its bandwidth.
    fn apply_rate_limit(
        &mut self,
        record: &OpenRecord,
        part: Option<&Part>,
        now: MonotonicTime,
    ) -> Result<(), Refusal> {
        let Some(part) = part else { return Ok(()) };
        let bucket = self.rate_limits.entry(record.key.record_id).or_default();
        if bucket.is_empty(RECORD_RATE_LIMIT, now) {
            return Err(Refusal::RateLimited);
        }
        bucket.consume_bytes(part.piece.data.len(), RECORD_RATE_LIMIT, now);
        Ok(())
    }

    fn record_store_error(&mut self, error: StoreError) -> Refusal {
        self.store_error = Some(error);
        Refusal::StoreFailure
    }
}

impl OpenRecord {
    /// A record with no versions has no read key, and its reply is empty.
    fn verify_read_proof(
        &self,
        request: &ReadRequest,
        proof: &Signature,
        binding: &CircuitBinding,
    ) -> Result<(), Refusal> {
        let Some(held) = self.state.versions().last() else { return Ok(()) };
        request
            .verify_proof(proof, &held.proposal.header.read_key, binding)
            .map_err(|_| Refusal::Unauthorized)
    }

    /// Checks that `proposal` is the only one with its version, and that `part` matches it.
    fn verify_dealing(&self, proposal: &Proposal, part: Option<&Part>) -> Result<(), Refusal> {
        let is_equivocation = self
            .state
            .find_version(proposal.version())
            .is_some_and(|held| held.proposal != *proposal);
        if is_equivocation || Some(proposal.version()) <= proposal.header.replaces {
            return Err(Refusal::Malformed);
        }
        let Some(part) = part else { return Ok(()) };
        let (pieces, commitments) = proposal.get_commitments().ok_or(Refusal::Malformed)?;
        commitments
            .verify_share(self.member_index, &part.share)
            .map_err(|_| Refusal::InvalidShare)?;
        pieces
            .verify_piece(part.stripe_index, self.member_index, &part.piece)
            .map_err(|_| Refusal::InvalidPiece)?;
        Ok(())
    }
}
