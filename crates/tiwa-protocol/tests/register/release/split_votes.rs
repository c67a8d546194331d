//! Split votes and restarts while the directory is stalled, so that no handoff can follow.

use tiwa_protocol::release::{ReleaseDraft, ReleaseMessage, RoundMessage, count_overdue_releases};

use super::network::Network;

/// The promised 10 minutes, and a margin.
pub const FIRING_TIMEOUT_S: u64 = 630;

#[test]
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
    assert!(result.is_ok(), "the release has not fired with 9 reachable members");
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
fn second_vote_waits_for_the_deadline_of_the_unsaved_check_in() {
    let mut network = Network::start(2);
    let mut draft = network.draft_release(2);
    draft.policy.interval_ms = 400_000;
    network.write_version(Some("notes"), Some(&draft)).unwrap();
    let voters = network.list_members()[..4].to_vec();
    network.message_filter = Box::new(move |to, _| voters.contains(&to));
    wait_for_vote(&mut network);
    network.is_directory_stalled = true;
    let deadline_ms = network.get_time_ms() + draft.policy.interval_ms;
    assert!(network.check_in(0).is_err());
    network.message_filter = Box::new(|_, _| true);
    network.run_until(deadline_ms - 1000);
    assert!(network.collect(&draft).is_err());
    network.run_seconds(300);
    assert_eq!(network.collect(&draft).unwrap(), "notes");
}

/// Restarts 3 members during a stall, and runs until the release is over 10 minutes late.
pub fn restart_members_during_stall() -> (Network, ReleaseDraft) {
    let mut network = Network::start(3);
    let draft = network.set_release("notes", 2);
    network.is_directory_stalled = true;
    network.restart_unannounced(&network.list_members()[..3]);
    network.run_seconds(FIRING_TIMEOUT_S);
    (network, draft)
}

#[test]
fn release_that_waits_for_the_directory_is_counted_until_it_fires() {
    let count_releases = |network: &mut Network| {
        let (members, time_ms) = (network.list_members(), network.get_time_ms());
        members.map(|peer_id| {
            let store = &mut network.peers[peer_id.0 as usize].store;
            count_overdue_releases(store, &network.directory, time_ms).into_values().sum::<usize>()
        })
    };
    let (mut network, draft) = restart_members_during_stall();
    assert_eq!(count_releases(&mut network), [1; 9]);
    network.is_directory_stalled = false;
    network.restart_peers(&network.list_members()[..3]);
    network.run_seconds(150);
    network.assert_released(&draft, Some("notes"));
    assert_eq!(count_releases(&mut network), [0; 9]);
}
