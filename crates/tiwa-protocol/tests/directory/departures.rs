//! Peers that learn of a revocation or an expulsion long after it.

use std::sync::Arc;

use tiwa_crypto::onion::OnionPublicKey;
use tiwa_protocol::{directory::*, time::MonotonicTime};

use crate::fixture::{Fixture, START_TIME_MS, advance_epoch, create_address};

/// Starts `peer_id` without records or a credential, and gives it `directory`.
fn evaluate_membership(
    fixture: &mut Fixture,
    directory: &Directory,
    peer_id: PeerId,
) -> Membership {
    let config = NodeConfig {
        identity_key: fixture.get_key(peer_id).clone(),
        address: create_address(),
        onion_key: OnionPublicKey([1; 32]),
        credential: None,
        join_ticket: None,
        bootstrap_keys: Vec::new(),
    };
    let (genesis, now) = (Arc::new(fixture.genesis.clone()), MonotonicTime::default());
    let mut node =
        DirectoryNode::new(config, genesis, &[], START_TIME_MS, now, &mut fixture.rng).unwrap();
    let mut directory = directory.clone();
    directory.certify_epoch(|id| fixture.get_key(id));
    let envelope = Envelope::new(&directory, directory.create_update_message(0).unwrap());
    node.handle_message(fixture.get_key(PeerId(0)).verifying_key(), &envelope.to_bytes(), now);
    assert_eq!(node.get_directory().epoch(), directory.epoch());
    node.get_membership()
}

#[test]
fn founder_that_is_no_longer_a_former_peer_returns_unless_it_is_revoked() {
    let mut fixture = Fixture::with_shard_count(200, 1, 1);
    let mut directory = fixture.announce_founders();
    // The second batch finds the list of former peers at its limit.
    for ids in [60..200, 50..60] {
        let departures: Vec<_> = ids
            .map(|id| fixture.sign_statement(&directory, PeerId(id), StatementKind::Leave))
            .collect();
        directory = fixture.apply_until_settled(&directory, &departures);
    }
    let peer_id = (50..200).map(PeerId).find(|&id| directory.get_known_peer(id).is_none()).unwrap();
    let PeerInfo { group, identity_key, .. } = *fixture.genesis.get_peer(peer_id).unwrap();

    let other_group = GroupId((group.0 + 1) % LOCAL_GROUP_COUNT as u16);
    let refusal = Membership::Refused(EntryError::Revoked);
    for (group, expected) in [(other_group, Membership::Announcing), (group, refusal)] {
        let group_key = &fixture.group_keys[usize::from(group.0)];
        let revocation = Revocation::sign(directory.network_id(), group, identity_key, group_key);
        let directory = advance_epoch(&directory, &[Entry::Revocation(revocation)]);
        let membership = evaluate_membership(&mut fixture, &directory, peer_id);
        assert_eq!(membership, expected);
    }
    let announcement = fixture.sign_announcement(&directory, peer_id, None);
    let directory = advance_epoch(&directory, &[announcement]);
    let (new_id, peer) = directory.find_peer(&identity_key).unwrap();
    assert_eq!((peer.group, directory.is_designated(new_id)), (group, true));
}

#[test]
fn removed_member_of_an_expelled_group_returns_only_to_hand_off_its_seats() {
    let mut fixture = Fixture::new(16, 1);
    let (directory, peer_id) = (fixture.announce_founders(), PeerId(15));
    let verdict = fixture.sign_verdict(&directory, Finding::Silent(peer_id), 9);
    let mut directory = advance_epoch(&directory, &[verdict]);
    directory.skip_log_time(60_000);
    let directory = advance_epoch(&directory, &[]);
    let PeerInfo { group: group_id, status, .. } = *directory.get_peer(peer_id).unwrap();
    assert!(status == PeerStatus::Removed && directory.get_seat_count(peer_id) > 0);
    let group = Group { quota: 0, ..directory.groups()[usize::from(group_id.0)].clone() };
    let decision = fixture.sign_decision(&directory, ParameterChange::SetGroup(group_id, group), 8);
    let directory = advance_epoch(&directory, &[decision]);

    let announcement = fixture.sign_announcement(&directory, peer_id, None);
    assert_eq!(directory.validate_entry(&announcement), Ok(()));
    let directory = fixture.apply_until_settled(&directory, &[announcement]);
    assert_eq!(directory.get_seat_count(peer_id), 0);
    let announcement = fixture.sign_announcement(&directory, peer_id, None);
    assert_eq!(directory.validate_entry(&announcement), Err(EntryError::UnknownGroup(group_id)));
}
