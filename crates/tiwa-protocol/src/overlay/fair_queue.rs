//! Round-robin queueing of cells by circuit.

use std::collections::{BTreeMap, VecDeque};

use rand::{CryptoRng, seq::SliceRandom};

use super::{cell::Cell, relay::CircuitHandle};

#[derive(Default)]
pub(super) struct FairQueue {
    cells: BTreeMap<CircuitHandle, VecDeque<Cell>>,
    /// The circuits that have cells, next to be served first.
    service_order: VecDeque<CircuitHandle>,
    cell_count: usize,
}

impl FairQueue {
    pub fn cell_count(&self) -> usize {
        self.cell_count
    }

    pub fn push_cell(&mut self, circuit: CircuitHandle, cell: Cell) {
        let cells = self.cells.entry(circuit).or_default();
        if cells.is_empty() {
            self.service_order.push_back(circuit);
        }
        cells.push_back(cell);
        self.cell_count += 1;
    }

    /// Removes up to `max_cell_count` cells, one from each circuit in turn. The circuits are
    /// shuffled, so the batch does not reveal their order of arrival.
    pub fn pop_batch(
        &mut self,
        max_cell_count: usize,
        rng: &mut impl CryptoRng,
    ) -> impl Iterator<Item = Cell> {
        let mut batch = BTreeMap::<_, Vec<Cell>>::new();
        for _ in 0..max_cell_count {
            let Some(circuit) = self.service_order.pop_front() else { break };
            let cells = self.cells.get_mut(&circuit).expect("a listed circuit has cells");
            batch.entry(circuit).or_default().extend(cells.pop_front());
            self.cell_count -= 1;
            if cells.is_empty() {
                self.cells.remove(&circuit);
            } else {
                self.service_order.push_back(circuit);
            }
        }
        let mut batch: Vec<_> = batch.into_values().collect();
        batch.shuffle(rng);
        batch.into_iter().flatten()
    }
}
