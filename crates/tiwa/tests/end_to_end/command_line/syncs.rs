//! What must be durable before a command ends or a store is used, by a log of the process's syncs.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

use tempfile::TempDir;
use tiwa_crypto::keys::RecordId;
use tiwa_protocol::{
    placement::{ConfigurationId, ShardId},
    register::{RecordKey, RecordStore},
};
use tiwa_storage::DiskStore;

use super::support::{CommandAssertions, Device, TestNetwork};

const STORE_PATH_VARIABLE: &str = "TIWA_TEST_STORE_PATH";

/// Runs `command`, which must succeed, and returns the lines that `sync_log.c` writes.
fn log_syncs(command: &mut Command) -> Vec<String> {
    let directory = TempDir::new().unwrap();
    let [source_path, library_path, log_path] =
        ["sync_log.c", "sync_log.so", "log"].map(|name| directory.path().join(name));
    fs::write(&source_path, include_str!("sync_log.c")).unwrap();
    fs::write(&log_path, "").unwrap();
    Command::new("cc")
        .args(["-shared", "-fPIC", "-o"])
        .args([&library_path, &source_path])
        .expect_exit(0);
    command.env("LD_PRELOAD", library_path).env("SYNC_LOG_PATH", &log_path).expect_exit(0);
    fs::read_to_string(log_path).unwrap().lines().map(str::to_owned).collect()
}

/// Asserts that `log` has the name `relative_path`, and the names of its directories in `device`.
#[track_caller]
fn assert_durable_name(log: &[String], device: &Device, relative_path: &str) {
    for path in Path::new(relative_path).ancestors().filter(|path| !path.as_os_str().is_empty()) {
        let path = device.get_path("").join(path).canonicalize().unwrap();
        assert!(
            log.contains(&format!("name {}", path.display())),
            "the name {path:?} is not synced"
        );
    }
}

#[test]
fn new_seeds_and_keys_are_durable_with_their_directories() {
    let device = TestNetwork::create().create_blank_device();
    fs::create_dir_all(device.get_path("peers/new")).unwrap();
    let config = "--config peers/new/peer.toml";
    for (arguments, key_path) in [
        ("group init name --dir groups/new".to_owned(), "groups/new/group.key"),
        (
            format!("peer init -y --founding --advertise 127.0.0.1:7400 {config}"),
            "peers/new/peer.seed",
        ),
        (format!("peer export-issuer -o issuer.toml {config}"), "peers/new/issuer.key"),
    ] {
        let log = log_syncs(&mut device.build_command(&arguments));
        assert_durable_name(&log, &device, key_path);
        let path = device.get_path(key_path).canonicalize().unwrap();
        assert!(log.contains(&format!("content {}", path.display())), "{path:?} is not synced");
    }
}

#[test]
fn new_vault_is_durable_in_directories_that_the_user_has_just_created() {
    let device = TestNetwork::create().create_blank_device();
    fs::create_dir_all(device.get_path("vaults/new")).unwrap();
    let mut command = device.build_command("init --network network.toml");
    let log = log_syncs(command.env("TIWA_HOME", "vaults/new"));
    assert_durable_name(&log, &device, "vaults/new/identity");
}

/// A killed process leaves a commit that is readable but not durable, as a copy of its files has.
#[test]
fn store_syncs_the_files_of_a_killed_process_before_it_is_used() {
    let configuration = ConfigurationId { shard: ShardId(0), number: 0 };
    let key = RecordKey { configuration, record_id: RecordId::from_bytes([1; 32]) };
    if let Some(path) = env::var_os(STORE_PATH_VARIABLE) {
        let mut store = DiskStore::open(&PathBuf::from(path)).unwrap();
        assert_eq!(store.get_record(&key).unwrap().unwrap(), b"row");
        // Closing the store would sync it.
        std::process::exit(0);
    }
    let directory = TempDir::new().unwrap();
    let [original, copy] =
        ["original", "copy"].map(|name| directory.path().canonicalize().unwrap().join(name));
    let mut store = DiskStore::open(&original).unwrap();
    store.put_record(&key, b"row");
    store.sync().unwrap();
    Command::new("cp").arg("-a").args([&original, &copy]).expect_exit(0);

    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", std::thread::current().name().unwrap()]);
    let log = log_syncs(command.env(STORE_PATH_VARIABLE, &copy));
    for name in ["store.sqlite", "store.sqlite-wal", "configuration-keys"] {
        assert!(
            log.contains(&format!("content {}", copy.join(name).display())),
            "{name} is not synced"
        );
    }
}
