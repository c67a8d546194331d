//! The validity and the effect of entries, without consensus.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::{hash::hash_value, vss::MemberIndex};
use tiwa_protocol::{
    directory::*,
    placement::{Placement, ShardId, compute_target_configuration, rank_peers},
};

use crate::fixture::{Fixture, advance_epoch};

const SHARD: ShardId = ShardId(0);

fn silence_peers(
    fixture: &Fixture,
    directory: &Directory,
    peer_ids: impl IntoIterator<Item = u32>,
) -> Directory {
    let sign_verdict = |id| fixture.sign_verdict(directory, Finding::Silent(PeerId(id)), 9);
    advance_epoch(directory, &peer_ids.into_iter().map(sign_verdict).collect::<Vec<_>>())
}

fn advance_seconds(directory: Directory, second_count: u32) -> Directory {
    (0..second_count).fold(directory, |directory, _| advance_epoch(&directory, &[]))
}

fn get_status(directory: &Directory, peer_id: u32) -> PeerStatus {
    directory.get_peer(PeerId(peer_id)).unwrap().status
}

#[test]
fn genesis_committees_follow_the_ranking_and_need_no_handoff() {
    let mut fixture = Fixture::with_shard_count(64, 1024, 1);
    let directory = fixture.announce_founders();
    for shard in (0..1024).map(ShardId) {
        let mut seat_counts = BTreeMap::<GroupId, u32>::new();
        let ranking =
            rank_peers(&directory, Role::Storage, &hash_value("tiwa/1/committee", &shard));
        let eligible = ranking.iter().filter(|(_, peer)| {
            *seat_counts.entry(peer.group).and_modify(|count| *count += 1).or_insert(1) <= 2
        });
        let expected: Vec<_> = eligible.take(9).map(|&(peer_id, _)| peer_id).collect();
        assert_eq!(directory.get_configuration(shard).seats.map(|seat| seat.peer_id), *expected);
    }
    // The mean is 165 seats, with a standard deviation of 12.
    assert!((8..64).all(|id| (115..215).contains(&directory.get_seat_count(PeerId(id)))));
    assert_eq!(
        directory.iter_seated_shards(PeerId(9)).count() as u32,
        directory.get_seat_count(PeerId(9))
    );
    assert_eq!(fixture.sign_due_activations(&directory), []);
}

#[test]
fn announcement_starts_one_incarnation_and_cannot_be_replayed() {
    let mut fixture = Fixture::new(16, 2);
    let directory = fixture.announce_founders();
    let mut seats = directory.get_configuration(SHARD).seats;
    let [first, second] =
        [(); 2].map(|()| fixture.sign_announcement(&directory, seats[4].peer_id, None));
    let directory = advance_epoch(&directory, std::slice::from_ref(&first));
    assert_eq!(directory.validate_entry(&first), Err(EntryError::Obsolete));
    assert_eq!(directory.validate_entry(&second), Err(EntryError::Obsolete));
    assert_eq!(directory.get_configuration(SHARD).seats, seats);
    seats[4].incarnation = 2;
    assert_eq!(compute_target_configuration(&directory, SHARD, &[]).seats, seats);
}

