//! A storage peer's layer of one circuit.

use tiwa_crypto::{
    aead::DecryptionError,
    onion::{CircuitBinding, HopKeys, OnionSecretKey},
};

use super::cell::{
    CREATE_PAYLOAD_BYTES, CellBody, DATA_PAYLOAD_BYTES, FailureReason, HOP_COUNT,
    MAX_CELLS_PER_MESSAGE, NO_NEXT_HOP, add_length_prefix, get_create_layer_bytes,
    get_data_layer_bytes, get_reply_status,
};
use crate::directory::PeerId;

pub(super) struct Hop {
    index: usize,
    keys: HopKeys,
    /// Authenticated, so that no relay can use it to mark a circuit.
    pub request_cell_count: usize,
}

/// What a create cell tells its hop to do.
pub(super) enum Instruction {
    /// Send this create cell to this peer.
    Extend(PeerId, CellBody),
    /// This peer is the member, and the request starts with this payload.
    Deliver(Vec<u8>),
}

impl Hop {
    /// Removes this peer's layer from a create cell. Hop 0 must come from a guard, and no other.
    pub fn open_create_cell(
        body: &CellBody,
        is_from_guard: bool,
        onion_key: &OnionSecretKey,
    ) -> Result<(Self, Instruction), DecryptionError> {
        let index = usize::from(body.0[0]);
        if index >= HOP_COUNT || is_from_guard != (index == 0) {
            return Err(DecryptionError);
        }
        let (plaintext, keys) = onion_key.open_layer(&body.0[1..=get_create_layer_bytes(index)])?;
        let (&[next_hop @ .., cell_count], inner) =
            plaintext.split_first_chunk::<5>().ok_or(DecryptionError)?;
        let request_cell_count = usize::from(cell_count).clamp(1, MAX_CELLS_PER_MESSAGE);
        let hop_count = index + 1;
        let instruction = match u32::from_le_bytes(next_hop) {
            NO_NEXT_HOP if hop_count == HOP_COUNT => {
                Instruction::Deliver(inner[..CREATE_PAYLOAD_BYTES].to_vec())
            }
            peer_id if peer_id != NO_NEXT_HOP && hop_count < HOP_COUNT => Instruction::Extend(
                PeerId(peer_id),
                CellBody::from_prefix(&[&[hop_count as u8], inner].concat()),
            ),
            _ => return Err(DecryptionError),
        };
        Ok((Self { index, keys, request_cell_count }, instruction))
    }

    pub fn binding(&self) -> &CircuitBinding {
        &self.keys.binding
    }

    /// Removes this hop's layer from the next forward cell.
    pub fn open_forward_cell(&mut self, body: &mut CellBody) -> Result<(), DecryptionError> {
        if 1 + self.keys.forward.cell_count() >= self.request_cell_count {
            return Err(DecryptionError);
        }
        self.keys.forward.open_cell(&mut body.0[..get_data_layer_bytes(self.index)])?;
        body.0[get_data_layer_bytes(self.index + 1)..].fill(0);
        Ok(())
    }

    /// Adds this hop's layer to the next cell of a reply that declares `cell_count` cells.
    pub fn seal_backward_cell(
        &mut self,
        body: &mut CellBody,
        cell_count: usize,
        failure: Option<FailureReason>,
    ) {
        let status_offset = get_data_layer_bytes(self.index + 1);
        body.0[status_offset..].fill(0);
        body.0[status_offset] = failure.map_or(get_reply_status(cell_count), |reason| reason as u8);
        self.keys.backward.seal_cell(&mut body.0[..get_data_layer_bytes(self.index)]);
    }

    /// Number of backward cells so far.
    pub fn backward_cell_count(&self) -> usize {
        self.keys.backward.cell_count()
    }
}

/// Splits a member's reply into unencrypted bodies.
pub(super) fn split_reply(message: &[u8]) -> Vec<CellBody> {
    add_length_prefix(message).chunks(DATA_PAYLOAD_BYTES).map(CellBody::from_prefix).collect()
}
