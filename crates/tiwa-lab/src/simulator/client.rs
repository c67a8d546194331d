//! Drives one real `ReadOperation` or `WriteOperation`, and describes its result for the history.

use std::collections::BTreeSet;

use rand::{RngExt, seq::SliceRandom};
use tiwa_crypto::{hash::Digest, onion::CircuitBinding, secret::Secret};
use tiwa_protocol::{
    directory::PeerId,
    placement::Configuration,
    register::{
        Commit, FaultKind, MemberFault, Operation, OperationError, OutgoingRequest, Precondition,
        ReadHint, ReadOperation, ReadOutcome, ReadValue, Request, RequestEvent, RequestId, Version,
        WriteOperation,
    },
    time::MonotonicTime,
};

use super::{
    Failure, Scenario, SeededRng,
    invariants::{WriteActivity, is_write_outcome_allowed},
    peer::{Circuit, RequestMessage},
    workload::{SimulatedRecord, generate_plaintext},
};
use crate::history::{Action, ReadResult, WriteResult, hash_content};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum OperationKind {
    Read,
    FinalRead,
    /// Accepts the surviving version of an unconfirmed record.
    SurvivingRead,
    Write,
    /// Writes content over the latest known version, or any other.
    Overwrite,
}

enum StateMachine {
    Read {
        operation: Box<ReadOperation>,
        is_final: bool,
        /// The content that the client has for its [`ReadHint::KnownVersion`].
        cached_hash: Option<Digest>,
    },
    Write {
        operation: Box<WriteOperation>,
        content_hash: Option<Digest>,
        precondition: Precondition,
        activity_before: WriteActivity,
    },
}

/// Calls a method of [`Operation`], which is not dyn-compatible.
macro_rules! call_operation {
    ($machine:expr, $method:ident($($argument:expr),*)) => {
        match $machine {
            StateMachine::Read { operation, .. } => operation.$method($($argument),*),
            StateMachine::Write { operation, .. } => operation.$method($($argument),*),
        }
    };
}

/// Counts requests instead of time, so that a crash often interrupts a broadcast.
struct CrashPoint {
    remaining_request_count: usize,
    counts_commits_only: bool,
}

pub(super) struct ClientOperation {
    machine: StateMachine,
    crash_point: Option<CrashPoint>,
    has_result: bool,
    sent_commit: Option<Commit>,
    committed_version: Option<Version>,
    /// The number of the configuration in which the operation started.
    first_configuration_number: u64,
    /// The `peer_id` and `is_commit` of each circuit that has delivered a reply.
    answered_circuits: BTreeSet<(PeerId, bool)>,
    failed_requests: BTreeSet<RequestId>,
}

impl ClientOperation {
    pub fn start(
        kind: OperationKind,
        record: &mut SimulatedRecord,
        scenario: &Scenario,
        now: MonotonicTime,
        rng: &mut SeededRng,
    ) -> Self {
        let (keys, configuration) = (record.keys.clone(), record.configuration.clone());
        let is_final = kind == OperationKind::FinalRead;
        // Half of all operations run on the device of the last writer.
        let local_commit = record
            .last_commit
            .clone()
            .filter(|commit| !is_final && commit.proposal.version().random.is_multiple_of(2));
        let machine = if matches!(kind, OperationKind::Write | OperationKind::Overwrite) {
            let mut plaintext = generate_plaintext(scenario, rng);
            while kind == OperationKind::Overwrite && plaintext.is_none() {
                plaintext = generate_plaintext(scenario, rng);
            }
            let content_hash = plaintext.as_ref().map(|plaintext| hash_content(&plaintext.content));
            let precondition = match kind {
                OperationKind::Overwrite => Precondition::Overwrite(record.activity.highest_saved),
                _ => match (record.choose_precondition(rng), local_commit) {
                    (Precondition::Overwrite(version), Some(commit)) => {
                        Precondition::Overwrite(version.max(Some(commit.proposal.version())))
                    }
                    (precondition, _) => precondition,
                },
            };
            let operation =
                WriteOperation::new(keys, configuration, plaintext, precondition, now, rng);
            let operation = Box::new(operation.expect("the content is under 2 MiB"));
            let activity_before = record.activity;
            record.activity.started_count += 1;
            StateMachine::Write { operation, content_hash, precondition, activity_before }
        } else {
            let hint = if is_final { ReadHint::None } else { record.choose_hint(rng) };
            let cached_hash = match hint {
                ReadHint::KnownVersion(version) => record.known_versions[&version],
                _ => None,
            };
            let mut operation = ReadOperation::new(keys, configuration, hint, now, rng);
            if let Some(commit) = local_commit {
                operation = operation.expect_commit(commit);
            }
            if kind == OperationKind::SurvivingRead {
                operation = operation.accept_unconfirmed();
            }
            StateMachine::Read { operation: Box::new(operation), is_final, cached_hash }
        };
        let has_crash_point = !is_final && rng.random_bool(scenario.client_crash_probability);
        let crash_point = has_crash_point.then(|| {
            let counts_commits_only = rng.random();
            let max_count = if counts_commits_only { 7 } else { 20 };
            CrashPoint {
                remaining_request_count: rng.random_range(1..=max_count),
                counts_commits_only,
            }
        });
        Self {
            machine,
            crash_point,
            has_result: false,
            sent_commit: None,
            committed_version: None,
            first_configuration_number: record.configuration.id.number,
            answered_circuits: BTreeSet::new(),
            failed_requests: BTreeSet::new(),
        }
    }

