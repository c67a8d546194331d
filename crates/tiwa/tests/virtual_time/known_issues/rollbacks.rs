//! Detected rollbacks that stop service until somebody acts.

use std::time::Duration;

use tiwa_protocol::directory::Role;

use crate::{
    cluster::{run_scenario, sleep_s},
    owner::{save_text, set_release},
    restore::restore_stores,
};

#[test]
#[should_panic(expected = "known issue: the release is suspended")]
fn release_of_an_absent_owner_fires_after_a_detected_rollback() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "story", "content").await;
        set_release(&vault, "story", Duration::from_secs(60)).await;
        cluster.take_snapshot();
        sleep_s(10).await;
        // The device stores a lost epoch, and later proves the rollback with it.
        let vault = cluster.reopen_device(&owner, vault).await;
        vault.get("story").await.unwrap();
        let vault = cluster.reopen_device(&owner, vault).await;
        let indexes = cluster.list_running_peers();
        cluster.kill_peers(&indexes).await;
        indexes.iter().for_each(|&index| cluster.restore_snapshot(index));
        sleep_s(10).await;
        cluster.start_peers(&indexes);
        cluster.wait_until_settled().await;
        assert!(vault.get("story").await.is_err());
        assert!(cluster.fetch_directory().await.iter_outages().any(|outage| outage.is_rollback));

        // Past the deadline and the grace period.
        sleep_s(150).await;
        let envelope_count = vault.scan_inbox(&[]).await.unwrap().envelopes.len();
        assert_eq!(envelope_count, 1, "known issue: the release is suspended");
    });
}

#[test]
#[should_panic(expected = "known issue: the shard refuses")]
fn shard_with_7_old_stores_serves_without_an_abandonment() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        cluster.take_snapshot();
        save_text(&vault, "notes", "content").await;
        restore_stores(cluster, &cluster.list_peers_with_role(Role::Storage)[..7]).await;
        sleep_s(30).await;
        let serving_count = cluster.find_peers(|it| it.seat_count > 0 && it.is_ready()).len();
        assert!(serving_count >= 7, "known issue: the shard refuses");
    });
}
