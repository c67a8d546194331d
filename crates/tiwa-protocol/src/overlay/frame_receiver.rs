//! Records which packets of a padded link have arrived, and restores the order of each circuit's cells.

use std::collections::{BTreeMap, VecDeque};

use super::{
    cell::{CELL_BYTES, get_circuit_id},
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
    /// Every cell below this index has been passed on. `states` starts here.
    first_index: u64,
    states: VecDeque<CellState>,
    /// Each waiting cell and its index, by the index of the cell that it waits for.
    held_cells: BTreeMap<u64, (u64, Box<[u8]>)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CellState {
    Missing,
    Held,
    Delivered,
}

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

    pub fn receive_packet(
        &mut self,
        position: PacketPosition,
        cell: &[u8],
        mut handle_cell: impl FnMut(&[u8]),
    ) -> Result<(), FrameError> {
        let number = expand_number(position.packet_number, self.end_number);
        self.record_packet(number.ok_or(FrameError::Malformed)?);
        if get_circuit_id(cell).is_none() {
            handle_cell(cell);
            return Ok(());
        }
        let mut index = expand_number(position.cell_index, self.first_index)
            .filter(|&index| index < self.first_index + MAX_CELLS_IN_FLIGHT as u64)
            .ok_or(FrameError::Malformed)?;
        if self.get_state(index) != CellState::Missing {
            handle_cell(&[0; CELL_BYTES]);
            return Ok(());
        }
        let previous_index =
            index.checked_sub(position.previous_distance.into()).ok_or(FrameError::Malformed)?;
        if previous_index < index && self.get_state(previous_index) != CellState::Delivered {
            self.set_state(index, CellState::Held);
            let other_successor = self.held_cells.insert(previous_index, (index, cell.into()));
            return other_successor.map_or(Ok(()), |_| Err(FrameError::Malformed));
        }
        handle_cell(cell);
        self.set_state(index, CellState::Delivered);
        while let Some((next_index, cell)) = self.held_cells.remove(&index) {
            index = next_index;
            handle_cell(&cell);
            self.set_state(index, CellState::Delivered);
        }
        while self.states.pop_front_if(|state| *state == CellState::Delivered).is_some() {
            self.first_index += 1;
        }
        Ok(())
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

    fn get_state(&self, index: u64) -> CellState {
        match index.checked_sub(self.first_index) {
            Some(offset) => self.states.get(offset as usize).copied().unwrap_or(CellState::Missing),
            None => CellState::Delivered,
        }
    }

    fn set_state(&mut self, index: u64, state: CellState) {
        let offset = (index - self.first_index) as usize;
        self.states.resize(self.states.len().max(offset + 1), CellState::Missing);
        self.states[offset] = state;
    }
}
