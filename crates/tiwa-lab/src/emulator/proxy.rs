//! Carries one TCP connection through a delay queue in each direction.

use std::{
    future::poll_fn,
    io,
    mem::MaybeUninit,
    net::SocketAddr,
    pin::{Pin, pin},
    sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use tokio::{
    io::{AsyncRead, AsyncWriteExt, ReadBuf},
    net::{
        TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{DelayQueue, MAX_QUEUED_BYTES, SEGMENT_BYTES};

const MAX_READ_BYTES: usize = 64 << 10;
/// The proxy's socket buffer for a slow sender, which must block as it would on a slow link.
const SLOW_RECEIVE_BUFFER_BYTES: usize = 8 << 10;
/// How often a partitioned connection with pending data checks whether the partition has healed.
const PARTITION_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the connection attempts that accumulate during a partition.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A partitioned direction fails once its oldest bytes have waited this long, as TCP's does.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(100);

/// The state of one peer, or of all clients together.
#[derive(Default)]
pub(super) struct Host {
    /// Hosts reach each other only if this is equal.
    pub partition_id: AtomicUsize,
    pub sent_bytes: AtomicU64,
    /// The rate at which a slow host sends on each connection, or 0.
    pub slow_bits_per_s: AtomicU64,
}

/// One direction of a connection.
pub(super) struct Direction<'a> {
    pub sender: &'a Host,
    pub receiver: &'a Host,
    pub queue: DelayQueue,
    /// The rate while the sender is not slow.
    pub bits_per_s: Option<u64>,
    pub is_delay_suspended: &'a AtomicBool,
}

/// Connects `accepted` to `listen_address`, and returns when both directions have ended.
pub(super) async fn proxy_connection(
    mut accepted: TcpStream,
    listen_address: SocketAddr,
    mut forward: Direction<'_>,
    mut backward: Direction<'_>,
) -> io::Result<()> {
    timeout(CONNECT_TIMEOUT, async {
        while forward.is_partitioned() {
            sleep(PARTITION_RETRY_INTERVAL).await;
        }
    })
    .await?;
    if !forward.is_delay_suspended.load(Ordering::Relaxed) {
        sleep(forward.queue.draw_handshake_delay() + backward.queue.draw_handshake_delay()).await;
    }
    let mut upstream = TcpStream::connect(listen_address).await?;
    accepted.set_nodelay(true)?;
    upstream.set_nodelay(true)?;
    let (accepted_reader, accepted_writer) = accepted.split();
    let (upstream_reader, upstream_writer) = upstream.split();
    // A failed direction must not end the other, whose queued bytes and FIN are still in flight.
    let (forward_result, backward_result) = tokio::join!(
        forward.copy_stream(accepted_reader, upstream_writer),
        backward.copy_stream(upstream_reader, accepted_writer),
    );
    forward_result.and(backward_result)
}

impl Direction<'_> {
    fn is_partitioned(&self) -> bool {
        self.sender.partition_id.load(Ordering::Relaxed)
            != self.receiver.partition_id.load(Ordering::Relaxed)
    }

    async fn copy_stream(
        mut self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
    ) -> io::Result<()> {
        let origin = Instant::now();
        let mut timer = pin!(sleep_until(origin));
        let (mut is_reader_open, mut was_slow) = (true, false);
        loop {
            let now = origin.elapsed();
            let slow_bits_per_s = self.sender.slow_bits_per_s.load(Ordering::Relaxed);
            let is_slow = slow_bits_per_s > 0;
            if std::mem::replace(&mut was_slow, is_slow) != is_slow {
                let buffer_bytes =
                    if is_slow { SLOW_RECEIVE_BUFFER_BYTES } else { MAX_QUEUED_BYTES };
                socket2::SockRef::from(reader.as_ref()).set_recv_buffer_size(buffer_bytes)?;
                self.queue.set_rate(is_slow.then_some(slow_bits_per_s).or(self.bits_per_s));
            }
            let (due_bytes, wake_time) = match self.queue.peek_bytes() {
                None => (None, None),
                Some((_, arrival_time)) if arrival_time > now => (None, Some(arrival_time)),
                Some((_, arrival_time)) if self.is_partitioned() => {
                    if now > arrival_time + RETRANSMISSION_TIMEOUT {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                    (None, Some(now + PARTITION_RETRY_INTERVAL))
                }
                Some(([], _)) => return writer.shutdown().await,
                Some((bytes, _)) => (Some(bytes), None),
            };
            let idle_time = Some(self.queue.get_idle_time()).filter(|&time| is_slow && time > now);
            let wake_time = wake_time.into_iter().chain(idle_time).min();
            let max_read_bytes = if is_slow { SEGMENT_BYTES } else { MAX_READ_BYTES };
            if let Some(deadline) = wake_time.map(|wake_time| origin + wake_time)
                && deadline != timer.deadline()
            {
                timer.as_mut().reset(deadline);
            }
            let may_read = is_reader_open && self.queue.has_capacity() && idle_time.is_none();
            tokio::select! {
                biased;
                byte_count = writer.write(due_bytes.unwrap_or_default()), if due_bytes.is_some() => {
                    self.queue.consume_bytes(byte_count?);
                }
                bytes = poll_fn(|context| poll_bytes(&mut reader, max_read_bytes, context)), if may_read => {
                    is_reader_open = !bytes.is_empty();
                    self.sender.sent_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
                    if self.is_delay_suspended.load(Ordering::Relaxed) {
                        self.queue.push_undelayed_bytes(bytes, origin.elapsed());
                    } else {
                        self.queue.push_bytes(bytes, origin.elapsed());
                    }
                }
                () = &mut timer, if wake_time.is_some() => {}
            }
        }
    }
}

/// Reads through the stack, so that an idle connection holds no buffer. The result is empty at the
/// end of the stream and after a reset.
fn poll_bytes(
    reader: &mut ReadHalf<'_>,
    max_bytes: usize,
    context: &mut Context<'_>,
) -> Poll<Bytes> {
    let mut storage = [const { MaybeUninit::uninit() }; MAX_READ_BYTES];
    let mut buffer = ReadBuf::uninit(&mut storage[..max_bytes]);
    Pin::new(reader)
        .poll_read(context, &mut buffer)
        .map(|_| Bytes::copy_from_slice(buffer.filled()))
}
