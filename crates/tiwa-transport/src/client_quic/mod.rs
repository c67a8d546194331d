//! Client links on QUIC, where a lost packet delays only its own circuit.
//!
//! Unlike a peer's links, they run as tasks of the async runtime, under the same limits as TCP links.

mod acceptor;
mod buffer_gauge;
mod config;
mod connector;
mod messages;
mod socket;

pub use acceptor::{QuicAcceptor, QuicAttempt};
pub use buffer_gauge::BufferGauge;
pub(crate) use connector::race_with_tcp;
pub(crate) use messages::{MessageReader, MessageWriter, split_connection};
pub(crate) use socket::{DatagramQueue, SharedSocket};
