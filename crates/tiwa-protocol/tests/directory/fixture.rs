//! The keys of a generated network, and entries signed with them.

use std::net::SocketAddr;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{
    hash::Digest, onion::OnionPublicKey, secret::Secret, signature::SigningKey, vss::MemberIndex,
};
use tiwa_protocol::{
    directory::*,
    placement::{Configuration, Placement, QUORUM, ShardId, compute_target_configuration},
};

pub const START_TIME_MS: u64 = 1_800_000_000_000;

pub struct Fixture {
    pub rng: ChaCha8Rng,
    pub genesis: Directory,
    /// Indexed by peer ID, provided that peers join in the order of `generate_joiner` calls.
    pub peer_keys: Vec<SigningKey>,
    pub group_keys: Vec<SigningKey>,
}

pub fn create_address() -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 1], 40_000))
}

/// Applies `entries` in an epoch one second after `directory`.
pub fn advance_epoch(directory: &Directory, entries: &[Entry]) -> Directory {
    directory.apply_entries(entries, directory.time_ms().max(START_TIME_MS) + 1000).unwrap()
}

impl Fixture {
    pub fn new(peer_count: usize, seed: u64) -> Self {
        Self::with_shard_count(peer_count, 16, seed)
    }

    pub fn with_shard_count(peer_count: usize, shard_count: u32, seed: u64) -> Self {
        Self::with_genesis(peer_count, seed, |genesis| Genesis { shard_count, ..genesis })
    }

    pub fn with_genesis(peer_count: usize, seed: u64, edit: impl Fn(Genesis) -> Genesis) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let addresses = vec![create_address(); peer_count];
        let network = generate_local_network(&addresses, LinkRate::default(), &mut rng);
        let group_keys: Vec<_> = network.group_seeds.iter().map(SigningKey::from_secret).collect();
        let text = edit(network.genesis.genesis).sign(&group_keys).to_toml();
        let genesis = SignedGenesis::from_toml(&text).unwrap().verify().unwrap();
        let peer_keys =
            network.peer_seeds.iter().map(|seed| PeerKeys::from_seed(seed).identity_key);
        Self { rng, genesis, peer_keys: peer_keys.collect(), group_keys }
    }

    pub fn get_key(&self, peer_id: PeerId) -> &SigningKey {
        &self.peer_keys[peer_id.0 as usize]
    }

    /// Generates the key and the credential of a designated machine.
    pub fn generate_joiner(&mut self, group: GroupId) -> (PeerId, Credential) {
        self.generate_peer(group, true)
    }

    pub fn generate_volunteer(&mut self, group: GroupId) -> (PeerId, Credential) {
        self.generate_peer(group, false)
    }

    fn generate_peer(&mut self, group: GroupId, is_designated: bool) -> (PeerId, Credential) {
        let sign_credential =
            if is_designated { Credential::sign_designated } else { Credential::sign };
        let key = SigningKey::from_secret(&Secret::generate(&mut self.rng));
        let group_key = &self.group_keys[usize::from(group.0)];
        let credential =
            sign_credential(self.genesis.network_id(), group, &key.verifying_key(), group_key);
        self.peer_keys.push(key);
        (PeerId(self.peer_keys.len() as u32 - 1), credential)
    }

    pub fn sign_statement(
        &self,
        directory: &Directory,
        peer_id: PeerId,
        kind: StatementKind,
    ) -> Entry {
        Entry::Statement(Statement::sign(directory, kind, self.get_key(peer_id)))
    }

    pub fn sign_announcement(
        &mut self,
        directory: &Directory,
        peer_id: PeerId,
        credential: Option<Credential>,
    ) -> Entry {
        let onion_key = OnionPublicKey(self.rng.random());
        let kind = StatementKind::Announce { onion_key, address: create_address(), credential };
        self.sign_statement(directory, peer_id, kind)
    }

    /// Returns the epoch in which every founding peer is announced.
    pub fn announce_founders(&mut self) -> Directory {
        let genesis = self.genesis.clone();
        let entries: Vec<_> = genesis
            .iter_peers()
            .map(|(id, _)| self.sign_announcement(&genesis, id, None))
            .collect();
        advance_epoch(&genesis, &entries)
    }

    pub fn sign_verdict(
        &self,
        directory: &Directory,
        finding: Finding,
        signer_count: usize,
    ) -> Entry {
        let signers = directory.get_authorities().members.keys().take(signer_count);
        let attestations =
            signers.map(|&id| (id, Attestation::sign(directory, finding, self.get_key(id))));
        Entry::Verdict(Verdict { finding, attestations: attestations.collect() })
    }

    pub fn sign_decision(
        &self,
        directory: &Directory,
        change: ParameterChange,
        signer_count: u16,
    ) -> Entry {
        let mut decision = GroupDecision::new(directory, change);
        for (group, key) in (0..signer_count).map(GroupId).zip(&self.group_keys) {
            decision.add_signature(directory.network_id(), group, key);
        }
        Entry::GroupDecision(decision)
    }

    pub fn sign_activation(
        &mut self,
        directory: &Directory,
        target: &Configuration,
        skipped: &[PeerId],
    ) -> Activation {
        let proposal = ActivationProposal::new(
            target,
            skipped.to_vec(),
            Digest(self.rng.random()),
            directory.epoch(),
        );
        let mut joins = Placement::compute(directory, target.id.shard, skipped).joins;
        joins.retain(|_, _| directory.has_rules_v5());
        let mut signers = MemberIndex::ALL;
        signers.sort_by_key(|index| !joins.contains_key(index));
        let signatures = signers[..QUORUM.max(joins.len())].iter().map(|&index| {
            let key = self.get_key(target.get_seat(index).peer_id);
            (index, proposal.sign(directory.network_id(), key))
        });
        Activation { signatures: signatures.collect(), proposal }
    }

    /// Applies `entries`, and then the due activations until an epoch changes nothing.
    pub fn apply_until_settled(&mut self, directory: &Directory, entries: &[Entry]) -> Directory {
        let mut directory = advance_epoch(directory, entries);
        for _ in 0..100 {
            let next = advance_epoch(&directory, &self.sign_due_activations(&directory));
            if next.get_public_hash() == directory.get_public_hash() {
                return next;
            }
            directory = next;
        }
        panic!("the directory still changes after 100 epochs");
    }

    /// Signs an activation for each shard whose seats differ from its target.
    pub fn sign_due_activations(&mut self, directory: &Directory) -> Vec<Entry> {
        (0..directory.shard_count())
            .map(|shard| compute_target_configuration(directory, ShardId(shard), &[]))
            .filter(|target| target.seats != directory.get_configuration(target.id.shard).seats)
            .map(|target| Entry::Activation(self.sign_activation(directory, &target, &[])))
            .collect()
    }
}
