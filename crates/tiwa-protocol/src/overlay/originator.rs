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
    access::{AccessEvent, AccessMessage},
    backoff::Backoff,
    cell::{CircuitId, FailureReason},
    client_circuit::{CircuitError, ClientCircuit},
    guard::MAX_CIRCUITS_PER_CLIENT,
    path::{AvoidedPeers, PathSelector},
    topology::Topology,
};
use crate::{
    directory::{Directory, PeerId, PeerInfo},
    placement::QUORUM,
    register::{OutgoingRequest, RequestEvent},
    time::MonotonicTime,
};

/// Most circuits that are open and not overdue. Further requests wait.
const MAX_AWAITED_CIRCUITS: usize = MAX_CIRCUITS_PER_CLIENT / 4;
/// A working guard reports on every circuit within 3.3 s: 2 s in its queue, and 1.3 s open.
const GUARD_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// A guard that has reported failures for 7 destinations must deliver a reply within this time. An
/// operation then has half of its stall timeout left for a standby.
const GUARD_FORWARDING_TIMEOUT: Duration = Duration::from_secs(8);

/// A request that a circuit can carry.
pub trait CircuitRequest {
    /// The member that the circuit ends at.
    fn destination(&self) -> PeerId;

    /// Returns at most [`super::MAX_MESSAGE_BYTES`] for the circuit whose last hop has `binding`.
    fn into_message(self, binding: &CircuitBinding) -> Vec<u8>;
}

impl CircuitRequest for OutgoingRequest {
    fn destination(&self) -> PeerId {
        self.substitute.as_ref().map_or(self.peer_id, CircuitRequest::destination)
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
    relay_count: usize,
    /// Only the guard's own reports, so that the choice of entry relays tells it nothing new.
    avoided_entry_relays: AvoidedPeers,
    avoided_relays: AvoidedPeers,
    backoff: Backoff<Token>,
    queue: VecDeque<QueuedRequest<Token, Request>>,
    circuits: BTreeMap<CircuitId, OpenCircuit<Token>>,
    awaited_count: usize,
    silent_since: MonotonicTime,
    /// The destinations of the circuits that were overdue or have failed since the latest reply.
    failed_destinations: BTreeSet<PeerId>,
    forwarding_deadline: Option<MonotonicTime>,
    events: Vec<(Token, RequestEvent)>,
}

struct QueuedRequest<Token, Request> {
    token: Token,
    request: Request,
    path: Vec<(PeerId, OnionPublicKey)>,
}

struct OpenCircuit<Token> {
    token: Token,
    circuit: ClientCircuit,
    path: Vec<(PeerId, OnionPublicKey)>,
    is_awaited: bool,
}

impl<Token: Clone, Request: CircuitRequest> Originator<Token, Request> {
    /// Creates the state for a new connection to a guard that has `entry_relays`.
    pub fn new(entry_relays: Vec<PeerId>) -> Self {
        Self {
            entry_relays,
            relay_count: 0,
            avoided_entry_relays: AvoidedPeers::default(),
            avoided_relays: AvoidedPeers::default(),
            backoff: Backoff::new(),
            queue: VecDeque::new(),
            circuits: BTreeMap::new(),
            awaited_count: 0,
            silent_since: MonotonicTime::default(),
            failed_destinations: BTreeSet::new(),
            forwarding_deadline: None,
            events: Vec::new(),
        }
    }

    /// Chooses paths that spread `requests` over the links, and queues them.
    pub fn queue_requests(
        &mut self,
        requests: Vec<(Token, Request)>,
        directory: &Directory,
        topology: &Topology,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        self.relay_count = topology.peer_count();
        let avoided_entry_relays = self.avoided_entry_relays.list_peers(now);
        let mut entry_relays = self.entry_relays.clone();
        entry_relays.retain(|&peer_id| {
            topology.is_routable(peer_id) && !avoided_entry_relays.contains(&peer_id)
        });
        // A search for a member that has no links would try every path.
        let (requests, unreachable): (Vec<_>, Vec<_>) =
            requests.into_iter().partition(|(_, request)| {
                get_onion_key(directory, request.destination()).is_some()
                    && !topology.get_neighbors(request.destination()).is_empty()
            });
        self.events.extend(unreachable.into_iter().map(|(token, _)| (token, RequestEvent::Failed)));
        let members: Vec<_> = requests.iter().map(|(_, request)| request.destination()).collect();
        let paths = PathSelector::new(topology, &self.avoided_relays.list_peers(now)).select_paths(
            &entry_relays,
            &members,
            rng,
        );
        let mut requests: Vec<_> = requests.into_iter().map(Some).collect();
        for (index, path) in paths {
            let path =
                path.into_iter().map(|peer_id| Some((peer_id, get_onion_key(directory, peer_id)?)));
            if let Some(path) = path.collect()
                && let Some((token, request)) = requests[index].take()
            {
                self.queue.push_back(QueuedRequest { token, request, path });
            }
        }
        self.events
            .extend(requests.into_iter().flatten().map(|(token, _)| (token, RequestEvent::Failed)));
    }

