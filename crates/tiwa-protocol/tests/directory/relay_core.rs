//! The selection of relays, the leaves' exits, and the links and rates that follow from them.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::SliceRandom;
use tiwa_protocol::{
    directory::*,
    link::LinkPurpose,
    overlay::{AssignedLink, Topology},
    placement::ShardId,
};

use crate::fixture::{Fixture, advance_epoch};

struct Log {
    fixture: Fixture,
    directory: Directory,
}

impl Log {
    /// Founds a network in which the first `designated_count` peers, guards first, are designated.
    fn new(peer_count: usize, designated_count: u32) -> Self {
        let mut fixture = Fixture::with_genesis(peer_count, 1, |genesis| Genesis {
            shard_count: 32,
            designated_count,
            ..genesis
        });
        let directory = fixture.announce_founders();
        Self { directory: fixture.apply_until_settled(&directory, &[]), fixture }
    }

    fn apply_entries(&mut self, entries: &[Entry]) {
        self.directory = self.fixture.apply_until_settled(&self.directory, entries);
        while self.directory.count_proven_standbys() < self.list_standbys().len() {
            self.directory = self.fixture.apply_until_settled(&self.directory, &[]);
        }
    }

    fn sign_verdict(&self, finding: Finding) -> Entry {
        self.fixture.sign_verdict(&self.directory, finding, 9)
    }

    /// Derives one epoch.
    fn apply_verdicts(&mut self, create_finding: fn(PeerId) -> Finding, peer_ids: &[PeerId]) {
        let verdicts = peer_ids.iter().map(|&peer_id| self.sign_verdict(create_finding(peer_id)));
        self.directory = advance_epoch(&self.directory, &Vec::from_iter(verdicts));
    }

    fn is_valid_finding(&self, finding: Finding) -> bool {
        self.directory.validate_entry(&self.sign_verdict(finding)).is_ok()
    }

    fn list_standbys(&self) -> Vec<PeerId> {
        self.directory.iter_standby_relays().collect()
    }

    fn add_peers(&mut self, groups: impl Iterator<Item = u16>, is_designated: bool) {
        let sign_join = |group| {
            let (peer_id, credential) = match is_designated {
                true => self.fixture.generate_joiner(GroupId(group)),
                false => self.fixture.generate_volunteer(GroupId(group)),
            };
            self.fixture.sign_announcement(&self.directory, peer_id, Some(credential))
        };
        let joins: Vec<_> = groups.map(sign_join).collect();
        self.apply_entries(&joins);
    }

    fn apply_statements(&mut self, peer_ids: &[PeerId], kind: StatementKind) {
        let sign = |&peer_id| self.fixture.sign_statement(&self.directory, peer_id, kind);
        self.apply_entries(&Vec::from_iter(peer_ids.iter().map(sign)));
    }

    fn list_relays(&self) -> Vec<PeerId> {
        self.directory.iter_relays().map(|(peer_id, _)| peer_id).collect()
    }

    fn list_leaves(&self) -> Vec<PeerId> {
        let peer_ids = self.directory.iter_peers().map(|(peer_id, _)| peer_id);
        peer_ids.filter(|&id| self.directory.get_peer_class(id) == Some(PeerClass::Leaf)).collect()
    }

    fn count_seated_relays(&self) -> usize {
        self.directory
            .iter_relays()
            .filter(|&(id, _)| self.directory.get_seat_count(id) > 0)
            .count()
    }

    fn count_designated_relays(&self) -> usize {
        self.directory.iter_relays().filter(|&(id, _)| self.directory.is_designated(id)).count()
    }

    fn count_relays_by_group(&self) -> Vec<usize> {
        let mut counts = vec![0; LOCAL_GROUP_COUNT];
        self.directory.iter_relays().for_each(|(_, peer)| counts[usize::from(peer.group.0)] += 1);
        counts
    }

