//! Designation, the selection of authorities and guards, placement seeds and the join rate.

use std::{collections::BTreeSet, net::SocketAddr};

use tiwa_crypto::onion::OnionPublicKey;
use tiwa_protocol::directory::*;

use crate::fixture::{Fixture, advance_epoch};

/// A log whose handoffs all complete after each change.
struct Log {
    fixture: Fixture,
    directory: Directory,
}

impl Log {
    fn new(founder_count: usize) -> Self {
        let mut fixture = Fixture::with_shard_count(founder_count, 4, 1);
        Self { directory: fixture.announce_founders(), fixture }
    }

    /// Returns a log under version 3 of the rules, as an earlier build stored it.
    fn with_rules_v3(founder_count: usize, build_address: fn(PeerId) -> SocketAddr) -> Self {
        let fixture = Fixture::with_shard_count(founder_count, 4, 1);
        let announcements = fixture.genesis.iter_peers().map(|(peer_id, _)| {
            let onion_key = OnionPublicKey([peer_id.0 as u8; 32]);
            let kind = StatementKind::AnnounceV2(onion_key, build_address(peer_id), None);
            fixture.sign_statement(&fixture.genesis, peer_id, kind)
        });
        let directory = advance_epoch(&fixture.genesis, &Vec::from_iter(announcements));
        let mut log = Self { directory, fixture };
        let kind = StatementKind::StartRulesV3;
        log.apply_entry(log.fixture.sign_statement(&log.directory, PeerId(0), kind));
        log
    }

    fn apply_entry(&mut self, entry: Entry) {
        self.directory = self.fixture.apply_until_settled(&self.directory, &[entry]);
    }

    fn sign_join(&mut self, group: u16, is_designated: bool) -> (PeerId, Entry) {
        let (peer_id, credential) = match is_designated {
            true => self.fixture.generate_joiner(GroupId(group)),
            false => self.fixture.generate_volunteer(GroupId(group)),
        };
        (peer_id, self.fixture.sign_announcement(&self.directory, peer_id, Some(credential)))
    }

    fn add_peer(&mut self, group: u16, is_designated: bool) -> PeerId {
        let (peer_id, join) = self.sign_join(group, is_designated);
        self.apply_entry(join);
        peer_id
    }

    fn announce_peer(&mut self, peer_id: PeerId, credential: Option<Credential>) {
        let announcement = self.fixture.sign_announcement(&self.directory, peer_id, credential);
        self.apply_entry(announcement);
    }

    fn remove_peer(&mut self, peer_id: PeerId) {
        self.apply_entry(self.fixture.sign_statement(
            &self.directory,
            peer_id,
            StatementKind::Leave,
        ));
    }

    fn sign_designation(&self, group: u16, peer_id: PeerId, is_designated: bool) -> Entry {
        let key = self.fixture.get_key(peer_id).verifying_key();
        let group_key = &self.fixture.group_keys[usize::from(group)];
        Entry::Designation(Designation::sign(
            &self.directory,
            GroupId(group),
            key,
            is_designated,
            group_key,
        ))
    }

    fn is_authority(&self, peer_id: PeerId) -> bool {
        self.directory.get_authorities().contains(peer_id)
    }

    fn list_guards(&self) -> BTreeSet<PeerId> {
        self.directory.iter_peers_with_role(Role::Guard).map(|(peer_id, _)| peer_id).collect()
    }
}

#[test]
fn only_a_designated_machine_replaces_an_authority() {
    let mut log = Log::new(16);
    let volunteer = log.add_peer(4, false);
    for (founder, expected_count) in [(5, 3), (6, 2), (7, 1), (4, 0)] {
        assert_eq!(log.directory.count_spare_authorities(), expected_count);
        let is_irreplaceable = log.directory.is_irreplaceable_authority(PeerId(founder));
        log.remove_peer(PeerId(founder));
        assert_eq!(log.is_authority(PeerId(founder)), expected_count == 0);
        assert_eq!(is_irreplaceable, expected_count == 0);
    }
    assert!(!log.is_authority(volunteer));
    log.apply_entry(log.sign_designation(4, volunteer, true));
    assert!(log.is_authority(volunteer) && !log.is_authority(PeerId(4)));
}

