//! Turns a TCP connection into a link, and sends its messages and heartbeats.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use tokio::{
    io::{AsyncWriteExt, WriteHalf},
    sync::{Notify, mpsc},
    time::timeout,
};
use tokio_rustls::TlsStream;

use crate::{
    ByteStream, Connection, Link, TransportError,
    receiver::Decoder,
    throttle::{Direction, LinkMeter},
};

/// Queued messages are coalesced into one write up to this length.
const WRITE_BATCH_BYTES: usize = 64 << 10;

/// The limits of one link.
#[derive(Clone, Copy, Debug)]
pub struct LinkOptions {
    /// A longer incoming message closes the link.
    pub max_message_bytes: usize,
    /// More unsent bytes close the link.
    pub max_queued_bytes: usize,
    /// The link closes when no byte arrives for this long.
    pub silence_timeout: Duration,
    /// An empty message is sent when nothing else was for this long.
    pub heartbeat_interval: Option<Duration>,
}

/// Queues messages on a link. Dropping it closes the link.
pub struct LinkSender {
    messages: mpsc::UnboundedSender<Vec<u8>>,
    queue: Arc<QueueState>,
    max_queued_bytes: usize,
}

/// Writes a link's queued messages while [`Self::run`] is polled.
pub struct LinkWriter {
    writer: WriteHalf<TlsStream<Box<dyn ByteStream>>>,
    messages: mpsc::UnboundedReceiver<Vec<u8>>,
    queue: Arc<QueueState>,
    heartbeat_interval: Option<Duration>,
    meter: LinkMeter,
}

#[derive(Default)]
struct QueueState {
    queued_bytes: AtomicUsize,
    /// The length of the batch that has left the queue, and that the socket has not yet accepted.
    batch_bytes: AtomicUsize,
    overflow: Notify,
}

impl Connection {
    /// Starts exchanging messages.
    pub fn into_link(self, options: LinkOptions) -> (Link, LinkSender, LinkWriter) {
        let (reader, writer) = tokio::io::split(*self.stream);
        let (message_sender, message_receiver) = mpsc::unbounded_channel();
        let queue = Arc::new(QueueState::default());
        let LinkOptions {
            max_queued_bytes,
            heartbeat_interval,
            max_message_bytes,
            silence_timeout,
        } = options;
        let decoder = Decoder::new(max_message_bytes, self.purpose);
        let meter = decoder.meter.clone();
        (
            Link { reader, decoder, silence_timeout },
            LinkSender { messages: message_sender, queue: queue.clone(), max_queued_bytes },
            LinkWriter { writer, messages: message_receiver, queue, heartbeat_interval, meter },
        )
    }
}

impl LinkSender {
    /// Returns the bytes of all messages that the socket has not yet accepted.
    pub fn get_unsent_bytes(&self) -> usize {
        let QueueState { queued_bytes, batch_bytes, .. } = &*self.queue;
        queued_bytes.load(Ordering::Relaxed) + batch_bytes.load(Ordering::Relaxed)
    }

    /// Closes the link without sending the queued messages.
    pub fn abort_link(self) {
        self.queue.overflow.notify_one();
    }

    /// Queues `message` without waiting. If the other side has stopped reading and the queue is
    /// full, the link closes, so a link never omits a message and continues.
    pub fn send_message(&self, message: Vec<u8>) {
        let queued_bytes = self.queue.queued_bytes.fetch_add(message.len(), Ordering::Relaxed);
        if queued_bytes + message.len() > self.max_queued_bytes
            || self.messages.send(message).is_err()
        {
            self.queue.overflow.notify_one();
        }
    }
}

impl LinkWriter {
    /// Writes messages until the link closes, and returns the reason.
    pub async fn run(mut self) -> TransportError {
        let queue = self.queue.clone();
        let write_batches = async {
            loop {
                if let Err(error) = self.write_batch().await {
                    return error;
                }
            }
        };
        tokio::select! {
            biased;
            () = queue.overflow.notified() => TransportError::Closed,
            error = write_batches => error,
        }
    }

    async fn write_batch(&mut self) -> Result<(), TransportError> {
        let first_message = match self.heartbeat_interval {
            Some(interval) => {
                timeout(interval, self.messages.recv()).await.unwrap_or(Some(Vec::new()))
            }
            None => self.messages.recv().await,
        };
        let mut next_message = Some(first_message.ok_or(TransportError::Closed)?);
        let mut batch = Vec::new();
        while let Some(message) = next_message {
            batch.reserve(size_of::<u32>() + message.len());
            batch.extend_from_slice(&(message.len() as u32).to_le_bytes());
            batch.extend_from_slice(&message);
            self.queue.queued_bytes.fetch_sub(message.len(), Ordering::Relaxed);
            let has_space = batch.len() < WRITE_BATCH_BYTES;
            next_message = if has_space { self.messages.try_recv().ok() } else { None };
        }
        self.queue.batch_bytes.store(batch.len(), Ordering::Relaxed);
        for chunk in batch.chunks(self.meter.get_max_chunk_bytes()) {
            self.meter.charge_bytes(chunk.len(), Direction::Send).await;
            self.writer.write_all(chunk).await?;
        }
        self.writer.flush().await?;
        self.queue.batch_bytes.store(0, Ordering::Relaxed);
        Ok(())
    }
}
