//! The votes of 7 members that one version is due.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::Digest,
    keys::RecordId,
    signature::{InvalidSignature, Signature, SigningKey},
    vss::MemberIndex,
};

use crate::{
    placement::{Configuration, ConfigurationId, QUORUM},
    register::{Header, Version},
};

const VOTE_DOMAIN: &str = "tiwa/1/release-vote";

/// A member's statement that a record's deadline has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedBallot", into = "EncodedBallot")]
pub struct Ballot {
    /// The only configuration in which the vote counts.
    pub configuration: ConfigurationId,
    /// The record.
    pub record_id: RecordId,
    /// The member's highest commit.
    pub version: Version,
    /// The time of the member's highest check-in.
    pub check_in_ms: Option<u64>,
    /// The hash of that commit's header. `None` only in a stored ballot of format 1.
    pub header_hash: Option<Digest>,
}

/// The signed and stored form of a [`Ballot`].
#[derive(Serialize, Deserialize)]
struct EncodedBallot(ConfigurationId, RecordId, Version, BallotFormat);

/// The first two variants encode as an `Option<u64>`, with which format 1 ends. Its ballots
/// therefore keep their signatures, and the manifests that contain them keep their hashes.
#[derive(Serialize, Deserialize)]
enum BallotFormat {
    V1WithoutCheckIn,
    V1 { check_in_ms: u64 },
    V2 { check_in_ms: Option<u64>, header_hash: Digest },
}

/// The only version of a record that counts after a certificate.
#[derive(Clone, Copy)]
pub(crate) struct CertifiedVersion {
    pub version: Version,
    /// As in [`Ballot`].
    pub header_hash: Option<Digest>,
}

/// Votes for one ballot. Seven of them exclude any saved later write or check-in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The signed value.
    pub ballot: Ballot,
    /// By voter.
    pub votes: BTreeMap<MemberIndex, Signature>,
}

impl From<EncodedBallot> for Ballot {
    fn from(EncodedBallot(configuration, record_id, version, format): EncodedBallot) -> Self {
        let (check_in_ms, header_hash) = match format {
            BallotFormat::V1WithoutCheckIn => (None, None),
            BallotFormat::V1 { check_in_ms } => (Some(check_in_ms), None),
            BallotFormat::V2 { check_in_ms, header_hash } => (check_in_ms, Some(header_hash)),
        };
        Self { configuration, record_id, version, check_in_ms, header_hash }
    }
}

impl From<Ballot> for EncodedBallot {
    fn from(ballot: Ballot) -> Self {
        let format = match (ballot.check_in_ms, ballot.header_hash) {
            (None, None) => BallotFormat::V1WithoutCheckIn,
            (Some(check_in_ms), None) => BallotFormat::V1 { check_in_ms },
            (check_in_ms, Some(header_hash)) => BallotFormat::V2 { check_in_ms, header_hash },
        };
        Self(ballot.configuration, ballot.record_id, ballot.version, format)
    }
}

impl CertifiedVersion {
    pub fn matches_header(&self, header: &Header) -> bool {
        header.version == self.version
            && self.header_hash.is_none_or(|hash| hash == header.compute_hash())
    }
}

impl Ballot {
    pub(crate) fn to_certified_version(self) -> CertifiedVersion {
        CertifiedVersion { version: self.version, header_hash: self.header_hash }
    }

    /// Signs a vote.
    pub fn sign(&self, identity_key: &SigningKey) -> Signature {
        identity_key.sign_value(VOTE_DOMAIN, self)
    }

    /// Checks that `voter` of `configuration` voted, in that configuration.
    pub fn verify(
        &self,
        configuration: &Configuration,
        voter: MemberIndex,
        signature: &Signature,
    ) -> Result<(), InvalidSignature> {
        if self.configuration != configuration.id {
            return Err(InvalidSignature);
        }
        configuration.get_seat(voter).identity_key.verify_value(VOTE_DOMAIN, self, signature)
    }
}

impl Certificate {
    /// Checks that 7 members of `configuration` voted.
    pub fn verify(&self, configuration: &Configuration) -> Result<(), InvalidSignature> {
        if self.votes.len() < QUORUM {
            return Err(InvalidSignature);
        }
        let mut votes = self.votes.iter();
        votes.try_for_each(|(&voter, vote)| self.ballot.verify(configuration, voter, vote))
    }
}
