//! The rate of the links between storage peers, and the steps in which the log changes it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// `(tick_ms, cells_per_frame)`, in ascending order of rate. A shorter tick than 10 ms costs more CPU
/// time than its latency is worth, and a lower rate than the first cannot carry the cover circuits.
const STEPS: [(u16, u16); 13] = [
    (20, 1),
    (16, 1),
    (13, 1),
    (10, 1),
    (16, 2),
    (13, 2),
    (10, 2),
    (12, 3),
    (10, 3),
    (10, 4),
    (10, 5),
    (10, 6),
    (10, 9),
];

/// The traffic in one direction of a padded link. The directory's is the level of all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkRate {
    /// Time between frames.
    pub tick_ms: u16,
    /// Cells in every frame, dummies included.
    pub cells_per_frame: u16,
}

/// A use of the links that called for another rate, before version 5 of the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Utilization {
    /// The next lower step would carry the load.
    Low,
    /// Large operations wait in queues.
    High,
    /// Hardly any cell is a dummy.
    Saturated,
}

impl LinkRate {
    /// Largest `cells_per_frame`.
    pub const MAX_CELLS_PER_FRAME: u16 = 48;

    /// Returns the lowest step that has `cells_per_s`, or else the highest step.
    pub fn select_step(cells_per_s: u32) -> Self {
        Self::find_step(|step| step.cells_per_s() >= cells_per_s)
    }

    /// Returns the lowest step for which `is_sufficient` is true, or else the highest step.
    pub(crate) fn find_step(is_sufficient: impl Fn(Self) -> bool) -> Self {
        let index = Self::iter_steps().position(is_sufficient);
        let (tick_ms, cells_per_frame) = STEPS[index.unwrap_or(STEPS.len() - 1)];
        Self { tick_ms, cells_per_frame }
    }

    pub(super) fn iter_steps() -> impl DoubleEndedIterator<Item = Self> {
        STEPS.into_iter().map(|(tick_ms, cells_per_frame)| Self { tick_ms, cells_per_frame })
    }

    /// Cells a second on one link, in each direction.
    pub fn cells_per_s(self) -> u32 {
        1000 * u32::from(self.cells_per_frame) / u32::from(self.tick_ms)
    }

    /// Returns the time that one link takes to send `cell_count` cells.
    pub fn compute_transmission_time(self, cell_count: usize) -> Duration {
        Duration::from_secs(cell_count as u64) / self.cells_per_s()
    }

    /// Returns `other` if it has at least as many cells a second, and otherwise `self`.
    pub(crate) fn raise_to(self, other: Self) -> Self {
        std::cmp::max_by_key(self, other, |rate| rate.cells_per_s())
    }

    /// Returns `other` if it has fewer cells a second, and otherwise `self`.
    pub(crate) fn limit_to(self, other: Self) -> Self {
        std::cmp::min_by_key(self, other, |rate| rate.cells_per_s())
    }
}

impl Default for LinkRate {
    /// The rate of an idle network.
    fn default() -> Self {
        Self::select_step(0)
    }
}
