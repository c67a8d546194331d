//! A check-in, which the record's owner key signs, or a key to which that has delegated.

use std::fmt;

use rand::{CryptoRng, RngExt};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};
use tiwa_crypto::{
    keys::{RecordId, RecordKeys},
    signature::{InvalidSignature, Signature, SigningKey, VerifyingKey},
    vss::MemberIndex,
};

use crate::placement::{Configuration, ConfigurationId};

const CHECK_IN_DOMAIN: &str = "tiwa/1/check-in";
const DELEGATION_DOMAIN: &str = "tiwa/1/check-in-delegation";
const DELEGATED_DOMAIN: &str = "tiwa/1/delegated-check-in";
const RECEIPT_DOMAIN: &str = "tiwa/1/check-in-receipt";
/// Most difference between a member's time and a check-in's time without its extension.
const MAX_CLOCK_ERROR_MS: u64 = 15_000;
/// The random extension is up to 1% of the interval, and at most this.
const MAX_EXTENSION_MS: u64 = 600_000;
/// A check-in may be dated this far ahead, in addition to its random extension. It is 10 years.
pub const MAX_LEAD_MS: u64 = 3653 * 24 * 3_600_000;
/// Each revocation raises [`super::Policy::check_in_offset_ms`] by this, which exceeds every Unix time
/// before the year 2109.
pub const REVOCATION_OFFSET_MS: u64 = 1 << 42;
/// Replaces the time in the encoding of a delegated check-in, whose further fields follow. Any other
/// check-in therefore keeps its stored form and its receipts.
const DELEGATED_TAG: u64 = 0xd7a3_91c4_5be8_026f;

/// The owner's statement that it was active at a time. It names no version, so it postpones any.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckIn {
    /// Hashes to the record ID.
    pub owner_key: VerifyingKey,
    /// Unix time, plus [`super::Policy::check_in_offset_ms`], any lead, and a random extension that
    /// unlinks the check-ins of one owner.
    pub time_ms: u64,
    signature: Signature,
    delegation: Option<Delegation>,
}

/// The owner key's permission for another key to check in, and to do nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegation {
    key: VerifyingKey,
    /// The latest time that `key` may sign. With the policy's interval, it gives the final deadline.
    pub max_time_ms: u64,
    signature: Signature,
}

/// Signs the check-ins of one record.
#[derive(Clone, Debug)]
pub struct CheckInKey {
    signing_key: SigningKey,
    /// The record's owner key and its permission, unless `signing_key` is the owner key.
    delegation: Option<(VerifyingKey, Delegation)>,
}

/// Draws the random time that keeps a stored deadline from dating the owner's request.
pub fn draw_extension_ms(interval_ms: u64, rng: &mut impl CryptoRng) -> u64 {
    rng.random_range(0..=compute_max_extension_ms(interval_ms))
}

pub(super) fn compute_max_extension_ms(interval_ms: u64) -> u64 {
    MAX_EXTENSION_MS.min(interval_ms / 100)
}

impl CheckIn {
    /// Signs a check-in at `time_ms`.
    pub fn sign(owner_key: &SigningKey, time_ms: u64) -> Self {
        let signature = owner_key.sign_value(CHECK_IN_DOMAIN, &time_ms);
        Self { owner_key: owner_key.verifying_key(), time_ms, signature, delegation: None }
    }

    /// Checks the owner's signature, or that of a delegate and its permission.
    pub fn verify(&self) -> Result<(), InvalidSignature> {
        let Some(Delegation { key, max_time_ms, signature }) = self.delegation else {
            return self.owner_key.verify_value(CHECK_IN_DOMAIN, &self.time_ms, &self.signature);
        };
        if self.time_ms > max_time_ms {
            return Err(InvalidSignature);
        }
        self.owner_key.verify_value(DELEGATION_DOMAIN, &(key, max_time_ms), &signature)?;
        key.verify_value(DELEGATED_DOMAIN, &(self.owner_key, self.time_ms), &self.signature)
    }

    /// The latest time that a delegated check-in's key may sign.
    pub fn get_max_time_ms(&self) -> Option<u64> {
        self.delegation.map(|delegation| delegation.max_time_ms)
    }

