//! The rule that links each leaf to 4 relay positions.
//!
//! A leaf keeps its positions while it is listed, unless one is vacant or has far more leaves than
//! the mean. A choice by hash alone would offer the busiest links more than their rate.

use std::collections::BTreeSet;

use super::{
    Directory, GroupId, PeerId, PeerInfo, Role,
    core_graph::Position,
    relays::{CoreLayout, EXIT_COUNT, Exits},
};
use crate::placement::compute_score;

/// A position sheds leaves above the mean plus this fraction of it, plus one.
const IMBALANCE_DIVISOR: usize = 8;
/// Bounds the time of deriving an epoch. A leaf changes at most one working exit in each.
const MAX_MOVE_ATTEMPTS_PER_EPOCH: usize = 256;

/// Each filled position's group and number of leaves.
struct Positions(Vec<Option<(GroupId, usize)>>);

/// Returns the exits of every storage peer that is not among `relays`, starting from `current`.
pub(super) fn assign_exits(
    directory: &Directory,
    relays: &[Option<PeerId>],
    current: &CoreLayout,
) -> Vec<(PeerId, Exits)> {
    let relay_ids: BTreeSet<_> = relays.iter().flatten().collect();
    if relay_ids.len() < EXIT_COUNT {
        return Vec::new();
    }
    let describe_holder = |holder: &Option<_>| Some((directory.get_peer((*holder)?)?.group, 0));
    let mut positions = Positions(relays.iter().map(describe_holder).collect());
    let mut leaves: Vec<_> = (directory.iter_peers_with_role(Role::Storage))
        .filter(|(peer_id, _)| !relay_ids.contains(peer_id))
        .map(|(peer_id, peer)| {
            let exits = current.get_exits(peer_id).map_or([None; EXIT_COUNT], |it| it.map(Some));
            (peer_id, peer, exits.map(|exit| exit.filter(|&exit| positions.add_leaves(exit, 1))))
        })
        .collect();
    let mean_count = (EXIT_COUNT * leaves.len()).div_ceil(relay_ids.len());
    let max_count = mean_count + mean_count / IMBALANCE_DIVISOR + 1;
    let mut attempt_count = 0;
    for (_, leaf, exits) in &mut leaves {
        let get_count = |index: &usize| exits[*index].map(|exit| positions.get_leaf_count(exit));
        let busiest = (0..EXIT_COUNT).max_by_key(get_count);
        if let Some(index) = busiest.filter(|index| get_count(index) > Some(max_count))
            && !exits.contains(&None)
            && attempt_count < MAX_MOVE_ATTEMPTS_PER_EPOCH
        {
            attempt_count += 1;
            exits[index].take().into_iter().for_each(|exit| _ = positions.add_leaves(exit, -1));
        }
        for index in 0..EXIT_COUNT {
            if exits[index].is_none() {
                let exit = positions.select_exit(leaf, exits);
                positions.add_leaves(exit, 1);
                exits[index] = Some(exit);
            }
        }
    }
    let leaves = leaves.into_iter();
    leaves.map(|(id, _, exits)| (id, exits.map(|exit| exit.expect("it was filled")))).collect()
}

impl Positions {
    /// Returns whether `position` is filled.
    fn add_leaves(&mut self, position: Position, change: isize) -> bool {
        let state = self.0.get_mut(usize::from(position)).and_then(Option::as_mut);
        state.map(|(_, count)| *count = count.saturating_add_signed(change)).is_some()
    }

    fn get_leaf_count(&self, position: Position) -> usize {
        self.0[usize::from(position)].map_or(0, |(_, count)| count)
    }

    /// Returns the position with the fewest leaves, if possible outside the groups of `leaf` and of
    /// its other `exits`. One group then never holds both a member and the relay before it.
    fn select_exit(&self, leaf: &PeerInfo, exits: &[Option<Position>; EXIT_COUNT]) -> Position {
        let groups = exits.map(|exit| Some(self.0[usize::from(exit?)]?.0));
        let seed = leaf.placement_seed.to_u64();
        let costs = (0..).zip(&self.0).filter_map(|(position, &state): (Position, _)| {
            let (group, count) = state.filter(|_| !exits.contains(&Some(position)))?;
            let is_repeated = group == leaf.group || groups.contains(&Some(group));
            Some((is_repeated, count, compute_score(seed, position.into()), position))
        });
        costs.min().expect("at least 4 positions are filled").3
    }
}
