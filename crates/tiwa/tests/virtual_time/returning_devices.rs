//! Devices whose guards are gone, or far away.

use std::{sync::Arc, time::Duration};

use crate::{
    cluster::run_scenario,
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
