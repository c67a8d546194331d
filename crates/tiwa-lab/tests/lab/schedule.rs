//! Distributions of the seeded schedule.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use tiwa_lab::{
    schedule::{Arrival, OperationKind, RankShare, Schedule},
    workload::Workload,
};

use crate::workload::build_workload_json;

fn build_schedule(overrides: Value) -> Schedule {
    Schedule::from_workload(&Workload::from_json(&build_workload_json(overrides)).unwrap())
}

fn count_arrivals(schedule: &Schedule, predicate: impl Fn(&&Arrival) -> bool) -> usize {
    schedule.arrivals.iter().filter(predicate).count()
}

/// Allows four standard deviations of a Poisson count.
#[track_caller]
pub fn assert_count_near(count: usize, expected: f64) {
    assert!((count as f64 - expected).abs() <= 4.0 * expected.sqrt(), "{count} versus {expected}");
}

#[test]
fn seed_determines_the_schedule() {
    assert!(build_schedule(json!({"seed": 7})) == build_schedule(json!({"seed": 7})));
    assert!(build_schedule(json!({"seed": 7})) != build_schedule(json!({"seed": 8})));
}

#[test]
fn arrivals_are_poisson_with_the_configured_mix() {
    let schedule = build_schedule(json!({}));
    for (kind, rate) in
        [(OperationKind::Read, 96.0), (OperationKind::Write, 32.0), (OperationKind::Delete, 0.2)]
    {
        assert_count_near(count_arrivals(&schedule, |arrival| arrival.kind == kind), rate * 180.0);
    }
    assert_count_near(schedule.record_owners.len() - 8000, 0.3 * 32.0 * 180.0);
    let intervals = schedule.arrivals.windows(2).map(|pair| pair[1].offset - pair[0].offset);
    let long_count = intervals.filter(|interval| interval.as_secs_f64() > 2.0 / 128.2).count();
    assert_count_near(long_count, 128.2 * 180.0 * (-2f64).exp());
}

#[test]
fn phases_multiply_the_rates() {
    let phases = [(10, 0), (20, 3), (500, 9)]
        .map(|(start_s, multiplier)| json!({"start_s": start_s, "multiplier": multiplier}));
    let schedule = build_schedule(json!({"duration_s": 30, "rate_phases": phases}));
    for (seconds, expected) in [(0..10, 1282.0), (10..20, 0.0), (20..30, 3846.0), (30..999, 0.0)] {
        let count =
            count_arrivals(&schedule, |arrival| seconds.contains(&arrival.offset.as_secs()));
        assert_count_near(count, expected);
    }
}

#[test]
fn shares_together_follow_one_ranking() {
    const SHARE_COUNT: usize = 4;
    for exponent in [0.8, 1.0] {
        let total_weight: f64 = (1..=8000).map(|rank| f64::from(rank).powf(-exponent)).sum();
        let mut read_count = 0;
        for index in 0..SHARE_COUNT {
            let workload = build_workload_json(json!({
                "seed": index, "preload_records": 2000, "key_zipf_exponent": exponent,
                "rate_per_s": {"read": 100, "write": 0, "check_in": 0, "delete": 0},
            }));
            let share = RankShare { index, count: SHARE_COUNT };
            let schedule = Schedule::for_share(&Workload::from_json(&workload).unwrap(), share);
            read_count += schedule.arrivals.len();
            for record_index in [0, 1, 20] {
                let weight = ((1 + index + SHARE_COUNT * record_index) as f64).powf(-exponent);
                let count = count_arrivals(&schedule, |it| it.record_index == record_index);
                assert_count_near(count, 400.0 * 180.0 * weight / total_weight);
            }
        }
        assert_count_near(read_count, 400.0 * 180.0);
    }
}

