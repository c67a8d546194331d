//! The replicated state after one epoch.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::{Digest, hash_value},
    signature::VerifyingKey,
    vss::SHARE_COUNT,
};

use super::{
    AUTHORITY_COUNT, AuthorityProof, AuthoritySet, Certificate, Genesis, Group, GroupId, LinkRate,
    PeerId, PeerInfo, PeerStatus, Role,
    authority::compute_quorum,
    epoch::EpochHeader,
    extension::{Extensions, TableId},
    parameters::Parameters,
    table::Table,
    view::{ShardSummaries, ShardSummary},
};
use crate::placement::{
    Candidate, Configuration, ConfigurationId, Seat, ShardId, select_committee,
};

/// A shard's active configuration.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ShardRow {
    pub number: u64,
    pub seats: [(PeerId, u32); SHARE_COUNT],
}

/// What peers, but not clients, know of the handoff that started a configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivationRecord {
    /// The hash of the activated manifest.
    pub manifest_hash: Digest,
    /// The peers that the activation excluded from placement.
    pub skipped: Vec<PeerId>,
    /// The signed Unix time of the activating epoch.
    pub time_ms: u64,
}

/// The hashes of the tables that clients and peers hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PublicHashes {
    authorities: Digest,
    pub parameters: Digest,
    peers: Digest,
    shards: Digest,
    revocations: Digest,
    extensions: Vec<(TableId, Digest)>,
}

impl PublicHashes {
    pub fn combine_hashes(&self) -> Digest {
        let hashes = [self.authorities, self.parameters, self.peers, self.shards, self.revocations];
        let base_hash = hash_value("tiwa/1/public-tables", &hashes);
        self.extensions.iter().fold(base_hash, |hash, (table_id, table_hash)| {
            hash_value("tiwa/2/extension-table", &(hash, table_id, table_hash))
        })
    }
}

/// An immutable snapshot of a network's membership and committees.
///
/// Clones and successive epochs share their unmodified rows. Store one with
/// [`Directory::to_bytes`], which adds a format version and a checksum.
///
/// A client's directory is [compact](Directory::is_compact).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Directory {
    pub(super) network_id: Digest,
    pub(super) header: EpochHeader,
    /// `None` at genesis and after [`Directory::apply_entries`].
    pub(super) certificate: Option<Certificate>,
    /// The set that certifies `header`.
    pub(super) signers: AuthoritySet,
    /// One proof for each generation after the first that no checkpoint replaces. A client keeps only
    /// a few of those that it has received, to prove a rollback.
    pub(super) authority_proofs: Arc<Vec<Arc<AuthorityProof>>>,
    /// One row: the set that certifies the next epoch.
    pub(super) authorities: Table<AuthoritySet>,
    /// One row.
    pub(super) parameters: Table<Parameters>,
    pub(super) peers: Table<PeerInfo>,
    /// Empty in a compact directory.
    pub(super) shards: Table<ShardRow>,
    /// In order of inclusion. No row is ever removed.
    pub(super) revocations: Table<(GroupId, VerifyingKey)>,
    /// Empty at a client.
    pub(super) activations: Table<ActivationRecord>,
    /// Removed peers that are no longer listed. Empty at a client.
    pub(super) former_peers: Table<PeerInfo>,
    seat_counts: Arc<BTreeMap<PeerId, u32>>,
    /// The last encoded field. Stored format 1 ends before it.
    pub(super) extensions: Extensions,
    /// The identity key and the group of each peer in the genesis epoch, in ID order.
    #[serde(skip)]
    pub(super) founders: Arc<Vec<(VerifyingKey, GroupId)>>,
    #[serde(skip)]
    peer_ids: Arc<OnceLock<BTreeMap<VerifyingKey, PeerId>>>,
    #[serde(skip)]
    candidates: Arc<OnceLock<Vec<Candidate>>>,
    /// The log time from which the listed peers' states allow seal demands.
    #[serde(skip)]
    seal_demands_from_ms: Arc<OnceLock<u64>>,
    /// In a compact directory, the certified hash of the tables that it lacks.
    #[serde(skip)]
    pub(super) shards_hash: Option<Digest>,
    /// Always set in a compact directory. Otherwise it follows from `shards`.
    #[serde(skip)]
    pub(super) summaries: OnceLock<ShardSummaries>,
    #[serde(skip)]
    ranked_peers: Arc<OnceLock<Vec<Candidate>>>,
}

