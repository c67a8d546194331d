//! Delays votes after a committee's outage, so that an owner whom it blocked can check in.

use std::time::Duration;

use tiwa_crypto::vss::SHARE_COUNT;

use super::service_history::ServiceHistory;
use crate::{
    directory::{Directory, PeerStatus, Role},
    placement::{Configuration, ConfigurationId, QUORUM},
    register::RecordStore,
    time::MonotonicTime,
};

pub(super) const GRACE_PERIOD: Duration = Duration::from_secs(120);
const GRACE_PERIOD_MS: u64 = GRACE_PERIOD.as_millis() as u64;
/// Connected members that are all due form a quorum sooner than this.
pub(super) const MAX_QUORUM_DELAY: Duration = Duration::from_secs(2);
/// A committee that is unreachable for longer has had an outage.
pub(super) const OUTAGE_THRESHOLD: Duration = Duration::from_secs(10);
/// A longer interval between observations shows that this member was not serving.
const MAX_OBSERVATION_INTERVAL: Duration = Duration::from_secs(2);
/// An outage has lasted up to this long when the directory lists it, or is found to be stalled.
pub(super) const DETECTION_DELAY: Duration = Duration::from_secs(8);
/// So many restarts leave no quorum, if their announcements are within [`OUTAGE_THRESHOLD`].
const JOINT_RESTART_COUNT: usize = SHARE_COUNT - QUORUM + 1;
/// A restart during a grace period loses at most this much of the service history.
const HISTORY_SAVE_INTERVAL: Duration = Duration::from_secs(2);

/// What the directory says about owners' access to a committee.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reachability {
    Reachable,
    /// A quorum needs members that have stated a link outage, which may have ended since.
    Degraded,
    /// It lists no live guard or under 7 live members, or its guards send no heartbeats.
    Unreachable,
    /// It is stalled, or this member is cut off from it.
    Unknown,
}

/// One peer's view of one shard's availability, across configurations.
#[derive(Default)]
pub(super) struct OutageTracker {
    /// The monotonic and the network time of the latest observation.
    observed_at: Option<(MonotonicTime, u64)>,
    /// Whether the latest observation may be the start of an outage.
    is_interrupted: bool,
    confirmed_downtime: Downtime,
    /// Also counts [`Reachability::Unknown`].
    possible_downtime: Downtime,
    /// The network time at which the latest grace period ends.
    grace_end_ms: u64,
    /// A late quorum starts no further grace period for deadlines up to this time.
    late_quorum_end_ms: u64,
    /// The network time of the latest heartbeat from a guard, unless that is too old to count.
    guard_heartbeat_ms: Option<u64>,
    pub service_history: ServiceHistory,
    /// The configuration, and the index of the [`HISTORY_SAVE_INTERVAL`], of the latest save.
    latest_save: Option<(ConfigurationId, u64)>,
}

/// Rises while a committee is unreachable, and falls as fast otherwise.
#[derive(Clone, Copy, Default)]
struct Downtime(Duration);

/// Whether the directory lists 7 of the seated incarnations as active, and, if
/// `counts_link_outages`, without a link outage.
pub(super) fn has_live_quorum(
    directory: &Directory,
    configuration: &Configuration,
    counts_link_outages: bool,
) -> bool {
    let live_seats = configuration.seats.iter().filter(|seat| {
        // Genesis seats incarnation 1 of peers that have not yet announced it.
        directory.get_peer(seat.peer_id).is_some_and(|peer| {
            peer.status == PeerStatus::Active && peer.incarnation <= seat.incarnation
        })
    });
    let is_cut_off = |peer_id| counts_link_outages && directory.has_link_outage(peer_id);
    live_seats.filter(|seat| !is_cut_off(seat.peer_id)).count() >= QUORUM
}

pub(super) fn has_live_guard(directory: &Directory) -> bool {
    (directory.iter_peers())
        .any(|(_, peer)| peer.role == Role::Guard && peer.status == PeerStatus::Active)
}

/// Returns the network time at which the latest joint restart of members ended. The seats do not
/// show it, because a handoff can separate the announcements.
pub(super) fn find_joint_restart_ms(
    directory: &Directory,
    configuration: &Configuration,
) -> Option<u64> {
    let peers = configuration.seats.iter().filter_map(|seat| directory.get_peer(seat.peer_id));
    let restarted = peers.filter(|peer| peer.status == PeerStatus::Active && peer.incarnation > 1);
    let mut ages_ms: Vec<_> = restarted
        .map(|peer| directory.log_time_ms().saturating_sub(peer.status_changed_ms))
        .collect();
    ages_ms.sort_unstable();
    let joint_ages_ms = ages_ms.windows(JOINT_RESTART_COUNT).find(|ages_ms| {
        Duration::from_millis(ages_ms[JOINT_RESTART_COUNT - 1] - ages_ms[0]) <= OUTAGE_THRESHOLD
    })?;
    Some(directory.time_ms().saturating_sub(joint_ages_ms[0]))
}

