//! An old member's signed seal and dealing, and the proof that a dealing is invalid.

use std::collections::{BTreeMap, btree_map::Entry};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::decode,
    hash::{Digest, hash_value},
    onion::{OnionPublicKey, OnionSecretKey},
    reshare::verify_subshare,
    secret::Secret,
    signature::{Signature, SigningKey, VerifyingKey},
    vss::{CoefficientCommitments, Commitments, MemberIndex, Share},
};
use zeroize::Zeroizing;

use super::{
    Manifest, Witnesses,
    context::{StepError, StepResult, ignore_unless},
    message_size::MAX_CONTENT_RECORDS,
    salvage::SALVAGE_NUMBER,
};
use crate::{
    directory::{Directory, PeerId},
    placement::{Configuration, ConfigurationId, owns_record},
    register::{Commit, Header, MAX_RECORDS_PER_SHARD},
    release::{Evidence, EvidenceTable, MAX_SEALED_EVIDENCE},
};

/// Most versions in one dealing: each record's highest commit, and some staged or superseded ones.
/// A shard that carries more records with content deals all their highest commits instead.
pub(super) const MAX_DEALT_SHARINGS: usize = MAX_RECORDS_PER_SHARD * 5 / 4;

/// A scalar and its length prefix.
pub(super) const ENCODED_SHARE_BYTES: usize = 33;
const MAX_PART_OVERHEAD_BYTES: usize = 128;
const SEAL_DOMAIN: &str = "tiwa/1/seal";

/// What a member states once it has stopped serving a configuration.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seal {
    /// The sealed configuration.
    pub source: ConfigurationId,
    /// The [`Seal::hash_target`] of the only configuration whose manifest may merge this seal. `None`
    /// allows any, and the member then answers no further read.
    pub target_hash: Option<Digest>,
    /// The signer's index in `source`.
    pub dealer: MemberIndex,
    /// Who has signed, and under which condition the seal counts.
    pub role: SealRole,
    /// Whether `commit_hashes` is exhaustive. False for a damaged or empty store.
    pub is_complete: bool,
    /// Whether one process served `source` until the seal, so that no rollback was possible.
    pub is_continuous: bool,
    /// Whether the store has installed an earlier configuration, but never `source`. The member has
    /// then acknowledged nothing in `source`, unless its store was rolled back.
    pub is_uninstalled: bool,
    /// Whether the seal is incomplete only because the store is an old copy.
    pub is_outdated: bool,
    /// The hash of each record's highest commit that names `source`.
    pub commit_hashes: Vec<Digest>,
    /// The hashes of the member's release evidence, in ascending order.
    pub evidence_hashes: Vec<Digest>,
    /// For each dealt version, the hash of its header's hash and its old commitments.
    pub sharing_hashes: Vec<Digest>,
    /// The hash of the dealing's commitments.
    pub commitments_hash: Digest,
    /// The key and the hash of the ciphertext for each new member. Empty in a demanded seal.
    pub recipients: BTreeMap<MemberIndex, (OnionPublicKey, Digest)>,
}

/// The signer of a seal.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SealRole {
    /// The member, which never serves the configuration again.
    Member,
    /// The member, during a stall of the directory. The seal counts once its witnesses finalize it.
    SuspendedMember(Witnesses),
    /// This peer, which has recovered the member's shares. Only its dealing counts.
    Replica(PeerId),
}

/// A seal's source number, its index, and its signer if that is a replica. It is unique in a proposal.
pub(super) type SealId = (u64, MemberIndex, Option<PeerId>);

/// Names the shares of one version in a seal's configuration.
///
/// Any owner can copy another record's commitments into a header, so a dealing that named only
/// those would reshare that record's secret into the copy.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct SharingId {
    header_hash: Digest,
    pub commitments: Commitments,
}

/// A seal and its member's signature.
#[derive(Clone, Serialize, Deserialize)]
pub struct SignedSeal {
    /// The signed value.
    pub seal: Seal,
    signature: Signature,
    /// The witnesses' signatures, if the member was suspended.
    pub finalizations: BTreeMap<PeerId, Signature>,
}

/// A seal with every value that it names by hash.
#[derive(Clone, Serialize, Deserialize)]
pub struct Contribution {
    /// The seal.
    pub signed: SignedSeal,
    /// The sealed commits.
    pub commits: Vec<Commit>,
    /// The sealed check-ins, certificates and feed entries.
    pub evidence: Vec<Evidence>,
    /// The commitments to the dealer's polynomial for each dealt version.
    pub commitments: Vec<CoefficientCommitments>,
    /// Each new member's encrypted subshares.
    pub ciphertexts: BTreeMap<MemberIndex, serde_bytes::ByteBuf>,
}

/// A seal with one new member's encrypted subshares.
#[derive(Clone, Serialize, Deserialize)]
pub struct SealedPart {
    /// The seal.
    pub signed: SignedSeal,
    pub(super) ciphertext: serde_bytes::ByteBuf,
}

