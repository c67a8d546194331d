//! One QUIC connection: its hello, and the messages or packets that follow.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    time::Instant,
};

use bytes::Bytes;
use quinn_proto::{
    Connection, ConnectionError, ConnectionHandle, Dir, Event, ReadError, StreamEvent, StreamId,
    WriteError,
};
use rustls::pki_types::CertificateDer;
use tiwa_crypto::{hash::Digest, signature::VerifyingKey};
use tiwa_protocol::{link::LinkId, overlay::MAX_ACCESS_MESSAGE_BYTES, time::MonotonicTime};

use super::{
    QuicEvent,
    config::{MAX_HELLO_BYTES, RECEIVE_WINDOW_BYTES},
};
use crate::{
    TransportError,
    endpoint::{check_transport, parse_hello, parse_remote_key},
    throttle::{Direction, Priority, charge_bytes, has_tokens},
    traffic::{HANDSHAKE_BYTES, count_transferred_bytes},
};

/// More unsent message bytes close the link.
const MAX_QUEUED_BYTES: usize = 8 << 20;

/// Why a peer closes a link. The other side learns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseReason {
    /// The directory does not assign it, or another connection replaces it.
    Unassigned,
    /// The other side broke the protocol or a limit.
    InvalidInput,
    /// Its path has lost too many packets for too long.
    HeavyLoss,
}

/// The packets that one end of a link has sent, and those of them that QUIC has declared lost.
#[derive(Clone, Copy, Debug, Default)]
pub struct PacketCounts {
    /// All packets.
    pub sent_count: u64,
    /// Lags `sent_count` by up to two round trips.
    pub lost_count: u64,
}

impl std::ops::AddAssign for PacketCounts {
    fn add_assign(&mut self, other: Self) {
        self.sent_count += other.sent_count;
        self.lost_count += other.lost_count;
    }
}

pub struct QuicLink {
    pub handle: ConnectionHandle,
    pub connection: Connection,
    pub is_padded: bool,
    pub state: LinkState,
    pub last_received_at: MonotonicTime,
    /// Whether the connection may have something to send, apart from a timer's effects.
    pub is_dirty: bool,
    /// The result of [`Self::compute_due_time`] under which the endpoint has scheduled the link.
    pub due_at: Option<Instant>,
    /// The totals at the last [`Self::take_packet_counts`].
    taken_counts: PacketCounts,
    /// The start of each message that is incomplete.
    partial_messages: BTreeMap<StreamId, Vec<u8>>,
    readable_streams: BTreeSet<StreamId>,
    unsent_messages: VecDeque<Bytes>,
    unsent_bytes: usize,
    /// The stream of the first unsent message.
    send_stream: Option<StreamId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LinkState {
    /// This side connects. The handshake must end by this time.
    Connecting(MonotonicTime),
    /// The other side connects. Its hello must arrive by this time.
    Accepting(MonotonicTime),
    /// The owner of the endpoint decides on the hello.
    Requested,
    Open,
    /// Reported as closed. QUIC still answers for a few round trips.
    Closed,
}

impl QuicLink {
    pub fn new(
        (handle, connection): (ConnectionHandle, Connection),
        is_padded: bool,
        state: LinkState,
    ) -> Self {
        Self {
            handle,
            connection,
            is_padded,
            state,
            last_received_at: MonotonicTime::default(),
            is_dirty: true,
            due_at: None,
            taken_counts: PacketCounts::default(),
            partial_messages: BTreeMap::new(),
            readable_streams: BTreeSet::new(),
            unsent_messages: VecDeque::new(),
            unsent_bytes: 0,
            send_stream: None,
        }
    }

    pub fn open(&mut self) {
        (self.state, self.is_dirty) = (LinkState::Open, true);
        if !self.is_padded {
            self.connection.set_receive_window(RECEIVE_WINDOW_BYTES.into());
        }
    }

