//! Domain-separated Ed25519 signatures.

use std::{fmt, sync::Arc};

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    encoding::{encode, hex_or_bytes},
    secret::Secret,
};

/// An Ed25519 private key. Clones share one copy of the key material.
#[derive(Clone)]
pub struct SigningKey(Arc<Ed25519KeyPair>);

/// An Ed25519 public key. `Debug` is redacted because a record's key identifies the record.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VerifyingKey(#[serde(with = "hex_or_bytes")] pub [u8; 32]);

/// An Ed25519 signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "hex_or_bytes")] pub [u8; 64]);

/// A signature does not match its key, domain or value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("invalid signature")]
pub struct InvalidSignature;

impl SigningKey {
    /// Expands `seed` into a key.
    pub fn from_secret(seed: &Secret) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(seed.expose_bytes());
        Self(Arc::new(key_pair.expect("every 32-byte seed is a valid Ed25519 key")))
    }

    /// Returns the public key.
    pub fn verifying_key(&self) -> VerifyingKey {
        VerifyingKey(self.0.public_key().as_ref().try_into().expect("the key has 32 bytes"))
    }

    /// Signs the encoding of `(domain, value)`. Each purpose uses its own `domain`.
    pub fn sign_value<T: Serialize + ?Sized>(&self, domain: &str, value: &T) -> Signature {
        let signature = self.0.sign(&encode(&(domain, value)));
        Signature(signature.as_ref().try_into().expect("the signature has 64 bytes"))
    }

    /// Exports the key as PKCS #8 DER, for TLS.
    pub fn to_pkcs8(&self) -> Zeroizing<Vec<u8>> {
        Zeroizing::new(self.0.to_pkcs8v1().expect("a valid key serializes").as_ref().to_vec())
    }
}

impl VerifyingKey {
    /// Checks a signature made by [`SigningKey::sign_value`].
    pub fn verify_value<T: Serialize + ?Sized>(
        &self,
        domain: &str,
        value: &T,
        signature: &Signature,
    ) -> Result<(), InvalidSignature> {
        UnparsedPublicKey::new(&ED25519, &self.0)
            .verify(&encode(&(domain, value)), &signature.0)
            .map_err(|_| InvalidSignature)
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SigningKey(redacted)")
    }
}

impl fmt::Debug for VerifyingKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("VerifyingKey(redacted)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_is_bound_to_key_domain_and_value() {
        let key = SigningKey::from_secret(&Secret::from_bytes([1; 32]));
        let other_key = SigningKey::from_secret(&Secret::from_bytes([2; 32]));
        let signature = key.sign_value("first", &7u8);
        assert!(key.verifying_key().verify_value("first", &7u8, &signature).is_ok());
        assert!(key.verifying_key().verify_value("second", &7u8, &signature).is_err());
        assert!(key.verifying_key().verify_value("first", &8u8, &signature).is_err());
        assert!(other_key.verifying_key().verify_value("first", &7u8, &signature).is_err());
    }
}
