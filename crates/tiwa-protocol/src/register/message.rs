//! Requests and replies between a client and a member. Each circuit carries one of each.
//!
//! Variants are encoded by index: add new ones at the end.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    erasure::Piece,
    keys::RecordId,
    onion::CircuitBinding,
    signature::{InvalidSignature, Signature, SigningKey, VerifyingKey},
    vss::{MemberIndex, Share},
};

use super::{
    Admission, CarriedRecord, CarriedVersion, Commit, OutgoingMembers, Proposal, Receipt,
    SignedProposal, Version, WriteRequest,
};
use crate::{placement::ConfigurationId, release::CheckIn, token::IssuerRequest};

/// One member's share of a version, and its piece of one stripe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// The member's share of `s`.
    pub share: Share,
    /// The stripe that `piece` belongs to.
    pub stripe_index: u8,
    /// The member's piece.
    pub piece: Piece,
}

/// Asks for the member's highest commit, and optionally for one part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRequest {
    /// The record.
    pub record_id: RecordId,
    /// The configuration that must answer a `Read` or a `Collect`.
    pub configuration_number: u64,
    /// The version of the requested part, or `None` for the member's highest commit.
    pub version: Option<Version>,
    /// The stripe of the requested part, or `None` for no part.
    pub stripe_index: Option<u8>,
    /// Random, and the same in all requests of one read. Members of a busy record serve the lowest.
    pub read_number: u16,
}

/// Which [`Request`] carries a [`ReadRequest`].
#[derive(Clone, Copy, Debug)]
pub enum ReadKind {
    /// [`Request::Read`].
    Read,
    /// [`Request::Collect`].
    Collect,
    /// [`Request::ReleaseStatus`].
    ReleaseStatus,
}

/// Delivers one part of a version. Every request is verifiable alone, so the parts of a large
/// record can take different paths.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreRequest<A> {
    /// The owner's signed proposal or commit.
    pub authorization: A,
    /// `None` only for a deletion, or to commit a version that the member has staged.
    pub part: Option<Part>,
}

/// A client's request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered by [`ReplyBody::State`].
    Read {
        /// What to read.
        request: ReadRequest,
        /// By the read key, over the request and the circuit's binding.
        proof: Signature,
    },
    /// The first phase of a write. Answered by [`ReplyBody::Staged`], [`ReplyBody::Incomplete`],
    /// [`ReplyBody::Conflict`] or [`ReplyBody::Preempted`].
    Store(StoreRequest<SignedProposal>),
    /// The second phase of a write, or a reader's write-back. Answered by
    /// [`ReplyBody::Committed`], [`ReplyBody::Incomplete`] or [`ReplyBody::Conflict`].
    Commit(StoreRequest<Commit>),
    /// A recipient's read. Answered by [`ReplyBody::Fired`] or [`ReplyBody::NotReleased`].
    Collect {
        /// What to read.
        request: ReadRequest,
        /// By the collection key, over the request and the circuit's binding.
        proof: Signature,
    },
    /// Answered by [`ReplyBody::ReleaseStatus`]. It changes nothing.
    ReleaseStatus {
        /// Names the record.
        request: ReadRequest,
        /// By the read key, over the request and the circuit's binding.
        proof: Signature,
    },
    /// Answered by [`ReplyBody::CheckedIn`].
    CheckIn {
        /// The owner's statement.
        check_in: CheckIn,
        /// The random part of its time, which is not stored.
        extension_ms: u64,
    },
    /// A write to a record that the member may not hold. Answered as the inner request is.
    Admitted(Box<WriteRequest>, Admission),
    /// Answered by [`ReplyBody::Attestation`]. It changes nothing.
    Attest(RecordId),
    /// For the issuer, which answers with a [`crate::token::IssuerReply`] instead of a [`Reply`].
    Issue(Box<IssuerRequest>),
    /// Asks a holder of a saved write to tell the members that its writer could not reach.
    /// Answered by [`ReplyBody::Committed`] with no receipt.
    MissedWrite {
        /// The saved write.
        commit: Commit,
        /// At most 2 members.
        members: BTreeSet<MemberIndex>,
        /// Whether the writer is still trying to reach them. The holder then waits for a final report.
        is_provisional: bool,
    },
}