impl Directory {
    /// The hash of the genesis epoch.
    pub fn network_id(&self) -> Digest {
        self.network_id
    }

    /// The number of this epoch. Genesis is 0.
    pub fn epoch(&self) -> u64 {
        self.header.number
    }

    /// The signed Unix time of this epoch. It is 0 at genesis and never decreases.
    pub fn time_ms(&self) -> u64 {
        self.header.time_ms
    }

    /// The time since genesis, in which an outage of the directory counts as 4 s.
    pub fn log_time_ms(&self) -> u64 {
        self.header.log_time_ms
    }

    /// The number of shards, which genesis fixes.
    pub fn shard_count(&self) -> u32 {
        self.get_parameters().shard_count
    }

    /// Whether `shard` has a configuration.
    pub fn has_shard(&self, shard: ShardId) -> bool {
        self.get_configuration_number(shard).is_some()
    }

    /// Returns the shard count that decides which records `configuration` owns. No shard splits yet;
    /// see `journal/shard-split.md`.
    pub fn get_shard_modulus(&self, _configuration: ConfigurationId) -> u32 {
        self.shard_count()
    }

    /// Returns the number of shards over which the feeds of the day `period` spread. It never changes
    /// once that day can have an entry.
    pub fn get_feed_shard_count(&self, _period: u32) -> u32 {
        self.shard_count()
    }

    /// Whether this directory computes its committees instead of holding the shard table. It then
    /// knows no peer's seats, gives each seat its peer's latest incarnation, validates no activation
    /// and serves no update.
    pub fn is_compact(&self) -> bool {
        self.shards_hash.is_some()
    }

    /// The rate of links between storage peers.
    pub fn link_rate(&self) -> LinkRate {
        self.get_parameters().link_rate
    }

    /// Returns the lowest and the highest rate that the log can select without a group decision.
    pub fn get_link_rate_range(&self) -> [LinkRate; 2] {
        [self.get_parameters().min_link_rate, self.get_parameters().max_link_rate]
    }

    /// Returns the number of signatures that a group decision needs.
    pub fn get_group_quorum(&self) -> usize {
        compute_quorum(self.groups().iter().filter(|group| group.quota > 0).count())
    }

    /// The lowest [`super::PROTOCOL_VERSION`] that the network accepts.
    pub fn min_protocol_version(&self) -> u32 {
        self.get_parameters().min_protocol_version
    }

    /// The partner groups, indexed by group ID.
    pub fn groups(&self) -> &[Group] {
        &self.get_parameters().groups
    }

    /// Computes the hash that covers this state and the whole log before it.
    pub fn compute_epoch_hash(&self) -> Digest {
        self.header.compute_hash()
    }

    /// Returns a hash that changes exactly when a listed peer, a relay's position or a leaf's exit does.
    pub fn get_peers_hash(&self) -> Digest {
        let layout_hashes = [TableId::RelayPositions, TableId::LeafExits]
            .map(|table_id| self.extensions.compute_table_hash(table_id));
        hash_value("tiwa/5/peers", &(self.peers.compute_hash(), layout_hashes))
    }

    /// Returns a hash that changes exactly when a table that clients track does.
    pub fn get_public_hash(&self) -> Digest {
        self.header.public_tables_hash
    }

    /// Returns the set that votes on the next epoch.
    pub fn get_authorities(&self) -> &AuthoritySet {
        self.authorities.get(0).expect("genesis inserts the authorities")
    }

    /// Looks up a listed peer by ID.
    pub fn get_peer(&self, peer_id: PeerId) -> Option<&PeerInfo> {
        self.peers.get(peer_id.0)
    }

    /// Looks up a listed peer by identity key.
    pub fn find_peer(&self, identity_key: &VerifyingKey) -> Option<(PeerId, &PeerInfo)> {
        if self.is_compact() {
            // A client's peers change more often than it looks one up.
            return self.iter_peers().find(|(_, peer)| peer.identity_key == *identity_key);
        }
        let build_index = || self.iter_peers().map(|(id, peer)| (peer.identity_key, id)).collect();
        let peer_id = *self.peer_ids.get_or_init(build_index).get(identity_key)?;
        Some((peer_id, self.get_listed_peer(peer_id)))
    }

