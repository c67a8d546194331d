//! Errors of reads and writes.

use tiwa_crypto::record::SizeError;
use tiwa_protocol::register::{MemberFault, OperationError};

use crate::TokenError;

/// Why a read or a write gave no result.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The name or the content exceeds its limit. Nothing was sent.
    #[error(transparent)]
    TooLarge(#[from] SizeError),
    /// None of the client's guards accepted a connection, for this reason. Nothing was sent.
    #[error("no guard is reachable: {0}")]
    GuardUnreachable(String),
    /// A storage token or a voucher is needed, and there is none. Nothing was written.
    #[error(transparent)]
    Token(#[from] TokenError),
    /// The committee did not complete the operation.
    #[error("{error}")]
    Operation {
        /// What is known about the outcome.
        error: OperationError,
        /// The members that refused or misbehaved.
        faults: Vec<MemberFault>,
    },
}
