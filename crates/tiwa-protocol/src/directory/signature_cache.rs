//! Avoids verifying an entry's signatures again each time it is validated.

use std::collections::BTreeSet;

use serde::Serialize;
use tiwa_crypto::{
    hash::{Digest, hash_value},
    signature::{InvalidSignature, Signature, VerifyingKey},
};

/// Over twice the signatures in a full entry pool, which is validated again at every epoch.
const MAX_CACHED_SIGNATURES: usize = 65_536;

/// The hashes of recently verified signatures, with their keys and values.
#[derive(Debug, Default)]
pub(super) struct SignatureCache(BTreeSet<Digest>);

impl SignatureCache {
    pub fn verify_value(
        &mut self,
        key: &VerifyingKey,
        domain: &str,
        value: &impl Serialize,
        signature: &Signature,
    ) -> Result<(), InvalidSignature> {
        let hash = hash_value(domain, &(key, signature, value));
        if !self.0.contains(&hash) {
            key.verify_value(domain, value, signature)?;
            if self.0.len() == MAX_CACHED_SIGNATURES {
                self.0.clear();
            }
            self.0.insert(hash);
        }
        Ok(())
    }
}
