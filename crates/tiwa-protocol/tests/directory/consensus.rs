//! Agreement and progress under crashes, lost disks, partitions and Byzantine authorities.

use std::ops::Range;

use rand::RngExt;
use tiwa_protocol::directory::*;
use tiwa_protocol::time::EpochClock;

use crate::{checker::Violation, fixture::Fixture, network::Network};

/// The first epoch after the announcements.
const HIDDEN_EPOCH: u64 = 2;

/// Whether `message` could tell its receiver of a precommit by a voter outside `exempt_voters`.
fn reveals_precommit(message: &Message, exempt_voters: Range<u32>) -> bool {
    match message {
        Message::Consensus(ConsensusMessage::Votes(votes)) => votes.iter().any(|vote| {
            vote.ballot.kind == VoteKind::Precommit && !exempt_voters.contains(&vote.voter.0)
        }),
        _ => matches!(message, Message::Chunk(chunk) if chunk.epoch >= HIDDEN_EPOCH),
    }
}

#[test]
fn staggered_start_announces_all_peers_and_then_idles() {
    let mut network = Network::new(Fixture::new(16, 1));
    for index in (0..16).rev() {
        network.start_host(index);
        assert_eq!(network.get_node(index).get_membership(), Membership::Announcing);
        network.run_for_ms(50);
    }
    network.wait_until(1_200, Network::is_healthy);
    assert!(network.get_latest_epoch().iter_peers().all(|(_, peer)| peer.incarnation == 1));

    let first_epoch = network.get_latest_epoch().epoch();
    let mut clocks: [EpochClock; 16] = Default::default();
    for _ in 0..3000 {
        network.run_for_ms(10);
        for (clock, node) in clocks.iter_mut().zip(network.iter_nodes()) {
            clock.observe_time(node.get_directory().time_ms(), network.now);
        }
    }
    assert_eq!(network.get_latest_epoch().epoch() - first_epoch, 9);
    for clock in clocks {
        let lag_ms = network.get_wall_time_ms() - clock.get_time_ms(network.now);
        assert!(lag_ms < 400, "lag_ms is {lag_ms}");
    }
}

#[test]
fn dead_proposers_delay_an_entry_by_one_short_round_each() {
    for (dead_count, max_latency_ms) in [(0, 400), (1, 600), (2, 700)] {
        let mut network = Network::start_peers(16, 2);
        (4..4 + dead_count).for_each(|index| network.kill_host(index));
        for _ in 0..AUTHORITY_COUNT {
            let latency_ms = network.measure_inclusion_ms(15);
            assert!(latency_ms <= max_latency_ms, "{latency_ms} ms with {dead_count} dead");
        }
    }
}

#[test]
fn log_stops_with_8_authorities_and_resumes_with_9() {
    let mut network = Network::start_peers(16, 3);
    (0..5).for_each(|index| network.kill_host(index));
    let last_epoch = network.get_latest_epoch().epoch();
    network.run_for_ms(20_000);
    assert_eq!(network.get_latest_epoch().epoch(), last_epoch);
    network.start_host(0);
    network.wait_until(5_000, Network::is_healthy);
}

/// Lets only host 0 decide an epoch, cuts it off, and restarts the hosts from 1 to `restart_count`.
/// `message_filter` hides the decision until 3 s after the restart.
fn restart_after_hidden_decision(
    restart_count: usize,
    is_disk_lost: bool,
    message_filter: fn(usize, &Message) -> bool,
) -> Network {
    let mut network = Network::start_peers(16, 4);
    let last_epoch = network.get_latest_epoch().epoch();
    assert_eq!(last_epoch + 1, HIDDEN_EPOCH);
    network.message_filter = message_filter;
    network.wait_until(4_000, |network| network.get_latest_epoch().epoch() > last_epoch);
    network.hosts[0].partition = 1;
    for index in 1..=restart_count {
        if is_disk_lost {
            network.hosts[index].records.clear();
        }
        network.start_host(index);
    }
    network.run_for_ms(3_000);
    assert_eq!(network.get_node(12).get_directory().epoch(), last_epoch);
    network.message_filter = |_, _| true;
    network.run_for_ms(12_000);
    assert!(network.get_latest_epoch().epoch() > last_epoch + 1);
    network
}

fn hide_all_precommits(receiver: usize, message: &Message) -> bool {
    receiver == 0 || !reveals_precommit(message, 0..0)
}

#[test]
fn restart_of_all_authorities_keeps_a_hidden_decision() {
    assert_eq!(
        restart_after_hidden_decision(15, false, hide_all_precommits).checker.violations,
        []
    );
}

#[test]
fn wiped_authorities_recover_the_votes_that_others_received() {
    let network = restart_after_hidden_decision(7, true, |receiver, message| {
        receiver == 0 || !reveals_precommit(message, 1..8)
    });
    assert_eq!(network.checker.violations, []);
}

#[test]
fn unrecoverable_votes_of_4_authorities_keep_a_hidden_decision() {
    let violations = restart_after_hidden_decision(4, true, hide_all_precommits).checker.violations;
    assert!(
        violations
            .iter()
            .all(|violation| matches!(violation, Violation::Equivocation(PeerId(1..=4), _)))
    );
}

#[test]
fn checker_detects_the_planted_loss_of_every_durable_vote() {
    let violations =
        restart_after_hidden_decision(12, true, hide_all_precommits).checker.violations;
    assert!(violations.iter().any(|violation| matches!(violation, Violation::Disagreement(_))));
    assert!(violations.iter().any(|violation| matches!(violation, Violation::Equivocation(..))));
}

