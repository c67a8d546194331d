//! A constant live set needs constant resources, while records and peers come and go.

use std::{path::Path, sync::Arc};

use futures_util::{StreamExt, stream};
use tiwa_client::{
    Client, ClientError, NetworkView, OperationError, Plaintext, Precondition, ReadHint, ReadValue,
    RecordKeys, Secret, Vault, vault::VaultError,
};
use tiwa_protocol::{
    directory::{CertifiedGroups, Group, GroupId, ParameterChange, Role},
    register::{MAX_RECORDS_PER_SHARD, RecordStore},
};
use tiwa_storage::DiskStore;

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    owner::{read_text, save_text},
};

const LIVE_NAMES: [&str; 3] = ["first", "second", "third"];

/// The largest value of any peer, except that all peers share one process.
#[derive(Clone, Copy, Debug, Default)]
struct Usage {
    row_count: u64,
    /// The largest row is the manifest.
    manifest_bytes: u64,
    store_bytes: u64,
    log_bytes: u64,
    /// The encoded state, with the proofs of authority sets.
    directory_bytes: u64,
    resident_bytes: u64,
}

fn measure_directory_bytes(path: &Path) -> u64 {
    let files =
        walkdir::WalkDir::new(path).into_iter().map(|entry| entry.unwrap().metadata().unwrap());
    files.map(|metadata| metadata.len()).sum()
}

async fn measure_usage(cluster: &Cluster) -> Usage {
    let is_erased = || {
        cluster.find_peers(|it| it.shards.iter().any(|shard| shard.unerased_count > 0)).is_empty()
    };
    cluster.wait_until("old configurations are erased", is_erased).await;
    let (genesis, latest) = (cluster.genesis.verify().unwrap(), cluster.fetch_directory().await);
    let directory = cluster.create_operator().fetch_peer_tables(&genesis, &latest).await.unwrap();
    let statistics = std::fs::read_to_string("/proc/self/statm").unwrap();
    let mut usage = Usage {
        directory_bytes: directory.to_bytes().len() as u64,
        resident_bytes: 4096 * statistics.split(' ').nth(1).unwrap().parse::<u64>().unwrap(),
        ..Usage::default()
    };
    cluster.take_snapshot();
    for index in cluster.list_running_peers() {
        let config = cluster.get_config(index);
        usage.store_bytes =
            usage.store_bytes.max(measure_directory_bytes(&config.get_store_path()));
        usage.log_bytes =
            usage.log_bytes.max(measure_directory_bytes(&config.get_directory_log_path()));
        let snapshot_path = config.data_dir.with_file_name("snapshot");
        let (mut store, _) = DiskStore::open_or_recover(&snapshot_path.join("store")).unwrap();
        let keys = store.list_records().unwrap();
        let row_sizes = keys.iter().map(|key| store.get_record(key).unwrap().unwrap().len() as u64);
        usage.manifest_bytes = row_sizes.fold(usage.manifest_bytes, u64::max);
        usage.row_count = usage.row_count.max(keys.len() as u64);
        std::fs::remove_dir_all(snapshot_path).unwrap();
    }
    usage
}

fn create_client(cluster: &Cluster, seed: &Secret) -> Client {
    let network = NetworkView::from_genesis(&cluster.genesis).unwrap();
    Client::new(Arc::new(network.with_dialer(Arc::new(cluster.create_user_dialer()))), seed)
}

fn create_plaintext() -> Option<Plaintext> {
    Some(Plaintext { name: String::new(), content: vec![7; 100] })
}

/// One device creates the names, and another removes them.
async fn create_and_remove_names(devices: [&Vault; 2], round: usize) {
    let names = [0, 1].map(|index| format!("temporary-{round}-{index}"));
    for name in &names {
        save_text(devices[0], name, name).await;
    }
    assert_eq!(devices[1].list_names().await.unwrap().len(), LIVE_NAMES.len() + names.len());
    for name in &names {
        assert_eq!(&read_text(devices[1], name).await, name);
        devices[1].remove(name).await.unwrap();
    }
}

/// A quota also limits the rate of joins.
async fn raise_quotas(cluster: &mut Cluster) {
    for index in 0..cluster.group_keys.len() {
        let decision = cluster.decide_change(|directory| {
            let group = Group { quota: 100_000, ..directory.groups()[index].clone() };
            ParameterChange::SetGroup(GroupId(index as u16), group)
        });
        decision.await;
    }
}

