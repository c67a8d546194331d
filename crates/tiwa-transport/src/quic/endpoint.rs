//! All QUIC links of one socket.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::{Bytes, BytesMut};
use quinn_proto::{DatagramEvent, Endpoint, Incoming, ServerConfig, Transmit};
use rustls::sign::CertifiedKey;
use tiwa_crypto::{encoding::encode, hash::Digest, signature::VerifyingKey};
use tiwa_protocol::{
    link::{Hello, LinkId, LinkPurpose},
    time::MonotonicTime,
};

use super::{
    CloseReason, PacketCounts,
    config::{self, LinkClass},
    link::{LinkState, QuicLink},
    outbox::{Outbox, send_transmit},
};
use crate::{
    DatagramSocket, QuicAcceptor, TransportError,
    client_quic::{DatagramQueue, SharedSocket},
    endpoint::HANDSHAKE_TIMEOUT,
    throttle::{Direction, Priority, charge_bytes, has_tokens},
    tls,
};

/// A driver numbers its other links from 0.
const FIRST_LINK_ID: LinkId = LinkId(1 << 63);

/// What happened on a link.
#[derive(Debug)]
pub enum QuicEvent {
    /// A peer has proved its key and sent its hello. The answer is [`QuicEndpoint::accept_link`] or
    /// [`QuicEndpoint::close_link`].
    Requested {
        /// The new link.
        link_id: LinkId,
        /// The peer's identity key.
        remote_key: VerifyingKey,
        /// What the link would carry.
        purpose: LinkPurpose,
    },
    /// The link that [`QuicEndpoint::connect`] started is open.
    Connected(LinkId),
    /// One packet of a padded link.
    Packet(LinkId, Bytes),
    /// One message of an entry link.
    Message(LinkId, Vec<u8>),
    /// The link failed, or the other side closed it.
    Closed(LinkId, TransportError),
}

/// Opens, accepts and runs QUIC links. It does nothing between calls, and no call blocks.
pub struct QuicEndpoint {
    socket: SharedSocket,
    endpoint: Endpoint,
    /// Takes the datagrams of clients, while `accepts_clients`.
    client_queue: Option<DatagramQueue>,
    accepts_clients: bool,
    last_client_time: Option<MonotonicTime>,
    network_id: Digest,
    identity: Arc<CertifiedKey>,
    /// For an entry link, and for a padded link.
    server_configs: [Arc<ServerConfig>; 2],
    /// What QUIC takes for time zero.
    origin: Instant,
    links: BTreeMap<LinkId, Box<QuicLink>>,
    /// Each link's `due_at`. A relay has about 100 entry links, of which few have work at a tick.
    due_links: BTreeSet<(Instant, LinkId)>,
    /// Indexed by connection handle.
    link_ids: Vec<LinkId>,
    next_link_id: LinkId,
    events: VecDeque<QuicEvent>,
    outbox: Outbox,
    received_batches: Vec<(SocketAddr, Option<IpAddr>, usize, BytesMut)>,
    response: Vec<u8>,
}

impl QuicEndpoint {
    pub(crate) fn new(
        socket: Box<dyn DatagramSocket>,
        network_id: Digest,
        identity: Arc<CertifiedKey>,
    ) -> Self {
        let server_configs =
            config::build_server_configs(Arc::new(tls::build_server_config(identity.clone())));
        let config = config::build_endpoint_config(Some(LinkClass::Entry));
        let server_config = server_configs[0].clone();
        Self {
            socket: SharedSocket::new(socket),
            client_queue: None,
            accepts_clients: false,
            last_client_time: None,
            endpoint: Endpoint::new(config.into(), Some(server_config), true, None),
            network_id,
            identity,
            server_configs,
            origin: Instant::now(),
            links: BTreeMap::new(),
            due_links: BTreeSet::new(),
            link_ids: Vec::new(),
            next_link_id: FIRST_LINK_ID,
            events: VecDeque::new(),
            outbox: Outbox::default(),
            received_batches: Vec::new(),
            response: Vec::new(),
        }
    }

