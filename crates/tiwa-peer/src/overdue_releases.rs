//! Tells the operator which releases wait while the directory is stalled.

use std::time::Duration;

use tiwa_protocol::{
    directory::Directory, register::RecordStore, release::count_overdue_releases,
    time::MonotonicTime,
};

/// The store is scanned after each such period without a new epoch.
const SCAN_INTERVAL: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct OverdueReleaseMonitor {
    /// The latest epoch, and when it was first observed.
    latest_epoch: Option<(u64, MonotonicTime)>,
    next_scan_at: MonotonicTime,
}

impl OverdueReleaseMonitor {
    pub fn handle_tick(
        &mut self,
        store: &mut dyn RecordStore,
        directory: &Directory,
        now: MonotonicTime,
    ) {
        let Some((_, observed_at)) =
            self.latest_epoch.filter(|&(epoch, _)| epoch == directory.epoch())
        else {
            (self.latest_epoch, self.next_scan_at) =
                (Some((directory.epoch(), now)), now + SCAN_INTERVAL);
            return;
        };
        if now < self.next_scan_at {
            return;
        }
        self.next_scan_at = now + SCAN_INTERVAL;
        let time_ms = directory.time_ms() + now.duration_since(observed_at).as_millis() as u64;
        for (shard, release_count) in count_overdue_releases(store, directory, time_ms) {
            tracing::warn!(
                shard = shard.0,
                release_count,
                "releases are over 5 minutes late, and wait until the directory advances"
            );
        }
    }
}
