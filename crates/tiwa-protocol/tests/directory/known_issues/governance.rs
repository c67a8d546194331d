//! Ways around the groups' decisions, and around random placement.

use tiwa_crypto::vss::THRESHOLD;
use tiwa_protocol::{directory::*, placement::ShardId};

use crate::{
    client_sync::sync_client,
    fixture::{Fixture, advance_epoch},
};

#[test]
#[should_panic(expected = "known issue: the rollback undid the revocation")]
fn revocation_survives_a_proven_rollback() {
    let mut fixture = Fixture::new(16, 1);
    let snapshot = fixture.announce_founders();
    let PeerInfo { group, identity_key, .. } = *snapshot.get_peer(PeerId(15)).unwrap();
    let group_key = &fixture.group_keys[usize::from(group.0)];
    let revocation = Revocation::sign(snapshot.network_id(), group, identity_key, group_key);
    let mut lost = advance_epoch(&snapshot, &[Entry::Revocation(revocation)]);
    lost.certify_epoch(|id| fixture.get_key(id));
    let device_view = sync_client(&lost, &fixture.genesis);
    assert!(device_view.is_revoked(group, identity_key));

    let restored = snapshot.apply_entries(&[], snapshot.time_ms() + 3_600_000).unwrap();
    let proof = restored.find_rollback_proof(&device_view).unwrap();
    let restored = advance_epoch(&restored, &[proof.into()]);
    let is_revoked = restored.is_revoked(group, identity_key);
    assert!(is_revoked, "known issue: the rollback undid the revocation");
}

/// Each group replaces the joiners that get no seat, within its limit of new identities.
#[test]
#[should_panic(expected = "known issue: 3 groups took")]
fn three_groups_cannot_take_a_chosen_shard() {
    let mut fixture = Fixture::with_shard_count(48, 1, 1);
    let mut directory = fixture.announce_founders();
    let groups = [0, 1, 2].map(GroupId);
    let count_seats = |directory: &Directory| {
        let seats = directory.get_configuration(ShardId(0)).seats;
        let members = seats.iter().map(|seat| directory.get_peer(seat.peer_id).unwrap());
        members.filter(|peer| groups.contains(&peer.group)).count()
    };
    assert!(count_seats(&directory) < THRESHOLD);
    for group in groups.repeat(64) {
        // Each group may admit 8 new identities an hour.
        directory.skip_log_time(3_600_000 / 8 / groups.len() as u64);
        let (peer_id, credential) = fixture.generate_volunteer(group);
        let announcement = fixture.sign_announcement(&directory, peer_id, Some(credential));
        directory = fixture.apply_until_settled(&directory, &[announcement]);
        if directory.get_seat_count(peer_id) == 0 {
            let departure = fixture.sign_statement(&directory, peer_id, StatementKind::Leave);
            directory = fixture.apply_until_settled(&directory, &[departure]);
        }
    }
    let seat_count = count_seats(&directory);
    assert!(seat_count < THRESHOLD, "known issue: 3 groups took {seat_count} seats");
}
