//! QUIC for ring, entry and client links, for the comparison in `journal/transport.md`.
//!
//! `TIWA_QUIC` selects congestion control: 1 is BBR, 2 is CUBIC and 3 is a fixed window.
//! `TIWA_STREAMS` spreads the circuits of a link over that many streams.

use std::{
    any::Any,
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

pub use quinn::Incoming;
use quinn::{
    ClientConfig, Endpoint, ServerConfig, TransportConfig,
    congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig},
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use tiwa_protocol::{get_switch, link::LinkPurpose, overlay::CELL_BYTES};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    sync::Mutex,
    task::JoinSet,
};

pub trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Stream for T {}
pub type BoxedStream = Box<dyn Stream>;

#[derive(Clone)]
struct FixedWindow;

impl Controller for FixedWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}
    fn on_mtu_update(&mut self, _: u16) {}
    fn window(&self) -> u64 {
        1 << 20
    }
    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }
    fn initial_window(&self) -> u64 {
        self.window()
    }
    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for FixedWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

fn build_transport_config() -> Arc<TransportConfig> {
    let mut config = TransportConfig::default();
    config.initial_rtt(Duration::from_millis(100)).initial_mtu(1452).mtu_discovery_config(None);
    config.max_idle_timeout(Some(quinn::VarInt::from_u32(900_000).into()));
    config.enable_segmentation_offload(false);
    config.congestion_controller_factory(match get_switch!("TIWA_QUIC", 0) {
        1 => Arc::new(BbrConfig::default()),
        2 => Arc::new(CubicConfig::default()),
        _ => Arc::new(FixedWindow),
    });
    Arc::new(config)
}

fn get_initial_suite() -> rustls::quic::Suite {
    TLS13_AES_128_GCM_SHA256
        .tls13()
        .and_then(|suite| suite.quic_suite())
        .expect("the suite supports QUIC")
}

fn bind_endpoint(address: SocketAddr, config: Option<ServerConfig>) -> io::Result<Endpoint> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
    socket2::SockRef::from(&socket).set_send_buffer_size(4 << 20)?;
    Endpoint::new(Default::default(), config, socket, Arc::new(quinn::TokioRuntime))
}

pub fn listen(tls: Arc<rustls::ServerConfig>, address: SocketAddr) -> io::Result<Endpoint> {
    let tls = QuicServerConfig::with_initial(tls, get_initial_suite()).map_err(io::Error::other)?;
    let mut config = ServerConfig::with_crypto(Arc::new(tls));
    config.transport_config(build_transport_config());
    bind_endpoint(address, Some(config))
}

pub async fn connect(
    tls: Arc<rustls::ClientConfig>,
    address: SocketAddr,
) -> io::Result<quinn::Connection> {
    let tls = QuicClientConfig::with_initial(tls, get_initial_suite()).map_err(io::Error::other)?;
    let mut config = ClientConfig::new(Arc::new(tls));
    config.transport_config(build_transport_config());
    let endpoint = bind_endpoint(([0; 4], 0).into(), None)?;
    Ok(endpoint
        .connect_with(config, address, &address.ip().to_string())
        .map_err(io::Error::other)?
        .await?)
}

async fn read_message(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut message = vec![0; reader.read_u32_le().await? as usize];
    reader.read_exact(&mut message).await?;
    Ok(message)
}

fn frame_message(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u32).to_le_bytes(), message].concat()
}

/// Orders messages only within a circuit. Byte 1 of a cell or access message is of its circuit ID.
pub fn spread_circuits(
    connection: quinn::Connection,
    main: BoxedStream,
    purpose: LinkPurpose,
) -> BoxedStream {
    let stream_count = get_switch!("TIWA_STREAMS", 0) as usize;
    if stream_count == 0 {
        return main;
    }
    let is_ring = matches!(purpose, LinkPurpose::Ring { .. });
    let (local, remote) = tokio::io::duplex(256 << 10);
    let (reader, writer) = tokio::io::split(remote);
    let (main_reader, mut main_writer) = tokio::io::split(main);
    let (mut reader, writer) = (BufReader::new(reader), Arc::new(Mutex::new(writer)));
    tokio::spawn(async move {
        let send_messages = async {
            let mut streams = Vec::new();
            for _ in 0..stream_count {
                streams.push(connection.open_uni().await?);
            }
            while let Ok(message) = read_message(&mut reader).await {
                if !is_ring && !matches!(message.first(), Some(0 | 1)) {
                    main_writer.write_all(&frame_message(&message)).await?;
                    continue;
                }
                for unit in message.chunks(if is_ring { CELL_BYTES } else { usize::MAX }) {
                    streams[usize::from(unit[1]) % stream_count]
                        .write_all(&frame_message(unit))
                        .await?;
                }
            }
            io::Result::Ok(())
        };
        let receive_messages = async {
            let mut tasks = JoinSet::new();
            let mut next: Option<Box<dyn AsyncRead + Send + Unpin>> = Some(Box::new(main_reader));
            while let Some(mut stream) = next {
                let writer = writer.clone();
                tasks.spawn(async move {
                    while let Ok(message) = read_message(&mut stream).await {
                        let _ = writer.lock().await.write_all(&frame_message(&message)).await;
                    }
                });
                next = connection.accept_uni().await.ok().map(|stream| Box::new(stream) as _);
            }
        };
        tokio::select! {
            _ = send_messages => {}
            () = receive_messages => {}
        }
        connection.close(0u32.into(), &[]);
    });
    Box::new(local)
}
