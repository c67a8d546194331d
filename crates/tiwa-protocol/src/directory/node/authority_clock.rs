//! The time that an authority signs, and its synchronization with the other authorities.
//!
//! Wall clocks set it only in a *cold start*, when too few authorities have a network time.
//! `docs/network-time.md` states the rules and their limits.

use std::time::Duration;

use tiwa_crypto::hash::Digest;

use super::{
    clock_poll::{ClockPoll, ClockReport},
    context::Context,
    round_trips::RoundTrips,
    steady_clock::SteadyClock,
};
use crate::{
    directory::PeerId,
    time::{MAX_CLOCK_OFFSET_MS, MonotonicTime},
};

const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// How long a starting authority waits for more reports after those of a quorum disagree.
const DISAGREEMENT_TIMEOUT: Duration = Duration::from_secs(20);
/// How long after a start corrected wall clocks can still step the time.
const CORRECTION_PERIOD: Duration = Duration::from_secs(24 * 3600);
const MAX_FORWARD_CORRECTION_MS: u64 = 3_600_000;

pub(super) struct AuthorityClock {
    poll: ClockPoll,
    phase: Phase,
    pub round_trips: RoundTrips,
}

enum Phase {
    Starting { quorum_replied_at: Option<MonotonicTime> },
    Running(RunningClock),
}

struct RunningClock {
    clock: SteadyClock,
    started_at: MonotonicTime,
    /// The part of the time that only wall clocks measured, in recent cold starts.
    unverified_ms: u64,
    /// Whether a cold start rejected the wall clocks, so that the time omits the outage.
    is_outage_omitted: bool,
    /// The wall clocks that were ahead of the time in this authority's cold start. `None` until the
    /// poll of that start is complete.
    outvoted_clocks: Option<Vec<SteadyClock>>,
}

impl AuthorityClock {
    pub fn new(context: &mut Context) -> Self {
        let phase = Phase::Starting { quorum_replied_at: None };
        Self { poll: ClockPoll::start(context), phase, round_trips: RoundTrips::default() }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Running(_))
    }

    pub fn create_report(&self, context: &Context) -> ClockReport {
        let (network_time_ms, min_time_ms) = match &self.phase {
            Phase::Starting { .. } => (None, context.stored_min_time_ms),
            Phase::Running(running) => {
                let time_ms = running.clock.get_time_ms(context.now);
                (Some(time_ms), time_ms.saturating_sub(running.unverified_ms))
            }
        };
        ClockReport { network_time_ms, wall_time_ms: context.get_wall_time_ms(), min_time_ms }
    }

    /// Repeats the request to `peer_id`, which has just started.
    pub fn repeat_request(&self, context: &mut Context, peer_id: PeerId) {
        if !self.is_running() {
            self.poll.send_requests(context, |id| id == peer_id);
        }
    }

    pub fn handle_report(
        &mut self,
        context: &Context,
        sender: PeerId,
        nonce: Digest,
        report: ClockReport,
    ) {
        self.round_trips.record_reply(context, sender, nonce);
        // A later report may have been queued during a pause of this process.
        if context.now <= self.poll.started_at + POLL_INTERVAL {
            self.poll.insert_report(sender, nonce, report, context.now);
            self.try_start(context);
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        self.try_start(context);
        let is_poll_complete = context.now >= self.poll.started_at + POLL_INTERVAL;
        if let Phase::Running(running) = &mut self.phase {
            running.clock.observe_wall_time(context.get_wall_time_ms(), context.now);
            if is_poll_complete {
                running.synchronize_time(context, &self.poll);
            }
        }
        if is_poll_complete {
            self.poll = ClockPoll::start(context);
            // A starting clock repeats its requests, so a reply shows no round trip.
            if self.is_running() {
                self.round_trips.record_request(self.poll.nonce, context.now);
            }
        } else if !self.is_running() {
            self.poll.send_requests(context, |_| true);
        }
    }

    /// Adds `duration`, which the monotonic clock did not count.
    pub fn handle_suspension(&mut self, context: &mut Context, duration: Duration) {
        if let Phase::Running(RunningClock { clock, .. }) = &mut self.phase {
            let time_ms = clock.get_time_ms(context.now) + duration.as_millis() as u64;
            clock.set_time(time_ms, context.now);
        }
        self.poll = ClockPoll::start(context);
    }

    fn try_start(&mut self, context: &Context) {
        let Phase::Starting { quorum_replied_at } = &mut self.phase else { return };
        let (authorities, poll, now) =
            (context.directory.get_authorities(), &self.poll, context.now);
        let (quorum, honest_threshold) =
            (authorities.get_quorum(), authorities.get_honest_threshold());
        let min_time_ms = find_min_time_ms(context, poll, context.stored_min_time_ms);
        let network_times = poll.collect_times(None, |report| report.network_time_ms, now);
        // The earliest of these is not ahead of every honest clock.
        if let Some(&[time_ms, ..]) = network_times.find_agreement(honest_threshold) {
            let running = RunningClock::new(time_ms, min_time_ms.unwrap_or(time_ms), now);
            self.phase = Phase::Running(running);
            return;
        }
        let estimates = poll.collect_times(
            Some(context.get_wall_time_ms()),
            |report| report.network_time_ms.or(Some(report.wall_time_ms)),
            now,
        );
        if estimates.count_times() < quorum {
            return;
        }
        // The fallback needs a complete poll, since the first replies may all be wrong.
        let is_timed_out = now >= *quorum_replied_at.get_or_insert(now) + DISAGREEMENT_TIMEOUT
            && now >= poll.started_at + POLL_INTERVAL;
        let fallback_ms = estimates.get_nth_earliest(honest_threshold).filter(|_| is_timed_out);
        if let Some(estimate_ms) = estimates.find_agreed_median(quorum).or(fallback_ms) {
            self.phase =
                Phase::Running(RunningClock::start_cold(context, estimate_ms, min_time_ms));
        }
    }
}

