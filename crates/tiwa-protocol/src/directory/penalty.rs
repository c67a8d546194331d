//! The peers that get no further seat for a while, because they have slowed a committee or stalled.
//!
//! A skipped peer keeps its other seats, so a false penalty starts no handoff. Only a peer's own
//! statement sheds seats, and each of those is replaced by a join.

use serde::{Deserialize, Serialize};

use super::{
    Directory, PeerId, PeerInfo, PeerStatus, Role,
    extension::{ExtensionRow, TableId},
};
use crate::placement::{Placement, ShardId};

const FIRST_DURATION_MS: u64 = 300_000;
/// The longest penalty lasts 160 minutes.
const MAX_DOUBLING_COUNT: u8 = 5;
/// A penalty doubles the next one until this many of its durations have passed since its start.
const REMEMBERED_DURATION_COUNT: u64 = 4;
/// A peer then keeps an eighth of its seats.
const MAX_SHED_LEVEL: u8 = 3;
/// The joins of one level have time to relieve the peer before it states the next.
const MIN_SHED_INTERVAL_MS: u64 = 120_000;
/// Limits how far a hostile committee, or an overload of the whole network, can narrow placement.
const PEERS_PER_PENALTY: usize = 50;
const MIN_PENALTY_LIMIT: usize = 4;
/// A peer that has been silent or removed for longer has not merely stalled.
const MAX_STALL_MS: u64 = 600_000;

/// A period in which placement gives a peer no further seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Penalty {
    /// The peer keeps one in `2^shed_level` of its seats. It is 0 after a skip or a silence.
    pub shed_level: u8,
    doubling_count: u8,
    started_ms: u64,
    /// False once it has ended, and only lengthens the next.
    is_active: bool,
}

impl Penalty {
    /// The log time at which it ends.
    pub fn get_end_ms(&self) -> u64 {
        self.started_ms + self.get_duration_ms()
    }

    fn get_duration_ms(&self) -> u64 {
        FIRST_DURATION_MS << self.doubling_count
    }
}

impl Directory {
    /// Returns the active penalty of `peer_id`.
    pub fn get_penalty(&self, peer_id: PeerId) -> Option<Penalty> {
        self.get_latest_penalty(peer_id).filter(|penalty| penalty.is_active)
    }

    /// Whether this epoch allows `peer_id` to shed half of its remaining seats.
    pub(super) fn may_shed_seats(&self, peer_id: PeerId) -> bool {
        self.has_rules_v5()
            && self.get_seat_count(peer_id) > 0
            && match self.get_penalty(peer_id) {
                Some(Penalty { shed_level: 0, .. }) => true,
                Some(Penalty { shed_level, started_ms, .. }) => {
                    shed_level < MAX_SHED_LEVEL
                        && self.log_time_ms() >= started_ms + MIN_SHED_INTERVAL_MS
                }
                None => !self.is_at_penalty_limit(),
            }
    }

    pub(super) fn shed_seats(&mut self, peer_id: PeerId) {
        let shed_level = self.get_penalty(peer_id).map_or(0, |penalty| penalty.shed_level);
        self.start_penalty(peer_id, shed_level + 1);
    }

    /// Penalizes each active peer that the next configuration of `shard` lacks because it is `skipped`.
    pub(super) fn penalize_skipped_peers(&mut self, shard: ShardId, skipped: &[PeerId]) {
        let is_penalized = |&peer_id: &PeerId| {
            let others = Vec::from_iter(skipped.iter().copied().filter(|&id| id != peer_id));
            let placement = Placement::compute(self, shard, &others);
            placement.base.find_member_index(peer_id).is_some()
                && !placement.leaving.contains(&peer_id)
                && self.get_listed_peer(peer_id).status == PeerStatus::Active
        };
        let skipped = skipped.iter().copied().filter(|_| self.has_rules_v5());
        for peer_id in Vec::from_iter(skipped.filter(is_penalized)) {
            // Skipping a penalized peer needs no evidence, so it must not lengthen the penalty.
            if self.get_penalty(peer_id).is_some() {
                continue;
            }
            if self.is_at_penalty_limit()
                && let Some((oldest, _)) = (self.iter_penalties())
                    .filter(|(_, penalty)| penalty.is_active)
                    .min_by_key(|(_, penalty)| (penalty.shed_level > 0, penalty.started_ms))
            {
                self.set_penalty(oldest, None);
            }
            self.start_penalty(peer_id, 0);
        }
    }

