//! A certified log under churn, without consensus, for tests and measurements. Activations are
//! unsigned, which makes it fast.

use std::{collections::BTreeMap, net::SocketAddr};

use rand::{CryptoRng, RngExt, seq::IteratorRandom};
use tiwa_crypto::{onion::OnionPublicKey, secret::Secret, signature::SigningKey};

use crate::{
    directory::{state::ShardRow, *},
    placement::{ShardId, compute_score, compute_target_configuration, derive_committee_key},
};

const START_TIME_MS: u64 = 1_800_000_000_000;
/// A due handoff is activated after a uniform delay of up to this.
const MAX_HANDOFF_S: u64 = 16;
/// A joiner can win a seat only in the shards that rank it about this high.
const MAX_SEATED_RANK: u64 = 64;

/// Draws what a peer announces.
pub struct Generators<R> {
    pub generate_address: fn(PeerId, &mut R) -> SocketAddr,
    pub generate_onion_key: fn(&mut R) -> OnionPublicKey,
}

pub struct ChurnModel<R> {
    pub rng: R,
    generators: Generators<R>,
    pub genesis: SignedGenesis,
    pub directory: Directory,
    /// The probability that an activation skips one member of its target.
    pub skip_probability: f64,
    /// By peer ID.
    pub peer_keys: Vec<SigningKey>,
    group_keys: Vec<SigningKey>,
    entries: Vec<Entry>,
    /// The Unix time of each due shard's activation.
    handoffs: BTreeMap<ShardId, u64>,
    committee_keys: Vec<u64>,
}

impl<R: CryptoRng> ChurnModel<R> {
    /// Starts with an epoch in which every founder is announced.
    pub fn start(
        peer_count: usize,
        shard_count: u32,
        generators: Generators<R>,
        mut rng: R,
    ) -> Self {
        let peer_ids = (0..peer_count as u32).map(PeerId);
        let addresses =
            Vec::from_iter(peer_ids.map(|id| (generators.generate_address)(id, &mut rng)));
        let network = generate_local_network(&addresses, LinkRate::default(), &mut rng);
        let group_keys = Vec::from_iter(network.group_seeds.iter().map(SigningKey::from_secret));
        let genesis = Genesis { shard_count, ..network.genesis.genesis }.sign(&group_keys);
        let peer_keys = network.peer_seeds.iter().map(|it| PeerKeys::from_seed(it).identity_key);
        let mut model = Self {
            rng,
            generators,
            directory: genesis.verify().unwrap(),
            genesis,
            skip_probability: 0.0,
            peer_keys: peer_keys.collect(),
            group_keys,
            entries: Vec::new(),
            handoffs: BTreeMap::new(),
            committee_keys: (0..shard_count).map(ShardId).map(derive_committee_key).collect(),
        };
        (0..peer_count as u32).for_each(|id| model.announce_peer(PeerId(id), None));
        model.advance_epoch(1000);
        model
    }

    /// Starts a new incarnation of `peer_id`.
    pub fn announce_peer(&mut self, peer_id: PeerId, credential: Option<Credential>) {
        let onion_key = (self.generators.generate_onion_key)(&mut self.rng);
        let address = (self.generators.generate_address)(peer_id, &mut self.rng);
        self.add_statement(peer_id, StatementKind::Announce { onion_key, address, credential });
    }

    pub fn add_statement(&mut self, peer_id: PeerId, kind: StatementKind) {
        let statement = Statement::sign(&self.directory, kind, &self.peer_keys[peer_id.0 as usize]);
        self.entries.push(Entry::Statement(statement));
    }

    pub fn draw_active_peers(&mut self, peer_count: usize) -> Vec<PeerId> {
        let peers = self.directory.iter_peers().filter(|(_, peer)| peer.is_reachable());
        peers.map(|(peer_id, _)| peer_id).sample(&mut self.rng, peer_count)
    }

    pub fn silence_peer(&mut self, peer_id: PeerId) {
        let (finding, directory) = (Finding::Silent(peer_id), &self.directory);
        let attestations = (directory.get_authorities().members.keys())
            .map(|&id| (id, Attestation::sign(directory, finding, &self.peer_keys[id.0 as usize])));
        self.entries
            .push(Entry::Verdict(Verdict { finding, attestations: attestations.collect() }));
    }

