//! A partner group's grant of a number of new records, and its text form.

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode_text_code, encode_text_code},
    hash::{Digest, hash_value},
    signature::{InvalidSignature, Signature, SigningKey},
};
use zeroize::{Zeroize, Zeroizing};

use crate::directory::{CodeId, Directory, GroupId};

const INVITATION_DOMAIN: &str = "tiwa/1/invitation";
const CODE_PREFIX: &str = "tiwainvite";

/// A bearer credential, so it is zeroized on drop and its `Debug` is redacted.
#[derive(Clone, Serialize, Deserialize)]
pub struct Invitation {
    group: GroupId,
    /// The number of vouchers that its holders may withdraw in total.
    pub quota: u32,
    serial: u64,
    signature: Signature,
}

/// The text is not an invitation code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the invitation code is incomplete or mistyped; copy all of it, starting with \"{CODE_PREFIX}1\""
)]
pub struct MalformedInvitation;

impl Invitation {
    /// Grants `quota` new records. A random `serial` distinguishes the group's invitations.
    /// `key` is that of `group`, or of one of its delegates.
    pub fn sign(
        network_id: Digest,
        group: GroupId,
        quota: u32,
        serial: u64,
        key: &SigningKey,
    ) -> Self {
        let signature = key.sign_value(INVITATION_DOMAIN, &(network_id, group, quota, serial));
        Self { group, quota, serial, signature }
    }

    /// Checks that a current key of its group signed the invitation, and that it is not revoked.
    pub fn verify(&self, directory: &Directory) -> Result<(), InvalidSignature> {
        let value = (directory.network_id(), self.group, self.quota, self.serial);
        let is_valid = (directory.iter_code_signers(self.group))
            .any(|key| key.verify_value(INVITATION_DOMAIN, &value, &self.signature).is_ok())
            && !directory.is_code_revoked(self.group, self.get_code_id());
        is_valid.then_some(()).ok_or(InvalidSignature)
    }

    /// The inviting group.
    pub fn group(&self) -> GroupId {
        self.group
    }

    /// Returns the ID by which the group revokes the invitation.
    pub fn get_code_id(&self) -> CodeId {
        CodeId(self.serial)
    }

    /// Parses the output of [`Self::to_code`], ignoring letter case and whitespace.
    pub fn from_code(code: &str) -> Result<Self, MalformedInvitation> {
        decode_text_code(CODE_PREFIX, code).ok_or(MalformedInvitation)
    }

    /// Returns the text that a group gives to a user.
    pub fn to_code(&self) -> Zeroizing<String> {
        encode_text_code(CODE_PREFIX, self)
    }

    pub(super) fn compute_id(&self) -> Digest {
        hash_value(INVITATION_DOMAIN, &(self.group, self.quota, self.serial))
    }
}

impl Drop for Invitation {
    fn drop(&mut self) {
        self.signature.0.zeroize();
    }
}

impl std::fmt::Debug for Invitation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Invitation(redacted)")
    }
}