impl RunningClock {
    fn new(time_ms: u64, min_time_ms: u64, now: MonotonicTime) -> Self {
        Self {
            clock: SteadyClock::new(time_ms, now),
            started_at: now,
            unverified_ms: time_ms.saturating_sub(min_time_ms),
            is_outage_omitted: false,
            outvoted_clocks: Some(Vec::new()),
        }
    }

    fn start_cold(context: &Context, estimate_ms: u64, min_time_ms: Option<u64>) -> Self {
        let (epoch_time_ms, now) = (context.directory.time_ms(), context.now);
        match min_time_ms {
            Some(min_time_ms) if estimate_ms < min_time_ms.saturating_sub(MAX_CLOCK_OFFSET_MS) => {
                let running = Self::new(epoch_time_ms.max(min_time_ms), min_time_ms, now);
                Self { is_outage_omitted: true, ..running }
            }
            Some(min_time_ms) => {
                Self { outvoted_clocks: None, ..Self::new(estimate_ms, min_time_ms, now) }
            }
            // Genesis has no time.
            None if context.directory.epoch() == 0 => Self::new(estimate_ms, estimate_ms, now),
            None => Self::new(estimate_ms, epoch_time_ms, now),
        }
    }

    fn synchronize_time(&mut self, context: &Context, poll: &ClockPoll) {
        let now = context.now;
        if now >= self.started_at + CORRECTION_PERIOD {
            (self.unverified_ms, self.is_outage_omitted) = (0, false);
            self.outvoted_clocks = Some(Vec::new());
        }
        let own_time_ms = self.clock.get_time_ms(now);
        let own_min_time_ms = own_time_ms.saturating_sub(self.unverified_ms);
        let min_time_ms =
            find_min_time_ms(context, poll, own_min_time_ms).unwrap_or(0).max(own_min_time_ms);
        let mut time_ms = clamp_to_authorities(context, poll, own_time_ms);
        let own_wall_time_ms = Some(context.get_wall_time_ms());
        let wall_times =
            poll.collect_times(own_wall_time_ms, |report| Some(report.wall_time_ms), now);
        let max_step_ms = if self.is_outage_omitted { MAX_FORWARD_CORRECTION_MS } else { 0 };
        let quorum = context.directory.get_authorities().get_quorum();
        if let Some(wall_time_ms) = wall_times.find_agreed_median(quorum) {
            if wall_time_ms.abs_diff(time_ms) <= MAX_CLOCK_OFFSET_MS {
                self.is_outage_omitted = false;
            } else if wall_time_ms >= min_time_ms.saturating_sub(MAX_CLOCK_OFFSET_MS)
                && wall_time_ms <= time_ms.saturating_add(max_step_ms)
            {
                (time_ms, self.is_outage_omitted) = (wall_time_ms, false);
            }
        }
        let outvoted_clocks = self.outvoted_clocks.get_or_insert_with(|| {
            let reported = poll.collect_times(None, |report| Some(report.wall_time_ms), now);
            let later_times = reported.iter_times_after(own_time_ms + MAX_CLOCK_OFFSET_MS);
            later_times.map(|time_ms| SteadyClock::new(time_ms, now)).collect()
        });
        // Every clock now confirms one that the cold start rejected, so the majority was slow.
        if let Some(wall_time_ms) =
            wall_times.find_agreed_median(wall_times.count_times().max(quorum))
            && wall_time_ms > time_ms.saturating_add(MAX_CLOCK_OFFSET_MS)
            && (outvoted_clocks.iter())
                .any(|clock| clock.get_time_ms(now).abs_diff(wall_time_ms) <= MAX_CLOCK_OFFSET_MS)
        {
            time_ms = wall_time_ms;
        }
        self.clock.set_time(time_ms, now);
        self.unverified_ms = time_ms.saturating_sub(min_time_ms);
    }
}

/// Returns the latest lower bound of the true time that an honest authority has reached.
fn find_min_time_ms(context: &Context, poll: &ClockPoll, own_min_time_ms: u64) -> Option<u64> {
    let filter_known = |time_ms: u64| (time_ms > 0).then_some(time_ms);
    let select_time = |report: &ClockReport| filter_known(report.min_time_ms);
    poll.collect_times(filter_known(own_min_time_ms), select_time, context.now)
        .get_nth_latest(context.directory.get_authorities().get_honest_threshold())
}

/// Moves `time_ms` forward to a time that an honest authority has reached. A monotonic clock stops
/// during a suspension, so moving back takes a quorum.
fn clamp_to_authorities(context: &Context, poll: &ClockPoll, time_ms: u64) -> u64 {
    let authorities = context.directory.get_authorities();
    let times = poll.collect_times(None, |report| report.network_time_ms, context.now);
    let lower_bound_ms = times.get_nth_latest(authorities.get_honest_threshold()).unwrap_or(0);
    let upper_bound_ms = times.get_nth_earliest(authorities.get_quorum()).unwrap_or(u64::MAX);
    time_ms.min(upper_bound_ms.saturating_add(poll.get_max_delay_ms())).max(lower_bound_ms)
}
