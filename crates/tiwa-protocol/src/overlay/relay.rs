//! A storage peer's circuits and links.

use std::{collections::BTreeMap, fmt, time::Duration};

use rand::CryptoRng;
use tiwa_crypto::{
    encoding::{decode, encode},
    onion::{CircuitBinding, OnionPublicKey, OnionSecretKey},
};

use super::{
    access::{AccessEvent, AccessMessage},
    cell::{CELL_BYTES, Chunk, ChunkKind, CircuitId, FailureReason, iter_chunks},
    cell_queue::{CellQueue, MessageKey, PackedCells},
    cover::{build_cover_reply, decode_heartbeat},
    early_reply::EarlyReplyKey,
    frame_sender::ReservedCells,
    guard_replies::{EarlyRequest, GuardReplies, HeldReply},
    heartbeat::Heartbeat,
    hop::{Hop, Instruction, find_create_bytes},
    link_monitor::{LinkMonitor, LinkReport},
    link_silence::LinkSilence,
    observer::{CircuitEvent, CircuitObserver},
    onion_keys::OnionKeys,
    onion_layout::{Onion, ReplyClass, SUCCESS_STATUS, pad_message, remove_padding},
    padded_link::{PaddedLink, TickTimer},
    record_rates::RecordRates,
    relay_link::{Link, LinkOutput},
    reply_queue::{Flow, ReplyDecision},
    reply_schedule::ReplySchedule,
};
use crate::{
    directory::LinkRate,
    link::LinkId,
    register::{IncomingRequest, Refusal, Reply},
    time::MonotonicTime,
};

/// A circuit's state is dropped after this long.
pub(super) const CIRCUIT_LIFETIME: Duration = Duration::from_secs(10);
/// A message is dropped once it has waited for a link between once and twice this long. Admission
/// keeps waits shorter, unless the link sends less than its rate.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(2500);
/// Most open circuits that arrive on one link.
const MAX_CIRCUITS_PER_LINK: usize = 2048;
/// On a full link, a new circuit replaces one of at least this age. A client can keep a circuit
/// unanswered in ways that no relay detects, such as an invalid layer for a later hop.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(2);

/// Names a circuit at one relay. It is never reused, so a late reply cannot enter another circuit.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CircuitHandle(pub(super) u64);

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
    queue_timeout_at: MonotonicTime,
    record_rates: RecordRates,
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
    /// The number of cells with chunks of short messages, with which a frame starts.
    pub short_cell_count: usize,
}

struct Circuit {
    hop: Hop,
    previous: (LinkId, CircuitId),
    next: NextHop,
    opened_at: MonotonicTime,
}

enum NextHop {
    /// The bytes are the next hop's HPKE layers. They wait for the first segment, so that no part of a
    /// modified or truncated control message passes, which would mark it for its member.
    Relay(LinkId, CircuitId, Option<Vec<u8>>),
    /// This peer is the member, and has received this part of the padded request.
    Member(Vec<u8>),
    /// This peer is the member, and has the whole request. The number is that of its read.
    Reply((Flow, u16)),
    /// No further part of the request is expected.
    None,
}

