//! The branch that the operators' commands follow after a restore has forked the log.

use tiwa_protocol::directory::ParameterChange;

use crate::cluster::{run_scenario, sleep_s};

const FORKED_INDEX: usize = 0;
const LOST_DECISION_COUNT: usize = 60;

#[test]
fn operator_follows_the_restored_branch_although_a_forked_peer_has_a_higher_epoch() {
    run_scenario(13, 1, async |cluster| {
        cluster.take_snapshot();
        for _ in 0..LOST_DECISION_COUNT {
            cluster.decide_change(|_| ParameterChange::SetMinProtocolVersion(1)).await;
        }
        let mut restored = cluster.list_running_peers();
        cluster.kill_peers(&restored).await;
        restored.remove(FORKED_INDEX);
        restored.iter().for_each(|&index| cluster.restore_snapshot(index));
        sleep_s(10).await;
        cluster.start_peers(&restored);
        let is_listed = |&index: &usize| cluster.get_status(index).peer_id.is_some();
        cluster.wait_until("the peers are announced", || restored.iter().all(is_listed)).await;
        cluster.start_peers(&[FORKED_INDEX]);
        let is_forked = || cluster.get_status(FORKED_INDEX).lost_period_ms.is_some();
        cluster.wait_until("the peer reports the fork", is_forked).await;
        let lost_epoch = cluster.get_status(FORKED_INDEX).epoch;

        let (operator, genesis) = (cluster.create_operator(), cluster.genesis.verify().unwrap());
        for first_index in [FORKED_INDEX, restored[0]] {
            let mut network_file = cluster.genesis.clone();
            network_file.bootstrap_peers = vec![cluster.peers[first_index].listing; 4];
            let directory = operator.fetch_directory(&network_file).await.unwrap();
            assert!(cluster.get_status(restored[0]).epoch < lost_epoch, "the fork is too short");
            assert!(directory.epoch() < lost_epoch, "the operator follows the lost branch");
            let tables = operator.fetch_peer_tables(&genesis, &directory).await.unwrap();
            assert!(tables.epoch() < lost_epoch, "the peer tables are of the lost branch");
        }
    });
}
