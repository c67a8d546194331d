//! Which peers of a large core get no seats.
//!
//! Handing off one peer's seats costs as much as a departure, and relays fail when the network is
//! busiest. Peers therefore enter the core with their seats, and give them up one at a time.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Directory, PeerId, Role,
    extension::{ExtensionRow, TableId},
};

/// Divided by the number of storage peers, the time between two peers' handoffs. At the reference
/// churn, they then add a quarter to the handoffs of departures and joins.
const UNSEATING_PEER_MS: u64 = 72_000_000;

impl Directory {
    /// Iterates over the peers to which placement gives no seat because of their role in the core.
    pub(crate) fn iter_seatless_relays(&self) -> impl Iterator<Item = PeerId> {
        self.iter_unseated_rows().map(|(peer_id, _)| peer_id)
    }

    /// Excludes from placement the relays, standbys and demoted peers that hold no seat, and the
    /// relay or else standby whose turn has come. Readmits the peers that have left the core.
    pub(super) fn update_seatless_relays(&mut self) {
        let (table_id, now_ms) = (TableId::UnseatedRelays, self.log_time_ms());
        let rows = BTreeMap::from_iter(self.iter_unseated_rows());
        let iter_peers = || self.iter_peers_with_role(Role::Storage);
        let slow_peers = iter_peers().filter_map(|(id, peer)| peer.is_slow().then_some(id));
        let members = self.iter_positions().flatten().chain(self.iter_standby_relays());
        let is_large = self.has_large_core();
        let members = BTreeSet::from_iter(members.chain(slow_peers).filter(|_| is_large));

        let is_seated = |peer_id: &PeerId| self.get_seat_count(*peer_id) > 0;
        let free_members = members.iter().filter(|id| !rows.contains_key(id) && !is_seated(id));
        let mut additions = Vec::from_iter(free_members.map(|&peer_id| (peer_id, 0)));
        let interval_ms = UNSEATING_PEER_MS / iter_peers().count().max(1) as u64;
        let latest_ms = rows.values().copied().max().unwrap_or(0);
        // The first handoff waits too, until the fault that caused the promotion has passed.
        let is_calm = self.get_latest_demotion_ms().is_none_or(|it| now_ms >= it + interval_ms);
        if is_large && is_calm && now_ms >= latest_ms + interval_ms {
            let mut relays = self.iter_positions().flatten().chain(self.iter_standby_relays());
            let relay = relays.find(|id| !rows.contains_key(id) && is_seated(id));
            additions.extend(relay.map(|peer_id| (peer_id, now_ms)));
        }
        let removals = Vec::from_iter(rows.into_keys().filter(|id| !members.contains(id)));
        if !additions.is_empty() || !removals.is_empty() {
            self.reset_peer_indexes();
        }
        for peer_id in removals {
            self.extensions.remove_row(table_id, peer_id.0, self.header.number);
        }
        for (peer_id, handoff_ms) in additions {
            let row = ExtensionRow::UnseatedRelay { handoff_ms };
            self.insert_extension_row(table_id, peer_id.0, row);
        }
    }

    /// Iterates over each excluded peer, and the log time at which its handoffs started, or 0.
    fn iter_unseated_rows(&self) -> impl Iterator<Item = (PeerId, u64)> {
        self.extensions.iter_rows(TableId::UnseatedRelays).filter_map(|(key, row)| match *row {
            ExtensionRow::UnseatedRelay { handoff_ms } => Some((PeerId(key), handoff_ms)),
            _ => None,
        })
    }
}
