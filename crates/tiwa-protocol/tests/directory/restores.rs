//! Authorities that are restored from a snapshot.

use std::{ops::Range, sync::Arc};

use tiwa_crypto::{hash::Digest, keys::RecordId};
use tiwa_protocol::{
    directory::*,
    handoff::{DEFAULT_REPAIR_BYTES_PER_S, ShardHost},
    placement::ShardId,
    register::{MemoryStore, RecordKey, RecordStore},
    time::MonotonicTime,
};

use crate::{
    client_sync::sync_client,
    fixture::{Fixture, advance_epoch},
    network::Network,
};

/// Stops the hosts at `indexes` for 10 s, and removes their last 15 s of records.
fn restore_hosts(network: &mut Network, indexes: Range<usize>) {
    let snapshots: Vec<_> = network.hosts.iter().map(|host| host.records.clone()).collect();
    network.run_for_ms(15_000);
    for index in indexes {
        network.kill_host(index);
        // A restored authority may repeat a vote on the epoch that was undecided.
        network.hosts[index].is_faulty = true;
        network.hosts[index].records = snapshots[index].clone();
    }
    network.run_for_ms(10_000);
}

fn has_recorded_rollback(network: &Network) -> bool {
    network.get_latest_epoch().iter_outages().any(|outage| outage.is_rollback)
}

#[test]
fn second_restart_of_restored_authorities_does_not_hide_the_restore() {
    let mut network = Network::start_peers(14, 1);
    restore_hosts(&mut network, 0..13);
    let epoch = network.get_node(13).get_directory().epoch();
    (0..8).for_each(|index| network.start_host(index));
    network.wait_until(30_000, |network| {
        network.iter_nodes().all(|node| node.get_directory().epoch() >= epoch)
    });
    (0..13).for_each(|index| network.start_host(index));
    network.wait_until(20_000, has_recorded_rollback);
}

#[test]
fn restore_is_recorded_although_an_earlier_proposal_is_decided_after_it() {
    let mut late_decision_count = 0;
    for seed in 1..=6 {
        let mut network = Network::start_peers(14, seed);
        let snapshots = Vec::from_iter(network.hosts.iter().map(|host| host.records.clone()));
        network.run_for_ms(15_000);
        // No authority gets more than 8 precommits for the next proposal.
        network.message_filter = |_, message| match message {
            Message::Consensus(ConsensusMessage::Votes(votes)) => {
                votes.iter().all(|vote| vote.ballot.kind == VoteKind::Prevote || vote.voter.0 >= 6)
            }
            _ => true,
        };
        network.run_for_ms(3_500);
        let stalled = network.get_latest_epoch();
        for (index, records) in snapshots.into_iter().enumerate().take(9) {
            network.kill_host(index);
            (network.hosts[index].is_faulty, network.hosts[index].records) = (true, records);
        }
        network.message_filter = |_, _| true;
        network.run_for_ms(10_000);
        for indexes in [0..4, 4..9] {
            indexes.for_each(|index| network.start_host(index));
            network.wait_until(30_000, |network| {
                network.iter_nodes().all(|node| node.get_directory().epoch() >= stalled.epoch())
            });
        }
        network.wait_until(40_000, has_recorded_rollback);
        let outage_start_ms = network.get_latest_epoch().iter_outages().last().unwrap().start_ms;
        late_decision_count += usize::from(outage_start_ms > stalled.time_ms());
    }
    assert!(late_decision_count > 0);
}

#[test]
fn replaced_authority_attests_a_restore_after_the_others_have_restarted() {
    let mut network = Network::start_peers(16, 1);
    restore_hosts(&mut network, 0..9);
    (0..8).for_each(|index| network.start_host(index));
    // Each authority writes a checkpoint in this time.
    network.run_for_ms(150_000);
    assert!(!network.get_latest_epoch().get_authorities().contains(PeerId(8)));
    assert!(!has_recorded_rollback(&network), "8 attestations are no verdict");
    (0..9).for_each(|index| network.start_host(index));
    network.wait_until(20_000, has_recorded_rollback);
}

