//! Detects that the core's machines or their networks do not sustain the link rate.
//!
//! A padded link sends at its rate whatever the load, so refusing operations does not relieve a
//! machine that drops packets. Only a lower rate does. See `journal/delivered-capacity.md`.

use std::collections::BTreeMap;

use super::{CircuitDirection, PaddedLink};
use crate::{directory::LinkRate, link::LinkId};

/// A link is congested if it delivers under this share of its frames. Random loss is far lower.
const CONGESTED_PERCENT: usize = 80;
/// The core is congested if one link in this many is. Fewer relays are replaced instead.
const LINKS_PER_CONGESTED_LINK: usize = 3;
/// The same, while a lower rate would cost little. A sixth of the relays delay most reads.
const LINKS_PER_CONGESTED_LINK_WITH_ROOM: usize = 6;
/// That is so if under this share of the frames' capacity is used.
const ROOM_PERCENT: usize = 40;
/// If more is used, a lower rate would not carry the load.
const MAX_USED_PERCENT: usize = 55;
/// That must hold in this many consecutive windows, which a relay's failure or one pause cannot cause.
const CONGESTED_WINDOW_COUNT: u32 = 6;

/// Leaves' links do not count, since anyone can run leaves that drop frames.
#[derive(Default)]
pub(super) struct CoreCongestion {
    /// The ticks of the sent and of the received frames in this window, added up in ms.
    frame_times: BTreeMap<LinkId, [usize; 2]>,
    /// The used part and the capacity of the frames that were sent in this window.
    frame_usage: [usize; 2],
    congested_window_count: u32,
}

impl CoreCongestion {
    pub fn count_sent_frame(&mut self, link_id: LinkId, link: &PaddedLink) {
        if link.circuits == CircuitDirection::Both {
            self.frame_times.entry(link_id).or_default()[0] += usize::from(link.send_rate.tick_ms);
        }
    }

    /// `used` and `capacity` have the same unit.
    pub fn count_frame_usage(&mut self, link: &PaddedLink, used: usize, capacity: usize) {
        if link.circuits == CircuitDirection::Both {
            self.frame_usage = [self.frame_usage[0] + used, self.frame_usage[1] + capacity];
        }
    }

    pub fn count_received_frame(&mut self, link_id: LinkId, rate: LinkRate) {
        if let Some([_, received_ms]) = self.frame_times.get_mut(&link_id) {
            *received_ms += usize::from(rate.tick_ms);
        }
    }

    /// Returns whether the relay votes for a lower rate, because congestion has lasted or it
    /// `is_missing_ticks`. A silent link shows a failure, and not congestion.
    pub fn end_window(&mut self, is_missing_ticks: bool) -> bool {
        self.frame_times.retain(|_, [sent_ms, _]| *sent_ms > 0);
        let link_count = self.frame_times.len();
        let congested_count = (self.frame_times.values_mut().map(std::mem::take))
            .filter(|&[sent_ms, received_ms]| {
                received_ms > 0 && 100 * received_ms < CONGESTED_PERCENT * sent_ms
            })
            .count();
        let [used, capacity] = std::mem::take(&mut self.frame_usage);
        let factor = match 100 * used < ROOM_PERCENT * capacity {
            true => LINKS_PER_CONGESTED_LINK_WITH_ROOM,
            false => LINKS_PER_CONGESTED_LINK,
        };
        let is_congested = factor * congested_count >= link_count.max(1);
        self.congested_window_count =
            if is_congested { self.congested_window_count + 1 } else { 0 };
        (is_missing_ticks || self.congested_window_count >= CONGESTED_WINDOW_COUNT)
            && 100 * used <= MAX_USED_PERCENT * capacity
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::PeerId;

    /// Of 6 links, `affected_count` deliver `delivered_count` of 10 frames in each of 10 windows.
    fn count_congested_windows(
        circuits: CircuitDirection,
        affected_count: u64,
        delivered_count: usize,
        used_percent: usize,
    ) -> usize {
        let (mut congestion, rate) = (CoreCongestion::default(), LinkRate::default());
        let link = PaddedLink { circuits, ..PaddedLink::symmetric(PeerId(0), rate) };
        let run_window = |_: &usize| {
            for link_index in 0..6 {
                for frame_index in 0..10 {
                    congestion.count_sent_frame(LinkId(link_index), &link);
                    congestion.count_frame_usage(&link, used_percent, 100);
                    if link_index >= affected_count || frame_index < delivered_count {
                        congestion.count_received_frame(LinkId(link_index), rate);
                    }
                }
            }
            congestion.end_window(false)
        };
        (0..10).filter(run_window).count()
    }

    #[test]
    fn only_lasting_heavy_loss_on_enough_core_links_is_congestion() {
        assert_eq!(count_congested_windows(CircuitDirection::Both, 2, 7, 50), 5);
        assert_eq!(count_congested_windows(CircuitDirection::Both, 6, 7, 60), 0);
        assert_eq!(count_congested_windows(CircuitDirection::Both, 1, 7, 50), 0);
        assert_eq!(count_congested_windows(CircuitDirection::Both, 1, 7, 30), 5);
        assert_eq!(count_congested_windows(CircuitDirection::Both, 6, 9, 30), 0);
        assert_eq!(count_congested_windows(CircuitDirection::Both, 3, 0, 30), 0);
        assert_eq!(count_congested_windows(CircuitDirection::Outbound, 6, 5, 30), 0);
    }
}
