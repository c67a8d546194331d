use std::collections::BTreeSet;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{hash::Digest, keys::RecordKeys, record::Plaintext, secret::Secret};

use super::{super::durable::load_ledger, *};
use crate::{
    directory::{LinkRate, PeerStatus, generate_local_network},
    placement::ShardId,
    register::{EncodedVersion, MemoryStore, Version},
};

const OWN_ID: PeerId = PeerId(1000);
const OWN_INDEX: MemberIndex = MemberIndex::ALL[0];

/// A newcomer that copies the fragments of index 0.
struct Newcomer {
    repair: Repair,
    budget: RepairBudget,
    store: MemoryStore,
    held: BTreeSet<u64>,
    source: Configuration,
    versions: Vec<EncodedVersion>,
    removed_peers: BTreeSet<PeerId>,
    now: MonotonicTime,
}

impl Newcomer {
    fn new(record_count: u8, content_bytes: usize) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let addresses = Vec::from_iter((1..=12).map(|port| ([127, 0, 0, 1], port).into()));
        let network = generate_local_network(&addresses, LinkRate::default(), rng);
        let source = network.genesis.verify().unwrap().get_configuration(ShardId(0));
        let deal_version = |byte| {
            let keys = RecordKeys::derive(&Secret::from_bytes([byte; 32]), &Digest([2; 32]), 0);
            let plaintext = Plaintext { name: String::new(), content: vec![byte; content_bytes] };
            let version = Version { counter: 1, random: 0 };
            EncodedVersion::deal(&keys, Some(&plaintext), version, None, source.id, rng).unwrap()
        };
        let mut newcomer = Self {
            versions: (0..record_count).map(deal_version).collect(),
            repair: Repair::default(),
            budget: RepairBudget::new(u64::MAX),
            store: MemoryStore::default(),
            held: BTreeSet::new(),
            source,
            removed_peers: BTreeSet::new(),
            now: MonotonicTime::default(),
        };
        newcomer.queue_versions();
        newcomer
    }

    fn get_target_id(&self) -> ConfigurationId {
        ConfigurationId { number: 1, ..self.source.id }
    }

    fn get_holder(&self, index: usize) -> PeerId {
        self.source.seats[index].peer_id
    }

    fn queue_versions(&mut self) {
        let held = HeldFragments { target: self.get_target_id(), numbers: &self.held };
        let fragments = self.versions.iter().map(|version| (&version.proposal, &self.source));
        let status = VersionStatus::Committed;
        self.repair.queue_missing_fragments(&mut self.store, held, OWN_INDEX, fragments, status);
    }

    fn poll_requests(&mut self) -> FragmentRequests {
        let get_status = |peer_id| match self.removed_peers.contains(&peer_id) {
            true => PeerStatus::Removed,
            false => PeerStatus::Active,
        };
        let peers = PeerStates { own_id: OWN_ID, get_status: &get_status, now: self.now };
        self.budget.set_requested_bytes(self.repair.count_requested_bytes(self.now));
        self.repair.poll_requests(&peers, &mut self.budget, &self.store)
    }

    /// Returns the indexes of the asked holders.
    fn poll_holder_indexes(&mut self) -> Vec<usize> {
        let requests = self.poll_requests();
        (0..9).filter(|&index| requests.contains_key(&self.get_holder(index))).collect()
    }

    fn get_pieces(&self, index: usize) -> Vec<Piece> {
        let version = &self.versions[0];
        let get_part = |stripe_index| version.get_part(stripe_index, MemberIndex::ALL[index]);
        (0..version.proposal.stripe_count()).map(|it| get_part(it).unwrap().piece).collect()
    }

    /// Delivers `pieces` as the first version's fragment of the holder at `index`.
    fn deliver_pieces(&mut self, index: usize, pieces: Vec<Piece>) -> Result<(), StoreError> {
        let id = FragmentId::new(&self.versions[0].proposal, MemberIndex::ALL[index]);
        let (from, target) = (self.get_holder(index), self.get_target_id());
        let destination = FragmentDestination {
            store: &mut self.store,
            active: self.source.id,
            target,
            held: &mut self.held,
        };
        let fragments = vec![(id, pieces)];
        self.repair.handle_fragments(destination, from, fragments)
    }

    fn load_own_fragment(&mut self) -> Option<Vec<Piece>> {
        let proposal = &self.versions[0].proposal;
        let (commitment, _) = proposal.get_commitments().unwrap();
        load_fragment(&mut self.store, FragmentId::new(proposal, OWN_INDEX), &commitment)
    }
}

