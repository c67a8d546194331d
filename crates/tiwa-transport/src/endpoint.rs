//! Opening and accepting authenticated connections.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use rustls::{pki_types::CertificateDer, sign::CertifiedKey};
use socket2::SockRef;
use tiwa_crypto::{
    encoding::{DecodeError, decode, encode},
    hash::Digest,
    signature::{SigningKey, VerifyingKey},
};
use tiwa_protocol::link::{Hello, LinkPurpose, WIRE_VERSION};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{Instant, timeout},
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_socks::tcp::Socks5Stream;

use crate::{
    ByteStream, DatagramSocket, Dialer, QuicEndpoint,
    client_quic::{MessageReader, MessageWriter, race_with_tcp},
    datagram_socket::get_wildcard_address,
    tls,
    traffic::{HANDSHAKE_BYTES, count_transferred_bytes},
};

/// Time allowed for a TCP connection, and for a handshake on a fast path.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Time allowed for a handshake whose path may have a proxy, which hides the round-trip time.
const PROXIED_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// Time allowed for a proxy to connect. Tor tries for this long.
const PROXY_TIMEOUT: Duration = Duration::from_secs(120);
/// Fits IPv6's minimum MTU of 1,280. A tunnel may drop larger packets without an ICMP message.
const SAFE_SEGMENT_BYTES: u32 = 1220;
/// The length by which a TCP header exceeds a UDP header.
const EXTRA_HEADER_BYTES: u32 = 12;

/// Why a link did not open, or closed. No variant contains an address.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The socket or TLS failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The other side sent nothing for this long.
    #[error("no response within {0:?}")]
    Timeout(Duration),
    /// The other side did not accept the TCP connection within this time.
    #[error("no response within {0:?}")]
    ConnectTimeout(Duration),
    /// The SOCKS5 proxy is unreachable, or did not connect.
    #[error("the SOCKS5 proxy did not connect: {0}")]
    Proxy(tokio_socks::Error),
    /// The hello does not decode.
    #[error("invalid hello: {0}")]
    InvalidHello(#[from] DecodeError),
    /// The other side uses this wire version.
    #[error("the other side uses wire version {0}, but this build uses {WIRE_VERSION}")]
    UnsupportedVersion(u16),
    /// The other side has another genesis epoch.
    #[error("the other side belongs to another network")]
    WrongNetwork,
    /// The other side used TCP for a link that runs on QUIC, or the reverse.
    #[error("a {0:?} link does not run on this transport")]
    WrongTransport(LinkPurpose),
    /// The other side announced a message of this length.
    #[error("a message of {0} bytes exceeds the link's limit")]
    MessageTooLarge(usize),
    /// A padded link's other side has lost too many packets for too long.
    #[error("the path loses too many packets")]
    HeavyLoss,
    /// Every sender was dropped, or the send queue overflowed.
    #[error("the link was closed locally, or its send queue overflowed")]
    Closed,
}

/// An authenticated connection whose hello has been exchanged.
pub struct Connection {
    pub(crate) carrier: Carrier,
    /// The key that the other side proved, or `None` if it is not authenticated.
    pub remote_key: Option<VerifyingKey>,
    /// What the side that connected asked to carry.
    pub purpose: LinkPurpose,
}

pub(crate) enum Carrier {
    Tcp(Box<TlsStream<Box<dyn ByteStream>>>),
    Quic(MessageReader, MessageWriter),
}