/// A member's reply. The circuit authenticates its sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The member did not act on the request.
    Refused(Refusal),
    /// The member acted on the request.
    Served {
        /// The configuration in which it acted.
        configuration: ConfigurationId,
        /// The result.
        body: Box<ReplyBody>,
    },
    /// The member answered a read in a configuration that it has sealed.
    Sealed {
        /// That configuration.
        configuration: ConfigurationId,
        /// No member that this lists counts towards a quorum that includes this reply.
        outgoing: OutgoingMembers,
        /// The result.
        body: Box<ReplyBody>,
    },
}

/// The result of a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplyBody {
    /// The member's view of a record.
    State {
        /// Its highest commit.
        commit: Option<Commit>,
        /// The requested part, if the member holds it.
        part: Option<Part>,
    },
    /// The request's part, if any, is on disk, but the member lacks other pieces of the version.
    Incomplete,
    /// The member's share and all its pieces are on disk.
    Staged,
    /// The member has this commit, which the request's version may not replace.
    Conflict(Commit),
    /// The member has staged this version, which is higher or has the same counter.
    Preempted(SignedProposal),
    /// The commit is on disk. There is no receipt if the member has staged a higher version that
    /// does not replace this one.
    Committed(Option<Receipt>),
    /// Replaces `State` while the record has no commit in this configuration.
    CarriedState {
        /// The manifest's entry. A client believes it when 5 members agree.
        record: Box<CarriedRecord>,
        /// The requested part, if the member holds it.
        part: Option<Part>,
    },
    /// A handoff carried the version that a `Store` proposes, so it needs no further commit.
    Carried(Option<Receipt>),
    /// The record's release has fired. This answers any authorized request.
    Fired {
        /// The fired version, with its current commitments. A client believes 5 equal reports.
        version: Box<CarriedVersion>,
        /// The requested part of it, if the member holds that.
        part: Option<Part>,
    },
    /// The member has fired no release that has the request's collection key.
    NotReleased,
    /// The member's view of a release that it has not voted on.
    ReleaseStatus {
        /// Its network time.
        time_ms: u64,
        /// The time of the record's highest check-in.
        check_in_ms: Option<u64>,
    },
    /// The result of a check-in.
    CheckedIn {
        /// The member's network time.
        time_ms: u64,
        /// Present if the check-in is on disk. A check-in with a wrong time gets none.
        receipt: Option<Signature>,
    },
    /// The member's signature for [`Admission::Attestations`], if it holds the record.
    Attestation(Option<Signature>),
    /// The record is absent, and the proposal's generation is old enough to have been reclaimed.
    Reclaimed {
        /// No handoff after this configuration has dropped a marker with a higher version.
        unreclaimed_since: u64,
    },
}

impl Reply {
    /// Returns the result, unless the member refused.
    pub fn get_body_mut(&mut self) -> Option<&mut ReplyBody> {
        match self {
            Self::Served { body, .. } | Self::Sealed { body, .. } => Some(body),
            Self::Refused(_) => None,
        }
    }

    /// Whether the reply says that its member does not serve the `expected` configuration.
    pub fn indicates_handoff(&self, expected: ConfigurationId) -> bool {
        match self {
            Self::Served { configuration, .. } | Self::Sealed { configuration, .. } => {
                configuration.shard == expected.shard && *configuration != expected
            }
            Self::Refused(refusal) => *refusal == Refusal::NotServing,
        }
    }
}

