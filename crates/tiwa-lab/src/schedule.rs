//! Expands a workload into the operations of one run. The same seed gives the same schedule.

use std::time::Duration;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::workload::{Rates, Workload};

/// Every operation of a run, fixed before it starts, so that slow replies never reduce the load.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Schedule {
    /// The user index of each record's owner, by record index.
    pub record_owners: Vec<usize>,
    /// The content size of each preloaded record. These records have the lowest indexes.
    pub preload_sizes: Vec<usize>,
    /// The timed operations, in order of time.
    pub arrivals: Vec<Arrival>,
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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant names an operation")]
pub enum OperationKind {
    Read,
    Write,
    Delete,
}

struct Generator<'a> {
    workload: &'a Workload,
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
        let mut generator = Generator {
            workload,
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
        let Rates { read, write, delete, .. } = workload.rate_per_s;
        let rates = [
            (OperationKind::Read, read),
            (OperationKind::Write, write),
            (OperationKind::Delete, delete),
        ];
        for (phase, end_s) in workload.list_phases() {
            let total_rate = (read + write + delete) * phase.multiplier;
            if total_rate == 0.0 {
                continue;
            }
            let mut time_s = phase.start_s;
            loop {
                time_s -= (1.0 - generator.rng.random::<f64>()).ln() / total_rate;
                if time_s >= end_s {
                    break;
                }
                let &(kind, _) = rates
                    .choose_weighted(&mut generator.rng, |&(_, rate)| rate)
                    .expect("total_rate is positive");
                generator.add_arrival(Duration::from_secs_f64(time_s), kind);
            }
        }
        generator.schedule
    }
}

impl Generator<'_> {
    fn add_arrival(&mut self, offset: Duration, kind: OperationKind) {
        let is_write = kind == OperationKind::Write;
        let is_new = self.ranking.is_empty()
            || (is_write && !self.rng.random_bool(self.workload.overwrite_fraction));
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
        let weight = ((record_index + 1) as f64).powf(-self.workload.key_zipf_exponent);
        self.cumulative_weights.push(self.cumulative_weights.last().unwrap_or(&0.0) + weight);
        self.ranking.push(RankedRecord { record_index, content_bytes: 0 });
        self.ranking.len() - 1
    }

    fn draw_rank(&mut self) -> usize {
        let target = self.rng.random::<f64>() * self.cumulative_weights[self.ranking.len() - 1];
        self.cumulative_weights.partition_point(|&weight| weight < target)
    }

    /// Draws and returns a new content size for the record at `rank`.
    fn resize_record(&mut self, rank: usize) -> usize {
        let bucket =
            self.workload.size_buckets.choose_weighted(&mut self.rng, |bucket| bucket.weight);
        let bucket = bucket.expect("a validated workload has a positive weight");
        // The offset of 1 gives a bucket that starts at 0 bytes a finite logarithm.
        let exponents = (bucket.min_bytes as f64).ln_1p()..=(bucket.max_bytes as f64).ln_1p();
        let content_bytes = self.rng.random_range(exponents).exp_m1().round() as usize;
        self.ranking[rank].content_bytes = content_bytes;
        content_bytes
    }
}
