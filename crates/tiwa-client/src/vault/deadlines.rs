//! The deadlines that this device last learned, and the order of check-ins that follows from them.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use super::{
    Vault, VaultError, index::Index, release_index::ReleaseEntries, state::StateDirectory,
};
use crate::Version;

/// Holds the highest known check-in time of each release, by record index.
pub const CHECK_IN_FILE_NAME: &str = "check-in";
/// A deadline is approaching within this time, or in the last quarter of its interval.
const WARNING_PERIOD_MS: u64 = 24 * 3_600_000;
/// Check-ins are spread over this time for each release, within [`SPREAD_RANGE_MS`].
const SPREAD_PER_RELEASE_MS: u64 = 500;
const SPREAD_RANGE_MS: (u64, u64) = (5000, 30_000);

/// A release that is due soon, unless another device has postponed or cancelled it.
#[derive(Clone, PartialEq, Eq)]
pub struct ApproachingDeadline {
    /// The record's name.
    pub name: String,
    /// The Unix time of the deadline.
    pub deadline_ms: u64,
    /// By this device's estimate of the network's clock. It is 0 after the deadline.
    pub remaining_ms: u64,
    /// Whether it is the final deadline of a locked release, which no check-in postpones.
    pub is_final: bool,
    pub(super) interval_ms: u64,
    /// `None` for a locked release.
    pub(super) version: Option<Version>,
}

impl ApproachingDeadline {
    pub(super) fn compute_warning_period_ms(&self) -> u64 {
        WARNING_PERIOD_MS.max(self.interval_ms / 4)
    }
}

/// Draws the delay of one of `release_count` check-ins, so that they do not reach their committees
/// together. It is at most 1% of `remaining_ms`.
pub fn draw_check_in_delay(
    release_count: usize,
    remaining_ms: u64,
    rng: &mut impl Rng,
) -> Duration {
    let (min_ms, max_ms) = SPREAD_RANGE_MS;
    let spread_ms = (release_count as u64 * SPREAD_PER_RELEASE_MS).clamp(min_ms, max_ms);
    let max_delay_ms = if release_count > 1 { spread_ms.min(remaining_ms / 100) } else { 0 };
    Duration::from_millis(max_delay_ms).mul_f64(rng.random())
}

/// Limits `requested_spread` to 1% of the time until the earliest deadline, because the caller learns
/// of a failure only after the last check-in.
fn limit_spread(deadlines: &[ApproachingDeadline], requested_spread: Duration) -> Duration {
    let min_remaining_ms = deadlines.iter().map(|deadline| deadline.remaining_ms).min();
    requested_spread.min(Duration::from_millis(min_remaining_ms.unwrap_or(0) / 100))
}

/// Returns a delay for each name, in the order of the deadlines. Sorting the delays keeps each
/// within its limit, because the limits are sorted too.
fn schedule_check_ins(
    deadlines: &[ApproachingDeadline],
    requested_spread: Duration,
    rng: &mut impl Rng,
) -> Vec<(String, Duration)> {
    let mut deadlines = deadlines.to_vec();
    deadlines.sort_by_key(|deadline| deadline.deadline_ms);
    let spread = limit_spread(&deadlines, requested_spread);
    let mut delays: Vec<_> = (deadlines.iter())
        .map(|deadline| {
            draw_check_in_delay(deadlines.len(), deadline.remaining_ms, rng)
                .max(spread.mul_f64(rng.random()))
        })
        .collect();
    delays.sort_unstable();
    deadlines.into_iter().map(|deadline| deadline.name).zip(delays).collect()
}

/// The delays of one check-in. They start from the cache and the device's clock, either of which
/// can overstate the remaining times, so they shrink as the network's replies arrive.
pub struct CheckInSchedule {
    started_at: Instant,
    spread: Duration,
    /// Each revision repeats the same random numbers, so that the delays stay uniform.
    seed: [u8; 32],
    state: watch::Sender<ScheduleState>,
}

struct ScheduleState {
    deadlines: Vec<ApproachingDeadline>,
    /// By name.
    delays: BTreeMap<String, Duration>,
}

impl CheckInSchedule {
    pub fn new(mut deadlines: Vec<ApproachingDeadline>, spread: Duration) -> Self {
        deadlines.sort_by_key(|deadline| deadline.deadline_ms);
        let state = watch::Sender::new(ScheduleState { deadlines, delays: BTreeMap::new() });
        let schedule = Self { started_at: Instant::now(), spread, seed: rand::random(), state };
        schedule.revise_deadlines(|_| {});
        schedule
    }

    /// Lists the names in the order of their cached deadlines.
    pub fn list_names(&self) -> Vec<String> {
        self.state.borrow().deadlines.iter().map(|deadline| deadline.name.clone()).collect()
    }

    /// Whether a check-in is not yet due.
    pub fn has_delay(&self) -> bool {
        self.state.borrow().delays.values().any(|&delay| delay > self.started_at.elapsed())
    }

    /// Returns when the check-in of `name` is due, or at once if it is not scheduled.
    pub async fn wait_until_due(&self, name: &str) {
        let mut receiver = self.state.subscribe();
        loop {
            let delay = receiver.borrow_and_update().delays.get(name).copied().unwrap_or_default();
            if delay.is_zero()
                || timeout_at(self.started_at + delay, receiver.changed()).await.is_err()
            {
                return;
            }
        }
    }

    /// Applies a committee's `time_ms`.
    pub fn apply_network_time(&self, time_ms: u64) {
        self.revise_deadlines(|due| {
            due.remaining_ms = due.remaining_ms.min(due.deadline_ms.saturating_sub(time_ms));
        });
    }

