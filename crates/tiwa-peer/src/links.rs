//! Opens, accepts and authorizes a peer's overlay links, and merges their events.

use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use tiwa_crypto::signature::SigningKey;
use tiwa_protocol::{
    directory::{Directory, PeerId, Role},
    link::{LinkId, LinkPurpose},
    overlay::{
        MAX_ACCESS_MESSAGE_BYTES, MAX_FRAME_BYTES, RING_COUNT, Topology, select_entry_relays,
    },
};
use tiwa_transport::{Acceptor, Connection, Connector, LinkOptions, LinkSender, TransportError};
use tokio::{
    net::{TcpListener, TcpSocket},
    sync::{Semaphore, mpsc},
    time::sleep,
};

use crate::{PeerError, status::StatusFile};

const MAX_ACCEPTED_CONNECTIONS: usize = 8192;
const LISTEN_BACKLOG: u32 = 1024;
const MAX_QUEUED_EVENTS: usize = 256;
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);

const RING_LINK: LinkOptions = LinkOptions {
    max_message_bytes: MAX_FRAME_BYTES,
    max_queued_bytes: 1 << 20,
    silence_timeout: Duration::from_secs(2),
    heartbeat_interval: None,
};
const ENTRY_LINK: LinkOptions = LinkOptions {
    max_message_bytes: MAX_ACCESS_MESSAGE_BYTES,
    max_queued_bytes: 8 << 20,
    heartbeat_interval: Some(Duration::from_millis(250)),
    ..RING_LINK
};
const CLIENT_LINK: LinkOptions = LinkOptions {
    max_message_bytes: MAX_ACCESS_MESSAGE_BYTES,
    max_queued_bytes: 16 << 20,
    silence_timeout: Duration::from_secs(900),
    heartbeat_interval: None,
};

/// Who is at the other end of an authorized link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LinkKind {
    Client,
    Peer(PeerId, LinkPurpose),
}

pub enum LinkEvent {
    Opened(LinkKind),
    Message(Vec<u8>),
    Closed,
}

/// All open links of a peer.
pub struct Links {
    open_links: HashMap<LinkId, OpenLink>,
    events: mpsc::Receiver<(LinkId, TaskEvent)>,
    status_file: StatusFile,
}

struct OpenLink {
    kind: LinkKind,
    is_outgoing: bool,
    sender: LinkSender,
}

enum TaskEvent {
    Opened(OpenLink),
    Message(Vec<u8>),
    Closed,
}

/// What the tasks of all links share.
struct LinkContext {
    directory: Arc<Directory>,
    topology: Topology,
    peer_id: PeerId,
    next_link_id: AtomicU64,
    events: mpsc::Sender<(LinkId, TaskEvent)>,
}

impl Links {
    /// Listens on `listen_address`, and keeps open every link that `peer_id` initiates.
    pub fn start(
        directory: &Arc<Directory>,
        peer_id: PeerId,
        identity_key: &SigningKey,
        listen_address: SocketAddr,
        mut status_file: StatusFile,
    ) -> Result<Self, PeerError> {
        let listener = bind_listener(listen_address)
            .map_err(|error| PeerError::Listen(listen_address, error))?;
        let (event_sender, events) = mpsc::channel(MAX_QUEUED_EVENTS);
        let context = Arc::new(LinkContext {
            directory: directory.clone(),
            topology: Topology::new(directory),
            peer_id,
            next_link_id: AtomicU64::new(0),
            events: event_sender,
        });
        let connector =
            Connector::for_peer(directory.network_id(), identity_key, listen_address.ip());
        let outgoing_links = context.list_outgoing_links(peer_id);
        status_file.update_status(|status| status.expected_link_count = Some(outgoing_links.len()));
        for (remote_id, purpose) in outgoing_links {
            tokio::spawn(context.clone().maintain_link(connector.clone(), remote_id, purpose));
        }
        tokio::spawn(
            context.accept_links(listener, Acceptor::new(directory.network_id(), identity_key)),
        );
        Ok(Self { open_links: HashMap::new(), events, status_file })
    }

    /// Returns the next event of any link. Cancelling the future loses no event.
    pub async fn receive_event(&mut self) -> (LinkId, LinkEvent) {
        let (link_id, event) = self.events.recv().await.expect("the listener task never ends");
        let (event, is_outgoing) = match event {
            TaskEvent::Message(message) => (LinkEvent::Message(message), false),
            TaskEvent::Opened(link @ OpenLink { kind, is_outgoing, .. }) => {
                // A peer that reconnects replaces its earlier link, so it cannot accumulate links.
                if kind != LinkKind::Client {
                    self.open_links
                        .retain(|_, open| (open.kind, open.is_outgoing) != (kind, is_outgoing));
                }
                self.open_links.insert(link_id, link);
                (LinkEvent::Opened(kind), is_outgoing)
            }
            TaskEvent::Closed => (
                LinkEvent::Closed,
                self.open_links.remove(&link_id).is_some_and(|link| link.is_outgoing),
            ),
        };
        if is_outgoing {
            let open_link_count = self.open_links.values().filter(|link| link.is_outgoing).count();
            self.status_file.update_status(|status| status.open_link_count = open_link_count);
        }
        (link_id, event)
    }

