//! The process's total traffic.

use std::sync::atomic::{AtomicU64, Ordering};

/// Both directions of a TCP and TLS handshake with a hybrid key share.
pub(crate) const HANDSHAKE_BYTES: usize = 4096;

static TRANSFERRED_BYTES: AtomicU64 = AtomicU64::new(0);
static SENT_BYTES: AtomicU64 = AtomicU64::new(0);

/// Returns the message and handshake bytes that this process has sent and received on all links,
/// without TLS record and packet headers.
pub fn get_transferred_bytes() -> u64 {
    TRANSFERRED_BYTES.load(Ordering::Relaxed)
}

/// Returns the message bytes that this process has sent on all links, without headers.
pub fn get_sent_bytes() -> u64 {
    SENT_BYTES.load(Ordering::Relaxed)
}

pub(crate) fn count_sent_bytes(byte_count: usize) {
    SENT_BYTES.fetch_add(byte_count as u64, Ordering::Relaxed);
}

pub(crate) fn count_transferred_bytes(byte_count: usize) {
    TRANSFERRED_BYTES.fetch_add(byte_count as u64, Ordering::Relaxed);
}
