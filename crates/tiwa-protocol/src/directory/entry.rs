//! The signed requests that change the directory.

use std::{collections::BTreeMap, net::SocketAddr};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::Digest,
    onion::OnionPublicKey,
    signature::{InvalidSignature, Signature, SigningKey, VerifyingKey},
    vss::{MemberIndex, SHARE_COUNT},
};

use super::{
    AuthorityProof, CertifiedGroups, CodeRevocation, Credential, CredentialV1, DelegateList,
    Designation, Directory, Group, GroupId, IssuerInfo, JoinTicket, LinkRate, PROTOCOL_VERSION,
    PeerId, Revocation, SilenceList, StableAddresses, Utilization,
};
use crate::placement::{Configuration, ConfigurationId};

pub(super) const ACTIVATION_DOMAIN: &str = "tiwa/1/activation";
pub(super) const ATTESTATION_DOMAIN: &str = "tiwa/1/attestation";
pub(super) const DECISION_DOMAIN: &str = "tiwa/1/group-decision";
pub(super) const STATEMENT_DOMAIN: &str = "tiwa/1/peer-statement";

/// A request to change the directory. Its inclusion makes it invalid, so none can be replayed.
///
/// Authorities store entries, so the encoding of an existing variant never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// Signed by the peer that it describes.
    Statement(Statement),
    /// Signed by 7 members of a new configuration.
    Activation(Activation),
    /// Signed by a quorum of authorities.
    Verdict(Verdict),
    /// Signed by over two thirds of the groups.
    GroupDecision(GroupDecision),
    /// Signed by the group that admitted the peer.
    Revocation(Revocation),
    /// Signed by the group that admitted the peer.
    Designation(Designation),
    /// Signed by the group that keeps the addresses.
    StableAddresses(StableAddresses),
    /// A certified epoch that the log has lost. Anyone may submit it.
    Rollback(Box<AuthorityProof>),
    /// The groups' checkpoint of an epoch that the log has lost. Anyone may submit it.
    LostCheckpoint(Box<GroupDecision>),
    /// Signed by the group that delegates.
    Delegates(DelegateList),
    /// Signed by the code's group, or by one of its delegates.
    CodeRevocation(CodeRevocation),
    /// The lists of a quorum of authorities, by signer.
    Silences(BTreeMap<PeerId, SilenceList>),
}

/// What a peer states about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StatementKind {
    /// An [`Self::Announce`] in a stored block. It is valid only under version 1 of the rules.
    AnnounceV1(OnionPublicKey, SocketAddr, Option<CredentialV1>),
    /// Replaces the onion key within an incarnation.
    RotateOnionKey(OnionPublicKey),
    /// Ends the peer's silence within an incarnation.
    Resume,
    /// Asks to hand off every seat and then be removed.
    Leave,
    /// An [`Self::Announce`] in a stored block. It is valid only before version 5 of the rules.
    AnnounceV2(OnionPublicKey, SocketAddr, Option<Credential>),
    /// States whether this issuer of storage tokens cannot sign. It outlasts the incarnation.
    SetIssuerFailed(bool),
    /// While this is true, the peer keeps its seats but gets no further one.
    SetStoreFull(bool),
    /// Makes the active standby the first issuer of storage tokens, which also issues vouchers.
    PromoteIssuer,
    /// In a stored block, switches the log to version 3 of the rules.
    StartRulesV3,
    /// While this is true, the peer has no overlay link, and hands off its seats.
    SetLinkOutage(bool),
    /// In a stored block, switches the log to version 4 of the rules.
    StartRulesV4,
    /// Starts a new incarnation: a join, a restart or a return from removal. The first one
    /// switches the log to version 5 of the rules that derive epochs.
    Announce {
        /// A fresh key that exists only in memory.
        onion_key: OnionPublicKey,
        /// Where the peer listens.
        address: SocketAddr,
        /// Required if the directory has no record of the peer.
        credential: Option<Credential>,
    },
    /// While this is true, the peer's caps cannot carry a relay's traffic.
    SetRelayRefusal(bool),
    /// The peer cannot keep up with its seats, and gives up half of them for the time of a penalty.
    ShedSeats,
    /// States that this issuer's ledger is full for the generation of vouchers with this number.
    EndVoucherGeneration(u32),
    /// An [`Self::Announce`] whose credential is a join code.
    AnnounceWithTicket(OnionPublicKey, SocketAddr, JoinTicket),
    /// Replaces the address within an incarnation, so that the peer keeps its seats.
    SetAddress(SocketAddr),
}

/// A peer's signed statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The signer.
    pub identity_key: VerifyingKey,
    /// The signer's latest epoch. It must already contain the signer's previous statement.
    pub epoch: u64,
    /// The signer's protocol version.
    pub protocol_version: u32,
    /// The requested change.
    pub kind: StatementKind,
    /// Over the network ID, `epoch`, `protocol_version` and `kind`.
    pub signature: Signature,
}

impl Statement {
    /// Signs `kind` at the epoch of `directory`.
    pub fn sign(directory: &Directory, kind: StatementKind, identity_key: &SigningKey) -> Self {
        let epoch = directory.epoch();
        let value = (directory.network_id(), epoch, PROTOCOL_VERSION, kind);
        Self {
            identity_key: identity_key.verifying_key(),
            epoch,
            protocol_version: PROTOCOL_VERSION,
            kind,
            signature: identity_key.sign_value(STATEMENT_DOMAIN, &value),
        }
    }
}

