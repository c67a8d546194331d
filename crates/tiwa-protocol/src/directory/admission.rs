//! Credentials, the rate limit on new identities, and their placement seeds.

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::{Digest, hash_value},
    signature::{Signature, SigningKey, VerifyingKey},
};

use super::{
    CodeId, Directory, EntryError, GroupId, JoinTicket, PeerId, PeerInfo,
    extension::{ExtensionRow, TableId},
    signature_cache::SignatureCache,
    validation::require,
};

const VOLUNTEER_DOMAIN: &str = "tiwa/1/credential";
const DESIGNATED_DOMAIN: &str = "tiwa/2/designated-credential";

/// Every rank uses only this many bytes of a placement seed, so clients download no others.
pub(super) const SHORT_SEED_BYTES: usize = 8;
const HOUR_MS: u64 = 3_600_000;
/// A group can replace 12.5% of its quota an hour.
const QUOTA_PER_HOURLY_JOIN: u32 = 8;
const MIN_JOINS_PER_HOUR: u32 = 8;
/// A group's token bucket holds the joins of this period.
const JOIN_BURST_MS: u64 = 2 * HOUR_MS;

/// A partner group's permission for one identity key to join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    /// The admitting group.
    pub group: GroupId,
    /// Over the network ID, `group` and the identity key. `is_designated` selects the domain.
    pub signature: Signature,
    /// Whether the group runs the machine itself.
    #[serde(default)]
    pub is_designated: bool,
}

impl Credential {
    /// Admits the volunteer with `identity_key` to `group`.
    pub fn sign(
        network_id: Digest,
        group: GroupId,
        identity_key: &VerifyingKey,
        group_key: &SigningKey,
    ) -> Self {
        let signature = group_key.sign_value(VOLUNTEER_DOMAIN, &(network_id, group, identity_key));
        Self { group, signature, is_designated: false }
    }

    /// Admits `identity_key` as a machine that `group` runs itself.
    pub fn sign_designated(
        network_id: Digest,
        group: GroupId,
        identity_key: &VerifyingKey,
        group_key: &SigningKey,
    ) -> Self {
        let signature = group_key.sign_value(DESIGNATED_DOMAIN, &(network_id, group, identity_key));
        Self { group, signature, is_designated: true }
    }
}

/// The effect of a valid announcement.
pub(super) struct Admission {
    peer_id: PeerId,
    peer: PeerInfo,
    adds_designation: bool,
    /// For a new identity, the log time at which its group's token bucket is full again.
    bucket_full_at_ms: Option<u64>,
    /// For a new identity, the join code that it uses.
    code_id: Option<CodeId>,
}

/// In these methods `self` is the epoch under construction.
impl Directory {
    /// Returns the group that has admitted `identity_key`, by `credential` or in the genesis epoch.
    pub(super) fn find_admitting_group(
        &self,
        credential: Option<Credential>,
        identity_key: VerifyingKey,
        cache: &mut SignatureCache,
    ) -> Result<GroupId, EntryError> {
        let founding_group =
            self.founders.iter().find_map(|&(key, group)| (key == identity_key).then_some(group));
        match credential {
            Some(credential) if Some(credential.group) != founding_group => {
                self.verify_credential(credential, identity_key, cache).map(|()| credential.group)
            }
            _ => founding_group.ok_or(EntryError::UnknownPeer),
        }
    }

    fn verify_credential(
        &self,
        Credential { group, signature, is_designated }: Credential,
        identity_key: VerifyingKey,
        cache: &mut SignatureCache,
    ) -> Result<(), EntryError> {
        let domain = if is_designated { DESIGNATED_DOMAIN } else { VOLUNTEER_DOMAIN };
        let value = (self.network_id, group, identity_key);
        cache
            .verify_value(&self.get_group(group)?.key, domain, &value, &signature)
            .map_err(|_| EntryError::UnknownPeer)
    }

    /// Completes the validation of an announcement that changes the row of `peer_id` to `peer`.
    pub(super) fn validate_admission(
        &self,
        peer_id: PeerId,
        peer: PeerInfo,
        credential: Option<Credential>,
        cache: &mut SignatureCache,
    ) -> Result<Admission, EntryError> {
        let is_new = peer_id.0 == self.header.next_peer_id;
        let bucket_full_at_ms = is_new.then(|| self.charge_join(peer.group)).transpose()?;
        let designation = self.find_designation(peer.group, peer.identity_key);
        let adds_designation = designation.unwrap_or_else(|| {
            let may_designate =
                |it: &Credential| it.group == peer.group && (is_new || it.is_designated);
            let valid_credential = (credential.filter(may_designate))
                .filter(|&it| self.verify_credential(it, peer.identity_key, cache).is_ok());
            // Only a founder is admitted without a valid credential.
            valid_credential.map_or(is_new, |credential| credential.is_designated)
        });
        Ok(Admission { peer_id, peer, adds_designation, bucket_full_at_ms, code_id: None })
    }

    /// Like [`Self::validate_admission`]. Only the group's own key can designate such a peer.
    pub(super) fn validate_ticket_admission(
        &self,
        peer_id: PeerId,
        peer: PeerInfo,
        ticket: &JoinTicket,
    ) -> Result<Admission, EntryError> {
        let is_new = peer_id.0 == self.header.next_peer_id;
        let bucket_full_at_ms = is_new.then(|| self.charge_join(peer.group)).transpose()?;
        let adds_designation = self.find_designation(peer.group, peer.identity_key) == Some(true);
        let code_id = is_new.then(|| ticket.compute_code_id());
        Ok(Admission { peer_id, peer, adds_designation, bucket_full_at_ms, code_id })
    }

    pub(super) fn apply_admission(&mut self, admission: Admission) {
        let Admission { peer_id, peer, adds_designation, bucket_full_at_ms, code_id } = admission;
        if let Some(code_id) = code_id {
            self.insert_extension_row(
                TableId::JoinCodes,
                peer_id.0,
                ExtensionRow::JoinCode(code_id),
            );
        }
        if let Some(full_at_ms) = bucket_full_at_ms {
            let row = ExtensionRow::JoinBucket { full_at_ms };
            self.insert_extension_row(TableId::JoinBuckets, peer.group.0.into(), row);
        }
        if adds_designation {
            self.set_designated(peer_id, true);
        }
        self.set_peer(peer_id, peer);
    }

    /// The incomplete header covers the previous epoch and this one's time, but none of its entries.
    pub(super) fn derive_placement_seed(&self, identity_key: VerifyingKey) -> Digest {
        let mut seed = hash_value("tiwa/1/placement-seed", &(&self.header, identity_key));
        if self.has_rules_v5() {
            seed.0[SHORT_SEED_BYTES..].fill(0);
        }
        seed
    }

    /// Returns the log time at which the bucket of `group` would be full after one more join.
    fn charge_join(&self, group: GroupId) -> Result<u64, EntryError> {
        let quota = self.get_group(group)?.quota;
        let joins_per_hour = quota.div_ceil(QUOTA_PER_HOURLY_JOIN).max(MIN_JOINS_PER_HOUR);
        let start_ms = match self.extensions.get_row(TableId::JoinBuckets, group.0.into()) {
            Some(&ExtensionRow::JoinBucket { full_at_ms }) => full_at_ms.max(self.log_time_ms()),
            _ => self.log_time_ms(),
        };
        let full_at_ms = start_ms + HOUR_MS / u64::from(joins_per_hour);
        let error = EntryError::JoinRateExceeded { group, joins_per_hour };
        require(full_at_ms <= self.log_time_ms() + JOIN_BURST_MS, error).map(|()| full_at_ms)
    }
}
