//! Measures a relay's ticks and padded links, for its reports to the directory.

use std::collections::BTreeMap;

use super::{PaddedLink, core_congestion::CoreCongestion};
use crate::{
    directory::{LinkRate, PeerId},
    link::LinkId,
    time::MonotonicTime,
};

const WINDOW_MS: usize = 500;
/// A window is late if its ticks took this share of their time, so that a fifth were missed.
const LATE_WINDOW_PERCENT: usize = 125;
/// A relay misses ticks if this many consecutive windows were late, which one pause cannot cause.
const LATE_WINDOW_COUNT: u32 = 4;
/// A neighbour is slow if it delivers under [`SLOW_PERCENT`] of its frames in two consecutive periods
/// this long.
const SLOW_PERIOD_MS: usize = 4000;
/// Core links are about three quarters full at peak load, so their queues grow without bound below this.
const SLOW_PERCENT: usize = 75;

/// What a relay has observed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkReport {
    /// The rate during the observation.
    pub link_rate: LinkRate,
    /// Whether the relay persistently misses its own ticks, or many frames of other relays.
    pub is_missing_ticks: bool,
    /// Neighbours that do not hold the rate.
    pub slow_peers: Vec<PeerId>,
}

/// Time is counted in ticks, so a pause of this peer makes no neighbour look slow.
#[derive(Default)]
pub(super) struct LinkMonitor {
    tick_count: usize,
    window_ended_at: Option<MonotonicTime>,
    late_window_count: u32,
    pub congestion: CoreCongestion,
    links: BTreeMap<LinkId, FrameCounts>,
    previous_slow_links: Vec<LinkId>,
    slow_peers: Vec<PeerId>,
}

#[derive(Default)]
struct FrameCounts {
    neighbor: Option<PeerId>,
    /// The ticks of the frames, added up.
    sent_ms: usize,
    received_ms: usize,
}

impl LinkMonitor {
    pub fn count_sent_frame(&mut self, link_id: LinkId, link: &PaddedLink) {
        self.congestion.count_sent_frame(link_id, link);
        let counts = self.links.entry(link_id).or_default();
        counts.neighbor = Some(link.neighbor);
        counts.sent_ms += usize::from(link.send_rate.tick_ms);
    }

    pub fn count_received_frame(&mut self, link_id: LinkId, rate: LinkRate) {
        self.congestion.count_received_frame(link_id, rate);
        self.links.entry(link_id).or_default().received_ms += usize::from(rate.tick_ms);
    }

    /// Returns a report if this tick ends a window.
    pub fn handle_tick(&mut self, link_rate: LinkRate, now: MonotonicTime) -> Option<LinkReport> {
        self.tick_count += 1;
        let [window_ticks, period_ticks] = [WINDOW_MS, SLOW_PERIOD_MS]
            .map(|duration_ms| duration_ms / usize::from(link_rate.tick_ms));
        if self.tick_count.is_multiple_of(period_ticks) {
            self.update_slow_peers();
        }
        self.tick_count.is_multiple_of(window_ticks).then(|| LinkReport {
            link_rate,
            is_missing_ticks: {
                let is_late = self.end_window(now);
                self.congestion.end_window(is_late)
            },
            slow_peers: self.slow_peers.clone(),
        })
    }

    fn update_slow_peers(&mut self) {
        let mut links = std::mem::take(&mut self.links);
        let link_count = links.len();
        links.retain(|_, counts| {
            10 * counts.sent_ms >= 9 * SLOW_PERIOD_MS
                && 100 * counts.received_ms < SLOW_PERCENT * counts.sent_ms
        });
        // The fault is otherwise this relay's, or the whole network's.
        if 2 * links.len() > link_count + 1 {
            links.clear();
        }
        let previous = self.previous_slow_links.iter();
        self.slow_peers = previous.filter_map(|link_id| links.get(link_id)?.neighbor).collect();
        self.previous_slow_links = links.into_keys().collect();
    }

    /// Returns whether the relay misses ticks.
    fn end_window(&mut self, now: MonotonicTime) -> bool {
        let started_at = self.window_ended_at.replace(now).unwrap_or(now);
        let elapsed_ms = now.duration_since(started_at).as_millis() as usize;
        let is_late = 100 * elapsed_ms >= LATE_WINDOW_PERCENT * WINDOW_MS;
        self.late_window_count = if is_late { self.late_window_count + 1 } else { 0 };
        self.late_window_count >= LATE_WINDOW_COUNT
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Runs 200 ticks on a link that receives nothing. `get_time_ms` returns the time of a tick.
    fn run_ticks(get_time_ms: fn(u64) -> u64) -> Vec<LinkReport> {
        let link_rate = LinkRate { tick_ms: 100, cells_per_frame: 10 };
        let mut monitor = LinkMonitor::default();
        let run_tick = |index| {
            monitor.count_sent_frame(LinkId(0), &PaddedLink::symmetric(PeerId(0), link_rate));
            monitor.handle_tick(link_rate, MonotonicTime(Duration::from_millis(get_time_ms(index))))
        };
        (0..200).filter_map(run_tick).collect()
    }

    #[test]
    fn lasting_delay_counts_as_missed_ticks_and_one_pause_does_not() {
        let count_reports = |get_time_ms| {
            run_ticks(get_time_ms).iter().filter(|report| report.is_missing_ticks).count()
        };
        assert_eq!(count_reports(|index| 110 * index), 0);
        assert_eq!(count_reports(|index| 100 * index + index / 100 * 9000), 0);
        assert_eq!(count_reports(|index| 130 * index), 36);
    }

    #[test]
    fn neighbour_that_misses_a_third_of_its_frames_is_slow_but_not_with_a_fifth() {
        let link_rate = LinkRate { tick_ms: 100, cells_per_frame: 10 };
        for (period, expected_count) in [(3, 1), (5, 0)] {
            let mut monitor = LinkMonitor::default();
            let run_tick = |index: u64| {
                monitor.count_sent_frame(LinkId(0), &PaddedLink::symmetric(PeerId(0), link_rate));
                if !index.is_multiple_of(period) {
                    monitor.count_received_frame(LinkId(0), link_rate);
                }
                monitor.handle_tick(link_rate, MonotonicTime(Duration::from_millis(100 * index)))
            };
            let report = (0..200).filter_map(run_tick).last().unwrap();
            assert_eq!(report.slow_peers.len(), expected_count);
        }
    }

    #[test]
    fn silent_neighbour_is_reported_once_that_has_lasted() {
        let reports = run_ticks(|index| 100 * index);
        assert_eq!([reports[0].slow_peers.len(), reports[39].slow_peers.len()], [0, 1]);
    }
}
