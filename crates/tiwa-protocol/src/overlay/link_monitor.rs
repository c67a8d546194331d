//! Measures a relay's ring links, for its reports to the directory.

use std::collections::BTreeMap;

use crate::{
    directory::{LinkRate, PeerId},
    link::LinkId,
};

const WINDOW_MS: usize = 4000;

/// What a relay observed in one window.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkReport {
    /// The rate during the window.
    pub link_rate: LinkRate,
    /// The share of the sent cells that were not dummies.
    pub utilization_percent: u32,
    /// Neighbours that delivered under half their frames in this window and the one before.
    pub slow_peers: Vec<PeerId>,
}

/// Windows are counted in ticks, so a pause of this peer makes no neighbour look slow.
#[derive(Default)]
pub(super) struct LinkMonitor {
    tick_count: usize,
    sent_frame_count: usize,
    sent_cell_count: usize,
    links: BTreeMap<LinkId, FrameCounts>,
    previous_slow_links: Vec<LinkId>,
}

#[derive(Default)]
struct FrameCounts {
    neighbor: Option<PeerId>,
    sent: usize,
    received: usize,
}

impl LinkMonitor {
    pub fn count_sent_frame(&mut self, link_id: LinkId, neighbor: PeerId, cell_count: usize) {
        let counts = self.links.entry(link_id).or_default();
        counts.neighbor = Some(neighbor);
        counts.sent += 1;
        self.sent_frame_count += 1;
        self.sent_cell_count += cell_count;
    }

    pub fn count_received_frame(&mut self, link_id: LinkId) {
        self.links.entry(link_id).or_default().received += 1;
    }

    /// Returns a report if this tick ends a window.
    pub fn handle_tick(&mut self, link_rate: LinkRate) -> Option<LinkReport> {
        self.tick_count += 1;
        if self.tick_count * usize::from(link_rate.tick_ms) < WINDOW_MS {
            return None;
        }
        let mut window = std::mem::take(self);
        window.links.retain(|_, counts| {
            counts.sent == window.tick_count && 2 * counts.received < counts.sent
        });
        self.previous_slow_links = window.links.keys().copied().collect();
        let slow_peers = window
            .previous_slow_links
            .iter()
            .filter_map(|link_id| window.links.get(link_id)?.neighbor)
            .collect();
        let capacity = window.sent_frame_count * usize::from(link_rate.cells_per_frame);
        let utilization_percent =
            (100 * window.sent_cell_count).checked_div(capacity).unwrap_or(0) as u32;
        Some(LinkReport { link_rate, utilization_percent, slow_peers })
    }
}
