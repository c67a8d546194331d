//! When a member without a quorum stops serving, so that its seal can outlast it, and when it resumes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::vss::THRESHOLD;

use super::statements::{FINALIZATION_QUORUM, MAX_STATEMENT_COUNT};
use crate::{
    directory::PeerId, handoff::context::RetryTimer, placement::QUORUM, time::MonotonicTime,
};

const CANCEL_RETRY_STEP: Duration = Duration::from_millis(500);

#[derive(Default)]
enum Phase {
    #[default]
    Serving,
    /// Its latest statement is its witnesses' to finalize.
    Suspended,
    /// The quorum has returned, and it asks the witnesses of every open statement to cancel.
    Cancelling(RetryTimer),
}

#[derive(Default)]
pub(super) struct Suspension {
    phase: Phase,
    /// For the sequence number of each open statement, the witnesses that have not cancelled it.
    open: BTreeMap<u32, BTreeSet<PeerId>>,
    statement_count: u32,
}

impl Suspension {
    pub fn is_serving(&self) -> bool {
        matches!(self.phase, Phase::Serving)
    }

    /// Suspends, and returns the sequence number of the statement for `witnesses`, if one is needed.
    ///
    /// A statement that some witnesses have cancelled may never be finalized, so it needs a successor.
    pub fn suspend(&mut self, witnesses: BTreeSet<PeerId>) -> Option<u32> {
        if matches!(self.phase, Phase::Suspended)
            || witnesses.len() < QUORUM
            || self.statement_count == MAX_STATEMENT_COUNT
        {
            return None;
        }
        let sequence = self.statement_count;
        (self.phase, self.statement_count) = (Phase::Suspended, sequence + 1);
        self.open.insert(sequence, witnesses);
        Some(sequence)
    }

    /// Returns each witness and sequence number to request a cancellation of. The caller has a quorum.
    pub fn poll_cancellations(&mut self, now: MonotonicTime) -> Vec<(PeerId, u32)> {
        if matches!(self.phase, Phase::Suspended) {
            self.phase = Phase::Cancelling(RetryTimer::default());
        }
        let Phase::Cancelling(timer) = &mut self.phase else { return Vec::new() };
        let is_due = timer.start_attempt(CANCEL_RETRY_STEP, now);
        let open = self.open.iter().filter(|_| is_due);
        open.flat_map(|(&sequence, it)| it.iter().map(move |&id| (id, sequence))).collect()
    }

    pub fn record_cancellation(&mut self, witness: PeerId, sequence: u32) {
        let Some(awaited) = self.open.get_mut(&sequence) else { return };
        awaited.remove(&witness);
        if awaited.len() <= FINALIZATION_QUORUM - THRESHOLD {
            self.open.remove(&sequence);
        }
    }

    /// Whether the member is suspended, although none of its statements can ever count as a seal.
    pub fn may_resume(&self) -> bool {
        !self.is_serving() && self.open.is_empty()
    }

    pub fn resume(&mut self) {
        self.phase = Phase::Serving;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_peers(range: std::ops::Range<u32>) -> BTreeSet<PeerId> {
        range.map(PeerId).collect()
    }

    #[test]
    fn member_resumes_only_after_8_witnesses_of_every_statement_have_cancelled_it() {
        let (mut suspension, now) = (Suspension::default(), MonotonicTime::default());
        assert_eq!(suspension.suspend(list_peers(0..6)), None);
        assert_eq!(suspension.suspend(list_peers(0..9)), Some(0));
        assert_eq!(suspension.suspend(list_peers(0..9)), None);
        assert_eq!(suspension.poll_cancellations(now).len(), 9);
        assert_eq!(suspension.suspend(list_peers(2..11)), Some(1));
        assert_eq!(suspension.poll_cancellations(now).len(), 18);
        // Statement 0 gets 7 cancellations of its witnesses, each twice, and 2 of other peers.
        for witness in [list_peers(2..11), list_peers(2..11)].into_iter().flatten() {
            (0..2).for_each(|sequence| suspension.record_cancellation(witness, sequence));
        }
        assert!(!suspension.may_resume());
        suspension.record_cancellation(PeerId(0), 0);
        assert!(suspension.may_resume());
    }
}
