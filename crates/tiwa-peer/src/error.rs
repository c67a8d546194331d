//! Errors that stop a peer.

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

/// Why a peer cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    /// A file cannot be read, written or parsed.
    #[error("cannot use {path:?}: {reason}")]
    File {
        /// The file.
        path: PathBuf,
        /// The cause.
        reason: String,
    },
    /// Another process runs the peer that this file configures.
    #[error("the peer of {0:?} is already running")]
    AlreadyRunning(PathBuf),
    /// The status file names this process ID, which is not valid in the caller's PID namespace.
    #[error(
        "the peer's process ID {0} is not valid in this PID namespace; run this command in the \
         container or on the host where the peer was started"
    )]
    ForeignProcess(u32),
    /// Another process has announced itself with this identity key.
    #[error("another process has joined with this peer's identity key; run each seed_file once")]
    Superseded,
    /// The peer has left, or may not join, for a reason that a restart does not remove.
    #[error("the peer is out of the network: {0}")]
    Departed(crate::DepartureCause),
    /// The peer cannot listen on this address.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// The operating system refused a thread, a signal handler or the async runtime.
    #[error("cannot start the runtime: {0}")]
    Runtime(io::Error),
    /// Damage to the store lost a handoff's writes. A restart recovers the store.
    #[error(transparent)]
    StoreDamaged(tiwa_protocol::register::StoreError),
    /// A thread of the peer panicked.
    #[error("a thread of the peer stopped unexpectedly; this is a bug")]
    ThreadStopped,
}

impl PeerError {
    /// Returns a function for `map_err` that attributes an error to `path`.
    pub(crate) fn for_file<E: ToString>(path: &Path) -> impl Fn(E) -> Self {
        move |error| Self::File { path: path.to_owned(), reason: error.to_string() }
    }
}
