//! What earlier repairs of a shard have shown, so that an owner and one member cannot make signatures
//! and erasure wait indefinitely for fragments that nobody supplies.

use std::{collections::BTreeMap, time::Duration};

use tiwa_crypto::erasure::PieceCommitment;

use super::FragmentId;
use crate::{directory::PeerId, time::MonotonicTime};

/// The total time for which a holder may leave requests for scarce fragments unanswered.
const MAX_HOLDER_DELAY: Duration = Duration::from_secs(72);
/// A holder that supplies fragments at this rate accumulates no delay.
const MIN_HOLDER_BYTES_PER_S: f64 = 100_000.0;

/// It outlasts configurations, since one member can cause a handoff every 10 s.
#[derive(Default)]
pub(super) struct RepairHistory {
    /// Fragments of carried versions of which under 5 sources had pieces.
    failed_fragments: BTreeMap<FragmentId, PieceCommitment>,
    holder_delays: BTreeMap<PeerId, HolderDelay>,
}

#[derive(Default)]
struct HolderDelay {
    total: Duration,
    /// Concurrent requests count once.
    counted_until: MonotonicTime,
}

impl RepairHistory {
    pub fn record_failure(&mut self, id: FragmentId, commitment: PieceCommitment) {
        self.failed_fragments.insert(id, commitment);
    }

    pub fn has_failed(&self, id: FragmentId, commitment: &PieceCommitment) -> bool {
        self.failed_fragments.get(&id) == Some(commitment)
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

    pub fn record_fragment(&mut self, holder: PeerId, fragment_bytes: usize) {
        if let Some(delay) = self.holder_delays.get_mut(&holder) {
            let credit = Duration::from_secs_f64(fragment_bytes as f64 / MIN_HOLDER_BYTES_PER_S);
            delay.total = delay.total.saturating_sub(credit);
        }
    }

    pub fn is_withholding(&self, holder: PeerId) -> bool {
        self.holder_delays.get(&holder).is_some_and(|delay| delay.total >= MAX_HOLDER_DELAY)
    }

    pub fn retain_entries(
        &mut self,
        is_missing: impl Fn(&FragmentId) -> bool,
        is_member: impl Fn(PeerId) -> bool,
    ) {
        self.failed_fragments.retain(|id, _| is_missing(id));
        self.holder_delays.retain(|&holder, _| is_member(holder));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holder_is_withholding_after_72_s_unless_it_supplies_fragments() {
        for (fragment_bytes, expected) in [(0, true), (1_000, true), (200_000, false)] {
            let (mut history, holder) = (RepairHistory::default(), PeerId(1));
            let to_time = |time_s| MonotonicTime(Duration::from_secs(time_s));
            for time_s in (0..80).step_by(2) {
                assert!(time_s >= 72 || !history.is_withholding(holder));
                history.record_fragment(holder, fragment_bytes);
                for _ in 0..100 {
                    history.record_timeout(holder, to_time(time_s), to_time(time_s + 2));
                }
            }
            assert_eq!(history.is_withholding(holder), expected);
        }
    }
}
