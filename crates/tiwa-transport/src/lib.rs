//! TLS links and message framing.
//!
//! A link is TLS 1.3 with X25519MLKEM768: on QUIC for padded and entry links, on either QUIC or TCP for
//! client links, and on TCP for all others.
//! Peers authenticate with raw Ed25519 keys from the directory, and clients stay anonymous. On TCP, a
//! message is a 4-byte little-endian length and its bytes.

mod client_quic;
mod clock;
mod datagram_socket;
mod dialer;
mod endpoint;
mod link;
mod quic;
mod receiver;
mod throttle;
mod tls;
mod traffic;

pub use client_quic::{BufferGauge, QuicAcceptor, QuicAttempt};
pub use clock::Clock;
pub use datagram_socket::{DatagramBatch, DatagramSocket, UdpSockets};
pub use dialer::{ByteStream, Dialer};
pub use endpoint::{Acceptor, Connection, Connector, TransportError, check_congestion_control};
pub use link::{LinkOptions, LinkSender, LinkWriter};
pub use quic::{CloseReason, PacketCounts, QuicEndpoint, QuicEvent, QuicProbe};
// Public for the fuzzer only.
#[doc(hidden)]
pub use receiver::Decoder;
pub use receiver::Link;
pub use throttle::{Throttle, limit_process_bandwidth};
pub use traffic::{get_sent_bytes, get_transferred_bytes};
