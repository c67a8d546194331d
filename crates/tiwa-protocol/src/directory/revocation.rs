//! A group's permanent withdrawal of one peer's credential.

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::Digest,
    signature::{Signature, SigningKey, VerifyingKey},
};

use super::{
    Directory, DrainReason, EntryError, GroupId, PeerInfo, PeerStatus,
    signature_cache::SignatureCache,
    validation::{Change, require},
};

const REVOCATION_DOMAIN: &str = "tiwa/1/revocation";
/// Every client stores the revocations, so one group may add only this many.
const MAX_REVOCATIONS_PER_GROUP: usize = 4096;

/// Makes a peer hand off its seats and leave, or keeps it from ever joining with this group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The group that admitted the peer.
    pub group: GroupId,
    /// The peer.
    pub identity_key: VerifyingKey,
    /// Over the network ID, `group` and `identity_key`.
    pub signature: Signature,
}

impl Revocation {
    /// Revokes the admission of `identity_key` to `group`.
    pub fn sign(
        network_id: Digest,
        group: GroupId,
        identity_key: VerifyingKey,
        group_key: &SigningKey,
    ) -> Self {
        let signature = group_key.sign_value(REVOCATION_DOMAIN, &(network_id, group, identity_key));
        Self { group, identity_key, signature }
    }
}

impl Directory {
    /// Whether `group` has revoked `identity_key`. This scans all revocations.
    pub fn is_revoked(&self, group: GroupId, identity_key: VerifyingKey) -> bool {
        self.revocations.iter().any(|(_, &row)| row == (group, identity_key))
    }

    pub(super) fn validate_revocation(
        &self,
        &Revocation { group, identity_key, signature }: &Revocation,
        cache: &mut SignatureCache,
    ) -> Result<Change, EntryError> {
        let value = (self.network_id, group, identity_key);
        cache.verify_value(&self.get_group(group)?.key, REVOCATION_DOMAIN, &value, &signature)?;
        require(!self.is_revoked(group, identity_key), EntryError::Obsolete)?;
        let revocation_count = self.revocations.iter().filter(|(_, row)| row.0 == group).count();
        require(
            revocation_count < MAX_REVOCATIONS_PER_GROUP,
            EntryError::InvalidChange("a group can revoke at most 4096 credentials"),
        )?;
        Ok(Change::Revocation(group, identity_key))
    }

    pub(super) fn insert_revocation(&mut self, group: GroupId, identity_key: VerifyingKey) {
        let row_count = self.revocations.iter().count() as u32;
        self.revocations.insert(row_count, (group, identity_key), self.header.number);
        self.revoke_join_code(group, identity_key);
        if let Some((peer_id, peer)) = self.find_peer(&identity_key)
            && peer.group == group
            && peer.status != PeerStatus::Removed
        {
            let drain = Some(DrainReason::Departure);
            self.set_peer(peer_id, PeerInfo { drain, ..peer.clone() });
        }
    }
}
