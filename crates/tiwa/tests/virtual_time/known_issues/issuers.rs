//! An issuer that fails while the directory is stalled.

use tiwa_client::vault::PutMode;
use tiwa_protocol::directory::Role;

use crate::{
    cluster::{run_scenario, sleep_s},
    owner::save_text,
    tokens::{add_tokens, set_issuers},
};

#[test]
#[should_panic(expected = "known issue: no standby signs")]
fn standby_replaces_a_dead_issuer_while_the_directory_is_stalled() {
    run_scenario(12, 1, async |cluster| {
        set_issuers(cluster, 2).await;
        let (_, vault) = cluster.create_owner();
        add_tokens(cluster, &vault, 8).await;
        let members = cluster.list_peers_with_role(Role::Storage);
        members[2..7].iter().for_each(|&index| cluster.get_config(index).stop_voting(0).unwrap());
        sleep_s(2).await;
        save_text(&vault, "first", "content").await;
        cluster.kill_peers(&members[..1]).await;
        save_text(&vault, "first", "overwritten").await;

        let result = vault.put("second", b"content".to_vec(), PutMode::Create).await;
        assert!(result.is_ok(), "known issue: no standby signs: {result:?}");
    });
}