    /// Iterates over all listed peers in ID order, removed ones included.
    pub fn iter_peers(&self) -> impl Iterator<Item = (PeerId, &PeerInfo)> {
        self.peers.iter().map(|(key, peer)| (PeerId(key), peer))
    }

    /// Iterates over the active and silent peers in ID order.
    pub fn iter_unremoved_peers(&self) -> impl Iterator<Item = (PeerId, &PeerInfo)> {
        self.iter_peers().filter(|(_, peer)| peer.status != PeerStatus::Removed)
    }

    /// Iterates over the unremoved peers that have `role` and a placement seed, in ID order.
    pub fn iter_peers_with_role(&self, role: Role) -> impl Iterator<Item = (PeerId, &PeerInfo)> {
        self.iter_unremoved_peers()
            .filter(move |(_, peer)| peer.role == role && peer.has_placement_seed())
    }

    /// Returns the active configuration of `shard`.
    ///
    /// # Panics
    ///
    /// If `shard` is not below [`Directory::shard_count`].
    pub fn get_configuration(&self, shard: ShardId) -> Configuration {
        let compute_row = || {
            let (number, members) = self.compute_members(shard)?;
            let seats = members.map(|id| (id, self.get_listed_peer(id).incarnation.max(1)));
            Some(ShardRow { number, seats })
        };
        let row = if self.is_compact() { compute_row() } else { self.shards.get(shard.0).copied() };
        let row = row.expect("the shard is below shard_count");
        let seats = row.seats.map(|(peer_id, incarnation)| Seat {
            peer_id,
            incarnation,
            identity_key: self.get_listed_peer(peer_id).identity_key,
        });
        Configuration { id: ConfigurationId { shard, number: row.number }, seats }
    }

    /// Whether `configuration` exists and is the active one of its shard.
    pub fn is_active_configuration(&self, configuration: ConfigurationId) -> bool {
        self.get_configuration_number(configuration.shard) == Some(configuration.number)
    }

    /// Returns the number of the active configuration of `shard`, if the shard exists.
    pub(super) fn get_configuration_number(&self, shard: ShardId) -> Option<u64> {
        match (self.is_compact(), self.epoch()) {
            (false, _) => self.shards.get(shard.0).map(|row| row.number),
            (true, 0) => (shard.0 < self.shard_count()).then_some(0),
            (true, _) => self.get_summaries().get(shard).map(|summary| summary.number),
        }
    }

    /// Returns the shard that holds the records of `shard`. When a count of `n` shards doubles, shard
    /// `s + n` has no configuration until shard `s` has split.
    pub(crate) fn find_active_shard(&self, mut shard: ShardId) -> ShardId {
        let mut shard_count = self.shard_count();
        while self.get_configuration_number(shard).is_none() && shard_count > 1 {
            shard_count /= 2;
            shard.0 %= shard_count;
        }
        shard
    }

    /// Returns the last activation of `shard`. `None` for configuration 0, and at a client.
    pub fn get_activation(&self, shard: ShardId) -> Option<&ActivationRecord> {
        self.activations.get(shard.0)
    }

    /// Returns the number of seats that any incarnation of `peer_id` holds.
    pub fn get_seat_count(&self, peer_id: PeerId) -> u32 {
        self.seat_counts.get(&peer_id).copied().unwrap_or(0)
    }

    /// Scans the shard table for the seats that any incarnation of `peer_id` holds.
    pub fn iter_seated_shards(&self, peer_id: PeerId) -> impl Iterator<Item = ShardId> {
        self.iter_new_seats(peer_id, 0)
    }

    /// Like [`Self::iter_seated_shards`], for the shards that changed in `first_epoch` or later.
    pub(crate) fn iter_new_seats(
        &self,
        peer_id: PeerId,
        first_epoch: u64,
    ) -> impl Iterator<Item = ShardId> {
        self.shards
            .iter_modified(first_epoch)
            .filter(move |(_, row)| row.seats.iter().any(|&(member, _)| member == peer_id))
            .map(|(key, _)| ShardId(key))
    }

