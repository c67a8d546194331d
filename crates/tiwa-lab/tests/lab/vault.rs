//! `tiwa-lab vault` with real peer processes.

use serde_json::{Value, json};

use crate::run::Fixture;

#[test]
fn vault_run_reports_the_bytes_and_tokens_of_each_task() {
    let fixture = Fixture::new(json!({}));
    let arguments = "vault workload.json --peers 12 --tasks directory --scale 0.0005 --repeats 1 --report report.json";
    fixture.wait_for_exit(fixture.spawn_lab(arguments), 0);
    let report = fixture.read_report();
    let get_sample = |task: &str| -> &Value {
        let row = report["tasks"].as_array().unwrap().iter().find(|row| row["task"] == task);
        &row.unwrap_or_else(|| panic!("{task:?} is not in {report:#}"))["samples"][0]
    };
    let count_bytes = |task| get_sample(task)["link_bytes"].as_u64().unwrap();
    assert!(count_bytes("get, a directory") > 2_000_000);
    assert!(count_bytes("put, one line in a note") < count_bytes("put, a directory") / 4);
    assert!(get_sample("put, a directory")["token_count"].as_u64() >= Some(5));
    assert_eq!(get_sample("put, one line in a note, with a release")["token_count"], 0);
}

#[test]
fn vault_run_refuses_a_scale_of_0() {
    let fixture = Fixture::new(json!({}));
    let lab = fixture.spawn_lab("vault workload.json --peers 12 --scale 0 --report report.json");
    assert!(String::from_utf8_lossy(&fixture.wait_for_exit(lab, 1).stderr).contains("--scale"));
}
