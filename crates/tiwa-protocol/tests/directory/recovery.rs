//! Recovery after the loss of 5 authorities, which may have decided an epoch and may return.

use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::directory::{
    AuthorityReport, ConsensusMessage, Directory, Entry, GroupId, GroupVotes, GroupVotesV1,
    Message, ParameterChange, RecoveryError, RecoveryProposal, VerifiedRecovery, VoteKind,
};

use crate::{
    checker::Violation, client_sync::sync_client, fixture::advance_epoch, network::Network,
};

/// Stops the log so that only hosts 0 to 4 have decided its last epoch, and cuts those off.
fn lose_authorities_after_decision(seed: u64) -> Network {
    let mut network = Network::start_peers(20, seed);
    network.run_for_ms(1_000);
    network.message_filter = |receiver, message| match message {
        Message::Consensus(ConsensusMessage::Votes(votes)) => {
            receiver < 5 || votes.iter().all(|vote| vote.ballot.kind == VoteKind::Prevote)
        }
        message => !matches!(message, Message::Chunk(_)),
    };
    let epoch = network.get_node(5).get_directory().epoch();
    network.wait_until(10_000, |network| network.get_node(0).get_directory().epoch() > epoch);
    network.hosts[..5].iter_mut().for_each(|host| host.partition = 1);
    network.run_for_ms(1_000);
    network.message_filter = |_, _| true;
    network.run_for_ms(10_000);
    assert_eq!(network.get_node(5).get_directory().epoch(), epoch);
    network
}

fn collect_reports(
    network: &mut Network,
    indexes: impl Iterator<Item = usize>,
) -> Vec<AuthorityReport> {
    let create_report = |index| {
        network.call_node(index, |node, _| {
            node.stop_voting(node.get_directory().count_recoveries() + 1)
        });
        network.get_node(index).create_authority_report().unwrap()
    };
    indexes.map(create_report).collect()
}

fn propose_recovery(
    network: &Network,
    reports: &[AuthorityReport],
) -> Result<VerifiedRecovery, RecoveryError> {
    let latest = network.iter_nodes().last().unwrap().get_directory();
    RecoveryProposal::new(latest, reports.to_vec())?.verify(&network.fixture.genesis, latest)
}

/// The first `votes.len()` groups sign the current ballot.
fn run_vote(
    network: &Network,
    recovery: &mut VerifiedRecovery,
    votes: &mut [GroupVotes],
) -> Result<Option<Directory>, RecoveryError> {
    let signatures = (votes.iter_mut().zip(&network.fixture.group_keys))
        .map(|(votes, key)| Ok((key.verifying_key(), votes.cast_vote(recovery, key)?)));
    let signatures = signatures.collect::<Result<Vec<_>, _>>()?;
    Ok(recovery.add_votes(&signatures).unwrap_or(None))
}

fn recover_log(network: &mut Network, reports: &[AuthorityReport], votes: &mut [GroupVotes]) {
    let mut recovery = propose_recovery(network, reports).unwrap();
    assert!(run_vote(network, &mut recovery, votes).unwrap().is_none());
    let recovered = run_vote(network, &mut recovery, votes).unwrap().unwrap();
    let sender = network.hosts.iter().rposition(|host| host.node.is_some()).unwrap();
    network.inject_message(sender, recovered.create_update_message(recovery.anchor_epoch).unwrap());
    network.run_for_ms(40_000);
}

