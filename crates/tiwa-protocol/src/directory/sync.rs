//! Verified transfer of the state from any older epoch, and its stored form.
//!
//! One format serves flooding, a peer's catch-up and an operator's sync: the rows that changed, the
//! newest header with its certificate, and proofs of the authority sets in between. A client's
//! [`super::ViewPart`] wraps it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode, encode},
    hash::{Digest, hash_value},
    memory_limit::deserialize_within_limit,
    signature::VerifyingKey,
};

use super::{
    ActivationRecord, AuthorityProof, AuthoritySet, Certificate, Directory, GroupId, PeerInfo,
    epoch::EpochHeader,
    extension::{ExtensionDelta, Extensions, TableId},
    parameters::Parameters,
    state::ShardRow,
    table::{Table, TableDelta},
    trust::{Bridges, Trust},
    view::{PACKED_TABLES, RowBatch},
};
use crate::placement::ShardId;

/// Largest encoded [`SyncResponse`] that a receiver has to accept.
pub const MAX_SYNC_RESPONSE_BYTES: usize = 64 << 20;

const FORMAT_VERSION: u8 = 2;
/// Format 2, followed by the hash of the shard table and the shards' summaries and masks.
const COMPACT_FORMAT_VERSION: u8 = 3;
const BRIDGE_TABLES: [TableId; 2] = [TableId::Checkpoints, TableId::Recoveries];

/// A client's request for the changes after its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncRequest {
    /// The client's epoch, or any earlier one.
    pub base_epoch: u64,
    /// The signed time of that epoch, or 0. It shows whether a rollback has lost the epoch.
    pub base_time_ms: u64,
}

/// An unverified answer to a [`SyncRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SyncResponse(
    #[serde(deserialize_with = "deserialize_within_limit")] Option<Box<Update>>,
);

impl SyncResponse {
    /// Whether the response holds every change since genesis.
    pub fn starts_at_genesis(&self) -> bool {
        self.0.as_ref().is_some_and(|update| update.base_epoch == 0)
    }
}

/// A sync response is invalid. The directory is unchanged, and another peer should be asked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SyncError {
    /// The epoch with this number lacks the precommits of a quorum of its authorities.
    #[error("epoch {0} is not certified by a quorum of its authorities; ask another peer")]
    InvalidCertificate(u64),
    /// The authority set of this generation is not endorsed by a trusted one.
    #[error("authority generation {0} is not endorsed by the known authorities; ask another peer")]
    UntrustedAuthorities(u64),
    /// The rows do not produce the certified state of the epoch with this number.
    #[error("the received rows do not match the certified state of epoch {0}; ask another peer")]
    StateMismatch(u64),
}

/// Stored bytes are not a directory that this build can read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum DirectoryFormatError {
    /// The bytes have this format version.
    #[error(
        "the stored directory has format version {0}, but this build reads 1 to {COMPACT_FORMAT_VERSION}"
    )]
    UnsupportedVersion(u8),
    /// The bytes describe a network with another genesis epoch.
    #[error("the stored directory belongs to another network; use that network's file")]
    WrongNetwork,
    /// The bytes are truncated or modified.
    #[error("the stored directory is damaged; sync again from the network file")]
    Damaged,
}

/// Which tables and proofs a receiver holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// The public tables.
    Client,
    /// All tables, and the proofs of earlier authority sets.
    Peer,
}

/// Advances any state from `base_epoch` onwards to the epoch of `header`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Update {
    pub base_epoch: u64,
    pub header: EpochHeader,
    certificate: Certificate,
    pub authority_proofs: Vec<Arc<AuthorityProof>>,
    authorities: TableDelta<AuthoritySet>,
    parameters: TableDelta<Parameters>,
    peers: TableDelta<PeerInfo>,
    shards: BTreeMap<u32, ShardRow>,
    revocations: TableDelta<(GroupId, VerifyingKey)>,
    peer_tables: Option<(TableDelta<ActivationRecord>, TableDelta<PeerInfo>)>,
    /// The last encoded field. Stored format 1 ends before it.
    pub extensions: ExtensionDelta,
}

impl Update {
    /// Decodes an update that another peer sent.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        #[derive(Deserialize)]
        struct Received(#[serde(deserialize_with = "deserialize_within_limit")] Update);
        decode(bytes).ok().map(|Received(update)| update)
    }

    pub fn has_proofs(&self) -> bool {
        !self.authority_proofs.is_empty()
    }

    fn to_proof(&self, signers: &AuthoritySet) -> AuthorityProof {
        let (header, certificate) = (self.header.clone(), self.certificate.clone());
        AuthorityProof { signers: signers.clone(), header, certificate }
    }

