//! A member that deviates from the protocol. It has its own keys and whatever clients sent it.

use std::collections::BTreeMap;

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use tiwa_crypto::{
    encoding::encode,
    keys::RecordId,
    signature::Signature,
    vss::{MemberIndex, Polynomial, Share},
};
use tiwa_protocol::register::{
    Commit, FaultKind, MemoryStore, Reply, ReplyBody, Request, SignedProposal, Version,
};

use super::{
    SeededRng,
    peer::{PeerOutput, PeerProcess, RequestMessage},
};

/// One way to deviate from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Answers a read from an earlier copy of its store.
    StaleState,
    /// Replaces its store with an earlier copy.
    Rollback,
    /// Returns a random share.
    InvalidShare,
    /// Returns a piece with one bit flipped.
    InvalidPiece,
    /// Returns its share of another version of the record.
    OtherVersionShare,
    /// Returns no share and no piece.
    WithheldPart,
    /// Returns a receipt with a random signature.
    ForgedReceipt,
    /// Commits, and returns no receipt.
    WithheldReceipt,
    /// Raises the version in its commit, without the owner's signature.
    ForgedCommit,
    /// Acknowledges any proposal, signs a receipt for any commit, and stores nothing.
    AcknowledgeWithoutStoring,
    /// Answers with an old commit: for a proposal, the lowest one that conflicts with it.
    ReplayCommit,
    /// Preempts a proposal with the lowest old proposal above it.
    ReplayProposal,
    /// Signs receipts without committing, and shows the highest commit to some readers only.
    SelectiveReveal,
    /// Sends an old or half-delivered commit to another member.
    ForwardCommit,
    /// Truncates its reply.
    TruncatedReply,
    /// Does not reply.
    Silence,
}

impl Lie {
    /// Every variant.
    pub const ALL: [Self; 16] = [
        Self::StaleState,
        Self::Rollback,
        Self::InvalidShare,
        Self::InvalidPiece,
        Self::OtherVersionShare,
        Self::WithheldPart,
        Self::ForgedReceipt,
        Self::WithheldReceipt,
        Self::ForgedCommit,
        Self::AcknowledgeWithoutStoring,
        Self::ReplayCommit,
        Self::ReplayProposal,
        Self::SelectiveReveal,
        Self::ForwardCommit,
        Self::TruncatedReply,
        Self::Silence,
    ];
}

/// What a lying member remembers. It survives crashes and rollbacks.
#[derive(Default)]
pub(super) struct Liar {
    records: BTreeMap<RecordId, ReceivedValues>,
    /// The store before each distinct commit.
    snapshots: Vec<MemoryStore>,
}

#[derive(Default)]
struct ReceivedValues {
    proposals: BTreeMap<Version, SignedProposal>,
    commits: BTreeMap<Version, Commit>,
    shares: BTreeMap<Version, Share>,
}

impl Liar {
    /// Answers `message` with `lie`, or correctly if `lie` is `None` or does not apply to it.
    pub fn handle_request(
        &mut self,
        process: &mut PeerProcess,
        message: &RequestMessage,
        lie: Option<Lie>,
        rng: &mut SeededRng,
    ) -> Option<PeerOutput> {
        let request = &message.request;
        let received = self.records.entry(request.record_id()?).or_default();
        let commit_count = received.commits.len();
        received.record_request(request);
        if received.commits.len() > commit_count {
            self.snapshots.push(process.store.clone());
        }
        let mut choose_snapshot = || self.snapshots.choose(rng).cloned().unwrap_or_default();
        let mut reply = match (lie, request) {
            (Some(Lie::Silence), _) => return None,
            (Some(Lie::ForwardCommit), Request::Read { .. }) => {
                let commit = received.commits.values().choose(rng)?;
                return Some(PeerOutput::ForwardedCommit(Box::new(commit.clone())));
            }
            (Some(Lie::AcknowledgeWithoutStoring), Request::Store(store)) => Reply::Served {
                configuration: store.authorization.proposal.configuration,
                body: Box::new(ReplyBody::Staged),
            },
            (
                Some(Lie::AcknowledgeWithoutStoring | Lie::SelectiveReveal),
                Request::Commit(commit),
            ) => {
                let proposal = &commit.authorization.proposal;
                let body = Box::new(ReplyBody::Committed(process.sign_receipt(proposal)));
                Reply::Served { configuration: proposal.configuration, body }
            }
            (Some(Lie::StaleState), Request::Read { .. }) => {
                let current_store = std::mem::replace(&mut process.store, choose_snapshot());
                let reply = process.handle_request(message);
                process.store = current_store;
                reply
            }
            (Some(Lie::Rollback), _) => {
                process.store = choose_snapshot();
                process.handle_request(message)
            }
            _ => process.handle_request(message),
        };
        let expected_fault = match (lie, &mut reply) {
            (Some(lie), Reply::Served { body, .. }) => {
                received.replay_signed_value(lie, request, body, rng);
                received.corrupt_body(lie, body, rng)
            }
            _ => None,
        };
        let mut encoded = encode(&reply);
        if lie == Some(Lie::TruncatedReply) {
            encoded.truncate(rng.random_range(0..encoded.len()));
        }
        message.build_reply(encoded, expected_fault)
    }
}

