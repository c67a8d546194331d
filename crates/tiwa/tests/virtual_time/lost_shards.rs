//! Shards that have lost 5 or more members return to service.

use std::time::Duration;

use tiwa_client::{
    DataLoss,
    vault::{PutMode, RecordLoss, VaultError},
};
use tiwa_crypto::keys::RecordId;
use tiwa_peer::count_stored_configurations;
use tiwa_protocol::{
    directory::{ParameterChange, Role},
    placement::{ConfigurationId, ShardId},
    register::{RecordKey, RecordStore},
};
use tiwa_storage::DiskStore;

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    owner::{check_in, count_received_releases, read_text, save_text, set_release},
};

pub async fn erase_stores(cluster: &mut Cluster, indexes: &[usize]) {
    cluster.kill_peers(indexes).await;
    for &index in indexes {
        std::fs::remove_dir_all(cluster.get_config(index).get_store_path()).unwrap();
    }
    cluster.start_peers(indexes);
    sleep_s(20).await;
}

pub async fn abandon_all_shards(cluster: &Cluster) {
    let decision = cluster.decide_change(|directory| {
        let shards = (0..directory.shard_count()).map(ShardId);
        ParameterChange::AbandonShards(
            shards.map(|it| directory.get_configuration(it).id).collect(),
        )
    });
    decision.await;
    sleep_s(5).await;
    cluster.wait_until_settled().await;
}

/// Returns whether the user had to acknowledge that earlier names may be lost.
async fn verify_service_for_new_user(cluster: &Cluster) -> bool {
    let (owner, vault) = cluster.create_owner();
    vault.put("first", b"content".to_vec(), PutMode::Create).await.unwrap();
    set_release(&vault, "first", Duration::from_secs(3600)).await;
    let has_lost_entries = vault.check_in().await.unwrap().has_lost_entries;
    assert!(!has_lost_entries || vault.acknowledge_lost_entries().await.unwrap());
    let other_device = cluster.create_blank_device(&owner.seed);
    assert_eq!(other_device.list_names().await.unwrap(), ["first"]);
    assert_eq!(check_in(&other_device).await, ["first"]);
    assert_eq!(count_received_releases(&vault).await, 0);
    has_lost_entries
}

#[test]
fn abandoned_shards_serve_again_and_report_each_lost_record() {
    run_scenario(14, 8, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        let names = Vec::from_iter((10..34).map(|index| format!("record-{index}")));
        for name in &names {
            save_text(&vault, name, name).await;
        }
        let seats = cluster.fetch_directory().await.get_configuration(ShardId(0)).seats;
        let members =
            cluster.find_peers(|it| seats[..5].iter().any(|seat| it.peer_id == Some(seat.peer_id)));
        erase_stores(cluster, &members).await;
        assert!(vault.list().await.is_err(), "some shard must have lost 5 members");
        abandon_all_shards(cluster).await;

        let mut lost_names = Vec::new();
        let other_device = cluster.add_device(&owner);
        for name in &names {
            match other_device.get(name).await {
                Err(VaultError::Lost { has_surviving_version: false }) => {
                    lost_names.push(name.clone())
                }
                result => assert_eq!(result.unwrap().1, name.as_bytes()),
            }
        }
        assert!((1..names.len()).contains(&lost_names.len()), "{lost_names:?}");
        let statuses = cluster.list_running_peers().into_iter().map(|it| cluster.get_status(it));
        assert!(
            statuses.map(|it| it.count_unreadable_records()).sum::<usize>() >= 9 * lost_names.len()
        );
        for device in [&vault, &other_device] {
            let records = device.list().await.unwrap();
            assert!(records.iter().map(|record| &record.name).eq(&names));
            let lost = records.iter().filter(|record| record.loss == Some(RecordLoss::NoVersion));
            assert!(lost.map(|record| &record.name).eq(&lost_names));
            assert!(matches!(
                device.network().list_data_losses()[..],
                [DataLoss::Abandonment { .. }]
            ));
        }

        save_text(&vault, &lost_names[0], "restored").await;
        assert_eq!(read_text(&other_device, &lost_names[0]).await, "restored");
        for name in lost_names.iter().skip(1).take(1) {
            other_device.remove(name).await.unwrap();
            assert!(!vault.list_names().await.unwrap().contains(name));
        }
        verify_service_for_new_user(cluster).await;
    });
}

#[test]
fn shard_without_any_store_serves_again_and_confirms_no_absence() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        // Unlike the first configuration, the next one has a manifest that can be lost.
        cluster.restart_after(Duration::ZERO).await;
        erase_stores(cluster, &cluster.list_peers_with_role(Role::Storage)).await;
        abandon_all_shards(cluster).await;

        let result = cluster.create_blank_device(&owner.seed).get("notes").await;
        assert!(matches!(result, Err(VaultError::Lost { has_surviving_version: false })));
        assert!(verify_service_for_new_user(cluster).await);
    });
}

#[test]
fn guard_that_must_keep_rows_of_a_blocked_shard_accepts_clients() {
    run_scenario(12, 1, async |cluster| {
        cluster.restart_after(Duration::ZERO).await;
        erase_stores(cluster, &cluster.list_peers_with_role(Role::Storage)[..5]).await;
        // A promoted member has such rows, until 5 members report that they can be erased.
        let index = cluster.list_peers_with_role(Role::Guard)[0];
        let config = cluster.get_config(index);
        cluster.kill_peers(&[index]).await;
        let mut store = DiskStore::open(&config.get_store_path()).unwrap();
        let configuration = ConfigurationId { shard: ShardId(0), number: 0 };
        let record_id = RecordId::from_bytes([1; 32]);
        store.put_record(&RecordKey { configuration, record_id }, b"row");
        store.sync().unwrap();
        drop(store);

        cluster.start_peers(&[index]);
        sleep_s(45).await;
        assert!(cluster.get_status(index).is_serving, "the guard refuses clients");
        cluster.kill_peers(&[index]).await;
        assert_eq!(count_stored_configurations(&config).unwrap(), 1);
    });
}
