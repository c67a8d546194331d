//! `tiwa-lab hosts` with three loopback addresses as hosts.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Child,
    time::SystemTime,
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::json;

use crate::run::Fixture;

const MERGE_ARGUMENTS: &str = "hosts merge plan.json --results results --report report.json";

fn wait_for_check(host: &mut Child) -> Option<String> {
    let mut lines = BufReader::new(host.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    lines.find(|line| line.starts_with("checked") || line.contains("the users stopped"))
}

#[test]
fn hosts_preload_run_and_merge_one_network() {
    let storm = json!({
        "count": 32, "first_deadline_s": 5, "window_s": 2,
        "recipients": 2, "cancelled_fraction": 0, "cancel_margin_s": 0,
    });
    let fixture = Fixture::new(json!({
        "duration_s": 10, "users": 64, "preload_records": 320, "release_storm": storm,
        "size_buckets": [{"min_bytes": 100, "max_bytes": 50_000, "weight": 1}],
    }));
    let directory = fixture.directory.path();
    fs::write(directory.join("hosts"), "127.0.8.1 5\n127.0.8.2 4\n127.0.8.3 4 no-users").unwrap();
    let arguments = "hosts plan workload.json --hosts hosts --output plan.json --scale 0.125 \
                     --shards 16 --tick-ms 50 --cells-per-frame 10 --fixed-link-rate --setup-s 8";
    fixture.wait_for_exit(fixture.spawn_lab(arguments), 0);

    let start_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
    let spawn_host = |index: usize| {
        fixture.spawn_lab(&format!(
            "hosts run plan.json --host {index} --start-at {start_s} --dir host-{index} \
             --results results"
        ))
    };
    let mut hosts = [0, 1, 2].map(spawn_host);
    let lines: Vec<_> = hosts[..2].iter_mut().map(wait_for_check).collect();
    for host in &hosts {
        kill(Pid::from_raw(host.id() as i32), Signal::SIGTERM).unwrap();
    }
    for host in hosts {
        fixture.wait_for_exit(host, 0);
    }
    assert!(
        lines.iter().all(|line| line.as_ref().unwrap().ends_with(" 0 violations")),
        "{lines:?}"
    );

    fixture.wait_for_exit(fixture.spawn_lab(MERGE_ARGUMENTS), 0);
    let report = fixture.read_report();
    assert_eq!((&report["peers"], &report["preloaded_records"]), (&json!(13), &json!(40)));
    assert_eq!((&report["lost_records"], &report["exited_peers"]), (&json!(0), &json!(0)));
    assert!(report["read"]["count"].as_u64() > report["read"]["refused"].as_u64());
    assert_eq!(report["release_delay"]["count"], 4);
    assert_eq!(report["release_delay"]["refused"], 0);
    assert_eq!(report["churn"]["departure_to_removal"]["count"], 1);
    assert!((5..9).contains(&report["churn"]["min_live_shares"].as_u64().unwrap()));
    assert!(report["storage_peers"]["mbit_per_s"]["mean"].as_f64() > Some(0.0));
    assert!(report["roles"]["relay"]["sent_mbit_per_s"].as_f64() > Some(0.0), "{report:#}");
    assert!(report["circuits_per_planned_circuit"].as_f64() >= Some(1.0), "{report:#}");
    assert!(report["phases"]["final_reads"]["last_s"].as_f64() > Some(0.0), "{report:#}");
    assert_eq!(report["machines"][2]["read"]["count"], 0);
    assert_eq!(report["unfinished_operations"], 0);

    let assert_failure = |child, expected: &str| {
        let message = String::from_utf8(fixture.wait_for_exit(child, 1).stderr).unwrap();
        assert!(message.contains(expected), "{message}");
    };
    assert_failure(spawn_host(0), "only a no-users host");
    assert_failure(spawn_host(3), "--host must be below 3");
    for entry in fs::read_dir(directory.join("results")).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if name.starts_with("host-1-") && name.ends_with(".users") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    assert_failure(fixture.spawn_lab(MERGE_ARGUMENTS), "hosts [1] are missing or incomplete");
    fixture.wait_for_exit(fixture.spawn_lab(arguments), 0);
    assert_failure(fixture.spawn_lab(MERGE_ARGUMENTS), "belongs to another plan");
}
