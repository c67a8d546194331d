//! Epoch headers, and the votes that certify them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::{Digest, hash_value},
    signature::{InvalidSignature, Signature, SigningKey},
};

use super::{AuthoritySet, PeerId};

const VOTE_DOMAIN: &str = "tiwa/1/directory-vote";

/// Commits to the log up to one epoch and to the state after it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EpochHeader {
    pub number: u64,
    /// Covers the previous header and this epoch's entries.
    pub history_hash: Digest,
    /// Unix time: the median of a quorum of clocks.
    pub time_ms: u64,
    /// Strictly increasing time that excludes outages of the directory. Timeouts use it.
    pub log_time_ms: u64,
    pub next_peer_id: u32,
    /// The hash of the set that certifies this epoch.
    pub signers_hash: Digest,
    /// Covers the tables that clients and peers hold.
    pub public_tables_hash: Digest,
    /// Covers the tables that only peers hold.
    pub peer_tables_hash: Digest,
}

impl EpochHeader {
    pub fn compute_hash(&self) -> Digest {
        hash_value("tiwa/1/epoch", self)
    }
}

/// The two voting steps of a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum VoteKind {
    /// The first step.
    Prevote,
    /// The second step. A quorum of these decides the epoch.
    Precommit,
}

/// The content of a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    /// The epoch being decided.
    pub epoch: u64,
    /// The consensus round.
    pub round: u32,
    /// The step.
    pub kind: VoteKind,
    /// The hash of the proposed header, or `None` for a nil vote.
    pub epoch_hash: Option<Digest>,
}

impl Ballot {
    /// Signs the ballot for the network `network_id`.
    pub fn sign(&self, network_id: Digest, identity_key: &SigningKey) -> Signature {
        identity_key.sign_value(VOTE_DOMAIN, &(network_id, self))
    }

    pub(super) fn verify(
        &self,
        network_id: Digest,
        authorities: &AuthoritySet,
        voter: PeerId,
        signature: &Signature,
    ) -> Result<(), InvalidSignature> {
        let key = authorities.members.get(&voter).ok_or(InvalidSignature)?;
        key.verify_value(VOTE_DOMAIN, &(network_id, self), signature)
    }
}

/// Signatures on one ballot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The signed value.
    pub ballot: Ballot,
    /// By voter.
    pub signatures: BTreeMap<PeerId, Signature>,
}

impl Certificate {
    /// Checks that every signature is valid and that they are a quorum of `authorities`.
    pub(super) fn verify(
        &self,
        network_id: Digest,
        authorities: &AuthoritySet,
    ) -> Result<(), InvalidSignature> {
        if self.signatures.len() < authorities.get_quorum() {
            return Err(InvalidSignature);
        }
        self.signatures.iter().try_for_each(|(&voter, signature)| {
            self.ballot.verify(network_id, authorities, voter, signature)
        })
    }
}
