//! Carries one TCP connection through a delay queue in each direction.

use std::{
    future::poll_fn,
    io,
    mem::MaybeUninit,
    net::{IpAddr, SocketAddr},
    pin::{Pin, pin},
    sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use tokio::{
    io::{AsyncRead, AsyncWriteExt, ReadBuf},
    net::{
        TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    DelayQueue,
    access_link::{AccessLink, Route},
    tap::Recorder,
    udp_proxy::BatchSocket,
};
use crate::workload::NetworkConditions;

const MAX_READ_BYTES: usize = 64 << 10;
/// How often a partitioned connection with pending data checks whether the partition has healed.
const PARTITION_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the connection attempts that accumulate during a partition.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A paused peer never closes the connections that others have abandoned, which would use up the
/// emulator's file descriptors.
const HALF_CLOSED_TIMEOUT: Duration = Duration::from_secs(15);
/// A partitioned direction fails once its oldest bytes have waited this long, as TCP's does.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(100);

/// The state of one peer, or of all clients together.
#[derive(Default)]
pub(super) struct Host {
    pub peer_index: Option<usize>,
    /// Hosts reach each other only if this is equal.
    pub partition_id: AtomicUsize,
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
    /// The rate at which a slow host sends on each connection, or 0.
    pub slow_bits_per_s: AtomicU64,
    pub access_link: AccessLink,
    pub udp_socket: Option<BatchSocket>,
}

impl Host {
    pub fn get_route<'a>(&'a self, receiver: &'a Self) -> Route<'a> {
        Route([&self.access_link, &receiver.access_link])
    }

    pub fn is_partitioned_from(&self, other: &Self) -> bool {
        self.partition_id.load(Ordering::Relaxed) != other.partition_id.load(Ordering::Relaxed)
    }
}

/// One direction of a connection.
pub(super) struct Direction<'a> {
    pub sender: &'a Host,
    pub receiver: &'a Host,
    pub queue: DelayQueue,
    /// Without the hosts' access links.
    pub conditions: NetworkConditions,
    /// The rate while the sender is not slow.
    pub bits_per_s: Option<u64>,
    pub is_delay_suspended: &'a AtomicBool,
    pub recorder: Option<Recorder>,
}

/// Connects `accepted` to `listen_address` from `source_ip`, and returns when both directions have ended.
pub(super) async fn proxy_connection(
    mut accepted: TcpStream,
    source_ip: IpAddr,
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
        forward.update_conditions();
        backward.update_conditions();
        sleep(forward.queue.draw_handshake_delay() + backward.queue.draw_handshake_delay()).await;
    }
    let socket = TcpSocket::new_v4()?;
    socket.bind(SocketAddr::new(source_ip, 0))?;
    let mut upstream = timeout(CONNECT_TIMEOUT, socket.connect(listen_address)).await??;
    accepted.set_nodelay(true)?;
    upstream.set_nodelay(true)?;
    let (accepted_reader, accepted_writer) = accepted.split();
    let (upstream_reader, upstream_writer) = upstream.split();
    // A failed direction must not end the other, whose queued bytes and FIN are still in flight.
    let mut forward = pin!(forward.copy_stream(accepted_reader, upstream_writer));
    let mut backward = pin!(backward.copy_stream(upstream_reader, accepted_writer));
    tokio::select! {
        result = &mut backward => forward.await.and(result),
        result = &mut forward => match result {
            Ok(()) => timeout(HALF_CLOSED_TIMEOUT, backward).await?,
            Err(error) => backward.await.and(Err(error)),
        },
    }
}

impl Direction<'_> {
    fn is_partitioned(&self) -> bool {
        self.sender.is_partitioned_from(self.receiver)
    }

    fn update_conditions(&mut self) {
        let route = self.sender.get_route(self.receiver);
        self.queue.set_conditions(route.add_conditions(self.conditions));
    }

    async fn copy_stream(
        mut self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
    ) -> io::Result<()> {
        let origin = Instant::now();
        let mut timer = pin!(sleep_until(origin));
        let (route, mut is_reader_open) = (self.sender.get_route(self.receiver), true);
        let mut resume_time = None;
        loop {
            let now = origin.elapsed();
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
            // Only a stream that has just sent waits, so that an idle one needs no timer.
            resume_time = resume_time.and_then(|_| route.get_resume_time(origin + now));
            let wake_time =
                wake_time.map(|time| origin + time).into_iter().chain(resume_time).min();
            if let Some(deadline) = wake_time
                && deadline != timer.deadline()
            {
                timer.as_mut().reset(deadline);
            }
            let may_read = is_reader_open && self.queue.has_capacity() && resume_time.is_none();
            tokio::select! {
                biased;
                byte_count = writer.write(due_bytes.unwrap_or_default()), if due_bytes.is_some() => {
                    let byte_count = byte_count?;
                    self.queue.consume_bytes(byte_count);
                    if let Some(recorder) = &mut self.recorder {
                        recorder.record_delivery(byte_count);
                    }
                }
                bytes = poll_fn(|context| poll_bytes(&mut reader, context)), if may_read => {
                    is_reader_open = !bytes.is_empty();
                    if let Some(recorder) = &mut self.recorder {
                        recorder.record_write(bytes.len());
                    }
                    let slow_bits_per_s = self.sender.slow_bits_per_s.load(Ordering::Relaxed);
                    self.queue.set_rate((slow_bits_per_s > 0).then_some(slow_bits_per_s).or(self.bits_per_s));
                    self.sender.sent_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
                    self.receiver.received_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
                    if self.is_delay_suspended.load(Ordering::Relaxed) {
                        self.queue.push_undelayed_bytes(bytes, origin.elapsed());
                    } else {
                        let send_time = route.queue_bytes(bytes.len(), Instant::now());
                        resume_time = Some(send_time);
                        self.update_conditions();
                        self.queue.push_bytes(bytes, send_time - origin);
                    }
                }
                () = &mut timer, if wake_time.is_some() => {}
            }
        }
    }
}

/// Reads through the stack, so that an idle connection holds no buffer. The result is empty at the
/// end of the stream and after a reset.
fn poll_bytes(reader: &mut ReadHalf<'_>, context: &mut Context<'_>) -> Poll<Bytes> {
    let mut storage = [const { MaybeUninit::uninit() }; MAX_READ_BYTES];
    let mut buffer = ReadBuf::uninit(&mut storage);
    Pin::new(reader)
        .poll_read(context, &mut buffer)
        .map(|_| Bytes::copy_from_slice(buffer.filled()))
}
