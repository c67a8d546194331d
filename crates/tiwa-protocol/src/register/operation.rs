//! The interface between a client's operation and whatever carries its requests.

use std::{collections::BTreeSet, fmt, time::Duration};

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    keys::RecordId, onion::CircuitBinding, signature::SigningKey, size_class::SizeClass,
    vss::MemberIndex,
};

use super::{Commit, ReadKind, ReadRequest, Refusal, Request, StoreRequest, Uncertainty, Version};
use crate::{
    directory::PeerId, overlay::CoverRequest, placement::Configuration, time::MonotonicTime,
};

/// Identifies one request of one operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// A request that the driver sends on a new circuit.
pub struct OutgoingRequest {
    /// Names the request in later [`RequestEvent`]s.
    pub request_id: RequestId,
    /// The member.
    pub peer_id: PeerId,
    pub(crate) template: RequestTemplate,
    /// What the circuit carries instead, if the member is unreachable.
    pub(crate) substitute: Option<CoverRequest>,
    pub(crate) expected_content: ExpectedContent,
}

/// What a read expects to download.
#[derive(Clone, Copy, Default)]
pub(crate) enum ExpectedContent {
    #[default]
    Unknown,
    Omitted,
    Class(SizeClass),
}

/// A request before its circuit is known.
pub(crate) enum RequestTemplate {
    Read(ReadKind, ReadRequest, SigningKey),
    Complete(Box<Request>),
}

impl RequestTemplate {
    /// Builds the request to commit a version that the member has staged.
    pub fn from_commit(commit: &Commit) -> Self {
        Self::Complete(Box::new(Request::Commit(StoreRequest {
            authorization: commit.clone(),
            part: None,
        })))
    }
}

impl OutgoingRequest {
    /// Wraps a `request` that does not depend on its circuit.
    pub fn new(request_id: RequestId, peer_id: PeerId, request: Request) -> Self {
        let template = RequestTemplate::Complete(Box::new(request));
        Self {
            request_id,
            peer_id,
            template,
            substitute: None,
            expected_content: Default::default(),
        }
    }

    /// Returns the request's [`Request::record_id`].
    pub fn get_record_id(&self) -> Option<RecordId> {
        match &self.template {
            RequestTemplate::Read(_, request, _) => Some(request.record_id),
            RequestTemplate::Complete(request) => request.record_id(),
        }
    }

    /// Returns the request for the circuit whose last hop has `binding`.
    pub fn into_request(self, binding: &CircuitBinding) -> Request {
        match self.template {
            RequestTemplate::Read(kind, request, key) => request.sign_as(kind, &key, binding),
            RequestTemplate::Complete(request) => *request,
        }
    }
}

/// What happened to a request. Events after any but `Overdue` are ignored.
#[derive(Clone, PartialEq, Eq)]
pub enum RequestEvent {
    /// The member sent this encoded [`super::Reply`].
    Reply(Vec<u8>),
    /// The reply is late but may still arrive. The driver reports this for every lost request.
    Overdue,
    /// The circuit broke. The member may or may not have received the request.
    Failed,
    /// As `Failed`, but the directory or the last relay says that the member itself is down.
    Unreachable,
    /// As `Failed`, but a guard or a relay had no capacity, so a retry adds to an overload.
    Overloaded,
    /// The guard refused the request's batch, so the member did not receive it.
    Busy {
        /// The time for which the operation must send nothing.
        retry_after: Duration,
        /// Whether the operation ends instead. The originator proposes that for all but control
        /// batches and small retries, and the driver decides.
        is_final: bool,
    },
}

impl fmt::Debug for RequestEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Reply(message) => write!(formatter, "Reply({} bytes)", message.len()),
            Self::Overdue => formatter.write_str("Overdue"),
            Self::Overloaded => formatter.write_str("Overloaded"),
            Self::Busy { retry_after, .. } => write!(formatter, "Busy({retry_after:?})"),
            Self::Unreachable => formatter.write_str("Unreachable"),
            Self::Failed => formatter.write_str("Failed"),
        }
    }
}

/// How a member deviated from the protocol, or why it refused.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
pub enum FaultKind {
    /// The reply does not decode, answer the request or name the right configuration.
    #[error("sent a malformed reply")]
    MalformedReply,
    /// The owner did not sign the commit or proposal in the reply.
    #[error("sent a version that the owner did not sign")]
    InvalidVersion,
    /// The share is not on the version's polynomial.
    #[error("sent an invalid share")]
    InvalidShare,
    /// The piece is not under the version's Merkle root.
    #[error("sent an invalid piece")]
    InvalidPiece,
    /// The receipt's signature is invalid.
    #[error("sent an invalid receipt")]
    InvalidReceipt,
    /// The member refused, and a retry would not help.
    #[error("refused: {0}")]
    Refused(Refusal),
}