/// Each round creates and deletes `records_per_round` in one shard, and then replaces every peer.
async fn run_rounds(
    cluster: &mut Cluster,
    round_count: usize,
    records_per_round: usize,
) -> Vec<Usage> {
    raise_quotas(cluster).await;
    let (owner, vault) = cluster.create_owner();
    for name in LIVE_NAMES {
        save_text(&vault, name, name).await;
    }
    let (other_device, seed) = (cluster.add_device(&owner), Secret::from_bytes([1; 32]));
    let (client, network_id) =
        (&create_client(cluster, &seed), cluster.genesis.genesis.compute_network_id());
    let derive_keys = |index: usize| RecordKeys::derive(&seed, &network_id, index as u64);
    let (mut usages, mut stable_index) = (Vec::new(), 0);
    cluster.list_stable_address(stable_index).await;
    for round in 0..round_count {
        let indexes = round * records_per_round..(round + 1) * records_per_round;
        let writes =
            stream::iter(indexes.map(derive_keys)).for_each_concurrent(24, |keys| async move {
                let saved =
                    client.write(&keys, create_plaintext(), Precondition::NotNewerThan(None)).await;
                let precondition = Precondition::NotNewerThan(Some(saved.unwrap().version()));
                client.write(&keys, None, precondition).await.unwrap();
            });
        writes.await;
        let devices =
            if round % 2 == 0 { [&vault, &other_device] } else { [&other_device, &vault] };
        create_and_remove_names(devices, round).await;
        stable_index = cluster.replace_all_peers(stable_index).await;
        let decision = cluster.decide_change(|it| {
            ParameterChange::Checkpoint(CertifiedGroups::new(it).unwrap().into())
        });
        decision.await;
        usages.push(measure_usage(cluster).await);
        println!("round {round}: {:?}", usages[round]);
    }

    let all_keys = (0..round_count * records_per_round).map(derive_keys);
    let reads = stream::iter(all_keys).for_each_concurrent(24, |keys| async move {
        let read = client.read(&keys, ReadHint::HeaderOnly).await.unwrap();
        assert_eq!((read.version, read.value), (None, ReadValue::NotFound));
    });
    reads.await;
    for device in [vault, other_device, cluster.create_blank_device(&owner.seed)] {
        assert!(matches!(device.get("temporary-0-0").await, Err(VaultError::NotFound)));
        assert_eq!(device.list_names().await.unwrap(), LIVE_NAMES);
        for name in LIVE_NAMES {
            assert_eq!(read_text(&device, name).await, name);
        }
    }
    usages
}

#[test]
fn deleted_records_and_names_leave_no_rows() {
    run_scenario(12, 1, async |cluster| {
        let usages = run_rounds(cluster, 3, 24).await;
        assert!(usages[2].row_count <= usages[1].row_count + 2 && usages[2].row_count < 24);
        assert!(usages[2].manifest_bytes < usages[1].manifest_bytes * 11 / 10);
    });
}

#[test]
#[ignore = "takes about an hour"]
fn resources_stay_flat_while_every_peer_is_replaced_50_times() {
    run_scenario(12, 1, async |cluster| {
        let usages = run_rounds(cluster, 50, 20 * MAX_RECORDS_PER_SHARD / 50).await;
        let list_values = |it: &Usage| {
            [
                it.row_count,
                it.manifest_bytes,
                it.store_bytes,
                it.log_bytes,
                it.directory_bytes,
                it.resident_bytes,
            ]
        };
        for index in 0..list_values(&Usage::default()).len() {
            // The list of former peers is full after 10 rounds.
            let [early, late] = [&usages[10..20], &usages[40..]]
                .map(|rounds| rounds.iter().map(|usage| list_values(usage)[index]).sum::<u64>());
            assert!(late <= early * 11 / 10, "field {index} grew from {early} to {late}");
        }
    });
}

#[test]
#[ignore = "takes 15 minutes, and fails; see journal/memory-under-churn.md"]
fn memory_of_lasting_peers_stays_flat_while_400_others_join_and_depart() {
    run_scenario(12, 4, async |cluster| {
        raise_quotas(cluster).await;
        let (_, vault) = cluster.create_owner();
        let mut resident_sizes = Vec::new();
        for round in 0..100 {
            let visitors = [0, 1, 2, 3].map(|group| cluster.add_peer(GroupId(group), None));
            let is_listed = |&index: &usize| cluster.get_status(index).peer_id.is_some();
            cluster.wait_until("the peers join", || visitors.iter().all(is_listed)).await;
            cluster.wait_until_settled().await;
            for name in LIVE_NAMES {
                save_text(&vault, name, &round.to_string()).await;
            }
            cluster.remove_peers(&visitors).await;
            let usage = measure_usage(cluster).await;
            println!("round {round}: {usage:?}");
            resident_sizes.push(usage.resident_bytes);
        }
        let [early, late] = [50..60, 90..100].map(|it| resident_sizes[it].iter().sum::<u64>());
        assert!(late <= early * 102 / 100, "the memory grew from {early} to {late}");
    });
}

#[test]
fn write_from_before_a_reclaimed_deletion_does_not_revive_the_record() {
    run_scenario(12, 1, async |cluster| {
        let seed = Secret::from_bytes([1; 32]);
        let client = create_client(cluster, &seed);
        let keys = RecordKeys::derive(&seed, &cluster.genesis.genesis.compute_network_id(), 0);
        let write_version = async |content, precondition| {
            client.write(&keys, content, precondition).await.map(|saved| Some(saved.version()))
        };
        let created =
            write_version(create_plaintext(), Precondition::NotNewerThan(None)).await.unwrap();
        let deleted = write_version(None, Precondition::NotNewerThan(created)).await.unwrap();
        for expected_version in [deleted, None] {
            let member = &cluster.list_peers_with_role(Role::Storage)[..1];
            cluster.kill_peers(member).await;
            cluster.start_peers(member);
            cluster.wait_until_settled().await;
            sleep_s(1).await;
            assert_eq!(client.read(&keys, ReadHint::None).await.unwrap().version, expected_version);
        }
        for precondition in [Precondition::NotNewerThan(created), Precondition::AbsentSince(0)] {
            let result = write_version(create_plaintext(), precondition).await;
            assert!(matches!(
                result,
                Err(ClientError::Operation { error: OperationError::Reclaimed, .. })
            ));
        }
        assert!(
            write_version(create_plaintext(), Precondition::Overwrite(created)).await.unwrap()
                > deleted
        );
    });
}