    /// Treats a release as due now if its entry has a shorter interval than its cached version,
    /// and is not older. The entry does not tell the new deadline.
    pub fn apply_entries(&self, entries: &ReleaseEntries) {
        let is_shortened = |due: &ApproachingDeadline| {
            entries.get(&due.name).is_some_and(|entry| {
                entry.interval_ms < due.interval_ms && Some(entry.base_version) >= due.version
            })
        };
        let needs_revision = self.state.borrow().deadlines.iter().any(is_shortened);
        if needs_revision {
            self.revise_deadlines(|due| {
                if is_shortened(due) {
                    (due.deadline_ms, due.remaining_ms) = (0, 0);
                }
            });
        }
    }

    pub fn cancel_delays(&self) {
        self.revise_deadlines(|due| due.remaining_ms = 0);
    }

    fn revise_deadlines(&self, update: impl Fn(&mut ApproachingDeadline)) {
        self.state.send_modify(|ScheduleState { deadlines, delays }| {
            deadlines.iter_mut().for_each(update);
            let rng = &mut StdRng::from_seed(self.seed);
            *delays = schedule_check_ins(deadlines, self.spread, rng).into_iter().collect();
        });
    }
}

impl Vault {
    /// Lists the deadlines within 24 hours or the last quarter of their interval, earliest first,
    /// without using the network.
    pub fn list_approaching_deadlines(&self) -> Result<Vec<ApproachingDeadline>, VaultError> {
        let mut deadlines = self.list_known_deadlines()?;
        deadlines.retain(|due| due.remaining_ms <= due.compute_warning_period_ms());
        Ok(deadlines)
    }

    /// Lists the deadlines of every kind of release, earliest first.
    pub(super) fn list_known_deadlines(&self) -> Result<Vec<ApproachingDeadline>, VaultError> {
        let mut deadlines = self.list_cached_deadlines(&self.state.load_releases([])?);
        deadlines.extend(self.list_cached_lock_deadlines());
        if let Some((state, unmoved_names)) = self.open_previous_state() {
            let previous = self.list_deadlines_in(&state, &state.load_releases([])?).into_iter();
            deadlines.extend(previous.filter(|due| unmoved_names.contains(&due.name)));
        }
        deadlines.sort_by_key(|deadline| deadline.deadline_ms);
        Ok(deadlines)
    }

    /// Lists the releases in `index` that are not known to have fired.
    pub(super) fn list_cached_deadlines(&self, index: &Index) -> Vec<ApproachingDeadline> {
        self.list_deadlines_in(&self.state, index)
    }

    fn list_deadlines_in(&self, state: &StateDirectory, index: &Index) -> Vec<ApproachingDeadline> {
        // A damaged file only makes deadlines seem earlier, so it must not stop a check-in.
        let check_in_times: BTreeMap<u64, u64> =
            state.load_cache(CHECK_IN_FILE_NAME).unwrap_or_default();
        let time_ms = self.estimate_network_time_ms();
        let pending = index.records.iter().filter(|(_, record)| !record.is_fired());
        let deadlines = pending.filter_map(|(record_index, record)| {
            let policy = record.as_release()?.policy;
            let deadline_ms = policy.compute_deadline_ms(check_in_times.get(record_index).copied());
            Some(ApproachingDeadline {
                name: record.get_name()?.to_owned(),
                deadline_ms,
                remaining_ms: deadline_ms.saturating_sub(time_ms),
                interval_ms: policy.interval_ms,
                is_final: false,
                version: Some(record.version),
            })
        });
        deadlines.collect()
    }

    /// Merges `(record_index, check_in_ms)` pairs, and drops the records that have no release.
    pub(super) fn cache_check_in_times(&self, times: &[(u64, u64)]) -> Result<(), VaultError> {
        let records = self.state.load_releases([])?.records;
        let update = |cached: &mut BTreeMap<u64, u64>| {
            for &(record_index, time_ms) in times {
                let cached_ms = cached.entry(record_index).or_default();
                *cached_ms = time_ms.max(*cached_ms);
            }
            cached.retain(|key, _| {
                records.get(key).is_some_and(|record| record.as_release().is_some())
            });
        };
        self.state.update_cache(CHECK_IN_FILE_NAME, update).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn many_check_ins_are_spread_in_deadline_order_within_their_limits() {
        // The earliest deadline has the longest interval.
        let build_deadline = |index: u64| ApproachingDeadline {
            name: index.to_string(),
            deadline_ms: index * 100_000,
            remaining_ms: index * 100_000,
            interval_ms: u64::MAX - index,
            is_final: false,
            version: Some(Version::start_generation(0)),
        };
        let deadlines: Vec<_> = (0..40).rev().map(build_deadline).collect();
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let schedule = schedule_check_ins(&deadlines, Duration::MAX, rng);
        for ((name, delay), index) in schedule.iter().zip(0..) {
            assert_eq!(*name, u64::to_string(&index));
            assert!(*delay <= Duration::from_secs(index.min(20)));
        }
        assert!(schedule.is_sorted_by(|earlier, later| earlier.1 < later.1));
        assert!(schedule[39].1 > Duration::from_secs(10));

        let distant_deadlines: Vec<_> = (1..40).map(|index| build_deadline(1000 * index)).collect();
        for (requested_s, limit_s) in [(0, 20), (600, 600), (86_400, 1000)] {
            let schedule =
                schedule_check_ins(&distant_deadlines, Duration::from_secs(requested_s), rng);
            assert!((limit_s / 2..limit_s).contains(&schedule[38].1.as_secs()));
        }
    }
}
