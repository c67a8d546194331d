//! The socket that quinn sees: a queue that another task or thread fills, and a function that sends.

use std::{
    fmt,
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll},
};

use quinn::{
    AsyncUdpSocket, Endpoint, EndpointConfig, ServerConfig, TokioRuntime, UdpPoller,
    udp::{RecvMeta, Transmit},
};
use tokio::sync::mpsc;

use crate::{DatagramBatch, DatagramSocket};

/// Further datagrams are dropped.
const MAX_QUEUED_DATAGRAMS: usize = 4096;
/// Jumbo datagrams of one batch then stay below the 65,507 bytes that a system call can send.
const MAX_BATCH_DATAGRAMS: usize = 7;

type Datagram = (RecvMeta, Vec<u8>);

/// Passes received datagrams to an endpoint. Dropping it closes the endpoint's connections.
pub struct DatagramQueue(mpsc::Sender<Datagram>);

/// A socket that its owner reads and others also write.
pub struct SharedSocket(Arc<Mutex<Box<dyn DatagramSocket>>>);

struct QueuedSocket {
    datagrams: Mutex<mpsc::Receiver<Datagram>>,
    send_batch: Box<dyn Fn(DatagramBatch) + Send + Sync>,
    local_address: SocketAddr,
}

/// A full send buffer drops datagrams, as a router would.
#[derive(Debug)]
struct AlwaysWritable;

/// Starts an endpoint on the current runtime. `local_address` only tells it the IP version.
pub fn start_endpoint(
    config: EndpointConfig,
    server_config: Option<ServerConfig>,
    local_address: SocketAddr,
    send_batch: impl Fn(DatagramBatch) + Send + Sync + 'static,
) -> (Endpoint, DatagramQueue) {
    let (sender, datagrams) = mpsc::channel(MAX_QUEUED_DATAGRAMS);
    let (datagrams, send_batch) = (Mutex::new(datagrams), Box::new(send_batch));
    let socket = Arc::new(QueuedSocket { datagrams, send_batch, local_address });
    let endpoint =
        Endpoint::new_with_abstract_socket(config, server_config, socket, Arc::new(TokioRuntime));
    (endpoint.expect("the socket has an address"), DatagramQueue(sender))
}

impl DatagramQueue {
    pub fn push_batch(&self, batch: DatagramBatch) {
        for datagram in batch.bytes.chunks(batch.datagram_bytes.max(1)) {
            let (addr, dst_ip, len) = (batch.remote_address, batch.local_ip, datagram.len());
            let metadata = RecvMeta { addr, len, stride: len, ecn: None, dst_ip };
            let _ = self.0.try_send((metadata, datagram.to_vec()));
        }
    }

    /// Completes once the endpoint has stopped.
    pub async fn wait_until_closed(&self) {
        self.0.closed().await;
    }
}

impl SharedSocket {
    pub fn new(socket: Box<dyn DatagramSocket>) -> Self {
        Self(Arc::new(Mutex::new(socket)))
    }

    /// Returns a function that sends a batch, and that does not keep the port open.
    pub fn create_sender(&self) -> impl Fn(DatagramBatch) + use<> {
        let socket = Arc::downgrade(&self.0);
        move |batch| {
            if let Some(socket) = socket.upgrade() {
                Self(socket).lock_socket().send_batch(batch);
            }
        }
    }

    pub fn lock_socket(&self) -> MutexGuard<'_, Box<dyn DatagramSocket>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl AsyncUdpSocket for QueuedSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(AlwaysWritable)
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        (self.send_batch)(DatagramBatch {
            remote_address: transmit.destination,
            local_ip: transmit.src_ip,
            bytes: transmit.contents,
            datagram_bytes: transmit.segment_size.unwrap_or(transmit.contents.len()),
        });
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let mut datagrams = self.datagrams.lock().expect("no holder of the lock panics");
        datagrams.poll_recv(context).map(|datagram| {
            let (datagram_metadata, bytes) = datagram.ok_or(io::ErrorKind::BrokenPipe)?;
            // A datagram above the announced limit is dropped.
            let Some(buffer) = buffers[0].get_mut(..bytes.len()) else { return Ok(0) };
            buffer.copy_from_slice(&bytes);
            metadata[0] = datagram_metadata;
            Ok(1)
        })
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.local_address)
    }

    fn max_transmit_segments(&self) -> usize {
        MAX_BATCH_DATAGRAMS
    }

    fn may_fragment(&self) -> bool {
        false
    }
}

impl fmt::Debug for QueuedSocket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("QueuedSocket")
    }
}

impl UdpPoller for AlwaysWritable {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
