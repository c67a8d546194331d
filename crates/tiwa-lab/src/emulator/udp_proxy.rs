//! Carries datagrams through a queue for each pair and direction.
//!
//! A peer sends from the port on which it listens, so the proxy forwards a datagram from the sender's
//! advertised address and needs no socket for a flow. Its threads poll, because a wake-up for each
//! frame would cost more than the frame, and the kernel would charge it to the peer.
//!
//! Clients' datagrams go through [`ClientFlows`].

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr, UdpSocket},
    sync::{Arc, Weak, atomic::Ordering, mpsc},
    time::Duration,
};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::time::Instant;

use super::{
    CLIENT_BITS_PER_S, EMULATOR_THREAD_NAME, Network,
    client_flows::ClientFlows,
    datagram_queue::{Batch, DatagramQueue},
    proxy::Host,
    tap::Recorder,
};

const MAX_BATCH_BYTES: usize = 64 << 10;
const RECEIVE_BATCH_COUNT: usize = 16;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const PEERS_PER_THREAD: usize = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// An observer's analysis needs exact send times.
const TAPPED_POLL_INTERVAL: Duration = Duration::from_micros(100);

/// The UDP socket at a peer's advertised address. It keeps the datagrams of one write together.
pub(super) struct BatchSocket {
    socket: UdpSocket,
    state: UdpSocketState,
}

/// The threads that forward datagrams. They end once their network is dropped.
#[derive(Default)]
pub(super) struct UdpProxies {
    newest_thread: Option<mpsc::Sender<Target>>,
    target_count: usize,
}

/// One peer, and the datagrams on their way to it, by source.
struct Target {
    host: Arc<Host>,
    listen_address: SocketAddr,
    flows: BTreeMap<IpAddr, Flow>,
    clients: ClientFlows,
}

struct Flow {
    sender: Arc<Host>,
    queue: DatagramQueue,
    recorder: Option<Recorder>,
}

impl BatchSocket {
    pub fn new(socket: UdpSocket) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        Ok(Self { socket, state })
    }

    /// Returns whether more batches may wait.
    pub fn receive_batches(
        &self,
        buffer: &mut [u8],
        mut handle: impl FnMut(&RecvMeta, Batch),
    ) -> bool {
        let mut buffers: Vec<_> = buffer.chunks_mut(MAX_BATCH_BYTES).map(IoSliceMut::new).collect();
        let mut metadata = [RecvMeta::default(); RECEIVE_BATCH_COUNT];
        let count =
            self.state.recv((&self.socket).into(), &mut buffers, &mut metadata).unwrap_or(0);
        for (buffer, metadata) in buffers.iter().zip(&metadata[..count]) {
            handle(
                metadata,
                Batch { bytes: buffer[..metadata.len].to_vec(), datagram_bytes: metadata.stride },
            );
        }
        count == RECEIVE_BATCH_COUNT
    }

    /// An error loses the datagrams, as on any network.
    pub fn send_batch(&self, batch: &Batch, destination: SocketAddr, src_ip: Option<IpAddr>) {
        let segment_size = Some(batch.datagram_bytes).filter(|&bytes| bytes < batch.bytes.len());
        let transmit =
            Transmit { destination, ecn: None, contents: &batch.bytes, segment_size, src_ip };
        let _ = self.state.try_send((&self.socket).into(), &transmit);
    }
}

impl UdpProxies {
    /// Forwards the datagrams that arrive at the socket of `host`.
    pub fn add_target(
        &mut self,
        network: &Arc<Network>,
        host: Arc<Host>,
        listen_address: SocketAddr,
    ) -> io::Result<()> {
        if self.target_count.is_multiple_of(PEERS_PER_THREAD) {
            let ((sender, targets), network) = (mpsc::channel(), Arc::downgrade(network));
            let thread = std::thread::Builder::new().name(EMULATOR_THREAD_NAME.to_owned());
            thread.spawn(move || forward_datagrams(&network, &targets))?;
            self.newest_thread = Some(sender);
        }
        self.target_count += 1;
        let target = Target {
            host,
            listen_address,
            flows: BTreeMap::new(),
            clients: ClientFlows::default(),
        };
        let thread = self.newest_thread.as_ref().expect("the first target starts a thread");
        thread.send(target).map_err(|_| io::Error::other("a UDP proxy's thread has stopped"))
    }
}

