//! The Tiwa peer daemon: drives the protocol state machines with sockets, a disk and timers.

mod config;
mod daemon;
mod error;
mod guard_driver;
mod links;
mod relay_driver;
mod status;
mod storage_thread;

pub use config::{LogLevel, PeerConfig, read_network_file};
pub use daemon::{raise_open_file_limit, run_peer};
pub use error::PeerError;
pub use status::{PeerStatus, read_status};
