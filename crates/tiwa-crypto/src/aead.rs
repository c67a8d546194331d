//! Authenticated encryption with AES-256-GCM-SIV.
//!
//! A replayed circuit or a rolled-back disk can repeat a nonce. GCM-SIV then reveals only whether
//! two plaintexts are equal, where GCM would reveal their XOR and the authentication key.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use rand::{CryptoRng, RngExt};

use crate::secret::Secret;

/// Length of the authentication tag.
pub const TAG_BYTES: usize = 16;
/// Length of a nonce.
pub const NONCE_BYTES: usize = 12;

/// The ciphertext was modified, or the key, nonce or associated data differs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("ciphertext failed authentication")]
pub struct DecryptionError;

/// An expanded symmetric key.
pub struct AeadKey(LessSafeKey);

impl AeadKey {
    /// Expands `secret` into a key.
    pub fn new(secret: &Secret) -> Self {
        let key = UnboundKey::new(&AES_256_GCM_SIV, secret.expose_bytes());
        Self(LessSafeKey::new(key.expect("the key has 32 bytes")))
    }

    /// Encrypts all but the last [`TAG_BYTES`] of `buffer`, and writes the tag to those.
    pub fn seal_in_place(
        &self,
        nonce: [u8; NONCE_BYTES],
        associated_data: &[u8],
        buffer: &mut [u8],
    ) {
        let (plaintext, tag_output) = buffer.split_at_mut(buffer.len() - TAG_BYTES);
        let nonce = Nonce::assume_unique_for_key(nonce);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(associated_data), plaintext);
        tag_output.copy_from_slice(tag.expect("the plaintext is under 64 GiB").as_ref());
    }

    /// Reverses [`Self::seal_in_place`]. After an error `buffer` is unspecified.
    pub fn open_in_place(
        &self,
        nonce: [u8; NONCE_BYTES],
        associated_data: &[u8],
        buffer: &mut [u8],
    ) -> Result<(), DecryptionError> {
        let nonce = Nonce::assume_unique_for_key(nonce);
        let result = self.0.open_in_place(nonce, Aad::from(associated_data), buffer);
        result.map(|_| ()).map_err(|_| DecryptionError)
    }

    /// Encrypts `plaintext` under a random nonce, and returns `nonce || ciphertext || tag`.
    pub fn seal_message(
        &self,
        associated_data: &[u8],
        plaintext: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Vec<u8> {
        let nonce: [u8; NONCE_BYTES] = rng.random();
        let mut message = [&nonce, plaintext, &[0; TAG_BYTES]].concat();
        self.seal_in_place(nonce, associated_data, &mut message[NONCE_BYTES..]);
        message
    }

    /// Reverses [`Self::seal_message`].
    pub fn open_message(
        &self,
        associated_data: &[u8],
        message: &[u8],
    ) -> Result<Vec<u8>, DecryptionError> {
        let (nonce, ciphertext) = message.split_first_chunk().ok_or(DecryptionError)?;
        let mut plaintext = ciphertext.to_vec();
        self.open_in_place(*nonce, associated_data, &mut plaintext)?;
        plaintext.truncate(plaintext.len() - TAG_BYTES);
        Ok(plaintext)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn open_rejects_truncation_and_other_associated_data() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let key = AeadKey::new(&Secret::generate(&mut rng));
        let message = key.seal_message(b"context", b"plaintext", &mut rng);
        assert_eq!(key.open_message(b"context", &message).unwrap(), b"plaintext");
        assert!(key.open_message(b"other", &message).is_err());
        for length in 0..message.len() {
            assert!(key.open_message(b"context", &message[..length]).is_err());
        }
    }
}
