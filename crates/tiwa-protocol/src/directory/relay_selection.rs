//! The rule that sizes the core and fills its positions.

use std::collections::BTreeSet;

use tiwa_crypto::hash::hash_value;

use super::{Directory, PeerId, PeerInfo, PeerStatus, Role, core_graph::COMPLETE_CORE_SIZE};
use crate::placement::compute_score;

/// Each size of the core, and the number of storage peers from which it is the target.
const CORE_SIZES: [(usize, usize); 6] =
    [(COMPLETE_CORE_SIZE, 0), (31, 200), (57, 450), (133, 1000), (183, 2200), (307, 3000)];
/// Beyond this the core grows even without designated machines, or no relay could hold its links.
const MAX_STORAGE_PEERS_PER_POSITION: usize = 48;
/// A core keeps a spare designated machine for this many positions.
const POSITIONS_PER_SPARE: usize = 10;
/// An epoch replaces one working relay for this many positions, since each change fails circuits.
const POSITIONS_PER_OPTIONAL_CHANGE: usize = 32;

/// Returns the number of relays that a network with `storage_count` storage peers should have.
pub fn compute_relay_target(storage_count: usize) -> usize {
    let sizes = CORE_SIZES.into_iter().filter(|&(_, min_count)| storage_count >= min_count);
    sizes.map(|(size, _)| size).max().unwrap_or(COMPLETE_CORE_SIZE)
}

/// Returns the designated storage peers that a network with `storage_count` of them should have.
pub fn compute_designated_target(storage_count: usize) -> usize {
    let relay_count = compute_relay_target(storage_count);
    relay_count + relay_count.div_ceil(POSITIONS_PER_SPARE)
}

/// A storage peer's claim to a position. Lower is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// A leaf's links cannot carry a large network's requests for storage tokens.
    DesignatedIssuer,
    Designated,
    /// Only for a position that no designated machine can fill.
    Volunteer,
    /// Its caps are too low for a relay's traffic at the highest level.
    Refusing,
    /// A holder that is silent, slow, leaving or without links. It stays if nobody can replace it.
    Unfit,
}

/// One group's relays, and its peers that could become relays.
#[derive(Clone, Default)]
struct GroupState {
    relay_count: usize,
    /// The best is last. The number orders peers of equal priority.
    candidates: Vec<(Priority, u64, PeerId)>,
}

/// Returns the next epoch's holder of each position, given the `current` ones.
pub(super) fn select_relays(
    directory: &Directory,
    current: &[Option<PeerId>],
) -> Vec<Option<PeerId>> {
    let storage_peers: Vec<_> = directory.iter_peers_with_role(Role::Storage).collect();
    let find_peer = |peer_id: PeerId| {
        let index = storage_peers.binary_search_by_key(&peer_id, |&(id, _)| id).ok()?;
        Some(storage_peers[index])
    };
    let mut holders: Vec<_> = current.iter().map(|&holder| find_peer(holder?)).collect();
    holders.resize(select_core_size(directory, &storage_peers, current.len()), None);
    let group_limit = compute_group_limit(directory, holders.len());

    let mut groups = vec![GroupState::default(); directory.groups().len()];
    let holder_ids: BTreeSet<_> = holders.iter().flatten().map(|&(peer_id, _)| peer_id).collect();
    let key = hash_value("tiwa/5/relay-rank", &directory.network_id).to_u64();
    for &(peer_id, peer) in &storage_peers {
        let group = &mut groups[usize::from(peer.group.0)];
        match get_priority(directory, peer_id, peer) {
            _ if holder_ids.contains(&peer_id) => group.relay_count += 1,
            Priority::Unfit => {}
            // By age, volunteers that never leave would soon hold every such position.
            priority @ (Priority::Volunteer | Priority::Refusing) => {
                let score = compute_score(key, peer.placement_seed.to_u64());
                group.candidates.push((priority, score, peer_id));
            }
            priority => group.candidates.push((priority, peer_id.0.into(), peer_id)),
        }
    }
    groups.iter_mut().for_each(|group| group.candidates.sort_unstable_by(|a, b| b.cmp(a)));

    // The cost of giving a position to a peer whose group has `relay_count` others.
    let compute_cost = |priority: Priority, relay_count: usize| {
        (priority.max(Priority::Volunteer), relay_count >= group_limit, priority, relay_count)
    };
    let mut optional_count = holders.len().div_ceil(POSITIONS_PER_OPTIONAL_CHANGE);
    let get_holder_priority = |(peer_id, peer)| get_priority(directory, peer_id, peer);
    let priorities: Vec<_> = holders.iter().map(|it| it.map(get_holder_priority)).collect();
    let mut positions: Vec<_> = (0..holders.len()).collect();
    positions.sort_by_key(|&position| priorities[position].map(std::cmp::Reverse));
    for position in positions {
        let group_index = holders[position].map(|(_, peer)| usize::from(peer.group.0));
        group_index.into_iter().for_each(|index| groups[index].relay_count -= 1);
        let holder_cost = (priorities[position].zip(group_index))
            .map(|(priority, index)| compute_cost(priority, groups[index].relay_count));
        let best = groups.iter().enumerate().filter_map(|(index, group)| {
            let &(priority, rank, peer_id) = group.candidates.last()?;
            Some((compute_cost(priority, group.relay_count), rank, peer_id, index))
        });
        let is_optional = priorities[position].is_some_and(|it| it != Priority::Unfit);
        if let Some((cost, _, peer_id, index)) = best.min()
            && holder_cost.is_none_or(|holder_cost| cost < holder_cost)
            && (!is_optional || optional_count > 0)
        {
            optional_count -= usize::from(is_optional);
            groups[index].candidates.pop();
            holders[position] = find_peer(peer_id);
        }
        if let Some((_, peer)) = holders[position] {
            groups[usize::from(peer.group.0)].relay_count += 1;
        }
    }
    holders.into_iter().map(|holder| Some(holder?.0)).collect()
}

