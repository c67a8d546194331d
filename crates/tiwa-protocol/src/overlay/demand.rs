//! Measures the cells that a guard's clients ask for, and selects the link rate that would fit them.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::guard_share::GuardShare;
use crate::{directory::LinkRate, link::LinkId, time::MonotonicTime};

const SLOT_DURATION: Duration = Duration::from_millis(250);
/// For periods of 1, 4 and 16 s: the number of slots, and the utilization that raises the rate.
/// A short period must be fuller, because load comes in bursts.
const PERIODS: [(usize, f64); 3] = [(4, 1.0), (16, 0.72), (64, 0.6)];
const SLOT_COUNT: usize = PERIODS[2].0;
/// A raised rate has this utilization.
const TARGET_UTILIZATION: f64 = 0.5;
/// The rate falls to a step that would have less than this.
const LOW_UTILIZATION: f64 = 0.48;
/// Further connections in one slot share an entry, which bounds the work of a flood.
const MAX_CONNECTIONS_PER_SLOT: usize = 256;

/// Counts admitted and refused circuits alike.
#[derive(Default)]
pub(super) struct DemandMeter {
    /// The cells of each connection. The first slot is the current one.
    slots: VecDeque<BTreeMap<Option<LinkId>, f64>>,
    slot_ends_at: MonotonicTime,
}

impl DemandMeter {
    /// A negative `cell_count` corrects an earlier estimate.
    pub fn add_cells(&mut self, link_id: LinkId, cell_count: f64) {
        if let Some(slot) = self.slots.front_mut() {
            let has_entry =
                slot.len() < MAX_CONNECTIONS_PER_SLOT || slot.contains_key(&Some(link_id));
            *slot.entry(has_entry.then_some(link_id)).or_default() += cell_count;
        }
    }

    /// Starts the slots that are due, and returns whether there was one.
    pub fn advance_slots(&mut self, now: MonotonicTime) -> bool {
        if now < self.slot_ends_at {
            return false;
        }
        // After a pause, the slots no longer describe the recent past.
        if now >= self.slot_ends_at + 4 * SLOT_DURATION {
            (self.slots, self.slot_ends_at) = (VecDeque::new(), now);
        }
        while now >= self.slot_ends_at {
            self.slot_ends_at = self.slot_ends_at + SLOT_DURATION;
            self.slots.push_front(BTreeMap::new());
        }
        self.slots.truncate(1 + SLOT_COUNT);
        true
    }

    /// Returns the rate that the network needs if every guard has this one's demand. It is `current`
    /// unless the demand is clearly above or below that.
    pub fn select_link_rate(&self, current: LinkRate, share: &GuardShare) -> LinkRate {
        let select_step = |demand: f64, utilization: f64| {
            LinkRate::find_step(|step| {
                demand <= utilization * share.compute_cells_per_s(step) as f64
            })
        };
        let demands = PERIODS.map(|(slot_count, _)| self.compute_cells_per_s(slot_count));
        let capacity = share.compute_cells_per_s(current) as f64;
        let excessive = demands
            .into_iter()
            .zip(PERIODS)
            .filter(|&(demand, (_, utilization))| demand > utilization * capacity);
        if let Some(demand) = excessive.map(|(demand, _)| demand).reduce(f64::max) {
            return current.raise_to(select_step(demand, TARGET_UTILIZATION));
        }
        match self.slots.len() > SLOT_COUNT {
            true => current.limit_to(select_step(demands[1].max(demands[2]), LOW_UTILIZATION)),
            false => current,
        }
    }

    /// The busiest connection counts only as much as the next one. The authorities see the result,
    /// and one that is also a member must not learn from it which guard a large operation used.
    fn compute_cells_per_s(&self, slot_count: usize) -> f64 {
        let mut totals = BTreeMap::<_, f64>::new();
        for (&link_id, cell_count) in self.slots.iter().skip(1).take(slot_count).flatten() {
            *totals.entry(link_id).or_default() += cell_count;
        }
        let shared_cells = totals.remove(&None).unwrap_or(0.0);
        let [first, second] = totals.values().fold([0.0f64; 2], |[first, second], &cells| {
            [first.max(cells), second.max(first.min(cells))]
        });
        let cell_count = shared_cells + totals.values().sum::<f64>() - (first - second);
        cell_count / (slot_count as f64 * SLOT_DURATION.as_secs_f64())
    }
}
