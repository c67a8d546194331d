//! QUIC links on loopback sockets.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use bytes::Bytes;
use tiwa_crypto::{hash::Digest, secret::Secret, signature::SigningKey};
use tiwa_protocol::{
    link::{LinkId, LinkPurpose},
    overlay::{MAX_ACCESS_MESSAGE_BYTES, PACKET_BYTES},
    time::MonotonicTime,
};
use tiwa_transport::{CloseReason, Connector, QuicEndpoint, QuicEvent, TransportError, UdpSockets};

const PADDED: LinkPurpose = LinkPurpose::Core;
const CLIENT: usize = 0;
const SERVER: usize = 1;

fn build_key(seed: usize) -> SigningKey {
    SigningKey::from_secret(&Secret::from_bytes([seed as u8; 32]))
}

/// A client and a server, whose clock advances by a millisecond in each step.
struct Pair {
    endpoints: [QuicEndpoint; 2],
    server_address: SocketAddr,
    /// The links that send an empty frame in each step.
    padded_links: Vec<(usize, LinkId)>,
    now: MonotonicTime,
}

impl Pair {
    fn new(network_ids: [u8; 2]) -> Self {
        let mut server_address = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let endpoints = [CLIENT, SERVER].map(|side| {
            let socket = UdpSockets::bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
            server_address = socket.get_address().unwrap();
            Connector::for_peer(
                Digest([network_ids[side]; 32]),
                &build_key(side),
                server_address.ip(),
            )
            .create_quic_endpoint(Box::new(socket))
        });
        Self { endpoints, server_address, padded_links: Vec::new(), now: MonotonicTime::default() }
    }

    fn connect(&mut self, key_seed: usize, purpose: LinkPurpose) -> LinkId {
        let key = build_key(key_seed).verifying_key();
        self.endpoints[CLIENT].connect(self.server_address, key, purpose, self.now).unwrap()
    }

    fn open_link(purpose: LinkPurpose) -> (Self, [LinkId; 2]) {
        let mut pair = Self::new([1, 1]);
        let client_id = pair.connect(SERVER, purpose);
        assert!(matches!(pair.receive_event(CLIENT), QuicEvent::Connected(id) if id == client_id));
        pair.padded_links.extend(purpose.is_padded().then_some((CLIENT, client_id)));
        let QuicEvent::Requested { link_id, remote_key, purpose: actual } =
            pair.receive_event(SERVER)
        else {
            panic!("the server's first event is not a request");
        };
        assert_eq!((remote_key, actual), (build_key(CLIENT).verifying_key(), purpose));
        pair.endpoints[SERVER].accept_link(link_id);
        (pair, [client_id, link_id])
    }

    fn receive_event(&mut self, side: usize) -> QuicEvent {
        for _ in 0..20_000 {
            if let Some(event) = self.endpoints[side].poll_event() {
                return event;
            }
            self.now = self.now + Duration::from_millis(1);
            for &(side, link_id) in &self.padded_links {
                self.endpoints[side].prepare_frame(link_id, std::iter::empty(), self.now);
            }
            for endpoint in &mut self.endpoints {
                while endpoint.receive_datagrams(self.now, &mut |_| true) {}
                endpoint.prepare_links(self.now);
                endpoint.send_datagrams();
            }
        }
        panic!("side {side} has no event after 20 s");
    }
}

#[test]
fn server_with_another_key_or_network_is_rejected() {
    let mut pair = Pair::new([1, 1]);
    pair.connect(SERVER + 1, LinkPurpose::Entry);
    assert!(matches!(pair.receive_event(CLIENT), QuicEvent::Closed(..)));
    assert!(pair.endpoints[SERVER].poll_event().is_none());
    for (network_ids, purpose) in [([1, 2], LinkPurpose::Entry), ([1, 1], LinkPurpose::Client)] {
        let mut pair = Pair::new(network_ids);
        pair.connect(SERVER, purpose);
        assert!(matches!(pair.receive_event(CLIENT), QuicEvent::Connected(_)));
        assert!(matches!(pair.receive_event(CLIENT), QuicEvent::Closed(..)));
        assert!(pair.endpoints[SERVER].poll_event().is_none());
    }
}

#[test]
fn entry_link_carries_more_messages_than_it_has_streams_up_to_the_length_limit() {
    let (mut pair, link_ids) = Pair::open_link(LinkPurpose::Entry);
    for (sender, receiver) in [(CLIENT, SERVER), (SERVER, CLIENT)] {
        let expected: Vec<_> = (1..=600).map(|length| vec![7; 10 * length]).collect();
        for message in &expected {
            pair.endpoints[sender].send_message(link_ids[sender], message.clone(), pair.now);
        }
        let mut actual =
            Vec::from_iter(expected.iter().map(|_| match pair.receive_event(receiver) {
                QuicEvent::Message(_, message) => message,
                event => panic!("{event:?}"),
            }));
        actual.sort();
        assert!(actual == expected);
    }
    let message = vec![0; MAX_ACCESS_MESSAGE_BYTES + 1];
    pair.endpoints[CLIENT].send_message(link_ids[CLIENT], message, pair.now);
    let event = pair.receive_event(SERVER);
    assert!(matches!(event, QuicEvent::Closed(_, TransportError::MessageTooLarge(_))));
}

#[test]
fn padded_link_carries_its_longest_frame_and_reports_heavy_loss() {
    let (mut pair, link_ids) = Pair::open_link(PADDED);
    let packets: Vec<_> = (0..144).map(|byte| Bytes::from(vec![byte; PACKET_BYTES])).collect();
    pair.endpoints[SERVER].prepare_frame(link_ids[SERVER], packets.iter().cloned(), pair.now);
    for expected in packets {
        assert!(matches!(pair.receive_event(CLIENT), QuicEvent::Packet(_, it) if it == expected));
    }
    pair.endpoints[SERVER].close_link(link_ids[SERVER], CloseReason::HeavyLoss, pair.now);
    assert!(matches!(pair.receive_event(CLIENT), QuicEvent::Closed(_, TransportError::HeavyLoss)));
}

#[test]
fn silence_closes_a_link_after_2_s() {
    let (mut pair, _) = Pair::open_link(PADDED);
    let event = pair.receive_event(CLIENT);
    assert!(matches!(event, QuicEvent::Closed(_, TransportError::Timeout(_))), "{event:?}");
    assert!((2000..2100).contains(&pair.now.0.as_millis()), "{:?}", pair.now);
}
