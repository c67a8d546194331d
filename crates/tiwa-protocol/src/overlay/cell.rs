//! The layout of cells and frames.
//!
//! A frame is a fixed number of cells. A cell is a sequence of chunks, followed by zeros. A chunk is a
//! header and the next bytes of one circuit's request or reply, which may be split at any offset.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::onion_layout::ReplyClass;

/// Length of a cell.
pub const CELL_BYTES: usize = 1182;
/// Most cells that a request or reply fills.
pub const MAX_CELLS_PER_MESSAGE: usize = 15;
/// A chunk's kind (1 byte), circuit ID (4), payload length (2) and previous distance (2).
pub const CHUNK_HEADER_BYTES: usize = 9;

const PREVIOUS_DISTANCE_OFFSET: usize = 7;
const FIRST_BACKWARD_KIND: u8 = 0x10;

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
pub(super) enum ChunkKind {
    /// The start of a request.
    Create,
    /// Any later part of a request.
    Forward,
    /// Any part of a reply.
    Backward(ReplyClass),
}

impl ChunkKind {
    /// Byte 0 ends a cell's chunks.
    fn from_byte(byte: u8) -> Option<Self> {
        match byte {
            1 => Some(Self::Create),
            2 => Some(Self::Forward),
            _ => ReplyClass::from_index(byte.checked_sub(FIRST_BACKWARD_KIND)?).map(Self::Backward),
        }
    }

    fn to_byte(self) -> u8 {
        match self {
            Self::Create => 1,
            Self::Forward => 2,
            Self::Backward(class) => FIRST_BACKWARD_KIND + class.to_index(),
        }
    }

    /// Returns the kind of the chunk that follows one of this kind.
    pub fn to_continuation(self) -> Self {
        if self == Self::Create { Self::Forward } else { self }
    }
}

/// A part of one message.
#[derive(Clone, Copy)]
pub(super) struct Chunk<'a> {
    pub kind: ChunkKind,
    pub circuit_id: CircuitId,
    pub payload: &'a [u8],
}

/// A chunk in a received cell.
pub(super) struct DecodedChunk<'a> {
    pub chunk: Chunk<'a>,
    /// From the cell's index on its link back to that of the circuit's previous chunk, or 0.
    pub previous_distance: u16,
    /// The header and the payload.
    pub bytes: &'a [u8],
}

/// Returns the bytes of chunks, each with one header, that fit `cell_count` cells in any order.
pub(super) fn compute_frame_capacity(cell_count: usize) -> usize {
    cell_count * CELL_BYTES - cell_count.saturating_sub(1) * CHUNK_HEADER_BYTES
}

/// Appends `chunk` to the cells in `frame`, and splits it where a cell ends.
pub(super) fn append_chunk(frame: &mut Vec<u8>, mut chunk: Chunk) {
    while !chunk.payload.is_empty() {
        let free_bytes = CELL_BYTES - frame.len() % CELL_BYTES;
        if free_bytes <= CHUNK_HEADER_BYTES {
            frame.resize(frame.len() + free_bytes, 0);
            continue;
        }
        let payload_bytes = chunk.payload.len().min(free_bytes - CHUNK_HEADER_BYTES);
        let (payload, remainder) = chunk.payload.split_at(payload_bytes);
        frame.push(chunk.kind.to_byte());
        frame.extend_from_slice(&chunk.circuit_id.0);
        frame.extend_from_slice(&(payload_bytes as u16).to_le_bytes());
        frame.extend_from_slice(&[0; 2]);
        frame.extend_from_slice(payload);
        (chunk.kind, chunk.payload) = (chunk.kind.to_continuation(), remainder);
    }
}

/// Decodes the chunk at the start of `bytes`. Returns `None` for padding, an unknown kind, and an
/// empty or truncated payload.
pub(super) fn decode_chunk(bytes: &[u8]) -> Option<DecodedChunk<'_>> {
    let &[kind, circuit_id @ .., length_low, length_high, distance_low, distance_high] =
        bytes.first_chunk::<CHUNK_HEADER_BYTES>()?;
    let kind = ChunkKind::from_byte(kind)?;
    let payload_bytes = usize::from(u16::from_le_bytes([length_low, length_high]));
    let bytes = bytes.get(..CHUNK_HEADER_BYTES + payload_bytes).filter(|_| payload_bytes > 0)?;
    let chunk =
        Chunk { kind, circuit_id: CircuitId(circuit_id), payload: &bytes[CHUNK_HEADER_BYTES..] };
    let previous_distance = u16::from_le_bytes([distance_low, distance_high]);
    Some(DecodedChunk { chunk, previous_distance, bytes })
}

/// Iterates over the chunks of `cell`, up to the first bytes that are none.
pub(super) fn iter_chunks(mut cell: &[u8]) -> impl Iterator<Item = DecodedChunk<'_>> {
    std::iter::from_fn(move || {
        decode_chunk(cell).inspect(|decoded| cell = &cell[decoded.bytes.len()..])
    })
}

/// Sets the previous distance of each chunk in `cell` to what `get_distance` returns for its circuit.
pub(super) fn set_previous_distances(
    mut cell: &mut [u8],
    mut get_distance: impl FnMut(CircuitId) -> u16,
) {
    while let Some(DecodedChunk { chunk, bytes, .. }) = decode_chunk(cell) {
        let (distance, chunk_bytes) = (get_distance(chunk.circuit_id), bytes.len());
        cell[PREVIOUS_DISTANCE_OFFSET..CHUNK_HEADER_BYTES].copy_from_slice(&distance.to_le_bytes());
        cell = &mut cell[chunk_bytes..];
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn chunks_within_the_capacity_fit_the_frame_and_decode() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for cell_count in (1..=5).cycle().take(2000) {
            let (mut frame, mut expected) = (Vec::new(), Vec::new());
            let mut free_bytes = compute_frame_capacity(cell_count);
            while free_bytes > CHUNK_HEADER_BYTES {
                let length = rng.random_range(1..1500).min(free_bytes - CHUNK_HEADER_BYTES);
                let (circuit_id, payload) = (CircuitId(rng.random()), vec![rng.random(); length]);
                append_chunk(
                    &mut frame,
                    Chunk { kind: ChunkKind::Create, circuit_id, payload: &payload },
                );
                expected.push((circuit_id, payload));
                free_bytes -= CHUNK_HEADER_BYTES + length;
            }
            assert!(frame.len() <= cell_count * CELL_BYTES);
            let mut messages = Vec::<(CircuitId, Vec<u8>)>::new();
            for DecodedChunk { chunk, .. } in frame.chunks(CELL_BYTES).flat_map(iter_chunks) {
                match chunk.kind {
                    ChunkKind::Create => messages.push((chunk.circuit_id, chunk.payload.to_vec())),
                    _ => messages.last_mut().unwrap().1.extend(chunk.payload),
                }
            }
            assert!(messages == expected);
        }
    }
}
