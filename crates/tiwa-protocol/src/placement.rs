//! The mapping from records to shards, and from shards to committees.

mod rules_v4;
mod target;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
pub(crate) use target::list_changed_candidates;
pub use target::{Placement, is_blocked_by_silence};
use tiwa_crypto::{
    hash::{Digest, hash_value},
    keys::RecordId,
    signature::VerifyingKey,
    vss::{MemberIndex, SHARE_COUNT},
};

use crate::directory::{ActivationProposal, Directory, GroupId, PeerId, PeerInfo, Role};

/// Number of distinct members whose replies make a quorum.
pub const QUORUM: usize = 7;
/// Most seats that one partner group has in a committee.
pub const MAX_SEATS_PER_GROUP: usize = 2;
/// Most peers that an activation may exclude from the target committee.
pub const MAX_SKIPPED_PEERS: usize = 2;

/// A set of records that share a committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u32);

/// Names one committee of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConfigurationId {
    /// The shard.
    pub shard: ShardId,
    /// 0 for the committee that genesis defines.
    pub number: u64,
}

/// One member of a committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// The peer that holds the seat.
    pub peer_id: PeerId,
    /// The incarnation of the peer that was seated. A later one does not serve the seat.
    pub incarnation: u32,
    /// Verifies the member's receipts.
    pub identity_key: VerifyingKey,
}

/// A numbered committee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// The shard and the number.
    pub id: ConfigurationId,
    /// Indexed by member index.
    pub seats: [Seat; SHARE_COUNT],
}

impl Configuration {
    /// Returns the seat at `member_index`.
    pub fn get_seat(&self, member_index: MemberIndex) -> &Seat {
        &self.seats[member_index.to_usize()]
    }

    /// Returns the index of the seat that `peer_id` holds.
    pub fn find_member_index(&self, peer_id: PeerId) -> Option<MemberIndex> {
        MemberIndex::ALL.into_iter().find(|&index| self.get_seat(index).peer_id == peer_id)
    }
}

/// Returns the shard of `record_id`.
pub fn get_shard(directory: &Directory, record_id: &RecordId) -> ShardId {
    directory.find_active_shard(compute_shard(directory.shard_count(), record_id))
}

/// Whether `record_id` belongs to `configuration`, which need not be active.
pub fn owns_record(
    directory: &Directory,
    configuration: ConfigurationId,
    record_id: &RecordId,
) -> bool {
    compute_shard(directory.get_shard_modulus(configuration), record_id) == configuration.shard
}

/// Iterates over the shard of `record_id` among `shard_count` shards, and then over those from which
/// it could have split. Each comes with its modulus, and owns the record only if it has that one.
pub(crate) fn iter_possible_shards(
    shard_count: u32,
    record_id: &RecordId,
) -> impl Iterator<Item = (ShardId, u32)> + use<> {
    let ShardId(index) = compute_shard(shard_count, record_id);
    let moduli = std::iter::successors(Some(shard_count), |it| (it % 2 == 0).then_some(it / 2));
    moduli.map(move |modulus| (ShardId(index % modulus), modulus))
}

/// Returns the shard of `record_id` among `shard_count` shards.
pub fn compute_shard(shard_count: u32, record_id: &RecordId) -> ShardId {
    ShardId((record_id.compute_shard_hash() % u64::from(shard_count)) as u32)
}

/// Computes the configuration that `shard` has once all joins of its [`Placement`] without the peers
/// in `skipped` are complete.
///
/// # Panics
///
/// If `shard` is not below [`Directory::shard_count`].
pub fn compute_target_configuration(
    directory: &Directory,
    shard: ShardId,
    skipped: &[PeerId],
) -> Configuration {
    match directory.has_rules_v5() {
        true => Placement::compute(directory, shard, skipped).build_target(|_| true),
        false => rules_v4::compute_target(directory, shard, skipped),
    }
}

