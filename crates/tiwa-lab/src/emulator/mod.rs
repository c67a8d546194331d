//! Delay, loss and partitions on every link, without privileges.
//!
//! Each peer has its own loopback IP address, and advertises a proxy instead of its listener. The
//! source address of a connection identifies the peer that opened it; any other source is a client.

mod access_link;
mod client_flows;
mod datagram_queue;
mod delay_queue;
mod proxy;
mod tap;
mod udp_proxy;

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicBool, AtomicU32, Ordering},
    },
    time::Duration,
};

pub use access_link::AccessLimits;
use anyhow::{Context, Result, ensure};
pub(crate) use datagram_queue::RETRANSMISSION_ROUND_TRIPS;
pub use delay_queue::{DelayQueue, MAX_QUEUED_BYTES, SEGMENT_BYTES};
use proxy::{Direction, Host, proxy_connection};
pub use tap::{Tap, TappedConnection, Transmission};
use tiwa::cluster::PeerAddress;
use tokio::{
    net::TcpListener,
    runtime::Handle,
    task::{JoinHandle, JoinSet},
    time::{Instant, sleep, sleep_until},
};

use crate::workload::NetworkConditions;

pub(crate) const EMULATOR_THREAD_NAME: &str = "lab-emulator";
const CLIENT_BITS_PER_S: u64 = 50_000_000;
/// Each emulator takes a random block of this many addresses in 127.0.0.0/8.
const BLOCK_ADDRESS_COUNT: u32 = 1 << 13;
/// Excludes 127.0.0.0/16, where clients connect from, and the broadcast address.
const BLOCK_INDEXES: Range<u32> = 8..2047;
/// The addresses in 127.0.0.0/16 from which the clients' connections reach the peers.
const CLIENT_ADDRESS_INDEXES: Range<u32> = 1 << 14..1 << 16;
/// Below the ephemeral range, so that no connection takes the port of a stopped peer.
const LISTEN_PORTS: Range<u16> = 9000..10_000;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);
/// While delays are suspended, a client's TCP handshake takes this plus two round trips. QUIC, whose
/// delay remains, then wins as it would otherwise.
const SUSPENDED_HANDSHAKE_DELAY: Duration = Duration::from_millis(60);
/// A prime, so that the probe does not keep one phase of the peers' ticks.
const LAG_PROBE_INTERVAL: Duration = Duration::from_millis(47);

/// An emulated network. Dropping it closes every proxy and connection.
pub struct Emulator {
    runtime: Handle,
    network: Arc<Network>,
    first_ip: u32,
    listeners: JoinSet<()>,
    udp_proxies: udp_proxy::UdpProxies,
}

struct Network {
    conditions: NetworkConditions,
    is_delay_suspended: AtomicBool,
    clients: Host,
    client_connection_count: AtomicU32,
    peers: Mutex<BTreeMap<IpAddr, Arc<Host>>>,
    tap: OnceLock<Arc<Tap>>,
    /// By sender and receiver, for the directions that have not yet carried a datagram.
    reverse_recorders: Mutex<BTreeMap<[Option<usize>; 2], tap::Recorder>>,
}

impl Emulator {
    /// Creates a network with no peers, whose TCP proxies run on `runtime`.
    pub fn new(conditions: NetworkConditions, runtime: Handle) -> Self {
        let block_offset = rand::random_range(BLOCK_INDEXES) * BLOCK_ADDRESS_COUNT;
        Self {
            runtime,
            network: Arc::new(Network {
                conditions,
                is_delay_suspended: AtomicBool::new(false),
                clients: Host::default(),
                client_connection_count: AtomicU32::new(0),
                peers: Mutex::default(),
                tap: OnceLock::new(),
                reverse_recorders: Mutex::default(),
            }),
            first_ip: Ipv4Addr::LOCALHOST.to_bits() + block_offset,
            listeners: JoinSet::new(),
            udp_proxies: Default::default(),
        }
    }

