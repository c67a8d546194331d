//! One QUIC handshake, which tests that a UDP port is reachable.

use std::{io, net::SocketAddr, time::Duration};

use tiwa_crypto::signature::VerifyingKey;
use tiwa_protocol::link::LinkPurpose;

use super::{QuicEndpoint, QuicEvent};
use crate::{Clock, Connector, TransportError, UdpSockets};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Either side of the test. It makes progress only while one of its futures is polled.
pub struct QuicProbe {
    endpoint: QuicEndpoint,
    clock: Clock,
}

impl QuicProbe {
    /// Listens on the UDP port `address`, with the identity of the peer's `connector`.
    pub fn bind(connector: &Connector, address: SocketAddr) -> io::Result<Self> {
        let endpoint = connector.create_quic_endpoint(Box::new(UdpSockets::bind(address)?));
        Ok(Self { endpoint, clock: Clock::start() })
    }

    /// Connects to the holder of `remote_key` from an unused port, and runs until the link closes.
    pub async fn connect(
        connector: &Connector,
        address: SocketAddr,
        remote_key: VerifyingKey,
    ) -> Result<std::convert::Infallible, TransportError> {
        let mut probe = Self::bind(connector, connector.get_source_address(address))?;
        probe.endpoint.connect(address, remote_key, LinkPurpose::Entry, probe.clock.now())?;
        loop {
            if let QuicEvent::Closed(_, error) = probe.receive_event(false).await {
                return Err(error);
            }
        }
    }

    /// Completes once the holder of `expected_key` has connected.
    pub async fn wait_for_peer(&mut self, expected_key: VerifyingKey) {
        while !matches!(
            self.receive_event(true).await,
            QuicEvent::Requested { remote_key, .. } if remote_key == expected_key
        ) {}
    }

    async fn receive_event(&mut self, accepts_connections: bool) -> QuicEvent {
        loop {
            if let Some(event) = self.endpoint.poll_event() {
                return event;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            self.endpoint.receive_datagrams(self.clock.now(), &mut |_| accepts_connections);
            self.endpoint.prepare_links(self.clock.now());
            self.endpoint.send_datagrams();
        }
    }
}
