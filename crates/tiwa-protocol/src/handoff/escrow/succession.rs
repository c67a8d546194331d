//! Which peers may hold each index of a configuration, and in which order.
//!
//! A replica gets the member's own share, so no peer may ever get 2 indexes. Its index therefore
//! depends only on the configuration, its group and its key, and never on an epoch or on liveness.

use std::time::Duration;

use tiwa_crypto::{
    hash::hash_value,
    vss::{MemberIndex, SHARE_COUNT},
};

use crate::{
    directory::{Directory, PeerId},
    placement::{Configuration, MAX_SEATS_PER_GROUP, ShardId, compute_score, derive_committee_key},
};

/// The candidates of each index at the start of a stall. An adversary that can cut links chooses
/// among them, so further ones are added only as departures use them up.
const MIN_CANDIDATE_COUNT: usize = 2;
const MAX_CANDIDATE_COUNT: usize = 6;
const CANDIDATE_INTERVAL: Duration = Duration::from_secs(2 * 3600);

/// The member of each index, and then its candidates by rank.
pub(super) struct Succession([Vec<PeerId>; SHARE_COUNT]);

/// Returns the candidates that each index has after the directory has been stalled for `duration`.
pub fn count_escrow_candidates(duration: Duration) -> usize {
    let added_count = (duration.as_secs() / CANDIDATE_INTERVAL.as_secs()) as usize;
    MAX_CANDIDATE_COUNT.min(MIN_CANDIDATE_COUNT + added_count)
}

/// Returns the only index of the `active` configuration that `peer_id` may hold, if it is listed.
///
/// Each group has 2 indexes, which include those of its members, so it never holds a third.
pub fn find_escrow_index(
    directory: &Directory,
    active: &Configuration,
    peer_id: PeerId,
) -> Option<MemberIndex> {
    if let Some(member_index) = active.find_member_index(peer_id) {
        return Some(member_index);
    }
    let peer = directory.get_peer(peer_id)?;
    let slot = hash_value("tiwa/1/escrow-slot", &(active.id, peer.identity_key)).to_u64()
        % MAX_SEATS_PER_GROUP as u64;
    let mut group_indexes = MemberIndex::ALL.into_iter().filter(|&index| {
        directory.get_listed_peer(active.get_seat(index).peer_id).group == peer.group
    });
    group_indexes.nth(slot as usize).or_else(|| {
        let hash = hash_value("tiwa/1/escrow-index", &(active.id, peer.group, slot)).to_u64();
        Some(MemberIndex::ALL[(hash % SHARE_COUNT as u64) as usize])
    })
}

/// Returns the placement score of `peer_id` in `shard`, of which the lowest ranks first.
pub(super) fn get_score(directory: &Directory, shard: ShardId, peer_id: PeerId) -> Option<u64> {
    let seed = directory.get_peer(peer_id)?.placement_seed.to_u64();
    Some(compute_score(derive_committee_key(shard), seed))
}

impl Succession {
    /// Has only the members. It costs no ranking.
    pub fn from_members(active: &Configuration) -> Self {
        Self(active.seats.map(|seat| vec![seat.peer_id]))
    }

    pub fn compute(directory: &Directory, active: &Configuration, candidate_count: usize) -> Self {
        let Self(mut peers) = Self::from_members(active);
        let key = derive_committee_key(active.id.shard);
        let candidates = directory.get_candidates().iter().filter(|candidate| {
            !candidate.is_store_full && active.find_member_index(candidate.peer_id).is_none()
        });
        let mut ranking =
            Vec::from_iter(candidates.map(|it| (compute_score(key, it.seed), it.peer_id)));
        ranking.sort_unstable();
        for (_, peer_id) in ranking {
            if peers.iter().all(|peers| peers.len() > candidate_count) {
                break;
            }
            let index = find_escrow_index(directory, active, peer_id).map(MemberIndex::to_usize);
            if let Some(index) = index.filter(|&index| peers[index].len() <= candidate_count) {
                peers[index].push(peer_id);
            }
        }
        Self(peers)
    }

    pub fn contains_peer(&self, peer_id: PeerId) -> bool {
        self.0.iter().any(|peers| peers.contains(&peer_id))
    }

