//! Carries each message on its own stream, and restores only the order that its receiver needs.
//!
//! A stream starts with one byte: the number of messages directly before it that it may overtake.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    io,
    pin::pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{FutureExt, future::BoxFuture};
use quinn::{Connection, ConnectionError, RecvStream};
use tiwa_protocol::link::MessageOrder;

use super::buffer_gauge::{BufferGauge, count_received_bytes};
use crate::{TransportError, receiver::limit_time};

/// With this many bytes of incomplete messages, only the oldest is read. Flow control bounds the rest.
pub(super) const MAX_PARTIAL_BYTES: usize = 128 << 10;

pub struct MessageReader {
    connection: Connection,
    next_stream: BoxFuture<'static, Result<RecvStream, ConnectionError>>,
    next_index: u64,
    /// By index, those whose stream has been accepted.
    partial_messages: BTreeMap<u64, PartialMessage>,
    /// Only a guard has one.
    gauge: Option<BufferGauge>,
    /// The connection's received bytes when the reader last waited for a stream.
    caught_up_bytes: u64,
}

struct PartialMessage {
    stream: RecvStream,
    /// The stream's first byte, once it has arrived.
    overtaken_count: Option<u8>,
    bytes: Vec<u8>,
    /// The reader's `caught_up_bytes` when it accepted the stream.
    start_bytes: u64,
}

pub struct MessageWriter {
    connection: Connection,
    /// Since the last message of [`MessageOrder::Strict`]. It saturates, which only adds order.
    unordered_count: u8,
}

/// Dropping both halves closes the connection.
pub fn split_connection(
    connection: Connection,
    gauge: Option<BufferGauge>,
) -> (MessageReader, MessageWriter) {
    let reader = MessageReader {
        connection: connection.clone(),
        next_stream: accept_stream(&connection),
        next_index: 0,
        partial_messages: BTreeMap::new(),
        gauge,
        caught_up_bytes: 0,
    };
    (reader, MessageWriter { connection, unordered_count: 0 })
}

fn accept_stream(
    connection: &Connection,
) -> BoxFuture<'static, Result<RecvStream, ConnectionError>> {
    let connection = connection.clone();
    async move { connection.accept_uni().await }.boxed()
}

/// The other side chooses the text of some errors, so only their kind is kept.
fn describe_error(error: impl Into<io::Error>) -> TransportError {
    io::Error::from(error.into().kind()).into()
}

impl MessageReader {
    /// Fails if no byte of any message arrives for `silence_timeout`.
    pub async fn read_message(
        &mut self,
        max_bytes: usize,
        silence_timeout: Option<Duration>,
    ) -> Result<Vec<u8>, TransportError> {
        loop {
            let progress = poll_fn(|context| {
                let progress = self.poll_progress(max_bytes, context);
                self.update_gauge(progress.is_pending());
                progress
            });
            if let Some(message) = limit_time(silence_timeout, progress).await?? {
                return Ok(message);
            }
        }
    }

    fn update_gauge(&mut self, is_waiting: bool) {
        let Some(gauge) = &self.gauge else { return };
        if is_waiting {
            self.caught_up_bytes = count_received_bytes(&self.connection);
        }
        let oldest_start = self.partial_messages.values().next().map(|it| it.start_bytes);
        let unread_start = (!is_waiting).then_some(self.caught_up_bytes);
        gauge.set_backlog(&self.connection, oldest_start.or(unread_start));
    }

