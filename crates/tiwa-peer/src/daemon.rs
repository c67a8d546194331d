//! Start-up and shutdown of a peer process.

use std::{
    os::unix::process::CommandExt,
    path::Path,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tiwa_crypto::signature::SigningKey;
use tiwa_protocol::{
    directory::{PeerKeys, SignedGenesis},
    overlay::CircuitObserver,
};
use tiwa_transport::{Clock, Connector};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    signal::unix::{SignalKind, signal},
    sync::{mpsc, oneshot, watch},
};

use crate::{
    EmbeddedHost, PeerConfig, PeerError,
    direct_links::DirectLinks,
    directory_driver::{DirectoryChannels, DirectoryCommand, run_directory},
    feed_server::FeedServer,
    guard_links::GuardLinks,
    issuer_driver::IssuerDriver,
    link_loop::{LinkLoop, MemberQueues},
    listener::Listener,
    logging::{flush_log, start_logging},
    monitor::{Monitor, publish_membership},
    overlay_driver::run_overlay,
    peer_view::PeerView,
    read_network_file,
    status::SharedStatus,
    storage_driver::{StorageChannels, run_storage},
    store_location::verify_store_location,
    system_clocks::start_unadjusted_clock,
};

/// Most client requests that wait for the storage thread. Further circuits are refused.
const MAX_QUEUED_REQUESTS: usize = 1024;
/// Most entries of each other queue between threads.
const MAX_QUEUED_COMMANDS: usize = 4096;
/// A peer whose storage thread has not sealed after this long exits as in a crash.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// What all threads of a peer share.
pub(crate) struct PeerContext {
    pub config: PeerConfig,
    pub identity_key: SigningKey,
    pub network: SignedGenesis,
    pub clock: Clock,
    /// The Unix time at the origin of `clock`, if that replaces the system clock.
    pub embedded_start_ms: Option<u64>,
    pub connector: Connector,
    pub status: SharedStatus,
    pub view: watch::Receiver<PeerView>,
    pub directory_commands: mpsc::Sender<DirectoryCommand>,
    /// Set while the peer is a guard, and has erased its shares or waited 30 s to do so.
    pub accepts_clients: AtomicBool,
    /// Set to make the storage thread seal its configurations and return.
    pub is_shutting_down: AtomicBool,
    /// Set when a guard's valid heartbeat arrives, and cleared by the storage thread.
    pub has_heartbeat: AtomicBool,
    pub circuit_observer: CircuitObserver,
}

/// Runs the peer that the file at `config_path` configures, until SIGTERM or SIGINT. After SIGUSR1
/// it hands off its seats, leaves the network and returns.
///
/// Every acknowledged write is already on disk, so the process may also be killed at any time.
/// If damage makes the store unwritable, the process executes itself again to recover it.
pub fn run_peer(config_path: &Path) -> Result<(), PeerError> {
    run_observed_peer(config_path, |_, _| {})
}

/// Like [`run_peer`], for a test cluster whose circuits `observer` records. No option, file or
/// environment variable of the `tiwa` program reaches this.
pub fn run_observed_peer(config_path: &Path, observer: CircuitObserver) -> Result<(), PeerError> {
    // Once an upgrade has replaced the file, Linux reports a path that does not exist.
    let executable = std::env::current_exe();
    match run_incarnation(config_path, observer) {
        Err(error @ PeerError::StoreDamaged(_)) => {
            tracing::warn!(%error, "restarting");
            flush_log();
            let executable = executable.map_err(PeerError::Runtime)?;
            Err(PeerError::Runtime(
                Command::new(executable).args(std::env::args_os().skip(1)).exec(),
            ))
        }
        result => {
            flush_log();
            result
        }
    }
}

fn run_incarnation(config_path: &Path, observer: CircuitObserver) -> Result<(), PeerError> {
    build_runtime()?.block_on(async {
        let listen_for = |kind| signal(kind).map_err(PeerError::Runtime);
        let mut terminate = listen_for(SignalKind::terminate())?;
        let mut interrupt = listen_for(SignalKind::interrupt())?;
        let mut leave_signal = listen_for(SignalKind::user_defined1())?;
        let leave = async { leave_signal.recv().await.unwrap_or_default() };
        // Log rotation sends this, and a service manager restarts no process that it ends.
        let _hangup = listen_for(SignalKind::hangup())?;
        let config = PeerConfig::load(config_path)?;
        start_logging(config.log_level);
        let status = SharedStatus::publish_to_file(config_path)?;
        verify_store_location(config_path, &config.get_store_path())?;
        if let Err(error) = tiwa_transport::check_congestion_control() {
            tracing::warn!(%error, "TCP links will be slow on lossy paths; run `modprobe tcp_bbr`");
        }
        if let Err(error) = raise_open_file_limit() {
            tracing::warn!(%error, "cannot raise the limit on open files");
        }
        let shutdown = async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        };
        run_tasks(config, config_path, None, status, leave, shutdown, observer).await
    })
}

/// Raises the soft limit on open files to the hard limit, and returns it.
pub fn raise_open_file_limit() -> std::io::Result<u64> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?;
    Ok(hard_limit)
}

