//! The layout of a padded link's packets: a header and one cell.
//!
//! Packet numbers and cell indexes are sent as their low 16 bits, little-endian.

use super::cell::CELL_BYTES;

/// Length of every packet. With QUIC's header and tag it fits a path MTU of 1,280 bytes.
pub const PACKET_BYTES: usize = HEADER_BYTES + CELL_BYTES;
/// Packets that one acknowledgement reports on.
pub(super) const ACK_WINDOW_PACKETS: u64 = u32::BITS as u64;
/// The packets of a frame take turns in reporting on this many windows.
pub(super) const ACK_WINDOW_COUNT: usize = 16;
/// A sender's newest cell is less than this far from its oldest unacknowledged one.
pub(super) const MAX_CELLS_IN_FLIGHT: usize = 4096;

const HEADER_BYTES: usize = 11;

pub(super) struct PacketHeader {
    pub position: PacketPosition,
    pub acknowledgement: Acknowledgement,
}

#[derive(Clone, Copy)]
pub(super) struct PacketPosition {
    /// Counts all packets of one direction.
    pub packet_number: u16,
    /// Counts the cells that are not dummies. A cell that is sent again keeps its index.
    pub cell_index: u16,
}

#[derive(Clone, Copy)]
pub(super) struct Acknowledgement {
    /// The highest packet number that has arrived, plus 1.
    pub end_number: u16,
    /// The window ends this many windows before `end_number`.
    pub window_index: u8,
    /// Bit 0 is set if the window's last packet has arrived, bit 1 for the one before, and so on.
    pub bitmap: u32,
}

impl PacketHeader {
    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        let PacketPosition { packet_number, cell_index } = self.position;
        let Acknowledgement { end_number, window_index, bitmap } = self.acknowledgement;
        let mut bytes = [0; HEADER_BYTES];
        let numbers = [packet_number, cell_index, end_number];
        bytes[..6].copy_from_slice(numbers.map(u16::to_le_bytes).as_flattened());
        bytes[6..10].copy_from_slice(&bitmap.to_le_bytes());
        bytes[10] = window_index;
        bytes
    }

    pub fn decode(bytes: &[u8; HEADER_BYTES]) -> Self {
        let [packet_number, cell_index, end_number] =
            [0, 2, 4].map(|offset| u16::from_le_bytes([bytes[offset], bytes[offset + 1]]));
        let bitmap = u32::from_le_bytes([bytes[6], bytes[7], bytes[8], bytes[9]]);
        Self {
            position: PacketPosition { packet_number, cell_index },
            acknowledgement: Acknowledgement { end_number, window_index: bytes[10], bitmap },
        }
    }
}

/// Returns the number nearest to `reference` that has these `low_bits`, or `None` if it is negative.
pub(super) fn expand_number(low_bits: u16, reference: u64) -> Option<u64> {
    reference.checked_add_signed(low_bits.wrapping_sub(reference as u16).cast_signed().into())
}
