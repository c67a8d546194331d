//! Judges a relay's linked relays and standbys by how soon they acknowledge its frames.
//!
//! That delay covers the path, the neighbour's input queue and its late ticks. It also covers this
//! relay's own, so each link is compared with the median of the links to other relays. A fault of this
//! relay, or of the whole network, therefore accuses nobody. See `journal/slow-and-failed-relays.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use crate::{
    directory::{Directory, PeerId},
    link::{LinkId, LinkPurpose},
    time::MonotonicTime,
};

const WINDOW: Duration = Duration::from_secs(1);
/// A neighbour is slow from this many late windows among the last [`HISTORY_WINDOW_COUNT`], which no
/// single pause causes, until under [`RECOVERED_WINDOW_COUNT`] are left.
const SLOW_WINDOW_COUNT: u32 = 4;
const RECOVERED_WINDOW_COUNT: u32 = 3;
const HISTORY_WINDOW_COUNT: u32 = 10;
/// A window is late if its mean delay exceeds the median link's by this much. It bounds the distance
/// of a relay from the others.
const MAX_EXTRA_DELAY_MS: f64 = 100.0;
/// It is also late if its standard deviation is twice the median link's, and exceeds that by this much
/// and by this share of a tick, to which delays are rounded.
const MIN_EXTRA_DEVIATION_MS: f64 = 10.0;
const MIN_EXTRA_DEVIATION_TICKS: f64 = 0.6;
/// Both margins grow by this multiple of the share of the core that is already demoted. Where many
/// machines are slow, a replacement is little better.
const MARGIN_GROWTH: f64 = 15.0;
/// A neighbour is stalled after this long without a new acknowledgement, but not before
/// [`STALL_TICK_COUNT`] ticks, or [`STALL_DEVIATION_COUNT`] of the median link's standard deviations.
const STALL_TIMEOUT: Duration = Duration::from_millis(400);
const STALL_TICK_COUNT: u32 = 4;
const STALL_DEVIATION_COUNT: f64 = 8.0;
/// It is also stalled while its delay exceeds the median link's by this multiple of that timeout, as
/// behind a saturated uplink. A retry on another path is then faster.
const STALL_DELAY_FACTOR: u32 = 2;
/// Replaces that timeout until the first acknowledgement. It covers an epoch's flooding and a handshake.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A longer time between two ticks is a pause of this relay, and counts only as this many ticks.
const MAX_TICKS_PER_STEP: u32 = 3;
/// Bounds the state of a link that acknowledges nothing.
const MAX_UNACKNOWLEDGED_FRAMES: usize = 512;

/// The packets of one direction of a padded link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkProgress {
    /// The number of packets that this end has sent.
    pub sent_count: u64,
    /// The highest packet number that the other end has acknowledged, plus 1.
    pub acknowledged_end: u64,
}

/// The neighbours that a relay reports to the authorities, in ID order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NeighborReport {
    /// Those whose delay is persistently high or uneven.
    pub slow_peers: Vec<PeerId>,
    /// Those that have stopped acknowledging.
    pub stalled_peers: Vec<PeerId>,
}

/// The delays of a relay's links to other relays and to standbys.
#[derive(Default)]
pub struct NeighborMonitor {
    neighbors: BTreeMap<PeerId, Neighbor>,
    tick: Duration,
    demoted_share: f64,
    ticked_at: MonotonicTime,
    window_end: MonotonicTime,
    median_delay: Duration,
    median_deviation_ms: f64,
    report: NeighborReport,
}

#[derive(Default)]
struct Neighbor {
    is_relay: bool,
    link_id: Option<LinkId>,
    /// The first packet number and the send time of each frame of which nothing is acknowledged.
    frames: VecDeque<(u64, MonotonicTime)>,
    progress: LinkProgress,
    has_acknowledged: bool,
    /// The time since the last new acknowledgement.
    silence: Duration,
    /// The latest sample.
    delay: Duration,
    delays: DelayStatistics,
    /// Bit 0 is set if the latest window was late, bit 1 for the one before, and so on.
    late_windows: u16,
    is_slow: bool,
}

#[derive(Clone, Copy, Default)]
struct DelayStatistics {
    sample_count: f64,
    sum_ms: f64,
    square_sum: f64,
}

impl DelayStatistics {
    fn add_sample(&mut self, delay: Duration) {
        let delay_ms = 1000.0 * delay.as_secs_f64();
        self.sample_count += 1.0;
        self.sum_ms += delay_ms;
        self.square_sum += delay_ms * delay_ms;
    }