impl Relay {
    /// Creates a relay with no links and no keys.
    pub fn new(link_rate: LinkRate) -> Self {
        Self {
            onion_keys: OnionKeys::default(),
            link_rate,
            level_timer: TickTimer::default(),
            queue_timeout_at: MonotonicTime::default(),
            record_rates: RecordRates::default(),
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
        if std::mem::replace(&mut self.link_rate, link_rate) != link_rate {
            self.monitor = LinkMonitor::default();
        }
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
                    LinkOutput::Padded { link, timer, queue, received_bytes: 0 },
                );
            }
        }
    }

    /// Moves a padded link's later ticks to `phase`, which is below [`super::TICK_PHASE_COUNT`].
    pub fn set_tick_phase(&mut self, link_id: LinkId, phase: u32) {
        if let Some(Link { output: LinkOutput::Padded { timer, .. }, .. }) =
            self.links.get_mut(&link_id)
        {
            timer.phase = phase;
        }
    }

    /// Returns when [`Self::handle_tick`] is next due.
    pub fn get_next_tick_time(&self) -> MonotonicTime {
        let times = self.links.values().filter_map(|link| match link.output {
            LinkOutput::Padded { timer, .. } => timer.next_tick_at,
            LinkOutput::Guard { .. } => None,
        });
        times.min().or(self.level_timer.next_tick_at).unwrap_or_default()
    }

    /// Starts accepting circuits on an authenticated link to a guard.
    pub fn add_guard_link(&mut self, link_id: LinkId) {
        self.add_link(link_id, LinkOutput::Guard { replies: GuardReplies::default() });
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

    /// Handles cells or whole chunks from a padded link, or an encoded [`AccessMessage`] from a guard.
    pub fn handle_message(
        &mut self,
        link_id: LinkId,
        message: &[u8],
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        let link = self.links.get_mut(&link_id).map(|link| {
            link.silence = LinkSilence::default();
            &mut link.output
        });
        match link {
            Some(LinkOutput::Padded { link, received_bytes, .. }) => {
                *received_bytes += message.len();
                let frame_bytes =
                    usize::from(link.receive_rate.cells_per_frame.max(1)) * CELL_BYTES;
                while let Some(remainder) = received_bytes.checked_sub(frame_bytes) {
                    *received_bytes = remainder;
                    self.monitor.count_received_frame(link_id, link.receive_rate);
                }
                for decoded in message.chunks(CELL_BYTES).flat_map(iter_chunks) {
                    self.handle_chunk(link_id, decoded.chunk, now, rng);
                }
            }
            Some(LinkOutput::Guard { .. }) => {
                if let Ok(AccessMessage::Request { circuit_id, onion, early_reply_bytes, .. }) =
                    decode(message)
                    && find_create_bytes(&onion.0).is_some_and(|length| length <= onion.0.len())
                {
                    self.start_request(link_id, circuit_id, &onion.0, early_reply_bytes, now, rng);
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
        let is_control = ReplyClass::for_message(message.len()) == ReplyClass::CONTROL;
        match self.queue_reply(handle, message).unwrap_or(ReplyDecision::Send) {
            ReplyDecision::Send => self.release_reply(handle, message),
            ReplyDecision::Wait => {}
            // Only its padding is refused.
            _ if is_control => self.send_padded_reply(handle, message, ReplyClass::CONTROL),
            ReplyDecision::RefuseFlow => {
                self.release_reply(handle, &encode(&Reply::Refused(Refusal::RateLimited)))
            }
            ReplyDecision::RefuseLink => self.fail_circuit(handle, FailureReason::Overloaded),
        }
    }

    /// Returns `None` for a reply that needs no share of its link.
    fn queue_reply(&mut self, handle: CircuitHandle, message: &[u8]) -> Option<ReplyDecision> {
        let class = Some(self.select_reply_class(handle, message))
            .filter(|&it| it != ReplyClass::CONTROL)?;
        let &Circuit { next: NextHop::Reply((flow, read_number)), previous, opened_at, .. } =
            self.circuits.get(&handle)?
        else {
            return None;
        };
        let key =
            MessageKey { cell_count: class.count_cells(), circuit: handle, is_request: false };
        // Padding needs no read key, so it must not take a record's share.
        let flow = if class == ReplyClass::for_message(message.len()) { flow } else { Flow::Cover };
        if let Flow::Record(_) | Flow::Collection(_) = flow {
            let link_rates = self.links.values().filter_map(Link::get_reply_cells_per_s);
            if !self.record_rates.accept_reply(
                (flow, read_number),
                key.cell_count,
                link_rates,
                opened_at,
            ) {
                return Some(ReplyDecision::RefuseFlow);
            }
        }
        let Link { output, reply_queue, .. } = self.links.get_mut(&previous.0)?;
        let LinkOutput::Padded { link, queue, .. } = output else { return None };
        Some(reply_queue.push_reply((flow, key), message, queue, link.send_rate))
    }

    /// Moves waiting replies to their cell queues, and ends the circuits of stale messages.
    fn advance_queues(&mut self, now: MonotonicTime) {
        let is_timeout_due = now >= self.queue_timeout_at;
        if is_timeout_due {
            self.queue_timeout_at = now + QUEUE_TIMEOUT;
            self.record_rates.remove_idle_records(now);
        }
        let (mut replies, mut stale_keys) = (Vec::new(), Vec::new());
        for Link { output, reply_queue, .. } in self.links.values_mut() {
            if let LinkOutput::Padded { link, queue, .. } = output {
                if is_timeout_due {
                    stale_keys.extend(queue.remove_stale_messages());
                }
                replies.extend(reply_queue.pop_replies(queue, link.send_rate));
            }
        }
        replies.into_iter().for_each(|(key, message)| self.release_reply(key.circuit, &message));
        for key in stale_keys {
            match key.is_request {
                true => self.fail_circuit(key.circuit, FailureReason::Overloaded),
                false => self.remove_circuit(key.circuit),
            }
        }
    }

    /// Pads a reply without its piece, unless it refuses the request to shed load.
    fn select_reply_class(&self, handle: CircuitHandle, message: &[u8]) -> ReplyClass {
        let class = ReplyClass::for_message(message.len());
        let is_padded = class == ReplyClass::CONTROL
            && !matches!(decode(message), Ok(Reply::Refused(Refusal::RateLimited)));
        let circuit = self.circuits.get(&handle).filter(|_| is_padded);
        circuit.map_or(class, |circuit| circuit.hop.expected_reply_class)
    }

    fn release_reply(&mut self, handle: CircuitHandle, message: &[u8]) {
        self.send_padded_reply(handle, message, self.select_reply_class(handle, message));
    }

    fn send_padded_reply(&mut self, handle: CircuitHandle, message: &[u8], class: ReplyClass) {
        let padded = pad_message(message, class.get_padded_bytes());
        self.send_backward(handle, class, &padded, SUCCESS_STATUS);
    }

    /// Ends a circuit with a report that only its client can read. Zeros replace the rest of its reply.
    pub fn fail_circuit(&mut self, handle: CircuitHandle, reason: FailureReason) {
        if let Some(Circuit { hop, .. }) = self.circuits.get(&handle) {
            let class = hop.reply_class.unwrap_or(match reason {
                FailureReason::NextHopUnreachable => hop.expected_reply_class,
                _ => ReplyClass::CONTROL,
            });
            let zeros = vec![0; hop.count_missing_reply_bytes(class)];
            self.send_backward(handle, class, &zeros, reason as u8);
        }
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
        self.advance_queues(now);
        let (mut messages, mut unanswered) = (Vec::new(), Vec::new());
        for (&link_id, link) in &mut self.links {
            let Link { output, outbound, silence, .. } = link;
            match output {
                LinkOutput::Padded { link, timer, queue, .. } => {
                    let tick_count = timer.poll_ticks(link.send_rate, now);
                    if tick_count == 0 {
                        continue;
                    }
                    if silence.count_tick(link.send_rate) {
                        unanswered.extend(outbound.values().filter(|handle| {
                            self.circuits
                                .get(handle)
                                .is_some_and(|it| silence.has_timed_out(&it.hop))
                        }));
                    }
                    let capacity = tick_count * usize::from(link.send_rate.cells_per_frame);
                    let ReservedCells { required_count, repeat_count } =
                        get_reserved_cells(link_id);
                    let max_count = capacity.saturating_sub(required_count);
                    let PackedCells { mut bytes, short_cell_count } =
                        queue.pop_cells(link.send_rate, max_count, repeat_count, rng);
                    crate::probe::record_frame(bytes.len(), capacity * CELL_BYTES);
                    let congestion = &mut self.monitor.congestion;
                    congestion.count_frame_usage(link, bytes.len(), capacity * CELL_BYTES);
                    bytes.resize(capacity * CELL_BYTES, 0);
                    messages.push(RelayOutput { link_id, bytes, short_cell_count });
                    for _ in 0..tick_count {
                        self.monitor.count_sent_frame(link_id, link);
                    }
                }
                LinkOutput::Guard { replies } => {
                    let schedule = &mut self.reply_schedule;
                    for (circuit_id, event) in
                        replies.take_due_events(schedule, self.link_rate, now, rng)
                    {
                        let observed = match event {
                            AccessEvent::EarlyReply(_) => CircuitEvent::ReturnedEarly,
                            _ => CircuitEvent::Returned,
                        };
                        (self.observer)(circuit_id, observed);
                        let bytes = encode(&AccessMessage::Event { circuit_id, event });
                        messages.push(RelayOutput { link_id, bytes, short_cell_count: 0 });
                    }
                }
            }
        }
        for handle in unanswered {
            self.fail_circuit(handle, FailureReason::NextHopUnreachable);
        }
        for _ in 0..self.level_timer.poll_ticks(self.link_rate, now) {
            self.report = self.monitor.handle_tick(self.link_rate, now).or(self.report.take());
        }
        messages
    }

    fn add_link(&mut self, link_id: LinkId, output: LinkOutput) {
        self.links.insert(link_id, Link::new(output));
    }

    /// Returns `None` if it drops the chunk.
    fn handle_chunk(
        &mut self,
        link_id: LinkId,
        Chunk { kind, circuit_id, payload }: Chunk,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Option<()> {
        let link = self.links.get_mut(&link_id)?;
        match kind {
            ChunkKind::Create => self.start_request(link_id, circuit_id, payload, 0, now, rng),
            ChunkKind::Forward => match link.inbound.get(&circuit_id) {
                Some(&handle) => self.send_forward(handle, payload),
                None => {
                    let bytes = [&link.take_partial_request(circuit_id)?, payload].concat();
                    self.start_request(link_id, circuit_id, &bytes, 0, now, rng)
                }
            },
            ChunkKind::Backward(class) => {
                let handle = *link.outbound.get(&circuit_id)?;
                self.send_backward(handle, class, payload, SUCCESS_STATUS)
            }
        }
    }

    /// Handles the first `bytes` of a request, or keeps them until its HPKE layers are complete.
    fn start_request(
        &mut self,
        link_id: LinkId,
        circuit_id: CircuitId,
        bytes: &[u8],
        early_reply_bytes: u16,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Option<()> {
        let Some((create, segments)) = bytes.split_at_checked(find_create_bytes(bytes)?) else {
            self.links.get_mut(&link_id)?.add_partial_request(circuit_id, bytes);
            return Some(());
        };
        let handle =
            self.create_circuit(link_id, circuit_id, create, early_reply_bytes, now, rng)?;
        self.send_forward(handle, segments)
    }

    fn create_circuit(
        &mut self,
        link_id: LinkId,
        circuit_id: CircuitId,
        create: &[u8],
        early_reply_bytes: u16,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Option<CircuitHandle> {
        let link = self.links.get(&link_id)?;
        if !link.accepts_circuits() || link.inbound.contains_key(&circuit_id) {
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
        let (hop, instruction) = self.onion_keys.open_create_layer(create, is_from_guard)?;
        if let (LinkOutput::Guard { replies }, 1..) = (&mut link.output, early_reply_bytes) {
            let (key, cell_count) =
                (EarlyReplyKey::new(hop.binding()), hop.request_class.count_cells());
            replies.add_early_request(
                circuit_id,
                EarlyRequest::new(key, early_reply_bytes, cell_count, now),
            );
        }
        let handle = self.next_handle;
        self.next_handle.0 += 1;
        link.inbound.insert(circuit_id, handle);
        let previous = (link_id, circuit_id);
        let next_peer = match instruction {
            Instruction::Extend(peer_id, _) => Some(peer_id),
            Instruction::Deliver(_) => None,
        };
        let key = get_request_key(handle, &hop);
        let result = self.follow_instruction(key, is_from_guard, instruction, rng);
        let (next, failure) = match result {
            Ok(next) => (next, None),
            Err(reason) => (NextHop::None, Some(reason)),
        };
        let next_hop = match next {
            NextHop::Relay(_, circuit_id, _) => next_peer.zip(Some(circuit_id)),
            _ => None,
        };
        let (is_entry, cell_count) = (is_from_guard, key.cell_count);
        (self.observer)(circuit_id, CircuitEvent::Opened { is_entry, cell_count, next_hop });
        self.circuits.insert(handle, Circuit { hop, previous, next, opened_at: now });
        if let Some(reason) = failure {
            self.fail_circuit(handle, reason);
        }
        Some(handle)
    }

    fn follow_instruction(
        &mut self,
        key: MessageKey,
        is_first_link: bool,
        instruction: Instruction,
        rng: &mut impl CryptoRng,
    ) -> Result<NextHop, FailureReason> {
        let (peer_id, create) = match instruction {
            Instruction::Deliver(payload) => return Ok(NextHop::Member(payload)),
            Instruction::Extend(peer_id, create) => (peer_id, create),
        };
        let (&link_id, link) = self
            .links
            .iter_mut()
            .filter(|(_, link)| link.extends_to(peer_id))
            .min_by_key(|(_, link)| link.get_queued_cell_count() + link.outbound.len())
            .ok_or(FailureReason::NextHopUnreachable)?;
        if !link.has_capacity(key.cell_count, is_first_link) {
            return Err(FailureReason::Overloaded);
        }
        let circuit_id = CircuitId::generate_unused(rng, |id| link.outbound.contains_key(&id));
        link.outbound.insert(circuit_id, key.circuit);
        Ok(NextHop::Relay(link_id, circuit_id, Some(create)))
    }

    fn send_forward(&mut self, handle: CircuitHandle, bytes: &[u8]) -> Option<()> {
        let Circuit { hop, next, .. } = self.circuits.get_mut(&handle)?;
        match next {
            &mut NextHop::Relay(link_id, circuit_id, ref mut create) => {
                let (link, key) = (self.links.get_mut(&link_id)?, get_request_key(handle, hop));
                let mut forward_segment = |payload: &[u8]| {
                    if let Some(ref payload) = create.take() {
                        link.push_chunk(
                            key,
                            Chunk { kind: ChunkKind::Create, circuit_id, payload },
                        );
                    }
                    link.push_chunk(key, Chunk { kind: ChunkKind::Forward, circuit_id, payload });
                };
                if hop.has_whole_request() {
                    forward_segment(&[]);
                }
                hop.open_request_bytes(bytes, forward_segment);
            }
            NextHop::Member(padded) => {
                hop.open_request_bytes(bytes, |payload| padded.extend_from_slice(payload));
                // An earlier reply would show how much of the request is padding.
                if hop.has_whole_request() {
                    let padded = std::mem::take(padded);
                    *next = NextHop::None;
                    self.deliver_request(handle, remove_padding(padded)?)?;
                }
            }
            NextHop::Reply(_) | NextHop::None => return None,
        }
        Some(())
    }

    fn deliver_request(&mut self, handle: CircuitHandle, message: Vec<u8>) -> Option<()> {
        let circuit = self.circuits.get_mut(&handle)?;
        (self.observer)(circuit.previous.1, CircuitEvent::Delivered(&message));
        let request = IncomingRequest { message, binding: circuit.hop.binding().clone() };
        let heartbeat = decode_heartbeat(&request.message);
        self.heartbeats.extend(heartbeat.map(|it| (it, request.binding.clone())));
        let cover_reply = build_cover_reply(&request.message);
        circuit.next = NextHop::Reply(match cover_reply {
            Some(_) => (Flow::Cover, 0),
            None => Flow::for_request(&request.message),
        });
        match cover_reply {
            Some(reply) => self.send_reply(handle, &reply),
            None => self.requests.push((handle, request)),
        }
        Some(())
    }

    /// Adds `bytes` to a circuit's reply. Only its first bytes' `declared_class` counts, and only its
    /// last bytes' `status`.
    fn send_backward(
        &mut self,
        handle: CircuitHandle,
        declared_class: ReplyClass,
        bytes: &[u8],
        status: u8,
    ) -> Option<()> {
        let Circuit { hop, previous, next, opened_at } = self.circuits.get_mut(&handle)?;
        let (link_id, circuit_id) = *previous;
        let link = self.links.get_mut(&link_id)?;
        let class = hop.reply_class.unwrap_or(declared_class);
        let (cell_count, is_first_link) =
            (class.count_cells(), !matches!(next, NextHop::Relay(..)));
        if hop.reply_class.is_none()
            && class != ReplyClass::CONTROL
            && !link.has_capacity(cell_count, is_first_link)
        {
            self.fail_circuit(handle, FailureReason::Overloaded);
            return None;
        }
        let is_last = bytes.len() >= hop.count_missing_reply_bytes(class);
        let payload = hop.seal_reply_bytes(class, bytes, status);
        let key = MessageKey { cell_count, circuit: handle, is_request: false };
        link.push_chunk(key, Chunk { kind: ChunkKind::Backward(class), circuit_id, payload });
        if is_last {
            if let LinkOutput::Guard { replies } = &mut link.output {
                replies.add_reply(HeldReply {
                    circuit_id,
                    onion: Onion(hop.take_reply()),
                    request_cell_count: hop.request_class.count_cells(),
                    opened_at: *opened_at,
                    due_at: None,
                });
            }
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
        if let NextHop::Relay(link_id, circuit_id, _) = circuit.next
            && let Some(link) = self.links.get_mut(&link_id)
        {
            link.outbound.remove(&circuit_id);
            // No reply to the rest of the request could return.
            link.remove_message(get_request_key(handle, &circuit.hop));
        }
    }
}

fn get_request_key(circuit: CircuitHandle, hop: &Hop) -> MessageKey {
    MessageKey { cell_count: hop.request_class.count_cells(), circuit, is_request: true }
}
