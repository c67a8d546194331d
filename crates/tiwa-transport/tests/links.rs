//! TLS links on loopback sockets.

use std::{net::Ipv4Addr, time::Duration};

use tiwa_crypto::{encoding::encode, hash::Digest, secret::Secret, signature::SigningKey};
use tiwa_protocol::link::{Hello, LinkPurpose};
use tiwa_transport::{Acceptor, Connection, Connector, LinkOptions, TransportError};
use tokio::net::TcpListener;

const NETWORK_ID: Digest = Digest([1; 32]);
const SERVER_SEED: u8 = 1;
const OPTIONS: LinkOptions = LinkOptions {
    max_message_bytes: 100_000,
    max_queued_bytes: 1 << 20,
    silence_timeout: Duration::from_secs(600),
    heartbeat_interval: None,
};

fn build_key(seed: u8) -> SigningKey {
    SigningKey::from_secret(&Secret::from_bytes([seed; 32]))
}

/// Returns the results of the connecting and the accepting side.
async fn connect_pair(
    connector: Connector,
    expected_server_seed: u8,
) -> (Result<Connection, TransportError>, Result<Connection, TransportError>) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let expected_key = build_key(expected_server_seed).verifying_key();
    let acceptor = Acceptor::new(NETWORK_ID, &build_key(SERVER_SEED));
    tokio::join!(
        connector.connect(listener.local_addr().unwrap(), Some(expected_key), LinkPurpose::Client),
        async { acceptor.accept(listener.accept().await.unwrap().0).await }
    )
}

async fn connect_client() -> (Connection, Connection) {
    let (client, server) = connect_pair(Connector::for_client(NETWORK_ID), SERVER_SEED).await;
    (client.unwrap(), server.unwrap())
}

#[tokio::test]
async fn peer_proves_its_key_and_client_stays_anonymous() {
    let connector = Connector::for_peer(NETWORK_ID, &build_key(2), Ipv4Addr::LOCALHOST.into());
    let (_, server) = connect_pair(connector, SERVER_SEED).await;
    assert_eq!(server.unwrap().remote_key, Some(build_key(2).verifying_key()));
    assert_eq!(connect_client().await.1.remote_key, None);
}

#[tokio::test]
async fn tcp_segments_fit_an_mtu_of_1280() {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let address = listener.local_addr().unwrap();
    for connector in [
        Connector::for_client(NETWORK_ID),
        Connector::for_client(NETWORK_ID).with_proxy(Some(address)),
        Connector::for_peer(NETWORK_ID, &build_key(2), address.ip()),
    ] {
        let (_, segment_bytes) =
            tokio::join!(connector.connect(address, None, LinkPurpose::Bootstrap), async {
                socket2::SockRef::from(&listener.accept().await.unwrap().0).tcp_mss().unwrap()
            });
        assert!(segment_bytes <= 1220, "segment_bytes is {segment_bytes}");
    }
}

#[tokio::test]
async fn server_with_another_key_is_rejected() {
    let (client, _) = connect_pair(Connector::for_client(NETWORK_ID), SERVER_SEED + 1).await;
    assert!(matches!(client, Err(TransportError::Io(_))));
}

#[tokio::test]
async fn client_of_another_network_is_rejected() {
    let (_, server) = connect_pair(Connector::for_client(Digest([2; 32])), SERVER_SEED).await;
    assert!(matches!(server, Err(TransportError::WrongNetwork)));
}

#[tokio::test]
async fn messages_arrive_in_order_up_to_the_limit() {
    let (client, server) = connect_client().await;
    let (_client_link, sender, writer) = client.into_link(OPTIONS);
    let (mut link, _sender, _writer) = server.into_link(OPTIONS);
    tokio::spawn(writer.run());
    for length in [1, 100_000, 3, 100_001] {
        sender.send_message(vec![7; length]);
    }
    for length in [1, 100_000, 3] {
        assert_eq!(link.receive_message().await.unwrap(), vec![7; length]);
    }
    assert!(matches!(link.receive_message().await, Err(TransportError::MessageTooLarge(100_001))));
}

#[tokio::test]
async fn queue_overflow_closes_the_link() {
    let (client, _server) = connect_client().await;
    let (_link, sender, writer) = client.into_link(OPTIONS);
    (0..11).for_each(|_| sender.send_message(vec![0; 100_000]));
    assert!(matches!(writer.run().await, TransportError::Closed));
}

#[tokio::test]
async fn silence_closes_the_link() {
    let (client, _server) = connect_client().await;
    let (mut link, _sender, _writer) =
        client.into_link(LinkOptions { silence_timeout: Duration::from_millis(10), ..OPTIONS });
    assert!(matches!(link.receive_message().await, Err(TransportError::Timeout(_))));
}

#[test]
fn hello_matches_snapshot() {
    let hello = Hello::new(NETWORK_ID, LinkPurpose::Core);
    assert_eq!(encode(&hello), [&[7, 32][..], &[1; 32], &[2]].concat());
}

#[tokio::test]
async fn tcp_segments_follow_the_smaller_mtu_of_both_peers() {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let address = listener.local_addr().unwrap();
    let [client, server] =
        [2, 3].map(|seed| Connector::for_peer(NETWORK_ID, &build_key(seed), address.ip()));
    client.set_path_mtu(Some(8952));
    for (connector, server_mtu, expected) in [
        (client.clone(), Some(8952), 8900..=8940),
        (client.clone(), Some(1452), 1400..=1440),
        (client.clone(), None, 1180..=1220),
        (client.with_safe_segments(), Some(8952), 1180..=1220),
    ] {
        server.set_path_mtu(server_mtu);
        server.limit_segments(&listener).unwrap();
        let (_, segment_bytes) =
            tokio::join!(connector.connect(address, None, LinkPurpose::Bootstrap), async {
                socket2::SockRef::from(&listener.accept().await.unwrap().0).tcp_mss().unwrap()
            });
        assert!(expected.contains(&segment_bytes), "segment_bytes is {segment_bytes}");
    }
}
