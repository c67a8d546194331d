//! Tests of a network with a large core. They depend only on the seed.

use std::{cell::Cell, collections::BTreeSet, rc::Rc};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{
    super::flood_tree::FloodTree, Simulation, found_network, measurements::compute_percentile_s,
    scenarios::Conditions,
};
use crate::directory::{
    ConsensusMessage, Directory, Message, PeerClass, PeerId, PeerInfo, PeerStatus, Vote, VoteKind,
};

const PEER_COUNT: usize = 320;
const CALM: Conditions =
    Conditions { has_churn: false, max_queue_delay_ms: 0, has_starved_machines: false };

/// Returns once the authorities have measured their round trips under `conditions`.
fn start_simulation(conditions: Conditions) -> Simulation {
    let mut simulation = Simulation::new(PEER_COUNT, 1);
    simulation.run_period(4, CALM);
    simulation.run_period(8, conditions);
    assert!(simulation.directory.has_large_core());
    simulation
}

fn list_leaves(simulation: &Simulation) -> Vec<usize> {
    let directory = &simulation.directory;
    let peer_ids = directory.iter_peers().map(|(peer_id, _)| peer_id);
    let leaves = peer_ids.filter(|&id| {
        directory.get_peer_class(id) == Some(PeerClass::Leaf) && directory.get_seat_count(id) > 0
    });
    leaves.map(|peer_id| peer_id.0 as usize).collect()
}

fn count_seats(simulation: &Simulation, indexes: &[usize]) -> usize {
    indexes.iter().map(|&it| simulation.directory.get_seat_count(PeerId(it as u32)) as usize).sum()
}

/// Kills `count` leaves, and returns them.
fn kill_leaves(simulation: &mut Simulation, count: usize) -> Vec<usize> {
    let victims = Vec::from_iter(list_leaves(simulation).into_iter().rev().take(count));
    victims.iter().for_each(|&index| simulation.kill_host(index));
    victims
}

#[test]
fn departures_are_repaired_while_most_authorities_are_behind_queues_of_a_second() {
    let conditions = Conditions { max_queue_delay_ms: 1000, ..CALM };
    let mut simulation = start_simulation(conditions);
    let victims = kill_leaves(&mut simulation, 3);
    let summary = simulation.run_period(70, conditions);
    let statistics = summary.statistics;
    assert_eq!(
        (count_seats(&simulation, &victims), simulation.handoffs.count_unfinished()),
        (0, 0)
    );
    assert_eq!((statistics.false_silence_count, statistics.false_removal_count), (0, 0));
    assert!(statistics.epoch_count >= 10, "{} epochs", statistics.epoch_count);
    let connection_count = statistics.max_authority_connection_count;
    assert!(connection_count < PEER_COUNT / 3, "{connection_count} connections");
}

#[test]
fn cut_off_fifth_moves_few_seats_and_resumes() {
    let mut simulation = start_simulation(CALM);
    simulation.set_partition(true);
    let first = simulation.run_period(10, CALM);
    assert_eq!(first.statistics.false_silence_count, PEER_COUNT / 5);
    let second = simulation.run_period(50, CALM);
    // The first verdict may name too few peers for a mass silence. Each has 165 seats.
    assert!(first.handoff_count + second.handoff_count < 165, "{}", first.handoff_count);
    simulation.set_partition(false);
    let healed = simulation.run_period(8, CALM);
    let states = simulation.directory.iter_peers().map(|(_, it)| (it.status, it.incarnation));
    assert_eq!(Vec::from_iter(states), [(PeerStatus::Active, 1); PEER_COUNT]);
    assert_eq!(healed.statistics.relay_change_count, 0);
}

