//! Connects one operation's state machine to the session.

use std::time::Duration;

use tiwa_crypto::{encoding::decode, keys::RecordId, vss::SHARE_COUNT};
use tiwa_protocol::{
    register::{
        AdmissionTracker, FailureDeferral, FaultKind, MemberFault, Operation, OperationError,
        Refusal, Reply, RequestEvent, RequestId, SaveProof, Substitution, WriteOperation,
    },
    time::MonotonicTime,
    token::StorageToken,
};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::{
    Client, ClientError, OperationStep, TokenError,
    busy::BusyState,
    session::{Command, EventSender},
    stale_guard::StaleGuardDetector,
};

/// An operation changes its configuration only at multiples of this from its start. A restart on the
/// arrival of an epoch would show that its shard is one of the few that the epoch activated.
const RESTART_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct OperationDriver {
    client: Client,
    record_id: RecordId,
    event_sender: EventSender,
    events: mpsc::UnboundedReceiver<(RequestId, RequestEvent)>,
    admission: AdmissionTracker,
    /// Reported only if members demand the token, because the record may exist.
    token_error: Option<TokenError>,
    substitution: Substitution,
    deferral: FailureDeferral,
    busy: BusyState,
    next_restart_at: MonotonicTime,
    stale_guard: StaleGuardDetector,
    _permit: OwnedSemaphorePermit,
}

impl OperationDriver {
    pub fn new(client: Client, record_id: RecordId, permit: OwnedSemaphorePermit) -> Self {
        client.link_activity.record_operation_start();
        client.notify_observer(OperationStep::Started);
        let (event_sender, events) = mpsc::unbounded_channel();
        Self {
            next_restart_at: client.clock.now() + RESTART_INTERVAL,
            client,
            record_id,
            event_sender,
            events,
            admission: AdmissionTracker::default(),
            token_error: None,
            substitution: Substitution::default(),
            deferral: FailureDeferral::default(),
            busy: BusyState::default(),
            stale_guard: StaleGuardDetector::default(),
            _permit: permit,
        }
    }

    /// Returns once `condition` holds or the operation has ended.
    pub async fn run_until<O: Operation>(&mut self, operation: &mut O, condition: fn(&O) -> bool) {
        self.send_requests(operation);
        while !condition(operation) && self.advance_operation(operation).await {}
    }

    pub async fn wait_for_result<O: Operation>(
        &mut self,
        operation: &mut O,
    ) -> Result<(O::Output, Vec<MemberFault>), ClientError> {
        self.send_requests(operation);
        loop {
            if let Some(result) = operation.poll_result() {
                let mut faults: Vec<_> = operation.faults().iter().copied().collect();
                let is_token_demand =
                    |fault: &MemberFault| fault.kind == FaultKind::Refused(Refusal::TokenRequired);
                if matches!(result, Err(OperationError::Refused))
                    && faults.iter().any(is_token_demand)
                    && let Some(error) = self.token_error.take()
                {
                    return Err(error.into());
                }
                faults.retain(|it| !(is_token_demand(it) && self.admission.has_failed_admission()));
                return match result {
                    Ok(output) => Ok((output, faults)),
                    Err(OperationError::Refused)
                        if let Some(retry_after) = self.busy.find_retry_after(&faults) =>
                    {
                        Err(ClientError::Busy { retry_after })
                    }
                    Err(error) => Err(ClientError::Operation { error, faults }),
                };
            }
            let is_running = self.advance_operation(operation).await;
            assert!(is_running, "an operation ended without a result");
        }
    }

    /// Continues a saved write until every member or its substitute has answered, or the write ends.
    pub async fn complete_write(mut self, mut operation: WriteOperation) -> Option<SaveProof> {
        loop {
            let proof = operation.get_proof()?;
            if proof.receipts.len() + self.substitution.count_committed_substitutes() >= SHARE_COUNT
                || !self.advance_operation(&mut operation).await
            {
                return Some(proof);
            }
        }
    }

