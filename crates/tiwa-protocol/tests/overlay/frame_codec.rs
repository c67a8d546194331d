//! Repeats, retransmissions and ordering on one padded link.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tiwa_protocol::{
    overlay::{CELL_BYTES, CHUNK_HEADER_BYTES, FrameCodec, FrameError, PACKET_BYTES},
    time::MonotonicTime,
};

use crate::network::split_chunks;

const HEADER_BYTES: usize = PACKET_BYTES - CELL_BYTES;
const CHUNK_BYTES: usize = CHUNK_HEADER_BYTES + size_of::<u32>();

/// A chunk's circuit and serial number. Circuit 0 is a dummy, and 9 has a short message.
type TestChunk = (u8, u32);

fn get_tick_time(tick: u64) -> MonotonicTime {
    MonotonicTime(Duration::from_millis(10 * tick))
}

/// Encodes one cell for each of `chunks`.
fn encode_frame(codec: &mut FrameCodec, chunks: &[TestChunk], tick: u64) -> Vec<Vec<u8>> {
    encode_cells(codec, &Vec::from_iter(chunks.chunks(1)), tick)
}

fn encode_cells(codec: &mut FrameCodec, cells: &[&[TestChunk]], tick: u64) -> Vec<Vec<u8>> {
    let (mut frame, mut packets) = (vec![0; cells.len() * CELL_BYTES], Vec::new());
    for (cell, &chunks) in frame.chunks_mut(CELL_BYTES).zip(cells) {
        for (chunk, &(circuit, serial)) in cell.chunks_mut(CHUNK_BYTES).zip(chunks) {
            chunk[..6].copy_from_slice(&[circuit.min(1), circuit, 0, 0, 0, 4]);
            chunk[CHUNK_HEADER_BYTES..].copy_from_slice(&serial.to_le_bytes());
        }
    }
    let short_count = usize::from(cells[0][0].0 == 9);
    codec
        .encode_frame(&frame, short_count, get_tick_time(tick), |it| packets.extend_from_slice(it));
    assert_eq!(packets.len(), cells.len() * PACKET_BYTES);
    packets.chunks(PACKET_BYTES).map(<[u8]>::to_vec).collect()
}

fn decode_packets(
    codec: &mut FrameCodec,
    packets: &[Vec<u8>],
    tick: u64,
) -> Result<Vec<TestChunk>, FrameError> {
    let mut cells = Vec::new();
    for packet in packets {
        codec.decode_packet(packet, get_tick_time(tick), |bytes| {
            for chunk in split_chunks(&mut bytes.to_vec()) {
                cells.push((chunk[1], u32::from_le_bytes(*chunk.last_chunk().unwrap())));
            }
        })?;
    }
    Ok(cells)
}

/// Each cell's serial number is its frame's index.
fn build_frames(circuits: &[[u8; 2]]) -> Vec<Vec<Vec<u8>>> {
    let mut codec = FrameCodec::default();
    let frames = (0..).zip(circuits).map(|(index, circuits)| circuits.map(|it| (it, index)));
    frames.map(|cells| encode_frame(&mut codec, &cells, 0)).collect()
}

#[test]
fn late_frame_delays_only_its_own_circuits() {
    let (frames, mut codec) = (build_frames(&[[1, 0], [1, 2], [2, 1]]), FrameCodec::default());
    assert_eq!(frames[2][1][..HEADER_BYTES], [5, 0, 4, 0, 0, 0, 0, 0, 0, 0, 1]);
    assert_eq!(frames[2][1][HEADER_BYTES..][..CHUNK_HEADER_BYTES], [1, 1, 0, 0, 0, 4, 0, 3, 0]);
    let mut receive = |index: usize| decode_packets(&mut codec, &frames[index], 0).unwrap();
    assert_eq!(receive(1), [(2, 1)]);
    assert_eq!(receive(2), [(2, 2)]);
    assert_eq!(receive(0), [(1, 0), (1, 1), (1, 2)]);
}

