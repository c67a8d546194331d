//! A relay's state for one link: its circuits, and the messages or replies that wait for it.

use std::collections::{BTreeMap, VecDeque};

use super::{
    cell::{Chunk, CircuitId},
    cell_queue::{CellQueue, MessageKey},
    guard_replies::GuardReplies,
    link_silence::LinkSilence,
    padded_link::{CircuitDirection, PaddedLink, TickTimer},
    relay::CircuitHandle,
    reply_queue::ReplyQueue,
};
use crate::directory::PeerId;

/// An honest neighbour has one partial request for each frame's end and each missing cell.
const MAX_PARTIAL_REQUESTS: usize = 256;

pub(super) struct Link {
    /// Circuits that reach this peer over the link.
    pub inbound: BTreeMap<CircuitId, CircuitHandle>,
    /// Circuits that this peer extended over the link.
    pub outbound: BTreeMap<CircuitId, CircuitHandle>,
    /// The starts of the requests whose HPKE layers have not all arrived, oldest first.
    partial_requests: VecDeque<(CircuitId, Vec<u8>)>,
    pub output: LinkOutput,
    /// This peer's own replies, before they enter the cell queue.
    pub reply_queue: ReplyQueue,
    pub silence: LinkSilence,
}

pub(super) enum LinkOutput {
    Padded {
        link: PaddedLink,
        timer: TickTimer,
        queue: CellQueue,
        /// Those since the last whole frame.
        received_bytes: usize,
    },
    Guard {
        replies: GuardReplies,
    },
}

impl Link {
    pub fn new(output: LinkOutput) -> Self {
        let (inbound, outbound, partial_requests) = Default::default();
        let (reply_queue, silence) = Default::default();
        Self { inbound, outbound, partial_requests, output, reply_queue, silence }
    }

    pub fn add_partial_request(&mut self, circuit_id: CircuitId, bytes: &[u8]) {
        if self.partial_requests.len() == MAX_PARTIAL_REQUESTS {
            self.partial_requests.pop_front();
        }
        self.partial_requests.push_back((circuit_id, bytes.to_vec()));
    }

    pub fn take_partial_request(&mut self, circuit_id: CircuitId) -> Option<Vec<u8>> {
        let index = self.partial_requests.iter().rposition(|&(id, _)| id == circuit_id)?;
        self.partial_requests.remove(index).map(|(_, bytes)| bytes)
    }

    pub fn count_inbound_circuits(&self) -> usize {
        match &self.output {
            LinkOutput::Padded { .. } => self.inbound.len(),
            LinkOutput::Guard { replies } => self.inbound.len() + replies.count_complete_replies(),
        }
    }

    pub fn get_queued_cell_count(&self) -> usize {
        match &self.output {
            LinkOutput::Padded { queue, .. } => queue.count_cells(),
            LinkOutput::Guard { .. } => 0,
        }
    }

    /// Returns the rate at which the link carries this peer's own replies, if it does.
    pub fn get_reply_cells_per_s(&self) -> Option<u32> {
        match &self.output {
            LinkOutput::Padded { link, .. } if self.accepts_circuits() => {
                Some(link.send_rate.cells_per_s())
            }
            _ => None,
        }
    }

    /// Whether the other end may create circuits.
    pub fn accepts_circuits(&self) -> bool {
        !matches!(self.output, LinkOutput::Padded { link, .. } if link.circuits == CircuitDirection::Outbound)
    }

    /// Whether this end may extend a circuit to `peer_id` over the link.
    pub fn extends_to(&self, peer_id: PeerId) -> bool {
        let LinkOutput::Padded { link, .. } = self.output else { return false };
        link.neighbor == peer_id && link.circuits != CircuitDirection::Inbound
    }

    pub fn has_capacity(&self, message_cell_count: usize, is_first_link: bool) -> bool {
        match &self.output {
            LinkOutput::Padded { link, queue, .. } => {
                queue.has_capacity(message_cell_count, is_first_link, link.send_rate)
            }
            LinkOutput::Guard { .. } => true,
        }
    }

    pub fn remove_message(&mut self, key: MessageKey) {
        if let LinkOutput::Padded { queue, .. } = &mut self.output {
            queue.remove_message(key);
        }
    }

    pub fn push_chunk(&mut self, key: MessageKey, chunk: Chunk) {
        if let LinkOutput::Padded { queue, .. } = &mut self.output {
            queue.push_chunk(key, chunk);
        }
    }
}
