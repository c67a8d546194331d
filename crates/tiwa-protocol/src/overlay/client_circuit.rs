//! The client's side of one circuit's layers.

use rand::CryptoRng;
use tiwa_crypto::onion::{CircuitBinding, HopKeys, InvalidOnionKey, OnionPublicKey};

use super::cell::{
    CREATE_PAYLOAD_BYTES, CellBody, DATA_PAYLOAD_BYTES, FailureReason, NO_NEXT_HOP,
    add_length_prefix, extract_message, get_create_layer_bytes, get_data_layer_bytes,
    get_reply_status,
};
use crate::directory::PeerId;

pub(super) struct ClientCircuit {
    hops: Vec<(PeerId, HopKeys)>,
}

/// The backward cells hold no reply.
pub(super) enum CircuitError {
    /// The hop before this peer reported that it has no link to it.
    Unreachable(PeerId),
    /// A hop has no capacity.
    Overloaded,
    /// Cells were modified or lost.
    Broken,
}

impl ClientCircuit {
    /// Returns the circuit and all its forward cells. `path` starts at the entry relay and ends at
    /// the member. `build_message` receives the binding of the member's hop.
    pub fn build(
        path: &[(PeerId, OnionPublicKey)],
        build_message: impl FnOnce(&CircuitBinding) -> Vec<u8>,
        rng: &mut impl CryptoRng,
    ) -> Result<(Self, Vec<CellBody>), InvalidOnionKey> {
        let (mut hops, mut pending_layers) = (Vec::new(), Vec::new());
        for (peer_id, onion_key) in path {
            let (pending_layer, keys) = onion_key.start_layer(rng)?;
            hops.push((*peer_id, keys));
            pending_layers.push((*peer_id, pending_layer));
        }
        let (_, member_keys) = hops.last().expect("a path has hops");
        let payloads = add_length_prefix(&build_message(&member_keys.binding));
        let (first_payload, later_payloads) =
            payloads.split_at(payloads.len().min(CREATE_PAYLOAD_BYTES));

        let mut layer = first_payload.to_vec();
        layer.resize(get_create_layer_bytes(path.len()), 0);
        let cell_count = 1 + later_payloads.len().div_ceil(DATA_PAYLOAD_BYTES) as u8;
        let mut next_hop = NO_NEXT_HOP;
        for (peer_id, pending_layer) in pending_layers.into_iter().rev() {
            layer = pending_layer
                .seal_layer(&[&next_hop.to_le_bytes()[..], &[cell_count], &layer].concat());
            next_hop = peer_id.0;
        }
        let mut bodies = vec![CellBody::from_prefix(&[&[0], &layer[..]].concat())];

        for payload in later_payloads.chunks(DATA_PAYLOAD_BYTES) {
            let mut body = CellBody::from_prefix(payload);
            for (hop_index, (_, keys)) in hops.iter_mut().enumerate().rev() {
                keys.forward.seal_cell(&mut body.0[..get_data_layer_bytes(hop_index)]);
            }
            bodies.push(body);
        }
        Ok((Self { hops }, bodies))
    }

    /// Removes every layer from all backward cells, and returns the member's reply.
    pub fn open_reply(mut self, bodies: Vec<CellBody>) -> Result<Vec<u8>, CircuitError> {
        let mut payloads = Vec::with_capacity(bodies.len() * DATA_PAYLOAD_BYTES);
        let mut is_marked = false;
        let expected_status = get_reply_status(bodies.len());
        for mut body in bodies {
            for hop_index in 0..self.hops.len() {
                let layer = &mut body.0[..get_data_layer_bytes(hop_index)];
                self.hops[hop_index]
                    .1
                    .backward
                    .open_cell(layer)
                    .map_err(|_| CircuitError::Broken)?;
                match (layer[get_data_layer_bytes(hop_index + 1)], self.hops.get(hop_index + 1)) {
                    (status, _) if status >= get_reply_status(1) => {
                        is_marked |= status != expected_status
                    }
                    (status, Some(&(next_hop, _)))
                        if status == FailureReason::NextHopUnreachable as u8 =>
                    {
                        return Err(CircuitError::Unreachable(next_hop));
                    }
                    (status, _) if status == FailureReason::Overloaded as u8 => {
                        return Err(CircuitError::Overloaded);
                    }
                    _ => return Err(CircuitError::Broken),
                }
            }
            payloads.extend_from_slice(&body.0[..DATA_PAYLOAD_BYTES]);
        }
        extract_message(&payloads)
            .filter(|_| !is_marked)
            .map(<[u8]>::to_vec)
            .ok_or(CircuitError::Broken)
    }
}
