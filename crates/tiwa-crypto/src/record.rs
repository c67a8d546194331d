//! Padding and encryption of a record's name and content.

use std::fmt;

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    aead::{AeadKey, DecryptionError, NONCE_BYTES},
    secret::Secret,
    size_class::{MAX_CONTENT_BYTES, MAX_NAME_BYTES, SizeClass},
};

/// Each content key encrypts one message, so the nonce is constant.
const NONCE: [u8; NONCE_BYTES] = [0; NONCE_BYTES];

/// A record's name and content.
#[derive(Clone, PartialEq, Eq)]
pub struct Plaintext {
    /// At most [`MAX_NAME_BYTES`] of UTF-8.
    pub name: String,
    /// At most [`MAX_CONTENT_BYTES`].
    pub content: Vec<u8>,
}

/// A name or content exceeds its limit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SizeError {
    /// The name has this many bytes.
    #[error("the name has {0} bytes, but the limit is {MAX_NAME_BYTES}")]
    NameTooLong(usize),
    /// The content has this many bytes.
    #[error("the content has {0} bytes, but the limit is {MAX_CONTENT_BYTES} (2 MiB)")]
    ContentTooLarge(usize),
}

/// The format inside the ciphertext, followed by zero padding.
#[derive(Serialize, Deserialize)]
enum EncodedPlaintext<'a> {
    V1 { name: &'a str, content: &'a serde_bytes::Bytes },
}

impl Plaintext {
    /// Returns the padded size, or the limit that the record exceeds.
    pub fn get_size_class(&self) -> Result<SizeClass, SizeError> {
        if self.name.len() > MAX_NAME_BYTES {
            return Err(SizeError::NameTooLong(self.name.len()));
        }
        SizeClass::from_content_bytes(self.content.len())
            .ok_or(SizeError::ContentTooLarge(self.content.len()))
    }

    /// Pads to the size class and encrypts under `KDF(shared_secret, inner_secret)`.
    pub fn encrypt(
        &self,
        shared_secret: &Secret,
        inner_secret: &Secret,
    ) -> Result<Vec<u8>, SizeError> {
        let mut buffer = vec![0; self.get_size_class()?.ciphertext_bytes()];
        let content = serde_bytes::Bytes::new(&self.content);
        postcard::to_slice(&EncodedPlaintext::V1 { name: &self.name, content }, &mut buffer)
            .expect("the size class has room for the name and the content");
        derive_content_key(shared_secret, inner_secret).seal_in_place(NONCE, &[], &mut buffer);
        Ok(buffer)
    }

    /// Reverses [`Self::encrypt`].
    pub fn decrypt(
        ciphertext: Vec<u8>,
        shared_secret: &Secret,
        inner_secret: &Secret,
    ) -> Result<Self, DecryptionError> {
        let mut buffer = Zeroizing::new(ciphertext);
        derive_content_key(shared_secret, inner_secret).open_in_place(NONCE, &[], &mut buffer)?;
        let EncodedPlaintext::V1 { name, content } =
            postcard::from_bytes(&buffer).map_err(|_| DecryptionError)?;
        Ok(Self { name: name.to_owned(), content: content.to_vec() })
    }
}

impl fmt::Debug for Plaintext {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Plaintext(redacted)")
    }
}

fn derive_content_key(shared_secret: &Secret, inner_secret: &Secret) -> AeadKey {
    AeadKey::new(&inner_secret.derive_secret("tiwa/1/content-key", shared_secret))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_secrets() -> [Secret; 3] {
        [1, 2, 3].map(|byte| Secret::from_bytes([byte; 32]))
    }

    #[test]
    fn longest_name_and_content_of_every_class_round_trip() {
        let [shared, inner, _] = build_secrets();
        for class in (0..).map_while(|index| SizeClass::try_from(index).ok()) {
            let name = "n".repeat(MAX_NAME_BYTES);
            let plaintext = Plaintext { name, content: vec![7; class.capacity_bytes()] };
            let ciphertext = plaintext.encrypt(&shared, &inner).unwrap();
            assert_eq!(ciphertext.len(), class.ciphertext_bytes());
            assert_eq!(Plaintext::decrypt(ciphertext, &shared, &inner).unwrap(), plaintext);
        }
    }

    #[test]
    fn decryption_requires_both_secrets() {
        let [shared, inner, other] = build_secrets();
        let plaintext = Plaintext { name: String::new(), content: Vec::new() };
        let ciphertext = plaintext.encrypt(&shared, &inner).unwrap();
        assert!(Plaintext::decrypt(ciphertext.clone(), &shared, &other).is_err());
        assert!(Plaintext::decrypt(ciphertext, &other, &inner).is_err());
    }

    #[test]
    fn oversized_name_is_refused() {
        let plaintext = Plaintext { name: "é".repeat(128), content: Vec::new() };
        assert_eq!(plaintext.get_size_class(), Err(SizeError::NameTooLong(256)));
    }
}
