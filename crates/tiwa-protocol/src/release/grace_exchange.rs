//! Passes a running grace period, and the budget that is already used, to the members of a
//! configuration that are new, have restarted or were paused.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::vss::{MemberIndex, SHARE_COUNT};

use super::{
    ReleaseMessage,
    context::{Context, Position},
    grace::OutageTracker,
    service_history::BUDGET_SAMPLE_COUNT,
};
use crate::{placement::QUORUM, time::MonotonicTime};

/// A seat repeats its report, since a member drops those that arrive before it serves.
const REPORT_COUNT: u32 = 5;
const REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// A member believes what this many others report. They could block every check-in, or withhold the
/// quorum, so liars gain nothing.
const WITNESS_COUNT: usize = SHARE_COUNT - QUORUM + 1;

#[derive(Default)]
pub(super) struct GraceExchange {
    report_count: u32,
    next_report_at: MonotonicTime,
    /// The latest report of each other member.
    reported_ends_ms: BTreeMap<MemberIndex, u64>,
    next_service_report_at: MonotonicTime,
    /// The latest service samples of each other member.
    reported_samples: BTreeMap<MemberIndex, BTreeSet<u64>>,
}

impl GraceExchange {
    /// Reports the end of this member's grace period during the first seconds of its seat.
    pub fn send_reports(
        &mut self,
        context: &mut Context,
        position: &Position,
        outages: &OutageTracker,
    ) {
        if self.report_count == REPORT_COUNT || context.now < self.next_report_at {
            return;
        }
        self.report_count += 1;
        self.next_report_at = context.now + REPORT_INTERVAL;
        let Some(end_ms) = outages.get_grace_end_ms(context.time_ms) else { return };
        position.broadcast_message(context.outbox, ReleaseMessage::GraceEnd(end_ms));
    }

    /// Returns the latest end that 3 members have reported.
    pub fn add_report(&mut self, from: MemberIndex, end_ms: u64) -> Option<u64> {
        self.reported_ends_ms.insert(from, end_ms);
        let mut ends_ms = Vec::from_iter(self.reported_ends_ms.values().copied());
        ends_ms.sort_unstable();
        ends_ms.into_iter().nth_back(WITNESS_COUNT - 1)
    }

    /// Reports when the shard has served. The seat calls this while it has an overdue release.
    pub fn report_service(
        &mut self,
        context: &mut Context,
        position: &Position,
        outages: &OutageTracker,
    ) {
        if context.now >= self.next_service_report_at {
            self.next_service_report_at = context.now + REPORT_INTERVAL;
            let samples = outages.service_history.list_certain_samples();
            position.broadcast_message(context.outbox, ReleaseMessage::Service(samples));
        }
    }

    /// Returns those of `times_ms` that 3 members have reported.
    pub fn add_service_report(&mut self, from: MemberIndex, times_ms: Vec<u64>) -> BTreeSet<u64> {
        let mut times_ms = BTreeSet::from_iter(times_ms.into_iter().take(BUDGET_SAMPLE_COUNT));
        self.reported_samples.insert(from, times_ms.clone());
        times_ms.retain(|time_ms| {
            let reports = self.reported_samples.values();
            reports.filter(|samples| samples.contains(time_ms)).count() >= WITNESS_COUNT
        });
        times_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_members_cannot_start_or_extend_a_grace_period() {
        let mut exchange = GraceExchange::default();
        let reports = [(0, u64::MAX), (0, u64::MAX), (1, u64::MAX), (2, 7), (3, 5)];
        let ends_ms =
            reports.map(|(index, end_ms)| exchange.add_report(MemberIndex::ALL[index], end_ms));
        assert_eq!(ends_ms, [None, None, None, Some(7), Some(7)]);
    }

    #[test]
    fn two_members_can_neither_use_up_the_budget_nor_hide_service() {
        let mut exchange = GraceExchange::default();
        let reports = [(0, vec![1, 1, 2]), (0, vec![1, 2]), (1, vec![1, 2]), (2, vec![2, 3])];
        let samples = reports.map(|(index, times_ms)| {
            Vec::from_iter(exchange.add_service_report(MemberIndex::ALL[index], times_ms))
        });
        assert_eq!(samples, [vec![], vec![], vec![], vec![2]]);
    }
}
