//! Delivery, paths, and what links reveal.

use std::collections::BTreeSet;

use tiwa_crypto::{encoding::encode, hash::hash_value, secret::Secret};
use tiwa_protocol::{
    directory::{LinkRate, PeerId},
    link::LinkId,
    overlay::{
        AccessMessage, CELL_BYTES, CHUNK_HEADER_BYTES, MAX_ACCESS_MESSAGE_BYTES, MAX_MESSAGE_BYTES,
        PaddedLink, select_guards,
    },
    register::RequestEvent,
};

use crate::network::{TestNetwork, iter_chunks};

const CREATE_CHUNK_KIND: u8 = 1;

#[test]
fn messages_of_every_boundary_length_round_trip() {
    let mut network = TestNetwork::new(16, 1);
    for length in [0, 1, 158, 159, 654, 655, 862, 863, 2174, 2206, 2207, MAX_MESSAGE_BYTES] {
        let message: Vec<u8> = (0..length).map(|index| index as u8).collect();
        let tokens = network.send_requests(&network.list_members(), &message);
        network.run_ticks(25, |_| {});
        for token in tokens {
            assert_eq!(network.events[token], [RequestEvent::Reply(message.clone())]);
        }
    }
    assert!(
        network
            .client_messages
            .iter()
            .all(|message| encode(message).len() <= MAX_ACCESS_MESSAGE_BYTES)
    );
}

#[test]
fn paths_have_three_links_no_repeated_peer_and_pass_only_through_relays() {
    for peer_count in [12, 16, 64, 320] {
        let mut network = TestNetwork::new(peer_count, 2);
        // The first storage peers are relays, and the last ones are leaves if there are any.
        let last_peers = Vec::from_iter(network.relays.keys().rev().take(9).copied());
        for member in [network.list_members(), last_peers].concat() {
            let token = network.send_requests(&[member], b"request").start;
            let mut hops = Vec::new();
            network.run_ticks(11, |frames| {
                let creates = frames.iter().filter(|frame| frame.bytes[0] == CREATE_CHUNK_KIND);
                hops.extend(creates.map(|frame| [frame.sender, frame.receiver]));
            });
            assert_eq!(network.events[token], [RequestEvent::Reply(b"request".to_vec())]);
            assert_eq!((hops.len(), hops.iter().flatten().collect::<BTreeSet<_>>().len()), (3, 4));
            assert!(hops.iter().all(|&[sender, _]| network.topology.is_routable(sender)));
        }
    }
}

#[test]
fn every_member_is_reachable_in_a_network_of_4000_peers() {
    let mut network = TestNetwork::new(4000, 3);
    for member in (500..4000).step_by(50).map(PeerId) {
        network.send_requests(&[member], &[7; 3000]);
    }
    network.run_ticks(11, |_| {});
    assert!(network.events.iter().all(|events| *events == [RequestEvent::Reply(vec![7; 3000])]));
}

#[test]
fn padded_traffic_is_the_same_with_and_without_load() {
    let record_trace = |request_count| {
        let mut network = TestNetwork::new(16, 4);
        network.keeps_dummy_frames = true;
        network
            .send_requests(&network.list_members().repeat(request_count), &[1; MAX_MESSAGE_BYTES]);
        let mut trace = Vec::new();
        network.run_ticks(30, |frames| {
            trace.push(
                frames
                    .iter()
                    .map(|frame| (frame.link_id, frame.sender, frame.bytes.len()))
                    .collect::<Vec<_>>(),
            );
        });
        assert_eq!(network.delivered_count, 9 * request_count);
        trace
    };
    let idle_trace = record_trace(0);
    assert_eq!(idle_trace[0].len(), 13 * 12);
    assert_eq!(idle_trace, record_trace(28));
}

#[test]
fn no_cell_content_repeats_between_links() {
    let mut network = TestNetwork::new(16, 5);
    network.send_requests(&network.list_members()[..1], &[0xab; 5000]);
    let mut blocks = BTreeSet::from([vec![0xab; 16]]);
    network.run_ticks(12, |frames| {
        let payloads = iter_chunks(frames).map(|chunk| &chunk[CHUNK_HEADER_BYTES..]);
        for block in payloads.flat_map(|payload| payload.windows(16)) {
            assert!(blocks.insert(block.to_vec()));
        }
    });
    assert!(blocks.len() > 6 * 5 * 900);
}

#[test]
fn entry_relays_do_not_depend_on_the_committee() {
    let list_entry_relays = |first_member: u32| {
        let mut network = TestNetwork::new(300, 6);
        let members: Vec<_> = (first_member..first_member + 9).map(PeerId).collect();
        network.send_requests(&members, b"request");
        network.run_ticks(1, |_| {});
        let entry_relays = network.client_messages.iter().map(|message| match message {
            AccessMessage::Request { entry_relay, .. } => *entry_relay,
            other => panic!("the client sent {other:?}"),
        });
        entry_relays.collect::<Vec<_>>()
    };
    assert_eq!(list_entry_relays(100).len(), 9);
    assert_eq!(list_entry_relays(100), list_entry_relays(200));
}

