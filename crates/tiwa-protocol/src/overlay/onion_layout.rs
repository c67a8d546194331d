//! The padded lengths of requests and replies, and the layers around them.
//!
//! A request is a hop index, one HPKE layer for each remaining hop around its first bytes, and segments
//! with one tag for each remaining hop. A reply gains a status and a tag at each hop.

use std::fmt;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{aead::TAG_BYTES, onion::HPKE_OVERHEAD_BYTES};

use super::cell::CELL_BYTES;

/// Longest request or reply that a circuit carries.
pub const MAX_MESSAGE_BYTES: usize = MAX_PADDED_BYTES - LENGTH_PREFIX_BYTES;
/// Length of the shortest request on an unpadded link.
pub const MIN_REQUEST_BYTES: usize = get_create_bytes(0);

/// The storage peers of a circuit: the entry, middle and exit relays, and the member.
pub(super) const HOP_COUNT: usize = 4;
/// The bytes of a request that lie inside its HPKE layers.
pub(super) const CREATE_PAYLOAD_BYTES: usize = 160;
/// A relay authenticates and forwards the rest of a request in segments of this payload.
pub(super) const SEGMENT_PAYLOAD_BYTES: usize = 2048;
/// The start of an HPKE layer's plaintext: the next hop's peer ID, and a byte with the [`RequestClass`]
/// in its low half. For the exit relay and the member, the high half is the expected [`ReplyClass`].
pub(super) const INSTRUCTION_BYTES: usize = size_of::<u32>() + 1;
/// The next-hop field of the layer for the member.
pub(super) const NO_NEXT_HOP: u32 = u32::MAX;
/// What each hop appends to a reply: a status and a tag.
pub(super) const REPLY_TRAILER_BYTES: usize = 1 + TAG_BYTES;
/// The status of a hop that reports no [`super::FailureReason`].
pub(super) const SUCCESS_STATUS: u8 = 0;

pub(super) const LENGTH_PREFIX_BYTES: usize = size_of::<u16>();
const MAX_PADDED_BYTES: usize = 16_460;

/// The first length is for the read of a piece, and the second for every other request without one. Each
/// further length holds a piece of some size classes with the longest header, with or without a token.
/// `journal/compact-format.md` derives them.
const REQUEST_LENGTHS: [usize; 11] = [
    CREATE_PAYLOAD_BYTES,
    864,
    2176,
    3408,
    4224,
    5872,
    7504,
    10_784,
    14_416,
    15_552,
    MAX_PADDED_BYTES,
];
/// The first length is for every reply without a piece. The others leave room for a carried header.
const REPLY_LENGTHS: [usize; 11] =
    [656, 1984, 3216, 4032, 5680, 7312, 10_592, 14_416, 15_472, 16_112, MAX_PADDED_BYTES];

/// A whole request or reply with its layers, as the unpadded links carry it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Onion(#[serde(with = "serde_bytes")] pub Vec<u8>);

impl Onion {
    /// Returns its length in cells, rounded up, and at least 1.
    pub fn count_cells(&self) -> usize {
        self.0.len().div_ceil(CELL_BYTES).max(1)
    }
}

impl fmt::Debug for Onion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Onion(redacted)")
    }
}

/// The padded length of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestClass(u8);

/// The padded length of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReplyClass(u8);

impl RequestClass {
    const CONTROL: Self = Self(1);

    /// Returns the class of a request of `message_bytes`. Only one that `expects_piece` may be shorter
    /// than a commit, since its reply shows that it is a read.
    pub fn for_message(message_bytes: usize, expects_piece: bool) -> Self {
        let class = Self(find_length_index(&REQUEST_LENGTHS, message_bytes));
        if expects_piece { class } else { class.max(Self::CONTROL) }
    }

    pub(super) fn from_index(index: u8) -> Option<Self> {
        REQUEST_LENGTHS.get(usize::from(index)).map(|_| Self(index))
    }

    pub(super) fn to_index(self) -> u8 {
        self.0
    }

