//! What owners, recipients and observers of a committee saw of a release.

use std::fmt;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{hash::Digest, signature::Signature, vss::MemberIndex};
use tiwa_protocol::{
    placement::Configuration,
    release::{CheckIn, Policy, SavedCheckIn},
};

/// One step of a release. An `envelope_hash` identifies the release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum ReleaseEvent {
    /// A write with the same times carried `policy`, whatever its outcome.
    Set { policy: Box<Policy>, recipient_ids: Vec<u64> },
    /// A check-in. Without a `proof` it may or may not postpone the release.
    CheckIn { proof: Option<Box<CheckInProof>> },
    /// A scan of the feeds returned the envelope as new, and `recipient_id` opened it.
    Received { envelope_hash: Digest, recipient_id: u64 },
    /// A holder of the envelope tried to collect. A `read` entry has the collected content.
    Collection { envelope_hash: Digest, is_collected: bool },
    /// Seven members of one configuration had voted. A handoff may drop their certificate.
    Certified { envelope_hash: Digest, configuration_number: u64 },
    /// An honest member of that configuration disclosed its share.
    Fired { envelope_hash: Digest, configuration_number: u64 },
    /// The recipients stopped polling. A quorum was reachable from the Unix time `quorum_since_ms`.
    PollingEnded { quorum_since_ms: u64 },
}

/// What the client of a saved check-in holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CheckInProof {
    /// The signed time.
    pub check_in: CheckIn,
    /// The members' receipts.
    pub receipts: Vec<(MemberIndex, Signature)>,
    /// The committee that signed them.
    pub configuration: Configuration,
}

impl ReleaseEvent {
    /// Describes a check-in that a configuration saved, or one that failed.
    pub fn from_check_in(result: Option<(SavedCheckIn, Configuration)>) -> Self {
        let proof = result.map(|(SavedCheckIn { check_in, receipts }, configuration)| {
            let receipts = receipts.into_iter().collect();
            Box::new(CheckInProof { check_in, receipts, configuration })
        });
        Self::CheckIn { proof }
    }

    /// Returns the release that has fired, if the event shows one.
    pub fn get_fired_envelope(&self) -> Option<Digest> {
        match *self {
            Self::Received { envelope_hash, .. }
            | Self::Fired { envelope_hash, .. }
            | Self::Collection { envelope_hash, is_collected: true } => Some(envelope_hash),
            _ => None,
        }
    }
}

impl fmt::Display for ReleaseEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::CheckIn { proof: Some(proof) } => write!(
                formatter,
                "CheckIn for {} ms, {} receipts",
                proof.check_in.time_ms,
                proof.receipts.len()
            ),
            _ => write!(formatter, "{self:?}"),
        }
    }
}
