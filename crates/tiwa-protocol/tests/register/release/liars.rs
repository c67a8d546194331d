//! Messages that 4 lying members can send.

use tiwa_crypto::vss::MemberIndex;
use tiwa_protocol::release::{
    Ballot, Certificate, CheckIn, CheckInKey, Delegation, ReleaseMessage, RoundMessage,
};

use super::network::Network;

const LIAR_COUNT: usize = 4;

fn build_certificate(network: &mut Network, voter_count: usize) -> Certificate {
    let header = network.saved_header.as_ref().unwrap();
    let (version, header_hash) = (header.version, Some(header.compute_hash()));
    let (configuration, record_id) = (network.get_configuration().id, network.keys.record_id());
    let ballot = Ballot { configuration, record_id, version, check_in_ms: None, header_hash };
    let votes = network.list_members().map(|id| ballot.sign(&network.peers[id.0 as usize].key));
    Certificate {
        ballot,
        votes: MemberIndex::ALL.into_iter().zip(votes).take(voter_count).collect(),
    }
}

/// Each liar sends every member all the messages of a complete round.
fn push_certificate(network: &mut Network, certificate: &Certificate) {
    let (members, ballot) = (network.list_members(), certificate.ballot);
    for (&liar, &vote) in members[..LIAR_COUNT].iter().zip(certificate.votes.values()) {
        for message in [
            RoundMessage::Due(ballot),
            RoundMessage::Vote(ballot, vote),
            RoundMessage::Certificate(certificate.clone()),
            RoundMessage::Acknowledge,
            RoundMessage::Poll,
        ] {
            for to in members {
                network.inject_message(
                    liar,
                    to,
                    ReleaseMessage::Round(ballot.record_id, message.clone()),
                );
            }
        }
    }
    network.run_seconds(1);
    let is_share = |message| matches!(message, &ReleaseMessage::Round(_, RoundMessage::Fired(..)));
    assert!(!network.sent_messages.iter().any(|(_, message)| is_share(message)));
}

#[test]
fn four_liars_can_neither_fire_early_nor_block_a_check_in() {
    let mut network = Network::start(1);
    let draft = network.set_release("notes", 3);
    let mut certificate = build_certificate(&mut network, LIAR_COUNT);
    push_certificate(&mut network, &certificate);
    let first_vote = certificate.votes[&MemberIndex::ALL[0]];
    certificate
        .votes
        .extend(MemberIndex::ALL[LIAR_COUNT..].iter().map(|&index| (index, first_vote)));
    push_certificate(&mut network, &certificate);
    network.check_in(0).unwrap();
    network.assert_released(&draft, None);
}

#[test]
fn certificate_that_is_withheld_until_a_later_configuration_does_not_count() {
    let mut network = Network::start(2);
    let draft = network.set_release("notes", 100);
    let certificate = build_certificate(&mut network, 7);
    assert!(certificate.verify(&network.get_configuration()).is_ok());
    network.run_handoff();
    network.check_in(0).unwrap();
    push_certificate(&mut network, &certificate);
    network.run_handoff();
    network.assert_released(&draft, None);
}

#[test]
fn check_in_that_the_owner_did_not_sign_postpones_nothing() {
    let mut network = Network::start(3);
    let draft = network.set_release("notes", 3);
    let members = network.list_members();
    let mut modified = CheckIn::sign(&network.keys.owner_key, 0);
    modified.time_ms = u64::MAX;
    for check_in in [modified, CheckIn::sign(&network.peers[members[0].0 as usize].key, u64::MAX)] {
        let message =
            ReleaseMessage::Round(network.keys.record_id(), RoundMessage::CheckIn(check_in));
        members.into_iter().for_each(|to| network.inject_message(members[0], to, message.clone()));
    }
    network.run_seconds(7);
    network.assert_released(&draft, Some("notes"));
}

#[test]
fn delegate_and_a_member_cannot_keep_ballots_apart_after_the_final_deadline() {
    let mut network = Network::start(3);
    let draft = network.set_release("notes", 60);
    let (owner_key, signing_key) = (&network.keys.owner_key, network.keys.read_key.clone());
    let max_time_ms = draft.policy.first_deadline_ms - draft.policy.interval_ms;
    let delegation = Delegation::sign(owner_key, signing_key.verifying_key(), max_time_ms);
    let key = CheckInKey::for_delegate(signing_key, owner_key.verifying_key(), delegation);
    network.run_until(draft.policy.first_deadline_ms - 1000);
    let (members, mut times_ms) = (network.list_members(), max_time_ms - 10_000..);
    while network.get_time_ms() < draft.policy.first_deadline_ms + 8000 {
        for (member, time_ms) in members.into_iter().zip(&mut times_ms) {
            let message = RoundMessage::CheckIn(key.sign_check_in(time_ms));
            network.inject_message(
                members[0],
                member,
                ReleaseMessage::Round(key.record_id(), message),
            );
        }
        network.run_until(network.get_time_ms() + 1);
    }
    assert_eq!(network.collect(&draft), Ok("notes".to_owned()));
}

#[test]
fn poll_gets_no_proof_of_firing_once_a_manifest_has_carried_the_delivery() {
    let mut network = Network::start(20);
    let draft = network.set_release("notes", 3);
    network.run_seconds(10);
    network.assert_released(&draft, Some("notes"));
    for expected in [true, false] {
        network.sent_messages.clear();
        let [liar, member, ..] = network.list_members();
        let poll = ReleaseMessage::Round(network.keys.record_id(), RoundMessage::Poll);
        network.inject_message(liar, member, poll);
        network.run_seconds(1);
        let is_proof =
            |message| matches!(message, &ReleaseMessage::Round(_, RoundMessage::Fired(..)));
        assert_eq!(network.sent_messages.iter().any(|(_, message)| is_proof(message)), expected);
        network.run_handoff();
    }
}
