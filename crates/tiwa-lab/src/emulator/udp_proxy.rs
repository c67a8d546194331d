//! Carries the UDP flows to one peer through a datagram queue in each direction.

use std::{
    collections::{HashMap, hash_map::Entry},
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::{
    io::Interest,
    net::UdpSocket,
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{
    Network,
    datagram_queue::{Batch, DatagramQueue},
    proxy::Host,
    tap::Recorder,
};
use crate::workload::NetworkConditions;

const MAX_BATCH_BYTES: usize = 64 << 10;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const MAX_UNREAD_BATCHES: usize = 1024;
/// A flow's socket is closed after this long without a datagram.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Keeps the datagrams of one write together, as the peers' sockets do.
pub(super) struct BatchSocket {
    socket: UdpSocket,
    state: UdpSocketState,
}

struct Direction {
    sender: Arc<Host>,
    receiver: Arc<Host>,
    queue: DatagramQueue,
    /// Without the hosts' access links.
    conditions: NetworkConditions,
    recorder: Option<Recorder>,
    socket: Arc<BatchSocket>,
    destination: SocketAddr,
}

impl BatchSocket {
    pub fn new(socket: std::net::UdpSocket) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        Ok(Self { socket: UdpSocket::from_std(socket)?, state })
    }

    async fn receive_batch(&self, buffer: &mut [u8]) -> (Batch, SocketAddr) {
        let mut metadata = [RecvMeta::default()];
        let mut receive = || {
            self.state.recv((&self.socket).into(), &mut [IoSliceMut::new(buffer)], &mut metadata)
        };
        // An error concerns one earlier datagram.
        while self.socket.async_io(Interest::READABLE, &mut receive).await.is_err() {}
        let [RecvMeta { addr, len, stride, .. }] = metadata;
        (Batch { bytes: buffer[..len].to_vec(), datagram_bytes: stride }, addr)
    }

    /// An error loses the datagrams, as on any network.
    fn send_batch(&self, batch: &Batch, destination: SocketAddr) {
        let segment_size = Some(batch.datagram_bytes).filter(|&bytes| bytes < batch.bytes.len());
        let transmit =
            Transmit { destination, ecn: None, contents: &batch.bytes, segment_size, src_ip: None };
        let _ = self.state.try_send((&self.socket).into(), &transmit);
    }
}

impl Network {
    /// Forwards the datagrams that peers send to `socket`, and the replies. No client sends any.
    pub(super) async fn proxy_datagrams(
        self: Arc<Self>,
        socket: BatchSocket,
        target: Arc<Host>,
        listen_address: SocketAddr,
    ) {
        let (socket, mut buffer) = (Arc::new(socket), vec![0; MAX_BATCH_BYTES]);
        let (mut flows, mut tasks) = (HashMap::new(), JoinSet::new());
        loop {
            let (batch, source_address) = socket.receive_batch(&mut buffer).await;
            while let Some(Ok(idle_address)) = tasks.try_join_next() {
                flows.remove(&idle_address);
            }
            if let Entry::Vacant(entry) = flows.entry(source_address)
                && let Some(source) = self.lock_peers().get(&source_address.ip())
                && let Ok(upstream) =
                    std::net::UdpSocket::bind((source_address.ip(), 0)).and_then(BatchSocket::new)
            {
                let mut recorders = self.create_recorders(source, &target);
                let directions = [
                    (source, &target, Arc::new(upstream), listen_address),
                    (&target, source, socket.clone(), source_address),
                ];
                let directions =
                    directions.map(|(sender, receiver, socket, destination)| Direction {
                        sender: sender.clone(),
                        receiver: receiver.clone(),
                        queue: DatagramQueue::new(self.conditions, rand::random()),
                        conditions: self.conditions,
                        recorder: recorders.next(),
                        socket,
                        destination,
                    });
                let (sender, batches) = mpsc::channel(MAX_UNREAD_BATCHES);
                entry.insert(sender);
                tasks.spawn(async move {
                    Self::run_flow(batches, directions).await;
                    source_address
                });
            }
            if let Some(flow) = flows.get(&source_address) {
                let _ = flow.try_send(batch);
            }
        }
    }

    async fn run_flow(mut batches: mpsc::Receiver<Batch>, mut directions: [Direction; 2]) {
        let (origin, mut buffer) = (Instant::now(), vec![0; MAX_BATCH_BYTES]);
        let (mut timer, mut idle_time) = (pin!(sleep_until(origin)), IDLE_TIMEOUT);
        while origin.elapsed() < idle_time {
            let now = origin.elapsed();
            let arrival_times =
                directions.iter_mut().filter_map(|direction| direction.deliver_batches(now));
            let deadline = origin + arrival_times.fold(idle_time, Duration::min);
            if deadline != timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            let (index, batch) = tokio::select! {
                Some(batch) = batches.recv() => (0, batch),
                (batch, _) = directions[0].socket.receive_batch(&mut buffer) => (1, batch),
                () = &mut timer => continue,
            };
            let now = origin.elapsed();
            idle_time = now + IDLE_TIMEOUT;
            directions[index].queue_batch(batch, now);
        }
    }
}

impl Direction {
    fn queue_batch(&mut self, batch: Batch, now: Duration) {
        self.sender.sent_bytes.fetch_add(batch.bytes.len() as u64, Ordering::Relaxed);
        let bits_per_s =
            Some(self.sender.slow_bits_per_s.load(Ordering::Relaxed)).filter(|&rate| rate > 0);
        let byte_count = batch.bytes.len();
        if self.sender.is_partitioned_from(&self.receiver) {
            return;
        }
        let (route, start) = (self.sender.get_route(&self.receiver), Instant::now());
        let Some(send_time) = route.queue_datagrams(byte_count, start) else { return };
        self.queue.set_conditions(route.add_conditions(self.conditions));
        let completion_time = self.queue.push_batch(batch, bits_per_s, now + (send_time - start));
        if let Some(recorder) = &self.recorder {
            recorder.record_datagrams(byte_count, completion_time.saturating_sub(now));
        }
    }

    /// Sends the batches that have arrived, and returns the arrival time of the next.
    fn deliver_batches(&mut self, now: Duration) -> Option<Duration> {
        while let Some(batch) = self.queue.pop_batch(now) {
            self.socket.send_batch(&batch, self.destination);
        }
        self.queue.get_arrival_time()
    }
}
