//! The keys that the versions of one record share, and its blob boundaries.
//!
//! They derive from the seed and a salt in the root. Two records have different salts, so a recipient
//! of both cannot tell from equal keys or boundaries that they have one owner.

use std::path::Path;

use fastcdc::v2020::{Normalization, cut_gear, select_masks};
use tiwa_crypto::{
    aead::{AeadKey, NONCE_BYTES, TAG_BYTES},
    encoding::{decode, encode},
    hash::Digest,
};

use super::manifest::{Attributes, Entry};
use crate::Secret;

const MIN_BLOB_BYTES: usize = 8 << 10;
const AVERAGE_BLOB_BYTES: usize = 24 << 10;
pub const MAX_BLOB_BYTES: usize = 64 << 10;

pub struct TreeKeys {
    pub salt: Digest,
    secret: Secret,
    blob_secret: Secret,
    attribute_key: AeadKey,
    /// FastCDC's table, and the same shifted left by one bit. Its own seed has only 64 bits.
    gear_tables: [Vec<u64>; 2],
}

impl TreeKeys {
    pub fn derive(owner_seed: &Secret, salt: Digest) -> Self {
        let secret = owner_seed.derive_secret("tiwa/2/tree", &salt);
        let derive_entry = |byte: u8| secret.derive_secret("tiwa/2/gear", &byte);
        let gear: Vec<_> =
            (0..=u8::MAX).map(|byte| Digest(*derive_entry(byte).expose_bytes()).to_u64()).collect();
        let shifted_gear = gear.iter().map(|entry| entry << 1).collect();
        Self {
            salt,
            blob_secret: secret.derive_secret("tiwa/2/blob", &()),
            attribute_key: AeadKey::new(&secret.derive_secret("tiwa/2/attributes", &())),
            gear_tables: [gear, shifted_gear],
            secret,
        }
    }

    /// Returns the length of the first blob of `bytes`, which has at least [`MAX_BLOB_BYTES`] bytes or
    /// is the rest of a file.
    pub fn find_boundary(&self, bytes: &[u8]) -> usize {
        let (strict_mask, loose_mask) = select_masks(16 << 10, Normalization::Level1);
        let [gear, shifted_gear] = &self.gear_tables;
        let (_, length) = cut_gear(
            bytes,
            MIN_BLOB_BYTES,
            AVERAGE_BLOB_BYTES,
            MAX_BLOB_BYTES,
            strict_mask,
            loose_mask,
            strict_mask << 1,
            loose_mask << 1,
            gear,
            shifted_gear,
        );
        length
    }

    pub fn derive_blob_key(&self, content: &[u8]) -> Secret {
        Secret::from_bytes(blake3::keyed_hash(self.blob_secret.expose_bytes(), content).into())
    }

    /// Identifies the record's copy in `directory`, or the one that is saved as a stream. A rename of the
    /// record keeps it.
    pub fn derive_copy_id(&self, directory: Option<&Path>) -> u64 {
        let directory =
            directory.map(|path| path.canonicalize().unwrap_or_else(|_| path.to_owned()));
        let directory = directory.as_ref().map(|path| path.as_os_str().as_encoded_bytes());
        self.hash_value("tiwa/2/copy-id", &directory).to_u64()
    }

    /// Hashes `value`, so that nobody without the seed can confirm a guess of it.
    pub fn hash_value(&self, domain: &str, value: &impl serde::Serialize) -> Digest {
        Digest(*self.secret.derive_secret(domain, value).expose_bytes())
    }

    /// The result is deterministic, so that an unchanged entry leaves its node unchanged. GCM-SIV then
    /// shows only whether the attributes of `path` are equal in two versions.
    pub fn seal_attributes(&self, path: &str, attributes: &Attributes) -> Vec<u8> {
        if *attributes == Attributes::default() {
            return Vec::new();
        }
        let mut sealed = [&encode(attributes)[..], &[0; TAG_BYTES]].concat();
        self.attribute_key.seal_in_place([0; NONCE_BYTES], path.as_bytes(), &mut sealed);
        sealed
    }

    /// Returns the default if `entry` has no attributes under these keys.
    pub fn open_attributes(&self, entry: &Entry) -> Attributes {
        let message = [&[0; NONCE_BYTES], &entry.sealed_attributes[..]].concat();
        let encoded = self.attribute_key.open_message(entry.path.as_bytes(), &message);
        encoded.ok().and_then(|encoded| decode(&encoded).ok()).unwrap_or_default()
    }
}
