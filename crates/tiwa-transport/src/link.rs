//! Turns a connection into a link, and sends its messages and heartbeats.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::{
    io::{AsyncWriteExt, WriteHalf},
    sync::{Notify, mpsc},
    time::timeout,
};
use tokio_rustls::TlsStream;

use crate::{
    ByteStream, Connection, Link, TransportError,
    client_quic::MessageWriter,
    endpoint::Carrier,
    receiver::{Decoder, Reader},
    throttle::{Direction, LinkMeter},
};

/// Queued messages are coalesced into one write up to this length.
const WRITE_BATCH_BYTES: usize = 64 << 10;
/// Each costs far more memory than a short message's bytes, and the other side may allow any number.
const MAX_UNDELIVERED_MESSAGES: usize = 512;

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
    writer: Writer,
    outbox: Outbox,
}

type TcpWriter = WriteHalf<TlsStream<Box<dyn ByteStream>>>;

enum Writer {
    Tcp(TcpWriter),
    Quic(MessageWriter),
}

struct Outbox {
    messages: mpsc::UnboundedReceiver<Vec<u8>>,
    queue: Arc<QueueState>,
    heartbeat_interval: Option<Duration>,
    meter: LinkMeter,
}

#[derive(Default)]
struct QueueState {
    queued_bytes: AtomicUsize,
    /// The bytes that have left the queue, and that TCP has not accepted or QUIC not delivered.
    batch_bytes: AtomicUsize,
    overflow: Notify,
}

impl Connection {
    /// Whether the connection runs on QUIC.
    pub fn is_quic(&self) -> bool {
        matches!(self.carrier, Carrier::Quic(..))
    }

    /// Starts exchanging messages.
    pub fn into_link(self, options: LinkOptions) -> (Link, LinkSender, LinkWriter) {
        let (reader, writer) = match self.carrier {
            Carrier::Tcp(stream) => {
                let (reader, writer) = tokio::io::split(*stream);
                (Reader::Tcp(reader), Writer::Tcp(writer))
            }
            Carrier::Quic(reader, writer) => (Reader::Quic(reader), Writer::Quic(writer)),
        };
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
            LinkWriter {
                writer,
                outbox: Outbox { messages: message_receiver, queue, heartbeat_interval, meter },
            },
        )
    }
}

impl LinkSender {
    /// Returns the bytes of all messages that this process still holds.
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
    pub async fn run(self) -> TransportError {
        let Self { writer, mut outbox } = self;
        let queue = outbox.queue.clone();
        let write_messages = async {
            match writer {
                Writer::Tcp(mut writer) => loop {
                    outbox.write_batch(&mut writer).await?;
                },
                Writer::Quic(writer) => outbox.write_streams(writer).await,
            }
        };
        tokio::select! {
            biased;
            () = queue.overflow.notified() => TransportError::Closed,
            Err(error) = write_messages => error,
        }
    }
}

impl Outbox {
    async fn receive_message(&mut self) -> Result<Vec<u8>, TransportError> {
        let message = match self.heartbeat_interval {
            Some(interval) => {
                timeout(interval, self.messages.recv()).await.unwrap_or(Some(Vec::new()))
            }
            None => self.messages.recv().await,
        };
        message.ok_or(TransportError::Closed)
    }

    async fn write_streams(
        &mut self,
        mut writer: MessageWriter,
    ) -> Result<Infallible, TransportError> {
        let (queue, mut deliveries) = (self.queue.clone(), FuturesUnordered::new());
        loop {
            let message = tokio::select! {
                biased;
                Some(byte_count) = deliveries.next() => {
                    queue.batch_bytes.fetch_sub(byte_count, Ordering::Relaxed);
                    continue;
                }
                message = self.receive_message(), if deliveries.len() < MAX_UNDELIVERED_MESSAGES => message?,
            };
            let byte_count = message.len();
            queue.batch_bytes.fetch_add(byte_count, Ordering::Relaxed);
            queue.queued_bytes.fetch_sub(byte_count, Ordering::Relaxed);
            self.meter.charge_bytes(byte_count, Direction::Send).await;
            deliveries.push(writer.write_message(message).await?.map(move |()| byte_count));
        }
    }

    async fn write_batch(&mut self, writer: &mut TcpWriter) -> Result<(), TransportError> {
        let mut next_message = Some(self.receive_message().await?);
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
            writer.write_all(chunk).await?;
        }
        writer.flush().await?;
        self.queue.batch_bytes.store(0, Ordering::Relaxed);
        Ok(())
    }
}
