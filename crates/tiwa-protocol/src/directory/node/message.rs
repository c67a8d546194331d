//! The wire format between directory nodes.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode, encode},
    hash::Digest,
    signature::Signature,
};

use super::{Block, ClockReport, CompactProposal, suspects::SuspectList};
use crate::{
    directory::{
        Attestation, Ballot, Certificate, ClockReading, Directory, Entry, Finding, PeerId,
        RollbackProof, SyncRequest,
    },
    placement::{ConfigurationId, ShardId},
};

/// Largest message that a node sends or accepts.
pub const MAX_MESSAGE_BYTES: usize = 128 << 10;
/// Largest list of entries, or part of an update, in one message.
pub(super) const MAX_PAYLOAD_BYTES: usize = MAX_MESSAGE_BYTES - 4096;

const WIRE_VERSION: u8 = 1;

/// A message and its sender's position in the log. Drivers treat it as opaque bytes; it is public
/// so that simulators can play faulty peers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    /// The sender's latest epoch.
    pub epoch: u64,
    /// The hash of that epoch, which distinguishes the branches of a forked log.
    pub epoch_hash: Digest,
    /// The content.
    pub message: Message,
}

impl Envelope {
    /// Wraps `message` for a sender whose latest epoch is `directory`.
    pub fn new(directory: &Directory, message: Message) -> Self {
        Self { epoch: directory.epoch(), epoch_hash: directory.compute_epoch_hash(), message }
    }

    /// Encodes the envelope after the wire version.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(WIRE_VERSION, self))
    }

    /// Returns `None` if `bytes` is too long, malformed or of another wire version.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [WIRE_VERSION, body @ ..] if bytes.len() <= MAX_MESSAGE_BYTES => decode(body).ok(),
            _ => None,
        }
    }
}

/// Any message may be lost, repeated or reordered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Only reports the sender's epoch, and that the sender is alive.
    Status,
    /// Asks for a `Status`.
    Probe,
    /// Asks for a `Chunk`.
    Fetch {
        /// The epoch that the update starts from.
        base: SyncRequest,
        /// The number of bytes of the update that the sender already has.
        offset: usize,
    },
    /// Requested, or flooded.
    Chunk(UpdateChunk),
    /// Asks an authority to include these entries.
    Submit(Vec<Entry>),
    /// Tells an authority all that the sender currently observes.
    Report(Vec<Finding>),
    /// Tells an authority what another has confirmed.
    Attest(Vec<(Finding, Attestation)>),
    /// An authority's demand for a seal, which the member's shard host answers.
    SealDemand(ConfigurationId),
    /// A starting authority's request, with a fresh nonce.
    CatchUpRequest(Digest),
    /// The nonce, and the requester's own votes on the sender's next epoch.
    CatchUpReply(Digest, Vec<Vote>),
    /// About the epoch after the sender's latest.
    Consensus(ConsensusMessage),
    /// Tells an authority which peers were reported silent to another, and by which groups.
    Suspects(SuspectList),
    /// An authority's request for another's clocks, with a fresh nonce.
    ClockRequest(Digest),
    /// The nonce, and the sender's clocks.
    ClockReply(Digest, ClockReport),
    /// Asks any peer to submit this proof, whose sender is on a lost branch of the log.
    Rollback(RollbackProof),
    /// The sender is on a lost branch, and counts as silent until its epoch changes.
    Forked,
    /// Tells an authority how the sender would change the link rate.
    RateVote(Finding),
}

/// A part of an encoded update.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdateChunk {
    /// The epoch that the update starts from.
    pub base_epoch: u64,
    /// The epoch that the update leads to.
    pub epoch: u64,
    /// The position of `bytes` in the update.
    pub offset: usize,
    /// The length of the update.
    pub total_bytes: usize,
    /// The part.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// A message between authorities.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ConsensusMessage {
    /// Shows that the sender has started on the epoch.
    Clock(ClockReading),
    /// Accepted only on a link to the round's proposer, so it needs no signature.
    Proposal(Proposal),
    /// The sender's own votes, or relayed ones.
    Votes(Vec<Vote>),
    /// The sender's latest block that has a quorum of prevotes, for the next round's proposer.
    Lock(Block, Certificate),
    /// A `Proposal` with many activations.
    CompactProposal(CompactProposal),
    /// Asks the proposer of this round for a `CompactProposal` with these shards' whole activations.
    MissingActivations(u32, Vec<ShardId>),
}

/// A block that is proposed in one round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// The round.
    pub round: u32,
    /// The proposed content of the epoch.
    pub block: Block,
    /// A quorum of prevotes for `block` from an earlier round, if it is proposed again.
    pub prevotes: Option<Certificate>,
}

/// A signed ballot.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vote {
    /// The signer.
    pub voter: PeerId,
    /// The signed value.
    pub ballot: Ballot,
    /// From [`Ballot::sign`].
    pub signature: Signature,
}

/// Removes as many of the first `entries` as fit in one message.
pub(super) fn take_payload(entries: &mut VecDeque<Entry>) -> Vec<Entry> {
    let mut budget = PayloadBudget::default();
    std::iter::from_fn(|| entries.pop_front_if(|entry| budget.add_entry(entry))).collect()
}

/// Counts the bytes of the entries in one message.
#[derive(Default)]
pub(super) struct PayloadBudget {
    used_bytes: usize,
}

impl PayloadBudget {
    /// Counts `entry`, and returns whether the message still fits.
    pub fn add_entry(&mut self, entry: &Entry) -> bool {
        self.used_bytes += encode(entry).len();
        self.used_bytes <= MAX_PAYLOAD_BYTES
    }
}
