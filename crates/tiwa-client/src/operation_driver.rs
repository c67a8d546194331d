//! Connects one operation's state machine to the session.

use tiwa_protocol::register::{MemberFault, Operation, RequestEvent, RequestId};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::{
    Client, ClientError,
    session::{Command, EventSender},
};

pub(crate) struct OperationDriver {
    client: Client,
    event_sender: EventSender,
    events: mpsc::UnboundedReceiver<(RequestId, RequestEvent)>,
    _permit: OwnedSemaphorePermit,
}

impl OperationDriver {
    pub fn new(client: Client, permit: OwnedSemaphorePermit) -> Self {
        let (event_sender, events) = mpsc::unbounded_channel();
        Self { client, event_sender, events, _permit: permit }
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
                    Err(error) => Err(ClientError::Operation { error, faults }),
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
            operation.handle_event(request_id, event, clock.now(), &mut rand::rng());
        }
        let network = self.client.network.borrow_and_update().clone();
        let configuration =
            network.directory().get_configuration(operation.configuration().id.shard);
        operation.handle_configuration(configuration, clock.now(), &mut rand::rng());
        self.send_requests(operation);
        true
    }

    fn send_requests(&self, operation: &mut impl Operation) {
        let mut requests = operation.poll_requests(self.client.clock.now());
        if requests.len() <= 9 && tiwa_protocol::get_switch!("TIWA_DUPLICATE", 0) == 1 {
            requests.extend_from_within(..);
        }
        if !requests.is_empty() {
            // If the runtime has dropped the session, the operation ends at its stall timeout.
            let _ = self.client.commands.send(Command::Send(self.event_sender.clone(), requests));
        }
    }
}
