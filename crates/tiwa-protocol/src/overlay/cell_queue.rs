//! The cells that wait for one ring link: shortest message first, then oldest circuit first.
//!
//! Small operations then never wait behind large ones. Messages of one length are sent one after
//! another, which completes all but the last sooner than taking turns would. A flood of short
//! messages cannot starve long ones: they keep half the queue, and half the link once they have waited.

use std::collections::BTreeMap;

use rand::{CryptoRng, RngExt, seq::SliceRandom};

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
    /// Keyed by the message's cell count, the circuit and the order of arrival. The value
    /// has `popped_count` at that arrival.
    cells: BTreeMap<(usize, CircuitHandle, u64), (usize, Cell)>,
    /// Indexed by the message's cell count.
    cell_counts: [usize; MAX_CELLS_PER_MESSAGE + 1],
    pushed_count: u64,
    popped_count: usize,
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
        let limit = get_admission_limit(link_rate);
        let shorter_count: usize = self.cell_counts[..message_cell_count].iter().sum();
        let ahead_count = self.cell_counts[message_cell_count] + shorter_count.min(limit / 2);
        ahead_count <= if is_first_link { limit } else { 2 * limit }
    }

    pub fn push_cell(&mut self, circuit: CircuitHandle, message_cell_count: usize, cell: Cell) {
        if self.cells.len() < MAX_QUEUED_CELLS {
            self.pushed_count += 1;
            self.cell_counts[message_cell_count] += 1;
            self.cells.insert(
                (message_cell_count, circuit, self.pushed_count),
                (self.popped_count, cell),
            );
        }
    }

    /// Releases each cell with a fixed probability, so its delay is memoryless. A circuit's cells
    /// keep their order, which no observer can see.
    pub fn pop_batch(&mut self, link_rate: LinkRate, rng: &mut impl CryptoRng) -> Vec<Cell> {
        let probability = f64::from(link_rate.tick_ms) / *MEAN_DELAY_MS;
        let mut due: Vec<_> =
            self.cells.keys().copied().filter(|_| rng.random_bool(probability)).collect();
        due.shuffle(rng);
        due.truncate(link_rate.cells_per_frame.into());
        due.into_iter()
            .filter_map(|(cell_count, circuit, _)| {
                let key = *self.cells.range((cell_count, circuit, 0)..).next()?.0;
                self.cell_counts[cell_count] -= 1;
                Some(self.cells.remove(&key)?.1)
            })
            .collect()
    }
}

static MEAN_DELAY_MS: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
    std::env::var("TIWA_MIX_DELAY_MS")
        .map_or(20.0, |value| value.parse().expect("the delay is a number"))
});

fn get_admission_limit(link_rate: LinkRate) -> usize {
    (link_rate.cells_per_s() as usize * MAX_ADMISSION_DELAY_MS / 1000)
        .clamp(MIN_ADMITTED_CELLS, MAX_QUEUED_CELLS / 4)
}