    /// Starts the endpoint of clients' links on the current async runtime. It shares the socket, and
    /// [`Self::receive_datagrams`] passes it their datagrams.
    pub fn start_acceptor(&mut self) -> QuicAcceptor {
        let (acceptor, queue) =
            QuicAcceptor::start(&self.socket, self.network_id, self.identity.clone());
        self.client_queue = Some(queue);
        acceptor
    }

    /// Unless `accepts_clients`, the datagrams of clients are dropped. That is the initial state.
    pub fn set_accepts_clients(&mut self, accepts_clients: bool) {
        self.accepts_clients = accepts_clients;
    }

    /// Returns when a client's datagram was last passed on.
    pub fn get_last_client_time(&self) -> Option<MonotonicTime> {
        self.last_client_time
    }

    /// Starts a link to the holder of `remote_key`. It ends in `Connected` or `Closed`.
    pub fn connect(
        &mut self,
        address: SocketAddr,
        remote_key: VerifyingKey,
        purpose: LinkPurpose,
        now: MonotonicTime,
    ) -> Result<LinkId, TransportError> {
        let tls = tls::build_client_config(Some(self.identity.clone()), Some(remote_key));
        let config = config::build_client_config(Arc::new(tls), purpose.is_padded());
        let connection = (self.endpoint)
            .connect(self.origin + now.0, config, address, &address.ip().to_string())
            .map_err(|_| io::Error::from(io::ErrorKind::AddrNotAvailable))?;
        let state = LinkState::Connecting(now + HANDSHAKE_TIMEOUT);
        let mut link = QuicLink::new(connection, purpose.is_padded(), state);
        link.queue_message(encode(&Hello::new(self.network_id, purpose)))?;
        Ok(self.insert_link(link))
    }

    /// Opens a requested link.
    pub fn accept_link(&mut self, link_id: LinkId) {
        if let Some(link) = self.links.get_mut(&link_id)
            && link.state == LinkState::Requested
        {
            link.open();
            self.schedule_link(link_id);
        }
    }

    /// Closes a link without a `Closed` event. Its earlier events may still be queued.
    pub fn close_link(&mut self, link_id: LinkId, reason: CloseReason, now: MonotonicTime) {
        if let Some(link) = self.links.get_mut(&link_id) {
            link.close(reason, self.origin + now.0);
            self.schedule_link(link_id);
        }
    }

    /// Returns when a packet of the link last arrived.
    pub fn get_last_received_time(&self, link_id: LinkId) -> Option<MonotonicTime> {
        Some(self.links.get(&link_id)?.last_received_at)
    }

    /// Returns the link's packets since the previous call.
    pub fn take_packet_counts(&mut self, link_id: LinkId) -> Option<PacketCounts> {
        Some(self.links.get_mut(&link_id)?.take_packet_counts())
    }

    /// Returns the link's smoothed round trip.
    pub fn get_round_trip(&self, link_id: LinkId) -> Option<Duration> {
        Some(self.links.get(&link_id)?.connection.rtt())
    }