#[test]
fn peer_that_stalls_repeatedly_is_silent_once_and_gets_no_seat_back() {
    let mut simulation = start_simulation(CALM);
    let index = *list_leaves(&simulation).last().unwrap();
    let seat_count = count_seats(&simulation, &[index]);
    let (mut handoff_count, mut silence_count) = (0, 0);
    for _ in 0..3 {
        let node = simulation.hosts[index].node.take();
        let stall = simulation.run_period(10, CALM);
        simulation.hosts[index].node = node;
        simulation.call_node(index, |node, now| node.handle_timeout(now));
        let recovery = simulation.run_period(10, CALM);
        handoff_count += stall.handoff_count + recovery.handoff_count;
        silence_count +=
            stall.statistics.false_silence_count + recovery.statistics.false_silence_count;
    }
    assert_eq!(silence_count, 1);
    assert!(simulation.directory.get_listed_peer(PeerId(index as u32)).is_reachable());
    assert!((1..=seat_count).contains(&handoff_count), "{handoff_count} of {seat_count} seats");
    // A departure during the penalty is still detected.
    simulation.kill_host(index);
    assert_eq!(simulation.run_period(17, CALM).statistics.detection_delays.len(), 1);
}

#[test]
fn faulty_parents_delay_epochs_and_activations_but_block_none() {
    let mut simulation = start_simulation(CALM);
    let relays = simulation.directory.iter_relays().map(|(peer_id, _)| peer_id.0 as usize);
    let faulty: BTreeSet<_> = relays.step_by(3).chain(0..4).collect();
    let is_correct = move |sender| !faulty.contains(&sender);
    simulation.message_filter = Some(Box::new(move |[sender, _], message| {
        is_correct(sender)
            || matches!(message, Message::Fetch { .. } | Message::Report(_) | Message::Probe)
    }));
    let victims = kill_leaves(&mut simulation, 1);
    let summary = simulation.run_period(45, CALM);
    assert_eq!(count_seats(&simulation, &victims), 0);
    assert_eq!(summary.statistics.false_silence_count, 0);
    // A leaf whose 4 exits are all faulty depends on random peers.
    let mut lags = summary.statistics.follower_lags;
    let lags_s = [95, 100].map(|percent| compute_percentile_s(&mut lags, percent));
    assert!(lags_s[0] < 6.0 && lags_s[1] < 30.0, "{lags_s:?}");
}

/// The filter fails the first two rounds of every long block, after 8 authorities have locked it.
#[test]
fn authorities_fetch_the_entries_and_the_locks_that_they_lack() {
    let mut simulation = start_simulation(CALM);
    let request_counts = Rc::new([Cell::new(0), Cell::new(0)]);
    let counts = request_counts.clone();
    simulation.message_filter = Some(Box::new(move |[_, receiver], message| {
        let Message::Consensus(message) = message else {
            return !matches!(message, Message::SubmitToAll(_)) || receiver % 2 == 0;
        };
        let is_hidden = |vote: &Vote| {
            (vote.voter, vote.ballot.kind) == (PeerId(1), VoteKind::Prevote)
                && vote.ballot.round < 2
        };
        match message {
            ConsensusMessage::CompactProposal(proposal) => {
                return proposal.round >= 2 || ![0, 3, 6, 9].contains(&receiver);
            }
            ConsensusMessage::Votes(votes) => return receiver < 8 || !votes.iter().any(is_hidden),
            ConsensusMessage::MissingEntries(..) => counts[0].update(|count| count + 1),
            ConsensusMessage::Lock(block, _) if !block.is_short() => {
                counts[1].update(|count| count + 1)
            }
            _ => {}
        }
        true
    }));
    let victims = kill_leaves(&mut simulation, 3);
    simulation.run_period(70, Conditions { max_queue_delay_ms: 300, ..CALM });
    assert_eq!(count_seats(&simulation, &victims), 0);
    assert!(request_counts.iter().all(|count| count.get() > 0), "{request_counts:?}");
}

#[test]
fn first_relay_of_a_starting_network_gets_a_bounded_share_of_the_peers() {
    let (mut directory, _) = found_network(1000, &mut ChaCha8Rng::seed_from_u64(1));
    let relays = Vec::from_iter(directory.iter_relays().map(|(id, peer)| (id, peer.clone())));
    let count_children = |directory: &Directory| {
        let tree = FloodTree::default().compute_successor(directory, Some(relays[0].0)).unwrap();
        tree.children.len() + tree.backup_children.len()
    };
    let usual_count = count_children(&directory);
    for (peer_id, peer) in &relays[1..] {
        directory.set_peer(*peer_id, PeerInfo { onion_key: None, ..peer.clone() });
    }
    let child_count = count_children(&directory);
    assert!((usual_count..6 * usual_count).contains(&child_count), "{usual_count}, {child_count}");
}
