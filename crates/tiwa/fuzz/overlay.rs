//! Hellos, access messages, cells, onion layers and packet headers, along one circuit.

use std::{collections::VecDeque, time::Duration};

use tiwa_crypto::{
    encoding::{decode, encode},
    size_class::SizeClass,
};
use tiwa_protocol::{
    directory::PeerId,
    link::{Hello, LinkId, LinkPurpose, SourceId},
    overlay::*,
    register::RequestEvent,
    time::MonotonicTime,
};

use crate::{
    case::{Case, trim_value},
    fixture::*,
    recorder::{DistinctCases, Recorder},
};

const CLIENT_ID: PeerId = PeerId(u32::MAX);
/// In a request's first chunk, the layer follows the header and the hop index.
const LAYER_OFFSET: usize = CHUNK_HEADER_BYTES + 1;

/// Each party names a link after its other end.
fn get_link_id(neighbor: PeerId) -> LinkId {
    LinkId(neighbor.0.into())
}

pub fn build_cases() -> Vec<Case> {
    let directory = FIXTURE.announce_peers();
    let entry_relays = select_entry_relays(&directory, directory.get_peer(GUARD_ID).unwrap());
    let (entry_relay, member, guard_directory) =
        (entry_relays[0], entry_relays[1], directory.clone());
    let mut guard = Recorder::new(0, move |_| {
        let mut guard = Guard::new(guard_directory.clone());
        guard.add_client_link(get_link_id(CLIENT_ID), SourceId(0));
        guard.add_entry_link(get_link_id(entry_relay), entry_relay);
        guard
    });
    let mut client = Recorder::new(1, move |rng| {
        let mut originator = Originator::new(vec![entry_relay]);
        let requests =
            vec![((), CoverRequest::imitate_read(member, SizeClass::from_content_bytes(1)))];
        originator.queue_requests(
            requests,
            &directory,
            &Topology::new(&directory),
            MonotonicTime::default(),
            rng,
        );
        originator
    });
    let mut relays: Vec<_> =
        iter_peer_ids().map(|id| Recorder::new(id.0.into(), move |_| create_relay(id))).collect();
    let frames = run_circuit(&mut client, &mut guard, &mut relays);
    let mut cases = DistinctCases::new();
    client.collect_cases(false, &mut cases);
    guard.collect_cases(false, &mut cases);
    relays.into_iter().for_each(|relay| relay.collect_cases(false, &mut cases));
    let hello = Hello::new(FIXTURE.genesis.network_id(), LinkPurpose::Core);
    cases
        .into_values()
        .chain([
            build_chunk_case(&frames),
            build_packet_case(frames),
            Case::from_value("hello", &hello, Some),
        ])
        .collect()
}

fn create_relay(peer_id: PeerId) -> Relay {
    let mut relay = Relay::new(FIXTURE.genesis.link_rate());
    relay.set_onion_keys(std::slice::from_ref(FIXTURE.get_onion_key(peer_id)));
    relay.add_guard_link(get_link_id(GUARD_ID));
    iter_peer_ids().skip(1).for_each(|neighbor| {
        relay.set_padded_link(
            get_link_id(neighbor),
            PaddedLink::symmetric(neighbor, FIXTURE.genesis.link_rate()),
        )
    });
    relay
}

/// Runs until the client has its reply, and returns the frames that had a cell.
fn run_circuit(
    client: &mut Recorder<Originator<(), CoverRequest>>,
    guard: &mut Recorder<Guard>,
    relays: &mut [Recorder<Relay>],
) -> Vec<Vec<u8>> {
    let (mut frames, mut now) = (Vec::new(), MonotonicTime::default());
    let [batch, request] = [(); 2].map(|()| {
        client.run_step(move |originator, rng| originator.poll_message(now, rng).unwrap())
    });
    let subscription = AccessMessage::Subscribe(FIXTURE.genesis.compute_view_base().into());
    let mut in_flight = VecDeque::from(
        [subscription, batch, request]
            .map(|message| (CLIENT_ID, get_link_id(GUARD_ID), encode(&message))),
    );
    for _ in 0..100 {
        now = now + Duration::from_millis(50);
        let messages = guard.run_step(move |guard, rng| {
            guard.handle_tick(now, rng);
            guard.poll_messages()
        });
        in_flight.extend(messages.into_iter().map(|(link_id, bytes)| (GUARD_ID, link_id, bytes)));
        for (sender, relay) in iter_peer_ids().zip(&mut *relays) {
            let outputs = relay
                .run_step(move |relay, rng| relay.handle_tick(now, |_| Default::default(), rng));
            for RelayOutput { link_id, bytes, .. } in outputs {
                // An empty message stands for a frame of dummies, without which a link is silent.
                in_flight.push_back((
                    sender,
                    link_id,
                    if bytes[0] == 0 { Vec::new() } else { bytes },
                ));
            }
        }
        while let Some((sender, link_id, bytes)) = in_flight.pop_front() {
            match PeerId(link_id.0 as u32) {
                CLIENT_ID => {
                    let events = client.deliver_bytes(&bytes, move |originator, bytes, rng| {
                        if let Ok(AccessMessage::Event { circuit_id, event }) = decode(bytes) {
                            originator.handle_event(circuit_id, event, now, rng);
                        }
                        originator.poll_events(now)
                    });
                    client.add_case("client-message", &bytes, trim_value::<AccessMessage>);
                    if let [((), RequestEvent::Reply(_))] = events[..] {
                        return frames;
                    }
                }
                GUARD_ID => {
                    guard.deliver_bytes(&bytes, move |guard, bytes, rng| {
                        guard.handle_message(get_link_id(sender), bytes, now, rng)
                    });
                    guard.add_case("guard-message", &bytes, trim_value::<AccessMessage>);
                }
                receiver => {
                    let relay = &mut relays[receiver.0 as usize];
                    relay.deliver_bytes(&bytes, move |relay, bytes, rng| {
                        relay.handle_message(get_link_id(sender), bytes, now, rng)
                    });
                    if bytes.is_empty() {
                        continue;
                    }
                    relay.add_case("relay-message", &bytes, |bytes| Some(bytes.to_vec()));
                    if sender != GUARD_ID {
                        add_layer_case(relay, receiver, bytes.clone());
                        frames.push(bytes);
                    }
                }
            }
        }
    }
    panic!("the client has no reply after 100 ticks");
}

