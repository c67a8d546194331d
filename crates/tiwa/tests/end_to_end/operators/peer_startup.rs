//! The set-up and the status of one volunteer's peer.

use std::{
    fs::{self, File},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::json;
use tiwa::commands::failure::classify_error;
use tiwa_crypto::hash::Digest;
use tiwa_peer::{PeerConfig, PeerError, PeerStatus, TrafficEstimate, read_status};
use tiwa_protocol::directory::{LinkRate, generate_local_network};

use crate::command_line::support::{EXECUTABLE, TestNetwork};

fn get_config_path(network: &TestNetwork) -> PathBuf {
    network.cluster.network_path().with_file_name("peer-12/peer.toml")
}

/// Runs the peer until it has a store and a status, or has exited. Returns its log.
fn run_peer_startup(config_path: &Path) -> String {
    let store_path = PeerConfig::load(config_path).unwrap().get_store_path();
    let log_path = config_path.with_extension("log");
    let mut command = Command::new(EXECUTABLE);
    command.args(["peer", "run", "--config"]).arg(config_path);
    let mut process = command.stderr(File::create(&log_path).unwrap()).spawn().unwrap();
    let deadline = Instant::now() + Duration::from_secs(180);
    while process.try_wait().unwrap().is_none() {
        let has_started = store_path.exists() && matches!(read_status(config_path), Ok(Some(_)));
        if has_started || Instant::now() >= deadline {
            kill(Pid::from_raw(process.id() as i32), Signal::SIGTERM).unwrap();
            break;
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    process.wait().unwrap();
    assert!(Instant::now() < deadline, "the peer did not start");
    fs::read_to_string(log_path).unwrap()
}

#[test]
fn peer_reports_that_its_data_directory_has_become_empty() {
    let network = TestNetwork::create();
    let config_path = get_config_path(&network);
    let config = PeerConfig::load(&config_path).unwrap();
    let first_log = run_peer_startup(&config_path);
    assert!(config.get_store_path().exists(), "{first_log}");
    // An unmounted disk leaves an empty mount point.
    fs::rename(&config.data_dir, config.data_dir.with_file_name("unmounted")).unwrap();
    fs::create_dir(&config.data_dir).unwrap();
    let log = run_peer_startup(&config_path);
    let is_reported = log.contains("store") || log.contains("data");
    assert!(
        is_reported || !config.get_store_path().exists(),
        "the peer silently created a new store: {log}"
    );
}

#[test]
fn leave_refuses_while_the_disk_of_the_store_is_not_mounted() {
    let network = TestNetwork::create();
    let config_path = get_config_path(&network);
    fs::write(config_path.with_extension("mount"), r#""/mnt/unmounted""#).unwrap();
    let mut command = Command::new(EXECUTABLE);
    let output = command.args(["--yes", "peer", "leave", "--config"]).arg(config_path).output();
    let error_text = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(error_text.contains("mount its disk"), "{error_text}");
}

#[test]
fn rejoin_refuses_while_the_disk_of_the_store_is_not_mounted() {
    let network = TestNetwork::create();
    let config_path = get_config_path(&network);
    fs::write(config_path.with_extension("mount"), r#""/mnt/unmounted""#).unwrap();
    let mut command = Command::new(EXECUTABLE);
    let output = command.args(["--yes", "peer", "rejoin", "--config"]).arg(&config_path).output();
    let error_text = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(error_text.contains("mount its disk"), "{error_text}");
    assert!(!PeerConfig::load(&config_path).unwrap().get_directory_log_path().exists());
}

#[test]
fn stop_voting_names_a_full_disk_if_the_running_peer_has_no_status() {
    let network = TestNetwork::create();
    let config_path = get_config_path(&network);
    let lock = File::create(config_path.with_extension("status.lock")).unwrap();
    lock.lock().unwrap();
    let mut command = Command::new(EXECUTABLE);
    command.args(["--yes", "peer", "stop-voting", "--config"]).arg(&config_path);
    let output = command.arg("--output").arg(config_path.with_file_name("report.toml")).output();
    let error_text = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(error_text.contains("full"), "{error_text}");
}

#[test]
fn peer_with_a_duplicate_identity_exits_with_a_code_that_is_not_restarted() {
    let exit_code = classify_error(&PeerError::Superseded.into()).exit_code;
    assert!(matches!(exit_code, 0 | 6), "the systemd unit restarts exit code {exit_code}");
}

#[test]
fn status_of_a_running_peer_of_the_first_release_is_readable() {
    let directory = tempfile::tempdir().unwrap();
    let config_path = directory.path().join("peer.toml");
    let lock = File::create(config_path.with_extension("status.lock")).unwrap();
    lock.lock().unwrap();
    // The fields that `9adaa6b` writes.
    let status = json!({
        "pid": 1, "peer_id": null, "role": null, "is_authority": false, "seat_count": 0,
        "is_leaving": false, "departure_cause": null, "refusal": null, "epoch": 7,
        "directory_hash": Digest::default(), "is_connected": false, "shards": [],
        "is_serving": false, "repair_sent_bytes": 0,
    });
    fs::write(config_path.with_extension("status"), status.to_string()).unwrap();
    let result = read_status(&config_path);
    if let Err(PeerError::File { reason, .. }) = &result {
        panic!("the status is unreadable: {reason}");
    }
    assert_eq!(result.unwrap().unwrap().epoch, 7);
}

#[test]
fn bandwidth_cap_of_the_guide_suffices_at_the_default_link_rates() {
    let guide = include_str!("../../../../../docs/volunteers.md");
    let mut words = guide.split_whitespace().skip_while(|&word| word != "--max-bandwidth");
    let cap_mbit_s: u32 = words.nth(1).unwrap().parse().unwrap();
    // The directory requires addresses. No socket is opened.
    let addresses = [SocketAddr::from(([127, 0, 0, 1], 1)); 12];
    let network = generate_local_network(&addresses, LinkRate::default(), &mut rand::rng());
    let min_mbit_s =
        TrafficEstimate::new(&network.genesis.verify().unwrap()).compute_min_bandwidth_cap();
    assert!(
        cap_mbit_s >= min_mbit_s,
        "the guide's --max-bandwidth {cap_mbit_s} is below the required {min_mbit_s}"
    );
}

#[test]
fn endless_file_gets_a_short_error() {
    let directory = tempfile::tempdir().unwrap();
    let run_command = |arguments: &str| {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split(' ')).current_dir(&directory).output().unwrap()
    };
    assert!(run_command("group init name").status.success());
    let output = run_command("group admit /dev/zero --output credential.toml");
    assert_eq!(output.status.code(), Some(1));
    assert!(output.stderr.len() < 1000, "the error has {} bytes", output.stderr.len());
    assert!(String::from_utf8_lossy(&output.stderr).contains("exceeds"));
}

#[test]
fn process_id_of_another_pid_namespace_is_not_signalled() {
    let network = TestNetwork::create();
    let config_path = get_config_path(&network);
    let mut bystander = Command::new("sleep").arg("60").spawn().unwrap();
    let lock = File::create(config_path.with_extension("status.lock")).unwrap();
    lock.lock().unwrap();
    let status =
        PeerStatus { pid: bystander.id(), pid_namespace_id: Some(1), ..Default::default() };
    fs::write(config_path.with_extension("status"), json!(status).to_string()).unwrap();
    let mut command = Command::new(EXECUTABLE);
    command.args(["cluster", "remove", "12", "--kill", "--yes", "--dir"]);
    let output = command.arg(network.cluster.network_path().parent().unwrap()).output().unwrap();
    drop(lock);
    assert!(bystander.try_wait().unwrap().is_none(), "an unrelated process was signalled");
    bystander.kill().and_then(|()| bystander.wait()).unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("PID namespace"), "{output:?}");
}
