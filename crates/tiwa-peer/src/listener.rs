//! Accepts connections and passes each to the part of the peer that its purpose names.
//!
//! Nothing here logs a connection or passes on its address, unless it asks for a dial-back, because
//! it may be a client's.

use std::{
    net::{IpAddr, SocketAddr},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use nix::sys::resource::{Resource, getrlimit};
use tiwa_protocol::link::LinkPurpose;
use tiwa_transport::{Acceptor, BufferGauge, Connection, QuicAcceptor, UdpSockets};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    time::{Instant, sleep_until},
};

use crate::{
    IncomingStreams, PeerError,
    bootstrap_server::BootstrapServer,
    connection_pool::{ConnectionPool, compute_source_id},
    daemon::PeerContext,
    dial_back::DialBackService,
    direct_links::DirectLinks,
    feed_server::{self, FeedServer},
    guard_links::ClientServer,
    quic_clients::{ConnectionTask, QuicClientLimits},
};

/// Most handshakes from the addresses of listed peers, and separately from all other addresses.
const MAX_HANDSHAKES: usize = 512;
/// A handshake from another address keeps its slot this long, which bounds their rate and CPU time.
const MIN_HANDSHAKE_DURATION: Duration = Duration::from_secs(1);
/// Most connections from parties that the directory does not list.
const MAX_UNLISTED_CONNECTIONS: usize = 8192;
const MAX_BOOTSTRAP_CONNECTIONS: usize = 32;
const LISTEN_BACKLOG: u32 = 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

pub struct Listener {
    context: Arc<PeerContext>,
    acceptor: Acceptor,
    client_server: ClientServer,
    direct_links: Arc<DirectLinks>,
    feed_server: FeedServer,
    bootstrap_server: BootstrapServer,
    peer_handshakes: ConnectionPool,
    anonymous_handshakes: ConnectionPool,
    unlisted_connections: ConnectionPool,
    bootstrap_connections: ConnectionPool,
    feed_connections: ConnectionPool,
    dial_back: DialBackService,
}

impl Listener {
    pub fn new(
        context: Arc<PeerContext>,
        client_server: ClientServer,
        direct_links: Arc<DirectLinks>,
        feed_server: FeedServer,
    ) -> Arc<Self> {
        let acceptor =
            Acceptor::new(context.view.borrow().directory.network_id(), &context.identity_key);
        // The pools leave open files for the peer's own links and its store.
        let file_limit =
            getrlimit(Resource::RLIMIT_NOFILE).map_or(usize::MAX, |(soft, _)| soft as usize);
        Arc::new(Self {
            context,
            acceptor,
            client_server,
            direct_links,
            feed_server,
            bootstrap_server: BootstrapServer::default(),
            peer_handshakes: ConnectionPool::new(MAX_HANDSHAKES),
            anonymous_handshakes: ConnectionPool::new(MAX_HANDSHAKES.min(file_limit / 8)),
            unlisted_connections: ConnectionPool::new(MAX_UNLISTED_CONNECTIONS.min(file_limit / 2)),
            bootstrap_connections: ConnectionPool::new(MAX_BOOTSTRAP_CONNECTIONS),
            feed_connections: ConnectionPool::new(feed_server::MAX_CONNECTIONS.min(file_limit / 8)),
            dial_back: DialBackService::new(),
        })
    }

    /// Starts accepting TCP connections, and returns the UDP socket of the same port.
    pub fn bind_sockets(self: Arc<Self>) -> Result<UdpSockets, PeerError> {
        let address = self.context.config.listen_address;
        let describe_error = |error| PeerError::Listen(address, error);
        let socket = bind_socket(address).map_err(describe_error)?;
        let udp_sockets = UdpSockets::bind(address).map_err(describe_error)?;
        if !udp_sockets.has_full_buffer() {
            tracing::info!(
                "a busy relay would drop packets; run `sysctl net.core.rmem_max=4194304`"
            );
        }
        tokio::spawn(self.accept_tcp_connections(socket));
        Ok(udp_sockets)
    }

    pub fn accept_streams(self: Arc<Self>, mut incoming: IncomingStreams) {
        tokio::spawn(async move {
            while let Some((stream, source)) = incoming.recv().await {
                let acceptor = self.acceptor.clone();
                self.start_handshake(
                    source,
                    async move { acceptor.accept_stream(stream).await.ok() },
                );
            }
        });
    }

