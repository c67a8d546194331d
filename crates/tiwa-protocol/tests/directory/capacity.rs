//! Peers state that their stores are full.

use tiwa_protocol::{
    directory::PeerId,
    placement::{ShardId, compute_target_configuration},
};

use crate::network::Network;

#[test]
fn full_peer_keeps_its_seats_and_gets_further_ones_only_once_it_has_space() {
    let (mut network, peer_id) = (Network::start_peers(16, 1), PeerId(15));
    // All members are skipped, so that every other eligible peer is seated.
    let count_new_seats = |network: &Network| {
        let directory = network.get_latest_epoch();
        let configurations = (0..16).map(|shard| directory.get_configuration(ShardId(shard)));
        let unseated = configurations.filter(|it| it.find_member_index(peer_id).is_none());
        let targets = unseated.map(|it| {
            let skipped = it.seats.map(|seat| seat.peer_id);
            compute_target_configuration(&directory, it.id.shard, &skipped)
        });
        targets.filter(|target| target.find_member_index(peer_id).is_some()).count()
    };
    assert!(count_new_seats(&network) > 0);
    network.call_node(15, |node, now| node.set_store_full(true, now));
    network.wait_until(5_000, |network| count_new_seats(network) == 0);
    let directory = network.get_latest_epoch();
    assert!(directory.get_seat_count(peer_id) > 0);
    assert!(network.fixture.sign_due_activations(&directory).is_empty());

    network.call_node(15, |node, now| node.set_store_full(false, now));
    let elapsed_ms = network.wait_until(70_000, |network| count_new_seats(network) > 0);
    assert!(elapsed_ms >= 55_000, "a peer stays full for a minute");
    assert!(network.is_healthy());
}
