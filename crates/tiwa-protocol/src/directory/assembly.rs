//! Derives a genesis epoch from the public keys of groups that share no private key.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::hash_value;

use super::{
    BootstrapPeer, Genesis, GenesisPeer, Group, GroupId, LinkRate, Role,
    guards::compute_guard_target,
};

/// All that one group contributes to a genesis epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupProfile {
    /// The name, the public key and the quota.
    pub group: Group,
    /// The group's founding peers.
    pub peers: Vec<BootstrapPeer>,
}

impl Genesis {
    /// Derives the IDs, roles and placement seeds from `profiles`, whose order has no effect.
    /// Whoever assembles the epoch therefore chooses none of them.
    pub fn assemble(
        mut profiles: Vec<GroupProfile>,
        shard_count: u32,
        link_rate: LinkRate,
    ) -> Self {
        profiles.sort_by_key(|profile| profile.group.key);
        let profiles_hash = hash_value("tiwa/1/group-profiles", &profiles);
        let mut peers = Vec::new();
        for (group, profile) in (0..=u16::MAX).map(GroupId).zip(&profiles) {
            peers.extend(profile.peers.iter().map(|&BootstrapPeer { identity_key, address }| {
                let placement_seed =
                    hash_value("tiwa/1/founder-placement-seed", &(profiles_hash, identity_key));
                GenesisPeer { identity_key, group, role: Role::Storage, address, placement_seed }
            }));
        }
        // Each guard is the first remaining peer of the group that has the most storage peers.
        let mut storage_counts: Vec<_> = profiles.iter().map(|group| group.peers.len()).collect();
        for _ in 0..compute_guard_target(peers.len()) {
            let candidates = peers.iter_mut().filter(|peer| peer.role == Role::Storage);
            if let Some(guard) =
                candidates.min_by_key(|peer| Reverse(storage_counts[usize::from(peer.group.0)]))
            {
                guard.role = Role::Guard;
                storage_counts[usize::from(guard.group.0)] -= 1;
            }
        }
        let groups = profiles.into_iter().map(|profile| profile.group).collect();
        Self {
            shard_count,
            link_rate,
            requires_tokens: true,
            groups,
            peers,
            designated_count: 0,
            log_time_ms: 0,
        }
    }

    /// Returns the profiles, or `None` if [`Self::assemble`] would not derive this epoch from them.
    pub fn extract_profiles(&self) -> Option<Vec<GroupProfile>> {
        let mut profiles: Vec<_> = (self.groups.iter().cloned())
            .map(|group| GroupProfile { group, peers: Vec::new() })
            .collect();
        for &GenesisPeer { identity_key, address, group, .. } in &self.peers {
            let profile = profiles.get_mut(usize::from(group.0))?;
            profile.peers.push(BootstrapPeer { identity_key, address });
        }
        (Self::assemble(profiles.clone(), self.shard_count, self.link_rate) == *self)
            .then_some(profiles)
    }
}
