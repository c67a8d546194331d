//! Hides packet loss on a ring link, whose frames may arrive in any order.
//!
//! Recent cells are sent a second time instead of dummies, so a loss usually costs a tick and not a
//! round trip. A cell that is still missing delays only the later cells of its own circuit.
//!
//! A link numbers its cells. A frame's trailer has two 2-byte distances for each cell: back from the
//! number of cells so far to its index, and from there to its circuit's previous cell, or 0. That
//! number follows in 8 bytes. The trailer's length does not depend on the cells.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::cell::{CELL_BYTES, CircuitId, get_circuit_id};
use crate::directory::LinkRate;

/// Length of the largest frame with its trailer.
pub const MAX_FRAME_BYTES: usize =
    LinkRate::MAX_CELLS_PER_FRAME as usize * (CELL_BYTES + DISTANCES_BYTES) + size_of::<u64>();

const DISTANCES_BYTES: usize = 2 * size_of::<u16>();
/// More cells than a link sends in a circuit's lifetime at the highest step.
const MAX_DISTANCE: u64 = 16_384;
/// Further cells that wait for an earlier one are dropped.
const MAX_HELD_CELLS: usize = 1024;
/// After this many frames a repeat would arrive no sooner than QUIC's retransmission.
const MAX_REPEAT_AGE: u64 = 8;

/// The sending side of a ring link.
#[derive(Default)]
pub struct FrameEncoder {
    frame_count: u64,
    cell_count: u64,
    /// The index of the last cell of each recent circuit.
    last_indexes: BTreeMap<CircuitId, u64>,
    /// The cells that were sent once, oldest first.
    short_repeats: VecDeque<Repeat>,
    long_repeats: VecDeque<Repeat>,
}

struct Repeat {
    frame_index: u64,
    cell_index: u64,
    previous_distance: u16,
    bytes: Vec<u8>,
}

/// The receiving side of a ring link.
#[derive(Default)]
pub struct FrameDecoder {
    /// Every cell below this index has arrived.
    first_missing: u64,
    /// The indexes above it that have arrived.
    received: BTreeSet<u64>,
    /// By index, each with the index of its circuit's previous cell.
    held: BTreeMap<u64, (Option<u64>, Vec<u8>)>,
}

impl FrameEncoder {
    /// Number of cells of short messages that wait for a dummy to replace.
    pub fn get_short_repeat_count(&self) -> usize {
        self.short_repeats.len()
    }

    /// Replaces the dummies of the link's next frame with repeats, and appends the trailer. The first
    /// `short_cell_count` cells belong to short messages, and are repeated before any other.
    pub fn finish_frame(&mut self, frame: &mut Vec<u8>, short_cell_count: usize) {
        let frame_index = self.frame_count;
        self.frame_count += 1;
        let new_count = frame.chunks_exact(CELL_BYTES).filter_map(get_circuit_id).count();
        let end_index = self.cell_count + new_count as u64;
        let mut trailer = Vec::new();
        for (position, cell) in frame.chunks_exact_mut(CELL_BYTES).enumerate() {
            let (cell_index, previous_distance) = match get_circuit_id(cell) {
                Some(circuit_id) => {
                    let (cell_index, previous_distance) = self.number_cell(circuit_id);
                    let repeats = match position < short_cell_count {
                        true => &mut self.short_repeats,
                        false => &mut self.long_repeats,
                    };
                    let bytes = cell.to_vec();
                    if crate::x("FILL", 1) > 0 {
                        //X
                        repeats.push_back(Repeat {
                            frame_index,
                            cell_index,
                            previous_distance,
                            bytes,
                        });
                    } //X
                    (cell_index, previous_distance)
                }
                None => self.pop_repeat(frame_index).map_or((end_index, 0), |repeat| {
                    cell.copy_from_slice(&repeat.bytes);
                    (repeat.cell_index, repeat.previous_distance)
                }),
            };
            trailer.extend(((end_index - cell_index) as u16).to_le_bytes());
            trailer.extend(previous_distance.to_le_bytes());
        }
        trailer.extend(end_index.to_le_bytes());
        frame.reserve_exact(trailer.len());
        frame.extend(trailer);
        for repeats in [&mut self.short_repeats, &mut self.long_repeats] {
            repeats.retain(|repeat| repeat.frame_index + MAX_REPEAT_AGE > frame_index);
        }
    }

    /// Returns the next index, and its distance from the previous cell of `circuit_id`.
    fn number_cell(&mut self, circuit_id: CircuitId) -> (u64, u16) {
        let cell_index = self.cell_count;
        self.cell_count += 1;
        if cell_index.is_multiple_of(MAX_DISTANCE / 4) {
            self.last_indexes.retain(|_, index| *index + MAX_DISTANCE > cell_index);
        }
        let previous_index = self.last_indexes.insert(circuit_id, cell_index);
        (cell_index, previous_index.map_or(0, |index| (cell_index - index) as u16))
    }

    /// A repeat in the original's frame would be lost with it.
    fn pop_repeat(&mut self, frame_index: u64) -> Option<Repeat> {
        [&mut self.short_repeats, &mut self.long_repeats]
            .into_iter()
            .find_map(|repeats| repeats.pop_front_if(|repeat| repeat.frame_index < frame_index))
    }
}

