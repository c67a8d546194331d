//! What an owner attaches to a version in order to release it.

use rand::CryptoRng;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tiwa_crypto::{
    aead::{AeadKey, NONCE_BYTES, TAG_BYTES},
    envelope::{Envelope, Grant, MAX_ENVELOPE_BYTES, MAX_RECIPIENTS, Recipient},
    erasure::MAX_ATTACHMENT_BYTES,
    hash::Digest,
    keys::RecordKeys,
    secret::Secret,
    signature::{SigningKey, VerifyingKey},
};
use zeroize::Zeroizing;

use super::check_in::compute_max_extension_ms;

const ENVELOPE_DOMAIN: &str = "tiwa/1/sealed-envelope";
const NOTE_DOMAIN: &str = "tiwa/1/sealed-note";
const SEALED_ENVELOPE_BYTES: usize = 2 + MAX_ENVELOPE_BYTES + TAG_BYTES;
const SEALED_NOTE_BYTES: usize = 2 + 32 * MAX_RECIPIENTS + TAG_BYTES;
const _: () = assert!(SEALED_ENVELOPE_BYTES + SEALED_NOTE_BYTES <= MAX_ATTACHMENT_BYTES);
/// The layout of a packed [`EncodedPolicy::interval_ms`], from the lowest bit: the interval, which
/// can be 34 years, the offset, and this tag.
const PACKED_TAG: u64 = 1 << (INTERVAL_BITS + OFFSET_BITS);
const INTERVAL_BITS: u32 = 40;
const OFFSET_BITS: u32 = 22;
/// 70 minutes, or the extensions of 6 releases that were lengthened and shortened in that time.
const MAX_OFFSET_MS: u64 = (1 << OFFSET_BITS) - 1;

/// The part of a release that is in the version's signed header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedPolicy", into = "EncodedPolicy")]
pub struct Policy {
    /// The Unix time at which the release fires if there is no check-in.
    pub first_deadline_ms: u64,
    /// The time from a check-in to the next deadline.
    pub interval_ms: u64,
    /// How far this policy's check-ins are dated ahead, so that they exceed one of an earlier policy.
    /// It is 0 unless [`Self::supersede_check_in`] sets it.
    pub check_in_offset_ms: u64,
    /// Verifies recipients' requests once the release has fired.
    pub collection_key: VerifyingKey,
    /// Identifies the release.
    pub envelope_hash: Digest,
}

/// The signed and stored form of a [`Policy`]. It has no field for the offset, so that a policy
/// without one keeps its signature and its header's hash.
#[derive(Serialize, Deserialize)]
struct EncodedPolicy {
    first_deadline_ms: u64,
    /// Packed with the offset, unless that is 0.
    interval_ms: u64,
    collection_key: VerifyingKey,
    envelope_hash: Digest,
}

/// The part of a release that only its owner can read, on any device.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseNote {
    /// Who can open the envelope.
    pub recipients: Vec<Recipient>,
    /// Whether the envelope omits the sender's signature.
    pub is_anonymous: bool,
}

/// A release before it is written. Only the retries of one write may share it.
#[derive(Clone, Debug)]
pub struct ReleaseDraft {
    /// Goes into the header.
    pub policy: Policy,
    /// Goes into a feed when the release fires.
    pub envelope: Envelope,
    note: ReleaseNote,
}

impl From<EncodedPolicy> for Policy {
    fn from(encoded: EncodedPolicy) -> Self {
        let EncodedPolicy { first_deadline_ms, interval_ms, collection_key, envelope_hash } =
            encoded;
        let (interval_ms, check_in_offset_ms) = match (interval_ms ^ PACKED_TAG) >> INTERVAL_BITS {
            offset_ms @ 1..=MAX_OFFSET_MS => (interval_ms % (1 << INTERVAL_BITS), offset_ms),
            _ => (interval_ms, 0),
        };
        Self { first_deadline_ms, interval_ms, check_in_offset_ms, collection_key, envelope_hash }
    }
}

impl From<Policy> for EncodedPolicy {
    fn from(policy: Policy) -> Self {
        let Policy { first_deadline_ms, collection_key, envelope_hash, .. } = policy;
        let interval_ms = match policy.check_in_offset_ms {
            0 => policy.interval_ms,
            offset_ms => PACKED_TAG | (offset_ms << INTERVAL_BITS) | policy.interval_ms,
        };
        Self { first_deadline_ms, interval_ms, collection_key, envelope_hash }
    }
}

impl Policy {
    /// Returns the deadline, given the time of the record's highest check-in.
    pub fn compute_deadline_ms(&self, check_in_ms: Option<u64>) -> u64 {
        let postponed_ms = check_in_ms.map_or(0, |time| time.saturating_add(self.interval_ms));
        self.first_deadline_ms.max(postponed_ms.saturating_sub(self.check_in_offset_ms))
    }

