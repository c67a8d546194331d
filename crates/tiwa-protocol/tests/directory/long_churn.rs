//! The roles of volunteers who never leave, while 10% of the other peers are replaced each hour.

use std::collections::BTreeMap;

use rand::RngExt;
use tiwa_crypto::{onion::OnionPublicKey, vss::SHARE_COUNT};
use tiwa_protocol::directory::*;

use crate::fixture::{Fixture, advance_epoch, create_address};

const STEPS_PER_HOUR: u64 = 10;
const DEPARTURE_PROBABILITY: f64 = 0.1 / STEPS_PER_HOUR as f64;
const PEERS_PER_DESIGNATED_MACHINE: usize = 20;
const PEERS_PER_STABLE_VOLUNTEER: usize = 10;
const SHARD_COUNT: u32 = 64;

#[derive(Clone, Copy, PartialEq)]
enum PeerKind {
    Designated,
    Volunteer,
    /// A volunteer that never leaves.
    Stable,
}

/// A log that has only `AnnounceV1` announcements stays on the seniority rule.
#[derive(Clone, Copy, Debug)]
enum Rule {
    Current,
    Seniority,
}

/// The shares are means over all steps.
#[derive(Debug, Default)]
struct Outcome {
    departure_count: usize,
    authority_departure_count: usize,
    max_simultaneous_authority_departures: usize,
    max_stable_authority_count: usize,
    mean_undesignated_guard_count: f64,
    stable_share_of_undesignated_guards: f64,
    stable_share_of_guards: f64,
    stable_share_of_seats: f64,
}

impl Outcome {
    /// Lists the roles in which the stable volunteers exceed their share by 3 standard deviations.
    fn list_captured_roles(&self) -> Vec<&'static str> {
        let volunteer_share = 1.0 - 1.0 / PEERS_PER_DESIGNATED_MACHINE as f64;
        let expected = 1.0 / PEERS_PER_STABLE_VOLUNTEER as f64 / volunteer_share;
        let compute_limit =
            |count: f64| expected + 3.0 * (expected * (1.0 - expected) / count).sqrt();
        let guard_limit = compute_limit(self.mean_undesignated_guard_count);
        let seat_limit = compute_limit(f64::from(SHARD_COUNT) * SHARE_COUNT as f64);
        let roles = [
            ("authority", self.max_stable_authority_count > 0),
            ("guard", self.stable_share_of_undesignated_guards > guard_limit),
            ("seat", self.stable_share_of_seats > seat_limit),
        ];
        roles.into_iter().filter_map(|(role, is_captured)| is_captured.then_some(role)).collect()
    }
}

struct Simulation {
    fixture: Fixture,
    directory: Directory,
    rule: Rule,
    live_peers: BTreeMap<PeerId, (GroupId, PeerKind)>,
    outcome: Outcome,
}

impl Simulation {
    /// Founds a network of designated machines, and grows it until every quota is used up.
    fn new(peer_count: usize, rule: Rule, seed: u64) -> Self {
        let founder_count = peer_count / PEERS_PER_DESIGNATED_MACHINE;
        let fixture = Fixture::with_shard_count(founder_count, SHARD_COUNT, seed);
        let directory = fixture.genesis.clone();
        let founders = directory.iter_peers();
        let live_peers =
            founders.map(|(id, peer)| (id, (peer.group, PeerKind::Designated))).collect();
        let mut simulation =
            Self { fixture, directory, rule, live_peers, outcome: Outcome::default() };
        let announcements: Vec<_> = (0..founder_count as u32)
            .map(|id| simulation.sign_announcement(PeerId(id), None))
            .collect();
        simulation.apply_entries(&announcements);
        for (group_id, group) in (0..).map(GroupId).zip(simulation.directory.groups().to_vec()) {
            let quota = (peer_count / LOCAL_GROUP_COUNT) as u32;
            let change = ParameterChange::SetGroup(group_id, Group { quota, ..group });
            let decision = simulation.fixture.sign_decision(&simulation.directory, change, 6);
            simulation.apply_entries(&[decision]);
        }
        // The stable volunteers join last, so they start with the least seniority.
        let first_stable_index = peer_count - peer_count / PEERS_PER_STABLE_VOLUNTEER;
        let joiners = Vec::from_iter((founder_count..peer_count).map(|index| {
            let kind =
                if index < first_stable_index { PeerKind::Volunteer } else { PeerKind::Stable };
            (GroupId((index % LOCAL_GROUP_COUNT) as u16), kind)
        }));
        for batch in joiners.chunks(peer_count / 100) {
            simulation.directory.skip_log_time(3_600_000 / STEPS_PER_HOUR);
            simulation.add_peers(batch);
        }
        simulation
    }

    fn apply_entries(&mut self, entries: &[Entry]) {
        self.directory = advance_epoch(&self.directory, entries);
    }

    fn sign_announcement(&mut self, peer_id: PeerId, credential: Option<Credential>) -> Entry {
        let Self { fixture, directory, .. } = self;
        match self.rule {
            Rule::Current => fixture.sign_announcement(directory, peer_id, credential),
            Rule::Seniority => {
                let credential = credential.map(|value| CredentialV1(value.group, value.signature));
                let onion_key = OnionPublicKey(fixture.rng.random());
                let kind = StatementKind::AnnounceV1(onion_key, create_address(), credential);
                fixture.sign_statement(directory, peer_id, kind)
            }
        }
    }

