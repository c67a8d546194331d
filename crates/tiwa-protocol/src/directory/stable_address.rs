//! The addresses that a group keeps for years, so that a returning device finds the network.

use std::{collections::BTreeSet, net::SocketAddr};

use serde::{Deserialize, Serialize};
use tiwa_crypto::signature::{Signature, SigningKey};

use super::{
    Directory, EntryError, GroupId, PeerId, PeerInfo,
    extension::{ExtensionRow, TableId},
    signature_cache::SignatureCache,
    validation::{Change, require},
};

/// Most stable addresses of one group.
pub const MAX_STABLE_ADDRESSES: usize = 3;

const ADDRESS_DOMAIN: &str = "tiwa/2/stable-addresses";

/// Replaces a group's stable addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StableAddresses {
    group: GroupId,
    /// The number of the group's earlier lists.
    sequence: u64,
    addresses: BTreeSet<SocketAddr>,
    /// Over the network ID and the other fields.
    signature: Signature,
}

impl StableAddresses {
    /// Signs the next list of `group`.
    pub fn sign(
        directory: &Directory,
        group: GroupId,
        addresses: BTreeSet<SocketAddr>,
        group_key: &SigningKey,
    ) -> Self {
        let (sequence, _) = directory.get_address_row(group);
        let value = (directory.network_id, group, sequence, &addresses);
        Self { group, sequence, signature: group_key.sign_value(ADDRESS_DOMAIN, &value), addresses }
    }

    /// The signing group.
    pub fn group(&self) -> GroupId {
        self.group
    }
}

impl Directory {
    /// Returns the stable addresses of `group`, in ascending order. An expelled group has none.
    pub fn get_stable_addresses(&self, group: GroupId) -> &[SocketAddr] {
        if self.get_group(group).is_ok() { self.get_address_row(group).1 } else { &[] }
    }

    /// Iterates over the stable addresses of all groups.
    pub fn iter_stable_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        let groups = (0..self.groups().len() as u16).map(GroupId);
        groups.flat_map(|group| self.get_stable_addresses(group)).copied()
    }

    /// Any peer can announce any address, so only the group's designated machines count.
    pub(super) fn has_stable_address(&self, peer_id: PeerId, peer: &PeerInfo) -> bool {
        self.get_stable_addresses(peer.group).contains(&peer.address) && self.is_designated(peer_id)
    }

    pub(super) fn validate_stable_addresses(
        &self,
        StableAddresses { group, sequence, addresses, signature }: &StableAddresses,
        cache: &mut SignatureCache,
    ) -> Result<Change, EntryError> {
        require(
            addresses.len() <= MAX_STABLE_ADDRESSES,
            EntryError::InvalidChange("a group can list at most 3 stable addresses"),
        )?;
        let value = (self.network_id, group, sequence, addresses);
        cache.verify_value(&self.get_group(*group)?.key, ADDRESS_DOMAIN, &value, signature)?;
        let (list_count, _) = self.get_address_row(*group);
        require(*sequence >= list_count, EntryError::Obsolete)?;
        require(*sequence == list_count, EntryError::Premature)?;
        let addresses = addresses.iter().copied().collect();
        let row = ExtensionRow::StableAddresses { list_count: list_count + 1, addresses };
        Ok(Change::StableAddresses(*group, row))
    }

    fn get_address_row(&self, group: GroupId) -> (u64, &[SocketAddr]) {
        match self.extensions.get_row(TableId::StableAddresses, group.0.into()) {
            Some(ExtensionRow::StableAddresses { list_count, addresses }) => {
                (*list_count, addresses)
            }
            _ => (0, &[]),
        }
    }
}
