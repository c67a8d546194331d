//! Accepts clients' QUIC connections on the port of a peer's own links.

use std::{
    io,
    net::{Ipv6Addr, SocketAddr},
    sync::Arc,
};

use quinn::{Endpoint, Incoming};
use rustls::sign::CertifiedKey;
use tiwa_crypto::hash::Digest;

use super::{
    BufferGauge, DatagramQueue, SharedSocket, config, socket::start_endpoint, split_connection,
};
use crate::{
    Connection, TransportError,
    endpoint::{Carrier, HANDSHAKE_TIMEOUT, check_client_purpose, parse_hello, run_handshake},
    quic::config::{LinkClass, MAX_HELLO_BYTES, build_endpoint_config},
    tls,
};

/// Yields the connection attempts of clients. It stops when its [`crate::QuicEndpoint`] is dropped.
pub struct QuicAcceptor {
    endpoint: Endpoint,
    network_id: Digest,
}

/// A client's first packet. Dropping it refuses the client, which then uses TCP.
pub struct QuicAttempt {
    incoming: Incoming,
    network_id: Digest,
}

impl QuicAcceptor {
    pub(crate) fn start(
        socket: &SharedSocket,
        network_id: Digest,
        identity: Arc<CertifiedKey>,
    ) -> (Self, DatagramQueue) {
        let server_config = config::build_server_config(tls::build_server_config(identity).into());
        let (endpoint, queue) = start_endpoint(
            build_endpoint_config(Some(LinkClass::Client)),
            Some(server_config),
            (Ipv6Addr::UNSPECIFIED, 0).into(),
            socket.create_sender(),
        );
        (Self { endpoint, network_id }, queue)
    }

    /// Returns the next attempt, or `None` once the acceptor has stopped.
    pub async fn receive_attempt(&self) -> Option<QuicAttempt> {
        Some(QuicAttempt { incoming: self.endpoint.accept().await?, network_id: self.network_id })
    }
}

impl QuicAttempt {
    /// Returns the address of the packet, which may be forged unless it is validated.
    pub fn get_source(&self) -> SocketAddr {
        self.incoming.remote_address()
    }

    /// Whether the client has answered [`Self::request_validation`].
    pub fn is_source_validated(&self) -> bool {
        self.incoming.remote_address_validated()
    }

    /// Makes the client repeat its attempt with a proof that it receives at its address.
    pub fn request_validation(self) {
        let _ = self.incoming.retry();
    }

    /// Completes the handshake, which also validates the address. `gauge` then measures the connection.
    pub async fn accept(self, gauge: BufferGauge) -> Result<Connection, TransportError> {
        run_handshake(2 * HANDSHAKE_TIMEOUT, async {
            let connection = self.incoming.await.map_err(io::Error::from)?;
            let (mut reader, writer) = split_connection(connection, Some(gauge));
            let hello = reader.read_message(MAX_HELLO_BYTES, None).await?;
            let purpose = check_client_purpose(parse_hello(&hello, self.network_id)?)?;
            Ok(Connection { carrier: Carrier::Quic(reader, writer), remote_key: None, purpose })
        })
        .await
    }
}