    pub fn close(&mut self, reason: CloseReason, now: Instant) {
        self.connection.close(now, (reason as u32).into(), Bytes::new());
        (self.state, self.is_dirty) = (LinkState::Closed, true);
        self.unsent_messages.clear();
    }

    /// Returns when the link next has work without a packet or a frame. `origin` is time zero.
    pub fn compute_due_time(&mut self, origin: Instant) -> Option<Instant> {
        let deadline = match self.state {
            LinkState::Open if self.is_padded => return None,
            LinkState::Connecting(time) | LinkState::Accepting(time) => Some(origin + time.0),
            _ => None,
        };
        if self.is_dirty || !self.unsent_messages.is_empty() || self.has_unread_streams() {
            return Some(origin);
        }
        self.connection.poll_timeout().into_iter().chain(deadline).min()
    }

    pub fn take_packet_counts(&mut self) -> PacketCounts {
        let path = self.connection.stats().path;
        let totals = PacketCounts { sent_count: path.sent_packets, lost_count: path.lost_packets };
        let taken = std::mem::replace(&mut self.taken_counts, totals);
        PacketCounts {
            sent_count: totals.sent_count - taken.sent_count,
            lost_count: totals.lost_count - taken.lost_count,
        }
    }

    pub fn queue_message(&mut self, message: Vec<u8>) -> Result<(), TransportError> {
        self.unsent_bytes += message.len();
        self.unsent_messages.push_back(message.into());
        if self.unsent_bytes > MAX_QUEUED_BYTES { Err(TransportError::Closed) } else { Ok(()) }
    }

    /// Appends what the connection has received to `events`. An error closes the link.
    pub fn poll_events(
        &mut self,
        link_id: LinkId,
        network_id: Digest,
        events: &mut VecDeque<QuicEvent>,
    ) -> Result<(), TransportError> {
        while let Some(event) = self.connection.poll() {
            match event {
                Event::Connected => {
                    count_transferred_bytes(HANDSHAKE_BYTES);
                    if matches!(self.state, LinkState::Connecting(_)) {
                        self.open();
                        events.push_back(QuicEvent::Connected(link_id));
                    }
                }
                Event::ConnectionLost { reason } => return Err(describe_error(reason)),
                Event::Stream(StreamEvent::Opened { dir }) => {
                    let mut streams = self.connection.streams();
                    self.readable_streams.extend(std::iter::from_fn(|| streams.accept(dir)));
                }
                Event::Stream(StreamEvent::Readable { id }) => _ = self.readable_streams.insert(id),
                _ => {}
            }
        }
        if matches!(self.state, LinkState::Accepting(_))
            && !self.connection.is_handshaking()
            && let Some(stream_id) = self.readable_streams.first().filter(|id| id.index() == 0)
            && let Some(hello) = self.read_stream(*stream_id, MAX_HELLO_BYTES)?
        {
            let purpose = check_transport(parse_hello(&hello, network_id)?, true)?;
            if purpose.is_padded() != self.is_padded {
                return Err(TransportError::WrongTransport(purpose));
            }
            let remote_key =
                self.get_remote_key().ok_or(TransportError::WrongTransport(purpose))?;
            self.state = LinkState::Requested;
            events.push_back(QuicEvent::Requested { link_id, remote_key, purpose });
        }
        let mut byte_count = 0;
        while let Some(packet) = self.connection.datagrams().recv() {
            byte_count += packet.len();
            // The sender repeats the cells that overtake its hello.
            if matches!(self.state, LinkState::Requested | LinkState::Open) {
                events.push_back(QuicEvent::Packet(link_id, packet));
            }
        }
        if byte_count > 0 {
            charge_bytes(byte_count, Direction::Receive);
        }
        self.read_messages(link_id, events)
    }

    /// Whether [`Self::poll_events`] has work that no packet will trigger.
    pub fn has_unread_streams(&self) -> bool {
        self.state == LinkState::Open && !self.is_padded && !self.readable_streams.is_empty()
    }

