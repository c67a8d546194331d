//! Stored votes that stall the log.

use tiwa_crypto::hash::Digest;
use tiwa_protocol::directory::*;

use crate::network::Network;

/// An earlier build accepted the precommits of the other branch, which name no parent epoch.
#[test]
#[should_panic(expected = "known issue: the log stays stalled")]
fn log_resumes_although_authorities_have_stored_votes_of_another_branch() {
    let mut network = Network::start_peers(AUTHORITY_COUNT, 1);
    network.run_for_ms(1_000);
    let rejoining = 4..AUTHORITY_COUNT;
    for index in rejoining.clone() {
        network.kill_host(index);
        network.hosts[index].is_faulty = true;
    }
    let directory = network.get_latest_epoch();
    let (epoch, epoch_hash) = (directory.epoch() + 1, Some(Digest([1; 32])));
    let ballot = Ballot { epoch, round: 0, kind: VoteKind::Precommit, epoch_hash };
    let votes = rejoining.clone().map(|index| {
        let voter = network.hosts[index].peer_id;
        let signature = ballot.sign(directory.network_id(), network.fixture.get_key(voter));
        Vote { voter, ballot, signature }
    });
    network.inject_message(0, Message::Consensus(ConsensusMessage::Votes(votes.collect())));
    network.run_for_ms(1_000);

    rejoining.for_each(|index| network.start_host(index));
    network.run_for_ms(60_000);
    assert!(network.get_latest_epoch().epoch() >= epoch, "known issue: the log stays stalled");
}
