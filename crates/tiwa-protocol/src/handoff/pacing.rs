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

/// In the whole network.
const REPAIR_RATE: Rate = Rate { max_per_s: 150.0, min_per_s: 40.0, peers_per_handoff: 8.0 };
/// For the repairs of shards with 8 or 9 serving members beyond [`PROMPT_REPAIR_COUNT`]. A handoff takes
/// about 3,000 packets, and each peer then has the same share of them in a network of any size.
const BULK_REPAIR_RATE: Rate = Rate { max_per_s: 150.0, min_per_s: 8.0, peers_per_handoff: 18.0 };
/// The repairs after two departures.
const PROMPT_REPAIR_COUNT: f64 = 400.0;
/// In a congested network, [`BULK_REPAIR_RATE`] is this many times lower.
const BULK_CONGESTION_FACTOR: f64 = 2.0;
/// Lower, because these handoffs concentrate on the few peers that join, restart or leave.
const REBALANCE_RATE: Rate = Rate { max_per_s: 50.0, min_per_s: 8.0, peers_per_handoff: 80.0 };
/// Up to this many storage peers keep connections to each other, which makes a handoff cheap.
const MAX_CONNECTED_PEERS: usize = 64;
/// In a congested network, the handoffs that repair nothing start this many times slower.
const CONGESTION_FACTOR: f64 = 4.0;
/// For each peer, whatever the network's size. Under overload most shards miss a write, and their
/// handoffs would add to that overload.
const SINGLE_GAP_INTERVAL: Duration = Duration::from_secs(10);
/// The handoffs of this period start at once. It covers the repairs after one departure.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// Faulty members can inflate the backlog by requesting handoffs.
const MAX_DELAY: Duration = Duration::from_secs(300);
/// The same for a write with 8 shares among over [`MAX_PEERS_WITH_URGENT_GAPS`] peers. A partition of a
/// minute leaves one in a quarter of the shards, and all that reach the limit start together.
const MAX_GAP_DELAY: Duration = Duration::from_secs(1800);
const MAX_PEERS_WITH_URGENT_GAPS: usize = 160;

/// The handoffs that may start each second. It follows the peers that share their cost.
struct Rate {
    max_per_s: f64,
    min_per_s: f64,
    peers_per_handoff: f64,
}

impl Rate {
    /// Returns the seconds that the network needs for what one due shard of one peer stands for.
    fn compute_interval_s(&self, peer_count: usize) -> f64 {
        let rate_per_s = match peer_count {
            ..=MAX_CONNECTED_PEERS => self.max_per_s,
            _ => (peer_count as f64 / self.peers_per_handoff).clamp(self.min_per_s, self.max_per_s),
        };
        peer_count as f64 / SHARE_COUNT as f64 / rate_per_s
    }
}

/// Lower values start first. A field is the number of members that can serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    Repair(usize),
    /// Every share is reachable, and the shard keeps its quorum if one more member fails.
    Rebalance(usize),
    /// All members serve, and two have missed a write, which still has the quorum that saved it.
    DoubleGap,
    /// All members serve, and only one has missed a write.
    SingleGap,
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
struct Backlog {
    counts: BTreeMap<Priority, u32>,
    is_congested: bool,
}

