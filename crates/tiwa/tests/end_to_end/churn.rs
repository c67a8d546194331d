//! Records on a cluster whose peers leave, join and restart.

use std::{fs, path::Path, sync::Arc};

use tiwa::cluster::{ClusterPeer, LocalCluster};
use tiwa_client::{
    Client, NetworkView, Plaintext, Precondition, ReadHint, ReadValue, RecordKeys, Secret,
};
use tiwa_protocol::{
    directory::{AUTHORITY_COUNT, Role, SignedGenesis},
    placement::{ConfigurationId, ShardId},
    register::{RecordKey, RecordStore},
};
use tiwa_storage::DiskStore;
use tokio::task::JoinSet;

use crate::command_line::support::{TestNetwork, generate_content, wait_until_settled};

const RECORD_COUNT: u64 = 24;
const KEY_FILE_PATH: &str = "store/configuration-keys";

/// An owner who has only the `network.toml` of the cluster's first start.
struct Owner {
    network: SignedGenesis,
    seed: Secret,
}

impl Owner {
    async fn save_records(cluster: &LocalCluster) -> Self {
        let owner = Self { network: cluster.genesis().clone(), seed: Secret::from_bytes([1; 32]) };
        let (client, mut writes) = (owner.create_client(), JoinSet::new());
        for (keys, plaintext) in owner.iter_records() {
            let (client, precondition) = (client.clone(), Precondition::NotNewerThan(None));
            writes.spawn(async move {
                client.write(&keys, Some(plaintext), precondition).await.unwrap()
            });
        }
        writes.join_all().await;
        client.close().await;
        owner
    }

    async fn assert_records_are_intact(&self) {
        let (client, mut reads) = (self.create_client(), JoinSet::new());
        for (keys, expected) in self.iter_records() {
            let client = client.clone();
            reads.spawn(async move {
                let value = client.read(&keys, ReadHint::None).await.unwrap().value;
                assert_eq!(value, ReadValue::Found(expected));
            });
        }
        reads.join_all().await;
    }

    fn create_client(&self) -> Client {
        Client::new(Arc::new(NetworkView::from_genesis(&self.network).unwrap()), &self.seed)
    }

    fn iter_records(&self) -> impl Iterator<Item = (RecordKeys, Plaintext)> {
        let network_id = self.network.verify().unwrap().network_id();
        (0..RECORD_COUNT).map(move |index| {
            let content = generate_content(10 * index.pow(3) as usize);
            let keys = RecordKeys::derive(&self.seed, &network_id, index);
            (keys, Plaintext { name: index.to_string(), content })
        })
    }
}

async fn replace_every_peer(is_silent: fn(usize) -> bool) {
    let mut network = TestNetwork::start();
    let cluster = &mut network.cluster;
    let (owner, peer_count) = (Owner::save_records(cluster).await, cluster.peer_count());
    for index in (0..peer_count).rev() {
        if !is_silent(index) {
            cluster.drain_peer(index).unwrap();
            let keys = fs::read(cluster.get_peer(index).unwrap().data_dir.join(KEY_FILE_PATH));
            assert!(keys.unwrap().iter().all(|&byte| byte == 0), "peer {index} kept a storage key");
        }
        cluster.remove_peer(index).unwrap();
        let (address, group) = cluster.find_vacancy().unwrap();
        cluster.add_peer(address, group).unwrap();
        wait_until_settled(cluster).await;
    }
    let directory = cluster.fetch_directory().await.unwrap();
    assert!(directory.iter_peers().all(|(peer_id, _)| peer_id.0 as usize >= peer_count));
    assert_eq!(directory.get_authorities().members.len(), AUTHORITY_COUNT);
    assert_eq!(directory.iter_peers_with_role(Role::Guard).count(), 3);
    owner.assert_records_are_intact().await;
}

/// A guard and two storage peers, all authorities, leave silently.
#[tokio::test]
async fn records_survive_the_replacement_of_every_peer() {
    replace_every_peer(|index| index % 6 == 0).await;
}

#[tokio::test]
#[ignore = "each silent departure takes the directory about 15 s"]
async fn records_survive_the_silent_departure_of_every_peer() {
    replace_every_peer(|_| true).await;
}

#[tokio::test]
async fn records_survive_killing_every_process_at_once() {
    let mut network = TestNetwork::start();
    let owner = Owner::save_records(&network.cluster).await;
    for _ in 0..2 {
        network.cluster.stop().unwrap();
        network.cluster.start().unwrap();
    }
    owner.assert_records_are_intact().await;
}

fn contains_bytes(path: &Path, pattern: &[u8]) -> bool {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.any(|entry| contains_bytes(&entry.unwrap().path(), pattern)),
        Err(_) => fs::read(path).unwrap().windows(pattern.len()).any(|window| window == pattern),
    }
}

/// Shares are on disk only under the key of their configuration, so they are gone with that key.
#[tokio::test]
async fn handoff_erases_old_shares_and_their_key_from_every_file() {
    let mut network = TestNetwork::start_with_shard_count(1);
    let cluster = &mut network.cluster;
    let owner = Owner::save_records(cluster).await;
    let record_key = RecordKey {
        configuration: ConfigurationId { shard: ShardId(0), number: 0 },
        record_id: owner.iter_records().next().unwrap().0.record_id(),
    };
    let read_old_state = |peer: &ClusterPeer| {
        DiskStore::open(&peer.data_dir.join("store")).unwrap().get_record(&record_key).unwrap()
    };
    cluster.stop().unwrap();
    let mut members = Vec::new();
    for peer in cluster.list_peers().unwrap() {
        let Some(state) = read_old_state(&peer) else { continue };
        // The key follows the shard and the configuration number in the first slot.
        let old_key = fs::read(peer.data_dir.join(KEY_FILE_PATH)).unwrap()[12..44].to_vec();
        assert!(old_key != [0; 32] && contains_bytes(&peer.data_dir, &old_key));
        members.push((peer, state, old_key));
    }
    assert!(members.len() >= 7);

    // A restart is a new incarnation, which only a handoff seats.
    cluster.start().unwrap();
    wait_until_settled(cluster).await;
    owner.assert_records_are_intact().await;
    cluster.stop().unwrap();
    for (peer, state, old_key) in members {
        let peer_directory = peer.data_dir.parent().unwrap();
        assert!(!contains_bytes(peer_directory, &old_key), "peer {}", peer.index);
        assert!(!contains_bytes(peer_directory, &state), "peer {}", peer.index);
        assert_eq!(read_old_state(&peer), None);
    }
}
