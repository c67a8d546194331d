//! Measures a relay's ring links, for its reports to the directory.

use std::collections::{BTreeMap, VecDeque};

use super::PaddedLink;
use crate::{
    directory::{LinkRate, PeerId, Utilization},
    link::LinkId,
};

const WINDOW_MS: usize = 500;
/// Links are saturated if this share of the cells were not dummies.
const SATURATED_PERCENT: u32 = 94;
/// Above the lowest rate that must last this many windows, or single bursts would raise the rate of a
/// small network.
const SATURATED_WINDOW_COUNT: usize = 4;
/// The other levels use the mean of this many windows, because the load comes in bursts.
const AVERAGED_WINDOW_COUNT: usize = 32;
/// Above this, queues take the slowest 1% of reads past 1.5 s.
const HIGH_PERCENT: u32 = 52;
/// The lowest rate mostly carries cover circuits, which do not come in bursts.
const IDLE_HIGH_PERCENT: u32 = 66;
/// Utilization is low if the next lower step would stay this far under its high mark.
const HYSTERESIS_PERCENT: u32 = 7;
/// A neighbour is slow if it delivers under half its frames in two consecutive periods this long.
const SLOW_PERIOD_MS: usize = 4000;

/// What a relay has observed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkReport {
    /// The rate during the observation.
    pub link_rate: LinkRate,
    /// `None` if the rate fits the load.
    pub utilization: Option<Utilization>,
    /// Neighbours that do not hold the rate.
    pub slow_peers: Vec<PeerId>,
}

/// Time is counted in ticks, so a pause of this peer makes no neighbour look slow.
#[derive(Default)]
pub(super) struct LinkMonitor {
    tick_count: usize,
    capacity_cell_count: usize,
    sent_cell_count: usize,
    /// The utilization of each recent window, newest first.
    percentages: VecDeque<u32>,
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
    pub fn count_sent_frame(&mut self, link_id: LinkId, link: &PaddedLink, cell_count: usize) {
        let counts = self.links.entry(link_id).or_default();
        counts.neighbor = Some(link.neighbor);
        counts.sent_ms += usize::from(link.send_rate.tick_ms);
        self.capacity_cell_count += usize::from(link.send_rate.cells_per_frame);
        self.sent_cell_count += cell_count;
    }

    pub fn count_received_frame(&mut self, link_id: LinkId, rate: LinkRate) {
        self.links.entry(link_id).or_default().received_ms += usize::from(rate.tick_ms);
    }

    /// Returns a report if this tick ends a window.
    pub fn handle_tick(&mut self, link_rate: LinkRate) -> Option<LinkReport> {
        self.tick_count += 1;
        let [window_ticks, period_ticks] = [WINDOW_MS, SLOW_PERIOD_MS]
            .map(|duration_ms| duration_ms / usize::from(link_rate.tick_ms));
        if self.tick_count.is_multiple_of(period_ticks) {
            self.update_slow_peers();
        }
        self.tick_count.is_multiple_of(window_ticks).then(|| LinkReport {
            link_rate,
            utilization: self.end_window(link_rate),
            slow_peers: self.slow_peers.clone(),
        })
    }

    fn update_slow_peers(&mut self) {
        let mut links = std::mem::take(&mut self.links);
        links.retain(|_, counts| {
            10 * counts.sent_ms >= 9 * SLOW_PERIOD_MS && 2 * counts.received_ms < counts.sent_ms
        });
        let previous = self.previous_slow_links.iter();
        self.slow_peers = previous.filter_map(|link_id| links.get(link_id)?.neighbor).collect();
        self.previous_slow_links = links.into_keys().collect();
    }

    fn end_window(&mut self, link_rate: LinkRate) -> Option<Utilization> {
        let capacity = self.capacity_cell_count;
        let percent = (100 * self.sent_cell_count).checked_div(capacity).unwrap_or(0) as u32;
        (self.capacity_cell_count, self.sent_cell_count) = (0, 0);
        self.percentages.push_front(percent);
        self.percentages.truncate(AVERAGED_WINDOW_COUNT);
        let mean_percent = self.percentages.iter().sum::<u32>() / AVERAGED_WINDOW_COUNT as u32;
        let saturated =
            self.percentages.iter().take_while(|&&percent| percent >= SATURATED_PERCENT);
        let is_idle_rate = link_rate == LinkRate::default();
        if saturated.count() >= if is_idle_rate { 1 } else { SATURATED_WINDOW_COUNT } {
            Some(Utilization::Saturated)
        } else if mean_percent >= get_high_percent(link_rate) {
            Some(Utilization::High)
        } else {
            let lower_rate = link_rate.get_next_step(Utilization::Low)?;
            let low_percent = get_high_percent(lower_rate) - HYSTERESIS_PERCENT;
            (self.percentages.len() == AVERAGED_WINDOW_COUNT
                && mean_percent * link_rate.cells_per_s() < low_percent * lower_rate.cells_per_s())
            .then_some(Utilization::Low)
        }
    }
}

fn get_high_percent(link_rate: LinkRate) -> u32 {
    if link_rate == LinkRate::default() { IDLE_HIGH_PERCENT } else { HIGH_PERCENT }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_saturation_is_reported_before_the_load_has_lasted() {
        let link_rate = LinkRate { tick_ms: 100, cells_per_frame: 10 };
        for (cell_count, expected) in [
            (2, [None, Some(Utilization::Low)]),
            (5, [None, None]),
            (8, [None, Some(Utilization::High)]),
            (10, [Some(Utilization::Saturated); 2]),
        ] {
            let mut monitor = LinkMonitor::default();
            let run_tick = |_| {
                monitor.count_sent_frame(
                    LinkId(0),
                    &PaddedLink::symmetric(PeerId(0), link_rate),
                    cell_count,
                );
                monitor.handle_tick(link_rate)
            };
            let reports: Vec<_> = (0..200).filter_map(run_tick).collect();
            assert_eq!(reports[2].utilization, None);
            assert_eq!([reports[3].utilization, reports[39].utilization], expected);
            assert_eq!([reports[0].slow_peers.len(), reports[39].slow_peers.len()], [0, 1]);
        }
    }
}
