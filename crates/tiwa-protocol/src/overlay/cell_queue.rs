//! The cells that wait for one padded link: shortest message first, then oldest circuit first.
//!
//! Small operations then never wait behind large ones. Messages of one length are sent one after
//! another, which completes all but the last sooner than taking turns would. A flood of short
//! messages cannot starve long ones: they keep half the queue, and half the link once they have waited.

use std::{collections::BTreeMap, time::Duration};

use rand::{CryptoRng, seq::SliceRandom};

use super::{
    cell::{Cell, MAX_CELLS_PER_MESSAGE},
    relay::CircuitHandle,
};
use crate::{
    directory::LinkRate,
    probe::{LONG_QUEUE_WAIT, ProbeTimer, SHORT_QUEUE_WAIT},
};

/// A link drops the cells of admitted messages beyond this many.
const MAX_QUEUED_CELLS: usize = 4096;
/// A message's first link refuses it if the cells ahead of it take longer than this to send.
const MAX_ADMISSION_DELAY_MS: usize = 800;
/// At any rate, the first link admits this many, so that one large operation fits an idle network.
const MIN_ADMITTED_CELLS: usize = 60;
/// The repeats of messages up to this length go before longer messages. The reply slots follow the
/// round trips of such messages, so hiding their losses shortens every operation.
const MAX_SHORT_MESSAGE_CELLS: usize = 5;
/// A queue that takes longer than this to send leaves no cell for repeats.
const MAX_DELAY_WITH_REPEATS: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct CellQueue {
    /// Keyed by the message's cell count, the circuit and the order of arrival. The value
    /// has `popped_count` at that arrival.
    cells: BTreeMap<(usize, CircuitHandle, u64), (usize, Cell, ProbeTimer)>,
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
                (self.popped_count, cell, ProbeTimer::start()),
            );
        }
    }

    /// Drops the cells of one message.
    pub fn remove_message(&mut self, circuit: CircuitHandle, message_cell_count: usize) {
        let keys = (message_cell_count, circuit, 0)..=(message_cell_count, circuit, u64::MAX);
        self.cell_counts[message_cell_count] -= self.cells.extract_if(keys, |_, _| true).count();
    }

    /// Removes up to `max_count` cells: those of short messages, and the others. The latter leave
    /// `repeat_count` dummies, unless the queue is long. The circuits are shuffled, so the batch does
    /// not reveal their order of arrival.
    pub fn pop_batch(
        &mut self,
        link_rate: LinkRate,
        max_count: usize,
        repeat_count: usize,
        rng: &mut impl CryptoRng,
    ) -> [Vec<Cell>; 2] {
        let has_backlog =
            link_rate.compute_transmission_time(self.cells.len()) > MAX_DELAY_WITH_REPEATS;
        let mut circuits = BTreeMap::<_, Vec<Cell>>::new();
        for free_count in (1..=max_count).rev() {
            let Some(key @ (message_cell_count, circuit, _)) = self.select_cell(link_rate) else {
                break;
            };
            let is_long = message_cell_count > MAX_SHORT_MESSAGE_CELLS;
            if is_long && free_count <= repeat_count && !has_backlog {
                break;
            }
            self.popped_count += 1;
            self.cell_counts[message_cell_count] -= 1;
            let cell = self.cells.remove(&key).map(|(_, cell, timer)| {
                timer.record_elapsed(if is_long { LONG_QUEUE_WAIT } else { SHORT_QUEUE_WAIT });
                cell
            });
            circuits.entry((is_long, circuit)).or_default().extend(cell);
        }
        let (mut circuits, mut batch) = (Vec::from_iter(circuits), [Vec::new(), Vec::new()]);
        circuits.shuffle(rng);
        for ((is_long, _), cells) in circuits {
            batch[usize::from(is_long)].extend(cells);
        }
        batch
    }

    fn select_cell(&self, link_rate: LinkRate) -> Option<(usize, CircuitHandle, u64)> {
        let mut key = *self.cells.first_key_value()?.0;
        if self.popped_count.is_multiple_of(2) {
            let lengths =
                (key.0..=MAX_CELLS_PER_MESSAGE).filter(|&length| self.cell_counts[length] > 0);
            let heads = lengths.filter_map(|length| {
                self.cells.range((length, CircuitHandle::default(), 0)..).next()
            });
            let (&oldest_key, &(arrival, ..)) = heads.min_by_key(|(_, (arrival, ..))| *arrival)?;
            if self.popped_count - arrival > get_admission_limit(link_rate) {
                key = oldest_key;
            }
        }
        Some(key)
    }
}

fn get_admission_limit(link_rate: LinkRate) -> usize {
    (link_rate.cells_per_s() as usize * MAX_ADMISSION_DELAY_MS / 1000)
        .clamp(MIN_ADMITTED_CELLS, MAX_QUEUED_CELLS / 4)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::overlay::{CellBody, CircuitId, cell::CellKind};

    fn push_cell(queue: &mut CellQueue, message_cell_count: usize, kind: CellKind) {
        let cell = Cell { kind, circuit_id: CircuitId([0; 4]), body: CellBody::from_prefix(&[]) };
        queue.push_cell(CircuitHandle::default(), message_cell_count, cell);
    }

    #[test]
    fn only_long_messages_without_a_backlog_leave_dummies_for_repeats() {
        let link_rate = LinkRate { tick_ms: 10, cells_per_frame: 2 };
        for (message_cell_count, queued_count, expected) in
            [(5, 5, [2, 0]), (6, 6, [0, 1]), (15, 45, [0, 2])]
        {
            let mut queue = CellQueue::default();
            (0..queued_count)
                .for_each(|_| push_cell(&mut queue, message_cell_count, CellKind::Forward));
            let batch = queue.pop_batch(link_rate, 2, 1, &mut ChaCha8Rng::seed_from_u64(1));
            assert_eq!(batch.map(|cells| cells.len()), expected);
        }
    }

    #[test]
    fn flood_of_short_messages_delays_a_long_one_but_does_not_block_it() {
        let (mut queue, link_rate) = (CellQueue::default(), LinkRate::default());
        let mut long_cell_times = Vec::new();
        for time in 0..100 {
            while queue.has_capacity(1, true, link_rate) {
                push_cell(&mut queue, 1, CellKind::Create);
            }
            if time == 0 {
                assert!(queue.has_capacity(15, true, link_rate));
                (0..15).for_each(|_| push_cell(&mut queue, 15, CellKind::Forward));
            }
            let [_, long_cells] =
                queue.pop_batch(link_rate, 1, 0, &mut ChaCha8Rng::seed_from_u64(1));
            long_cell_times.extend(long_cells.iter().map(|_| time));
        }
        assert_eq!(long_cell_times, (62..92).step_by(2).collect::<Vec<_>>());
    }
}
