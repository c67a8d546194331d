//! Derives the network time from members' replies.
//!
//! Circuits authenticate the replies and are single-use, so a guard can only delay them.

use std::collections::BTreeMap;

use tiwa_crypto::vss::{MemberIndex, THRESHOLD};

use crate::time::{MonotonicTime, NetworkClock};

/// Most difference between readings that agree.
const MAX_SPREAD_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct TimeTally {
    /// Each member's time and when it arrived.
    readings: BTreeMap<MemberIndex, NetworkClock>,
}

impl TimeTally {
    pub fn add_reading(&mut self, member_index: MemberIndex, time_ms: u64, now: MonotonicTime) {
        self.readings.insert(member_index, NetworkClock::new(time_ms, now));
    }

    /// Returns the latest of 5 readings that agree. One of them is honest, so liars can make the
    /// result up to 10 s later, and never earlier.
    pub fn find_agreed_time_ms(&self, now: MonotonicTime) -> Option<u64> {
        let mut times: Vec<_> =
            self.readings.values().map(|clock| clock.get_time_ms(now)).collect();
        times.sort_unstable();
        let is_agreed = |window: &&[u64]| window[THRESHOLD - 1] - window[0] <= MAX_SPREAD_MS;
        times.windows(THRESHOLD).rfind(is_agreed).map(|window| window[THRESHOLD - 1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn four_liars_cannot_make_the_time_earlier_or_much_later() {
        let now = MonotonicTime::default();
        for (false_time_ms, expected) in
            [(0, 50_000), (45_000, 50_000), (60_000, 60_000), (u64::MAX, 50_000)]
        {
            let mut tally = TimeTally::default();
            for member_index in MemberIndex::ALL {
                let time_ms = if member_index.to_usize() < 4 { false_time_ms } else { 50_000 };
                tally.add_reading(member_index, time_ms, now);
                assert!(tally.find_agreed_time_ms(now).is_none_or(|time| time == expected));
            }
            assert_eq!(tally.find_agreed_time_ms(now), Some(expected));
        }
    }
}
