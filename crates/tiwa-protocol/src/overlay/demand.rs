//! Measures the cells that a guard's clients ask for, and selects the link rate that would fit them.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::guard_share::GuardShare;
use crate::{directory::LinkRate, link::LinkId, time::MonotonicTime};

const SLOT_DURATION: Duration = Duration::from_millis(250);
/// A short period must be fuller to raise the rate, and raises it less, because load comes in bursts.
const PERIODS: [Period; 5] = [
    Period { slot_count: 2, min_growth: 6.0, max_utilization: 1.6, target_utilization: 0.85 },
    Period { slot_count: 4, min_growth: 3.0, max_utilization: 1.1, target_utilization: 0.85 },
    Period { slot_count: 8, min_growth: 0.0, max_utilization: 1.05, target_utilization: 0.8 },
    Period { slot_count: 16, min_growth: 0.0, max_utilization: 0.8, target_utilization: 0.65 },
    Period { slot_count: 64, min_growth: 0.0, max_utilization: 0.66, target_utilization: 0.56 },
];
const SLOT_COUNT: usize = PERIODS[4].slot_count;
/// One connection counts at most this much of the share, so two large operations that coincide raise
/// the rate by little.
const MAX_CONNECTION_UTILIZATION: f64 = 0.5;
/// The rate falls to a step that would have less than this.
const LOW_UTILIZATION: f64 = 0.55;
/// A write delivers no piece, so a few lost circuits alone do not exclude a connection.
const MIN_DELIVERY_BALANCE: i32 = -2;
/// Further connections in one slot share an entry, which bounds the work of a flood.
const MAX_CONNECTIONS_PER_SLOT: usize = 256;

struct Period {
    slot_count: usize,
    /// The period counts only if its demand is this multiple of the longest period's. After a short
    /// stall of a busy network, every guard has a burst at the same time.
    min_growth: f64,
    /// More raises the rate.
    max_utilization: f64,
    /// What the raised rate has at most.
    target_utilization: f64,
}

/// One connection's traffic.
#[derive(Default)]
struct Usage {
    cell_count: f64,
    /// Its circuits that delivered a piece, minus those that were lost.
    delivery_balance: i32,
}

/// Counts admitted and refused circuits alike.
#[derive(Default)]
pub(super) struct DemandMeter {
    /// The first slot is the current one.
    slots: VecDeque<BTreeMap<Option<LinkId>, Usage>>,
    slot_ends_at: MonotonicTime,
}

impl DemandMeter {
    /// A negative `cell_count` corrects an earlier estimate.
    pub fn add_cells(&mut self, link_id: LinkId, cell_count: f64) {
        self.get_usage(link_id).into_iter().for_each(|usage| usage.cell_count += cell_count);
    }

    /// A connection that loses most circuits raises no rate. Its traffic is mostly retries, and a higher
    /// rate would add to the losses of machines that are failing.
    pub fn record_outcome(&mut self, link_id: LinkId, is_delivered: bool) {
        if let Some(usage) = self.get_usage(link_id) {
            usage.delivery_balance += if is_delivered { 1 } else { -1 };
        }
    }

    fn get_usage(&mut self, link_id: LinkId) -> Option<&mut Usage> {
        let slot = self.slots.front_mut()?;
        let has_entry = slot.len() < MAX_CONNECTIONS_PER_SLOT || slot.contains_key(&Some(link_id));
        Some(slot.entry(has_entry.then_some(link_id)).or_default())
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
        let capacity = share.compute_cells_per_s(current) as f64;
        let demands = PERIODS.map(|period| self.compute_cells_per_s(period.slot_count, capacity));
        let [.., mean_demand] = demands;
        let raised_rates = (demands.into_iter().zip(PERIODS))
            .filter(|(demand, period)| *demand >= period.min_growth * mean_demand)
            .filter(|(demand, period)| *demand > period.max_utilization * capacity)
            .map(|(demand, period)| select_step(demand, period.target_utilization));
        if let Some(link_rate) = raised_rates.reduce(LinkRate::raise_to) {
            return current.raise_to(link_rate);
        }
        if self.slots.len() <= SLOT_COUNT {
            return current;
        }
        // Loss must not lower the rate further than the ceiling does.
        let [recent_demand, mean_demand] = [PERIODS[3].slot_count, SLOT_COUNT]
            .map(|slot_count| self.sum_cells_per_s(slot_count, capacity, i32::MIN));
        current.limit_to(select_step(recent_demand.max(mean_demand), LOW_UTILIZATION))
    }

    /// Whether the demand of the last 4 s is at most `share_cells_per_s`.
    pub fn is_within_share(&self, share_cells_per_s: u64) -> bool {
        let capacity = share_cells_per_s as f64;
        self.compute_cells_per_s(PERIODS[3].slot_count, capacity) <= capacity
    }

    fn compute_cells_per_s(&self, slot_count: usize, capacity: f64) -> f64 {
        self.sum_cells_per_s(slot_count, capacity, MIN_DELIVERY_BALANCE)
    }

    /// The busiest connection counts only as much as the next one. The authorities see the result,
    /// and one that is also a member must not learn from it which guard a large operation used.
    fn sum_cells_per_s(&self, slot_count: usize, capacity: f64, min_balance: i32) -> f64 {
        let duration_s = slot_count as f64 * SLOT_DURATION.as_secs_f64();
        let mut usages = BTreeMap::<_, Usage>::new();
        for (&link_id, usage) in self.slots.iter().skip(1).take(slot_count).flatten() {
            let total = usages.entry(link_id).or_default();
            total.cell_count += usage.cell_count;
            total.delivery_balance += usage.delivery_balance;
        }
        usages.retain(|_, usage| usage.delivery_balance >= min_balance);
        let mut totals =
            BTreeMap::from_iter(usages.into_iter().map(|(id, it)| (id, it.cell_count)));
        let shared_cells = totals.remove(&None).unwrap_or(0.0);
        let max_cells = MAX_CONNECTION_UTILIZATION * capacity * duration_s;
        totals.values_mut().for_each(|cells| *cells = cells.min(max_cells));
        let [first, second] = totals.values().fold([0.0f64; 2], |[first, second], &cells| {
            [first.max(cells), second.max(first.min(cells))]
        });
        let cell_count = shared_cells + totals.values().sum::<f64>() - (first - second);
        cell_count / duration_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_that_lose_most_circuits_are_no_demand() {
        for (delivered_count, expected) in [(6, 400), (2, 0)] {
            let mut meter = DemandMeter::default();
            meter.advance_slots(MonotonicTime::default());
            for link_id in (0..4).map(LinkId) {
                meter.add_cells(link_id, 100.0);
                (0..9).for_each(|index| meter.record_outcome(link_id, index < delivered_count));
            }
            meter.advance_slots(MonotonicTime(SLOT_DURATION));
            assert_eq!(meter.compute_cells_per_s(4, 1000.0) as u32, expected);
        }
    }

    #[test]
    fn one_connection_alone_is_no_demand_and_two_count_at_most_the_capacity() {
        for (cell_counts, expected) in [(&[9000][..], 0), (&[9000, 40], 80), (&[9000; 2], 1000)] {
            let mut meter = DemandMeter::default();
            meter.advance_slots(MonotonicTime::default());
            for (link_id, &cell_count) in (0..).map(LinkId).zip(cell_counts) {
                meter.add_cells(link_id, cell_count.into());
            }
            meter.advance_slots(MonotonicTime(SLOT_DURATION));
            assert_eq!(meter.compute_cells_per_s(4, 1000.0) as u32, expected);
        }
    }
}
