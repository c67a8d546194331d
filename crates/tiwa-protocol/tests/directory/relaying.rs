//! Entries and reports in a network whose peers send only to their contacts.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicUsize, Ordering},
};

use tiwa_protocol::directory::{
    PeerStatus::{Active, Silent},
    *,
};
use tiwa_protocol::{overlay::Topology, placement::ShardId};

use crate::{failure_detection::assert_status_histories, network::Network};

const PEER_COUNT: usize = 96;

#[test]
fn cut_off_fifth_is_detected_and_resumes_through_two_authorities_a_peer() {
    let mut network = Network::start_peers(PEER_COUNT, 1);
    let minority: Vec<_> = (1..PEER_COUNT).step_by(5).collect();
    minority.iter().for_each(|&index| network.hosts[index].partition = 1);
    network.wait_until(9_000, |network| {
        minority.iter().all(|&index| network.get_status_history(index).len() == 2)
    });
    let followers = network.hosts[AUTHORITY_COUNT..].iter().filter(|host| host.partition == 0);
    assert!(followers.clone().all(|host| host.contacts.len() >= 2));
    // Another authority replaces a contact that is listed as silent.
    let silent_keys: BTreeSet<_> = minority.iter().map(|&index| network.hosts[index].key).collect();
    let contact_counts = followers.map(|host| host.contacts.difference(&silent_keys).count());
    assert_eq!(contact_counts.max(), Some(2));

    network.hosts.iter_mut().for_each(|host| host.partition = 0);
    network.wait_until(10_000, Network::is_healthy);
    assert_status_histories(&network, &minority, &[Active, Silent, Active]);
}

#[test]
fn missing_seals_and_a_stalled_log_cause_few_messages() {
    let mut network = Network::start_peers(PEER_COUNT, 1);
    // Counts the reports and the fetches of 20 s in which every member lacks another's seal.
    static COUNTS: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
    network.message_filter = |_, message| {
        match message {
            Message::Report(_) => COUNTS[0].fetch_add(1, Ordering::Relaxed),
            Message::Fetch { .. } => COUNTS[1].fetch_add(1, Ordering::Relaxed),
            _ => 0,
        };
        !matches!(message, Message::Report(_))
    };
    let configuration = network.get_latest_epoch().get_configuration(ShardId(0));
    let count_messages = |network: &mut Network| {
        for _ in 0..20 {
            for seat in &configuration.seats[1..] {
                let seals = [(configuration.seats[0].peer_id, configuration.id)];
                let index = seat.peer_id.0 as usize;
                if network.hosts[index].node.is_some() {
                    network.call_node(index, |node, now| node.set_missing_seals(&seals, now));
                }
            }
            network.run_for_ms(1_000);
        }
        COUNTS.each_ref().map(|count| count.swap(0, Ordering::Relaxed))
    };
    let [report_count, _] = count_messages(&mut network);
    println!("{report_count} reports");
    assert!((1..=8 * AUTHORITY_COUNT * 6).contains(&report_count), "{report_count} reports");

    (0..5).for_each(|index| network.kill_host(index));
    count_messages(&mut network);
    let [report_count, fetch_count] = count_messages(&mut network);
    println!("{report_count} reports and {fetch_count} fetches in a stall");
    assert!(report_count == 0 && fetch_count <= 2 * PEER_COUNT, "{report_count}, {fetch_count}");
    (0..5).for_each(|index| network.start_host(index));
    network.wait_until(15_000, Network::is_healthy);
}

#[test]
fn four_authorities_that_relay_nothing_block_no_entry_or_verdict() {
    let mut network = Network::start_peers(PEER_COUNT, 2);
    let faulty_keys = network.hosts[..4].iter().map(|host| host.key).collect();
    let index = network.hosts.iter().rposition(|host| host.contacts.is_subset(&faulty_keys));
    network.message_filter = |receiver, message| {
        receiver >= 4 || !matches!(message, Message::Submit(_) | Message::Report(_))
    };
    let inclusion_ms = network.measure_inclusion_ms(index.unwrap());
    assert!((3_000..11_000).contains(&inclusion_ms), "inclusion_ms is {inclusion_ms}");

    network.kill_host(AUTHORITY_COUNT);
    network.wait_until(15_000, |network| network.get_status_history(AUTHORITY_COUNT).len() == 2);
}

