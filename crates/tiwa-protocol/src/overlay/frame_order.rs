//! Keeps each circuit's cells in order on a link whose frames may arrive in any order, so that a lost
//! packet delays only the circuits in its own frame.
//!
//! A frame's trailer has, for each cell, the distance in frames to its circuit's previous cell (2
//! bytes, or 0 for none), and then the frame's index (8 bytes). Its length does not depend on the cells.

use std::collections::{BTreeMap, BTreeSet};

use super::cell::{CELL_BYTES, CircuitId, get_circuit_id};
use crate::directory::LinkRate;

/// Length of the largest frame with its trailer.
pub const MAX_FRAME_BYTES: usize =
    LinkRate::MAX_CELLS_PER_FRAME as usize * (CELL_BYTES + DISTANCE_BYTES) + size_of::<u64>();

const DISTANCE_BYTES: usize = size_of::<u16>();
/// More frames than a link sends in a circuit's lifetime.
const MAX_DISTANCE: u64 = 2048;
/// Further cells that wait for an earlier frame are dropped.
const MAX_HELD_CELLS: usize = 1024;

/// Both directions of one ring link.
#[derive(Default)]
pub struct FrameOrder {
    sent_count: u64,
    /// The index of the last sent frame with a cell of each recent circuit.
    last_frames: BTreeMap<CircuitId, u64>,
    /// Every frame below this index has arrived.
    first_missing: u64,
    /// The indexes above it that have arrived.
    received: BTreeSet<u64>,
    /// In order of sending.
    held: Vec<HeldCell>,
}

struct HeldCell {
    frame_index: u64,
    required_index: u64,
    circuit_id: CircuitId,
    bytes: Vec<u8>,
}

impl FrameOrder {
    /// Appends the trailer to the link's next frame.
    pub fn append_trailer(&mut self, frame: &mut Vec<u8>) {
        let frame_index = self.sent_count;
        self.sent_count += 1;
        if frame_index.is_multiple_of(MAX_DISTANCE) {
            self.last_frames.retain(|_, index| *index + MAX_DISTANCE > frame_index);
        }
        let distances = frame.chunks_exact(CELL_BYTES).flat_map(|cell| {
            let previous =
                get_circuit_id(cell).and_then(|id| self.last_frames.insert(id, frame_index));
            previous.map_or(0, |index| (frame_index - index) as u16).to_le_bytes()
        });
        let trailer: Vec<_> = distances.chain(frame_index.to_le_bytes()).collect();
        frame.reserve_exact(trailer.len());
        frame.extend(trailer);
    }

    /// Returns the cells that `frame` puts in order, without dummies, or `None` if it is malformed.
    pub fn receive_frame(&mut self, frame: &[u8]) -> Option<Vec<u8>> {
        let (frame, index_bytes) = frame.split_last_chunk()?;
        let frame_index =
            Some(u64::from_le_bytes(*index_bytes)).filter(|&index| index < u64::MAX)?;
        self.first_missing = self.first_missing.max(frame_index.saturating_sub(MAX_DISTANCE));
        self.received.insert(frame_index);
        while let Some(&index) = self.received.first().filter(|&&index| index <= self.first_missing)
        {
            self.first_missing = self.first_missing.max(index + 1);
            self.received.pop_first();
        }
        let (cells, distances) =
            frame.split_at(frame.len() / (CELL_BYTES + DISTANCE_BYTES) * CELL_BYTES);
        let cells = cells.chunks_exact(CELL_BYTES).zip(distances.as_chunks().0);
        let cells = cells.filter_map(|(cell, &distance)| {
            let required_index = frame_index.saturating_sub(u16::from_le_bytes(distance).into());
            Some(HeldCell {
                frame_index,
                required_index,
                circuit_id: get_circuit_id(cell)?,
                bytes: cell.to_vec(),
            })
        });
        let position = self.held.partition_point(|cell| cell.frame_index <= frame_index);
        self.held.splice(position..position, cells);
        let (mut output, mut blocked_circuits) = (Vec::new(), BTreeSet::new());
        self.held.retain(|cell| {
            let is_missing = cell.required_index >= self.first_missing
                && !self.received.contains(&cell.required_index);
            let is_blocked = is_missing || blocked_circuits.contains(&cell.circuit_id);
            if is_blocked {
                blocked_circuits.insert(cell.circuit_id);
            } else {
                output.extend_from_slice(&cell.bytes);
            }
            is_blocked
        });
        self.held.truncate(MAX_HELD_CELLS);
        Some(output)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, seq::SliceRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Each cell holds its circuit and its frame's index. Circuit 0 is a dummy.
    fn build_frames(circuits: &[[u8; 2]]) -> Vec<Vec<u8>> {
        let mut sender = FrameOrder::default();
        let build_frame = |(index, circuits): (u8, &[u8; 2])| {
            let cells = circuits.map(|circuit| {
                [&[circuit.min(1), circuit, 0, 0, 0][..], &[index; CELL_BYTES - 5]].concat()
            });
            let mut frame = cells.concat();
            sender.append_trailer(&mut frame);
            assert_eq!(frame.len(), 2412);
            frame
        };
        (0..).zip(circuits).map(build_frame).collect()
    }

    fn receive_cells(receiver: &mut FrameOrder, frame: &[u8]) -> Vec<(u8, u8)> {
        receiver
            .receive_frame(frame)
            .unwrap()
            .chunks(CELL_BYTES)
            .map(|cell| (cell[1], cell[5]))
            .collect()
    }

    #[test]
    fn late_frame_delays_only_its_own_circuits() {
        let (frames, mut receiver) =
            (build_frames(&[[1, 0], [1, 2], [2, 1]]), FrameOrder::default());
        assert_eq!(frames[2][2400..], [1, 0, 1, 0, 2, 0, 0, 0, 0, 0, 0, 0]);
        assert_eq!(receive_cells(&mut receiver, &frames[1]), [(2, 1)]);
        assert_eq!(receive_cells(&mut receiver, &frames[2]), [(2, 2)]);
        assert_eq!(receive_cells(&mut receiver, &frames[0]), [(1, 0), (1, 1), (1, 2)]);
    }

    #[test]
    fn any_order_of_frames_yields_each_circuit_in_order() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let circuits: Vec<_> = (0..200).map(|_| [0; 2].map(|_| rng.random_range(0..20))).collect();
        let mut frames = build_frames(&circuits);
        let [expected, actual] = [(); 2].map(|()| {
            let mut receiver = FrameOrder::default();
            let mut cells: Vec<_> =
                frames.iter().flat_map(|frame| receive_cells(&mut receiver, frame)).collect();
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
