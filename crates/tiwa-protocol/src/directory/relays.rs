//! The storage peers that relay circuits.

use serde::{Deserialize, Serialize};

use super::{Directory, PeerId, PeerInfo, PeerStatus, Role};

/// What a peer does in the overlay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PeerClass {
    /// A storage peer at which circuits only end.
    Leaf,
    /// A storage peer that forwards circuits. It may also hold seats.
    Relay,
    /// A peer that accepts clients.
    Guard,
}

impl Directory {
    /// Iterates over the storage peers that forward circuits.
    pub fn iter_relays(&self) -> impl Iterator<Item = (PeerId, &PeerInfo)> {
        self.iter_peers_with_role(Role::Storage)
    }

    /// Returns the class of `peer_id`, unless it is unlisted or removed.
    pub fn get_peer_class(&self, peer_id: PeerId) -> Option<PeerClass> {
        let peer = self.get_peer(peer_id).filter(|peer| peer.status != PeerStatus::Removed)?;
        Some(match peer.role {
            Role::Guard => PeerClass::Guard,
            Role::Storage if peer.has_placement_seed() => PeerClass::Relay,
            Role::Storage => PeerClass::Leaf,
        })
    }
}