    /// Sets the offset of a new policy so that the record's highest check-in does not postpone it, if
    /// that would extend `requested_deadline_ms` by more than a random extension can.
    pub fn supersede_check_in(&mut self, check_in_ms: Option<u64>, requested_deadline_ms: u64) {
        let deadline_ms = self.compute_deadline_ms(check_in_ms);
        let extension_ms = deadline_ms.saturating_sub(requested_deadline_ms);
        if extension_ms > compute_max_extension_ms(self.interval_ms)
            && self.interval_ms < 1 << INTERVAL_BITS
        {
            self.check_in_offset_ms = (deadline_ms - self.first_deadline_ms).min(MAX_OFFSET_MS);
        }
    }
}

impl ReleaseDraft {
    /// Draws a collection key and encrypts the envelope. Without `sender_key` the release is
    /// anonymous. Returns `None` unless there are 1 to 8 `recipients`.
    pub fn new(
        keys: &RecordKeys,
        recipients: &[Recipient],
        sender_key: Option<&SigningKey>,
        first_deadline_ms: u64,
        interval_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Option<Self> {
        let collection_seed = Secret::generate(rng);
        let collection_key = SigningKey::from_secret(&collection_seed).verifying_key();
        let inner_secret = keys.derive_release_secret(&collection_key);
        let mut grant =
            Grant { record_id: keys.record_id(), inner_secret, collection_seed, sender: None };
        if let Some(sender_key) = sender_key {
            grant.sign_as_sender(sender_key);
        }
        let envelope = Envelope::seal(&grant, recipients, rng)?;
        let envelope_hash = envelope.compute_hash();
        Some(Self {
            policy: Policy {
                first_deadline_ms,
                interval_ms,
                check_in_offset_ms: 0,
                collection_key,
                envelope_hash,
            },
            envelope,
            note: ReleaseNote {
                recipients: recipients.to_vec(),
                is_anonymous: sender_key.is_none(),
            },
        })
    }

    /// The recipients.
    pub fn note(&self) -> &ReleaseNote {
        &self.note
    }

    /// Encrypts the envelope under the shared secret, so that 4 members cannot deliver it, and the
    /// note under a secret of the owner.
    pub(crate) fn seal_attachment(&self, keys: &RecordKeys, shared_secret: &Secret) -> Vec<u8> {
        let note_secret = keys.derive_note_secret(shared_secret);
        [
            seal_value(&self.envelope, SEALED_ENVELOPE_BYTES, ENVELOPE_DOMAIN, shared_secret),
            seal_value(&self.note, SEALED_NOTE_BYTES, NOTE_DOMAIN, &note_secret),
        ]
        .concat()
    }
}

pub(super) fn open_envelope(attachment: &[u8], shared_secret: &Secret) -> Option<Envelope> {
    open_value(attachment.get(..SEALED_ENVELOPE_BYTES)?, ENVELOPE_DOMAIN, shared_secret)
}

pub(crate) fn open_note(
    attachment: &[u8],
    keys: &RecordKeys,
    shared_secret: &Secret,
) -> Option<ReleaseNote> {
    let secret = keys.derive_note_secret(shared_secret);
    open_value(attachment.get(SEALED_ENVELOPE_BYTES..)?, NOTE_DOMAIN, &secret)
}

/// Each key encrypts one message, so the nonce is constant.
fn seal_value(value: &impl Serialize, byte_count: usize, domain: &str, secret: &Secret) -> Vec<u8> {
    let mut buffer = vec![0; byte_count];
    postcard::to_slice(value, &mut buffer[..byte_count - TAG_BYTES])
        .expect("`ReleaseDraft::new` bounds the value");
    let key = AeadKey::new(&secret.derive_secret(domain, &()));
    key.seal_in_place([0; NONCE_BYTES], &[], &mut buffer);
    buffer
}

fn open_value<T: DeserializeOwned>(sealed: &[u8], domain: &str, secret: &Secret) -> Option<T> {
    let mut buffer = Zeroizing::new(sealed.to_vec());
    let key = AeadKey::new(&secret.derive_secret(domain, &()));
    key.open_in_place([0; NONCE_BYTES], &[], &mut buffer).ok()?;
    postcard::from_bytes(&buffer[..sealed.len() - TAG_BYTES]).ok()
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::encoding::{decode, encode};

    use super::*;

    #[test]
    fn encoding_is_canonical_and_unchanged_without_an_offset() {
        let key = SigningKey::from_secret(&Secret::from_bytes([1; 32])).verifying_key();
        for (encoded_interval, expected) in [
            (20_000, (20_000, 0)),
            (u64::MAX, (u64::MAX, 0)),
            (0x3fff_ffff_ffff_ffff, (0x3fff_ffff_ffff_ffff, 0)),
            (0x4000_0000_0000_0005, (0x4000_0000_0000_0005, 0)),
            (0x4000_0700_0000_0005, (5, 7)),
            (0x7fff_ffff_ffff_ffff, (0xff_ffff_ffff, MAX_OFFSET_MS)),
        ] {
            let bytes = encode(&(3_u64, encoded_interval, key, Digest::default()));
            let policy: Policy = decode(&bytes).unwrap();
            assert_eq!((policy.interval_ms, policy.check_in_offset_ms), expected);
            assert_eq!(encode(&policy), bytes);
        }
    }
}
