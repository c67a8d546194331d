//! Numbers the cells of a padded link, and keeps each until a packet with it is acknowledged.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use super::{
    cell::{CELL_BYTES, CircuitId, decode_chunk, set_previous_distances},
    frame_codec::FrameError,
    neighbor_monitor::LinkProgress,
    packet::{
        ACK_WINDOW_PACKETS, Acknowledgement, MAX_CELLS_IN_FLIGHT, PacketPosition, expand_number,
    },
};
use crate::time::MonotonicTime;

/// After this many frames a repeat would arrive no sooner than the retransmission of a lost cell.
const MAX_REPEAT_AGE: u64 = 8;
/// A packet on which no acknowledgement has reported counts as lost after this long.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(1);
/// Twice as many would make the 16-bit packet numbers ambiguous. At the highest rate they take 3.4 s.
const MAX_UNACKNOWLEDGED_PACKETS: u64 = 1 << 14;
const MAX_SPARE_BUFFERS: usize = 64;
/// The circuits of acknowledged cells are forgotten after this many new cells.
const PRUNE_INTERVAL_CELLS: u64 = 64;

/// The cells of a link's next frame that earlier cells need.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReservedCells {
    /// No new cell may take these.
    pub required_count: usize,
    /// Only short messages, or a backlog, may take these. They repeat cells of short messages.
    pub repeat_count: usize,
}

#[derive(Default)]
pub(super) struct FrameSender {
    frame_count: u64,
    packet_count: u64,
    /// The highest packet number that is known to have arrived, plus 1.
    acknowledged_end: u64,
    /// The index of the first of `cells`.
    first_index: u64,
    /// `None` once acknowledged.
    cells: VecDeque<Option<SentCell>>,
    /// One entry for each of the latest packets. It is `None` for a dummy, and once the packet is
    /// acknowledged or lost.
    transmissions: VecDeque<Option<Transmission>>,
    /// The buffers of acknowledged cells, for reuse.
    spare_buffers: Vec<Vec<u8>>,
    lost_indexes: BTreeSet<u64>,
    /// The frame and the index of each cell that was sent once: of short messages, and of others.
    repeats: [VecDeque<(u64, u64)>; 2],
    /// The index of the last cell with a chunk of each recent circuit.
    last_indexes: BTreeMap<CircuitId, u64>,
}

struct SentCell {
    bytes: Vec<u8>,
    last_packet_number: u64,
}

#[derive(Clone, Copy)]
struct Transmission {
    cell_index: u64,
    /// The number of the next frame's first packet.
    frame_end: u64,
    sent_at: MonotonicTime,
}

impl FrameSender {
    pub fn get_reserved_cells(&self) -> ReservedCells {
        // The margin exceeds the longest frame.
        let is_window_full = self.cells.len() >= MAX_CELLS_IN_FLIGHT - 256;
        ReservedCells {
            required_count: if is_window_full { usize::MAX } else { self.lost_indexes.len() },
            repeat_count: self.repeats[0].len(),
        }
    }

    pub fn get_progress(&self) -> LinkProgress {
        LinkProgress { sent_count: self.packet_count, acknowledged_end: self.acknowledged_end }
    }

    /// Calls `send_packet` once for each cell of `frame`.
    pub fn send_frame(
        &mut self,
        frame: &[u8],
        short_cell_count: usize,
        now: MonotonicTime,
        mut send_packet: impl FnMut(PacketPosition, &[u8]),
    ) {
        let frame_end = self.packet_count + (frame.len() / CELL_BYTES) as u64;
        for (offset, bytes) in frame.chunks_exact(CELL_BYTES).enumerate() {
            let cell_index = match decode_chunk(bytes) {
                Some(_) => Some(self.add_cell(bytes, offset < short_cell_count)),
                None => self.lost_indexes.pop_first().or_else(|| self.pop_repeat()),
            };
            let packet_number = self.packet_count;
            self.packet_count += 1;
            let mut position =
                PacketPosition { packet_number: packet_number as u16, cell_index: 0 };
            if let Some(cell_index) = cell_index
                && let Some(cell) = &mut self.cells[(cell_index - self.first_index) as usize]
            {
                cell.last_packet_number = packet_number;
                position.cell_index = cell_index as u16;
                send_packet(position, &cell.bytes);
                let transmission = Transmission { cell_index, frame_end, sent_at: now };
                self.transmissions.push_back(Some(transmission));
            } else {
                send_packet(position, bytes);
                self.transmissions.push_back(None);
            }
        }
        self.frame_count += 1;
        for repeats in &mut self.repeats {
            let is_expired = |&mut (frame, _): &mut _| frame + MAX_REPEAT_AGE < self.frame_count;
            while repeats.pop_front_if(is_expired).is_some() {}
        }
        let is_finished = |transmission: &mut Option<Transmission>| {
            transmission.is_none_or(|it| it.sent_at + RETRANSMISSION_TIMEOUT <= now)
        };
        while let Some(transmission) = self.transmissions.pop_front_if(is_finished) {
            if let Some(Transmission { cell_index, .. }) = transmission {
                self.record_outcome(self.get_first_packet_number() - 1, cell_index, false);
            }
        }
    }

