//! Decides when a guard reports a circuit as overdue, which is what makes a client send a hedge.
//!
//! The guard times circuits because its clock does not include the client's own link, so a slow link
//! causes no duplicate requests. It limits hedges by reporting later, so it never refuses one and
//! needs no label on it.

use std::time::Duration;

use super::{
    cell::MAX_CELLS_PER_MESSAGE,
    round_trips::{INITIAL_MEDIAN, RoundTrips},
};
use crate::{directory::LinkRate, time::MonotonicTime};

/// An open circuit is reported after this long at the latest.
pub(super) const MAX_OVERDUE_TIMEOUT: Duration = Duration::from_secs(5);

/// Larger circuits mostly belong to large operations, and wait behind each other.
pub(super) const MAX_SMALL_CIRCUIT_CELLS: usize = 6;
const MIN_LOSS_TIMEOUT: Duration = Duration::from_secs(2);
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// In each update, so that the base round trip doubles in 17 s at the earliest.
const MAX_BASE_GROWTH: f64 = 1.01;
/// Each other circuit of a client adds this much to the budget.
const HEDGES_PER_CIRCUIT: f64 = 0.1;
/// A guard with few clients still has a budget.
const MIN_HEDGES_PER_S: f64 = 10.0;
/// Covers the circuits that a failed relay loses until its neighbours close their links.
const MAX_BUDGET: f64 = 512.0;
/// Without a budget, a circuit is reported after this multiple of its timeout.
const EXHAUSTED_TIMEOUT_FACTOR: u32 = 3;

pub(super) struct HedgeControl {
    /// Of small and of large circuits.
    round_trips: [RoundTrips; 2],
    base_round_trip: Option<Duration>,
    /// In circuits. Hedges arrive after their reports, so it can be negative.
    budget: f64,
    updated_at: MonotonicTime,
}

/// The timeouts of one tick.
pub(super) struct Timeouts {
    small: Duration,
    large: Duration,
    factor: u32,
}

impl Timeouts {
    /// Returns the age at which a circuit is overdue. `queue_time` is the time that the network
    /// needs for the cells that the guard had sent before it.
    pub fn compute_timeout(&self, expected_cells: usize, queue_time: Duration) -> Duration {
        let timeout = match expected_cells {
            ..=MAX_SMALL_CIRCUIT_CELLS => self.small,
            _ => self.large.max(self.small + queue_time),
        };
        (self.factor * timeout).min(MAX_OVERDUE_TIMEOUT)
    }
}

impl HedgeControl {
    pub fn new() -> Self {
        Self {
            round_trips: Default::default(),
            base_round_trip: None,
            budget: MAX_BUDGET,
            updated_at: MonotonicTime::default(),
        }
    }

    pub fn handle_tick(&mut self, now: MonotonicTime) {
        let elapsed = now.duration_since(self.updated_at);
        if elapsed >= UPDATE_INTERVAL {
            self.updated_at = now;
            self.add_to_budget(MIN_HEDGES_PER_S * elapsed.as_secs_f64());
            self.round_trips.iter_mut().for_each(|class| class.update_percentiles(now));
            if let Some(median) = self.round_trips[0].get_median() {
                let limit = self.base_round_trip.map(|base| base.mul_f64(MAX_BASE_GROWTH));
                self.base_round_trip = Some(limit.map_or(median, |limit| limit.min(median)));
            }
        }
    }

    /// Counts an admitted batch of a client that was just told of `overdue_count` circuits.
    pub fn count_batch(&mut self, circuit_count: usize, overdue_count: usize) {
        let change = if circuit_count <= overdue_count { -1.0 } else { HEDGES_PER_CIRCUIT };
        self.add_to_budget(change * circuit_count as f64);
    }

    /// Adds the round trip of a circuit for which `expected_cells` were declared.
    pub fn add_sample(&mut self, expected_cells: usize, round_trip: Duration, now: MonotonicTime) {
        let class_index = usize::from(expected_cells > MAX_SMALL_CIRCUIT_CELLS);
        self.round_trips[class_index].add_sample(round_trip, now);
    }

    /// Returns the median round trip of small circuits, without recent increases. A window that grew
    /// with the queues would lengthen them further.
    pub fn get_base_round_trip(&self) -> Duration {
        self.base_round_trip.unwrap_or(INITIAL_MEDIAN)
    }

    /// Returns the age at which a circuit shows that the network is not delivering. Unlike the hedge
    /// timers, it does not follow a sudden increase of the round trips.
    pub fn get_loss_timeout(&self, link_rate: LinkRate) -> Duration {
        let transmission = link_rate.compute_transmission_time(MAX_CELLS_PER_MESSAGE);
        (2 * self.get_base_round_trip() + transmission).max(MIN_LOSS_TIMEOUT)
    }

    pub fn get_timeouts(&self, link_rate: LinkRate) -> Timeouts {
        let [small, large] = &self.round_trips;
        let transmission = link_rate.compute_transmission_time(MAX_CELLS_PER_MESSAGE);
        Timeouts {
            small: small.get_timeout_or_initial() + transmission,
            large: large.get_timeout().unwrap_or_default() + transmission,
            factor: if self.budget > 0.0 { 1 } else { EXHAUSTED_TIMEOUT_FACTOR },
        }
    }

    fn add_to_budget(&mut self, circuit_count: f64) {
        self.budget = (self.budget + circuit_count).clamp(-MAX_BUDGET, MAX_BUDGET);
    }
}