#[test]
fn repeated_restarts_with_intact_records_are_no_restore() {
    let mut network = Network::start_peers(14, 1);
    for first_index in [0, 4, 8] {
        // These authorities skip epochs, some of which precede an outage.
        (first_index..first_index + 4).for_each(|index| network.kill_host(index));
        network.run_for_ms(7_000);
        (0..14).for_each(|index| network.kill_host(index));
        network.run_for_ms(10_000);
        (0..14).for_each(|index| network.start_host(index));
        network.wait_until(20_000, Network::is_healthy);
        network.run_for_ms(5_000);
    }
    assert!(!has_recorded_rollback(&network));
}

#[test]
fn device_proves_a_rollback_of_a_branch_that_replaced_most_authorities() {
    let mut fixture = Fixture::new(24, 1);
    let mut snapshot = fixture.announce_founders();
    snapshot.certify_epoch(|id| fixture.get_key(id));
    let mut restored = snapshot.apply_entries(&[], snapshot.time_ms() + 3_600_000).unwrap();
    restored.certify_epoch(|id| fixture.get_key(id));

    let mut departures: Vec<_> = (0..8)
        .map(|id| fixture.sign_statement(&snapshot, PeerId(id), StatementKind::Leave))
        .collect();
    let first_view = sync_client(&snapshot, &fixture.genesis);
    let (mut lost, mut online_view) = (snapshot, first_view.clone());
    for _ in 0..10 {
        lost = advance_epoch(&lost, &std::mem::take(&mut departures));
        lost.certify_epoch(|id| fixture.get_key(id));
        online_view = sync_client(&lost, &online_view);
    }
    assert_eq!(lost.get_authorities().generation, 8);
    for view in [online_view, sync_client(&lost, &first_view), sync_client(&lost, &fixture.genesis)]
    {
        let proof = restored.find_rollback_proof(&view).expect("the device has a proof");
        assert_eq!(restored.validate_entry(&proof.into()), Ok(()));
    }
}

/// Sends host 0 a precommit of peer 1, and returns whether a catch-up reply contains it.
fn is_vote_returned(is_other_branch: bool) -> bool {
    let mut network = Network::start_peers(13, 1);
    network.run_for_ms(1_000);
    let (directory, voter) = (network.get_node(0).get_directory().clone(), PeerId(1));
    let (epoch, epoch_hash) = (directory.epoch() + 1, Some(Digest([1; 32])));
    let ballot = Ballot { epoch, round: 0, kind: VoteKind::Precommit, epoch_hash };
    let signature = ballot.sign(directory.network_id(), network.fixture.get_key(voter));
    let votes = ConsensusMessage::Votes(vec![Vote { voter, ballot, signature }]);
    let mut envelope = Envelope::new(&directory, Message::Consensus(votes));
    if is_other_branch {
        envelope.epoch_hash = Digest([2; 32]);
    }
    let request = Envelope::new(&directory, Message::CatchUpRequest(Digest::default()));
    let (sender, now) = (network.hosts[1].key, network.now);
    let node = network.hosts[0].node.as_mut().unwrap();
    for envelope in [envelope, request] {
        node.handle_message(sender, &envelope.to_bytes(), now);
    }
    let mut replies = std::iter::from_fn(|| node.poll_action()).filter_map(|action| {
        let DirectoryAction::Send { bytes, .. } = action else { return None };
        let Message::CatchUpReply(_, votes) = Envelope::from_bytes(&bytes)?.message else {
            return None;
        };
        Some(votes)
    });
    replies.next().unwrap().iter().any(|vote| vote.ballot == ballot)
}

#[test]
fn rejoining_authority_is_not_bound_by_its_vote_on_another_branch() {
    assert!(is_vote_returned(false));
    assert!(!is_vote_returned(true));
}

