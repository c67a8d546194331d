//! The rules on silence that apply with a large core.

use std::collections::BTreeMap;

use tiwa_protocol::{
    directory::{PeerStatus::*, *},
    placement::{Placement, ShardId, is_blocked_by_silence},
};

use crate::fixture::{Fixture, advance_epoch};

const PEER_COUNT: usize = 320;
const SHARD: ShardId = ShardId(0);

fn found_network() -> (Fixture, Directory) {
    let mut fixture = Fixture::new(PEER_COUNT, 1);
    let directory = fixture.announce_founders();
    (fixture, directory)
}

/// Signs the lists of `signer_count` authorities.
fn sign_lists(
    fixture: &Fixture,
    directory: &Directory,
    signer_count: usize,
    list_peers: impl Fn(usize) -> Vec<PeerId>,
) -> BTreeMap<PeerId, SilenceList> {
    let signers = directory.get_authorities().members.keys().take(signer_count).enumerate();
    let lists = signers.map(|(index, &signer)| {
        let peer_ids = list_peers(index).into_iter().collect();
        (signer, SilenceList::sign(directory, peer_ids, fixture.get_key(signer)))
    });
    lists.collect()
}

fn silence_peers(fixture: &Fixture, directory: &Directory, peer_ids: &[PeerId]) -> Directory {
    advance_epoch(
        directory,
        &[Entry::Silences(sign_lists(fixture, directory, 9, |_| peer_ids.to_vec()))],
    )
}

fn resume_peer(fixture: &Fixture, directory: &Directory, peer_id: PeerId) -> Directory {
    advance_epoch(directory, &[fixture.sign_statement(directory, peer_id, StatementKind::Resume)])
}

fn get_status(directory: &Directory, peer_id: PeerId) -> PeerStatus {
    directory.get_known_peer(peer_id).unwrap().status
}

#[test]
fn peer_is_silent_once_9_valid_and_recent_lists_name_it_and_they_cannot_be_replayed() {
    let (fixture, directory) = found_network();
    let [first, second] = [300, 301].map(PeerId);
    // The first peer is in 9 lists, and the second in 8.
    let lists = sign_lists(&fixture, &directory, 13, |index| {
        (index < 9).then_some(first).into_iter().chain((index >= 5).then_some(second)).collect()
    });
    let entry = Entry::Silences(lists.clone());
    let silenced = advance_epoch(&directory, std::slice::from_ref(&entry));
    assert_eq!([first, second].map(|id| get_status(&silenced, id)), [Silent, Active]);
    let resumed = resume_peer(&fixture, &silenced, first);
    let later = (0..10).fold(directory.clone(), |earlier, _| advance_epoch(&earlier, &[]));
    for directory in [&silenced, &resumed, &later] {
        assert_eq!(directory.validate_entry(&entry), Err(EntryError::Obsolete));
    }

    let (mut edited, mut foreign) = (lists.clone(), lists);
    edited.get_mut(&PeerId(0)).unwrap().peer_ids.insert(second);
    foreign.insert(first, SilenceList::sign(&directory, [second].into(), fixture.get_key(first)));
    for lists in [edited, foreign] {
        let result = directory.validate_entry(&Entry::Silences(lists));
        assert!(matches!(result, Err(EntryError::InvalidSignature(_))), "{result:?}");
    }
    let long_lists = sign_lists(&fixture, &directory, 9, |_| (0..513).map(PeerId).collect());
    let result = directory.validate_entry(&Entry::Silences(long_lists));
    assert!(matches!(result, Err(EntryError::InvalidChange(_))), "{result:?}");
}

#[test]
fn removal_takes_8_s_but_at_least_5_slow_epochs() {
    let (fixture, directory) = found_network();
    let silenced = silence_peers(&fixture, &directory, &[PeerId(300)]);
    for (step_ms, expected_count) in [(1000, 8), (2000, 5), (30_000, 5)] {
        let epochs = std::iter::successors(Some(silenced.clone()), |earlier| {
            earlier.apply_entries(&[], earlier.time_ms() + step_ms).ok()
        });
        let silent_count = epochs.take_while(|it| get_status(it, PeerId(300)) == Silent).count();
        assert_eq!(silent_count, expected_count, "step_ms is {step_ms}");
    }
}

#[test]
fn two_members_keep_their_seats_only_in_a_mass_silence_and_while_the_others_serve() {
    let (mut fixture, directory) = found_network();
    let members = directory.get_configuration(SHARD).seats.map(|seat| seat.peer_id);
    let count_kept_seats = |directory: &Directory| {
        let target = Placement::compute(directory, SHARD, &[]).base;
        members[..2].iter().filter(|&&member| target.find_member_index(member).is_some()).count()
    };
    let silenced = silence_peers(&fixture, &directory, &members[..2]);
    assert_eq!(count_kept_seats(&silenced), 0);
    // These are guards, which hold no seat.
    let deferred = silence_peers(&fixture, &silenced, &Vec::from_iter((20..30).map(PeerId)));
    assert_eq!(count_kept_seats(&deferred), 2);
    let restart = fixture.sign_announcement(&deferred, members[2], None);
    assert_eq!(count_kept_seats(&advance_epoch(&deferred, &[restart])), 0);
    let expired = (0..110).fold(deferred, |earlier, _| advance_epoch(&earlier, &[]));
    assert_eq!(count_kept_seats(&expired), 0);
}

#[test]
fn returning_peer_gets_a_penalty_unless_its_silence_was_one_of_many() {
    let (fixture, directory) = found_network();
    for (silent_count, has_penalty) in [(1, true), (10, false)] {
        let peer_ids = Vec::from_iter((300..300 + silent_count).map(PeerId));
        let resumed =
            resume_peer(&fixture, &silence_peers(&fixture, &directory, &peer_ids), peer_ids[0]);
        assert_eq!(resumed.get_penalty(peer_ids[0]).is_some(), has_penalty);
    }
}

#[test]
fn shard_with_a_removed_member_waits_for_2_members_of_a_mass_silence_but_not_for_1() {
    let (fixture, directory) = found_network();
    let active = directory.get_configuration(SHARD);
    let members = active.seats.map(|seat| seat.peer_id);
    let silenced = silence_peers(&fixture, &directory, &members[..1]);
    let removed = (0..8).fold(silenced, |earlier, _| advance_epoch(&earlier, &[]));
    assert_eq!(get_status(&removed, members[0]), Removed);
    for (silent_count, is_blocked) in [(1, false), (2, true)] {
        let guards = (20..30).map(PeerId);
        let peer_ids = Vec::from_iter(guards.chain(members[1..=silent_count].iter().copied()));
        let deferred = silence_peers(&fixture, &removed, &peer_ids);
        assert_eq!(is_blocked_by_silence(&deferred, &active), is_blocked);
        let expired = (0..110).fold(deferred, |earlier, _| advance_epoch(&earlier, &[]));
        assert!(!is_blocked_by_silence(&expired, &active));
    }
}
