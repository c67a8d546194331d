//! `tiwa-lab adversary` and `tiwa-lab score`.

use serde_json::{Value, json};

use crate::run::Fixture;

/// Returns the top-1 accuracy of an analysis after the most operations, minus chance.
fn get_advantage_points(report: &Value, name: &str) -> f64 {
    let mut analyses = report["analyses"].as_array().unwrap().iter();
    let analysis = analyses.find(|item| item["name"] == name && item["control"].is_null()).unwrap();
    let result = analysis["results"].as_array().unwrap().last().unwrap();
    result["top_1"]["percent"].as_f64().unwrap() - analysis["chance_percent"].as_f64().unwrap()
}

#[test]
fn real_trace_shows_committees_only_without_padding() {
    let sizes = json!([{"min_bytes": 4096, "max_bytes": 16384, "weight": 1}]);
    let fixture = Fixture::new(json!({
        "size_buckets": sizes, "key_zipf_exponent": 0, "churn_percent_per_hour": 0, "users": 500,
    }));
    let lab = fixture.spawn_lab(
        "adversary workload.json --peers 16 --scale 0.06 --duration-s 20 --cells-per-frame 4 \
         --tick-ms 50 --only volume --trace trace --report report.json",
    );
    fixture.wait_for_exit(lab, 0);
    let report = fixture.read_report();
    assert!(get_advantage_points(&report, "observer: timing and volume") < 50.0, "{report:#}");

    fixture.wait_for_exit(fixture.spawn_lab("score trace --only link --report report.json"), 0);
    let report = fixture.read_report();
    assert!(get_advantage_points(&report, "client link and one member") > 50.0, "{report:#}");
    for (arguments, expected) in [
        ("score trace --only nothing --report report.json", "no analysis has"),
        ("score workload.json --report report.json", "is not a trace"),
        ("score trace --report trace", "names the same file"),
    ] {
        let output = fixture.wait_for_exit(fixture.spawn_lab(arguments), 1);
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
}

#[test]
fn simulation_is_repeatable_and_passes_its_controls() {
    let fixture = Fixture::new(json!({"users": 200}));
    let reports = [(); 2].map(|()| {
        let arguments = "adversary workload.json --peers 64 --simulate --records 6 --duration-s 10";
        fixture.wait_for_exit(fixture.spawn_lab(&format!("{arguments} --report report.json")), 0);
        fixture.read_report()
    });
    assert_eq!(reports[0], reports[1]);
}

#[test]
fn failed_control_fails_the_command() {
    // Every round trip is beyond the range that the analysis resolves.
    let network = json!({"round_trip_ms": 5000, "jitter_ms": 0, "loss_percent": 0});
    let fixture = Fixture::new(json!({"network": network}));
    let lab = fixture.spawn_lab(
        "adversary workload.json --peers 16 --simulate --records 2 --only trips --report report.json",
    );
    fixture.wait_for_exit(lab, 1);
    assert_eq!(fixture.read_report()["failed_controls"], json!(["observer: round trips"]));
}
