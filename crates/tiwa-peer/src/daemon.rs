//! Start-up and shutdown of a peer process.

use std::{path::Path, sync::Arc};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tiwa_protocol::{
    directory::{PeerKeys, Role},
    overlay::Relay,
};
use tiwa_storage::DiskStore;
use tiwa_transport::Clock;
use tokio::signal::unix::{SignalKind, signal};
use tracing::Level;

use crate::{
    LogLevel, PeerConfig, PeerError, guard_driver::run_guard, links::Links, read_network_file,
    relay_driver::run_relay, status::StatusFile, storage_thread::StorageThread,
};

/// Runs the peer that the file at `config_path` configures, until SIGTERM or SIGINT.
///
/// Every acknowledged write is already on disk, so the process may also be killed at any time.
pub fn run_peer(config_path: &Path) -> Result<(), PeerError> {
    let config = PeerConfig::load(config_path)?;
    let status_file = StatusFile::acquire(config_path)?;
    start_logging(config.log_level);
    if let Err(error) = raise_open_file_limit() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.map_err(PeerError::Runtime)?.block_on(async {
        let mut terminate = signal(SignalKind::terminate()).map_err(PeerError::Runtime)?;
        let mut interrupt = signal(SignalKind::interrupt()).map_err(PeerError::Runtime)?;
        tokio::select! {
            result = serve_role(&config, status_file) => result,
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
        }
    })
}

/// Raises the soft limit on open files to the hard limit, and returns it.
pub fn raise_open_file_limit() -> std::io::Result<u64> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?;
    Ok(hard_limit)
}

async fn serve_role(config: &PeerConfig, status_file: StatusFile) -> Result<(), PeerError> {
    let directory = read_network_file(&config.network_file)?.verify();
    let directory = Arc::new(directory.map_err(PeerError::for_file(&config.network_file))?);
    let PeerKeys { identity_key, onion_key } = PeerKeys::from_seed(&config.read_seed()?);
    let (peer_id, peer) =
        directory.find_peer(&identity_key.verifying_key()).ok_or(PeerError::NotInNetwork)?;
    let clock = Clock::start();
    tracing::info!(%peer_id, role = ?peer.role, "starting");
    let links =
        Links::start(&directory, peer_id, &identity_key, config.listen_address, status_file)?;
    match peer.role {
        Role::Guard => run_guard(links, directory.link_rate(), clock).await,
        Role::Storage => {
            let store =
                DiskStore::open(&config.data_dir).map_err(PeerError::for_file(&config.data_dir))?;
            let storage =
                StorageThread::spawn(store, directory.clone(), peer_id, identity_key, clock)?;
            let relay = Relay::new(onion_key, directory.link_rate());
            run_relay(relay, links, storage, directory.link_rate(), clock).await
        }
    }
}

fn start_logging(log_level: LogLevel) {
    let level = match log_level {
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    // This fails only if the embedding program has installed its own subscriber.
    let _ = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_target(false)
        .with_writer(std::io::stderr)
        .try_init();
}
