//! Domain-separated blind signatures: RFC 9474's RSABSSA-SHA384-PSS-Deterministic, with 2,048 bits.

use std::fmt;

use aws_lc_rs::signature::{RSA_PSS_2048_8192_SHA384, RsaPublicKeyComponents};
use blind_rsa_signatures::{
    BlindingResult, Deterministic, KeyPair, PSS, Sha384,
    reexports::{crypto_bigint::BoxedUint, rsa::RsaPublicKey},
};
use rand::{CryptoRng, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use zeroize::{Zeroize, Zeroizing};

use crate::{
    encoding::{encode, hex_or_bytes},
    secret::Secret,
    signature::InvalidSignature,
};

const MODULUS_BYTES: usize = 256;
/// 65,537.
const PUBLIC_EXPONENT: [u8; 3] = [1, 0, 1];

type PublicKey = blind_rsa_signatures::PublicKey<Sha384, PSS, Deterministic>;
type SecretKey = blind_rsa_signatures::SecretKey<Sha384, PSS, Deterministic>;

/// An RSA private key. It is zeroized on drop, and encoded as PKCS #8.
#[derive(Clone)]
pub struct BlindSigningKey(SecretKey);

/// An RSA modulus.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlindVerifyingKey(#[serde(with = "hex_or_bytes")] pub [u8; MODULUS_BYTES]);

/// A blinded message, or the signature on one. It is independent of the signed value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlindedValue(#[serde(with = "hex_or_bytes")] pub [u8; MODULUS_BYTES]);

/// An unblinded RSASSA-PSS signature. `Debug` is redacted, because it may be a bearer credential.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RsaSignature(#[serde(with = "hex_or_bytes")] pub [u8; MODULUS_BYTES]);

/// The requester's state between blinding a value and unblinding its signature.
pub struct Blinding {
    /// What the signer receives.
    pub blinded_message: BlindedValue,
    key: PublicKey,
    message: Zeroizing<Vec<u8>>,
    result: BlindingResult,
}

impl BlindSigningKey {
    /// Generates a key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(KeyPair::generate(rng, 8 * MODULUS_BYTES).expect("2,048 bits are supported").sk)
    }

    /// Returns the public key.
    pub fn verifying_key(&self) -> BlindVerifyingKey {
        BlindVerifyingKey(self.0.components().n().try_into().expect("the modulus has 256 bytes"))
    }

    /// Signs `message`, unless it is not below the modulus. `rng` blinds the base against timing
    /// attacks, and does not affect the result.
    pub fn sign_blinded(
        &self,
        message: &BlindedValue,
        rng: &mut impl CryptoRng,
    ) -> Option<BlindedValue> {
        self.0.blind_sign_with_rng(rng, message.0).ok()?.0.try_into().ok().map(BlindedValue)
    }
}

impl BlindVerifyingKey {
    /// Whether the modulus is odd and has exactly 2,048 bits.
    pub fn is_well_formed(&self) -> bool {
        self.0[0] >= 0x80 && self.0[MODULUS_BYTES - 1] % 2 == 1
    }

    /// Blinds the encoding of `(domain, value)`. Returns `None` for a malformed key.
    ///
    /// Equal arguments give the same blinded message, by which a signer recognizes a retry.
    pub fn blind_value<T: Serialize + ?Sized>(
        &self,
        domain: &str,
        value: &T,
        seed: &Secret,
    ) -> Option<Blinding> {
        let [modulus, exponent] =
            [&self.0[..], &PUBLIC_EXPONENT].map(BoxedUint::from_be_slice_vartime);
        let key = PublicKey::new(RsaPublicKey::new(modulus, exponent).ok()?);
        let message = Zeroizing::new(encode(&(domain, value)));
        let rng_seed = seed.derive_secret("tiwa/1/blinding", &(self, &message[..]));
        let result = key.blind(&mut StdRng::from_seed(*rng_seed.expose_bytes()), &message).ok()?;
        let blinded_message = BlindedValue(result.blind_message.0.as_slice().try_into().ok()?);
        Some(Blinding { blinded_message, key, message, result })
    }

    /// Checks an unblinded signature on `(domain, value)`.
    pub fn verify_value<T: Serialize + ?Sized>(
        &self,
        domain: &str,
        value: &T,
        signature: &RsaSignature,
    ) -> Result<(), InvalidSignature> {
        RsaPublicKeyComponents { n: &self.0[..], e: &PUBLIC_EXPONENT[..] }
            .verify(&RSA_PSS_2048_8192_SHA384, &encode(&(domain, value)), &signature.0)
            .map_err(|_| InvalidSignature)
    }
}

impl Blinding {
    /// Unblinds and verifies the signer's answer.
    pub fn unblind_signature(
        &self,
        blinded_signature: &BlindedValue,
    ) -> Result<RsaSignature, InvalidSignature> {
        let blinded_signature = blind_rsa_signatures::BlindSignature(blinded_signature.0.to_vec());
        let signature = self.key.finalize(&blinded_signature, &self.result, &self.message).ok();
        let bytes = signature.and_then(|signature| signature.0.try_into().ok());
        bytes.map(RsaSignature).ok_or(InvalidSignature)
    }
}

impl Drop for Blinding {
    fn drop(&mut self) {
        self.result.secret.0.zeroize();
    }
}

impl Serialize for BlindSigningKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&Zeroizing::new(self.0.to_der().map_err(ser::Error::custom)?))
    }
}

impl<'de> Deserialize<'de> for BlindSigningKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = Zeroizing::new(serde_bytes::deserialize::<Vec<u8>, _>(deserializer)?);
        let key = SecretKey::from_der(&bytes).ok();
        (key.filter(|key| key.components().n().len() == MODULUS_BYTES).map(Self))
            .ok_or_else(|| de::Error::custom("expected an RSA key of 2,048 bits"))
    }
}

impl fmt::Debug for BlindSigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BlindSigningKey(redacted)")
    }
}

impl fmt::Debug for RsaSignature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RsaSignature(redacted)")
    }
}