    /// Starts the proxy of the next peer index, at any time. The peer must listen on, and connect
    /// from, the returned `listen` address.
    pub fn add_peer(&mut self) -> Result<PeerAddress> {
        let peer_index = self.network.lock_peers().len();
        ensure!(
            peer_index < BLOCK_ADDRESS_COUNT as usize,
            "the emulator has addresses for {BLOCK_ADDRESS_COUNT} peers"
        );
        let ip = self.get_peer_ip(peer_index);
        let mut sockets =
            LISTEN_PORTS.filter_map(|port| bind_sockets(SocketAddr::new(ip, port)).ok());
        let ((listener, udp_socket), (peer_listener, _)) =
            sockets.next().zip(sockets.next()).with_context(|| {
                format!("cannot listen on {ip}; the emulator needs all of 127.0.0.0/8 on loopback")
            })?;
        let listen = peer_listener.local_addr()?;
        let address = PeerAddress { listen, advertised: listener.local_addr()? };
        listener.set_nonblocking(true)?;
        let _runtime_context = self.runtime.enter();
        let listener = TcpListener::from_std(listener)?;
        let udp_socket = Some(udp_proxy::BatchSocket::new(udp_socket)?);
        let host = Arc::new(Host { peer_index: Some(peer_index), udp_socket, ..Host::default() });
        self.network.lock_peers().insert(ip, host.clone());
        self.udp_proxies.add_target(&self.network, host.clone(), listen)?;
        self.listeners.spawn(self.network.clone().accept_connections(listener, host, listen));
        Ok(address)
    }

    /// Returns the tap, which records the connections that are opened from now on.
    pub fn install_tap(&self) -> Arc<Tap> {
        self.network.tap.get_or_init(Arc::default).clone()
    }

    /// Moves a peer to a partition. Clients, and peers at first, are in partition 0. Nothing
    /// crosses between partitions, not even a close, until they are joined again.
    pub fn set_partition(&self, peer_index: usize, partition_id: usize) {
        let peers = self.network.lock_peers();
        peers[&self.get_peer_ip(peer_index)].partition_id.store(partition_id, Ordering::Relaxed);
    }

    /// Limits what a peer sends on each of its connections. `None` removes the limit.
    pub fn limit_send_rate(&self, peer_index: usize, bits_per_s: Option<u64>) {
        let peers = self.network.lock_peers();
        peers[&self.get_peer_ip(peer_index)]
            .slow_bits_per_s
            .store(bits_per_s.unwrap_or(0), Ordering::Relaxed);
    }

    /// Makes every link of a peer worse than the network's conditions, open connections included.
    pub fn set_access_link(&self, peer_index: usize, limits: AccessLimits) {
        self.network.lock_peers()[&self.get_peer_ip(peer_index)].access_link.set_limits(limits);
    }

    /// Like [`Self::set_access_link`], for one link that all clients share.
    pub fn set_client_link(&self, limits: AccessLimits) {
        self.network.clients.access_link.set_limits(limits);
    }

    /// Returns the TCP and UDP payload bytes that were sent by clients or to them, lost ones included.
    pub fn count_client_bytes(&self) -> u64 {
        let Host { sent_bytes, received_bytes, .. } = &self.network.clients;
        sent_bytes.load(Ordering::Relaxed) + received_bytes.load(Ordering::Relaxed)
    }

    /// Returns the TCP and UDP payload bytes that one peer has sent.
    pub fn count_sent_bytes(&self, peer_index: usize) -> u64 {
        self.network.lock_peers()[&self.get_peer_ip(peer_index)].sent_bytes.load(Ordering::Relaxed)
    }

    /// While `is_suspended`, bytes that are sent by TCP have no delay, loss or rate limit.
    pub fn suspend_delay(&self, is_suspended: bool) {
        self.network.is_delay_suspended.store(is_suspended, Ordering::Relaxed);
    }