/// A fault and the member that caused it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[error("peer {peer_id} (member index {member_index}) {kind}")]
pub struct MemberFault {
    /// The member's index in the committee.
    pub member_index: MemberIndex,
    /// The member.
    pub peer_id: PeerId,
    /// What it did.
    pub kind: FaultKind,
}

/// Why an operation gave no result.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum OperationError {
    /// Too few members gave usable replies. A write did not take effect.
    #[error("too few of the record's 9 members gave usable replies; nothing was changed")]
    Refused,
    /// The commit was sent, but under 7 members signed receipts. It may take effect.
    #[error("fewer than 7 members signed receipts, so the write may or may not take effect")]
    OutcomeUnknown(Version),
    /// The record has this version, newer than the expected one. The write did not take effect.
    #[error("the record has a newer version (counter {}); nothing was changed", .0.sequence())]
    Conflict(Version),
    /// The writer of this version dealt pieces that do not decode or do not decrypt.
    #[error("the writer of version counter {} dealt pieces that do not decode", .0.sequence())]
    InvalidDealing(Version),
    /// A handoff could not establish the record's latest version. The version is the surviving one.
    #[error("{}", match .1 {
        Uncertainty::Temporary => "the record's latest version is unconfirmed, because too many of its members are missing; retry later, read the surviving version or overwrite it",
        Uncertainty::Permanent => "the network has lost data, which may include the record's latest version; read the surviving version or overwrite it",
    })]
    Unconfirmed(Option<Version>, Uncertainty),
    /// The record is absent, and may have been deleted since the caller read it. The write did not
    /// take effect.
    #[error("the record may have been deleted since it was read; nothing was changed")]
    Reclaimed,
    /// Three or more members have no room for the write, for this reason. It did not take effect.
    #[error("{0}; nothing was changed")]
    NoCapacity(Refusal),
    /// The record's release has fired, so the record can no longer change.
    #[error("too late: the record's release has fired")]
    Fired(Version),
    /// Under 7 members signed receipts for a check-in. It may or may not postpone the release.
    #[error("fewer than 7 members saved the check-in, so the previous deadline may still apply")]
    CheckInUnsaved,
    /// Seven members deny that a release with this collection key has fired.
    #[error("the record's members have not released it to this envelope")]
    NotReleased,
    /// The record of an envelope is unconfirmed, so its members can neither serve nor deny the release.
    #[error("{}", match .0 {
        Uncertainty::Temporary => "the released record is unconfirmed, because too many of its members are missing",
        Uncertainty::Permanent => "the network has lost data, which may include the released record",
    })]
    UnconfirmedRelease(Uncertainty),
}

/// A client's state machine for one read or write.
pub trait Operation {
    /// The successful result.
    type Output;

    /// Applies an event of an earlier request.
    fn handle_event(
        &mut self,
        request_id: RequestId,
        event: RequestEvent,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    );

    /// Continues in `configuration` if it is a later one of the record's shard. The driver then
    /// calls [`Self::poll_requests`]. Events of earlier requests are ignored. A read stays in its
    /// configuration while it can complete there, so the driver repeats this call.
    fn handle_configuration(
        &mut self,
        configuration: Configuration,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    );

    /// The configuration that the operation addresses. It verifies a saved write's proof.
    fn configuration(&self) -> &Configuration;

    /// Makes a read that has sent no request yet ask `members` for pieces last, and a write omit
    /// them when it reports the members that it missed.
    fn deprioritize_members(&mut self, _members: &[PeerId]) {}

    /// Returns the size class of the pieces that a read expects, if it knows that.
    fn get_read_size_class(&self) -> Option<SizeClass> {
        None
    }

    /// Returns the requests to send now. The driver calls this at the start, after events, and at
    /// the time that [`Self::poll_timeout`] gives.
    fn poll_requests(&mut self, now: MonotonicTime) -> Vec<OutgoingRequest>;

    /// Returns the result, once. A saved write then continues with the remaining members.
    fn poll_result(&mut self) -> Option<Result<Self::Output, OperationError>>;

    /// Returns when to call [`Self::poll_requests`] next, or `None` if the operation has ended.
    fn poll_timeout(&self) -> Option<MonotonicTime>;

    /// The faults that the operation has detected so far.
    fn faults(&self) -> &BTreeSet<MemberFault>;
}
