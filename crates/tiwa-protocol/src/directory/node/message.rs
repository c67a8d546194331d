//! The wire format between directory nodes.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode, encode},
    hash::Digest,
    signature::Signature,
};

use super::{
    Block, ClockReport, CompactProposal, compact_proposal::EntryName, suspects::SuspectList,
};
use crate::{
    directory::{
        Attestation, Ballot, Certificate, ClockReading, Directory, Entry, Finding, PeerId,
        RollbackProof, SilenceList, SyncRequest,
    },
    placement::ConfigurationId,
};

/// Largest message that a node sends or accepts. Only a block needs this length.
pub const MAX_MESSAGE_BYTES: usize = MAX_UNLISTED_MESSAGE_BYTES + EXTRA_ACTIVATION_BYTES + 4096;
/// Largest message of any peer but an authority.
pub const MAX_UNLISTED_MESSAGE_BYTES: usize = 128 << 10;
/// Largest list of entries, or part of an update, in one message.
pub(super) const MAX_PAYLOAD_BYTES: usize = MAX_UNLISTED_MESSAGE_BYTES - 4096;
/// With a large core, a block has this further room for activations. It then holds 700, which is the
/// network's highest rate of handoffs for an epoch of 4.7 s, and its rows fit in one chunk.
const EXTRA_ACTIVATION_BYTES: usize = 252 << 10;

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
    /// A `Submit` that a relay sends to every authority, so that none of them repeats it.
    SubmitToAll(Vec<Entry>),
    /// Tells an authority all the silences that another has confirmed.
    Silences(SilenceList),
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
    /// The `Proposal` of a long block.
    CompactProposal(CompactProposal),
    /// Asks the proposer of this round for a `CompactProposal` in which these entries are whole.
    MissingEntries(u32, BTreeSet<EntryName>),
    /// The `Lock` of a long block, which the receiver probably has.
    LockCertificate(Certificate),
    /// Asks for the `Lock`.
    MissingLock,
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

/// Counts the bytes of the entries in one message or block.
#[derive(Default)]
pub(super) struct PayloadBudget {
    used_bytes: usize,
    /// The remaining room that only activations can use.
    activation_bytes: usize,
}

impl PayloadBudget {
    /// Returns the budget of the block after `directory`.
    pub fn for_block(directory: &Directory) -> Self {
        let is_extended = directory.has_rules_v5() && directory.has_large_core();
        Self {
            used_bytes: 0,
            activation_bytes: if is_extended { EXTRA_ACTIVATION_BYTES } else { 0 },
        }
    }

    /// Counts `entry`, and returns whether the message still fits.
    pub fn add_entry(&mut self, entry: &Entry) -> bool {
        let byte_count = encode(entry).len();
        match self.activation_bytes.checked_sub(byte_count) {
            Some(remainder) if matches!(entry, Entry::Activation(_)) => {
                self.activation_bytes = remainder
            }
            _ => self.used_bytes += byte_count,
        }
        self.used_bytes <= MAX_PAYLOAD_BYTES
    }
}