#[test]
fn undesignated_founder_is_replaced_and_no_designation_can_be_replayed() {
    let (mut log, founder) = (Log::new(16), PeerId(5));
    let designation = log.sign_designation(5, founder, true);
    log.apply_entry(designation.clone());
    log.apply_entry(log.sign_designation(5, founder, false));
    log.announce_peer(founder, None);
    assert!(!log.directory.is_designated(founder) && !log.is_authority(founder));
    assert_eq!(log.directory.validate_entry(&designation), Err(EntryError::Obsolete));

    let (joiner, credential) = log.fixture.generate_joiner(GroupId(5));
    log.announce_peer(joiner, Some(credential));
    assert!(log.directory.is_designated(joiner));
    log.apply_entry(log.sign_designation(5, joiner, false));
    log.remove_peer(joiner);
    log.announce_peer(joiner, Some(credential));
    assert!(!log.directory.is_designated(joiner));
}

#[test]
fn only_the_own_group_designates_a_peer() {
    let mut log = Log::new(16);
    let (volunteer, credential) = log.fixture.generate_volunteer(GroupId(5));
    let edited = Some(Credential { is_designated: true, ..credential });
    let join = log.fixture.sign_announcement(&log.directory, volunteer, edited);
    assert_eq!(log.directory.validate_entry(&join), Err(EntryError::UnknownPeer));

    let key = log.fixture.get_key(volunteer).verifying_key();
    let other_key = &log.fixture.group_keys[4];
    let forged = Designation::sign(&log.directory, GroupId(5), key, true, other_key);
    let result = log.directory.validate_entry(&Entry::Designation(forged));
    assert!(matches!(result, Err(EntryError::InvalidSignature(_))));
    let foreign =
        Credential::sign_designated(log.directory.network_id(), GroupId(4), &key, other_key);
    for credential in [Some(credential), edited, Some(foreign)] {
        log.announce_peer(volunteer, credential);
    }
    log.apply_entry(log.sign_designation(4, volunteer, true));
    log.apply_entry(log.sign_designation(4, PeerId(5), false));
    assert!(!log.directory.is_designated(volunteer) && log.directory.is_designated(PeerId(5)));
}

#[test]
fn joiners_displace_undesignated_guards() {
    let mut log = Log::new(16);
    for id in 0..16 {
        log.apply_entry(log.sign_designation(id % 8, PeerId(id.into()), false));
    }
    let mut displacement_count = 0;
    for index in 0..24 {
        let old_guards = log.list_guards();
        let joiner = log.add_peer(index % 8, false);
        let ranking = log.directory.rank_guard_candidates();
        assert_eq!(log.list_guards(), ranking.into_iter().take(3).collect());
        assert!(log.list_guards().iter().all(|&id| log.directory.get_seat_count(id) == 0));
        displacement_count += usize::from(log.list_guards().contains(&joiner));
        log.remove_peer(joiner);
        assert_eq!(log.list_guards(), old_guards);
    }
    assert!((1..12).contains(&displacement_count), "{displacement_count}");
    let designated = BTreeSet::from([0, 1, 2].map(|group| log.add_peer(group, true)));
    assert_eq!(log.list_guards(), designated);
}

#[test]
fn displaced_guard_serves_until_its_replacement_does() {
    let mut log = Log::new(16);
    let old_guards = log.list_guards();
    for entries in [&[log.sign_designation(0, PeerId(0), false)][..], &[]] {
        log.directory = advance_epoch(&log.directory, entries);
        assert_eq!(log.list_guards(), old_guards);
    }
    log.directory = log.fixture.apply_until_settled(&log.directory, &[]);
    assert_eq!(&old_guards - &log.list_guards(), BTreeSet::from([PeerId(0)]));
    assert_eq!(log.list_guards().len(), 3);
}

#[test]
fn replacement_of_a_storage_peer_changes_no_designated_guard() {
    let mut log = Log::new(64);
    let old_guards = log.list_guards();
    log.remove_peer(PeerId(40));
    assert_eq!(log.list_guards(), old_guards);
    log.add_peer(0, true);
    assert_eq!(log.list_guards(), old_guards);
}

