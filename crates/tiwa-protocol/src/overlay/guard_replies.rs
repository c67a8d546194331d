//! The replies that an entry relay holds for one guard until their slots.

use std::collections::BTreeMap;

use rand::{CryptoRng, seq::SliceRandom};

use super::{
    access::AccessEvent,
    cell::{CELL_BYTES, CircuitId},
    early_reply::{EarlyReplyKey, compute_capacity},
    onion_layout::{MAX_MESSAGE_BYTES, Onion},
    relay::CIRCUIT_LIFETIME,
    reply_schedule::{CircuitShape, ReplySchedule},
};
use crate::{directory::LinkRate, time::MonotonicTime};

#[derive(Default)]
pub(super) struct GuardReplies {
    complete: Vec<HeldReply>,
    /// The circuits that asked for an early reply, until their replies leave.
    early: BTreeMap<CircuitId, EarlyRequest>,
    /// No event is due before this.
    next_due_at: MonotonicTime,
}

/// A complete reply.
pub(super) struct HeldReply {
    pub circuit_id: CircuitId,
    pub onion: Onion,
    pub request_cell_count: usize,
    pub opened_at: MonotonicTime,
    /// Set at the first tick after the reply's arrival.
    pub due_at: Option<MonotonicTime>,
}

pub(super) struct EarlyRequest {
    /// `None` once the early reply has left.
    key: Option<EarlyReplyKey>,
    capacity: u16,
    request_cell_count: usize,
    opened_at: MonotonicTime,
    /// Set at the first tick after the request's arrival.
    due_at: Option<MonotonicTime>,
}

impl EarlyRequest {
    pub fn new(
        key: EarlyReplyKey,
        capacity: u16,
        request_cell_count: usize,
        now: MonotonicTime,
    ) -> Self {
        let capacity = capacity.min(compute_capacity(MAX_MESSAGE_BYTES));
        Self { key: Some(key), capacity, request_cell_count, opened_at: now, due_at: None }
    }
}

impl GuardReplies {
    pub fn count_complete_replies(&self) -> usize {
        self.complete.len()
    }

    pub fn add_reply(&mut self, reply: HeldReply) {
        self.complete.push(reply);
        self.next_due_at = MonotonicTime::default();
    }

    pub fn add_early_request(&mut self, circuit_id: CircuitId, request: EarlyRequest) {
        self.early.insert(circuit_id, request);
        self.next_due_at = MonotonicTime::default();
    }

    /// Returns the replies and the early replies that are due, in random order.
    pub fn take_due_events(
        &mut self,
        schedule: &mut ReplySchedule,
        link_rate: LinkRate,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Vec<(CircuitId, AccessEvent)> {
        if now < self.next_due_at {
            return Vec::new();
        }
        let due = self.complete.extract_if(.., |reply| {
            let compute_due_time = || {
                let shape = CircuitShape {
                    request_cell_count: reply.request_cell_count,
                    reply_cell_count: reply.onion.count_cells(),
                    has_early_reply: self.early.contains_key(&reply.circuit_id),
                };
                let round_trip = now.duration_since(reply.opened_at);
                reply.opened_at + schedule.schedule_reply(round_trip, shape, link_rate)
            };
            *reply.due_at.get_or_insert_with(compute_due_time) <= now
        });
        let mut events =
            Vec::from_iter(due.map(|reply| (reply.circuit_id, AccessEvent::Reply(reply.onion))));
        events.iter().for_each(|(circuit_id, _)| _ = self.early.remove(circuit_id));
        self.early.retain(|&circuit_id, request| {
            let compute_due_time = || {
                let shape = CircuitShape {
                    request_cell_count: request.request_cell_count,
                    reply_cell_count: usize::from(request.capacity).div_ceil(CELL_BYTES),
                    has_early_reply: true,
                };
                Some(request.opened_at + schedule.get_early_delay(shape, link_rate)?)
            };
            request.due_at = request.due_at.or_else(compute_due_time);
            // Without samples there is no slot, and the reply leaves when it is complete.
            let Some(due_at) = request.due_at else { return false };
            if due_at <= now
                && let Some(key) = request.key.take()
            {
                let reply = self.complete.iter().find(|reply| reply.circuit_id == circuit_id);
                let ciphertext = key.seal_reply(reply.map(|it| &it.onion), request.capacity, rng);
                events.push((circuit_id, AccessEvent::EarlyReply(ciphertext)));
            }
            now < request.opened_at + CIRCUIT_LIFETIME
        });
        let early_times = self.early.values().filter(|it| it.key.is_some()).map(|it| it.due_at);
        let due_times = self.complete.iter().map(|reply| reply.due_at).chain(early_times);
        self.next_due_at = due_times.flatten().min().unwrap_or(now + CIRCUIT_LIFETIME);
        events.shuffle(rng);
        events
    }
}
