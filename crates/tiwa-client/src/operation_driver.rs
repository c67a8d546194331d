//! Connects one operation's state machine to the session.

use std::time::Duration;

use rand::seq::IndexedRandom;
use tiwa_crypto::keys::RecordId;
use tiwa_protocol::{
    directory::{PeerId, PeerInfo},
    placement::Configuration,
    register::{AdmissionTracker, MemberFault, Operation, RequestEvent, RequestId},
    time::MonotonicTime,
};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::{
    Client, ClientError, TokenError,
    session::{Command, EventSender},
};

/// The share of reads that treat a working member as unreachable.
const OMISSION_PROBABILITY: f64 = 0.125;
/// A read that takes longer may need that member.
const OMISSION_DURATION: Duration = Duration::from_secs(1);

pub(crate) struct OperationDriver {
    client: Client,
    event_sender: EventSender,
    events: mpsc::UnboundedReceiver<(RequestId, RequestEvent)>,
    admission: AdmissionTracker,
    /// Reported only if members demand the token, because the record may exist.
    token_error: Option<TokenError>,
    /// Requests to this member fail until this time.
    omission: Option<(PeerId, MonotonicTime)>,
    _permit: OwnedSemaphorePermit,
}

impl OperationDriver {
    pub fn new(client: Client, permit: OwnedSemaphorePermit) -> Self {
        let (event_sender, events) = mpsc::unbounded_channel();
        Self {
            client,
            event_sender,
            events,
            admission: AdmissionTracker::default(),
            token_error: None,
            omission: None,
            _permit: permit,
        }
    }

    /// Sometimes omits a member. The client's link shows that, and the directory lists the
    /// unreachable peers, so omitting only those would reveal the committee.
    pub fn draw_omission(&mut self, configuration: &Configuration) {
        let (network, members) =
            (self.client.network(), configuration.seats.map(|seat| seat.peer_id));
        let is_reachable =
            |&id| network.directory().get_peer(id).is_some_and(PeerInfo::is_reachable);
        if members.iter().all(is_reachable) && rand::random_bool(OMISSION_PROBABILITY) {
            let ends_at = self.client.clock.now() + OMISSION_DURATION;
            self.omission = members.choose(&mut rand::rng()).map(|&member| (member, ends_at));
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
                let faults = operation.faults().iter().copied().collect();
                return match result {
                    Ok(output) => Ok((output, faults)),
                    Err(error) => {
                        Err(ClientError::for_operation(error, faults, self.token_error.take()))
                    }
                };
            }
            let is_running = self.advance_operation(operation).await;
            assert!(is_running, "an operation ended without a result");
        }
    }

    /// Waits for events or the timeout, and applies them. Returns false if the operation had ended.
    async fn advance_operation(&mut self, operation: &mut impl Operation) -> bool {
        let clock = self.client.clock;
        let Some(deadline) = operation.poll_timeout() else { return false };
        let mut events = Vec::new();
        tokio::select! {
            biased;
            _ = self.events.recv_many(&mut events, usize::MAX) => {}
            Ok(()) = self.client.network.changed() => {}
            () = clock.sleep_until(Some(deadline)) => {}
        }
        for (request_id, event) in events {
            self.admission.handle_event(
                operation,
                request_id,
                event,
                clock.now(),
                &mut rand::rng(),
            );
        }
        if let Some(record_id) = self.admission.poll_token_request() {
            self.fetch_token(record_id).await;
        }
        let network = self.client.network.borrow_and_update().clone();
        let configuration =
            network.directory().get_configuration(operation.configuration().id.shard);
        operation.handle_configuration(configuration, clock.now(), &mut rand::rng());
        self.send_requests(operation);
        true
    }

    pub async fn fetch_token(&mut self, record_id: RecordId) {
        let result = self.client.fetch_token(record_id).await;
        self.token_error = result.as_ref().err().cloned();
        if let Some(result) = result.transpose() {
            self.admission.set_token(result.ok());
        }
    }

    fn send_requests(&mut self, operation: &mut impl Operation) {
        let now = self.client.clock.now();
        let mut requests = self.admission.poll_requests(operation, now, &mut rand::rng());
        if !requests.is_empty() {
            let omitted = self.omission.filter(|&(_, ends_at)| now < ends_at).unzip().0;
            for request in requests.extract_if(.., |request| Some(request.peer_id) == omitted) {
                let _ = self.event_sender.send((request.request_id, RequestEvent::Failed));
            }
            // If the runtime has dropped the session, the operation ends at its stall timeout.
            let _ = self.client.commands.send(Command::Send(self.event_sender.clone(), requests));
        }
    }
}
