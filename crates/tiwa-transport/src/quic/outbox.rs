//! Encrypted datagrams that wait to be sent, in buffers that are reused.

use std::time::Instant;

use quinn_proto::{Connection, Transmit};

use crate::{DatagramBatch, DatagramSocket};

/// Below the 65,507 bytes that one system call can send.
const MAX_BATCH_BYTES: usize = 60 << 10;

#[derive(Default)]
pub struct Outbox {
    transmits: Vec<Transmit>,
    /// The first ones belong to `transmits`.
    buffers: Vec<Vec<u8>>,
}

impl Outbox {
    /// Takes the datagrams of `connection`, until it has none or `max_bytes` are reached.
    /// Returns whether it may have more.
    pub fn collect_datagrams(
        &mut self,
        connection: &mut Connection,
        max_bytes: usize,
        now: Instant,
    ) -> bool {
        let mut byte_count = 0;
        while byte_count < max_bytes {
            if self.buffers.len() == self.transmits.len() {
                self.buffers.push(Vec::new());
            }
            let buffer = &mut self.buffers[self.transmits.len()];
            buffer.clear();
            let max_datagram_count = MAX_BATCH_BYTES / usize::from(connection.current_mtu());
            let Some(transmit) = connection.poll_transmit(now, max_datagram_count, buffer) else {
                return false;
            };
            byte_count += transmit.size;
            self.transmits.push(transmit);
        }
        true
    }

    pub fn send_all(&mut self, socket: &mut dyn DatagramSocket) {
        for (transmit, buffer) in self.transmits.drain(..).zip(&self.buffers) {
            send_transmit(socket, &transmit, buffer);
        }
    }
}

pub fn send_transmit(socket: &mut dyn DatagramSocket, transmit: &Transmit, buffer: &[u8]) {
    socket.send_batch(DatagramBatch {
        remote_address: transmit.destination,
        local_ip: transmit.src_ip,
        bytes: &buffer[..transmit.size],
        datagram_bytes: transmit.segment_size.unwrap_or(transmit.size),
    });
}
