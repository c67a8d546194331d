//! Detects a hung disk, from a thread that uses none.
//!
//! The other peers replace only a silent peer. While [`Watchdog::is_withdrawn`], this one therefore
//! keeps no overlay link and sends no direct message. It still answers operators.

use std::{
    sync::atomic::{AtomicU8, AtomicU32, Ordering},
    time::Duration,
};

use crate::status::DiskThread;

/// Checks are counted, not timed, so that a pause of the whole process is no stall.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Precedes the stall that `tiwa peer status` derives from the status file.
const STALL_CHECK_COUNT: u32 = 12;
/// A withdrawal costs handoffs, so it waits for longer than a busy disk takes for one batch.
const WITHDRAWAL_CHECK_COUNT: u32 = 30;

#[derive(Default)]
pub struct Watchdog {
    /// The [`DiskThread`]s that have made progress since the last successful check.
    progress_mask: AtomicU8,
    failed_check_count: AtomicU32,
}

impl Watchdog {
    pub fn record_progress(&self, thread: DiskThread) {
        self.progress_mask.fetch_or(thread as u8, Ordering::Relaxed);
    }

    pub fn is_stalled(&self) -> bool {
        self.failed_check_count.load(Ordering::Relaxed) >= STALL_CHECK_COUNT
    }

    pub fn is_withdrawn(&self) -> bool {
        self.failed_check_count.load(Ordering::Relaxed) >= WITHDRAWAL_CHECK_COUNT
    }

    pub async fn run_checks(&self) -> ! {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let was_withdrawn = self.is_withdrawn();
            if DiskThread::take_full_mask(&self.progress_mask) {
                self.failed_check_count.store(0, Ordering::Relaxed);
            } else {
                self.failed_check_count.fetch_add(1, Ordering::Relaxed);
            }
            match (was_withdrawn, self.is_withdrawn()) {
                (false, true) => tracing::warn!(
                    "the disk has made no progress for {WITHDRAWAL_CHECK_COUNT} s; closing all \
                     links, so that other peers take the seats"
                ),
                (true, false) => tracing::info!("the disk makes progress again"),
                _ => {}
            }
        }
    }
}
