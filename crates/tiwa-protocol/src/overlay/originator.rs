//! The client's circuits through one guard connection.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rand::CryptoRng;
use tiwa_crypto::{
    encoding::encode,
    onion::{CircuitBinding, OnionPublicKey},
};

use super::{
    access::{AccessEvent, AccessMessage, BatchSize, MAX_BATCH_CIRCUITS, MAX_RETRY_AFTER},
    backoff::Backoff,
    cell::{CircuitId, FailureReason},
    client_circuit::{CircuitError, ClientCircuit},
    cover::predict_read_reply_bytes,
    early_reply::compute_capacity,
    fair_queue::MAX_QUEUE_DELAY,
    guard_client::MAX_CIRCUITS_PER_CLIENT,
    hedge_control::MAX_OVERDUE_TIMEOUT,
    onion_layout::{ReplyClass, RequestClass},
    path::{AvoidedPeers, PathReports},
    topology::Topology,
};
use crate::{
    directory::{Directory, PeerId},
    placement::QUORUM,
    register::{ExpectedContent, OutgoingRequest, RequestEvent, RequestTemplate},
    time::MonotonicTime,
};

/// Most circuits that are open and not overdue. Further requests wait.
const MAX_AWAITED_CIRCUITS: usize = MAX_CIRCUITS_PER_CLIENT / 4;
/// With more open circuits the client's link may be the limit, and dummies would delay the replies.
const MAX_CIRCUITS_FOR_EARLY_REPLY: usize = 36;
/// A working guard reports on every circuit within this time.
const GUARD_REPORT_TIMEOUT: Duration = MAX_QUEUE_DELAY.saturating_add(MAX_OVERDUE_TIMEOUT);
/// A guard that has reported failures for 7 destinations must deliver a reply within this time. An
/// operation then has half of its stall timeout left for a standby.
const GUARD_FORWARDING_TIMEOUT: Duration = Duration::from_secs(8);

/// A client leaves a guard whose refusals go on for this long without a reply in between.
const GUARD_REFUSAL_TIMEOUT: Duration = Duration::from_secs(30);
/// The declared reply for a piece of stripe 0. It is the same for every size class, so that the
/// declaration does not show whether the client knows the size, as a cover read always does.
pub(super) const FIRST_PIECE_CELLS: usize = 4;
/// Only records above 64 KiB have further stripes, and their pieces nearly fill a circuit.
const LATER_PIECE_CELLS: usize = 14;

/// Returns the size to declare for a request of `request_bytes`, whose reply has the piece of
/// `stripe_index`, or no piece.
pub(super) fn estimate_circuit_size(request_bytes: usize, stripe_index: Option<u8>) -> BatchSize {
    let reply_cells = match stripe_index {
        None => 1,
        Some(0) => FIRST_PIECE_CELLS,
        Some(_) => LATER_PIECE_CELLS,
    };
    BatchSize::for_circuit(
        RequestClass::for_message(request_bytes, false).count_cells(),
        reply_cells,
    )
}

/// A request that a circuit can carry.
pub trait CircuitRequest {
    /// The member that the circuit ends at.
    fn destination(&self) -> PeerId;

    /// Returns the size that the client declares to its guard.
    fn estimate_size(&self) -> BatchSize;

    /// Whether the declared reply is longer than a control message.
    fn expects_piece(&self) -> bool {
        self.estimate_size().reply_cells > 1
    }

    /// Returns the length of the expected reply, if an early reply is worth its traffic.
    fn predict_reply_bytes(&self) -> Option<usize> {
        None
    }

    /// Returns the length to which a reply without its piece is padded, or 0 if that is unknown.
    fn get_padded_reply_bytes(&self) -> usize {
        0
    }

    /// Returns at most [`super::MAX_MESSAGE_BYTES`] for the circuit whose last hop has `binding`.
    fn into_message(self, binding: &CircuitBinding) -> Vec<u8>;
}

impl CircuitRequest for OutgoingRequest {
    fn destination(&self) -> PeerId {
        self.substitute.as_ref().map_or(self.peer_id, CircuitRequest::destination)
    }

