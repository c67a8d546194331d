//! What earlier repairs of a shard have shown, so that an owner and one member cannot make signatures
//! and erasure wait indefinitely for fragments that nobody supplies.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{directory::PeerId, handoff::FragmentId, time::MonotonicTime};

/// The total time for which a holder may leave requests for scarce fragments unanswered.
const MAX_HOLDER_DELAY: Duration = Duration::from_secs(72);
/// A holder that supplies fragments at this rate accumulates no delay.
const MIN_HOLDER_BYTES_PER_S: f64 = 100_000.0;
/// A holder's delay is forgotten after this long without a timeout.
const DELAY_LIFETIME: Duration = Duration::from_secs(3600);

/// It outlasts configurations, since one member can cause a handoff every 10 s.
#[derive(Default)]
pub(super) struct RepairHistory {
    /// Fragments of which under 5 sources had pieces, or whose owner signed 2 different ones.
    failed_fragments: BTreeSet<FragmentId>,
    holder_delays: BTreeMap<PeerId, HolderDelay>,
}

#[derive(Default)]
struct HolderDelay {
    total: Duration,
    /// Concurrent requests count once.
    counted_until: MonotonicTime,
    /// Each fragment reduces `total` once in a configuration.
    credited_fragments: BTreeSet<FragmentId>,
}

impl RepairHistory {
    pub fn record_failure(&mut self, id: FragmentId) {
        self.failed_fragments.insert(id);
    }

    pub fn has_failed(&self, id: &FragmentId) -> bool {
        self.failed_fragments.contains(id)
    }

    /// Records that `holder` ignored a request from `requested_at` until `timeout_at`.
    pub fn record_timeout(
        &mut self,
        holder: PeerId,
        requested_at: MonotonicTime,
        timeout_at: MonotonicTime,
    ) {
        let delay = self.holder_delays.entry(holder).or_default();
        delay.total += timeout_at.duration_since(requested_at.max(delay.counted_until));
        delay.total = delay.total.min(MAX_HOLDER_DELAY);
        delay.counted_until = delay.counted_until.max(timeout_at);
    }

    pub fn record_fragment(&mut self, holder: PeerId, id: FragmentId, fragment_bytes: usize) {
        if let Some(delay) = self.holder_delays.get_mut(&holder)
            && delay.credited_fragments.insert(id)
        {
            let credit = Duration::from_secs_f64(fragment_bytes as f64 / MIN_HOLDER_BYTES_PER_S);
            delay.total = delay.total.saturating_sub(credit);
        }
    }

    pub fn is_withholding(&self, holder: PeerId) -> bool {
        self.holder_delays.get(&holder).is_some_and(|delay| delay.total >= MAX_HOLDER_DELAY)
    }

    /// Forgets the fragments that a new configuration does not lack, and expired delays.
    pub fn prune_entries(&mut self, is_missing: impl Fn(&FragmentId) -> bool, now: MonotonicTime) {
        self.failed_fragments.retain(is_missing);
        self.holder_delays.retain(|_, delay| {
            delay.credited_fragments.clear();
            now < delay.counted_until + DELAY_LIFETIME
        });
    }
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::{keys::RecordId, vss::MemberIndex};

    use super::*;
    use crate::register::Version;

    #[test]
    fn holder_is_withholding_after_72_s_unless_it_supplies_new_fragments() {
        for (fragment_bytes, is_new, expected) in
            [(1_000, true, true), (200_000, false, true), (200_000, true, false)]
        {
            let (mut history, holder) = (RepairHistory::default(), PeerId(1));
            let to_time = |time_s| MonotonicTime(Duration::from_secs(time_s));
            for time_s in (0..80).step_by(2) {
                assert!(time_s >= 72 || !history.is_withholding(holder));
                let id = FragmentId {
                    record_id: RecordId::from_bytes([1; 32]),
                    version: Version { counter: if is_new { time_s } else { 0 }, random: 0 },
                    member_index: MemberIndex::ALL[0],
                };
                history.record_fragment(holder, id, fragment_bytes);
                for _ in 0..100 {
                    history.record_timeout(holder, to_time(time_s), to_time(time_s + 2));
                }
            }
            assert_eq!(history.is_withholding(holder), expected);
            history.prune_entries(|_| true, to_time(80) + DELAY_LIFETIME);
            assert!(!history.is_withholding(holder));
        }
    }
}