#[test]
fn chunk_that_waits_for_a_lost_cell_delays_no_other_chunk_of_its_own_cell() {
    let cells: [&[_]; 3] = [&[(1, 0)], &[(2, 1), (1, 1), (3, 1)], &[(1, 2), (2, 2), (3, 2)]];
    let packets = encode_cells(&mut FrameCodec::default(), &cells, 0);
    let mut codec = FrameCodec::default();
    let mut receive =
        |index: usize| decode_packets(&mut codec, &packets[index..=index], 0).unwrap();
    assert_eq!(receive(2), []);
    assert_eq!(receive(1), [(2, 1), (3, 1), (2, 2), (3, 2)]);
    assert_eq!(receive(0), [(1, 0), (1, 1), (1, 2)]);
}

#[test]
fn any_order_of_shared_cells_yields_each_byte_once_and_each_circuit_in_order() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let mut circuits = Vec::from_iter(10..30);
    let cells = Vec::from_iter((0..300).map(|serial| {
        circuits.shuffle(rng);
        Vec::from_iter(circuits[..rng.random_range(1..5)].iter().map(|&it| (it, serial)))
    }));
    let mut packets = encode_cells(
        &mut FrameCodec::default(),
        &Vec::from_iter(cells.iter().map(Vec::as_slice)),
        0,
    );
    packets.shuffle(rng);
    let mut chunks =
        [cells.concat(), decode_packets(&mut FrameCodec::default(), &packets, 0).unwrap()];
    chunks.iter_mut().for_each(|chunks| chunks.sort_by_key(|&(circuit, _)| circuit));
    assert_eq!(chunks[0], chunks[1]);
    let (mut codec, mut byte_count) = (FrameCodec::default(), 0);
    for packet in &packets {
        codec.decode_packet(packet, get_tick_time(0), |bytes| byte_count += bytes.len()).unwrap();
    }
    assert_eq!(byte_count, packets.len() * CELL_BYTES);
}

#[test]
fn dummies_repeat_a_lost_frame_once_and_short_messages_first() {
    let (frames, mut codec) =
        (build_frames(&[[1, 2], [9, 3], [4, 0], [0, 0]]), FrameCodec::default());
    let mut receive = |index: usize| decode_packets(&mut codec, &frames[index], 0).unwrap();
    assert_eq!(receive(2), [(4, 2), (9, 1)]);
    assert_eq!(receive(3), [(1, 0), (2, 0)]);
    assert_eq!(receive(0), []);
    assert_eq!(receive(1), [(3, 1)]);
}

#[test]
fn any_order_of_frames_yields_each_circuit_in_order() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let draw_circuit = |rng: &mut ChaCha8Rng| rng.random_range(0..30u8).saturating_sub(10);
    let circuits: Vec<_> = (0..200).map(|_| [0; 2].map(|_| draw_circuit(&mut rng))).collect();
    let mut frames = build_frames(&circuits);
    let [expected, actual] = [(); 2].map(|()| {
        let mut cells = decode_packets(&mut FrameCodec::default(), &frames.concat(), 0).unwrap();
        cells.sort_by_key(|&(circuit, _)| circuit);
        frames.shuffle(&mut rng);
        cells
    });
    assert_eq!(expected.len(), circuits.concat().iter().filter(|&&circuit| circuit > 0).count());
    assert_eq!(actual, expected);
}

/// Two ends whose first always has cells, during `busy_ticks`. Packets take 4 to 6 ticks.
struct TestLink {
    cells_per_frame: [usize; 2],
    loss_probability: f64,
    busy_ticks: u64,
    tick_count: u64,
}

