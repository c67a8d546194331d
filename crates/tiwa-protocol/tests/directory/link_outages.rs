//! Peers state that all their overlay links are closed.

use tiwa_protocol::{
    directory::{EntryError, ParameterChange, PeerId, Role, StatementKind},
    placement::{ShardId, compute_target_configuration},
    token::IssuerKeys,
};

use crate::network::Network;

fn count_target_seats(network: &Network, peer_id: PeerId) -> usize {
    let directory = network.get_latest_epoch();
    let targets =
        (0..16).map(|shard| compute_target_configuration(&directory, ShardId(shard), &[]));
    targets.filter(|target| target.find_member_index(peer_id).is_some()).count()
}

#[test]
fn peer_with_a_link_outage_is_replaced_and_returns_after_a_minute() {
    let (mut network, peer_id) = (Network::start_peers(16, 1), PeerId(15));
    let seat_count = count_target_seats(&network, peer_id);
    assert!(seat_count > 0);
    network.call_node(15, |node, now| node.set_link_outage(true, now));
    network.wait_until(5_000, |network| count_target_seats(network, peer_id) == 0);
    assert!(network.is_healthy());

    network.call_node(15, |node, now| node.set_link_outage(false, now));
    let elapsed_ms =
        network.wait_until(70_000, |network| count_target_seats(network, peer_id) == seat_count);
    assert!(elapsed_ms >= 55_000, "an outage lasts a minute");
    let directory = network.get_latest_epoch();
    let switch = network.fixture.sign_statement(&directory, peer_id, StatementKind::StartRulesV4);
    assert_eq!(directory.validate_entry(&switch), Err(EntryError::Obsolete));
}

#[test]
fn link_outage_that_only_2_peers_deny_moves_no_seat() {
    let mut network = Network::start_peers(16, 1);
    let before = network.get_latest_epoch();
    for (peer_id, _) in before.iter_peers_with_role(Role::Storage).skip(2) {
        network.call_node(peer_id.0 as usize, |node, now| node.set_link_outage(true, now));
    }
    network.wait_until(20_000, |network| network.get_latest_epoch().epoch() >= before.epoch() + 4);
    let directory = network.get_latest_epoch();
    assert_ne!(directory.get_peers_hash(), before.get_peers_hash());
    assert!(network.fixture.sign_due_activations(&directory).is_empty());
}

#[test]
fn standby_signs_while_the_first_issuer_has_a_link_outage() {
    let mut network = Network::start_peers(16, 1);
    let directory = network.get_latest_epoch();
    let storage_peers = directory.iter_peers_with_role(Role::Storage);
    let (peer_ids, issuers): (Vec<_>, _) = (storage_peers.take(2))
        .map(|(id, peer)| {
            (id, IssuerKeys::generate(&mut network.fixture.rng).to_info(peer.identity_key))
        })
        .unzip();
    let group_count = directory.groups().len() as u16;
    let decision = network.fixture.sign_decision(
        &directory,
        ParameterChange::SetIssuers(issuers),
        group_count,
    );
    network.include_entries(vec![decision]);
    let first_index = peer_ids[0].0 as usize;
    network.call_node(first_index, |node, now| node.set_issuer_failed(false, now));
    for has_outage in [false, true, false] {
        network.call_node(first_index, |node, now| node.set_link_outage(has_outage, now));
        network.wait_until(5_000, |network| {
            let active_id = network.get_latest_epoch().find_active_issuer().map(|(id, _)| id);
            active_id == Some(peer_ids[usize::from(has_outage)])
        });
    }
}
