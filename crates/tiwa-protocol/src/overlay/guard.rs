//! A guard's forwarding between clients and entry relays.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::CryptoRng;
use tiwa_crypto::encoding::{decode, encode};

use super::{
    access::{AccessEvent, AccessMessage, MAX_ACCESS_MESSAGE_BYTES},
    cell::{CellBody, CircuitId, FailureReason, MAX_CELLS_PER_MESSAGE, MIN_HOP_COUNT},
    cover::CoverSource,
    fair_queue::{ClientKey, FairQueue},
    relay::CIRCUIT_LIFETIME,
    topology::RING_COUNT,
};
use crate::{
    directory::{Directory, PeerId, Role, RollbackProof, SyncRequest},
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

/// The first updates of the connections from one address. Further ones wait.
const SUBSCRIPTION_RATE_LIMIT: RateLimit =
    RateLimit { bytes_per_s: 8 << 20, burst: Duration::from_secs(1) };
/// A shorter first update is charged as this many bytes, which allows 256 a second.
const MIN_SUBSCRIPTION_BYTES: usize = 32 << 10;

/// A request that has waited this long for the window is refused. Clients allow the guard 4 s.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// An unanswered circuit leaves the window after this long, or a paused relay would fill it. A shorter
/// time would let a flood replace circuits that still wait in queues.
const MAX_WINDOW_OCCUPANCY: Duration = Duration::from_secs(2);
/// One large operation fits the window at any link rate.
const MIN_WINDOW_SIZE: usize = 256;

/// The state machine of a guard. It sees clients and entry relays, but no member and no record.
pub struct Guard {
    rollback_proof: Option<RollbackProof>,
    directory: Arc<Directory>,
    /// The last epoch that changed a table that clients track.
    changed_epoch: u64,
    clients: BTreeMap<LinkId, Client>,
    /// The first subscriptions that wait for [`SUBSCRIPTION_RATE_LIMIT`].
    waiting_subscriptions: BTreeMap<LinkId, SyncRequest>,
    /// Only the buckets that were not full at the latest tick.
    subscription_buckets: BTreeMap<SourceId, TokenBucket>,
    entry_links: BTreeMap<PeerId, LinkId>,
    /// Keyed by the entry link and the circuit's ID on it.
    circuits: BTreeMap<(LinkId, CircuitId), Circuit>,
    /// Counts the clients' circuits for up to [`MAX_WINDOW_OCCUPANCY`].
    window: FairQueue<WaitingRequest>,
    messages: Vec<(LinkId, Vec<u8>)>,
    /// Built when it is first needed after a change of the peers or the entry links.
    cover: Option<CoverSource>,
    /// What happened to cover circuits since the last tick.
    cover_events: Vec<(CircuitId, AccessEvent)>,
}

struct Client {
    /// A link may carry one proof of a rollback, since verifying it is expensive.
    has_sent_proof: bool,
    source_id: SourceId,
    /// The epoch that the client has, once it has subscribed.
    epoch: Option<u64>,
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
            rollback_proof: None,
            changed_epoch: directory.epoch(),
            directory,
            clients: BTreeMap::new(),
            waiting_subscriptions: BTreeMap::new(),
            subscription_buckets: BTreeMap::new(),
            entry_links: BTreeMap::new(),
            circuits: BTreeMap::new(),
            window: FairQueue::new(),
            messages: Vec::new(),
            cover: None,
            cover_events: Vec::new(),
        }
    }

    /// Applies a later epoch, and sends its changes to the clients that have open circuits. Each
    /// other client is told once that it has fallen behind.
    pub fn handle_directory(&mut self, directory: Arc<Directory>) {
        let previous = std::mem::replace(&mut self.directory, directory);
        if previous.get_peers_hash() != self.directory.get_peers_hash() {
            self.cover = None;
        }
        if previous.get_public_hash() != self.directory.get_public_hash() {
            let outdated_epochs = self.changed_epoch..self.directory.epoch();
            self.changed_epoch = outdated_epochs.end;
            let mut active_links = Vec::new();
            for (&link_id, client) in &self.clients {
                if client.circuit_count > 0 {
                    active_links.push(link_id);
                } else if client.epoch.is_some_and(|epoch| outdated_epochs.contains(&epoch)) {
                    self.messages.push((link_id, encode(&AccessMessage::DirectoryOutdated)));
                }
            }
            active_links.into_iter().for_each(|link_id| self.update_client(link_id));
        }
    }

    /// Returns a client's unverified proof of a rollback. The driver calls this after each message.
    pub fn poll_rollback_proof(&mut self) -> Option<RollbackProof> {
        self.rollback_proof.take()
    }

    /// Whether the guard has a link to any entry relay.
    pub fn has_entry_link(&self) -> bool {
        !self.entry_links.is_empty()
    }

    /// Starts accepting circuits from a client.
    pub fn add_client_link(&mut self, link_id: LinkId, source_id: SourceId) {
        let token_bucket = TokenBucket::default();
        self.clients.insert(
            link_id,
            Client {
                source_id,
                epoch: None,
                circuit_count: 0,
                token_bucket,
                has_sent_proof: false,
            },
        );
    }

    /// Starts forwarding circuits on an authenticated link to `entry_relay`.
    pub fn add_entry_link(&mut self, link_id: LinkId, entry_relay: PeerId) {
        self.entry_links.insert(entry_relay, link_id);
        self.cover = None;
    }

    /// Forgets a closed link. The circuits on an entry link fail at once.
    pub fn remove_link(&mut self, link_id: LinkId) {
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
            Ok(AccessMessage::Subscribe(request)) => {
                self.handle_subscription(link_id, request, now)
            }
            Ok(AccessMessage::Request { circuit_id, entry_relay, bodies }) => {
                self.handle_request(link_id, circuit_id, entry_relay, bodies, now)
            }
            Ok(AccessMessage::Event { circuit_id, event }) => {
                self.forward_event((link_id, circuit_id), event)
            }
            Ok(AccessMessage::Rollback(proof)) => {
                if let Some(client) = self.clients.get_mut(&link_id)
                    && !std::mem::replace(&mut client.has_sent_proof, true)
                {
                    self.rollback_proof = Some(proof);
                }
            }
            Ok(
                AccessMessage::DirectoryUpdate(_)
                | AccessMessage::FetchPeerTables(_)
                | AccessMessage::GetHealth
                | AccessMessage::Health(_)
                | AccessMessage::DirectoryOutdated
                | AccessMessage::Acknowledgement,
            )
            | Err(_) => {}
        }
        self.open_waiting_circuits(now, rng);
    }

    /// Answers waiting subscriptions, and reports overdue and expired circuits. The driver calls
    /// this every tick.
    pub fn handle_tick(&mut self, now: MonotonicTime, rng: &mut impl CryptoRng) {
        self.subscription_buckets.retain(|_, bucket| !bucket.is_full(now));
        for (link_id, request) in std::mem::take(&mut self.waiting_subscriptions) {
            self.handle_subscription(link_id, request, now);
        }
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
        let cover = self.cover.get_or_insert_with(|| {
            let guards = self.directory.iter_peers_with_role(Role::Guard);
            let guard_count = guards.filter(|(_, guard)| guard.is_reachable()).count();
            CoverSource::new(
                &self.directory,
                guard_count,
                self.entry_links.keys().copied().collect(),
                now,
            )
        });
        for (circuit_id, event) in self.cover_events.drain(..) {
            cover.handle_event(circuit_id, event, now, rng);
        }
        for message in cover.poll_messages(&self.directory, now, rng) {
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

    /// A repeated subscription asks only for what changed since the last update.
    fn handle_subscription(&mut self, link_id: LinkId, request: SyncRequest, now: MonotonicTime) {
        match self.clients.get(&link_id) {
            Some(&Client { epoch: None, source_id, .. }) => {
                let mut bucket = *self.subscription_buckets.entry(source_id).or_default();
                if bucket.is_empty(SUBSCRIPTION_RATE_LIMIT, now) {
                    self.waiting_subscriptions.insert(link_id, request);
                    return;
                }
                self.waiting_subscriptions.remove(&link_id);
                let byte_count = self.send_update(link_id, request).max(MIN_SUBSCRIPTION_BYTES);
                bucket.consume_bytes(byte_count, SUBSCRIPTION_RATE_LIMIT, now);
                self.subscription_buckets.insert(source_id, bucket);
            }
            Some(_) => {
                self.messages.push((link_id, encode(&AccessMessage::Acknowledgement)));
                self.update_client(link_id);
            }
            None => {}
        }
    }

    fn update_client(&mut self, link_id: LinkId) {
        let epoch = self.clients.get(&link_id).and_then(|client| client.epoch);
        if let Some(base_epoch) = epoch.filter(|&epoch| epoch < self.changed_epoch) {
            self.send_update(link_id, SyncRequest { base_epoch, base_time_ms: 0 });
        }
    }

    /// Returns the length of the update.
    fn send_update(&mut self, link_id: LinkId, request: SyncRequest) -> usize {
        let epoch = self.directory.epoch().max(self.directory.find_common_epoch(request));
        self.clients.entry(link_id).and_modify(|client| client.epoch = Some(epoch));
        let response = encode(&self.directory.serve_sync_request(request));
        let byte_count = response.len();
        self.messages.push((link_id, encode(&AccessMessage::DirectoryUpdate(response))));
        byte_count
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
        if let Some(cover) = self.cover.as_mut().filter(|_| origin.0.is_some()) {
            cover.count_client_circuit(now);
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
            return self.cover_events.push((circuit_id, event));
        };
        if let Some(client) = self.clients.get_mut(&link_id) {
            client.circuit_count -= usize::from(event != AccessEvent::Overdue);
            self.messages.push((link_id, encode(&AccessMessage::Event { circuit_id, event })));
        }
    }
}
