//! Client links on QUIC, on loopback sockets.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use tiwa_crypto::{
    encoding::{decode, encode},
    hash::Digest,
    secret::Secret,
    signature::SigningKey,
};
use tiwa_protocol::{
    link::{LinkPurpose, MessageOrder},
    overlay::{AccessMessage, BatchSize},
};
use tiwa_transport::{
    Acceptor, BufferGauge, ByteStream, Clock, Connection, Connector, DatagramBatch, DatagramSocket,
    Dialer, LinkOptions, QuicAcceptor, TransportError, UdpSockets,
};
use tokio::{
    io::duplex,
    net::TcpListener,
    task::JoinSet,
    time::{Instant, sleep},
};

const NETWORK_ID: Digest = Digest([1; 32]);
const OPTIONS: LinkOptions = LinkOptions {
    max_message_bytes: 20_000,
    max_queued_bytes: 16 << 20,
    silence_timeout: Duration::from_secs(20),
    heartbeat_interval: None,
};

fn build_key(seed: u8) -> SigningKey {
    SigningKey::from_secret(&Secret::from_bytes([seed; 32]))
}

/// Drops every 20th datagram that it sends.
struct LossySocket(UdpSockets, usize);

impl DatagramSocket for LossySocket {
    fn send_batch(&mut self, batch: DatagramBatch) {
        for bytes in batch.bytes.chunks(batch.datagram_bytes) {
            self.1 += 1;
            if !self.1.is_multiple_of(20) {
                self.0.send_batch(DatagramBatch { bytes, ..batch });
            }
        }
    }

    fn receive_batches(&mut self, handle_batch: &mut dyn FnMut(DatagramBatch)) -> bool {
        self.0.receive_batches(handle_batch)
    }
}

/// Its TCP port accepts connections and never answers.
struct Guard {
    address: SocketAddr,
    acceptor: QuicAcceptor,
    gauge: BufferGauge,
    _listener: TcpListener,
    _task: JoinSet<()>,
}

impl Guard {
    async fn start() -> Self {
        let (listener, socket) = loop {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
            if let Ok(socket) = UdpSockets::bind(listener.local_addr().unwrap()) {
                break (listener, socket);
            }
        };
        let address = socket.get_address().unwrap();
        let mut endpoint = Connector::for_peer(NETWORK_ID, &build_key(1), address.ip())
            .create_quic_endpoint(Box::new(LossySocket(socket, 0)));
        endpoint.set_accepts_clients(true);
        let (acceptor, clock, mut task) =
            (endpoint.start_acceptor(), Clock::start(), JoinSet::new());
        task.spawn(async move {
            loop {
                sleep(Duration::from_millis(1)).await;
                while endpoint.receive_datagrams(clock.now(), &mut |_| false) {}
            }
        });
        Self { address, acceptor, gauge: BufferGauge::default(), _listener: listener, _task: task }
    }

    /// Returns the client's end and the guard's. The guard first validates the address.
    async fn open_link(&self) -> [Connection; 2] {
        let accept = async {
            loop {
                let attempt = self.acceptor.receive_attempt().await.unwrap();
                if attempt.is_source_validated() {
                    return attempt.accept(self.gauge.clone()).await;
                }
                attempt.request_validation();
            }
        };
        let (connector, key) = (Connector::for_client(NETWORK_ID), build_key(1).verifying_key());
        let (client, guard) =
            tokio::join!(connector.connect_with_quic(self.address, Some(key)), accept);
        [client, guard].map(Result::unwrap)
    }
}

#[test]
fn only_requests_and_events_are_reordered() {
    let classify_variant = |index: u8| {
        let message = [&[index, 1][..], &[0; 64]].concat();
        let decoded = (1..message.len()).find_map(|length| decode(&message[..length]).ok());
        (decoded, MessageOrder::of_message(&message))
    };
    assert!(matches!(
        classify_variant(0),
        (Some(AccessMessage::Request { .. }), MessageOrder::AfterStrict)
    ));
    assert!(matches!(classify_variant(1), (Some(AccessMessage::Event { .. }), MessageOrder::Any)));
    for message in [AccessMessage::Batch(BatchSize::default()), AccessMessage::ViewPart(vec![])] {
        assert_eq!(MessageOrder::of_message(&encode(&message)), MessageOrder::Strict);
    }
}

