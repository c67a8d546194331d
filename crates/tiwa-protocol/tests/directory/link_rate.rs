//! The link rate follows the guards' demand, below a ceiling that missed ticks lower.

use tiwa_protocol::directory::*;

use crate::{
    fixture::{Fixture, advance_epoch},
    network::Network,
};

/// The peers with these indexes are guards, and all later ones store.
const GUARD_COUNT: usize = 5;
const PEER_COUNT: usize = 40;

/// For `duration_ms`, the first guards demand `rates` in cells a second, and the first
/// `late_relay_count` relays miss ticks. Returns the resulting rate.
fn run_votes(
    network: &mut Network,
    rates: &[u32],
    late_relay_count: usize,
    duration_ms: u64,
) -> u32 {
    let link_rate = network.get_latest_epoch().link_rate();
    let relays = Vec::from_iter(network.get_latest_epoch().iter_relays().map(|(id, _)| id.0));
    for _ in 0..duration_ms / 250 {
        for (index, &rate) in rates.iter().enumerate() {
            let link_rate = LinkRate::select_step(rate);
            network.call_node(index, |node, now| node.set_demanded_link_rate(link_rate, now));
        }
        for &relay in relays.iter().take(late_relay_count) {
            network.call_node(relay as usize, |node, now| node.report_missed_ticks(link_rate, now));
        }
        network.run_for_ms(250);
    }
    network.get_latest_epoch().link_rate().cells_per_s()
}

#[test]
fn link_rate_moves_to_the_median_guards_demand_in_one_step() {
    let network = &mut Network::start_peers(PEER_COUNT, 7);
    assert_eq!(run_votes(network, &[900, 900, 50, 50, 50], 0, 5_000), 50);
    assert_eq!(run_votes(network, &[900, 900, 300, 200, 50], 0, 1_000), 300);
    assert_eq!(run_votes(network, &[50; GUARD_COUNT], 0, 15_000), 300);
    assert_eq!(run_votes(network, &[50, 50, 300, 300, 300], 0, 15_000), 300);
    assert_eq!(run_votes(network, &[50, 50, 100, 300, 300], 0, 5_000), 100);
}

#[test]
fn storage_peers_cannot_vote_on_the_demand() {
    let network = &mut Network::start_peers(PEER_COUNT, 7);
    for _ in 0..10 {
        for index in GUARD_COUNT..PEER_COUNT {
            network.inject_message(index, Message::RateVote(Finding::HighDemand(900)));
        }
        network.run_for_ms(500);
    }
    assert_eq!(network.get_latest_epoch().link_rate().cells_per_s(), 50);
}

#[test]
fn missed_ticks_of_most_relays_lower_the_ceiling_until_it_recovers() {
    let network = &mut Network::start_peers(PEER_COUNT, 7);
    let (demands, half) =
        ([500; GUARD_COUNT], network.get_latest_epoch().iter_relays().count() / 2);
    assert_eq!(run_votes(network, &demands, 0, 2_000), 500);
    assert_eq!(run_votes(network, &demands, half, 5_000), 500);
    assert_eq!(run_votes(network, &demands, half + 1, 2_000), 400);
    assert_eq!(network.get_latest_epoch().get_link_rate_ceiling().cells_per_s(), 400);
    // The ceiling falls once in 3 s, and rises after 8 s and then every 5 s.
    assert_eq!(run_votes(network, &demands, half + 1, 3_500), 300);
    assert_eq!(run_votes(network, &demands, 0, 5_000), 300);
    assert_eq!(run_votes(network, &demands, 0, 5_000), 400);
    assert_eq!(run_votes(network, &demands, 0, 7_000), 500);
}

#[test]
fn verdict_on_utilization_has_its_old_effect_only_before_version_5() {
    let mut fixture = Fixture::new(16, 6);
    let (old, new) = (fixture.genesis.clone(), fixture.announce_founders());
    let sign_verdict = |directory, finding| fixture.sign_verdict(directory, finding, 9);
    let saturation = Finding::Utilization(old.link_rate(), Utilization::Saturated);
    let raised = advance_epoch(&old, &[sign_verdict(&old, saturation)]);
    assert_eq!((raised.link_rate().cells_per_s(), raised.has_rules_v5()), (200, false));
    for (directory, finding) in [(&new, saturation), (&old, Finding::HighDemand(200))] {
        let result = directory.validate_entry(&sign_verdict(directory, finding));
        assert_eq!(result, Err(EntryError::Obsolete));
    }
}
