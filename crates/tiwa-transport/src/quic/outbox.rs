//! Encrypted datagrams that wait to be sent, in buffers that are reused.

use std::{ops::Range, time::Instant};

use quinn_proto::{Connection, Transmit};
use rand::seq::SliceRandom;

use crate::{DatagramBatch, DatagramSocket};

/// Below the 65,507 bytes that one system call can send.
const MAX_BATCH_BYTES: usize = 60 << 10;
/// Bounds the burst that an entry link sends at once, since no timer paces it.
const MAX_BURST_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Outbox {
    transmits: Vec<Transmit>,
    /// The first ones belong to `transmits`.
    buffers: Vec<Vec<u8>>,
    /// The indexes of each link's transmits: of links without a frame, and of the others.
    link_ranges: [Vec<Range<usize>>; 2],
}

impl Outbox {
    /// Takes the datagrams of `connection`: all of a frame, and otherwise up to [`MAX_BURST_BYTES`].
    /// Returns whether it may have more.
    pub fn collect_datagrams(
        &mut self,
        connection: &mut Connection,
        is_frame: bool,
        now: Instant,
    ) -> bool {
        let max_bytes = if is_frame { usize::MAX } else { MAX_BURST_BYTES };
        let (start, mut byte_count) = (self.transmits.len(), 0);
        while byte_count < max_bytes {
            if self.buffers.len() == self.transmits.len() {
                self.buffers.push(Vec::new());
            }
            let buffer = &mut self.buffers[self.transmits.len()];
            buffer.clear();
            let max_datagram_count = MAX_BATCH_BYTES / usize::from(connection.current_mtu());
            let Some(transmit) = connection.poll_transmit(now, max_datagram_count, buffer) else {
                break;
            };
            byte_count += transmit.size;
            self.transmits.push(transmit);
        }
        self.link_ranges[usize::from(is_frame)].push(start..self.transmits.len());
        byte_count >= max_bytes
    }

    /// A full queue drops the end of a burst, so in a fixed order the last links would lose everything.
    /// Frames go last, because only they are sent often enough to keep a link open through heavy loss.
    pub fn send_all(&mut self, socket: &mut dyn DatagramSocket) {
        for ranges in &mut self.link_ranges {
            ranges.shuffle(&mut rand::rng());
            for index in ranges.drain(..).flatten() {
                send_transmit(socket, &self.transmits[index], &self.buffers[index]);
            }
        }
        self.transmits.clear();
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