/// What the members of a new configuration sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivationProposal {
    /// The shard, and the number after that of its active configuration.
    pub configuration: ConfigurationId,
    /// The peer and incarnation at each member index.
    pub seats: [(PeerId, u32); SHARE_COUNT],
    /// The peers that placement excludes: leaving members, and at most 2 that get a penalty.
    pub skipped: Vec<PeerId>,
    /// The hash of the handoff's manifest.
    pub manifest_hash: Digest,
    /// An epoch at most [`super::MAX_ENTRY_AGE_EPOCHS`] before the activation.
    pub epoch: u64,
}

impl ActivationProposal {
    /// Describes the activation of `target`, which was computed without the peers in `skipped`.
    pub fn new(
        target: &Configuration,
        skipped: Vec<PeerId>,
        manifest_hash: Digest,
        epoch: u64,
    ) -> Self {
        let seats = target.seats.map(|seat| (seat.peer_id, seat.incarnation));
        Self { configuration: target.id, seats, skipped, manifest_hash, epoch }
    }

    /// Signs as a new member.
    pub fn sign(&self, network_id: Digest, identity_key: &SigningKey) -> Signature {
        identity_key.sign_value(ACTIVATION_DOMAIN, &(network_id, self))
    }

    /// Checks one new member's `signature`.
    pub fn verify(
        &self,
        network_id: Digest,
        identity_key: &VerifyingKey,
        signature: &Signature,
    ) -> Result<(), InvalidSignature> {
        identity_key.verify_value(ACTIVATION_DOMAIN, &(network_id, self), signature)
    }
}

/// Starts a shard's next configuration. The seats must be a target committee at inclusion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activation {
    /// The signed value.
    pub proposal: ActivationProposal,
    /// At least 7, all valid, and among them that of each newcomer that displaces a live member.
    pub signatures: BTreeMap<MemberIndex, Signature>,
}

/// A condition that peers report and authorities confirm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Finding {
    /// The peer sends nothing.
    Silent(PeerId),
    /// The relay or standby delays frames, or cannot hold the link rate.
    Slow(PeerId),
    /// The peer supplies no seal for this active configuration.
    SealWithheld(PeerId, ConfigurationId),
    /// The links have this utilization at this rate. It has no effect from version 5 of the rules.
    Utilization(LinkRate, Utilization),
    /// The authorities' disks lacked the last epochs before the outage with this key.
    Restore(u32),
    /// The same, counted from one epoch earlier. They may have decided the last one after the outage.
    EarlierRestore(u32),
    /// Most guards need a link rate of at least this many cells a second.
    HighDemand(u32),
    /// Most guards need a link rate of at most this many cells a second.
    LowDemand(u32),
    /// Most relays miss ticks at this rate.
    MissedTicks(LinkRate),
    /// The relay or standby has stopped acknowledging frames.
    Stalled(PeerId),
}

/// One authority's confirmation of a finding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The log time of the signer's latest epoch.
    pub log_time_ms: u64,
    /// Over the network ID, the finding and `log_time_ms`.
    pub signature: Signature,
}

impl Attestation {
    /// Confirms `finding` at the epoch of `directory`.
    pub fn sign(directory: &Directory, finding: Finding, identity_key: &SigningKey) -> Self {
        let log_time_ms = directory.header.log_time_ms;
        let value = (directory.network_id(), finding, log_time_ms);
        Self { log_time_ms, signature: identity_key.sign_value(ATTESTATION_DOMAIN, &value) }
    }
}

/// A finding that a quorum of authorities confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The confirmed condition.
    pub finding: Finding,
    /// By authority.
    pub attestations: BTreeMap<PeerId, Attestation>,
}

/// A change that the partner groups decide.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ParameterChange {
    /// Replaces a group, or adds one with the next ID. With a quota of 0, its peers depart.
    SetGroup(GroupId, Group),
    /// Sets the link rate, and the minimum to which low demand returns it. It raises a lower
    /// maximum.
    SetLinkRate(LinkRate),
    /// Refuses statements from peers with a lower protocol version.
    SetMinProtocolVersion(u32),
    /// Requires storage tokens, and replaces the issuers. The vouchers of omitted ones become void.
    SetIssuers(Vec<IssuerInfo>),
    /// Sets the rate above which no load raises the link rate.
    SetMaxLinkRate(LinkRate),
    /// Confirms a recent authority set, so that peers drop the proofs since the last checkpoint.
    Checkpoint(#[serde(with = "tiwa_crypto::encoding::opaque")] Box<CertifiedGroups>),
    /// Hands off these configurations, or their active successors, without the missing members, and
    /// so gives up every record that the remaining members cannot rebuild.
    AbandonShards(Vec<ConfigurationId>),
}

/// A parameter change and the groups' signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupDecision {
    /// The number of earlier decisions.
    pub sequence: u64,
    /// The decided change.
    pub change: ParameterChange,
    /// Over the network ID, `sequence` and `change`.
    pub signatures: BTreeMap<GroupId, Signature>,
}

impl GroupDecision {
    /// Starts the next decision of `directory`, with no signature.
    pub fn new(directory: &Directory, change: ParameterChange) -> Self {
        let sequence = directory.get_parameters().decision_count;
        Self { sequence, change, signatures: BTreeMap::new() }
    }

    /// Adds the signature of `group`.
    pub fn add_signature(&mut self, network_id: Digest, group: GroupId, group_key: &SigningKey) {
        let value = (network_id, self.sequence, &self.change);
        self.signatures.insert(group, group_key.sign_value(DECISION_DOMAIN, &value));
    }
}