    /// The record that this is a check-in for.
    pub fn record_id(&self) -> RecordId {
        RecordId::from_owner_key(&self.owner_key)
    }

    /// Signs a member's statement that it has synced this check-in or a later one, and not voted.
    pub fn sign_receipt(&self, configuration: ConfigurationId, key: &SigningKey) -> Signature {
        key.sign_value(RECEIPT_DOMAIN, &(configuration, self))
    }

    /// Checks the receipt of the member of `configuration` at `member_index`.
    pub fn verify_receipt(
        &self,
        configuration: &Configuration,
        member_index: MemberIndex,
        receipt: &Signature,
    ) -> Result<(), InvalidSignature> {
        let key = configuration.get_seat(member_index).identity_key;
        key.verify_value(RECEIPT_DOMAIN, &(configuration.id, self), receipt)
    }

    pub(crate) fn is_current(&self, extension_ms: u64, network_time_ms: u64) -> bool {
        let max_time_ms = self.get_max_time_ms().unwrap_or(u64::MAX);
        // A revocation keeps the deadline, so a revocable key must not move that far ahead.
        let is_revocable = self.delegation.is_some() && max_time_ms >= REVOCATION_OFFSET_MS - 1;
        extension_ms <= MAX_EXTENSION_MS + if is_revocable { 0 } else { MAX_LEAD_MS }
            && self.time_ms.abs_diff(max_time_ms.min(network_time_ms + extension_ms))
                <= MAX_CLOCK_ERROR_MS
    }
}

impl Delegation {
    /// Lets `key` sign check-ins up to `max_time_ms`.
    pub fn sign(owner_key: &SigningKey, key: VerifyingKey, max_time_ms: u64) -> Self {
        let signature = owner_key.sign_value(DELEGATION_DOMAIN, &(key, max_time_ms));
        Self { key, max_time_ms, signature }
    }

    /// Lets `key` postpone the release until its policy has the offset of `revocation_count + 1`
    /// revocations. Every time that `key` can sign is then in the past.
    pub fn sign_revocable(
        owner_key: &SigningKey,
        key: VerifyingKey,
        revocation_count: u16,
    ) -> Self {
        Self::sign(owner_key, key, (u64::from(revocation_count) + 1) * REVOCATION_OFFSET_MS - 1)
    }
}

impl CheckInKey {
    /// Returns the key that `delegation` of `owner_key` names.
    pub fn for_delegate(
        signing_key: SigningKey,
        owner_key: VerifyingKey,
        delegation: Delegation,
    ) -> Self {
        Self { signing_key, delegation: Some((owner_key, delegation)) }
    }

    /// The record that it checks in for.
    pub fn record_id(&self) -> RecordId {
        let owner_key = self.delegation.map(|(owner_key, _)| owner_key);
        RecordId::from_owner_key(&owner_key.unwrap_or_else(|| self.signing_key.verifying_key()))
    }

    /// Signs a check-in at `time_ms`, or at the delegation's latest time if that is earlier.
    pub fn sign_check_in(&self, time_ms: u64) -> CheckIn {
        let Some((owner_key, delegation)) = self.delegation else {
            return CheckIn::sign(&self.signing_key, time_ms);
        };
        let time_ms = time_ms.min(delegation.max_time_ms);
        let signature = self.signing_key.sign_value(DELEGATED_DOMAIN, &(owner_key, time_ms));
        CheckIn { owner_key, time_ms, signature, delegation: Some(delegation) }
    }
}

impl From<RecordKeys> for CheckInKey {
    fn from(keys: RecordKeys) -> Self {
        Self { signing_key: keys.owner_key, delegation: None }
    }
}

impl Serialize for CheckIn {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { owner_key, time_ms, signature, delegation } = self;
        match (delegation, *time_ms == DELEGATED_TAG) {
            (None, false) => (owner_key, time_ms, signature).serialize(serializer),
            _ => (owner_key, DELEGATED_TAG, signature, (time_ms, delegation)).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for CheckIn {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, CheckInVisitor)
    }
}

struct CheckInVisitor;