/// If `frame` starts with a request, adds a case for its plaintext, which a client chooses.
fn add_layer_case(relay: &mut Recorder<Relay>, peer_id: PeerId, frame: Vec<u8>) {
    let key = FIXTURE.get_onion_key(peer_id);
    // The request has no segment, so its chunk ends with the layer.
    let end = CHUNK_HEADER_BYTES + usize::from(u16::from_le_bytes([frame[5], frame[6]]));
    let Ok((plaintext, _)) = key.open_layer(&frame[LAYER_OFFSET..end]) else { return };
    let plaintext_bytes = plaintext.len();
    relay.add_case("onion-layer", &plaintext, move |bytes| {
        let (mut plaintext, mut frame) = (bytes.to_vec(), frame.clone());
        plaintext.resize(plaintext_bytes, 0);
        let (layer, _) = key.public_key().start_layer(&mut create_rng(0)).unwrap();
        frame[LAYER_OFFSET..end].copy_from_slice(&layer.seal_layer(&plaintext));
        Some(frame)
    });
}

/// The input is the starts of the packets that one link receives. Each cell has several short chunks.
fn build_chunk_case(frames: &[Vec<u8>]) -> Case {
    const CHUNK_BYTES: usize = CHUNK_HEADER_BYTES + 1;
    const CHUNK_COUNT: usize = 3;
    const START_BYTES: usize = PACKET_BYTES - CELL_BYTES + CHUNK_COUNT * CHUNK_BYTES;
    let (mut codec, mut packets) = (FrameCodec::default(), Vec::<u8>::new());
    let chunks = frames.iter().map(|frame| [&frame[..5], &[1, 0, 0, 0, 0]].concat());
    for chunks in Vec::from_iter(chunks).windows(CHUNK_COUNT) {
        let mut cell = chunks.concat();
        cell.resize(CELL_BYTES, 0);
        codec.encode_frame(&cell, 1, MonotonicTime::default(), |bytes| packets.extend(bytes));
    }
    let starts = packets.chunks(PACKET_BYTES).rev().flat_map(|packet| &packet[..START_BYTES]);
    Case::new("chunk-headers", Vec::from_iter(starts.copied()), |starts| {
        let (mut codec, mut byte_count) = (FrameCodec::default(), 0);
        for (index, start) in starts.chunks(START_BYTES).enumerate() {
            let mut packet = start.to_vec();
            packet.resize(PACKET_BYTES, 0);
            codec
                .decode_packet(&packet, MonotonicTime::default(), |it| byte_count += it.len())
                .ok()?;
            assert!(byte_count <= (index + 1) * CELL_BYTES);
        }
        Some(())
    })
}

/// The input is the headers of the packets that one link receives, while it sends the same `frames`.
fn build_packet_case(frames: Vec<Vec<u8>>) -> Case {
    let encode_frame = |codec: &mut FrameCodec, frame: &[u8]| {
        let mut packets = Vec::new();
        codec.encode_frame(frame, 1, MonotonicTime::default(), |bytes| packets.extend(bytes));
        packets
    };
    let (mut codecs, mut headers, mut cells) = (<[FrameCodec; 2]>::default(), vec![], vec![]);
    for frame in &frames {
        for packet in encode_frame(&mut codecs[0], frame).chunks(PACKET_BYTES) {
            codecs[1].decode_packet(packet, MonotonicTime::default(), |_| {}).unwrap();
        }
        for packet in encode_frame(&mut codecs[1], frame).chunks(PACKET_BYTES) {
            let (header, cell) = packet.split_at(PACKET_BYTES - CELL_BYTES);
            headers.extend(header);
            cells.push(cell.to_vec());
        }
    }
    Case::new("packet-headers", headers, move |headers| {
        let (mut codec, mut byte_count) = (FrameCodec::default(), 0);
        let packets = headers.chunks(PACKET_BYTES - CELL_BYTES).zip(cells.iter().cycle());
        for (index, (header, cell)) in packets.enumerate() {
            let frame = &frames[index % frames.len()];
            let sent_bytes = encode_frame(&mut codec, frame).len();
            assert_eq!(sent_bytes, frame.len() / CELL_BYTES * PACKET_BYTES);
            let packet = [header, cell].concat();
            codec
                .decode_packet(&packet, MonotonicTime::default(), |it| byte_count += it.len())
                .ok()?;
            assert!(byte_count <= (index + 1) * CELL_BYTES);
        }
        Some(())
    })
}
