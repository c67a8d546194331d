//! Guards that fail while the directory is stalled.

use std::collections::BTreeMap;

use tiwa_protocol::{directory::Role, overlay::select_guards};

use crate::{
    cluster::{run_scenario, sleep_s},
    owner::save_text,
};

#[test]
#[should_panic(expected = "known issue: the owner reaches no guard")]
fn owner_whose_3_guards_are_down_reads_while_the_directory_is_stalled() {
    run_scenario(15, 1, async |cluster| {
        // A stable address in each of 4 groups adds a fourth guard.
        let mut indexes_by_group = BTreeMap::new();
        for index in
            [Role::Guard, Role::Storage].map(|it| cluster.list_peers_with_role(it)).concat()
        {
            let group = cluster.peers[index].group;
            if indexes_by_group.len() < 4 && indexes_by_group.insert(group, index).is_none() {
                cluster.list_stable_address(index).await;
            }
        }
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        let guard_ids = select_guards(&cluster.fetch_directory().await, &owner.seed);
        let voters = cluster.find_peers(|it| it.is_authority && it.role == Some(Role::Storage));
        voters[..5].iter().for_each(|&index| cluster.get_config(index).stop_voting(0).unwrap());
        sleep_s(2).await;
        let guards = cluster.find_peers(|it| it.peer_id.is_some_and(|id| guard_ids.contains(&id)));
        cluster.kill_peers(&guards).await;
        assert_eq!((guards.len(), cluster.list_peers_with_role(Role::Guard).len()), (3, 1));

        assert!(vault.get("notes").await.is_ok(), "known issue: the owner reaches no guard");
    });
}
