//! The choice of exit relays, and routing around relays that the directory still lists.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_protocol::{
    directory::PeerId,
    link::LinkId,
    overlay::{Path, PathSelector, select_entry_relays},
    register::RequestEvent,
};

use crate::network::{GUARD_ID, TestNetwork};

fn is_failure(events: &[RequestEvent]) -> bool {
    !matches!(events, [RequestEvent::Reply(_)])
}

fn select_path(network: &mut TestNetwork, member: PeerId, used_path: Option<Path>) -> Path {
    let guard = network.directory.get_peer(GUARD_ID).unwrap();
    let entry_relays = select_entry_relays(&network.directory, guard);
    let mut selector = PathSelector::new(&network.topology);
    used_path.into_iter().for_each(|path| selector.add_used_path(&path));
    selector.select_paths(&entry_relays, &[member], &mut network.rng)[0].1
}

#[test]
fn exit_relays_are_uniform_and_a_hedge_takes_another() {
    for peer_count in [64, 1200] {
        let mut network = TestNetwork::new(peer_count, 1);
        let (member, mut counts) = (PeerId(peer_count as u32 - 1), BTreeMap::new());
        for _ in 0..2000 {
            let path = select_path(&mut network, member, None);
            *counts.entry(path[2]).or_insert(0) += 1;
            assert_ne!(select_path(&mut network, member, Some(path))[2], path[2]);
        }
        assert_eq!(counts.len(), 4);
        assert!(counts.values().all(|count| (430..570).contains(count)), "{counts:?}");
    }
}

#[test]
fn client_reaches_leaves_within_a_few_attempts_without_a_fifth_of_the_relays() {
    for peer_count in [64, 320, 1200] {
        let mut network = TestNetwork::new(peer_count, 2);
        let relays = network.directory.iter_relays().map(|(peer_id, _)| peer_id);
        let dead_relays: BTreeSet<_> = relays.step_by(5).collect();
        dead_relays.iter().for_each(|&peer_id| network.kill_relay(peer_id));
        let mut members: Vec<_> = network.relays.keys().rev().take(36).copied().collect();
        members.retain(|&member| {
            network.topology.iter_linked_relays(member).any(|exit| !dead_relays.contains(&exit))
        });
        assert!(members.len() >= 35);
        for _ in 0..6 {
            let mut tokens = network.send_requests(&members, b"request");
            network.run_ticks(14, |_| {});
            members.retain(|_| is_failure(&network.events[tokens.next().unwrap()]));
        }
        assert!(network.events.iter().all(|events| events.len() == 1));
        assert_eq!(members, [], "{peer_count} peers");
    }
}

#[test]
fn leaf_with_one_open_link_answers_most_requests() {
    let mut network = TestNetwork::new(64, 3);
    let member = PeerId(63);
    let link_ids = (0..).zip(&network.links).filter(|(_, ends)| ends.contains(&member));
    for index in Vec::from_iter(link_ids.map(|(index, _)| index).skip(1)) {
        let link_id = LinkId(index);
        network.relays.values_mut().for_each(|relay| relay.remove_link(link_id));
    }
    let mut count_failures = || {
        let tokens = network.send_requests(&[member; 26], b"request");
        network.run_ticks(14, |_| {});
        network.events[tokens].iter().filter(|events| is_failure(events)).count()
    };
    assert!(count_failures() > 13);
    // The open link's relay is the entry relay of one circuit in 13, which needs another exit.
    assert_eq!(count_failures(), 2);
}
