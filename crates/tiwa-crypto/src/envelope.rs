//! The `age` file that tells recipients how to collect a released record.
//!
//! `age` draws its own randomness from the operating system.

// `age` deprecates X25519 in favour of its post-quantum keys, whose stanzas are 16 times as large.
#![allow(deprecated)]

use std::{
    fmt,
    io::{Read, Write},
    str::FromStr,
};

use age::{Decryptor, Encryptor, x25519};
use bech32::{Bech32, Hrp};
use curve25519_dalek::MontgomeryPoint;
use rand::{CryptoRng, seq::SliceRandom};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    encoding::remove_invisible_characters,
    hash::{Digest, hash_value},
    keys::RecordId,
    secret::Secret,
    signature::{Signature, SigningKey, VerifyingKey},
};

/// Most recipients of one release.
pub const MAX_RECIPIENTS: usize = 8;
/// Largest envelope.
pub const MAX_ENVELOPE_BYTES: usize = 1280;

/// Random recipients pad the count to a multiple of this.
const RECIPIENT_COUNT_STEP: usize = 4;
/// The padded length of an encoded [`Grant`].
const GRANT_BYTES: usize = 200;
const RECIPIENT_PREFIX: Hrp = Hrp::parse_unchecked("age");
const IDENTITY_PREFIX: Hrp = Hrp::parse_unchecked("AGE-SECRET-KEY-");
const SENDER_DOMAIN: &str = "tiwa/1/release-sender";

/// A native `age` X25519 public key, written `age1...`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Recipient([u8; 32]);

/// A native `age` X25519 private key.
#[derive(Clone)]
pub struct Identity(x25519::Identity);

/// A text is not a supported key. No variant holds the text, which may be a private key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// A private key was given as an address.
    #[error("this is a private key; keep it secret, and use its address, which starts with age1")]
    PrivateKey,
    /// The key is an SSH, plugin or post-quantum key.
    #[error("only X25519 age keys are supported, not SSH, plugin or post-quantum keys")]
    UnsupportedType,
    /// The encoding or the checksum is wrong.
    #[error("the key is incomplete or mistyped; an address has 62 characters and starts with age1")]
    Malformed,
}

/// What a recipient needs to collect one version. It is useless until the release has fired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    /// The record.
    pub record_id: RecordId,
    /// The part of the content key that no committee holds.
    pub inner_secret: Secret,
    /// Expands to the key that members accept once the release has fired.
    pub collection_seed: Secret,
    /// The sender's key and its signature over `record_id`, unless the sender is anonymous.
    pub sender: Option<(VerifyingKey, Signature)>,
}

/// The 128-bit hash of a sender's key, for people to compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint([u8; 16]);

/// An `age` file that holds a [`Grant`]. It does not reveal its recipients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope(#[serde(with = "serde_bytes")] pub Vec<u8>);

#[derive(Serialize, Deserialize)]
enum EncodedGrant<G> {
    V1(G),
}

impl FromStr for Recipient {
    type Err = KeyError;

    /// Ignores letter case, and the invisible characters that line wrapping and messengers insert.
    fn from_str(text: &str) -> Result<Self, KeyError> {
        let text = Zeroizing::new(remove_invisible_characters(text).to_lowercase());
        if text.contains("age-secret-key-") {
            return Err(KeyError::PrivateKey);
        }
        let has_longer_prefix = text.strip_prefix("age1").is_some_and(|data| data.contains('1'));
        if text.starts_with("ssh-") || (has_longer_prefix && text.len() > 62) {
            return Err(KeyError::UnsupportedType);
        }
        text.parse::<x25519::Recipient>().map_err(|_| KeyError::Malformed)?;
        let (_, bytes) = bech32::decode(&text).map_err(|_| KeyError::Malformed)?;
        let point = MontgomeryPoint(bytes.try_into().map_err(|_| KeyError::Malformed)?);
        // `age` panics on a low-order point.
        let is_low_order = point.mul_clamped([1; 32]).0 == [0; 32];
        (!is_low_order).then_some(Self(point.0)).ok_or(KeyError::Malformed)
    }
}

