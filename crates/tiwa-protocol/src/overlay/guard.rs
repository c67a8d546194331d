//! A guard's forwarding between clients and entry relays.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::CryptoRng;
use tiwa_crypto::encoding::{decode, encode};

use super::{
    access::{AccessEvent, AccessMessage, MAX_ACCESS_MESSAGE_BYTES},
    cell::{CellBody, CircuitId, FailureReason, MAX_CELLS_PER_MESSAGE, MIN_HOP_COUNT},
    fair_queue::{ClientKey, FairQueue},
    guard_cover::GuardCover,
    guard_subscriptions::Subscriptions,
    relay::CIRCUIT_LIFETIME,
    topology::RING_COUNT,
};
use crate::{
    directory::{Directory, PeerId, RollbackProof},
    link::{LinkId, SourceId},
    rate_limit::{RateLimit, TokenBucket},
    time::MonotonicTime,
};

/// The guard times circuits because its clock does not include the client's own link, so a slow
/// link never causes duplicate requests. It adds the time that a ring link takes for a full message.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);
/// Most open circuits of one client connection.
pub(super) const MAX_CIRCUITS_PER_CLIENT: usize = 2048;
/// Every circuit is charged as a full one: 1,000 circuits a second, in bursts of up to 2,000.
const CLIENT_RATE_LIMIT: RateLimit = RateLimit {
    bytes_per_s: 1000 * MAX_ACCESS_MESSAGE_BYTES as u64,
    burst: Duration::from_secs(2),
};

/// A request that has waited this long for the window is refused. Clients allow the guard 4 s.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// An unanswered circuit leaves the window after this long, or a paused relay would fill it. A shorter
/// time would let a flood replace circuits that still wait in queues.
const MAX_WINDOW_OCCUPANCY: Duration = Duration::from_secs(2);
/// One large operation fits the window at any link rate.
const MIN_WINDOW_SIZE: usize = 256;

/// The state machine of a guard. It sees clients and entry relays, but no member and no record.
pub struct Guard {
    directory: Arc<Directory>,
    subscriptions: Subscriptions,
    clients: BTreeMap<LinkId, Client>,
    entry_links: BTreeMap<PeerId, LinkId>,
    /// Keyed by the entry link and the circuit's ID on it.
    circuits: BTreeMap<(LinkId, CircuitId), Circuit>,
    /// Counts the clients' circuits for up to [`MAX_WINDOW_OCCUPANCY`].
    window: FairQueue<WaitingRequest>,
    messages: Vec<(LinkId, Vec<u8>)>,
    cover: GuardCover,
}

struct Client {
    source_id: SourceId,
    circuit_count: usize,
    token_bucket: TokenBucket,
}

/// A circuit's client, or `None` for a cover circuit, and the originator's ID for it.
type Origin = (Option<ClientKey>, CircuitId);

struct WaitingRequest {
    origin: Origin,
    entry_relay: PeerId,
    bodies: Vec<CellBody>,
}

struct Circuit {
    origin: Origin,
    opened_at: MonotonicTime,
    is_overdue: bool,
    is_in_window: bool,
}

impl Guard {
    /// Creates a guard with no links.
    pub fn new(directory: Arc<Directory>) -> Self {
        Self {
            subscriptions: Subscriptions::new(&directory),
            directory,
            clients: BTreeMap::new(),
            entry_links: BTreeMap::new(),
            circuits: BTreeMap::new(),
            window: FairQueue::new(),
            messages: Vec::new(),
            cover: GuardCover::default(),
        }
    }

    /// Applies a later epoch. Active clients get its changes at a tick.
    pub fn handle_directory(&mut self, directory: Arc<Directory>) {
        let previous = std::mem::replace(&mut self.directory, directory);
        self.cover.handle_directory(&previous, &self.directory);
        self.subscriptions.handle_directory(&previous, &self.directory, &mut self.messages);
    }

    /// Returns a client's unverified proof of a rollback. The driver calls this after each message.
    pub fn poll_rollback_proof(&mut self) -> Option<RollbackProof> {
        self.subscriptions.poll_rollback_proof()
    }

