//! What an entry relay's links say about owners' access to the network.

use std::{collections::BTreeSet, time::Duration};

use super::grace::OUTAGE_THRESHOLD;
use crate::{
    directory::{Directory, PeerId, PeerStatus, Role},
    overlay::select_entry_relays,
    time::MonotonicTime,
};

/// A guard sent its heartbeat at most this long before the tick that reports it.
const MAX_HEARTBEAT_AGE: Duration = Duration::from_millis(500);
/// An owner has this many guards. The silence of fewer is no outage, or 2 faulty guards could keep
/// their entry relays from voting.
const OUTAGE_GUARD_COUNT: usize = 3;
/// A member that hears no guard asks the others this often. They answer if they have heard one
/// within this time.
const QUERY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct GuardHeartbeats {
    latest_at: Option<MonotonicTime>,
    senders: BTreeSet<PeerId>,
    /// The epoch of the latest call of [`Self::is_cut_off`] during a silence, and its result.
    latest_result: Option<(u64, bool)>,
    next_query_at: MonotonicTime,
    /// Until then, another member's answer shows that owners have an entry relay.
    answer_expires_at: MonotonicTime,
}

impl GuardHeartbeats {
    pub fn record_heartbeat(&mut self, guard_id: PeerId, now: MonotonicTime) {
        (self.latest_at, self.latest_result) = (Some(now), None);
        self.senders.insert(guard_id);
    }

    /// Returns `None` until the first heartbeat.
    pub fn get_silence(&self, now: MonotonicTime) -> Option<Duration> {
        Some(now.duration_since(self.latest_at?) + MAX_HEARTBEAT_AGE)
    }

    pub fn has_recent_heartbeat(&self, now: MonotonicTime) -> bool {
        self.latest_at.is_some_and(|time| now < time + QUERY_INTERVAL)
    }

    /// Returns true once in each [`QUERY_INTERVAL`].
    pub fn take_due_query(&mut self, now: MonotonicTime) -> bool {
        let is_due = now >= self.next_query_at;
        if is_due {
            self.next_query_at = now + QUERY_INTERVAL;
        }
        is_due
    }

    pub fn record_answer(&mut self, now: MonotonicTime) {
        self.answer_expires_at = now + OUTAGE_THRESHOLD;
    }

    pub fn has_recent_answer(&self, now: MonotonicTime) -> bool {
        now < self.answer_expires_at
    }

    /// Whether no heartbeat has arrived for 10 s, although `own_id` is still an entry relay of 3
    /// active guards that have sent one, or of all. The directory does not probe entry links.
    pub fn is_cut_off(
        &mut self,
        directory: &Directory,
        own_id: PeerId,
        now: MonotonicTime,
    ) -> bool {
        if self.get_silence(now) < Some(OUTAGE_THRESHOLD) {
            return false;
        }
        if let Some((epoch, is_cut_off)) = self.latest_result
            && epoch == directory.epoch()
        {
            return is_cut_off;
        }
        let guards = directory.iter_peers_with_role(Role::Guard);
        let guards = Vec::from_iter(guards.filter(|(_, guard)| guard.status == PeerStatus::Active));
        let silent_guards = guards.iter().filter(|(guard_id, guard)| {
            self.senders.contains(guard_id)
                && select_entry_relays(directory, guard).contains(&own_id)
        });
        let is_cut_off = silent_guards.count() >= OUTAGE_GUARD_COUNT.min(guards.len());
        self.senders.retain(|&guard_id| directory.get_peer(guard_id).is_some());
        self.latest_result = Some((directory.epoch(), is_cut_off));
        is_cut_off
    }
}
