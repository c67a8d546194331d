//! Silence, removal, seal demands and link-rate findings.

use tiwa_protocol::{
    directory::{
        PeerStatus::{Active, Removed, Silent},
        *,
    },
    placement::{Configuration, ShardId},
};

use crate::network::Network;

#[track_caller]
pub fn assert_status_histories(network: &Network, indexes: &[usize], expected: &[PeerStatus]) {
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

/// For `duration_s`, the last `reporter_count` members report the first `accused_count` members' seals.
fn report_missing_seals(
    network: &mut Network,
    Configuration { id, seats }: &Configuration,
    (reporter_count, accused_count): (usize, usize),
    duration_s: u64,
) {
    let seals: Vec<_> = seats[..accused_count].iter().map(|seat| (seat.peer_id, *id)).collect();
    for _ in 0..duration_s {
        for reporter in seats.iter().rev().take(reporter_count) {
            network.call_node(reporter.peer_id.0 as usize, |node, now| {
                node.set_missing_seals(&seals, now)
            });
        }
        network.run_for_ms(1_000);
    }
}

#[test]
fn member_is_removed_only_while_five_members_keep_reporting_its_seal() {
    let mut network = Network::start_peers(16, 6);
    let configuration = network.get_latest_epoch().get_configuration(ShardId(0));
    let members = configuration.seats.map(|seat| seat.peer_id.0 as usize);
    report_missing_seals(&mut network, &configuration, (3, 2), 5);
    // The member has not answered, like a restarting one, so the demand repeats every 2 s.
    assert_eq!(network.hosts[members[0]].seal_demands, [configuration.id; 3]);
    report_missing_seals(&mut network, &configuration, (4, 2), 15);
    // The reporters' shard hosts stall after 4 s, so their reports expire.
    report_missing_seals(&mut network, &configuration, (7, 2), 4);
    network.run_for_ms(15_000);
    assert_status_histories(&network, &[], &[]);
    // The second member's seal arrives after 6 s.
    report_missing_seals(&mut network, &configuration, (5, 2), 6);
    report_missing_seals(&mut network, &configuration, (5, 1), 12);
    assert_status_histories(&network, &[members[0]], &[Active, Removed]);
    assert_eq!(
        network.get_node(members[0]).get_membership(),
        Membership::Refused(EntryError::Suspended)
    );
}

#[test]
fn unanswered_seal_demands_remove_at_most_four_peers() {
    let mut network = Network::start_peers(24, 9);
    let configuration = network.get_latest_epoch().get_configuration(ShardId(0));
    report_missing_seals(&mut network, &configuration, (9, 6), 25);
    assert_eq!(network.get_latest_epoch().iter_unremoved_peers().count(), 20);
}

#[test]
fn slow_findings_exclude_a_bounded_number_of_relays() {
    let mut network = Network::start_peers(16, 8);
    for reporter in 3..11 {
        network.call_node(reporter, |node, _| node.set_slow_peers((8..16).map(PeerId).collect()));
    }
    network.run_for_ms(30_000);
    let directory = network.get_latest_epoch();
    assert_eq!(directory.iter_peers().filter(|(_, peer)| !peer.is_routable()).count(), 1);
    assert_status_histories(&network, &[], &[]);
}

#[test]
fn slow_relay_is_replaced_on_the_reports_of_most_linked_relays_but_not_of_all_leaves() {
    let mut network = Network::start_peers(32, 8);
    let list_relays = |network: &Network| {
        Vec::from_iter(network.get_latest_epoch().iter_relays().map(|(peer_id, _)| peer_id))
    };
    let relays = list_relays(&network);
    let leaves = (0..32).map(PeerId).filter(|peer_id| !relays.contains(peer_id));
    let mut reporters: Vec<_> = leaves.chain(relays[7..].iter().copied()).collect();
    for remains_relay in [true, false] {
        for _ in 0..5 {
            for reporter in &reporters {
                let report = Message::Report(vec![Finding::Slow(relays[0])]);
                network.inject_message(reporter.0 as usize, report);
            }
            network.run_for_ms(1_000);
        }
        assert_eq!(list_relays(&network).contains(&relays[0]), remains_relay);
        reporters.push(relays[6]);
    }
    assert_eq!(list_relays(&network)[1..], relays[1..]);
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
