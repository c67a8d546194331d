//! Which peers are linked, as a function of the directory.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::{
    hash::{Digest, hash_value},
    secret::Secret,
};

use super::PaddedLink;
use crate::{
    directory::{Directory, LinkRate, PeerId, PeerInfo, Role},
    link::LinkPurpose,
    placement::{compute_score, rank_peers},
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
        let seeds = list_storage_seeds(directory);
        let mut rows: Vec<_> = seeds.iter().map(|&(id, _)| (id, [id; LINK_COUNT])).collect();
        for ring_index in 0..usize::from(RING_COUNT) {
            let key = hash_value("tiwa/1/ring", &ring_index).to_u64();
            let mut ring: Vec<_> = iter_scores(&seeds, key).collect();
            ring.sort_unstable();
            for (&(_, index), &(_, successor)) in ring.iter().zip(ring.iter().cycle().skip(1)) {
                rows[index].1[2 * ring_index] = seeds[successor].0;
                rows[successor].1[2 * ring_index + 1] = seeds[index].0;
            }
        }
        let neighbors = rows.into_iter().collect();
        let unroutable = directory.iter_relays().filter(|(_, peer)| !peer.is_routable());
        Self { neighbors, unroutable_peers: unroutable.map(|(peer_id, _)| peer_id).collect() }
    }

    /// Returns the peer to which `peer_id` opens its link on ring `ring_index`.
    pub fn get_successor(&self, peer_id: PeerId, ring_index: u8) -> Option<PeerId> {
        self.get_neighbors(peer_id).get(2 * usize::from(ring_index)).copied()
    }

    /// Returns the other end of each link of `peer_id`. In a small network a peer may repeat.
    pub fn get_neighbors(&self, peer_id: PeerId) -> &[PeerId] {
        self.neighbors.get(&peer_id).map_or(&[], |neighbors| neighbors)
    }

    /// Whether a circuit may pass through the storage peer `peer_id`.
    pub fn is_routable(&self, peer_id: PeerId) -> bool {
        !self.unroutable_peers.contains(&peer_id)
    }

    /// Returns the cells a second, of requests and replies together, that the network carries between
    /// entry relays and members when the links are full at `level`.
    pub fn compute_capacity(&self, level: LinkRate) -> u64 {
        let links_per_path = if self.peer_count() > 256 { 4 } else { 3 };
        (self.peer_count() * LINK_COUNT) as u64 * u64::from(level.cells_per_s()) / links_per_path
    }

    /// Returns the rate at which the owner of the padded `link` sends on it at `level`. It has the
    /// tick of `level`.
    pub fn compute_send_rate(&self, _link: AssignedLink, level: LinkRate) -> LinkRate {
        level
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

impl AssignedLink {
    /// Returns this end's parameters, or `None` if the link is not padded.
    pub fn describe_padding(self, directory: &Directory) -> Option<PaddedLink> {
        let link = PaddedLink::symmetric(self.remote_id, directory.link_rate());
        self.purpose.is_padded().then_some(link)
    }
}

/// Computes all overlay links of `peer_id`.
pub fn compute_assigned_links(directory: &Directory, peer_id: PeerId) -> BTreeSet<AssignedLink> {
    let mut links = BTreeSet::new();
    for (index, &remote_id) in (0u8..).zip(Topology::new(directory).get_neighbors(peer_id)) {
        let purpose = LinkPurpose::Ring { ring_index: index / 2 };
        links.insert(AssignedLink { remote_id, purpose, is_outgoing: index % 2 == 0 });
    }
    let seeds = list_storage_seeds(directory);
    let own_index = seeds.iter().position(|&(other_id, _)| other_id == peer_id);
    for (guard_id, guard) in directory.iter_peers_with_role(Role::Guard) {
        let is_outgoing = guard_id == peer_id;
        let create_link =
            |remote_id| AssignedLink { remote_id, purpose: LinkPurpose::Entry, is_outgoing };
        if is_outgoing {
            links.extend(select_entry_relays(directory, guard).into_iter().map(create_link));
        } else if own_index.is_some_and(|index| is_entry_relay(&seeds, index, guard)) {
            links.insert(create_link(guard_id));
        }
    }
    links
}

/// Returns the storage peers, at most 64, through which `guard` sends circuits.
pub fn select_entry_relays(directory: &Directory, guard: &PeerInfo) -> Vec<PeerId> {
    let seeds = list_storage_seeds(directory);
    let mut scores: Vec<_> = iter_scores(&seeds, derive_entry_key(guard)).collect();
    if scores.len() > MAX_ENTRY_RELAY_COUNT {
        scores.select_nth_unstable(MAX_ENTRY_RELAY_COUNT);
        scores.truncate(MAX_ENTRY_RELAY_COUNT);
    }
    scores.sort_unstable();
    scores.into_iter().map(|(_, index)| seeds[index].0).collect()
}

/// Whether [`select_entry_relays`] has the peer at `index`. It stops at the 64th peer that ranks
/// higher, so on average it scores a tenth of 3,500 peers.
fn is_entry_relay(seeds: &[(PeerId, u64)], index: usize, guard: &PeerInfo) -> bool {
    let key = derive_entry_key(guard);
    let own_score = (compute_score(key, seeds[index].1), index);
    let mut lower_scores = iter_scores(seeds, key).filter(|&score| score < own_score);
    lower_scores.nth(MAX_ENTRY_RELAY_COUNT - 1).is_none()
}

fn derive_entry_key(guard: &PeerInfo) -> u64 {
    hash_value("tiwa/1/entry-relays", &guard.placement_seed).to_u64()
}

fn list_storage_seeds(directory: &Directory) -> Vec<(PeerId, u64)> {
    let peers = directory.iter_relays();
    peers.map(|(peer_id, peer)| (peer_id, peer.placement_seed.to_u64())).collect()
}

/// Iterates over each peer's score and index in `seeds`. Their order is that of [`rank_peers`].
fn iter_scores(seeds: &[(PeerId, u64)], key: u64) -> impl Iterator<Item = (u64, usize)> {
    seeds.iter().enumerate().map(move |(index, &(_, seed))| (compute_score(key, seed), index))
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

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::directory::{LinkRate, generate_local_network};

    #[test]
    fn links_follow_the_ranking_and_both_ends_agree_with_more_peers_than_entry_relays() {
        let addresses = ["192.0.2.1:7400".parse().unwrap(); 120];
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let network = generate_local_network(&addresses, LinkRate::default(), rng);
        let directory = network.genesis.verify().unwrap();
        for (_, guard) in directory.iter_peers_with_role(Role::Guard) {
            let key = hash_value("tiwa/1/entry-relays", &guard.placement_seed);
            let ranking = rank_peers(&directory, Role::Storage, &key).into_iter().map(|(id, _)| id);
            assert_eq!(select_entry_relays(&directory, guard), Vec::from_iter(ranking.take(64)));
        }
        let mut ends = [BTreeSet::new(), BTreeSet::new()];
        for (peer_id, _) in directory.iter_peers() {
            for link in compute_assigned_links(&directory, peer_id) {
                let (mut pair, index) = ([peer_id, link.remote_id], usize::from(link.is_outgoing));
                pair.rotate_left(index);
                ends[index].insert((pair, link.purpose));
            }
        }
        assert_eq!(ends[0].len(), 105 * 8 + 15 * 64);
        assert_eq!(ends[0], ends[1]);
    }
}