/// Returns the configuration of `proposal` and the indexes of its joins, if placement allows its seats.
pub(crate) fn find_activated_target(
    directory: &Directory,
    ActivationProposal { configuration, seats, skipped, .. }: &ActivationProposal,
) -> Option<(Configuration, BTreeSet<MemberIndex>)> {
    let (target, admitted) = if directory.has_rules_v5() {
        let placement = Placement::compute_checked(directory, configuration.shard, skipped)?;
        let target = placement.build_target(|id| seats.iter().any(|&(member, _)| member == id));
        let admitted = placement.list_admitted_indexes(&target);
        (target, admitted)
    } else {
        let skipped = rules_v4::may_skip(skipped).then_some(skipped)?;
        (rules_v4::compute_target(directory, configuration.shard, skipped), BTreeSet::new())
    };
    let is_placed = target.seats.map(|seat| (seat.peer_id, seat.incarnation)) == *seats;
    is_placed.then_some((target, admitted))
}

/// Orders the unremoved peers that have `role` by the rendezvous hash of `key` and their
/// placement seed.
pub fn rank_peers<'a>(
    directory: &'a Directory,
    role: Role,
    key: &Digest,
) -> Vec<(PeerId, &'a PeerInfo)> {
    let mut peers: Vec<_> = directory.iter_peers_with_role(role).collect();
    peers.sort_by_cached_key(|(_, peer)| compute_score(key.to_u64(), peer.placement_seed.to_u64()));
    peers
}

/// The fields of a peer that placement reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Candidate {
    pub peer_id: PeerId,
    pub group: GroupId,
    pub seed: u64,
    pub is_store_full: bool,
    pub has_link_outage: bool,
    /// That of the peer's [`crate::directory::Penalty`], if it has one.
    pub shed_level: Option<u8>,
}

impl Candidate {
    pub fn new(peer_id: PeerId, peer: &PeerInfo) -> Self {
        Self {
            peer_id,
            group: peer.group,
            seed: peer.placement_seed.to_u64(),
            is_store_full: false,
            has_link_outage: false,
            shed_level: None,
        }
    }
}

/// Returns the key of [`compute_score`] by which `shard` ranks the peers.
pub(crate) fn derive_committee_key(shard: ShardId) -> u64 {
    hash_value("tiwa/1/committee", &shard).to_u64()
}

/// Selects up to 9 of `candidates` in rank order, in one pass.
pub(crate) fn select_committee(
    shard: ShardId,
    candidates: impl Iterator<Item = Candidate>,
) -> Vec<Candidate> {
    let key = derive_committee_key(shard);
    let mut committee = Vec::<Candidate>::with_capacity(SHARE_COUNT + 1);
    let mut max_score = u64::MAX;
    for candidate in candidates {
        let score = compute_score(key, candidate.seed);
        if score > max_score {
            continue;
        }
        let rank = committee.partition_point(|member| compute_score(key, member.seed) <= score);
        committee.insert(rank, candidate);
        let mut group_seat_count = 0;
        committee.retain(|member| {
            group_seat_count += usize::from(member.group == candidate.group);
            member.group != candidate.group || group_seat_count <= MAX_SEATS_PER_GROUP
        });
        committee.truncate(SHARE_COUNT);
        if let Some(last) = committee.get(SHARE_COUNT - 1) {
            max_score = compute_score(key, last.seed);
        }
    }
    committee
}

/// Whether `candidates` can fill all 9 seats within the group limit.
pub(crate) fn can_seat_committee(candidates: impl Iterator<Item = Candidate>) -> bool {
    select_committee(ShardId(0), candidates).len() == SHARE_COUNT
}

/// The SplitMix64 finalizer. Both inputs are hashes that no peer chooses, so the score only has
/// to be uniform.
pub(crate) fn compute_score(key: u64, seed: u64) -> u64 {
    let mut score = key ^ seed;
    score = (score ^ (score >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    score = (score ^ (score >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    score ^ (score >> 31)
}
