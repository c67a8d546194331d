//! Passes a running grace period to the restarted and new members of a configuration.

use std::{collections::BTreeMap, time::Duration};

use tiwa_crypto::vss::{MemberIndex, SHARE_COUNT};

use super::{
    ReleaseMessage,
    context::{Context, Position},
    grace::OutageTracker,
};
use crate::{placement::QUORUM, time::MonotonicTime};

/// A seat repeats its report, since a member drops those that arrive before it serves.
const REPORT_COUNT: u32 = 5;
const REPORT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct GraceExchange {
    report_count: u32,
    next_report_at: MonotonicTime,
    /// The latest report of each other member.
    reported_ends_ms: BTreeMap<MemberIndex, u64>,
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

    /// Returns the latest end that 3 members have reported. They can withhold the quorum until then
    /// anyway, so liars gain nothing.
    pub fn add_report(&mut self, from: MemberIndex, end_ms: u64) -> Option<u64> {
        self.reported_ends_ms.insert(from, end_ms);
        let mut ends_ms = Vec::from_iter(self.reported_ends_ms.values().copied());
        ends_ms.sort_unstable();
        ends_ms.into_iter().nth_back(SHARE_COUNT - QUORUM)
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
}