    /// Returns the number of the first of `transmissions`.
    fn get_first_packet_number(&self) -> u64 {
        self.packet_count - self.transmissions.len() as u64
    }

    /// A packet is lost if it is missing although one of a later frame has arrived.
    pub fn handle_acknowledgement(
        &mut self,
        Acknowledgement { end_number, window_index, bitmap }: Acknowledgement,
    ) -> Result<(), FrameError> {
        if self.packet_count - self.acknowledged_end > MAX_UNACKNOWLEDGED_PACKETS {
            return Err(FrameError::HeavyLoss);
        }
        let end_number = expand_number(end_number, self.packet_count)
            .filter(|&number| number <= self.packet_count)
            .ok_or(FrameError::Malformed)?;
        self.acknowledged_end = self.acknowledged_end.max(end_number);
        let window_end = end_number.saturating_sub(u64::from(window_index) * ACK_WINDOW_PACKETS);
        let first_number = self.get_first_packet_number();
        for number in window_end.saturating_sub(ACK_WINDOW_PACKETS).max(first_number)..window_end {
            let transmission = &mut self.transmissions[(number - first_number) as usize];
            let Some(Transmission { cell_index, frame_end, .. }) = *transmission else { continue };
            let has_arrived = bitmap >> (window_end - 1 - number) & 1 == 1;
            if has_arrived || end_number > frame_end {
                *transmission = None;
                self.record_outcome(number, cell_index, has_arrived);
            }
        }
        Ok(())
    }

    fn record_outcome(&mut self, packet_number: u64, cell_index: u64, has_arrived: bool) {
        let Some(offset) = cell_index.checked_sub(self.first_index) else { return };
        let cell = &mut self.cells[offset as usize];
        if has_arrived {
            let buffer = cell.take().map(|cell| cell.bytes);
            self.spare_buffers.extend(buffer);
            self.spare_buffers.truncate(MAX_SPARE_BUFFERS);
            self.lost_indexes.remove(&cell_index);
            while self.cells.pop_front_if(|cell| cell.is_none()).is_some() {
                self.first_index += 1;
            }
        } else if cell.as_ref().is_some_and(|cell| cell.last_packet_number == packet_number) {
            self.lost_indexes.insert(cell_index);
        }
    }

    /// Returns the cell's index.
    fn add_cell(&mut self, bytes: &[u8], is_short: bool) -> u64 {
        let cell_index = self.first_index + self.cells.len() as u64;
        if cell_index.is_multiple_of(PRUNE_INTERVAL_CELLS) {
            self.last_indexes.retain(|_, index| *index >= self.first_index);
        }
        let mut cell =
            SentCell { bytes: self.spare_buffers.pop().unwrap_or_default(), last_packet_number: 0 };
        bytes.clone_into(&mut cell.bytes);
        set_previous_distances(&mut cell.bytes, |circuit_id| {
            // The other side has passed on every cell before the first that is unacknowledged.
            let previous_index = (self.last_indexes.insert(circuit_id, cell_index))
                .filter(|&index| index >= self.first_index);
            previous_index.map_or(0, |index| (cell_index - index) as u16)
        });
        self.cells.push_back(Some(cell));
        self.repeats[usize::from(!is_short)].push_back((self.frame_count, cell_index));
        cell_index
    }

    /// A repeat in the original's frame would be lost with it.
    fn pop_repeat(&mut self) -> Option<u64> {
        for repeats in &mut self.repeats {
            while let Some((_, index)) =
                repeats.pop_front_if(|(frame, _)| *frame < self.frame_count)
            {
                let offset = index.checked_sub(self.first_index);
                if offset.is_some_and(|offset| self.cells[offset as usize].is_some()) {
                    return Some(index);
                }
            }
        }
        None
    }
}
