//! The rule that sizes the core by the storage peers and the supply of designated machines.

use super::{Directory, PeerId, PeerInfo, Role, core_graph::COMPLETE_CORE_SIZE};

/// Each size of the core, and the number of storage peers from which it is the target.
const CORE_SIZES: [(usize, usize); 6] =
    [(COMPLETE_CORE_SIZE, 0), (31, 200), (57, 450), (133, 1000), (183, 2200), (307, 3000)];
/// Beyond this the core grows even without designated machines, or no relay could hold its links.
const MAX_STORAGE_PEERS_PER_POSITION: usize = 48;
/// A core keeps a standby for this many positions.
pub(super) const POSITIONS_PER_STANDBY: usize = 10;

/// Returns the number of relays that a network with `storage_count` storage peers should have.
pub fn compute_relay_target(storage_count: usize) -> usize {
    let sizes = CORE_SIZES.into_iter().filter(|&(_, min_count)| storage_count >= min_count);
    sizes.map(|(size, _)| size).max().unwrap_or(COMPLETE_CORE_SIZE)
}

/// Returns the designated storage peers that a network with `storage_count` of them should have.
pub fn compute_designated_target(storage_count: usize) -> usize {
    let relay_count = compute_relay_target(storage_count);
    relay_count + relay_count.div_ceil(POSITIONS_PER_STANDBY)
}

/// Returns the positions beyond which a group gets one only if no other group has a fit peer: half
/// more than an even share. No group can therefore take the core by designating all its peers.
pub(super) fn compute_group_limit(directory: &Directory, position_count: usize) -> usize {
    let group_count = directory.groups().iter().filter(|group| group.quota > 0).count();
    (3 * position_count).div_ceil(2 * group_count)
}

/// Counts the designated machines among `storage_peers` that a core of `size` positions could use.
fn count_supply(
    directory: &Directory,
    storage_peers: &[(PeerId, &PeerInfo)],
    size: usize,
) -> usize {
    let mut counts = vec![0; directory.groups().len()];
    for &(peer_id, peer) in storage_peers {
        counts[usize::from(peer.group.0)] += usize::from(
            directory.counts_as_designated(peer_id) && !directory.refuses_to_relay(peer_id),
        );
    }
    let limit = compute_group_limit(directory, size);
    counts.into_iter().map(|count| limit.min(count)).sum()
}

/// The core grows once it would have standbys, and shrinks well below the counts at which it grew,
/// because a change of its size replaces every link between relays.
pub(super) fn select_core_size(
    directory: &Directory,
    storage_peers: &[(PeerId, &PeerInfo)],
    current_size: usize,
) -> usize {
    let select_size = |storage_count: usize, get_required_count: fn(usize) -> usize| {
        let sizes = CORE_SIZES.map(|(size, _)| size);
        let is_supplied = |size: usize| {
            size <= compute_relay_target(storage_count)
                && count_supply(directory, storage_peers, size) >= get_required_count(size)
        };
        let min_size = storage_count.div_ceil(MAX_STORAGE_PEERS_PER_POSITION);
        let last_index = sizes.partition_point(|&size| size < min_size).min(sizes.len() - 1);
        sizes[last_index].max(sizes.into_iter().rfind(|&size| is_supplied(size)).unwrap_or(0))
    };
    let storage_count = storage_peers.len();
    let grown_size = select_size(storage_count, |size| size + size / POSITIONS_PER_STANDBY);
    let kept_size = select_size(storage_count * 5 / 4, |size| size * 3 / 4);
    current_size.min(kept_size).max(grown_size)
}

impl Directory {
    /// Returns how many more designated storage peers the core needs for its relays and its standbys.
    pub fn count_missing_relay_machines(&self) -> usize {
        let storage_peers: Vec<_> = self.iter_peers_with_role(Role::Storage).collect();
        let relay_count = compute_relay_target(storage_peers.len());
        let supply = count_supply(self, &storage_peers, relay_count);
        compute_designated_target(storage_peers.len())
            .min(storage_peers.len())
            .saturating_sub(supply)
    }

    /// The founders are designated only when version 2 of the rules starts.
    pub(super) fn counts_as_designated(&self, peer_id: PeerId) -> bool {
        self.is_designated(peer_id) || self.get_rules_v2_epoch().is_none()
    }
}
