//! The peers that state a full store, to which placement gives no further seat.

use super::{
    Directory, PeerId,
    extension::{ExtensionRow, TableId},
};

/// Each change can restart handoffs, so a store near its limit must not alternate faster.
const MIN_FULL_PERIOD_MS: u64 = 60_000;

impl Directory {
    /// Whether the listed peer `peer_id` has stated that its store is full.
    pub fn is_store_full(&self, peer_id: PeerId) -> bool {
        self.extensions.get_row(TableId::FullPeers, peer_id.0).is_some()
    }

    /// Whether a statement of `is_full` by `peer_id` is a change that this epoch allows.
    pub(super) fn may_set_store_full(&self, peer_id: PeerId, is_full: bool) -> bool {
        match self.extensions.get_row(TableId::FullPeers, peer_id.0) {
            Some(&ExtensionRow::FullPeer { stated_ms }) => {
                !is_full && self.log_time_ms() >= stated_ms + MIN_FULL_PERIOD_MS
            }
            _ => is_full,
        }
    }

    pub(super) fn set_store_full(&mut self, peer_id: PeerId, is_full: bool) {
        if is_full {
            let row = ExtensionRow::FullPeer { stated_ms: self.log_time_ms() };
            self.insert_extension_row(TableId::FullPeers, peer_id.0, row);
        } else {
            self.extensions.remove_row(TableId::FullPeers, peer_id.0, self.header.number);
        }
    }
}
