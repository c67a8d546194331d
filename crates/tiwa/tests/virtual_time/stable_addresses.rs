//! A small network whose groups list the addresses of all their founders.

use std::collections::BTreeSet;

use tiwa_protocol::directory::{Entry, GroupId, Role, StableAddresses};

use crate::{
    cluster::{run_scenario, sleep_s},
    owner::{read_text, save_text},
};

#[test]
fn guards_at_stable_addresses_replace_failed_members() {
    run_scenario(16, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        for (group, key) in (0..).map(GroupId).zip(&cluster.group_keys) {
            let peers = cluster.peers.iter().filter(|peer| peer.group == group);
            let addresses = BTreeSet::from_iter(peers.take(3).map(|peer| peer.listing.address));
            let directory = cluster.fetch_directory().await;
            let list =
                Entry::StableAddresses(StableAddresses::sign(&directory, group, addresses, key));
            cluster.create_operator().submit_entry(directory, &list).await.unwrap();
        }
        sleep_s(30).await;
        cluster.wait_until_settled().await;
        assert!(cluster.list_peers_with_role(Role::Guard).len() > 3);

        for _ in 0..4 {
            cluster.kill_peers(&cluster.list_peers_with_role(Role::Storage)[..1]).await;
            sleep_s(30).await;
        }
        let directory = cluster.fetch_directory().await;
        let storage_count = cluster.list_peers_with_role(Role::Storage).len();
        assert_eq!(storage_count, 9, "no guard has replaced the failed members");
        assert_eq!(directory.iter_peers_with_role(Role::Guard).count(), 3);
        assert_eq!(read_text(&cluster.create_blank_device(&owner.seed), "notes").await, "content");
    });
}
