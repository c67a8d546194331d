//! Runs all hops of a circuit in one call, so that clients can be measured without relays.

use tiwa_crypto::onion::OnionSecretKey;

use super::{
    hop::{Hop, Instruction, find_create_bytes},
    onion_layout::{Onion, ReplyClass, SUCCESS_STATUS, pad_message, remove_padding},
};
use crate::directory::PeerId;

impl Onion {
    /// Returns the reply to this request, or `None` if a hop cannot open its layer.
    #[doc(hidden)]
    pub fn answer_request<'a>(
        &self,
        entry_relay: PeerId,
        find_key: impl Fn(PeerId) -> Option<&'a OnionSecretKey>,
        build_reply: impl FnOnce(&[u8]) -> Vec<u8>,
    ) -> Option<Self> {
        let (mut next_hop, mut request, mut hops) = (Some(entry_relay), self.0.clone(), Vec::new());
        while let Some(peer_id) = next_hop {
            let (create, segments) = request.split_at_checked(find_create_bytes(&request)?)?;
            let (mut hop, instruction) =
                Hop::open_create_layer(create, hops.is_empty(), find_key(peer_id)?).ok()?;
            let mut inner;
            (next_hop, inner) = match instruction {
                Instruction::Extend(peer_id, bytes) => (Some(peer_id), bytes),
                Instruction::Deliver(bytes) => (None, bytes),
            };
            hop.open_request_bytes(segments, |payload| inner.extend_from_slice(payload));
            hops.push(hop);
            request = inner;
        }
        let message = build_reply(&remove_padding(request)?);
        let class = ReplyClass::for_message(message.len());
        let padded = pad_message(&message, class.get_padded_bytes());
        Some(Self(hops.iter_mut().rev().fold(padded, |reply, hop| {
            hop.seal_reply_bytes(class, &reply, SUCCESS_STATUS);
            hop.take_reply()
        })))
    }
}