    /// Returns the TCP and UDP payload bytes that peers have sent, to each other and to clients.
    pub fn count_peer_sent_bytes(&self) -> u64 {
        self.network.lock_peers().values().map(|host| host.sent_bytes.load(Ordering::Relaxed)).sum()
    }

    /// Starts a task that samples how late the proxies' runtime serves timers, for `duration`.
    pub fn spawn_lag_probe(&self, duration: Duration) -> JoinHandle<Vec<Duration>> {
        let start = Instant::now();
        self.runtime.spawn(async move {
            let offsets = (1..).map(|index| LAG_PROBE_INTERVAL * index);
            let mut lags = Vec::new();
            for offset in offsets.take_while(|&offset| offset < duration) {
                sleep_until(start + offset).await;
                lags.push((start + offset).elapsed());
            }
            lags
        })
    }

    fn get_peer_ip(&self, peer_index: usize) -> IpAddr {
        Ipv4Addr::from_bits(self.first_ip + peer_index as u32).into()
    }
}

fn bind_sockets(address: SocketAddr) -> std::io::Result<(std::net::TcpListener, UdpSocket)> {
    Ok((std::net::TcpListener::bind(address)?, UdpSocket::bind(address)?))
}

impl Network {
    fn lock_peers(&self) -> MutexGuard<'_, BTreeMap<IpAddr, Arc<Host>>> {
        self.peers.lock().expect("no holder of the lock panics")
    }

    /// Gives each client connection its own address, since a guard has limits for each address.
    fn allocate_client_ip(&self) -> IpAddr {
        let count = self.client_connection_count.fetch_add(1, Ordering::Relaxed);
        let index = CLIENT_ADDRESS_INDEXES.start + count % CLIENT_ADDRESS_INDEXES.len() as u32;
        Ipv4Addr::from_bits(Ipv4Addr::new(127, 0, 0, 0).to_bits() + index).into()
    }

    /// Yields a recorder for each direction, or none without a tap.
    fn create_recorders(
        &self,
        source: &Host,
        target: &Host,
        is_udp: bool,
    ) -> impl Iterator<Item = tap::Recorder> + use<> {
        let peers = [source.peer_index, target.peer_index];
        self.tap.get().map(|tap| tap.add_connection(peers, is_udp)).into_iter().flatten()
    }

    async fn accept_connections(
        self: Arc<Self>,
        listener: TcpListener,
        target: Arc<Host>,
        listen_address: SocketAddr,
    ) {
        let mut connections = JoinSet::new();
        loop {
            let Ok((stream, source_address)) = listener.accept().await else {
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            // The endpoints of a failed connection see it close, so its error is not needed.
            while connections.try_join_next().is_some() {}
            let source_peer = self.lock_peers().get(&source_address.ip()).cloned();
            let (network, target) = (self.clone(), target.clone());
            connections.spawn(async move {
                if source_peer.is_none() && network.is_delay_suspended.load(Ordering::Relaxed) {
                    let round_trip =
                        Duration::from_secs_f64(network.conditions.round_trip_ms / 1000.0);
                    sleep(SUSPENDED_HANDSHAKE_DELAY + 2 * round_trip).await;
                }
                let bits_per_s = source_peer.is_none().then_some(CLIENT_BITS_PER_S);
                let source_ip = match source_peer {
                    Some(_) => source_address.ip(),
                    None => network.allocate_client_ip(),
                };
                let source = source_peer.as_deref().unwrap_or(&network.clients);
                let mut recorders = network.create_recorders(source, &target, false);
                let [forward, backward] =
                    [(source, &*target), (&*target, source)].map(|(sender, receiver)| {
                        let queue = DelayQueue::new(network.conditions, bits_per_s, rand::random());
                        Direction {
                            sender,
                            receiver,
                            queue,
                            conditions: network.conditions,
                            bits_per_s,
                            is_delay_suspended: &network.is_delay_suspended,
                            recorder: recorders.next(),
                        }
                    });
                proxy_connection(stream, source_ip, listen_address, forward, backward).await
            });
        }
    }
}