#[test]
fn activation_requires_the_target_committee_and_7_signatures() {
    let mut fixture = Fixture::new(32, 3);
    let directory = fixture.announce_founders();
    let active = directory.get_configuration(SHARD);
    let members = active.seats.map(|seat| seat.peer_id);
    let mut sign_activation = |omitted: &[PeerId], named: &[PeerId]| {
        let target = compute_target_configuration(&directory, SHARD, omitted);
        fixture.sign_activation(&directory, &target, named)
    };
    let find_error =
        |activation| directory.validate_entry(&Entry::Activation(activation)).unwrap_err();
    assert_eq!(
        find_error(sign_activation(&members[..3], &members[..3])),
        EntryError::WrongPlacement
    );
    assert_eq!(
        find_error(sign_activation(&members[..2], &members[..1])),
        EntryError::WrongPlacement
    );

    let valid = sign_activation(&members[..2], &members[..2]);
    let mut modified = valid.clone();
    modified.signatures.pop_first();
    assert_eq!(
        find_error(modified.clone()),
        EntryError::TooFewSignatures { actual: 6, required: 7 }
    );
    modified.signatures.insert(MemberIndex::ALL[8], valid.signatures[&MemberIndex::ALL[1]]);
    assert!(matches!(find_error(modified.clone()), EntryError::InvalidSignature(_)));
    modified.proposal.configuration.shard = ShardId(u32::MAX);
    assert_eq!(find_error(modified), EntryError::WrongPlacement);

    let competing = Entry::Activation(sign_activation(&[], &[]));
    let next = advance_epoch(&directory, &[Entry::Activation(valid.clone())]);
    assert_eq!(next.validate_entry(&competing), Err(EntryError::Obsolete));
    assert_eq!(next.get_activation(SHARD).unwrap().manifest_hash, valid.proposal.manifest_hash);
    assert_eq!(next.get_configuration(SHARD).seats[2..], active.seats[2..]);
    assert_eq!(next.get_configuration(SHARD).find_member_index(members[0]), None);
}

#[test]
fn join_and_return_respect_credential_and_quota() {
    let mut fixture = Fixture::new(16, 4);
    let directory = fixture.announce_founders();
    let (group_id, founder) = (GroupId(5), PeerId(5));
    let placement_seed = directory.get_peer(founder).unwrap().placement_seed;
    let group = Group { quota: 2, ..directory.groups()[5].clone() };
    let decision = fixture.sign_decision(&directory, ParameterChange::SetGroup(group_id, group), 6);
    let directory = advance_epoch(&directory, &[decision]);
    let (joiner, credential) = fixture.generate_joiner(group_id);
    for credential in [None, Some(Credential { group: GroupId(4), ..credential })] {
        let join = fixture.sign_announcement(&directory, joiner, credential);
        assert_eq!(directory.validate_entry(&join), Err(EntryError::UnknownPeer));
    }
    let join = fixture.sign_announcement(&directory, joiner, Some(credential));
    assert_eq!(directory.validate_entry(&join), Err(EntryError::QuotaExceeded(group_id)));

    let directory = advance_seconds(silence_peers(&fixture, &directory, [5]), 8);
    assert_eq!(get_status(&directory, 5), PeerStatus::Removed);
    let directory = advance_epoch(&directory, &fixture.sign_due_activations(&directory));
    assert_eq!(directory.get_peer(founder), None);
    let announcement = fixture.sign_announcement(&directory, founder, None);
    let joined = advance_epoch(&directory, &[join]);
    assert_eq!(joined.get_peer(joiner).unwrap().incarnation, 1);
    assert_eq!(joined.validate_entry(&announcement), Err(EntryError::QuotaExceeded(group_id)));
    let returned = advance_epoch(&directory, &[announcement]).get_peer(founder).unwrap().clone();
    assert_eq!((returned.placement_seed, returned.incarnation), (placement_seed, 2));
}

#[test]
fn verdict_requires_a_recent_quorum_and_cannot_be_replayed() {
    let mut fixture = Fixture::new(16, 5);
    let directory = fixture.announce_founders();
    let [minority, verdict] =
        [8, 9].map(|count| fixture.sign_verdict(&directory, Finding::Silent(PeerId(5)), count));
    assert_eq!(
        directory.validate_entry(&minority),
        Err(EntryError::TooFewSignatures { actual: 8, required: 9 })
    );
    assert_eq!(
        advance_seconds(directory.clone(), 11).validate_entry(&verdict),
        Err(EntryError::Obsolete)
    );
    let directory = advance_epoch(&directory, std::slice::from_ref(&verdict));
    let resume = fixture.sign_statement(&directory, PeerId(5), StatementKind::Resume);
    assert_eq!(
        advance_epoch(&directory, &[resume]).validate_entry(&verdict),
        Err(EntryError::Obsolete)
    );
}

