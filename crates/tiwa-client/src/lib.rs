//! The library that applications call to save and read Tiwa records.
//!
//! [`Vault`] holds one owner's named records, and is the API for applications.
//! [`Client`] reads and writes single records by their keys, through onion circuits.

mod client;
mod cover;
mod error;
mod export;
mod feed_scan;
mod guard_link;
mod network_view;
mod operation_driver;
mod record_activity;
mod release;
mod session;
mod stopwatch;
pub mod vault;

pub use client::{Client, CompletedRead, SavedWrite};
pub use error::ClientError;
pub use feed_scan::FeedScan;
pub use network_view::NetworkView;
pub use release::{CollectedRelease, CompletedCheckIn, OpenedEnvelope, ReleaseStatus};
pub use tiwa_crypto::{
    envelope::{Fingerprint, Identity, Recipient},
    keys::RecordKeys,
    record::Plaintext,
    secret::Secret,
};
pub use tiwa_protocol::register::{
    MemberFault, OperationError, Precondition, ReadHint, ReadValue, SaveProof, StoredRelease,
    Version,
};
pub use tiwa_protocol::release::{Policy, ReleaseDraft, ReleaseNote, feed::FeedCursor};
pub use vault::Vault;
