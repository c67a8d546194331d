//! Shares a member's padded link equally among the records whose pieces wait for it.
//!
//! A reply enters the link's cell queue at once, unless its record already has one there. The others
//! wait here and take turns. A busy record can thus use all of an idle link, and delays another
//! record's first piece by about one message. See `journal/hot-records.md`.

use std::collections::VecDeque;

use tiwa_crypto::{encoding::decode, keys::RecordId};

use super::{
    cell::CELL_BYTES,
    cell_queue::{CellQueue, MessageKey},
    onion_layout::CREATE_PAYLOAD_BYTES,
};
use crate::{directory::LinkRate, register::Request};

/// A reply is refused if the cells that would go before it take longer than this to send.
const MAX_WAIT_MS: usize = 1500;
/// At any rate, two reads of the largest record fit.
const MIN_WAITING_CELLS: usize = 180;
/// The cell queue gets replies for this many frames, since a late tick sends up to 3.
const RELEASED_FRAME_COUNT: usize = 3;

/// The replies that have one share of a link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Flow {
    Record(RecordId),
    /// Recipients have their own, or whoever has seized the read key could block a release.
    Collection(RecordId),
    /// Anyone can ask for such replies.
    Cover,
    Other,
}

impl Flow {
    /// Returns the flow of the reply to `request`, which is no cover request, and its read's number.
    pub fn for_request(request: &[u8]) -> (Self, u16) {
        // Only a longer request can be a write, whose decoding takes time.
        match (request.len() <= 2 * CREATE_PAYLOAD_BYTES).then(|| decode(request)) {
            Some(Ok(Request::Collect { request, .. })) => {
                (Self::Collection(request.record_id), request.read_number)
            }
            Some(Ok(Request::Read { request, .. })) => {
                (Self::Record(request.record_id), request.read_number)
            }
            _ => (Self::Other, 0),
        }
    }
}

/// What happens to a new reply.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum ReplyDecision {
    /// The caller adds it to the cell queue now.
    Send,
    Wait,
    /// Its own flow is most of the wait.
    RefuseFlow,
    /// Many flows fill the link.
    RefuseLink,
}

#[derive(Default)]
pub(super) struct ReplyQueue {
    /// The first has the next turn. Each has a reply.
    flows: VecDeque<WaitingFlow>,
    /// The replies that may still be in the cell queue.
    released: Vec<(Flow, MessageKey)>,
}

struct WaitingFlow {
    flow: Flow,
    replies: VecDeque<(MessageKey, Vec<u8>)>,
    cell_count: usize,
}

impl WaitingFlow {
    /// The cell queue sends the oldest circuit first, and a busy record has the oldest.
    fn would_overtake(&self, released: &[(Flow, MessageKey)]) -> bool {
        let next_key = self.replies.front().map(|&(key, _)| key);
        released.iter().any(|&(flow, key)| flow != self.flow && Some(key) > next_key)
    }
}

impl ReplyQueue {
    /// Decides on the reply `message`, and keeps it if it waits.
    pub fn push_reply(
        &mut self,
        (flow, key): (Flow, MessageKey),
        message: &[u8],
        cells: &CellQueue,
        link_rate: LinkRate,
    ) -> ReplyDecision {
        self.released.retain(|&(_, key)| cells.count_unsent_bytes(key) > 0);
        let index = match self.flows.iter().position(|waiting| waiting.flow == flow) {
            Some(index) => index,
            None if self.released.iter().all(|&(other, _)| other != flow) => {
                self.released.push((flow, key));
                return ReplyDecision::Send;
            }
            None => self.flows.len(),
        };
        let own_cells = self.flows.get(index).map_or(0, |it| it.cell_count) + key.cell_count;
        let ahead_cells: usize = self.flows.iter().map(|it| it.cell_count.min(own_cells)).sum();
        let max_cells =
            (link_rate.cells_per_s() as usize * MAX_WAIT_MS / 1000).max(MIN_WAITING_CELLS);
        if ahead_cells > max_cells {
            let is_own_wait = 2 * own_cells > ahead_cells;
            return if is_own_wait { ReplyDecision::RefuseFlow } else { ReplyDecision::RefuseLink };
        }
        if index == self.flows.len() {
            let replies = VecDeque::new();
            self.flows.push_back(WaitingFlow { flow, replies, cell_count: 0 });
        }
        self.flows[index].replies.push_back((key, message.to_vec()));
        self.flows[index].cell_count = own_cells;
        ReplyDecision::Wait
    }