    fn list_bridges(&self) -> Bridges<'_> {
        let deltas = BRIDGE_TABLES.iter().filter_map(|table_id| self.extensions.get(table_id));
        Bridges::from_rows(deltas.flat_map(|delta| delta.rows.values()))
    }
}

impl Directory {
    /// Returns the request for everything after this epoch.
    pub fn create_sync_request(&self) -> SyncRequest {
        SyncRequest { base_epoch: self.epoch(), base_time_ms: self.time_ms() }
    }

    /// Answers a client from a peer's directory.
    pub fn serve_sync_request(&self, request: SyncRequest) -> SyncResponse {
        self.serve_tables(request, Scope::Client)
    }

    /// Like [`Self::serve_sync_request`], for the tables of `scope`.
    pub fn serve_tables(&self, request: SyncRequest, scope: Scope) -> SyncResponse {
        SyncResponse(self.create_update(self.find_common_epoch(request), scope).map(Box::new))
    }

    /// Returns the requester's epoch, or genesis if that epoch is on another branch of the log.
    pub fn find_common_epoch(&self, request: SyncRequest) -> u64 {
        let mut periods = self.iter_outages().map(|outage| outage.start_ms + 1..outage.end_ms);
        let is_on_other_branch = periods.any(|period| period.contains(&request.base_time_ms));
        if is_on_other_branch { 0 } else { request.base_epoch }
    }

    /// Verifies `response` at a client. Returns `None` unless it holds a later epoch.
    pub fn apply_sync_response(&self, response: &SyncResponse) -> Result<Option<Self>, SyncError> {
        self.apply_tables(response, Scope::Client)
    }

    /// Like [`Self::apply_sync_response`], for the tables of `scope`.
    pub fn apply_tables(
        &self,
        response: &SyncResponse,
        scope: Scope,
    ) -> Result<Option<Self>, SyncError> {
        let update = response.0.as_ref().filter(|update| update.header.number > self.epoch());
        update.map(|update| self.apply_update(update, scope)).transpose()
    }

    /// Verifies a `response` that [starts at genesis](SyncResponse::starts_at_genesis), and may be on
    /// another branch than this epoch. It must have a later time, by authorities or groups that this
    /// epoch trusts.
    pub fn switch_branch(&self, genesis: &Self, response: &SyncResponse) -> Option<Self> {
        self.verify_branch(genesis, response.0.as_ref()?)
    }

    /// Encodes the directory for a client's cache or a peer's disk.
    pub fn to_bytes(&self) -> Vec<u8> {
        let Some(shards_hash) = self.shards_hash else { return encode_stored(self) };
        add_checksum(
            COMPACT_FORMAT_VERSION,
            &encode(&(self, shards_hash, RowBatch::pack_arrays(self))),
        )
    }

