//! `tiwa-lab run` with real peer processes.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Command, Output, Stdio},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::{Value, json};
use tempfile::TempDir;
use tiwa::cluster::{LOCAL_LINK_RATE, LocalCluster, allocate_loopback_addresses};
use tiwa_lab::run::corrupt_files;

use crate::workload::build_workload_json;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_tiwa-lab");

/// A working directory with `workload.json`, and an empty `tmp` for the lab's temporary files.
pub struct Fixture {
    pub directory: TempDir,
}

impl Fixture {
    pub fn new(overrides: Value) -> Self {
        let directory = TempDir::new().unwrap();
        fs::create_dir(directory.path().join("tmp")).unwrap();
        fs::write(directory.path().join("workload.json"), build_workload_json(overrides)).unwrap();
        Self { directory }
    }

    pub fn spawn_lab(&self, arguments: &str) -> Child {
        Command::new(EXECUTABLE)
            .args(arguments.split_whitespace())
            .current_dir(&self.directory)
            .env("TMPDIR", self.directory.path().join("tmp"))
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    }

    /// Also checks that the lab left no file and no process.
    #[track_caller]
    pub fn wait_for_exit(&self, lab: Child, expected_code: i32) -> Output {
        let output = lab.wait_with_output().unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
        assert_eq!(fs::read_dir(self.directory.path().join("tmp")).unwrap().count(), 0);
        assert_eq!(self.count_peer_processes(), 0);
        output
    }

    fn count_peer_processes(&self) -> usize {
        let prefix = self.directory.path().join("tmp");
        fs::read_dir("/proc")
            .unwrap()
            .filter_map(|entry| fs::read_to_string(entry.ok()?.path().join("cmdline")).ok())
            .filter(|command_line| command_line.contains(prefix.to_str().unwrap()))
            .count()
    }

    pub fn read_report(&self) -> Value {
        serde_json::from_slice(&fs::read(self.directory.path().join("report.json")).unwrap())
            .unwrap()
    }
}

