//! The event loop that connects clients and peers.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use rand::{
    RngExt, SeedableRng,
    seq::{IteratorRandom, SliceRandom},
};
use tiwa_crypto::{onion::CircuitBinding, secret::Secret};
use tiwa_protocol::{
    directory::{LinkRate, MIN_LOCAL_PEER_COUNT, PeerId, PeerKeys, Role, generate_local_network},
    register::{FaultKind, MemoryStore, Request, RequestEvent, StoreRequest},
    time::MonotonicTime,
};

use super::{
    Failure, PeerFault, Scenario, SeededRng, SimulationReport,
    client::{ClientOperation, OperationKind},
    invariants::is_attribution_allowed,
    peer::{Circuit, PeerOutput, PeerProcess, RequestMessage, SimulatedPeer},
    scenario::{LONG_DELAY, PROGRESS_FAULT_BUDGET},
    scheduler::Scheduler,
    workload::SimulatedRecord,
};
use crate::history::HistoryEntry;

/// The share of writes for each client ID: two writers and one reader.
const WRITE_PROBABILITIES: [f64; 3] = [0.8, 0.8, 0.0];
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// Requests that arrive within this time share one sync.
const BATCH_DELAY: Duration = Duration::from_millis(2);
const OVERDUE_TIMEOUT: Duration = Duration::from_millis(700);
const MAX_EVENT_COUNT: usize = 1_000_000;

enum Event {
    StartOperation { client_id: usize },
    OperationTimeout { operation_id: usize },
    DeliverRequest { peer_id: PeerId, message: Box<RequestMessage> },
    NotifyClient { circuit: Circuit, event: RequestEvent, expected_fault: Option<FaultKind> },
    HandleBatch { peer_id: PeerId },
    Tick,
}

struct RunningOperation {
    client_id: usize,
    record_index: usize,
    started_at: MonotonicTime,
    /// The time of its earliest pending [`Event::OperationTimeout`].
    timeout_at: MonotonicTime,
    operation: ClientOperation,
}

