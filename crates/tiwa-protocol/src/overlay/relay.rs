//! A storage peer's circuits and links.

use std::{collections::BTreeMap, fmt, time::Duration};

use rand::{CryptoRng, seq::SliceRandom};
use tiwa_crypto::{
    encoding::{decode, encode},
    onion::{CircuitBinding, OnionPublicKey, OnionSecretKey},
};

use super::{
    access::{AccessEvent, AccessMessage},
    cell::{
        CELL_BYTES, Cell, CellBody, CellKind, CircuitId, DATA_PAYLOAD_BYTES, FailureReason,
        decode_frame, encode_frame, extract_message,
    },
    cell_queue::CellQueue,
    cover::{build_cover_reply, decode_heartbeat},
    frame_sender::ReservedCells,
    heartbeat::Heartbeat,
    hop::{Hop, Instruction, split_reply},
    link_monitor::{LinkMonitor, LinkReport},
    observer::{CircuitEvent, CircuitObserver},
    onion_keys::OnionKeys,
    padded_link::{PaddedLink, TickTimer},
    relay_link::{HeldReply, Link, LinkOutput},
    reply_schedule::ReplySchedule,
};
use crate::{directory::LinkRate, link::LinkId, register::IncomingRequest, time::MonotonicTime};

/// A circuit's state is dropped after this long.
pub(super) const CIRCUIT_LIFETIME: Duration = Duration::from_secs(10);
/// Most open circuits that arrive on one link.
const MAX_CIRCUITS_PER_LINK: usize = 2048;
/// On a full link, a new circuit replaces one of at least this age. A client can keep a circuit
/// unanswered in ways that no relay detects, such as an invalid layer for a later hop.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(2);

/// Names a circuit at one relay. It is never reused, so a late reply cannot enter another circuit.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CircuitHandle(u64);

impl fmt::Debug for CircuitHandle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CircuitHandle(redacted)")
    }
}

/// The overlay state machine of a storage peer.
///
/// All output leaves in [`Self::handle_tick`], so its timing does not depend on any input.
pub struct Relay {
    onion_keys: OnionKeys,
    /// The network's level. Each padded link has its own rate.
    link_rate: LinkRate,
    level_timer: TickTimer,
    monitor: LinkMonitor,
    report: Option<LinkReport>,
    links: BTreeMap<LinkId, Link>,
    /// In order of creation, and so of expiry.
    circuits: BTreeMap<CircuitHandle, Circuit>,
    next_handle: CircuitHandle,
    requests: Vec<(CircuitHandle, IncomingRequest)>,
    heartbeats: Vec<(Heartbeat, CircuitBinding)>,
    reply_schedule: ReplySchedule,
    observer: CircuitObserver,
}

/// A frame or a reply to send.
pub struct RelayOutput {
    /// Its link.
    pub link_id: LinkId,
    /// The cells of a frame, dummies last, or an encoded [`AccessMessage`].
    pub bytes: Vec<u8>,
    /// The number of cells of short messages, with which a frame starts.
    pub short_cell_count: usize,
}

struct Circuit {
    hop: Hop,
    previous: (LinkId, CircuitId),
    next: NextHop,
    /// The length that the first backward cell declared. Further cells are dropped.
    reply_cell_count: Option<usize>,
    /// At the entry relay, the backward cells so far.
    reply_bodies: Vec<CellBody>,
    opened_at: MonotonicTime,
}

enum NextHop {
    Relay(LinkId, CircuitId),
    /// This peer is the member, and has received these payloads.
    Member(Vec<u8>),
    /// No further forward cell is expected.
    None,
}

impl Relay {
    /// Creates a relay with no links and no keys.
    pub fn new(link_rate: LinkRate) -> Self {
        Self {
            onion_keys: OnionKeys::default(),
            link_rate,
            level_timer: TickTimer::default(),
            monitor: LinkMonitor::default(),
            report: None,
            links: BTreeMap::new(),
            circuits: BTreeMap::new(),
            next_handle: CircuitHandle(0),
            requests: Vec::new(),
            heartbeats: Vec::new(),
            reply_schedule: ReplySchedule::default(),
            observer: |_, _| {},
        }
    }