    pub fn accept_quic_clients(self: Arc<Self>, acceptor: QuicAcceptor) {
        tokio::spawn(async move {
            let (mut limits, clock) = (QuicClientLimits::default(), self.context.clock);
            loop {
                let attempt = tokio::select! {
                    biased;
                    () = clock.sleep_until(limits.get_check_time()) => {
                        limits.limit_buffers(clock.now());
                        continue;
                    }
                    attempt = acceptor.receive_attempt() => attempt,
                };
                let Some(attempt) = attempt else { return };
                let source_ip = attempt.get_source().ip().to_canonical();
                let Some((attempt, permit)) = limits.admit_attempt(attempt, clock.now()) else {
                    continue;
                };
                let (listener, gauge) = (self.clone(), BufferGauge::default());
                let handshake = attempt.accept(gauge.clone());
                let task = tokio::spawn(async move {
                    if let Ok(connection) = handshake.await {
                        listener.admit_connection(connection, source_ip).await;
                    }
                    drop(permit);
                });
                let (source_id, handle) = (compute_source_id(source_ip), task.abort_handle());
                limits.add_task(ConnectionTask { source_id, gauge, handle });
            }
        });
    }

    async fn accept_tcp_connections(self: Arc<Self>, socket: TcpListener) {
        loop {
            // A direct link that stalls without this limit is opened again with the lowest one.
            let _ = self.context.connector.limit_segments(&socket);
            let Ok((stream, source)) = socket.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let acceptor = self.acceptor.clone();
            let Ok(stream) = stream.into_std() else { continue };
            // Nearly all TCP connections are direct links at a storage peer, and clients at a guard.
            let _runtime_guard = (!self.context.accepts_clients.load(Ordering::Relaxed))
                .then(|| self.direct_links.runtime.enter());
            self.start_handshake(source, async move {
                acceptor.accept(TcpStream::from_std(stream).ok()?).await.ok()
            });
        }
    }

    fn is_listed(&self, connection: &Connection) -> bool {
        let directory = &self.context.view.borrow().directory;
        connection.remote_key.is_some_and(|key| directory.find_peer(&key).is_some())
    }

    /// Runs `handshake` if its source address gets a slot.
    fn start_handshake(
        self: &Arc<Self>,
        source: SocketAddr,
        handshake: impl Future<Output = Option<Connection>> + Send + 'static,
    ) {
        let source_ip = source.ip().to_canonical();
        let is_peer_address = (self.context.view.borrow().directory.iter_peers())
            .any(|(_, peer)| peer.address.ip().to_canonical() == source_ip);
        let (pool, min_duration) = match is_peer_address {
            true => (&self.peer_handshakes, Duration::ZERO),
            false => (&self.anonymous_handshakes, MIN_HANDSHAKE_DURATION),
        };
        let Some(mut slot) = pool.acquire_slot(compute_source_id(source_ip)) else { return };
        let (listener, free_at) = (self.clone(), Instant::now() + min_duration);
        let run_handshake = async move {
            if let Some(connection) = handshake.await {
                tokio::spawn(listener.admit_connection(connection, source_ip));
            }
            sleep_until(free_at).await;
        };
        tokio::spawn(async move { slot.run_task(run_handshake).await });
    }

    /// Serves a listed peer without limits, and anyone else within those of its source address.
    async fn admit_connection(self: Arc<Self>, connection: Connection, source_ip: IpAddr) {
        let pool = match connection.purpose {
            LinkPurpose::Bootstrap => &self.bootstrap_connections,
            LinkPurpose::Feed => &self.feed_connections,
            _ if self.is_listed(&connection) => {
                return self.serve_connection(connection, source_ip).await;
            }
            _ => &self.unlisted_connections,
        };
        if let Some(mut slot) = pool.acquire_slot(compute_source_id(source_ip)) {
            let task = self.serve_connection(connection, source_ip);
            slot.run_task(slot.throttle.clone().limit_links(task)).await;
        }
    }

    async fn serve_connection(&self, connection: Connection, source_ip: IpAddr) {
        match connection.purpose {
            LinkPurpose::Direct(channel) => {
                self.direct_links.serve_connection(connection, channel).await
            }
            LinkPurpose::Bootstrap => {
                self.bootstrap_server.serve_connection(&self.context, connection).await
            }
            LinkPurpose::DialBack { port } => {
                let target = SocketAddr::new(source_ip, port);
                self.dial_back.serve_request(&self.context, connection, target).await
            }
            LinkPurpose::Feed if self.context.accepts_clients.load(Ordering::Relaxed) => {
                self.feed_server.serve_connection(connection).await
            }
            _ => {
                self.client_server.serve_connection(connection, compute_source_id(source_ip)).await
            }
        }
    }
}

fn bind_socket(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