impl OutageTracker {
    /// For a process that started during an outage, whose length it cannot know.
    pub fn after_restart_in_outage() -> Self {
        let downtime = Downtime(OUTAGE_THRESHOLD);
        Self { confirmed_downtime: downtime, possible_downtime: downtime, ..Self::default() }
    }

    /// Records one tick of a served seat, before the member acts on any deadline.
    pub fn observe_reachability(
        &mut self,
        reachability: Reachability,
        now: MonotonicTime,
        time_ms: u64,
    ) {
        let (previous_at, previous_ms) =
            self.observed_at.replace((now, time_ms)).unwrap_or((now, time_ms));
        // Only the network time shows a suspension of this machine.
        let interval = (now.duration_since(previous_at))
            .max(Duration::from_millis(time_ms.saturating_sub(previous_ms)));
        let is_down =
            reachability == Reachability::Unreachable || interval > MAX_OBSERVATION_INTERVAL;
        let is_unknown = reachability == Reachability::Unknown;
        let has_recovered = self.possible_downtime.is_outage() && !is_unknown;
        let is_served = matches!(reachability, Reachability::Reachable | Reachability::Degraded);
        let was_interrupted = std::mem::replace(&mut self.is_interrupted, !is_served);
        self.confirmed_downtime.add_interval(interval, is_down);
        self.possible_downtime.add_interval(interval, is_down || is_unknown);
        if self.is_interrupted && !was_interrupted {
            self.possible_downtime.add_interval(DETECTION_DELAY, true);
        }
        if is_served || (is_unknown && time_ms < self.grace_end_ms) {
            // Members that are still cut off must not take this member's guess for service.
            let is_certain = reachability == Reachability::Reachable;
            self.service_history.add_service(interval.min(OUTAGE_THRESHOLD), time_ms, is_certain);
        }
        let end_ms = time_ms.saturating_add(GRACE_PERIOD_MS);
        if has_recovered || self.confirmed_downtime.is_outage() {
            self.grace_end_ms = end_ms;
        }
        // The network time may have been set back.
        self.grace_end_ms = self.grace_end_ms.min(end_ms);
        self.late_quorum_end_ms = self.late_quorum_end_ms.min(end_ms);
        if self.service_history.has_service_after(end_ms) {
            self.service_history = ServiceHistory::default();
        }
    }

    /// Records that no guard's heartbeat has arrived for `silence`.
    pub fn observe_guard_silence(&mut self, silence: Duration, time_ms: u64) {
        // After that the reachability decides, since owners may reach the other members.
        let is_recent = silence < OUTAGE_THRESHOLD + 2 * DETECTION_DELAY;
        self.guard_heartbeat_ms =
            is_recent.then(|| time_ms.saturating_sub(silence.as_millis() as u64));
        if is_recent && silence >= OUTAGE_THRESHOLD {
            self.record_outage_end(time_ms);
        }
    }

    pub fn record_outage_end(&mut self, time_ms: u64) {
        self.grace_end_ms = self.grace_end_ms.max(time_ms.saturating_add(GRACE_PERIOD_MS));
    }

    /// Returns the end of the grace period, if that is after `time_ms`.
    pub fn get_grace_end_ms(&self, time_ms: u64) -> Option<u64> {
        (self.grace_end_ms > time_ms).then_some(self.grace_end_ms)
    }

    /// Joins a grace period of other members, which ends at `end_ms`.
    pub fn adopt_grace_period(&mut self, end_ms: u64, time_ms: u64) {
        let max_end_ms = time_ms.saturating_add(GRACE_PERIOD_MS);
        self.grace_end_ms = self.grace_end_ms.max(end_ms.min(max_end_ms));
    }

    /// Writes the service history during a grace period, so that restarts cannot renew that without
    /// limit. All seats of a peer write in the same tick, and so share one sync.
    pub fn save_history(&mut self, store: &mut dyn RecordStore, configuration: ConfigurationId) {
        let Some((now, time_ms)) = self.observed_at else { return };
        let save = (configuration, now.0.as_secs() / HISTORY_SAVE_INTERVAL.as_secs());
        if time_ms < self.grace_end_ms && self.latest_save.replace(save) != Some(save) {
            self.service_history.save(store, configuration);
        }
    }

    /// Records that 7 members took over [`MAX_QUORUM_DELAY`] to become due for `deadline_ms`.
    pub fn record_late_quorum(&mut self, deadline_ms: u64, time_ms: u64) {
        if self.possible_downtime.is_outage() && deadline_ms > self.late_quorum_end_ms {
            self.grace_end_ms = time_ms.saturating_add(GRACE_PERIOD_MS);
            self.late_quorum_end_ms = self.grace_end_ms;
        }
    }