#[test]
fn mass_silence_defers_removal_and_the_repair_of_shards_with_8_members() {
    let mut fixture = Fixture::with_shard_count(64, 256, 6);
    let directory = fixture.announce_founders();
    let directory = advance_seconds(silence_peers(&fixture, &directory, 20..24), 109);
    assert_eq!(get_status(&directory, 20), PeerStatus::Silent);
    for shard in (0..256).map(ShardId) {
        let seats = directory.get_configuration(shard).seats;
        let silent_count = seats.iter().filter(|seat| (20..24).contains(&seat.peer_id.0)).count();
        assert_eq!(
            compute_target_configuration(&directory, shard, &[]).seats != seats,
            silent_count > 1
        );
    }
    assert_eq!(get_status(&advance_seconds(directory, 1), 20), PeerStatus::Removed);
}

#[test]
fn repair_starts_at_silence_only_in_a_large_network_without_a_mass_silence() {
    for (peer_count, silent_count, is_replaced) in [(64, 1, false), (300, 6, true), (400, 9, false)]
    {
        let mut fixture = Fixture::new(peer_count, 11);
        let directory = fixture.announce_founders();
        let active = directory.get_configuration(SHARD);
        // The peers with the lowest IDs are guards, which hold no seat.
        let peer_ids = (1..silent_count).chain([active.seats[0].peer_id.0]);
        let directory = silence_peers(&fixture, &directory, peer_ids);
        let target = compute_target_configuration(&directory, SHARD, &[]);
        assert_eq!(target.seats != active.seats, is_replaced, "{peer_count} peers");
    }
}

#[test]
fn outage_of_the_directory_does_not_count_towards_removal() {
    let mut fixture = Fixture::new(16, 7);
    let directory = fixture.announce_founders();
    let directory = silence_peers(&fixture, &directory, [5]);
    let directory = directory.apply_entries(&[], directory.time_ms() + 3_600_000).unwrap();
    assert_eq!(get_status(&directory, 5), PeerStatus::Silent);
    assert_eq!(directory.apply_entries(&[], 0).unwrap().time_ms(), directory.time_ms());
}

#[test]
fn members_keep_their_seats_when_too_few_storage_peers_remain() {
    for first_removed in [3, 8, 11] {
        let mut fixture = Fixture::new(16, 8);
        let directory = fixture.announce_founders();
        let directory =
            advance_seconds(silence_peers(&fixture, &directory, first_removed..16), 120);
        for shard in (0..directory.shard_count()).map(ShardId) {
            let target = compute_target_configuration(&directory, shard, &[]);
            let members = BTreeSet::from(target.seats.map(|seat| seat.peer_id.0));
            assert!(members.len() == 9 && (3..first_removed).all(|id| members.contains(&id)));
        }
        assert_eq!(directory.get_authorities().members.len(), AUTHORITY_COUNT);
    }
}

#[test]
fn promotion_waits_for_a_spare_storage_peer_and_for_its_handoffs() {
    let mut fixture = Fixture::new(12, 9);
    let directory = fixture.announce_founders();
    assert_eq!(directory.get_authorities().get_quorum(), 9);
    let directory = advance_seconds(silence_peers(&fixture, &directory, [0]), 10);
    assert!(directory.iter_peers().all(|(_, peer)| peer.drain.is_none()));

    let (joiner, credential) = fixture.generate_volunteer(GroupId(4));
    let join = fixture.sign_announcement(&directory, joiner, Some(credential));
    let directory = advance_seconds(advance_epoch(&directory, &[join]), 5);
    assert!(!directory.get_authorities().contains(joiner));
    let (promoted_id, promoted) =
        directory.iter_peers().find(|(_, peer)| peer.drain.is_some()).unwrap();
    assert_eq!((promoted.role, promoted.drain), (Role::Storage, Some(DrainReason::Promotion)));
    let directory = advance_epoch(&directory, &fixture.sign_due_activations(&directory));
    assert_eq!(directory.get_peer(promoted_id).unwrap().role, Role::Guard);
    assert_eq!(directory.iter_seated_shards(promoted_id).count(), 0);
}

