//! Peers are restored from a snapshot while others keep running, so the log loses no epoch.

use std::time::Duration;

use tiwa_client::{Vault, vault::VaultError};
use tiwa_protocol::{directory::Role, placement::ShardId};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    lost_shards::abandon_all_shards,
    owner::{count_received_releases, read_text, save_text, set_release},
};

/// Restores the peers at `indexes` to before an overwrite and a cancellation, and returns a blank
/// device of the owner.
async fn restore_before_updates(cluster: &mut Cluster, indexes: &[usize]) -> Vault {
    let (owner, vault) = cluster.create_owner();
    for name in ["cancelled", "edited"] {
        save_text(&vault, name, "old").await;
    }
    set_release(&vault, "cancelled", Duration::from_secs(60)).await;
    cluster.take_snapshot();
    assert!(vault.cancel_release("cancelled").await.unwrap());
    for name in ["edited", "later"] {
        save_text(&vault, name, "new").await;
    }
    drop(vault);
    restore_peers(cluster, indexes).await;
    cluster.wait_until_settled().await;
    sleep_s(10).await;
    cluster.wait_until_settled().await;
    cluster.create_blank_device(&owner.seed)
}

async fn restore_peers(cluster: &mut Cluster, indexes: &[usize]) {
    sleep_s(10).await;
    cluster.kill_peers(indexes).await;
    indexes.iter().for_each(|&index| cluster.restore_snapshot(index));
    sleep_s(10).await;
    // Under a quorum runs at first, so these peers fetch the lost epochs and cannot fork the log.
    let (first_indexes, other_indexes) = indexes.split_at(indexes.len() - 5);
    let running_index = cluster.list_running_peers()[0];
    cluster.start_peers(first_indexes);
    let epoch = cluster.get_status(running_index).epoch;
    let has_caught_up = || cluster.find_peers(|status| status.epoch < epoch).is_empty();
    cluster.wait_until("the restored peers fetch the lost epochs", has_caught_up).await;
    cluster.start_peers(other_indexes);
}

async fn has_recorded_rollback(cluster: &Cluster) -> bool {
    cluster.fetch_directory().await.iter_outages().any(|outage| outage.is_rollback)
}

#[test]
fn running_guard_does_not_hide_a_restore() {
    run_scenario(13, 2, async |cluster| {
        let mut indexes = cluster.list_running_peers();
        indexes.remove(cluster.list_peers_with_role(Role::Guard)[0]);
        let device = restore_before_updates(cluster, &indexes).await;
        for name in ["edited", "later"] {
            let result = device.get(name).await;
            assert!(matches!(result, Err(VaultError::Lost { .. })), "{name}: {result:?}");
        }
        assert!(has_recorded_rollback(cluster).await);
        // Past the deadline and the grace period.
        sleep_s(150).await;
        assert_eq!(count_received_releases(&device).await, 0);
    });
}

#[test]
fn three_running_members_keep_a_restored_shard_open() {
    run_scenario(13, 1, async |cluster| {
        let members = cluster.find_peers(|status| status.seat_count > 0);
        let mut indexes = cluster.list_running_peers();
        indexes.retain(|index| !members[..3].contains(index));
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "unchanged", "old").await;
        drop(vault);
        let device = restore_before_updates(cluster, &indexes).await;
        assert!(has_recorded_rollback(cluster).await);
        assert!(!cluster.fetch_directory().await.is_restored(ShardId(0)));
        assert_eq!(read_text(&cluster.create_blank_device(&owner.seed), "unchanged").await, "old");
        assert!(device.get("edited").await.is_err(), "the overwrite has at most 3 shares");
    });
}

#[test]
fn snapshot_from_before_handoffs_is_readable_after_an_abandonment() {
    verify_snapshot_from_before_handoffs(0);
}

#[test]
fn snapshot_from_before_handoffs_is_readable_although_a_member_has_the_active_manifest() {
    verify_snapshot_from_before_handoffs(1);
}

fn verify_snapshot_from_before_handoffs(unrestored_member_count: usize) {
    run_scenario(13, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        let members = cluster.find_peers(|status| status.seat_count > 0);
        let restart_member = async |cluster: &mut Cluster, index: usize| {
            cluster.kill_peers(&[members[index]]).await;
            cluster.start_peers(&[members[index]]);
            cluster.wait_until_settled().await;
            // The members erase the previous configuration.
            sleep_s(3).await;
        };
        save_text(&vault, "carried", "carried").await;
        restart_member(cluster, 0).await;
        save_text(&vault, "written", "written").await;
        drop(vault);
        cluster.take_snapshot();
        restart_member(cluster, 1).await;
        restart_member(cluster, 2).await;
        let mut indexes = cluster.list_running_peers();
        indexes.remove(cluster.list_peers_with_role(Role::Guard)[0]);
        indexes.retain(|index| !members[..unrestored_member_count].contains(index));
        restore_peers(cluster, &indexes).await;
        sleep_s(10).await;
        abandon_all_shards(cluster).await;

        let device = cluster.create_blank_device(&owner.seed);
        for name in ["carried", "written"] {
            let result = device.get(name).await;
            let is_unconfirmed =
                matches!(result, Err(VaultError::Lost { has_surviving_version: true }));
            assert!(is_unconfirmed, "{name}: {result:?}");
            let (_, content) = device.open_surviving_record(name).await.unwrap();
            assert_eq!(device.read_content(&content).await.unwrap(), name.as_bytes());
        }
    });
}

/// Restarts the peers at `indexes` with their stores from the snapshot, and their other files.
pub async fn restore_stores(cluster: &mut Cluster, indexes: &[usize]) {
    cluster.kill_peers(indexes).await;
    for config in indexes.iter().map(|&index| cluster.get_config(index)) {
        std::fs::remove_dir_all(config.get_store_path()).unwrap();
        let snapshot_path = config.data_dir.with_file_name("snapshot").join("store");
        std::fs::rename(snapshot_path, config.get_store_path()).unwrap();
    }
    cluster.start_peers(indexes);
}

#[test]
fn rollback_of_only_the_stores_revives_no_release() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", Duration::from_secs(30)).await;
        cluster.take_snapshot();
        assert!(vault.cancel_release("notes").await.unwrap());
        drop(vault);
        restore_stores(cluster, &cluster.list_peers_with_role(Role::Storage)).await;
        // Past the deadline and the grace period.
        sleep_s(170).await;
        abandon_all_shards(cluster).await;

        let device = cluster.create_blank_device(&owner.seed);
        let envelope_count = device.scan_inbox(&[]).await.unwrap().envelopes.len();
        assert_eq!(envelope_count, 0, "the cancelled release has fired");
        let result = device.get("notes").await;
        let is_unconfirmed =
            matches!(result, Err(VaultError::Lost { has_surviving_version: true }));
        assert!(is_unconfirmed, "{result:?}");
    });
}

#[test]
fn rollback_of_2_stores_loses_no_version() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "old").await;
        cluster.take_snapshot();
        save_text(&vault, "notes", "new").await;
        let members = cluster.list_peers_with_role(Role::Storage);
        cluster.kill_peers(&members[2..]).await;
        restore_stores(cluster, &members[..2]).await;
        cluster.start_peers(&members[2..]);
        cluster.wait_until_settled().await;
        assert_eq!(read_text(&cluster.create_blank_device(&owner.seed), "notes").await, "new");
    });
}