    /// Panics if the rate limit refuses one of `joiners`.
    fn add_peers(&mut self, joiners: &[(GroupId, PeerKind)]) {
        let mut announcements = Vec::new();
        for &(group, kind) in joiners {
            let (peer_id, credential) = match (kind, self.rule) {
                (PeerKind::Designated, Rule::Current) => self.fixture.generate_joiner(group),
                _ => self.fixture.generate_volunteer(group),
            };
            self.live_peers.insert(peer_id, (group, kind));
            announcements.push(self.sign_announcement(peer_id, Some(credential)));
        }
        self.directory = self.fixture.apply_until_settled(&self.directory, &announcements);
    }

    /// An authority fails silently, and the live ones must be a quorum for the verdict. Any other
    /// peer signs a `Leave`, which has the same result with one signature instead of 9.
    fn sign_departure(&self, peer_id: PeerId) -> Entry {
        let Self { fixture, directory, .. } = self;
        if !directory.get_authorities().contains(peer_id) {
            return fixture.sign_statement(directory, peer_id, StatementKind::Leave);
        }
        let mut entry = fixture.sign_verdict(directory, Finding::Silent(peer_id), AUTHORITY_COUNT);
        if let Entry::Verdict(verdict) = &mut entry {
            verdict.attestations.retain(|signer, _| self.live_peers.contains_key(signer));
        }
        entry
    }

    fn count_authorities(&self, kind: Option<PeerKind>) -> usize {
        let members = self.directory.get_authorities().members.keys();
        members.filter(|id| self.live_peers.get(id).map(|&(_, kind)| kind) == kind).count()
    }

    /// All the departures of one step happen at once.
    fn replace_peers(&mut self) {
        let departed: Vec<_> = (self.live_peers)
            .extract_if(.., |_, (_, kind)| {
                *kind != PeerKind::Stable && self.fixture.rng.random_bool(DEPARTURE_PROBABILITY)
            })
            .collect();
        let (failed_count, outcome) = (self.count_authorities(None), &mut self.outcome);
        outcome.departure_count += departed.len();
        outcome.authority_departure_count += failed_count;
        outcome.max_simultaneous_authority_departures =
            failed_count.max(outcome.max_simultaneous_authority_departures);
        let (entries, joiners): (Vec<_>, Vec<_>) =
            departed.into_iter().map(|(id, joiner)| (self.sign_departure(id), joiner)).unzip();
        self.apply_entries(&entries);
        self.directory.skip_log_time(3_600_000 / STEPS_PER_HOUR);
        let activations = self.fixture.sign_due_activations(&self.directory);
        self.apply_entries(&activations);
        self.add_peers(&joiners);
        assert_eq!(self.count_authorities(None), 0, "a failed authority was not replaced");
    }

    fn record_roles(&mut self, weight: f64) {
        let stable_authority_count = self.count_authorities(Some(PeerKind::Stable));
        let Self { directory, live_peers, outcome, .. } = self;
        let guards = Vec::from_iter(directory.iter_peers_with_role(Role::Guard));
        assert!(guards.len() >= live_peers.len() / 8 && guards.len() <= live_peers.len() / 7);
        let count_guards =
            |kind| guards.iter().filter(|(id, _)| live_peers[id].1 == kind).count() as f64;
        let stable_count = count_guards(PeerKind::Stable);
        let undesignated_count = stable_count + count_guards(PeerKind::Volunteer);
        let stable_peers = live_peers.iter().filter(|(_, (_, kind))| *kind == PeerKind::Stable);
        let seat_count: u32 = stable_peers.map(|(&id, _)| directory.get_seat_count(id)).sum();
        outcome.max_stable_authority_count =
            stable_authority_count.max(outcome.max_stable_authority_count);
        outcome.mean_undesignated_guard_count += weight * undesignated_count;
        outcome.stable_share_of_undesignated_guards += weight * stable_count / undesignated_count;
        outcome.stable_share_of_guards += weight * stable_count / guards.len() as f64;
        outcome.stable_share_of_seats +=
            weight * f64::from(seat_count) / f64::from(SHARD_COUNT) / SHARE_COUNT as f64;
    }
}

fn simulate_churn(peer_count: usize, hour_count: u64, rule: Rule) -> Outcome {
    let (mut simulation, step_count) =
        (Simulation::new(peer_count, rule, 1), hour_count * STEPS_PER_HOUR);
    for _ in 0..step_count {
        simulation.replace_peers();
        simulation.record_roles(1.0 / step_count as f64);
    }
    println!("{peer_count} peers, {hour_count} hours, {rule:?}: {:.4?}", simulation.outcome);
    simulation.outcome
}

#[test]
fn stable_volunteers_get_no_authority_and_only_their_share_of_other_roles() {
    assert_eq!(simulate_churn(800, 36, Rule::Current).list_captured_roles(), [""; 0]);
}

#[test]
fn planted_seniority_rule_is_detected() {
    let outcome = simulate_churn(800, 36, Rule::Seniority);
    assert_eq!(outcome.list_captured_roles(), ["authority", "guard"]);
}

#[test]
#[ignore = "takes several minutes"]
fn simulate_month_at_4000_peers() {
    assert_eq!(simulate_churn(4000, 720, Rule::Current).list_captured_roles(), [""; 0]);
}

#[test]
#[ignore = "takes about a minute"]
fn simulate_seniority_rule_at_4000_peers() {
    let outcome = simulate_churn(4000, 96, Rule::Seniority);
    assert_eq!(outcome.list_captured_roles(), ["authority", "guard"]);
}