    pub fn handle_configuration(
        &mut self,
        configuration: Configuration,
        now: MonotonicTime,
        rng: &mut SeededRng,
    ) {
        call_operation!(&mut self.machine, handle_configuration(configuration, now, rng));
    }

    /// Applies `event`, and checks that the operation names the sender of `expected_fault`.
    pub fn handle_event(
        &mut self,
        circuit: Circuit,
        event: RequestEvent,
        expected_fault: Option<FaultKind>,
        now: MonotonicTime,
        rng: &mut SeededRng,
    ) -> Result<(), Failure> {
        let Circuit { request_id, peer_id, is_commit, .. } = circuit;
        if event == RequestEvent::Failed {
            self.failed_requests.insert(request_id);
        }
        // An operation ignores repeated replies and those after `Failed`. A read ignores receipts.
        let must_verify = matches!(event, RequestEvent::Reply(_))
            && !self.failed_requests.contains(&request_id)
            && self.answered_circuits.insert((peer_id, is_commit))
            && is_commit == matches!(self.machine, StateMachine::Write { .. });
        call_operation!(&mut self.machine, handle_event(request_id, event, now, rng));
        let Some(kind) = expected_fault.filter(|_| must_verify) else { return Ok(()) };
        if self.faults().iter().any(|fault| (fault.peer_id, fault.kind) == (peer_id, kind)) {
            Ok(())
        } else {
            Err(Failure::FaultNotNamed(peer_id, kind))
        }
    }

    /// Returns the requests that the client sends before its crash point.
    pub fn poll_requests(
        &mut self,
        operation_id: usize,
        now: MonotonicTime,
        rng: &mut SeededRng,
    ) -> Vec<(Circuit, RequestMessage)> {
        let mut requests = call_operation!(&mut self.machine, poll_requests(now));
        requests.shuffle(rng);
        let mut messages = Vec::new();
        while let Some(outgoing) = requests.pop().filter(|_| !self.is_crashed()) {
            let (circuit, message) = open_circuit(operation_id, outgoing, rng);
            if let Some(crash_point) = &mut self.crash_point
                && (circuit.is_commit || !crash_point.counts_commits_only)
            {
                crash_point.remaining_request_count -= 1;
            }
            if let (Request::Commit(request), StateMachine::Write { .. }) =
                (&message.request, &self.machine)
            {
                // A deletion's marker exists from the configuration of the first commit.
                if self.committed_version.is_none() {
                    let configuration = request.authorization.proposal.configuration;
                    self.first_configuration_number = configuration.number;
                }
                self.sent_commit = Some(request.authorization.clone());
                self.committed_version = Some(request.authorization.proposal.version());
            }
            messages.push((circuit, message));
        }
        messages
    }

