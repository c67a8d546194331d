//! A polling device finds a record whose creation was interrupted and repeated.

use std::{net::SocketAddr, sync::Arc};

use crate::{
    cluster::{run_scenario, sleep_s},
    owner::save_text,
    removed_names::{create_devices, start_creation},
};

#[test]
fn poll_finds_a_repeated_creation_in_a_reused_entry() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, mut desktop] = create_devices(cluster);
        let desktop_address = SocketAddr::from(([198, 19, 2, 1], 1));
        let dialer = cluster.network.create_dialer(desktop_address.ip());
        desktop.vault = desktop.vault.with_dialer(Arc::new(dialer));
        save_text(&laptop.vault, "old", "").await;
        laptop.vault.remove("old").await.unwrap();
        desktop.vault.list().await.unwrap();
        drop(start_creation(&desktop).await);
        cluster.network.isolate_host(desktop_address);
        sleep_s(60).await;
        let _listener = cluster.network.bind_listener(desktop_address);
        let repeating_vault = desktop.copy_state(cluster).vault;
        save_text(&repeating_vault, "notes", "").await;
        repeating_vault.close().await.unwrap();
        assert!(laptop.vault.has_new_names().await.unwrap());
        assert_eq!(laptop.vault.list_cached_and_new().await.unwrap().len(), 1);
    });
}

#[test]
fn poll_finds_a_record_that_is_saved_after_its_entry_was_read() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop] = create_devices(cluster);
        drop(start_creation(&desktop).await);
        assert!(laptop.vault.list_cached_and_new().await.unwrap().is_empty());
        assert!(!laptop.vault.has_new_names().await.unwrap());
        save_text(&desktop.vault, "notes", "").await;
        assert!(laptop.vault.has_new_names().await.unwrap());
        assert_eq!(laptop.vault.list_cached_and_new().await.unwrap().len(), 1);
        assert!(!laptop.vault.has_new_names().await.unwrap());
    });
}
