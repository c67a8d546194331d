//! Messages between storage peers. Their link authenticates the sender, and may lose them.
//!
//! Variants are encoded by index: add new ones at the end.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    erasure::{Piece, PieceCommitment},
    hash::{Digest, hash_value},
    keys::RecordId,
    memory_limit::deserialize_within_limit,
    onion::OnionPublicKey,
    signature::{InvalidSignature, Signature, SigningKey},
    vss::{CoefficientCommitments, MemberIndex},
};

use super::{
    AwaitedSource, CommitSummary, Complaint, Contribution, EscrowMessage, Manifest, Seal,
    SealedPart,
    context::{StepResult, ignore_unless},
};
use crate::{
    directory::PeerId,
    placement::{Configuration, ConfigurationId, Placement},
    register::{Commit, PieceKey, Proposal, Version},
    release::{Evidence, ReleaseBatch},
};

/// Largest encoded [`Envelope`]. The `message_size` module checks it against the worst case.
pub const MAX_PEER_MESSAGE_BYTES: usize = 76 << 20;

const OFFER_DOMAIN: &str = "tiwa/1/handoff-offer";

/// The wire format.
#[derive(Clone, Serialize, Deserialize)]
pub enum Envelope {
    /// The first version.
    V1 {
        /// The shard's active configuration, in the sender's directory.
        active: ConfigurationId,
        /// The target committee that the message is for.
        #[serde(deserialize_with = "deserialize_within_limit")]
        selection: Selection,
        /// The content.
        #[serde(deserialize_with = "deserialize_within_limit")]
        message: Message,
    },
}

/// Selects one target committee of a shard's [`Placement`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// The peers that it excludes.
    pub skipped: Vec<PeerId>,
    /// The newcomers whose joins it admits. One that has no join is ignored.
    pub newcomers: BTreeSet<PeerId>,
}

