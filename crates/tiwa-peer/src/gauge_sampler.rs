//! Samples what a peer tells any operator about its store, its repairs and its releases.
//!
//! Whoever asks may also watch a user. So the fill level is an hourly mean over several shards, in
//! steps of 5%, and the other values appear only after a fault has lasted for minutes.

use std::{collections::BTreeMap, time::Duration};

use tiwa_protocol::{
    directory::{Directory, PeerId},
    handoff::{ShardHost, ShardStatus},
    overlay::PeerGauges,
    placement::ShardId,
    register::{MAX_RECORDS_PER_SHARD, RecordStore},
    release::{count_shard_records, has_late_release},
    time::MonotonicTime,
};

use crate::{monitor::USAGE_SAMPLE_INTERVAL, peer_view::PeerView, status::SharedStatus};

const REPAIR_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const RELEASE_SAMPLE_INTERVAL: Duration = Duration::from_secs(60);
/// Bounds the time for which one sample blocks the storage thread.
const MAX_SCANNED_SHARDS: usize = 16;
/// A fragment of a write that the peer has missed is repaired sooner.
const MIN_REPORTED_REPAIR_MINUTES: u32 = 2;
const PERCENT_STEP: u64 = 5;

#[derive(Default)]
pub(crate) struct GaugeSampler {
    next_repair_sample_at: MonotonicTime,
    next_release_sample_at: MonotonicTime,
    next_fill_sample_at: MonotonicTime,
    /// The seats that lack a share or a fragment, and since when.
    incomplete_seats: BTreeMap<ShardId, MonotonicTime>,
    /// The time of the latest epoch, and when it was first observed.
    epoch_time: (u64, MonotonicTime),
}

/// Returns `used / total` as a percentage, rounded down to a step of 5.
pub(crate) fn compute_coarse_percent(used: u64, total: u64) -> Option<u8> {
    let percent = used.saturating_mul(100).checked_div(total)?.min(100);
    Some((percent - percent % PERCENT_STEP) as u8)
}

impl GaugeSampler {
    pub fn handle_tick(
        &mut self,
        (host, store): (&ShardHost, &mut dyn RecordStore),
        view: &PeerView,
        status: &SharedStatus,
        now: MonotonicTime,
    ) {
        if now < self.next_repair_sample_at {
            return;
        }
        self.next_repair_sample_at = now + REPAIR_SAMPLE_INTERVAL;
        if self.epoch_time.0 != view.directory.time_ms() {
            self.epoch_time = (view.directory.time_ms(), now);
        }
        let mut shards = host.get_status();
        shards.retain(|it| it.is_serving || is_seated(&view.directory, view.get_peer_id(), it));
        let oldest_repair = self.find_oldest_repair(&shards, now);
        let late_shards = (now >= self.next_release_sample_at)
            .then(|| self.list_late_shards(host, store, &shards, now));
        let record_percent = self.sample_record_percent(store, &shards, now);
        status.update_status(|status| {
            let gauges: &mut PeerGauges = &mut status.gauges;
            gauges.oldest_repair = oldest_repair;
            gauges.record_percent =
                record_percent.or(gauges.record_percent).filter(|_| !shards.is_empty());
            if let Some(late_shards) = late_shards {
                gauges.late_shards = late_shards;
            }
        });
    }

    fn find_oldest_repair(
        &mut self,
        shards: &[ShardStatus],
        now: MonotonicTime,
    ) -> Option<(ShardId, u32)> {
        let incomplete =
            shards.iter().filter(|it| !it.has_all_shares).map(|it| it.configuration.shard);
        self.incomplete_seats = incomplete
            .map(|shard| (shard, self.incomplete_seats.get(&shard).copied().unwrap_or(now)))
            .collect();
        let (&shard, &since) = self.incomplete_seats.iter().min_by_key(|(_, since)| **since)?;
        let minutes = (now.duration_since(since).as_secs() / 60) as u32;
        (minutes >= MIN_REPORTED_REPAIR_MINUTES).then_some((shard, minutes))
    }

    /// Reads only the shards that have a due release or do not serve, which are normally none.
    fn list_late_shards(
        &mut self,
        host: &ShardHost,
        store: &mut dyn RecordStore,
        shards: &[ShardStatus],
        now: MonotonicTime,
    ) -> Vec<ShardId> {
        self.next_release_sample_at = now + RELEASE_SAMPLE_INTERVAL;
        let time_ms = self.epoch_time.0 + now.duration_since(self.epoch_time.1).as_millis() as u64;
        let firing = host.list_firing_configurations();
        (shards.iter().filter(|it| !it.is_serving || firing.contains(&it.configuration)))
            .take(MAX_SCANNED_SHARDS)
            .filter(|it| has_late_release(store, it.configuration, time_ms))
            .map(|it| it.configuration.shard)
            .collect()
    }

    fn sample_record_percent(
        &mut self,
        store: &mut dyn RecordStore,
        shards: &[ShardStatus],
        now: MonotonicTime,
    ) -> Option<u8> {
        if now < self.next_fill_sample_at {
            return None;
        }
        let counts: Vec<_> = (shards.iter().filter(|it| it.is_serving).take(MAX_SCANNED_SHARDS))
            .map(|it| count_shard_records(store, it.configuration) as u64)
            .collect();
        let capacity = (counts.len() * MAX_RECORDS_PER_SHARD) as u64;
        let percent = compute_coarse_percent(counts.iter().sum(), capacity)?;
        self.next_fill_sample_at = now + USAGE_SAMPLE_INTERVAL;
        Some(percent)
    }
}

fn is_seated(directory: &Directory, peer_id: Option<PeerId>, status: &ShardStatus) -> bool {
    let configuration = directory.get_configuration(status.configuration.shard);
    peer_id.is_some_and(|peer_id| configuration.find_member_index(peer_id).is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percent_is_rounded_down_to_a_step() {
        let percents = [0, 59, 60, 1199, 5000].map(|used| compute_coarse_percent(used, 1200));
        assert_eq!(percents, [0, 0, 5, 95, 100].map(Some));
        assert_eq!(compute_coarse_percent(0, 0), None);
    }
}