    /// Returns the mean and the standard deviation in ms, unless there is no sample.
    fn summarize_samples(self) -> Option<[f64; 2]> {
        let mean_ms = Some(self.sum_ms / self.sample_count).filter(|it| it.is_finite())?;
        Some([mean_ms, (self.square_sum / self.sample_count - mean_ms * mean_ms).max(0.0).sqrt()])
    }
}

impl NeighborMonitor {
    /// Watches the neighbours that `directory` gives to `own_id`. Only a relay has any.
    pub fn handle_directory(&mut self, directory: &Directory, own_id: Option<PeerId>) {
        let neighbors = own_id.filter(|_| !crate::experiment::is_enabled("no-monitor")).into_iter().flat_map(|id| directory.list_monitored_peers(id));
        let tick = Duration::from_millis(directory.link_rate().tick_ms.into());
        self.set_neighbors(neighbors.map(|id| (id, !directory.is_standby_relay(id))), tick);
        if !self.neighbors.is_empty() {
            self.demoted_share = directory.compute_demoted_share();
        }
    }

    /// Takes each neighbour, and whether it is a relay. A change of that replaces its link.
    fn set_neighbors(&mut self, neighbors: impl Iterator<Item = (PeerId, bool)>, tick: Duration) {
        let mut previous = std::mem::take(&mut self.neighbors);
        for (peer_id, is_relay) in neighbors {
            let neighbor = previous.remove(&peer_id).filter(|it| it.is_relay == is_relay);
            self.neighbors
                .insert(peer_id, neighbor.unwrap_or(Neighbor { is_relay, ..<_>::default() }));
        }
        self.tick = tick;
    }

    /// Records that the link to `peer_id` has reached `progress` with its frame for `now`.
    pub fn record_frame(
        &mut self,
        (peer_id, purpose): (PeerId, LinkPurpose),
        link_id: LinkId,
        progress: LinkProgress,
        now: MonotonicTime,
    ) {
        // The link of a neighbour's former role stays open for a while.
        let is_current = |it: &&mut Neighbor| it.is_relay == (purpose == LinkPurpose::Core);
        let Some(neighbor) = self.neighbors.get_mut(&peer_id).filter(is_current) else { return };
        if neighbor.link_id.replace(link_id) != Some(link_id) {
            (neighbor.frames, neighbor.progress) = Default::default();
        }
        let previous = std::mem::replace(&mut neighbor.progress, progress);
        if progress.acknowledged_end > previous.acknowledged_end {
            (neighbor.silence, neighbor.has_acknowledged) = (Duration::ZERO, true);
        }
        let frames = &mut neighbor.frames;
        while frames.pop_front_if(|frame| frame.0 < progress.acknowledged_end).is_some() {}
        if progress.sent_count > previous.sent_count && frames.len() < MAX_UNACKNOWLEDGED_FRAMES {
            frames.push_back((previous.sent_count, now));
        }
        // One sample a tick weights a gap by its length, as the circuits that wait in it do.
        if let Some(&(_, sent_at)) = frames.front().filter(|_| progress.acknowledged_end > 0) {
            neighbor.delay = now.duration_since(sent_at);
            neighbor.delays.add_sample(neighbor.delay);
        }
    }

    /// Follows the frames of a tick. Returns the report if it has changed.
    pub fn handle_tick(&mut self, now: MonotonicTime) -> Option<&NeighborReport> {
        let elapsed = now.duration_since(std::mem::replace(&mut self.ticked_at, now));
        if now >= self.window_end {
            self.window_end = now + WINDOW;
            self.end_window();
        }
        let timeout =
            Duration::from_secs_f64(STALL_DEVIATION_COUNT * self.median_deviation_ms / 1e3)
                .max(STALL_TIMEOUT)
                .max(STALL_TICK_COUNT * self.tick);
        let (mut report, mut stalled_relay_count) = (NeighborReport::default(), 0);
        for (&peer_id, neighbor) in &mut self.neighbors {
            if neighbor.silence >= if neighbor.has_acknowledged { timeout } else { CONNECT_TIMEOUT }
                || neighbor.delay >= self.median_delay + STALL_DELAY_FACTOR * timeout
            {
                report.stalled_peers.push(peer_id);
                stalled_relay_count += usize::from(neighbor.is_relay);
            }
            report.slow_peers.extend(neighbor.is_slow.then_some(peer_id));
            neighbor.silence += elapsed.min(MAX_TICKS_PER_STEP * self.tick);
        }
        if 2 * stalled_relay_count > self.neighbors.values().filter(|it| it.is_relay).count() {
            report.stalled_peers.clear();
        }
        (report != self.report).then(|| {
            self.report = report;
            &self.report
        })
    }

