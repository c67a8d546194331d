//! The client's side of one circuit's layers.

use rand::CryptoRng;
use tiwa_crypto::{
    aead::TAG_BYTES,
    onion::{CircuitBinding, HopKeys, InvalidOnionKey, OnionPublicKey},
};

use super::{
    cell::FailureReason,
    early_reply::EarlyReplyKey,
    onion_layout::{
        CREATE_PAYLOAD_BYTES, NO_NEXT_HOP, Onion, ReplyClass, RequestClass, SEGMENT_PAYLOAD_BYTES,
        SUCCESS_STATUS, pad_message, remove_padding,
    },
};
use crate::directory::PeerId;

pub(super) struct ClientCircuit {
    hops: Vec<(PeerId, HopKeys)>,
}

/// The returned onion holds no reply.
pub(super) enum CircuitError {
    /// The hop before this peer reported that it has no link to it.
    Unreachable(PeerId),
    /// A hop has no capacity.
    Overloaded,
    /// Bytes were modified or lost.
    Broken,
}

impl ClientCircuit {
    /// Returns the circuit and its request. `path` starts at the entry relay and ends at the member.
    /// `build_message` receives the binding of the member's hop.
    pub fn build(
        path: &[(PeerId, OnionPublicKey)],
        build_message: impl FnOnce(&CircuitBinding) -> Vec<u8>,
        (expects_piece, reply_class): (bool, ReplyClass),
        rng: &mut impl CryptoRng,
    ) -> Result<(Self, Onion), InvalidOnionKey> {
        let (mut hops, mut pending_layers) = (Vec::new(), Vec::new());
        for (peer_id, onion_key) in path {
            let (pending_layer, keys) = onion_key.start_layer(rng)?;
            hops.push((*peer_id, keys));
            pending_layers.push((*peer_id, pending_layer));
        }
        let (_, member_keys) = hops.last().expect("a path has hops");
        let message = build_message(&member_keys.binding);
        let class = RequestClass::for_message(message.len(), expects_piece);
        let padded = pad_message(&message, class.get_padded_bytes());
        let (first_payload, later_payloads) = padded.split_at(CREATE_PAYLOAD_BYTES);

        let (mut layer, mut next_hop) = (first_payload.to_vec(), NO_NEXT_HOP);
        for (later_count, (peer_id, pending_layer)) in pending_layers.into_iter().rev().enumerate()
        {
            let reply_index = if later_count < 2 { reply_class.to_index() } else { 0 };
            let classes = reply_index << 4 | class.to_index();
            layer = pending_layer
                .seal_layer(&[&next_hop.to_le_bytes()[..], &[classes], &layer].concat());
            next_hop = peer_id.0;
        }
        let mut onion = Vec::with_capacity(class.compute_onion_bytes(0));
        onion.push(0);
        onion.extend_from_slice(&layer);

        for payload in later_payloads.chunks(SEGMENT_PAYLOAD_BYTES) {
            let start = onion.len();
            onion.extend_from_slice(payload);
            for (_, keys) in hops.iter_mut().rev() {
                onion.extend_from_slice(&[0; TAG_BYTES]);
                keys.request.seal_segment(&mut onion[start..]);
            }
        }
        Ok((Self { hops }, Onion(onion)))
    }

    /// Returns the reply in an early reply, unless that is a dummy.
    pub fn open_early_reply(&self, ciphertext: &[u8]) -> Option<Onion> {
        EarlyReplyKey::new(&self.hops[0].1.binding).open_reply(ciphertext)
    }

    /// Removes every layer, and returns the member's reply. Each tag covers the length that its hop
    /// saw, so a relay that marks a reply with another length breaks the circuit.
    pub fn open_reply(self, Onion(mut bytes): Onion) -> Result<Vec<u8>, CircuitError> {
        for (hop_index, (_, keys)) in self.hops.iter().enumerate() {
            let next_hop = self.hops.get(hop_index + 1).map(|&(peer_id, _)| peer_id);
            match next_hop {
                Some(_) => keys.reply.open_relay_layer(&mut bytes),
                None => keys.reply.open_member_layer(&mut bytes),
            }
            .map_err(|_| CircuitError::Broken)?;
            match (bytes.pop(), next_hop) {
                (Some(SUCCESS_STATUS), _) => {}
                (Some(status), Some(next_hop))
                    if status == FailureReason::NextHopUnreachable as u8 =>
                {
                    return Err(CircuitError::Unreachable(next_hop));
                }
                (Some(status), _) if status == FailureReason::Overloaded as u8 => {
                    return Err(CircuitError::Overloaded);
                }
                _ => return Err(CircuitError::Broken),
            }
        }
        remove_padding(bytes).ok_or(CircuitError::Broken)
    }
}
