//! Messages, heartbeats and silence detection on a connection.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf},
    sync::{Notify, mpsc},
    time::timeout,
};

use crate::{Connection, TransportError, traffic::count_transferred_bytes};

/// Queued messages are coalesced into one write up to this length.
const WRITE_BATCH_BYTES: usize = 64 << 10;

/// A ring link's socket blocks beyond this many unsent bytes, so a slow link builds no backlog.
pub(crate) const MAX_UNSENT_RING_BYTES: u32 = 4096;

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

/// The receiving side of a link.
pub struct Link {
    reader: ReadHalf<crate::quic::BoxedStream>,
    options: LinkOptions,
}

/// Queues messages on a link. Dropping it closes the link.
pub struct LinkSender {
    messages: mpsc::UnboundedSender<Vec<u8>>,
    queue: Arc<QueueState>,
    max_queued_bytes: usize,
}

/// Writes a link's queued messages while [`Self::run`] is polled.
pub struct LinkWriter {
    writer: WriteHalf<crate::quic::BoxedStream>,
    messages: mpsc::UnboundedReceiver<Vec<u8>>,
    queue: Arc<QueueState>,
    heartbeat_interval: Option<Duration>,
}

#[derive(Default)]
struct QueueState {
    queued_bytes: AtomicUsize,
    is_writing: AtomicBool,
    overflow: Notify,
}

impl Connection {
    /// Starts exchanging messages.
    pub fn into_link(self, options: LinkOptions) -> (Link, LinkSender, LinkWriter) {
        let (reader, writer) = tokio::io::split(self.stream);
        let (message_sender, message_receiver) = mpsc::unbounded_channel();
        let queue = Arc::new(QueueState::default());
        let LinkOptions { max_queued_bytes, heartbeat_interval, .. } = options;
        (
            Link { reader, options },
            LinkSender { messages: message_sender, queue: queue.clone(), max_queued_bytes },
            LinkWriter { writer, messages: message_receiver, queue, heartbeat_interval },
        )
    }
}

impl Link {
    /// Returns the next message that is not a heartbeat. Cancelling the future loses bytes, so the
    /// link must then be dropped.
    pub async fn receive_message(&mut self) -> Result<Vec<u8>, TransportError> {
        loop {
            let mut length = [0; 4];
            self.fill_buffer(&mut length).await?;
            let length = u32::from_le_bytes(length) as usize;
            if length > self.options.max_message_bytes {
                return Err(TransportError::MessageTooLarge(length));
            } else if length > 0 {
                let mut message = vec![0; length];
                self.fill_buffer(&mut message).await?;
                return Ok(message);
            }
        }
    }

    /// Replaces [`LinkOptions::silence_timeout`].
    pub fn set_silence_timeout(&mut self, silence_timeout: Duration) {
        self.options.silence_timeout = silence_timeout;
    }

    async fn fill_buffer(&mut self, mut buffer: &mut [u8]) -> Result<(), TransportError> {
        let silence_timeout = self.options.silence_timeout;
        while !buffer.is_empty() {
            let result = timeout(silence_timeout, self.reader.read(buffer)).await;
            match result.map_err(|_| TransportError::Timeout(silence_timeout))?? {
                0 => return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()),
                byte_count => {
                    count_transferred_bytes(byte_count);
                    buffer = &mut buffer[byte_count..];
                }
            }
        }
        Ok(())
    }
}

impl LinkSender {
    /// Whether the socket has not yet accepted an earlier message.
    pub fn is_blocked(&self) -> bool {
        self.queue.is_writing.load(Ordering::Relaxed)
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
            next_message =
                if batch.len() < WRITE_BATCH_BYTES { self.messages.try_recv().ok() } else { None };
        }
        count_transferred_bytes(batch.len());
        self.queue.is_writing.store(true, Ordering::Relaxed);
        self.writer.write_all(&batch).await?;
        self.writer.flush().await?;
        self.queue.is_writing.store(false, Ordering::Relaxed);
        Ok(())
    }
}
