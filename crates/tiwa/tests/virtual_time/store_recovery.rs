//! A peer that restarts with a damaged store.

use tiwa_crypto::vss::MemberIndex;
use tiwa_protocol::{
    directory::Role,
    register::{PieceKey, RecordStore, Version},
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