#[test]
fn rolled_back_authority_does_not_vote_before_it_catches_up() {
    let mut network = Network::start_peers(16, 5);
    let old_records = network.hosts[4].records.clone();
    network.run_for_ms(8_000);
    (0..4).for_each(|index| network.kill_host(index));
    network.message_filter = |_, message| !matches!(message, Message::CatchUpReply(..));
    network.hosts[4].records = old_records;
    network.start_host(4);
    let last_epoch = network.get_latest_epoch().epoch();
    network.run_for_ms(10_000);
    assert_eq!(network.get_node(4).get_directory().epoch(), last_epoch);
    network.message_filter = |_, _| true;
    network.wait_until(5_000, Network::is_healthy);
}

#[test]
fn restart_restores_the_epoch_and_survives_any_damaged_record() {
    let mut network = Network::start_peers(16, 6);
    // Only a checkpoint reduces the records to one. Two more epochs follow it.
    network.wait_until(120_000, |network| network.hosts[0].records.len() == 1);
    network.run_for_ms(7_000);
    let last_epoch = network.get_node(0).get_directory().epoch();
    network.start_host(0);
    assert_eq!(network.get_node(0).get_directory().epoch(), last_epoch);
    for index in 1..4 {
        let records = &mut network.hosts[index].records;
        let record_index = (index - 1) % records.len();
        records[record_index][(index - 1) * 20] ^= 1;
        network.start_host(index);
    }
    network.wait_until(3_000, Network::is_healthy);
}

/// Gives the first `twin_count` authorities a twin in partition 1.
fn start_twins(network: &mut Network, twin_count: usize) {
    for index in 0..twin_count {
        let twin = network.add_host(PeerId(index as u32), None);
        network.hosts[twin].records = network.hosts[index].records.clone();
        network.hosts[twin].partition = 1;
        network.hosts[twin].is_faulty = true;
        network.hosts[index].is_faulty = true;
        network.start_host(twin);
    }
}

#[test]
fn equivocation_forks_the_log_with_5_authorities_but_not_with_4() {
    for twin_count in [4, 5] {
        let mut network = Network::start_peers(16, 7);
        network.hosts[8..12].iter_mut().for_each(|host| host.partition = 1);
        start_twins(&mut network, twin_count);
        network.run_for_ms(15_000);
        let mut violations = network.checker.violations.iter();
        let is_forked = violations.any(|violation| matches!(violation, Violation::Disagreement(_)));
        assert_eq!(is_forked, twin_count == 5);
    }
}

#[test]
fn checker_detects_a_planted_future_time() {
    let mut network = Network::new(Fixture::new(16, 8));
    let directory = network.fixture.announce_founders();
    network.checker.check_epoch(&directory, network.get_wall_time_ms());
    assert_eq!(network.checker.violations, [Violation::FutureTime(1)]);
}

/// Hosts 0 to 3 lie, have twins or lose their disks, by seed. Every host crashes and pauses.
fn run_random_faults(seed: u64) {
    let mut network = Network::start_peers(16, seed);
    let old_records: Vec<_> = network.hosts[..4].iter().map(|host| host.records.clone()).collect();
    network.hosts[..4].iter_mut().for_each(|host| host.is_faulty = true);
    match seed % 3 {
        0 => network.hosts[..4].iter_mut().for_each(|host| host.is_liar = true),
        1 => start_twins(&mut network, 4),
        _ => {}
    }
    for _ in 0..40 {
        let rng = &mut network.fixture.rng;
        let index = rng.random_range(0..network.hosts.len());
        let duration_ms = rng.random_range(0..1500);
        network.loss_probability = rng.random_range(0.0..0.2);
        network.max_delay_ms = rng.random_range(50..400);
        match rng.random_range(0..10) {
            0 => network
                .hosts
                .iter_mut()
                .for_each(|host| host.partition = rng.random_bool(0.35).into()),
            1 => network.hosts.iter_mut().for_each(|host| host.partition = 0),
            2 | 3 => network.hosts[index].remaining_actions = Some(rng.random_range(0..80)),
            4 => network.pause_host(index),
            5 => {
                let is_wiped = rng.random();
                network.hosts[index % 4].records =
                    if is_wiped { Vec::new() } else { old_records[index % 4].clone() };
                network.start_host(index % 4);
            }
            6 | 7 => network.start_host(index),
            _ => recover_hosts(&mut network),
        }
        network.run_for_ms(duration_ms);
    }
    (network.loss_probability, network.max_delay_ms) = (0.005, 50);
    network.hosts.iter_mut().for_each(|host| host.partition = 0);
    recover_hosts(&mut network);
    network.wait_until(30_000, Network::is_healthy);
    network.measure_inclusion_ms(15);
}

fn recover_hosts(network: &mut Network) {
    for index in 0..network.hosts.len() {
        network.hosts[index].remaining_actions = None;
        network.resume_host(index);
        if network.hosts[index].node.is_none() {
            network.start_host(index);
        }
    }
}

#[test]
fn random_faults_keep_agreement_and_end_in_progress() {
    (0..6).for_each(run_random_faults);
}

#[test]
#[ignore = "takes about a minute"]
fn random_faults_keep_agreement_on_more_seeds() {
    (6..60).for_each(run_random_faults);
}
