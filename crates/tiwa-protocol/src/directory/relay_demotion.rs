//! The effect of the findings that a relay or a standby is slow or stalled.
//!
//! Both exclude the peer from circuits and positions for a period. No authority can confirm either,
//! so their number is limited. See `journal/slow-and-failed-relays.md`.

use super::{Directory, PeerId, PeerInfo, PeerStatus, Role, validation::Change};

const SLOW_PERIOD_MS: u64 = 600_000;
/// Outlasts the detection of a dead peer's silence, and the attestations of the stall.
const STALL_PERIOD_MS: u64 = 15_000;
/// Limits how far false reports can narrow the choice of relays.
const PEERS_PER_SLOW_PEER: usize = 20;
/// Limits the same for slow peers, and apart from them for stalled ones, in a large network.
const POSITIONS_PER_DEMOTED_PEER: usize = 3;

impl Directory {
    /// Returns the effect of [`super::Finding::Slow`]. A slow relay is still better than an unmeasured
    /// machine, so it needs a standby that has passed its probation, unless no peer can be a standby.
    pub(super) fn evaluate_slow_peer(&self, peer_id: PeerId) -> Option<Change> {
        let peer =
            self.get_peer(peer_id).filter(|it| it.is_routable() && it.role == Role::Storage)?;
        let iter_peers = || self.iter_peers_with_role(Role::Storage).map(|(_, peer)| peer);
        let is_allowed = if self.has_rules_v5() {
            let slow_count = iter_peers().filter(|it| it.is_slow() && !self.is_stalled(it)).count();
            let has_replacement = self.is_standby_relay(peer_id)
                || self.iter_standby_relays().next().is_none()
                || self.count_proven_standbys()
                    > self.iter_relays().filter(|(_, relay)| relay.is_slow()).count();
            has_replacement
                && slow_count * PEERS_PER_SLOW_PEER < iter_peers().count()
                && self.may_demote_peer(peer_id, slow_count)
        } else {
            iter_peers().filter(|it| it.is_slow()).count() * PEERS_PER_SLOW_PEER
                < iter_peers().count()
        };
        is_allowed.then(|| self.demote_peer(peer_id, peer, SLOW_PERIOD_MS))
    }

    /// Returns the effect of [`super::Finding::Stalled`].
    pub(super) fn evaluate_stalled_peer(&self, peer_id: PeerId) -> Option<Change> {
        let peer = self.get_peer(peer_id).filter(|it| it.is_routable() && self.has_rules_v5())?;
        let stalled_count = self.iter_peers().filter(|(_, it)| self.is_stalled(it)).count();
        self.may_demote_peer(peer_id, stalled_count)
            .then(|| self.demote_peer(peer_id, peer, STALL_PERIOD_MS))
    }

    /// Whether `peer` is active, and excluded only for a few more seconds.
    pub(super) fn is_stalled(&self, peer: &PeerInfo) -> bool {
        let is_brief = |until_ms| until_ms <= self.log_time_ms() + STALL_PERIOD_MS;
        peer.status == PeerStatus::Active && peer.slow_until_ms.is_some_and(is_brief)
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
