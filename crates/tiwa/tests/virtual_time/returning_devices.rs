//! Devices whose guards are gone, or far away.

use std::{sync::Arc, time::Duration};

use tiwa_client::{ClientError, OperationError, vault::VaultError};
use tiwa_protocol::directory::Role;

use crate::{
    cluster::{run_scenario, sleep_s},
    owner::{check_in, read_text, save_text, set_release},
};

const YEAR: Duration = Duration::from_secs(365 * 86_400);

#[test]
fn old_and_blank_devices_return_after_a_year_in_which_every_peer_was_replaced() {
    run_scenario(16, 4, async |cluster| {
        let stable_index = 15;
        cluster.list_stable_address(stable_index).await;
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", 2 * YEAR).await;
        let old_device = cluster.reopen_device(&owner, vault).await;

        cluster.replace_all_peers(stable_index).await;
        cluster.restart_after(YEAR).await;

        for device in [old_device, cluster.create_blank_device(&owner.seed)] {
            assert_eq!(read_text(&device, "notes").await, "content");
            assert_eq!(check_in(&device).await, ["notes"]);
        }
    });
}

#[test]
fn device_finds_promoted_guards_and_sends_no_request_to_the_peer_that_it_asked() {
    run_scenario(15, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", YEAR).await;
        let known_device = cluster.reopen_device(&owner, vault).await;
        cluster.kill_peers(&cluster.list_peers_with_role(Role::Guard)).await;
        let has_guards = || cluster.list_peers_with_role(Role::Guard).len() == 3;
        cluster.wait_until("3 peers are promoted", has_guards).await;
        cluster.wait_until_settled().await;

        assert_eq!(read_text(&known_device, "notes").await, "content");
        assert_eq!(check_in(&known_device).await, ["notes"]);
        // The first peer that a device asks may be a promoted one.
        let (owner, vault, others) = loop {
            let (owner, vault) = cluster.create_stored_device(owner.seed.clone());
            let dialer = Arc::new(cluster.create_user_dialer());
            let vault = vault.with_dialer(dialer.clone());
            assert_eq!(read_text(&vault, "notes").await, "content");
            let reached_addresses = dialer.reached_addresses.lock().unwrap().clone();
            let mut others = cluster.list_peers_with_role(Role::Storage);
            others.retain(|&index| {
                !reached_addresses.contains(&cluster.peers[index].listing.address)
            });
            if others.len() < 9 {
                break (owner, vault, others);
            }
        };
        assert_eq!(others.len(), 8);

        // All 9 are members, so a quorum now needs the peer that has seen the device's address.
        let vault = cluster.reopen_device(&owner, vault).await;
        cluster.kill_peers(&others[..2]).await;
        let error = vault.get("notes").await.unwrap_err();
        assert!(matches!(
            error,
            VaultError::Client(ClientError::Operation { error: OperationError::Refused, .. })
        ));
        cluster.start_peers(&others[..2]);
        sleep_s(60).await;
        cluster.wait_until_settled().await;
        cluster.kill_peers(&others[..2]).await;
        assert_eq!(read_text(&vault, "notes").await, "content");
    });
}

#[test]
fn check_in_works_on_a_link_with_a_round_trip_of_4_seconds() {
    run_scenario(12, 2, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", YEAR).await;
        let mut dialer = cluster.create_user_dialer();
        dialer.delay = Duration::from_secs(2);
        let device = cluster.create_blank_device(&owner.seed).with_dialer(Arc::new(dialer));
        assert_eq!(read_text(&device, "notes").await, "content");
        assert_eq!(check_in(&device).await, ["notes"]);
    });
}
