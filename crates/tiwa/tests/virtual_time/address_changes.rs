//! Peers whose public IP address changes while they run.

use std::net::IpAddr;

use tiwa_protocol::directory::{GroupId, Role};

use crate::cluster::{Cluster, run_scenario, sleep_s};

fn create_public_ip(index: u8) -> IpAddr {
    [198, 19, 1, index].into()
}

/// Restarts a peer with `advertised_address`.
async fn restart_peer(cluster: &mut Cluster, index: usize, advertised_address: &str) {
    cluster.kill_peers(&[index]).await;
    let path = cluster.get_config(index).seed_file.with_file_name("peer.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, format!("advertised_address = {advertised_address:?}\n{text}")).unwrap();
    cluster.start_peers(&[index]);
}

#[test]
fn guard_relay_and_leaf_announce_their_new_addresses_within_a_minute() {
    run_scenario(16, 1, async |cluster| {
        let leaf = cluster.add_peer(GroupId(0), None);
        let [guard, relay] =
            [Role::Guard, Role::Storage].map(|it| cluster.list_peers_with_role(it)[0]);
        let indexes = [guard, relay, leaf];
        for index in indexes {
            restart_peer(cluster, index, "auto:7400").await;
        }
        cluster.wait_until_settled().await;
        for index in indexes {
            let (address, ip) =
                (&mut cluster.peers[index].listing.address, create_public_ip(index as u8));
            cluster.network.set_public_ip(address.ip(), ip);
            address.set_ip(ip);
        }
        sleep_s(60).await;
        let directory = cluster.fetch_directory().await;
        for index in indexes {
            let (listing, status) = (cluster.peers[index].listing, cluster.get_status(index));
            let (_, peer) = directory.find_peer(&listing.identity_key).unwrap();
            assert_eq!((peer.address, peer.is_reachable()), (listing.address, true));
            assert_eq!((status.address, status.address_fault), (Some(listing.address), None));
        }
        cluster.wait_until_settled().await;
    });
}

#[test]
fn peer_with_a_fixed_address_names_the_change_until_it_is_reverted() {
    run_scenario(13, 1, async |cluster| {
        let index = cluster.list_peers_with_role(Role::Storage)[0];
        let address = cluster.peers[index].listing.address;
        cluster.network.set_public_ip(address.ip(), create_public_ip(1));
        sleep_s(60).await;
        let fault = cluster.get_status(index).address_fault.unwrap();
        let expected =
            format!("come from {}, but its advertised address is {address}", create_public_ip(1));
        assert!(fault.contains(&expected), "{fault}");
        assert_eq!(cluster.find_peers(|status| status.address_fault.is_some()), [index]);
        cluster.network.set_public_ip(address.ip(), address.ip());
        cluster
            .wait_until("the fault ends", || cluster.get_status(index).address_fault.is_none())
            .await;
    });
}

#[test]
fn network_of_detected_addresses_restarts_after_all_its_peers_have_stopped() {
    run_scenario(13, 1, async |cluster| {
        for index in cluster.list_running_peers() {
            restart_peer(cluster, index, "auto:7400").await;
        }
        cluster.restart_after(std::time::Duration::from_secs(60)).await;
    });
}