/// Opens connections.
#[derive(Clone)]
pub struct Connector {
    network_id: Digest,
    identity: Option<Arc<CertifiedKey>>,
    source_ip: Option<IpAddr>,
    proxy: Option<SocketAddr>,
    dialer: Option<Arc<dyn Dialer>>,
    /// The longest TCP segment. Clones share it.
    segment_bytes: Arc<AtomicU32>,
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
        let segment_bytes = Arc::new(SAFE_SEGMENT_BYTES.into());
        Self {
            network_id,
            identity: None,
            source_ip: None,
            proxy: None,
            dialer: None,
            segment_bytes,
        }
    }

    /// Lets the later TCP connections of all clones use packets that are as long as a UDP payload of
    /// `datagram_bytes`, which this machine's path is known to carry.
    pub fn set_path_mtu(&self, datagram_bytes: Option<u16>) {
        let segment_bytes =
            u32::from(datagram_bytes.unwrap_or(0)).saturating_sub(EXTRA_HEADER_BYTES);
        self.segment_bytes.store(segment_bytes.max(SAFE_SEGMENT_BYTES), Ordering::Relaxed);
    }

    /// Returns a connector whose segments fit every path, whatever [`Self::set_path_mtu`] says.
    pub fn with_safe_segments(self) -> Self {
        Self { segment_bytes: Arc::new(SAFE_SEGMENT_BYTES.into()), ..self }
    }

    /// Applies the current limit on segments to the connections that `listener` accepts from now on.
    pub fn limit_segments(&self, listener: &TcpListener) -> io::Result<()> {
        SockRef::from(listener).set_tcp_mss(self.segment_bytes.load(Ordering::Relaxed))
    }

    /// With a `proxy`, every connection goes through that SOCKS5 server or fails.
    pub fn with_proxy(self, proxy: Option<SocketAddr>) -> Self {
        Self { proxy, ..self }
    }

    /// With a `dialer`, connections without a proxy use no socket.
    pub fn with_dialer(self, dialer: Option<Arc<dyn Dialer>>) -> Self {
        Self { dialer, ..self }
    }

    /// Creates a connector that proves `identity_key`, and connects from `source_ip` unless that
    /// is unspecified.
    pub fn for_peer(network_id: Digest, identity_key: &SigningKey, source_ip: IpAddr) -> Self {
        let source_ip = Some(source_ip).filter(|ip| !ip.is_unspecified());
        Self {
            identity: Some(tls::build_identity(identity_key)),
            source_ip,
            ..Self::for_client(network_id)
        }
    }

    /// Connects by TCP to the holder of `remote_key` at `address`. `None` accepts any peer, for a
    /// bootstrap sync, whose response is verified by its signatures.
    pub async fn connect(
        &self,
        address: SocketAddr,
        remote_key: Option<VerifyingKey>,
        purpose: LinkPurpose,
    ) -> Result<Connection, TransportError> {
        let config = Arc::new(tls::build_client_config(self.identity.clone(), remote_key));
        let hello = encode(&Hello::new(self.network_id, purpose));
        let hello = [&[hello.len() as u8], &hello[..]].concat();
        let started_at = Instant::now();
        let (stream, handshake_timeout) = match self.proxy {
            Some(proxy) => {
                let stream = connect_through_proxy(proxy, address).await?;
                (configure_socket(stream)?, PROXIED_HANDSHAKE_TIMEOUT)
            }
            None => {
                let result = timeout(HANDSHAKE_TIMEOUT, self.connect_directly(address)).await;
                let stream =
                    result.map_err(|_| TransportError::ConnectTimeout(HANDSHAKE_TIMEOUT))??;
                (stream, HANDSHAKE_TIMEOUT + 3 * started_at.elapsed())
            }
        };
        run_handshake(handshake_timeout, async {
            let mut stream =
                TlsConnector::from(config).connect(address.ip().into(), stream).await?;
            stream.write_all(&hello).await?;
            stream.flush().await?;
            Ok(Connection { carrier: Carrier::Tcp(Box::new(stream.into())), remote_key, purpose })
        })
        .await
    }

    /// Opens a client link on QUIC or on TCP, whichever is first. With a proxy it sends no datagram.
    /// An error is that of TCP.
    pub async fn connect_with_quic(
        &self,
        address: SocketAddr,
        remote_key: Option<VerifyingKey>,
    ) -> Result<Connection, TransportError> {
        let tcp_attempt = self.connect(address, remote_key, LinkPurpose::Client);
        if self.proxy.is_some() {
            return tcp_attempt.await;
        }
        let hello = Hello::new(self.network_id, LinkPurpose::Client);
        race_with_tcp(tcp_attempt, self.dialer.as_deref(), (address, remote_key), hello).await
    }

    /// Creates the endpoint of a peer's QUIC links.
    ///
    /// # Panics
    ///
    /// If the connector has no identity.
    pub fn create_quic_endpoint(&self, socket: Box<dyn DatagramSocket>) -> QuicEndpoint {
        let identity = self.identity.clone().expect("only peers have such links");
        QuicEndpoint::new(socket, self.network_id, identity)
    }

    /// Returns the address, with any port, from which to send to `address`.
    pub(crate) fn get_source_address(&self, address: SocketAddr) -> SocketAddr {
        self.get_source_ip(address).map_or(get_wildcard_address(address), |ip| (ip, 0).into())
    }

    fn get_source_ip(&self, address: SocketAddr) -> Option<IpAddr> {
        self.source_ip.filter(|source| source.is_ipv4() == address.is_ipv4())
    }

    async fn connect_directly(&self, address: SocketAddr) -> io::Result<Box<dyn ByteStream>> {
        if let Some(dialer) = &self.dialer {
            return dialer.open_stream(address).await;
        }
        let socket = create_tcp_socket(address, self.segment_bytes.load(Ordering::Relaxed))?;
        if let Some(source_ip) = self.get_source_ip(address) {
            socket.bind(SocketAddr::new(source_ip, 0))?;
        }
        configure_socket(socket.connect(address).await?)
    }
}

