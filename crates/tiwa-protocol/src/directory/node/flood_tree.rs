//! The tree along which a large network floods its epochs and collects its activations.
//!
//! Authorities are the parents of the relays, and relays those of the leaves and guards. Every peer
//! computes it from the directory. See `journal/directory-at-4000-peers.md`.

use std::collections::BTreeSet;

use tiwa_crypto::hash::Digest;

use crate::directory::{Directory, EXIT_COUNT, PeerId, PeerInfo, PeerStatus};

/// A search for parents covers this many positions, or the first relays of a starting network would
/// each get thousands of children. A peer that finds none asks random peers.
const MAX_SEARCHED_POSITIONS: usize = 8;

/// One peer's edges. There are none without a [large core](Directory::has_large_core).
#[derive(Default)]
pub(super) struct FloodTree {
    /// The hash of the peers, and the generation of the authorities.
    version: (Digest, u64),
    /// In order of preference.
    pub parents: Vec<PeerId>,
    /// They get the content of each epoch from this peer.
    pub children: BTreeSet<PeerId>,
    /// They only learn this peer's epoch, and fetch it if their other parents have failed.
    pub backup_children: BTreeSet<PeerId>,
}

/// The peers that can be parents.
struct Candidates<'a> {
    directory: &'a Directory,
    authorities: Vec<PeerId>,
    /// By position, unless circuits avoid the relay.
    relays: Vec<Option<PeerId>>,
    /// Each relay and its position, in ID order.
    positions: Vec<(PeerId, usize)>,
}

impl FloodTree {
    /// Returns the edges of `own_id` in `directory`, unless they are certainly those of `self`.
    pub fn compute_successor(&self, directory: &Directory, own_id: Option<PeerId>) -> Option<Self> {
        let version = (directory.get_peers_hash(), directory.get_authorities().generation);
        let mut tree = (version != self.version).then(|| Self { version, ..Self::default() })?;
        let Some(own_id) = own_id.filter(|_| directory.has_large_core()) else { return Some(tree) };
        let candidates = Candidates::new(directory);
        tree.parents = candidates.select_parents(own_id, directory.get_listed_peer(own_id)).0;
        if candidates.authorities.contains(&own_id) || candidates.relays.contains(&Some(own_id)) {
            for (peer_id, peer) in directory.iter_unremoved_peers() {
                // An unannounced peer asks for epochs itself.
                if peer.onion_key.is_none() {
                    continue;
                }
                let (parents, [sender_count, active_count]) =
                    candidates.select_parents(peer_id, peer);
                match parents.iter().position(|&parent| parent == own_id) {
                    Some(index) if index < sender_count => tree.children.insert(peer_id),
                    Some(index) if index < active_count => tree.backup_children.insert(peer_id),
                    _ => continue,
                };
            }
        }
        Some(tree)
    }
}

impl<'a> Candidates<'a> {
    fn new(directory: &'a Directory) -> Self {
        let is_routable = |id: &PeerId| directory.get_peer(*id).is_some_and(PeerInfo::is_routable);
        let holders = Vec::from_iter(directory.iter_positions());
        let mut positions = Vec::from_iter(
            holders.iter().enumerate().filter_map(|(position, &id)| Some((id?, position))),
        );
        positions.sort_unstable();
        Self {
            directory,
            authorities: directory.get_authorities().members.keys().copied().collect(),
            relays: holders.into_iter().map(|holder| holder.filter(is_routable)).collect(),
            positions,
        }
    }

    /// Returns the parents of `peer_id`, how many of them send it each epoch's content, and how many
    /// send it anything unasked. A failed parent is skipped, so no other peer's parents change with it.
    fn select_parents(&self, peer_id: PeerId, peer: &PeerInfo) -> (Vec<PeerId>, [usize; 2]) {
        let iter_relays = |start: usize| {
            iter_cyclic(&self.relays, start)
                .take(MAX_SEARCHED_POSITIONS)
                .flatten()
                .filter(move |&id| id != peer_id)
        };
        let exits = Vec::from_iter(self.directory.iter_exits(peer_id));
        let position = self.positions.binary_search_by_key(&peer_id, |it| it.0);
        let (parents, [sender_count, active_count]) = if self.authorities.contains(&peer_id) {
            (Vec::new(), [0, 0])
        } else if let Ok(position) = position.map(|index| self.positions[index].1) {
            let authorities = iter_cyclic(&self.authorities, position)
                .filter(|&id| self.directory.get_listed_peer(id).status == PeerStatus::Active);
            // Both authorities may be faulty, and the next position shares one of them.
            (authorities.take(2).chain(iter_relays(position + 4).take(2)).collect(), [2, 4])
        } else if exits.is_empty() {
            // A guard's clients wait for each epoch.
            (iter_relays(peer_id.0 as usize).take(3).collect(), [2, 3])
        } else {
            let relays = iter_cyclic(&exits, peer_id.0 as usize)
                .filter_map(|position| *self.relays.get(usize::from(position))?);
            (relays.chain(iter_relays(peer_id.0 as usize)).take(EXIT_COUNT).collect(), [1, 2])
        };
        (parents, [if peer.status == PeerStatus::Active { sender_count } else { 0 }, active_count])
    }
}

/// Iterates once over `values`, from the index `start` modulo their length.
fn iter_cyclic<T: Copy>(values: &[T], start: usize) -> impl Iterator<Item = T> {
    let (head, tail) = values.split_at(start % values.len().max(1));
    tail.iter().chain(head).copied()
}