/// Proof that a dealer signed a part that does not decrypt or does not match its commitments.
#[derive(Clone, Serialize, Deserialize)]
pub struct Complaint {
    pub(super) part: SealedPart,
    pub(super) recipient: MemberIndex,
    /// Opens only the accused dealer's parts for `recipient`.
    pub(super) key_seed: Secret,
    /// The affected sharing, and all commitments of the dealing. `None` if the part does not decrypt.
    pub(super) evidence: Option<(SharingId, Vec<CoefficientCommitments>)>,
}

/// Commits whose owner signed them for the configuration that they name, by hash, and the release
/// evidence of the same seals.
#[derive(Default)]
pub(super) struct CommitTable(pub BTreeMap<Digest, Commit>, pub EvidenceTable);

impl SharingId {
    pub fn new(header: &Header, commitments: Commitments) -> Self {
        Self { header_hash: header.compute_hash(), commitments }
    }

    pub fn compute_hash(&self) -> Digest {
        Seal::hash_item(self)
    }
}

impl Contribution {
    /// Checks the values that do not depend on the offers, and moves the commits to `table`.
    /// A coordinator accepts every demanded seal that passes this check at any member.
    pub(super) fn verify_contents(
        &mut self,
        table: &mut CommitTable,
        directory: &Directory,
    ) -> StepResult {
        let seal = &self.signed.seal;
        ignore_unless(self.commitments.len() == seal.sharing_hashes.len())?;
        ignore_unless(Seal::hash_item(&self.commitments) == seal.commitments_hash)?;
        ignore_unless(self.commits.len() == seal.commit_hashes.len())?;
        table.insert_commits(std::mem::take(&mut self.commits), directory)?;
        ignore_unless(self.evidence.len() == seal.evidence_hashes.len())?;
        table.1.insert_evidence(std::mem::take(&mut self.evidence))?;
        ignore_unless(table.contains_commits(seal))
    }
}

impl CommitTable {
    /// Adds commits whose signatures this peer has already verified.
    pub fn insert_verified_commits(&mut self, contribution: &Contribution) {
        let commits = contribution.commits.iter();
        self.0.extend(commits.map(|commit| (Seal::hash_item(commit), commit.clone())));
    }

    pub fn insert_commits(&mut self, commits: Vec<Commit>, directory: &Directory) -> StepResult {
        for commit in commits {
            if let Entry::Vacant(entry) = self.0.entry(Seal::hash_item(&commit)) {
                let (record_id, source) =
                    (commit.proposal.record_id(), commit.proposal.configuration);
                ignore_unless(owns_record(directory, source, &record_id))?;
                entry.insert(commit.verify(&record_id, source)?.into());
            }
        }
        Ok(())
    }

    pub fn contains_commits(&self, seal: &Seal) -> bool {
        self.1.contains_seal(&seal.evidence_hashes)
            && seal
                .commit_hashes
                .iter()
                .all(|hash| self.0.get(hash).is_some_and(|commit| seal.may_name_commit(commit)))
    }
}

impl Seal {
    /// Hashes a value that a seal names.
    pub fn hash_item<T: Serialize + ?Sized>(value: &T) -> Digest {
        hash_value("tiwa/1/seal-item", value)
    }

    /// Hashes the number and the seats of `target`.
    pub fn hash_target(target: &Configuration) -> Digest {
        Self::hash_item(target)
    }

    pub(super) fn counts_for(&self, target: &Configuration) -> bool {
        self.target_hash.is_none_or(|hash| hash == Self::hash_target(target))
    }

    /// Signs as the dealer.
    pub fn sign(self, network_id: Digest, identity_key: &SigningKey) -> SignedSeal {
        let signature = identity_key.sign_value(SEAL_DOMAIN, &(network_id, Self::hash_item(&self)));
        SignedSeal { seal: self, signature, finalizations: BTreeMap::new() }
    }

    pub(super) fn get_id(&self) -> SealId {
        (self.source.number, self.dealer, self.get_replica())
    }

    pub(super) fn is_statement(&self) -> bool {
        matches!(self.role, SealRole::SuspendedMember(_))
    }

    pub(super) fn get_replica(&self) -> Option<PeerId> {
        match self.role {
            SealRole::Replica(peer_id) => Some(peer_id),
            _ => None,
        }
    }

    fn may_name_commit(&self, commit: &Commit) -> bool {
        let ConfigurationId { shard, number } = commit.proposal.configuration;
        self.source.shard == shard && [number, SALVAGE_NUMBER].contains(&self.source.number)
    }

    /// False for a demanded seal, whose member had no offers to deal to.
    pub(super) fn has_dealing(&self) -> bool {
        !self.recipients.is_empty()
    }

