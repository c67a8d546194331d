//! The keys that sign a group's join codes and invitations, and the codes that it has revoked.
//!
//! No other rule reads a delegate's key, so it cannot vote, designate, revoke a peer or delegate.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::Digest,
    signature::{InvalidSignature, Signature, SigningKey, VerifyingKey},
};

use super::{
    Directory, EntryError, GroupId,
    extension::{ExtensionRow, TableId},
    signature_cache::SignatureCache,
    validation::{Change, require},
};

/// A code does not name its signer, so an invalid one costs one verification for each key.
pub const MAX_DELEGATES_PER_GROUP: usize = 8;
/// Every peer stores the rows. A group's key and its delegates have this many each, so that a
/// stolen delegate key cannot use up those of the group.
const MAX_REVOKED_CODES: usize = 4096;

const DELEGATES_DOMAIN: &str = "tiwa/5/delegates";
const REVOCATION_DOMAIN: &str = "tiwa/5/code-revocation";

/// Names one join code or invitation of a group. It does not allow using it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodeId(pub u64);

impl fmt::Display for CodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// Replaces a group's delegate keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelegateList {
    /// The signing group.
    pub group: GroupId,
    /// The number of the group's earlier lists.
    sequence: u64,
    keys: BTreeSet<VerifyingKey>,
    /// By the group's key, over the network ID and the other fields.
    signature: Signature,
}

impl DelegateList {
    /// Signs the next list of `group`.
    pub fn sign(
        directory: &Directory,
        group: GroupId,
        keys: BTreeSet<VerifyingKey>,
        group_key: &SigningKey,
    ) -> Self {
        let sequence = directory.count_delegate_lists(group);
        let value = (directory.network_id, group, sequence, &keys);
        Self { group, sequence, signature: group_key.sign_value(DELEGATES_DOMAIN, &value), keys }
    }
}

/// Makes one join code or invitation invalid permanently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodeRevocation {
    /// The code's group.
    pub group: GroupId,
    code_id: CodeId,
    /// By the group's key or a delegate's, over the network ID and the other fields.
    signature: Signature,
}

impl CodeRevocation {
    /// Signs with the key of `group`, or of one of its delegates.
    pub fn sign(network_id: Digest, group: GroupId, code_id: CodeId, key: &SigningKey) -> Self {
        let signature = key.sign_value(REVOCATION_DOMAIN, &(network_id, group, code_id));
        Self { group, code_id, signature }
    }
}

/// A row of [`TableId::RevokedCodes`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct RevokedCode {
    pub group: GroupId,
    pub code_id: CodeId,
    pub is_by_delegate: bool,
}

impl Directory {
    /// Returns the delegate keys of `group`. Replacing the group's key removes them all.
    pub fn get_delegates(&self, group: GroupId) -> &[VerifyingKey] {
        match self.extensions.get_row(TableId::Delegates, group.0.into()) {
            Some(ExtensionRow::Delegates { group_key, keys, .. })
                if self.get_group(group).is_ok_and(|group| group.key == *group_key) =>
            {
                keys
            }
            _ => &[],
        }
    }

    /// Whether `group` has revoked `code_id`. This scans all revoked codes.
    pub fn is_code_revoked(&self, group: GroupId, code_id: CodeId) -> bool {
        self.iter_revoked_codes().any(|row| (row.group, row.code_id) == (group, code_id))
    }

    /// Iterates over the key of `group`, and then those of its delegates. An expelled group has none.
    pub(crate) fn iter_code_signers(&self, group: GroupId) -> impl Iterator<Item = &VerifyingKey> {
        let group_key = self.get_group(group).ok().map(|group| &group.key);
        group_key.into_iter().chain(self.get_delegates(group))
    }

    pub(super) fn validate_delegate_list(
        &self,
        DelegateList { group, sequence, keys, signature }: &DelegateList,
        cache: &mut SignatureCache,
    ) -> Result<Change, EntryError> {
        require(
            keys.len() <= MAX_DELEGATES_PER_GROUP,
            EntryError::InvalidChange("a group can have at most 8 delegates"),
        )?;
        let (group_key, list_count) =
            (self.get_group(*group)?.key, self.count_delegate_lists(*group));
        let value = (self.network_id, group, sequence, keys);
        cache.verify_value(&group_key, DELEGATES_DOMAIN, &value, signature)?;
        require(*sequence >= list_count, EntryError::Obsolete)?;
        require(*sequence == list_count, EntryError::Premature)?;
        let keys = keys.iter().copied().collect();
        let row = ExtensionRow::Delegates { list_count: list_count + 1, group_key, keys };
        Ok(Change::Delegates(*group, row))
    }

    pub(super) fn validate_code_revocation(
        &self,
        &CodeRevocation { group, code_id, signature }: &CodeRevocation,
        cache: &mut SignatureCache,
    ) -> Result<Change, EntryError> {
        let value = (self.network_id, group, code_id);
        let signer_index = (self.iter_code_signers(group))
            .position(|key| cache.verify_value(key, REVOCATION_DOMAIN, &value, &signature).is_ok())
            .ok_or(InvalidSignature)?;
        require(!self.is_code_revoked(group, code_id), EntryError::Obsolete)?;
        let is_by_delegate = signer_index > 0;
        let rows = (self.iter_revoked_codes())
            .filter(|row| (row.group, row.is_by_delegate) == (group, is_by_delegate));
        require(
            rows.count() < MAX_REVOKED_CODES,
            EntryError::InvalidChange("a group, and its delegates, can revoke at most 4096 codes"),
        )?;
        Ok(Change::CodeRevocation(RevokedCode { group, code_id, is_by_delegate }))
    }

    pub(super) fn insert_revoked_code(&mut self, row: RevokedCode) {
        let key = self.iter_revoked_codes().count() as u32;
        self.insert_extension_row(TableId::RevokedCodes, key, ExtensionRow::RevokedCode(row));
    }

    fn count_delegate_lists(&self, group: GroupId) -> u64 {
        match self.extensions.get_row(TableId::Delegates, group.0.into()) {
            Some(&ExtensionRow::Delegates { list_count, .. }) => list_count,
            _ => 0,
        }
    }

    fn iter_revoked_codes(&self) -> impl Iterator<Item = &RevokedCode> {
        self.extensions.iter_rows(TableId::RevokedCodes).filter_map(|(_, row)| match row {
            ExtensionRow::RevokedCode(row) => Some(row),
            _ => None,
        })
    }
}
