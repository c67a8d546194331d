//! Envelopes whose feed the groups have abandoned.

use std::collections::BTreeSet;

use tiwa_protocol::{
    placement::QUORUM,
    release::{EntryState, ReleaseDraft, ReleaseMessage, feed::FeedId},
};

use super::{network::Network, split_votes::FIRING_TIMEOUT_S};

#[test]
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
    network.run_seconds(20);
    let feed = FeedId::select(&network.directory, draft.policy.envelope_hash, 0);
    network.abandon_configuration(feed.get_configuration(&network.directory).id);
    network.run_seconds(FIRING_TIMEOUT_S);
    assert_eq!(network.collect(&draft).unwrap(), "notes");
    let is_delivered = network
        .sent_messages
        .iter()
        .any(|(_, message)| matches!(message, ReleaseMessage::Deliver(..)));
    assert!(is_delivered, "no member sent the envelope again");
    let holders = network
        .sent_messages
        .iter()
        .filter(|(_, message)| matches!(message, ReleaseMessage::Entry(_, _, EntryState::Held)));
    assert!(BTreeSet::from_iter(holders.map(|(peer_id, _)| peer_id)).len() >= QUORUM);
}
