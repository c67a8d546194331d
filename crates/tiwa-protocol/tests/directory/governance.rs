//! Founding by separate groups, and revocations.

use tiwa_protocol::directory::*;

use crate::fixture::{Fixture, advance_epoch};

const GROUP: GroupId = GroupId(5);
const MEMBER: PeerId = PeerId(5);

fn sign_revocation(fixture: &Fixture, group: GroupId, signer: GroupId, peer_id: PeerId) -> Entry {
    let (network_id, key) = (fixture.genesis.network_id(), fixture.get_key(peer_id));
    let group_key = &fixture.group_keys[usize::from(signer.0)];
    Entry::Revocation(Revocation::sign(network_id, group, key.verifying_key(), group_key))
}

#[test]
fn revoked_peer_is_removed_after_its_handoffs_and_cannot_return() {
    let mut fixture = Fixture::new(16, 1);
    let directory = fixture.announce_founders();
    let revocation = sign_revocation(&fixture, GROUP, GROUP, MEMBER);
    let directory = advance_epoch(&directory, std::slice::from_ref(&revocation));
    assert_eq!(directory.validate_entry(&revocation), Err(EntryError::Obsolete));
    let restart = fixture.sign_announcement(&directory, MEMBER, None);
    let directory = advance_epoch(&directory, &[restart]);
    let peer = directory.get_peer(MEMBER).unwrap();
    assert_eq!((peer.status, peer.drain), (PeerStatus::Active, Some(DrainReason::Departure)));

    let directory = advance_epoch(&directory, &fixture.sign_due_activations(&directory));
    assert_eq!(directory.get_peer(MEMBER), None);
    let announcement = fixture.sign_announcement(&directory, MEMBER, None);
    assert_eq!(directory.validate_entry(&announcement), Err(EntryError::Revoked));
}

#[test]
fn revoked_peer_that_was_removed_with_seats_returns_only_to_hand_them_off() {
    let mut fixture = Fixture::new(16, 2);
    let directory = fixture.announce_founders();
    let verdict = fixture.sign_verdict(&directory, Finding::Silent(MEMBER), 9);
    let directory = advance_epoch(&directory, &[verdict]);
    let directory = (0..8).fold(directory, |directory, _| advance_epoch(&directory, &[]));
    assert_eq!(directory.get_peer(MEMBER).unwrap().status, PeerStatus::Removed);
    let directory = advance_epoch(&directory, &[sign_revocation(&fixture, GROUP, GROUP, MEMBER)]);
    let announcement = fixture.sign_announcement(&directory, MEMBER, None);
    let directory = advance_epoch(&directory, &[announcement]);
    let directory = advance_epoch(&directory, &fixture.sign_due_activations(&directory));
    assert_eq!(directory.get_peer(MEMBER), None);
}

#[test]
fn revocation_cancels_an_unused_credential() {
    let mut fixture = Fixture::new(16, 3);
    let directory = fixture.announce_founders();
    let (joiner, credential) = fixture.generate_joiner(GROUP);
    let directory = advance_epoch(&directory, &[sign_revocation(&fixture, GROUP, GROUP, joiner)]);
    let join = fixture.sign_announcement(&directory, joiner, Some(credential));
    assert_eq!(directory.validate_entry(&join), Err(EntryError::Revoked));
}

#[test]
fn group_cannot_revoke_the_peer_of_another_group() {
    let mut fixture = Fixture::new(16, 4);
    let (directory, other_group) = (fixture.announce_founders(), GroupId(4));
    let forged = sign_revocation(&fixture, GROUP, other_group, MEMBER);
    assert!(matches!(directory.validate_entry(&forged), Err(EntryError::InvalidSignature(_))));
    let revocation = sign_revocation(&fixture, other_group, other_group, MEMBER);
    assert_eq!(advance_epoch(&directory, &[revocation]).get_peer(MEMBER).unwrap().drain, None);
}

#[test]
fn no_load_raises_the_link_rate_above_the_maximum_that_the_groups_set() {
    let mut fixture = Fixture::new(16, 6);
    let mut directory = fixture.announce_founders();
    let decide_change = |directory: &Directory, change| {
        advance_epoch(directory, &[fixture.sign_decision(directory, change, 6)])
    };
    let report_saturation = |directory: &Directory| {
        let finding = Finding::HighDemand(u32::MAX);
        fixture.sign_verdict(directory, finding, 9)
    };
    let [low_rate, high_rate] = [60, 100].map(LinkRate::select_step);
    directory = decide_change(&directory, ParameterChange::SetMaxLinkRate(high_rate));
    directory = advance_epoch(&directory, &[report_saturation(&directory)]);
    assert_eq!(directory.link_rate(), high_rate);
    assert_eq!(directory.validate_entry(&report_saturation(&directory)), Err(EntryError::Obsolete));
    directory = decide_change(&directory, ParameterChange::SetMaxLinkRate(low_rate));
    assert_eq!(directory.link_rate(), low_rate);
    directory = decide_change(&directory, ParameterChange::SetLinkRate(high_rate));
    assert_eq!(directory.get_link_rate_range(), [high_rate; 2]);
    let change = ParameterChange::SetMaxLinkRate(low_rate);
    assert!(directory.validate_parameter_change(&change).is_err());
}

#[test]
fn assembler_cannot_choose_roles_or_placement_seeds() {
    let directory = Fixture::new(16, 5).genesis;
    let mut profiles: Vec<_> = (directory.groups().iter().cloned())
        .map(|group| GroupProfile { group, peers: Vec::new() })
        .collect();
    for (_, &PeerInfo { identity_key, address, group, .. }) in directory.iter_peers() {
        profiles[usize::from(group.0)].peers.push(BootstrapPeer { identity_key, address });
    }
    let genesis = Genesis::assemble(profiles.clone(), 16, LinkRate::default());
    assert_eq!(genesis.check_requirements(), Ok(()));
    assert!(genesis.extract_profiles().unwrap().contains(&profiles[0]));
    profiles.reverse();
    assert_eq!(Genesis::assemble(profiles, 16, LinkRate::default()), genesis);

    let mut modified = genesis.clone();
    modified.peers[15].placement_seed.0[0] ^= 1;
    assert_eq!(modified.extract_profiles(), None);
    let mut modified = genesis;
    modified.peers[15].role = Role::Guard;
    assert_eq!(modified.extract_profiles(), None);
}
