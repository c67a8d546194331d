//! Explains slow reads: by what happened to them, by their size, and by their client's link.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::vss::SHARE_COUNT;

use super::load::Sample;
use crate::{report::LatencySummary, schedule::OperationKind};

/// The largest record of each row of [`summarize_sizes`].
const SIZE_LIMITS_KIB: [usize; 4] = [16, 256, 1024, 2048];
const LARGE_RECORD_BYTES: usize = 256 << 10;
/// Above the one round trip that updates an idle client's directory.
const LONG_START_MS: u32 = 400;

/// What delayed a read. It has the first cause that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DelayCause {
    /// It waited for a connection or for the directory.
    Start,
    /// A member was sealed, or the read restarted on a new committee.
    Handoff,
    /// A guard or a relay had no capacity for a circuit.
    Overload,
    FailedCircuit,
    LargeRecord,
    OverdueCircuit,
    /// It needed a second round trip, for example because its record had grown.
    SecondBatch,
    /// Every circuit was answered before it was overdue.
    Other,
}

/// The reads of the records that exceed the previous row's `max_kib`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SizeLatency {
    pub max_kib: usize,
    pub read: LatencySummary,
    /// Those whose guard ran on their client's host, so that their link had no delay or loss.
    pub local_guard_read: LatencySummary,
}

fn iter_reads(samples: &[Sample]) -> impl Iterator<Item = &Sample> {
    samples.iter().filter(|sample| sample.kind == OperationKind::Read)
}

fn classify_read(&Sample { steps, content_bytes, .. }: &Sample) -> DelayCause {
    let conditions = [
        (DelayCause::Start, steps.start_ms == 0 || steps.start_ms > LONG_START_MS),
        (DelayCause::Handoff, steps.unserved_count > 0 || steps.member_count > SHARE_COUNT as u32),
        (DelayCause::Overload, steps.overloaded_count > 0),
        (DelayCause::FailedCircuit, steps.failed_count > 0),
        (DelayCause::LargeRecord, content_bytes > LARGE_RECORD_BYTES),
        (DelayCause::OverdueCircuit, steps.overdue_count > 0),
        (DelayCause::SecondBatch, steps.circuit_count > steps.first_batch_circuit_count),
    ];
    conditions.into_iter().find(|&(_, applies)| applies).map_or(DelayCause::Other, |it| it.0)
}

/// Returns each cause's percentage of the slowest 1% of the reads. Refusals rank last.
pub fn count_slow_read_causes(samples: &[Sample]) -> BTreeMap<DelayCause, f64> {
    let mut reads: Vec<_> = iter_reads(samples).collect();
    reads.sort_by_key(|sample| (sample.get_latency().is_none(), sample.get_latency()));
    let first_refusal = reads.partition_point(|sample| sample.get_latency().is_some());
    let slowest = &reads[first_refusal.min(reads.len() * 99 / 100)..];
    let mut percentages = BTreeMap::new();
    for sample in slowest {
        *percentages.entry(classify_read(sample)).or_default() += 100.0 / slowest.len() as f64;
    }
    percentages
}

pub fn summarize_sizes(samples: &[Sample]) -> Vec<SizeLatency> {
    let summarize_size = |max_kib| {
        let reads = iter_reads(samples).filter(|sample| {
            let mut limits = SIZE_LIMITS_KIB.into_iter();
            limits.find(|&limit_kib| sample.content_bytes <= limit_kib << 10) == Some(max_kib)
        });
        let reads: Vec<_> = reads.collect();
        let local_reads = reads.iter().filter(|sample| sample.is_guard_local);
        SizeLatency {
            max_kib,
            read: reads.iter().map(|sample| sample.get_latency()).collect(),
            local_guard_read: local_reads.map(|sample| sample.get_latency()).collect(),
        }
    };
    SIZE_LIMITS_KIB.map(summarize_size).into()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::run::{breakdown::tests::build_read, load::Outcome};

    #[test]
    fn slowest_reads_have_the_first_cause_that_applies() {
        let answer_after = |time_ms| Outcome::Answered(Duration::from_millis(time_ms));
        let mut samples = vec![build_read(answer_after(500), 9); 198];
        let [mut large, mut open] =
            [answer_after(3000), Outcome::Open].map(|it| build_read(it, 12));
        (large.content_bytes, large.steps.overdue_count, large.is_guard_local) = (1 << 20, 1, true);
        (open.steps.member_count, open.steps.failed_count) = (10, 1);
        samples.extend([open, large]);
        let expected = [(DelayCause::Handoff, 50.0), (DelayCause::LargeRecord, 50.0)];
        assert_eq!(count_slow_read_causes(&samples), expected.into());
        let rows = summarize_sizes(&samples).into_iter();
        let counts: Vec<_> = rows.map(|it| (it.read.count, it.local_guard_read.count)).collect();
        assert_eq!(counts, [(199, 0), (0, 0), (1, 1), (0, 0)]);
    }
}