#[test]
fn forged_suspects_start_probes_with_5_authorities_but_not_with_4() {
    const VICTIM: usize = 15;
    let mut network = Network::start_peers(PEER_COUNT, 3);
    let class = network.get_latest_epoch().get_peer_class(PeerId(VICTIM as u32));
    assert_eq!(class, Some(PeerClass::Relay));
    // The victim's own probes keep its neighbours from reporting it. The liars' nodes get no report,
    // because their true lists would replace the forged ones.
    network.message_filter = |receiver, message| match message {
        Message::Probe => receiver != VICTIM,
        Message::Report(_) => receiver >= 5,
        _ => true,
    };
    let list = BTreeMap::from([(PeerId(VICTIM as u32), [0, 1, 2].map(GroupId).into())]);
    for liar_count in [4, 5] {
        for _ in 0..6 {
            for liar in 0..liar_count {
                network.inject_message(liar, Message::Suspects(list.clone()));
            }
            // Every honest authority relays these reports of two groups.
            for reporter in [20, 21] {
                let findings = vec![Finding::Silent(PeerId(VICTIM as u32))];
                network.inject_message(reporter, Message::Report(findings));
            }
            network.run_for_ms(1_000);
        }
        assert_eq!(network.attestation_count > 0, liar_count == 5);
    }
}

/// Starts a network whose peers watch exactly their overlay links, so that a leaf has 4 neighbours.
fn start_peers_on_core(seed: u64) -> Network {
    let mut network = Network::start_peers(PEER_COUNT, seed);
    network.find_neighbours = |directory, peer_id| {
        let links = Topology::new(directory).list_links(directory, peer_id);
        links.into_iter().map(|link| link.remote_id).collect()
    };
    network.run_for_ms(4_000);
    network
}

#[test]
fn cut_off_fifth_of_relays_and_leaves_is_detected() {
    let mut network = start_peers_on_core(1);
    let minority: Vec<_> = (1..PEER_COUNT).step_by(5).collect();
    minority.iter().for_each(|&index| network.hosts[index].partition = 1);
    network.wait_until(9_000, |network| {
        minority.iter().all(|&index| network.get_status_history(index).len() == 2)
    });
    let directory = network.get_latest_epoch();
    assert_eq!(directory.iter_relays().filter(|(_, relay)| relay.is_routable()).count(), 13);
}

#[test]
fn one_report_removes_a_dead_leaf_although_another_peer_accuses_all_the_others() {
    const REPORTER: usize = 20;
    let mut network = start_peers_on_core(4);
    let topology = Topology::new(&network.get_latest_epoch());
    let has_authority_as_exit = |&index: &usize| {
        topology.iter_linked_relays(PeerId(index as u32)).any(|id| id.0 < AUTHORITY_COUNT as u32)
    };
    let victim = (0..PEER_COUNT).rfind(|index| !has_authority_as_exit(index)).unwrap();
    // Only injected reports arrive, which are padded to tell them apart.
    network.message_filter = |_, message| match message {
        Message::Report(findings) => findings.len() > 1,
        _ => true,
    };
    network.kill_host(victim);
    network.run_for_ms(10_000);
    assert_status_histories(&network, &[], &[]);
    let accuse = |index| Finding::Silent(PeerId(index as u32));
    for _ in 0..10 {
        network.inject_message(REPORTER, Message::Report(vec![accuse(victim); 2]));
        network.inject_message(
            REPORTER + 1,
            Message::Report((0..PEER_COUNT).filter(|&index| index != victim).map(accuse).collect()),
        );
        network.run_for_ms(1_000);
    }
    assert_status_histories(&network, &[victim], &[Active, Silent]);
}
