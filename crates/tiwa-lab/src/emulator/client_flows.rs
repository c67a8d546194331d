//! Carries the datagrams between one guard and its clients.
//!
//! The guard sees each client at its own loopback address. One socket serves them all, because
//! polling one for each client would cost too much.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket},
    time::Duration,
};

use super::{
    Network,
    datagram_queue::{Batch, DatagramQueue},
    proxy::Host,
    tap::Recorder,
    udp_proxy::BatchSocket,
};

/// Like a NAT, the proxy forgets a flow whose client has sent nothing for this long.
const FLOW_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct ClientFlows {
    /// Faces the guard. It is bound once a client has sent a datagram.
    socket: Option<BatchSocket>,
    /// By the address that the guard sees.
    flows: BTreeMap<IpAddr, Flow>,
    assigned_ips: BTreeMap<SocketAddr, IpAddr>,
}

struct Flow {
    client_address: SocketAddr,
    requests: DatagramQueue,
    replies: DatagramQueue,
    /// Of the requests and of the replies, under a tap.
    recorders: [Option<Recorder>; 2],
    expires_at: Duration,
}

impl ClientFlows {
    pub fn queue_request(
        &mut self,
        (network, guard): (&Network, &Host),
        client_address: SocketAddr,
        batch: Batch,
        now: Duration,
    ) {
        if self.socket.is_none() {
            let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0));
            self.socket = socket.and_then(BatchSocket::new).ok();
        }
        let ip = self.assigned_ips.entry(client_address).or_insert_with(|| {
            let mut ips = std::iter::repeat_with(|| network.allocate_client_ip());
            ips.find(|ip| !self.flows.contains_key(ip)).expect("the iterator is infinite")
        });
        let flow = self.flows.entry(*ip).or_insert_with(|| {
            let [requests, replies] =
                [(); 2].map(|()| DatagramQueue::new(network.conditions, rand::random()));
            let mut recorders = network.create_recorders(&network.clients, guard, true);
            let recorders = [(); 2].map(|()| recorders.next());
            Flow { client_address, requests, replies, recorders, expires_at: now }
        });
        flow.expires_at = now + FLOW_TIMEOUT;
        let direction = (&mut flow.requests, &flow.recorders[0]);
        network.route_batch([&network.clients, guard], direction, batch, now);
    }

    /// Queues what the guard at `listen_address` has sent, and returns whether more may wait.
    pub fn receive_replies(
        &mut self,
        (network, guard): (&Network, &Host),
        listen_address: SocketAddr,
        buffer: &mut [u8],
        now: Duration,
    ) -> bool {
        let Some(socket) = &self.socket else { return false };
        socket.receive_batches(buffer, |metadata, batch| {
            let ip = metadata.dst_ip.filter(|_| metadata.addr == listen_address);
            if let Some(flow) = ip.and_then(|ip| self.flows.get_mut(&ip)) {
                let direction = (&mut flow.replies, &flow.recorders[1]);
                network.route_batch([guard, &network.clients], direction, batch, now);
            }
        })
    }

    pub fn deliver_batches(
        &mut self,
        advertised_socket: &BatchSocket,
        listen_address: SocketAddr,
        now: Duration,
    ) {
        let Some(socket) = &self.socket else { return };
        self.flows.retain(|&ip, flow| {
            while let Some(batch) = flow.requests.pop_batch(now) {
                socket.send_batch(&batch, listen_address, Some(ip));
            }
            while let Some(batch) = flow.replies.pop_batch(now) {
                advertised_socket.send_batch(&batch, flow.client_address, None);
            }
            now < flow.expires_at || self.assigned_ips.remove(&flow.client_address).is_none()
        });
    }
}
