//! Finds a new peer's public address, and tests whether a network's peers can connect to it.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result, anyhow, ensure};
use rand::seq::SliceRandom;
use tiwa_crypto::{
    encoding::decode,
    signature::{SigningKey, VerifyingKey},
};
use tiwa_peer::confirm_source_ip;
use tiwa_protocol::{
    directory::{Directory, PeerInfo},
    link::LinkPurpose,
};
use tiwa_transport::{Acceptor, Connection, Connector, QuicProbe, TransportError};
use tokio::{net::TcpListener, time::timeout};

use crate::directory_client::{DirectoryClient, NetworkUnavailable};

/// One faulty or busy peer must not fail the test.
const MAX_ASKED_PEERS: usize = 3;

impl DirectoryClient {
    /// Returns the IP address from which the authorities see connections from `listen_ip`.
    pub async fn detect_public_ip(
        &self,
        directory: &Directory,
        identity_key: &SigningKey,
        listen_ip: IpAddr,
    ) -> Result<IpAddr> {
        let connector = Connector::for_peer(directory.network_id(), identity_key, listen_ip)
            .with_dialer(self.dialer.clone());
        let ip = confirm_source_ip(&connector, directory, identity_key.verifying_key()).await;
        ip.context(NetworkUnavailable(
            "too few authorities agree on this machine's public address; pass --advertise".into(),
        ))
    }

    /// Listens on `listen_address`, and succeeds once a listed peer has connected to
    /// `advertised_address`. Peers connect only to the IP address that the request came from.
    pub async fn test_reachability(
        &self,
        directory: &Directory,
        identity_key: &SigningKey,
        listen_address: SocketAddr,
        advertised_address: SocketAddr,
    ) -> Result<()> {
        let listener = (TcpListener::bind(listen_address).await)
            .with_context(|| format!("cannot listen on {listen_address}"))?;
        let acceptor = Acceptor::new(directory.network_id(), identity_key);
        let connector =
            Connector::for_peer(directory.network_id(), identity_key, listen_address.ip());
        let mut quic_probe = QuicProbe::bind(&connector, listen_address)
            .with_context(|| format!("cannot listen on UDP {listen_address}"))?;
        let mut ask_peer = async |peer: &PeerInfo| {
            let connector = connector.clone();
            let purpose = LinkPurpose::DialBack { port: advertised_address.port() };
            let reply = self
                .exchange_message(connector, peer.address, Some(peer.identity_key), purpose, None)
                .await
                .map_err(|error| NetworkUnavailable(format!("no peer ran the test: {error}")))?;
            let source_ip: IpAddr = decode(&reply)?;
            ensure!(
                source_ip == advertised_address.ip().to_canonical(),
                "this machine's connections come from {source_ip}, not from the advertised {}",
                advertised_address.ip()
            );
            let describe_timeout = |protocol| {
                anyhow!(
                    "connections to {advertised_address} do not arrive at {listen_address}; \
                     open the {protocol} port in the firewall, and forward it on the router"
                )
            };
            let tcp = accept_peer(peer.identity_key, async || {
                acceptor.accept(listener.accept().await?.0).await
            });
            timeout(self.exchange_timeout, tcp).await.map_err(|_| describe_timeout("TCP"))?;
            let quic = quic_probe.wait_for_peer(peer.identity_key);
            timeout(self.exchange_timeout, quic).await.map_err(|_| describe_timeout("UDP"))
        };
        let mut peers: Vec<_> = (directory.iter_peers().map(|(_, peer)| peer))
            .filter(|peer| peer.is_reachable())
            .filter(|peer| peer.address.is_ipv4() == advertised_address.is_ipv4())
            .collect();
        peers.shuffle(&mut rand::rng());
        let mut errors = Vec::new();
        for peer in peers.into_iter().take(MAX_ASKED_PEERS) {
            match ask_peer(peer).await {
                Ok(()) => return Ok(()),
                Err(error) => errors.push(error),
            }
        }
        // A test that ran says more than a peer that did not answer.
        let error = errors.into_iter().min_by_key(|error| error.is::<NetworkUnavailable>());
        Err(error.unwrap_or_else(|| {
            anyhow!("no running peer has the IP version of {advertised_address}")
        }))
    }
}

async fn accept_peer(
    expected_key: VerifyingKey,
    accept: impl AsyncFn() -> Result<Connection, TransportError>,
) {
    while !accept().await.is_ok_and(|connection| connection.remote_key == Some(expected_key)) {}
}