    /// Returns the median of the longest UDP payloads that the paths of the open links have carried.
    pub fn compute_median_mtu(&self) -> Option<u16> {
        let links = self.links.values().filter(|link| link.state == LinkState::Open);
        let mut mtus = Vec::from_iter(links.map(|link| link.connection.current_mtu()));
        mtus.sort_unstable();
        mtus.get(mtus.len().checked_sub(1)? / 2).copied()
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<QuicEvent> {
        self.events.pop_front()
    }

    /// Reads a bounded number of datagrams, and returns whether more may wait. `admit_source`
    /// decides on each new connection, once its sender has shown that it receives at that address.
    pub fn receive_datagrams(
        &mut self,
        now: MonotonicTime,
        admit_source: &mut dyn FnMut(IpAddr) -> bool,
    ) -> bool {
        let mut batches = std::mem::take(&mut self.received_batches);
        let has_more = self.socket.lock_socket().receive_batches(&mut |batch| {
            if LinkClass::of_datagram(batch.bytes) == LinkClass::Client {
                if let Some(queue) = self.client_queue.as_ref().filter(|_| self.accepts_clients) {
                    queue.push_batch(batch);
                    self.last_client_time = Some(now);
                }
                return;
            }
            let bytes = BytesMut::from(batch.bytes);
            batches.push((batch.remote_address, batch.local_ip, batch.datagram_bytes, bytes));
        });
        let instant = self.origin + now.0;
        for (source, local_ip, datagram_bytes, mut bytes) in batches.drain(..) {
            let mut unpolled_id = None;
            while !bytes.is_empty() {
                let datagram = bytes.split_to(datagram_bytes.min(bytes.len()));
                self.response.clear();
                let response = &mut self.response;
                match self.endpoint.handle(instant, source, local_ip, None, datagram, response) {
                    Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                        let link_id = self.link_ids[handle.0];
                        if let Some(link) = self.links.get_mut(&link_id) {
                            (link.last_received_at, link.is_dirty) = (now, true);
                            link.connection.handle_event(event);
                        }
                        if let Some(other_id) = unpolled_id.replace(link_id)
                            && other_id != link_id
                        {
                            self.poll_link(other_id, now);
                        }
                    }
                    Some(DatagramEvent::NewConnection(attempt)) => {
                        self.handle_attempt(attempt, now, admit_source)
                    }
                    Some(DatagramEvent::Response(transmit)) => self.send_response(Some(transmit)),
                    None => {}
                }
            }
            unpolled_id.into_iter().for_each(|link_id| self.poll_link(link_id, now));
        }
        self.received_batches = batches;
        has_more
    }

    /// Queues `message` on an entry link, until [`Self::prepare_links`].
    pub fn send_message(&mut self, link_id: LinkId, message: Vec<u8>, now: MonotonicTime) {
        if let Some(link) = self.links.get_mut(&link_id).filter(|it| it.state == LinkState::Open) {
            let result = link.queue_message(message);
            close_on_error(result, link_id, link, self.origin + now.0, &mut self.events);
            self.schedule_link(link_id);
        }
    }

    /// Whether the process's bandwidth cap allows further frames.
    pub fn can_send_frames(&self) -> bool {
        has_tokens(Direction::Send, Priority::Control)
    }

    /// Encrypts the `packets` of a padded link's frame, which [`Self::send_datagrams`] will send at
    /// `send_time`.
    pub fn prepare_frame(
        &mut self,
        link_id: LinkId,
        packets: impl Iterator<Item = Bytes>,
        send_time: MonotonicTime,
    ) {
        let Some(link) = self.links.get_mut(&link_id).filter(|it| it.state == LinkState::Open)
        else {
            return;
        };
        let (instant, mut byte_count) = (self.origin + send_time.0, 0);
        // An acknowledgement that is due shares the frame's first datagram.
        if link.connection.poll_timeout().is_some_and(|deadline| deadline <= instant) {
            link.connection.handle_timeout(instant);
        }
        let result = link.write_messages().and_then(|()| {
            { packets }.try_for_each(|packet| {
                byte_count += packet.len();
                Ok(link.connection.datagrams().send(packet, true).map_err(io::Error::other)?)
            })
        });
        charge_bytes(byte_count, Direction::Send);
        self.outbox.collect_datagrams(&mut link.connection, true, instant);
        link.is_dirty = false;
        close_on_error(result, link_id, link, instant, &mut self.events);
        self.poll_link(link_id, send_time);
    }

    /// Sends what has been prepared.
    pub fn send_datagrams(&mut self) {
        self.outbox.send_all(&mut **self.socket.lock_socket());
    }