    /// Whether the guard has a link to any entry relay.
    pub fn has_entry_link(&self) -> bool {
        !self.entry_links.is_empty()
    }

    /// Starts accepting circuits from a client.
    pub fn add_client_link(&mut self, link_id: LinkId, source_id: SourceId) {
        let token_bucket = TokenBucket::default();
        self.clients.insert(link_id, Client { source_id, circuit_count: 0, token_bucket });
        self.subscriptions.add_client(link_id, source_id);
    }

    /// Starts forwarding circuits on an authenticated link to `entry_relay`.
    pub fn add_entry_link(&mut self, link_id: LinkId, entry_relay: PeerId) {
        self.entry_links.insert(entry_relay, link_id);
        self.cover.handle_new_entry_link();
    }

    /// Forgets a closed link. The circuits on an entry link fail at once.
    pub fn remove_link(&mut self, link_id: LinkId) {
        self.subscriptions.remove_client(link_id);
        if self.clients.remove(&link_id).is_none() {
            self.entry_links.retain(|_, entry_link_id| *entry_link_id != link_id);
            let keys: Vec<_> =
                self.circuits.keys().filter(|key| key.0 == link_id).copied().collect();
            for key in keys {
                self.forward_event(key, AccessEvent::Failed(FailureReason::NextHopUnreachable));
            }
        }
    }

    /// Handles an encoded [`AccessMessage`] from a client or an entry relay.
    pub fn handle_message(
        &mut self,
        link_id: LinkId,
        message: &[u8],
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        match decode(message) {
            Ok(AccessMessage::Request { circuit_id, entry_relay, bodies }) => {
                self.handle_request(link_id, circuit_id, entry_relay, bodies, now)
            }
            Ok(AccessMessage::Event { circuit_id, event }) => {
                self.forward_event((link_id, circuit_id), event)
            }
            Ok(message) => self.subscriptions.handle_message(
                link_id,
                message,
                &self.directory,
                now,
                &mut self.messages,
            ),
            Err(_) => {}
        }
        self.open_waiting_circuits(now, rng);
    }

    /// Answers waiting subscriptions, and reports overdue and expired circuits. The driver calls
    /// this every tick.
    pub fn handle_tick(&mut self, now: MonotonicTime, rng: &mut impl CryptoRng) {
        self.subscriptions.handle_tick(&self.directory, now, &mut self.messages);
        let overdue_after = OVERDUE_AFTER
            + self.directory.link_rate().compute_transmission_time(MAX_CELLS_PER_MESSAGE);
        let mut events = Vec::new();
        for (&key, circuit) in &mut self.circuits {
            let age = now.duration_since(circuit.opened_at);
            if age >= CIRCUIT_LIFETIME {
                events.push((key, AccessEvent::Failed(FailureReason::Expired)));
            } else if age >= overdue_after && !circuit.is_overdue {
                events.push((key, AccessEvent::Overdue));
            }
            if age >= MAX_WINDOW_OCCUPANCY
                && std::mem::take(&mut circuit.is_in_window)
                && let (Some(client_key), _) = circuit.origin
            {
                self.window.release_circuit(client_key);
            }
        }
        for (key, event) in events {
            self.forward_event(key, event);
        }
        let is_expired = |arrived_at| now.duration_since(arrived_at) >= MAX_QUEUE_DELAY;
        for request in self.window.take_expired(is_expired) {
            self.send_event(request.origin, AccessEvent::Failed(FailureReason::Overloaded));
        }
        self.open_waiting_circuits(now, rng);
    }

    /// Opens the cover circuits that are due. The driver calls this every tick.
    pub fn send_cover_circuits(&mut self, now: MonotonicTime, rng: &mut impl CryptoRng) {
        if !self.has_entry_link() {
            return;
        }
        let entry_relays = self.entry_links.keys().copied();
        for message in self.cover.poll_messages(&self.directory, entry_relays, now, rng) {
            if let AccessMessage::Request { circuit_id, entry_relay, bodies } = message {
                self.open_circuit(
                    WaitingRequest { origin: (None, circuit_id), entry_relay, bodies },
                    now,
                    rng,
                );
            }
        }
    }

