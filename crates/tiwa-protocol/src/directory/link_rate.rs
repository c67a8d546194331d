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
/// The load of saturated links is unknown, so their rate doubles, and rises by at least this much.
const MIN_SATURATION_INCREASE: u32 = 150;

/// The traffic on every link between storage peers, in each direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkRate {
    /// Time between frames.
    pub tick_ms: u16,
    /// Cells in every frame, dummies included.
    pub cells_per_frame: u16,
}

/// A use of the links that calls for another rate.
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
        let index = iter_steps().position(|step| step.cells_per_s() >= cells_per_s);
        let (tick_ms, cells_per_frame) = STEPS[index.unwrap_or(STEPS.len() - 1)];
        Self { tick_ms, cells_per_frame }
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
    pub(super) fn raise_to(self, other: Self) -> Self {
        std::cmp::max_by_key(self, other, |rate| rate.cells_per_s())
    }

    /// Returns `other` if it has fewer cells a second, and otherwise `self`.
    pub(super) fn limit_to(self, other: Self) -> Self {
        std::cmp::min_by_key(self, other, |rate| rate.cells_per_s())
    }

    /// Returns the step that `utilization` calls for, if there is one.
    pub fn get_next_step(self, utilization: Utilization) -> Option<Self> {
        let cells_per_s = self.cells_per_s();
        let step = match utilization {
            Utilization::Low => return iter_steps().rfind(|step| step.cells_per_s() < cells_per_s),
            Utilization::High => Self::select_step(cells_per_s + 1),
            Utilization::Saturated => {
                Self::select_step(cells_per_s + cells_per_s.max(MIN_SATURATION_INCREASE))
            }
        };
        (step.cells_per_s() > cells_per_s).then_some(step)
    }
}

impl Default for LinkRate {
    /// The rate of an idle network.
    fn default() -> Self {
        Self::select_step(0)
    }
}

fn iter_steps() -> impl DoubleEndedIterator<Item = LinkRate> {
    STEPS.into_iter().map(|(tick_ms, cells_per_frame)| LinkRate { tick_ms, cells_per_frame })
}