impl ReceivedValues {
    fn record_request(&mut self, request: &Request) {
        match request {
            Request::Read { .. }
            | Request::Collect { .. }
            | Request::ReleaseStatus { .. }
            | Request::CheckIn { .. }
            | Request::Admitted(..)
            | Request::Attest(_)
            | Request::MissedWrite { .. }
            | Request::Issue(_) => {}
            Request::Store(store) => {
                let version = store.authorization.proposal.version();
                self.proposals.insert(version, store.authorization.clone());
                self.shares.extend(store.part.as_ref().map(|part| (version, part.share.clone())));
            }
            Request::Commit(commit) => {
                let commit = commit.authorization.clone();
                self.commits.insert(commit.proposal.version(), commit);
            }
        }
    }

    /// Applies the lies that use the owner's real signatures, which no client can detect.
    fn replay_signed_value(
        &self,
        lie: Lie,
        request: &Request,
        body: &mut ReplyBody,
        rng: &mut SeededRng,
    ) {
        let mut commits = self.commits.values().cloned();
        let replacement = match (lie, request) {
            (Lie::ReplayCommit, Request::Store(store)) => {
                let replaces = store.authorization.proposal.header.replaces;
                commits
                    .find(|commit| Some(commit.proposal.version()) > replaces)
                    .map(ReplyBody::Conflict)
            }
            (Lie::ReplayCommit, Request::Commit(_)) => commits.choose(rng).map(ReplyBody::Conflict),
            (Lie::ReplayCommit, Request::Read { .. }) => {
                Some(ReplyBody::State { commit: commits.choose(rng), part: None })
            }
            (Lie::ReplayProposal, Request::Store(store)) => {
                let higher = self.proposals.range(store.authorization.proposal.version()..).nth(1);
                higher.map(|(_, signed)| ReplyBody::Preempted(signed.clone()))
            }
            (Lie::SelectiveReveal, Request::Read { .. }) if rng.random() => {
                Some(ReplyBody::State { commit: commits.next_back(), part: None })
            }
            _ => None,
        };
        if let Some(replacement) = replacement {
            *body = replacement;
        }
    }

    /// Applies the lies that modify a field, and returns the fault that the client must report.
    fn corrupt_body(
        &self,
        lie: Lie,
        body: &mut ReplyBody,
        rng: &mut SeededRng,
    ) -> Option<FaultKind> {
        match (lie, body) {
            (Lie::InvalidShare, ReplyBody::State { part: Some(part), .. }) => {
                part.share = Polynomial::generate(rng).compute_share(MemberIndex::ALL[0]);
                Some(FaultKind::InvalidShare)
            }
            (Lie::OtherVersionShare, ReplyBody::State { part: Some(part), .. }) => {
                let is_other =
                    |share: &&Share| share.0.expose_bytes() != part.share.0.expose_bytes();
                part.share = self.shares.values().filter(is_other).choose(rng)?.clone();
                Some(FaultKind::InvalidShare)
            }
            (Lie::InvalidPiece, ReplyBody::State { part: Some(part), .. }) => {
                *part.piece.data.iter_mut().choose(rng)? ^= 1;
                Some(FaultKind::InvalidPiece)
            }
            (Lie::ForgedCommit, ReplyBody::State { commit: Some(commit), .. }) => {
                commit.proposal.header.version.counter += 1;
                Some(FaultKind::InvalidVersion)
            }
            (Lie::ForgedReceipt, ReplyBody::Committed(Some(receipt))) => {
                receipt.signature = Signature(rng.random());
                Some(FaultKind::InvalidReceipt)
            }
            (Lie::WithheldPart, ReplyBody::State { part, .. }) => {
                *part = None;
                None
            }
            (Lie::WithheldReceipt, ReplyBody::Committed(receipt)) => {
                *receipt = None;
                None
            }
            _ => None,
        }
    }
}
