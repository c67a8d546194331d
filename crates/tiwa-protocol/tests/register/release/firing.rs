//! Deadlines, check-ins, races, handoffs and restarts, with honest members.

use std::collections::BTreeSet;

use rand::RngExt;
use tiwa_protocol::{
    register::{
        Operation, OperationError, Precondition, ReadHint, ReadOperation, Request, WriteOperation,
    },
    release::{ReleaseMessage, RoundMessage, StatusOperation},
};

use super::network::Network;

#[test]
fn release_fires_once_at_its_deadline_and_freezes_the_record() {
    let (mut network, content) = (Network::start(1), "x".repeat(200_000));
    let draft = network.set_release(&content, 10);
    network.run_until(draft.policy.first_deadline_ms - 1000);
    network.assert_released(&draft, None);
    assert!(
        !network.sent_messages.iter().any(|(_, sent)| matches!(sent, ReleaseMessage::Round(..)))
    );
    network.run_seconds(7);
    for _ in 0..2 {
        network.assert_released(&draft, Some(&content));
        let read = network.read_record().unwrap();
        let release = read.release.unwrap();
        assert!(release.is_fired && release.note.as_ref() == Some(draft.note()));
        let (keys, hint) = (network.keys.clone(), ReadHint::KnownVersion(read.version.unwrap()));
        let refresh = ReadOperation::new(
            keys,
            network.get_configuration(),
            hint,
            network.now,
            &mut network.rng,
        );
        assert!(network.run_operation(refresh).unwrap().release.unwrap().is_fired);
        let fired = OperationError::Fired(read.version.unwrap());
        assert_eq!(network.check_in(0), Err(fired.clone()));
        assert_eq!(network.write_version(Some("other"), None), Err(fired.clone()));
        assert_eq!(network.write_version(None, None), Err(fired));
        network.sent_messages.clear();
        network.run_handoff();
        network.run_seconds(3);
        assert!(network.sent_messages.is_empty(), "a delivered release was delivered again");
    }
}

#[test]
fn check_in_survives_handoffs_whatever_the_device_clock_and_a_query_postpones_nothing() {
    for (seed, clock_error_ms) in [(2, 0), (3, -86_400_000), (4, 1_800_000)] {
        let mut network = Network::start(seed);
        let draft = network.set_release("notes", 20);
        network.run_seconds(15);
        let expected_time_ms = network.get_time_ms();
        let time_ms = network.check_in(clock_error_ms).unwrap();
        assert_eq!(time_ms, expected_time_ms);
        network.run_handoff();
        network.run_handoff();
        network.run_until(time_ms + 19_000);
        let query =
            StatusOperation::new(network.keys.clone(), network.get_configuration(), network.now);
        assert_eq!(network.run_operation(query).unwrap().check_in_ms, Some(time_ms));
        network.assert_released(&draft, None);
        network.run_seconds(7);
        network.assert_released(&draft, Some("notes"));
    }
}

#[test]
fn cancelled_deleted_and_replaced_releases_never_fire() {
    let mut network = Network::start(5);
    let mut drafts = Vec::new();
    for content in [Some("kept"), None] {
        drafts.push(network.set_release("notes", 3));
        network.write_version(content, None).unwrap();
        network.check_in(0).unwrap();
        network.run_seconds(10);
    }
    drafts.push(network.set_release("first", 3));
    let latest = network.set_release("second", 3);
    network.run_seconds(10);
    network.assert_released(&latest, Some("second"));
    drafts.iter().for_each(|draft| network.assert_released(draft, None));
}

#[test]
fn saved_operation_and_firing_exclude_each_other_at_the_deadline() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..30 {
        let mut network = Network::start(seed);
        let mut draft = network.draft_release(2);
        draft.policy.interval_ms = 3_600_000;
        network.write_version(Some("notes"), Some(&draft)).unwrap();
        // Only the members that receive `Due` or `Vote` vote.
        let voter_count = [0, 2, 4, 7, 9][seed as usize % 5];
        let voters = network.list_members()[..voter_count].to_vec();
        network.message_filter = Box::new(move |to, _| voters.contains(&to));
        let delay_ms = network.rng.random_range(100..600);
        network.run_until(draft.policy.first_deadline_ms + delay_ms);
        network.message_filter = Box::new(|_, _| true);
        if seed % 2 == 0 {
            network.restart_peers(&network.list_members()[..2]);
        }
        let is_saved = match seed % 3 {
            0 => network.check_in(0).is_ok(),
            1 => network.write_version(Some("kept"), None).is_ok(),
            _ => network.write_version(None, None).is_ok(),
        };
        network.run_seconds(50);
        let is_fired =
            network.read_record().unwrap().release.is_some_and(|release| release.is_fired);
        assert!(!(is_saved && is_fired), "seed {seed}");
        network.assert_released(&draft, is_fired.then_some("notes"));
        assert_eq!(network.check_in(0).is_err(), is_fired, "seed {seed}: votes were not cleared");
        outcomes.insert((is_saved, is_fired));
    }
    assert_eq!(outcomes.len(), 3, "the seeds must cover saved, fired and split outcomes");
}

