//! The effect of the findings that a relay or a standby is slow or stalled.
//!
//! Both exclude the peer from circuits for a period, and a slow one from the core. No authority can confirm either,
//! so their number is limited. See `journal/slow-and-failed-relays.md`.

use super::{
    Directory, PeerId, PeerInfo, PeerStatus, Role,
    extension::{ExtensionRow, TableId},
    validation::Change,
};

const SLOW_PERIOD_MS: u64 = 600_000;
/// Outlasts the detection of a dead peer's silence, and the attestations of the stall.
const STALL_PERIOD_MS: u64 = 15_000;
/// Limits how far false reports can narrow the choice of relays.
const PEERS_PER_SLOW_PEER: usize = 20;
/// Limits the same for slow peers, and apart from them for stalled ones, in a large network.
const POSITIONS_PER_DEMOTED_PEER: usize = 3;
/// In this time, one relay for this many positions can become slow. Each replacement changes links.
const RATE_PERIOD_MS: u64 = 30_000;
const POSITIONS_PER_RECENT_DEMOTION: usize = 32;
/// A demotion raises the thresholds of later ones until this long after its end.
const THRESHOLD_PERIOD_MS: u64 = 120_000;
/// A peer is busy for this long after its start, and the network too if all peers start.
const START_PERIOD_MS: u64 = 60_000;

impl Directory {
    /// Returns the effect of [`super::Finding::Slow`]. A slow relay is still better than an unmeasured
    /// machine, so it needs a standby that has passed its probation, unless no peer can be a standby.
    pub(super) fn evaluate_slow_peer(&self, peer_id: PeerId) -> Option<Change> {
        let peer =
            self.get_peer(peer_id).filter(|it| it.is_routable() && it.role == Role::Storage)?;
        let is_allowed = if self.has_rules_v5() {
            let has_replacement = self.is_standby_relay(peer_id)
                || !self.has_standby()
                || self.count_proven_standbys()
                    > self
                        .iter_relays()
                        .filter(|(_, it)| it.is_slow() && !self.is_stalled(it))
                        .count();
            has_replacement && self.may_mark_slow(peer_id)
        } else {
            self.is_within_slow_limit(self.iter_slow_peers().count())
        };
        is_allowed.then(|| self.demote_peer(peer_id, peer, SLOW_PERIOD_MS))
    }

    /// Returns the effect of [`super::Finding::Stalled`]. A repeated stall counts as slowness, because
    /// a machine that cannot carry a relay's traffic passes every probation as a standby.
    pub(super) fn evaluate_stalled_peer(&self, peer_id: PeerId) -> Option<Change> {
        let peer = self.get_peer(peer_id).filter(|it| it.is_routable() && self.has_rules_v5())?;
        if self.has_stalled(peer_id) && self.has_standby() && self.may_mark_slow(peer_id) {
            return Some(self.demote_peer(peer_id, peer, SLOW_PERIOD_MS));
        }
        let stalled_count = self.iter_slow_peers().filter(|it| self.is_stalled(it)).count();
        self.may_demote_peer(peer_id, stalled_count)
            .then(|| self.demote_peer(peer_id, peer, STALL_PERIOD_MS))
    }

    /// Remembers each stall or demotion for [`SLOW_PERIOD_MS`] after its end.
    pub(super) fn record_stalls(&mut self) {
        let (table_id, now_ms) = (TableId::RelayStalls, self.log_time_ms());
        let expired_keys =
            self.extensions.iter_rows(table_id).filter_map(|(key, row)| match *row {
                ExtensionRow::RelayStall { ended_ms } if ended_ms + SLOW_PERIOD_MS <= now_ms => {
                    Some(key)
                }
                _ => None,
            });
        for key in Vec::from_iter(expired_keys) {
            self.extensions.remove_row(table_id, key, self.header.number);
        }
        let stalls = self.iter_peers().filter_map(|(id, peer)| Some((id.0, peer.slow_until_ms?)));
        let is_new = |&(key, time_ms): &(u32, u64)| !matches!(self.extensions.get_row(table_id, key), Some(&ExtensionRow::RelayStall { ended_ms }) if ended_ms == time_ms);
        for (key, ended_ms) in Vec::from_iter(stalls.filter(is_new)) {
            self.insert_extension_row(table_id, key, ExtensionRow::RelayStall { ended_ms });
        }
    }

