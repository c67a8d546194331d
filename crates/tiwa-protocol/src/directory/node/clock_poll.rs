//! One request for the other authorities' clocks, and order statistics of the replies.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::Digest;

use super::{Message, context::Context};
use crate::{
    directory::PeerId,
    time::{MAX_CLOCK_OFFSET_MS, MonotonicTime},
};

/// An authority's clocks, in Unix milliseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReport {
    /// `None` until the authority has synchronized after its start.
    pub network_time_ms: Option<u64>,
    /// The operating system's time.
    pub wall_time_ms: u64,
    /// A lower bound of the true time, or 0 if the authority has none.
    pub min_time_ms: u64,
}

pub(super) struct ClockPoll {
    pub nonce: Digest,
    pub started_at: MonotonicTime,
    /// Each authority's first report, and when it arrived.
    reports: BTreeMap<PeerId, (ClockReport, MonotonicTime)>,
}

impl ClockPoll {
    pub fn start(context: &mut Context) -> Self {
        let nonce = context.generate_nonce();
        let poll = Self { nonce, started_at: context.now, reports: BTreeMap::new() };
        poll.send_requests(context, |_| true);
        poll
    }

    /// Asks the selected authorities that have not answered.
    pub fn send_requests(&self, context: &mut Context, is_selected: impl Fn(PeerId) -> bool) {
        let (directory, own_id) = (context.directory.clone(), context.get_own_peer_id());
        let peer_ids = (directory.get_authorities().members.keys().copied())
            .filter(|&id| Some(id) != own_id && !self.reports.contains_key(&id) && is_selected(id));
        context.send_to_peers(peer_ids, Message::ClockRequest(self.nonce));
    }

    pub fn insert_report(
        &mut self,
        sender: PeerId,
        nonce: Digest,
        report: ClockReport,
        now: MonotonicTime,
    ) {
        if nonce == self.nonce {
            self.reports.entry(sender).or_insert((report, now));
        }
    }

    /// Returns the most by which a reported time is behind its sender's clock.
    pub fn get_max_delay_ms(&self) -> u64 {
        let delays = self.reports.values().map(|(_, time)| time.duration_since(self.started_at));
        delays.max().unwrap_or_default().as_millis() as u64
    }

    /// Returns `own_time_ms` and the selected time of each report, extrapolated to `now`.
    pub fn collect_times(
        &self,
        own_time_ms: Option<u64>,
        select_time: impl Fn(&ClockReport) -> Option<u64>,
        now: MonotonicTime,
    ) -> SortedTimes {
        let reported = self.reports.values().filter_map(|(report, received_at)| {
            let age_ms = now.duration_since(*received_at).as_millis() as u64;
            Some(select_time(report)?.saturating_add(age_ms))
        });
        let mut times_ms: Vec<_> = reported.chain(own_time_ms).collect();
        times_ms.sort_unstable();
        SortedTimes(times_ms)
    }
}

/// Unix milliseconds, in ascending order.
pub(super) struct SortedTimes(Vec<u64>);

impl SortedTimes {
    pub fn count_times(&self) -> usize {
        self.0.len()
    }

    /// `rank` starts at 1.
    pub fn get_nth_earliest(&self, rank: usize) -> Option<u64> {
        self.0.get(rank.checked_sub(1)?).copied()
    }

    /// `rank` starts at 1.
    pub fn get_nth_latest(&self, rank: usize) -> Option<u64> {
        self.0.get(self.0.len().checked_sub(rank)?).copied()
    }

    pub fn iter_times_after(&self, min_time_ms: u64) -> impl Iterator<Item = u64> {
        self.0.iter().copied().filter(move |&time_ms| time_ms > min_time_ms)
    }

    /// Returns the latest `count` times that are within [`MAX_CLOCK_OFFSET_MS`] of each other.
    pub fn find_agreement(&self, count: usize) -> Option<&[u64]> {
        self.0.windows(count).rfind(|times| times[count - 1] - times[0] <= MAX_CLOCK_OFFSET_MS)
    }

    pub fn find_agreed_median(&self, count: usize) -> Option<u64> {
        self.find_agreement(count).map(|times| times[count / 2])
    }
}