/// Without a `host`, the peer uses the machine's sockets and clocks, and several threads.
pub(crate) async fn run_tasks(
    config: PeerConfig,
    config_path: &Path,
    host: Option<EmbeddedHost>,
    status: SharedStatus,
    leave: impl Future<Output = ()>,
    shutdown: impl Future<Output = ()>,
    circuit_observer: CircuitObserver,
) -> Result<(), PeerError> {
    let network = read_network_file(&config.network_file)?;
    let genesis = Arc::new(network.verify().map_err(PeerError::for_file(&config.network_file))?);
    let PeerKeys { identity_key } = PeerKeys::from_seed(&config.read_seed()?);
    let connector =
        Connector::for_peer(genesis.network_id(), &identity_key, config.listen_address.ip())
            .with_dialer(host.as_ref().map(|host| host.dialer.clone()));
    let is_embedded = host.is_some();
    let (view_sender, view) =
        watch::channel(PeerView::from_genesis(genesis, identity_key.verifying_key()));
    let (directory_commands, commands) = mpsc::channel(MAX_QUEUED_COMMANDS);
    let (seal_demand_sender, seal_demands) = mpsc::channel(MAX_QUEUED_COMMANDS);
    let (request_sender, requests) = mpsc::channel(MAX_QUEUED_REQUESTS);
    let (reply_sender, replies) = mpsc::channel(MAX_QUEUED_REQUESTS);
    let context = Arc::new(PeerContext {
        config,
        identity_key,
        network,
        clock: if is_embedded { Clock::start() } else { start_unadjusted_clock() },
        embedded_start_ms: host.as_ref().map(|host| host.start_time_ms),
        connector,
        status,
        view,
        directory_commands,
        accepts_clients: AtomicBool::new(false),
        is_shutting_down: AtomicBool::new(false),
        has_heartbeat: AtomicBool::new(false),
        circuit_observer,
    });

    let (issuer, issuer_queue) = IssuerDriver::new(context.clone(), reply_sender.clone());
    let monitor = Monitor::new(context.clone(), config_path)?;
    let link_runtime = if is_embedded { Handle::current() } else { start_link_thread().await? };
    let (direct_links, inboxes) = DirectLinks::new(context.clone(), link_runtime);
    let (guard_links, client_server, entry_queues) = GuardLinks::new(context.clone());
    let (feed_server, feed_queries) = FeedServer::new();
    let listener = Listener::new(context.clone(), client_server, direct_links.clone(), feed_server);
    let socket = match host {
        Some(host) => {
            listener.clone().accept_streams(host.incoming);
            host.socket
        }
        None => Box::new(listener.clone().bind_sockets()?),
    };
    let member_queues = MemberQueues { requests: request_sender, issuer_queue, replies };
    let mut link_loop = LinkLoop::new(context.clone(), socket, member_queues, entry_queues);
    listener.accept_quic_clients(link_loop.start_acceptor());
    let directory_channels = DirectoryChannels {
        context: context.clone(),
        links: direct_links.clone(),
        messages: inboxes.directory,
        authority_messages: inboxes.authority,
        commands,
        view: view_sender,
        seal_demands: seal_demand_sender,
    };
    let storage_channels = StorageChannels {
        context: context.clone(),
        links: direct_links,
        handoff_messages: inboxes.handoff,
        repair_messages: inboxes.repair,
        seal_demands,
        requests,
        replies: reply_sender,
        feed_queries,
    };
    let forward_leave = async {
        leave.await;
        let _ = context.directory_commands.send(DirectoryCommand::Leave).await;
        std::future::pending().await
    };
    let forward_shutdown = async {
        shutdown.await;
        context.is_shutting_down.store(true, Ordering::Relaxed);
        tokio::time::sleep(SHUTDOWN_TIMEOUT).await;
    };
    let result = tokio::select! {
        never = forward_leave => never,
        never = context.status.watchdog.run_checks() => never,
        () = forward_shutdown => Ok(()),
        result = run_task("directory", is_embedded, || run_directory(directory_channels)) => result,
        result = run_task("storage", is_embedded, || run_storage(storage_channels)) => result,
        result = run_task("monitor", is_embedded, || monitor.run()) => result,
        result = run_task("issuer", is_embedded, || issuer.run()) => result,
        result = run_task("links", is_embedded, || link_loop.run()) => result,
        never = run_overlay(&context, guard_links) => never,
    };
    if context.is_shutting_down.load(Ordering::Relaxed) {
        return result.map_err(|error| match error {
            // That error would restart a peer that was told to stop.
            PeerError::StoreDamaged(_) => {
                PeerError::for_file(&context.config.get_store_path())(error)
            }
            _ => error,
        });
    }
    result?;
    publish_membership(&context).map_or(Ok(()), |cause| Err(PeerError::Departed(cause)))
}

async fn start_link_thread() -> Result<Handle, PeerError> {
    let (runtime_sender, runtime) = oneshot::channel();
    let thread = tokio::spawn(run_thread("direct-links", || async {
        let _ = runtime_sender.send(Handle::current());
        std::future::pending().await
    }));
    match runtime.await {
        Ok(runtime) => Ok(runtime),
        Err(_) => Err(thread.await.ok().and_then(Result::err).unwrap_or(PeerError::ThreadStopped)),
    }
}

/// An embedded peer has no threads, because a paused runtime does not wait for them.
pub(crate) async fn run_task<F: Future<Output = Result<(), PeerError>>>(
    name: &str,
    is_embedded: bool,
    start: impl FnOnce() -> F + Send + 'static,
) -> Result<(), PeerError> {
    if is_embedded { Box::pin(start()).await } else { run_thread(name, start).await }
}

/// Runs a future that may block on a thread of its own.
async fn run_thread<F: Future<Output = Result<(), PeerError>>>(
    name: &str,
    start: impl FnOnce() -> F + Send + 'static,
) -> Result<(), PeerError> {
    let (sender, result) = oneshot::channel();
    let run =
        move || drop(sender.send(build_runtime().and_then(|runtime| runtime.block_on(start()))));
    std::thread::Builder::new().name(name.to_owned()).spawn(run).map_err(PeerError::Runtime)?;
    result.await.map_err(|_| PeerError::ThreadStopped)?
}

fn build_runtime() -> Result<Runtime, PeerError> {
    Builder::new_current_thread().enable_all().build().map_err(PeerError::Runtime)
}
