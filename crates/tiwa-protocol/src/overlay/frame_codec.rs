//! Delivers a padded link's cells over a path that loses and reorders packets.
//!
//! A frame is one packet for each cell, dummies included. A lost cell is sent again in a later frame,
//! which does not grow. Recent cells are also sent a second time instead of dummies, so a loss usually
//! costs a tick and not a round trip. A missing cell delays only the circuits that have a chunk in it.

use std::time::Duration;

use super::{
    cell::CELL_BYTES,
    frame_receiver::FrameReceiver,
    frame_sender::{FrameSender, ReservedCells},
    neighbor_monitor::LinkProgress,
    packet::{PACKET_BYTES, PacketHeader},
};
use crate::time::MonotonicTime;

/// A link ends if it loses more than this share of its packets, in consecutive periods.
const MAX_LOSS_PERCENT: u64 = 30;
const LOSS_PERIOD: Duration = Duration::from_secs(5);
/// A neighbour that is only slow is reported sooner, after 12 s at most.
const MAX_LOSSY_PERIOD_COUNT: u32 = 4;

/// Why a padded link must close.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// A packet has the wrong length, or a number that its sender cannot have used.
    #[error("the other side sent a malformed packet")]
    Malformed,
    /// Nothing else limits what a constant rate adds to a congested path.
    #[error("over {MAX_LOSS_PERCENT}% of the packets are lost")]
    HeavyLoss,
}

/// Both directions of one end of a padded link.
#[derive(Default)]
pub struct FrameCodec {
    sender: FrameSender,
    receiver: FrameReceiver,
    loss_period_end: Option<MonotonicTime>,
    lossy_period_count: u32,
}

impl FrameCodec {
    /// Returns what the next frame should leave free for earlier cells.
    pub fn get_reserved_cells(&self) -> ReservedCells {
        self.sender.get_reserved_cells()
    }

    /// Returns how many packets have been sent, and how far they are acknowledged.
    pub fn get_progress(&self) -> LinkProgress {
        self.sender.get_progress()
    }

    /// Writes one packet of [`PACKET_BYTES`] for each cell of `frame`, and replaces the frame's
    /// dummies with earlier cells. The first `short_cell_count` cells have chunks of short messages.
    pub fn encode_frame(
        &mut self,
        frame: &[u8],
        short_cell_count: usize,
        now: MonotonicTime,
        mut write_bytes: impl FnMut(&[u8]),
    ) {
        let mut packet_index = 0;
        self.sender.send_frame(frame, short_cell_count, now, |position, cell| {
            let acknowledgement = self.receiver.build_acknowledgement(packet_index);
            packet_index += 1;
            write_bytes(&PacketHeader { position, acknowledgement }.encode());
            write_bytes(cell);
        });
    }

    /// Passes the chunks that `packet` puts in order to `handle_bytes`, with the cell's padding, or a
    /// dummy for a duplicate. Each packet thus yields [`CELL_BYTES`] in all, now or later.
    pub fn decode_packet(
        &mut self,
        packet: &[u8],
        now: MonotonicTime,
        handle_bytes: impl FnMut(&[u8]),
    ) -> Result<(), FrameError> {
        let packet = <&[u8; PACKET_BYTES]>::try_from(packet).map_err(|_| FrameError::Malformed)?;
        let header = PacketHeader::decode(packet.first_chunk().expect("a packet has a header"));
        self.sender.handle_acknowledgement(header.acknowledgement)?;
        let cell = &packet[PACKET_BYTES - CELL_BYTES..];
        self.receiver.receive_packet(header.position, cell, handle_bytes)?;
        self.check_loss(now)
    }

    fn check_loss(&mut self, now: MonotonicTime) -> Result<(), FrameError> {
        if now >= *self.loss_period_end.get_or_insert(now + LOSS_PERIOD) {
            self.loss_period_end = Some(now + LOSS_PERIOD);
            let is_lossy = self.receiver.take_loss_percent() > MAX_LOSS_PERCENT;
            self.lossy_period_count = if is_lossy { self.lossy_period_count + 1 } else { 0 };
        }
        match self.lossy_period_count {
            ..MAX_LOSSY_PERIOD_COUNT => Ok(()),
            _ => Err(FrameError::HeavyLoss),
        }
    }
}
