//! Which peers are linked, as a function of the directory.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::{
    hash::{Digest, hash_value},
    secret::Secret,
};

use crate::{
    directory::{Directory, PeerId, PeerInfo, Role},
    link::LinkPurpose,
    placement::rank_peers,
};

/// Number of hash rings. A storage peer has a successor and a predecessor on each.
pub const RING_COUNT: u8 = 8;

const LINK_COUNT: usize = 2 * RING_COUNT as usize;
const MAX_ENTRY_RELAY_COUNT: usize = 64;
/// A client's guard and its standbys. Each further one is another peer that may see its address.
const GUARDS_PER_CLIENT: usize = 3;

/// The constant-rate links between storage peers.
#[derive(Clone, Debug)]
pub struct Topology {
    /// The successor on ring `i` is at index `2 * i`, and the predecessor at `2 * i + 1`.
    neighbors: BTreeMap<PeerId, [PeerId; LINK_COUNT]>,
    /// The storage peers that no circuit may pass through.
    unroutable_peers: BTreeSet<PeerId>,
}

impl Topology {
    /// Computes the rings.
    pub fn new(directory: &Directory) -> Self {
        let mut neighbors = BTreeMap::new();
        for ring_index in 0..usize::from(RING_COUNT) {
            let ring =
                rank_peers(directory, Role::Storage, &hash_value("tiwa/1/ring", &ring_index));
            for (&(peer_id, _), &(successor, _)) in ring.iter().zip(ring.iter().cycle().skip(1)) {
                neighbors.entry(peer_id).or_insert([peer_id; LINK_COUNT])[2 * ring_index] =
                    successor;
                neighbors.entry(successor).or_insert([successor; LINK_COUNT])[2 * ring_index + 1] =
                    peer_id;
            }
        }
        let unroutable =
            directory.iter_peers_with_role(Role::Storage).filter(|(_, peer)| !peer.is_routable());
        Self { neighbors, unroutable_peers: unroutable.map(|(peer_id, _)| peer_id).collect() }
    }

    /// Returns the peer to which `peer_id` opens its link on ring `ring_index`.
    pub fn get_successor(&self, peer_id: PeerId, ring_index: u8) -> Option<PeerId> {
        self.get_neighbors(peer_id).get(2 * usize::from(ring_index)).copied()
    }

    /// Returns the other end of each link of `peer_id`. In a small network a peer may repeat.
    pub fn get_neighbors(&self, peer_id: PeerId) -> &[PeerId] {
        self.neighbors.get(&peer_id).map_or(&[], |neighbors| &neighbors[..2 * crate::x("RINGS", 8)])
    }

    /// Whether a circuit may pass through the storage peer `peer_id`.
    pub fn is_routable(&self, peer_id: PeerId) -> bool {
        !self.unroutable_peers.contains(&peer_id)
    }

    /// Iterates over the storage peers.
    pub fn iter_peers(&self) -> impl Iterator<Item = PeerId> {
        self.neighbors.keys().copied()
    }

    /// Number of storage peers.
    pub fn peer_count(&self) -> usize {
        self.neighbors.len()
    }
}

/// An overlay link that the directory assigns to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AssignedLink {
    /// The other end.
    pub remote_id: PeerId,
    /// `Ring` or `Entry`.
    pub purpose: LinkPurpose,
    /// Whether this peer opens the connection.
    pub is_outgoing: bool,
}

/// Computes all overlay links of `peer_id`.
pub fn compute_assigned_links(directory: &Directory, peer_id: PeerId) -> BTreeSet<AssignedLink> {
    let mut links = BTreeSet::new();
    for (index, &remote_id) in (0u8..).zip(Topology::new(directory).get_neighbors(peer_id)) {
        let purpose = LinkPurpose::Ring { ring_index: index / 2 };
        links.insert(AssignedLink { remote_id, purpose, is_outgoing: index % 2 == 0 });
    }
    for (guard_id, guard) in directory.iter_peers_with_role(Role::Guard) {
        let is_outgoing = guard_id == peer_id;
        for entry_relay in select_entry_relays(directory, guard) {
            if is_outgoing || entry_relay == peer_id {
                let remote_id = if is_outgoing { entry_relay } else { guard_id };
                links.insert(AssignedLink { remote_id, purpose: LinkPurpose::Entry, is_outgoing });
            }
        }
    }
    links
}

/// Returns the storage peers, at most 64, through which `guard` sends circuits.
pub fn select_entry_relays(directory: &Directory, guard: &PeerInfo) -> Vec<PeerId> {
    let ranking = rank_peers(
        directory,
        Role::Storage,
        &hash_value("tiwa/1/entry-relays", &guard.placement_seed),
    );
    ranking.into_iter().take(MAX_ENTRY_RELAY_COUNT).map(|(peer_id, _)| peer_id).collect()
}

/// Returns the guard of the owner of `seed`, then its standbys, from the same group if possible.
/// All of an owner's devices get the same list without storing it.
pub fn select_guards(directory: &Directory, seed: &Secret) -> Vec<PeerId> {
    let key = Digest(*seed.derive_secret("tiwa/1/guards", &directory.network_id()).expose_bytes());
    let mut ranking = rank_peers(directory, Role::Guard, &key);
    let first_group = ranking.first().map(|(_, guard)| guard.group);
    ranking.sort_by_key(|(_, guard)| Some(guard.group) != first_group);
    // The last standby is from another group, so that one group's outage does not cut users off.
    let same_group_count = ranking.partition_point(|(_, guard)| Some(guard.group) == first_group);
    if (GUARDS_PER_CLIENT..ranking.len()).contains(&same_group_count) {
        ranking.swap(GUARDS_PER_CLIENT - 1, same_group_count);
    }
    ranking.into_iter().take(GUARDS_PER_CLIENT).map(|(peer_id, _)| peer_id).collect()
}
