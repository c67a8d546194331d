//! The messages that wait for one padded link: shortest message first, then oldest circuit first.
//!
//! Small operations then never wait behind large ones. Messages of one length are sent one after
//! another, which completes all but the last sooner than taking turns would. A flood of short
//! messages cannot starve long ones: they keep half the queue, and half the link once they have waited.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rand::{CryptoRng, seq::SliceRandom};

use super::{
    cell::{
        CELL_BYTES, CHUNK_HEADER_BYTES, Chunk, ChunkKind, CircuitId, MAX_CELLS_PER_MESSAGE,
        append_chunk, compute_frame_capacity,
    },
    relay::CircuitHandle,
};
use crate::{
    directory::LinkRate,
    probe::{LONG_QUEUE_WAIT, ProbeTimer, SHORT_QUEUE_WAIT},
};

/// A link drops the chunks of admitted messages beyond this many cells.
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

/// Orders the messages of a queue.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct MessageKey {
    /// The length of the whole message.
    pub cell_count: usize,
    pub circuit: CircuitHandle,
    /// A client can route a circuit back over the link on which it arrived.
    pub is_request: bool,
}

/// The bytes of a message that have reached this peer.
struct QueuedMessage {
    /// That of its next chunk.
    kind: ChunkKind,
    circuit_id: CircuitId,
    bytes: Vec<u8>,
    sent_bytes: usize,
    /// The queue's `popped_bytes` when it was added.
    arrival: usize,
    /// Whether it was queued at the previous call of [`CellQueue::remove_stale_messages`].
    is_stale: bool,
    timer: ProbeTimer,
}

/// The part of a message that a frame takes.
struct SelectedPart {
    key: MessageKey,
    kind: ChunkKind,
    circuit_id: CircuitId,
    range: Range<usize>,
    /// The message's bytes, if it has left the queue.
    bytes: Option<Vec<u8>>,
}

/// The chunks of one frame, without the padding after the last.
pub(super) struct PackedCells {
    pub bytes: Vec<u8>,
    /// The number of cells with a chunk of a short message. They come first.
    pub short_cell_count: usize,
}

#[derive(Default)]
pub(super) struct CellQueue {
    /// Each has unsent bytes.
    messages: BTreeMap<MessageKey, QueuedMessage>,
    /// The unsent bytes, indexed by their messages' cell count.
    byte_counts: [usize; MAX_CELLS_PER_MESSAGE + 1],
    popped_bytes: usize,
}

impl CellQueue {
    /// Returns the cells that the unsent bytes fill.
    pub fn count_cells(&self) -> usize {
        self.byte_counts.iter().sum::<usize>().div_ceil(CELL_BYTES)
    }

    /// Whether a message of `message_cell_count` cells may be queued. Later links allow twice the
    /// delay of the first, so an overload refuses messages before they have used any capacity.
    pub fn has_capacity(
        &self,
        message_cell_count: usize,
        is_first_link: bool,
        link_rate: LinkRate,
    ) -> bool {
        let limit = get_admission_bytes(link_rate);
        let shorter_bytes: usize = self.byte_counts[..message_cell_count].iter().sum();
        let ahead_bytes = self.byte_counts[message_cell_count] + shorter_bytes.min(limit / 2);
        ahead_bytes <= if is_first_link { limit } else { 2 * limit }
    }

    /// Queues the next bytes of the message `key`.
    pub fn push_chunk(&mut self, key: MessageKey, Chunk { kind, circuit_id, payload }: Chunk) {
        if payload.is_empty() || self.count_cells() >= MAX_QUEUED_CELLS {
            return;
        }
        self.byte_counts[key.cell_count] += payload.len();
        let message = self.messages.entry(key).or_insert_with(|| QueuedMessage {
            kind,
            circuit_id,
            bytes: Vec::new(),
            sent_bytes: 0,
            arrival: self.popped_bytes,
            is_stale: false,
            timer: ProbeTimer::start(),
        });
        message.bytes.extend_from_slice(payload);
    }

    /// Returns the unsent bytes of the message `key`.
    pub fn count_unsent_bytes(&self, key: MessageKey) -> usize {
        self.messages.get(&key).map_or(0, |message| message.bytes.len() - message.sent_bytes)
    }

    /// Drops and returns the messages that have been queued, and unsent, since the previous call.
    pub fn remove_stale_messages(&mut self) -> Vec<MessageKey> {
        let keys = Vec::from_iter(self.messages.iter_mut().filter_map(|(&key, message)| {
            (std::mem::replace(&mut message.is_stale, true) && message.sent_bytes == 0)
                .then_some(key)
        }));
        keys.iter().for_each(|&key| self.remove_message(key));
        keys
    }

