//! Silence, removal, seal demands and link-rate findings.

use tiwa_protocol::{
    directory::{
        PeerStatus::{Active, Removed, Silent},
        *,
    },
    placement::ShardId,
};

use crate::network::Network;

#[track_caller]
fn assert_status_histories(network: &Network, indexes: &[usize], expected: &[PeerStatus]) {
    for index in 0..network.hosts.len() {
        let expected = if indexes.contains(&index) { expected } else { &[Active] };
        assert_eq!(network.get_status_history(index), expected, "host {index}");
    }
}

#[test]
fn dead_authority_is_removed_after_15_s_and_can_return() {
    let mut network = Network::start_peers(16, 1);
    network.kill_host(5);
    let silent_ms = network.wait_until(8_000, |network| network.get_status_history(5).len() == 2);
    let removed_ms = network.wait_until(10_000, |network| network.get_status_history(5).len() == 3);
    println!("silent after {silent_ms} ms, removed {removed_ms} ms later");
    assert!((14_000..17_000).contains(&(silent_ms + removed_ms)));
    let authorities = network.get_latest_epoch().get_authorities().clone();
    assert!(authorities.members.len() == AUTHORITY_COUNT && !authorities.contains(PeerId(5)));

    network.complete_handoffs(6);
    assert_eq!(network.get_latest_epoch().get_peer(PeerId(5)), None);
    network.start_host(5);
    network.wait_until(2_000, Network::is_healthy);
    assert_status_histories(&network, &[5], &[Active, Silent, Removed, Active]);
}

#[test]
fn paused_peer_resumes_without_accusing_others() {
    let cases: [(u64, &[PeerStatus], u32); 3] = [
        (4_000, &[Active], 1),
        (10_000, &[Active, Silent, Active], 1),
        (30_000, &[Active, Silent, Removed, Active], 2),
    ];
    for (pause_ms, expected, incarnation) in cases {
        let mut network = Network::start_peers(16, 2);
        network.pause_host(5);
        network.run_for_ms(pause_ms);
        network.resume_host(5);
        network.run_for_ms(20_000);
        assert_status_histories(&network, &[5], expected);
        let membership = Membership::Announced { peer_id: PeerId(5), incarnation };
        assert_eq!(network.get_node(5).get_membership(), membership);
    }
}

fn isolate_for_a_minute(network: &mut Network, indexes: &[usize]) {
    indexes.iter().for_each(|&index| network.hosts[index].partition = 1);
    network.run_for_ms(60_000);
    network.hosts.iter_mut().for_each(|host| host.partition = 0);
    network.wait_until(5_000, Network::is_healthy);
    network.run_for_ms(30_000);
    network.measure_inclusion_ms(indexes[0]);
}

#[test]
fn minority_cut_off_for_a_minute_is_not_removed() {
    let mut network = Network::start_peers(32, 3);
    let minority = [2, 7, 11, 18, 21, 25, 30];
    isolate_for_a_minute(&mut network, &minority);
    assert_status_histories(&network, &minority, &[Active, Silent, Active]);
}

#[test]
fn partition_without_a_quorum_changes_no_status() {
    let mut network = Network::start_peers(16, 4);
    isolate_for_a_minute(&mut network, &[0, 2, 4, 6, 8, 10, 12, 14]);
    assert_status_histories(&network, &[], &[]);
}

#[test]
fn four_lying_authorities_cannot_evict_a_peer_or_force_a_seal() {
    let mut network = Network::start_peers(16, 5);
    network.loss_probability = 0.05;
    let configuration = network.get_latest_epoch().get_configuration(ShardId(0));
    let victim = configuration.seats.iter().map(|seat| seat.peer_id).max().unwrap();
    let findings = [Finding::Silent(victim), Finding::SealWithheld(victim, configuration.id)];
    for _ in 0..60 {
        let directory = network.get_latest_epoch();
        for liar in 0..4 {
            let key = &network.fixture.peer_keys[liar];
            let attestations =
                findings.map(|finding| (finding, Attestation::sign(&directory, finding, key)));
            let verdict = network.fixture.sign_verdict(&directory, findings[0], 4);
            network.inject_message(liar, Message::Report(findings.to_vec()));
            network.inject_message(liar, Message::Attest(attestations.to_vec()));
            network.inject_message(liar, Message::Submit(vec![verdict]));
            network.inject_message(liar, Message::SealDemand(configuration.id));
        }
        network.run_for_ms(500);
    }
    assert_status_histories(&network, &[], &[]);
    assert!(network.hosts.iter().all(|host| host.seal_demands.is_empty()));
}

