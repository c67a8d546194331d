//! A peer that restarts with a damaged store.

use tiwa_crypto::vss::MemberIndex;
use tiwa_protocol::{
    directory::Role,
    handoff::is_completeness_proof,
    register::{PieceKey, PieceStore, RecordStore, Version},
};
use tiwa_storage::DiskStore;

use crate::{
    cluster::{run_scenario, sleep_s},
    owner::save_text,
};

fn list_piece_keys(store: &mut DiskStore, version: Version) -> Vec<PieceKey> {
    let keys = store.list_records().unwrap().into_iter().flat_map(|key| {
        let record_id = key.record_id;
        MemberIndex::ALL.map(|member_index| PieceKey {
            record_id,
            version,
            member_index,
            stripe_index: 0,
        })
    });
    keys.filter(|key| store.get_piece(key).unwrap().is_some()).collect()
}

#[test]
fn handoff_restores_the_pieces_that_a_recovered_store_lacks() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        let version = vault.get("notes").await.unwrap().0.version;
        sleep_s(5).await;
        let index = cluster.list_peers_with_role(Role::Storage)[0];
        let path = cluster.get_config(index).get_store_path();
        cluster.kill_peers(&[index]).await;
        let mut store = DiskStore::open(&path).unwrap();
        let piece_key = list_piece_keys(&mut store, version)[0];
        store.delete_piece(&piece_key);
        store.sync().unwrap();
        drop(store);
        std::fs::write(path.join("needs-recovery"), []).unwrap();

        cluster.start_peers(&[index]);
        cluster.wait_until_settled().await;
        sleep_s(1).await;
        cluster.kill_peers(&[index]).await;
        assert_eq!(list_piece_keys(&mut DiskStore::open(&path).unwrap(), version).len(), 1);
    });
}

#[test]
fn three_lossless_recoveries_during_a_crash_of_all_peers_leave_the_shard_confirmed() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        let members = cluster.list_peers_with_role(Role::Storage);
        let indexes = cluster.list_running_peers();
        cluster.kill_peers(&indexes).await;
        let has_completeness_proof = |index| {
            let path = cluster.get_config(index).get_store_path();
            let (mut store, _) = DiskStore::open_or_recover(&path).unwrap();
            store.list_records().unwrap().iter().any(is_completeness_proof)
        };
        for &index in &members[..3] {
            let path = cluster.get_config(index).get_store_path();
            std::fs::write(path.join("needs-recovery"), []).unwrap();
            assert!(has_completeness_proof(index), "a lossless recovery dropped the tenure");
        }
        // This member's database has lost its last commit.
        let path = cluster.get_config(members[3]).get_store_path();
        let old_database = std::fs::read(path.join("store.sqlite")).unwrap();
        let mut store = DiskStore::open(&path).unwrap();
        let key = store.list_records().unwrap()[0];
        let value = store.get_record(&key).unwrap().unwrap();
        store.put_record(&key, &value);
        store.sync().unwrap();
        drop(store);
        std::fs::write(path.join("store.sqlite"), old_database).unwrap();
        assert!(!has_completeness_proof(members[3]), "a reverted store kept its tenure");

        cluster.start_peers(&indexes);
        cluster.wait_until_settled().await;
        sleep_s(5).await;
        assert!(
            cluster.find_peers(|status| !status.list_unconfirmed_shards().is_empty()).is_empty()
        );
        vault.get("notes").await.unwrap();
    });
}
