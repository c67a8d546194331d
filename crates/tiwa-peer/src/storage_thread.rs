//! The thread that runs the member state machine, so that disk waits never delay a frame.

use std::{
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel},
    },
    time::Duration,
};

use tiwa_crypto::{encoding::encode, signature::SigningKey};
use tiwa_protocol::{
    directory::{Directory, PeerId},
    overlay::CircuitHandle,
    register::{IncomingRequest, Member},
};
use tiwa_storage::DiskStore;
use tiwa_transport::Clock;
use tokio::sync::mpsc;

use crate::PeerError;

const MAX_QUEUED_REQUESTS: usize = 1024;
/// Most requests that share one sync.
const MAX_BATCH_REQUESTS: usize = 128;
const MAX_QUEUED_REPLY_BATCHES: usize = 8;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

type ReplyBatch = Vec<(CircuitHandle, Vec<u8>)>;

pub struct StorageThread {
    requests: SyncSender<(CircuitHandle, IncomingRequest)>,
    replies: mpsc::Receiver<ReplyBatch>,
}

impl StorageThread {
    pub fn spawn(
        mut store: DiskStore,
        directory: Arc<Directory>,
        peer_id: PeerId,
        identity_key: SigningKey,
        clock: Clock,
    ) -> Result<Self, PeerError> {
        let (request_sender, request_receiver) = sync_channel(MAX_QUEUED_REQUESTS);
        let (reply_sender, reply_receiver) = mpsc::channel(MAX_QUEUED_REPLY_BATCHES);
        let member = Member::new(directory, peer_id, identity_key, &mut store, clock.now());
        std::thread::Builder::new()
            .name("storage".to_owned())
            .spawn(move || serve_requests(member, store, &request_receiver, &reply_sender, clock))
            .map_err(PeerError::Runtime)?;
        Ok(Self { requests: request_sender, replies: reply_receiver })
    }

    /// Returns false if the queue is full.
    pub fn try_submit_request(&self, handle: CircuitHandle, request: IncomingRequest) -> bool {
        self.requests.try_send((handle, request)).is_ok()
    }

    pub async fn receive_replies(&mut self) -> Result<ReplyBatch, PeerError> {
        self.replies.recv().await.ok_or(PeerError::ThreadStopped)
    }
}

fn serve_requests(
    mut member: Member,
    mut store: DiskStore,
    requests: &Receiver<(CircuitHandle, IncomingRequest)>,
    replies: &mpsc::Sender<ReplyBatch>,
    clock: Clock,
) {
    let mut maintenance_at = clock.now();
    let mut has_logged_error = false;
    loop {
        match requests.recv_timeout(maintenance_at.duration_since(clock.now())) {
            Ok(first) => {
                let (handles, batch): (Vec<_>, Vec<_>) = std::iter::once(first)
                    .chain(requests.try_iter())
                    .take(MAX_BATCH_REQUESTS)
                    .unzip();
                let batch_replies = member.handle_requests(&mut store, &batch, clock.now());
                if replies
                    .blocking_send(
                        handles.into_iter().zip(batch_replies.iter().map(encode)).collect(),
                    )
                    .is_err()
                {
                    return;
                }
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        if clock.now() >= maintenance_at {
            maintenance_at = clock.now() + MAINTENANCE_INTERVAL;
            member.handle_timeout(&mut store, clock.now());
            // A request may have caused the error, so the line has no timestamp and is not repeated.
            if let Some(error) = member.poll_store_error()
                && !std::mem::replace(&mut has_logged_error, true)
            {
                eprintln!("WARN {error}");
            }
        }
    }
}
