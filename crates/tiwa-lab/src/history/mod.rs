//! What clients sent and received, one entry for each operation.

mod file;
mod release;

use std::fmt;

pub use file::{HistoryError, read_history, write_history};
pub use release::{CheckInProof, ReleaseEvent};
use serde::{Deserialize, Serialize};
use tiwa_crypto::{hash::Digest, keys::RecordId};
use tiwa_protocol::{
    placement::Configuration,
    register::{OperationError, SaveProof, Version},
};

/// One read, write, delete or step of a release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryEntry {
    /// The client that ran the operation.
    pub client_id: u64,
    /// The record.
    pub record_id: RecordId,
    /// At or before the first request. All entries use one monotonic clock.
    pub start_us: u64,
    /// At or after the result, or the client's crash.
    pub end_us: u64,
    /// The request and its outcome.
    pub action: Action,
}

/// A request and its outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// A write or a delete.
    Write {
        /// The [`hash_content`] of the written bytes, or `None` for a delete.
        #[serde(deserialize_with = "Option::deserialize")]
        content_hash: Option<Digest>,
        /// What the client was told.
        outcome: WriteResult,
    },
    /// A read.
    Read {
        /// Whether the read tests durability, after the record's last write.
        is_final: bool,
        /// What the client was told.
        outcome: ReadResult,
    },
    /// A step of the record's release.
    Release {
        /// The Unix time at the entry's end, by a clock that network time is never ahead of.
        time_ms: u64,
        /// What happened.
        event: ReleaseEvent,
    },
}

/// The outcome of a write or a delete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum WriteResult {
    /// The write took effect.
    Saved {
        /// The version that it created.
        version: Version,
        /// The commit and the receipts that the client holds.
        proof: Box<SaveProof>,
        /// The committee that signed the receipts.
        configuration: Box<Configuration>,
        /// The configuration in which the write started, if that is an earlier one. A handoff may
        /// have carried its commit from there.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        first_configuration_number: Option<u64>,
    },
    /// The record has a newer version than the precondition allows. The write never takes effect.
    Conflict,
    /// The write never takes effect.
    Refused,
    /// The write may take effect, at any time after its start.
    Unknown {
        /// The version of its commit, if the client knows it.
        version: Option<Version>,
        /// The write was committed in no configuration with a lower number.
        #[serde(default)]
        configuration_number: u64,
    },
    /// The client crashed. The write may take effect, at any time after its start.
    Crashed,
}

/// The outcome of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ReadResult {
    /// The record has content.
    Found {
        /// The returned version.
        version: Version,
        /// The [`hash_content`] of the returned bytes.
        content_hash: Digest,
    },
    /// The record is deleted or was never written.
    NotFound {
        /// The version of the delete, or `None` if the record was never written or is reclaimed.
        version: Option<Version>,
        /// The number of the shard's latest configuration that the client knew at the read's end.
        #[serde(default)]
        configuration_number: u64,
    },
    /// The read returned an error.
    Refused,
    /// The client crashed.
    Crashed,
}

/// Hashes a record's content for a [`HistoryEntry`].
pub fn hash_content(content: &[u8]) -> Digest {
    Digest(blake3::hash(content).into())
}

impl WriteResult {
    /// Describes a write that started in `first_configuration_number`, and that `configuration` saved.
    pub fn from_proof(
        proof: SaveProof,
        configuration: Configuration,
        first_configuration_number: u64,
    ) -> Self {
        Self::Saved {
            first_configuration_number: Some(first_configuration_number)
                .filter(|&number| number < configuration.id.number),
            version: proof.commit.proposal.version(),
            proof: Box::new(proof),
            configuration: Box::new(configuration),
        }
    }

    /// Describes a write that started in configuration `configuration_number` and ended with `error`.
    pub fn from_error(error: &OperationError, configuration_number: u64) -> Self {
        match *error {
            OperationError::Conflict(_) | OperationError::Reclaimed => Self::Conflict,
            OperationError::OutcomeUnknown(version) => {
                Self::Unknown { version: Some(version), configuration_number }
            }
            OperationError::Refused
            | OperationError::Unconfirmed(..)
            | OperationError::NoCapacity(_)
            | OperationError::Fired(_)
            | OperationError::CheckInUnsaved
            | OperationError::NotReleased
            | OperationError::UnconfirmedRelease(_)
            | OperationError::InvalidDealing(_) => Self::Refused,
        }
    }
}

impl fmt::Display for HistoryEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { client_id, record_id, start_us, end_us, action } = self;
        let record = hex::encode(&record_id.expose_bytes()[..4]);
        write!(formatter, "client {client_id}, record {record}, {start_us} to {end_us} us: ")?;
        match action {
            Action::Release { time_ms, event } => write!(formatter, "at {time_ms} ms, {event}"),
            Action::Read { is_final: true, outcome } => {
                write!(formatter, "final read -> {outcome:?}")
            }
            Action::Read { outcome, .. } => write!(formatter, "read -> {outcome:?}"),
            Action::Write { content_hash, outcome } => {
                match content_hash {
                    Some(content_hash) => write!(formatter, "write {content_hash:?} -> "),
                    None => write!(formatter, "delete -> "),
                }?;
                match outcome {
                    WriteResult::Saved { version, proof, .. } => write!(
                        formatter,
                        "Saved {version:?}, replaces {:?}, {} receipts",
                        proof.commit.proposal.header.replaces,
                        proof.receipts.len()
                    ),
                    _ => write!(formatter, "{outcome:?}"),
                }
            }
        }
    }
}
