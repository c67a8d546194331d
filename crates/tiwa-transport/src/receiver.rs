//! Receives a link's messages, and detects its silence.

use std::{io, time::Duration};

use tiwa_protocol::link::LinkPurpose;
use tokio::{
    io::{AsyncRead, AsyncReadExt, ReadHalf},
    time::timeout,
};
use tokio_rustls::TlsStream;

use crate::{
    ByteStream, TransportError,
    client_quic::MessageReader,
    throttle::{Direction, LinkMeter},
};

type MessageResult = Result<Vec<u8>, TransportError>;

/// The receiving side of a link.
pub struct Link {
    pub(crate) reader: Reader,
    pub(crate) decoder: Decoder,
    pub(crate) silence_timeout: Duration,
}

pub(crate) enum Reader {
    Tcp(ReadHalf<TlsStream<Box<dyn ByteStream>>>),
    Quic(MessageReader),
}

/// Splits a byte stream into messages.
#[derive(Clone)]
pub struct Decoder {
    max_message_bytes: usize,
    pub(crate) meter: LinkMeter,
}

impl Link {
    /// Returns the next message that is not a heartbeat.
    /// Cancelling the future loses bytes, so the link must then be dropped.
    pub async fn receive_message(&mut self) -> MessageResult {
        loop {
            let message = self.receive_message_or_heartbeat().await?;
            if !message.is_empty() {
                return Ok(message);
            }
        }
    }

    /// Like [`Self::receive_message`], but returns a heartbeat as an empty message.
    pub async fn receive_message_or_heartbeat(&mut self) -> MessageResult {
        let (decoder, silence_timeout) = (&self.decoder, Some(self.silence_timeout));
        match &mut self.reader {
            Reader::Tcp(reader) => decoder.read_message(reader, silence_timeout).await,
            Reader::Quic(reader) => {
                let message =
                    reader.read_message(decoder.max_message_bytes, silence_timeout).await?;
                decoder.meter.charge_message().await;
                decoder.meter.charge_bytes(message.len(), Direction::Receive).await;
                Ok(message)
            }
        }
    }

    /// Replaces [`crate::LinkOptions::silence_timeout`].
    pub fn set_silence_timeout(&mut self, silence_timeout: Duration) {
        self.silence_timeout = silence_timeout;
    }
}

impl Decoder {
    /// Creates the decoder of a link that has `purpose`.
    pub fn new(max_message_bytes: usize, purpose: LinkPurpose) -> Self {
        Self { max_message_bytes, meter: LinkMeter::new(purpose) }
    }

    /// Reads one message, which is empty for a heartbeat.
    pub async fn read_message(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
        silence_timeout: Option<Duration>,
    ) -> MessageResult {
        let mut length = [0; 4];
        self.fill_buffer(reader, &mut length, silence_timeout).await?;
        self.meter.charge_message().await;
        let length = u32::from_le_bytes(length) as usize;
        if length > self.max_message_bytes {
            return Err(TransportError::MessageTooLarge(length));
        }
        let mut message = vec![0; length];
        self.fill_buffer(reader, &mut message, silence_timeout).await?;
        Ok(message)
    }

    async fn fill_buffer(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
        mut buffer: &mut [u8],
        silence_timeout: Option<Duration>,
    ) -> Result<(), TransportError> {
        while !buffer.is_empty() {
            match limit_time(silence_timeout, reader.read(buffer)).await?? {
                0 => return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()),
                byte_count => {
                    self.meter.charge_bytes(byte_count, Direction::Receive).await;
                    buffer = &mut buffer[byte_count..];
                }
            }
        }
        Ok(())
    }
}

pub(crate) async fn limit_time<T>(
    limit: Option<Duration>,
    future: impl Future<Output = T>,
) -> Result<T, TransportError> {
    match limit {
        Some(limit) => timeout(limit, future).await.map_err(|_| TransportError::Timeout(limit)),
        None => Ok(future.await),
    }
}
