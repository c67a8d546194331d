//! The Tiwa peer daemon: drives the protocol state machines with sockets, a disk and timers.
//!
//! The sockets, the directory and the store each have a thread, so that neither
//! a disk wait nor a handoff delays a frame or a vote.

mod batched_store;
mod config;
mod daemon;
mod direct_links;
mod directory_driver;
mod error;
mod listener;
mod onion_keyring;
mod overlay_driver;
mod overlay_links;
mod peer_view;
mod status;
mod storage_driver;
mod ticker;

pub use config::{LogLevel, PeerConfig, read_network_file};
pub use daemon::{raise_open_file_limit, run_peer};
pub use error::PeerError;
pub use status::{PeerStatus, ShardReport, read_status};