/// Why a member did not act on a request.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
pub enum Refusal {
    /// The request does not decode, or its fields contradict each other.
    #[error("the request is malformed")]
    Malformed,
    /// The peer has sealed the request's configuration, or does not serve it. The client retries.
    #[error("the peer does not serve this configuration")]
    NotServing,
    /// The owner's signature or the read proof is invalid.
    #[error("the request's signature is invalid")]
    Unauthorized,
    /// The dealer sent a share that is not on the committed polynomial.
    #[error("the dealer's share does not match its commitments")]
    InvalidShare,
    /// The dealer sent a piece that is not under the Merkle root.
    #[error("the dealer's piece does not match its Merkle root")]
    InvalidPiece,
    /// The record has used up its bandwidth, or the member's queue of writes is full. The client retries later.
    #[error("the record exceeds its rate limit")]
    RateLimited,
    /// The member's disk failed or is damaged.
    #[error("the member's store failed or is damaged")]
    StoreFailure,
    /// The shard has [`super::MAX_RECORDS_PER_SHARD`] records, and this one is new.
    #[error("the record's shard is full")]
    ShardFull,
    /// Abandoned writes fill the record's staging area, until the next audit starts a handoff.
    #[error("the record has 8 abandoned writes; retry in 3 minutes")]
    StagingFull,
    /// The member's store is full, and the record is new or has more than one stripe.
    #[error("the stores of the record's members are full; ask the operators to add capacity")]
    StoreFull,
    /// The member has voted for the record's release, and has not yet fired. The client retries.
    #[error("the record's release is being decided")]
    Firing,
    /// The member does not hold the record, and the request has no valid [`Admission`].
    #[error("a new record needs a storage token")]
    TokenRequired,
}

impl ReadKind {
    fn get_domain(self) -> &'static str {
        match self {
            Self::Read => "tiwa/1/read-proof",
            Self::Collect => "tiwa/1/collection-proof",
            Self::ReleaseStatus => "tiwa/1/status-proof",
        }
    }
}

impl ReadRequest {
    /// Adds a proof that is valid only on the circuit that has `binding`, and so for one member.
    pub fn sign(self, read_key: &SigningKey, binding: &CircuitBinding) -> Request {
        self.sign_as(ReadKind::Read, read_key, binding)
    }

    /// Like [`Self::sign`], for any `kind` of request.
    pub fn sign_as(self, kind: ReadKind, key: &SigningKey, binding: &CircuitBinding) -> Request {
        let (proof, request) = (key.sign_value(kind.get_domain(), &(&self, binding)), self);
        match kind {
            ReadKind::Read => Request::Read { request, proof },
            ReadKind::Collect => Request::Collect { request, proof },
            ReadKind::ReleaseStatus => Request::ReleaseStatus { request, proof },
        }
    }

    pub(super) fn verify_proof(
        &self,
        kind: ReadKind,
        proof: &Signature,
        read_key: &VerifyingKey,
        binding: &CircuitBinding,
    ) -> Result<(), InvalidSignature> {
        read_key.verify_value(kind.get_domain(), &(self, binding), proof)
    }
}

impl Request {
    /// Returns the version that a `Store` or a `Commit` writes.
    pub fn get_proposal(&self) -> Option<&Proposal> {
        match self {
            Self::Read { .. }
            | Self::Collect { .. }
            | Self::ReleaseStatus { .. }
            | Self::CheckIn { .. }
            | Self::Admitted(..)
            | Self::Attest(_)
            | Self::MissedWrite { .. }
            | Self::Issue(_) => None,
            Self::Store(request) => Some(&request.authorization.proposal),
            Self::Commit(request) => Some(&request.authorization.proposal),
        }
    }

    /// The record that the request is for, or `None` for `Admitted` and `Issue`.
    pub fn record_id(&self) -> Option<RecordId> {
        Some(match self {
            Self::Admitted(..) | Self::Issue(_) => return None,
            Self::Attest(record_id) => *record_id,
            Self::MissedWrite { commit, .. } => commit.proposal.record_id(),
            Self::Read { request, .. }
            | Self::Collect { request, .. }
            | Self::ReleaseStatus { request, .. } => request.record_id,
            Self::CheckIn { check_in, .. } => check_in.record_id(),
            Self::Store(request) => request.authorization.proposal.record_id(),
            Self::Commit(request) => request.authorization.proposal.record_id(),
        })
    }
}
