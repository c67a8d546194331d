//! What an owner signs.

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    erasure::PieceCommitment,
    hash::{Digest, hash_value},
    keys::RecordId,
    signature::{InvalidSignature, Signature, SigningKey, VerifyingKey},
    size_class::SizeClass,
    vss::{CoefficientCommitments, Commitments},
};

use crate::{placement::ConfigurationId, release::Policy};

const PROPOSAL_DOMAIN: &str = "tiwa/1/proposal";
const COMMIT_DOMAIN: &str = "tiwa/1/commit";

/// Orders the versions of one record: by `counter`, then by `random`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    /// Above the counter of every version that the writer had seen. Its high bits are the
    /// [generation](Self::generation).
    pub counter: u64,
    /// Breaks ties between concurrent writers.
    pub random: u64,
}

impl Version {
    const SEQUENCE_BITS: u32 = 32;
    const TAG: u16 = 0x7a67;

    /// Returns this version with a tag in `random`, which has a meaning only for the record's owner.
    pub fn with_tag(self) -> Self {
        Self { random: self.random & !u64::from(u16::MAX) | u64::from(Self::TAG), ..self }
    }

    /// Whether it has the tag of [`Self::with_tag`]. One of 65,536 other versions has it too.
    pub fn is_tagged(self) -> bool {
        self.random as u16 == Self::TAG
    }

    /// Returns a version below all those of `generation`, and above all those of earlier ones.
    pub fn start_generation(generation: u64) -> Self {
        Self { counter: generation << Self::SEQUENCE_BITS, random: 0 }
    }

    /// The number of the configuration in which the record was created. A record that is created
    /// again after its slot was reclaimed therefore continues above its earlier versions.
    pub fn generation(self) -> u64 {
        self.counter >> Self::SEQUENCE_BITS
    }

    /// The counter within the generation. A new record normally has 1.
    pub fn sequence(self) -> u32 {
        self.counter as u32
    }

    /// Whether a handoff up to configuration `number` can have reclaimed the slot of this version.
    pub fn may_be_reclaimed_in(self, number: u64) -> bool {
        self.generation() + 1 < number
    }
}

/// What a version holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// The record is deleted, and keeps its slot. There are no shares and no pieces.
    Deleted,
    /// The record has content.
    Content {
        /// The size class and the Merkle root.
        pieces: PieceCommitment,
        /// `g^s`, which resharing does not change.
        secret_commitment: [u8; 32],
    },
    /// The record has content and a release. The pieces' attachment holds the envelope.
    ContentWithRelease {
        /// The size class and the Merkle root.
        pieces: PieceCommitment,
        /// `g^s`, which resharing does not change.
        secret_commitment: [u8; 32],
        /// When the release fires.
        policy: Box<Policy>,
    },
    /// Like `Deleted`, but the second handoff after it makes the record absent.
    Reclaimable,
}

/// The part of a version that is the same in every configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Hashes to the record ID.
    pub owner_key: VerifyingKey,
    /// Verifies read proofs.
    pub read_key: VerifyingKey,
    /// This version.
    pub version: Version,
    /// The newest version that this one may overwrite, or `None` for a new record.
    pub replaces: Option<Version>,
    /// The content's commitments, or a deletion.
    pub body: Body,
}

/// A header with its sharing for one configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The version.
    pub header: Header,
    /// The only configuration in which the proposal counts.
    pub configuration: ConfigurationId,
    /// The commitments to the coefficients of degree 1 to 4. All zero for a deletion.
    pub coefficient_commitments: CoefficientCommitments,
}

/// The owner's request to stage a proposal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedProposal {
    /// The signed value.
    pub proposal: Proposal,
    /// By the header's `owner_key`.
    pub signature: Signature,
}

/// The owner's unverified statement that 7 members staged a proposal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The signed value.
    pub proposal: Proposal,
    /// By the header's `owner_key`.
    pub signature: Signature,
}

/// A commit that the owner signed for the expected record and configuration.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedCommit(Commit);

/// A version that an activated manifest carried out of the configuration that its commit names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedVersion {
    /// The owner's commit.
    pub commit: Commit,
    /// Replaces the commitments in `commit`. The owner has signed only `g^s`.
    pub coefficient_commitments: CoefficientCommitments,
}

