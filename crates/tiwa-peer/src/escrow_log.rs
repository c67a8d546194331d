//! Tells the operator what the peer does for its shards while the directory is stalled.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use tiwa_protocol::{
    handoff::{EscrowStatus, ShardHost},
    time::MonotonicTime,
};

const LOG_INTERVAL: Duration = Duration::from_secs(5);

static IS_ESCROW_DISABLED: AtomicBool = AtomicBool::new(false);

/// Makes the peers that this process starts repair nothing while the directory is stalled, so that
/// they lose records. It is only for measuring that, as `journal/repair-without-the-directory.md` does.
#[doc(hidden)]
pub fn disable_escrow() {
    IS_ESCROW_DISABLED.store(true, Ordering::Relaxed);
}

pub(crate) fn is_escrow_disabled() -> bool {
    IS_ESCROW_DISABLED.load(Ordering::Relaxed)
}

#[derive(Default)]
pub(crate) struct EscrowLog {
    /// The suspended seats, incomplete replicas and complete replicas of the latest line.
    counts: [usize; 3],
    next_check_at: MonotonicTime,
}

impl EscrowLog {
    pub fn handle_tick(&mut self, host: &ShardHost, now: MonotonicTime) {
        if now < self.next_check_at {
            return;
        }
        self.next_check_at = now + LOG_INTERVAL;
        let mut counts = [0; 3];
        for status in host.get_status().into_iter().filter_map(|shard| shard.escrow) {
            counts[match status {
                EscrowStatus::Suspended => 0,
                EscrowStatus::Copying(_) => 1,
                EscrowStatus::Holding(_) => 2,
            }] += 1;
        }
        if std::mem::replace(&mut self.counts, counts) != counts {
            let [suspended_seat_count, incomplete_replica_count, complete_replica_count] = counts;
            tracing::info!(
                suspended_seat_count,
                incomplete_replica_count,
                complete_replica_count,
                "keeping shards in escrow until their next handoff"
            );
        }
    }
}
