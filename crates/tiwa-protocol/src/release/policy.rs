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

use super::{REVOCATION_OFFSET_MS, check_in::compute_max_extension_ms};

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
/// 70 minutes. A larger offset is a multiple of [`WIDE_UNIT_MS`].
const MAX_OFFSET_MS: u64 = (1 << OFFSET_BITS) - 1;
const WIDE_UNIT_MS: u64 = 1 << OFFSET_BITS;
/// With this tag instead, the offset is a number of [`WIDE_UNIT_MS`]. Its upper 16 bits are above the
/// [`DEADLINE_BITS`] of [`EncodedPolicy::first_deadline_ms`].
const WIDE_TAG: u64 = PACKED_TAG << 1;
const DEADLINE_BITS: u32 = 48;
const MAX_WIDE_OFFSET_MS: u64 = (1 << (2 * OFFSET_BITS + u64::BITS - DEADLINE_BITS)) - WIDE_UNIT_MS;

/// The part of a release that is in the version's signed header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedPolicy", into = "EncodedPolicy")]
pub struct Policy {
    /// The Unix time at which the release fires if there is no check-in.
    pub first_deadline_ms: u64,
    /// The time from a check-in to the next deadline.
    pub interval_ms: u64,
    /// How far this policy's check-ins are dated ahead, so that they exceed one of an earlier policy.
    /// It is 0 unless [`Self::supersede_check_in`] or [`Self::apply_revocations`] sets it.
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
        let (tag, packed_interval_ms) =
            (interval_ms & (PACKED_TAG | WIDE_TAG), interval_ms % (1 << INTERVAL_BITS));
        let offset_bits = (interval_ms >> INTERVAL_BITS) & MAX_OFFSET_MS;
        let unit_count = ((first_deadline_ms >> DEADLINE_BITS) << OFFSET_BITS) | offset_bits;
        let (first_deadline_ms, interval_ms, check_in_offset_ms) = match tag {
            PACKED_TAG if offset_bits > 0 => (first_deadline_ms, packed_interval_ms, offset_bits),
            WIDE_TAG if unit_count > 0 => (
                first_deadline_ms % (1 << DEADLINE_BITS),
                packed_interval_ms,
                unit_count * WIDE_UNIT_MS,
            ),
            _ => (first_deadline_ms, interval_ms, 0),
        };
        Self { first_deadline_ms, interval_ms, check_in_offset_ms, collection_key, envelope_hash }
    }
}

impl From<Policy> for EncodedPolicy {
    fn from(policy: Policy) -> Self {
        let Policy { mut first_deadline_ms, collection_key, envelope_hash, .. } = policy;
        let (tag, offset_bits) = match policy.check_in_offset_ms {
            0 => (0, 0),
            offset_ms @ 1..=MAX_OFFSET_MS => (PACKED_TAG, offset_ms),
            offset_ms => {
                let unit_count = offset_ms / WIDE_UNIT_MS;
                first_deadline_ms |= (unit_count >> OFFSET_BITS) << DEADLINE_BITS;
                (WIDE_TAG, unit_count & MAX_OFFSET_MS)
            }
        };
        let interval_ms = tag | (offset_bits << INTERVAL_BITS) | policy.interval_ms;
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
        if extension_ms > compute_max_extension_ms(self.interval_ms) {
            let excess_ms = deadline_ms - self.first_deadline_ms;
            self.raise_offset(self.check_in_offset_ms.saturating_add(excess_ms));
        }
    }

    /// Raises the offset of a new policy so that no [`super::Delegation::sign_revocable`] with a lower
    /// count postpones it. No earlier check-in then does, so the first deadline must cover those.
    pub fn apply_revocations(&mut self, revocation_count: u16) {
        self.raise_offset(u64::from(revocation_count) * REVOCATION_OFFSET_MS);
    }

    /// Returns the highest count of [`Self::apply_revocations`] that changes nothing.
    pub fn count_revocations(&self) -> u16 {
        (self.check_in_offset_ms / REVOCATION_OFFSET_MS).try_into().unwrap_or(u16::MAX)
    }

    /// Rounds `offset_ms` up to a value that has an encoding.
    fn raise_offset(&mut self, offset_ms: u64) {
        if self.interval_ms < 1 << INTERVAL_BITS && self.first_deadline_ms < 1 << DEADLINE_BITS {
            let unit_ms = if offset_ms > MAX_OFFSET_MS { WIDE_UNIT_MS } else { 1 };
            let offset_ms = offset_ms.min(MAX_WIDE_OFFSET_MS).next_multiple_of(unit_ms);
            self.check_in_offset_ms = self.check_in_offset_ms.max(offset_ms);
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
            (0x8000_0000_0000_0005, (0x8000_0000_0000_0005, 0)),
            (0x8000_0700_0000_0005, (5, 7 * WIDE_UNIT_MS)),
        ] {
            let bytes = encode(&(3_u64, encoded_interval, key, Digest::default()));
            let policy: Policy = decode(&bytes).unwrap();
            assert_eq!((policy.interval_ms, policy.check_in_offset_ms), expected);
            assert_eq!(encode(&policy), bytes);
        }
    }

    fn build_policy(first_deadline_ms: u64) -> Policy {
        let key = SigningKey::from_secret(&Secret::from_bytes([1; 32])).verifying_key();
        decode(&encode(&(first_deadline_ms, 60_000_u64, key, Digest::default()))).unwrap()
    }

    #[test]
    fn revocation_voids_every_time_of_an_earlier_key_and_no_later_check_in() {
        let time_ms = 1_800_000_000_000;
        for revocation_count in [1, 4, 5, u16::MAX] {
            let mut policy = build_policy(time_ms);
            policy.apply_revocations(revocation_count);
            assert_eq!(decode::<Policy>(&encode(&policy)).unwrap(), policy);
            assert_eq!(policy.count_revocations(), revocation_count);
            let offset_ms = u64::from(revocation_count) * REVOCATION_OFFSET_MS;
            assert_eq!(policy.compute_deadline_ms(Some(offset_ms - 1)), time_ms);
            assert_eq!(policy.compute_deadline_ms(Some(offset_ms + time_ms)), time_ms + 60_000);
        }
    }

    #[test]
    fn new_policy_supersedes_a_check_in_with_any_lead() {
        for (revocation_count, lead_ms) in [(0, 5000), (0, 1 << 38), (3, 5000), (3, 1 << 38)] {
            let mut policy = build_policy(100_000);
            policy.apply_revocations(revocation_count);
            let check_in_ms = Some(policy.check_in_offset_ms + 40_000 + lead_ms);
            policy.supersede_check_in(check_in_ms, 100_000);
            let policy: Policy = decode(&encode(&policy)).unwrap();
            assert_eq!(policy.compute_deadline_ms(check_in_ms), 100_000);
            assert_eq!(policy.count_revocations(), revocation_count);
        }
    }
}
