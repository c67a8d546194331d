//! Guards restart or fail while the directory is stalled, so no epoch shows that.

use std::time::Duration;

use tiwa_protocol::{directory::Role, overlay::select_guards};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    owner::{check_in, count_received_releases, read_text, save_text, set_release},
};

async fn stall_directory(cluster: &Cluster) {
    for index in cluster.list_peers_with_role(Role::Storage).into_iter().take(5) {
        cluster.get_config(index).stop_voting(0).unwrap();
    }
    sleep_s(2).await;
}

#[test]
fn guards_that_restart_during_a_stall_serve_clients() {
    run_scenario(13, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        let (_, recipient) = cluster.create_owner();
        for (device, interval_s) in [(&vault, 3600), (&recipient, 20)] {
            save_text(device, "notes", "content").await;
            set_release(device, "notes", Duration::from_secs(interval_s)).await;
        }
        sleep_s(35).await;
        stall_directory(cluster).await;
        let guards = cluster.list_peers_with_role(Role::Guard);
        cluster.kill_peers(&guards).await;
        cluster.start_peers(&guards);
        sleep_s(15).await;
        assert!(guards.iter().all(|&index| cluster.get_status(index).peer_id.is_none()));

        assert_eq!(read_text(&cluster.create_blank_device(&owner.seed), "notes").await, "content");
        assert_eq!(check_in(&vault).await, ["notes"]);
        assert_eq!(count_received_releases(&recipient).await, 1);
    });
}

#[test]
fn client_reaches_its_third_guard_after_two_without_entry_links() {
    run_scenario(13, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        let directory = cluster.fetch_directory().await;
        stall_directory(cluster).await;
        for &guard_id in &select_guards(&directory, &owner.seed)[..2] {
            cluster.network.block_outgoing_streams(directory.get_peer(guard_id).unwrap().address);
        }
        sleep_s(1).await;
        for _ in 0..4 {
            let device = cluster.create_blank_device(&owner.seed);
            assert_eq!(read_text(&device, "notes").await, "content");
        }
    });
}