    /// Returns each link as its dialling end and its accepting end, which must agree on it.
    fn list_links(&self) -> BTreeSet<([PeerId; 2], LinkPurpose)> {
        let (topology, mut ends) =
            (Topology::new(&self.directory), [BTreeSet::new(), BTreeSet::new()]);
        for (peer_id, _) in self.directory.iter_peers() {
            for link in topology.list_links(&self.directory, peer_id) {
                let (mut pair, index) = ([link.remote_id, peer_id], usize::from(link.is_outgoing));
                pair.rotate_left(index);
                ends[index].insert((pair, link.purpose));
            }
        }
        let [accepted, dialled] = ends;
        assert_eq!(accepted, dialled);
        dialled
    }

    #[track_caller]
    fn assert_leaves_are_balanced(&self) {
        let (topology, mut leaf_counts) = (Topology::new(&self.directory), BTreeMap::new());
        for leaf in self.list_leaves() {
            let exits = BTreeSet::from_iter(topology.iter_linked_relays(leaf));
            assert_eq!(exits.len(), EXIT_COUNT);
            exits.into_iter().for_each(|exit| *leaf_counts.entry(exit).or_insert(0) += 1);
        }
        let mean_count = (EXIT_COUNT * self.list_leaves().len()).div_ceil(topology.relay_count());
        assert!(
            leaf_counts.values().all(|&count| count <= mean_count * 9 / 8 + 1),
            "{leaf_counts:?}"
        );
    }
}

#[test]
fn large_network_has_designated_relays_without_seats_and_leaves_with_exits_in_other_groups() {
    let log = Log::new(1200, 150 + 147);
    assert_eq!((log.list_relays().len(), log.count_designated_relays()), (133, 133));
    assert!(log.count_relays_by_group().iter().all(|count| (16..=17).contains(count)));
    assert!(log.list_relays().iter().all(|&relay| log.directory.get_seat_count(relay) == 0));
    assert!((0..32).all(|shard| log.directory.get_configuration(ShardId(shard)).id.number == 0));
    assert_eq!(log.directory.count_missing_relay_machines(), 0);
    log.assert_leaves_are_balanced();
    let topology = Topology::new(&log.directory);
    for leaf in log.list_leaves() {
        let peers = topology.iter_linked_relays(leaf).chain([leaf]);
        let groups = BTreeSet::from_iter(peers.map(|id| log.directory.get_peer(id).unwrap().group));
        assert_eq!(groups.len(), 1 + EXIT_COUNT);
    }
    let links = log.list_links();
    let count_links = |purpose| links.iter().filter(|link| link.1 == purpose).count();
    let counts = [LinkPurpose::Core, LinkPurpose::Leaf, LinkPurpose::Entry].map(count_links);
    assert_eq!(counts, [(133 * 12 - 12) / 2, (1050 - 133) * EXIT_COUNT, 150 * 64]);
}

#[test]
fn silent_relay_is_replaced_in_the_same_epoch_and_no_other_link_changes() {
    let mut log = Log::new(320, 40 + 35);
    let (relays, links) = (log.list_relays(), log.list_links());
    let verdict = log.fixture.sign_verdict(&log.directory, Finding::Silent(relays[7]), 9);
    log.directory = advance_epoch(&log.directory, &[verdict]);
    let replacement = log.list_relays()[7];
    assert!(replacement != relays[7] && log.directory.is_designated(replacement));
    assert_eq!(log.directory.list_new_relays(), [replacement]);
    assert_eq!(advance_epoch(&log.directory, &[]).list_new_relays(), []);
    let new_links = log.list_links();
    let is_affected = |ends: &[PeerId; 2]| ends.contains(&relays[7]) || ends.contains(&replacement);
    assert!(links.symmetric_difference(&new_links).all(|(ends, _)| is_affected(ends)));
}

#[test]
fn stalled_relays_change_places_with_standbys_and_no_seat_moves() {
    let mut log = Log::new(320, 40 + 35);
    let (relays, standbys) = (log.list_relays(), log.list_standbys());
    assert!(standbys.len() == 4 && standbys.iter().all(|&id| log.directory.is_designated(id)));
    log.apply_verdicts(Finding::Stalled, &relays[..5]);
    assert_eq!(BTreeSet::from_iter(&log.list_relays()[..4]), BTreeSet::from_iter(&standbys));
    assert_eq!(BTreeSet::from_iter(&log.list_standbys()), BTreeSet::from_iter(&relays[..4]));
    // The fifth keeps its position, and circuits avoid it.
    assert!(
        log.list_relays()[4] == relays[4] && !Topology::new(&log.directory).is_routable(relays[4])
    );
    log.apply_entries(&[]);
    assert!(log.directory.iter_peers().all(|(_, peer)| peer.is_routable()));
    assert!((0..32).all(|shard| log.directory.get_configuration(ShardId(shard)).id.number == 0));
}

