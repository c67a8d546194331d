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

#[derive(Default)]
pub(super) struct GuardHeartbeats {
    latest_at: Option<MonotonicTime>,
    senders: BTreeSet<PeerId>,
    /// The epoch of the latest call of [`Self::is_outage`] during a silence, and its result.
    latest_result: Option<(u64, bool)>,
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

    /// Whether no heartbeat has arrived for 10 s, although `own_id` is still an entry relay of 3
    /// active guards that have sent one, or of all. The directory does not probe entry links.
    pub fn is_outage(&mut self, directory: &Directory, own_id: PeerId, now: MonotonicTime) -> bool {
        if self.get_silence(now) < Some(OUTAGE_THRESHOLD) {
            return false;
        }
        if let Some((epoch, is_outage)) = self.latest_result
            && epoch == directory.epoch()
        {
            return is_outage;
        }
        let guards = directory.iter_peers_with_role(Role::Guard);
        let guards = Vec::from_iter(guards.filter(|(_, guard)| guard.status == PeerStatus::Active));
        let silent_guards = guards.iter().filter(|(guard_id, guard)| {
            self.senders.contains(guard_id)
                && select_entry_relays(directory, guard).contains(&own_id)
        });
        let is_outage = silent_guards.count() >= OUTAGE_GUARD_COUNT.min(guards.len());
        self.senders.retain(|&guard_id| directory.get_peer(guard_id).is_some());
        self.latest_result = Some((directory.epoch(), is_outage));
        is_outage
    }
}
