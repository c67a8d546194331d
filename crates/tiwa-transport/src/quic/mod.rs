//! QUIC links, without a thread, a timer or a task of their own.
//!
//! A padded link carries each packet of its frames in one datagram frame. An entry link carries each
//! message on one stream, so that a loss delays no other message.

pub(crate) mod config;
pub(crate) mod congestion;
mod endpoint;
mod link;
mod outbox;
mod probe;

pub use endpoint::{QuicEndpoint, QuicEvent};
pub use link::{CloseReason, PacketCounts};
pub use probe::QuicProbe;
