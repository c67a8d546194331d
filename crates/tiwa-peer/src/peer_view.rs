//! What the directory thread publishes to the other threads.

use std::{collections::BTreeSet, sync::Arc};

use tiwa_crypto::{onion::OnionSecretKey, signature::VerifyingKey};
use tiwa_protocol::{
    directory::{Directory, Membership, PeerClass, PeerId, PeerInfo, Role},
    overlay::{AssignedLink, PaddedLink, Topology},
};

use crate::TrafficEstimate;

/// The latest directory, and what follows from it for this peer.
#[derive(Clone)]
pub struct PeerView {
    identity_key: VerifyingKey,
    pub directory: Arc<Directory>,
    pub topology: Arc<Topology>,
    pub membership: Membership,
    /// Whether the process has long waited for an epoch that announces it, and has seen no fork.
    pub is_announcement_overdue: bool,
    pub links: Arc<BTreeSet<AssignedLink>>,
    /// Newest last.
    pub onion_keys: Vec<OnionSecretKey>,
    /// Whether the peer has ever left another branch of the log.
    pub has_rejoined: bool,
    /// Whether the peer has started from an old copy of its files.
    pub has_outdated_disk: bool,
}

impl PeerView {
    pub fn from_genesis(directory: Arc<Directory>, identity_key: VerifyingKey) -> Self {
        Self {
            identity_key,
            topology: Arc::new(Topology::new(&directory)),
            directory,
            membership: Membership::Announcing,
            is_announcement_overdue: false,
            links: Arc::default(),
            onion_keys: Vec::new(),
            has_rejoined: false,
            has_outdated_disk: false,
        }
    }

    pub fn update_directory(
        &mut self,
        directory: Arc<Directory>,
        membership: Membership,
        is_announcement_overdue: bool,
    ) {
        let has_changed = membership != self.membership
            || is_announcement_overdue != self.is_announcement_overdue
            || directory.get_peers_hash() != self.directory.get_peers_hash();
        (self.directory, self.membership) = (directory, membership);
        self.is_announcement_overdue = is_announcement_overdue;
        if has_changed {
            self.topology = Arc::new(Topology::new(&self.directory));
            let links = self
                .get_serving_peer_id()
                .map(|peer_id| self.topology.list_links(&self.directory, peer_id));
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

    /// Returns the listing under which a guard serves while a stalled directory cannot announce it.
    /// A guard holds no seat and opens no onion layer, so it needs no incarnation of its own.
    pub fn find_unannounced_guard(&self) -> Option<(PeerId, &PeerInfo)> {
        self.directory.find_peer(&self.identity_key).filter(|(_, peer)| {
            self.is_announcement_overdue && peer.role == Role::Guard && peer.is_reachable()
        })
    }

    /// Estimates for the class that a volunteer can expect.
    pub fn estimate_traffic(&self) -> TrafficEstimate {
        TrafficEstimate::from_topology(&self.directory, &self.topology)
    }

    pub fn describe_padding(&self, link: AssignedLink) -> Option<PaddedLink> {
        link.describe_padding(&self.topology, self.directory.link_rate())
    }

    pub fn get_class(&self) -> Option<PeerClass> {
        self.directory.get_peer_class(self.get_serving_peer_id()?)
    }

    pub fn get_role(&self) -> Option<Role> {
        Some(self.directory.get_peer(self.get_serving_peer_id()?)?.role)
    }

    fn get_serving_peer_id(&self) -> Option<PeerId> {
        self.get_peer_id().or_else(|| Some(self.find_unannounced_guard()?.0))
    }
}
