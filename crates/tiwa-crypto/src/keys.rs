//! The keys of one record.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{
    encoding::hex_or_bytes,
    hash::{Digest, hash_value},
    secret::Secret,
    signature::{SigningKey, VerifyingKey},
};

/// Starts the ID of a companion. The next 8 bytes are its shard hash.
const COMPANION_PREFIX: &[u8; 8] = b"\xfetiwa/c\xfe";

/// The hash of a record's public signing key. It has no `Display` and a redacted `Debug`, so it
/// cannot reach a log by accident.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordId(#[serde(with = "hex_or_bytes")] [u8; 32]);

impl RecordId {
    /// Computes the ID of the record that `owner_key` signs for.
    pub fn from_owner_key(owner_key: &VerifyingKey) -> Self {
        Self(hash_value("tiwa/1/record-id", owner_key).0)
    }

    /// Returns the ID of this record's *companion*: a record of the same owner key in the same shard,
    /// which members serve only until they vote for this record's release.
    pub fn to_companion(&self) -> Self {
        let mut bytes = hash_value("tiwa/2/companion-id", self).0;
        bytes[..8].copy_from_slice(COMPANION_PREFIX);
        bytes[8..16].copy_from_slice(&self.compute_shard_hash().to_le_bytes());
        Self(bytes)
    }

    /// Returns the number that determines the record's shard.
    pub fn compute_shard_hash(&self) -> u64 {
        match self.0.strip_prefix(COMPANION_PREFIX).and_then(<[u8]>::first_chunk) {
            Some(&bytes) => u64::from_le_bytes(bytes),
            None => hash_value("tiwa/1/shard", self).to_u64(),
        }
    }

    /// Wraps the output of [`Self::expose_bytes`].
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Returns the raw ID.
    pub fn expose_bytes(&self) -> &[u8; 32] {
        &self.0
    }
}

impl fmt::Debug for RecordId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RecordId(redacted)")
    }
}

/// Everything that an owner needs to write and read one record.
///
/// Without the seed, the keys of two records cannot be linked.
#[derive(Clone, Debug)]
pub struct RecordKeys {
    record_id: RecordId,
    record_secret: Secret,
    /// Signs proposals and commits.
    pub owner_key: SigningKey,
    /// Proves the right to read.
    pub read_key: SigningKey,
}

/// Returns the seed of a record's owner key, and its record secret.
fn derive_secrets(seed: &Secret, network_id: &Digest, record_index: u64) -> (Secret, Secret) {
    let record_secret = seed.derive_secret("tiwa/1/record", &(network_id, record_index));
    (record_secret.derive_secret("tiwa/1/owner-key", &()), record_secret)
}

fn derive_read_seed(record_secret: &Secret) -> Secret {
    record_secret.derive_secret("tiwa/1/read-key", &())
}

impl RecordKeys {
    /// Derives the keys of record number `record_index` of the owner of `seed` on one network.
    pub fn derive(seed: &Secret, network_id: &Digest, record_index: u64) -> Self {
        let (owner_seed, record_secret) = derive_secrets(seed, network_id, record_index);
        Self::for_writer(&owner_seed, record_secret)
    }

    /// Returns the record ID of [`Self::derive`], in half its time.
    pub fn derive_record_id(seed: &Secret, network_id: &Digest, record_index: u64) -> RecordId {
        let (owner_seed, _) = derive_secrets(seed, network_id, record_index);
        RecordId::from_owner_key(&SigningKey::from_secret(&owner_seed).verifying_key())
    }

    /// Builds the keys of a record whose `record_secret` grants reading without `owner_seed`.
    pub fn for_writer(owner_seed: &Secret, record_secret: Secret) -> Self {
        let owner_key = SigningKey::from_secret(owner_seed);
        Self {
            record_id: RecordId::from_owner_key(&owner_key.verifying_key()),
            owner_key,
            read_key: SigningKey::from_secret(&derive_read_seed(&record_secret)),
            record_secret,
        }
    }

    /// Builds keys that only read a record of [`Self::for_writer`]. Their `owner_key` does not hash
    /// to `record_id`, so nothing that it signs applies to that record.
    pub fn for_reader(record_id: RecordId, record_secret: Secret) -> Self {
        let unused_seed = record_secret.derive_secret("tiwa/1/unused-owner-key", &());
        Self { record_id, ..Self::for_writer(&unused_seed, record_secret) }
    }

    /// Builds keys that read only a record's header and release status, from [`Self::derive_read_seed`].
    pub fn for_header_reader(record_id: RecordId, read_seed: &Secret) -> Self {
        let unused_secret = read_seed.derive_secret("tiwa/1/unused-record-secret", &());
        let read_key = SigningKey::from_secret(read_seed);
        Self { read_key, ..Self::for_reader(record_id, unused_secret) }
    }

    /// Returns the keys of [`RecordId::to_companion`]. Their `read_key` is the `owner_key`, which marks
    /// a header as that of a companion.
    pub fn to_companion(&self) -> Self {
        Self {
            record_id: self.record_id.to_companion(),
            record_secret: self.record_secret.derive_secret("tiwa/2/companion", &()),
            owner_key: self.owner_key.clone(),
            read_key: self.owner_key.clone(),
        }
    }

    /// Derives the seed of `read_key`, which decrypts nothing.
    pub fn derive_read_seed(&self) -> Secret {
        derive_read_seed(&self.record_secret)
    }

    /// Returns the record's ID.
    pub fn record_id(&self) -> RecordId {
        self.record_id
    }

    /// Derives the part of one version's content key that no committee holds.
    pub fn derive_inner_secret(&self, version: &impl Serialize) -> Secret {
        self.record_secret.derive_secret("tiwa/1/inner-secret", version)
    }

    /// Derives the inner secret of a version that has a release, whose envelope reveals it.
    pub fn derive_release_secret(&self, collection_key: &VerifyingKey) -> Secret {
        self.record_secret.derive_secret("tiwa/1/release-secret", collection_key)
    }

    /// Derives the secret that encrypts the list of one version's recipients for its owner.
    pub fn derive_note_secret(&self, shared_secret: &Secret) -> Secret {
        self.record_secret.derive_secret("tiwa/1/note-secret", shared_secret)
    }
}
