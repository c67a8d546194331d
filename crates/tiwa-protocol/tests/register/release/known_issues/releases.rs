//! Releases that fire late, fire after a cancellation, or reach no recipient.

use tiwa_protocol::release::{ReleaseDraft, ReleaseMessage, RoundMessage, feed::FeedId};

use crate::release::network::Network;

/// The promised 10 minutes, and a margin.
const FIRING_TIMEOUT_S: u64 = 630;

#[test]
#[should_panic(expected = "known issue: the release has not fired")]
fn split_votes_fire_within_10_minutes_while_the_directory_is_stalled() {
    let mut network = Network::start(1);
    let draft = network.set_release("notes", 2);
    // Only these members learn that 7 agree, so the others still accept the check-in.
    let voters = network.list_members()[..4].to_vec();
    network.message_filter = Box::new(move |to, _| voters.contains(&to));
    wait_for_vote(&mut network);
    network.is_directory_stalled = true;
    assert!(network.check_in(0).is_err());
    network.message_filter = Box::new(|_, _| true);
    network.run_seconds(FIRING_TIMEOUT_S);
    let result = network.collect(&draft);

    network.is_directory_stalled = false;
    network.run_seconds(300);
    network.assert_released(&draft, Some("notes"));
    assert!(result.is_ok(), "known issue: the release has not fired with 9 reachable members");
}

fn wait_for_vote(network: &mut Network) {
    let deadline_ms = network.get_time_ms() + FIRING_TIMEOUT_S * 1000;
    let is_vote =
        |message: &_| matches!(message, &ReleaseMessage::Round(_, RoundMessage::Vote(..)));
    while !network.sent_messages.iter().any(|(_, message)| is_vote(message)) {
        assert!(network.get_time_ms() < deadline_ms, "no member has voted");
        network.run_until(network.get_time_ms() + 100);
    }
}

#[test]
#[should_panic(expected = "known issue: no member sent the envelope again")]
fn envelope_of_a_lost_feed_is_delivered_again() {
    let mut network = Network::start_with_size(1, 36, 16);
    let record_members = network.list_members();
    let list_feed_members = |network: &Network, draft: &ReleaseDraft| {
        let feed = FeedId { period: 0, lane: (draft.policy.envelope_hash.0[0] % 16).into() };
        feed.get_configuration(&network.directory).seats.map(|seat| seat.peer_id)
    };
    let mut candidates = (0..100).map(|_| {
        let draft = network.draft_release(2);
        (list_feed_members(&network, &draft), draft)
    });
    let (feed_members, draft) = candidates
        .find(|(members, _)| members.iter().filter(|id| record_members.contains(id)).count() <= 2)
        .expect("some feed shares at most 2 members with the record");
    network.write_version(Some("notes"), Some(&draft)).unwrap();
    network.run_seconds(30);
    network.assert_released(&draft, Some("notes"));

    for peer_id in feed_members {
        network.peers[peer_id.0 as usize].store = Default::default();
    }
    network.sent_messages.clear();
    network.restart_peers(&feed_members);
    network.run_seconds(FIRING_TIMEOUT_S);
    assert_eq!(network.collect(&draft).unwrap(), "notes");
    let is_delivered = network
        .sent_messages
        .iter()
        .any(|(_, message)| matches!(message, ReleaseMessage::Deliver(..)));
    assert!(is_delivered, "known issue: no member sent the envelope again");
}

#[test]
#[should_panic(expected = "known issue: the cancelled release has fired")]
fn rollback_of_only_the_stores_revives_no_release() {
    let mut network = Network::start(1);
    let draft = network.set_release("notes", 30);
    let snapshots: Vec<_> = network.peers.iter().map(|peer| peer.store.clone()).collect();
    network.write_version(Some("notes"), None).unwrap();
    for (peer, snapshot) in network.peers.iter_mut().zip(snapshots) {
        peer.store = snapshot;
    }
    network.restart_peers(&network.list_members());
    network.run_seconds(300);
    assert!(network.collect(&draft).is_err(), "known issue: the cancelled release has fired");
}