    /// Is ready with `None` if a message has grown, or a stream has opened.
    fn poll_progress(
        &mut self,
        max_bytes: usize,
        context: &mut Context,
    ) -> Poll<Result<Option<Vec<u8>>, TransportError>> {
        let oldest_index = self.partial_messages.keys().next().copied().unwrap_or(self.next_index);
        let partial_bytes: usize = self.partial_messages.values().map(|it| it.bytes.len()).sum();
        let readable_count = if partial_bytes < MAX_PARTIAL_BYTES { usize::MAX } else { 1 };
        for (&index, message) in self.partial_messages.iter_mut().take(readable_count) {
            if let Poll::Ready(is_complete) =
                message.poll_bytes(index - oldest_index, max_bytes, context)?
            {
                let message = is_complete.then(|| self.partial_messages.remove(&index)).flatten();
                return Poll::Ready(Ok(message.map(|message| message.bytes)));
            }
        }
        let stream = ready!(self.next_stream.poll_unpin(context)).map_err(describe_error)?;
        let message = PartialMessage {
            stream,
            overtaken_count: None,
            bytes: Vec::new(),
            start_bytes: self.caught_up_bytes,
        };
        self.partial_messages.insert(self.next_index, message);
        (self.next_stream, self.next_index) =
            (accept_stream(&self.connection), self.next_index + 1);
        Poll::Ready(Ok(None))
    }
}

/// QUIC keeps a closed connection's unread bytes for three probe timeouts, which the other side can
/// prolong. Reading them frees them.
impl Drop for MessageReader {
    fn drop(&mut self) {
        let Some(gauge) = &self.gauge else { return };
        gauge.set_backlog(&self.connection, None);
        let accepted = std::mem::take(&mut self.partial_messages).into_values().map(|it| it.stream);
        let waiting = std::iter::from_fn(|| self.connection.accept_uni().now_or_never()?.ok());
        for mut stream in accepted.chain(waiting) {
            while let Some(Ok(Some(_))) = stream.read_chunk(usize::MAX, false).now_or_never() {}
        }
    }
}

impl PartialMessage {
    /// Reads what has arrived, unless the message may not overtake the oldest incomplete one, which is
    /// `distance` before it. Is ready if it read anything, with whether the message is complete.
    fn poll_bytes(
        &mut self,
        distance: u64,
        max_bytes: usize,
        context: &mut Context,
    ) -> Poll<Result<bool, TransportError>> {
        let mut result = Poll::Pending;
        while self.overtaken_count.is_none_or(|count| distance <= count.into()) {
            let max_length = if self.overtaken_count.is_some() { usize::MAX } else { 1 };
            let Poll::Ready(chunk) = pin!(self.stream.read_chunk(max_length, true)).poll(context)
            else {
                break;
            };
            let Some(chunk) = chunk.map_err(describe_error)? else { return Poll::Ready(Ok(true)) };
            let byte_count = self.bytes.len() + chunk.bytes.len();
            match self.overtaken_count {
                None => self.overtaken_count = chunk.bytes.first().copied(),
                Some(_) if byte_count <= max_bytes => self.bytes.extend_from_slice(&chunk.bytes),
                Some(_) => return Poll::Ready(Err(TransportError::MessageTooLarge(byte_count))),
            }
            result = Poll::Ready(Ok(false));
        }
        result
    }
}

impl MessageWriter {
    /// Passes `message` to QUIC. The returned future completes once the other side has all of it.
    pub async fn write_message(
        &mut self,
        message: Vec<u8>,
    ) -> Result<impl Future<Output = ()> + use<>, TransportError> {
        let earlier_count = self.unordered_count;
        let (overtaken_count, unordered_count) = match MessageOrder::of_message(&message) {
            MessageOrder::Strict => (0, 0),
            MessageOrder::AfterStrict => (earlier_count, earlier_count.saturating_add(1)),
            MessageOrder::Any => (u8::MAX, earlier_count.saturating_add(1)),
        };
        self.unordered_count = unordered_count;
        let mut stream = self.connection.open_uni().await.map_err(describe_error)?;
        let mut chunks = [Bytes::copy_from_slice(&[overtaken_count]), message.into()];
        stream.write_all_chunks(&mut chunks).await.map_err(describe_error)?;
        stream.finish().map_err(describe_error)?;
        Ok(stream.stopped().map(drop))
    }
}
