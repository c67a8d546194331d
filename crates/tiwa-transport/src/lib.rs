//! TLS links and message framing.
//!
//! A link is TLS 1.3 on TCP with X25519MLKEM768. Peers authenticate with raw Ed25519 keys from the
//! directory, and clients stay anonymous. A message is a 4-byte little-endian length and its bytes.

mod clock;
mod endpoint;
mod link;
mod quic;
mod tls;
mod traffic;

pub use clock::Clock;
pub use endpoint::{Acceptor, Connection, Connector, TransportError};
pub use link::{Link, LinkOptions, LinkSender, LinkWriter};
pub use traffic::get_transferred_bytes;