    /// Applies a change of the membership. Requests whose path it has made unusable fail at once.
    pub fn handle_membership(&mut self, directory: &Directory, entry_relays: Vec<PeerId>) {
        self.entry_relays = entry_relays;
        let is_stale = |path: &[(PeerId, OnionPublicKey)]| {
            let mut relays =
                path.iter().rev().skip(1).map(|&(peer_id, _)| directory.get_peer(peer_id));
            path.iter().any(|&(peer_id, key)| get_onion_key(directory, peer_id) != Some(key))
                || !relays.all(|relay| relay.is_some_and(PeerInfo::is_routable))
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

    /// Builds the next circuit, and returns its message for the guard.
    pub fn poll_message(
        &mut self,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Option<AccessMessage> {
        while self.awaited_count < MAX_AWAITED_CIRCUITS
            && self.circuits.len() < MAX_CIRCUITS_PER_CLIENT
        {
            let QueuedRequest { token, request, path } = self.queue.pop_front()?;
            let Ok((circuit, bodies)) =
                ClientCircuit::build(&path, |binding| request.into_message(binding), rng)
            else {
                self.events.push((token, RequestEvent::Failed));
                continue;
            };
            let entry_relay = path[0].0;
            let circuit_id = CircuitId::generate_unused(rng, |id| self.circuits.contains_key(&id));
            self.circuits
                .insert(circuit_id, OpenCircuit { token, circuit, path, is_awaited: true });
            if self.awaited_count == 0 {
                self.silent_since = now;
            }
            self.awaited_count += 1;
            return Some(AccessMessage::Request { circuit_id, entry_relay, bodies });
        }
        None
    }

    /// Returns the token of an open circuit.
    pub fn get_token(&self, circuit_id: CircuitId) -> Option<&Token> {
        Some(&self.circuits.get(&circuit_id)?.token)
    }

    /// Handles the guard's report on a circuit.
    pub fn handle_event(
        &mut self,
        circuit_id: CircuitId,
        event: AccessEvent,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        let Some(mut open) = self.circuits.remove(&circuit_id) else { return };
        let was_awaited = std::mem::take(&mut open.is_awaited);
        self.awaited_count -= usize::from(was_awaited);
        let token = open.token.clone();
        self.failed_destinations.extend(open.path.last().map(|&(peer_id, _)| peer_id));
        if self.failed_destinations.len() >= QUORUM {
            self.forwarding_deadline.get_or_insert(now + GUARD_FORWARDING_TIMEOUT);
        }
        let event = match event {
            AccessEvent::Overdue => {
                self.circuits.insert(circuit_id, open);
                if !was_awaited {
                    return;
                }
                Some(RequestEvent::Overdue)
            }
            AccessEvent::Failed(FailureReason::NextHopUnreachable) => {
                self.avoided_entry_relays.add_peer(open.path[0].0, self.entry_relays.len(), now);
                Some(RequestEvent::Failed)
            }
            AccessEvent::Failed(FailureReason::Expired) => Some(RequestEvent::Failed),
            AccessEvent::Failed(FailureReason::Overloaded) => None,
            AccessEvent::Reply(bodies) => match open.circuit.open_reply(bodies) {
                Ok(message) => {
                    self.backoff.record_reply();
                    (self.failed_destinations, self.forwarding_deadline) = (BTreeSet::new(), None);
                    Some(RequestEvent::Reply(message))
                }
                Err(CircuitError::Unreachable(peer_id)) => {
                    self.avoided_relays.add_peer(peer_id, self.relay_count, now);
                    Some(RequestEvent::Failed)
                }
                Err(CircuitError::Broken) => Some(RequestEvent::Failed),
                Err(CircuitError::Overloaded) => None,
            },
        };
        self.silent_since = now;
        match event {
            Some(event) => self.events.push((token, event)),
            None => self.backoff.delay_failure(token, now, rng),
        }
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
            .then(|| self.silent_since + GUARD_SILENCE_TIMEOUT);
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

fn get_onion_key(directory: &Directory, peer_id: PeerId) -> Option<OnionPublicKey> {
    directory.get_peer(peer_id).filter(|peer| peer.is_reachable())?.onion_key
}