    /// Ignores any substitute, which the declaration must not show.
    fn estimate_size(&self) -> BatchSize {
        match &self.template {
            RequestTemplate::Read(_, read, _) => estimate_circuit_size(0, read.stripe_index),
            RequestTemplate::Complete(request) => {
                estimate_circuit_size(encode(request).len(), None)
            }
        }
    }

    /// A member commits once its pieces are stored, so early replies to those would show how many
    /// were dummies. The pieces of a larger record wait in queues for longer than any slot.
    fn predict_reply_bytes(&self) -> Option<usize> {
        match &self.template {
            RequestTemplate::Read(_, read, _) => match self.expected_content {
                ExpectedContent::Class(class) if class.stripe_count() == 1 => {
                    Some(predict_read_reply_bytes(read.stripe_index.map(|_| class)))
                }
                ExpectedContent::Omitted if read.stripe_index.is_none() => Some(0),
                _ => None,
            },
            RequestTemplate::Complete(request) => request.allows_early_reply().then_some(0),
        }
    }

    fn get_padded_reply_bytes(&self) -> usize {
        match (&self.template, self.expected_content) {
            (RequestTemplate::Read(_, read, _), ExpectedContent::Class(class)) => {
                predict_read_reply_bytes(read.stripe_index.map(|_| class))
            }
            _ => 0,
        }
    }

    fn into_message(self, binding: &CircuitBinding) -> Vec<u8> {
        match self.substitute {
            Some(substitute) => substitute.into_message(binding),
            None => encode(&self.into_request(binding)),
        }
    }
}

/// The overlay state machine of a client. `Token` identifies a request to the caller.
pub struct Originator<Token, Request> {
    entry_relays: Vec<PeerId>,
    uses_early_replies: bool,
    /// Only the guard's own reports, so that the choice of entry relays tells it nothing new.
    avoided_entry_relays: AvoidedPeers,
    path_reports: PathReports,
    backoff: Backoff<Token>,
    queue: VecDeque<QueuedRequest<Token, Request>>,
    /// The number of calls of [`Self::queue_requests`].
    batch_count: u64,
    /// The index and the size of the latest batch that was declared to the guard.
    declared_batch: (u64, BatchSize),
    circuits: BTreeMap<CircuitId, OpenCircuit<Token>>,
    awaited_count: usize,
    silent_since: MonotonicTime,
    /// The destinations of the circuits that were overdue or have failed since the latest reply.
    failed_destinations: BTreeSet<PeerId>,
    forwarding_deadline: Option<MonotonicTime>,
    /// The time of the first refusal since the latest reply, and of the latest refusal.
    refusal_period: Option<[MonotonicTime; 2]>,
    events: Vec<(Token, RequestEvent)>,
}

struct QueuedRequest<Token, Request> {
    token: Token,
    request: Request,
    batch_index: u64,
    path: Vec<(PeerId, OnionPublicKey)>,
}

struct OpenCircuit<Token> {
    token: Token,
    circuit: ClientCircuit,
    path: Vec<(PeerId, OnionPublicKey)>,
    is_awaited: bool,
    batch: (u64, BatchSize),
}

impl<Token: Clone, Request: CircuitRequest> Originator<Token, Request> {
    /// Creates the state for a new connection to a guard that has `entry_relays`.
    pub fn new(entry_relays: Vec<PeerId>) -> Self {
        Self {
            entry_relays,
            uses_early_replies: true,
            avoided_entry_relays: AvoidedPeers::default(),
            path_reports: PathReports::default(),
            backoff: Backoff::new(),
            queue: VecDeque::new(),
            batch_count: 0,
            declared_batch: Default::default(),
            circuits: BTreeMap::new(),
            awaited_count: 0,
            silent_since: MonotonicTime::default(),
            failed_destinations: BTreeSet::new(),
            forwarding_deadline: None,
            refusal_period: None,
            events: Vec::new(),
        }
    }

