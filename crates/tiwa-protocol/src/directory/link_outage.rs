//! The storage peers that state that all their overlay links are closed.
//!
//! No client reaches such a peer, so placement replaces it. It stays listed and keeps its direct
//! links, so it deals its shares in each handoff and notices when an overlay link opens again.

use super::{
    Directory, PeerId,
    extension::{ExtensionRow, TableId},
};
use crate::placement::Candidate;

/// Each change costs handoffs, so unstable links must not cause more frequent ones.
const MIN_OUTAGE_PERIOD_MS: u64 = 60_000;

impl Directory {
    /// Whether the listed peer `peer_id` has stated that all its overlay links are closed.
    pub fn has_link_outage(&self, peer_id: PeerId) -> bool {
        self.extensions.get_row(TableId::LinkOutages, peer_id.0).is_some()
    }

    /// Whether a statement of `has_outage` by `peer_id` is a change that this epoch allows.
    pub(super) fn may_set_link_outage(&self, peer_id: PeerId, has_outage: bool) -> bool {
        match self.extensions.get_row(TableId::LinkOutages, peer_id.0) {
            Some(&ExtensionRow::LinkOutage { stated_ms }) => {
                !has_outage && self.log_time_ms() >= stated_ms + MIN_OUTAGE_PERIOD_MS
            }
            _ => has_outage,
        }
    }

    pub(super) fn set_link_outage(&mut self, peer_id: PeerId, has_outage: bool) {
        if has_outage {
            let row = ExtensionRow::LinkOutage { stated_ms: self.log_time_ms() };
            self.insert_extension_row(TableId::LinkOutages, peer_id.0, row);
        } else {
            self.extensions.remove_row(TableId::LinkOutages, peer_id.0, self.header.number);
        }
    }

    /// Marks the `candidates` that have stated an outage, unless half of them have. The fault is
    /// then the network's, and moving seats would only concentrate them on the peers that deny it.
    pub(super) fn mark_link_outages(&self, mut candidates: Vec<Candidate>) -> Vec<Candidate> {
        let has_outage = |peer: &Candidate| self.has_link_outage(peer.peer_id);
        if 2 * candidates.iter().filter(|peer| has_outage(peer)).count() < candidates.len() {
            candidates.iter_mut().for_each(|peer| peer.has_link_outage = has_outage(peer));
        }
        candidates
    }
}
