//! In-memory datagrams between hosts, with a delay and optional faults.

use std::{
    collections::{BTreeMap, VecDeque},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tiwa_transport::{DatagramBatch, DatagramSocket};
use tokio::time::Instant;

use crate::network::DEFAULT_DELAY;

/// A socket that is not read drops further batches.
const MAX_QUEUED_BATCHES: usize = 4096;
/// A host with a limit of packets drops those that would queue for longer.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
const STALL_SLICE_MS: u64 = 50;
const SEGMENT_BYTES: usize = 1220;

#[derive(Clone, Debug, Default)]
pub struct DatagramNetwork(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// By bound address.
    hosts: BTreeMap<SocketAddr, Host>,
    /// The time, length and flow of each batch, while it is `Some`.
    trace: Option<Vec<SentBatch>>,
    /// The time of the first batch.
    origin: Option<Instant>,
    public_ips: PublicIps,
}

/// The public IP addresses of the hosts behind a router that forwards their ports.
#[derive(Clone, Debug, Default)]
pub struct PublicIps(BTreeMap<IpAddr, IpAddr>);

impl PublicIps {
    pub fn get_public_ip(&self, local_ip: IpAddr) -> IpAddr {
        self.0.get(&local_ip).copied().unwrap_or(local_ip)
    }

    /// Returns `None` for an address that a host no longer has.
    pub fn find_local_address(&self, address: SocketAddr) -> Option<SocketAddr> {
        match self.0.iter().find(|(_, public_ip)| **public_ip == address.ip()) {
            Some((&local_ip, _)) => Some((local_ip, address.port()).into()),
            None => (!self.0.contains_key(&address.ip())).then_some(address),
        }
    }
}

#[derive(Debug, Default)]
struct Host {
    path: PathConditions,
    /// In order of arrival time.
    inbox: VecDeque<(Instant, SocketAddr, usize, Vec<u8>)>,
    /// When the last packet leaves the host's queue.
    queue_end: Option<Instant>,
}

impl Host {
    /// Returns the datagrams of a batch that leave the host, and when the last does.
    fn queue_datagrams<'a>(
        &mut self,
        batch: DatagramBatch<'a>,
        now: Instant,
    ) -> (Vec<&'a [u8]>, Instant) {
        let PathConditions { loss_probability, max_packets_per_s, .. } = self.path;
        let interval =
            max_packets_per_s.map_or(Duration::ZERO, |rate| Duration::from_secs(1) / rate);
        let queue_end = self.queue_end.insert(self.queue_end.unwrap_or(now).max(now));
        let max_delay = MAX_QUEUE_DELAY + self.path.extra_queue_delay;
        let is_sent = |_: &&[u8]| {
            let has_room = *queue_end <= now + max_delay;
            *queue_end += interval * u32::from(has_room);
            has_room && !(loss_probability > 0.0 && rand::random_bool(loss_probability))
        };
        (batch.bytes.chunks(batch.datagram_bytes).filter(is_sent).collect(), *queue_end)
    }
}

/// What happens to the datagrams from and to one host.
#[derive(Clone, Copy, Debug, Default)]
pub struct PathConditions {
    /// Of the datagrams that it sends.
    pub loss_probability: f64,
    /// The rate of a tail-drop queue for the datagrams that it sends.
    pub max_packets_per_s: Option<u32>,
    /// Added to the time that this queue holds.
    pub extra_queue_delay: Duration,
    /// Longer UDP payloads are dropped without an ICMP message.
    pub max_datagram_bytes: Option<usize>,
    /// The port that a NAT gives to the flows that the host starts.
    pub mapped_port: Option<u16>,
    /// The share of 50 ms slices in which the host neither sends nor receives. Datagrams wait.
    pub stall_percent: u64,
    /// Of the datagrams that it sends.
    pub extra_delay: Duration,
    /// Whether the streams that it sends share that queue and that delay.
    pub applies_to_streams: bool,
}

