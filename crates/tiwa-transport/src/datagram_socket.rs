//! Non-blocking UDP sockets with segmentation offload, and the trait that replaces them in tests.

use std::{
    io::{self, IoSliceMut},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

/// Linux lowers this to `net.core.rmem_max` and `net.core.wmem_max`.
pub(crate) const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// The kernel merges datagrams of one flow up to this length.
const MAX_BATCH_BYTES: usize = 64 << 10;
/// Batches that one system call receives.
const RECEIVE_BATCH_COUNT: usize = 16;

/// Consecutive datagrams of one flow.
#[derive(Clone, Copy)]
pub struct DatagramBatch<'a> {
    /// The source or the destination.
    pub remote_address: SocketAddr,
    /// The address of this machine that the flow uses, if it is known.
    pub local_ip: Option<IpAddr>,
    /// The payloads, concatenated.
    pub bytes: &'a [u8],
    /// The length of each payload. The last may be shorter.
    pub datagram_bytes: usize,
}

/// An unreliable socket that never blocks.
pub trait DatagramSocket: Send {
    /// Sends `batch`, or drops it.
    fn send_batch(&mut self, batch: DatagramBatch);

    /// Passes a bounded number of received batches to `handle_batch`. Returns whether more may wait.
    fn receive_batches(&mut self, handle_batch: &mut dyn FnMut(DatagramBatch)) -> bool;
}

/// A bound UDP socket, and one for the other IP version once a destination needs it.
pub struct UdpSockets {
    sockets: Vec<BoundSocket>,
    buffer: Vec<u8>,
}

struct BoundSocket {
    socket: UdpSocket,
    state: UdpSocketState,
    is_ipv4: bool,
}

impl UdpSockets {
    /// Binds the socket that receives connections and opens those of its IP version.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let buffer = vec![0; RECEIVE_BATCH_COUNT * MAX_BATCH_BYTES];
        Ok(Self { sockets: vec![BoundSocket::bind(address)?], buffer })
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.sockets[0].socket.local_addr()
    }

    /// Whether the kernel granted the receive buffer that a relay needs between two ticks.
    pub fn has_full_buffer(&self) -> bool {
        let BoundSocket { socket, state, .. } = &self.sockets[0];
        state.recv_buffer_size(socket.into()).is_ok_and(|bytes| bytes >= SOCKET_BUFFER_BYTES)
    }

    fn select_socket(&mut self, destination: SocketAddr) -> Option<&BoundSocket> {
        let is_primary = self.sockets[0].is_ipv4 == destination.is_ipv4();
        if !is_primary && self.sockets.len() == 1 {
            self.sockets.extend(BoundSocket::bind(get_wildcard_address(destination)));
        }
        self.sockets.get(usize::from(!is_primary))
    }
}

/// Returns the address that binds any port and interface, for the IP version of `destination`.
pub(crate) fn get_wildcard_address(destination: SocketAddr) -> SocketAddr {
    match destination {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    }
}

impl BoundSocket {
    fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        Ok(Self { socket, state, is_ipv4: address.is_ipv4() })
    }
}

impl DatagramSocket for UdpSockets {
    fn send_batch(&mut self, batch: DatagramBatch) {
        let Some(BoundSocket { socket, state, .. }) = self.select_socket(batch.remote_address)
        else {
            return;
        };
        for contents in batch.bytes.chunks(state.max_gso_segments() * batch.datagram_bytes) {
            let transmit = Transmit {
                destination: batch.remote_address,
                ecn: None,
                contents,
                segment_size: Some(batch.datagram_bytes).filter(|&bytes| bytes < contents.len()),
                src_ip: batch.local_ip,
            };
            // `send` would log the destination of a failed batch.
            let _ = state.try_send(socket.into(), &transmit);
        }
    }

    fn receive_batches(&mut self, handle_batch: &mut dyn FnMut(DatagramBatch)) -> bool {
        let mut has_more = false;
        for BoundSocket { socket, state, .. } in &self.sockets {
            let mut chunks = self.buffer.chunks_mut(MAX_BATCH_BYTES).map(IoSliceMut::new);
            let mut buffers: [_; RECEIVE_BATCH_COUNT] =
                std::array::from_fn(|_| chunks.next().expect("the buffer has that many chunks"));
            let mut metadata = [RecvMeta::default(); RECEIVE_BATCH_COUNT];
            let batch_count = state.recv(socket.into(), &mut buffers, &mut metadata).unwrap_or(0);
            has_more |= batch_count == RECEIVE_BATCH_COUNT;
            for (buffer, metadata) in buffers.iter().zip(&metadata[..batch_count]) {
                handle_batch(DatagramBatch {
                    remote_address: metadata.addr,
                    local_ip: metadata.dst_ip,
                    bytes: &buffer[..metadata.len],
                    datagram_bytes: metadata.stride.max(1),
                });
            }
        }
        has_more
    }
}
