//! A peer inside another program's runtime, with that program's streams and time.

use std::{net::SocketAddr, sync::Arc};

use tiwa_transport::{ByteStream, DatagramSocket, Dialer};
use tokio::sync::mpsc;

use crate::{PeerConfig, PeerError, daemon::run_tasks, status::SharedStatus};

/// Each accepted stream with its source address.
pub type IncomingStreams = mpsc::UnboundedReceiver<(Box<dyn ByteStream>, SocketAddr)>;

/// Replaces a peer's sockets, threads and clocks.
pub struct EmbeddedHost {
    /// Carries the peer's QUIC links.
    pub socket: Box<dyn DatagramSocket>,
    /// Opens its other connections.
    pub dialer: Arc<dyn Dialer>,
    /// The peer stops listening when this closes.
    pub incoming: IncomingStreams,
    /// The Unix time at the start. It advances with the runtime's clock.
    pub start_time_ms: u64,
}

/// Runs a peer on the current runtime, until it has left after `leave` completes. Dropping the
/// future and failing all streams of `host` equals a crash.
pub async fn run_embedded_peer(
    config_path: &std::path::Path,
    host: EmbeddedHost,
    status: SharedStatus,
    leave: impl Future<Output = ()>,
) -> Result<(), PeerError> {
    let config = PeerConfig::load(config_path)?;
    run_tasks(config, config_path, Some(host), status, leave, std::future::pending(), |_, _| {})
        .await
}
