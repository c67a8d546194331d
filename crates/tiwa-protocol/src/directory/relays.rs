//! Which storage peers are relays, and to which of them each leaf is linked.

use serde::{Deserialize, Serialize};

use super::{
    Directory, PeerId, PeerInfo, PeerStatus, Role,
    core_graph::{COMPLETE_CORE_SIZE, Position, get_core_graph},
    exit_assignment::assign_exits,
    extension::{ExtensionRow, TableId},
    relay_selection::select_relays,
    relay_standbys::Standby,
};

/// The number of relays to which a leaf is linked.
pub const EXIT_COUNT: usize = 4;

/// The time in which an epoch reaches a new relay's neighbours, and their handshakes end.
const LINK_SETUP_MS: u64 = 2000;
/// Limits how far avoiding new relays narrows the choice of paths.
const POSITIONS_PER_NEW_RELAY: usize = 3;

/// The positions of a leaf's relays.
pub(crate) type Exits = [Position; EXIT_COUNT];

/// What a peer does in the overlay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PeerClass {
    /// A storage peer at which circuits only end.
    Leaf,
    /// A storage peer that forwards circuits. In a small network it also holds seats.
    Relay,
    /// A peer that accepts clients.
    Guard,
}

/// The directory's assignment of storage peers to the overlay.
#[derive(Clone, Debug)]
pub(crate) struct CoreLayout {
    /// Indexed by position.
    pub relays: Vec<Option<PeerId>>,
    /// In ID order. They are leaves too.
    pub standbys: Vec<Standby>,
    /// In ID order.
    pub leaves: Vec<(PeerId, Exits)>,
}

impl Directory {
    /// Iterates over the storage peers that forward circuits, in order of position. There are none
    /// before version 5 of the rules, unless the genesis epoch selects them.
    pub fn iter_relays(&self) -> impl Iterator<Item = (PeerId, &PeerInfo)> {
        self.iter_positions().flatten().filter_map(|id| Some((id, self.get_peer(id)?)))
    }

    /// Returns the class of `peer_id`, unless it is unlisted or removed.
    pub fn get_peer_class(&self, peer_id: PeerId) -> Option<PeerClass> {
        let peer = self.get_peer(peer_id).filter(|peer| peer.status != PeerStatus::Removed)?;
        Some(match peer.role {
            Role::Guard => PeerClass::Guard,
            Role::Storage if self.find_position(peer_id).is_some() => PeerClass::Relay,
            Role::Storage => PeerClass::Leaf,
        })
    }

    /// Lists the relays whose links are probably still opening. It is empty if a third of them are.
    pub fn list_new_relays(&self) -> Vec<PeerId> {
        let rows = self.extensions.iter_rows(TableId::RelayPositions);
        let mut relays = Vec::from_iter(rows.filter_map(|(_, row)| match *row {
            ExtensionRow::RelayPosition { holder, since_ms } => {
                holder.filter(|_| self.log_time_ms() < since_ms + LINK_SETUP_MS)
            }
            _ => None,
        }));
        if !relays.is_empty()
            && relays.len() * POSITIONS_PER_NEW_RELAY >= self.iter_positions().flatten().count()
        {
            relays.clear();
        }
        relays
    }

    /// Whether the core is larger than a complete graph, which it becomes from 200 storage peers.
    pub(crate) fn has_large_core(&self) -> bool {
        self.iter_positions().nth(COMPLETE_CORE_SIZE).is_some()
    }

    /// Iterates over the holder of each position.
    pub(crate) fn iter_positions(&self) -> impl Iterator<Item = Option<PeerId>> {
        self.extensions.iter_rows(TableId::RelayPositions).map(|(_, row)| match *row {
            ExtensionRow::RelayPosition { holder, .. } => holder,
            _ => None,
        })
    }

    /// Lists the relays that are linked to the relay `peer_id`.
    pub(super) fn list_core_neighbors(&self, peer_id: PeerId) -> Vec<PeerId> {
        let graph = get_core_graph(self.iter_positions().count());
        let neighbors = self.find_position(peer_id).and_then(|it| graph.get(usize::from(it)));
        neighbors.into_iter().flatten().filter_map(|&it| self.get_holder(it)).collect()
    }