impl<'de> Visitor<'de> for CheckInVisitor {
    type Value = CheckIn;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a check-in")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<CheckIn, A::Error> {
        let build_error = || A::Error::custom("the check-in lacks a field");
        let owner_key = fields.next_element()?.ok_or_else(build_error)?;
        let time_ms = fields.next_element()?.ok_or_else(build_error)?;
        let signature = fields.next_element()?.ok_or_else(build_error)?;
        let (time_ms, delegation) = match time_ms {
            DELEGATED_TAG => match fields.next_element()?.ok_or_else(build_error)? {
                fields @ ((DELEGATED_TAG, _) | (_, Some(_))) => fields,
                _ => return Err(A::Error::custom("the check-in's encoding is not canonical")),
            },
            _ => (time_ms, None),
        };
        Ok(CheckIn { owner_key, time_ms, signature, delegation })
    }
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::{
        encoding::{decode, encode},
        secret::Secret,
    };

    use super::*;

    fn derive_key(byte: u8) -> SigningKey {
        SigningKey::from_secret(&Secret::from_bytes([byte; 32]))
    }

    fn delegate_until(max_time_ms: u64) -> CheckInKey {
        let delegation =
            Delegation::sign(&derive_key(1), derive_key(2).verifying_key(), max_time_ms);
        CheckInKey::for_delegate(derive_key(2), derive_key(1).verifying_key(), delegation)
    }

    #[test]
    fn owners_check_in_keeps_its_encoding_and_every_check_in_round_trips() {
        let own = CheckIn::sign(&derive_key(1), 7);
        assert_eq!(encode(&own), encode(&(own.owner_key, 7_u64, own.signature)));
        let tagged = CheckIn::sign(&derive_key(1), DELEGATED_TAG);
        for check_in in [own, tagged, delegate_until(9).sign_check_in(7)] {
            assert_eq!(decode(&encode(&(check_in, 5_u8))).ok(), Some((check_in, 5_u8)));
            assert!(check_in.verify().is_ok());
        }
        let longer_form = (own.owner_key, DELEGATED_TAG, own.signature, 7_u64, None::<Delegation>);
        assert!(decode::<CheckIn>(&encode(&longer_form)).is_err());
    }

    #[test]
    fn only_a_revocable_key_cannot_date_a_check_in_ahead() {
        let (time_ms, lead_ms) = (1_800_000_000_000, 30 * 24 * 3_600_000);
        let delegation =
            Delegation::sign_revocable(&derive_key(1), derive_key(2).verifying_key(), 0);
        let revocable = delegate_until(delegation.max_time_ms);
        let owner = CheckInKey { signing_key: derive_key(1), delegation: None };
        for (key, extension_ms, is_current) in [
            (&owner, lead_ms, true),
            (&owner, MAX_LEAD_MS + MAX_EXTENSION_MS + 1, false),
            (&delegate_until(time_ms + lead_ms / 2), lead_ms, true),
            (&revocable, MAX_EXTENSION_MS, true),
            (&revocable, MAX_EXTENSION_MS + 1, false),
        ] {
            let check_in = key.sign_check_in(time_ms + extension_ms);
            assert_eq!(check_in.is_current(extension_ms, time_ms), is_current);
        }
        assert!(!owner.sign_check_in(time_ms + lead_ms).is_current(0, time_ms));
    }

    #[test]
    fn delegate_cannot_exceed_its_latest_time_or_sign_for_another_record() {
        let (valid, delegation) =
            (delegate_until(20).sign_check_in(20), delegate_until(9).delegation.unwrap().1);
        let extended = Delegation { max_time_ms: 20, ..delegation };
        let self_signed = Delegation::sign(&derive_key(2), delegation.key, 20);
        for delegation in [Some(delegation), Some(extended), Some(self_signed), None] {
            assert!(CheckIn { delegation, ..valid }.verify().is_err());
        }
        let (_, delegation) = delegate_until(20).delegation.unwrap();
        let other =
            CheckInKey::for_delegate(derive_key(2), derive_key(3).verifying_key(), delegation);
        assert!(other.sign_check_in(20).verify().is_err());
        assert_eq!(delegate_until(9).sign_check_in(20).time_ms, 9);
    }
}