fn wait_for_timed_part(lab: &mut Child) {
    let mut lines = BufReader::new(lab.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    let line = lines.find(|line| line.starts_with("running") || line.starts_with("error")).unwrap();
    assert!(line.starts_with("running"), "{line}");
}

fn list_not_applied_fields(report: &Value) -> Vec<&str> {
    let items = report["not_applied"].as_array().unwrap().iter();
    items.map(|item| item.as_str().unwrap().split_once(':').unwrap().0).collect()
}

#[test]
fn run_with_churn_and_every_fault_keeps_every_promise() {
    let mut faults = [
        (0, "kill"),
        (3, "pause"),
        (6, "partition"),
        (9, "corrupt"),
        (14, "rollback"),
        (19, "wipe"),
        (30, "kill"),
    ]
    .map(|(at_s, kind)| json!({"at_s": at_s, "kind": kind, "peer_fraction": 0, "duration_s": 2}));
    faults[2] = json!({"at_s": 6, "kind": "partition", "group": 1, "duration_s": 2});
    let rates = json!({"read": 96, "write": 32, "check_in": 20, "delete": 0.2});
    let storm = json!({
        "count": 400, "first_deadline_s": 12, "window_s": 8,
        "recipients": 2, "cancelled_fraction": 0.25, "cancel_margin_s": 12,
    });
    let fixture = Fixture::new(
        json!({"preload_records": 500, "faults": faults, "rate_per_s": rates, "release_storm": storm}),
    );
    let lab = fixture.spawn_lab(
        "run workload.json --peers 16 --shards 8 --scale 0.02 --duration-s 22 --cells-per-frame 6 \
         --tick-ms 50 \
         --report report.json --history history.jsonl --keep-dir kept --json",
    );
    let output = fixture.wait_for_exit(lab, 0);

    let report = fixture.read_report();
    assert_eq!(report, serde_json::from_slice::<Value>(&output.stdout).unwrap());
    assert_eq!((&report["violations"], &report["lost_records"]), (&json!([]), &json!(0)));
    let kinds: Vec<_> =
        report["faults"].as_array().unwrap().iter().map(|fault| &fault["kind"]).collect();
    assert_eq!(kinds, ["kill", "pause", "partition", "corrupt", "rollback", "wipe"]);
    assert_eq!(report["faults"][2]["peer_indexes"], json!([1, 9]));
    assert_eq!(report["departures"].as_array().unwrap().len(), 1);
    assert_eq!(report["exited_peers"], json!({}));
    assert!(fixture.directory.path().join("kept/peer-16/peer.log").exists());
    assert_eq!(list_not_applied_fields(&report), ["faults[6]"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("not applied: faults[6]"));
    assert_eq!(report["link_rate"]["cells_per_frame"], 6);
    for field in [
        "/read/count",
        "/write/count",
        "/check_in/p50_ms",
        "/release/delay/p50_ms",
        "/release/collection_delay/count",
        "/release/full_scan/envelope_count",
        "/useful_bytes",
        "/min_live_shares",
        "/peer_sent_bytes",
        "/repair_sent_bytes",
        "/churn/departure_to_repair/max_ms",
        "/churn/seal_to_activation/p50_ms",
        "/churn/handoff_count",
        "/churn/removal_count",
        "/churn/recovery_s",
        "/peer_cpu_s",
        "/peer_max_rss_bytes",
    ] {
        assert!(report.pointer(field).and_then(Value::as_f64) > Some(0.0), "{field}: {report:#}");
    }
    let [due, fired, cancelled, undecided] = ["due", "fired", "cancelled", "undecided"]
        .map(|field| report["release"][field].as_u64().unwrap());
    assert!(due >= 6 && fired == due && due + cancelled + undecided == 8, "{report:#}");
    fixture.wait_for_exit(fixture.spawn_lab("check history.jsonl"), 0);
}

#[test]
fn run_with_peer_classes_and_a_stalled_directory_shows_where_the_time_goes() {
    let fixture = Fixture::new(json!({
        "duration_s": 12, "preload_records": 400, "churn_percent_per_hour": 0,
        "size_buckets": [{"min_bytes": 4096, "max_bytes": 100_000, "weight": 1}],
        "faults": [{"at_s": 8, "kind": "stall_directory", "duration_s": 2}],
        "designated_fraction": 0.875,
        "peer_classes": [
            {"fraction": 0.0625, "stall_percent": 20},
            {"fraction": 0.125, "volunteers_only": true, "fsync_ms": 300},
            {"fraction": 0.0625, "extra_round_trip_ms": 50, "loss_percent": 1, "mbit_per_s": 50},
        ],
    }));
    let lab = fixture.spawn_lab(
        "run workload.json --peers 16 --shards 8 --scale 0.05 --cells-per-frame 10 --tick-ms 50 \
         --report report.json",
    );
    fixture.wait_for_exit(lab, 0);

    let report = fixture.read_report();
    let get_number = |field: &str| report.pointer(field).and_then(Value::as_f64);
    assert_eq!((&report["not_applied"], &report["exited_peers"]), (&json!([]), &json!({})));
    assert_eq!(report["class_members"][1], json!([14, 15]));
    assert_eq!(report["faults"][0]["kind"], "stall_directory");
    assert_eq!(report["faults"][0]["peer_indexes"].as_array().unwrap().len(), 5);
    let roles = ["leaf", "relay", "guard"];
    let peer_count: f64 =
        roles.iter().flat_map(|it| get_number(&format!("/roles/{it}/count"))).sum();
    assert!((12.0..18.0).contains(&peer_count), "{report:#}");
    let sync_p99s =
        roles.map(|it| get_number(&format!("/time_breakdown/probes/{it}/store_sync_ms/p99")));
    assert!(sync_p99s.iter().any(|&time_ms| time_ms > Some(290.0)), "{sync_p99s:?}");
    assert!(get_number("/circuits_per_planned_circuit") >= Some(1.0), "{report:#}");
    // The emulated links alone take this long.
    assert!(get_number("/time_breakdown/read/typical/first_reply_ms") > Some(240.0), "{report:#}");
    assert!(get_number("/time_breakdown/short_round_trip_ms/p50") > Some(80.0), "{report:#}");
    for field in [
        "/roles/relay/cpu_percent",
        "/roles/guard/sent_mbit_per_s",
        "/time_breakdown/save/slowest/remaining_ms",
        "/time_breakdown/reply_slot_wait_ms/mean",
        "/time_breakdown/long_queue_wait_ms/p99",
        "/time_breakdown/member_read_ms/p99",
        "/time_breakdown/median_machine/computing_percent",
        "/time_breakdown/link_thread/relay/running_percent",
        "/time_breakdown/used_cell_percent/relay",
    ] {
        assert!(get_number(field) > Some(0.0), "{field}: {report:#}");
    }
}

#[test]
fn records_erased_from_an_external_cluster_fail_the_run() {
    let rates = json!({"read": 0, "write": 0, "check_in": 0, "delete": 0});
    let fixture = Fixture::new(json!({"users": 2, "preload_records": 3, "rate_per_s": rates}));
    let addresses = allocate_loopback_addresses(12).unwrap();
    let mut cluster = LocalCluster::create(
        fixture.directory.path(),
        Path::new(EXECUTABLE),
        &addresses,
        LOCAL_LINK_RATE,
    )
    .unwrap();
    cluster.start().unwrap();
    let mut lab = fixture.spawn_lab(
        "run workload.json --network network.toml --scale 1 --duration-s 3 --report report.json",
    );
    wait_for_timed_part(&mut lab);

    signal_lab(&lab, Signal::SIGSTOP);
    cluster.stop().unwrap();
    for peer in cluster.list_peers().unwrap() {
        fs::remove_dir_all(&peer.data_dir).and_then(|()| fs::create_dir(&peer.data_dir)).unwrap();
    }
    let restart_result = cluster.start();
    signal_lab(&lab, Signal::SIGCONT);
    restart_result.unwrap();

    fixture.wait_for_exit(lab, 1);
    let report = fixture.read_report();
    assert_eq!((&report["lost_records"], &report["peer_sent_bytes"]), (&json!(3), &Value::Null));
    assert_eq!(list_not_applied_fields(&report), ["network", "churn_percent_per_hour"]);
}

fn signal_lab(lab: &Child, signal: Signal) {
    kill(Pid::from_raw(lab.id() as i32), signal).unwrap();
}

#[test]
fn interrupt_stops_the_peers_and_removes_their_files() {
    let fixture = Fixture::new(json!({"preload_records": 0}));
    let mut lab =
        fixture.spawn_lab("run workload.json --peers 12 --scale 0.001 --report report.json");
    wait_for_timed_part(&mut lab);
    let process_count = fixture.count_peer_processes();
    signal_lab(&lab, Signal::SIGINT);
    fixture.wait_for_exit(lab, 1);
    assert_eq!(process_count, 12);
    assert!(!fixture.directory.path().join("report.json").exists());
}

#[test]
fn errors_name_the_invalid_option() {
    let fixture = Fixture::new(json!({}));
    for (options, expected) in [
        ("--peers 3 --report report.json", "--peers must be from 12"),
        ("--peers 12 --duration-s 0 --report report.json", "duration_s is 0"),
        ("--peers 12 --scale 0.01 --tick-ms 0 --report report.json", "tick_ms must be"),
        ("--peers 12 --scale 0.01 --shards 0 --report report.json", "shard_count must be"),
        ("--peers 12 --scale 0.01 --keep-dir . --report report.json", "is not empty"),
        ("--peers 12 --report missing/report.json", "cannot write \"missing/report.json\""),
        ("--peers 12 --report ./workload.json", "names the same file"),
    ] {
        let output =
            fixture.wait_for_exit(fixture.spawn_lab(&format!("run workload.json {options}")), 1);
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
}

#[test]
fn corruption_inverts_one_byte_in_each_block_of_nested_files() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("nested/file");
    fs::create_dir(path.parent().unwrap()).unwrap();
    fs::write(&path, vec![0; (128 << 10) + 1]).unwrap();
    corrupt_files(directory.path()).unwrap();
    let content = fs::read(path).unwrap();
    let counts =
        content.chunks(64 << 10).map(|block| block.iter().filter(|&&byte| byte != 0).count());
    assert_eq!(counts.collect::<Vec<_>>(), [1, 1, 1]);
}