#[test]
fn peer_tells_an_old_copy_of_its_disk_from_a_long_stop() {
    let mut network = Network::start_peers(14, 1);
    let [restored, stopped] = [12, 13];
    let snapshot = network.hosts[restored].records.clone();
    network.kill_host(stopped);
    network.run_for_ms(310_000);
    network.kill_host(restored);
    network.hosts[restored].is_faulty = true;
    network.hosts[restored].records = snapshot;
    network.run_for_ms(20_000);
    let epoch = network.get_latest_epoch().epoch();
    for (index, is_outdated) in [(restored, true), (stopped, false)] {
        network.start_host(index);
        network.wait_until(30_000, |it| it.get_node(index).get_directory().epoch() >= epoch);
        assert_eq!(network.get_node(index).has_outdated_disk(), is_outdated);
    }
}

/// Starts the host at `index`, and returns its verdict once it is announced.
fn is_disk_outdated(network: &mut Network, index: usize) -> bool {
    network.start_host(index);
    network.wait_until(30_000, |it| {
        matches!(it.get_node(index).get_membership(), Membership::Announced { .. })
    });
    network.get_node(index).has_outdated_disk()
}

/// Runs for `duration_s`, in which the hosts at `indexes` have only their overlay links.
pub fn run_without_direct_links(network: &mut Network, indexes: &[usize], duration_s: u64) {
    indexes.iter().for_each(|&index| network.hosts[index].partition = index as u8 + 1);
    let peer_ids: Vec<_> = indexes.iter().map(|&index| network.hosts[index].peer_id).collect();
    for _ in 0..2 * duration_s {
        for index in 0..network.hosts.len() {
            network.call_node(index, |node, now| {
                peer_ids.iter().for_each(|&peer_id| node.handle_bytes_received(peer_id, now));
            });
        }
        network.run_for_ms(500);
    }
}

#[test]
fn disk_of_a_peer_that_ran_without_epochs_is_no_old_copy() {
    let mut network = Network::start_peers(16, 1);
    let [first, second, restored] = [13, 14, 15];
    run_without_direct_links(&mut network, &[first, restored], 5);
    run_without_direct_links(&mut network, &[first, second, restored], 40);
    let snapshot = network.hosts[restored].records.clone();
    run_without_direct_links(&mut network, &[first, second, restored], 330);
    assert_eq!(network.get_status_history(first), [PeerStatus::Active]);
    assert_eq!(network.hosts[restored].records.len(), snapshot.len(), "the log has grown");
    network.hosts[restored].records = snapshot;
    [first, second, restored].into_iter().for_each(|index| network.kill_host(index));

    // The first peer stores an epoch that is nearly as old as its own, and restarts again.
    network.hosts[first].partition = network.hosts[second].partition;
    [second, first].into_iter().for_each(|index| network.start_host(index));
    let epoch = network.get_node(second).get_directory().epoch();
    assert!(network.get_node(first).get_directory().epoch() < epoch);
    network.wait_until(10_000, |it| it.get_node(first).get_directory().epoch() == epoch);
    [first, second].into_iter().for_each(|index| network.kill_host(index));
    network.hosts.iter_mut().for_each(|host| host.partition = 0);
    let verdicts = [first, second, restored].map(|index| is_disk_outdated(&mut network, index));
    assert_eq!(verdicts, [false, false, true]);
}

#[test]
fn pause_of_the_directory_does_not_hide_an_old_copy() {
    let mut network = Network::start_peers(14, 1);
    let restored = 5..14;
    let snapshots: Vec<_> = network.hosts.iter().map(|host| host.records.clone()).collect();
    network.run_for_ms(30_000);
    (0..5).for_each(|index| network.pause_host(index));
    network.run_for_ms(8_000);
    (0..5).for_each(|index| network.resume_host(index));
    network.run_for_ms(290_000);
    assert_eq!(network.get_latest_epoch().iter_outages().count(), 2);
    for index in restored.clone() {
        network.kill_host(index);
        network.hosts[index].is_faulty = true;
        network.hosts[index].records = snapshots[index].clone();
    }
    // The last peer catches up after 8 authorities have announced new incarnations.
    (5..13).for_each(|index| network.start_host(index));
    network.wait_until(30_000, Network::is_healthy);
    assert!(is_disk_outdated(&mut network, 13));
    assert!(restored.into_iter().all(|index| network.get_node(index).has_outdated_disk()));
}

