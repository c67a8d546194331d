//! The QUIC parameters of padded links and of entry links.

use std::{sync::Arc, time::Duration};

use quinn_proto::{
    AckFrequencyConfig, ClientConfig, ConnectionId, ConnectionIdGenerator, EndpointConfig,
    MtuDiscoveryConfig, RandomConnectionIdGenerator, ServerConfig, TransportConfig, VarInt,
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};

use super::congestion::LossTolerantController;
use crate::datagram_socket::SOCKET_BUFFER_BYTES;

/// A link closes when no authentic packet arrives for this long.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
pub const RECEIVE_WINDOW_BYTES: u32 = 1 << 20;
/// The window until the connection becomes a link, which bounds what a stranger can make a peer hold.
const HANDSHAKE_WINDOW_BYTES: u32 = 16 << 10;
/// The UDP payload of a 1,280-byte IPv6 packet. A padded link needs no more.
const MIN_PADDED_DATAGRAM_BYTES: u16 = 1232;
/// Links probe for up to this length, because a jumbo frame carries 7 cells for the cost of one.
pub const MAX_DATAGRAM_BYTES: u16 = 8952;
/// A search during a burst of losses ends too low.
const MTU_SEARCH_INTERVAL: Duration = Duration::from_secs(60);
/// QUIC takes a burst of losses for a smaller MTU. The additional packets would prolong the burst, so
/// the search restarts at once.
const MTU_FALLBACK_DURATION: Duration = Duration::ZERO;
/// Leaves room for a cell in [`MIN_PADDED_DATAGRAM_BYTES`].
const CONNECTION_ID_BYTES: usize = 4;
const FIRST_CONNECTION_ID_BYTES: usize = 20;
pub const MAX_HELLO_BYTES: usize = 255;
/// Above the longest frame, with the ticks that it makes up.
const DATAGRAM_BUFFER_BYTES: usize = 256 << 10;
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// Messages that one entry link may have in flight.
const MAX_STREAM_COUNT: u32 = 256;
/// Above the packets of one message.
const MAX_UNACKNOWLEDGED_PACKETS: u32 = 20;
/// An acknowledgement takes a packet of its own. A gap is acknowledged at once, so this delays only
/// the repair of a loss that no packet follows.
const MAX_ENTRY_ACK_DELAY: Duration = Duration::from_millis(75);
/// Frames acknowledge their own packets, so QUIC's acknowledgements only free its state. It lowers
/// this to the round trip.
const MAX_PADDED_ACK_DELAY: Duration = Duration::from_millis(200);

/// The low bits of the first byte of a connection ID. The accepting side needs them to select its
/// endpoint and its parameters, before any hello.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LinkClass {
    Entry,
    Padded,
    Client,
}

impl LinkClass {
    const MASK: u8 = 3;

    pub fn of_connection_id(connection_id: &[u8]) -> Self {
        match connection_id.first().map_or(0, |byte| byte & Self::MASK) {
            0 => Self::Entry,
            1 => Self::Padded,
            _ => Self::Client,
        }
    }

    /// Reads the destination's connection ID, whose offset depends on the form of the header.
    pub fn of_datagram(datagram: &[u8]) -> Self {
        let offset = if datagram.first().is_some_and(|byte| byte & 0x80 != 0) { 6 } else { 1 };
        Self::of_connection_id(datagram.get(offset..).unwrap_or_default())
    }

    fn generate_connection_id(self, byte_count: usize) -> ConnectionId {
        let mut bytes: [u8; FIRST_CONNECTION_ID_BYTES] = rand::random();
        bytes[0] = bytes[0] & !Self::MASK | self as u8;
        ConnectionId::new(&bytes[..byte_count])
    }
}

impl ConnectionIdGenerator for LinkClass {
    fn generate_cid(&mut self) -> ConnectionId {
        self.generate_connection_id(CONNECTION_ID_BYTES)
    }