#[test]
fn group_decisions_require_two_thirds_of_the_groups() {
    let mut fixture = Fixture::new(32, 10);
    let directory = fixture.announce_founders();
    let validate_change = |change, signer_count| {
        directory.validate_entry(&fixture.sign_decision(&directory, change, signer_count))
    };
    let upgrade = ParameterChange::SetMinProtocolVersion(PROTOCOL_VERSION + 1);
    assert_eq!(
        validate_change(upgrade.clone(), 5),
        Err(EntryError::TooFewSignatures { actual: 5, required: 6 })
    );
    let zero_rate = ParameterChange::SetLinkRate(LinkRate { tick_ms: 50, cells_per_frame: 0 });
    assert!(matches!(validate_change(zero_rate, 6), Err(EntryError::InvalidChange(_))));

    let expulsion =
        ParameterChange::SetGroup(GroupId(7), Group { quota: 0, ..directory.groups()[7].clone() });
    let decision = fixture.sign_decision(&directory, expulsion, 6);
    let directory = advance_epoch(&directory, std::slice::from_ref(&decision));
    assert_eq!(directory.validate_entry(&decision), Err(EntryError::Obsolete));
    let directory = advance_epoch(&directory, &fixture.sign_due_activations(&directory));
    assert!(directory.iter_peers().all(|(_, peer)| peer.group != GroupId(7)));

    let directory = advance_epoch(&directory, &[fixture.sign_decision(&directory, upgrade, 5)]);
    let announcement = fixture.sign_announcement(&directory, PeerId(5), None);
    assert_eq!(
        directory.validate_entry(&announcement),
        Err(EntryError::UnsupportedVersion(PROTOCOL_VERSION + 1))
    );
}

#[test]
fn link_rate_with_a_zero_tick_is_refused() {
    let (genesis, rate) =
        (Fixture::new(16, 1).genesis, LinkRate { tick_ms: 0, cells_per_frame: 1 });
    for change in [ParameterChange::SetLinkRate(rate), ParameterChange::SetMaxLinkRate(rate)] {
        assert!(matches!(
            genesis.validate_parameter_change(&change),
            Err(EntryError::InvalidChange(_))
        ));
    }
}

#[test]
fn activation_may_omit_a_join_and_admits_one_only_with_its_newcomers_signature() {
    let mut fixture = Fixture::new(32, 3);
    let directory = fixture.announce_founders();
    let member = directory.get_configuration(SHARD).seats[8].peer_id;
    let departure = fixture.sign_statement(&directory, member, StatementKind::Leave);
    let directory = advance_epoch(&directory, &[departure]);
    let placement = Placement::compute(&directory, SHARD, &[]);
    assert_eq!(placement.base.seats, directory.get_configuration(SHARD).seats);
    let validate = |activation| directory.validate_entry(&Entry::Activation(activation));
    assert_eq!(validate(fixture.sign_activation(&directory, &placement.base, &[])), Ok(()));

    let target = placement.build_target(|_| true);
    let mut activation = fixture.sign_activation(&directory, &target, &[]);
    assert_eq!(validate(activation.clone()), Ok(()));
    let key = fixture.get_key(target.seats[7].peer_id);
    let signature = activation.proposal.sign(directory.network_id(), key);
    activation.signatures.insert(MemberIndex::ALL[7], signature);
    activation.signatures.remove(&MemberIndex::ALL[8]);
    assert!(matches!(validate(activation), Err(EntryError::InvalidChange(_))));
}

#[test]
fn at_most_4_of_32_peers_have_a_penalty_and_it_displaces_none_of_them() {
    let mut fixture = Fixture::new(32, 3);
    let mut directory = fixture.announce_founders();
    let mut skipped = Vec::new();
    for index in 0..6 {
        let member = directory.get_configuration(SHARD).seats[index].peer_id;
        let target = Placement::compute(&directory, SHARD, &[member]).base;
        let activation = fixture.sign_activation(&directory, &target, &[member]);
        directory = advance_epoch(&directory, &[Entry::Activation(activation)]);
        skipped.push(member);
        let penalized = skipped.iter().filter(|&&id| directory.get_penalty(id).is_some());
        assert!(penalized.eq(&skipped[index.saturating_sub(3)..]));
        for shard in (1..directory.shard_count()).map(ShardId) {
            let seats = compute_target_configuration(&directory, shard, &[]).seats;
            assert_eq!(seats, directory.get_configuration(shard).seats);
        }
    }
}