    /// Looks up a peer that the state refers to, such as a member or an authority.
    pub(crate) fn get_listed_peer(&self, peer_id: PeerId) -> &PeerInfo {
        self.get_peer(peer_id).expect("members and authorities stay listed")
    }

    /// Returns the peers that placement may seat.
    pub(crate) fn get_candidates(&self) -> &[Candidate] {
        self.candidates.get_or_init(|| {
            let seatless_relays = BTreeSet::from_iter(self.iter_seatless_relays());
            let candidates = (self.iter_peers_with_role(Role::Storage))
                .filter(|(peer_id, _)| !seatless_relays.contains(peer_id))
                .filter(|(_, peer)| peer.status == PeerStatus::Active && peer.drain.is_none())
                .map(|(peer_id, peer)| Candidate {
                    is_store_full: self.is_store_full(peer_id),
                    shed_level: self.get_penalty(peer_id).map(|penalty| penalty.shed_level),
                    ..Candidate::new(peer_id, peer)
                });
            self.mark_link_outages(candidates.collect())
        })
    }

    pub(super) fn get_summaries(&self) -> &ShardSummaries {
        self.summaries.get_or_init(|| {
            let mut summaries = ShardSummaries::default();
            summaries.insert_rows(self.shards.iter().map(|(key, row)| (key, row.into())));
            summaries
        })
    }

    /// Returns the peers that hold a seat, in ID order.
    pub(super) fn get_ranked_peers(&self) -> &[Candidate] {
        self.ranked_peers.get_or_init(|| self.list_ranked_peers())
    }

    /// Each removal starts further handoffs, so demands pause during a mass silence, and while 4
    /// peers, or 2% if that is more, are suspended. One handoff can need the removal of 4 liars.
    pub(super) fn may_demand_seals(&self) -> bool {
        let start_ms = self.seal_demands_from_ms.get_or_init(|| {
            if self.iter_peers().any(|(_, peer)| peer.is_removal_deferred) {
                return u64::MAX;
            }
            let mut end_times_ms: Vec<_> =
                self.iter_peers().map(|(_, peer)| peer.suspended_until_ms).collect();
            end_times_ms.sort_unstable();
            let max_suspended_count = end_times_ms.len().div_ceil(50).max(4);
            end_times_ms.into_iter().nth_back(max_suspended_count - 1).unwrap_or(0)
        });
        self.log_time_ms() >= *start_ms
    }

    /// Returns the compact genesis epoch.
    pub(super) fn from_genesis(network_id: Digest, genesis: &Genesis) -> Self {
        let mut directory = Self {
            network_id,
            header: EpochHeader {
                history_hash: network_id,
                log_time_ms: genesis.log_time_ms,
                next_peer_id: genesis.peers.len() as u32,
                ..EpochHeader::default()
            },
            certificate: None,
            signers: AuthoritySet::default(),
            authority_proofs: Arc::default(),
            authorities: Table::default(),
            parameters: Table::default(),
            peers: Table::default(),
            shards: Table::default(),
            revocations: Table::default(),
            activations: Table::default(),
            former_peers: Table::default(),
            seat_counts: Arc::default(),
            extensions: Extensions::default(),
            founders: Arc::new(
                genesis.peers.iter().map(|it| (it.identity_key, it.group)).collect(),
            ),
            peer_ids: Arc::default(),
            candidates: Arc::default(),
            seal_demands_from_ms: Arc::default(),
            shards_hash: Some(Digest::default()),
            summaries: ShardSummaries::default().into(),
            ranked_peers: Arc::default(),
        };
        let parameters = Parameters {
            shard_count: genesis.shard_count,
            groups: genesis.groups.clone(),
            decision_count: 0,
            min_protocol_version: 1,
            link_rate: genesis.link_rate,
            min_link_rate: genesis.link_rate,
            max_link_rate: genesis.link_rate.raise_to(LinkRate::select_step(u32::MAX)),
            link_rate_changed_ms: 0,
            requires_tokens: genesis.requires_tokens,
            issuers: Vec::new(),
        };
        directory.parameters.insert(0, parameters, 0);
        for (peer_id, peer) in genesis.iter_peers() {
            directory.set_peer(peer_id, peer);
        }
        directory.found_core(genesis.designated_count);
        let mut authorities = AuthoritySet::default();
        for _ in 0..AUTHORITY_COUNT {
            authorities.add_member(&directory, |_, _, _| Some(0));
        }
        directory.authorities.insert(0, authorities.clone(), 0);
        directory.signers = authorities;
        directory
    }

