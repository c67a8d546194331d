//! Domain-separated BLAKE3 hashing.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::encoding::{encode, hex_or_bytes};

/// A 256-bit hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "hex_or_bytes")] pub [u8; 32]);

impl Digest {
    /// Returns the first 8 bytes as a little-endian integer.
    pub fn to_u64(self) -> u64 {
        u64::from_le_bytes(*self.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// Hashes the encoding of `(domain, value)`. Each purpose uses its own `domain`.
pub fn hash_value<T: Serialize + ?Sized>(domain: &str, value: &T) -> Digest {
    Digest(blake3::hash(&encode(&(domain, value))).into())
}