#[test]
fn recoveries_keep_an_epoch_that_only_the_lost_authorities_decided() {
    let mut network = lose_authorities_after_decision(1);
    let mut votes = vec![GroupVotes::default(); 6];
    let reports = collect_reports(&mut network, 5..13);
    let stalled_epoch = network.get_latest_epoch().epoch();
    let old_proposal = propose_recovery(&network, &reports).unwrap().proposal;
    recover_log(&mut network, &reports, &mut votes);
    assert!(network.get_latest_epoch().epoch() > stalled_epoch + 5);
    network.wait_until(20_000, |it| it.get_latest_epoch().get_authorities().members.len() == 13);
    network.hosts.iter_mut().for_each(|host| host.partition = 0);
    let epoch = network.get_node(5).get_directory().epoch();
    network.start_host(5);
    assert_eq!(network.get_node(5).get_directory().epoch(), epoch);
    network.wait_until(20_000, Network::is_healthy);
    let result = old_proposal.verify(&network.fixture.genesis, &network.get_latest_epoch());
    assert_eq!(result.err(), Some(RecoveryError::Mismatch));
    assert_eq!(propose_recovery(&network, &reports).err(), Some(RecoveryError::InvalidReport(0)));

    let latest = network.get_latest_epoch();
    let mut authorities = latest.get_authorities().members.keys().map(|id| id.0 as usize);
    authorities.by_ref().take(5).for_each(|index| network.kill_host(index));
    network.run_for_ms(10_000);
    let reports = collect_reports(&mut network, authorities);
    recover_log(&mut network, &reports, &mut votes);
    network.wait_until(20_000, Network::is_healthy);
    for server in network.iter_nodes().map(|node| node.get_directory()).step_by(4) {
        assert_eq!(server.count_recoveries(), 2);
        for checkpoint in network.epochs.range(..=server.epoch()).map(|(_, epoch)| epoch) {
            sync_client(server, checkpoint);
        }
    }
}

/// The planted fault: every reporter runs from a disk that predates its lock.
#[test]
fn checker_finds_a_fork_if_the_reporters_have_lost_their_locks() {
    let mut network = lose_authorities_after_decision(1);
    let other_network = &mut Network::start_peers(20, 1);
    let reports = collect_reports(other_network, 5..13);
    recover_log(&mut network, &reports, &mut vec![GroupVotes::default(); 6]);
    assert!(matches!(network.checker.violations[..], [Violation::Disagreement(_), ..]));
}

#[test]
fn stopped_authorities_do_not_vote_when_the_others_return() {
    let mut network = lose_authorities_after_decision(2);
    let reports = collect_reports(&mut network, 5..10);
    let error = RecoveryError::TooFewReports { actual: 4, required: 5 };
    assert_eq!(propose_recovery(&network, &reports[..4]).err(), Some(error));
    let stalled_epoch = network.get_latest_epoch().epoch();
    network.hosts.iter_mut().for_each(|host| host.partition = 0);
    network.run_for_ms(20_000);
    assert_eq!(network.get_latest_epoch().epoch(), stalled_epoch);
    recover_log(&mut network, &reports, &mut vec![GroupVotes::default(); 6]);
    network.measure_inclusion_ms(0);
}

#[test]
fn competing_proposals_neither_deadlock_nor_both_pass() {
    let mut network = lose_authorities_after_decision(3);
    let reports = collect_reports(&mut network, 5..13);
    let [mut first, mut second] =
        [7, 8].map(|count| propose_recovery(&network, &reports[..count]).unwrap());
    let mut votes = vec![GroupVotes::default(); 8];
    run_vote(&network, &mut second, &mut votes[..3]).unwrap();
    assert_eq!(
        run_vote(&network, &mut first, &mut votes).err(),
        Some(RecoveryError::WrongRound(0))
    );

    first.proposal.round = 1;
    run_vote(&network, &mut first, &mut votes).unwrap();
    assert!(run_vote(&network, &mut first, &mut votes[..5]).unwrap().is_none());
    second.proposal.round = 2;
    assert_eq!(run_vote(&network, &mut second, &mut votes).err(), Some(RecoveryError::Locked(1)));

    first.proposal.round = 2;
    run_vote(&network, &mut first, &mut votes).unwrap();
    assert!(run_vote(&network, &mut first, &mut votes[..6]).unwrap().is_some());
}

/// Kills 5 authorities after `running_ms`, and returns the others' reports. The seed is fixed, so
/// the results of two calls are branches of one log.
fn stall_log(running_ms: u64) -> (Network, Vec<AuthorityReport>) {
    let mut network = Network::start_peers(20, 1);
    network.run_for_ms(running_ms);
    (0..5).for_each(|index| network.kill_host(index));
    network.run_for_ms(2_000);
    let reports = collect_reports(&mut network, 5..13);
    (network, reports)
}

/// Returns the first epoch of a log that is restored to `snapshot`.
fn resume_log(snapshot: &Directory, entries: &[Entry]) -> Directory {
    snapshot.apply_entries(entries, snapshot.time_ms() + 3_600_000).unwrap()
}

