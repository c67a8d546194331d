//! A generated network of one shard, and all its keys.

use std::{
    net::SocketAddr,
    sync::{Arc, LazyLock},
};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{onion::OnionSecretKey, secret::Secret, signature::SigningKey};
use tiwa_protocol::directory::*;

/// One peer is not an authority, and two storage peers have no seat.
const PEER_COUNT: usize = 14;
pub const START_TIME_MS: u64 = 1_900_000_000_000;
pub const GUARD_ID: PeerId = PeerId(0);

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::generate);

pub struct Fixture {
    pub network_file: SignedGenesis,
    pub genesis: Arc<Directory>,
    group_keys: Vec<SigningKey>,
    /// Indexed by peer ID.
    peer_keys: Vec<(SigningKey, OnionSecretKey)>,
}

pub fn create_rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

pub fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap()
}

pub fn create_secret() -> Secret {
    Secret::from_bytes([7; 32])
}

/// The directory requires addresses. No socket is opened.
pub fn create_address() -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 1))
}

pub fn iter_peer_ids() -> impl Iterator<Item = PeerId> {
    (0..PEER_COUNT as u32).map(PeerId)
}

impl Fixture {
    fn generate() -> Self {
        let link_rate = LinkRate { tick_ms: 50, cells_per_frame: 2 };
        let network =
            generate_local_network(&[create_address(); PEER_COUNT], link_rate, &mut create_rng(0));
        let group_keys: Vec<_> = network.group_seeds.iter().map(SigningKey::from_secret).collect();
        let network_file = Genesis { shard_count: 1, ..network.genesis.genesis }.sign(&group_keys);
        let derive_keys =
            |seed| (PeerKeys::from_seed(seed).identity_key, OnionSecretKey::from_secret(seed));
        let peer_keys = network.peer_seeds.iter().map(derive_keys).collect();
        Self { genesis: network_file.verify().unwrap().into(), network_file, group_keys, peer_keys }
    }

    pub fn get_key(&self, peer_id: PeerId) -> &SigningKey {
        &self.peer_keys[peer_id.0 as usize % PEER_COUNT].0
    }

    pub fn get_onion_key(&self, peer_id: PeerId) -> &OnionSecretKey {
        &self.peer_keys[peer_id.0 as usize].1
    }

    pub fn get_group_key(&self, group: GroupId) -> &SigningKey {
        &self.group_keys[usize::from(group.0) % LOCAL_GROUP_COUNT]
    }

    pub fn sign_announcement(&self, directory: &Directory, peer_id: PeerId) -> Entry {
        let onion_key = self.get_onion_key(peer_id).public_key();
        let kind =
            StatementKind::Announce { onion_key, address: create_address(), credential: None };
        Entry::Statement(Statement::sign(directory, kind, self.get_key(peer_id)))
    }

    /// Returns the epoch in which every peer is announced.
    pub fn announce_peers(&self) -> Arc<Directory> {
        let entries: Vec<_> =
            iter_peer_ids().map(|id| self.sign_announcement(&self.genesis, id)).collect();
        self.genesis.apply_entries(&entries, START_TIME_MS).unwrap().into()
    }

    /// Signs `change` as the first decision of all groups.
    pub fn sign_decision(&self, change: ParameterChange) -> Entry {
        let mut decision = GroupDecision::new(&self.genesis, change);
        for (group, key) in (0..).map(GroupId).zip(&self.group_keys) {
            decision.add_signature(self.genesis.network_id(), group, key);
        }
        Entry::GroupDecision(decision)
    }
}