/// A request or a reply. The requester repeats a request until it has the reply.
#[derive(Clone, Serialize, Deserialize)]
pub enum Message {
    /// From a coordinator to a new member, with the replicas that are to deal. Answered by `Offer`.
    Prepare(BTreeSet<PeerId>),
    /// From a member to a newcomer that is to copy. Answered by `CopyComplete`, once it has.
    Invite,
    /// The new member is ready for the seal.
    Offer(Offer),
    /// From a coordinator to an old member. Answered by `Contribution`.
    Seal(BTreeMap<MemberIndex, Offer>),
    /// A seal and a dealing.
    Contribution(Box<Contribution>),
    /// From a coordinator to a new member. Answered by `Signature`, `InvalidShares` or `Complaint`.
    Propose(Box<ManifestProposal>),
    /// The new member's signature on the activation. Every new member gets a copy.
    Signature(Signature),
    /// The new member needs the dealers' commitments, to find the one at fault.
    InvalidShares,
    /// Proof that a dealer is faulty.
    Complaint(Box<Complaint>),
    /// Answered by `Inventory`.
    GetInventory {
        /// Whether to include the active manifest.
        needs_manifest: bool,
        /// The requester's commits. `None` requests every bucket.
        summary: Option<CommitSummary>,
    },
    /// What a member knows of its shard.
    Inventory {
        /// The active manifest, if requested.
        manifest: Option<Box<Manifest>>,
        /// The highest commits of the active configuration, in the buckets that differ.
        commits: Vec<Commit>,
    },
    /// Answered by `Fragments`.
    GetFragments(Vec<(FragmentId, PieceCommitment)>),
    /// The pieces of each requested fragment, in stripe order. Empty if the sender lacks it.
    Fragments(Vec<(FragmentId, Vec<Piece>)>),
    /// From a holder of an earlier configuration to a member. Answered by `Status`.
    GetStatus {
        /// The numbers of the earlier configurations that the sender can seal and deal.
        sealable: BTreeSet<u64>,
    },
    /// Decides whether earlier configurations can be erased.
    Status(MemberStatus),
    /// The sender, a member, knows a reason for a handoff.
    RequestHandoff,
    /// To a peer that a coordinator proposes to skip. Answered by `ProbeReply`.
    Probe,
    /// The sender can take its seat.
    ProbeReply,
    /// From a newcomer to the members: a handoff may seat it.
    CopyComplete {
        /// The index whose fragments it holds.
        member_index: MemberIndex,
        /// The newcomer's incarnation.
        incarnation: u32,
    },
    /// To the other new members: the sender has verified and synced its shares of this manifest.
    SharesStored(Digest),
    /// From an old member to the new members, and from any member in reply to `MissingSeals`.
    DemandedSeal(Box<Contribution>),
    /// To an old member. Answered by `NonSigners`, unless there are none.
    GetNonSigners,
    /// The members that did not sign the sender's proposal, nor any since.
    NonSigners(BTreeSet<PeerId>),
    /// Votes, deliveries and feed queries for any shards. The envelope's `active` is ignored.
    Release(ReleaseBatch),
    /// From a new member to the others, and to these old members, whose seals it lacks.
    MissingSeals(BTreeSet<PeerId>),
    /// From a signer that lacks confirmations to the coordinator. Answered by `CompleteProposal`.
    GetCompleteProposal,
    /// The coordinator's latest proposal.
    CompleteProposal(Box<CompleteProposal>),
    /// From a signer to a member that has not confirmed. Answered by `SharesStored` or `Complaint`.
    ForwardedProposal {
        /// Identifies copies that the recipient has already stored.
        manifest_hash: Digest,
        /// The proposal, with the recipient's parts.
        proposal: Box<ManifestProposal>,
    },
    /// From a signer to the coordinator: the offer of a member that has no parts in the proposal.
    ForwardedOffer(MemberIndex, Offer),
    /// From a coordinator to a member that has not signed: 5 or more signatures on its proposal.
    ForwardedSignatures(BTreeMap<MemberIndex, Signature>),
    /// As `Status`, with the configurations that await the requester but that it cannot seal.
    LateSignerStatus(MemberStatus, BTreeMap<u64, AwaitedSource>),
    /// To a member of an abandoned configuration, from a peer that lacks its manifest.
    GetEarlierManifest,
    /// The latest manifest of an earlier configuration that the sender has installed.
    EarlierManifest(Box<Manifest>),
    /// To the new members of an abandoned shard: the manifest of another configuration, which the
    /// sender can deal.
    SalvageManifest(Box<Manifest>),
    /// Keeps a shard's records while the directory is stalled.
    Escrow(EscrowMessage),
}

/// A new member's ephemeral keys for one handoff.
#[derive(Clone, Serialize, Deserialize)]
pub struct Offer {
    /// One key for each dealer, so that a complaint reveals only the accused dealer's part.
    pub keys: BTreeMap<PeerId, OnionPublicKey>,
    signature: Signature,
}

/// The inputs from which one new member computes a manifest and its shares.
#[derive(Clone, Serialize, Deserialize)]
pub struct ManifestProposal {
    /// The epoch that the activation names.
    pub epoch: u64,
    /// The seals, each with the recipient's part. A version's first 5 holders are its dealers.
    pub parts: Vec<SealedPart>,
    /// Every commit that a seal names. A first transmission omits those of the recipient's seals.
    pub commits: Vec<Commit>,
    /// All release evidence that a seal names.
    pub evidence: Vec<Evidence>,
    /// The accused dealers' seals count, but their dealings do not.
    pub complaints: Vec<Complaint>,
    /// The new commitments of each reshared record, in ID order.
    pub commitments: Vec<CoefficientCommitments>,
    /// The commitments of each dealing in `parts`. Empty unless the recipient needs them.
    pub dealt_commitments: Vec<Vec<CoefficientCommitments>>,
}

/// A proposal with all that a signer needs to forward it to any other member.
#[derive(Clone, Serialize, Deserialize)]
pub struct CompleteProposal {
    /// Has every commit and all dealt commitments.
    pub proposal: ManifestProposal,
    /// Each offer, and its member's ciphertext for each of the proposal's parts.
    pub(super) member_parts: BTreeMap<MemberIndex, (Offer, Vec<serde_bytes::ByteBuf>)>,
}