    /// Decodes the output of [`Directory::to_bytes`]. The checksum detects damage, not forgery, so
    /// `bytes` must come from trusted storage. The caller compares the network ID.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DirectoryFormatError> {
        if bytes.first() != Some(&COMPACT_FORMAT_VERSION) {
            return decode_stored(bytes);
        }
        let decode_compact = |body| {
            let (mut directory, shards_hash, arrays): (Self, _, [RowBatch; 2]) =
                decode(body).ok()?;
            directory.discard_shard_table();
            directory.shards_hash = Some(shards_hash);
            arrays.iter().try_for_each(|it| it.insert_rows(&mut directory)).map(|()| directory)
        };
        decode_compact(verify_checksum(bytes)?.1).ok_or(DirectoryFormatError::Damaged)
    }

    /// Returns a client's form of this epoch, which shares no memory with it.
    pub fn copy_compact(&self) -> Self {
        let mut compact = self.clone();
        if self.has_rules_v5() && !self.is_compact() {
            compact.discard_shard_table();
            compact.remove_omitted_rows();
            compact.shards_hash = Some(self.hash_omitted_tables());
            (compact.activations, compact.former_peers) = Default::default();
        }
        Self::from_bytes(&compact.to_bytes()).expect("a stored directory decodes")
    }

    /// Attaches the certificate of a derived epoch.
    pub(super) fn set_certificate(&mut self, certificate: Certificate) {
        if self.signers.first_epoch == self.epoch() {
            Arc::make_mut(&mut self.authority_proofs).push(Arc::new(AuthorityProof {
                signers: self.signers.clone(),
                header: self.header.clone(),
                certificate: certificate.clone(),
            }));
        }
        self.certificate = Some(certificate);
    }

    pub(super) fn list_bridges(&self) -> Bridges<'_> {
        let rows = BRIDGE_TABLES.into_iter().flat_map(|id| self.extensions.iter_rows(id));
        Bridges::from_rows(rows.map(|(_, row)| row))
    }

    pub(super) fn create_update(&self, base_epoch: u64, scope: Scope) -> Option<Update> {
        let mut update = self.create_update_of_small_tables(base_epoch, scope)?;
        update.peers = self.peers.compute_delta(base_epoch);
        update.shards = self.shards.compute_delta(base_epoch).rows;
        let is_packed = |table_id: &_| PACKED_TABLES.contains(table_id);
        update.extensions.extend(self.extensions.compute_delta(base_epoch, is_packed));
        Some(update)
    }

    /// Omits the peers, the shards and the [`PACKED_TABLES`].
    pub(super) fn create_update_of_small_tables(
        &self,
        base_epoch: u64,
        scope: Scope,
    ) -> Option<Update> {
        let certificate = self.certificate.clone().filter(|_| base_epoch < self.epoch())?;
        Some(Update {
            base_epoch,
            header: self.header.clone(),
            certificate,
            authority_proofs: self.list_authority_proofs(base_epoch, scope),
            authorities: self.authorities.compute_delta(base_epoch),
            parameters: self.parameters.compute_delta(base_epoch),
            peers: TableDelta::default(),
            shards: BTreeMap::new(),
            revocations: self.revocations.compute_delta(base_epoch),
            peer_tables: (scope == Scope::Peer).then(|| {
                (
                    self.activations.compute_delta(base_epoch),
                    self.former_peers.compute_delta(base_epoch),
                )
            }),
            extensions: self.extensions.compute_delta(base_epoch, |id| !PACKED_TABLES.contains(id)),
        })
    }

    /// Lists the proofs that lead from the authorities of `base_epoch` to the present ones.
    pub(super) fn list_authority_proofs(
        &self,
        base_epoch: u64,
        scope: Scope,
    ) -> Vec<Arc<AuthorityProof>> {
        let proofs = &self.authority_proofs;
        let known_count = proofs.partition_point(|proof| proof.signers.first_epoch <= base_epoch);
        let anchor_generations: BTreeSet<_> =
            self.list_bridges().iter_anchors().map(|anchor| anchor.generation()).collect();
        let mut authority_proofs = Vec::new();
        let mut trusted = known_count.checked_sub(1).map(|index| &proofs[index].signers);
        for (index, proof) in proofs.iter().enumerate().skip(known_count) {
            // A client skips a generation if it can verify the next one directly. A peer gets
            // every proof, because it must serve clients of every generation.
            let is_redundant = Option::zip(trusted, proofs.get(index + 1))
                .is_some_and(|(trusted, next)| next.is_endorsed_by(trusted))
                && !anchor_generations.contains(&proof.signers.generation);
            if scope == Scope::Peer || !is_redundant {
                authority_proofs.push(proof.clone());
                trusted = Some(&proof.signers);
            }
        }
        authority_proofs
    }

    /// Verifies and applies `update`, whose epoch must be later than this one.
    pub(super) fn apply_update(&self, update: &Update, scope: Scope) -> Result<Self, SyncError> {
        self.verify_update(update, scope, || Some(self.stage_update(update, scope)))
    }

    /// Verifies the state that `stage_rows` returns against the header of `update`.
    pub(super) fn verify_update(
        &self,
        update: &Update,
        scope: Scope,
        stage_rows: impl FnOnce() -> Option<Self>,
    ) -> Result<Self, SyncError> {
        let is_known =
            |proof: &&Arc<AuthorityProof>| proof.signers.generation <= self.signers.generation;
        let known_count = update.authority_proofs.iter().take_while(is_known).count();
        let new_proofs = &update.authority_proofs[known_count..];
        let mut trust = Trust::new(self, update.list_bridges());
        trust.follow_proofs(new_proofs, scope)?;
        let mut next = self.verify_rows(update, trust.signers, scope, stage_rows)?;
        if !new_proofs.is_empty() {
            Arc::make_mut(&mut next.authority_proofs).extend_from_slice(new_proofs);
        }
        if update.extensions.contains_key(&TableId::Checkpoints) {
            next.prune_authority_proofs();
        }
        if scope == Scope::Client {
            next.retain_rollback_proofs();
        }
        Ok(next)
    }

    /// The implementation of [`Self::switch_branch`]. The result has a client's tables.
    pub(super) fn verify_branch(&self, genesis: &Self, update: &Update) -> Option<Self> {
        let stage_rows = || Some(genesis.stage_update(update, Scope::Client));
        self.verify_staged_branch(genesis, update, stage_rows)
    }

    /// Like [`Self::verify_branch`], for the state that `stage_rows` derives from `genesis`.
    pub(super) fn verify_staged_branch(
        &self,
        genesis: &Self,
        update: &Update,
        stage_rows: impl FnOnce() -> Option<Self>,
    ) -> Option<Self> {
        let proofs = &update.authority_proofs;
        let signers = proofs.last().map_or(&genesis.signers, |proof| &proof.signers);
        let mut trust = Trust::new(self, update.list_bridges());
        if !trust.is_later_proof(&update.to_proof(signers)) {
            let index = proofs.iter().rposition(|proof| trust.is_later_proof(proof))?;
            trust.accept_proof(&proofs[index]).ok()?;
            trust.follow_proofs(&proofs[index + 1..], Scope::Client).ok()?;
        }
        let branch = genesis.verify_rows(update, signers, Scope::Client, stage_rows).ok()?;
        (branch.time_ms() > self.time_ms() && !self.has_corrected_time_of(&branch))
            .then_some(branch)
    }

    /// Returns the state that `stage_rows` derives from this one, if the trusted `signers` certified it.
    fn verify_rows(
        &self,
        update: &Update,
        signers: &AuthoritySet,
        scope: Scope,
        stage_rows: impl FnOnce() -> Option<Self>,
    ) -> Result<Self, SyncError> {
        update.to_proof(signers).verify(self.network_id)?;
        let mismatch = SyncError::StateMismatch(update.header.number);
        let mut next = stage_rows().ok_or(mismatch)?;
        next.header = update.header.clone();
        next.certificate = Some(update.certificate.clone());
        next.signers = signers.clone();
        if next.hash_public_tables() != next.header.public_tables_hash
            || (scope == Scope::Peer && next.hash_peer_tables() != next.header.peer_tables_hash)
        {
            return Err(mismatch);
        }
        if next.get_peers_hash() != self.get_peers_hash() {
            next.reset_peer_indexes();
        }
        next.reset_ranked_peers();
        Ok(next)
    }

    fn stage_update(&self, update: &Update, scope: Scope) -> Self {
        let mut next = self.clone();
        next.insert_update_rows(update, self.epoch(), scope);
        next
    }

    /// Writes the unverified rows of `update` into a state whose last verified epoch is `old_epoch`.
    pub(super) fn insert_update_rows(&mut self, update: &Update, old_epoch: u64, scope: Scope) {
        let new_epoch = update.header.number;
        self.header.number = new_epoch;
        self.authorities.apply_delta(&update.authorities, old_epoch, new_epoch);
        self.parameters.apply_delta(&update.parameters, old_epoch, new_epoch);
        self.revocations.apply_delta(&update.revocations, old_epoch, new_epoch);
        self.extensions.apply_delta(&update.extensions, old_epoch, new_epoch);
        self.peers.apply_delta(&update.peers, old_epoch, new_epoch);
        for (&shard, &row) in &update.shards {
            self.set_shard(ShardId(shard), row);
        }
        if scope == Scope::Client {
            self.activations = Table::default();
            self.former_peers = Table::default();
        } else if let Some((activations, former_peers)) = &update.peer_tables {
            self.activations.apply_delta(activations, old_epoch, new_epoch);
            self.former_peers.apply_delta(former_peers, old_epoch, new_epoch);
        }
    }
}