    pub(super) fn get_padded_bytes(self) -> usize {
        REQUEST_LENGTHS[usize::from(self.0)]
    }

    /// Returns the request's length when it reaches hop `hop_index`.
    pub fn compute_onion_bytes(self, hop_index: usize) -> usize {
        let later_bytes = self.get_padded_bytes() - CREATE_PAYLOAD_BYTES;
        let tag_count = later_bytes.div_ceil(SEGMENT_PAYLOAD_BYTES) * (HOP_COUNT - hop_index);
        get_create_bytes(hop_index) + later_bytes + tag_count * TAG_BYTES
    }

    /// Returns the request's [`Onion::count_cells`].
    pub fn count_cells(self) -> usize {
        self.compute_onion_bytes(0).div_ceil(CELL_BYTES)
    }
}

impl ReplyClass {
    pub(super) const CONTROL: Self = Self(0);

    /// Returns the class of a reply of `message_bytes`.
    pub fn for_message(message_bytes: usize) -> Self {
        Self(find_length_index(&REPLY_LENGTHS, message_bytes))
    }

    pub(super) fn from_index(index: u8) -> Option<Self> {
        REPLY_LENGTHS.get(usize::from(index)).map(|_| Self(index))
    }

    pub(super) fn to_index(self) -> u8 {
        self.0
    }

    pub(super) fn get_padded_bytes(self) -> usize {
        REPLY_LENGTHS[usize::from(self.0)]
    }

    /// Returns the reply's length when it leaves hop `hop_index`.
    pub fn compute_onion_bytes(self, hop_index: usize) -> usize {
        self.get_padded_bytes() + (HOP_COUNT - hop_index) * REPLY_TRAILER_BYTES
    }

    /// Returns the reply's [`Onion::count_cells`].
    pub fn count_cells(self) -> usize {
        self.compute_onion_bytes(0).div_ceil(CELL_BYTES)
    }
}

/// Returns the length of the hop index and the HPKE layers that reach hop `hop_index`.
pub(super) const fn get_create_bytes(hop_index: usize) -> usize {
    1 + (HOP_COUNT - hop_index) * (HPKE_OVERHEAD_BYTES + INSTRUCTION_BYTES) + CREATE_PAYLOAD_BYTES
}

fn find_length_index(lengths: &[usize], message_bytes: usize) -> u8 {
    assert!(
        message_bytes <= MAX_MESSAGE_BYTES,
        "a message of {message_bytes} bytes exceeds a circuit"
    );
    lengths.partition_point(|&length| length < LENGTH_PREFIX_BYTES + message_bytes) as u8
}

/// Returns the length of `message`, its bytes, and zeros up to `padded_bytes`.
pub(super) fn pad_message(message: &[u8], padded_bytes: usize) -> Vec<u8> {
    let mut padded = Vec::with_capacity(padded_bytes + REPLY_TRAILER_BYTES);
    padded.extend_from_slice(&(message.len() as u16).to_le_bytes());
    padded.extend_from_slice(message);
    padded.resize(padded_bytes, 0);
    padded
}

/// Reverses [`pad_message`].
pub(super) fn remove_padding(mut padded: Vec<u8>) -> Option<Vec<u8>> {
    let end = LENGTH_PREFIX_BYTES + usize::from(u16::from_le_bytes(*padded.first_chunk()?));
    padded.get(..end)?;
    padded.truncate(end);
    padded.drain(..LENGTH_PREFIX_BYTES);
    Some(padded)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::overlay::MAX_CELLS_PER_MESSAGE;

    #[test]
    fn control_messages_have_one_cell_and_the_longest_request_has_the_most() {
        assert_eq!(
            [RequestClass::CONTROL.count_cells(), ReplyClass::CONTROL.count_cells()],
            [1, 1]
        );
        let longest = RequestClass::for_message(MAX_MESSAGE_BYTES, false);
        assert_eq!(longest.count_cells(), MAX_CELLS_PER_MESSAGE);
        assert!(ReplyClass::for_message(MAX_MESSAGE_BYTES).count_cells() <= MAX_CELLS_PER_MESSAGE);
    }
}