    /// Returns the replies that the caller adds to the cell queue before the link's next frame.
    pub fn pop_replies(
        &mut self,
        cells: &CellQueue,
        link_rate: LinkRate,
    ) -> Vec<(MessageKey, Vec<u8>)> {
        let mut replies = Vec::new();
        if self.flows.is_empty() {
            return replies;
        }
        self.released.retain(|&(_, key)| cells.count_unsent_bytes(key) > 0);
        let mut unsent_bytes: usize =
            self.released.iter().map(|&(_, key)| cells.count_unsent_bytes(key)).sum();
        let frame_bytes = usize::from(link_rate.cells_per_frame) * CELL_BYTES;
        while unsent_bytes < RELEASED_FRAME_COUNT * frame_bytes
            && let Some(mut waiting) =
                self.flows.pop_front_if(|it| !it.would_overtake(&self.released))
            && let Some((key, message)) = waiting.replies.pop_front()
        {
            waiting.cell_count -= key.cell_count;
            unsent_bytes += message.len();
            self.released.push((waiting.flow, key));
            replies.push((key, message));
            if !waiting.replies.is_empty() {
                self.flows.push_back(waiting);
            }
        }
        replies
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::overlay::{
        CircuitHandle, CircuitId,
        cell::{Chunk, ChunkKind, iter_chunks},
    };

    const LINK_RATE: LinkRate = LinkRate { tick_ms: 10, cells_per_frame: 2 };
    const PIECE_BYTES: usize = 16_000;

    #[derive(Default)]
    struct TestLink {
        replies: ReplyQueue,
        cells: CellQueue,
        circuit_count: u64,
        /// By the value of the bytes.
        sent_bytes: BTreeMap<u8, usize>,
    }

    impl TestLink {
        fn push_piece(&mut self, flow: Flow, value: u8) -> ReplyDecision {
            self.circuit_count += 1;
            let circuit = CircuitHandle(self.circuit_count);
            let key = MessageKey { cell_count: 14, circuit, is_request: false };
            let message = [value; PIECE_BYTES];
            let decision = self.replies.push_reply((flow, key), &message, &self.cells, LINK_RATE);
            if decision == ReplyDecision::Send {
                self.push_message(key, &message);
            }
            decision
        }

        fn push_message(&mut self, key: MessageKey, payload: &[u8]) {
            let chunk = Chunk { kind: ChunkKind::Create, circuit_id: CircuitId([1; 4]), payload };
            self.cells.push_chunk(key, chunk);
        }

        fn run_ticks(&mut self, tick_count: usize) {
            for _ in 0..tick_count {
                for (key, message) in self.replies.pop_replies(&self.cells, LINK_RATE) {
                    self.push_message(key, &message);
                }
                let rng = &mut ChaCha8Rng::seed_from_u64(1);
                let frame = self.cells.pop_cells(LINK_RATE, 2, 0, rng).bytes;
                for decoded in frame.chunks(CELL_BYTES).flat_map(iter_chunks) {
                    let payload = decoded.chunk.payload;
                    *self.sent_bytes.entry(payload[0]).or_default() += payload.len();
                }
            }
        }
    }

    #[test]
    fn busy_flow_fills_an_idle_link_and_leaves_another_half_of_it() {
        let mut link = TestLink::default();
        (0..20).for_each(|_| _ = link.push_piece(Flow::Cover, 1));
        link.run_ticks(35);
        assert!(link.sent_bytes[&1] >= 5 * PIECE_BYTES);
        (0..3).for_each(|_| _ = link.push_piece(Flow::Other, 2));
        link.run_ticks(56);
        assert_eq!(link.sent_bytes[&2], 3 * PIECE_BYTES);
    }

    #[test]
    fn busy_flow_is_refused_beyond_its_wait_and_others_are_not() {
        let mut link = TestLink::default();
        let accepted_count = (0..40)
            .take_while(|_| link.push_piece(Flow::Cover, 1) != ReplyDecision::RefuseFlow)
            .count();
        assert_eq!(accepted_count, 23);
        assert_eq!(link.push_piece(Flow::Other, 2), ReplyDecision::Send);
        assert_eq!(link.push_piece(Flow::Other, 2), ReplyDecision::Wait);
        link.run_ticks(30);
        assert_eq!(link.push_piece(Flow::Cover, 1), ReplyDecision::Wait);
    }
}
