//! The public rate of each class of padded links, which follows from the directory's level.
//!
//! The level is the rate of a leaf's link towards a relay. It carries replies, which are most of the
//! traffic.

use super::{AssignedLink, CircuitDirection, PaddedLink, Topology};
use crate::{
    directory::{COMPLETE_CORE_SIZE, CoreLayout, EXIT_COUNT, LinkRate, PeerClass, get_core_graph},
    link::LinkPurpose,
};

/// A link towards a leaf carries this share of the level.
const TOWARDS_LEAF_PERCENT: usize = 75;
/// A leaf link sends two of the level's frames together, unless its tick would then exceed this.
const MAX_LENGTHENED_TICK_MS: u16 = 26;
/// The core carries this share of what the members' leaf links could. Those are thin, so they need
/// far more headroom for one record's pieces. See `journal/link-rate-factors.md`.
const CORE_PERCENT: usize = 45;
/// A relay's core links together carry at least this multiple of the level, or cover circuits would
/// fill those of a network without leaves.
pub const MIN_CORE_MULTIPLE: usize = 16;

/// The counts of a topology from which its rates follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CoreShape {
    relay_count: usize,
    /// Counts each direction.
    core_link_count: usize,
    leaf_count: usize,
    /// The relays that hold seats.
    seated_relay_count: usize,
}

impl CoreShape {
    pub(super) fn new(layout: &CoreLayout) -> Self {
        let relay_count = layout.relays.iter().flatten().count();
        let is_complete = layout.relays.len() <= COMPLETE_CORE_SIZE;
        let core_link_count = match is_complete {
            true => relay_count * relay_count.saturating_sub(1),
            false => get_core_graph(layout.relays.len()).iter().map(Vec::len).sum(),
        };
        Self {
            relay_count: relay_count.max(1),
            core_link_count: core_link_count.max(1),
            leaf_count: layout.leaves.len(),
            seated_relay_count: if is_complete { relay_count } else { 0 },
        }
    }

    /// The class that a joining volunteer can expect: a relay if all storage peers are.
    pub fn get_volunteer_class(self) -> PeerClass {
        if self.leaf_count > 0 { PeerClass::Leaf } else { PeerClass::Relay }
    }

    /// Returns the mean cells a second that a peer of `class` sends and receives on its padded links.
    pub fn compute_padded_cells(self, class: PeerClass, level: LinkRate) -> [u64; 2] {
        let [from_leaf, towards_leaf, core] = self.compute_rates(level).map(get_cells_per_s);
        let directions = [from_leaf, towards_leaf].map(|rate| EXIT_COUNT * rate);
        let cell_counts = match class {
            PeerClass::Guard => [0; 2],
            PeerClass::Leaf => directions,
            PeerClass::Relay => [directions[1], directions[0]].map(|leaf_cells| {
                (self.core_link_count * core + self.leaf_count * leaf_cells) / self.relay_count
            }),
        };
        cell_counts.map(|count| count as u64)
    }

    pub(super) fn compute_capacity(self, level: LinkRate) -> u64 {
        let [from_leaf, towards_leaf, core] = self.compute_rates(level).map(get_cells_per_s);
        let member_count = self.leaf_count + self.seated_relay_count;
        let core_cells = self.core_link_count * core * member_count / self.count_core_hops().max(1);
        let leaf_cells = member_count * EXIT_COUNT * (from_leaf + towards_leaf);
        (if self.leaf_count > 0 { core_cells.min(leaf_cells) } else { core_cells }) as u64
    }

    /// Returns the rates from a leaf, towards a leaf and between relays.
    pub fn compute_rates(self, level: LinkRate) -> [LinkRate; 3] {
        let from_leaf = usize::from(level.cells_per_frame);
        let member_percent = EXIT_COUNT * from_leaf * (100 + TOWARDS_LEAF_PERCENT);
        let core_cells = (self.count_core_hops() * member_percent * CORE_PERCENT / (100 * 100))
            .max(self.relay_count * MIN_CORE_MULTIPLE * from_leaf);
        let set_frame_length = |rate: LinkRate, cell_count: usize| LinkRate {
            cells_per_frame: cell_count.min(LinkRate::MAX_CELLS_PER_FRAME.into()) as u16,
            ..rate
        };
        let from_leaf = lengthen_leaf_tick(level);
        let towards_leaf_cells = usize::from(from_leaf.cells_per_frame) * TOWARDS_LEAF_PERCENT;
        [
            set_frame_length(from_leaf, from_leaf.cells_per_frame.into()),
            set_frame_length(from_leaf, towards_leaf_cells.div_ceil(100)),
            set_frame_length(level, core_cells.div_ceil(self.core_link_count)),
        ]
    }

    /// Sums, over all members, the core links of a circuit to each.
    fn count_core_hops(self) -> usize {
        2 * self.leaf_count + 3 * self.seated_relay_count
    }
}

fn get_cells_per_s(rate: LinkRate) -> usize {
    rate.cells_per_s() as usize
}

/// Leaf links are most of all links, and their frames are short. See `journal/link-delay.md`.
fn lengthen_leaf_tick(rate: LinkRate) -> LinkRate {
    let [tick_ms, cells_per_frame] =
        [rate.tick_ms, rate.cells_per_frame].map(|it| it.saturating_mul(2));
    let is_allowed =
        tick_ms <= MAX_LENGTHENED_TICK_MS && cells_per_frame <= LinkRate::MAX_CELLS_PER_FRAME;
    if is_allowed { LinkRate { tick_ms, cells_per_frame } } else { rate }
}

impl AssignedLink {
    /// Returns this end's parameters at `level`, or `None` if the link is not padded.
    pub fn describe_padding(self, topology: &Topology, level: LinkRate) -> Option<PaddedLink> {
        let [from_leaf, towards_leaf, core] = topology.shape().compute_rates(level);
        let (send_rate, receive_rate, circuits) = match self.purpose {
            LinkPurpose::Core => (core, core, CircuitDirection::Both),
            LinkPurpose::Leaf if self.is_outgoing => {
                (from_leaf, towards_leaf, CircuitDirection::Inbound)
            }
            LinkPurpose::Leaf => (towards_leaf, from_leaf, CircuitDirection::Outbound),
            _ => return None,
        };
        Some(PaddedLink { neighbor: self.remote_id, send_rate, receive_rate, circuits })
    }
}
