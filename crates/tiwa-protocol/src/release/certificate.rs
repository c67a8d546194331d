//! The votes of 7 members that one version is due.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    keys::RecordId,
    signature::{InvalidSignature, Signature, SigningKey},
    vss::MemberIndex,
};

use crate::{
    placement::{Configuration, ConfigurationId, QUORUM},
    register::Version,
};

const VOTE_DOMAIN: &str = "tiwa/1/release-vote";

/// A member's statement that a record's deadline has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    /// The only configuration in which the vote counts.
    pub configuration: ConfigurationId,
    /// The record.
    pub record_id: RecordId,
    /// The member's highest commit.
    pub version: Version,
    /// The time of the member's highest check-in.
    pub check_in_ms: Option<u64>,
}

/// Votes for one ballot. Seven of them exclude any saved later write or check-in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The signed value.
    pub ballot: Ballot,
    /// By voter.
    pub votes: BTreeMap<MemberIndex, Signature>,
}

impl Ballot {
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
