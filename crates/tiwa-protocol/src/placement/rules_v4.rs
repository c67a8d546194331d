//! Placement before version 5 of the rules, for the blocks that earlier builds have locked.

use super::{
    Candidate, Configuration, MAX_SKIPPED_PEERS, ShardId, select_committee,
    target::{add_fallback_members, arrange_seats, fill_vacant_seats, find_deferred_member},
};
use crate::directory::{Directory, PeerId};

/// In a list of skipped peers, stands for every peer that would displace an eligible member.
const ALL_NEWCOMERS: PeerId = PeerId(u32::MAX);

/// Whether one activation may skip all of `skipped`.
pub(super) fn may_skip(skipped: &[PeerId]) -> bool {
    skipped.len() <= MAX_SKIPPED_PEERS + usize::from(skipped.contains(&ALL_NEWCOMERS))
}

/// Computes the only configuration that an activation of `shard` without `skipped` can start.
pub(super) fn compute_target(
    directory: &Directory,
    shard: ShardId,
    skipped: &[PeerId],
) -> Configuration {
    let active = directory.get_configuration(shard);
    let is_member = |peer: &Candidate| active.find_member_index(peer.peer_id).is_some();
    let candidates = directory.get_candidates().iter().copied();
    let eligible = candidates.chain(find_deferred_member(directory, &active)).filter(|peer| {
        !skipped.contains(&peer.peer_id)
            && !peer.has_link_outage
            && (!peer.is_store_full || is_member(peer))
    });
    let mut committee;
    if skipped.contains(&ALL_NEWCOMERS) {
        committee = eligible.clone().filter(is_member).collect();
        fill_vacant_seats(shard, &mut committee, eligible);
    } else {
        committee = select_committee(shard, eligible);
    }
    add_fallback_members(directory, &active, skipped, &mut committee);
    arrange_seats(directory, &active, &committee)
}