#[test]
fn peer_that_nobody_reports_after_a_crash_of_all_peers_has_no_old_copy() {
    let mut network = Network::start_peers(14, 1);
    (0..14).for_each(|index| network.kill_host(index));
    network.run_for_ms(10_000);
    // As in a large network, the running peers are no neighbours of the stopped ones.
    network.message_filter = |_, message| !matches!(message, Message::Report(_));
    (0..9).for_each(|index| network.start_host(index));
    network.run_for_ms(340_000);
    assert!(network.get_latest_epoch().log_time_ms() > 310_000);
    assert_eq!(network.get_status_history(13), [PeerStatus::Active]);
    assert!((9..14).all(|index| !is_disk_outdated(&mut network, index)));
}

#[test]
fn announcement_that_precedes_the_catch_up_does_not_hide_an_old_copy() {
    let mut network = Network::start_peers(14, 1);
    let snapshot = network.hosts[13].records.clone();
    network.run_for_ms(310_000);
    network.kill_host(13);
    network.hosts[13].records = snapshot;
    // The peers that it asks first are down.
    network.message_filter = |_, message| !matches!(message, Message::Fetch { .. });
    network.start_host(13);
    network.run_for_ms(2_000);
    network.message_filter = |_, _| true;
    network.wait_until(30_000, Network::is_healthy);
    assert!(network.get_node(13).has_outdated_disk());
}

/// The next process has an up-to-date log, so it cannot notice the old copy again.
#[test]
fn old_copy_is_marked_before_the_peer_is_announced() {
    let mut fixture = Fixture::new(13, 1);
    let directory = Arc::new(fixture.announce_founders());
    let configuration = directory.get_configuration(ShardId(0));
    let identity_key = fixture.get_key(configuration.seats[0].peer_id).clone();
    let mut host = ShardHost::new(identity_key, DEFAULT_REPAIR_BYTES_PER_S);
    let mut store = MemoryStore::default();
    let record_id = RecordId::from_bytes([1; 32]);
    store.put_record(&RecordKey { configuration: configuration.id, record_id }, b"state");
    store.sync().unwrap();
    for (is_outdated, expected_row_count) in [(false, 1), (true, 2)] {
        host.set_outdated(is_outdated);
        let now = MonotonicTime::default();
        host.handle_directory(&mut store, directory.clone(), None, now, &mut fixture.rng);
        assert_eq!(store.list_records().unwrap().len(), expected_row_count);
    }
}

#[test]
fn restart_before_a_restore_does_not_hide_an_old_copy() {
    let mut network = Network::start_peers(16, 1);
    let [restored, crashed, emptied] = [13, 14, 15];
    let snapshot = network.hosts[restored].records.clone();
    network.run_for_ms(310_000);
    // The second peer crashes before it stores the epoch that announces it.
    let intact_records = network.hosts[crashed].records.clone();
    for index in [restored, crashed, emptied] {
        assert!(!is_disk_outdated(&mut network, index));
        network.kill_host(index);
    }
    network.hosts[restored].records = snapshot;
    network.hosts[crashed].records = intact_records;
    network.hosts[emptied].records.clear();
    let verdicts = [restored, crashed, emptied].map(|index| is_disk_outdated(&mut network, index));
    assert_eq!(verdicts, [true, false, false]);
}

#[test]
fn snapshot_from_a_stall_is_an_old_copy_5_minutes_after_it() {
    let mut network = Network::start_peers(14, 1);
    (0..5).for_each(|index| network.pause_host(index));
    network.run_for_ms(100_000);
    let snapshot = network.hosts[13].records.clone();
    (0..5).for_each(|index| network.resume_host(index));
    network.run_for_ms(325_000);
    network.kill_host(13);
    network.hosts[13].records = snapshot;
    assert!(is_disk_outdated(&mut network, 13));
}