    /// Returns the latest report.
    pub fn get_report(&self) -> &NeighborReport {
        &self.report
    }

    /// Lists the stalled peers that are relays. Circuits to a stalled member have no other path.
    pub fn list_stalled_relays(&self) -> Vec<PeerId> {
        let is_relay = |peer_id: &PeerId| self.neighbors.get(peer_id).is_some_and(|it| it.is_relay);
        self.report.stalled_peers.iter().copied().filter(is_relay).filter(|_| !crate::experiment::is_enabled("no-fail-fast")).collect()
    }

    fn end_window(&mut self) {
        let relays = self.neighbors.values().filter(|neighbor| neighbor.is_relay);
        let mut summaries = Vec::from_iter(relays.filter_map(|it| it.delays.summarize_samples()));
        let [median_ms, median_deviation_ms] = [0, 1].map(|index| {
            summaries.sort_unstable_by(|left, right| left[index].total_cmp(&right[index]));
            summaries.get(summaries.len() / 2).map_or(0.0, |summary| summary[index])
        });
        self.median_delay = Duration::from_secs_f64(median_ms / 1e3);
        self.median_deviation_ms = median_deviation_ms;
        let margin_factor = 1.0 + MARGIN_GROWTH * self.demoted_share;
        let max_deviation_ms = median_deviation_ms
            + margin_factor
                * (MIN_EXTRA_DEVIATION_TICKS * 1e3 * self.tick.as_secs_f64())
                    .max(MIN_EXTRA_DEVIATION_MS)
                    .max(median_deviation_ms);
        for neighbor in self.neighbors.values_mut() {
            let summary = std::mem::take(&mut neighbor.delays).summarize_samples();
            let is_late = summary.is_some_and(|[mean_ms, deviation_ms]| {
                mean_ms > median_ms + margin_factor * MAX_EXTRA_DELAY_MS
                    || deviation_ms > max_deviation_ms
            });
            // The rest of a stall is one event, however long it lasts.
            let is_counted = is_late && !summaries.is_empty() && neighbor.silence < WINDOW;
            neighbor.late_windows = neighbor.late_windows << 1 | u16::from(is_counted);
            let late_count = (neighbor.late_windows % (1 << HISTORY_WINDOW_COUNT)).count_ones();
            neighbor.is_slow = late_count
                >= if neighbor.is_slow { RECOVERED_WINDOW_COUNT } else { SLOW_WINDOW_COUNT };
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const TICK_MS: u64 = 10;

    /// Returns whether the process runs in each ms, if it is suspended for `stall_percent` of the time
    /// in slices of 10 to 100 ms.
    fn generate_schedule(stall_percent: u64, seed: u64) -> Vec<bool> {
        let (mut rng, mut schedule) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
        while schedule.len() < 40_000 {
            let is_running = rng.random_range(0..100) >= stall_percent;
            schedule.extend(std::iter::repeat_n(is_running, rng.random_range(10..=100)));
        }
        schedule
    }

    /// Runs 6 links for 30 s. Each direction takes half of a link's round trip, plus up to 10 ms.
    /// `is_running` takes a peer, which is 6 for this relay, and a time. Returns each changed report.
    fn run_links(
        round_trips_ms: [u64; 6],
        is_running: impl Fn(usize, u64) -> bool,
    ) -> Vec<(u64, NeighborReport)> {
        let (mut monitor, mut rng) = (NeighborMonitor::default(), ChaCha8Rng::seed_from_u64(1));
        monitor.set_neighbors((0..6).map(|id| (PeerId(id), true)), Duration::from_millis(TICK_MS));
        let (mut arrivals, mut reports) = ([const { Vec::new() }; 6], Vec::new());
        let mut acknowledged_ends = [0; 6];
        let tick_times = (0..30_000).step_by(TICK_MS as usize).filter(|&ms| is_running(6, ms));
        for (sent_count, time_ms) in (1..).zip(tick_times) {
            let now = MonotonicTime(Duration::from_millis(time_ms));
            for (index, arrivals) in arrivals.iter_mut().enumerate() {
                let mut draw_delay_ms = || round_trips_ms[index] / 2 + rng.random_range(0..=10);
                let mut ticks = ((time_ms + draw_delay_ms()).next_multiple_of(TICK_MS)..35_000)
                    .step_by(TICK_MS as usize);
                let answered_ms = ticks.find(|&ms| is_running(index, ms));
                arrivals.extend(answered_ms.map(|ms| (ms + draw_delay_ms(), sent_count)));
                let arrived = arrivals.extract_if(.., |arrival| arrival.0 <= time_ms);
                let acknowledged_end = &mut acknowledged_ends[index];
                *acknowledged_end = arrived.map(|it| it.1).fold(*acknowledged_end, u64::max);
                let progress = LinkProgress { sent_count, acknowledged_end: *acknowledged_end };
                monitor.record_frame(
                    (PeerId(index as u32), LinkPurpose::Core),
                    LinkId(index as u64),
                    progress,
                    now,
                );
            }
            reports.extend(monitor.handle_tick(now).map(|report| (time_ms, report.clone())));
        }
        reports
    }

    fn report_slow(peer_id: u32) -> NeighborReport {
        NeighborReport { slow_peers: vec![PeerId(peer_id)], stalled_peers: Vec::new() }
    }

    #[test]
    fn relay_that_loses_a_third_of_its_time_is_slow_within_6_s_but_not_with_a_fiftieth() {
        let schedule = generate_schedule(33, 1);
        let reports = run_links([80; 6], |peer, ms| peer != 2 || schedule[ms as usize]);
        assert!(reports[0].0 <= 6000 && reports[0].1 == report_slow(2), "{reports:?}");
        assert!(reports.iter().all(|(_, report)| report.slow_peers == [PeerId(2)]));
        let schedule = generate_schedule(2, 1);
        assert_eq!(run_links([80; 6], |peer, ms| peer != 2 || schedule[ms as usize]), []);
    }

    #[test]
    fn distant_relay_is_slow_but_unequal_or_long_delays_of_all_are_not() {
        assert_eq!(run_links([80, 80, 80, 220, 80, 80], |_, _| true), [(4000, report_slow(3))]);
        assert_eq!(run_links([10, 40, 80, 100, 140, 180], |_, _| true), []);
        assert_eq!(run_links([400; 6], |_, _| true), []);
    }

    #[test]
    fn slowdown_of_all_peers_or_of_this_relay_accuses_nobody() {
        let schedules = Vec::from_iter((0..7).map(|seed| generate_schedule(40, seed)));
        for first_slow_peer in [0, 6] {
            let reports = run_links([80; 6], |peer, ms| {
                peer < first_slow_peer || schedules[peer][ms as usize]
            });
            assert!(reports.iter().all(|(_, report)| report.slow_peers.is_empty()), "{reports:?}");
        }
        assert_eq!(run_links([80; 6], |peer, ms| peer < 6 || !(5000..9000).contains(&ms)), []);
        assert_eq!(
            run_links([80; 6], |peer, ms| peer == 6 || !(5000..9000).contains(&ms))
                .pop()
                .unwrap_or_default()
                .1,
            NeighborReport::default()
        );
    }

    #[test]
    fn paused_relay_is_stalled_after_400_ms_until_it_resumes_and_is_not_slow() {
        let reports = run_links([80; 6], |peer, ms| peer != 4 || !(5300..9000).contains(&ms));
        let stalled = NeighborReport { slow_peers: Vec::new(), stalled_peers: vec![PeerId(4)] };
        assert!(matches!(&reports[..], [(5700..=5750, _), (9000..=9060, _)]), "{reports:?}");
        assert_eq!([&reports[0].1, &reports[1].1], [&stalled, &NeighborReport::default()]);
    }

    #[test]
    fn relay_behind_a_queue_of_seconds_is_stalled() {
        let reports = run_links([80, 80, 1500, 80, 80, 80], |_, _| true);
        assert!(reports[0].0 <= 1600 && reports.iter().all(|it| it.1.stalled_peers == [PeerId(2)]));
    }

    #[test]
    fn relay_that_never_answers_is_stalled_after_2_s() {
        let reports = run_links([80; 6], |peer, _| peer != 0);
        assert!(
            matches!(&reports[..], [(2000..=2020, report)] if report.stalled_peers == [PeerId(0)])
        );
    }
}