/// A record as the manifest of the serving configuration describes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedRecord {
    /// The highest version that was reshared.
    pub surviving: Option<CarriedVersion>,
    /// Present if a higher version may have been saved.
    pub uncertainty: Option<Uncertainty>,
}

/// Whether a version that may have been saved can still be found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Uncertainty {
    /// A missing member may return with it.
    #[default]
    Temporary,
    /// It is lost, if it existed. Only a new write changes the record.
    Permanent,
}

impl Header {
    /// Whether this is a version of the [companion](RecordId::to_companion) of the record of `owner_key`.
    pub fn is_companion(&self) -> bool {
        self.read_key == self.owner_key
    }

    /// Identifies the record, the version, its content and its release. A [`Version`] does not,
    /// because an owner can sign several headers with one.
    pub fn compute_hash(&self) -> Digest {
        hash_value("tiwa/1/header", self)
    }
}

impl CarriedVersion {
    /// Returns the committed proposal with the current commitments.
    pub fn to_proposal(&self) -> Proposal {
        Proposal {
            coefficient_commitments: self.coefficient_commitments,
            ..self.commit.proposal.clone()
        }
    }
}

impl Proposal {
    /// The record that this is a version of.
    pub fn record_id(&self) -> RecordId {
        let record_id = RecordId::from_owner_key(&self.header.owner_key);
        if self.header.is_companion() { record_id.to_companion() } else { record_id }
    }

    /// The version.
    pub fn version(&self) -> Version {
        self.header.version
    }

    /// The size class, or `None` for a deletion.
    pub fn size_class(&self) -> Option<SizeClass> {
        self.get_commitments().map(|(pieces, _)| pieces.size_class)
    }

    /// The version's release, if it has one.
    pub fn policy(&self) -> Option<&Policy> {
        let Body::ContentWithRelease { policy, .. } = &self.header.body else { return None };
        Some(policy)
    }

    /// The number of pieces that each member holds.
    pub fn stripe_count(&self) -> u8 {
        self.size_class().map_or(0, SizeClass::stripe_count)
    }

    /// Returns the commitments to the pieces and to the shares, or `None` for a deletion.
    pub fn get_commitments(&self) -> Option<(PieceCommitment, Commitments)> {
        let (Body::Content { pieces, secret_commitment }
        | Body::ContentWithRelease { pieces, secret_commitment, .. }) = self.header.body
        else {
            return None;
        };
        Some((pieces, Commitments::from_parts(secret_commitment, self.coefficient_commitments)))
    }

    /// Signs the request to stage this proposal.
    pub fn sign_proposal(self, owner_key: &SigningKey) -> SignedProposal {
        SignedProposal { signature: owner_key.sign_value(PROPOSAL_DOMAIN, &self), proposal: self }
    }

    /// Signs the commit. The owner does so only after 7 members have staged the proposal.
    pub fn sign_commit(self, owner_key: &SigningKey) -> Commit {
        Commit { signature: owner_key.sign_value(COMMIT_DOMAIN, &self), proposal: self }
    }

    fn verify_signature(
        &self,
        domain: &str,
        signature: &Signature,
        record_id: &RecordId,
        configuration: ConfigurationId,
    ) -> Result<(), InvalidSignature> {
        if self.record_id() != *record_id || self.configuration != configuration {
            return Err(InvalidSignature);
        }
        self.header.owner_key.verify_value(domain, self, signature)
    }
}

impl SignedProposal {
    /// Checks that the owner of `record_id` signed this proposal for `configuration`.
    pub fn verify(
        &self,
        record_id: &RecordId,
        configuration: ConfigurationId,
    ) -> Result<(), InvalidSignature> {
        self.proposal.verify_signature(PROPOSAL_DOMAIN, &self.signature, record_id, configuration)
    }
}

impl Commit {
    /// Checks that the owner of `record_id` signed this commit for `configuration`.
    pub fn verify(
        self,
        record_id: &RecordId,
        configuration: ConfigurationId,
    ) -> Result<VerifiedCommit, InvalidSignature> {
        self.proposal.verify_signature(COMMIT_DOMAIN, &self.signature, record_id, configuration)?;
        Ok(VerifiedCommit(self))
    }
}

impl std::ops::Deref for VerifiedCommit {
    type Target = Commit;

    fn deref(&self) -> &Commit {
        &self.0
    }
}

impl From<VerifiedCommit> for Commit {
    fn from(verified: VerifiedCommit) -> Self {
        verified.0
    }
}