    /// Admits a new peer with the group and the designation of `peer_id`.
    pub fn add_successor(&mut self, peer_id: PeerId) {
        let group = self.directory.get_listed_peer(peer_id).group;
        let key = SigningKey::from_secret(&Secret::generate(&mut self.rng));
        let sign = match self.directory.is_designated(peer_id) {
            true => Credential::sign_designated,
            false => Credential::sign,
        };
        let group_key = &self.group_keys[usize::from(group.0)];
        let credential = sign(self.directory.network_id(), group, &key.verifying_key(), group_key);
        self.peer_keys.push(key);
        self.announce_peer(PeerId(self.peer_keys.len() as u32 - 1), Some(credential));
    }

    pub fn run_second(&mut self, departures_per_hour: f64) {
        self.run_epoch(1000, departures_per_hour)
    }

    /// Runs an epoch, in which each peer departs with `departures_per_hour` and rotates its onion key
    /// once in 55 minutes.
    pub fn run_epoch(&mut self, duration_ms: u64, departures_per_hour: f64) {
        let peer_time_s =
            self.directory.iter_unremoved_peers().count() as f64 * (duration_ms as f64 / 1000.0);
        let [departure_count, rotation_count] = [departures_per_hour / 3600.0, 1.0 / 3300.0]
            .map(|rate| (rate * peer_time_s + self.rng.random::<f64>()) as usize);
        let peer_ids = self.draw_active_peers(departure_count + rotation_count);
        for (index, peer_id) in peer_ids.into_iter().enumerate() {
            if index < departure_count {
                self.silence_peer(peer_id);
                self.add_successor(peer_id);
            } else {
                let onion_key = (self.generators.generate_onion_key)(&mut self.rng);
                self.add_statement(peer_id, StatementKind::RotateOnionKey(onion_key));
            }
        }
        self.advance_epoch(duration_ms);
    }

    /// Includes the valid queued entries and the activations that are due, and certifies the epoch.
    pub fn advance_epoch(&mut self, duration_ms: u64) {
        let (previous, mut entries) = (self.directory.clone(), std::mem::take(&mut self.entries));
        entries.retain(|entry| previous.validate_entry(entry).is_ok());
        let time_ms = previous.time_ms().max(START_TIME_MS) + duration_ms;
        self.directory = previous.apply_entries(&entries, time_ms).unwrap();
        let due_shards =
            Vec::from_iter(self.handoffs.extract_if(.., |_, due_ms| *due_ms <= time_ms));
        due_shards.into_iter().for_each(|(shard, _)| self.activate_target(shard));
        self.schedule_handoffs(&previous);
        self.certify_changes(&previous);
    }

    /// Completes the epoch after `previous` again, after direct changes to its tables.
    pub fn certify_changes(&mut self, previous: &Directory) {
        self.directory.describe_committees(previous);
        self.directory.complete_header();
        self.directory.certify_epoch(|peer_id| &self.peer_keys[peer_id.0 as usize]);
    }

    fn activate_target(&mut self, shard: ShardId) {
        let mut target = compute_target_configuration(&self.directory, shard, &[]);
        if self.rng.random_bool(self.skip_probability) {
            let skipped = target.seats[self.rng.random_range(..target.seats.len())].peer_id;
            target = compute_target_configuration(&self.directory, shard, &[skipped]);
        }
        if target.seats != self.directory.get_configuration(shard).seats {
            let seats = target.seats.map(|seat| (seat.peer_id, seat.incarnation));
            self.directory.set_shard(shard, ShardRow { number: target.id.number, seats });
        }
    }

    /// Schedules the shards that a change of a peer since `previous` can affect.
    fn schedule_handoffs(&mut self, previous: &Directory) {
        let describe_peer = |directory: &Directory, peer_id| {
            let candidates = directory.get_candidates();
            let is_candidate = candidates.binary_search_by_key(&peer_id, |it| it.peer_id).is_ok();
            let peer = directory.get_peer(peer_id)?;
            Some((is_candidate, peer.status, peer.incarnation.max(1)))
        };
        let directory = &self.directory;
        let max_score =
            (u64::MAX / directory.get_candidates().len() as u64).saturating_mul(MAX_SEATED_RANK);
        for (peer_id, peer) in directory.iter_peers() {
            if describe_peer(directory, peer_id) == describe_peer(previous, peer_id) {
                continue;
            }
            let seed = peer.placement_seed.to_u64();
            for (shard, &key) in (0..).map(ShardId).zip(&self.committee_keys) {
                if compute_score(key, seed) <= max_score {
                    let delay_ms = self.rng.random_range(..MAX_HANDOFF_S * 1000);
                    self.handoffs.entry(shard).or_insert(directory.time_ms() + delay_ms);
                }
            }
        }
    }
}