    /// Sets whether circuits ask for early replies, which double the download of a small read.
    pub fn with_early_replies(self, uses_early_replies: bool) -> Self {
        Self { uses_early_replies, ..self }
    }

    /// Chooses paths that spread `requests` over the links, and queues them as one batch.
    pub fn queue_requests(
        &mut self,
        requests: Vec<(Token, Request)>,
        directory: &Directory,
        topology: &Topology,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        self.batch_count += 1;
        let avoided_entry_relays = self.avoided_entry_relays.list_peers(now);
        let mut entry_relays = self.entry_relays.clone();
        entry_relays.retain(|&peer_id| {
            topology.is_routable(peer_id) && !avoided_entry_relays.contains(&peer_id)
        });
        let new_relays = directory.list_new_relays();
        if entry_relays.iter().any(|peer_id| !new_relays.contains(peer_id)) {
            entry_relays.retain(|peer_id| !new_relays.contains(peer_id));
        }
        // A search for a member that has no links would try every path.
        let (requests, unreachable): (Vec<_>, Vec<_>) =
            requests.into_iter().partition(|(_, request)| {
                get_onion_key(directory, request.destination()).is_some()
                    && topology.iter_linked_relays(request.destination()).next().is_some()
            });
        self.events
            .extend(unreachable.into_iter().map(|(token, _)| (token, RequestEvent::Unreachable)));
        let members: Vec<_> = requests.iter().map(|(_, request)| request.destination()).collect();
        let mut selector = self.path_reports.start_batch(topology, new_relays, now);
        self.circuits.values().for_each(|open| selector.add_used_path(&list_hops(&open.path)));
        let paths = selector.select_paths(&entry_relays, &members, rng);
        let mut requests: Vec<_> = requests.into_iter().map(Some).collect();
        for (index, path) in paths {
            let path =
                path.into_iter().map(|peer_id| Some((peer_id, get_onion_key(directory, peer_id)?)));
            if let Some(path) = path.collect()
                && let Some((token, request)) = requests[index].take()
            {
                let batch_index = self.batch_count;
                self.queue.push_back(QueuedRequest { token, request, batch_index, path });
            }
        }
        self.events
            .extend(requests.into_iter().flatten().map(|(token, _)| (token, RequestEvent::Failed)));
    }

    /// Applies a change of the membership. Requests whose path it has made unusable fail at once.
    /// A relay that is only slow keeps its links for long enough to complete them.
    pub fn handle_membership(&mut self, directory: &Directory, entry_relays: Vec<PeerId>) {
        self.entry_relays = entry_relays;
        let is_stale = |path: &[(PeerId, OnionPublicKey)]| {
            let mut relays =
                path.iter().rev().skip(1).map(|&(peer_id, _)| directory.get_peer(peer_id));
            path.iter().any(|&(peer_id, key)| get_onion_key(directory, peer_id) != Some(key))
                || relays.any(|relay| relay.is_none_or(|relay| directory.is_stalled(relay)))
        };
        for (_, open) in self.circuits.extract_if(.., |_, open| is_stale(&open.path)) {
            self.awaited_count -= usize::from(open.is_awaited);
            self.events.push((open.token, RequestEvent::Failed));
        }
        let (stale, usable): (VecDeque<_>, _) =
            self.queue.drain(..).partition(|queued| is_stale(&queued.path));
        self.queue = usable;
        self.events.extend(stale.into_iter().map(|queued| (queued.token, RequestEvent::Failed)));
    }

    /// Drops the unsent requests for which `is_needed` is false.
    pub fn retain_queued(&mut self, is_needed: impl Fn(&Token) -> bool) {
        self.queue.retain(|queued| is_needed(&queued.token));
    }

