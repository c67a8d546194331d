//! What the directory thread publishes to the other threads.

use std::{collections::BTreeSet, sync::Arc};

use tiwa_crypto::onion::OnionSecretKey;
use tiwa_protocol::{
    directory::{Directory, Membership, PeerId, Role},
    overlay::{AssignedLink, compute_assigned_links},
};

/// The latest directory, and what follows from it for this peer.
#[derive(Clone)]
pub struct PeerView {
    pub directory: Arc<Directory>,
    pub membership: Membership,
    pub links: Arc<BTreeSet<AssignedLink>>,
    /// Newest last.
    pub onion_keys: Vec<OnionSecretKey>,
    /// Whether the peer has ever left another branch of the log.
    pub has_rejoined: bool,
}

impl PeerView {
    pub fn from_genesis(directory: Arc<Directory>) -> Self {
        Self {
            directory,
            membership: Membership::Announcing,
            links: Arc::default(),
            onion_keys: Vec::new(),
            has_rejoined: false,
        }
    }

    pub fn update_directory(&mut self, directory: Arc<Directory>, membership: Membership) {
        let has_changed = membership != self.membership
            || directory.get_peers_hash() != self.directory.get_peers_hash();
        (self.directory, self.membership) = (directory, membership);
        if has_changed {
            let links =
                self.get_peer_id().map(|peer_id| compute_assigned_links(&self.directory, peer_id));
            self.links = Arc::new(links.unwrap_or_default());
        }
    }

    /// Returns the peer ID and the incarnation, while the directory lists this process.
    pub fn get_incarnation(&self) -> Option<(PeerId, u32)> {
        match self.membership {
            Membership::Announced { peer_id, incarnation } => Some((peer_id, incarnation)),
            _ => None,
        }
    }

    pub fn get_peer_id(&self) -> Option<PeerId> {
        self.get_incarnation().map(|(peer_id, _)| peer_id)
    }

    pub fn get_role(&self) -> Option<Role> {
        Some(self.directory.get_peer(self.get_peer_id()?)?.role)
    }
}
