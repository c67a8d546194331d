//! The groups expel one of their number.

use tiwa_peer::{DepartureCause, PeerError, count_stored_configurations};
use tiwa_protocol::directory::{Group, ParameterChange, PeerId};

use crate::{
    cluster::run_scenario,
    owner::{read_text, save_text},
};

#[test]
fn authority_that_was_down_during_its_expulsion_erases_its_shares_and_exits() {
    // The only peer of its group. No machine is spare, so it stays an authority.
    const INDEX: usize = 7;
    run_scenario(13, 4, async |cluster| {
        let (_, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        cluster.kill_peers(&[INDEX]).await;
        let group_id = cluster.peers[INDEX].group;
        let decision = cluster.decide_change(|directory| {
            let group = directory.groups()[usize::from(group_id.0)].clone();
            ParameterChange::SetGroup(group_id, Group { quota: 0, ..group })
        });
        decision.await;
        cluster.wait_until_settled().await;
        assert!(cluster.fetch_directory().await.get_authorities().contains(PeerId(INDEX as u32)));
        let config = cluster.get_config(INDEX);
        assert!(count_stored_configurations(&config).unwrap() > 0);

        cluster.start_peers(&[INDEX]);
        let result = cluster.wait_for_exit(INDEX).await;
        assert!(matches!(result, Err(PeerError::Departed(DepartureCause::GroupExpelled))));
        assert_eq!(count_stored_configurations(&config).unwrap(), 0);
        assert_eq!(read_text(&vault, "notes").await, "content");
    });
}
