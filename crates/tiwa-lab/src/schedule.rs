//! Expands a workload into the operations of one run. The same seed gives the same schedule.

use std::time::Duration;

use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, index},
};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::workload::{RatePhase, Rates, Workload};

/// Each recipient decrypts every envelope of a storm, in the lab's own process.
const MAX_RECIPIENT_COUNT: usize = 32;
/// The most releases that `rate_per_s.check_in` adds.
const MAX_CHECK_IN_RELEASE_COUNT: usize = 256;
/// A storm adds one release that is never due for this many of its own, to time their preload.
const STORM_RELEASES_PER_CALIBRATION: usize = 20;

/// The number of a share's Zipf weights that are added one by one. The others are integrated.
const SUMMED_WEIGHT_COUNT: usize = 1000;

/// The records of one of several schedules that together have one ranking. Its record of rank `k`,
/// from 0, has the overall rank `index + count * k`.
#[derive(Clone, Copy, Debug)]
pub struct RankShare {
    /// Below `count`.
    pub index: usize,
    /// The number of schedules.
    pub count: usize,
}

/// Every operation of a run, fixed before it starts, so that slow replies never reduce the load.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Schedule {
    /// The user index of each record's owner, by record index.
    pub record_owners: Vec<usize>,
    /// The content size of each preloaded record. These records have the lowest indexes.
    pub preload_sizes: Vec<usize>,
    /// The timed operations, in order of time.
    pub arrivals: Vec<Arrival>,
    /// Additional preloaded records, whose indexes follow those of `record_owners`.
    pub releases: Vec<ScheduledRelease>,
    /// The check-ins of `rate_per_s.check_in`, in order of time.
    pub check_ins: Vec<Arrival>,
    /// The check-ins that cancel releases of the storm.
    pub cancellations: Vec<Arrival>,
}

/// A record with a release.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScheduledRelease {
    /// The record.
    pub record_index: usize,
    /// Its owner.
    pub user_index: usize,
    /// Its size.
    pub content_bytes: usize,
    /// Distinct, and below [`count_recipients`].
    pub recipient_ids: Vec<usize>,
    /// The first deadline in the timed part, or `None` if the release is never due.
    pub deadline_offset: Option<Duration>,
    /// Whether the owner checks in before that deadline.
    pub is_cancelled: bool,
}

/// Returns the number of recipients that the releases of `workload` choose from.
pub fn count_recipients(workload: &Workload) -> usize {
    workload
        .release_storm
        .map_or(1, |storm| storm.count.isqrt().clamp(storm.recipients, MAX_RECIPIENT_COUNT))
}

/// One timed operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// Time since the start of the timed part.
    pub offset: Duration,
    /// What the record's owner does.
    pub kind: OperationKind,
    /// The record.
    pub record_index: usize,
    /// The content size of the record's latest scheduled write, this one included.
    pub content_bytes: usize,
}

/// The type of an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant names an operation")]
pub enum OperationKind {
    Read,
    Write,
    Delete,
    CheckIn,
}

struct Generator<'a> {
    workload: &'a Workload,
    share: RankShare,
    /// That of `cumulative_weights`.
    zipf_exponent: f64,
    rng: ChaCha8Rng,
    schedule: Schedule,
    /// The records that are not deleted, most popular first.
    ranking: Vec<RankedRecord>,
    /// Element `k` is the total Zipf weight of ranks `0..=k`. At least as long as `ranking`.
    cumulative_weights: Vec<f64>,
}

#[derive(Clone, Copy)]
struct RankedRecord {
    record_index: usize,
    content_bytes: usize,
}

impl Schedule {
    /// Draws the schedule of a validated `workload` from its seed.
    pub fn from_workload(workload: &Workload) -> Self {
        Self::for_share(workload, RankShare { index: 0, count: 1 })
    }

    /// Like [`Self::from_workload`], for a `workload` that has the mean rates of `share.count`
    /// schedules. The operations on existing records follow the popularity of those of `share`.
    pub fn for_share(workload: &Workload, share: RankShare) -> Self {
        let mut generator = Generator {
            workload,
            share,
            zipf_exponent: workload.key_zipf_exponent,
            rng: ChaCha8Rng::seed_from_u64(workload.seed),
            schedule: Self::default(),
            ranking: Vec::new(),
            cumulative_weights: Vec::new(),
        };
        for _ in 0..workload.preload_records {
            let rank = generator.add_record();
            let content_bytes = generator.resize_record(rank);
            generator.schedule.preload_sizes.push(content_bytes);
        }
        workload.list_phases().for_each(|phase| generator.add_phase(phase));
        generator.add_check_ins();
        generator.add_storm();
        generator.schedule
    }
}

