//! Which peers are linked, as a function of the directory.

use std::collections::BTreeSet;

use rand::{Rng, RngExt};
use tiwa_crypto::hash::hash_value;

use super::link_rates::CoreShape;
use crate::{
    directory::{
        CoreLayout, Directory, LinkRate, PeerId, PeerInfo, Position, Role, get_core_graph,
    },
    link::LinkPurpose,
    placement::compute_score,
};

const MAX_ENTRY_RELAY_COUNT: usize = 64;

/// The constant-rate links between relays, and between leaves and relays.
#[derive(Clone, Debug)]
pub struct Topology {
    layout: CoreLayout,
    graph: &'static [Vec<Position>],
    /// Each relay, its position, and whether a circuit may pass through it. In ID order.
    relays: Vec<(PeerId, Position, bool)>,
    shape: CoreShape,
}

impl Topology {
    /// Reads the relays' positions and the leaves' exits.
    pub fn new(directory: &Directory) -> Self {
        let layout = directory.get_core_layout();
        let graph = get_core_graph(layout.relays.len());
        let holders = (0..).zip(&layout.relays).filter_map(|(position, &holder)| {
            Some((holder?, position, directory.get_peer(holder?)?.is_routable()))
        });
        let mut relays: Vec<_> = holders.collect();
        relays.sort_unstable();
        Self { shape: CoreShape::new(&layout), layout, graph, relays }
    }

    /// The counts from which the links' rates follow.
    pub fn shape(&self) -> CoreShape {
        self.shape
    }

    /// Returns the cells a second, of requests and replies together, that the network carries between
    /// entry relays and members when its busiest class of links is full at `level`.
    pub fn compute_capacity(&self, level: LinkRate) -> u64 {
        self.shape.compute_capacity(level)
    }

    /// Iterates over the relays that are linked to the relay or leaf `peer_id`.
    pub fn iter_linked_relays(&self, peer_id: PeerId) -> impl Iterator<Item = PeerId> {
        let exits = self.layout.get_exits(peer_id).into_iter().flatten();
        let positions = exits.chain(self.get_core_neighbors(peer_id).iter().copied());
        positions.filter_map(|position| self.get_holder(position))
    }

    /// Iterates over the relays that are linked to both of the relays `first` and `second`.
    pub fn iter_common_relays(
        &self,
        first: PeerId,
        second: PeerId,
    ) -> impl Iterator<Item = PeerId> {
        let [first, second] = [first, second].map(|peer_id| self.get_core_neighbors(peer_id));
        let positions = first.iter().filter(|position| second.binary_search(position).is_ok());
        positions.filter_map(|&position| self.get_holder(position))
    }

    /// Whether `peer_id` is a relay that a circuit may pass through.
    pub fn is_routable(&self, peer_id: PeerId) -> bool {
        self.find_relay(peer_id).is_some_and(|(.., is_routable)| is_routable)
    }

    /// Number of relays.
    pub fn relay_count(&self) -> usize {
        self.relays.len()
    }

    /// Draws a relay or a leaf uniformly.
    pub fn draw_peer(&self, rng: &mut impl Rng) -> Option<PeerId> {
        let index = rng.random_range(..self.peer_count().max(1));
        match index.checked_sub(self.relays.len()) {
            Some(index) => Some(self.layout.leaves.get(index)?.0),
            None => Some(self.relays[index].0),
        }
    }

    /// Number of relays and leaves.
    pub fn peer_count(&self) -> usize {
        self.relays.len() + self.layout.leaves.len()
    }

    /// Lists all overlay links of `peer_id` in `directory`, from which the topology was built.
    pub fn list_links(&self, directory: &Directory, peer_id: PeerId) -> BTreeSet<AssignedLink> {
        let mut links = BTreeSet::new();
        let mut add_link = |remote_id, purpose, is_outgoing| {
            links.insert(AssignedLink { remote_id, purpose, is_outgoing });
        };
        let own_position = self.find_relay(peer_id).map(|(_, position, _)| position);
        for relay in self.iter_linked_relays(peer_id) {
            match own_position {
                Some(_) => add_link(relay, LinkPurpose::Core, peer_id < relay),
                None => add_link(relay, LinkPurpose::Leaf, true),
            }
        }
        for (leaf, exits) in &self.layout.leaves {
            if own_position.is_some_and(|position| exits.contains(&position)) {
                add_link(*leaf, LinkPurpose::Leaf, false);
            }
        }
        for (guard_id, guard) in directory.iter_peers_with_role(Role::Guard) {
            let list_positions = || list_entry_positions(guard, self.layout.relays.len());
            if guard_id == peer_id {
                let relays = list_positions().into_iter().filter_map(|it| self.get_holder(it));
                relays.for_each(|relay| add_link(relay, LinkPurpose::Entry, true));
            } else if own_position.is_some_and(|position| list_positions().contains(&position)) {
                add_link(guard_id, LinkPurpose::Entry, false);
            }
        }
        links
    }

    fn find_relay(&self, peer_id: PeerId) -> Option<(PeerId, Position, bool)> {
        Some(self.relays[self.relays.binary_search_by_key(&peer_id, |relay| relay.0).ok()?])
    }

    fn get_holder(&self, position: Position) -> Option<PeerId> {
        *self.layout.relays.get(usize::from(position))?
    }

    fn get_core_neighbors(&self, peer_id: PeerId) -> &'static [Position] {
        let position = self.find_relay(peer_id).map(|(_, position, _)| usize::from(position));
        position.and_then(|position| self.graph.get(position)).map_or(&[], Vec::as_slice)
    }
}

/// An overlay link that the directory assigns to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AssignedLink {
    /// The other end.
    pub remote_id: PeerId,
    /// `Core`, `Leaf` or `Entry`.
    pub purpose: LinkPurpose,
    /// Whether this peer opens the connection. Leaves and guards open all theirs.
    pub is_outgoing: bool,
}

/// Returns the relays, at most 64, through which `guard` sends circuits.
pub fn select_entry_relays(directory: &Directory, guard: &PeerInfo) -> Vec<PeerId> {
    let holders: Vec<_> = directory.iter_positions().collect();
    let positions = list_entry_positions(guard, holders.len());
    positions.into_iter().filter_map(|position| holders[usize::from(position)]).collect()
}

/// A guard's choice is of positions, so that a relay's replacement changes no other entry link.
fn list_entry_positions(guard: &PeerInfo, position_count: usize) -> Vec<Position> {
    let key = hash_value("tiwa/5/entry-relays", &guard.placement_seed.to_u64()).to_u64();
    let mut positions: Vec<_> = (0..position_count as Position).collect();
    if position_count > MAX_ENTRY_RELAY_COUNT {
        let get_score = |&position: &Position| compute_score(key, position.into());
        positions.select_nth_unstable_by_key(MAX_ENTRY_RELAY_COUNT, get_score);
        positions.truncate(MAX_ENTRY_RELAY_COUNT);
        positions.sort_unstable();
    }
    positions
}