    /// Returns the encoded messages to send.
    pub fn poll_messages(&mut self) -> Vec<(LinkId, Vec<u8>)> {
        std::mem::take(&mut self.messages)
    }

    fn handle_request(
        &mut self,
        link_id: LinkId,
        circuit_id: CircuitId,
        entry_relay: PeerId,
        bodies: Vec<CellBody>,
        now: MonotonicTime,
    ) {
        let Some(client) = self.clients.get_mut(&link_id) else { return };
        let client_key = (client.source_id, link_id);
        let origin = (Some(client_key), circuit_id);
        client.circuit_count += 1;
        if client.circuit_count > MAX_CIRCUITS_PER_CLIENT
            || client.token_bucket.is_empty(CLIENT_RATE_LIMIT, now)
            || bodies.len() > MAX_CELLS_PER_MESSAGE
        {
            return self.send_event(origin, AccessEvent::Failed(FailureReason::Overloaded));
        }
        client.token_bucket.consume_bytes(MAX_ACCESS_MESSAGE_BYTES, CLIENT_RATE_LIMIT, now);
        let request = WaitingRequest { origin, entry_relay, bodies };
        if let Some(dropped) = self.window.push_request(client_key, request, now) {
            self.send_event(dropped.origin, AccessEvent::Failed(FailureReason::Overloaded));
        }
    }

    /// Returns the number of full circuits that the entry relays' links carry in half a second.
    /// More would wait in the relays' queues, where no client can be told from another.
    fn compute_window_size(&self) -> usize {
        let link_count = self.entry_links.len() * 2 * usize::from(RING_COUNT);
        let cells_per_s = link_count * self.directory.link_rate().cells_per_s() as usize;
        (cells_per_s / 2 / (MIN_HOP_COUNT - 1) / MAX_CELLS_PER_MESSAGE).max(MIN_WINDOW_SIZE)
    }

    fn open_waiting_circuits(&mut self, now: MonotonicTime, rng: &mut impl CryptoRng) {
        let window_size = self.compute_window_size();
        while let Some(request) = self.window.pop_request(window_size) {
            self.open_circuit(request, now, rng);
        }
    }

    fn open_circuit(
        &mut self,
        WaitingRequest { origin, entry_relay, bodies }: WaitingRequest,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        let Some(&link_id) = self.entry_links.get(&entry_relay) else {
            self.release_window(origin);
            return self.send_event(origin, AccessEvent::Failed(FailureReason::NextHopUnreachable));
        };
        if origin.0.is_some() {
            self.cover.count_client_circuit(now);
        }
        let circuit_id =
            CircuitId::generate_unused(rng, |id| self.circuits.contains_key(&(link_id, id)));
        self.circuits.insert(
            (link_id, circuit_id),
            Circuit { origin, opened_at: now, is_overdue: false, is_in_window: true },
        );
        self.messages
            .push((link_id, encode(&AccessMessage::Request { circuit_id, entry_relay, bodies })));
    }

    fn release_window(&mut self, (client_key, _): Origin) {
        client_key.into_iter().for_each(|client_key| self.window.release_circuit(client_key));
    }

    fn forward_event(&mut self, key: (LinkId, CircuitId), event: AccessEvent) {
        let Some(circuit) = self.circuits.get_mut(&key) else { return };
        let (origin, is_in_window) = (circuit.origin, circuit.is_in_window);
        if event != AccessEvent::Overdue {
            self.circuits.remove(&key);
            if is_in_window {
                self.release_window(origin);
            }
        } else if std::mem::replace(&mut circuit.is_overdue, true) {
            return;
        }
        self.send_event(origin, event);
    }

    fn send_event(&mut self, (client_key, circuit_id): Origin, event: AccessEvent) {
        let Some((_, link_id)) = client_key else {
            return self.cover.handle_event(circuit_id, event);
        };
        if let Some(client) = self.clients.get_mut(&link_id) {
            client.circuit_count -= usize::from(event != AccessEvent::Overdue);
            self.messages.push((link_id, encode(&AccessMessage::Event { circuit_id, event })));
        }
    }
}
