//! Decides which reads of a busy record a member serves.
//!
//! A read needs 7 of 9 members, so they must refuse the same reads. Independent refusals of half of
//! the requests would fail 9 reads in 10. Each read therefore has one random number, and every member
//! accepts the numbers below a threshold that falls as the record's debt grows.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::reply_queue::Flow;
use crate::time::MonotonicTime;

/// One record gets this share of the cells that the member's links send. Refusals need some too.
const RECORD_SHARE: f64 = 0.55;
/// Up to this debt every read is accepted: a time at the record's rate, and a least number of cells
/// for each link. One read of the largest record leaves less at a leaf.
const FREE_DEBT: (f64, f64) = (0.4, 75.0);
/// Over this much more, the share of accepted reads falls to its least.
const DEBT_RANGE: (f64, f64) = (0.6, 50.0);
/// One reader that repeats an accepted number therefore cannot exclude the others.
const MAX_REFUSED_SHARE: f64 = 0.95;
/// A new debt may be this many times larger for this long, in which the link rate follows a surge.
const SURGE_FACTOR: f64 = 2.0;
const SURGE_DURATION: Duration = Duration::from_millis(1500);
/// The further requests of an accepted read are served for this long after its latest one.
const ACCEPTANCE_LIFETIME: Duration = Duration::from_secs(4);
const MAX_ACCEPTED_READS: usize = 512;

#[derive(Default)]
pub(super) struct RecordRates {
    records: BTreeMap<Flow, RecordUsage>,
}

#[derive(Default)]
struct RecordUsage {
    debt_cells: f64,
    updated_at: MonotonicTime,
    /// When the debt was last under half of the free one.
    low_at: MonotonicTime,
    /// Each read's number and the time of its latest request, oldest first.
    accepted_reads: VecDeque<(u16, MonotonicTime)>,
}

impl RecordRates {
    /// Charges a reply of `cell_count` cells, unless it returns false. `link_rates` has the cells a
    /// second of each link that carries the member's replies.
    pub fn accept_reply(
        &mut self,
        (flow, read_number): (Flow, u16),
        cell_count: usize,
        link_rates: impl Iterator<Item = u32>,
        now: MonotonicTime,
    ) -> bool {
        let (link_count, cells_per_s) =
            link_rates.fold((0.0, 0), |(count, sum), rate| (count + 1.0, sum + rate));
        let (usage, rate) =
            (self.records.entry(flow).or_default(), RECORD_SHARE * f64::from(cells_per_s));
        let now = now.max(usage.updated_at);
        let elapsed = now.duration_since(std::mem::replace(&mut usage.updated_at, now));
        usage.debt_cells = (usage.debt_cells - rate * elapsed.as_secs_f64()).max(0.0);
        let reads = &mut usage.accepted_reads;
        while reads.pop_front_if(|(_, time)| now >= *time + ACCEPTANCE_LIFETIME).is_some() {}
        let [free_debt, debt_range] =
            [FREE_DEBT, DEBT_RANGE].map(|(time_s, cells)| (time_s * rate).max(link_count * cells));
        if usage.debt_cells < free_debt / 2.0 {
            usage.low_at = now;
        }
        let factor = if now < usage.low_at + SURGE_DURATION { SURGE_FACTOR } else { 1.0 };
        let refused_share =
            ((usage.debt_cells - factor * free_debt) / debt_range).min(MAX_REFUSED_SHARE);
        match reads.iter().rposition(|&(number, _)| number == read_number) {
            Some(index) => _ = reads.remove(index),
            None if f64::from(u16::MAX - read_number) < refused_share * f64::from(u16::MAX) => {
                return false;
            }
            None if reads.len() == MAX_ACCEPTED_READS => _ = reads.pop_front(),
            None => {}
        }
        reads.push_back((read_number, now));
        usage.debt_cells =
            (usage.debt_cells + cell_count as f64).min(factor * free_debt + debt_range);
        true
    }

    pub fn remove_idle_records(&mut self, now: MonotonicTime) {
        self.records.retain(|_, usage| now < usage.updated_at + ACCEPTANCE_LIFETIME);
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tiwa_crypto::{hash::Digest, keys::RecordKeys, secret::Secret};

    use super::*;

    fn create_flow() -> Flow {
        Flow::Record(
            RecordKeys::derive(&Secret::from_bytes([1; 32]), &Digest([0; 32]), 0).record_id(),
        )
    }

    #[test]
    fn members_accept_the_same_reads_at_5_times_the_rate() {
        let (rng, flow) = (&mut ChaCha8Rng::seed_from_u64(1), create_flow());
        // The rate is 55 reads a second. Each member gets a read after its own delay of up to 60 ms.
        let reads =
            Vec::from_iter((0..2750).map(|index| (index * 1000 / 275, rng.random::<u16>())));
        let mut acceptance_counts = vec![0; reads.len()];
        for _ in 0..9 {
            let mut arrivals = Vec::from_iter(
                reads.iter().map(|(time_ms, _)| time_ms + rng.random_range(0..60u64)).zip(0..),
            );
            arrivals.sort_unstable();
            let mut rates = RecordRates::default();
            for (time_ms, index) in arrivals {
                let (read, now) =
                    ((flow, reads[index].1), MonotonicTime(Duration::from_millis(time_ms)));
                acceptance_counts[index] +=
                    usize::from(rates.accept_reply(read, 10, [250; 4].into_iter(), now));
            }
        }
        let served_count = acceptance_counts.iter().filter(|&&count| count >= 7).count();
        assert!((530..630).contains(&served_count), "{served_count}");
    }

    #[test]
    fn accepted_read_gets_all_its_pieces_while_most_new_ones_but_no_collections_are_refused() {
        let (mut rates, flow, now) =
            (RecordRates::default(), create_flow(), MonotonicTime::default());
        assert!((0..60).all(|_| rates.accept_reply(
            (flow, u16::MAX),
            14,
            [50; 4].into_iter(),
            now
        )));
        assert!(!rates.accept_reply((flow, 9000), 14, [50; 4].into_iter(), now));
        assert!(rates.accept_reply((flow, 100), 14, [50; 4].into_iter(), now));
        let Flow::Record(record_id) = flow else { unreachable!() };
        assert!(rates.accept_reply(
            (Flow::Collection(record_id), 9000),
            14,
            [50; 4].into_iter(),
            now
        ));
        assert!(rates.accept_reply(
            (flow, 9000),
            14,
            [50; 4].into_iter(),
            now + Duration::from_secs(5)
        ));
    }
}
