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
    Period { slot_count: 16, min_growth: 0.0, max_utilization: 0.85, target_utilization: 0.8 },
    Period { slot_count: 64, min_growth: 0.0, max_utilization: 0.68, target_utilization: 0.62 },
];
const SLOT_COUNT: usize = PERIODS[4].slot_count;
/// One connection counts at most this much of the share, so two large operations that coincide raise
/// the rate by little.
const MAX_CONNECTION_UTILIZATION: f64 = 0.5;
/// The rate falls to a step that would have less than this.
const LOW_UTILIZATION: f64 = 0.62;
/// The periods of 4 s and more aim at the above utilizations from this rate. At a lower one, a large
/// operation fills its links for over a second, so the same queues would delay it more.
const FULL_UTILIZATION_CELLS_PER_S: f64 = 200.0;
const MIN_SUSTAINED_SLOT_COUNT: usize = 16;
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

/// Counts admitted and refused circuits alike.
#[derive(Default)]
pub(super) struct DemandMeter {
    /// The first slot is the current one.
    slots: VecDeque<BTreeMap<Option<LinkId>, f64>>,
    slot_ends_at: MonotonicTime,
    /// For this many more slots, a period can hold the backlog of a pause without that pause.
    pause_slot_count: usize,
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
        // The requests that waited during this guard's own pause arrive together, and are no surge.
        let has_paused = !self.slots.is_empty() && now >= self.slot_ends_at + SLOT_DURATION;
        self.pause_slot_count = match has_paused {
            true => MIN_SUSTAINED_SLOT_COUNT + 1,
            false => self.pause_slot_count.saturating_sub(1),
        };
        if self.slots.is_empty() || now >= self.slot_ends_at + SLOT_DURATION * SLOT_COUNT as u32 {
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
        let compute_limit = |step: LinkRate, slot_count: usize, utilization: f64| {
            let fraction = f64::from(step.cells_per_s()) / FULL_UTILIZATION_CELLS_PER_S;
            let factor = match slot_count >= MIN_SUSTAINED_SLOT_COUNT {
                true => (1.0 + 3.0 * fraction.min(1.0)) / 4.0,
                false => 1.0,
            };
            factor * utilization * share.compute_cells_per_s(step) as f64
        };
        let select_step = |demand: f64, slot_count: usize, utilization: f64| {
            LinkRate::find_step(|step| demand <= compute_limit(step, slot_count, utilization))
        };
        let capacity = share.compute_cells_per_s(current) as f64;
        let demands = PERIODS.map(|period| self.compute_cells_per_s(period.slot_count, capacity));
        let [.., recent_demand, mean_demand] = demands;
        let raised_rates = (demands.into_iter().zip(PERIODS))
            .filter(|(_, period)| self.pause_slot_count == 0 || period.slot_count == SLOT_COUNT)
            .filter(|(demand, period)| *demand >= period.min_growth * mean_demand)
            .filter(|(demand, period)| {
                *demand > compute_limit(current, period.slot_count, period.max_utilization)
            })
            .map(|(demand, period)| {
                select_step(demand, period.slot_count, period.target_utilization)
            });
        if let Some(link_rate) = raised_rates.reduce(LinkRate::raise_to) {
            return current.raise_to(link_rate);
        }
        if self.slots.len() <= SLOT_COUNT {
            return current;
        }
        current.limit_to(select_step(recent_demand.max(mean_demand), SLOT_COUNT, LOW_UTILIZATION))
    }

    /// Returns the demand of the last 4 s, as a multiple of `share_cells_per_s`.
    pub fn compute_utilization(&self, share_cells_per_s: u64) -> f64 {
        let capacity = share_cells_per_s as f64;
        self.compute_cells_per_s(PERIODS[3].slot_count, capacity) / capacity
    }

    /// The busiest connection counts only as much as the next one. The authorities see the result,
    /// and one that is also a member must not learn from it which guard a large operation used.
    fn compute_cells_per_s(&self, slot_count: usize, capacity: f64) -> f64 {
        let duration_s = slot_count as f64 * SLOT_DURATION.as_secs_f64();
        let mut totals = BTreeMap::<_, f64>::new();
        for (&link_id, cell_count) in self.slots.iter().skip(1).take(slot_count).flatten() {
            *totals.entry(link_id).or_default() += cell_count;
        }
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
    use std::net::SocketAddr;

    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::directory::generate_local_network;

    /// Returns the highest vote of a guard at 200 cells a second whose demand is `utilization` for 20 s.
    /// It then pauses for `pause_slot_count` slots, and gets their requests at once.
    fn find_highest_vote(utilization: f64, pause_slot_count: u32) -> u32 {
        let addresses = [SocketAddr::from(([127, 0, 0, 1], 1)); 12];
        let (rng, link_rate) = (&mut ChaCha8Rng::seed_from_u64(1), LinkRate::select_step(200));
        let genesis = generate_local_network(&addresses, link_rate, rng).genesis;
        let share = GuardShare::new(&genesis.verify().unwrap());
        let slot_cells = utilization * share.compute_cells_per_s(link_rate) as f64 / 4.0;
        let (mut meter, mut now) = (DemandMeter::default(), MonotonicTime::default());
        let votes = (0..100).map(|index| {
            let slot_count = if index == 80 { 1 + pause_slot_count } else { 1 };
            now = now + SLOT_DURATION * slot_count;
            meter.advance_slots(now);
            for link_id in (0..50).map(LinkId) {
                meter.add_cells(link_id, f64::from(slot_count) * slot_cells / 50.0);
            }
            meter.select_link_rate(link_rate, &share).cells_per_s()
        });
        votes.max().unwrap()
    }

    #[test]
    fn demand_raises_the_rate_but_the_backlog_of_a_pause_does_not() {
        assert_eq!(find_highest_vote(0.75, 0), 250);
        assert_eq!(find_highest_vote(0.58, 0), 200);
        assert_eq!(find_highest_vote(0.58, 6), 200);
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
