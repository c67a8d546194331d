//! The peers that state that their caps cannot carry a relay's traffic.
//!
//! Such a peer gets a position only if no other can fill it. A statement never gains one.

use super::{
    Directory, PeerId,
    extension::{ExtensionRow, TableId},
};

/// Each change can replace a relay, so a peer must not alternate faster.
const MIN_REFUSAL_PERIOD_MS: u64 = 600_000;

impl Directory {
    /// Whether the listed peer `peer_id` has stated that it cannot carry a relay's traffic.
    pub fn refuses_to_relay(&self, peer_id: PeerId) -> bool {
        self.extensions.get_row(TableId::RelayRefusals, peer_id.0).is_some()
    }

    /// Whether a statement of `is_refusing` by `peer_id` is a change that this epoch allows.
    pub(super) fn may_set_relay_refusal(&self, peer_id: PeerId, is_refusing: bool) -> bool {
        match self.extensions.get_row(TableId::RelayRefusals, peer_id.0) {
            Some(&ExtensionRow::RelayRefusal { stated_ms }) => {
                !is_refusing && self.log_time_ms() >= stated_ms + MIN_REFUSAL_PERIOD_MS
            }
            _ => is_refusing,
        }
    }

    pub(super) fn set_relay_refusal(&mut self, peer_id: PeerId, is_refusing: bool) {
        if is_refusing {
            let row = ExtensionRow::RelayRefusal { stated_ms: self.log_time_ms() };
            self.insert_extension_row(TableId::RelayRefusals, peer_id.0, row);
        } else {
            self.extensions.remove_row(TableId::RelayRefusals, peer_id.0, self.header.number);
        }
    }
}