#[test]
fn record_choice_follows_the_zipf_exponent() {
    let rates = json!({"read": 200, "write": 0, "check_in": 0, "delete": 0});
    let schedule = build_schedule(json!({"preload_records": 100, "rate_per_s": rates}));
    let compute_weight = |rank: usize| (rank as f64 + 1.0).powf(-0.8);
    let total_weight: f64 = (0..100).map(compute_weight).sum();
    for rank in [0, 1, 9, 99] {
        let count = count_arrivals(&schedule, |arrival| arrival.record_index == rank);
        assert_count_near(count, 36_000.0 * compute_weight(rank) / total_weight);
    }
}

#[test]
fn phase_replaces_the_zipf_exponent() {
    let schedule = build_schedule(json!({
        "preload_records": 100, "key_zipf_exponent": 0, "duration_s": 30,
        "rate_per_s": {"read": 1000, "write": 0, "check_in": 0, "delete": 0},
        "rate_phases": [
            {"start_s": 10, "multiplier": 1, "key_zipf_exponent": 1},
            {"start_s": 20, "multiplier": 1},
        ],
    }));
    let harmonic_sum: f64 = (1..=100).map(|rank| 1.0 / f64::from(rank)).sum();
    for (seconds, expected) in [(0..10, 100.0), (10..20, 10_000.0 / harmonic_sum), (20..30, 100.0)]
    {
        let is_counted =
            |it: &&Arrival| it.record_index == 0 && seconds.contains(&it.offset.as_secs());
        assert_count_near(count_arrivals(&schedule, is_counted), expected);
    }
}

#[test]
fn sizes_are_log_uniform_within_weighted_buckets() {
    let buckets = [(0, 0, 1), (1000, 100_000, 3)]
        .map(|(min, max, weight)| json!({"min_bytes": min, "max_bytes": max, "weight": weight}));
    let sizes = build_schedule(json!({"size_buckets": buckets})).preload_sizes;
    for (range, expected) in [
        (0..1, 2000.0),
        (1..1000, 0.0),
        (1000..10_000, 3000.0),
        (10_000..100_001, 3000.0),
        (100_001..usize::MAX, 0.0),
    ] {
        assert_count_near(sizes.iter().filter(|&size| range.contains(size)).count(), expected);
    }
}

#[test]
fn deleted_records_are_not_chosen_again_even_if_none_remain() {
    let rates = json!({"read": 5, "write": 5, "check_in": 0, "delete": 5});
    let schedule = build_schedule(json!({"preload_records": 0, "rate_per_s": rates}));
    let mut deleted_records = BTreeSet::new();
    for arrival in &schedule.arrivals {
        assert!(!deleted_records.contains(&arrival.record_index));
        if arrival.kind == OperationKind::Delete {
            deleted_records.insert(arrival.record_index);
        }
    }
    assert_count_near(deleted_records.len(), 900.0);
}

#[test]
fn storm_uses_additional_records_and_cancels_its_fraction_before_the_deadline() {
    let storm = json!({
        "count": 1000, "first_deadline_s": 60, "window_s": 30,
        "recipients": 3, "cancelled_fraction": 0.1, "cancel_margin_s": 10,
    });
    let schedule = build_schedule(json!({"release_storm": storm}));
    assert!(schedule.arrivals == build_schedule(json!({})).arrivals);
    let find_deadline = |arrival: &Arrival| {
        schedule.releases[arrival.record_index - schedule.record_owners.len()].deadline_offset
    };
    assert_count_near(schedule.check_ins.len(), 2.0 * 180.0);
    assert!(schedule.check_ins.iter().all(|arrival| find_deadline(arrival).is_none()));
    assert_eq!(schedule.cancellations.len(), 100);
    for arrival in &schedule.cancellations {
        assert_eq!((find_deadline(arrival).unwrap() - arrival.offset).as_secs_f64().round(), 10.0);
    }
    let deadlines = schedule.releases.iter().filter_map(|release| release.deadline_offset);
    assert_eq!(deadlines.filter(|offset| (60..90).contains(&offset.as_secs())).count(), 1000);
}