    /// Whether `peer` is active, and excluded only for a few more seconds.
    pub(crate) fn is_stalled(&self, peer: &PeerInfo) -> bool {
        let is_brief = |until_ms| until_ms <= self.log_time_ms() + STALL_PERIOD_MS;
        peer.status == PeerStatus::Active && peer.slow_until_ms.is_some_and(is_brief)
    }

    /// Whether a stall or demotion of `peer_id` is remembered.
    pub(super) fn has_stalled(&self, peer_id: PeerId) -> bool {
        self.extensions.get_row(TableId::RelayStalls, peer_id.0).is_some()
    }

    fn has_standby(&self) -> bool {
        self.iter_standby_relays().next().is_some()
    }

    /// Includes the stalled ones.
    fn iter_slow_peers(&self) -> impl Iterator<Item = &PeerInfo> {
        self.iter_peers_with_role(Role::Storage).map(|(_, peer)| peer).filter(|peer| peer.is_slow())
    }

    fn is_within_slow_limit(&self, slow_count: usize) -> bool {
        slow_count * PEERS_PER_SLOW_PEER < self.iter_peers_with_role(Role::Storage).count()
    }

    fn may_mark_slow(&self, peer_id: PeerId) -> bool {
        let slow_count = self.iter_slow_peers().filter(|peer| !self.is_stalled(peer)).count();
        let min_ms = self.log_time_ms() + SLOW_PERIOD_MS - RATE_PERIOD_MS;
        let recent_count =
            self.iter_slow_peers().filter(|it| it.slow_until_ms > Some(min_ms)).count();
        let max_recent_count =
            self.iter_positions().count().div_ceil(POSITIONS_PER_RECENT_DEMOTION);
        self.is_within_slow_limit(slow_count)
            && self.may_demote_peer(peer_id, slow_count)
            && (recent_count < max_recent_count || self.is_standby_relay(peer_id))
    }

    /// Returns the active peers that are or recently were slow or stalled, for each position.
    pub(crate) fn compute_demoted_share(&self) -> f64 {
        let recent_rows = self.extensions.iter_rows(TableId::RelayStalls).filter(|&(key, row)| {
            matches!(*row, ExtensionRow::RelayStall { ended_ms } if self.log_time_ms() < ended_ms + THRESHOLD_PERIOD_MS)
                && self.get_peer(PeerId(key)).is_some_and(PeerInfo::is_reachable)
        });
        recent_rows.count() as f64 / self.iter_positions().count().max(1) as f64
    }

    /// Whether `peer_id` has just started, resumed or taken a position, so that its delays say little.
    pub(crate) fn is_starting_relay(&self, peer_id: PeerId) -> bool {
        let is_recent =
            |peer: &PeerInfo| self.log_time_ms() < peer.status_changed_ms + START_PERIOD_MS;
        self.get_peer(peer_id).is_some_and(is_recent) || self.list_new_relays().contains(&peer_id)
    }

    /// Returns the log time at which the latest of the slow and stalled peers became so.
    pub(super) fn get_latest_demotion_ms(&self) -> Option<u64> {
        let times_ms = self.iter_slow_peers().filter_map(|peer| {
            let is_brief = peer.slow_until_ms? <= self.log_time_ms() + STALL_PERIOD_MS;
            peer.slow_until_ms?.checked_sub(if is_brief { STALL_PERIOD_MS } else { SLOW_PERIOD_MS })
        });
        times_ms.max()
    }

    /// Whether `peer_id` is in the core, which can spare one more than `demoted_count` peers.
    fn may_demote_peer(&self, peer_id: PeerId, demoted_count: usize) -> bool {
        (self.is_standby_relay(peer_id) || self.find_position(peer_id).is_some())
            && demoted_count < self.iter_positions().flatten().count() / POSITIONS_PER_DEMOTED_PEER
    }

    fn demote_peer(&self, peer_id: PeerId, peer: &PeerInfo, period_ms: u64) -> Change {
        let slow_until_ms = Some(self.log_time_ms() + period_ms);
        Change::Peer(peer_id, PeerInfo { slow_until_ms, ..peer.clone() })
    }
}