impl TestLink {
    /// Returns the cells that were sent and those that were received, or the tick of an error.
    fn run(&self, seed: u64) -> Result<[Vec<TestChunk>; 2], (u64, FrameError)> {
        let (mut codecs, rng) =
            (<[FrameCodec; 2]>::default(), &mut ChaCha8Rng::seed_from_u64(seed));
        let mut in_flight = [(); 2].map(|()| BTreeMap::<u64, VecDeque<Vec<u8>>>::new());
        let (mut sent, mut received) = (Vec::new(), Vec::new());
        for tick in 0..self.tick_count {
            for (side, codec) in codecs.iter_mut().enumerate() {
                let packets = Vec::from(in_flight[side].remove(&tick).unwrap_or_default());
                received
                    .extend(decode_packets(codec, &packets, tick).map_err(|error| (tick, error))?);
                let mut cells = vec![(0, 0); self.cells_per_frame[side]];
                let free_count =
                    cells.len().saturating_sub(codec.get_reserved_cells().required_count);
                for cell in
                    cells[..free_count].iter_mut().filter(|_| side == 0 && tick < self.busy_ticks)
                {
                    *cell = (rng.random_range(10..30), sent.len() as u32);
                    sent.push(*cell);
                }
                let arrival = tick + 4 + if rng.random_bool(0.01) { 2 } else { 0 };
                let mut packets = encode_frame(codec, &cells, tick);
                packets.retain(|_| !rng.random_bool(self.loss_probability));
                in_flight[1 - side].entry(arrival).or_default().extend(packets);
            }
        }
        Ok([sent, received])
    }
}

#[test]
fn full_link_delivers_each_circuit_in_order_and_spends_little_more_than_it_loses() {
    // The last case passes 2^16 packets and cells.
    for (seed, cells_per_frame) in (0..).zip([[1, 1], [2, 1], [1, 2], [9, 9], [48, 48]]) {
        let link = TestLink {
            cells_per_frame,
            loss_probability: 0.05,
            busy_ticks: 1600,
            tick_count: 1700,
        };
        let [mut sent, mut received] = link.run(seed).unwrap();
        let new_percent = 100 * sent.len() / (1600 * cells_per_frame[0]);
        assert!(new_percent >= 92, "{new_percent}% of {cells_per_frame:?}");
        for cells in [&mut sent, &mut received] {
            cells.sort_by_key(|&(circuit, _)| circuit);
        }
        assert!(sent == received, "{cells_per_frame:?}");
    }
}

#[test]
fn only_lasting_heavy_loss_ends_a_link() {
    let run_link = |loss_probability| {
        TestLink { cells_per_frame: [2, 2], loss_probability, busy_ticks: 0, tick_count: 4000 }
            .run(1)
    };
    assert!(run_link(0.2).is_ok());
    assert!(matches!(run_link(0.4), Err((2000..2100, FrameError::HeavyLoss))));
}

#[test]
fn sender_without_acknowledgements_stops_taking_cells() {
    let link = TestLink {
        cells_per_frame: [48, 48],
        loss_probability: 1.0,
        busy_ticks: 500,
        tick_count: 500,
    };
    assert!(link.run(1).unwrap()[0].len() < 4096);
}

#[test]
fn direction_that_loses_everything_ends_as_heavy_loss_before_its_numbers_wrap() {
    let [mut sender, mut receiver] = <[FrameCodec; 2]>::default();
    let result = (0..1000).try_for_each(|tick| {
        encode_frame(&mut sender, &[(0, 0); 48], tick);
        let packets = encode_frame(&mut receiver, &[(0, 0)], tick);
        decode_packets(&mut sender, &packets, tick).map(drop).map_err(|error| (tick, error))
    });
    assert_eq!(result, Err((341, FrameError::HeavyLoss)));
}

#[test]
fn impossible_packets_are_malformed() {
    let packet = build_frames(&[[1, 0]]).remove(0).remove(0);
    // A negative packet number, a cell beyond the window, a predecessor before the first cell, and
    // an acknowledgement of a packet that was not sent.
    let mut packets =
        Vec::from([(1, 0x80), (3, 0x10), (HEADER_BYTES + 7, 1), (4, 1)].map(|(offset, byte)| {
            let mut packet = packet.clone();
            packet[offset] = byte;
            packet
        }));
    packets.extend([packet[1..].to_vec(), [&packet[..], &[0]].concat(), Vec::new()]);
    for packet in packets {
        let result = decode_packets(&mut FrameCodec::default(), &[packet], 0);
        assert_eq!(result, Err(FrameError::Malformed));
    }
}