fn get_priority(directory: &Directory, peer_id: PeerId, peer: &PeerInfo) -> Priority {
    if peer.status != PeerStatus::Active
        || peer.is_slow()
        || peer.drain.is_some()
        || directory.has_link_outage(peer_id)
    {
        Priority::Unfit
    } else if directory.refuses_to_relay(peer_id) {
        Priority::Refusing
    } else if !directory.counts_as_designated(peer_id) {
        Priority::Volunteer
    } else if directory.is_issuer(&peer.identity_key) {
        Priority::DesignatedIssuer
    } else {
        Priority::Designated
    }
}

/// Returns the positions beyond which a group gets one only if no other group has a fit peer: half
/// more than an even share. No group can therefore take the core by designating all its peers.
fn compute_group_limit(directory: &Directory, position_count: usize) -> usize {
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

/// The core grows once it would have spares, and shrinks well below the counts at which it grew,
/// because a change of its size replaces every link between relays.
fn select_core_size(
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
    let grown_size = select_size(storage_count, |size| size + size / POSITIONS_PER_SPARE);
    let kept_size = select_size(storage_count * 5 / 4, |size| size * 3 / 4);
    current_size.min(kept_size).max(grown_size)
}

impl Directory {
    /// Lists the peers that guard selection must leave to the core: its relays, and the designated
    /// machines that it needs to reach its target. While most storage peers relay, there are none.
    pub(super) fn list_reserved_for_core(&self) -> BTreeSet<PeerId> {
        let storage_count = self.iter_peers_with_role(Role::Storage).count();
        let mut reserved: BTreeSet<_> = self.iter_positions().flatten().collect();
        if reserved.is_empty() || storage_count <= 2 * COMPLETE_CORE_SIZE {
            return BTreeSet::new();
        }
        let held_count = reserved.iter().filter(|&&peer_id| self.is_designated(peer_id)).count();
        let spares: Vec<_> = (self.iter_peers_with_role(Role::Storage))
            .filter(|&(peer_id, peer)| get_priority(self, peer_id, peer) <= Priority::Designated)
            .map(|(peer_id, _)| peer_id)
            .filter(|peer_id| !reserved.contains(peer_id))
            .take(compute_designated_target(storage_count).saturating_sub(held_count))
            .collect();
        reserved.extend(spares);
        reserved
    }

    /// Returns how many more designated storage peers the core needs for its target and its spares.
    pub fn count_missing_relay_machines(&self) -> usize {
        let storage_peers: Vec<_> = self.iter_peers_with_role(Role::Storage).collect();
        let relay_count = compute_relay_target(storage_peers.len());
        let supply = count_supply(self, &storage_peers, relay_count);
        compute_designated_target(storage_peers.len())
            .min(storage_peers.len())
            .saturating_sub(supply)
    }

    /// The founders are designated only when version 2 of the rules starts.
    fn counts_as_designated(&self, peer_id: PeerId) -> bool {
        self.is_designated(peer_id) || self.get_rules_v2_epoch().is_none()
    }
}
