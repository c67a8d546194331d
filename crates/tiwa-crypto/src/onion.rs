//! Onion layers: HPKE for a circuit's first cell, and one AEAD layer a hop for later cells.

use std::fmt;

use hpke::{
    Deserializable, Kem, OpModeR, OpModeS, Serializable, aead::ChaCha20Poly1305, kdf::HkdfSha256,
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    aead::{AeadKey, DecryptionError, NONCE_BYTES, TAG_BYTES},
    encoding::hex_or_bytes,
    kem::AwsLcKem,
    secret::Secret,
};

/// Length of the encapsulated key at the start of an HPKE layer.
pub const ENCAPSULATED_KEY_BYTES: usize = 32;
/// Bytes that an HPKE layer adds to its plaintext.
pub const HPKE_OVERHEAD_BYTES: usize = ENCAPSULATED_KEY_BYTES + TAG_BYTES;

const HPKE_INFO: &[u8] = b"tiwa/1/onion";
const EXPORT_CONTEXT: &[u8] = b"hop-secret";

/// A relay's private X25519 key.
#[derive(Clone)]
pub struct OnionSecretKey(<AwsLcKem as Kem>::PrivateKey, OnionPublicKey);

/// A relay's public X25519 key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OnionPublicKey(#[serde(with = "hex_or_bytes")] pub [u8; 32]);

/// A value that only the client and one hop of one circuit know. Read proofs sign it.
#[derive(Clone, Debug, Serialize)]
pub struct CircuitBinding(pub Secret);

/// An onion key is a low-order point.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the onion key is not a usable X25519 public key")]
pub struct InvalidOnionKey;

/// The client's side of an HPKE layer whose keys are agreed but whose plaintext is not yet known.
pub struct PendingLayer {
    encapsulated_key: <AwsLcKem as Kem>::EncappedKey,
    context: hpke::aead::AeadCtxS<ChaCha20Poly1305, HkdfSha256, AwsLcKem>,
}

/// The keys that the client shares with one hop.
pub struct HopKeys {
    /// For cells that travel towards the member.
    pub forward: LayerCipher,
    /// For cells that travel towards the client.
    pub backward: LayerCipher,
    /// Identifies this hop of this circuit.
    pub binding: CircuitBinding,
}

/// One direction of one hop. The nonce is the cell's sequence number, so a repeated, reordered or
/// modified cell fails authentication.
pub struct LayerCipher {
    key: AeadKey,
    cell_count: u32,
}

impl OnionSecretKey {
    /// Expands `seed` into a key.
    pub fn from_secret(seed: &Secret) -> Self {
        let (private_key, public_key) = AwsLcKem::derive_keypair(seed.expose_bytes());
        Self(private_key, OnionPublicKey(public_key.to_bytes().into()))
    }

    /// Returns the public key.
    pub fn public_key(&self) -> OnionPublicKey {
        self.1
    }

    /// Decrypts the output of [`PendingLayer::seal_layer`], and returns the plaintext and keys.
    pub fn open_layer(&self, layer: &[u8]) -> Result<(Vec<u8>, HopKeys), DecryptionError> {
        let (encapsulated_key, ciphertext) =
            layer.split_at_checked(ENCAPSULATED_KEY_BYTES).ok_or(DecryptionError)?;
        let encapsulated_key =
            Deserializable::from_bytes(encapsulated_key).map_err(|_| DecryptionError)?;
        let mut context = hpke::setup_receiver::<ChaCha20Poly1305, HkdfSha256, AwsLcKem>(
            &OpModeR::Base,
            &self.0,
            &encapsulated_key,
            HPKE_INFO,
        )
        .map_err(|_| DecryptionError)?;
        let plaintext = context.open(ciphertext, &[]).map_err(|_| DecryptionError)?;
        Ok((plaintext, HopKeys::from_exporter(|output| context.export(EXPORT_CONTEXT, output))))
    }
}

impl fmt::Debug for OnionSecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("OnionSecretKey(redacted)")
    }
}

impl OnionPublicKey {
    /// Agrees on fresh keys with the holder of this key, without a round trip.
    pub fn start_layer(
        &self,
        rng: &mut impl CryptoRng,
    ) -> Result<(PendingLayer, HopKeys), InvalidOnionKey> {
        let public_key = Deserializable::from_bytes(&self.0).map_err(|_| InvalidOnionKey)?;
        let (encapsulated_key, context) =
            hpke::setup_sender_with_rng(&OpModeS::Base, &public_key, HPKE_INFO, rng)
                .map_err(|_| InvalidOnionKey)?;
        let layer = PendingLayer { encapsulated_key, context };
        let keys = HopKeys::from_exporter(|output| layer.context.export(EXPORT_CONTEXT, output));
        Ok((layer, keys))
    }
}

impl PendingLayer {
    /// Returns the encapsulated key followed by the encrypted `plaintext`.
    pub fn seal_layer(mut self, plaintext: &[u8]) -> Vec<u8> {
        let ciphertext = self.context.seal(plaintext, &[]).expect("the context is unused");
        [self.encapsulated_key.to_bytes().as_slice(), &ciphertext].concat()
    }
}

impl HopKeys {
    fn from_exporter(export: impl FnOnce(&mut [u8]) -> Result<(), hpke::HpkeError>) -> Self {
        let mut exported = Zeroizing::new([0; 32]);
        export(&mut *exported).expect("32 bytes is within the export limit");
        let secret = Secret::from_bytes(*exported);
        let derive_cipher = |domain| LayerCipher {
            key: AeadKey::new(&secret.derive_secret(domain, &())),
            cell_count: 0,
        };
        Self {
            forward: derive_cipher("tiwa/1/hop-forward"),
            backward: derive_cipher("tiwa/1/hop-backward"),
            binding: CircuitBinding(secret.derive_secret("tiwa/1/hop-binding", &())),
        }
    }
}

impl LayerCipher {
    /// Encrypts the next cell. The last [`TAG_BYTES`] of `layer` receive the tag.
    pub fn seal_cell(&mut self, layer: &mut [u8]) {
        self.key.seal_in_place(self.get_nonce(), &[], layer);
        self.cell_count += 1;
    }

    /// Decrypts the next cell. An error does not advance the sequence number.
    pub fn open_cell(&mut self, layer: &mut [u8]) -> Result<(), DecryptionError> {
        self.key.open_in_place(self.get_nonce(), &[], layer)?;
        self.cell_count += 1;
        Ok(())
    }

    /// Number of cells sealed or opened so far.
    pub fn cell_count(&self) -> usize {
        self.cell_count as usize
    }

    fn get_nonce(&self) -> [u8; NONCE_BYTES] {
        let mut nonce = [0; NONCE_BYTES];
        nonce[..4].copy_from_slice(&self.cell_count.to_le_bytes());
        nonce
    }
}
