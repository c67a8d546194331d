//! The cells that wait for one ring link: shortest message first, then oldest circuit first.
//!
//! Small operations then never wait behind large ones. Messages of one length are sent one after
//! another, which completes all but the last sooner than taking turns would.

use std::collections::BTreeMap;

use rand::{CryptoRng, seq::SliceRandom};

use super::{
    cell::{Cell, MAX_CELLS_PER_MESSAGE},
    relay::CircuitHandle,
};
use crate::directory::LinkRate;

/// A link drops the cells of admitted messages beyond this many.
const MAX_QUEUED_CELLS: usize = 4096;
/// A message's first link refuses it if the cells ahead of it take longer than this to send.
const MAX_ADMISSION_DELAY_MS: usize = 800;
/// At any rate, the first link admits this many, so that one large operation fits an idle network.
const MIN_ADMITTED_CELLS: usize = 4 * MAX_CELLS_PER_MESSAGE;

#[derive(Default)]
pub(super) struct CellQueue {
    /// Keyed by the message's cell count, the circuit and the order of arrival.
    cells: BTreeMap<(usize, CircuitHandle, u64), Cell>,
    /// Indexed by the message's cell count.
    cell_counts: [usize; MAX_CELLS_PER_MESSAGE + 1],
    pushed_count: u64,
}

impl CellQueue {
    pub fn cell_count(&self) -> usize {
        self.cells.len()
    }

    /// Whether a message of `message_cell_count` cells may be queued. Later links allow twice the
    /// delay of the first, so an overload refuses messages before they have used any capacity.
    pub fn has_capacity(
        &self,
        message_cell_count: usize,
        is_first_link: bool,
        link_rate: LinkRate,
    ) -> bool {
        let limit = (link_rate.cells_per_s() as usize * MAX_ADMISSION_DELAY_MS / 1000)
            .clamp(MIN_ADMITTED_CELLS, MAX_QUEUED_CELLS / 4);
        let ahead_count: usize = self.cell_counts[..=message_cell_count].iter().sum();
        ahead_count <= if is_first_link { limit } else { 2 * limit }
    }

    pub fn push_cell(&mut self, circuit: CircuitHandle, message_cell_count: usize, cell: Cell) {
        if self.cells.len() < MAX_QUEUED_CELLS {
            self.pushed_count += 1;
            self.cell_counts[message_cell_count] += 1;
            self.cells.insert((message_cell_count, circuit, self.pushed_count), cell);
        }
    }

    /// Removes up to `max_cell_count` cells. The circuits are shuffled, so the batch does not reveal
    /// their order of arrival.
    pub fn pop_batch(
        &mut self,
        max_cell_count: usize,
        rng: &mut impl CryptoRng,
    ) -> impl Iterator<Item = Cell> {
        let mut batch = BTreeMap::<_, Vec<Cell>>::new();
        let cells = std::iter::from_fn(|| self.cells.pop_first()).take(max_cell_count);
        for ((message_cell_count, circuit, _), cell) in cells {
            self.cell_counts[message_cell_count] -= 1;
            batch.entry(circuit).or_default().push(cell);
        }
        let mut batch: Vec<_> = batch.into_values().collect();
        batch.shuffle(rng);
        batch.into_iter().flatten()
    }
}
