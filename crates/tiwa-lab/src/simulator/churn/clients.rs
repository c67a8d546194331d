//! Client operations that follow the directory from one configuration to the next.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::RngExt;
use tiwa_crypto::encoding::encode;
use tiwa_protocol::{
    directory::{Directory, PeerId},
    register::{FaultKind, IncomingRequest, MemberFault, Refusal, RequestEvent},
    time::MonotonicTime,
};

use super::cluster::{Cluster, Event};
use crate::{
    history::HistoryEntry,
    simulator::{
        Failure, Scenario, SeededRng,
        client::{ClientOperation, OperationKind},
        peer::{Circuit, RequestMessage},
        workload::SimulatedRecord,
    },
};

const OVERDUE_TIMEOUT: Duration = Duration::from_millis(700);
pub(super) const OPERATION_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_BACKGROUND_OPERATIONS: usize = 3;

pub(super) enum ClientEvent {
    Request(Circuit, Box<RequestMessage>),
    Notification(Circuit, RequestEvent),
}

pub(super) struct Clients {
    /// Supplies the content sizes and the probability of a client crash.
    pub scenario: Scenario,
    /// That a random operation starts in one tick.
    pub load_probability: f64,
    /// Whether half of the reads start in the configuration before the active one.
    pub has_old_views: bool,
    pub records: Vec<SimulatedRecord>,
    /// Peers that reach other peers, but get no client's request.
    pub unreachable_peers: Vec<PeerId>,
    /// Each operation with its record's index and its start time.
    operations: BTreeMap<usize, (ClientOperation, usize, MonotonicTime)>,
    started_count: usize,
}

impl Clients {
    pub fn new(seed: u64, directory: &Directory, record_count: usize, rng: &mut SeededRng) -> Self {
        Self {
            scenario: Scenario {
                client_crash_probability: 0.0,
                multi_stripe_probability: 0.1,
                ..Scenario::from_seed(seed)
            },
            load_probability: 0.0,
            has_old_views: false,
            records: (0..record_count).map(|_| SimulatedRecord::generate(directory, rng)).collect(),
            unreachable_peers: Vec::new(),
            operations: BTreeMap::new(),
            started_count: 0,
        }
    }

    pub fn allocate_operation_id(&mut self) -> usize {
        self.started_count += 1;
        self.started_count - 1
    }
}

impl Cluster {
    /// Runs one operation on every record, to its end.
    pub fn run_operations(&mut self, kind: OperationKind) {
        for record_index in 0..self.clients.records.len() {
            self.start_operation(record_index, kind);
        }
        self.finish_operations();
    }

    pub fn finish_operations(&mut self) {
        self.clients.load_probability = 0.0;
        let is_finished =
            self.run_until(OPERATION_TIMEOUT, |cluster| cluster.clients.operations.is_empty());
        self.check_expectation(is_finished, "every operation ends");
    }

    pub fn advance_clients(&mut self) {
        if self.clients.operations.len() < MAX_BACKGROUND_OPERATIONS
            && self.rng.random_bool(self.clients.load_probability)
        {
            let kind = if self.rng.random() { OperationKind::Write } else { OperationKind::Read };
            let record_index = self.rng.random_range(0..self.clients.records.len());
            self.start_operation(record_index, kind);
        }
        for (operation, record_index, _) in self.clients.operations.values_mut() {
            let shard = self.clients.records[*record_index].configuration.id.shard;
            operation.handle_configuration(
                self.directory.get_configuration(shard),
                self.scheduler.now(),
                &mut self.rng,
            );
        }
        for operation_id in Vec::from_iter(self.clients.operations.keys().copied()) {
            self.poll_operation(operation_id);
        }
    }