    /// Returns the result or the crash, once, and whether that outcome is allowed.
    pub fn poll_action(
        &mut self,
        record: &mut SimulatedRecord,
        is_progress_promised: bool,
    ) -> Option<(Action, bool)> {
        record.last_commit = self.sent_commit.take().or(record.last_commit.take());
        let (is_crashed, configuration_number) =
            (self.is_crashed(), self.first_configuration_number);
        let result = match &mut self.machine {
            _ if self.has_result => return None,
            StateMachine::Read { operation, is_final, cached_hash } => {
                let outcome = match operation.poll_result() {
                    Some(Ok(outcome)) => {
                        describe_read(outcome, operation.configuration(), *cached_hash, record)
                    }
                    Some(Err(_)) => ReadResult::Refused,
                    None => is_crashed.then_some(ReadResult::Crashed)?,
                };
                let is_allowed = outcome != ReadResult::Refused || !is_progress_promised;
                (Action::Read { is_final: *is_final, outcome }, is_allowed)
            }
            StateMachine::Write { operation, content_hash, precondition, activity_before } => {
                let result = operation.poll_result();
                // The known version is a deletion marker, which a handoff may have dropped.
                let is_reclaimed = result == Some(Err(OperationError::Reclaimed))
                    && precondition
                        .get_base_version()
                        .is_some_and(|base| record.known_versions.get(&base) == Some(&None));
                let outcome = match result {
                    Some(Ok(saved)) => WriteResult::from_proof(
                        saved.proof,
                        operation.configuration().clone(),
                        configuration_number,
                    ),
                    Some(Err(error)) => WriteResult::from_error(&error, configuration_number),
                    None => is_crashed.then_some(WriteResult::Crashed)?,
                };
                let is_allowed = is_reclaimed
                    || is_write_outcome_allowed(
                        &outcome,
                        *precondition,
                        *activity_before,
                        record.activity,
                        is_progress_promised,
                    );
                record_write(&outcome, *content_hash, record);
                // The checker accepts an absent record only after a deletion of a known version.
                let outcome = match (outcome, *content_hash, self.committed_version) {
                    (WriteResult::Crashed, None, version @ Some(_)) => {
                        WriteResult::Unknown { version, configuration_number }
                    }
                    (outcome, ..) => outcome,
                };
                (Action::Write { content_hash: *content_hash, outcome }, is_allowed)
            }
        };
        self.has_result = true;
        Some(result)
    }

    /// Returns `None` once the operation has ended or crashed.
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        call_operation!(&self.machine, poll_timeout()).filter(|_| !self.is_crashed())
    }

    pub fn faults(&self) -> &BTreeSet<MemberFault> {
        call_operation!(&self.machine, faults())
    }

    fn is_crashed(&self) -> bool {
        self.crash_point.as_ref().is_some_and(|point| point.remaining_request_count == 0)
    }
}

pub(super) fn open_circuit(
    operation_id: usize,
    outgoing: OutgoingRequest,
    rng: &mut SeededRng,
) -> (Circuit, RequestMessage) {
    let (request_id, peer_id) = (outgoing.request_id, outgoing.peer_id);
    let binding = CircuitBinding(Secret::generate(rng));
    let request = outgoing.into_request(&binding);
    let is_commit = matches!(request, Request::Commit(_));
    let circuit = Circuit { operation_id, request_id, peer_id, is_commit };
    (circuit, RequestMessage { circuit: Some(circuit), request, binding })
}

/// Converts `outcome`, and adds its version to those that `record`'s clients know.
fn describe_read(
    ReadOutcome { version, value, .. }: ReadOutcome,
    configuration: &Configuration,
    cached_hash: Option<Digest>,
    record: &mut SimulatedRecord,
) -> ReadResult {
    let content_hash = match value {
        ReadValue::NotFound => None,
        ReadValue::Unchanged => cached_hash,
        ReadValue::Found(plaintext) => Some(hash_content(&plaintext.content)),
    };
    record.known_versions.extend(version.map(|version| (version, content_hash)));
    let absence = ReadResult::NotFound { version, configuration_number: configuration.id.number };
    content_hash.map_or(absence, |content_hash| ReadResult::Found {
        version: version.expect("a read that returns content has a version"),
        content_hash,
    })
}

fn record_write(outcome: &WriteResult, content_hash: Option<Digest>, record: &mut SimulatedRecord) {
    record.activity.ended_count += 1;
    if let WriteResult::Saved { version, .. } = *outcome {
        record.activity.highest_saved = record.activity.highest_saved.max(Some(version));
    }
    if let WriteResult::Saved { version, .. }
    | WriteResult::Unknown { version: Some(version), .. } = *outcome
    {
        record.known_versions.insert(version, content_hash);
    }
}
