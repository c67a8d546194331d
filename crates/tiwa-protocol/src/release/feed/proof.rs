//! The two proofs of a delivery.
//!
//! The directory keeps no past committees, and a merge has no clock. A feed member therefore checks
//! the proof of firing and the day when the envelope arrives, and a merge checks that one did.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::Digest,
    signature::{Signature, SigningKey, VerifyingKey},
    vss::{MemberIndex, THRESHOLD},
};

use super::{FeedId, compute_period};
use crate::{
    directory::{Directory, PeerId},
    placement::{Configuration, ConfigurationId},
};

const FIRING_DOMAIN: &str = "tiwa/1/release-fired";
const ADMISSION_DOMAIN: &str = "tiwa/1/feed-admission";

/// The version that fired an envelope. It shows a feed's members the shard, but not the record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FiringSource {
    /// The signers' configuration. A proof is valid while they have their seats in its shard.
    pub configuration: ConfigurationId,
    /// The hash of the version's header.
    pub header_hash: Digest,
}

/// The signatures of 5 members of a record's committee that they have fired an envelope, for one
/// day's feeds. One of them is honest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FiringProof {
    /// What the signers fired.
    pub source: FiringSource,
    /// By signer.
    pub signatures: BTreeMap<MemberIndex, Signature>,
}

/// The signatures of 5 members of a feed's configuration that they have verified an envelope's
/// [`FiringProof`] while the feed was open. One of them is honest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AdmissionProof(pub BTreeMap<MemberIndex, Signature>);

impl FiringProof {
    /// Signs one member's part, for the feeds of the current day of `directory`.
    pub fn sign_part(
        directory: &Directory,
        source: FiringSource,
        envelope_hash: Digest,
        key: &SigningKey,
    ) -> Signature {
        let period = compute_period(directory.log_time_ms());
        key.sign_value(FIRING_DOMAIN, &(directory.network_id(), source, period, envelope_hash))
    }

    pub(in crate::release) fn is_valid_part(
        directory: &Directory,
        source: FiringSource,
        (period, envelope_hash): (u32, Digest),
        key: &VerifyingKey,
        signature: &Signature,
    ) -> bool {
        let value = (directory.network_id(), source, period, envelope_hash);
        key.verify_value(FIRING_DOMAIN, &value, signature).is_ok()
    }

    /// `sender` must be a signer, or any peer that has seen proofs could replay them to other feeds.
    pub(super) fn is_valid(
        &self,
        directory: &Directory,
        sender: PeerId,
        period_and_hash: (u32, Digest),
    ) -> bool {
        let shard = self.source.configuration.shard;
        if !directory.has_shard(shard) || self.signatures.len() != THRESHOLD {
            return false;
        }
        let committee = directory.get_configuration(shard);
        committee
            .find_member_index(sender)
            .is_some_and(|index| self.signatures.contains_key(&index))
            && self.signatures.iter().all(|(&index, signature)| {
                let key = &committee.get_seat(index).identity_key;
                Self::is_valid_part(directory, self.source, period_and_hash, key, signature)
            })
    }
}

impl AdmissionProof {
    /// Signs one feed member's part. `entry_key` is the feed and the envelope's hash.
    pub fn sign_part(
        network_id: Digest,
        configuration: ConfigurationId,
        entry_key: (FeedId, Digest),
        key: &SigningKey,
    ) -> Signature {
        key.sign_value(ADMISSION_DOMAIN, &(network_id, configuration, entry_key))
    }

    pub(in crate::release) fn is_valid_part(
        network_id: Digest,
        configuration: &Configuration,
        entry_key: (FeedId, Digest),
        (&signer, signature): (&MemberIndex, &Signature),
    ) -> bool {
        let value = (network_id, configuration.id, entry_key);
        let key = configuration.get_seat(signer).identity_key;
        key.verify_value(ADMISSION_DOMAIN, &value, signature).is_ok()
    }

    pub(in crate::release) fn is_complete(&self) -> bool {
        self.0.len() == THRESHOLD
    }

    pub(in crate::release) fn is_valid(
        &self,
        network_id: Digest,
        configuration: &Configuration,
        entry_key: (FeedId, Digest),
    ) -> bool {
        self.is_complete()
            && self
                .0
                .iter()
                .all(|part| Self::is_valid_part(network_id, configuration, entry_key, part))
    }
}