#[test]
fn only_the_member_that_ignores_a_seal_demand_is_removed() {
    let mut network = Network::start_peers(16, 6);
    let configuration = network.get_latest_epoch().get_configuration(ShardId(0));
    let members = configuration.seats.map(|seat| seat.peer_id.0 as usize);
    for &reporter in &members[3..6] {
        for seat in &configuration.seats[..3] {
            network.call_node(reporter, |node, _| {
                node.report_withheld_seal(seat.peer_id, configuration.id)
            });
        }
    }
    network.run_for_ms(5_000);
    for &member in &members[..2] {
        // These members have not answered, like a restarting one, so the demand repeats every 2 s.
        assert_eq!(network.hosts[member].seal_demands, [configuration.id; 3]);
    }
    // The authorities get receipts for the second member's seal, but the reporters get no copy.
    let mut demand_counts = Vec::new();
    for _ in 0..5 {
        for index in 0..network.hosts.len() {
            let member_count = if members[3..6].contains(&index) { 1 } else { 2 };
            for seat in &configuration.seats[..member_count] {
                network.call_node(index, |node, _| {
                    node.report_received_seal(seat.peer_id, configuration.id)
                });
            }
        }
        network.run_for_ms(5_000);
        demand_counts.push([0, 1].map(|index| network.hosts[members[index]].seal_demands.len()));
    }
    assert_eq!(network.hosts[members[0]].seal_demands.len(), 3);
    assert!(
        demand_counts
            .is_sorted_by(|earlier, later| earlier[0] == later[0] && earlier[1] < later[1])
    );
    assert_status_histories(&network, &[members[2]], &[Active, Removed]);
    assert_eq!(
        network.get_node(members[2]).get_membership(),
        Membership::Refused(EntryError::Suspended)
    );
}

#[test]
fn unanswered_seal_demands_remove_at_most_three_peers() {
    let mut network = Network::start_peers(24, 9);
    let configuration = network.get_latest_epoch().get_configuration(ShardId(0));
    for reporter in &configuration.seats[6..] {
        for seat in &configuration.seats[..6] {
            network.call_node(reporter.peer_id.0 as usize, |node, _| {
                node.report_withheld_seal(seat.peer_id, configuration.id)
            });
        }
    }
    network.run_for_ms(20_000);
    assert_eq!(network.get_latest_epoch().iter_unremoved_peers().count(), 21);
}

#[test]
fn link_rate_follows_median_utilization() {
    let mut network = Network::start_peers(16, 7);
    let mut measure_rate = |reporter_count: usize, utilization, duration_ms| {
        let link_rate = network.get_latest_epoch().link_rate();
        for index in 3..3 + reporter_count {
            network.call_node(index, |node, _| {
                node.set_link_utilization(link_rate, Some(utilization))
            });
        }
        network.run_for_ms(duration_ms);
        network.get_latest_epoch().link_rate().cells_per_s()
    };
    assert_eq!(measure_rate(6, Utilization::High, 5_000), 50);
    assert_eq!(measure_rate(7, Utilization::High, 5_000), 62);
    assert_eq!(measure_rate(13, Utilization::Low, 45_000), 62);
    assert_eq!(measure_rate(13, Utilization::Low, 25_000), 50);
    assert_eq!(measure_rate(13, Utilization::Low, 70_000), 50);
    assert_eq!(measure_rate(7, Utilization::Saturated, 5_000), 200);
}

#[test]
fn slow_findings_exclude_a_bounded_number_of_relays() {
    let mut network = Network::start_peers(16, 8);
    for reporter in 3..6 {
        network.call_node(reporter, |node, _| node.set_slow_peers((8..16).map(PeerId).collect()));
    }
    network.run_for_ms(30_000);
    let directory = network.get_latest_epoch();
    assert_eq!(directory.iter_peers().filter(|(_, peer)| !peer.is_routable()).count(), 1);
    assert_status_histories(&network, &[], &[]);
}

#[test]
fn founding_peer_that_never_starts_is_removed() {
    let mut network = Network::new(crate::fixture::Fixture::new(16, 9));
    (0..15).for_each(|index| network.start_host(index));
    network.run_for_ms(40_000);
    assert_status_histories(&network, &[15], &[Active, Silent, Removed]);
}

#[test]
fn departing_peer_stays_until_its_seats_are_handed_off() {
    let mut network = Network::start_peers(16, 10);
    network.call_node(5, |node, now| node.request_departure(now));
    network.run_for_ms(5_000);
    assert_status_histories(&network, &[], &[]);
    network.complete_handoffs(6);
    network.run_for_ms(10_000);
    assert_eq!(network.get_node(5).get_membership(), Membership::Departed);
    assert_status_histories(&network, &[5], &[Active, Removed]);
}