    pub fn handle_client_event(&mut self, event: ClientEvent) {
        match event {
            ClientEvent::Request(circuit, _)
                if !self.get_peer(circuit.peer_id).is_reachable()
                    || self.clients.unreachable_peers.contains(&circuit.peer_id) => {}
            ClientEvent::Request(circuit, message) => {
                let requests = [IncomingRequest {
                    message: encode(&message.request),
                    binding: message.binding,
                }];
                let replies = self.call_host(circuit.peer_id, |host, store, now, _| {
                    host.handle_requests(store, &requests, now)
                });
                for mut reply in replies.into_iter().flatten() {
                    self.tamper_reply(circuit.peer_id, &message.request, &mut reply);
                    self.transmit_event(Event::Client(ClientEvent::Notification(
                        circuit,
                        RequestEvent::Reply(encode(&reply)),
                    )));
                }
            }
            ClientEvent::Notification(circuit, event) => {
                if let Some((operation, ..)) =
                    self.clients.operations.get_mut(&circuit.operation_id)
                {
                    let result = operation.handle_event(
                        circuit,
                        event,
                        None,
                        self.scheduler.now(),
                        &mut self.rng,
                    );
                    self.report.failures.extend(result.err());
                    self.poll_operation(circuit.operation_id);
                } else {
                    self.advance_release_operation(
                        circuit.operation_id,
                        Some((circuit.request_id, event)),
                    );
                }
            }
        }
    }

    pub fn start_operation(&mut self, record_index: usize, kind: OperationKind) {
        let (operation_id, now) = (self.clients.allocate_operation_id(), self.scheduler.now());
        let record = &mut self.clients.records[record_index];
        record.configuration = self.directory.get_configuration(record.configuration.id.shard);
        if self.clients.has_old_views && kind == OperationKind::Read && self.rng.random() {
            let earlier = self.configurations.range(..record.configuration.id).next_back();
            let previous = earlier.filter(|(id, _)| id.shard == record.configuration.id.shard);
            record.configuration = previous.map_or(&record.configuration, |it| it.1).clone();
        }
        let operation =
            ClientOperation::start(kind, record, &self.clients.scenario, now, &mut self.rng);
        self.clients.operations.insert(operation_id, (operation, record_index, now));
        self.poll_operation(operation_id);
    }

    fn poll_operation(&mut self, operation_id: usize) {
        let Some((mut operation, record_index, started_at)) =
            self.clients.operations.remove(&operation_id)
        else {
            return;
        };
        let now = self.scheduler.now();
        for (circuit, message) in operation.poll_requests(operation_id, now, &mut self.rng) {
            self.send_request(circuit, Some(message));
        }
        let record = &mut self.clients.records[record_index];
        if let Some((action, is_allowed)) = operation.poll_action(record, false) {
            let entry = HistoryEntry {
                client_id: operation_id as u64,
                record_id: record.keys.record_id(),
                start_us: started_at.0.as_micros() as u64,
                end_us: now.0.as_micros() as u64,
                action,
            };
            self.report
                .failures
                .extend((!is_allowed).then(|| Failure::UnexpectedOutcome(Box::new(entry.clone()))));
            self.report.history.push(entry);
        }
        self.check_faults(operation.faults());
        if operation.poll_timeout().is_some() {
            self.clients.operations.insert(operation_id, (operation, record_index, started_at));
        }
    }

    /// A `message` of `None` is lost.
    pub fn send_request(&mut self, circuit: Circuit, message: Option<RequestMessage>) {
        if let Some(message) = message {
            self.transmit_event(Event::Client(ClientEvent::Request(circuit, Box::new(message))));
        }
        let overdue = ClientEvent::Notification(circuit, RequestEvent::Overdue);
        self.scheduler.schedule_event(OVERDUE_TIMEOUT, Event::Client(overdue));
    }

    pub fn check_faults(&mut self, faults: &BTreeSet<MemberFault>) {
        for &fault in faults {
            if self.report.detected_faults.insert(fault)
                && fault.kind != FaultKind::Refused(Refusal::StoreFailure)
                && self.get_peer(fault.peer_id).misbehavior.is_none()
            {
                self.report.failures.push(Failure::HonestMemberNamed(fault));
            }
        }
    }
}