#[test]
fn group_cannot_take_the_guards_by_designating_all_its_peers() {
    let mut log = Log::new(256);
    let entries: Vec<_> = (0..256u16)
        .filter(|id| id % 8 != 0)
        .map(|id| log.sign_designation(id % 8, PeerId(id.into()), false))
        .collect();
    log.directory = log.fixture.apply_until_settled(&log.directory, &entries);
    // It has 4 of 32 by designation, and about an eighth of the others by hash.
    let guard_count = log.list_guards().iter().filter(|id| id.0 % 8 == 0).count();
    assert!((4..13).contains(&guard_count), "{guard_count}");
    let members = log.directory.get_authorities().members.keys();
    assert_eq!(members.filter(|id| id.0 % 8 == 0).count(), 4);
}

#[test]
fn placement_seed_comes_from_the_epoch_after_the_admission() {
    let mut log = Log::new(16);
    let (joiner, join) = log.sign_join(5, true);
    let admitted = advance_epoch(&log.directory, &[join]);
    assert!(!admitted.get_peer(joiner).unwrap().has_placement_seed());
    assert!(admitted.iter_peers_with_role(Role::Storage).all(|(id, _)| id != joiner));
    assert!(!admitted.rank_guard_candidates().contains(&joiner));
    assert_eq!(log.fixture.sign_due_activations(&admitted), []);

    let restart = log.fixture.sign_announcement(&admitted, joiner, None);
    let derive_seed = |entries: &[Entry], delay_ms| {
        let next = admitted.apply_entries(entries, admitted.time_ms() + delay_ms).unwrap();
        next.get_peer(joiner).unwrap().placement_seed
    };
    assert_ne!(derive_seed(&[], 100), derive_seed(&[], 101));
    assert_eq!(derive_seed(&[], 100), derive_seed(&[restart], 100));
}

#[test]
fn new_identities_are_rate_limited_for_each_group() {
    let mut log = Log::new(16);
    for _ in 0..16 {
        let joiner = log.add_peer(5, false);
        log.remove_peer(joiner);
    }
    // Another group, and a former peer of this one, are not limited.
    log.add_peer(4, false);
    log.announce_peer(PeerId(16), None);
    let error = Err(EntryError::JoinRateExceeded { group: GroupId(5), joins_per_hour: 8 });
    let [(_, first), (_, second)] = [(); 2].map(|()| log.sign_join(5, false));
    assert_eq!(log.directory.validate_entry(&first), error);

    log.directory.skip_log_time(3_600_000 / 8);
    log.apply_entry(first);
    assert_eq!(log.directory.validate_entry(&second), error);
}

fn list_group_peers(log: &Log, groups: std::ops::Range<u16>) -> BTreeSet<PeerId> {
    let peers = log.directory.iter_peers().filter(|(_, peer)| groups.contains(&peer.group.0));
    peers.map(|(peer_id, _)| peer_id).collect()
}

/// Without groups 2 to 4, the storage peers of this log fill only 8 seats.
fn create_log_with_all_guards_in_one_group() -> Log {
    let mut log = Log::with_rules_v3(24, |_| crate::fixture::create_address());
    let (addresses, key) = ([crate::fixture::create_address()].into(), &log.fixture.group_keys[0]);
    let list = StableAddresses::sign(&log.directory, GroupId(0), addresses, key);
    log.apply_entry(Entry::StableAddresses(list));
    assert_eq!(log.list_guards(), list_group_peers(&log, 0..1));
    log
}

#[test]
fn group_that_has_all_guards_gives_one_up_when_other_groups_leave() {
    for missing_seat_count in [1, 2] {
        let mut log = create_log_with_all_guards_in_one_group();
        let mut departing = list_group_peers(&log, 2..5);
        departing.extend(list_group_peers(&log, 5..6).into_iter().take(missing_seat_count));
        let sign_leave = |&id| log.fixture.sign_statement(&log.directory, id, StatementKind::Leave);
        let entries = Vec::from_iter(departing.iter().map(sign_leave));
        log.directory = log.fixture.apply_until_settled(&log.directory, &entries);
        let seat_count: u32 = departing.iter().map(|&id| log.directory.get_seat_count(id)).sum();
        assert_eq!(seat_count, 0, "no handoff with {missing_seat_count} missing seats");
        assert_eq!(log.list_guards().len(), 3);
    }
}

