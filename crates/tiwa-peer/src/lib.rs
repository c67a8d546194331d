//! The Tiwa peer daemon: drives the protocol state machines with sockets, a disk and timers.
//!
//! The sockets, the directory, reads, writes and checkpoints each have a thread, so that neither
//! a sync nor a handoff delays a frame, a vote or a read.

// These macros block, and panic after a write error.
#![deny(clippy::print_stderr, clippy::print_stdout)]

mod address_monitor;
mod advertised_address;
mod batched_store;
mod bootstrap_server;
mod config;
mod config_template;
mod connection_pool;
mod daemon;
mod dial_back;
mod direct_links;
mod directory_driver;
mod embedded;
mod error;
mod escrow_log;
mod feed_server;
mod files;
mod frame_throttle;
mod gauge_sampler;
mod guard_links;
mod handshake_budget;
mod issuer_driver;
mod link_loop;
mod link_outage;
mod listener;
mod logging;
mod metrics;
mod monitor;
mod onion_keyring;
mod outage_reporter;
mod overdue_releases;
mod overlay_driver;
mod peer_links;
mod peer_view;
mod quic_clients;
mod read_driver;
mod reply_budget;
mod resource_usage;
mod status;
mod storage_driver;
mod store_location;
mod sync_monitor;
mod system_clocks;
mod tick_lead;
mod traffic_estimate;
mod traffic_ledger;
mod voting_stop;
mod watchdog;

pub use advertised_address::AdvertisedAddress;
pub use config::{LogLevel, PeerConfig, check_advertised_address};
pub use daemon::{raise_open_file_limit, run_observed_peer, run_peer};
pub use dial_back::confirm_source_ip;
pub use embedded::{EmbeddedHost, IncomingStreams, run_embedded_peer};
pub use error::PeerError;
pub use escrow_log::disable_escrow;
pub use files::{create_private_file, read_network_file, read_text_file, write_network_file};
pub use metrics::MetricsText;
pub use monitor::{DepartureCause, MISSING_LINK_REASON};
pub use resource_usage::{ResourceUsage, count_stored_configurations};
pub use status::{
    PeerStatus, PenaltyReport, ShardReport, SharedStatus, is_peer_running, read_status,
};
pub use store_location::verify_store_is_mounted;
pub use traffic_estimate::TrafficEstimate;
// Public for the fuzzer only.
#[doc(hidden)]
pub use traffic_ledger::TrafficLedger;
