//! Opening and accepting authenticated connections.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use rustls::sign::CertifiedKey;
use tiwa_crypto::{
    encoding::{DecodeError, decode, encode},
    hash::Digest,
    signature::{SigningKey, VerifyingKey},
};
use tiwa_protocol::link::{Hello, LinkPurpose, WIRE_VERSION};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    time::timeout,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{
    quic, tls,
    traffic::{HANDSHAKE_BYTES, count_transferred_bytes},
};

/// Time allowed for TCP, TLS and the hello together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Why a link did not open, or closed. No variant contains an address.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The socket or TLS failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The other side sent nothing for this long.
    #[error("no response within {0:?}")]
    Timeout(Duration),
    /// The hello does not decode.
    #[error("invalid hello: {0}")]
    InvalidHello(#[from] DecodeError),
    /// The other side uses this wire version.
    #[error("the other side uses wire version {0}, but this build uses {WIRE_VERSION}")]
    UnsupportedVersion(u16),
    /// The other side has another genesis epoch.
    #[error("the other side belongs to another network")]
    WrongNetwork,
    /// The other side announced a message of this length.
    #[error("a message of {0} bytes exceeds the link's limit")]
    MessageTooLarge(usize),
    /// Every sender was dropped, or the send queue overflowed.
    #[error("the link was closed locally, or its send queue overflowed")]
    Closed,
}

/// An authenticated connection whose hello has been exchanged.
pub struct Connection {
    pub(crate) stream: quic::BoxedStream,
    /// The key that the other side proved, or `None` if it is not authenticated.
    pub remote_key: Option<VerifyingKey>,
    /// What the side that connected asked to carry.
    pub purpose: LinkPurpose,
}

/// Opens connections.
#[derive(Clone)]
pub struct Connector {
    network_id: Digest,
    identity: Option<Arc<CertifiedKey>>,
    source_ip: Option<IpAddr>,
}

/// Accepts connections.
#[derive(Clone)]
pub struct Acceptor {
    network_id: Digest,
    tls_acceptor: TlsAcceptor,
}

impl Connector {
    /// Creates a connector that presents no identity.
    pub fn for_client(network_id: Digest) -> Self {
        Self { network_id, identity: None, source_ip: None }
    }

    /// Creates a connector that proves `identity_key`, and connects from `source_ip` unless that
    /// is unspecified.
    pub fn for_peer(network_id: Digest, identity_key: &SigningKey, source_ip: IpAddr) -> Self {
        let source_ip = Some(source_ip).filter(|ip| !ip.is_unspecified());
        Self { network_id, identity: Some(tls::build_identity(identity_key)), source_ip }
    }

    /// Connects to the holder of `remote_key` at `address`. `None` accepts any peer, for a
    /// bootstrap sync, whose response is verified by its signatures.
    pub async fn connect(
        &self,
        address: SocketAddr,
        remote_key: Option<VerifyingKey>,
        purpose: LinkPurpose,
    ) -> Result<Connection, TransportError> {
        run_handshake(async {
            if tiwa_protocol::get_switch!("TIWA_QUIC", 0) > 0
                && (matches!(purpose, LinkPurpose::Ring { .. } | LinkPurpose::Entry)
                    || purpose == LinkPurpose::Client
                        && tiwa_protocol::get_switch!("TIWA_TCP_CLIENT", 0) == 0)
            {
                let config = Arc::new(tls::build_client_config(self.identity.clone(), remote_key));
                let connection = quic::connect(config, address).await?;
                let (mut writer, reader) = connection.open_bi().await.map_err(io::Error::from)?;
                let hello = encode(&Hello::new(self.network_id, purpose));
                writer
                    .write_all(&[&[hello.len() as u8], &hello[..]].concat())
                    .await
                    .map_err(io::Error::from)?;
                let stream = quic::spread_circuits(
                    connection,
                    Box::new(tokio::io::join(reader, writer)),
                    purpose,
                );
                return Ok(Connection { stream, remote_key, purpose });
            }
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            if let Some(source_ip) = self.source_ip.filter(|ip| ip.is_ipv4() == address.is_ipv4()) {
                socket.bind(SocketAddr::new(source_ip, 0))?;
            }
            let stream = configure_socket(socket.connect(address).await?)?;
            let config = Arc::new(tls::build_client_config(self.identity.clone(), remote_key));
            let mut stream =
                TlsConnector::from(config).connect(address.ip().into(), stream).await?;
            let hello = encode(&Hello::new(self.network_id, purpose));
            stream.write_all(&[&[hello.len() as u8], &hello[..]].concat()).await?;
            stream.flush().await?;
            Ok(Connection { stream: box_stream(stream.into(), purpose), remote_key, purpose })
        })
        .await
    }
}

