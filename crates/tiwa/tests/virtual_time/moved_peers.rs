//! Peers that restart with another address.

use tiwa_protocol::directory::{GroupId, Role};

use crate::cluster::{Cluster, run_scenario, sleep_s};

#[test]
fn peer_joins_after_every_founder_has_moved() {
    run_scenario(13, 1, async |cluster| {
        for index in cluster.list_running_peers() {
            cluster.move_peers(&[index]).await;
            cluster.start_peers(&[index]);
            cluster.wait_until_settled().await;
        }
        let joiner = cluster.add_peer(GroupId(0), None);
        let is_listed = || cluster.get_status(joiner).peer_id.is_some();
        cluster.wait_until("the peer joins", is_listed).await;
    });
}

/// Stops and moves 6 of the 13 authorities, and returns their indexes.
async fn move_six_authorities(cluster: &mut Cluster) -> Vec<usize> {
    let indexes = cluster.list_peers_with_role(Role::Storage)[..6].to_vec();
    cluster.move_peers(&indexes).await;
    sleep_s(10).await;
    indexes
}

async fn is_log_advancing(cluster: &Cluster) -> bool {
    sleep_s(30).await;
    let epoch = cluster.fetch_directory().await.epoch();
    sleep_s(15).await;
    cluster.fetch_directory().await.epoch() > epoch
}

#[test]
fn log_resumes_if_moved_authorities_list_each_other_as_bootstrap_peers() {
    run_scenario(13, 1, async |cluster| {
        // The `network.toml` of each lists the peers that run already.
        for index in move_six_authorities(cluster).await {
            cluster.start_peers(&[index]);
        }
        assert!(is_log_advancing(cluster).await);
    });
}

#[test]
#[should_panic(expected = "known issue: the log stays stalled")]
fn log_resumes_after_six_authorities_move_at_once() {
    run_scenario(13, 1, async |cluster| {
        let indexes = move_six_authorities(cluster).await;
        cluster.start_peers(&indexes);
        assert!(is_log_advancing(cluster).await, "known issue: the log stays stalled");
    });
}