    /// Drops the unsent bytes of one message.
    pub fn remove_message(&mut self, key: MessageKey) {
        if let Some(message) = self.messages.remove(&key) {
            self.byte_counts[key.cell_count] -= message.bytes.len() - message.sent_bytes;
        }
    }

    /// Packs up to `max_count` cells: chunks of short messages, and then the others. The latter leave
    /// `repeat_count` dummies, unless the queue is long. The circuits are shuffled, so the frame does
    /// not reveal their order of arrival.
    pub fn pop_cells(
        &mut self,
        link_rate: LinkRate,
        max_count: usize,
        repeat_count: usize,
        rng: &mut impl CryptoRng,
    ) -> PackedCells {
        let has_backlog =
            link_rate.compute_transmission_time(self.count_cells()) > MAX_DELAY_WITH_REPEATS;
        let long_count = max_count.saturating_sub(if has_backlog { 0 } else { repeat_count });
        let (mut parts, mut used_bytes) = (Vec::<SelectedPart>::new(), 0usize);
        while let Some(key) = self.select_message(link_rate) {
            let cell_count = match key.is_short() {
                true => max_count,
                false => long_count.max(used_bytes.div_ceil(CELL_BYTES)).min(max_count),
            };
            let part_index = parts.iter().rposition(|part| part.key == key);
            let header_bytes = if part_index.is_some() { 0 } else { CHUNK_HEADER_BYTES };
            let free_bytes =
                compute_frame_capacity(cell_count).saturating_sub(used_bytes + header_bytes);
            let Some(part) = self.pop_part(key, free_bytes) else { break };
            used_bytes += header_bytes + part.range.len();
            match part_index.map(|index| &mut parts[index]) {
                Some(earlier) => (earlier.range.end, earlier.bytes) = (part.range.end, part.bytes),
                None => parts.push(part),
            }
        }
        parts.shuffle(rng);
        let mut bytes = Vec::with_capacity(max_count * CELL_BYTES);
        let [short_cell_count, _] = [true, false].map(|is_short| {
            for part in parts.iter().filter(|part| part.key.is_short() == is_short) {
                let message =
                    part.bytes.as_ref().unwrap_or_else(|| &self.messages[&part.key].bytes);
                let (kind, circuit_id) = (part.kind, part.circuit_id);
                append_chunk(
                    &mut bytes,
                    Chunk { kind, circuit_id, payload: &message[part.range.clone()] },
                );
            }
            bytes.len().div_ceil(CELL_BYTES)
        });
        PackedCells { bytes, short_cell_count }
    }

    /// Takes up to `max_bytes` of the message `key`, and no more than completes a turn of one cell.
    fn pop_part(&mut self, key: MessageKey, max_bytes: usize) -> Option<SelectedPart> {
        let message = self.messages.get_mut(&key).filter(|_| max_bytes > 0)?;
        let QueuedMessage { kind, circuit_id, sent_bytes: start, .. } = *message;
        let turn_bytes = CELL_BYTES - self.popped_bytes % CELL_BYTES;
        let length = (message.bytes.len() - start).min(max_bytes).min(turn_bytes);
        (message.kind, message.sent_bytes) = (kind.to_continuation(), start + length);
        self.popped_bytes += length;
        self.byte_counts[key.cell_count] -= length;
        let mut bytes = None;
        if message.sent_bytes == message.bytes.len() {
            let probe_name = if key.is_short() { SHORT_QUEUE_WAIT } else { LONG_QUEUE_WAIT };
            message.timer.record_elapsed(probe_name);
            bytes = self.messages.remove(&key).map(|message| message.bytes);
        }
        Some(SelectedPart { key, kind, circuit_id, range: start..start + length, bytes })
    }

    fn select_message(&self, link_rate: LinkRate) -> Option<MessageKey> {
        let mut key = *self.messages.first_key_value()?.0;
        if (self.popped_bytes / CELL_BYTES).is_multiple_of(2) {
            let cell_counts = key.cell_count..=MAX_CELLS_PER_MESSAGE;
            let heads =
                cell_counts.filter(|&count| self.byte_counts[count] > 0).filter_map(|count| {
                    self.messages
                        .range(MessageKey { cell_count: count, ..Default::default() }..)
                        .next()
                });
            let (&oldest_key, oldest) = heads.min_by_key(|(_, message)| message.arrival)?;
            if self.popped_bytes - oldest.arrival > get_admission_bytes(link_rate) {
                key = oldest_key;
            }
        }
        Some(key)
    }
}

