//! A guard's forwarding between clients and entry relays.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::CryptoRng;
use tiwa_crypto::{
    encoding::{decode, encode},
    signature::SigningKey,
};

use super::{
    access::{AccessEvent, AccessMessage, BatchSize},
    admission::{Account, Admission, GuardCapacity},
    cell::{CircuitId, FailureReason, MAX_CELLS_PER_MESSAGE},
    delivery_limit::DeliveryLimit,
    demand::DemandMeter,
    fair_queue::{BACKLOG_DELAY, ClientKey, FairQueue, RequestSize},
    guard_client::{BatchDecision, GuardClient},
    guard_cover::GuardCover,
    guard_share::{Burst, GuardShare},
    guard_subscriptions::Subscriptions,
    hedge_control::HedgeControl,
    onion_layout::Onion,
    originator::FIRST_PIECE_CELLS,
    relay::CIRCUIT_LIFETIME,
};
use crate::{
    directory::{Directory, LinkRate, PeerId, RollbackProof},
    link::{LinkId, SourceId},
    time::MonotonicTime,
};

/// An unanswered circuit leaves the window once it is overdue and this old, or a paused relay would
/// fill it. A shorter time would let a flood replace circuits that still wait in queues.
const MIN_WINDOW_OCCUPANCY: Duration = Duration::from_secs(2);
/// While the link rate can still rise, a backlog causes refusals only once it is this old.
const SURGE_BACKLOG_DELAY: Duration = Duration::from_secs(3);
/// While the link rate can rise and does not, the median guard is within its share. A guard that has
/// taken over another's users may then borrow until its demand is this multiple of its own.
const MAX_BORROWING_UTILIZATION: f64 = 2.5;
/// An idle directory has an epoch every 3 s.
const MAX_EPOCH_INTERVAL: Duration = Duration::from_secs(5);

/// The state machine of a guard. It sees clients and entry relays, but no member and no record.
pub struct Guard {
    directory: Arc<Directory>,
    /// Built when it is first needed after a change of the peers.
    share: Option<GuardShare>,
    subscriptions: Subscriptions,
    clients: BTreeMap<LinkId, GuardClient>,
    /// The clients that may need a heartbeat.
    waiting_clients: BTreeSet<LinkId>,
    entry_links: BTreeMap<PeerId, LinkId>,
    /// Keyed by the entry link and the circuit's ID on it.
    circuits: BTreeMap<(LinkId, CircuitId), Circuit>,
    admission: Admission,
    window: FairQueue<WaitingRequest>,
    hedge_control: HedgeControl,
    demand: DemandMeter,
    /// When the latest epoch arrived.
    epoch_at: MonotonicTime,
    /// Whether other guards probably use less than their shares.
    may_borrow_shares: bool,
    delivery_limit: DeliveryLimit,
    messages: Vec<(LinkId, Vec<u8>)>,
    cover: GuardCover,
    /// The time of the latest input.
    now: MonotonicTime,
}

/// Who opened a circuit.
#[derive(Clone, Copy)]
struct Origin {
    /// The originator's ID for the circuit.
    circuit_id: CircuitId,
    /// `None` for a cover circuit.
    client_key: Option<ClientKey>,
}

/// What a client has paid for a circuit.
#[derive(Clone, Copy)]
struct Payment {
    account: Account,
    declared_cells: f64,
    /// What the circuit takes of the window.
    expected_cells: usize,
    is_demand: bool,
}

struct WaitingRequest {
    origin: Origin,
    payment: Option<Payment>,
    entry_relay: PeerId,
    onion: Onion,
    early_reply_bytes: u16,
}

struct Circuit {
    origin: Origin,
    payment: Option<Payment>,
    request_cells: usize,
    opened_at: MonotonicTime,
    /// The time that the network needs for the cells that were in flight at `opened_at`.
    queue_time: Duration,
    is_overdue: bool,
    expects_early_reply: bool,
    is_in_window: bool,
    /// Whether the delivery limit has counted it as lost.
    is_lost: bool,
}

impl Circuit {
    fn get_expected_cells(&self) -> usize {
        self.payment.map_or(0, |payment| payment.expected_cells)
    }

    fn leave_window(&mut self, window: &mut FairQueue<WaitingRequest>) {
        if std::mem::take(&mut self.is_in_window)
            && let Some(client_key) = self.origin.client_key
        {
            window.release_circuit(client_key, self.get_expected_cells());
        }
    }

