//! The chain of proofs by which a receiver comes to trust a later authority set.
//!
//! Normally each set is endorsed by a majority of an earlier one. The groups bridge the gaps that a
//! checkpoint or a recovery leaves in that chain.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{hash::Digest, signature::VerifyingKey};

use super::{
    AuthoritySet, Certificate, Directory, PeerId, SyncError, VoteKind,
    authority::MAX_AUTHORITIES_PER_GROUP, certified_groups::CertifiedGroups,
    checkpoint::CheckpointRun, epoch::EpochHeader, extension::ExtensionRow,
    parameters::MAX_GROUP_COUNT, recovery::RecoveryRecord, sync::Scope,
};

/// Bounds the work for one unverified update. Each bridge takes a decision of the groups.
const MAX_BRIDGE_COUNT: usize = 1024;

/// An authority set, and one epoch that it certified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthorityProof {
    pub(super) signers: AuthoritySet,
    pub(super) header: EpochHeader,
    pub(super) certificate: Certificate,
}

/// The checkpoints and recoveries among some extension rows.
#[derive(Default)]
pub(super) struct Bridges<'a> {
    checkpoints: Vec<&'a CheckpointRun>,
    recoveries: Vec<&'a RecoveryRecord>,
}

/// A receiver's position in the chain.
pub(super) struct Trust<'a> {
    network_id: Digest,
    bridges: Bridges<'a>,
    pub signers: &'a AuthoritySet,
    /// The set after the receiver's own epoch, which may be a recovery.
    next_signers: &'a AuthoritySet,
    /// An epoch that `signers` certified.
    header: &'a EpochHeader,
    /// The groups' keys at `groups_epoch`.
    group_keys: BTreeMap<PeerId, VerifyingKey>,
    groups_epoch: u64,
    signed_checkpoints: Vec<&'a CheckpointRun>,
}

impl AuthorityProof {
    pub(super) fn verify(&self, network_id: Digest) -> Result<(), SyncError> {
        let Self { signers, header, certificate } = self;
        let is_valid = certificate.ballot.kind == VoteKind::Precommit
            && certificate.ballot.epoch_hash == Some(header.compute_hash())
            && signers.members.len() <= MAX_GROUP_COUNT
            && header.signers_hash == signers.compute_hash()
            && certificate.verify(network_id, signers).is_ok();
        is_valid.then_some(()).ok_or(SyncError::InvalidCertificate(header.number))
    }

    /// Whether a majority of `trusted` is among the voters. An honest authority votes only for a
    /// header that names the true set of its epoch.
    pub(super) fn is_endorsed_by(&self, trusted: &AuthoritySet) -> bool {
        self.count_voters(trusted) * 2 > trusted.members.len()
    }

    /// Like [`Self::is_endorsed_by`], and also exceeds one group's authorities in a recovered set.
    pub(super) fn has_honest_voter_of(&self, trusted: &AuthoritySet) -> bool {
        self.is_endorsed_by(trusted) && self.count_voters(trusted) > MAX_AUTHORITIES_PER_GROUP
    }

    fn count_voters(&self, authorities: &AuthoritySet) -> usize {
        let voters = authorities.members.iter().filter(|&(peer_id, key)| {
            self.certificate.signatures.contains_key(peer_id)
                && self.signers.members.get(peer_id) == Some(key)
        });
        voters.count()
    }
}

impl Directory {
    /// Returns this epoch's header with its certificate, or `None` at genesis.
    pub fn to_proof(&self) -> Option<AuthorityProof> {
        let (signers, header) = (self.signers.clone(), self.header.clone());
        Some(AuthorityProof { signers, header, certificate: self.certificate.clone()? })
    }
}

impl<'a> Bridges<'a> {
    pub fn from_rows(rows: impl Iterator<Item = &'a ExtensionRow>) -> Self {
        let mut bridges = Self::default();
        for row in rows {
            match row {
                ExtensionRow::Checkpoint(run) => bridges.checkpoints.push(run),
                ExtensionRow::Recovery(record) => bridges.recoveries.push(record),
                _ => {}
            }
        }
        bridges.checkpoints.truncate(MAX_BRIDGE_COUNT);
        bridges.recoveries.truncate(MAX_BRIDGE_COUNT);
        bridges
    }

