//! An abandoned shard held an owner's first catalog page and release index, but not the later pages.

use std::time::Duration;

use tiwa_client::{RecordKeys, Secret, vault::index::derive_record_index};
use tiwa_protocol::{
    directory::{Directory, ParameterChange},
    placement::{ShardId, get_shard},
    register::RecordStore,
};
use tiwa_storage::DiskStore;

use crate::{
    catalog_pages::build_long_name,
    cluster::{Cluster, run_scenario, sleep_s},
    owner::{save_text, set_release},
};

const LOST_SHARD: ShardId = ShardId(0);

/// Returns a seed whose first catalog entry and release index are in [`LOST_SHARD`], while the next
/// entries and the records of `names` are not.
fn find_seed(directory: &Directory, names: [&str; 2]) -> Secret {
    let is_lost = |seed: &Secret, record_index| {
        let keys = RecordKeys::derive(seed, &directory.network_id(), record_index);
        get_shard(directory, &keys.record_id()) == LOST_SHARD
    };
    let mut seeds =
        (0u32..).map(|index| Secret::from_bytes([1; 32]).derive_secret("owner", &index));
    let seed = seeds.find(|seed| {
        let named_indexes = names.map(|name| derive_record_index(seed, name));
        is_lost(seed, 0)
            && is_lost(&seed.derive_secret("tiwa/1/release-index", &()), 0)
            && (1..4).chain(named_indexes).all(|record_index| !is_lost(seed, record_index))
    });
    seed.expect("the seeds never end")
}

/// Erases [`LOST_SHARD`] on every peer, and returns it to service.
async fn abandon_lost_shard(cluster: &mut Cluster) {
    cluster.restart_after(Duration::ZERO).await;

    let indexes = cluster.list_running_peers();
    cluster.kill_peers(&indexes).await;
    for &index in &indexes {
        let mut store = DiskStore::open(&cluster.get_config(index).get_store_path()).unwrap();
        for id in store.list_configurations().into_iter().filter(|id| id.shard == LOST_SHARD) {
            store.erase_configuration(id).unwrap();
        }
    }
    cluster.start_peers(&indexes);
    sleep_s(40).await;
    let decision = cluster.decide_change(|directory| {
        ParameterChange::AbandonShards(vec![directory.get_configuration(LOST_SHARD).id])
    });
    decision.await;
    sleep_s(5).await;
    cluster.wait_until_settled().await;
}

#[test]
fn new_name_does_not_hide_that_the_last_catalog_entry_is_lost() {
    run_scenario(12, 2, async |cluster| {
        let seed = find_seed(&cluster.fetch_directory().await, ["will", "later"]);
        let (owner, vault) = cluster.create_stored_device(seed);
        save_text(&vault, "will", "content").await;
        set_release(&vault, "will", Duration::from_secs(86_400)).await;
        vault.close().await.unwrap();
        abandon_lost_shard(cluster).await;

        save_text(&cluster.add_device(&owner), "later", "content").await;
        let report = cluster.create_blank_device(&owner.seed).check_in().await.unwrap();
        assert!(report.has_lost_entries, "the check-in omits a release without reporting a loss");
    });
}

#[test]
fn device_that_knows_a_lost_closed_page_lists_its_names_again() {
    run_scenario(12, 2, async |cluster| {
        let names = Vec::from_iter((0..17).map(build_long_name));
        let seed = find_seed(&cluster.fetch_directory().await, [&names[0], &names[16]]);
        let (owner, vault) = cluster.create_stored_device(seed);
        for name in &names {
            save_text(&vault, name, "content").await;
        }
        vault.close().await.unwrap();
        abandon_lost_shard(cluster).await;

        let other_device = cluster.add_device(&owner);
        assert_eq!(other_device.list_names().await.unwrap(), names[14..]);
        assert!(other_device.check_in().await.unwrap().has_lost_entries);
        for device in [&vault, &other_device, &cluster.create_blank_device(&owner.seed)] {
            assert_eq!(device.list_names().await.unwrap(), names);
        }
    });
}
