//! Starts handoffs no faster than the directory can activate them.
//!
//! A sealed shard serves no client, so a backlog has to wait before the seal. Placement is uniform:
//! each due shard of one peer stands for a ninth of the peer count in the whole network. All members
//! of a shard therefore compute about the same delay, without a message. See
//! `journal/mass-failures.md`.

use std::{collections::BTreeMap, time::Duration};

use tiwa_crypto::{hash::hash_value, vss::SHARE_COUNT};

use super::{context::Context, shard::Shard};
use crate::{placement::QUORUM, time::MonotonicTime};

/// In the whole network. One epoch has room for about 200 activations.
const REPAIRS_PER_S: u32 = 150;
/// Lower, because these handoffs concentrate on the few peers that join, restart or leave.
const REBALANCES_PER_S: u32 = 50;
/// The handoffs of this period start at once. It covers the repairs after one departure.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// Faulty members can inflate the backlog by requesting handoffs.
const MAX_DELAY: Duration = Duration::from_secs(300);

/// Lower values start first. Each variant has the number of members that can serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    Repair(usize),
    /// Every share is reachable, and the shard keeps its quorum if one more member fails.
    Rebalance(usize),
}

/// The position of a due shard in the network's backlog.
#[derive(Clone, Copy)]
pub(super) struct QueuePosition {
    priority: Priority,
    /// From 0 to 1, among the shards of that priority. It is the same at every member.
    fraction: f64,
    queued_at: MonotonicTime,
    /// Only a new priority lowers it, or each completed handoff would start the others sooner.
    start_at: MonotonicTime,
}

/// The number of one peer's due shards, by priority.
#[derive(Default)]
struct Backlog(BTreeMap<Priority, u32>);

impl Backlog {
    /// `self` must count the shard that has `priority` and `fraction`.
    fn compute_delay(&self, priority: Priority, fraction: f64, peer_count: usize) -> Duration {
        let durations_s = self.0.range(..=priority).map(|(&other, &shard_count)| {
            let earlier_count = match other == priority {
                true => fraction * f64::from(shard_count - 1),
                false => f64::from(shard_count),
            };
            let rate_per_s = match other {
                Priority::Repair(_) => REPAIRS_PER_S,
                Priority::Rebalance(_) => REBALANCES_PER_S,
            };
            earlier_count * peer_count as f64 / SHARE_COUNT as f64 / f64::from(rate_per_s)
        });
        Duration::from_secs_f64(durations_s.sum()).saturating_sub(BURST_DURATION).min(MAX_DELAY)
    }
}

/// Sets the start time of each of a peer's `shards` that needs a handoff.
pub(super) fn schedule_handoffs<'a>(
    shards: impl Iterator<Item = &'a mut Shard>,
    context: &Context,
) {
    let positions: Vec<_> =
        shards.filter_map(|shard| shard.update_queue_position(context)).collect();
    let mut backlog = Backlog::default();
    for position in &positions {
        *backlog.0.entry(position.priority).or_default() += 1;
    }
    let peer_count = context.directory.get_candidates().len();
    for position in positions {
        let delay = backlog.compute_delay(position.priority, position.fraction, peer_count);
        position.start_at = position.start_at.max(position.queued_at + delay);
    }
}

impl Shard {
    /// Whether the handoff has not started, and waits for those of other shards.
    pub fn is_queued(&self, now: MonotonicTime) -> bool {
        self.sealed_at.is_none()
            && !self.has_stalled_release
            && self.coordinator.is_none()
            && self.queue_position.is_some_and(|position| now < position.start_at)
    }

    fn update_queue_position(&mut self, context: &Context) -> Option<&mut QueuePosition> {
        if !self.needs_handoff(context.now) || self.depends_on_silent_members(context) {
            self.queue_position = None;
            return None;
        }
        let serving_seats = self.active.seats.iter().filter(|seat| {
            let peer = context.directory.get_peer(seat.peer_id);
            peer.is_some_and(|peer| peer.is_reachable() && peer.incarnation == seat.incarnation)
        });
        let priority = match serving_seats.count() {
            count if count > QUORUM && self.live_member_count == SHARE_COUNT && !self.has_gap => {
                Priority::Rebalance(count)
            }
            count => Priority::Repair(count),
        };
        let position = self.queue_position.get_or_insert_with(|| {
            let hash = hash_value("tiwa/1/handoff-order", &self.active.id).to_u64();
            let fraction = hash as f64 / u64::MAX as f64;
            QueuePosition { priority, fraction, queued_at: context.now, start_at: context.now }
        });
        // `queued_at` stays, or a member could restart the wait by alternating its status.
        if position.priority != priority {
            (position.priority, position.start_at) = (priority, position.queued_at);
        }
        Some(position)
    }
}

#[cfg(test)]
mod tests {
    use super::{Priority::*, *};

    #[test]
    fn backlog_is_spread_at_the_network_rate_with_repairs_first() {
        // At 2,700 peers, each other shard of this peer stands for 300.
        let backlog = Backlog([(Repair(7), 1), (Repair(8), 11), (Rebalance(9), 3)].into());
        let compute_delay_s =
            |priority, fraction| backlog.compute_delay(priority, fraction, 2700).as_secs();
        assert_eq!(compute_delay_s(Repair(7), 1.0), 0);
        let delays_s = [0.0, 0.5, 1.0].map(|fraction| compute_delay_s(Repair(8), fraction));
        assert_eq!(delays_s, [0, 10, 20]);
        assert_eq!([0.0, 1.0].map(|fraction| compute_delay_s(Rebalance(9), fraction)), [22, 34]);
        assert_eq!(backlog.compute_delay(Rebalance(9), 1.0, 27_000), MAX_DELAY);
    }

    /// A release must fire within 10 minutes, of which the grace period takes 2.
    #[test]
    fn restart_of_4000_peers_is_paced_within_8_minutes() {
        let (peer_count, shard_count, limit) = (4000, 65_536, Duration::from_secs(480));
        let backlog = Backlog([(Repair(0), shard_count * SHARE_COUNT as u32 / peer_count)].into());
        assert!(backlog.compute_delay(Repair(0), 1.0, peer_count as usize) < limit);
        assert!(Duration::from_secs((shard_count / REPAIRS_PER_S).into()) < limit);
    }
}