    /// Waits for events or the timeout, and applies them. Returns false if the operation had ended.
    async fn advance_operation(&mut self, operation: &mut impl Operation) -> bool {
        let clock = self.client.clock;
        let Some(deadline) = operation.poll_timeout() else { return false };
        let deadline = deadline.min(self.next_restart_at);
        let deadline = self.substitution.poll_timeout().map_or(deadline, |time| time.min(deadline));
        let mut events = Vec::new();
        tokio::select! {
            biased;
            _ = self.events.recv_many(&mut events, usize::MAX) => {}
            Ok(()) = self.client.network.changed() => {}
            () = clock.sleep_until(Some(deadline)) => {}
        }
        let epoch = self.client.network().directory().epoch();
        for (request_id, mut event) in
            self.deferral.filter_events(events, operation.configuration().id)
        {
            let now = clock.now();
            self.busy.apply_policy(&self.client.busy_policy, request_id, &mut event, now);
            self.client.notify_observer(OperationStep::Received(request_id, &event));
            if let RequestEvent::Reply(message) = &event
                && let Ok(reply) = decode::<Reply>(message)
            {
                if reply.indicates_handoff(operation.configuration().id) {
                    self.stale_guard.record_handoff_reply(epoch, now);
                } else if !matches!(reply, Reply::Refused(_)) {
                    self.client.link_activity.record_served_request();
                }
            }
            if let Some(event) = self.substitution.filter_event(request_id, event, now) {
                self.admission.handle_event(operation, request_id, event, now, &mut rand::rng());
            }
        }
        // On a busy link the epoch may be queued, and one lying member must not end the connection.
        if self.client.link_activity.is_idle()
            && let Some(connected_before) = self.stale_guard.take_expired_wait(epoch, clock.now())
        {
            let _ = self.client.commands.send(Command::ReplaceGuard { connected_before });
        }
        if let Some(record_id) = self.admission.poll_token_request() {
            self.set_token(self.client.fetch_token(record_id).await);
        }
        if clock.now() >= self.next_restart_at {
            self.next_restart_at = clock.now() + RESTART_INTERVAL;
            let configuration = self.client.network().get_configuration(&self.record_id);
            operation.handle_configuration(configuration, clock.now(), &mut rand::rng());
        }
        self.send_requests(operation);
        true
    }

    /// Stages `operation` unpaid until `token` has arrived, or members have rejected it. Returns the result
    /// of `token` if the write must start again with that: after an error, or if it came too late.
    pub async fn stage_until_token(
        &mut self,
        operation: &mut WriteOperation,
        mut token: impl Future<Output = Result<Option<StorageToken>, TokenError>> + Unpin,
    ) -> Option<Result<Option<StorageToken>, TokenError>> {
        self.admission.defer_token();
        let result = tokio::select! {
            biased;
            result = &mut token => Some(result),
            () = self.run_until(operation, |_| false) => None,
        };
        match result {
            Some(Ok(token)) => self.admission.set_token(token),
            None if operation.is_staged() => return Some(token.await),
            result => return result,
        }
        None
    }

    pub fn set_token(&mut self, result: Result<Option<StorageToken>, TokenError>) {
        self.token_error = result.as_ref().err().cloned();
        if let Some(result) = result.transpose() {
            self.admission.set_token(result.ok());
        }
    }

    fn send_requests(&mut self, operation: &mut impl Operation) {
        let (network, now, rng) =
            (self.client.network(), self.client.clock.now(), &mut rand::rng());
        for request_id in self.substitution.update_members(operation, network.directory(), now, rng)
        {
            self.admission.handle_event(operation, request_id, RequestEvent::Failed, now, rng);
        }
        let mut requests = self.admission.poll_requests(operation, now, rng);
        self.substitution.replace_requests(operation, &mut requests);
        if !requests.is_empty() {
            self.deferral.add_requests(&requests);
            self.client.notify_observer(OperationStep::Sent(&requests));
            // If the runtime has dropped the session, the operation ends at its stall timeout.
            let _ = self.client.commands.send(Command::Send(self.event_sender.clone(), requests));
        }
    }
}
