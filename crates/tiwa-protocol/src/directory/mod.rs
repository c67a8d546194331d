//! The verified membership of a network.

mod founding;
mod genesis;

use std::{collections::BTreeMap, fmt, net::SocketAddr};

pub use founding::{LOCAL_GROUP_COUNT, MIN_LOCAL_PEER_COUNT, PeerKeys, generate_local_network};
pub use genesis::{Genesis, GenesisError, Group, MAX_NETWORK_FILE_BYTES, SignedGenesis};
use serde::{Deserialize, Serialize};
use tiwa_crypto::{hash::Digest, onion::OnionPublicKey, signature::VerifyingKey};

/// A peer's number in order of admission. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerId(pub u32);

impl fmt::Display for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A partner group's number in order of admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u16);

/// What a peer does. No peer has both roles, so none sees both a client and a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Accepts client connections and holds no share.
    Guard,
    /// Relays circuits and holds shares.
    Storage,
}

/// The public description of one peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerInfo {
    /// Authenticates the peer's links and receipts.
    pub identity_key: VerifyingKey,
    /// Opens the peer's layer of a circuit.
    pub onion_key: OnionPublicKey,
    /// The partner group that admitted the peer.
    pub group: GroupId,
    /// Guard or storage.
    pub role: Role,
    /// Where other peers and clients connect.
    pub address: SocketAddr,
    /// Decides the peer's committees and links. The peer does not choose it.
    pub placement_seed: Digest,
}

/// The traffic on every link between storage peers, in each direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkRate {
    /// Time between frames.
    pub tick_ms: u16,
    /// Cells in every frame, dummies included.
    pub cells_per_frame: u16,
}

impl LinkRate {
    /// Largest `cells_per_frame`.
    pub const MAX_CELLS_PER_FRAME: u16 = 48;
}

impl Default for LinkRate {
    fn default() -> Self {
        Self { tick_ms: 50, cells_per_frame: 14 }
    }
}

/// The membership of a network. Only [`SignedGenesis::verify`] builds one.
#[derive(Clone, Debug)]
pub struct Directory {
    network_id: Digest,
    shard_count: u32,
    link_rate: LinkRate,
    peers: BTreeMap<PeerId, PeerInfo>,
}

impl Directory {
    /// The hash of the genesis epoch.
    pub fn network_id(&self) -> Digest {
        self.network_id
    }

    /// The number of shards, which genesis fixes.
    pub fn shard_count(&self) -> u32 {
        self.shard_count
    }

    /// The rate of links between storage peers.
    pub fn link_rate(&self) -> LinkRate {
        self.link_rate
    }

    /// Looks up a peer by ID.
    pub fn get_peer(&self, peer_id: PeerId) -> Option<&PeerInfo> {
        self.peers.get(&peer_id)
    }

    /// Looks up a peer by identity key.
    pub fn find_peer(&self, identity_key: &VerifyingKey) -> Option<(PeerId, &PeerInfo)> {
        self.iter_peers().find(|(_, peer)| peer.identity_key == *identity_key)
    }

    /// Iterates over all peers in ID order.
    pub fn iter_peers(&self) -> impl Iterator<Item = (PeerId, &PeerInfo)> {
        self.peers.iter().map(|(&peer_id, peer)| (peer_id, peer))
    }

    /// Iterates over the peers that have `role`, in ID order.
    pub fn iter_peers_with_role(&self, role: Role) -> impl Iterator<Item = (PeerId, &PeerInfo)> {
        self.iter_peers().filter(move |(_, peer)| peer.role == role)
    }
}
