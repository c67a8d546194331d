//! In-memory streams between hosts, with a delay.

use std::{
    collections::{HashMap, HashSet},
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex},
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use tiwa_peer::IncomingStreams;
use tiwa_transport::{ByteStream, Dialer};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split},
    sync::mpsc,
    task::AbortHandle,
    time::{Instant, sleep, sleep_until},
};

use crate::datagram_network::DatagramNetwork;

/// Half of the reference network's round trip.
pub const DEFAULT_DELAY: Duration = Duration::from_millis(40);
const BUFFER_BYTES: usize = 1 << 20;

type Listener = mpsc::UnboundedSender<(Box<dyn ByteStream>, SocketAddr)>;

/// An address without a listener is silent, like a machine that is gone.
#[derive(Clone, Debug, Default)]
pub struct VirtualNetwork {
    state: Arc<Mutex<State>>,
    pub datagrams: DatagramNetwork,
}

#[derive(Debug, Default)]
struct State {
    listeners: HashMap<SocketAddr, Listener>,
    streams: Vec<([IpAddr; 2], AbortHandle)>,
    isolated_hosts: HashSet<IpAddr>,
    /// The streams that each host has opened.
    stream_counts: HashMap<IpAddr, usize>,
}

#[derive(Debug)]
pub struct VirtualDialer {
    network: VirtualNetwork,
    source_ip: IpAddr,
    /// In each direction.
    pub delay: Duration,
    /// The targets of the opened streams.
    pub reached_addresses: Mutex<HashSet<SocketAddr>>,
}

impl VirtualNetwork {
    pub fn bind_listener(&self, address: SocketAddr) -> IncomingStreams {
        let ((sender, receiver), mut state) =
            (mpsc::unbounded_channel(), self.state.lock().unwrap());
        state.listeners.insert(address, sender);
        state.isolated_hosts.remove(&address.ip());
        receiver
    }

    pub fn create_dialer(&self, source_ip: IpAddr) -> VirtualDialer {
        let (network, reached_addresses) = (self.clone(), Mutex::default());
        VirtualDialer { network, source_ip, delay: DEFAULT_DELAY, reached_addresses }
    }

    /// Gives a host's router another public address. Its open streams go silent.
    pub fn set_public_ip(&self, local_ip: IpAddr, public_ip: IpAddr) {
        self.datagrams.set_public_ip(local_ip, public_ip);
    }

    /// Counts the streams that the hosts for which `is_counted` is true have opened.
    pub fn count_opened_streams(&self, is_counted: impl Fn(IpAddr) -> bool) -> usize {
        let state = self.state.lock().unwrap();
        state.stream_counts.iter().filter(|(host, _)| is_counted(**host)).map(|it| it.1).sum()
    }

    /// Closes the listener and the streams of a host, which opens none until it listens again.
    pub fn isolate_host(&self, address: SocketAddr) {
        self.state.lock().unwrap().listeners.remove(&address);
        self.block_outgoing_streams(address);
    }

    /// Like [`Self::isolate_host`], but the other ends of the host's streams see no close.
    pub fn silence_host(&self, address: SocketAddr) {
        let mut state = self.state.lock().unwrap();
        self.datagrams.disconnect_socket(address);
        state.listeners.remove(&address);
        state.isolated_hosts.insert(address.ip());
    }

    /// Like [`Self::isolate_host`], but the host still accepts new streams. It gets no datagram.
    pub fn block_outgoing_streams(&self, address: SocketAddr) {
        let mut state = self.state.lock().unwrap();
        self.datagrams.disconnect_socket(address);
        state.isolated_hosts.insert(address.ip());
        let streams = state.streams.extract_if(.., |(hosts, _)| hosts.contains(&address.ip()));
        streams.for_each(|(_, task)| task.abort());
    }
}

impl Dialer for VirtualDialer {
    fn open_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        let open = async move {
            loop {
                let hosts = [self.source_ip, address.ip()];
                let delays = hosts.map(|host| self.network.datagrams.queue_stream_bytes(host, 1));
                sleep(2 * self.delay + delays[0] + delays[1]).await;
                if let Some(stream) = self.try_open_stream(address) {
                    return Ok(stream);
                }
                sleep(Duration::from_secs(1)).await;
            }
        };
        open.boxed()
    }
}

impl VirtualDialer {
    fn try_open_stream(&self, address: SocketAddr) -> Option<Box<dyn ByteStream>> {
        let mut state = self.network.state.lock().unwrap();
        let is_isolated = state.isolated_hosts.contains(&self.source_ip);
        let public_ips = self.network.datagrams.get_public_ips();
        let address = public_ips.find_local_address(address)?;
        let source = SocketAddr::new(public_ips.get_public_ip(self.source_ip), 1);
        let listener = state.listeners.get(&address).filter(|_| !is_isolated)?;
        let [(client, client_side), (server, server_side)] = [(); 2].map(|()| duplex(BUFFER_BYTES));
        listener.send((Box::new(server), source)).ok()?;
        let [(from_client, to_client), (from_server, to_server)] =
            [client_side, server_side].map(split);
        let (delay, hosts, network) =
            (self.delay, [self.source_ip, address.ip()], self.network.clone());
        let [get_client_delay, get_server_delay] = hosts.map(|host| {
            let datagrams = network.datagrams.clone();
            move |byte_count| delay + datagrams.queue_stream_bytes(host, byte_count)
        });
        let is_silent = move || {
            let (state, current) =
                (network.state.lock().unwrap(), network.datagrams.get_public_ips());
            hosts.iter().any(|&host| {
                state.isolated_hosts.contains(&host)
                    || current.get_public_ip(host) != public_ips.get_public_ip(host)
            })
        };
        let task = tokio::spawn(async move {
            tokio::select! {
                () = copy_with_delay(from_client, to_server, get_client_delay, &is_silent) => {}
                () = copy_with_delay(from_server, to_client, get_server_delay, &is_silent) => {}
            }
        });
        state.streams.retain(|(_, task)| !task.is_finished());
        state.streams.push((hosts, task.abort_handle()));
        *state.stream_counts.entry(self.source_ip).or_default() += 1;
        self.reached_addresses.lock().unwrap().insert(address);
        Some(Box::new(client))
    }
}

async fn copy_with_delay(
    mut reader: ReadHalf<DuplexStream>,
    mut writer: WriteHalf<DuplexStream>,
    get_delay: impl Fn(usize) -> Duration,
    is_silent: &impl Fn() -> bool,
) {
    let (sender, mut in_flight) = mpsc::unbounded_channel();
    let read_chunks = async move {
        let mut buffer = vec![0; 16 << 10];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await
            && sender.send((Instant::now() + get_delay(length), buffer[..length].to_vec())).is_ok()
        {
        }
    };
    let write_chunks = async {
        while let Some((arrives_at, chunk)) = in_flight.recv().await {
            sleep_until(arrives_at).await;
            if !is_silent() && writer.write_all(&chunk).await.is_err() {
                break;
            }
        }
    };
    tokio::join!(read_chunks, write_chunks);
    if is_silent() {
        std::future::pending().await
    }
}