    /// Returns the peers of each index up to the first that is not `is_absent`.
    pub fn select_holders(&self, is_absent: impl Fn(PeerId) -> bool) -> Holders {
        let is_member_absent = |peers: &&Vec<PeerId>| is_absent(peers[0]);
        let absent_member_count = self.0.iter().filter(is_member_absent).count();
        let mut holders = Holders { absent_member_count, ..Holders::default() };
        let max_count = if holders.needs_replicas() { usize::MAX } else { 1 };
        for (index, peers) in MemberIndex::ALL.into_iter().zip(&self.0) {
            for &peer_id in peers.iter().take(max_count) {
                holders.authorized.push((peer_id, index));
                if !is_absent(peer_id) {
                    holders.current[index.to_usize()] = Some(peer_id);
                    break;
                }
            }
        }
        holders
    }
}

/// One peer's view of who holds each index.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Holders {
    pub current: [Option<PeerId>; SHARE_COUNT],
    /// The current holders and the absent peers that precede them.
    pub authorized: Vec<(PeerId, MemberIndex)>,
    pub absent_member_count: usize,
}

impl Holders {
    /// One absent member leaves a margin of 3 shares, and most stalls end before a second.
    pub fn needs_replicas(&self) -> bool {
        self.absent_member_count >= 2
    }

    pub fn find_index(&self, peer_id: PeerId) -> Option<MemberIndex> {
        self.authorized.iter().find(|&&(other, _)| other == peer_id).map(|&(_, index)| index)
    }

    pub fn iter_current(&self) -> impl Iterator<Item = (MemberIndex, PeerId)> + Clone + use<> {
        let holders = MemberIndex::ALL.into_iter().zip(self.current);
        holders.filter_map(|(index, holder)| Some((index, holder?)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::SeedableRng;

    use super::*;
    use crate::directory::generate_local_network;

    fn generate_directory() -> Directory {
        let addresses = Vec::from_iter((1..=120).map(|port| ([127, 0, 0, 1], port).into()));
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        generate_local_network(&addresses, Default::default(), rng).genesis.verify().unwrap()
    }

    #[test]
    fn no_peer_has_2_indexes_and_no_group_has_3() {
        let directory = generate_directory();
        for shard in (0..40).map(ShardId) {
            let active = directory.get_configuration(shard);
            let succession = Succession::compute(&directory, &active, MAX_CANDIDATE_COUNT);
            let authorized = succession.select_holders(|_| true).authorized;
            let mut indexes_by_group = BTreeMap::<_, BTreeSet<_>>::new();
            for &(peer_id, index) in &authorized {
                let group = directory.get_listed_peer(peer_id).group;
                indexes_by_group.entry(group).or_default().insert(index);
            }
            assert!(authorized.len() > 3 * SHARE_COUNT);
            assert_eq!(BTreeMap::from_iter(authorized.clone()).len(), authorized.len());
            assert!(indexes_by_group.values().all(|it| it.len() <= MAX_SEATS_PER_GROUP));
        }
    }

    #[test]
    fn candidate_is_authorized_only_behind_absent_peers_and_with_2_absent_members() {
        let directory = generate_directory();
        let active = directory.get_configuration(ShardId(0));
        let succession = Succession::compute(&directory, &active, MIN_CANDIDATE_COUNT);
        let [first, second] = [&succession.0[0], &succession.0[1]];
        let select_first_holder = |absent: &[PeerId]| {
            let holders = succession.select_holders(|peer_id| absent.contains(&peer_id));
            (holders.current[0], holders.authorized.len() - SHARE_COUNT)
        };
        assert_eq!(select_first_holder(&[first[1]]), (Some(first[0]), 0));
        assert_eq!(select_first_holder(&[first[0]]), (None, 0));
        assert_eq!(select_first_holder(&[first[0], second[0]]), (Some(first[1]), 2));
        assert_eq!(select_first_holder(&[first[0], first[1], second[0]]), (Some(first[2]), 3));
        assert_eq!(select_first_holder(&[first[0], first[1], first[2], second[0]]), (None, 3));
    }
}
