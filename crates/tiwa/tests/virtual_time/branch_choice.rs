//! A restore forks the log, and one guard still holds the original branch.

use std::time::Duration;

use tiwa_client::vault::VaultError;
use tiwa_protocol::{placement::ShardId, register::RecordStore};
use tiwa_storage::DiskStore;

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    lost_shards::abandon_all_shards,
    owner::{read_text, save_text},
};

const GUARD_INDEX: usize = 0;

/// Stops all peers, and starts all but the guard from a snapshot. Returns their indexes.
async fn fork_log(cluster: &mut Cluster) -> Vec<usize> {
    let (_, vault) = cluster.create_owner();
    save_text(&vault, "notes", "content").await;
    drop(vault);
    cluster.take_snapshot();
    sleep_s(10).await;
    let mut indexes = cluster.list_running_peers();
    cluster.kill_peers(&indexes).await;
    indexes.remove(GUARD_INDEX);
    indexes.iter().for_each(|&index| cluster.restore_snapshot(index));
    sleep_s(10).await;
    cluster.start_peers(&indexes);
    wait_until_listed(cluster, &indexes).await;
    indexes
}

async fn wait_until_listed(cluster: &Cluster, indexes: &[usize]) {
    let is_listed = |&index: &usize| cluster.get_status(index).peer_id.is_some();
    cluster.wait_until("the peers are announced", || indexes.iter().all(is_listed)).await;
}

#[test]
fn forked_guard_does_not_keep_the_other_peers_connecting() {
    run_scenario(13, 1, async |cluster| {
        let restored = fork_log(cluster).await;
        cluster.start_peers(&[GUARD_INDEX]);
        let is_forked = || cluster.get_status(GUARD_INDEX).lost_period_ms.is_some();
        cluster.wait_until("the guard reports the fork", is_forked).await;
        sleep_s(15).await;
        let is_ready = |&index: &usize| cluster.get_status(index).is_ready();
        cluster.wait_until("the restored peers are ready", || restored.iter().all(is_ready)).await;
    });
}

#[test]
fn rejoining_peers_wait_for_the_original_branch_and_erase_their_own() {
    run_scenario(13, 1, async |cluster| {
        let restored = fork_log(cluster).await;
        cluster.wait_until_settled().await;
        cluster.restart_after(Duration::ZERO).await;
        cluster.kill_peers(&restored).await;
        for &index in &restored {
            cluster.get_config(index).reset_directory_log().unwrap();
        }
        cluster.start_peers(&restored);
        sleep_s(10).await;
        assert_eq!(cluster.find_peers(|status| status.epoch == 0), restored);

        cluster.start_peers(&[GUARD_INDEX]);
        wait_until_listed(cluster, &cluster.list_running_peers()).await;
        sleep_s(5).await;
        let directory = cluster.fetch_directory().await;
        assert!(directory.iter_outages().any(|outage| outage.is_rollback), "the stores are old");
        cluster.kill_peers(&restored).await;
        let max_number = directory.get_configuration(ShardId(0)).id.number + 1;
        for &index in &restored {
            let mut store = DiskStore::open(&cluster.get_config(index).get_store_path()).unwrap();
            let configurations = store.list_configurations();
            // The other branch's latest configuration stays under a number that no log reaches.
            let is_expected = |number| number <= max_number || number == u64::MAX;
            assert!(configurations.iter().all(|id| is_expected(id.number)), "{configurations:?}");
        }

        cluster.start_peers(&restored);
        wait_until_listed(cluster, &restored).await;
        abandon_all_shards(cluster).await;
        assert_only_active_configuration(cluster, &restored).await;
    });
}

/// Stops the peers at `indexes`, and checks that they have erased every other configuration.
async fn assert_only_active_configuration(cluster: &mut Cluster, indexes: &[usize]) {
    sleep_s(10).await;
    let active = cluster.fetch_directory().await.get_configuration(ShardId(0)).id;
    cluster.kill_peers(indexes).await;
    for &index in indexes {
        let mut store = DiskStore::open(&cluster.get_config(index).get_store_path()).unwrap();
        let configurations = store.list_configurations();
        assert!(configurations.iter().all(|&id| id == active), "{configurations:?}");
    }
}

/// Hands the shard off on the restored branch, discards that branch, and abandons the shard.
async fn keep_original_branch(cluster: &mut Cluster, restored: &[usize]) {
    cluster.restart_after(Duration::ZERO).await;
    sleep_s(3).await;
    cluster.kill_peers(restored).await;
    for &index in restored {
        cluster.get_config(index).reset_directory_log().unwrap();
    }
    cluster.start_peers(&[GUARD_INDEX]);
    cluster.start_peers(restored);
    wait_until_listed(cluster, &cluster.list_running_peers()).await;
    sleep_s(5).await;
    abandon_all_shards(cluster).await;
}

/// The restored branch hands the shard off, and erases the configuration that both branches held.
#[test]
fn record_of_both_branches_is_readable_after_the_restored_branch_is_discarded() {
    run_scenario(13, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "unchanged", "unchanged").await;
        drop(vault);
        let restored = fork_log(cluster).await;
        cluster.wait_until_settled().await;
        let (later_owner, vault) = cluster.create_owner();
        save_text(&vault, "discarded", "discarded").await;
        drop(vault);
        keep_original_branch(cluster, &restored).await;

        let result = cluster.create_blank_device(&later_owner.seed).get("discarded").await;
        assert!(
            matches!(result, Err(VaultError::Lost { has_surviving_version: false })),
            "{result:?}"
        );
        let device = cluster.create_blank_device(&owner.seed);
        let result = device.get("unchanged").await;
        assert!(
            matches!(result, Err(VaultError::Lost { has_surviving_version: true })),
            "{result:?}"
        );
        let (_, content) = device.open_surviving_record("unchanged").await.unwrap();
        assert_eq!(device.read_content(&content).await.unwrap(), b"unchanged");
        drop(device);
        assert_only_active_configuration(cluster, &restored).await;
    });
}

#[test]
#[should_panic(expected = "known issue: the common version is lost")]
fn record_that_a_discarded_branch_overwrote_keeps_its_common_version() {
    run_scenario(13, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "common").await;
        drop(vault);
        let restored = fork_log(cluster).await;
        cluster.wait_until_settled().await;
        let vault = cluster.create_blank_device(&owner.seed);
        assert_eq!(read_text(&vault, "notes").await, "common");
        save_text(&vault, "notes", "discarded").await;
        drop(vault);
        keep_original_branch(cluster, &restored).await;
        let result = cluster.create_blank_device(&owner.seed).get("notes").await;
        let Err(VaultError::Lost { has_surviving_version }) = result else { panic!("{result:?}") };
        assert!(has_surviving_version, "known issue: the common version is lost");
    });
}
