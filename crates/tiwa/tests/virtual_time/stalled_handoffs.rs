//! The directory stalls between a shard's seal and its activation.

use tiwa_protocol::directory::Role;

use crate::{
    cluster::{run_scenario, sleep_s},
    owner::{read_text, save_text},
};

#[test]
fn sealed_shard_serves_reads_until_the_stall_ends() {
    run_scenario(13, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        let members = cluster.find_peers(|status| status.seat_count > 0);
        cluster.kill_peers(&members[..1]).await;
        cluster.start_peers(&members[..1]);
        let is_sealed = |index: &usize| !cluster.get_status(*index).is_serving;
        while cluster.get_status(members[0]).peer_id.is_none() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        // Two guards and 3 members of the 13 authorities.
        let guards = cluster.list_peers_with_role(Role::Guard);
        for &index in guards[..2].iter().chain(&members[1..4]) {
            cluster.get_config(index).stop_voting(0).unwrap();
        }
        sleep_s(60).await;
        assert!(members.iter().all(is_sealed), "the stall began outside the handoff");
        assert_eq!(read_text(&cluster.create_blank_device(&owner.seed), "notes").await, "content");
    });
}