impl Acceptor {
    /// Creates an acceptor that proves `identity_key`.
    pub fn new(network_id: Digest, identity_key: &SigningKey) -> Self {
        let config = tls::build_server_config(tls::build_identity(identity_key));
        Self { network_id, tls_acceptor: Arc::new(config).into() }
    }

    /// Listens for QUIC connections.
    pub fn listen_quic(&self, address: SocketAddr) -> io::Result<quinn::Endpoint> {
        quic::listen(self.tls_acceptor.config().clone(), address)
    }

    /// Completes a QUIC handshake.
    pub async fn accept_quic(
        &self,
        incoming: quic::Incoming,
    ) -> Result<Connection, TransportError> {
        run_handshake(async {
            let connection = incoming.await.map_err(io::Error::from)?;
            let (writer, reader) = connection.accept_bi().await.map_err(io::Error::from)?;
            let mut stream = tokio::io::join(reader, writer);
            let mut hello = vec![0; usize::from(stream.read_u8().await?)];
            stream.read_exact(&mut hello).await?;
            let Hello { purpose, .. } = decode(&hello)?;
            let keys = connection
                .peer_identity()
                .and_then(|keys| keys.downcast::<Vec<rustls::pki_types::CertificateDer>>().ok());
            let remote_key = keys.and_then(|keys| tls::parse_public_key(keys.first()?).ok());
            Ok(Connection {
                stream: quic::spread_circuits(connection, Box::new(stream), purpose),
                remote_key,
                purpose,
            })
        })
        .await
    }

    /// Completes the handshake on an accepted `stream`.
    pub async fn accept(&self, stream: TcpStream) -> Result<Connection, TransportError> {
        run_handshake(async {
            let mut stream = self.tls_acceptor.accept(configure_socket(stream)?).await?;
            let mut hello = vec![0; usize::from(stream.read_u8().await?)];
            stream.read_exact(&mut hello).await?;
            let Hello { wire_version, network_id, purpose } = decode(&hello)?;
            if wire_version != WIRE_VERSION {
                return Err(TransportError::UnsupportedVersion(wire_version));
            } else if network_id != self.network_id {
                return Err(TransportError::WrongNetwork);
            }
            let keys = stream.get_ref().1.peer_certificates().unwrap_or_default();
            let remote_key = keys.first().and_then(|key| tls::parse_public_key(key).ok());
            Ok(Connection { stream: box_stream(stream.into(), purpose), remote_key, purpose })
        })
        .await
    }
}

fn box_stream(stream: TlsStream<TcpStream>, purpose: LinkPurpose) -> quic::BoxedStream {
    if matches!(purpose, LinkPurpose::Ring { .. })
        && tiwa_protocol::get_switch!("TIWA_SKIP_FRAMES", 1) == 1
    {
        let _ = socket2::SockRef::from(stream.get_ref().0)
            .set_tcp_notsent_lowat(crate::link::MAX_UNSENT_RING_BYTES);
    }
    Box::new(stream)
}

async fn run_handshake(
    handshake: impl Future<Output = Result<Connection, TransportError>>,
) -> Result<Connection, TransportError> {
    timeout(HANDSHAKE_TIMEOUT, handshake)
        .await
        .map_err(|_| TransportError::Timeout(HANDSHAKE_TIMEOUT))?
        .inspect(|_| count_transferred_bytes(HANDSHAKE_BYTES))
}

fn configure_socket(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    // Loss-based congestion control cannot hold the link rate on a lossy path. A kernel without
    // BBR refuses the option, and keeps its default.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&stream).set_tcp_congestion(b"bbr");
    Ok(stream)
}
