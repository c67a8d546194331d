//! Relays fail in a network that has leaves.

use tiwa_crypto::secret::Secret;
use tiwa_protocol::{
    directory::{AUTHORITY_COUNT, Directory, EXIT_COUNT, PeerClass, PeerId},
    overlay::Topology,
};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    owner::{read_text, save_text},
};

/// 3 guards, 13 relays and 12 leaves.
const PEER_COUNT: usize = 28;

/// Lists 3 of the 13 relays. Those without a seat come first, and among them those that are no authority.
fn list_fifth_of_relays(directory: &Directory) -> Vec<usize> {
    let mut relays = Vec::from_iter(directory.iter_relays().map(|(peer_id, _)| peer_id));
    relays.sort_by_key(|&id| {
        (directory.get_seat_count(id), directory.get_authorities().contains(id))
    });
    relays.into_iter().take(3).map(|peer_id| peer_id.0 as usize).collect()
}

async fn read_on_new_devices(cluster: &Cluster, seed: &Secret) {
    for _ in 0..3 {
        assert_eq!(read_text(&cluster.create_blank_device(seed), "notes").await, "content");
    }
}

#[test]
fn reads_and_saves_succeed_with_the_directory_stalled_and_a_fifth_of_the_relays_gone() {
    run_scenario(PEER_COUNT, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        let directory = cluster.fetch_directory().await;
        for index in 0..AUTHORITY_COUNT / 2 {
            cluster.get_config(index).stop_voting(0).unwrap();
        }
        sleep_s(2).await;
        cluster.kill_peers(&list_fifth_of_relays(&directory)).await;
        assert_eq!(read_text(&vault, "notes").await, "content");
        sleep_s(15).await;
        read_on_new_devices(cluster, &owner.seed).await;
        save_text(&vault, "more notes", "content").await;
        assert!(cluster.fetch_directory().await.iter_relays().eq(directory.iter_relays()));
    });
}

#[test]
fn leaves_take_the_positions_of_dead_relays_and_a_dead_leaf_is_detected() {
    run_scenario(PEER_COUNT, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        let directory = cluster.fetch_directory().await;
        let mut dead_peers = list_fifth_of_relays(&directory);
        dead_peers.push(PEER_COUNT - 1);
        assert_eq!(directory.get_peer_class(PeerId(PEER_COUNT as u32 - 1)), Some(PeerClass::Leaf));
        cluster.kill_peers(&dead_peers).await;
        sleep_s(10).await;
        let directory = cluster.fetch_directory().await;
        assert_eq!(directory.iter_relays().filter(|(_, relay)| relay.is_routable()).count(), 13);
        let is_reachable = |&index: &usize| {
            directory.get_peer(PeerId(index as u32)).is_some_and(|peer| peer.is_reachable())
        };
        assert!(!dead_peers.iter().any(is_reachable));
        assert!(cluster.find_peers(|status| !status.is_connected).is_empty());
        read_on_new_devices(cluster, &owner.seed).await;
    });
}

#[test]
fn leaf_that_loses_all_its_exits_keeps_its_seat_and_gets_new_links() {
    run_scenario(PEER_COUNT, 8, async |cluster| {
        let directory = cluster.fetch_directory().await;
        let mut peer_ids = (0..PEER_COUNT as u32).map(PeerId);
        let leaf = peer_ids.rfind(|&peer_id| directory.get_seat_count(peer_id) > 0).unwrap();
        let topology = Topology::new(&directory);
        let exits = Vec::from_iter(topology.iter_linked_relays(leaf).map(|id| id.0 as usize));
        assert_eq!(exits.len(), EXIT_COUNT);
        cluster.kill_peers(&exits).await;
        for _ in 0..20 {
            sleep_s(1).await;
            let directory = cluster.fetch_directory().await;
            assert!(directory.get_peer(leaf).unwrap().is_routable());
            assert!(directory.get_seat_count(leaf) > 0 && !directory.has_link_outage(leaf));
        }
        let directory = cluster.fetch_directory().await;
        assert_eq!(directory.iter_relays().filter(|(_, relay)| relay.is_routable()).count(), 13);
        assert!(cluster.get_status(leaf.0 as usize).is_connected);
    });
}