pub(super) struct World<'a> {
    scenario: &'a Scenario,
    rng: SeededRng,
    scheduler: Scheduler<Event>,
    peers: BTreeMap<PeerId, SimulatedPeer>,
    records: Vec<SimulatedRecord>,
    operations: BTreeMap<usize, RunningOperation>,
    started_count: usize,
    report: SimulationReport,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let mut rng = SeededRng::seed_from_u64(scenario.seed);
        let scheduler = Scheduler::new();
        // The directory requires addresses. No socket is opened.
        let addresses: Vec<_> = (1..=MIN_LOCAL_PEER_COUNT as u16)
            .map(|port| SocketAddr::from(([127, 0, 0, 1], port)))
            .collect();
        let (genesis, seeds) = generate_local_network(&addresses, LinkRate::default(), &mut rng);
        let directory = Arc::new(genesis.verify().expect("a generated network is valid"));
        let mut peer_ids: Vec<_> =
            directory.iter_peers_with_role(Role::Storage).map(|(peer_id, _)| peer_id).collect();
        peer_ids.shuffle(&mut rng);
        let mut peers = BTreeMap::new();
        for (index, peer_id) in peer_ids.into_iter().enumerate() {
            let process = PeerProcess::start(
                directory.clone(),
                peer_id,
                PeerKeys::from_seed(&seeds[peer_id.0 as usize]).identity_key,
                MemoryStore::default(),
                scheduler.now(),
            );
            let fault = scenario.peer_faults.get(index).cloned();
            peers.insert(peer_id, SimulatedPeer::new(process, fault, &mut rng));
        }
        let records = (0..scenario.record_count)
            .map(|_| SimulatedRecord::generate(&directory, &mut rng))
            .collect();
        Self {
            scenario,
            rng,
            scheduler,
            peers,
            records,
            operations: BTreeMap::new(),
            started_count: 0,
            report: SimulationReport::default(),
        }
    }

    /// Runs the workload, cuts the power of every peer, lets superseded versions expire, and reads
    /// each record.
    pub fn run_to_completion(mut self) -> SimulationReport {
        self.scheduler.schedule_event(TICK_INTERVAL, Event::Tick);
        for client_id in 0..WRITE_PROBABILITIES.len() {
            self.schedule_next_operation(client_id);
        }
        self.run_until(|world| {
            world.started_count >= world.scenario.operation_count && world.operations.is_empty()
        });
        let power_cut_at = self.scheduler.now();
        for peer in self.peers.values_mut() {
            peer.crash_and_restart(power_cut_at, &mut self.rng);
        }
        self.peers
            .values_mut()
            .filter(|peer| matches!(peer.fault, Some(PeerFault::Down { .. })))
            .skip(PROGRESS_FAULT_BUDGET)
            .for_each(|peer| peer.fault = None);
        self.run_until(|world| world.scheduler.now() >= power_cut_at + LONG_DELAY);
        for record_index in 0..self.records.len() {
            self.start_operation(0, record_index, OperationKind::FinalRead);
            self.run_until(|world| world.operations.is_empty());
        }
        self.report
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..MAX_EVENT_COUNT {
            if is_done(self) {
                return;
            }
            let event = self.scheduler.pop_event().expect("a tick is always scheduled");
            self.handle_event(event);
        }
        self.report.failures.push(Failure::EventLimitReached(MAX_EVENT_COUNT));
    }

    fn handle_event(&mut self, event: Event) {
        let (now, rng) = (self.scheduler.now(), &mut self.rng);
        match event {
            Event::StartOperation { .. } if self.started_count >= self.scenario.operation_count => {
            }
            Event::StartOperation { client_id } => {
                let is_write = rng.random_bool(WRITE_PROBABILITIES[client_id]);
                let kind = if is_write { OperationKind::Write } else { OperationKind::Read };
                let record_index = rng.random_range(0..self.records.len());
                self.start_operation(client_id, record_index, kind);
            }
            Event::OperationTimeout { operation_id } => self.poll_operation(operation_id),
            Event::DeliverRequest { peer_id, message } => {
                let inbox = &mut self.peers.get_mut(&peer_id).expect("the peer exists").inbox;
                if inbox.is_empty() {
                    self.scheduler.schedule_event(BATCH_DELAY, Event::HandleBatch { peer_id });
                }
                inbox.push(*message);
            }
            Event::NotifyClient { circuit, event, expected_fault } => {
                let Some(running) = self.operations.get_mut(&circuit.operation_id) else { return };
                let result =
                    running.operation.handle_event(circuit, event, expected_fault, now, rng);
                self.report.failures.extend(result.err());
                self.poll_operation(circuit.operation_id);
            }
            Event::HandleBatch { peer_id } => {
                let peer = self.peers.get_mut(&peer_id).expect("the peer exists");
                match peer.handle_batch(self.scenario.peer_crash_probability, now, rng) {
                    Ok(outputs) => outputs.into_iter().for_each(|output| self.send_output(output)),
                    Err(failure) => self.report.failures.push(failure),
                }
            }
            Event::Tick => {
                self.peers.values_mut().for_each(|peer| peer.handle_tick(now, rng));
                self.scheduler.schedule_event(TICK_INTERVAL, Event::Tick);
            }
        }
    }

    fn schedule_next_operation(&mut self, client_id: usize) {
        let delay = self.scenario.max_idle_time.mul_f64(self.rng.random());
        self.scheduler.schedule_event(delay, Event::StartOperation { client_id });
    }

    fn start_operation(&mut self, client_id: usize, record_index: usize, kind: OperationKind) {
        let (operation_id, now) = (self.started_count, self.scheduler.now());
        let record = &mut self.records[record_index];
        let operation = ClientOperation::start(kind, record, self.scenario, now, &mut self.rng);
        self.started_count += 1;
        self.operations.insert(
            operation_id,
            RunningOperation {
                client_id,
                record_index,
                started_at: now,
                timeout_at: now,
                operation,
            },
        );
        self.poll_operation(operation_id);
    }

    fn poll_operation(&mut self, operation_id: usize) {
        let Some(mut running) = self.operations.remove(&operation_id) else { return };
        let now = self.scheduler.now();
        for (circuit, message) in running.operation.poll_requests(operation_id, now, &mut self.rng)
        {
            if let Request::Store(store) = &message.request {
                let highest = &mut self.records[running.record_index].activity.highest_proposed;
                *highest = Some(store.authorization.proposal.version()).max(*highest);
            }
            self.send_request(circuit.peer_id, message);
            self.schedule_circuit_timeout(circuit);
        }
        self.record_result(&mut running);
        let Some(timeout_at) = running.operation.poll_timeout() else {
            return self.record_faults(&running.operation);
        };
        if running.timeout_at <= now || timeout_at < running.timeout_at {
            running.timeout_at = timeout_at;
            let event = Event::OperationTimeout { operation_id };
            self.scheduler.schedule_event(timeout_at.duration_since(now), event);
        }
        self.operations.insert(operation_id, running);
    }

    fn record_result(&mut self, running: &mut RunningOperation) {
        let record = &mut self.records[running.record_index];
        let result = running.operation.poll_action(record, self.scenario.is_progress_promised());
        let Some((action, is_allowed)) = result else { return };
        let entry = HistoryEntry {
            client_id: running.client_id as u64,
            record_id: record.keys.record_id(),
            start_us: running.started_at.0.as_micros() as u64,
            end_us: self.scheduler.now().0.as_micros() as u64,
            action,
        };
        if !is_allowed {
            self.report.failures.push(Failure::UnexpectedOutcome(Box::new(entry.clone())));
        }
        self.report.history.push(entry);
        self.schedule_next_operation(running.client_id);
    }

    fn record_faults(&mut self, operation: &ClientOperation) {
        for &fault in operation.faults() {
            if self.report.detected_faults.insert(fault)
                && !is_attribution_allowed(fault.kind, self.peers[&fault.peer_id].fault.as_ref())
            {
                self.report.failures.push(Failure::HonestMemberNamed(fault));
            }
        }
    }

    /// A circuit may break whether or not its request arrives. Otherwise it becomes overdue.
    fn schedule_circuit_timeout(&mut self, circuit: Circuit) {
        let (delay, event) = if self.rng.random_bool(self.scenario.network.loss_probability / 2.0) {
            (OVERDUE_TIMEOUT.mul_f64(self.rng.random()), RequestEvent::Failed)
        } else {
            (OVERDUE_TIMEOUT, RequestEvent::Overdue)
        };
        let event = Event::NotifyClient { circuit, event, expected_fault: None };
        self.scheduler.schedule_event(delay, event);
    }

    fn send_output(&mut self, output: PeerOutput) {
        match output {
            PeerOutput::Reply { circuit, encoded, expected_fault } => {
                self.send_message(circuit.peer_id, || {
                    let event = RequestEvent::Reply(encoded.clone());
                    Event::NotifyClient { circuit, event, expected_fault }
                });
            }
            PeerOutput::ForwardedCommit(commit) => {
                let peer_id = *self.peers.keys().choose(&mut self.rng).expect("there are peers");
                let request = Request::Commit(StoreRequest { authorization: *commit, part: None });
                let binding = CircuitBinding(Secret::generate(&mut self.rng));
                self.send_request(peer_id, RequestMessage { circuit: None, request, binding });
            }
        }
    }

    fn send_request(&mut self, peer_id: PeerId, message: RequestMessage) {
        let message = Box::new(message);
        self.send_message(peer_id, || Event::DeliverRequest { peer_id, message: message.clone() });
    }

    /// Applies the network conditions to a message to or from `peer_id`.
    fn send_message(&mut self, peer_id: PeerId, build_event: impl Fn() -> Event) {
        let latency = self.peers[&peer_id].latency;
        for delay in self.scenario.network.draw_delays(latency, &mut self.rng) {
            self.scheduler.schedule_event(delay, build_event());
        }
    }
}