#[test]
fn last_serving_guard_is_not_demoted_for_a_seat() {
    let log = create_log_with_all_guards_in_one_group();
    let mut guards = log.list_guards();
    let last_guard = guards.pop_first().unwrap();
    let silent_peers = guards.into_iter().chain(list_group_peers(&log, 2..5));
    let sign_verdict = |id| log.fixture.sign_verdict(&log.directory, Finding::Silent(id), 9);
    let directory = advance_epoch(&log.directory, &Vec::from_iter(silent_peers.map(sign_verdict)));
    assert_eq!(directory.get_peer(last_guard).unwrap().role, Role::Guard);
}

/// Asserts that the `outage_peers` keep seats until version 4 of the rules starts, and then have none.
fn replace_peers_with_link_outages(log: &mut Log, outage_peers: &BTreeSet<PeerId>) {
    let count_seats = |log: &Log| -> u32 {
        outage_peers.iter().map(|&peer_id| log.directory.get_seat_count(peer_id)).sum()
    };
    let guards = log.list_guards();
    for &peer_id in outage_peers {
        let kind = StatementKind::SetLinkOutage(true);
        log.apply_entry(log.fixture.sign_statement(&log.directory, peer_id, kind));
    }
    assert_eq!(log.list_guards(), guards, "a stored log derives other roles");
    assert!(count_seats(log) > 0);
    let switch = log.fixture.sign_statement(&log.directory, PeerId(0), StatementKind::StartRulesV4);
    log.apply_entry(switch);
    assert_eq!(count_seats(log), 0);
    assert!(log.list_guards().is_disjoint(outage_peers));
}

#[test]
fn group_that_has_all_guards_gives_one_up_when_other_groups_lose_their_links() {
    let mut log = create_log_with_all_guards_in_one_group();
    let outage_peers = list_group_peers(&log, 2..5);
    replace_peers_with_link_outages(&mut log, &outage_peers);
    assert_eq!(log.list_guards().len(), 3);
}

#[test]
fn guards_at_stable_addresses_replace_peers_with_link_outages() {
    let build_address = |id: PeerId| SocketAddr::from(([192, 0, 2, 1], 1 + id.0 as u16));
    let mut log = Log::with_rules_v3(16, build_address);
    for (group, key) in (0..).zip(&log.fixture.group_keys) {
        let addresses = list_group_peers(&log, group..group + 1).into_iter().map(build_address);
        let list = StableAddresses::sign(&log.directory, GroupId(group), addresses.collect(), key);
        log.directory = advance_epoch(&log.directory, &[Entry::StableAddresses(list)]);
    }
    log.directory = log.fixture.apply_until_settled(&log.directory, &[]);
    assert_eq!(log.list_guards().len(), 5);
    let storage_peers = log.directory.iter_peers_with_role(Role::Storage);
    let outage_peers = storage_peers.map(|(peer_id, _)| peer_id).take(3).collect();
    replace_peers_with_link_outages(&mut log, &outage_peers);
    assert_eq!(log.list_guards().len(), 3);
}

#[test]
fn first_announcement_of_this_build_starts_the_current_rules() {
    let mut log = Log::with_rules_v3(16, |_| crate::fixture::create_address());
    let sign_earlier_announcement = |log: &Log| {
        let address = crate::fixture::create_address();
        let kind = StatementKind::AnnounceV2(OnionPublicKey([1; 32]), address, None);
        log.fixture.sign_statement(&log.directory, PeerId(1), kind)
    };
    log.apply_entry(sign_earlier_announcement(&log));
    assert!(!log.directory.has_rules_v5());

    log.announce_peer(PeerId(0), None);
    assert!(log.directory.has_rules_v5());
    let result = log.directory.validate_entry(&sign_earlier_announcement(&log));
    assert_eq!(result, Err(EntryError::Obsolete));
}