/// The segment size is announced in the handshake, so it limits both directions.
fn create_tcp_socket(address: SocketAddr, segment_bytes: u32) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    SockRef::from(&socket).set_tcp_mss(segment_bytes)?;
    Ok(socket)
}

/// Offers random credentials, because Tor shares a circuit only between equal credentials.
async fn connect_through_proxy(
    proxy: SocketAddr,
    address: SocketAddr,
) -> Result<TcpStream, TransportError> {
    let [username, password] = rand::random::<[u64; 2]>().map(|value| format!("{value:016x}"));
    let open_stream = async || create_tcp_socket(proxy, SAFE_SEGMENT_BYTES)?.connect(proxy).await;
    let connection = async {
        let stream = open_stream().await?;
        match Socks5Stream::connect_with_password_and_socket(stream, address, &username, &password)
            .await
        {
            // Tor accepts any credentials. Another proxy may verify them although it requires none.
            Err(tokio_socks::Error::PasswordAuthFailure(_)) => {
                Socks5Stream::connect_with_socket(open_stream().await?, address).await
            }
            result => result,
        }
    };
    let result = timeout(PROXY_TIMEOUT, connection).await;
    let result = result.unwrap_or_else(|elapsed| Err(io::Error::from(elapsed).into()));
    result.map(Socks5Stream::into_inner).map_err(TransportError::Proxy)
}

impl Acceptor {
    /// Creates an acceptor that proves `identity_key`.
    pub fn new(network_id: Digest, identity_key: &SigningKey) -> Self {
        let config = tls::build_server_config(tls::build_identity(identity_key));
        Self { network_id, tls_acceptor: Arc::new(config).into() }
    }

    /// Completes the handshake on an accepted `stream`.
    pub async fn accept(&self, stream: TcpStream) -> Result<Connection, TransportError> {
        self.accept_stream(configure_socket(stream)?).await
    }

    /// Like [`Self::accept`], for a stream that a [`Dialer`] opened.
    pub async fn accept_stream(
        &self,
        stream: Box<dyn ByteStream>,
    ) -> Result<Connection, TransportError> {
        run_handshake(PROXIED_HANDSHAKE_TIMEOUT, async {
            let mut stream = self.tls_acceptor.accept(stream).await?;
            let purpose = check_transport(self.read_hello(&mut stream).await?, false)?;
            let remote_key = stream.get_ref().1.peer_certificates().and_then(parse_remote_key);
            Ok(Connection { carrier: Carrier::Tcp(Box::new(stream.into())), remote_key, purpose })
        })
        .await
    }

