//! Opens a client's QUIC connection, in a race with its TCP connection.

use std::{io, net::SocketAddr, pin::pin, sync::Arc, time::Duration};

use futures_util::{FutureExt, future::FusedFuture};
use quinn::Endpoint;
use socket2::SockRef;
use tiwa_crypto::{encoding::encode, signature::VerifyingKey};
use tiwa_protocol::link::Hello;
use tokio::{
    net::UdpSocket,
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{DatagramQueue, SharedSocket, config, socket::start_endpoint, split_connection};
use crate::{
    Connection, DatagramBatch, DatagramSocket, Dialer, TransportError,
    datagram_socket::{SOCKET_BUFFER_BYTES, get_wildcard_address},
    endpoint::{Carrier, HANDSHAKE_TIMEOUT, run_handshake},
    quic::config::{MAX_DATAGRAM_BYTES, build_endpoint_config},
    tls,
};

/// Once a guard has answered on UDP, QUIC gets this multiple of TCP's time in addition. That covers a
/// lost packet or the validation of the address.
const GRACE_FACTOR: u32 = 2;
const MAX_GRACE_DURATION: Duration = Duration::from_secs(1);
/// A [`Dialer`]'s socket cannot wake a task.
const DIALER_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Returns the first connection that opens, or the error of `tcp_attempt`. It waits for QUIC only if a
/// datagram has arrived, so a path without UDP costs no time.
pub async fn race_with_tcp(
    tcp_attempt: impl Future<Output = Result<Connection, TransportError>>,
    dialer: Option<&dyn Dialer>,
    (address, remote_key): (SocketAddr, Option<VerifyingKey>),
    hello: Hello,
) -> Result<Connection, TransportError> {
    let (started_at, (response_sender, has_response)) = (Instant::now(), watch::channel(false));
    let endpoint = match dialer {
        Some(dialer) => (dialer.open_datagram_socket())
            .map(|socket| start_dialer_endpoint(socket, address, response_sender)),
        None => start_udp_endpoint(address, response_sender).await.ok(),
    };
    let Some(endpoint) = endpoint else { return tcp_attempt.await };
    let mut quic_attempt = pin!(connect(endpoint, address, remote_key, hello).fuse());
    let tcp_result = tokio::select! {
        biased;
        Ok(connection) = &mut quic_attempt => return Ok(connection),
        result = tcp_attempt => result,
    };
    if !*has_response.borrow() || quic_attempt.is_terminated() {
        return tcp_result;
    }
    let grace_duration = MAX_GRACE_DURATION.min(GRACE_FACTOR * started_at.elapsed());
    match timeout(grace_duration, quic_attempt).await {
        Ok(Ok(connection)) => Ok(connection),
        _ => tcp_result,
    }
}

async fn connect(
    endpoint: Endpoint,
    address: SocketAddr,
    remote_key: Option<VerifyingKey>,
    hello: Hello,
) -> Result<Connection, TransportError> {
    run_handshake(HANDSHAKE_TIMEOUT, async move {
        let config = config::build_client_config(tls::build_client_config(None, remote_key).into());
        let connecting = endpoint.connect_with(config, address, &address.ip().to_string());
        let connection = connecting.map_err(io::Error::other)?.await.map_err(io::Error::from)?;
        let (reader, mut writer) = split_connection(connection, None);
        drop(writer.write_message(encode(&hello)).await?);
        Ok(Connection {
            carrier: Carrier::Quic(reader, writer),
            remote_key,
            purpose: hello.purpose,
        })
    })
    .await
}

/// The socket is connected. That fixes its source address, so no packet of the connection leaves from
/// another network, and a guard's closed port ends the connection at once.
async fn start_udp_endpoint(
    address: SocketAddr,
    has_response: watch::Sender<bool>,
) -> io::Result<Endpoint> {
    let socket = Arc::new(UdpSocket::bind(get_wildcard_address(address)).await?);
    socket.connect(address).await?;
    let _ = SockRef::from(&*socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES);
    let _ = SockRef::from(&*socket).set_send_buffer_size(SOCKET_BUFFER_BYTES);
    let sender = socket.clone();
    let (endpoint, queue) = start_client_endpoint(address, move |batch| {
        for datagram in batch.bytes.chunks(batch.datagram_bytes) {
            let _ = SockRef::from(&*sender).send(datagram);
        }
    });
    tokio::spawn(async move {
        let mut buffer = vec![0; MAX_DATAGRAM_BYTES.into()];
        let forward_datagrams = async {
            loop {
                let datagram_bytes = match socket.recv(&mut buffer).await {
                    Ok(byte_count) => byte_count,
                    Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => return,
                    // Another ICMP message, which TCP would also ignore.
                    Err(_) => continue,
                };
                let bytes = &buffer[..datagram_bytes];
                let batch = DatagramBatch {
                    remote_address: address,
                    local_ip: None,
                    bytes,
                    datagram_bytes,
                };
                forward_batch(&queue, &has_response, batch);
            }
        };
        tokio::select! {
            biased;
            () = forward_datagrams => {}
            () = queue.wait_until_closed() => {}
        }
    });
    Ok(endpoint)
}

fn start_dialer_endpoint(
    socket: Box<dyn DatagramSocket>,
    address: SocketAddr,
    has_response: watch::Sender<bool>,
) -> Endpoint {
    let socket = SharedSocket::new(socket);
    let (endpoint, queue) = start_client_endpoint(address, socket.create_sender());
    tokio::spawn(async move {
        while queue.wait_until_closed().now_or_never().is_none() {
            sleep(DIALER_POLL_INTERVAL).await;
            let mut handle_batch =
                |batch: DatagramBatch| forward_batch(&queue, &has_response, batch);
            while socket.lock_socket().receive_batches(&mut handle_batch) {}
        }
    });
    endpoint
}

/// Each connection has its own endpoint and port, so two connections share no state.
fn start_client_endpoint(
    address: SocketAddr,
    send_batch: impl Fn(DatagramBatch) + Send + Sync + 'static,
) -> (Endpoint, DatagramQueue) {
    start_endpoint(build_endpoint_config(None), None, get_wildcard_address(address), send_batch)
}

fn forward_batch(queue: &DatagramQueue, has_response: &watch::Sender<bool>, batch: DatagramBatch) {
    has_response.send_if_modified(|value| !std::mem::replace(value, true));
    queue.push_batch(batch);
}
