//! The layout of cells and frames.
//!
//! A cell is a kind (1 byte), a circuit ID (4) and a body (1,175). A frame is a fixed number of
//! cells. The layer of hop `i` covers a prefix of the body that is shorter for each further hop,
//! and every hop zeroes the rest, so no unauthenticated byte passes an honest relay.

use std::fmt;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;
use tiwa_crypto::{aead::TAG_BYTES, onion::HPKE_OVERHEAD_BYTES};

/// Length of a cell.
pub const CELL_BYTES: usize = 1180;
/// Longest request or reply that a circuit carries.
pub const MAX_MESSAGE_BYTES: usize =
    CREATE_PAYLOAD_BYTES + (MAX_CELLS_PER_MESSAGE - 1) * DATA_PAYLOAD_BYTES - LENGTH_PREFIX_BYTES;

/// The storage peers of a circuit: the entry, middle and exit relays, and the member.
pub(super) const HOP_COUNT: usize = 4;
/// Most cells in each direction of a circuit.
pub const MAX_CELLS_PER_MESSAGE: usize = 15;
pub(super) const BODY_BYTES: usize = CELL_BYTES - HEADER_BYTES;
/// Message bytes in a circuit's first cell.
pub(super) const CREATE_PAYLOAD_BYTES: usize = get_create_layer_bytes(HOP_COUNT);
/// Message bytes in every cell but a circuit's first.
pub const DATA_PAYLOAD_BYTES: usize = get_data_layer_bytes(HOP_COUNT);
/// The next-hop field of the layer for the member.
pub(super) const NO_NEXT_HOP: u32 = u32::MAX;

const HEADER_BYTES: usize = 1 + size_of::<u32>();
const LENGTH_PREFIX_BYTES: usize = size_of::<u16>();

/// Length of the HPKE layer of hop `hop_index`. In the body it follows one byte with `hop_index`.
/// Its plaintext is the next hop's peer ID, the request's cell count and the next layer.
pub(super) const fn get_create_layer_bytes(hop_index: usize) -> usize {
    BODY_BYTES - 1 - hop_index * (HPKE_OVERHEAD_BYTES + size_of::<u32>() + 1)
}

/// Length of the AEAD layer of hop `hop_index`: the next layer, a status byte and a tag. A backward
/// status is [`get_reply_status`], or the [`FailureReason`] with which this hop ends the circuit.
pub(super) const fn get_data_layer_bytes(hop_index: usize) -> usize {
    BODY_BYTES - hop_index * (1 + TAG_BYTES)
}

/// Tells the client which length a hop saw declared, so a relay that marks a reply with a wrong one
/// breaks the circuit.
pub(super) fn get_reply_status(cell_count: usize) -> u8 {
    0x10 + cell_count as u8
}

/// Names a circuit on one link. The side that is nearer to the client draws it at random.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CircuitId(pub [u8; 4]);

impl CircuitId {
    /// Draws an ID for which `is_used` is false.
    pub(super) fn generate_unused(
        rng: &mut impl rand::CryptoRng,
        is_used: impl Fn(Self) -> bool,
    ) -> Self {
        loop {
            let circuit_id = Self(rng.next_u32().to_le_bytes());
            if !is_used(circuit_id) {
                return circuit_id;
            }
        }
    }
}

impl fmt::Debug for CircuitId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CircuitId(redacted)")
    }
}

/// The encrypted part of a cell.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellBody(pub Box<ByteArray<BODY_BYTES>>);

impl CellBody {
    /// Builds a body that starts with `prefix` and continues with zeros.
    pub(super) fn from_prefix(prefix: &[u8]) -> Self {
        let mut body = Self(Box::new(ByteArray::new([0; BODY_BYTES])));
        body.0[..prefix.len()].copy_from_slice(prefix);
        body
    }
}

impl fmt::Debug for CellBody {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CellBody(redacted)")
    }
}

/// Why a guard or a relay ended a circuit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureReason {
    /// It has no working link to the next hop.
    NextHopUnreachable = 1,
    /// A queue or a rate limit is exceeded.
    Overloaded = 2,
    /// No reply arrived within the circuit's lifetime.
    Expired = 3,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CellKind {
    Create,
    Forward,
    LastBackward,
    /// Any but the last cell of a reply that has this many.
    Backward(usize),
}

impl CellKind {
    /// Byte 0 is a dummy.
    fn from_byte(byte: u8) -> Option<Self> {
        match byte {
            1 => Some(Self::Create),
            2 => Some(Self::Forward),
            0x11 => Some(Self::LastBackward),
            0x12..=0x1f => Some(Self::Backward(usize::from(byte - 0x10))),
            _ => None,
        }
    }

    fn to_byte(self) -> u8 {
        match self {
            Self::Create => 1,
            Self::Forward => 2,
            Self::LastBackward => 0x11,
            Self::Backward(cell_count) => 0x10 + cell_count as u8,
        }
    }
}

pub(super) struct Cell {
    pub kind: CellKind,
    pub circuit_id: CircuitId,
    pub body: CellBody,
}

/// Encodes `cells` and pads with dummies to `cells_per_frame`.
pub(super) fn encode_frame(cells: impl Iterator<Item = Cell>, cells_per_frame: usize) -> Vec<u8> {
    let mut frame = Vec::with_capacity(cells_per_frame * CELL_BYTES);
    for cell in cells {
        frame.push(cell.kind.to_byte());
        frame.extend_from_slice(&cell.circuit_id.0);
        frame.extend_from_slice(&cell.body.0[..]);
    }
    frame.resize(cells_per_frame * CELL_BYTES, 0);
    frame
}

/// Iterates over the cells of `frame`, skipping dummies, unknown kinds and a truncated cell.
pub(super) fn decode_frame(frame: &[u8]) -> impl Iterator<Item = Cell> {
    frame.chunks_exact(CELL_BYTES).filter_map(|cell| {
        let kind = CellKind::from_byte(cell[0])?;
        let (circuit_id, body) = cell[1..].split_first_chunk()?;
        Some(Cell { kind, circuit_id: CircuitId(*circuit_id), body: CellBody::from_prefix(body) })
    })
}

/// Returns the circuit of an encoded cell, or `None` for a dummy.
pub(super) fn get_circuit_id(cell: &[u8]) -> Option<CircuitId> {
    let &[kind, circuit_id @ ..] = cell.first_chunk::<HEADER_BYTES>()?;
    CellKind::from_byte(kind).map(|_| CircuitId(circuit_id))
}

/// Returns the bytes that the payloads of a message's cells hold, before padding.
pub(super) fn add_length_prefix(message: &[u8]) -> Vec<u8> {
    assert!(
        message.len() <= MAX_MESSAGE_BYTES,
        "a message of {} bytes exceeds a circuit",
        message.len()
    );
    [&(message.len() as u16).to_le_bytes(), message].concat()
}

/// Returns the message once `payloads` holds all of it.
pub(super) fn extract_message(payloads: &[u8]) -> Option<&[u8]> {
    let (length, remainder) = payloads.split_first_chunk::<LENGTH_PREFIX_BYTES>()?;
    remainder.get(..usize::from(u16::from_le_bytes(*length)))
}
