//! Lowers a guard's budget to what the network delivers, while most circuits are lost or late.
//!
//! Operations that are admitted then retry for 20 s and fail. The guard's own cover circuits must
//! confirm the loss, because a client can make its circuits fail. Those go to random peers, so the
//! limit does not depend on any user's committee.

use std::{collections::VecDeque, time::Duration};

use crate::time::MonotonicTime;

const SLOT_DURATION: Duration = Duration::from_secs(1);
/// The loss must last this many slots. A failed relay's links close sooner.
const SLOT_COUNT: usize = 4;
/// Of the clients' cells. A tenth of the relays lose 27% until their links close.
const HEAVY_LOSS: f64 = 0.4;
/// Of the cover circuits in all slots. They are short, so they are lost less often.
const HEAVY_COVER_LOSS: f64 = 0.25;
/// The limit doubles after a slot that lost less.
const LOW_LOSS: f64 = 0.2;
/// The limit is at least this fraction of the guard's share at the current link rate. Refusing
/// more would not reduce a loss that failed machines cause.
const MIN_SHARE_FRACTION: f64 = 0.4;

#[derive(Clone, Copy, Default)]
struct Outcomes {
    delivered: usize,
    lost: usize,
}

impl Outcomes {
    fn add_outcome(&mut self, count: usize, is_delivered: bool) {
        *(if is_delivered { &mut self.delivered } else { &mut self.lost }) += count;
    }

    fn combine(self, other: Self) -> Self {
        Self { delivered: self.delivered + other.delivered, lost: self.lost + other.lost }
    }

    fn compute_loss(self) -> f64 {
        self.lost as f64 / (self.delivered + self.lost).max(1) as f64
    }
}

#[derive(Clone, Copy, Default)]
struct Slot {
    client_cells: Outcomes,
    cover_circuits: Outcomes,
}

#[derive(Default)]
pub(super) struct DeliveryLimit {
    current_slot: Slot,
    /// Newest first.
    slots: VecDeque<Slot>,
    slot_ends_at: MonotonicTime,
    cells_per_s: Option<u64>,
}

impl DeliveryLimit {
    pub fn record_client_circuit(&mut self, cell_count: usize, is_delivered: bool) {
        self.current_slot.client_cells.add_outcome(cell_count, is_delivered);
    }

    pub fn record_cover_circuit(&mut self, is_delivered: bool) {
        self.current_slot.cover_circuits.add_outcome(1, is_delivered);
    }

    pub fn is_update_due(&self, now: MonotonicTime) -> bool {
        now >= self.slot_ends_at
    }

    /// Ends a slot. `share_cells_per_s` is the guard's share at the current link rate.
    pub fn update_limit(&mut self, share_cells_per_s: u64, now: MonotonicTime) {
        self.slot_ends_at = now + SLOT_DURATION;
        self.slots.push_front(std::mem::take(&mut self.current_slot));
        self.slots.truncate(SLOT_COUNT);
        let client_cells = self.slots.iter().map(|slot| slot.client_cells);
        let lossy_count = client_cells.clone().filter(|it| it.compute_loss() >= HEAVY_LOSS).count();
        let cover_loss = self.compute_cover_loss();
        if lossy_count == SLOT_COUNT && cover_loss >= HEAVY_COVER_LOSS {
            let delivered_cells: usize = client_cells.map(|cells| cells.delivered).sum();
            let limit = ((delivered_cells / SLOT_COUNT) as u64)
                .max((MIN_SHARE_FRACTION * share_cells_per_s as f64) as u64);
            self.cells_per_s = Some(self.cells_per_s.map_or(limit, |old| old.min(limit)).max(1));
        } else if self.slots[0].client_cells.compute_loss() < LOW_LOSS
            || cover_loss < HEAVY_COVER_LOSS / 2.0
        {
            let doubled = self.cells_per_s.map(|limit| 2 * limit);
            self.cells_per_s = doubled.filter(|&limit| limit < share_cells_per_s);
        }
    }

    /// Whether machines, and not the link rate, delay the network. Short messages go first on every
    /// link, so a low rate does not make cover circuits late.
    pub fn is_cover_lossy(&self) -> bool {
        self.compute_cover_loss() >= HEAVY_COVER_LOSS
    }

    fn compute_cover_loss(&self) -> f64 {
        let cover_circuits = self.slots.iter().map(|slot| slot.cover_circuits);
        cover_circuits.fold(Outcomes::default(), Outcomes::combine).compute_loss()
    }

    /// Whether the clients' circuits have been lost or late for 2 s. A client can cause this.
    pub fn is_slow(&self) -> bool {
        let is_lossy = |slot: &&Slot| slot.client_cells.compute_loss() >= HEAVY_LOSS;
        self.slots.iter().take(2).filter(is_lossy).count() == 2
    }

    /// Returns the cells a second that the guard may admit, if loss limits them.
    pub fn get_cells_per_s(&self) -> Option<u64> {
        self.cells_per_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each slot has 1,000 cells of clients and 10 cover circuits, and loses these tenths of them.
    fn run_slots(losses: &[[usize; 2]]) -> Vec<Option<u64>> {
        let mut limit = DeliveryLimit::default();
        let run_slot = |&[client_loss, cover_loss]: &[usize; 2]| {
            for index in 0..10 {
                limit.record_client_circuit(100, index >= client_loss);
                limit.record_cover_circuit(index >= cover_loss);
            }
            limit.update_limit(900, MonotonicTime::default());
            limit.get_cells_per_s()
        };
        losses.iter().map(run_slot).collect()
    }

    #[test]
    fn lasting_loss_limits_the_budget_to_the_delivered_cells_until_it_ends() {
        let limits = run_slots(&[[6, 6], [6, 6], [6, 6], [6, 6], [3, 3], [0, 0], [0, 0], [0, 0]]);
        assert_eq!(limits, [None, None, None, Some(400), Some(400), Some(800), None, None]);
        assert_eq!(run_slots(&[[10, 10]; 4])[3], Some(360));
    }

    #[test]
    fn neither_a_short_failure_nor_clients_alone_limit_the_budget() {
        assert_eq!(run_slots(&[[9, 9], [9, 9], [9, 9], [0, 0], [9, 9]]), [None; 5]);
        assert_eq!(run_slots(&[[10, 0]; 8]), [None; 8]);
    }
}
