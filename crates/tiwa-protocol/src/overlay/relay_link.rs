//! A relay's state for one link: its circuits, and the cells or replies that wait for it.

use std::collections::BTreeMap;

use super::{
    cell::{Cell, CellBody, CircuitId},
    cell_queue::CellQueue,
    padded_link::{CircuitDirection, PaddedLink, TickTimer},
    relay::CircuitHandle,
    reply_schedule::ReplySchedule,
};
use crate::{
    directory::{LinkRate, PeerId},
    time::MonotonicTime,
};

pub(super) struct Link {
    /// Circuits that reach this peer over the link.
    pub inbound: BTreeMap<CircuitId, CircuitHandle>,
    /// Circuits that this peer extended over the link.
    pub outbound: BTreeMap<CircuitId, CircuitHandle>,
    pub output: LinkOutput,
}

pub(super) enum LinkOutput {
    Padded {
        link: PaddedLink,
        timer: TickTimer,
        queue: CellQueue,
        /// Those since the last whole frame.
        received_cell_count: usize,
    },
    Guard {
        replies: Vec<HeldReply>,
    },
}

/// A complete reply that waits at the entry relay for its slot.
pub(super) struct HeldReply {
    pub circuit_id: CircuitId,
    pub bodies: Vec<CellBody>,
    pub request_cell_count: usize,
    pub opened_at: MonotonicTime,
    /// Set at the first tick after the reply's arrival.
    pub due_at: Option<MonotonicTime>,
}

impl HeldReply {
    pub fn is_due(
        &mut self,
        schedule: &mut ReplySchedule,
        rate: LinkRate,
        now: MonotonicTime,
    ) -> bool {
        let (round_trip, cell_counts) =
            (now.duration_since(self.opened_at), (self.request_cell_count, self.bodies.len()));
        let compute_due_time =
            || self.opened_at + schedule.schedule_reply(round_trip, cell_counts, rate);
        *self.due_at.get_or_insert_with(compute_due_time) <= now
    }
}

impl Link {
    pub fn count_inbound_circuits(&self) -> usize {
        match &self.output {
            LinkOutput::Padded { .. } => self.inbound.len(),
            LinkOutput::Guard { replies } => self.inbound.len() + replies.len(),
        }
    }

    pub fn get_queued_cell_count(&self) -> usize {
        match &self.output {
            LinkOutput::Padded { queue, .. } => queue.cell_count(),
            LinkOutput::Guard { .. } => 0,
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

    pub fn remove_message(&mut self, handle: CircuitHandle, message_cell_count: usize) {
        if let LinkOutput::Padded { queue, .. } = &mut self.output {
            queue.remove_message(handle, message_cell_count);
        }
    }

    pub fn push_cell(&mut self, handle: CircuitHandle, message_cell_count: usize, cell: Cell) {
        if let LinkOutput::Padded { queue, .. } = &mut self.output {
            queue.push_cell(handle, message_cell_count, cell);
        }
    }
}