    /// Counts the circuit as lost, once.
    fn record_loss(&mut self, delivery_limit: &mut DeliveryLimit) {
        match self.payment {
            _ if std::mem::replace(&mut self.is_lost, true) => {}
            Some(payment) => delivery_limit.record_client_circuit(payment.expected_cells, false),
            None => delivery_limit.record_cover_circuit(false),
        }
    }

    /// A relay's refusal has one cell.
    fn is_refused(&self, reply_cells: usize) -> bool {
        reply_cells == 1 && self.get_expected_cells() > self.request_cells + FIRST_PIECE_CELLS
    }
}

impl Guard {
    /// Creates a guard with no links.
    pub fn new(directory: Arc<Directory>) -> Self {
        Self {
            subscriptions: Subscriptions::new(&directory),
            directory,
            share: None,
            clients: BTreeMap::new(),
            waiting_clients: BTreeSet::new(),
            entry_links: BTreeMap::new(),
            circuits: BTreeMap::new(),
            admission: Admission::default(),
            window: FairQueue::new(),
            hedge_control: HedgeControl::new(),
            demand: DemandMeter::default(),
            epoch_at: MonotonicTime::default(),
            may_borrow_shares: true,
            delivery_limit: DeliveryLimit::default(),
            messages: Vec::new(),
            cover: GuardCover::default(),
            now: MonotonicTime::default(),
        }
    }