fn forward_datagrams(network: &Weak<Network>, new_targets: &mpsc::Receiver<Target>) {
    let (origin, mut targets) = (Instant::now(), Vec::new());
    let mut buffer = vec![0; RECEIVE_BATCH_COUNT * MAX_BATCH_BYTES];
    while let Some(network) = network.upgrade() {
        targets.extend(new_targets.try_iter());
        let interval = network.tap.get().map_or(POLL_INTERVAL, |_| TAPPED_POLL_INTERVAL);
        let mut has_more = false;
        for target in &mut targets {
            let host = target.host.clone();
            has_more |= host.get_socket().receive_batches(&mut buffer, |metadata, batch| {
                target.queue_batch(&network, metadata.addr, batch, origin.elapsed())
            });
            has_more |= target.clients.receive_replies(
                (&network, &host),
                target.listen_address,
                &mut buffer,
                origin.elapsed(),
            );
            // A batch waits half an interval to be read, and would wait as long to be sent.
            target.deliver_batches(origin.elapsed() + interval);
        }
        if !has_more {
            std::thread::sleep(interval);
        }
    }
}

impl Target {
    fn queue_batch(&mut self, network: &Network, source: SocketAddr, batch: Batch, now: Duration) {
        let Flow { sender, queue, recorder } = match self.flows.entry(source.ip()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let Some(sender) = network.lock_peers().get(&source.ip()).cloned() else {
                    return self.clients.queue_request((network, &self.host), source, batch, now);
                };
                let recorder = network.create_datagram_recorder(&sender, &self.host);
                let queue = DatagramQueue::new(network.conditions, rand::random());
                entry.insert(Flow { sender, queue, recorder })
            }
        };
        network.route_batch([sender, &self.host], (queue, recorder), batch, now);
    }

    fn deliver_batches(&mut self, now: Duration) {
        for Flow { sender, queue, .. } in self.flows.values_mut() {
            while let Some(batch) = queue.pop_batch(now) {
                sender.get_socket().send_batch(&batch, self.listen_address, None);
            }
        }
        self.clients.deliver_batches(self.host.get_socket(), self.listen_address, now);
    }
}

impl Host {
    fn get_socket(&self) -> &BatchSocket {
        self.udp_socket.as_ref().expect("every peer has a socket")
    }
}

impl Network {
    /// Queues and records `batch`, unless it is dropped whole.
    pub(super) fn route_batch(
        &self,
        [sender, receiver]: [&Host; 2],
        (queue, recorder): (&mut DatagramQueue, &Option<Recorder>),
        batch: Batch,
        now: Duration,
    ) {
        let byte_count = batch.bytes.len();
        sender.sent_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        receiver.received_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        if sender.is_partitioned_from(receiver) {
            return;
        }
        let is_client_link = sender.peer_index.is_none() || receiver.peer_index.is_none();
        let slow_bits_per_s =
            Some(sender.slow_bits_per_s.load(Ordering::Relaxed)).filter(|&it| it > 0);
        let bits_per_s = slow_bits_per_s.or(is_client_link.then_some(CLIENT_BITS_PER_S));
        let (route, start) = (sender.get_route(receiver), Instant::now());
        let Some(send_time) = route.queue_datagrams(byte_count, start) else { return };
        queue.set_conditions(route.add_conditions(self.conditions));
        let completion_time = queue.push_batch(batch, bits_per_s, now + (send_time - start));
        if let Some(recorder) = recorder {
            recorder.record_datagrams(byte_count, completion_time.saturating_sub(now));
        }
    }

    /// Both directions between two peers are one connection of the tap, which the first sender opens.
    fn create_datagram_recorder(&self, sender: &Host, receiver: &Host) -> Option<Recorder> {
        let mut unused = self.reverse_recorders.lock().expect("no holder of the lock panics");
        unused.remove(&[sender.peer_index, receiver.peer_index]).or_else(|| {
            let mut recorders = self.create_recorders(sender, receiver, true);
            let recorder = recorders.next()?;
            unused.insert([receiver.peer_index, sender.peer_index], recorders.next()?);
            Some(recorder)
        })
    }
}