    /// Reports every later circuit event to `observer`.
    pub fn set_observer(&mut self, observer: CircuitObserver) {
        self.observer = observer;
    }

    /// Sets the valid onion keys, newest last.
    pub fn set_onion_keys(&mut self, keys: &[OnionSecretKey]) {
        self.onion_keys.set_keys(keys);
    }

    /// Returns the newest onion key if it must be replaced before its replay filter is full.
    pub fn find_depleted_onion_key(&self) -> Option<OnionPublicKey> {
        self.onion_keys.find_depleted_key()
    }

    /// Changes the network's level, which the reply slots and the link reports follow.
    pub fn set_link_rate(&mut self, link_rate: LinkRate) {
        self.link_rate = link_rate;
        self.monitor = LinkMonitor::default();
    }

    /// Returns the latest measurement of the padded links, once.
    pub fn poll_link_report(&mut self) -> Option<LinkReport> {
        self.report.take()
    }

    /// Starts sending frames on an authenticated link, or changes its parameters from its next tick.
    pub fn set_padded_link(&mut self, link_id: LinkId, link: PaddedLink) {
        match self.links.get_mut(&link_id).map(|link| &mut link.output) {
            Some(LinkOutput::Padded { link: current, .. }) => *current = link,
            _ => {
                let (timer, queue) = (TickTimer::default(), CellQueue::default());
                self.add_link(
                    link_id,
                    LinkOutput::Padded { link, timer, queue, received_cell_count: 0 },
                );
            }
        }
    }

    /// Returns when [`Self::handle_tick`] is next due.
    pub fn get_next_tick_time(&self) -> MonotonicTime {
        let times = self.links.values().filter_map(|link| match link.output {
            LinkOutput::Padded { timer, .. } => timer.next_tick_at,
            LinkOutput::Guard { .. } => None,
        });
        times.fold(self.level_timer.next_tick_at.unwrap_or_default(), MonotonicTime::min)
    }

    /// Starts accepting circuits on an authenticated link to a guard.
    pub fn add_guard_link(&mut self, link_id: LinkId) {
        self.add_link(link_id, LinkOutput::Guard { replies: Vec::new() });
    }

    /// Whether `link_id` is one of the relay's open links.
    pub fn has_link(&self, link_id: LinkId) -> bool {
        self.links.contains_key(&link_id)
    }

    /// Forgets a closed link, and reports it to the clients of the circuits that continued on it.
    pub fn remove_link(&mut self, link_id: LinkId) {
        let Some(link) = self.links.remove(&link_id) else { return };
        for handle in link.inbound.into_values() {
            self.remove_circuit(handle);
        }
        for handle in link.outbound.into_values() {
            self.fail_circuit(handle, FailureReason::NextHopUnreachable);
        }
    }

    /// Handles cells from a padded link, or an encoded [`AccessMessage`] from a guard.
    pub fn handle_message(
        &mut self,
        link_id: LinkId,
        message: &[u8],
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        match self.links.get_mut(&link_id).map(|link| &mut link.output) {
            Some(LinkOutput::Padded { link, received_cell_count, .. }) => {
                *received_cell_count += message.len() / CELL_BYTES;
                while let Some(remainder) =
                    received_cell_count.checked_sub(link.receive_rate.cells_per_frame.max(1).into())
                {
                    *received_cell_count = remainder;
                    self.monitor.count_received_frame(link_id, link.receive_rate);
                }
                for cell in decode_frame(message) {
                    self.handle_cell(link_id, cell, now, rng);
                }
            }
            Some(LinkOutput::Guard { .. }) => {
                let Ok(AccessMessage::Request { circuit_id, bodies, .. }) = decode(message) else {
                    return;
                };
                for (index, body) in bodies.into_iter().enumerate() {
                    let kind = if index == 0 { CellKind::Create } else { CellKind::Forward };
                    self.handle_cell(link_id, Cell { kind, circuit_id, body }, now, rng);
                }
            }
            None => {}
        }
    }