    /// Queues each message on its link. Messages for closed links are dropped.
    pub fn send_messages(&self, messages: Vec<(LinkId, Vec<u8>)>) {
        for (link_id, message) in messages {
            if let Some(link) = self.open_links.get(&link_id) {
                link.sender.send_message(message);
            }
        }
    }
}

impl LinkContext {
    /// Lists the links that the directory tells `peer_id` to initiate.
    fn list_outgoing_links(&self, peer_id: PeerId) -> Vec<(PeerId, LinkPurpose)> {
        match self.directory.get_peer(peer_id) {
            Some(guard) if guard.role == Role::Guard => select_entry_relays(&self.directory, guard)
                .into_iter()
                .map(|relay| (relay, LinkPurpose::Entry))
                .collect(),
            _ => (0..RING_COUNT)
                .filter_map(|ring_index| {
                    Some((
                        self.topology.get_successor(peer_id, ring_index)?,
                        LinkPurpose::Ring { ring_index },
                    ))
                })
                .collect(),
        }
    }

    /// Only a guard accepts clients, and a peer only the links that the directory assigns to it.
    fn authorize_link(&self, connection: &Connection) -> Option<LinkKind> {
        if connection.purpose == LinkPurpose::Client {
            return (self.directory.get_peer(self.peer_id)?.role == Role::Guard)
                .then_some(LinkKind::Client);
        }
        let (remote_id, _) = self.directory.find_peer(&connection.remote_key?)?;
        let is_assigned =
            self.list_outgoing_links(remote_id).contains(&(self.peer_id, connection.purpose));
        is_assigned.then_some(LinkKind::Peer(remote_id, connection.purpose))
    }

    async fn maintain_link(
        self: Arc<Self>,
        connector: Connector,
        remote_id: PeerId,
        purpose: LinkPurpose,
    ) {
        let Some(remote) = self.directory.get_peer(remote_id) else { return };
        let mut reconnect_delay = MIN_RECONNECT_DELAY;
        loop {
            match connector.connect(remote.address, remote.identity_key, purpose).await {
                Ok(connection) => {
                    let error =
                        self.run_link(connection, LinkKind::Peer(remote_id, purpose), true).await;
                    tracing::info!(%remote_id, ?purpose, %error, "link closed");
                }
                Err(error) => tracing::debug!(%remote_id, ?purpose, %error, "cannot open link"),
            }
            sleep(reconnect_delay).await;
            reconnect_delay = (2 * reconnect_delay).min(MAX_RECONNECT_DELAY);
        }
    }

    /// Logs nothing about a connection, and discards its address, because it may be a client's.
    async fn accept_links(self: Arc<Self>, listener: TcpListener, acceptor: Acceptor) {
        let permits = Arc::new(Semaphore::new(MAX_ACCEPTED_CONNECTIONS));
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                sleep(MIN_RECONNECT_DELAY).await;
                continue;
            };
            let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
            let (context, acceptor) = (self.clone(), acceptor.clone());
            tokio::spawn(async move {
                if let Ok(connection) = acceptor.accept(stream).await
                    && let Some(kind) = context.authorize_link(&connection)
                {
                    context.run_link(connection, kind, false).await;
                }
                drop(permit);
            });
        }
    }

    async fn run_link(
        &self,
        connection: Connection,
        kind: LinkKind,
        is_outgoing: bool,
    ) -> TransportError {
        let options = match connection.purpose {
            LinkPurpose::Client => CLIENT_LINK,
            LinkPurpose::Entry => ENTRY_LINK,
            LinkPurpose::Ring { .. } => RING_LINK,
        };
        let (mut link, sender, writer) = connection.into_link(options);
        let link_id = LinkId(self.next_link_id.fetch_add(1, Ordering::Relaxed));
        let send_event = async |event| {
            self.events.send((link_id, event)).await.map_err(|_| TransportError::Closed)
        };
        let forward_messages = async {
            send_event(TaskEvent::Opened(OpenLink { kind, is_outgoing, sender })).await?;
            loop {
                send_event(TaskEvent::Message(link.receive_message().await?)).await?;
            }
        };
        let Err::<std::convert::Infallible, _>(error) = tokio::select! {
            biased;
            error = writer.run() => Err(error),
            result = forward_messages => result,
        };
        send_event(TaskEvent::Closed).await.err().unwrap_or(error)
    }
}

fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