impl FrameDecoder {
    /// Returns the cells that `frame` puts in order, without dummies and duplicates, or `None` if it
    /// is malformed.
    pub fn receive_frame(&mut self, frame: &[u8]) -> Option<Vec<u8>> {
        let (frame, end_index) = frame.split_last_chunk()?;
        let end_index = u64::from_le_bytes(*end_index);
        self.first_missing = self.first_missing.max(end_index.saturating_sub(MAX_DISTANCE));
        let (cells, distances) =
            frame.split_at(frame.len() / (CELL_BYTES + DISTANCES_BYTES) * CELL_BYTES);
        let distance_pairs: &[[[u8; 2]; 2]] = distances.as_chunks().0.as_chunks().0;
        for (cell, distances) in cells.chunks_exact(CELL_BYTES).zip(distance_pairs) {
            let subtract_distance = |index: u64, distance| {
                index
                    .checked_sub(u16::from_le_bytes(distance).into())
                    .filter(|&other| other < index)
            };
            if let Some(index) = subtract_distance(end_index, distances[0])
                && index >= self.first_missing
                && self.received.insert(index)
            {
                self.held.insert(index, (subtract_distance(index, distances[1]), cell.to_vec()));
            }
        }
        while let Some(&index) = self.received.first().filter(|&&index| index <= self.first_missing)
        {
            self.first_missing = self.first_missing.max(index + 1);
            self.received.pop_first();
        }
        Some(self.release_cells())
    }

    fn release_cells(&mut self) -> Vec<u8> {
        let (mut output, mut blocked_indexes) = (Vec::new(), BTreeSet::new());
        self.held.retain(|&index, (previous_index, bytes)| {
            let is_blocked = previous_index.is_some_and(|previous| {
                blocked_indexes.contains(&previous)
                    || previous >= self.first_missing && !self.received.contains(&previous)
            });
            if is_blocked {
                blocked_indexes.insert(index);
            } else {
                output.extend_from_slice(bytes);
            }
            is_blocked && blocked_indexes.len() <= MAX_HELD_CELLS
        });
        output
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, seq::SliceRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Each cell holds its circuit and its frame's index. Circuit 0 is a dummy, and 9 is short.
    fn build_frames(circuits: &[[u8; 2]]) -> Vec<Vec<u8>> {
        let mut encoder = FrameEncoder::default();
        let build_frame = |(index, circuits): (u8, &[u8; 2])| {
            let cells = circuits.map(|circuit| {
                [&[circuit.min(1), circuit, 0, 0, 0][..], &[index; CELL_BYTES - 5]].concat()
            });
            let mut frame = cells.concat();
            encoder.finish_frame(&mut frame, usize::from(circuits[0] == 9));
            assert_eq!(frame.len(), 2416);
            frame
        };
        (0..).zip(circuits).map(build_frame).collect()
    }

    fn receive_cells(decoder: &mut FrameDecoder, frame: &[u8]) -> Vec<(u8, u8)> {
        let cells = decoder.receive_frame(frame).unwrap();
        cells.chunks(CELL_BYTES).map(|cell| (cell[1], cell[5])).collect()
    }

    #[test]
    fn late_frame_delays_only_its_own_circuits() {
        let (frames, mut decoder) =
            (build_frames(&[[1, 0], [1, 2], [2, 1]]), FrameDecoder::default());
        assert_eq!(frames[2][2400..], [2, 0, 1, 0, 1, 0, 3, 0, 5, 0, 0, 0, 0, 0, 0, 0]);
        assert_eq!(receive_cells(&mut decoder, &frames[1]), [(2, 1)]);
        assert_eq!(receive_cells(&mut decoder, &frames[2]), [(2, 2)]);
        assert_eq!(receive_cells(&mut decoder, &frames[0]), [(1, 0), (1, 1), (1, 2)]);
    }

    #[test]
    fn dummies_repeat_a_lost_frame_once_and_short_messages_first() {
        let frames = build_frames(&[[1, 2], [9, 3], [4, 0], [0, 0]]);
        let mut decoder = FrameDecoder::default();
        assert_eq!(receive_cells(&mut decoder, &frames[2]), [(9, 1), (4, 2)]);
        assert_eq!(receive_cells(&mut decoder, &frames[3]), [(1, 0), (2, 0)]);
        assert_eq!(receive_cells(&mut decoder, &frames[0]), []);
        assert_eq!(receive_cells(&mut decoder, &frames[1]), [(3, 1)]);
    }

    #[test]
    fn any_order_of_frames_yields_each_circuit_in_order() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let draw_circuit = |rng: &mut ChaCha8Rng| rng.random_range(0..30u8).saturating_sub(10);
        let circuits: Vec<_> = (0..200).map(|_| [0; 2].map(|_| draw_circuit(&mut rng))).collect();
        let mut frames = build_frames(&circuits);
        let [expected, actual] = [(); 2].map(|()| {
            let mut decoder = FrameDecoder::default();
            let mut cells: Vec<_> =
                frames.iter().flat_map(|frame| receive_cells(&mut decoder, frame)).collect();
            cells.sort_by_key(|&(circuit, _)| circuit);
            frames.shuffle(&mut rng);
            cells
        });
        assert_eq!(
            expected.len(),
            circuits.concat().iter().filter(|&&circuit| circuit > 0).count()
        );
        assert_eq!(actual, expected);
    }
}
