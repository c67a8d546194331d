//! Recovery after the loss of 5 authorities, which may have decided an epoch and may return.

use tiwa_protocol::directory::{
    AuthorityReport, ConsensusMessage, Directory, GroupVotes, Message, RecoveryError,
    RecoveryProposal, VerifiedRecovery, VoteKind,
};

use crate::{checker::Violation, client_sync::sync_client, network::Network};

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
