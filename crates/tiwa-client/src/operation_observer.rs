//! The steps of a client's operations, for load generators that measure where their time goes.

use std::sync::Arc;

use tiwa_protocol::register::{OutgoingRequest, RequestEvent, RequestId};

use crate::Client;

/// Receives each step on the task that runs the operation.
pub type OperationObserver = Arc<dyn Fn(OperationStep<'_>) + Send + Sync>;

/// A step of a read, a write or a check-in. The requests for a storage token are not reported.
pub enum OperationStep<'a> {
    /// The guard connection is open, and the client's directory is current.
    Started,
    /// The operation has queued these requests, each for its own circuit.
    Sent(&'a [OutgoingRequest]),
    /// An earlier request has this event.
    Received(RequestId, &'a RequestEvent),
}

impl Client {
    /// Returns a clone that reports the steps of its operations to `observer`.
    pub fn observe_operations(&self, observer: OperationObserver) -> Self {
        let mut client = self.clone();
        client.operation_observer = Some(observer);
        client
    }

    pub(crate) fn notify_observer(&self, step: OperationStep<'_>) {
        if let Some(observer) = &self.operation_observer {
            observer(step);
        }
    }
}