impl PathConditions {
    /// Returns the first time from `time` at which the host at `address` runs.
    fn skip_stalls(self, address: SocketAddr, origin: Instant, mut time: Instant) -> Instant {
        loop {
            let slice_index = (time - origin).as_millis() as u64 / STALL_SLICE_MS;
            let hasher = BuildHasherDefault::<DefaultHasher>::default();
            if self.stall_percent == 0
                || hasher.hash_one((address, slice_index)) % 100 >= self.stall_percent
            {
                return time;
            }
            time = origin + Duration::from_millis((slice_index + 1) * STALL_SLICE_MS);
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct SentBatch {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub sent_at: Instant,
    pub byte_count: usize,
    pub datagram_bytes: usize,
    /// The datagrams that the source's path dropped.
    pub dropped_count: usize,
    /// The time that it waited in the source's queue.
    pub queue_delay: Duration,
    /// Whether it starts with a long QUIC header.
    pub is_handshake: bool,
}

pub struct VirtualSocket {
    network: DatagramNetwork,
    address: SocketAddr,
    /// Whether the other side started the flow, which a port forwarding then carries unchanged.
    forwarded_remotes: BTreeMap<SocketAddr, bool>,
}

impl DatagramNetwork {
    pub fn bind_socket(&self, address: SocketAddr) -> VirtualSocket {
        self.lock_state().hosts.insert(address, Host::default());
        VirtualSocket { network: self.clone(), address, forwarded_remotes: BTreeMap::new() }
    }

    /// The socket sends and receives nothing until its address is bound again.
    pub fn disconnect_socket(&self, address: SocketAddr) {
        self.lock_state().hosts.remove(&address);
    }

    pub fn set_path(&self, address: SocketAddr, path: PathConditions) {
        self.lock_state().hosts.get_mut(&address).expect("the address is bound").path = path;
    }

    pub fn set_public_ip(&self, local_ip: IpAddr, public_ip: IpAddr) {
        self.lock_state().public_ips.0.insert(local_ip, public_ip);
    }

    pub fn get_public_ips(&self) -> PublicIps {
        self.lock_state().public_ips.clone()
    }

    /// Queues `byte_count` bytes of a stream at the host `source_ip`, and returns their extra delay.
    pub fn queue_stream_bytes(&self, source_ip: IpAddr, byte_count: usize) -> Duration {
        let (mut state, now) = (self.lock_state(), Instant::now());
        let addresses = SocketAddr::new(source_ip, 0)..SocketAddr::new(source_ip, u16::MAX);
        let host = state.hosts.range_mut(addresses).next().map(|(_, host)| host);
        let Some(Host { path, queue_end, .. }) = host.filter(|it| it.path.applies_to_streams)
        else {
            return Duration::ZERO;
        };
        let queue_end = queue_end.insert(queue_end.unwrap_or(now).max(now));
        if let Some(packets_per_s) = path.max_packets_per_s {
            *queue_end +=
                Duration::from_secs(byte_count.div_ceil(SEGMENT_BYTES) as u64) / packets_per_s;
        }
        *queue_end - now + path.extra_delay
    }

    /// Returns the batches that were sent since the previous call.
    pub fn take_trace(&self) -> Vec<SentBatch> {
        self.lock_state().trace.replace(Vec::new()).unwrap_or_default()
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }
}

impl DatagramSocket for VirtualSocket {
    fn send_batch(&mut self, batch: DatagramBatch) {
        let DatagramBatch { remote_address: destination, bytes, datagram_bytes, .. } = batch;
        let (State { hosts, trace, origin, public_ips }, now) =
            (&mut *self.network.lock_state(), Instant::now());
        let Some(host) = hosts.get_mut(&self.address) else { return };
        let (path, (datagrams, departs_at)) = (host.path, host.queue_datagrams(batch, now));
        let mut source = self.address;
        if let Some(trace) = trace {
            let (byte_count, is_handshake) = (bytes.len(), bytes[0] & 0x80 != 0);
            trace.push(SentBatch {
                source,
                destination,
                sent_at: now,
                byte_count,
                datagram_bytes,
                dropped_count: byte_count.div_ceil(datagram_bytes) - datagrams.len(),
                queue_delay: departs_at - now,
                is_handshake,
            });
        }
        if !*self.forwarded_remotes.entry(destination).or_insert(false) {
            source.set_port(path.mapped_port.unwrap_or(source.port()));
        }
        source.set_ip(public_ips.get_public_ip(source.ip()));
        let Some(destination) = public_ips.find_local_address(destination) else { return };
        let mut hosts = hosts.range_mut(
            SocketAddr::new(destination.ip(), 0)..SocketAddr::new(destination.ip(), u16::MAX),
        );
        let Some((_, target)) = hosts.find(|(address, host)| {
            **address == destination || host.path.mapped_port == Some(destination.port())
        }) else {
            return;
        };
        let limits = [path, target.path].map(|path| path.max_datagram_bytes.unwrap_or(usize::MAX));
        let mut delivered = Vec::with_capacity(bytes.len());
        for datagram in datagrams {
            if datagram.len() <= limits[0].min(limits[1]) {
                delivered.extend_from_slice(datagram);
            }
        }
        if target.inbox.len() < MAX_QUEUED_BATCHES {
            let origin = *origin.get_or_insert(now);
            let sent_at = path.skip_stalls(self.address, origin, departs_at) + path.extra_delay;
            let arrives_at = target.path.skip_stalls(destination, origin, sent_at + DEFAULT_DELAY);
            let index = target.inbox.partition_point(|batch| batch.0 <= arrives_at);
            target.inbox.insert(index, (arrives_at, source, datagram_bytes, delivered));
        }
    }

    fn receive_batches(&mut self, handle_batch: &mut dyn FnMut(DatagramBatch)) -> bool {
        let (mut state, now) = (self.network.lock_state(), Instant::now());
        let Some(host) = state.hosts.get_mut(&self.address) else { return false };
        while let Some((_, remote_address, datagram_bytes, bytes)) =
            host.inbox.pop_front_if(|(arrives_at, ..)| *arrives_at <= now)
        {
            self.forwarded_remotes.entry(remote_address).or_insert(true);
            handle_batch(DatagramBatch {
                remote_address,
                local_ip: None,
                bytes: &bytes,
                datagram_bytes,
            });
        }
        false
    }
}
