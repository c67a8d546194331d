//! One guard's share of the network's capacity.

use std::time::Duration;

use super::{admission::MAX_OPERATION_CELLS, cell::MAX_CELLS_PER_MESSAGE, topology::Topology};
use crate::directory::{Directory, LinkRate, Role};

/// The window holds the share of this many round trips of a full circuit on idle links.
/// More would wait in the relays' queues,
/// where no client can be told from another.
const WINDOW_ROUND_TRIPS: f64 = 1.25;
const MIN_WINDOW_TIME: Duration = Duration::from_secs(1);
const MAX_WINDOW_TIME: Duration = Duration::from_secs(3);
/// One guard's burst spreads over the links of at least this many shares, since a network has
/// 3 guards or more.
const BURST_SHARE_COUNT: u64 = 3;

/// How far a guard's window exceeds its share. Among many guards, a share holds little more than one
/// large operation, and the others rarely use all of theirs at the same time.
#[derive(Clone, Copy)]
pub(super) enum Burst {
    None,
    /// The largest operation fits at any rate.
    OneOperation,
    /// The window also has two more shares, up to two of the largest operations.
    SeveralOperations,
}

/// A function of the directory alone.
pub(super) struct GuardShare {
    topology: Topology,
    guard_count: u64,
}

impl GuardShare {
    pub fn new(directory: &Directory) -> Self {
        let guards = directory.iter_peers_with_role(Role::Guard);
        let guard_count = guards.filter(|(_, guard)| guard.is_reachable()).count().max(1) as u64;
        Self { topology: Topology::new(directory), guard_count }
    }

    pub fn compute_cells_per_s(&self, link_rate: LinkRate) -> u64 {
        (self.topology.compute_capacity(link_rate) / self.guard_count).max(1)
    }

    /// Returns the cells that the guard's clients may have in flight.
    pub fn compute_window_cells(
        &self,
        link_rate: LinkRate,
        base_round_trip: Duration,
        burst: Burst,
    ) -> usize {
        let round_trip =
            base_round_trip + link_rate.compute_transmission_time(MAX_CELLS_PER_MESSAGE);
        let window_time =
            round_trip.mul_f64(WINDOW_ROUND_TRIPS).clamp(MIN_WINDOW_TIME, MAX_WINDOW_TIME);
        let cell_count = self.compute_cells_per_s(link_rate) as f64 * window_time.as_secs_f64();
        let cell_count = (cell_count as usize).max(1);
        let borrowed_cells = (BURST_SHARE_COUNT as usize - 1) * cell_count;
        match burst {
            Burst::None => cell_count,
            Burst::OneOperation => cell_count.max(MAX_OPERATION_CELLS),
            Burst::SeveralOperations => {
                (cell_count + borrowed_cells.min(2 * MAX_OPERATION_CELLS)).max(MAX_OPERATION_CELLS)
            }
        }
    }

    /// Returns the time that an otherwise idle network needs for `cell_count` cells of this guard.
    pub fn compute_queue_time(&self, link_rate: LinkRate, cell_count: usize) -> Duration {
        let cells_per_s = BURST_SHARE_COUNT * self.compute_cells_per_s(link_rate);
        Duration::from_secs_f64(cell_count as f64 / cells_per_s as f64)
    }
}