#[test]
fn relay_that_stalls_again_within_10_minutes_leaves_the_core() {
    for (interval_ms, remains_standby) in [(0, false), (600_000, true)] {
        let mut log = Log::new(320, 40 + 35);
        let relay = log.list_relays()[0];
        log.apply_verdicts(Finding::Stalled, &[relay]);
        log.apply_entries(&[]);
        log.directory.skip_log_time(interval_ms);
        log.apply_entries(&[]);
        log.apply_verdicts(Finding::Stalled, &[relay]);
        assert_eq!(log.list_standbys().contains(&relay), remains_standby);
    }
}

#[test]
fn surplus_designated_machines_are_standbys_whose_use_moves_no_seat() {
    let mut log = Log::new(320, 40 + 41);
    assert_eq!(log.list_standbys().len(), 10);
    log.apply_verdicts(Finding::Silent, &log.list_relays()[..6]);
    log.apply_entries(&[]);
    assert_eq!((log.count_designated_relays(), log.list_standbys().len()), (31, 4));
    assert!((0..32).all(|shard| log.directory.get_configuration(ShardId(shard)).id.number == 0));
}

#[test]
fn standbys_replace_relays_during_a_mass_silence() {
    let mut log = Log::new(320, 40 + 35);
    let (relays, standbys) = (log.list_relays(), log.list_standbys());
    log.apply_verdicts(
        Finding::Silent,
        &[&relays[..6], &standbys[..1], &log.list_leaves()[200..]].concat(),
    );
    assert!(standbys[1..].iter().all(|standby| log.list_relays().contains(standby)));
    assert!(log.directory.iter_relays().all(|(_, relay)| relay.is_routable()));
    assert_eq!((log.list_relays().len(), log.list_standbys().len()), (31, 4));
}

#[test]
fn one_slow_relay_is_replaced_in_10_s_and_only_by_a_standby_that_has_passed_its_probation() {
    let mut log = Log::new(320, 40 + 35);
    let (relays, standbys) = (log.list_relays(), log.list_standbys());
    let run_epochs =
        |log: &mut Log, count| (0..count).for_each(|_| log.apply_verdicts(Finding::Slow, &[]));
    log.apply_verdicts(Finding::Slow, &relays[..1]);
    assert!(standbys.contains(&log.list_relays()[0]));
    run_epochs(&mut log, 8);
    assert!(!log.is_valid_finding(Finding::Slow(relays[1])));
    run_epochs(&mut log, 2);
    assert!(log.is_valid_finding(Finding::Slow(relays[1])));
    log.apply_verdicts(Finding::Silent, &log.list_standbys());
    let standbys = log.list_standbys();
    run_epochs(&mut log, 8);
    assert!(!log.is_valid_finding(Finding::Slow(relays[1])));
    run_epochs(&mut log, 2);
    log.apply_verdicts(Finding::Slow, &relays[1..2]);
    assert!(standbys.contains(&log.list_relays()[1]));
}

#[test]
fn promoted_leaves_keep_their_seats_and_hand_them_off_one_at_a_time() {
    let mut log = Log::new(320, 40 + 35);
    for relays in log.list_relays()[..8].chunks(4) {
        log.apply_verdicts(Finding::Silent, relays);
        log.apply_entries(&[]);
    }
    assert!((0..32).all(|shard| log.directory.get_configuration(ShardId(shard)).id.number == 0));
    let seated_count = log.count_seated_relays();
    assert!(seated_count >= 2);
    for expected_count in (0..seated_count).rev() {
        log.directory.skip_log_time(280_000);
        log.apply_entries(&[]);
        assert_eq!(log.count_seated_relays(), expected_count);
    }
}

