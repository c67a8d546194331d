//! Answers reads on a thread that never syncs, and passes all other requests to the storage thread.

use std::{sync::Arc, time::Duration};

use tiwa_crypto::encoding::encode;
use tiwa_protocol::{
    overlay::CircuitHandle,
    register::{IncomingRequest, ReadServer, Refusal, Reply},
};
use tiwa_storage::DiskReader;
use tokio::{sync::mpsc, time::MissedTickBehavior};

use crate::{PeerError, daemon::PeerContext, status::DiskThread};

/// How often an idle thread tells the watchdog that it is not blocked.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

pub type QueuedRequest = (CircuitHandle, IncomingRequest);

pub struct ReadDriver {
    pub context: Arc<PeerContext>,
    pub server: ReadServer,
    pub reader: DiskReader,
    pub requests: mpsc::Receiver<QueuedRequest>,
    pub storage_requests: mpsc::Sender<QueuedRequest>,
    pub replies: mpsc::Sender<(CircuitHandle, Vec<u8>)>,
}

impl ReadDriver {
    pub async fn run(mut self) -> Result<(), PeerError> {
        let mut timer = tokio::time::interval(PROGRESS_INTERVAL);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(request) = self.requests.recv() => self.handle_request(request).await?,
                _ = timer.tick() => self.context.status.record_progress(DiskThread::Reads),
            }
        }
    }

    async fn handle_request(&mut self, (handle, request): QueuedRequest) -> Result<(), PeerError> {
        let now = self.context.clock.now();
        let reply = match self.server.answer_read(&mut self.reader, &request, now) {
            Some(reply) => reply,
            None if self.storage_requests.try_send((handle, request)).is_ok() => return Ok(()),
            // Waiting for the storage thread would delay the reads behind this request.
            None => Reply::Refused(Refusal::RateLimited),
        };
        self.replies.send((handle, encode(&reply))).await.map_err(|_| PeerError::ThreadStopped)
    }
}
