//! A storage peer's layer of one circuit.

use tiwa_crypto::{
    aead::{DecryptionError, TAG_BYTES},
    onion::{CircuitBinding, HopKeys, OnionSecretKey},
};

use super::onion_layout::{
    CREATE_PAYLOAD_BYTES, HOP_COUNT, INSTRUCTION_BYTES, NO_NEXT_HOP, REPLY_TRAILER_BYTES,
    ReplyClass, RequestClass, SEGMENT_PAYLOAD_BYTES, get_create_bytes,
};
use crate::directory::PeerId;

/// A relay forwards a reply in multiples of this length, so that the boundaries of the chunks that it
/// received do not mark the circuit on the next link.
const REPLY_BLOCK_BYTES: usize = 1024;

pub(super) struct Hop {
    index: usize,
    keys: Box<HopKeys>,
    /// Authenticated, so that no relay can use it to mark a circuit.
    pub request_class: RequestClass,
    /// A reply without its piece is padded to this class, so that no guard sees a failed member.
    pub expected_reply_class: ReplyClass,
    /// The payload of the request's segments that have not been opened.
    remaining_payload_bytes: usize,
    /// The received part of the next segment. `None` after a segment has failed authentication.
    segment: Option<Vec<u8>>,
    /// The class that the reply's first chunk declared.
    pub reply_class: Option<ReplyClass>,
    /// The reply so far, of which the first `encrypted_bytes` have this hop's layer.
    reply: Vec<u8>,
    encrypted_bytes: usize,
}

/// What the HPKE layer tells its hop to do.
pub(super) enum Instruction {
    /// Start a request to this peer with these bytes.
    Extend(PeerId, Vec<u8>),
    /// This peer is the member, and the padded request starts with these bytes.
    Deliver(Vec<u8>),
}

/// Returns the length of the hop index and HPKE layers that `request` starts with, if the index is valid.
pub(super) fn find_create_bytes(request: &[u8]) -> Option<usize> {
    let index = usize::from(*request.first()?);
    (index < HOP_COUNT).then(|| get_create_bytes(index))
}

impl Hop {
    /// Removes this peer's HPKE layer from `create`, whose length is that of [`find_create_bytes`].
    /// Hop 0 must come from a guard, and no other.
    pub fn open_create_layer(
        create: &[u8],
        is_from_guard: bool,
        onion_key: &OnionSecretKey,
    ) -> Result<(Self, Instruction), DecryptionError> {
        let index = usize::from(create[0]);
        if is_from_guard != (index == 0) {
            return Err(DecryptionError);
        }
        let (plaintext, keys) = onion_key.open_layer(&create[1..])?;
        let (&[next_hop @ .., classes], inner) =
            plaintext.split_first_chunk::<INSTRUCTION_BYTES>().ok_or(DecryptionError)?;
        let request_class = RequestClass::from_index(classes & 0xf).ok_or(DecryptionError)?;
        let expected_reply_class = ReplyClass::from_index(classes >> 4).ok_or(DecryptionError)?;
        let hop_count = index + 1;
        let instruction = match u32::from_le_bytes(next_hop) {
            NO_NEXT_HOP if hop_count == HOP_COUNT => Instruction::Deliver(inner.to_vec()),
            peer_id if peer_id != NO_NEXT_HOP && hop_count < HOP_COUNT => {
                Instruction::Extend(PeerId(peer_id), [&[hop_count as u8], inner].concat())
            }
            _ => return Err(DecryptionError),
        };
        let hop = Self {
            index,
            keys: Box::new(keys),
            request_class,
            expected_reply_class,
            remaining_payload_bytes: request_class.get_padded_bytes() - CREATE_PAYLOAD_BYTES,
            segment: Some(Vec::new()),
            reply_class: None,
            reply: Vec::new(),
            encrypted_bytes: 0,
        };
        Ok((hop, instruction))
    }

    pub fn binding(&self) -> &CircuitBinding {
        &self.keys.binding
    }

    /// Whether the next hop is the member.
    pub fn is_exit(&self) -> bool {
        self.index + 2 == HOP_COUNT
    }

    /// Whether every segment of the request has been authenticated.
    pub fn has_whole_request(&self) -> bool {
        self.remaining_payload_bytes == 0
    }

    /// Adds the next `bytes` of the request, and passes each segment that they complete to
    /// `forward_segment`, without this hop's layer. It passes none after one that was modified.
    pub fn open_request_bytes(&mut self, mut bytes: &[u8], mut forward_segment: impl FnMut(&[u8])) {
        while self.remaining_payload_bytes > 0
            && let Some(segment) = &mut self.segment
        {
            let payload_bytes = self.remaining_payload_bytes.min(SEGMENT_PAYLOAD_BYTES);
            let segment_bytes = payload_bytes + (HOP_COUNT - self.index) * TAG_BYTES;
            let Some(missing) = bytes.split_off(..segment_bytes - segment.len()) else {
                return segment.extend_from_slice(bytes);
            };
            segment.extend_from_slice(missing);
            if self.keys.request.open_segment(segment).is_err() {
                self.segment = None;
                return;
            }
            self.remaining_payload_bytes -= payload_bytes;
            forward_segment(&segment[..segment_bytes - TAG_BYTES]);
            segment.clear();
        }
    }

    /// Returns the length that the next hop's part of a reply of `class` still lacks.
    pub fn count_missing_reply_bytes(&self, class: ReplyClass) -> usize {
        class.compute_onion_bytes(self.index + 1).saturating_sub(self.reply.len())
    }

    /// Adds the next `bytes` of a reply of `class`, and returns the further bytes that can leave. The
    /// call that completes the reply appends `status` and the tag, and must be the last.
    pub fn seal_reply_bytes(&mut self, class: ReplyClass, bytes: &[u8], status: u8) -> &[u8] {
        let (start, missing_bytes) = (self.encrypted_bytes, self.count_missing_reply_bytes(class));
        self.reply_class = Some(class);
        if bytes.len() >= REPLY_BLOCK_BYTES.min(missing_bytes) {
            self.reply.reserve_exact(missing_bytes + REPLY_TRAILER_BYTES);
        }
        self.reply.extend_from_slice(&bytes[..bytes.len().min(missing_bytes)]);
        let (cipher, is_member) = (&self.keys.reply, self.index + 1 == HOP_COUNT);
        if bytes.len() >= missing_bytes {
            self.reply.push(status);
            match is_member {
                true => cipher.seal_member_layer(&mut self.reply),
                false => cipher.finish_relay_layer(&mut self.reply, start),
            }
            self.encrypted_bytes = self.reply.len();
        } else if !is_member {
            self.encrypted_bytes = self.reply.len() / REPLY_BLOCK_BYTES * REPLY_BLOCK_BYTES;
            cipher.apply_keystream(&mut self.reply[..self.encrypted_bytes], start);
        }
        &self.reply[start..self.encrypted_bytes]
    }

    /// Returns the complete reply, with this hop's layer.
    pub fn take_reply(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.reply)
    }
}