    /// Passes as many unsent bytes to QUIC as the congestion window and the bandwidth cap allow.
    pub fn write_messages(&mut self) -> Result<(), TransportError> {
        if self.unsent_messages.is_empty() || self.state != LinkState::Open {
            return Ok(());
        }
        let window_bytes = self.connection.congestion_state().metrics().congestion_window;
        self.connection.set_send_window(window_bytes);
        // The hello of a padded link precedes its frames, so the cap must not delay it.
        while (self.is_padded || has_tokens(Direction::Send, Priority::Entry))
            && let Some(message) = self.unsent_messages.front_mut()
        {
            self.send_stream =
                self.send_stream.or_else(|| self.connection.streams().open(Dir::Uni));
            let Some(stream_id) = self.send_stream else { break };
            let mut stream = self.connection.send_stream(stream_id);
            let byte_count = match stream.write_chunks(std::slice::from_mut(message)) {
                Ok(written) => written.bytes,
                Err(WriteError::Blocked) => break,
                Err(error) => return Err(io::Error::other(error).into()),
            };
            charge_bytes(byte_count, Direction::Send);
            (self.unsent_bytes, self.is_dirty) = (self.unsent_bytes - byte_count, true);
            if message.is_empty() {
                stream.finish().map_err(io::Error::other)?;
                self.unsent_messages.pop_front();
                self.send_stream = None;
            }
        }
        Ok(())
    }

    fn read_messages(
        &mut self,
        link_id: LinkId,
        events: &mut VecDeque<QuicEvent>,
    ) -> Result<(), TransportError> {
        while self.has_unread_streams()
            && has_tokens(Direction::Receive, Priority::Entry)
            && let Some(&stream_id) = self.readable_streams.first()
        {
            if let Some(message) = self.read_stream(stream_id, MAX_ACCESS_MESSAGE_BYTES)? {
                charge_bytes(message.len(), Direction::Receive);
                events.push_back(QuicEvent::Message(link_id, message));
            }
        }
        Ok(())
    }

    /// Returns the stream's content once it has ended.
    fn read_stream(
        &mut self,
        stream_id: StreamId,
        max_bytes: usize,
    ) -> Result<Option<Vec<u8>>, TransportError> {
        self.readable_streams.remove(&stream_id);
        let mut message = self.partial_messages.remove(&stream_id).unwrap_or_default();
        let mut stream = self.connection.recv_stream(stream_id);
        // QUIC can report a stream as readable after its end has been read.
        let Ok(mut chunks) = stream.read(true) else { return Ok(None) };
        self.is_dirty = true;
        loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) if message.len() + chunk.bytes.len() > max_bytes => {
                    return Err(TransportError::MessageTooLarge(message.len() + chunk.bytes.len()));
                }
                Ok(Some(chunk)) => message.extend_from_slice(&chunk.bytes),
                Ok(None) => return Ok(Some(message)),
                Err(ReadError::Blocked) => {
                    self.partial_messages.insert(stream_id, message);
                    return Ok(None);
                }
                Err(error) => return Err(io::Error::other(error).into()),
            }
        }
    }

    fn get_remote_key(&self) -> Option<VerifyingKey> {
        let identity = self.connection.crypto_session().peer_identity()?;
        parse_remote_key(&identity.downcast::<Vec<CertificateDer>>().ok()?)
    }
}

fn describe_error(error: ConnectionError) -> TransportError {
    match error {
        ConnectionError::TimedOut => TransportError::Timeout(super::config::SILENCE_TIMEOUT),
        ConnectionError::ApplicationClosed(close)
            if close.error_code == (CloseReason::HeavyLoss as u32).into() =>
        {
            TransportError::HeavyLoss
        }
        // The other side chooses the text of these, and the log would contain it.
        ConnectionError::ApplicationClosed(_) | ConnectionError::ConnectionClosed(_) => {
            io::Error::from(io::ErrorKind::ConnectionAborted).into()
        }
        error => io::Error::from(error).into(),
    }
}