    /// Computes the shard table and the hashes of the compact genesis epoch.
    pub(super) fn seat_founders(&mut self) {
        (self.shards_hash, self.summaries) = (None, OnceLock::new());
        for shard in (0..self.shard_count()).map(ShardId) {
            let committee = select_committee(shard, self.get_candidates().iter().copied());
            let seats = std::array::from_fn(|index| (committee[index].peer_id, 1));
            self.set_shard(shard, ShardRow { number: 0, seats });
        }
        self.complete_header();
    }

    /// Makes the directory compact. The caller then sets `shards_hash`.
    pub(super) fn discard_shard_table(&mut self) {
        if !self.is_compact() {
            self.move_masks_to_summaries();
            self.project_peers();
            (self.shards, self.seat_counts) = Default::default();
            self.shards_hash = Some(Digest::default());
        }
    }

    pub(super) fn get_parameters(&self) -> &Parameters {
        self.parameters.get(0).expect("genesis inserts the parameters")
    }

    pub(super) fn set_peer(&mut self, peer_id: PeerId, peer: PeerInfo) {
        if self.get_peer(peer_id).is_none() {
            self.former_peers.remove(peer_id.0, self.header.number);
            self.header.next_peer_id = self.header.next_peer_id.max(peer_id.0 + 1);
            if let Some(peer_ids) = Arc::make_mut(&mut self.peer_ids).get_mut() {
                peer_ids.insert(peer.identity_key, peer_id);
            }
        }
        self.peers.insert(peer_id.0, peer, self.header.number);
        self.candidates = Arc::default();
        self.seal_demands_from_ms = Arc::default();
    }

    pub(super) fn reset_peer_indexes(&mut self) {
        self.peer_ids = Arc::default();
        self.candidates = Arc::default();
        self.seal_demands_from_ms = Arc::default();
    }

    pub(super) fn reset_ranked_peers(&mut self) {
        self.ranked_peers = Arc::default();
    }

    pub(super) fn set_shard(&mut self, shard: ShardId, row: ShardRow) {
        if let Some(summaries) = self.summaries.get_mut() {
            summaries.insert_rows([(shard.0, ShardSummary::from(&row))]);
        }
        let seat_counts = Arc::make_mut(&mut self.seat_counts);
        for (peer_id, _) in row.seats {
            *seat_counts.entry(peer_id).or_default() += 1;
        }
        for (peer_id, _) in self.shards.get(shard.0).into_iter().flat_map(|old| old.seats) {
            match seat_counts.get_mut(&peer_id) {
                Some(seat_count) if *seat_count > 1 => *seat_count -= 1,
                _ => drop(seat_counts.remove(&peer_id)),
            }
        }
        self.shards.insert(shard.0, row, self.header.number);
    }

    pub(super) fn list_public_hashes(&self) -> PublicHashes {
        let mut extensions = self.extensions.list_hashes();
        if self.has_rules_v5() {
            self.add_summary_hashes(&mut extensions);
        }
        PublicHashes {
            authorities: self.authorities.compute_hash(),
            parameters: self.parameters.compute_hash(),
            peers: self.hash_client_peers(),
            shards: self.shards_hash.unwrap_or_else(|| self.hash_omitted_tables()),
            revocations: self.revocations.compute_hash(),
            extensions,
        }
    }

    pub(super) fn hash_public_tables(&self) -> Digest {
        self.list_public_hashes().combine_hashes()
    }

    pub(super) fn hash_peer_tables(&self) -> Digest {
        let hashes = [self.activations.compute_hash(), self.former_peers.compute_hash()];
        hash_value("tiwa/1/peer-tables", &hashes)
    }

    pub(super) fn complete_header(&mut self) {
        self.header.signers_hash = self.signers.compute_hash();
        self.header.public_tables_hash = self.hash_public_tables();
        self.header.peer_tables_hash = self.hash_peer_tables();
    }
}
