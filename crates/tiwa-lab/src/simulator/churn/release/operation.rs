//! Drives the real client state machines of releases through the simulated network.

use std::collections::BTreeSet;

use tiwa_crypto::keys::RecordId;
use tiwa_protocol::{
    directory::Directory,
    placement::Configuration,
    register::{MemberFault, Operation, OperationError, OutgoingRequest, RequestEvent, RequestId},
    time::MonotonicTime,
};

use crate::simulator::{
    SeededRng,
    churn::{clients::OPERATION_TIMEOUT, cluster::Cluster},
    client::open_circuit,
};

/// An operation's result, with what the history needs to know about it.
pub(super) struct Completion<T> {
    pub result: Result<T, OperationError>,
    pub configuration: Configuration,
    pub started_at: MonotonicTime,
}

/// An [`Operation`], which is not dyn-compatible, and the handler of its result.
pub(super) trait ErasedOperation {
    fn poll_requests(
        &mut self,
        event: Option<(RequestId, RequestEvent)>,
        directory: &Directory,
        now: MonotonicTime,
        rng: &mut SeededRng,
    ) -> Vec<OutgoingRequest>;

    /// Passes a new result to its handler. Returns whether the operation continues.
    fn handle_result(&mut self, cluster: &mut Cluster, started_at: MonotonicTime) -> bool;

    fn get_faults(&self) -> &BTreeSet<MemberFault>;
}

impl<O: Operation, F: Fn(&mut Cluster, Completion<O::Output>)> ErasedOperation for (O, F) {
    fn poll_requests(
        &mut self,
        event: Option<(RequestId, RequestEvent)>,
        directory: &Directory,
        now: MonotonicTime,
        rng: &mut SeededRng,
    ) -> Vec<OutgoingRequest> {
        if let Some((request_id, event)) = event {
            self.0.handle_event(request_id, event, now, rng);
        }
        let configuration = directory.get_configuration(self.0.configuration().id.shard);
        self.0.handle_configuration(configuration, now, rng);
        self.0.poll_requests(now)
    }

    fn handle_result(&mut self, cluster: &mut Cluster, started_at: MonotonicTime) -> bool {
        if let Some(result) = self.0.poll_result() {
            let configuration = self.0.configuration().clone();
            self.1(cluster, Completion { result, configuration, started_at });
        }
        self.0.poll_timeout().is_some()
    }

    fn get_faults(&self) -> &BTreeSet<MemberFault> {
        self.0.faults()
    }
}

impl Cluster {
    pub(super) fn start_release_operation<O: Operation + 'static>(
        &mut self,
        record_id: RecordId,
        operation: O,
        handle_completion: impl Fn(&mut Self, Completion<O::Output>) + 'static,
    ) {
        let (operation_id, now) = (self.clients.allocate_operation_id(), self.scheduler.now());
        self.releases
            .operations
            .insert(operation_id, (Box::new((operation, handle_completion)), record_id, now));
        self.advance_release_operation(operation_id, None);
    }

    pub(super) fn finish_release_operations(&mut self) {
        let is_finished =
            self.run_until(OPERATION_TIMEOUT, |cluster| cluster.releases.operations.is_empty());
        self.check_expectation(is_finished, "every operation on a release ends");
    }

    /// Does nothing unless `operation_id` is a running operation on a release.
    pub fn advance_release_operation(
        &mut self,
        operation_id: usize,
        event: Option<(RequestId, RequestEvent)>,
    ) {
        let Some((mut operation, record_id, started_at)) =
            self.releases.operations.remove(&operation_id)
        else {
            return;
        };
        for outgoing in
            operation.poll_requests(event, &self.directory, self.scheduler.now(), &mut self.rng)
        {
            let (circuit, message) = open_circuit(operation_id, outgoing, &mut self.rng);
            if let Some(proposal) = message.request.get_proposal()
                && let Some(policy) = proposal.policy()
                && let Some(record) = self.releases.records.get_mut(&record_id)
            {
                let key = (proposal.version(), Some(proposal.header.compute_hash()));
                record.envelope_hashes.insert(key, policy.envelope_hash);
            }
            let is_lost = self.releases.unreachable_members.contains(&circuit.peer_id);
            self.send_request(circuit, Some(message).filter(|_| !is_lost));
        }
        self.check_faults(operation.get_faults());
        if operation.handle_result(self, started_at) {
            self.releases.operations.insert(operation_id, (operation, record_id, started_at));
        }
    }
}