    /// Returns the next message for the guard: the declaration of a batch, or a new circuit.
    pub fn poll_message(
        &mut self,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Option<AccessMessage> {
        while self.awaited_count < MAX_AWAITED_CIRCUITS
            && self.circuits.len() < MAX_CIRCUITS_PER_CLIENT
        {
            let batch_index = self.queue.front()?.batch_index;
            if batch_index != self.declared_batch.0 {
                let batch = self.queue.iter().take_while(|it| it.batch_index == batch_index);
                let sizes = batch.take(MAX_BATCH_CIRCUITS).map(|it| it.request.estimate_size());
                self.declared_batch = (batch_index, sizes.reduce(BatchSize::combine)?);
                return Some(AccessMessage::Batch(self.declared_batch.1));
            }
            let QueuedRequest { token, request, path, .. } = self.queue.pop_front()?;
            let reply_bytes = request.predict_reply_bytes().filter(|_| {
                self.uses_early_replies && self.circuits.len() < MAX_CIRCUITS_FOR_EARLY_REPLY
            });
            let early_reply_bytes = reply_bytes.map_or(0, compute_capacity);
            let expectation = (
                request.expects_piece(),
                ReplyClass::for_message(request.get_padded_reply_bytes()),
            );
            let Ok((circuit, onion)) = ClientCircuit::build(
                &path,
                |binding| request.into_message(binding),
                expectation,
                rng,
            ) else {
                self.events.push((token, RequestEvent::Failed));
                continue;
            };
            let entry_relay = path[0].0;
            let circuit_id = CircuitId::generate_unused(rng, |id| self.circuits.contains_key(&id));
            let open =
                OpenCircuit { token, circuit, path, is_awaited: true, batch: self.declared_batch };
            self.circuits.insert(circuit_id, open);
            if self.awaited_count == 0 {
                self.silent_since = now;
            }
            self.awaited_count += 1;
            return Some(AccessMessage::Request {
                circuit_id,
                entry_relay,
                onion,
                early_reply_bytes,
            });
        }
        None
    }

    /// Returns the token of an open circuit.
    pub fn get_token(&self, circuit_id: CircuitId) -> Option<&Token> {
        Some(&self.circuits.get(&circuit_id)?.token)
    }

    /// Handles the guard's report on a circuit. Returns whether it is a relay's report of a failure,
    /// which the guard cannot tell from a reply.
    pub fn handle_event(
        &mut self,
        circuit_id: CircuitId,
        event: AccessEvent,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> bool {
        let event = match (event, self.circuits.get(&circuit_id)) {
            (AccessEvent::EarlyReply(ciphertext), Some(open)) => {
                let Some(onion) = open.circuit.open_early_reply(&ciphertext) else { return false };
                AccessEvent::Reply(onion)
            }
            (event, _) => event,
        };
        let Some(mut open) = self.circuits.remove(&circuit_id) else { return false };
        let has_cells = matches!(event, AccessEvent::Reply(_));
        let was_awaited = std::mem::take(&mut open.is_awaited);
        self.awaited_count -= usize::from(was_awaited);
        let token = open.token.clone();
        // A guard keeps a reserve for control batches, so refusing them counts as failing them.
        if !matches!(event, AccessEvent::Refused { .. }) || open.batch.1.is_control() {
            self.failed_destinations.extend(open.path.last().map(|&(peer_id, _)| peer_id));
        }
        if self.failed_destinations.len() >= QUORUM {
            self.forwarding_deadline.get_or_insert(now + GUARD_FORWARDING_TIMEOUT);
        }
        let event = match event {
            AccessEvent::Overdue => {
                self.circuits.insert(circuit_id, open);
                if !was_awaited {
                    return false;
                }
                Some(RequestEvent::Overdue)
            }
            AccessEvent::Failed(FailureReason::NextHopUnreachable) => {
                self.avoided_entry_relays.add_peer(open.path[0].0, self.entry_relays.len(), now);
                Some(RequestEvent::Failed)
            }
            AccessEvent::Failed(FailureReason::Expired) | AccessEvent::EarlyReply(_) => {
                Some(RequestEvent::Failed)
            }
            AccessEvent::Failed(FailureReason::Overloaded) => None,
            AccessEvent::Refused { retry_after_ms } => {
                Some(self.handle_refusal(open.batch, retry_after_ms, now))
            }
            AccessEvent::Reply(onion) => match open.circuit.open_reply(onion) {
                Ok(message) => {
                    self.backoff.record_reply();
                    self.refusal_period = None;
                    (self.failed_destinations, self.forwarding_deadline) = (BTreeSet::new(), None);
                    Some(RequestEvent::Reply(message))
                }
                Err(CircuitError::Unreachable(peer_id)) => {
                    self.path_reports.add_report(&list_hops(&open.path), peer_id, now);
                    let is_member = open.path.last().is_some_and(|&(member, _)| member == peer_id);
                    Some(if is_member { RequestEvent::Unreachable } else { RequestEvent::Failed })
                }
                Err(CircuitError::Broken) => Some(RequestEvent::Failed),
                Err(CircuitError::Overloaded) => None,
            },
        };
        self.silent_since = now;
        let is_failure_report = has_cells && !matches!(event, Some(RequestEvent::Reply(_)));
        match event {
            Some(event) => self.events.push((token, event)),
            None => self.backoff.delay_failure(token, now, rng),
        }
        is_failure_report
    }

    /// Returns the event for a refused circuit, which also ends the unsent requests of its batch.
    fn handle_refusal(
        &mut self,
        (batch_index, size): (u64, BatchSize),
        retry_after_ms: u16,
        now: MonotonicTime,
    ) -> RequestEvent {
        let started_at = match self.refusal_period {
            Some([first, latest]) if now < latest + 2 * MAX_RETRY_AFTER => first,
            _ => now,
        };
        self.refusal_period = Some([started_at, now]);
        if now >= started_at + GUARD_REFUSAL_TIMEOUT {
            self.forwarding_deadline = Some(now);
        }
        let retry_after = Duration::from_millis(retry_after_ms.into()).min(MAX_RETRY_AFTER);
        // A batch for less than a quorum continues an operation, whose admitted work must not be lost.
        let is_final = !size.is_control() && usize::from(size.circuit_count) >= QUORUM;
        let event = RequestEvent::Busy { retry_after, is_final };
        while let Some(queued) = self.queue.pop_front_if(|it| it.batch_index == batch_index) {
            self.events.push((queued.token, event.clone()));
        }
        event
    }

    /// Whether the guard owes a report on a circuit, and so sends heartbeats.
    pub fn is_waiting(&self) -> bool {
        self.awaited_count > 0
    }

    /// Returns the events for the callers of [`Self::queue_requests`].
    pub fn poll_events(&mut self, now: MonotonicTime) -> Vec<(Token, RequestEvent)> {
        let failures =
            self.backoff.take_due_failures(now).map(|token| (token, RequestEvent::Overloaded));
        self.events.drain(..).chain(failures).collect()
    }

    /// Returns when to call [`Self::poll_events`] next.
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.backoff.get_next_time()
    }

    /// Returns the time by which a working guard has sent a report, or a reply after failures. The driver adds the link's delay.
    pub fn get_guard_deadline(&self) -> Option<MonotonicTime> {
        let report_deadline = (self.awaited_count > 0 || !self.queue.is_empty())
            .then(|| self.silent_since + GUARD_REPORT_TIMEOUT);
        report_deadline.into_iter().chain(self.forwarding_deadline).min()
    }

    /// Ends the connection, and returns the last event of every unfinished request.
    pub fn close(mut self) -> Vec<(Token, RequestEvent)> {
        self.events = self.poll_events(MonotonicTime(Duration::MAX));
        let open_tokens = self.circuits.into_values().map(|open| open.token);
        let tokens = open_tokens.chain(self.queue.into_iter().map(|queued| queued.token));
        self.events.extend(tokens.map(|token| (token, RequestEvent::Failed)));
        self.events
    }
}

fn list_hops(path: &[(PeerId, OnionPublicKey)]) -> Vec<PeerId> {
    path.iter().map(|&(peer_id, _)| peer_id).collect()
}

fn get_onion_key(directory: &Directory, peer_id: PeerId) -> Option<OnionPublicKey> {
    directory.get_peer(peer_id).filter(|peer| peer.is_reachable())?.onion_key
}