fn compute_checksum(version: u8, body: &[u8]) -> Digest {
    hash_value("tiwa/1/stored-directory", &(version, serde_bytes::Bytes::new(body)))
}

/// Encodes `value` after a format version and a checksum.
pub(super) fn encode_stored(value: &impl Serialize) -> Vec<u8> {
    add_checksum(FORMAT_VERSION, &encode(value))
}

fn add_checksum(version: u8, body: &[u8]) -> Vec<u8> {
    [&[version][..], &compute_checksum(version, body).0, body].concat()
}

/// Returns the format version and the body.
fn verify_checksum(bytes: &[u8]) -> Result<(u8, &[u8]), DirectoryFormatError> {
    let (&[version, ref checksum @ ..], body) =
        bytes.split_first_chunk::<33>().ok_or(DirectoryFormatError::Damaged)?;
    let is_intact = compute_checksum(version, body).0 == *checksum;
    is_intact.then_some((version, body)).ok_or(DirectoryFormatError::Damaged)
}

pub(super) fn decode_stored<T: serde::de::DeserializeOwned>(
    bytes: &[u8],
) -> Result<T, DirectoryFormatError> {
    let (version, body) = verify_checksum(bytes)?;
    let result = match version {
        // A directory or an update lacks its last field, an empty map. Other values are unchanged.
        1 => decode(body).or_else(|_| decode(&[body, &encode(&Extensions::default())].concat())),
        FORMAT_VERSION => decode(body),
        version => return Err(DirectoryFormatError::UnsupportedVersion(version)),
    };
    result.map_err(|_| DirectoryFormatError::Damaged)
}
