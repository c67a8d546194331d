//! Errors of reads and writes.

use std::time::Duration;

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
    GuardUnreachable(ConnectionFailure),
    /// The guard has no capacity for the operation. Nothing was changed.
    #[error("the network is busy; nothing was changed; retry in {} s", .retry_after.as_millis().div_ceil(1000))]
    Busy {
        /// A retry on the same client after this time has priority.
        retry_after: Duration,
    },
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

/// Why a client reached no guard.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct ConnectionFailure {
    /// What the failures of all guards have in common.
    pub cause: FailureCause,
    pub(crate) message: String,
}

/// The part of the path to the guards that has failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub enum FailureCause {
    /// The SOCKS5 proxy is down, or reaches no guard.
    Proxy,
    /// The device has no route to the IP version of the guards' addresses.
    NoRoute,
    /// The guards have loopback addresses, as in a local cluster, and have failed.
    LocalGuards,
    /// The guards, or the path to them, have failed.
    Other,
}

impl From<&str> for ConnectionFailure {
    fn from(message: &str) -> Self {
        Self { cause: FailureCause::Other, message: message.to_owned() }
    }
}