impl MessageKey {
    fn is_short(self) -> bool {
        self.cell_count <= MAX_SHORT_MESSAGE_CELLS
    }
}

fn get_admission_bytes(link_rate: LinkRate) -> usize {
    let cell_count = link_rate.cells_per_s() as usize * MAX_ADMISSION_DELAY_MS / 1000;
    cell_count.clamp(MIN_ADMITTED_CELLS, MAX_QUEUED_CELLS / 4) * CELL_BYTES
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::overlay::cell::iter_chunks;

    const PAYLOAD_BYTES: usize = CELL_BYTES - CHUNK_HEADER_BYTES;

    /// Every byte of the message is its cell count.
    fn push_message(queue: &mut CellQueue, number: u32, cell_count: usize, byte_count: usize) {
        let circuit = CircuitHandle(number.into());
        let (circuit_id, payload) =
            (CircuitId(number.to_le_bytes()), &vec![cell_count as u8; byte_count]);
        let chunk = Chunk { kind: ChunkKind::Create, circuit_id, payload };
        queue.push_chunk(MessageKey { cell_count, circuit, is_request: true }, chunk);
    }

    #[test]
    fn only_long_messages_without_a_backlog_leave_dummies_for_repeats() {
        let link_rate = LinkRate { tick_ms: 10, cells_per_frame: 2 };
        for (cell_count, message_count, expected) in
            [(5, 1, [2, 0]), (6, 1, [0, 1]), (15, 3, [0, 2])]
        {
            let mut queue = CellQueue::default();
            for number in 0..message_count {
                push_message(&mut queue, number, cell_count, cell_count * PAYLOAD_BYTES);
            }
            let PackedCells { bytes, short_cell_count } =
                queue.pop_cells(link_rate, 2, 1, &mut ChaCha8Rng::seed_from_u64(1));
            let long_cell_count = bytes.len().div_ceil(CELL_BYTES) - short_cell_count;
            assert_eq!([short_cell_count, long_cell_count], expected);
        }
    }

    #[test]
    fn short_messages_share_a_cell_in_random_order_and_a_long_one_fills_it() {
        let orders = (0..40).map(|seed| {
            let mut queue = CellQueue::default();
            push_message(&mut queue, 0, 15, 16_000);
            (1..=3).for_each(|number| push_message(&mut queue, number, 1, 300));
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let cells = queue.pop_cells(LinkRate::default(), 1, 1, rng);
            assert_eq!((cells.bytes.len(), cells.short_cell_count), (CELL_BYTES, 1));
            let order =
                Vec::from_iter(iter_chunks(&cells.bytes).map(|it| it.chunk.circuit_id.0[0]));
            assert_eq!(order[3..], [0]);
            order
        });
        assert_eq!(std::collections::BTreeSet::from_iter(orders).len(), 6);
    }

    #[test]
    fn flood_of_short_messages_delays_a_long_one_but_does_not_block_it() {
        let (mut queue, link_rate) = (CellQueue::default(), LinkRate::default());
        let (mut numbers, mut long_chunks) = (1.., Vec::new());
        for time in 0..100 {
            while queue.has_capacity(1, true, link_rate) {
                push_message(&mut queue, numbers.next().unwrap(), 1, PAYLOAD_BYTES);
            }
            if time == 0 {
                assert!(queue.has_capacity(15, true, link_rate));
                push_message(&mut queue, 0, 15, 15 * PAYLOAD_BYTES);
            }
            let cells = queue.pop_cells(link_rate, 1, 0, &mut ChaCha8Rng::seed_from_u64(1));
            let payloads = iter_chunks(&cells.bytes).map(|decoded| decoded.chunk.payload);
            long_chunks.extend(payloads.filter(|it| it[0] == 15).map(|it| (time, it.len())));
        }
        let sent_bytes: usize = long_chunks.iter().map(|(_, length)| length).sum();
        assert_eq!(sent_bytes, 15 * PAYLOAD_BYTES);
        assert!(long_chunks.iter().all(|(time, _)| (61..92).contains(time)), "{long_chunks:?}");
        // Short messages keep every second cell meanwhile.
        assert!(long_chunks.last().is_some_and(|&(time, _)| time >= 90), "{long_chunks:?}");
    }
}