    /// Returns the unverified heartbeats that have ended at this peer, each with its circuit's binding.
    pub fn poll_heartbeats(&mut self) -> Vec<(Heartbeat, CircuitBinding)> {
        std::mem::take(&mut self.heartbeats)
    }

    /// Returns the complete requests for this peer's seats.
    pub fn poll_requests(&mut self) -> Vec<(CircuitHandle, IncomingRequest)> {
        std::mem::take(&mut self.requests)
    }

    /// Queues the member's reply, of at most [`super::MAX_MESSAGE_BYTES`], and ends the circuit.
    pub fn send_reply(&mut self, handle: CircuitHandle, message: &[u8]) {
        let bodies = split_reply(message);
        let kind = CellKind::Backward(bodies.len());
        for body in bodies {
            self.send_backward(handle, body, kind, None);
        }
    }

    /// Ends a circuit with a report that only its client can read.
    pub fn fail_circuit(&mut self, handle: CircuitHandle, reason: FailureReason) {
        self.send_backward(
            handle,
            CellBody::from_prefix(&[]),
            CellKind::LastBackward,
            Some(reason),
        );
    }

    /// Returns one frame for every padded link whose tick is due, and the due replies for guards.
    ///
    /// `get_reserved_cells` returns how many dummies a link needs for cells that it has sent before.
    pub fn handle_tick(
        &mut self,
        now: MonotonicTime,
        get_reserved_cells: impl Fn(LinkId) -> ReservedCells,
        rng: &mut impl CryptoRng,
    ) -> Vec<RelayOutput> {
        while let Some((&handle, circuit)) = self.circuits.first_key_value()
            && circuit.opened_at + CIRCUIT_LIFETIME <= now
        {
            self.remove_circuit(handle);
        }
        let mut messages = Vec::new();
        for (&link_id, link) in &mut self.links {
            match &mut link.output {
                LinkOutput::Padded { link, timer, queue, .. } => {
                    let tick_count = timer.poll_ticks(link.send_rate, now);
                    if tick_count == 0 {
                        continue;
                    }
                    let capacity = tick_count * usize::from(link.send_rate.cells_per_frame);
                    let ReservedCells { required_count, repeat_count } =
                        get_reserved_cells(link_id);
                    let max_count = capacity.saturating_sub(required_count);
                    let [short, long] =
                        queue.pop_batch(link.send_rate, max_count, repeat_count, rng);
                    let (short_cell_count, cell_count) = (short.len(), short.len() + long.len());
                    crate::probe::record_frame(cell_count, capacity);
                    let bytes = encode_frame(short.into_iter().chain(long), capacity);
                    messages.push(RelayOutput { link_id, bytes, short_cell_count });
                    for _ in 0..tick_count {
                        self.monitor.count_sent_frame(link_id, link);
                    }
                }
                LinkOutput::Guard { replies } => {
                    let mut due: Vec<_> = replies
                        .extract_if(.., |reply| {
                            reply.is_due(&mut self.reply_schedule, self.link_rate, now)
                        })
                        .collect();
                    due.shuffle(rng);
                    for HeldReply { circuit_id, bodies, .. } in due {
                        (self.observer)(circuit_id, CircuitEvent::Returned);
                        let event = AccessEvent::Reply(bodies);
                        let bytes = encode(&AccessMessage::Event { circuit_id, event });
                        messages.push(RelayOutput { link_id, bytes, short_cell_count: 0 });
                    }
                }
            }
        }
        for _ in 0..self.level_timer.poll_ticks(self.link_rate, now) {
            self.report = self.monitor.handle_tick(self.link_rate, now).or(self.report.take());
        }
        messages
    }

    fn add_link(&mut self, link_id: LinkId, output: LinkOutput) {
        self.links
            .insert(link_id, Link { inbound: BTreeMap::new(), outbound: BTreeMap::new(), output });
    }