#[test]
fn fragment_is_copied_from_the_holder_of_its_index_and_not_queued_again() {
    let mut newcomer = Newcomer::new(1, 100_000);
    assert_eq!(newcomer.poll_holder_indexes(), [0]);
    assert!(newcomer.poll_requests().is_empty() && !newcomer.repair.is_idle());
    newcomer.deliver_pieces(0, newcomer.get_pieces(0)).unwrap();
    newcomer.store.discard_unsynced_writes();
    assert_eq!(newcomer.load_own_fragment(), Some(newcomer.get_pieces(0)));
    let target = newcomer.get_target_id();
    assert_eq!((load_ledger(&mut newcomer.store, target).len(), &newcomer.held), (1, &[1].into()));
    newcomer.queue_versions();
    assert_eq!(newcomer.repair.iter_missing_fragments().count(), 0);
}

#[test]
fn fragment_of_a_removed_holder_is_rebuilt_from_5_valid_ones() {
    let mut newcomer = Newcomer::new(1, 100_000);
    newcomer.removed_peers.insert(newcomer.get_holder(0));
    assert_eq!(newcomer.poll_holder_indexes(), [1, 2, 3, 4, 5]);
    // Holder 1 sends the pieces of another index.
    for (index, content_index) in [(1, 2), (2, 2), (3, 3), (4, 4), (5, 5)] {
        newcomer.deliver_pieces(index, newcomer.get_pieces(content_index)).unwrap();
    }
    assert_eq!((newcomer.load_own_fragment(), newcomer.poll_holder_indexes()), (None, vec![6]));
    newcomer.deliver_pieces(6, newcomer.get_pieces(6)).unwrap();
    assert_eq!(newcomer.load_own_fragment(), Some(newcomer.get_pieces(0)));
}

#[test]
fn other_holders_are_asked_after_a_timeout() {
    let mut newcomer = Newcomer::new(1, 1);
    assert_eq!(newcomer.poll_holder_indexes(), [0]);
    newcomer.now = newcomer.now + TIMEOUT_STEP;
    assert_eq!(newcomer.poll_holder_indexes(), [1, 2, 3, 4, 5]);
}

#[test]
fn fragment_with_under_5_holders_is_unrepairable_until_one_sends_it() {
    let mut newcomer = Newcomer::new(1, 1);
    (0..5).for_each(|index| newcomer.deliver_pieces(index, Vec::new()).unwrap());
    assert!(newcomer.poll_requests().is_empty() && newcomer.repair.is_idle());
    assert_eq!(newcomer.repair.count_unrepairable_records(), 1);
    newcomer.deliver_pieces(0, newcomer.get_pieces(0)).unwrap();
    assert_eq!(newcomer.repair.count_unrepairable_records(), 0);
    assert_eq!(newcomer.load_own_fragment(), Some(newcomer.get_pieces(0)));
}

#[test]
fn fragment_whose_sync_failed_stays_queued() {
    let mut newcomer = Newcomer::new(1, 1);
    newcomer.store.is_sync_failing = true;
    assert!(newcomer.deliver_pieces(0, newcomer.get_pieces(0)).is_err());
    assert_eq!((newcomer.load_own_fragment(), newcomer.repair.is_idle()), (None, false));
}

#[test]
fn requests_stop_at_the_window_the_rate_limit_and_a_full_store() {
    let count_requests = |configure: fn(&mut Newcomer)| {
        let mut newcomer = Newcomer::new(12, 512 << 10);
        configure(&mut newcomer);
        newcomer.poll_requests().into_values().flatten().count()
    };
    assert_eq!(count_requests(|_| {}), 10);
    assert_eq!(count_requests(|it| it.budget = RepairBudget::new(400_000)), 2);
    assert_eq!(count_requests(|it| it.store.lacks_piece_space = true), 0);
}

#[test]
fn activation_waits_only_if_it_unseats_a_source_that_has_dealt() {
    let mut newcomer = Newcomer::new(1, 1);
    let holders = newcomer.source.seats.map(|seat| seat.peer_id);
    let delays_activation = |repair: &Repair, replaced_count| {
        let mut members = holders;
        members[..replaced_count].fill(OWN_ID);
        repair.delays_activation(members)
    };
    for (replaced_count, absent_count) in [(0, 0), (1, 1), (2, 1), (3, 3), (1, 0)] {
        newcomer.repair.set_dealers(holders[absent_count..].iter().copied().collect());
        let actual = delays_activation(&newcomer.repair, replaced_count);
        assert_eq!(actual, replaced_count > absent_count);
    }
    newcomer.deliver_pieces(0, newcomer.get_pieces(0)).unwrap();
    assert!(!delays_activation(&newcomer.repair, 1));
}

#[test]
fn shard_keeps_its_priority_until_the_fragments_have_followed_the_seats() {
    let mut newcomer = Newcomer::new(1, 1);
    for live_count in [7, 8] {
        newcomer.repair = std::mem::take(&mut newcomer.repair).into_successor(live_count);
        newcomer.queue_versions();
        assert_eq!([6, 9].map(|count| newcomer.repair.count_complete_members(count)), [6, 7]);
    }
    newcomer.deliver_pieces(0, newcomer.get_pieces(0)).unwrap();
    assert!(newcomer.poll_requests().is_empty());
    assert_eq!(newcomer.repair.count_complete_members(9), 9);
}
