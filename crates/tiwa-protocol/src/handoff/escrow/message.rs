//! The messages of an escrow. A timer repeats each request.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::Digest,
    share_recovery::MaskKey,
    signature::Signature,
    vss::{MemberIndex, Share, THRESHOLD},
};

use crate::{
    directory::PeerId,
    handoff::{Contribution, Manifest},
    register::Commit,
};

/// A message about the active configuration, unless it states otherwise.
#[derive(Clone, Serialize, Deserialize)]
pub enum EscrowMessage {
    /// Answered by `Pong`. It concerns no shard.
    Ping,
    /// The sender is running.
    Pong,
    /// To the other holders during a stall, and to the new members after it.
    Report(Report),
    /// Answered by `Statement`.
    GetStatement(MemberIndex),
    /// A suspended member's seal, which counts once its witnesses have finalized it.
    Statement(Box<Contribution>),
    /// From a suspended member to a witness of its statement with this sequence number.
    Cancel(u32),
    /// The witness will never finalize that statement.
    Cancelled(u32),
    /// From a replica to the other holders. Answered by `Listing`.
    GetListing {
        /// Whether to include the active manifest.
        needs_manifest: bool,
    },
    /// What a holder can help to recover.
    Listing(Box<Listing>),
    /// From a replica to a helper. Answered by `Summands`.
    GetSummands(SummandRequest),
    /// The request's round, and the helper's summand for each sharing's hash.
    Summands(u32, BTreeMap<Digest, Share>),
    /// From a replica to the new members: it can deal this index of the configuration with this number.
    AnnounceReplica(u64, MemberIndex),
}

/// What one holder knows. The recipient checks each difference itself.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The members and candidates that have not answered the sender.
    pub unresponsive: BTreeSet<PeerId>,
    /// The sequence number and the finalizations of each member's latest statement.
    pub statements: BTreeMap<MemberIndex, (u32, BTreeMap<PeerId, Signature>)>,
}

/// A holder's mask key, with its signature for one configuration.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SignedMaskKey {
    /// The signer.
    pub holder: PeerId,
    /// Exists only in the signer's memory, and only during one stall.
    pub key: MaskKey,
    pub(super) signature: Signature,
}

/// The versions of which one holder has a share.
#[derive(Clone, Serialize, Deserialize)]
pub struct Listing {
    /// The holder's key.
    pub mask_key: SignedMaskKey,
    /// The active manifest, if requested.
    pub manifest: Option<Manifest>,
    /// Each record's highest commit, unless the manifest has it.
    pub commits: Vec<Commit>,
    /// As in a seal.
    pub sharing_hashes: BTreeSet<Digest>,
}

/// The sharings for which a replica needs one helper's summands.
#[derive(Clone, Serialize, Deserialize)]
pub struct SummandRequest {
    /// Distinguishes the reply from a late one.
    pub round: u32,
    /// The key of each index that `sharing_hashes` names.
    pub mask_keys: BTreeMap<MemberIndex, SignedMaskKey>,
    /// The sharings of each set of helpers.
    pub sharing_hashes: BTreeMap<[MemberIndex; THRESHOLD], Vec<Digest>>,
}