    pub(super) fn get_holder(&self, position: Position) -> Option<PeerId> {
        match *self.extensions.get_row(TableId::RelayPositions, position.into())? {
            ExtensionRow::RelayPosition { holder, .. } => holder,
            _ => None,
        }
    }

    /// Iterates over the exits of `peer_id`, if it is a leaf.
    pub(super) fn iter_exits(&self, peer_id: PeerId) -> impl Iterator<Item = Position> {
        let exits = match self.extensions.get_row(TableId::LeafExits, peer_id.0) {
            Some(&ExtensionRow::LeafExits { exits }) => Some(exits),
            _ => None,
        };
        exits.into_iter().flatten()
    }

    /// Returns the layout, or before there is one, the layout that the next epoch would select.
    pub(crate) fn get_core_layout(&self) -> CoreLayout {
        match self.iter_positions().next() {
            Some(_) => self.load_core_layout(),
            None => self.compute_next_layout(),
        }
    }

    /// Fills the positions, and links every other storage peer to 4 of them.
    pub(super) fn update_core_layout(&mut self) {
        let (old, new, epoch) = (self.load_core_layout(), self.compute_next_layout(), self.epoch());
        for position in 0..old.relays.len().max(new.relays.len()) {
            let (table_id, key) = (TableId::RelayPositions, position as u32);
            match new.relays.get(position) {
                holder if holder == old.relays.get(position) => {}
                Some(&holder) => {
                    let row = ExtensionRow::RelayPosition { holder, since_ms: self.log_time_ms() };
                    self.insert_extension_row(table_id, key, row)
                }
                None => self.extensions.remove_row(table_id, key, epoch),
            }
        }
        for &(peer_id, _) in old.leaves.iter().filter(|(id, _)| new.get_exits(*id).is_none()) {
            self.extensions.remove_row(TableId::LeafExits, peer_id.0, epoch);
        }
        for &(peer_id, exits) in &new.leaves {
            if old.get_exits(peer_id) != Some(exits) {
                let row = ExtensionRow::LeafExits { exits };
                self.insert_extension_row(TableId::LeafExits, peer_id.0, row);
            }
        }
        self.store_standbys(&old.standbys, &new.standbys);
        self.update_seatless_relays();
    }

    /// Applies [`super::Genesis::designated_count`] to the genesis epoch.
    pub(super) fn found_core(&mut self, designated_count: u32) {
        if designated_count > 0 {
            self.start_rules_v2();
            for peer_id in (designated_count..self.founders.len() as u32).map(PeerId) {
                self.set_designated(peer_id, false);
            }
            self.update_core_layout();
        }
    }

    pub(super) fn find_position(&self, peer_id: PeerId) -> Option<Position> {
        self.iter_positions().position(|holder| holder == Some(peer_id)).map(|it| it as Position)
    }

    fn load_core_layout(&self) -> CoreLayout {
        let leaves = self.extensions.iter_rows(TableId::LeafExits);
        let leaves = leaves.filter_map(|(key, row)| match *row {
            ExtensionRow::LeafExits { exits } => Some((PeerId(key), exits)),
            _ => None,
        });
        CoreLayout {
            relays: self.iter_positions().collect(),
            standbys: self.iter_standby_rows().collect(),
            leaves: leaves.collect(),
        }
    }

    fn compute_next_layout(&self) -> CoreLayout {
        let current = self.load_core_layout();
        let (relays, standbys) = select_relays(self, &current);
        CoreLayout { leaves: assign_exits(self, &relays, &current), relays, standbys }
    }
}

impl CoreLayout {
    /// Returns the exits of the leaf `peer_id`.
    pub fn get_exits(&self, peer_id: PeerId) -> Option<Exits> {
        let index = self.leaves.binary_search_by_key(&peer_id, |&(leaf_id, _)| leaf_id).ok()?;
        Some(self.leaves[index].1)
    }
}