#[test]
fn device_proves_a_rollback_that_has_undone_a_recovery() {
    let (mut network, reports) = stall_log(8_000);
    let stalled = network.get_latest_epoch();
    // These 6 cannot include 7 voters of the restored set.
    recover_log(&mut network, &reports[2..], &mut vec![GroupVotes::default(); 6]);
    let (latest, snapshot) = (network.get_latest_epoch(), &network.epochs[&(stalled.epoch() - 1)]);
    let recovery_proof = network.epochs[&(stalled.epoch() + 1)].to_proof().unwrap();
    let recovery_entry = Entry::Rollback(recovery_proof.into());
    assert!(latest.validate_entry(&recovery_entry).is_err(), "the recovered log has lost nothing");

    let mut group = snapshot.groups()[7].clone();
    group.key = network.fixture.peer_keys[19].verifying_key();
    let change = ParameterChange::SetGroup(GroupId(7), group);
    let other_groups = resume_log(snapshot, &[network.fixture.sign_decision(snapshot, change, 6)]);
    assert!(other_groups.validate_entry(&recovery_entry).is_err(), "the signers are unknown");

    for restored in [resume_log(snapshot, &[]), resume_log(&stalled, &[]), other_groups] {
        for checkpoint in [&network.fixture.genesis, snapshot, &stalled] {
            let view = sync_client(&latest, checkpoint);
            let proof = restored.find_rollback_proof(&view).expect("the device has a proof");
            let proven = advance_epoch(&restored, &[proof.into()]);
            assert!(proven.iter_outages().any(|outage| outage.is_rollback));
        }
    }
}

#[test]
fn report_of_a_lost_branch_is_invalid_after_the_rollback() {
    let (network, reports) = stall_log(8_000);
    let stalled = network.get_latest_epoch();
    let mut restored = resume_log(&network.epochs[&(stalled.epoch() - 1)], &[]);
    let proof = restored.find_rollback_proof(&stalled).unwrap();
    restored = advance_epoch(&advance_epoch(&restored, &[proof.into()]), &[]);
    restored.certify_epoch(|id| network.fixture.get_key(id));
    assert_eq!(restored.plan_recovery(&reports).err(), Some(RecoveryError::InvalidReport(0)));
}

#[test]
fn groups_recover_a_restored_log_and_keep_their_locks_for_each_stall() {
    let branches = [8_000, 1_000, 15_000].map(stall_log);
    let mut votes = vec![GroupVotes::default(); 6];
    for (network, reports) in &branches {
        let mut recovery = propose_recovery(network, reports).unwrap();
        run_vote(network, &mut recovery, &mut votes).unwrap();
        assert!(run_vote(network, &mut recovery, &mut votes).unwrap().is_some());
    }
    for (network, reports) in &branches {
        let mut competitor = propose_recovery(network, &reports[..7]).unwrap();
        competitor.proposal.round = 1;
        let result = run_vote(network, &mut competitor, &mut votes);
        assert_eq!(result.err(), Some(RecoveryError::Locked(0)));
    }
}

#[test]
fn lock_applies_to_a_proposal_that_starts_from_the_decided_epoch() {
    let mut network = lose_authorities_after_decision(3);
    let reports = collect_reports(&mut network, 5..13);
    let mut first = propose_recovery(&network, &reports).unwrap();
    let mut votes = vec![GroupVotes::default(); 6];
    let prevote = first.get_ballot();
    run_vote(&network, &mut first, &mut votes).unwrap();
    let votes_v1 = encode(&(1u32, Some(prevote), Some(first.get_ballot())));
    let votes_v1 = GroupVotes::from(decode::<GroupVotesV1>(&votes_v1).unwrap());
    run_vote(&network, &mut first, &mut votes).unwrap();

    let decided = network.get_latest_epoch();
    let proposal = RecoveryProposal::new(&decided, reports).unwrap();
    let mut second = proposal.verify(&network.fixture.genesis, &decided).unwrap();
    assert_eq!(second.anchor_epoch, first.anchor_epoch + 1);
    second.proposal.round = 1;
    for stored in [votes[0].clone(), votes_v1.clone()] {
        let result = run_vote(&network, &mut second, &mut [stored]);
        assert_eq!(result.err(), Some(RecoveryError::Locked(0)));
    }
    let (network, reports) = stall_log(15_000);
    let mut after_restore = propose_recovery(&network, &reports).unwrap();
    run_vote(&network, &mut after_restore, &mut [votes_v1]).unwrap();
}