#[test]
fn findings_demote_no_plain_leaf_and_at_most_a_third_of_the_core() {
    for create_finding in [Finding::Slow, Finding::Stalled] {
        let mut log = Log::new(320, 40 + 35);
        assert!(!log.is_valid_finding(create_finding(log.list_leaves()[100])));
        for relay in log.list_relays() {
            if log.is_valid_finding(create_finding(relay)) {
                log.apply_verdicts(create_finding, &[relay]);
            }
            if create_finding(relay) == Finding::Slow(relay) {
                log.directory.skip_log_time(10_000);
                log.apply_entries(&[]);
            }
        }
        assert_eq!(log.directory.iter_peers().filter(|(_, peer)| peer.is_slow()).count(), 10);
    }
}

/// Returns the mean share of positions that a random tenth of the peers holds, at first and after
/// `round_count` rounds of 10 s. In each, every other relay or standby that `is_accused` by its
/// number of hostile neighbours and of all neighbours gets each finding that is valid.
fn measure_hostile_share(
    peer_count: usize,
    round_count: usize,
    is_accused: fn(usize, usize) -> bool,
) -> [f64; 2] {
    const DRAW_COUNT: u32 = 10;
    let guard_count = peer_count / 8;
    let designated_count = guard_count + compute_designated_target(peer_count - guard_count);
    let mut log = Log::new(peer_count, designated_count as u32);
    let (start, mut shares) = (log.directory.clone(), [0.0; 2]);
    let mut classes = Vec::from_iter((0..peer_count as u32).map(|index| index % DRAW_COUNT));
    classes.shuffle(&mut log.fixture.rng);
    for draw_index in 0..DRAW_COUNT {
        let is_hostile = |peer_id: &PeerId| classes[peer_id.0 as usize] == draw_index;
        let compute_share = |log: &Log| {
            let relays = log.directory.iter_relays().filter(|(_, relay)| relay.is_routable());
            let relays = Vec::from_iter(relays.map(|(peer_id, _)| peer_id));
            relays.iter().filter(|id| is_hostile(id)).count() as f64 / relays.len() as f64
        };
        log.directory = start.clone();
        shares[0] += compute_share(&log) / f64::from(DRAW_COUNT);
        for _ in 0..round_count {
            for peer_id in [log.list_standbys(), log.list_relays()].concat() {
                let topology = Topology::new(&log.directory);
                let neighbors = Vec::from_iter(topology.iter_linked_relays(peer_id));
                let hostile_count = neighbors.iter().filter(|id| is_hostile(id)).count();
                if !is_hostile(&peer_id)
                    && is_accused(hostile_count, neighbors.len())
                    && let Some(create_finding) = [Finding::Slow, Finding::Stalled]
                        .into_iter()
                        .find(|create_finding| log.is_valid_finding(create_finding(peer_id)))
                {
                    log.apply_verdicts(create_finding, &[peer_id]);
                }
            }
            log.directory.skip_log_time(9000);
            log.directory = advance_epoch(&log.directory, &[]);
        }
        shares[1] += compute_share(&log) / f64::from(DRAW_COUNT);
    }
    println!(
        "{peer_count} peers: the hostile share goes from {:.3} to {:.3}",
        shares[0], shares[1]
    );
    shares
}

#[test]
fn hostile_tenth_that_accuses_every_neighbour_gains_under_1_percent_of_the_positions() {
    let [before, after] = measure_hostile_share(320, 6, |count, total| 2 * count > total);
    assert!(after < before + 0.01);
}

#[test]
#[ignore = "a measurement"]
fn measure_hostile_share_of_positions() {
    for peer_count in [320, 4000] {
        measure_hostile_share(peer_count, 6, |count, total| 2 * count > total);
    }
    // It can slow down any honest machine, for example by a flood.
    measure_hostile_share(320, 12, |_, _| true);
}

