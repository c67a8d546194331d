//! The padded sizes of records: 2^k and 0.75 × 2^k bytes, from 4 KiB to 2 MiB.

use serde::{Deserialize, Serialize};

use crate::{aead::TAG_BYTES, vss::THRESHOLD};

/// Largest content of one record.
pub const MAX_CONTENT_BYTES: usize = 2 << 20;
/// Longest record name, in UTF-8 bytes. Every record reserves this much.
pub const MAX_NAME_BYTES: usize = 255;
/// Largest piece. A piece, its proof and its header fit in one circuit.
pub const MAX_PIECE_BYTES: usize = 15_000;

const MIN_CAPACITY_BYTES: usize = 4096;
const CLASS_COUNT: u8 = 19;
/// Upper bound on the variant tag and the two length prefixes of an encoded plaintext.
const FRAMING_BYTES: usize = 8;

/// One of 19 padded sizes. It fixes the number and the length of a record's pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct SizeClass(u8);

impl TryFrom<u8> for SizeClass {
    type Error = String;

    fn try_from(index: u8) -> Result<Self, String> {
        if index < CLASS_COUNT {
            Ok(Self(index))
        } else {
            Err(format!("size class {index} is not below {CLASS_COUNT}"))
        }
    }
}

impl SizeClass {
    /// Returns the smallest class that holds `content_bytes`, or `None` above 2 MiB.
    pub fn from_content_bytes(content_bytes: usize) -> Option<Self> {
        (0..CLASS_COUNT).map(Self).find(|class| class.capacity_bytes() >= content_bytes)
    }

    /// Largest content of this class.
    pub fn capacity_bytes(self) -> usize {
        let power_of_two = MIN_CAPACITY_BYTES << (self.0 / 2);
        power_of_two + usize::from(self.0 % 2) * power_of_two / 2
    }

    /// Number of stripes. A stripe is 5 data pieces and 4 parity pieces, one for each member.
    pub fn stripe_count(self) -> u8 {
        self.min_ciphertext_bytes().div_ceil(THRESHOLD * MAX_PIECE_BYTES) as u8
    }

    /// Number of pieces, of any stripes, that rebuild the record.
    pub fn data_piece_count(self) -> usize {
        THRESHOLD * usize::from(self.stripe_count())
    }

    /// Length of every piece. It is even, because the code has 16-bit symbols.
    pub fn piece_bytes(self) -> usize {
        self.min_ciphertext_bytes().div_ceil(self.data_piece_count()).next_multiple_of(2)
    }

    /// Length of the ciphertext, which exactly fills the data pieces.
    pub fn ciphertext_bytes(self) -> usize {
        self.piece_bytes() * self.data_piece_count()
    }

    fn min_ciphertext_bytes(self) -> usize {
        FRAMING_BYTES + MAX_NAME_BYTES + self.capacity_bytes() + TAG_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn content_rounds_up_to_the_next_class() {
        for (content_bytes, expected) in [
            (0, Some(4096)),
            (4096, Some(4096)),
            (4097, Some(6144)),
            (6145, Some(8192)),
            (MAX_CONTENT_BYTES, Some(MAX_CONTENT_BYTES)),
            (MAX_CONTENT_BYTES + 1, None),
        ] {
            let class = SizeClass::from_content_bytes(content_bytes);
            assert_eq!(class.map(SizeClass::capacity_bytes), expected);
        }
    }

    #[test]
    fn largest_class_has_28_stripes() {
        let class = SizeClass::try_from(CLASS_COUNT - 1).unwrap();
        assert_eq!((class.stripe_count(), class.piece_bytes()), (28, 14_982));
        assert!(SizeClass::try_from(CLASS_COUNT).is_err());
    }
}
