//! `tiwa-lab hosts` with three loopback addresses as hosts.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Child,
    time::{Duration, SystemTime},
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

/// Returns a function that starts the host with an index. Their peers start in 2 s.
fn create_spawner(fixture: &Fixture) -> impl Fn(usize) -> Child {
    let start_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
    move |index| {
        fixture.spawn_lab(&format!(
            "hosts run plan.json --host {index} --start-at {start_s} --dir host-{index} \
             --results results"
        ))
    }
}

/// Stops `hosts` once the first two have checked their users' histories.
fn finish_hosts(fixture: &Fixture, mut hosts: [Child; 3]) {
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
}

#[test]
fn hosts_use_tokens_audit_unread_records_and_report_while_they_run() {
    let fixture = Fixture::new(json!({
        "duration_s": 12, "users": 64, "preload_records": 4000, "churn_percent_per_hour": 0,
        "size_buckets": [{"min_bytes": 100, "max_bytes": 100_000, "weight": 1}],
        "faults": [{"at_s": 9, "kind": "stall_directory", "duration_s": 1}],
        "designated_fraction": 0,
        "peer_classes": [{"fraction": 0.125, "volunteers_only": true, "fsync_ms": 300}],
    }));
    let directory = fixture.directory.path();
    let hosts = "127.0.8.1 7\n127.0.8.2 6\n127.0.8.3 2 no-users volunteers cores=1";
    fs::write(directory.join("hosts"), hosts).unwrap();
    let arguments = "hosts plan workload.json --hosts hosts --output plan.json --scale 0.0625 \
                     --shards 8 --tick-ms 50 --cells-per-frame 10 --setup-s 8 --sample-untouched 20";
    let roles = String::from_utf8(fixture.wait_for_exit(fixture.spawn_lab(arguments), 0).stdout);
    let last_row =
        Vec::from_iter(roles.as_ref().unwrap().lines().last().unwrap().split_whitespace());
    assert_eq!(last_row[..4], ["2", "0", "0", "0"]);

    let format_preload =
        |index| format!("hosts preload plan.json --host {index} --dir host-{index}");
    for preload in [0, 1, 2].map(|index| fixture.spawn_lab(&format_preload(index))) {
        fixture.wait_for_exit(preload, 0);
    }
    let message = fixture.wait_for_exit(fixture.spawn_lab(&format_preload(0)), 1).stderr;
    assert!(String::from_utf8_lossy(&message).contains("already holds peers"));

    let mut hosts = [0, 1, 2].map(create_spawner(&fixture));
    // The merge fails, because the hosts are incomplete, but it reports their operations.
    let has_reads = || {
        assert!(!fixture.spawn_lab(MERGE_ARGUMENTS).wait_with_output().unwrap().status.success());
        directory.join("report.json").exists() && fixture.read_report()["read"]["count"] != 0
    };
    while !has_reads() {
        assert!(hosts.iter_mut().all(|host| host.try_wait().unwrap().is_none()));
        std::thread::sleep(Duration::from_millis(500));
    }
    finish_hosts(&fixture, hosts);

    fixture.wait_for_exit(fixture.spawn_lab(MERGE_ARGUMENTS), 0);
    let report = fixture.read_report();
    assert_eq!(report["preloaded_records"], 250);
    assert!(report["cold_read"]["count"].as_u64() < report["read"]["count"].as_u64());
    assert!(report["unread_records"]["count"].as_u64() > Some(100), "{report:#}");
    assert_eq!(report["unread_records"]["unconfirmed_count"], 0);
    assert!(report["machines"][2]["store_sync_ms"].as_f64() >= Some(150.0), "{report:#}");
    assert!(report["phases"]["vouchers"]["last_s"].as_f64() > Some(0.0), "{report:#}");
    assert!(report["write"]["count"].as_u64() > report["write"]["refused"].as_u64());
    assert!(fs::exists(directory.join("host-0/peer-2/data/issuer")).unwrap());

    let table = fixture.wait_for_exit(fixture.spawn_lab("table report.json --charts charts"), 0);
    let table = String::from_utf8(table.stdout).unwrap();
    for row in ["| **Read p50 / p90 / p99** | 500 / / 516 |", "| Preloading |", "| Host 2 | 1 |"] {
        assert!(table.contains(row), "{table}");
    }
    for name in ["breakdown", "latency-by-load", "latency-by-peers"] {
        let svg = fs::read_to_string(directory.join(format!("charts/{name}.svg"))).unwrap();
        assert!(svg.starts_with("<svg") && svg.contains("report"), "{svg}");
    }
    let message = fixture.wait_for_exit(fixture.spawn_lab("table plan.json"), 1).stderr;
    assert!(String::from_utf8_lossy(&message).contains("not a report"));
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
                     --shards 16 --tick-ms 50 --cells-per-frame 10 --fixed-link-rate --setup-s 8 \
                     --no-tokens";
    fixture.wait_for_exit(fixture.spawn_lab(arguments), 0);

    let spawn_host = create_spawner(&fixture);
    finish_hosts(&fixture, [0, 1, 2].map(&spawn_host));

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
