//! UDP sockets and QUIC connections.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    sync::{Arc, LazyLock},
    time::Duration,
};

use quinn::{
    AckFrequencyConfig, ClientConfig, Endpoint, EndpointConfig, Incoming, MtuDiscoveryConfig,
    ServerConfig, TokioRuntime, TransportConfig,
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use socket2::SockRef;

use crate::congestion::LossTolerantController;

/// Messages take turns on this many streams, so a lost packet delays no other message.
pub const STREAM_COUNT: u32 = 32;
/// Linux lowers this to `net.core.rmem_max` and `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
pub const RECEIVE_WINDOW_BYTES: u32 = 1 << 20;
/// The window until the connection becomes a link, which bounds what a stranger can make a peer hold.
const HANDSHAKE_WINDOW_BYTES: u32 = 64 << 10;
/// Where a path carries jumbo frames, as loopback does, fewer packets save CPU time.
const MAX_DATAGRAM_BYTES: u16 = 8952;
const MAX_PENDING_HANDSHAKES: usize = 1024;
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Above the packets of one frame, so that acknowledgements leave with the next frame.
const MAX_UNACKNOWLEDGED_PACKETS: u32 = 20;

static TRANSPORT_CONFIG: LazyLock<Arc<TransportConfig>> = LazyLock::new(|| {
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency.ack_eliciting_threshold(MAX_UNACKNOWLEDGED_PACKETS.into());
    let mut mtu_discovery = MtuDiscoveryConfig::default();
    mtu_discovery.upper_bound(MAX_DATAGRAM_BYTES);
    let mut config = TransportConfig::default();
    config
        // The first stream carries the hello.
        .max_concurrent_uni_streams((1 + STREAM_COUNT).into())
        .max_concurrent_bidi_streams(0u32.into())
        .datagram_receive_buffer_size(None)
        .receive_window(HANDSHAKE_WINDOW_BYTES.into())
        .mtu_discovery_config(Some(mtu_discovery))
        .send_fairness(false)
        .allow_spin(false)
        .initial_rtt(INITIAL_ROUND_TRIP)
        .ack_frequency_config(Some(ack_frequency))
        .congestion_controller_factory(Arc::new(LossTolerantController::new()));
    Arc::new(config)
});

/// A UDP socket that receives QUIC connections.
pub struct QuicListener(Endpoint);

/// A connection attempt from a validated address. Dropping it refuses the connection.
pub struct QuicAttempt(pub(crate) Incoming);

impl QuicListener {
    pub(crate) fn bind(tls: Arc<rustls::ServerConfig>, address: SocketAddr) -> io::Result<Self> {
        let tls = QuicServerConfig::try_from(tls).map_err(io::Error::other)?;
        let mut config = ServerConfig::with_crypto(Arc::new(tls));
        config
            .transport_config(TRANSPORT_CONFIG.clone())
            .migration(false)
            .max_incoming(MAX_PENDING_HANDSHAKES)
            .incoming_buffer_size_total(SOCKET_BUFFER_BYTES as u64);
        bind_endpoint(address, Some(config)).map(Self)
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    /// Waits for an attempt whose sender has shown that it receives at its source address.
    pub async fn accept(&self) -> (QuicAttempt, SocketAddr) {
        while let Some(incoming) = self.0.accept().await {
            if incoming.remote_address_validated() {
                let source = incoming.remote_address();
                return (QuicAttempt(incoming), source);
            }
            let _ = incoming.retry();
        }
        std::future::pending().await
    }
}

pub fn bind_endpoint(address: SocketAddr, config: Option<ServerConfig>) -> io::Result<Endpoint> {
    let socket = UdpSocket::bind(address)?;
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    let mut endpoint_config = EndpointConfig::default();
    endpoint_config.max_udp_payload_size(MAX_DATAGRAM_BYTES).map_err(io::Error::other)?;
    Endpoint::new(endpoint_config, config, socket, Arc::new(TokioRuntime))
}

pub async fn connect(
    endpoint: &Endpoint,
    tls: Arc<rustls::ClientConfig>,
    address: SocketAddr,
) -> io::Result<quinn::Connection> {
    let mut config =
        ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).map_err(io::Error::other)?));
    config.transport_config(TRANSPORT_CONFIG.clone());
    let connecting = endpoint.connect_with(config, address, &address.ip().to_string());
    Ok(connecting.map_err(io::Error::other)?.await?)
}
