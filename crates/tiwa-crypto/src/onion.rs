//! Onion layers: HPKE for the start of a request, and symmetric layers for its rest and for the reply.

use std::fmt;

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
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
const AES_BLOCK_BYTES: usize = 16;
/// A reply key seals one message.
const REPLY_NONCE: [u8; NONCE_BYTES] = [0; NONCE_BYTES];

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
    /// For the segments of the request.
    pub request: RequestCipher,
    /// For the reply.
    pub reply: ReplyCipher,
    /// Identifies this hop of this circuit.
    pub binding: CircuitBinding,
}

/// One hop's layer of a request. The nonce is the segment's sequence number, so a repeated, reordered
/// or modified segment fails authentication.
pub struct RequestCipher {
    key: AeadKey,
    segment_count: u32,
}

/// One hop's layer of a reply, which has one tag.
///
/// A relay encrypts with AES-256-CTR and then authenticates the ciphertext, so it can forward the start
/// of a reply before the end arrives. The member's layer is AES-256-GCM-SIV, which protects the content
/// even if a key repeats.
pub struct ReplyCipher {
    key: AeadKey,
    stream_key: EncryptingKey,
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
        let derive_key = |domain| AeadKey::new(&secret.derive_secret(domain, &()));
        let stream_secret = secret.derive_secret("tiwa/1/hop-backward-stream", &());
        let stream_key = UnboundCipherKey::new(&AES_256, stream_secret.expose_bytes())
            .and_then(EncryptingKey::ctr)
            .expect("the key has 32 bytes");
        Self {
            request: RequestCipher { key: derive_key("tiwa/1/hop-forward"), segment_count: 0 },
            reply: ReplyCipher { key: derive_key("tiwa/1/hop-backward"), stream_key },
            binding: CircuitBinding(secret.derive_secret("tiwa/1/hop-binding", &())),
        }
    }
}

impl RequestCipher {
    /// Encrypts the next segment. The last [`TAG_BYTES`] of `segment` receive the tag.
    pub fn seal_segment(&mut self, segment: &mut [u8]) {
        let nonce = self.take_nonce();
        self.key.seal_in_place(nonce, &[], segment);
    }

    /// Decrypts the next segment.
    pub fn open_segment(&mut self, segment: &mut [u8]) -> Result<(), DecryptionError> {
        let nonce = self.take_nonce();
        self.key.open_in_place(nonce, &[], segment)
    }

    fn take_nonce(&mut self) -> [u8; NONCE_BYTES] {
        let mut nonce = [0; NONCE_BYTES];
        nonce[..4].copy_from_slice(&self.segment_count.to_le_bytes());
        self.segment_count += 1;
        nonce
    }
}

impl ReplyCipher {
    /// Encrypts or decrypts a relay's layer of `reply` from `offset`, which is a multiple of 16.
    pub fn apply_keystream(&self, reply: &mut [u8], offset: usize) {
        assert!(offset.is_multiple_of(AES_BLOCK_BYTES), "offset {offset} splits a block");
        let counter = ((offset / AES_BLOCK_BYTES) as u128).to_be_bytes();
        self.stream_key
            .less_safe_encrypt(&mut reply[offset..], EncryptionContext::Iv128(counter.into()))
            .expect("counter mode accepts any length");
    }

    /// Encrypts the complete `reply` from `offset`, and appends the tag of all of it.
    pub fn finish_relay_layer(&self, reply: &mut Vec<u8>, offset: usize) {
        self.apply_keystream(reply, offset);
        let mut tag = [0; TAG_BYTES];
        self.key.seal_in_place(REPLY_NONCE, reply, &mut tag);
        reply.extend_from_slice(&tag);
    }

    /// Verifies and removes a relay's layer.
    pub fn open_relay_layer(&self, reply: &mut Vec<u8>) -> Result<(), DecryptionError> {
        let (ciphertext, tag) = reply.split_last_chunk_mut::<TAG_BYTES>().ok_or(DecryptionError)?;
        self.key.open_in_place(REPLY_NONCE, ciphertext, tag)?;
        self.apply_keystream(ciphertext, 0);
        reply.truncate(reply.len() - TAG_BYTES);
        Ok(())
    }

    /// Encrypts `reply`, and appends the tag.
    pub fn seal_member_layer(&self, reply: &mut Vec<u8>) {
        reply.extend_from_slice(&[0; TAG_BYTES]);
        self.key.seal_in_place(REPLY_NONCE, &[], reply);
    }

    /// Reverses [`Self::seal_member_layer`].
    pub fn open_member_layer(&self, reply: &mut Vec<u8>) -> Result<(), DecryptionError> {
        self.key.open_in_place(REPLY_NONCE, &[], reply)?;
        reply.truncate(reply.len() - TAG_BYTES);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relay_layer_that_is_sealed_in_parts_opens_and_covers_every_byte_and_the_length() {
        let cipher = HopKeys::from_exporter(|_| Ok(())).reply;
        let mut sealed = vec![7; 100];
        cipher.apply_keystream(&mut sealed[..48], 0);
        cipher.finish_relay_layer(&mut sealed, 48);
        let open_layer =
            |mut bytes: Vec<u8>| cipher.open_relay_layer(&mut bytes).map(|()| bytes.clone());
        assert_eq!(open_layer(sealed.clone()), Ok(vec![7; 100]));
        assert_ne!(sealed[..16], sealed[48..64]);
        for index in 0..sealed.len() {
            let mut modified = sealed.clone();
            modified[index] ^= 1;
            assert!(open_layer(modified).is_err());
            assert!(open_layer(sealed[..index].to_vec()).is_err());
        }
        assert!(open_layer([&sealed[..100], &[0], &sealed[100..]].concat()).is_err());
    }
}
