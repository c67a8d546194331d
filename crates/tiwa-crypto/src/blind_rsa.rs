//! Domain-separated blind signatures: RFC 9474's RSABSSA-SHA384-PSS-Deterministic, with 2,048 bits.

use std::fmt;

use aws_lc_rs::signature::{RSA_PSS_2048_8192_SHA384, RsaPublicKeyComponents};
use blind_rsa_signatures::{
    BlindingResult, Deterministic, KeyPair, PSS, Sha384,
    reexports::{crypto_bigint::BoxedUint, rsa::RsaPublicKey},
};
use openssl::{
    pkey::{PKey, Private},
    rsa::{Padding, Rsa},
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

/// An RSA private key. It is zeroized on drop, and encoded as PKCS #8.
#[derive(Clone)]
pub struct BlindSigningKey(Rsa<Private>);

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
        let pair = KeyPair::<Sha384, PSS, Deterministic>::generate(rng, 8 * MODULUS_BYTES);
        let der = pair.and_then(|pair| pair.sk.to_der()).expect("2,048 bits are supported");
        Self::from_der(&Zeroizing::new(der)).expect("a generated key is valid")
    }

    fn from_der(der: &[u8]) -> Option<Self> {
        let key = PKey::private_key_from_pkcs8(der).ok()?.rsa().ok()?;
        let is_valid =
            key.n().num_bits() as usize == 8 * MODULUS_BYTES && key.e().to_vec() == PUBLIC_EXPONENT;
        let key = is_valid.then_some(Self(key))?;
        // A damaged key must fail here, before a payment is charged for its signature.
        let (message, mut recovered) = (BlindedValue([1; MODULUS_BYTES]), [0; MODULUS_BYTES]);
        let signature = key.sign_blinded(&message)?;
        key.0.public_encrypt(&signature.0, &mut recovered, Padding::NONE).ok()?;
        (recovered == message.0).then_some(key)
    }

    /// Returns the public key.
    pub fn verifying_key(&self) -> BlindVerifyingKey {
        BlindVerifyingKey(self.0.n().to_vec().try_into().expect("the modulus has 256 bytes"))
    }

    /// Signs `message`, unless it is not below the modulus. OpenSSL blinds the base against timing
    /// attacks, and checks the result against a faulty CRT.
    pub fn sign_blinded(&self, message: &BlindedValue) -> Option<BlindedValue> {
        let mut signature = [0; MODULUS_BYTES];
        self.0.private_encrypt(&message.0, &mut signature, Padding::NONE).ok()?;
        Some(BlindedValue(signature))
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
        let der = PKey::from_rsa(self.0.clone()).and_then(|key| key.private_key_to_pkcs8());
        serializer.serialize_bytes(&Zeroizing::new(der.map_err(ser::Error::custom)?))
    }
}

impl<'de> Deserialize<'de> for BlindSigningKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = Zeroizing::new(serde_bytes::deserialize::<Vec<u8>, _>(deserializer)?);
        Self::from_der(&bytes).ok_or_else(|| de::Error::custom("expected an RSA key of 2,048 bits"))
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
