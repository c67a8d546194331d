//! Parsing, limits and scaling of workload files.

use std::{fs, path::Path};

use serde_json::{Value, json};
use tiwa_lab::workload::Workload;
use walkdir::WalkDir;

const WORKLOAD_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");

/// Returns the reference workload with the top-level fields of `overrides`.
pub fn build_workload_json(overrides: Value) -> String {
    let text = fs::read_to_string(Path::new(WORKLOAD_DIRECTORY).join("reference.json")).unwrap();
    let mut workload: Value = serde_json::from_str(&text).unwrap();
    workload.as_object_mut().unwrap().extend(overrides.as_object().unwrap().clone());
    format!("{workload:#}")
}

#[test]
fn every_bundled_workload_is_valid() {
    let entries = WalkDir::new(WORKLOAD_DIRECTORY).into_iter().map(Result::unwrap);
    let entries: Vec<_> = entries.filter(|entry| entry.file_type().is_file()).collect();
    assert!(!entries.is_empty());
    for entry in entries {
        let path = entry.into_path();
        assert_eq!(path.file_stem().unwrap(), &*Workload::load(&path).unwrap().name);
    }
}

#[test]
fn byte_order_mark_and_crlf_change_nothing() {
    let text = build_workload_json(json!({}));
    let saved_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert_eq!(Workload::from_json(&saved_text).unwrap(), Workload::from_json(&text).unwrap());
}

#[test]
fn errors_name_the_invalid_field() {
    let build_buckets = |min, max, weight| json!({"size_buckets": [{"min_bytes": min, "max_bytes": max, "weight": weight}]});
    let build_faults = |kind, fraction| json!({"faults": [{"at_s": 1, "kind": kind, "peer_fraction": fraction, "duration_s": 1}]});
    let phase = json!({"start_s": 5, "multiplier": 1});
    for (overrides, expected) in [
        (json!({"users": 0}), "users is 0"),
        (json!({"duration_s": -1}), "duration_s is -1"),
        (json!({"duration_s": 86400}), "the operation count"),
        (json!({"overwrite_fraction": 70}), "overwrite_fraction is 70, but must be from 0 to 1"),
        (json!({"user\u{1b}": 1}), r"unknown field `user\u{1b}`"),
        (json!({"rate_per_s": {"read": 1}}), "missing field `write`"),
        (json!({"rate_phases": [phase, phase]}), "increasing start_s"),
        (build_buckets(9, 8, 1), "size_buckets[0]: min_bytes is 9"),
        (build_buckets(1, 2_097_153, 1), "size_buckets[0]: max_bytes is 2097153"),
        (build_buckets(1, 2, 0), "positive weight"),
        (build_faults("kill", 2), "faults[0]: peer_fraction is 2"),
        (json!({"faults": [{"at_s": 1, "kind": "kill", "duration_s": 1}]}), "exactly one of"),
        (
            json!({"faults": [{"at_s": 1, "kind": "kill", "group": 8, "duration_s": 1}]}),
            "group is 8",
        ),
        (build_faults("stall_directory", 1), "takes neither peer_fraction nor group"),
        (json!({"peer_classes": [{"fraction": 1, "stall_percent": 100}]}), "stall_percent is 100"),
        (json!({"peer_classes": [{"fraction": 1, "mbit_per_s": 0}]}), "[0]: mbit_per_s is 0"),
        (json!({"peer_classes": [{"fraction": 0.75}, {"fraction": 0.5}]}), "add up to 1.25"),
        (json!({"designated_fraction": 2}), "designated_fraction is 2"),
        (build_faults("reboot", 1), "unknown variant `reboot`"),
    ] {
        let error = Workload::from_json(&build_workload_json(overrides)).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{error:#} lacks {expected}");
    }
}

#[test]
fn positive_churn_gives_at_least_one_departure() {
    for (percent, expected) in [(0, 0), (1, 1), (100, 3)] {
        let text = build_workload_json(json!({"churn_percent_per_hour": percent}));
        assert_eq!(Workload::from_json(&text).unwrap().count_departures(64), expected);
    }
}

#[test]
fn scale_multiplies_rates_and_counts_but_never_raises_the_release_count() {
    let workload =
        Workload::load(&Path::new(WORKLOAD_DIRECTORY).join("release-storm.json")).unwrap();
    for (scale, expected) in
        [(0.25, (1200, 2000, 24.0, 2500)), (2.0, (9600, 16_000, 192.0, 10_000))]
    {
        let scaled = workload.clone().apply_scale(scale).unwrap();
        let release_count = scaled.release_storm.unwrap().count;
        assert_eq!(
            (scaled.users, scaled.preload_records, scaled.rate_per_s.read, release_count),
            expected
        );
    }
    assert_eq!(workload.clone().apply_scale(0.000_01).unwrap().users, 1);
    for scale in [0.0, -1.0, f64::NAN, f64::INFINITY, 1000.0] {
        assert!(workload.clone().apply_scale(scale).is_err(), "scale {scale}");
    }
}