#[test]
fn guard_tops_its_circuits_up_to_a_constant_rate() {
    // 13 relays see 55 circuits a second, of 4 hops each, from 3 guards.
    const EXPECTED_COUNT: usize = 10 * 13 * 55 / (4 * 3);
    for (requests_per_tick, expected_count) in [(0, EXPECTED_COUNT), (2, EXPECTED_COUNT), (5, 1000)]
    {
        let mut network = TestNetwork::new(16, 8);
        network.sends_cover = true;
        let mut circuit_count: usize = 0;
        for _ in 0..200 {
            network.send_requests(&network.list_members()[..requests_per_tick], b"request");
            network.run_ticks(1, |frames| {
                let creates = iter_chunks(frames).filter(|chunk| chunk[0] == CREATE_CHUNK_KIND);
                circuit_count += creates.filter(|chunk| chunk[CHUNK_HEADER_BYTES] == 1).count();
            });
        }
        network.run_ticks(12, |_| {});
        assert!(circuit_count.abs_diff(expected_count) < expected_count / 10, "{circuit_count}");
        assert_eq!(network.delivered_count, 200 * requests_per_tick);
        // However busy it is, the guard sends its third of one circuit a member and second.
        assert!(circuit_count >= network.delivered_count + 40, "{circuit_count}");
    }
}

#[test]
fn only_cover_circuits_of_a_guard_are_heartbeats() {
    for sends_cover in [false, true] {
        let mut network = TestNetwork::new(16, 8);
        network.sends_cover = sends_cover;
        network.send_requests(&network.list_members(), b"\xffcover\0\0");
        network.send_requests(&network.list_members(), b"request");
        network.run_ticks(60, |_| {});
        assert_eq!(network.delivered_count, 9);
        for relay in network.relays.values_mut() {
            let mut heartbeats = relay.poll_heartbeats().into_iter();
            let has_heartbeat =
                heartbeats.any(|(it, binding)| it.is_valid(&network.directory, &binding));
            assert_eq!(has_heartbeat, sends_cover);
        }
    }
}

#[test]
fn short_message_overtakes_a_backlog_of_long_ones() {
    let mut network = TestNetwork::new(16, 9);
    let member = network.list_members()[0];
    let long_tokens = network.send_requests(&[member; 500], &[1; MAX_MESSAGE_BYTES]);
    network.run_ticks(8, |_| {});
    let token = network.send_requests(&[member], &[2; 3000]).start;
    network.run_ticks(10, |_| {});
    assert_eq!(network.events[token], [RequestEvent::Reply(vec![2; 3000])]);
    assert!(network.events[long_tokens].iter().filter(|events| events.is_empty()).count() > 250);
}

#[test]
fn control_messages_of_any_length_look_the_same_on_every_link() {
    let record_chunk_lengths = |length| {
        let (mut network, mut lengths) = (TestNetwork::new(16, 7), Vec::new());
        network.send_requests(&network.list_members()[..1], &vec![1; length]);
        network.run_ticks(12, |frames| lengths.extend(iter_chunks(frames).map(|it| it.len())));
        lengths
    };
    for length in [0, 120, 654] {
        assert_eq!(record_chunk_lengths(length), [1081, 1012, 943, 682, 699, 716]);
    }
}

#[test]
fn frames_of_one_cell_carry_messages_that_are_split_at_any_offset() {
    let mut network = TestNetwork::new(16, 10);
    let rate = LinkRate { tick_ms: 50, cells_per_frame: 1 };
    for (link_id, &[first, second]) in (0..).map(LinkId).zip(&network.links) {
        if network.relays.contains_key(&first) {
            for (peer_id, neighbor) in [(first, second), (second, first)] {
                let link = PaddedLink::symmetric(neighbor, rate);
                network.relays.get_mut(&peer_id).unwrap().set_padded_link(link_id, link);
            }
        }
    }
    let messages = Vec::from_iter((0..120).map(|index| vec![index as u8; 29 * index]));
    for message in &messages {
        network.send_requests(&network.list_members()[..2], message);
    }
    let mut split_create_count = 0;
    network.run_ticks(150, |frames| {
        let creates = iter_chunks(frames).filter(|chunk| chunk[0] == CREATE_CHUNK_KIND);
        split_create_count += creates.filter(|chunk| chunk.len() < 200).count();
    });
    assert!(split_create_count > 10, "{split_create_count}");
    for (token, events) in network.events.iter().enumerate() {
        assert_eq!(events.last(), Some(&RequestEvent::Reply(messages[token / 2].clone())));
    }
}

/// A change of this hash is a change of the wire format, or of the order of random draws.
#[test]
fn wire_format_matches_snapshot() {
    let mut network = TestNetwork::new(16, 7);
    network.send_requests(&network.list_members()[..1], &[1; 1900]);
    let mut cells = Vec::new();
    network.run_ticks(12, |frames| {
        let all_cells = frames.iter().flat_map(|frame| frame.bytes.chunks(CELL_BYTES));
        cells.extend(all_cells.filter(|cell| cell[0] != 0).map(<[u8]>::to_vec));
    });
    assert_eq!(cells.len(), 13);
    let hash = hash_value("snapshot", &(cells, &network.client_messages));
    assert_eq!(
        format!("{hash:?}"),
        "747e8c438997f5cc697f3c2495110726b6b07c8fd61e028169af8b5ffd9231d4"
    );
}

#[test]
fn guards_depend_on_the_seed_and_not_on_the_epoch() {
    let directory = TestNetwork::new(64, 1).directory;
    let later_directory = directory.apply_entries(&[], 60_000).unwrap();
    let seeds = [1, 2].map(|byte| Secret::from_bytes([byte; 32]));
    let guards = select_guards(&directory, &seeds[0]);
    assert_eq!(guards.len(), 3);
    assert_eq!(guards, select_guards(&later_directory, &seeds[0]));
    assert_ne!(guards, select_guards(&directory, &seeds[1]));
}
