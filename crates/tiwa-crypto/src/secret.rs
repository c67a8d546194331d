//! 256-bit secrets and key derivation.

use std::fmt;

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::encoding::{encode, hex_or_bytes};

/// 32 secret bytes, zeroized on drop and redacted in `Debug`.
#[derive(Clone, Zeroize, ZeroizeOnDrop, Serialize, Deserialize)]
pub struct Secret(#[serde(with = "hex_or_bytes")] [u8; 32]);

impl Secret {
    /// Draws a fresh secret from `rng`.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut secret = Self([0; 32]);
        rng.fill_bytes(&mut secret.0);
        secret
    }

    /// Wraps existing key material.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Returns the key material.
    pub fn expose_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Derives an independent secret for `(domain, context)` with keyed BLAKE3.
    pub fn derive_secret<T: Serialize + ?Sized>(&self, domain: &str, context: &T) -> Self {
        let input = Zeroizing::new(encode(&(domain, context)));
        Self(blake3::keyed_hash(&self.0, &input).into())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(redacted)")
    }
}
