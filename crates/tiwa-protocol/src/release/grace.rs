//! Delays votes after a committee's outage, so that an owner whom it blocked can check in.

use std::time::Duration;

use crate::{
    directory::{Directory, PeerStatus},
    placement::{Configuration, QUORUM},
    time::MonotonicTime,
};

/// A committee that is unavailable for longer has had an outage.
pub(super) const OUTAGE_THRESHOLD: Duration = Duration::from_secs(30);
pub(super) const GRACE_PERIOD: Duration = Duration::from_secs(120);

/// One peer's view of one shard's availability, across configurations.
#[derive(Default)]
pub(super) struct OutageTracker {
    available_at: Option<MonotonicTime>,
    /// Whether this process started during an outage, whose length it cannot know.
    is_restarted_in_outage: bool,
    /// The network time at which the latest grace period ends.
    grace_end_ms: u64,
    /// Deadlines up to this time have had a grace period, and get no second one.
    previous_grace_end_ms: u64,
}

/// Whether the directory lists 7 of the seated incarnations as active.
pub(super) fn has_live_quorum(directory: &Directory, configuration: &Configuration) -> bool {
    let live_seats = configuration.seats.iter().filter(|seat| {
        // Genesis seats incarnation 1 of peers that have not yet announced it.
        directory.get_peer(seat.peer_id).is_some_and(|peer| {
            peer.status == PeerStatus::Active && peer.incarnation <= seat.incarnation
        })
    });
    live_seats.count() >= QUORUM
}

impl OutageTracker {
    pub fn after_restart_in_outage() -> Self {
        Self { is_restarted_in_outage: true, ..Self::default() }
    }

    pub fn is_in_outage(&self, now: MonotonicTime) -> bool {
        self.is_restarted_in_outage
            || self.available_at.is_some_and(|time| now > time + OUTAGE_THRESHOLD)
    }

    /// Records that the committee is available, which starts a grace period after an outage.
    pub fn record_availability(&mut self, now: MonotonicTime, time_ms: u64) {
        if self.is_in_outage(now) {
            self.previous_grace_end_ms = self.grace_end_ms.min(time_ms);
            self.grace_end_ms = time_ms + GRACE_PERIOD.as_millis() as u64;
        }
        (self.available_at, self.is_restarted_in_outage) = (Some(now), false);
    }

    /// Returns when the member may act on `deadline_ms`.
    pub fn get_start_ms(&self, deadline_ms: u64) -> u64 {
        if deadline_ms > self.previous_grace_end_ms {
            deadline_ms.max(self.grace_end_ms)
        } else {
            deadline_ms
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_deadline_waits_for_at_most_one_grace_period() {
        let mut tracker = OutageTracker::default();
        let mut record_second = |second: u64| {
            tracker.record_availability(MonotonicTime(Duration::from_secs(second)), second * 1000);
            [50_000, 290_000].map(|deadline_ms| tracker.get_start_ms(deadline_ms))
        };
        assert_eq!(record_second(10), [50_000, 290_000]);
        assert_eq!(record_second(40), [50_000, 290_000]);
        assert_eq!(record_second(71), [191_000, 290_000]);
        assert_eq!(record_second(300), [50_000, 420_000]);
    }
}