impl Backlog {
    /// `self` must count the shard that has `priority` and `fraction`.
    fn compute_delay(&self, priority: Priority, fraction: f64, peer_count: usize) -> Duration {
        let durations_s = self.counts.range(..=priority).map(|(&other, &shard_count)| {
            let earlier_count = match other == priority {
                true => fraction * f64::from(shard_count - 1),
                false => f64::from(shard_count),
            };
            let factor = if self.is_congested { CONGESTION_FACTOR } else { 1.0 };
            let interval_s = match other {
                // Such a shard serves no client, so its handoff competes with none.
                Priority::Repair(..QUORUM) => {
                    peer_count as f64 / SHARE_COUNT as f64 / REPAIR_RATE.max_per_s
                }
                Priority::Repair(QUORUM) => REPAIR_RATE.compute_interval_s(peer_count),
                Priority::Repair(_) => {
                    return self.compute_repair_time_s(earlier_count, peer_count);
                }
                Priority::Rebalance(_) | Priority::DoubleGap => {
                    factor * REBALANCE_RATE.compute_interval_s(peer_count)
                }
                Priority::SingleGap => factor * SINGLE_GAP_INTERVAL.as_secs_f64(),
            };
            earlier_count * interval_s
        });
        let is_gap = priority == Priority::SingleGap && peer_count > MAX_PEERS_WITH_URGENT_GAPS;
        let max_delay = if is_gap { MAX_GAP_DELAY } else { MAX_DELAY };
        Duration::from_secs_f64(durations_s.sum()).saturating_sub(BURST_DURATION).min(max_delay)
    }

    /// Returns the time that `shard_count` of this peer's shards with 8 or 9 serving members stand for.
    fn compute_repair_time_s(&self, shard_count: f64, peer_count: usize) -> f64 {
        let prompt_count =
            shard_count.min(PROMPT_REPAIR_COUNT * SHARE_COUNT as f64 / peer_count as f64);
        let is_slowed = self.is_congested && peer_count > MAX_CONNECTED_PEERS;
        let factor = if is_slowed { BULK_CONGESTION_FACTOR } else { 1.0 };
        prompt_count * REPAIR_RATE.compute_interval_s(peer_count)
            + (shard_count - prompt_count)
                * factor
                * BULK_REPAIR_RATE.compute_interval_s(peer_count)
    }
}

/// Sets the start time of each of a peer's `shards` that needs a handoff.
pub(super) fn schedule_handoffs<'a>(
    shards: impl Iterator<Item = &'a mut Shard>,
    context: &Context,
) {
    let positions: Vec<_> =
        shards.filter_map(|shard| shard.update_queue_position(context)).collect();
    let mut backlog =
        Backlog { is_congested: context.is_network_congested(), ..Backlog::default() };
    for position in &positions {
        *backlog.counts.entry(position.priority).or_default() += 1;
    }
    let peer_count = context.directory.get_candidates().len();
    for position in positions {
        let delay = backlog.compute_delay(position.priority, position.fraction, peer_count);
        position.start_at = position.start_at.max(position.queued_at + delay);
    }
}