    fn cid_len(&self) -> usize {
        CONNECTION_ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

/// The endpoint's connection IDs have `class`. With `None` they are empty, for a single connection.
pub fn build_endpoint_config(class: Option<LinkClass>) -> EndpointConfig {
    let mut config = EndpointConfig::default();
    config
        .cid_generator(move || match class {
            Some(class) => Box::new(class),
            None => Box::new(RandomConnectionIdGenerator::new(0)),
        })
        .rng_seed(Some(rand::random()))
        .max_udp_payload_size(MAX_DATAGRAM_BYTES)
        .expect("QUIC allows this length");
    config
}

/// Returns the configurations of an entry link and of a padded link.
pub fn build_server_configs(tls: Arc<rustls::ServerConfig>) -> [Arc<ServerConfig>; 2] {
    let mut config = create_server_config(tls);
    // Migration keeps the link of a peer whose NAT assigns it another port or address.
    config.migration(true);
    [false, true].map(|is_padded| {
        config.transport_config(build_transport_config(is_padded));
        Arc::new(config.clone())
    })
}

pub fn build_client_config(tls: Arc<rustls::ClientConfig>, is_padded: bool) -> ClientConfig {
    let class = if is_padded { LinkClass::Padded } else { LinkClass::Entry };
    let mut config = create_client_config(tls, class);
    config.transport_config(build_transport_config(is_padded));
    config
}

pub fn create_server_config(tls: Arc<rustls::ServerConfig>) -> ServerConfig {
    let tls = QuicServerConfig::try_from(tls).expect("the provider has QUIC's initial cipher");
    let mut config = ServerConfig::with_crypto(Arc::new(tls));
    config.incoming_buffer_size_total(SOCKET_BUFFER_BYTES as u64);
    config
}

pub fn create_client_config(tls: Arc<rustls::ClientConfig>, class: LinkClass) -> ClientConfig {
    let tls = QuicClientConfig::try_from(tls).expect("the provider has QUIC's initial cipher");
    let mut config = ClientConfig::new(Arc::new(tls));
    let generate_id = move || class.generate_connection_id(FIRST_CONNECTION_ID_BYTES);
    config.initial_dst_cid_provider(Arc::new(generate_id));
    config
}

/// Returns the parameters that all classes of links share.
pub fn create_transport_config() -> TransportConfig {
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .send_fairness(false)
        .allow_spin(false)
        .initial_rtt(INITIAL_ROUND_TRIP);
    config
}

pub fn build_mtu_discovery(search_interval: Duration) -> MtuDiscoveryConfig {
    let mut config = MtuDiscoveryConfig::default();
    config
        .upper_bound(MAX_DATAGRAM_BYTES)
        .interval(search_interval)
        .black_hole_cooldown(MTU_FALLBACK_DURATION);
    config
}

fn build_transport_config(is_padded: bool) -> Arc<TransportConfig> {
    let (mut config, mut ack_frequency) =
        (create_transport_config(), AckFrequencyConfig::default());
    if is_padded {
        ack_frequency
            .ack_eliciting_threshold(u16::MAX.into())
            .reordering_threshold(VarInt::from_u32(0))
            .max_ack_delay(Some(MAX_PADDED_ACK_DELAY));
        config
            // The only stream carries the hello.
            .max_concurrent_uni_streams(VarInt::from_u32(1))
            .datagram_receive_buffer_size(Some(DATAGRAM_BUFFER_BYTES))
            .datagram_send_buffer_size(DATAGRAM_BUFFER_BYTES)
            .initial_mtu(MIN_PADDED_DATAGRAM_BYTES)
            .min_mtu(MIN_PADDED_DATAGRAM_BYTES);
    } else {
        ack_frequency
            .ack_eliciting_threshold(MAX_UNACKNOWLEDGED_PACKETS.into())
            .reordering_threshold(VarInt::from_u32(1))
            .max_ack_delay(Some(MAX_ENTRY_ACK_DELAY));
        config
            .max_concurrent_uni_streams(MAX_STREAM_COUNT.into())
            .datagram_receive_buffer_size(None)
            .keep_alive_interval(Some(HEARTBEAT_INTERVAL));
    }
    config
        .mtu_discovery_config(Some(build_mtu_discovery(MTU_SEARCH_INTERVAL)))
        .max_idle_timeout(SILENCE_TIMEOUT.try_into().ok())
        .receive_window(HANDSHAKE_WINDOW_BYTES.into())
        .ack_frequency_config(Some(ack_frequency))
        .congestion_controller_factory(Arc::new(LossTolerantController::new()));
    Arc::new(config)
}