    /// Returns when the member may act on `deadline_ms`.
    pub fn get_start_ms(&self, deadline_ms: u64) -> u64 {
        if self.service_history.is_delay_exhausted(deadline_ms) {
            return deadline_ms;
        }
        let delayed_ms = deadline_ms.saturating_add(GRACE_PERIOD_MS);
        let start_ms = match self.observed_at {
            _ if self.possible_downtime.is_outage() => delayed_ms,
            // Waits until the interruption has ended or is an outage.
            Some((_, time_ms)) if self.is_interrupted => {
                let retry_ms = time_ms.saturating_add(MAX_OBSERVATION_INTERVAL.as_millis() as u64);
                retry_ms.clamp(deadline_ms, delayed_ms)
            }
            _ => deadline_ms,
        };
        let start_ms = start_ms.max(self.grace_end_ms);
        match self.observed_at.zip(self.guard_heartbeat_ms) {
            // Only a later heartbeat shows that no outage of the guards had started by the deadline.
            // None is awaited after a grace period, where its random delay would pass for a late quorum.
            Some(((_, time_ms), heartbeat_ms)) if heartbeat_ms < deadline_ms => {
                start_ms.max(time_ms + 1)
            }
            _ => start_ms,
        }
    }
}

impl Downtime {
    fn add_interval(&mut self, interval: Duration, is_down: bool) {
        self.0 = match is_down {
            true => (self.0 + interval).min(OUTAGE_THRESHOLD),
            false => self.0.saturating_sub(interval),
        };
    }

    fn is_outage(self) -> bool {
        self.0 >= OUTAGE_THRESHOLD
    }
}

#[cfg(test)]
mod tests {
    use super::{Reachability::*, *};

    const DEADLINE_S: u64 = 1000;

    /// Returns the second in which a member acts on [`DEADLINE_S`]. `get_reachability` returns
    /// `None` for each second in which the member does not run.
    fn find_start_s(get_reachability: impl Fn(u64) -> Option<Reachability>) -> u64 {
        let mut tracker = OutageTracker::default();
        let is_started = |&second: &u64| {
            let Some(reachability) = get_reachability(second) else { return false };
            let now = MonotonicTime(Duration::from_secs(second));
            tracker.observe_reachability(reachability, now, second * 1000);
            tracker.get_start_ms(DEADLINE_S * 1000) <= second * 1000
        };
        (0..10_000).find(is_started).unwrap()
    }

    #[test]
    fn each_kind_of_outage_ends_with_a_grace_period() {
        for (state, outage_s, expected_s) in [
            (None, 995..1000, 1000),
            (None, 500..800, 1000),
            (None, 990..1005, 1125),
            (None, 900..5000, 5120),
            (Some(Unreachable), 900..5000, 5120),
            (Some(Unreachable), 999..5000, 5120),
            (Some(Unreachable), 998..1001, 1121),
            (Some(Unknown), 998..1001, 1121),
            (Some(Unknown), 900..1100, 1220),
            (Some(Unknown), 999..1100, 1220),
            (Some(Unknown), 900..10_000, 1120),
        ] {
            let start_s =
                find_start_s(
                    |second| if outage_s.contains(&second) { state } else { Some(Reachable) },
                );
            assert!((expected_s..=expected_s + 1).contains(&start_s), "{outage_s:?}: {start_s}");
        }
    }

    #[test]
    fn outage_during_a_grace_period_starts_another() {
        let is_running = |second| !(990..1050).contains(&second) && !(1055..3000).contains(&second);
        assert_eq!(find_start_s(|second| is_running(second).then_some(Reachable)), 3121);
    }

    #[test]
    fn endless_outages_or_starvation_delay_a_release_by_under_ten_minutes() {
        let schedules: [fn(u64) -> bool; 2] =
            [|second| second % 100 > 15, |second| second % 5 == 0];
        for is_running in schedules {
            let delay_s =
                find_start_s(|second| is_running(second).then_some(Reachable)) - DEADLINE_S;
            assert!((360..480).contains(&delay_s), "delay_s is {delay_s}");
        }
    }

    #[test]
    fn guard_silence_counts_from_its_start_and_delays_a_release_once() {
        for (silence_s, expected_s) in
            [(0..0, 1000), (1000..1005, 1005), (1000..1011, 1130), (1000..10_000, 1144)]
        {
            let mut tracker = OutageTracker::default();
            let start_s = (0..10_000).find(|&second| {
                let heartbeat_s =
                    if silence_s.contains(&second) { silence_s.start - 1 } else { second };
                let (now, time_ms) = (MonotonicTime(Duration::from_secs(second)), second * 1000);
                tracker.observe_guard_silence(Duration::from_secs(second - heartbeat_s), time_ms);
                tracker.observe_reachability(Reachable, now, time_ms);
                tracker.get_start_ms(DEADLINE_S * 1000) <= time_ms
            });
            assert_eq!(start_s, Some(expected_s), "silence_s is {silence_s:?}");
        }
    }

    #[test]
    fn late_quorum_starts_one_grace_period_for_each_deadline() {
        let mut tracker = OutageTracker::after_restart_in_outage();
        for time_ms in [500_000, 630_000] {
            tracker.record_late_quorum(1000, time_ms);
            assert_eq!(tracker.get_start_ms(1000), 620_000);
        }
    }
}
