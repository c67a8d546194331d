//! Progress while faulty authorities show quorums of prevotes to single honest ones.

use std::ops::Range;

use tiwa_protocol::directory::*;

use crate::network::Network;

const FAULTY_INDEXES: Range<usize> = 9..13;
/// The second locks first and proposes first, so each proposes a lock that is older than the other's.
const VICTIM_INDEXES: [usize; 2] = [7, 4];
const MAX_ROUND_COUNT: u32 = 40;

/// Sends `ballot` from every faulty authority to the host `receiver_index`.
fn send_faulty_votes(network: &mut Network, receiver_index: usize, ballot: Ballot) {
    for voter in FAULTY_INDEXES.map(|index| PeerId(index as u32)) {
        let key = network.fixture.get_key(voter).clone();
        let signature = ballot.sign(network.fixture.genesis.network_id(), &key);
        let votes = ConsensusMessage::Votes(vec![Vote { voter, ballot, signature }]);
        let bytes = Envelope::new(&network.epochs[&(ballot.epoch - 1)], Message::Consensus(votes))
            .to_bytes();
        network.call_node(receiver_index, |node, now| {
            node.handle_message(key.verifying_key(), &bytes, now)
        });
    }
}

/// Whenever only one victim prevotes for a block, the faulty authorities make it alone lock on that.
fn count_rounds_with_hidden_locks(message_filter: fn(usize, &Message) -> bool) -> u32 {
    let mut network = Network::start_peers(16, 9);
    FAULTY_INDEXES.for_each(|index| network.kill_host(index));
    network.message_filter = message_filter;
    let (epoch, mut round, mut lock_count) = (network.get_latest_epoch().epoch() + 1, 0, 0);
    while network.get_latest_epoch().epoch() < epoch && round < MAX_ROUND_COUNT {
        assert!(network.now.0.as_secs() < 1000, "round {round} does not end");
        network.run_for_ms(10);
        let prevotes = VICTIM_INDEXES.map(|index| {
            let key = (PeerId(index as u32), epoch, round, VoteKind::Prevote);
            network.checker.ballots.get(&key).copied()
        });
        let [Some(first), Some(second)] = prevotes else { continue };
        let is_split = first != second;
        for index in 0..FAULTY_INDEXES.start {
            let position = VICTIM_INDEXES.iter().position(|&victim| is_split && victim == index);
            let epoch_hash = position.and_then(|position| prevotes[position]?.epoch_hash);
            send_faulty_votes(&mut network, index, Ballot { epoch_hash, ..first });
            let precommit = Ballot { kind: VoteKind::Precommit, epoch_hash: None, ..first };
            send_faulty_votes(&mut network, index, precommit);
        }
        lock_count += usize::from(is_split);
        round += 1;
    }
    assert!(lock_count > 0);
    assert_eq!(network.checker.violations, []);
    round
}

/// A faulty first proposer has the same effect.
fn omit_first_proposal(receiver_index: usize, message: &Message) -> bool {
    receiver_index != VICTIM_INDEXES[0]
        || !matches!(
            message,
            Message::Consensus(ConsensusMessage::Proposal(Proposal { round: 0, .. }))
        )
}

#[test]
fn alternating_hidden_locks_do_not_stop_the_log() {
    let round_count = count_rounds_with_hidden_locks(omit_first_proposal);
    println!("{round_count} rounds");
    assert!(round_count < AUTHORITY_COUNT as u32);
}

#[test]
fn planted_loss_of_every_lock_message_lets_them_stop_it() {
    let round_count = count_rounds_with_hidden_locks(|receiver_index, message| {
        omit_first_proposal(receiver_index, message)
            && !matches!(message, Message::Consensus(ConsensusMessage::Lock(..)))
    });
    assert_eq!(round_count, MAX_ROUND_COUNT);
}
