//! A client's choice between QUIC and TCP, on paths that lose or block datagrams.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures_util::future::BoxFuture;
use tiwa_client::{Secret, Vault};
use tiwa_transport::{ByteStream, DatagramSocket, Dialer};
use tokio::time::Instant;

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    datagram_network::{DatagramNetwork, PathConditions},
    network::VirtualDialer,
    owner::{read_text, save_text},
};

const TEXT_BYTES: usize = 200_000;

#[derive(Debug)]
struct UdpDialer {
    streams: VirtualDialer,
    datagrams: DatagramNetwork,
    path: PathConditions,
    /// Of each socket that was opened.
    addresses: Mutex<Vec<SocketAddr>>,
}

impl UdpDialer {
    fn create(cluster: &Cluster, path: PathConditions) -> Arc<Self> {
        let (streams, datagrams) =
            (cluster.create_user_dialer(), cluster.network.datagrams.clone());
        Arc::new(Self { streams, datagrams, path, addresses: Mutex::default() })
    }

    fn list_addresses(&self) -> Vec<SocketAddr> {
        self.addresses.lock().unwrap().clone()
    }

    /// Returns the bytes that were sent to its sockets since the previous trace.
    fn count_received_bytes(&self) -> usize {
        let (addresses, trace) = (self.list_addresses(), self.datagrams.take_trace().into_iter());
        trace.filter(|it| addresses.contains(&it.destination)).map(|it| it.byte_count).sum()
    }
}

impl Dialer for UdpDialer {
    fn open_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        self.streams.open_stream(address)
    }

    fn open_datagram_socket(&self) -> Option<Box<dyn DatagramSocket>> {
        let address = SocketAddr::from(([198, 19, 1, 1], rand::random_range(1024..u16::MAX)));
        let socket = self.datagrams.bind_socket(address);
        self.datagrams.set_path(address, self.path);
        self.addresses.lock().unwrap().push(address);
        Some(Box::new(socket))
    }
}

fn create_text() -> String {
    "0123456789".repeat(TEXT_BYTES / 10)
}

/// Returns the seed of an owner who has saved [`create_text`].
async fn save_record(cluster: &Cluster) -> Secret {
    let (owner, vault) = cluster.create_owner();
    save_text(&vault, "notes", &create_text()).await;
    owner.seed
}

async fn measure_read(vault: &Vault) -> Duration {
    let started_at = Instant::now();
    assert!(read_text(vault, "notes").await == create_text());
    started_at.elapsed()
}

#[test]
fn one_quic_connection_carries_records_through_loss_and_idle_time() {
    run_scenario(13, 1, async |cluster| {
        let dialer = UdpDialer::create(cluster, PathConditions::default());
        let vault = cluster.create_owner().1.with_dialer(dialer.clone());
        save_text(&vault, "first", "").await;
        sleep_s(200).await;
        let path = PathConditions { loss_probability: 0.05, ..Default::default() };
        let peer_addresses = cluster.peers.iter().map(|peer| peer.listing.address);
        for address in peer_addresses.chain(dialer.list_addresses()) {
            cluster.network.datagrams.set_path(address, path);
        }
        dialer.count_received_bytes();
        save_text(&vault, "notes", &create_text()).await;
        measure_read(&vault).await;
        assert!(dialer.count_received_bytes() > TEXT_BYTES);
        assert_eq!(dialer.list_addresses().len(), 1);
    });
}

#[test]
fn client_without_udp_uses_tcp_and_its_first_guard() {
    run_scenario(13, 1, async |cluster| {
        let seed = save_record(cluster).await;
        let path = PathConditions { loss_probability: 1.0, ..Default::default() };
        let dialer = UdpDialer::create(cluster, path);
        dialer.count_received_bytes();
        measure_read(&cluster.create_blank_device(&seed).with_dialer(dialer.clone())).await;
        assert_eq!((dialer.count_received_bytes(), dialer.list_addresses().len()), (0, 1));
        assert_eq!(dialer.streams.reached_addresses.lock().unwrap().len(), 1);
    });
}

#[test]
fn client_whose_udp_is_blocked_later_continues_on_tcp() {
    run_scenario(13, 1, async |cluster| {
        let seed = save_record(cluster).await;
        let dialer = UdpDialer::create(cluster, PathConditions::default());
        let vault = cluster.create_blank_device(&seed).with_dialer(dialer.clone());
        dialer.count_received_bytes();
        measure_read(&vault).await;
        assert!(dialer.count_received_bytes() > TEXT_BYTES);
        cluster.network.datagrams.disconnect_socket(dialer.list_addresses()[0]);
        measure_read(&vault).await;
        assert_eq!(dialer.list_addresses().len(), 1);
    });
}

#[test]
fn client_whose_path_passes_only_the_handshake_continues_on_tcp() {
    run_scenario(13, 1, async |cluster| {
        let seed = save_record(cluster).await;
        let dialer = UdpDialer::create(cluster, PathConditions::default());
        let vault = cluster.create_blank_device(&seed).with_dialer(dialer.clone());
        let block_after_response = async {
            while dialer.count_received_bytes() == 0 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            let path = PathConditions { loss_probability: 1.0, ..Default::default() };
            cluster.network.datagrams.set_path(dialer.list_addresses()[0], path);
        };
        tokio::join!(block_after_response, measure_read(&vault));
        assert_eq!(dialer.list_addresses().len(), 1);
    });
}
