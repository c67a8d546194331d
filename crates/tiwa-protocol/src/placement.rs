//! The mapping from records to shards, and from shards to committees.

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::{Digest, hash_value},
    keys::RecordId,
    signature::VerifyingKey,
    vss::{MemberIndex, SHARE_COUNT},
};

use crate::directory::{Directory, GroupId, PeerId, PeerInfo, PeerStatus, Role};

/// Number of distinct members whose replies make a quorum.
pub const QUORUM: usize = 7;
/// Most seats that one partner group has in a committee.
pub const MAX_SEATS_PER_GROUP: usize = 2;
/// Most peers that an activation may exclude from the target committee.
pub const MAX_SKIPPED_PEERS: usize = 2;
/// In a list of skipped peers, stands for every peer that would displace an eligible member. No
/// peer has this ID, and it does not count against [`MAX_SKIPPED_PEERS`].
pub const ALL_NEWCOMERS: PeerId = PeerId(u32::MAX);
/// With up to this many storage peers, repair waits for a silent peer's removal, because each pause
/// would cost every other peer 6 or more handoffs.
const MAX_PEERS_FOR_LATE_REPAIR: usize = 256;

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

/// Returns the shard of `record_id` among `shard_count` shards.
pub fn compute_shard(shard_count: u32, record_id: &RecordId) -> ShardId {
    let hash = hash_value("tiwa/1/shard", record_id).to_u64();
    ShardId((hash % u64::from(shard_count)) as u32)
}

/// Returns the greatest length that the list `skipped` may have.
pub fn compute_skip_limit(skipped: &[PeerId]) -> usize {
    MAX_SKIPPED_PEERS + usize::from(skipped.contains(&ALL_NEWCOMERS))
}

/// Computes the configuration that the next handoff of `shard` must activate: the top 9 storage
/// peers by rendezvous hash, at most 2 from one group, without the peers in `skipped`. A handoff
/// is due when its seats differ from those of [`Directory::get_configuration`].
///
/// Members that stay keep their index. In a mass silence or a small network, a silent member stays
/// while the other 8 are active. A peer with a full store is eligible only if it is a member, and
/// one with a link outage is not. If too few peers are eligible, current members keep the remaining
/// seats, whatever their status.
///
/// # Panics
///
/// If `shard` is not below [`Directory::shard_count`].
pub fn compute_target_configuration(
    directory: &Directory,
    shard: ShardId,
    skipped: &[PeerId],
) -> Configuration {
    let active = directory.get_configuration(shard);
    let members = active.seats.map(|seat| (seat.peer_id, directory.get_listed_peer(seat.peer_id)));
    let active_count = members.iter().filter(|(_, peer)| peer.status == PeerStatus::Active).count();
    let is_small_network = directory.get_candidates().len()
        + directory.iter_seatless_relays().count()
        <= MAX_PEERS_FOR_LATE_REPAIR;
    let deferred_member = members
        .iter()
        .find(|(_, peer)| peer.status == PeerStatus::Silent && peer.drain.is_none())
        .filter(|(_, peer)| is_small_network || peer.is_removal_deferred)
        .filter(|_| active_count == SHARE_COUNT - 1)
        .map(|&(peer_id, peer)| Candidate::new(peer_id, peer));
    let candidates = directory.get_candidates().iter().copied().chain(deferred_member);
    let is_eligible = |peer: &Candidate| {
        !skipped.contains(&peer.peer_id)
            && !peer.has_link_outage
            && (!peer.is_store_full || active.find_member_index(peer.peer_id).is_some())
    };
    let mut committee = match skipped.contains(&ALL_NEWCOMERS) {
        true => fill_vacant_seats(&active, candidates.filter(is_eligible)),
        false => select_committee(shard, candidates.filter(is_eligible)),
    };

    // The current members satisfy the group limit, so they can always complete the committee.
    let mut fallback_members = members;
    fallback_members.sort_by_key(|(peer_id, peer)| (peer.status, skipped.contains(peer_id)));
    for (peer_id, peer) in fallback_members {
        if committee.len() < SHARE_COUNT
            && committee.iter().all(|member| member.peer_id != peer_id)
            && committee.iter().filter(|member| member.group == peer.group).count()
                < MAX_SEATS_PER_GROUP
        {
            committee.push(Candidate::new(peer_id, peer));
        }
    }

    let peer_ids: Vec<_> = committee.iter().map(|member| member.peer_id).collect();
    let mut newcomers = peer_ids.iter().filter(|&&id| active.find_member_index(id).is_none());
    let seats = members.map(|(mut peer_id, _)| {
        if !peer_ids.contains(&peer_id) {
            peer_id = *newcomers.next().expect("each vacated seat has one newcomer");
        }
        let peer = directory.get_listed_peer(peer_id);
        Seat { peer_id, incarnation: peer.incarnation.max(1), identity_key: peer.identity_key }
    });
    Configuration { id: ConfigurationId { shard, number: active.id.number + 1 }, seats }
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
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub peer_id: PeerId,
    pub group: GroupId,
    pub seed: u64,
    pub is_store_full: bool,
    pub has_link_outage: bool,
}

impl Candidate {
    pub fn new(peer_id: PeerId, peer: &PeerInfo) -> Self {
        Self {
            peer_id,
            group: peer.group,
            seed: peer.placement_seed.to_u64(),
            is_store_full: false,
            has_link_outage: false,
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

/// Selects the members of `active` among `candidates`, and then others in rank order, up to 9.
fn fill_vacant_seats(
    active: &Configuration,
    candidates: impl Iterator<Item = Candidate>,
) -> Vec<Candidate> {
    let (mut committee, mut others): (Vec<_>, Vec<_>) =
        candidates.partition(|peer| active.find_member_index(peer.peer_id).is_some());
    while committee.len() < SHARE_COUNT {
        others.retain(|peer| {
            committee.iter().all(|member| member.peer_id != peer.peer_id)
                && committee.iter().filter(|member| member.group == peer.group).count()
                    < MAX_SEATS_PER_GROUP
        });
        let ranking = select_committee(active.id.shard, others.iter().copied());
        let Some(&successor) = ranking.first() else { break };
        committee.push(successor);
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