    /// Returns `None` if it drops the cell.
    fn handle_cell(
        &mut self,
        link_id: LinkId,
        cell: Cell,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Option<()> {
        let link = self.links.get(&link_id)?;
        match cell.kind {
            CellKind::Create => self.create_circuit(link_id, cell, now, rng),
            CellKind::Forward => self.send_forward(*link.inbound.get(&cell.circuit_id)?, cell.body),
            CellKind::Backward(_) | CellKind::LastBackward => {
                let handle = *link.outbound.get(&cell.circuit_id)?;
                self.send_backward(handle, cell.body, cell.kind, None)
            }
        }
    }

    fn create_circuit(
        &mut self,
        link_id: LinkId,
        cell: Cell,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Option<()> {
        let link = self.links.get(&link_id)?;
        if !link.accepts_circuits() || link.inbound.contains_key(&cell.circuit_id) {
            return None;
        }
        if link.count_inbound_circuits() >= MAX_CIRCUITS_PER_LINK {
            let oldest = *link.inbound.values().min()?;
            if now < self.circuits.get(&oldest)?.opened_at + MIN_EVICTION_AGE {
                return None;
            }
            self.remove_circuit(oldest);
        }
        let link = self.links.get_mut(&link_id)?;
        let is_from_guard = matches!(link.output, LinkOutput::Guard { .. });
        let (hop, instruction) = self.onion_keys.open_create_cell(&cell.body, is_from_guard)?;
        let handle = self.next_handle;
        self.next_handle.0 += 1;
        link.inbound.insert(cell.circuit_id, handle);
        let previous = (link_id, cell.circuit_id);
        let next_peer = match instruction {
            Instruction::Extend(peer_id, _) => Some(peer_id),
            Instruction::Deliver(_) => None,
        };
        let result = self.follow_instruction(
            handle,
            hop.request_cell_count,
            is_from_guard,
            instruction,
            rng,
        );
        let (next, failure) = match result {
            Ok(next) => (next, None),
            Err(reason) => (NextHop::None, Some(reason)),
        };
        let next_hop = match next {
            NextHop::Relay(_, circuit_id) => next_peer.zip(Some(circuit_id)),
            _ => None,
        };
        let (is_entry, cell_count) = (is_from_guard, hop.request_cell_count);
        (self.observer)(cell.circuit_id, CircuitEvent::Opened { is_entry, cell_count, next_hop });
        self.circuits.insert(
            handle,
            Circuit {
                hop,
                previous,
                next,
                reply_cell_count: None,
                reply_bodies: Vec::new(),
                opened_at: now,
            },
        );
        match failure {
            Some(reason) => self.fail_circuit(handle, reason),
            None => self.deliver_if_complete(handle),
        }
        Some(())
    }

    fn follow_instruction(
        &mut self,
        handle: CircuitHandle,
        request_cell_count: usize,
        is_first_link: bool,
        instruction: Instruction,
        rng: &mut impl CryptoRng,
    ) -> Result<NextHop, FailureReason> {
        let (peer_id, body) = match instruction {
            Instruction::Deliver(payload) => return Ok(NextHop::Member(payload)),
            Instruction::Extend(peer_id, body) => (peer_id, body),
        };
        let (&link_id, link) = self
            .links
            .iter_mut()
            .filter(|(_, link)| link.extends_to(peer_id))
            .min_by_key(|(_, link)| link.get_queued_cell_count() + link.outbound.len())
            .ok_or(FailureReason::NextHopUnreachable)?;
        if !link.has_capacity(request_cell_count, is_first_link) {
            return Err(FailureReason::Overloaded);
        }
        let circuit_id = CircuitId::generate_unused(rng, |id| link.outbound.contains_key(&id));
        link.outbound.insert(circuit_id, handle);
        link.push_cell(
            handle,
            request_cell_count,
            Cell { kind: CellKind::Create, circuit_id, body },
        );
        Ok(NextHop::Relay(link_id, circuit_id))
    }

    fn send_forward(&mut self, handle: CircuitHandle, mut body: CellBody) -> Option<()> {
        let circuit = self.circuits.get_mut(&handle)?;
        circuit.hop.open_forward_cell(&mut body).ok()?;
        match &mut circuit.next {
            &mut NextHop::Relay(link_id, circuit_id) => {
                let cell = Cell { kind: CellKind::Forward, circuit_id, body };
                self.links.get_mut(&link_id)?.push_cell(
                    handle,
                    circuit.hop.request_cell_count,
                    cell,
                );
            }
            NextHop::Member(payloads) => {
                payloads.extend_from_slice(&body.0[..DATA_PAYLOAD_BYTES]);
                self.deliver_if_complete(handle);
            }
            NextHop::None => return None,
        }
        Some(())
    }

    fn deliver_if_complete(&mut self, handle: CircuitHandle) {
        if let Some(circuit) = self.circuits.get_mut(&handle)
            && let NextHop::Member(payloads) = &circuit.next
            && let Some(message) = extract_message(payloads)
        {
            (self.observer)(circuit.previous.1, CircuitEvent::Delivered(message));
            let request = IncomingRequest {
                message: message.to_vec(),
                binding: circuit.hop.binding().clone(),
            };
            circuit.next = NextHop::None;
            let heartbeat = decode_heartbeat(&request.message);
            self.heartbeats.extend(heartbeat.map(|it| (it, request.binding.clone())));
            match build_cover_reply(&request.message) {
                Some(reply) => self.send_reply(handle, &reply),
                None => self.requests.push((handle, request)),
            }
        }
    }

    fn send_backward(
        &mut self,
        handle: CircuitHandle,
        mut body: CellBody,
        kind: CellKind,
        failure: Option<FailureReason>,
    ) -> Option<()> {
        let circuit = self.circuits.get_mut(&handle)?;
        let (link_id, circuit_id) = circuit.previous;
        let link = self.links.get_mut(&link_id)?;
        let cell_count = match (circuit.reply_cell_count, kind) {
            (Some(cell_count), _) => cell_count,
            (None, CellKind::Backward(cell_count @ 2..)) => {
                let is_first_link = !matches!(circuit.next, NextHop::Relay(..));
                if !link.has_capacity(cell_count, is_first_link) {
                    self.fail_circuit(handle, FailureReason::Overloaded);
                    return None;
                }
                cell_count
            }
            (None, _) => 1,
        };
        circuit.reply_cell_count = Some(cell_count);
        circuit.hop.seal_backward_cell(&mut body, cell_count, failure);
        let is_last =
            kind == CellKind::LastBackward || circuit.hop.backward_cell_count() == cell_count;
        if let LinkOutput::Guard { replies } = &mut link.output {
            circuit.reply_bodies.push(body);
            if is_last {
                replies.push(HeldReply {
                    circuit_id,
                    bodies: std::mem::take(&mut circuit.reply_bodies),
                    request_cell_count: circuit.hop.request_cell_count,
                    opened_at: circuit.opened_at,
                    due_at: None,
                });
            }
        } else {
            let kind =
                if is_last { CellKind::LastBackward } else { CellKind::Backward(cell_count) };
            link.push_cell(handle, cell_count, Cell { kind, circuit_id, body });
        }
        if is_last {
            (self.observer)(circuit_id, CircuitEvent::Answered { cell_count });
            self.remove_circuit(handle);
        }
        Some(())
    }

    fn remove_circuit(&mut self, handle: CircuitHandle) {
        let Some(circuit) = self.circuits.remove(&handle) else { return };
        if let Some(link) = self.links.get_mut(&circuit.previous.0) {
            link.inbound.remove(&circuit.previous.1);
        }
        if let NextHop::Relay(link_id, circuit_id) = circuit.next
            && let Some(link) = self.links.get_mut(&link_id)
        {
            link.outbound.remove(&circuit_id);
            // No reply to the rest of the request could return.
            link.remove_message(handle, circuit.hop.request_cell_count);
        }
    }
}