    /// Handles the timeouts of all links but the open padded ones, and encrypts what they have queued.
    pub fn prepare_links(&mut self, now: MonotonicTime) {
        let instant = self.origin + now.0;
        let due_links = self.due_links.iter().take_while(|&&(due_at, _)| due_at <= instant);
        for link_id in Vec::from_iter(due_links.map(|&(_, link_id)| link_id)) {
            let Some(link) = self.links.get_mut(&link_id) else { continue };
            let result = match link.state {
                LinkState::Connecting(deadline) | LinkState::Accepting(deadline)
                    if now >= deadline =>
                {
                    Err(TransportError::Timeout(HANDSHAKE_TIMEOUT))
                }
                _ => link.write_messages(),
            };
            close_on_error(result, link_id, link, instant, &mut self.events);
            if link.connection.poll_timeout().is_some_and(|deadline| deadline <= instant) {
                link.connection.handle_timeout(instant);
                link.is_dirty = true;
            }
            if link.is_dirty || link.has_unread_streams() {
                link.is_dirty = self.outbox.collect_datagrams(&mut link.connection, false, instant);
                self.poll_link(link_id, now);
            }
        }
    }

    /// Must follow every change of a link.
    fn schedule_link(&mut self, link_id: LinkId) {
        let Some(link) = self.links.get_mut(&link_id) else { return };
        let due_at = link.compute_due_time(self.origin);
        if due_at != link.due_at {
            if let Some(previous_time) = std::mem::replace(&mut link.due_at, due_at) {
                self.due_links.remove(&(previous_time, link_id));
            }
            self.due_links.extend(due_at.map(|time| (time, link_id)));
        }
    }

    fn insert_link(&mut self, link: QuicLink) -> LinkId {
        let link_id = self.next_link_id;
        self.next_link_id.0 += 1;
        self.link_ids.resize(self.link_ids.len().max(link.handle.0 + 1), link_id);
        self.link_ids[link.handle.0] = link_id;
        self.links.insert(link_id, Box::new(link));
        self.schedule_link(link_id);
        link_id
    }

    fn handle_attempt(
        &mut self,
        attempt: Incoming,
        now: MonotonicTime,
        admit_source: &mut dyn FnMut(IpAddr) -> bool,
    ) {
        self.response.clear();
        if !attempt.remote_address_validated() {
            match self.endpoint.retry(attempt, &mut self.response) {
                Ok(transmit) => self.send_response(Some(transmit)),
                Err(error) => self.endpoint.ignore(error.into_incoming()),
            }
        } else if admit_source(attempt.remote_address().ip().to_canonical()) {
            let is_padded =
                LinkClass::of_connection_id(attempt.orig_dst_cid()) == LinkClass::Padded;
            let config = Some(self.server_configs[usize::from(is_padded)].clone());
            match self.endpoint.accept(attempt, self.origin + now.0, &mut self.response, config) {
                Ok(connection) => {
                    let state = LinkState::Accepting(now + HANDSHAKE_TIMEOUT);
                    self.insert_link(QuicLink::new(connection, is_padded, state));
                }
                Err(error) => self.send_response(error.response),
            }
        } else {
            self.endpoint.ignore(attempt);
        }
    }

    fn send_response(&mut self, transmit: Option<Transmit>) {
        if let Some(transmit) = transmit {
            send_transmit(&mut **self.socket.lock_socket(), &transmit, &self.response);
        }
    }

    /// Collects the events of one connection, and forgets it once QUIC is done with it.
    fn poll_link(&mut self, link_id: LinkId, now: MonotonicTime) {
        let Some(link) = self.links.get_mut(&link_id) else { return };
        let result = link.poll_events(link_id, self.network_id, &mut self.events);
        close_on_error(result, link_id, link, self.origin + now.0, &mut self.events);
        while let Some(event) = link.connection.poll_endpoint_events() {
            if let Some(event) = self.endpoint.handle_event(link.handle, event) {
                link.connection.handle_event(event);
                link.is_dirty = true;
            }
        }
        if link.connection.is_drained() {
            self.links.remove(&link_id);
            self.due_links.retain(|&(_, due_id)| due_id != link_id);
        }
        self.schedule_link(link_id);
    }
}

fn close_on_error(
    result: Result<(), TransportError>,
    link_id: LinkId,
    link: &mut QuicLink,
    now: Instant,
    events: &mut VecDeque<QuicEvent>,
) {
    if let Err(error) = result {
        if !matches!(link.state, LinkState::Accepting(_) | LinkState::Closed) {
            events.push_back(QuicEvent::Closed(link_id, error));
        }
        link.close(CloseReason::InvalidInput, now);
    }
}