    /// Iterates over the epochs at which a bridge starts or ends.
    pub fn iter_anchors(&self) -> impl Iterator<Item = &'a CertifiedGroups> {
        let checkpoints = self.checkpoints.iter().flat_map(|run| [&run.first, &run.latest]);
        checkpoints.chain(self.recoveries.iter().map(|record| &record.anchor))
    }
}

impl<'a> Trust<'a> {
    pub fn new(directory: &'a Directory, bridges: Bridges<'a>) -> Self {
        let mut trust = Self {
            network_id: directory.network_id,
            bridges,
            signers: &directory.signers,
            next_signers: directory.get_authorities(),
            header: &directory.header,
            group_keys: BTreeMap::new(),
            groups_epoch: directory.epoch(),
            signed_checkpoints: Vec::new(),
        };
        trust.set_group_keys(directory.get_parameters().list_group_keys());
        trust
    }

    /// Advances to the set of the last of `proofs`. A peer must receive every proof that no
    /// checkpoint replaces, because it serves receivers of every generation.
    pub fn follow_proofs(
        &mut self,
        proofs: &'a [Arc<AuthorityProof>],
        scope: Scope,
    ) -> Result<(), SyncError> {
        for proof in proofs {
            self.update_group_keys()?;
            let generation = proof.signers.generation;
            let is_successor = proof.is_endorsed_by(self.signers)
                && (scope == Scope::Client || generation == self.signers.generation + 1);
            let is_trusted = generation > self.signers.generation
                && (is_successor || self.is_recovered_set(proof) || self.is_named_by_groups(proof));
            if !is_trusted {
                return Err(SyncError::UntrustedAuthorities(generation));
            }
            self.accept_proof(proof)?;
        }
        Ok(())
    }

    /// Whether an honest one of the trusted authorities, or the groups, stand behind `proof` at a
    /// later time. Unlike [`Self::follow_proofs`], this holds across branches of the log.
    pub fn is_later_proof(&self, proof: &AuthorityProof) -> bool {
        let is_later = |header: &EpochHeader| header.time_ms > self.header.time_ms;
        let has_honest_voter = proof.has_honest_voter_of(self.signers);
        (is_later(&proof.header) && (has_honest_voter || proof.signers.members == self.group_keys))
            || self.iter_signed_checkpoints(proof).any(|run| is_later(&run.latest.proof.header))
    }

    pub fn accept_proof(&mut self, proof: &'a AuthorityProof) -> Result<(), SyncError> {
        (self.signers, self.header) = (&proof.signers, &proof.header);
        proof.verify(self.network_id)
    }

    fn update_group_keys(&mut self) -> Result<(), SyncError> {
        let anchors = self.bridges.iter_anchors().filter(|anchor| {
            anchor.proof.signers == *self.signers && anchor.epoch() > self.groups_epoch
        });
        if let Some(anchor) = anchors.max_by_key(|anchor| anchor.epoch()) {
            anchor.verify(self.network_id)?;
            self.set_group_keys(anchor.parameters.list_group_keys());
            self.groups_epoch = anchor.epoch();
        }
        Ok(())
    }

    /// Whether `proof` is a recovery epoch, or its set ends a run of checkpoints that has begun.
    fn is_named_by_groups(&self, proof: &AuthorityProof) -> bool {
        let mut checkpoints = self.iter_signed_checkpoints(proof);
        proof.signers.members == self.group_keys
            || checkpoints.any(|run| run.first.generation() <= self.signers.generation)
    }

    /// Whether the trusted epoch is a recovery that installed the set of `proof`.
    fn is_recovered_set(&self, proof: &AuthorityProof) -> bool {
        proof.signers == *self.next_signers
            || self.bridges.recoveries.iter().any(|record| {
                record.authorities == proof.signers
                    && record.compute_hash() == self.header.history_hash
            })
    }

    /// Verifies each checkpoint once, since an update may pair many of them with many proofs.
    fn set_group_keys(&mut self, group_keys: BTreeMap<PeerId, VerifyingKey>) {
        if group_keys != self.group_keys {
            self.signed_checkpoints = self.bridges.checkpoints.clone();
            self.signed_checkpoints.retain(|run| run.is_signed_by(self.network_id, &group_keys));
            self.group_keys = group_keys;
        }
    }

    fn iter_signed_checkpoints(
        &self,
        proof: &AuthorityProof,
    ) -> impl Iterator<Item = &&'a CheckpointRun> {
        self.signed_checkpoints.iter().filter(|run| run.latest.proof.signers == proof.signers)
    }
}