impl RankShare {
    /// Returns the overall rank, from 1, of the record at `rank`.
    fn convert_rank(self, rank: f64) -> f64 {
        (self.index + 1) as f64 + self.count as f64 * rank
    }

    fn compute_weight(self, rank: usize, exponent: f64) -> f64 {
        self.convert_rank(rank as f64).powf(-exponent)
    }

    /// Returns the total weight of the first `record_count` records.
    fn sum_weights(self, record_count: usize, exponent: f64) -> f64 {
        let summed_count = record_count.min(SUMMED_WEIGHT_COUNT);
        let sum: f64 = (0..summed_count).map(|rank| self.compute_weight(rank, exponent)).sum();
        if summed_count == record_count {
            return sum;
        }
        let [low, high] = [summed_count, record_count].map(|it| self.convert_rank(it as f64 - 0.5));
        let integral = match 1.0 - exponent {
            power if power.abs() < 1e-9 => (high / low).ln(),
            power => (high.powf(power) - low.powf(power)) / power,
        };
        sum + integral / self.count as f64
    }

    /// Returns the weight of this share's preloaded records, over the mean of all shares.
    fn compute_popularity(self, record_count: usize, exponent: f64) -> f64 {
        if record_count == 0 {
            return 1.0;
        }
        let total = Self { index: 0, count: 1 }.sum_weights(record_count * self.count, exponent);
        self.sum_weights(record_count, exponent) * self.count as f64 / total
    }
}

fn build_check_in(offset: Duration, record_index: usize) -> Arrival {
    Arrival { offset, kind: OperationKind::CheckIn, record_index, content_bytes: 0 }
}