#[test]
fn members_that_missed_a_commit_or_a_check_in_catch_up_without_a_handoff() {
    let mut network = Network::start(6);
    let members = network.list_members();
    network.request_filter = Box::new(move |to, request| match request {
        Request::Commit(_) => !members[..2].contains(&to),
        Request::CheckIn { .. } => !members[2..4].contains(&to),
        _ => true,
    });
    let draft = network.set_release("notes", 10);
    let time_ms = network.check_in(0).unwrap();
    network.paused_peers.extend(&members[7..]);
    network.run_until(time_ms + 9000);
    network.assert_released(&draft, None);
    network.run_seconds(15);
    network.assert_released(&draft, Some("notes"));
    assert_eq!(network.get_configuration().id.number, 0);
}

#[test]
fn four_rolled_back_members_do_not_undo_a_check_in_or_a_firing() {
    let mut network = Network::start(7);
    let draft = network.set_release("notes", 200);
    let members = network.list_members();
    let old_stores = members.map(|peer_id| network.peers[peer_id.0 as usize].store.clone());
    let roll_back = |network: &mut Network| {
        for (peer_id, store) in members[..4].iter().zip(&old_stores) {
            network.peers[peer_id.0 as usize].store = store.clone();
        }
        network.restart_peers(&members[..4]);
    };
    network.run_seconds(60);
    let time_ms = network.check_in(0).unwrap();
    roll_back(&mut network);
    network.run_until(time_ms + 199_000);
    network.assert_released(&draft, None);
    network.run_seconds(7);
    roll_back(&mut network);
    network.run_seconds(10);
    assert!(matches!(network.check_in(0), Err(OperationError::Fired(_))));
    network.assert_released(&draft, Some("notes"));
}

#[test]
fn power_cut_keeps_the_deadline_and_gives_the_owner_two_minutes() {
    for is_checking_in in [false, true] {
        let mut network = Network::start(8);
        let mut draft = network.draft_release(10);
        draft.policy.interval_ms = 3_600_000;
        network.write_version(Some("notes"), Some(&draft)).unwrap();
        network.paused_peers.extend(network.list_members());
        network.run_seconds(60);
        network.paused_peers.clear();
        network.restart_peers(&network.list_members());
        network.run_seconds(115);
        network.assert_released(&draft, None);
        assert!(!is_checking_in || network.check_in(0).is_ok());
        network.run_seconds(15);
        network.assert_released(&draft, (!is_checking_in).then_some("notes"));
    }
}

#[test]
fn handoff_carries_an_unacknowledged_certificate_and_an_undelivered_envelope() {
    let filters: [fn(&ReleaseMessage) -> bool; 2] = [
        |message| {
            matches!(
                message,
                ReleaseMessage::Round(_, RoundMessage::Due(_) | RoundMessage::Vote(..))
            )
        },
        |message| !matches!(message, ReleaseMessage::Deliver(..)),
    ];
    for filter in filters {
        let mut network = Network::start(9);
        network.message_filter = Box::new(move |_, message| filter(message));
        let draft = network.set_release("notes", 1);
        network.run_seconds(5);
        network.restart_peers(&network.list_members());
        network.message_filter = Box::new(|_, _| true);
        network.run_seconds(10);
        network.assert_released(&draft, Some("notes"));
    }
}

#[test]
fn certificate_outranks_a_later_commit_that_two_members_hold() {
    for is_carried in [false, true] {
        let mut network = Network::start(10);
        let draft = network.set_release("notes", 2);
        let members = network.list_members();
        network.request_filter = Box::new(move |to, request| {
            !matches!(request, Request::Commit(_)) || members[..2].contains(&to)
        });
        network.message_filter = Box::new(move |_, message| match message {
            ReleaseMessage::Round(
                _,
                RoundMessage::Commit(_) | RoundMessage::Certificate(_) | RoundMessage::Acknowledge,
            ) => !is_carried,
            _ => true,
        });
        assert!(network.write_version(Some("cancelled"), None).is_err());
        network.request_filter = Box::new(|_, _| true);
        if is_carried {
            // No member has fired, so all 9 still deal their shares of the later version.
            network.run_handoff();
            network.run_seconds(3);
        }
        for _ in 0..2 {
            network.assert_released(&draft, Some("notes"));
            assert!(network.read_record().unwrap().release.unwrap().is_fired);
            network.run_handoff();
        }
    }
}

#[test]
fn write_that_most_members_staged_before_the_firing_reports_it() {
    for staged_count in 5..=6 {
        let mut network = Network::start(1);
        let draft = network.set_release("notes", 2);
        let (keys, configuration) = (network.keys.clone(), network.get_configuration());
        let version = network.saved_header.as_ref().unwrap().version;
        let precondition = Precondition::NotNewerThan(Some(version));
        let (now, rng) = (network.now, &mut network.rng);
        let mut deletion =
            WriteOperation::new(keys, configuration, None, precondition, now, rng).unwrap();
        let members = network.list_members();
        network.request_filter = Box::new(move |to, _| members[..staged_count].contains(&to));
        let requests = deletion.poll_requests(network.now);
        network.deliver_requests(&mut deletion, requests);
        network.run_seconds(10);
        network.request_filter = Box::new(move |to, _| members[..7].contains(&to));
        assert_eq!(network.run_operation(deletion).map(drop), Err(OperationError::Fired(version)));
        network.assert_released(&draft, Some("notes"));
    }
}
