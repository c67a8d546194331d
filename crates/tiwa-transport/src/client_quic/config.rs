//! The QUIC parameters of client links.

use std::{sync::Arc, time::Duration};

use quinn::{
    AckFrequencyConfig, ClientConfig, NoneTokenStore, ServerConfig, TransportConfig,
    ValidationTokenConfig, VarInt,
};

use crate::quic::{
    config::{self, LinkClass},
    congestion::LossTolerantController,
};

/// Below the 30 s after which many NATs forget a UDP flow.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// Ends the connection of a client or a guard that has stopped without closing it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(45);
/// What a guard buffers for each client. It allows 60 Mbit/s at a round trip of 100 ms.
pub const UPLOAD_WINDOW_BYTES: u32 = 768 << 10;
const DOWNLOAD_WINDOW_BYTES: u32 = 4 << 20;
/// Above the circuits of the largest write.
const MAX_STREAM_COUNT: u32 = 256;
/// A gap is acknowledged at once, whatever this is.
const MAX_UNACKNOWLEDGED_PACKETS: u32 = 10;
/// Adds to the time in which a lost last packet is detected.
const MAX_ACK_DELAY: Duration = Duration::from_millis(15);
/// An attempt's hello has 2 packets.
const MAX_ATTEMPT_BYTES: u64 = 16 << 10;

pub fn build_server_config(tls: Arc<rustls::ServerConfig>) -> ServerConfig {
    let mut transport = build_transport_config(UPLOAD_WINDOW_BYTES);
    transport.mtu_discovery_config(Some(config::build_mtu_discovery(Duration::from_secs(600))));
    // A token or a migration would link two connections or addresses of one client.
    let mut tokens = ValidationTokenConfig::default();
    tokens.sent(0);
    let mut config = config::create_server_config(tls);
    config
        .migration(false)
        .validation_token_config(tokens)
        .incoming_buffer_size(MAX_ATTEMPT_BYTES)
        .transport_config(Arc::new(transport));
    config
}

pub fn build_client_config(tls: Arc<rustls::ClientConfig>) -> ClientConfig {
    let mut transport = build_transport_config(DOWNLOAD_WINDOW_BYTES);
    // A client's socket may fragment, so a probe would prove nothing.
    transport.mtu_discovery_config(None).keep_alive_interval(Some(KEEP_ALIVE_INTERVAL));
    let mut config = config::create_client_config(tls, LinkClass::Client);
    config.token_store(Arc::new(NoneTokenStore)).transport_config(Arc::new(transport));
    config
}

fn build_transport_config(receive_window_bytes: u32) -> TransportConfig {
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency
        .ack_eliciting_threshold(VarInt::from_u32(MAX_UNACKNOWLEDGED_PACKETS))
        .max_ack_delay(Some(MAX_ACK_DELAY));
    let mut config = config::create_transport_config();
    config
        .max_concurrent_uni_streams(MAX_STREAM_COUNT.into())
        .datagram_receive_buffer_size(None)
        .max_idle_timeout(IDLE_TIMEOUT.try_into().ok())
        .receive_window(receive_window_bytes.into())
        .send_window(DOWNLOAD_WINDOW_BYTES.into())
        .ack_frequency_config(Some(ack_frequency))
        .congestion_controller_factory(Arc::new(LossTolerantController::for_client_link()));
    config
}
