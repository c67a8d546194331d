//! The keys with which an owner or a recipient reads.

use tiwa_crypto::{keys::RecordKeys, record::Plaintext, secret::Secret, signature::SigningKey};

use super::{EncodedVersion, ReadKind, ReadRequest, Version, operation::RequestTemplate};
use crate::release::{Policy, ReleaseNote, open_note};

pub(super) enum Reader {
    Owner(RecordKeys),
    Recipient { collection_key: SigningKey, inner_secret: Secret },
}

pub(super) fn derive_inner_secret(
    keys: &RecordKeys,
    version: Version,
    policy: Option<&Policy>,
) -> Secret {
    match policy {
        Some(policy) => keys.derive_release_secret(&policy.collection_key),
        None => keys.derive_inner_secret(&version),
    }
}

impl Reader {
    pub fn build_request(&self, request: ReadRequest) -> RequestTemplate {
        let (kind, key) = match self {
            Self::Owner(keys) => (ReadKind::Read, &keys.read_key),
            Self::Recipient { collection_key, .. } => (ReadKind::Collect, collection_key),
        };
        RequestTemplate::Read(kind, request, key.clone())
    }

    /// Returns the content, and for an owner the note of its release. `None` is the dealer's fault.
    pub fn decrypt_version(
        &self,
        rebuilt: &EncodedVersion,
    ) -> Option<(Plaintext, Option<ReleaseNote>)> {
        let ((polynomial, codeword), proposal) = (rebuilt.content.as_ref()?, &rebuilt.proposal);
        let (secret, mut note) = (polynomial.to_secret(), None);
        let inner_secret = match self {
            Self::Recipient { inner_secret, .. } => inner_secret.clone(),
            Self::Owner(keys) => {
                if proposal.policy().is_some() {
                    note = Some(open_note(&codeword.to_attachment(), keys, &secret)?);
                }
                derive_inner_secret(keys, proposal.version(), proposal.policy())
            }
        };
        Some((Plaintext::decrypt(codeword.to_ciphertext(), &secret, &inner_secret).ok()?, note))
    }
}