#[tokio::test]
async fn loss_reorders_messages_only_as_far_as_their_order_allows() {
    let guard = Guard::start().await;
    let [(mut link, _sender, _writer), (_link, sender, writer)] =
        guard.open_link().await.map(|connection| connection.into_link(OPTIONS));
    // The first byte selects the order, and the next two are the index.
    let messages = Vec::from_iter((0..1000u16).map(|index| {
        let variant = if index % 16 == 0 { 2 } else { (index / 500) as u8 };
        [&[variant][..], &index.to_le_bytes(), &vec![7; 19 * usize::from(index)]].concat()
    }));
    messages.iter().for_each(|message| sender.send_message(message.clone()));
    tokio::spawn(writer.run());
    let (mut has_arrived, mut overtaking_counts) = (vec![false; messages.len()], [0; 3]);
    for _ in 0..messages.len() {
        let message = link.receive_message().await.unwrap();
        let index = usize::from(u16::from_le_bytes([message[1], message[2]]));
        assert!(message == messages[index] && !std::mem::replace(&mut has_arrived[index], true));
        overtaking_counts[usize::from(message[0])] +=
            usize::from(has_arrived[..index].contains(&false));
        assert!(message[0] != 0 || !has_arrived[..=index / 16 * 16].contains(&false), "{index}");
    }
    assert!(matches!(overtaking_counts, [(1..), (1..), 0]), "{overtaking_counts:?}");
    while sender.get_unsent_bytes() > 0 {
        sleep(Duration::from_millis(10)).await;
    }
    sender.send_message(vec![0; OPTIONS.max_message_bytes + 1]);
    assert!(matches!(link.receive_message().await, Err(TransportError::MessageTooLarge(_))));
}

#[tokio::test]
async fn gauge_counts_unread_messages_until_the_guard_has_read_them() {
    let guard = Guard::start().await;
    let [(_link, sender, writer), (mut link, _sender, _writer)] =
        guard.open_link().await.map(|connection| connection.into_link(OPTIONS));
    (0..20).for_each(|_| sender.send_message(vec![2; 20_000]));
    tokio::spawn(writer.run());
    while sender.get_unsent_bytes() > 0 && guard.gauge.estimate_buffered_bytes() < 400_000 {
        sleep(Duration::from_millis(10)).await;
    }
    assert!(guard.gauge.estimate_buffered_bytes() >= 400_000);
    for _ in 0..20 {
        link.receive_message().await.unwrap();
    }
    assert!(link.receive_message().now_or_never().is_none());
    assert_eq!(guard.gauge.estimate_buffered_bytes(), 0);
}

#[tokio::test]
async fn link_ends_when_the_other_side_drops_it_or_its_port_closes() {
    let guard = Guard::start().await;
    let [client, server] = guard.open_link().await;
    assert!(client.is_quic() && server.remote_key.is_none());
    let (mut link, ..) = server.into_link(OPTIONS);
    drop(client);
    assert!(matches!(link.receive_message().await, Err(TransportError::Io(_))));

    let [client, server] = guard.open_link().await;
    let (mut link, sender, writer) = client.into_link(OPTIONS);
    drop(guard);
    sleep(Duration::from_millis(100)).await;
    // Its close has no socket left.
    drop(server);
    sender.send_message(vec![2]);
    tokio::spawn(writer.run());
    assert!(matches!(link.receive_message().await, Err(TransportError::Io(_))));
}

/// Its streams open after a second, and its datagrams are lost.
#[derive(Debug)]
struct BlockedDialer {
    allows_udp_socket: bool,
}

struct BlockedSocket;

impl DatagramSocket for BlockedSocket {
    fn send_batch(&mut self, _: DatagramBatch) {}

    fn receive_batches(&mut self, _: &mut dyn FnMut(DatagramBatch)) -> bool {
        false
    }
}

impl Dialer for BlockedDialer {
    fn open_stream(&self, _: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        let (client, server) = duplex(1 << 16);
        let acceptor = Acceptor::new(NETWORK_ID, &build_key(1));
        tokio::spawn(async move { acceptor.accept_stream(Box::new(server)).await.is_ok() });
        sleep(Duration::from_secs(1)).map(|()| Ok(Box::new(client) as _)).boxed()
    }

    fn open_datagram_socket(&self) -> Option<Box<dyn DatagramSocket>> {
        assert!(self.allows_udp_socket, "the client opened a UDP socket");
        Some(Box::new(BlockedSocket))
    }
}

#[tokio::test(start_paused = true)]
async fn blocked_udp_adds_no_wait() {
    let dialer = Arc::new(BlockedDialer { allows_udp_socket: true });
    let (connector, started_at) =
        (Connector::for_client(NETWORK_ID).with_dialer(Some(dialer)), Instant::now());
    let connection = connector.connect_with_quic(([192, 0, 2, 1], 1).into(), None).await.unwrap();
    assert_eq!((connection.is_quic(), connection.purpose), (false, LinkPurpose::Client));
    assert_eq!(started_at.elapsed(), Duration::from_secs(1));
}

#[tokio::test]
async fn failed_proxy_is_not_bypassed() {
    let proxy = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let connector = Connector::for_client(NETWORK_ID)
        .with_proxy(proxy.local_addr().ok())
        .with_dialer(Some(Arc::new(BlockedDialer { allows_udp_socket: false })));
    let close_stream = async { drop(proxy.accept().await) };
    let (result, ()) =
        tokio::join!(connector.connect_with_quic(([192, 0, 2, 1], 1).into(), None), close_stream);
    assert!(matches!(result, Err(TransportError::Proxy(_))));
}