/// A member's state in the active configuration.
#[derive(Clone, Serialize, Deserialize)]
pub struct MemberStatus {
    /// Whether it has synced its share of every carried version, and every available fragment.
    pub is_complete: bool,
    /// What the manifest still needs of earlier configurations, by number.
    pub unresolved: BTreeMap<u64, Dependency>,
    /// The tag of each version whose fragment it lacks.
    pub missing_fragments: BTreeSet<u64>,
}

/// The part of an earlier configuration that its members must keep.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dependency {
    /// A late seal may show any record.
    All,
    /// A late dealing may complete the records with these tags.
    Records(BTreeSet<Digest>),
}

/// Names all the pieces of one version for one member index.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FragmentId {
    pub(super) record_id: RecordId,
    pub(super) version: Version,
    pub(super) member_index: MemberIndex,
}

impl Selection {
    /// Returns the target committee, given the `placement` without the skipped peers.
    pub fn build_target(&self, placement: &Placement) -> Configuration {
        placement.build_target(|newcomer| self.newcomers.contains(&newcomer))
    }
}

impl Dependency {
    /// Names a record without its ID, since any peer can request a [`MemberStatus`].
    pub(super) fn compute_tag(configuration: ConfigurationId, record_id: &RecordId) -> Digest {
        hash_value("tiwa/1/dependency-tag", &(configuration, record_id))
    }
}

impl FragmentId {
    pub(super) fn new(proposal: &Proposal, member_index: MemberIndex) -> Self {
        Self { record_id: proposal.record_id(), version: proposal.version(), member_index }
    }

    /// Names the version without its record's ID, since any peer can request a [`MemberStatus`].
    pub(super) fn compute_tag(self, active: ConfigurationId) -> u64 {
        hash_value("tiwa/1/fragment-tag", &(active, self.record_id, self.version)).to_u64()
    }

    pub(super) fn get_piece_key(self, stripe_index: u8) -> PieceKey {
        let Self { record_id, version, member_index } = self;
        PieceKey { record_id, version, member_index, stripe_index }
    }
}

impl ManifestProposal {
    /// Omits the commits and dealt commitments: the seals name them, and transmissions differ in them.
    pub(super) fn compute_hash(&self, skipped: &[PeerId], target: &Configuration) -> Digest {
        let Self { epoch, parts, evidence, complaints, commitments, .. } = self;
        Seal::hash_item(&(epoch, parts, evidence, complaints, commitments, skipped, target))
    }
}

impl Offer {
    /// Signs `keys` for the seat of `incarnation` in `target`.
    pub fn sign(
        keys: BTreeMap<PeerId, OnionPublicKey>,
        network_id: Digest,
        target: ConfigurationId,
        incarnation: u32,
        identity_key: &SigningKey,
    ) -> Self {
        let value = (network_id, target, incarnation, &keys);
        Self { signature: identity_key.sign_value(OFFER_DOMAIN, &value), keys }
    }

    /// As [`Self::verify`], and requires one key for each dealer of `base` and each of `replicas`.
    pub(super) fn verify_for_dealers(
        &self,
        (base, replicas): (&Manifest, &BTreeSet<PeerId>),
        network_id: Digest,
        target: &Configuration,
        member_index: MemberIndex,
    ) -> StepResult {
        ignore_unless(self.keys.keys().eq(base.list_dealers().union(replicas)))?;
        Ok(self.verify(network_id, target, member_index)?)
    }

    pub(super) fn verify(
        &self,
        network_id: Digest,
        target: &Configuration,
        member_index: MemberIndex,
    ) -> Result<(), InvalidSignature> {
        let seat = target.get_seat(member_index);
        let value = (network_id, target.id, seat.incarnation, &self.keys);
        seat.identity_key.verify_value(OFFER_DOMAIN, &value, &self.signature)
    }
}