    /// Applies a later epoch. Active clients get its changes at a tick.
    pub fn handle_directory(&mut self, directory: Arc<Directory>) {
        self.epoch_at = self.now;
        let previous = std::mem::replace(&mut self.directory, directory);
        if previous.get_peers_hash() != self.directory.get_peers_hash() {
            self.share = None;
        }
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
        self.clients.insert(link_id, GuardClient::new(source_id));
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
        if let Some(client) = self.clients.remove(&link_id) {
            self.window.take_requests((client.source_id, link_id));
        } else {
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
        self.now = now;
        match decode(message) {
            Ok(AccessMessage::Batch(size)) => self.handle_batch(link_id, size, rng),
            Ok(AccessMessage::Request { circuit_id, entry_relay, onion, early_reply_bytes }) => {
                let request = (onion, early_reply_bytes);
                self.handle_request(link_id, circuit_id, entry_relay, request, rng)
            }
            Ok(AccessMessage::Probe) if self.clients.contains_key(&link_id) => {
                self.messages.push((link_id, encode(&AccessMessage::Acknowledgement)))
            }
            // Only a guard refuses, so an entry relay cannot make clients wait.
            Ok(AccessMessage::Event { event: AccessEvent::Refused { .. }, .. }) | Err(_) => {}
            Ok(AccessMessage::Event { circuit_id, event: event @ AccessEvent::EarlyReply(_) }) => {
                self.forward_early_reply((link_id, circuit_id), event)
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
        }
        self.open_waiting_circuits(rng);
    }

    /// Answers waiting subscriptions, reports overdue and expired circuits, and sends heartbeats.
    /// The driver calls this every tick.
    pub fn handle_tick(&mut self, now: MonotonicTime, rng: &mut impl CryptoRng) {
        self.now = now;
        self.subscriptions.handle_tick(&self.directory, now, &mut self.messages);
        self.hedge_control.handle_tick(now);
        self.report_late_circuits();
        if self.delivery_limit.is_update_due(now) && self.has_entry_link() {
            let link_rate = self.directory.link_rate();
            let share_cells_per_s = self.get_share().compute_cells_per_s(link_rate);
            self.delivery_limit.update_limit(share_cells_per_s, now);
        }
        if self.has_entry_link() {
            self.drain_ledgers();
        }
        for request in self.window.take_expired(now) {
            self.send_event(request.origin, AccessEvent::Failed(FailureReason::Overloaded));
        }
        self.open_waiting_circuits(rng);
        self.waiting_clients.retain(|&link_id| {
            let Some(client) = self.clients.get_mut(&link_id) else { return false };
            if client.poll_heartbeat(now) {
                self.messages.push((link_id, encode(&AccessMessage::Acknowledgement)));
            }
            client.is_waiting(now)
        });
    }

    /// Opens the cover circuits that are due. The driver calls this every tick.
    pub fn send_cover_circuits(
        &mut self,
        identity_key: &SigningKey,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        self.now = now;
        if !self.has_entry_link() {
            return;
        }
        let entry_relays = self.entry_links.keys().copied();
        let (directory, limit) = (&self.directory, &mut self.delivery_limit);
        for message in
            self.cover.poll_messages(directory, identity_key, entry_relays, limit, now, rng)
        {
            if let AccessMessage::Request { circuit_id, entry_relay, onion, early_reply_bytes } =
                message
            {
                let origin = Origin { circuit_id, client_key: None };
                let request =
                    WaitingRequest { origin, payment: None, entry_relay, onion, early_reply_bytes };
                self.open_circuit(request, Duration::ZERO, rng);
            }
        }
    }

    /// Returns the link rate that fits this guard's demand, every 250 ms. The driver calls this
    /// every tick.
    pub fn poll_demanded_link_rate(&mut self, now: MonotonicTime) -> Option<LinkRate> {
        (self.has_entry_link() && self.demand.advance_slots(now)).then(|| {
            let share = self.share.get_or_insert_with(|| GuardShare::new(&self.directory));
            let link_rate = self.directory.link_rate();
            let can_rate_rise = now < self.epoch_at + MAX_EPOCH_INTERVAL
                && link_rate.cells_per_s() < self.directory.get_link_rate_ceiling().cells_per_s();
            let max_utilization = if can_rate_rise { MAX_BORROWING_UTILIZATION } else { 1.0 };
            let utilization = self.demand.compute_utilization(share.compute_cells_per_s(link_rate));
            self.may_borrow_shares = utilization <= max_utilization;
            let demanded_rate = self.demand.select_link_rate(link_rate, share);
            // A higher rate would add to the load of machines that are already late.
            match self.delivery_limit.is_cover_lossy() {
                true => demanded_rate.limit_to(link_rate),
                false => demanded_rate,
            }
        })
    }

    /// Returns the encoded messages to send.
    pub fn poll_messages(&mut self) -> Vec<(LinkId, Vec<u8>)> {
        std::mem::take(&mut self.messages)
    }

    fn get_share(&mut self) -> &GuardShare {
        self.share.get_or_insert_with(|| GuardShare::new(&self.directory))
    }

    fn drain_ledgers(&mut self) {
        let ceiling = self.directory.get_link_rate_ceiling();
        let capacity = GuardCapacity {
            share_cells_per_s: self.get_share().compute_cells_per_s(ceiling),
            delivered_cells_per_s: self.delivery_limit.get_cells_per_s(),
        };
        self.admission.drain_ledgers(capacity, self.window.has_requests(), self.now);
    }

    fn compute_window_cells(&mut self) -> usize {
        let (link_rate, round_trip) =
            (self.directory.link_rate(), self.hedge_control.get_base_round_trip());
        let burst = match self.admission.has_burst() {
            true if self.delivery_limit.get_cells_per_s().is_some() => Burst::None,
            true if self.may_borrow_shares && !self.delivery_limit.is_slow() => {
                Burst::SeveralOperations
            }
            true => Burst::OneOperation,
            false => Burst::None,
        };
        self.get_share().compute_window_cells(link_rate, round_trip, burst)
    }

    fn handle_batch(&mut self, link_id: LinkId, size: BatchSize, rng: &mut impl CryptoRng) {
        if !size.is_valid() || !self.clients.contains_key(&link_id) {
            return;
        }
        let (now, ceiling) = (self.now, self.directory.get_link_rate_ceiling());
        self.drain_ledgers();
        let window_cells = self.compute_window_cells();
        let Some(client) = self.clients.get_mut(&link_id) else { return };
        let client_key = (client.source_id, link_id);
        let is_rate_at_ceiling = self.directory.link_rate().cells_per_s() >= ceiling.cells_per_s();
        let max_wait = if is_rate_at_ceiling { BACKLOG_DELAY } else { SURGE_BACKLOG_DELAY };
        let is_backlogged = self.window.has_waited(max_wait, size.is_small(), now)
            && self.window.is_backlogged(client_key, size.count_cells(), window_cells);
        let payer = (client_key, &mut client.credit);
        let account = self.admission.admit_batch(payer, size, is_backlogged, now, rng);
        if account.is_ok() {
            let circuit_count = usize::from(size.circuit_count);
            let overdue_count = client.take_overdue_reports(circuit_count, now);
            self.hedge_control.count_batch(circuit_count, overdue_count);
        }
        client.start_batch(size, account.map_err(|retry_after| now + retry_after), now);
        self.waiting_clients.insert(link_id);
    }

    /// A request that no batch has declared counts as a batch with a reply of one cell.
    fn decide_request(
        &mut self,
        link_id: LinkId,
        request_cells: usize,
        rng: &mut impl CryptoRng,
    ) -> Option<BatchDecision> {
        self.clients.get_mut(&link_id)?.take_decision(self.now).or_else(|| {
            self.handle_batch(link_id, BatchSize::for_circuit(request_cells, 1), rng);
            self.clients.get_mut(&link_id)?.take_decision(self.now)
        })
    }

    fn handle_request(
        &mut self,
        link_id: LinkId,
        circuit_id: CircuitId,
        entry_relay: PeerId,
        (onion, early_reply_bytes): (Onion, u16),
        rng: &mut impl CryptoRng,
    ) {
        let held_cells = onion.count_cells().min(MAX_CELLS_PER_MESSAGE);
        let decision = self.decide_request(link_id, held_cells, rng);
        let Some((client, BatchDecision { declared_cells, is_demand, account })) =
            self.clients.get_mut(&link_id).zip(decision)
        else {
            return;
        };
        let client_key = (client.source_id, link_id);
        let origin = Origin { circuit_id, client_key: Some(client_key) };
        let is_allowed =
            client.add_circuit(self.now) && onion.count_cells() <= MAX_CELLS_PER_MESSAGE;
        if is_demand {
            self.demand.add_cells(link_id, declared_cells);
        }
        let account = match account {
            Ok(account) if is_allowed => account,
            Ok(_) => {
                return self.send_event(origin, AccessEvent::Failed(FailureReason::Overloaded));
            }
            Err(retry_at) => {
                let retry_after_ms = retry_at.duration_since(self.now).as_millis() as u16;
                return self.send_event(origin, AccessEvent::Refused { retry_after_ms });
            }
        };
        // A request that exceeds its declaration pays now, since it may never get a reply.
        let excess_cells = (held_cells as f64 - declared_cells).max(0.0);
        self.admission.charge_cells(client_key, account, excess_cells);
        let declared_cells = declared_cells + excess_cells;
        let expected_cells = declared_cells.round() as usize;
        let payment = Some(Payment { account, declared_cells, expected_cells, is_demand });
        let request = WaitingRequest { origin, payment, entry_relay, onion, early_reply_bytes };
        let size = RequestSize { held_cells, expected_cells };
        self.window.push_request(client_key, request, size, self.now);
        while let Some(dropped) = self.window.take_overflow() {
            self.send_event(dropped.origin, AccessEvent::Failed(FailureReason::Overloaded));
        }
    }

    fn open_waiting_circuits(&mut self, rng: &mut impl CryptoRng) {
        if !self.window.has_requests() {
            return;
        }
        let (link_rate, window_cells) = (self.directory.link_rate(), self.compute_window_cells());
        while let Some(request) = self.window.pop_request(window_cells, self.now) {
            let open_cells = self.window.count_open_cells();
            let queue_time = self.get_share().compute_queue_time(link_rate, open_cells);
            self.open_circuit(request, queue_time, rng);
        }
    }

    fn open_circuit(
        &mut self,
        WaitingRequest { origin, payment, entry_relay, onion, early_reply_bytes }: WaitingRequest,
        queue_time: Duration,
        rng: &mut impl CryptoRng,
    ) {
        let mut circuit = Circuit {
            origin,
            payment,
            request_cells: onion.count_cells(),
            opened_at: self.now,
            queue_time,
            is_overdue: false,
            expects_early_reply: early_reply_bytes > 0 && origin.client_key.is_some(),
            is_in_window: true,
            is_lost: false,
        };
        let Some(&link_id) = self.entry_links.get(&entry_relay) else {
            circuit.record_loss(&mut self.delivery_limit);
            circuit.leave_window(&mut self.window);
            return self.send_event(origin, AccessEvent::Failed(FailureReason::NextHopUnreachable));
        };
        if origin.client_key.is_some() {
            self.cover.count_client_circuit(self.now);
        }
        let circuit_id =
            CircuitId::generate_unused(rng, |id| self.circuits.contains_key(&(link_id, id)));
        self.circuits.insert((link_id, circuit_id), circuit);
        self.messages.push((
            link_id,
            encode(&AccessMessage::Request { circuit_id, entry_relay, onion, early_reply_bytes }),
        ));
    }

    fn report_late_circuits(&mut self) {
        let link_rate = self.directory.link_rate();
        let timeouts = self.hedge_control.get_timeouts(link_rate);
        let loss_timeout = self.hedge_control.get_loss_timeout(link_rate);
        let mut events = Vec::new();
        for (&key, circuit) in &mut self.circuits {
            let age = self.now.duration_since(circuit.opened_at);
            if age >= loss_timeout {
                circuit.record_loss(&mut self.delivery_limit);
            }
            if age >= CIRCUIT_LIFETIME {
                events.push((key, AccessEvent::Failed(FailureReason::Expired)));
            } else if !circuit.is_overdue {
                if age >= timeouts.compute_timeout(circuit.get_expected_cells(), circuit.queue_time)
                {
                    events.push((key, AccessEvent::Overdue));
                }
            } else if age >= MIN_WINDOW_OCCUPANCY {
                circuit.leave_window(&mut self.window);
            }
        }
        for (key, event) in events {
            self.forward_event(key, event);
        }
    }

    fn forward_early_reply(&mut self, key: (LinkId, CircuitId), event: AccessEvent) {
        if let Some(circuit) = self.circuits.get_mut(&key)
            && std::mem::take(&mut circuit.expects_early_reply)
            && let Origin { circuit_id, client_key: Some((_, link_id)) } = circuit.origin
            && self.clients.contains_key(&link_id)
        {
            self.messages.push((link_id, encode(&AccessMessage::Event { circuit_id, event })));
        }
    }

    fn forward_event(&mut self, key: (LinkId, CircuitId), event: AccessEvent) {
        let Some(circuit) = self.circuits.get_mut(&key) else { return };
        let origin = circuit.origin;
        if event != AccessEvent::Overdue {
            if !matches!(&event, AccessEvent::Reply(onion) if !circuit.is_refused(onion.count_cells()))
            {
                circuit.record_loss(&mut self.delivery_limit);
            } else if let Some(payment) = circuit.payment {
                self.delivery_limit.record_client_circuit(payment.expected_cells, true);
            }
            circuit.leave_window(&mut self.window);
            if let (Some(circuit), AccessEvent::Reply(onion)) = (self.circuits.remove(&key), &event)
            {
                self.record_reply(&circuit, onion.count_cells().min(MAX_CELLS_PER_MESSAGE));
            }
        } else if std::mem::replace(&mut circuit.is_overdue, true) {
            return;
        }
        self.send_event(origin, event);
    }

    /// Measures the round trip, and settles the difference from the declared size.
    fn record_reply(&mut self, circuit: &Circuit, reply_cells: usize) {
        let cell_count = circuit.request_cells + reply_cells;
        let expected_cells = circuit.get_expected_cells();
        // A refusal must not shorten the timers, and a retry follows it.
        if circuit.is_refused(reply_cells) {
            if let Some((_, link_id)) = circuit.origin.client_key
                && let Some(client) = self.clients.get_mut(&link_id)
            {
                client.credit.add_unused_cells(expected_cells - cell_count);
                client.record_lost_circuit(self.now);
            }
            return;
        }
        let transmission = self.directory.link_rate().compute_transmission_time(cell_count);
        let round_trip = self.now.duration_since(circuit.opened_at).saturating_sub(transmission);
        self.hedge_control.add_sample(circuit.get_expected_cells(), round_trip, self.now);
        if let Some((client_key, payment)) = circuit.origin.client_key.zip(circuit.payment) {
            let excess_cells = cell_count as f64 - payment.declared_cells;
            self.admission.charge_cells(client_key, payment.account, excess_cells);
            if payment.is_demand {
                self.demand.add_cells(client_key.1, excess_cells);
            }
        }
    }

    fn send_event(&mut self, Origin { circuit_id, client_key }: Origin, event: AccessEvent) {
        let Some((_, link_id)) = client_key else {
            return self.cover.handle_event(circuit_id, event);
        };
        if let Some(client) = self.clients.get_mut(&link_id) {
            client.record_event(&event, self.now);
            self.messages.push((link_id, encode(&AccessMessage::Event { circuit_id, event })));
        }
    }
}