impl fmt::Display for Recipient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        bech32::encode_lower_to_fmt::<Bech32, _>(formatter, RECIPIENT_PREFIX, &self.0)
            .map_err(|_| fmt::Error)
    }
}

impl fmt::Debug for Recipient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Recipient(redacted)")
    }
}

impl FromStr for Identity {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let text = Zeroizing::new(remove_invisible_characters(text).to_uppercase());
        if !text.starts_with("AGE-SECRET-KEY-1") {
            return Err(KeyError::UnsupportedType);
        }
        text.parse().map(Self).map_err(|_| KeyError::Malformed)
    }
}

impl Identity {
    /// Derives the identity of the owner of `seed`.
    pub fn derive(seed: &Secret) -> Self {
        Self::derive_text(seed).parse().expect("any 32 bytes are a key")
    }

    /// Returns the result of [`Self::derive`] as a line of an identity file.
    pub fn derive_text(seed: &Secret) -> Zeroizing<String> {
        let secret = seed.derive_secret("tiwa/1/age-identity", &());
        let text = bech32::encode_upper::<Bech32>(IDENTITY_PREFIX, secret.expose_bytes());
        Zeroizing::new(text.expect("32 bytes fit"))
    }

    /// Returns the public key.
    pub fn to_recipient(&self) -> Recipient {
        self.0.to_public().to_string().parse().expect("a public key has prime order")
    }
}

impl Grant {
    /// Signs, as the sender, the ownership of the record.
    pub fn sign_as_sender(&mut self, sender_key: &SigningKey) {
        let signature = sender_key.sign_value(SENDER_DOMAIN, &self.record_id);
        self.sender = Some((sender_key.verifying_key(), signature));
    }

    /// Returns the sender if its signature is valid. It vouches for a version only if that
    /// version's header names this grant's envelope.
    pub fn verify_sender(&self) -> Option<Fingerprint> {
        let (key, signature) = self.sender.as_ref()?;
        key.verify_value(SENDER_DOMAIN, &self.record_id, signature).ok()?;
        Some(Fingerprint::from_key(key))
    }
}

impl Fingerprint {
    /// Hashes `sender_key`.
    pub fn from_key(sender_key: &VerifyingKey) -> Self {
        let hash = hash_value("tiwa/1/fingerprint", sender_key);
        Self(*hash.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0.chunks(2).map(hex::encode).collect::<Vec<_>>().join("-"))
    }
}

impl Envelope {
    /// Encrypts `grant`. Returns `None` unless there are 1 to [`MAX_RECIPIENTS`] recipients.
    pub fn seal(grant: &Grant, recipients: &[Recipient], rng: &mut impl CryptoRng) -> Option<Self> {
        if !(1..=MAX_RECIPIENTS).contains(&recipients.len()) {
            return None;
        }
        let mut recipients = recipients.to_vec();
        recipients.resize_with(recipients.len().next_multiple_of(RECIPIENT_COUNT_STEP), || {
            Identity::derive(&Secret::generate(rng)).to_recipient()
        });
        recipients.shuffle(rng);
        let convert = |recipient: &Recipient| recipient.to_string().parse().ok();
        let recipients: Vec<x25519::Recipient> =
            recipients.iter().map(convert).collect::<Option<_>>()?;
        let mut plaintext = Zeroizing::new([0; GRANT_BYTES]);
        postcard::to_slice(&EncodedGrant::V1(grant), &mut *plaintext).expect("a grant fits");
        let encrypt = || {
            let encryptor = Encryptor::with_recipients(recipients.iter().map(|key| key as _));
            let mut writer = encryptor.ok()?.wrap_output(Vec::new()).ok()?;
            writer.write_all(&*plaintext).ok()?;
            writer.finish().ok()
        };
        // `age` adds a stanza of random length.
        std::iter::from_fn(encrypt).find(|file| file.len() <= MAX_ENVELOPE_BYTES).map(Self)
    }