    /// Public for the fuzzer only.
    #[doc(hidden)]
    pub async fn read_hello(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> Result<LinkPurpose, TransportError> {
        let mut hello = vec![0; usize::from(stream.read_u8().await?)];
        stream.read_exact(&mut hello).await?;
        parse_hello(&hello, self.network_id)
    }
}

pub(crate) fn parse_hello(
    hello: &[u8],
    own_network_id: Digest,
) -> Result<LinkPurpose, TransportError> {
    // Another version may have other fields. One below 128 is encoded in one byte.
    let wire_version = decode(&hello[..hello.len().min(1)])?;
    if wire_version != WIRE_VERSION {
        return Err(TransportError::UnsupportedVersion(wire_version));
    }
    let Hello { network_id, purpose, .. } = decode(hello)?;
    (network_id == own_network_id).then_some(purpose).ok_or(TransportError::WrongNetwork)
}

/// The links of a [`QuicEndpoint`] reorder messages freely, which only these purposes allow for.
fn uses_quic(purpose: LinkPurpose) -> bool {
    purpose.is_padded() || purpose == LinkPurpose::Entry
}

pub(crate) fn check_transport(
    purpose: LinkPurpose,
    is_quic: bool,
) -> Result<LinkPurpose, TransportError> {
    (uses_quic(purpose) == is_quic)
        .then_some(purpose)
        .ok_or(TransportError::WrongTransport(purpose))
}

pub(crate) fn check_client_purpose(purpose: LinkPurpose) -> Result<LinkPurpose, TransportError> {
    (purpose == LinkPurpose::Client)
        .then_some(purpose)
        .ok_or(TransportError::WrongTransport(purpose))
}

pub(crate) fn parse_remote_key(keys: &[CertificateDer]) -> Option<VerifyingKey> {
    tls::parse_public_key(keys.first()?).ok()
}

pub(crate) async fn run_handshake(
    handshake_timeout: Duration,
    handshake: impl Future<Output = Result<Connection, TransportError>>,
) -> Result<Connection, TransportError> {
    timeout(handshake_timeout, handshake)
        .await
        .map_err(|_| TransportError::Timeout(handshake_timeout))?
        .inspect(|_| count_transferred_bytes(HANDSHAKE_BYTES))
}

fn configure_socket(stream: TcpStream) -> io::Result<Box<dyn ByteStream>> {
    stream.set_nodelay(true)?;
    // A kernel without BBR keeps its default.
    let _ = select_bbr(SockRef::from(&stream));
    Ok(Box::new(stream))
}

/// Fails if TCP links cannot use BBR. Loss-based congestion control is slow on a lossy path.
pub fn check_congestion_control() -> io::Result<()> {
    select_bbr(SockRef::from(&TcpSocket::new_v4()?))
}

fn select_bbr(socket: SockRef) -> io::Result<()> {
    cfg_select! {
        target_os = "linux" => socket.set_tcp_congestion(b"bbr"),
        _ => Err(io::ErrorKind::Unsupported.into()),
    }
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::secret::Secret;

    use super::*;

    #[tokio::test]
    async fn hello_must_fit_its_transport_and_this_version() {
        let network_id = Digest([1; 32]);
        let acceptor =
            Acceptor::new(network_id, &SigningKey::from_secret(&Secret::from_bytes([1; 32])));
        for (purpose, is_quic) in [(LinkPurpose::Entry, true), (LinkPurpose::Client, false)] {
            let hello = encode(&encode(&Hello::new(network_id, purpose)));
            assert_eq!(acceptor.read_hello(&mut &hello[..]).await.unwrap(), purpose);
            assert_eq!(check_transport(purpose, is_quic).unwrap(), purpose);
            let result = check_transport(purpose, !is_quic);
            assert!(matches!(result, Err(TransportError::WrongTransport(_))));
        }
        let result = acceptor.read_hello(&mut &[2, 99, 0][..]).await;
        assert!(matches!(result, Err(TransportError::UnsupportedVersion(99))));
    }
}