impl Shard {
    /// Whether the handoff has not started, and waits for those of other shards or for a short copy.
    pub fn is_queued(&self, now: MonotonicTime) -> bool {
        self.sealed_at.is_none()
            && !self.has_stalled_release
            && self.coordinator.is_none()
            && self.queue_position.is_some_and(|position| {
                let has_all_members = position.priority >= Priority::Rebalance(SHARE_COUNT);
                now < position.start_at || (has_all_members && self.joins.has_new_copy(now))
            })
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
        // A member's own request reaches it too.
        let other_count = self.requesters.iter().filter(|&&id| id != context.peer_id).count();
        let gap_count = other_count + usize::from(self.has_gap);
        let priority = match serving_seats.count() {
            SHARE_COUNT if gap_count == 1 && self.target.seats == self.active.seats => {
                Priority::SingleGap
            }
            SHARE_COUNT
                if gap_count == 2
                    && self.target.seats == self.active.seats
                    && context.directory.get_candidates().len() > MAX_PEERS_WITH_URGENT_GAPS =>
            {
                Priority::DoubleGap
            }
            count if count > QUORUM && self.live_member_count == SHARE_COUNT && gap_count == 0 => {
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
        // With many peers a less urgent shard keeps its start, or a healing would start most at once.
        let previous = std::mem::replace(&mut position.priority, priority);
        let is_small = context.directory.get_candidates().len() <= MAX_CONNECTED_PEERS;
        if priority < previous || (priority > previous && is_small) {
            position.start_at = position.queued_at;
        }
        Some(position)
    }
}

#[cfg(test)]
mod tests {
    use super::{Priority::*, *};

    fn build_backlog<const N: usize>(counts: [(Priority, u32); N]) -> Backlog {
        Backlog { counts: counts.into(), is_congested: false }
    }

    #[test]
    fn backlog_is_spread_at_the_network_rate_with_repairs_first() {
        // At 2,700 peers, each other shard of this peer stands for 300.
        let backlog = build_backlog([(Repair(7), 1), (Repair(8), 11), (Rebalance(9), 3)]);
        let compute_delay_s =
            |priority, fraction| backlog.compute_delay(priority, fraction, 2700).as_secs();
        assert_eq!(compute_delay_s(Repair(7), 1.0), 0);
        let delays_s = [0.0, 0.5, 1.0].map(|fraction| compute_delay_s(Repair(8), fraction));
        assert_eq!(delays_s, [0, 10, 20]);
        assert_eq!([0.0, 1.0].map(|fraction| compute_delay_s(Rebalance(9), fraction)), [22, 39]);
        assert_eq!(backlog.compute_delay(Rebalance(9), 1.0, 27_000), MAX_DELAY);
        let delays_s = [1, 11].map(|count| {
            build_backlog([(SingleGap, count)]).compute_delay(SingleGap, 1.0, 16).as_secs()
        });
        assert_eq!(delays_s, [0, 98]);
    }

    #[test]
    fn smaller_or_congested_network_rebalances_slower_but_congestion_delays_no_repair() {
        // The seats of one peer in 360 are due at each peer 168 * 9 / 360 times.
        for (priority, is_congested, expected_s) in [
            (Rebalance(9), false, 18),
            (Rebalance(9), true, 78),
            (Repair(8), false, 1),
            (Repair(8), true, 1),
        ] {
            let backlog = Backlog { counts: [(priority, 5)].into(), is_congested };
            assert_eq!(backlog.compute_delay(priority, 1.0, 360).as_secs(), expected_s);
        }
    }

    #[test]
    fn writes_missed_in_a_partition_are_repaired_at_the_rebalancing_rate_and_after_any_departure() {
        // Each kind is a quarter of a peer's 190 shards.
        let backlog = build_backlog([(Repair(8), 1), (DoubleGap, 48), (SingleGap, 48)]);
        let delays_s = [(Repair(8), 1.0), (DoubleGap, 0.5), (DoubleGap, 1.0), (SingleGap, 1.0)]
            .map(|(priority, fraction)| backlog.compute_delay(priority, fraction, 3100).as_secs());
        assert_eq!(delays_s, [0, 209, 300, 896]);
    }

    #[test]
    fn repairs_after_many_departures_are_slower_in_a_smaller_network_unless_2_members_are_missing()
    {
        // At 252 peers, each other shard of this peer stands for 28, so these are 2,016.
        for (priority, is_congested, expected_s) in [
            (Repair(8), false, 123),
            (Repair(8), true, 238),
            (Repair(7), false, 48),
            (Repair(7), true, 48),
        ] {
            let backlog = Backlog { counts: [(priority, 73)].into(), is_congested };
            assert_eq!(backlog.compute_delay(priority, 1.0, 252).as_secs(), expected_s);
        }
    }

    /// A release must fire within 10 minutes, of which the grace period takes 2.
    #[test]
    fn restart_of_4000_peers_is_paced_within_8_minutes() {
        let (peer_count, shard_count, limit) = (4000, 65_536, Duration::from_secs(480));
        let backlog = build_backlog([(Repair(0), shard_count * SHARE_COUNT as u32 / peer_count)]);
        assert!(backlog.compute_delay(Repair(0), 1.0, peer_count as usize) < limit);
        assert!(Duration::from_secs_f64(f64::from(shard_count) / REPAIR_RATE.max_per_s) < limit);
    }
}
