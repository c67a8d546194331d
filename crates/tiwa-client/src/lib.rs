//! The library that applications call to save and read Tiwa records.
//!
//! [`Vault`] holds one owner's named records, and is the API for applications.
//! [`Client`] reads and writes single records by their keys, through onion circuits.

mod client;
mod cover;
mod error;
mod guard_link;
mod network_view;
mod session;
pub mod vault;

pub use client::{Client, CompletedRead, SavedWrite};
pub use error::ClientError;
pub use network_view::NetworkView;
pub use tiwa_crypto::{keys::RecordKeys, record::Plaintext, secret::Secret};
pub use tiwa_protocol::register::{
    MemberFault, OperationError, Precondition, ReadHint, ReadValue, SaveProof, Version,
};
pub use vault::Vault;
