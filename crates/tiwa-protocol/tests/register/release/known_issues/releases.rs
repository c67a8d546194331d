//! Releases that fire late, fire against their owner's request, or reach no recipient.

use tiwa_protocol::{
    register::OperationError,
    release::{
        ReleaseDraft, ReleaseMessage,
        feed::{FeedCursor, FeedId},
    },
};

use crate::release::{
    feed_capacity::{generate_envelopes, inject_entry},
    network::Network,
    split_votes::{FIRING_TIMEOUT_S, restart_members_during_stall},
};

#[test]
#[should_panic(expected = "known issue: the cancelled release has fired")]
fn rollback_that_nobody_can_prove_revives_no_release() {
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

#[test]
#[should_panic(expected = "known issue: the release has not fired")]
fn release_fires_within_10_minutes_after_restarts_while_the_directory_is_stalled() {
    let (mut network, draft) = restart_members_during_stall();
    assert!(network.collect(&draft).is_ok(), "known issue: the release has not fired");
}

#[test]
#[should_panic(expected = "known issue: the release fired without a grace period")]
fn guards_that_send_heartbeats_but_serve_no_owner_cause_a_grace_period() {
    let mut network = Network::start(1);
    network.set_release("notes", 15);
    network.request_filter = Box::new(|_, _| false);
    for _ in 0..30 {
        network.deliver_cover_circuits(&network.list_members());
        network.run_seconds(1);
    }
    network.request_filter = Box::new(|_, _| true);
    assert!(network.check_in(0).is_ok(), "known issue: the release fired without a grace period");
}

#[test]
#[should_panic(expected = "known issue: the owner changed the fired record")]
fn fired_record_in_an_unconfirmed_shard_cannot_be_changed() {
    let mut network = Network::start(1);
    let draft = network.set_release("notes", 2);
    let members = network.list_members();
    let snapshots = members.map(|peer_id| network.peers[peer_id.0 as usize].store.clone());
    network.run_seconds(10);
    network.assert_released(&draft, Some("notes"));
    for (index, (peer_id, snapshot)) in members.into_iter().zip(snapshots).enumerate() {
        network.peers[peer_id.0 as usize].store =
            if index < 5 { snapshot } else { Default::default() };
    }
    network.restart_peers(&members);
    network.run_seconds(60);
    assert!(matches!(network.read_record(), Err(OperationError::Unconfirmed(..))));
    let result = network.write_version(Some("other"), None);
    assert!(result.is_err(), "known issue: the owner changed the fired record");
}

#[test]
#[should_panic(expected = "known issue: no feed has the envelope")]
fn envelope_is_delivered_after_other_releases_have_filled_its_feeds() {
    let mut network = Network::start(1);
    let (members, mut envelopes) = (network.list_members(), generate_envelopes());
    let mut recipients = members;
    recipients.sort();
    for _ in 0..2 {
        for (&to, envelope) in recipients[..2].iter().cycle().zip(envelopes.by_ref().take(2048)) {
            inject_entry(
                &mut network,
                to,
                (FeedId { period: 0, lane: 0 }, envelope),
                [&members[..5]; 2],
            );
        }
        network.run_seconds(20);
    }
    let draft = network.set_release("notes", 1);
    network.run_seconds(FIRING_TIMEOUT_S);
    assert_eq!(network.collect(&draft).unwrap(), "notes");
    let (envelopes, _) = network.scan_feeds(&mut FeedCursor::default());
    assert!(envelopes.contains(&draft.envelope), "known issue: no feed has the envelope");
}

#[test]
#[should_panic(expected = "known issue: no member sent the envelope again")]
fn envelope_of_a_lost_feed_is_delivered_again_without_an_abandonment() {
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
