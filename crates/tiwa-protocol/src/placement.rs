//! The mapping from records to shards, and from shards to committees.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::{Digest, hash_pair, hash_value},
    keys::RecordId,
    signature::VerifyingKey,
    vss::{MemberIndex, SHARE_COUNT},
};

use crate::directory::{Directory, PeerId, PeerInfo, Role};

/// Number of distinct members whose replies make a quorum.
pub const QUORUM: usize = 7;
/// Most seats that one partner group has in a committee.
pub const MAX_SEATS_PER_GROUP: usize = 2;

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
    let hash = hash_value("tiwa/1/shard", record_id).to_u64();
    ShardId((hash % u64::from(directory.shard_count())) as u32)
}

/// Computes the committee of `shard`: the top 9 storage peers by rendezvous hash, with at most 2
/// from one group.
pub fn compute_configuration(directory: &Directory, shard: ShardId) -> Configuration {
    let mut seat_counts = BTreeMap::<_, usize>::new();
    let ranking = rank_peers(directory, Role::Storage, &hash_value("tiwa/1/committee", &shard));
    let mut eligible = ranking.into_iter().filter(|(_, peer)| {
        let seat_count = seat_counts.entry(peer.group).or_default();
        *seat_count += 1;
        *seat_count <= MAX_SEATS_PER_GROUP
    });
    let seats = std::array::from_fn(|_| {
        let (peer_id, peer) = eligible.next().expect("a verified directory can seat a committee");
        Seat { peer_id, identity_key: peer.identity_key }
    });
    Configuration { id: ConfigurationId { shard, number: 0 }, seats }
}

/// Orders the peers that have `role` by the rendezvous hash of `key` and their placement seed.
pub fn rank_peers<'a>(
    directory: &'a Directory,
    role: Role,
    key: &Digest,
) -> Vec<(PeerId, &'a PeerInfo)> {
    let mut peers: Vec<_> = directory.iter_peers_with_role(role).collect();
    peers.sort_by_cached_key(|(_, peer)| hash_pair(key, &peer.placement_seed).to_u64());
    peers
}