    /// With a large core, penalizes each peer that has returned from a silence in `previous`. Its seats
    /// have started to move, and would otherwise move back and forth with every stall.
    pub(super) fn penalize_returned_peers(&mut self, previous: &Self) {
        let has_returned = |&(peer_id, peer): &(PeerId, &PeerInfo)| {
            (peer.role, peer.status) == (Role::Storage, PeerStatus::Active)
                && previous.get_known_peer(peer_id).is_some_and(|earlier| {
                    earlier.status != PeerStatus::Active
                        && !earlier.is_removal_deferred
                        && self.log_time_ms() < earlier.status_changed_ms + MAX_STALL_MS
                })
        };
        let peers = self.peers.iter_modified(self.epoch()).map(|(key, peer)| (PeerId(key), peer));
        for peer_id in Vec::from_iter(peers.filter(has_returned).map(|(peer_id, _)| peer_id)) {
            let penalty = self.get_penalty(peer_id);
            if self.has_large_core() && (penalty.is_some() || !self.is_at_penalty_limit()) {
                self.start_penalty(peer_id, penalty.map_or(0, |penalty| penalty.shed_level));
            }
        }
    }

    /// Whether the penalty of `peer_id` is that of a return from silence.
    pub(super) fn has_returned_recently(&self, peer_id: PeerId) -> bool {
        (self.get_penalty(peer_id).zip(self.get_peer(peer_id)))
            .is_some_and(|(penalty, peer)| penalty.started_ms == peer.status_changed_ms)
    }

    pub(super) fn expire_penalties(&mut self) {
        for (peer_id, penalty) in Vec::from_iter(self.iter_penalties()) {
            let elapsed_ms = self.log_time_ms() - penalty.started_ms;
            if elapsed_ms >= REMEMBERED_DURATION_COUNT * penalty.get_duration_ms() {
                self.set_penalty(peer_id, None);
            } else if penalty.is_active && elapsed_ms >= penalty.get_duration_ms() {
                self.set_penalty(peer_id, Some(Penalty { is_active: false, ..penalty }));
            }
        }
    }

    fn start_penalty(&mut self, peer_id: PeerId, shed_level: u8) {
        let doubling_count = (self.get_latest_penalty(peer_id))
            .map_or(0, |earlier| MAX_DOUBLING_COUNT.min(earlier.doubling_count + 1));
        let started_ms = self.log_time_ms();
        let penalty = Penalty { shed_level, doubling_count, started_ms, is_active: true };
        self.set_penalty(peer_id, Some(penalty));
    }

    fn set_penalty(&mut self, peer_id: PeerId, penalty: Option<Penalty>) {
        match penalty.map(ExtensionRow::Penalty) {
            Some(row) => self.insert_extension_row(TableId::Penalties, peer_id.0, row),
            None => self.extensions.remove_row(TableId::Penalties, peer_id.0, self.header.number),
        }
        self.reset_peer_indexes();
    }

    fn is_at_penalty_limit(&self) -> bool {
        let limit = MIN_PENALTY_LIMIT.max(self.get_candidates().len() / PEERS_PER_PENALTY);
        self.iter_penalties().filter(|(_, penalty)| penalty.is_active).count() >= limit
    }

    fn get_latest_penalty(&self, peer_id: PeerId) -> Option<Penalty> {
        self.extensions.get_row(TableId::Penalties, peer_id.0).and_then(read_penalty)
    }

    fn iter_penalties(&self) -> impl Iterator<Item = (PeerId, Penalty)> {
        let rows = self.extensions.iter_rows(TableId::Penalties);
        rows.filter_map(|(key, row)| Some((PeerId(key), read_penalty(row)?)))
    }
}

fn read_penalty(row: &ExtensionRow) -> Option<Penalty> {
    match *row {
        ExtensionRow::Penalty(penalty) => Some(penalty),
        _ => None,
    }
}
