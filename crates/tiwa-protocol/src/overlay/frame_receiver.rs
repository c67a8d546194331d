//! Records which packets of a padded link have arrived, and restores the order of each circuit's chunks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::{
    cell::{CELL_BYTES, CircuitId, DecodedChunk, decode_chunk, iter_chunks},
    frame_codec::FrameError,
    packet::{
        ACK_WINDOW_COUNT, Acknowledgement, MAX_CELLS_IN_FLIGHT, PacketPosition, expand_number,
    },
};

#[derive(Default)]
pub(super) struct FrameReceiver {
    /// The highest packet number that has arrived, plus 1.
    end_number: u64,
    /// The bitmap of each acknowledgement window.
    bitmaps: [u32; ACK_WINDOW_COUNT],
    /// `end_number` when the loss was last taken, and the packets that have arrived since.
    period_start_number: u64,
    period_packet_count: u64,
    /// Every cell below this index has been passed on. `arrivals` starts here.
    first_index: u64,
    arrivals: VecDeque<bool>,
    /// Each waiting chunk and its cell's index, by the cell and the circuit that it waits for.
    held_chunks: BTreeMap<ChunkKey, (u64, Box<[u8]>)>,
    /// The own cell and the circuit of each of those.
    held_keys: BTreeSet<ChunkKey>,
}

/// A cell's index and a circuit.
type ChunkKey = (u64, CircuitId);

impl FrameReceiver {
    /// Returns the acknowledgement for the packet at `packet_index` in a frame.
    pub fn build_acknowledgement(&self, packet_index: usize) -> Acknowledgement {
        let window_index = packet_index % ACK_WINDOW_COUNT;
        Acknowledgement {
            end_number: self.end_number as u16,
            window_index: window_index as u8,
            bitmap: self.bitmaps[window_index],
        }
    }

    /// Returns the share of the packets since the previous call that have not arrived.
    pub fn take_loss_percent(&mut self) -> u64 {
        let sent_count = self.end_number - self.period_start_number;
        let lost_count = sent_count.saturating_sub(self.period_packet_count);
        (self.period_start_number, self.period_packet_count) = (self.end_number, 0);
        100 * lost_count / sent_count.max(1)
    }

    /// Passes each byte of `cell` to `handle_bytes` once, in runs of whole chunks or of padding.
    pub fn receive_packet(
        &mut self,
        position: PacketPosition,
        cell: &[u8],
        mut handle_bytes: impl FnMut(&[u8]),
    ) -> Result<(), FrameError> {
        let number = expand_number(position.packet_number, self.end_number);
        self.record_packet(number.ok_or(FrameError::Malformed)?);
        if decode_chunk(cell).is_none() {
            handle_bytes(cell);
            return Ok(());
        }
        let index = expand_number(position.cell_index, self.first_index)
            .filter(|&index| index < self.first_index + MAX_CELLS_IN_FLIGHT as u64)
            .ok_or(FrameError::Malformed)?;
        if self.has_arrived(index) {
            handle_bytes(&[0; CELL_BYTES]);
            return Ok(());
        }
        let (mut run_start, mut offset) = (0, 0);
        for DecodedChunk { chunk, previous_distance, bytes } in iter_chunks(cell) {
            let previous_index =
                index.checked_sub(previous_distance.into()).ok_or(FrameError::Malformed)?;
            let previous_key = (previous_index, chunk.circuit_id);
            if previous_index < index
                && (!self.has_arrived(previous_index) || self.held_keys.contains(&previous_key))
            {
                if self.held_chunks.insert(previous_key, (index, bytes.into())).is_some() {
                    return Err(FrameError::Malformed);
                }
                self.held_keys.insert((index, chunk.circuit_id));
                handle_bytes(&cell[run_start..offset]);
                run_start = offset + bytes.len();
            }
            offset += bytes.len();
        }
        handle_bytes(&cell[run_start..]);
        self.record_arrival(index);
        self.release_successors(index, handle_bytes);
        Ok(())
    }

    /// Passes on the chunks that waited only for the cell at `index`, and those that follow them.
    fn release_successors(&mut self, index: u64, mut handle_bytes: impl FnMut(&[u8])) {
        let keys = (index, CircuitId([0; 4]))..=(index, CircuitId([u8::MAX; 4]));
        let keys = self.held_chunks.range(keys).map(|(&key, _)| key);
        for mut key in Vec::from_iter(keys.filter(|key| !self.held_keys.contains(key))) {
            while let Some((next_index, bytes)) = self.held_chunks.remove(&key) {
                key.0 = next_index;
                self.held_keys.remove(&key);
                handle_bytes(&bytes);
            }
        }
    }

    fn record_packet(&mut self, number: u64) {
        self.period_packet_count += 1;
        let mut shift = (number + 1).saturating_sub(self.end_number);
        self.end_number += shift;
        shift = shift.min(u64::from(u32::BITS) * ACK_WINDOW_COUNT as u64);
        while shift > 0 {
            let (step, mut carry) = (shift.min(u32::BITS.into()), 0);
            for bitmap in &mut self.bitmaps {
                let shifted = u64::from(*bitmap) << step | carry;
                (*bitmap, carry) = (shifted as u32, shifted >> u32::BITS);
            }
            shift -= step;
        }
        let age = (self.end_number - 1 - number) as usize;
        if let Some(bitmap) = self.bitmaps.get_mut(age / u32::BITS as usize) {
            *bitmap |= 1 << (age % u32::BITS as usize);
        }
    }

    fn has_arrived(&self, index: u64) -> bool {
        let offset = index.checked_sub(self.first_index);
        offset.is_none_or(|offset| self.arrivals.get(offset as usize) == Some(&true))
    }

    fn record_arrival(&mut self, index: u64) {
        let offset = (index - self.first_index) as usize;
        self.arrivals.resize(self.arrivals.len().max(offset + 1), false);
        self.arrivals[offset] = true;
        while self.arrivals.pop_front_if(|has_arrived| *has_arrived).is_some() {
            self.first_index += 1;
        }
    }
}
