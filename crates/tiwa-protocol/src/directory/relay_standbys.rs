//! The leaves that are next in line for a relay's position.
//!
//! A standby's exits measure it as relays measure each other.

use super::{
    Directory, PeerId,
    extension::{ExtensionRow, TableId},
};

/// The time in which a standby's exits would have found it slow.
pub(super) const PROBATION_MS: u64 = 10_000;

/// A standby, and the log time at which its probation ends.
pub(super) type Standby = (PeerId, u64);

impl Directory {
    /// Iterates over the standbys for relays' positions, in ID order.
    pub fn iter_standby_relays(&self) -> impl Iterator<Item = PeerId> {
        self.iter_standby_rows().map(|(peer_id, _)| peer_id)
    }

    /// Whether `peer_id` is a standby for relays' positions.
    pub fn is_standby_relay(&self, peer_id: PeerId) -> bool {
        self.extensions.get_row(TableId::RelayStandbys, peer_id.0).is_some()
    }

    /// Counts the standbys that have passed their probation, and could take a position now.
    pub fn count_proven_standbys(&self) -> usize {
        let is_proven = |&(peer_id, proven_ms): &Standby| {
            proven_ms <= self.log_time_ms()
                && self.get_peer(peer_id).is_some_and(|it| it.is_routable() && it.drain.is_none())
        };
        self.iter_standby_rows().filter(is_proven).count()
    }

    /// Lists the peers whose links the relay `peer_id` measures: its linked relays and standbys.
    pub(crate) fn list_monitored_peers(&self, peer_id: PeerId) -> Vec<PeerId> {
        let Some(position) = self.find_position(peer_id) else { return Vec::new() };
        let is_linked = |&id: &PeerId| self.iter_exits(id).any(|exit| exit == position);
        let mut peer_ids = self.list_core_neighbors(peer_id);
        peer_ids.extend(self.iter_standby_relays().filter(is_linked));
        peer_ids
    }

    /// Lists the relays that measure `peer_id`. There are none unless it is a relay or a standby.
    pub(super) fn list_monitoring_relays(&self, peer_id: PeerId) -> Vec<PeerId> {
        match self.is_standby_relay(peer_id) {
            true => self.iter_exits(peer_id).filter_map(|exit| self.get_holder(exit)).collect(),
            false => self.list_core_neighbors(peer_id),
        }
    }

    pub(super) fn iter_standby_rows(&self) -> impl Iterator<Item = Standby> {
        self.extensions.iter_rows(TableId::RelayStandbys).filter_map(|(key, row)| match *row {
            ExtensionRow::RelayStandby { proven_ms } => Some((PeerId(key), proven_ms)),
            _ => None,
        })
    }

    pub(super) fn store_standbys(&mut self, old: &[Standby], new: &[Standby]) {
        for (peer_id, _) in old.iter().filter(|(id, _)| new.iter().all(|it| it.0 != *id)) {
            self.extensions.remove_row(TableId::RelayStandbys, peer_id.0, self.header.number);
        }
        for &(peer_id, proven_ms) in new.iter().filter(|standby| !old.contains(standby)) {
            let row = ExtensionRow::RelayStandby { proven_ms };
            self.insert_extension_row(TableId::RelayStandbys, peer_id.0, row);
        }
    }
}
