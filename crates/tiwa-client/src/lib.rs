//! The library that applications call to save and read Tiwa records.
//!
//! [`Vault`] holds one owner's named records, and is the API for applications.
//! [`Client`] reads and writes single records by their keys, through onion circuits.

mod busy;
mod client;
mod cover;
mod discovery;
mod download_queue;
mod error;
mod exposure;
mod feed_scan;
mod gated_sender;
mod guard_finder;
mod guard_link;
mod guard_liveness;
mod issuer_call;
mod link_activity;
mod network_view;
mod operation_driver;
mod operation_observer;
mod peer_search;
mod proxy;
mod read_sharing;
mod record_activity;
mod release;
mod session;
mod stale_guard;
mod standby_search;
mod stopwatch;
mod tokens;
pub mod vault;
mod view_age;
mod view_download;
#[cfg(test)]
mod view_tests;
mod view_tracker;

pub use client::{Client, CompletedRead, SavedWrite};
pub use error::{ClientError, ConnectionFailure, FailureCause};
pub use feed_scan::{FeedScan, ScanProgress};
pub use network_view::{DataLoss, NetworkView};
pub use operation_observer::{OperationObserver, OperationStep};
pub use proxy::{ProxyError, parse_proxy};
pub use release::{CollectedRelease, CompletedCheckIn, OpenedEnvelope, ReleaseStatus};
pub use tiwa_crypto::{
    envelope::{Fingerprint, Identity, Recipient},
    keys::RecordKeys,
    record::Plaintext,
    secret::Secret,
};
pub use tiwa_protocol::register::{
    MemberFault, OperationError, Precondition, ReadHint, ReadValue, SaveProof, StoredRelease,
    Uncertainty, Version,
};
pub use tiwa_protocol::release::{Policy, ReleaseDraft, ReleaseNote, feed::FeedCursor};
pub use tiwa_protocol::token::{Invitation, TokenBalance, Wallet};
pub use tiwa_transport::{ByteStream, Dialer};
pub use tokens::{MemoryWalletStore, TokenError, WalletStore};
pub use vault::Vault;
