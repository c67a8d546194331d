//! Accepts connections and passes each to the part of the peer that its purpose names.
//!
//! Nothing here logs a connection or passes on its address, unless it asks for a dial-back, because
//! it may be a client's.

use std::{
    net::SocketAddr,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{
    directory::MAX_SYNC_RESPONSE_BYTES, link::LinkPurpose, overlay::AccessMessage,
};
use tiwa_transport::{Acceptor, Connection, LinkOptions};
use tokio::{
    net::{TcpListener, TcpSocket},
    sync::Semaphore,
};

use crate::{
    PeerError, daemon::PeerContext, dial_back::DialBackService, direct_links::DirectLinks,
    feed_server::FeedServer, overlay_links::LinkSpawner,
};

/// Most connections in a handshake or from parties that the directory does not list.
const MAX_UNLISTED_CONNECTIONS: usize = 8192;
const MAX_BOOTSTRAP_CONNECTIONS: usize = 32;
const LISTEN_BACKLOG: u32 = 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);
const BOOTSTRAP_LINK: LinkOptions = LinkOptions {
    max_message_bytes: 64,
    max_queued_bytes: MAX_SYNC_RESPONSE_BYTES,
    silence_timeout: Duration::from_secs(120),
    heartbeat_interval: None,
};

pub struct Listener {
    context: Arc<PeerContext>,
    socket: TcpListener,
    acceptor: Acceptor,
    overlay_links: LinkSpawner,
    direct_links: Arc<DirectLinks>,
    feed_server: FeedServer,
    bootstrap_permits: Semaphore,
    dial_back: DialBackService,
}

impl Listener {
    pub fn bind(
        context: Arc<PeerContext>,
        overlay_links: LinkSpawner,
        direct_links: Arc<DirectLinks>,
        feed_server: FeedServer,
    ) -> Result<Arc<Self>, PeerError> {
        let address = context.config.listen_address;
        let socket = bind_socket(address).map_err(|error| PeerError::Listen(address, error))?;
        let acceptor =
            Acceptor::new(context.view.borrow().directory.network_id(), &context.identity_key);
        let bootstrap_permits = Semaphore::new(MAX_BOOTSTRAP_CONNECTIONS);
        Ok(Arc::new(Self {
            context,
            socket,
            acceptor,
            overlay_links,
            direct_links,
            feed_server,
            bootstrap_permits,
            dial_back: DialBackService::new(),
        }))
    }

    pub async fn run(self: Arc<Self>) {
        if tiwa_protocol::get_switch!("TIWA_QUIC", 0) > 0 {
            let endpoint = self
                .acceptor
                .listen_quic(self.context.config.listen_address)
                .expect("the UDP port is free");
            let listener = self.clone();
            tokio::spawn(async move {
                while let Some(incoming) = endpoint.accept().await {
                    let listener = listener.clone();
                    tokio::spawn(async move {
                        if let Ok(connection) = listener.acceptor.accept_quic(incoming).await {
                            listener.overlay_links.serve_connection(connection).await
                        }
                    });
                }
            });
        }
        let permits = Arc::new(Semaphore::new(MAX_UNLISTED_CONNECTIONS));
        loop {
            let Ok((stream, source)) = self.socket.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
            let listener = self.clone();
            tokio::spawn(async move {
                let Ok(connection) = listener.acceptor.accept(stream).await else { return };
                let is_listed = connection.remote_key.is_some_and(|key| {
                    listener.context.view.borrow().directory.find_peer(&key).is_some()
                });
                let _permit = (!is_listed).then_some(permit);
                match connection.purpose {
                    LinkPurpose::Direct(channel) => {
                        listener.direct_links.serve_connection(connection, channel).await
                    }
                    LinkPurpose::Bootstrap => listener.serve_bootstrap(connection).await,
                    LinkPurpose::DialBack { port } => {
                        let target = SocketAddr::new(source.ip().to_canonical(), port);
                        listener
                            .dial_back
                            .serve_request(&listener.context, connection, target)
                            .await
                    }
                    LinkPurpose::Feed
                        if listener.context.accepts_clients.load(Ordering::Relaxed) =>
                    {
                        listener.feed_server.serve_connection(connection).await
                    }
                    _ => listener.overlay_links.serve_connection(connection).await,
                }
            });
        }
    }

    /// Answers one subscription, and waits for the client to close the connection.
    async fn serve_bootstrap(&self, connection: Connection) {
        let Ok(_permit) = self.bootstrap_permits.try_acquire() else { return };
        let (mut link, sender, writer) = connection.into_link(BOOTSTRAP_LINK);
        let answer_request = async {
            if let Ok(Ok(AccessMessage::Subscribe(request))) =
                link.receive_message().await.as_deref().map(decode)
            {
                let directory = self.context.view.borrow().directory.clone();
                let response = encode(&directory.serve_sync_request(request));
                sender.send_message(encode(&AccessMessage::DirectoryUpdate(response)));
                let _ = link.receive_message().await;
            }
        };
        tokio::select! {
            _ = writer.run() => {}
            _ = tokio::time::timeout(BOOTSTRAP_LINK.silence_timeout, answer_request) => {}
        }
    }
}

fn bind_socket(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