    pub(super) fn names_part(
        &self,
        recipient: MemberIndex,
        key: OnionPublicKey,
        ciphertext: &serde_bytes::ByteBuf,
    ) -> bool {
        ciphertext.len()
            <= ENCODED_SHARE_BYTES * self.sharing_hashes.len() + MAX_PART_OVERHEAD_BYTES
            && self.recipients.get(&recipient) == Some(&(key, Self::hash_item(ciphertext)))
    }
}

impl SignedSeal {
    /// Checks that the seal counts for one of the sources of `base`, and returns its signer.
    pub(super) fn verify(&self, base: &Manifest, directory: &Directory) -> StepResult<PeerId> {
        let (seal, network_id) = (&self.seal, directory.network_id());
        let source = base.iter_sources().find(|source| source.id == seal.source);
        let source = source.ok_or(StepError::Ignored)?;
        // Members apply the cap separately, so a merge of their seals can exceed it.
        let max_sharing_count = MAX_DEALT_SHARINGS.max(base.count_content_records());
        ignore_unless(seal.sharing_hashes.len() <= max_sharing_count)?;
        match seal.role {
            SealRole::Member => ignore_unless(self.finalizations.is_empty())?,
            SealRole::SuspendedMember(ref witnesses) => {
                ignore_unless(source.id == base.configuration.id)?;
                witnesses.verify_finalized(self, directory)?
            }
            // Any peer may try, since each new member verifies its shares.
            SealRole::Replica(peer_id) => {
                ignore_unless(source.id.number != SALVAGE_NUMBER && self.finalizations.is_empty())?;
                ignore_unless(seal.commit_hashes.is_empty() && seal.evidence_hashes.is_empty())?;
                let peer = directory.get_known_peer(peer_id).ok_or(StepError::Ignored)?;
                return self.verify_signature(&peer.identity_key, network_id).map(|()| peer_id);
            }
        }
        self.verify_member(source, network_id)
    }

    /// Checks the member's signature, which needs no manifest. It ignores the role.
    pub(super) fn verify_member(
        &self,
        source: &Configuration,
        network_id: Digest,
    ) -> StepResult<PeerId> {
        let (seal, seat) = (&self.seal, source.get_seat(self.seal.dealer));
        ignore_unless(seal.source == source.id && seal.commit_hashes.len() <= MAX_CONTENT_RECORDS)?;
        ignore_unless(seal.evidence_hashes.len() <= MAX_SEALED_EVIDENCE)?;
        self.verify_signature(&seat.identity_key, network_id).map(|()| seat.peer_id)
    }

    fn verify_signature(&self, key: &VerifyingKey, network_id: Digest) -> StepResult {
        let value = (network_id, Seal::hash_item(&self.seal));
        Ok(key.verify_value(SEAL_DOMAIN, &value, &self.signature)?)
    }
}

impl SealedPart {
    /// Decrypts one subshare for each dealt version. `Ok(None)` is the dealer's fault, and an error
    /// means that the dealer did not address this ciphertext to this key.
    pub(super) fn open_subshares(
        &self,
        recipient: MemberIndex,
        key_seed: &Secret,
    ) -> StepResult<Option<Vec<Share>>> {
        let (key, seal) = (OnionSecretKey::from_secret(key_seed), &self.signed.seal);
        if seal.sharing_hashes.is_empty() {
            return Ok(Some(Vec::new()));
        }
        ignore_unless(seal.names_part(recipient, key.public_key(), &self.ciphertext))?;
        let Ok((plaintext, _)) = key.open_layer(&self.ciphertext) else { return Ok(None) };
        let subshares = decode::<Vec<Share>>(&Zeroizing::new(plaintext)).ok();
        Ok(subshares.filter(|subshares| subshares.len() == seal.sharing_hashes.len()))
    }
}

impl Complaint {
    /// Returns the accused dealer if the proof is valid.
    pub(super) fn verify(&self, base: &Manifest, directory: &Directory) -> StepResult<PeerId> {
        let dealer = self.part.signed.verify(base, directory)?;
        let seal = &self.part.signed.seal;
        // Proposals forward the complaint, so padding in `evidence` could exceed their size limit.
        let dealt_count = self.evidence.as_ref().map_or(0, |(_, dealt)| dealt.len());
        ignore_unless(dealt_count <= seal.sharing_hashes.len())?;
        let Some(subshares) = self.part.open_subshares(self.recipient, &self.key_seed)? else {
            return Ok(dealer);
        };
        let (old, dealt) = self.evidence.as_ref().ok_or(StepError::Ignored)?;
        ignore_unless(Seal::hash_item(dealt) == seal.commitments_hash)?;
        let sharing_hash = old.compute_hash();
        let mut items = seal.sharing_hashes.iter().zip(dealt).zip(&subshares);
        ignore_unless(items.any(|((hash, dealt), subshare)| {
            *hash == sharing_hash
                && verify_subshare(&old.commitments, seal.dealer, dealt, self.recipient, subshare)
                    .is_err()
        }))?;
        Ok(dealer)
    }
}
