//! Byte streams that a program supplies in place of TCP connections.

use std::{fmt::Debug, io, net::SocketAddr};

use futures_util::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::DatagramSocket;

/// A reliable, ordered stream in both directions.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> ByteStream for T {}

/// Opens the streams of the links that run on TCP. TLS runs on top of them.
pub trait Dialer: Debug + Send + Sync {
    /// Opens a stream to `address`. The caller applies the timeout.
    fn open_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>>;

    /// Opens the socket of one QUIC connection to a guard. Without one, client links use streams.
    fn open_datagram_socket(&self) -> Option<Box<dyn DatagramSocket>> {
        None
    }
}
