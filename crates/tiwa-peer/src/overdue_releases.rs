//! Tells the operator which releases wait while the directory is stalled.

use std::time::Duration;

use tiwa_protocol::{register::RecordStore, release::count_overdue_releases, time::MonotonicTime};

use crate::peer_view::PeerView;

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
        view: &PeerView,
        now: MonotonicTime,
    ) {
        let directory = &view.directory;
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
        let mut counts = count_overdue_releases(store, directory, time_ms);
        // A replica's rows lack the check-ins.
        counts.retain(|&shard, _| {
            let configuration = directory.get_configuration(shard);
            view.get_peer_id().is_none_or(|id| configuration.find_member_index(id).is_some())
        });
        for (shard, release_count) in counts {
            tracing::warn!(
                shard = shard.0,
                release_count,
                "releases are over 5 minutes late, and wait until the directory advances"
            );
        }
    }
}