    /// Returns the grant if the envelope is addressed to one of `identities`.
    pub fn open(&self, identities: &[Identity]) -> Option<Grant> {
        // `age` parses the whole header again after each line, which takes quadratic time.
        if self.0.len() > MAX_ENVELOPE_BYTES {
            return None;
        }
        let decryptor = Decryptor::new_buffered(self.0.as_slice()).ok()?;
        let mut reader = decryptor.decrypt(identities.iter().map(|key| &key.0 as _)).ok()?;
        let mut plaintext = Zeroizing::new(Vec::with_capacity(self.0.len()));
        reader.read_to_end(&mut plaintext).ok()?;
        let EncodedGrant::V1(grant) = postcard::from_bytes(&plaintext).ok()?;
        Some(grant)
    }

    /// Computes the hash that identifies the release.
    pub fn compute_hash(&self) -> Digest {
        hash_value("tiwa/1/envelope", self)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn build_identity(byte: u8) -> Identity {
        Identity::derive(&Secret::from_bytes([byte; 32]))
    }

    #[test]
    fn only_recipients_open_an_envelope_and_their_count_is_padded() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let sender_key = SigningKey::from_secret(&Secret::generate(&mut rng));
        let mut grant = Grant {
            record_id: RecordId::from_bytes([7; 32]),
            inner_secret: Secret::generate(&mut rng),
            collection_seed: Secret::generate(&mut rng),
            sender: None,
        };
        grant.sign_as_sender(&sender_key);
        let recipients: Vec<_> = (0..9).map(|byte| build_identity(byte).to_recipient()).collect();
        for (count, expected_stanza_count) in [(1, 4), (4, 4), (5, 8), (8, 8)] {
            let envelope = Envelope::seal(&grant, &recipients[..count], &mut rng).unwrap();
            let text = String::from_utf8_lossy(&envelope.0);
            assert_eq!(text.matches("-> X25519 ").count(), expected_stanza_count);
            let opened = envelope.open(&[build_identity(count as u8 - 1)]).unwrap();
            let expected = Fingerprint::from_key(&sender_key.verifying_key());
            assert_eq!(opened.verify_sender(), Some(expected));
            assert!(envelope.open(&[build_identity(count as u8)]).is_none());
        }
        for count in [0, 9] {
            assert!(Envelope::seal(&grant, &recipients[..count], &mut rng).is_none());
        }
        let recipient: x25519::Recipient = recipients[0].to_string().parse().unwrap();
        for (stanza_count, expected) in [(1, true), (20, false)] {
            let encryptor =
                Encryptor::with_recipients(std::iter::repeat_n(&recipient as _, stanza_count));
            let mut writer = encryptor.unwrap().wrap_output(Vec::new()).unwrap();
            writer.write_all(&crate::encoding::encode(&EncodedGrant::V1(&grant))).unwrap();
            let opened = Envelope(writer.finish().unwrap()).open(&[build_identity(0)]);
            assert_eq!(opened.is_some(), expected, "only an oversized envelope is refused");
        }
        grant.record_id = RecordId::from_bytes([8; 32]);
        assert_eq!(grant.verify_sender(), None);
    }

    #[test]
    fn address_parsing_accepts_pasted_text_and_names_each_error() {
        let recipient = build_identity(1).to_recipient();
        let text = recipient.to_string();
        let pasted = format!(" {}\r\n{}\n", &text[..30], &text[30..]).to_uppercase();
        assert_eq!(pasted.parse(), Ok(recipient));
        for (text, expected) in [
            (&text[..61], KeyError::Malformed),
            (&Recipient([0; 32]).to_string(), KeyError::Malformed),
            ("AGE-SECRET-KEY-1QQQ", KeyError::PrivateKey),
            ("ssh-ed25519 AAAA", KeyError::UnsupportedType),
        ] {
            assert_eq!(text.parse::<Recipient>(), Err(expected));
        }
    }
}