impl Generator<'_> {
    /// Calls `handle_arrival` with each offset of a Poisson process in one phase.
    fn draw_arrivals(
        &mut self,
        (phase, end_s): (RatePhase, f64),
        rate_per_s: f64,
        mut handle_arrival: impl FnMut(&mut Self, Duration),
    ) {
        let (rate, mut time_s) = (rate_per_s * phase.multiplier, phase.start_s);
        if rate == 0.0 {
            return;
        }
        loop {
            time_s -= (1.0 - self.rng.random::<f64>()).ln() / rate;
            if time_s >= end_s {
                break;
            }
            handle_arrival(self, Duration::from_secs_f64(time_s));
        }
    }

    /// Adds the reads, writes and deletions of one phase.
    fn add_phase(&mut self, period @ (phase, _): (RatePhase, f64)) {
        let workload = self.workload;
        self.set_zipf_exponent(phase.key_zipf_exponent.unwrap_or(workload.key_zipf_exponent));
        let popularity =
            self.share.compute_popularity(workload.preload_records, self.zipf_exponent);
        let write_factor = 1.0 + workload.overwrite_fraction * (popularity - 1.0);
        let overwrite_fraction = (workload.overwrite_fraction * popularity / write_factor).min(1.0);
        let Rates { read, write, delete, .. } = workload.rate_per_s;
        let (read, write, delete) = (read * popularity, write * write_factor, delete * popularity);
        let rates = [
            (OperationKind::Read, read),
            (OperationKind::Write, write),
            (OperationKind::Delete, delete),
        ];
        self.draw_arrivals(period, read + write + delete, |generator, offset| {
            let &(kind, _) = rates
                .choose_weighted(&mut generator.rng, |&(_, rate)| rate)
                .expect("the total rate is positive");
            generator.add_arrival(offset, kind, overwrite_fraction);
        });
    }

    fn set_zipf_exponent(&mut self, exponent: f64) {
        if std::mem::replace(&mut self.zipf_exponent, exponent) != exponent {
            let rank_count = std::mem::take(&mut self.cumulative_weights).len();
            (0..rank_count).for_each(|_| self.append_weight());
        }
    }

    fn append_weight(&mut self) {
        let weight = self.share.compute_weight(self.cumulative_weights.len(), self.zipf_exponent);
        self.cumulative_weights.push(self.cumulative_weights.last().unwrap_or(&0.0) + weight);
    }

    fn add_check_ins(&mut self) {
        let (workload, mut offsets) = (self.workload, Vec::new());
        for phase in workload.list_phases() {
            self.draw_arrivals(phase, workload.rate_per_s.check_in, |_, offset| {
                offsets.push(offset)
            });
        }
        let storm_count = self.workload.release_storm.map_or(0, |storm| storm.count);
        let release_count = (offsets.len().min(MAX_CHECK_IN_RELEASE_COUNT))
            .max(storm_count.div_ceil(STORM_RELEASES_PER_CALIBRATION));
        let indexes: Vec<_> = (0..release_count).map(|_| self.add_release(None, false)).collect();
        for offset in offsets {
            let &record_index = indexes.choose(&mut self.rng).expect("release_count is positive");
            self.schedule.check_ins.push(build_check_in(offset, record_index));
        }
    }

    /// Spaces the deadlines, and the cancelled ones among them, evenly.
    fn add_storm(&mut self) {
        let Some(storm) = self.workload.release_storm else { return };
        let count_cancelled = |count: usize| (count as f64 * storm.cancelled_fraction) as usize;
        for index in 0..storm.count {
            let deadline_s =
                storm.first_deadline_s + storm.window_s * index as f64 / storm.count as f64;
            let is_cancelled = count_cancelled(index + 1) > count_cancelled(index);
            let record_index =
                self.add_release(Some(Duration::from_secs_f64(deadline_s)), is_cancelled);
            if is_cancelled {
                let offset = Duration::from_secs_f64((deadline_s - storm.cancel_margin_s).max(0.0));
                self.schedule.cancellations.push(build_check_in(offset, record_index));
            }
        }
    }

    /// Returns the record index.
    fn add_release(&mut self, deadline_offset: Option<Duration>, is_cancelled: bool) -> usize {
        let record_index = self.schedule.record_owners.len() + self.schedule.releases.len();
        let named_count = self.workload.release_storm.map_or(1, |storm| storm.recipients);
        let release = ScheduledRelease {
            record_index,
            user_index: self.rng.random_range(0..self.workload.users),
            content_bytes: self.draw_size(),
            recipient_ids: index::sample(
                &mut self.rng,
                count_recipients(self.workload),
                named_count,
            )
            .into_vec(),
            deadline_offset,
            is_cancelled,
        };
        self.schedule.releases.push(release);
        record_index
    }

    fn add_arrival(&mut self, offset: Duration, kind: OperationKind, overwrite_fraction: f64) {
        let is_write = kind == OperationKind::Write;
        let is_new =
            self.ranking.is_empty() || (is_write && !self.rng.random_bool(overwrite_fraction));
        let rank = if is_new { self.add_record() } else { self.draw_rank() };
        if is_write {
            self.resize_record(rank);
        }
        let RankedRecord { record_index, content_bytes } = self.ranking[rank];
        if kind == OperationKind::Delete {
            self.ranking.swap_remove(rank);
        }
        self.schedule.arrivals.push(Arrival { offset, kind, record_index, content_bytes });
    }

    /// Adds a record of a random user at the last rank, and returns that rank.
    fn add_record(&mut self) -> usize {
        let record_index = self.schedule.record_owners.len();
        self.schedule.record_owners.push(self.rng.random_range(0..self.workload.users));
        self.append_weight();
        self.ranking.push(RankedRecord { record_index, content_bytes: 0 });
        self.ranking.len() - 1
    }

    fn draw_rank(&mut self) -> usize {
        let target = self.rng.random::<f64>() * self.cumulative_weights[self.ranking.len() - 1];
        self.cumulative_weights.partition_point(|&weight| weight < target)
    }

    /// Draws and returns a new content size for the record at `rank`.
    fn resize_record(&mut self, rank: usize) -> usize {
        self.ranking[rank].content_bytes = self.draw_size();
        self.ranking[rank].content_bytes
    }

    fn draw_size(&mut self) -> usize {
        let bucket =
            self.workload.size_buckets.choose_weighted(&mut self.rng, |bucket| bucket.weight);
        let bucket = bucket.expect("a validated workload has a positive weight");
        // The offset of 1 gives a bucket that starts at 0 bytes a finite logarithm.
        let exponents = (bucket.min_bytes as f64).ln_1p()..=(bucket.max_bytes as f64).ln_1p();
        self.rng.random_range(exponents).exp_m1().round() as usize
    }
}