#[test]
fn churn_changes_no_link_of_other_leaves() {
    let mut log = Log::new(320, 40 + 35);
    for round in 0..10 {
        let links = log.list_links();
        let departed = Vec::from_iter(log.list_leaves().into_iter().skip(10 + round).step_by(60));
        log.apply_statements(&departed, StatementKind::Leave);
        log.add_peers(0..departed.len() as u16, false);
        let (new_links, leaves) = (log.list_links(), log.list_leaves());
        let closed_links = links.difference(&new_links);
        assert!(closed_links.into_iter().all(|([leaf, _], _)| !leaves.contains(leaf)));
        log.assert_leaves_are_balanced();
    }
}

#[test]
fn volunteers_relay_only_until_designated_machines_join_and_those_do_not_become_guards() {
    let mut log = Log::new(64, 8);
    assert_eq!((log.list_relays().len(), log.count_designated_relays()), (13, 0));
    assert_eq!(log.directory.count_missing_relay_machines(), 15);
    log.add_peers((0..8).cycle().take(15), true);
    assert_eq!((log.list_relays().len(), log.count_designated_relays()), (13, 13));
    assert_eq!(log.directory.count_missing_relay_machines(), 0);
    log.assert_leaves_are_balanced();
}

#[test]
fn group_that_designates_many_peers_gets_half_more_than_an_even_share() {
    let mut log = Log::new(64, 8);
    log.add_peers(std::iter::repeat_n(3, 16), true);
    assert_eq!((log.count_relays_by_group()[3], log.count_designated_relays()), (3, 3));
}

#[test]
fn core_grows_with_its_supply_and_shrinks_only_well_below_it() {
    let mut log = Log::new(320, 40 + 20);
    assert_eq!((log.list_relays().len(), log.count_designated_relays()), (13, 13));
    log.add_peers((4..8).chain(0..8).chain(0..3), true);
    assert_eq!((log.list_relays().len(), log.count_designated_relays()), (31, 31));
    for _ in 0..31 {
        log.directory.skip_log_time(280_000);
        log.apply_entries(&[]);
    }
    assert_eq!(log.count_seated_relays(), 0);
    log.assert_leaves_are_balanced();
    log.apply_statements(&log.list_relays()[..8], StatementKind::Leave);
    assert_eq!((log.list_relays().len(), log.count_designated_relays()), (31, 27));
    log.apply_statements(&log.list_relays()[8..16], StatementKind::Leave);
    assert_eq!((log.list_relays().len(), log.count_designated_relays()), (13, 13));
    log.assert_leaves_are_balanced();
}

#[test]
fn large_network_without_designated_machines_still_bounds_the_links_of_a_relay() {
    let log = Log::new(800, 13);
    assert_eq!((log.list_relays().len(), log.count_designated_relays()), (31, 0));
    log.assert_leaves_are_balanced();
}

#[test]
fn peer_with_low_caps_relays_only_if_no_other_can() {
    for (peer_count, remains_relay) in [(16, true), (24, false)] {
        let mut log = Log::new(peer_count, 0);
        let relay = log.list_relays()[0];
        log.apply_statements(&[relay], StatementKind::SetRelayRefusal(true));
        assert_eq!(log.list_relays().contains(&relay), remains_relay);
        let withdrawal = StatementKind::SetRelayRefusal(false);
        let withdrawal = log.fixture.sign_statement(&log.directory, relay, withdrawal);
        assert_eq!(log.directory.validate_entry(&withdrawal), Err(EntryError::Obsolete));
    }
}

#[test]
fn both_ends_of_a_link_agree_on_its_rates() {
    let level = LinkRate { tick_ms: 20, cells_per_frame: 4 };
    for (peer_count, expected_cell_count) in [(12, 8), (16, 6), (64, 11), (320, 35), (4000, 15)] {
        let topology = Topology::new(&Fixture::new(peer_count, 1).genesis);
        let describe_ends = |purpose| {
            [true, false].map(|is_outgoing| {
                let link = AssignedLink { remote_id: PeerId(0), purpose, is_outgoing };
                let padding = link.describe_padding(&topology, level).unwrap();
                [padding.send_rate, padding.receive_rate].map(|rate| rate.cells_per_frame)
            })
        };
        assert_eq!(describe_ends(LinkPurpose::Leaf), [[4, 3], [3, 4]]);
        assert_eq!(describe_ends(LinkPurpose::Core), [[expected_cell_count; 2]; 2]);
    }
}
