//! The library that applications call to save and read Tiwa records.
//!
//! [`Client`] reads and writes single records by their keys, through onion circuits.

mod client;
mod error;
mod guard_link;
mod network_view;
mod session;

pub use client::{Client, CompletedRead, SavedWrite};
pub use error::ClientError;
pub use network_view::NetworkView;
pub use tiwa_crypto::{keys::RecordKeys, record::Plaintext, secret::Secret};
pub use tiwa_protocol::register::{
    MemberFault, OperationError, Precondition, ReadHint, ReadValue, SaveProof, Version,
};
