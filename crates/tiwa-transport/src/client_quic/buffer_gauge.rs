//! An upper bound on the memory that a client's incomplete and unread messages take.

use std::sync::{Arc, Mutex, MutexGuard};

use quinn::Connection;

use super::{config::UPLOAD_WINDOW_BYTES, messages::MAX_PARTIAL_BYTES};

/// Measures one connection. QUIC does not report what it buffers, but all of that has arrived since
/// the oldest unread message began.
#[derive(Clone, Default)]
pub struct BufferGauge(Arc<Mutex<Option<Backlog>>>);

struct Backlog {
    connection: Connection,
    /// The result of [`count_received_bytes`] before the oldest unread message.
    start_bytes: u64,
}

impl BufferGauge {
    /// Returns at least the bytes of the messages that have begun to arrive and have not been read.
    pub fn estimate_buffered_bytes(&self) -> usize {
        self.lock_backlog().as_ref().map_or(0, |Backlog { connection, start_bytes }| {
            let byte_count = (count_received_bytes(connection) - start_bytes) as usize;
            byte_count.min(UPLOAD_WINDOW_BYTES as usize + MAX_PARTIAL_BYTES)
        })
    }

    /// A `start_bytes` of `None` means that no message is incomplete or unread.
    pub(super) fn set_backlog(&self, connection: &Connection, start_bytes: Option<u64>) {
        match (&mut *self.lock_backlog(), start_bytes) {
            (Some(backlog), Some(start_bytes)) => backlog.start_bytes = start_bytes,
            (backlog, _) => {
                *backlog = start_bytes
                    .map(|start_bytes| Backlog { connection: connection.clone(), start_bytes })
            }
        }
    }

    fn lock_backlog(&self) -> MutexGuard<'_, Option<Backlog>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

pub(super) fn count_received_bytes(connection: &Connection) -> u64 {
    connection.stats().udp_rx.bytes
}
