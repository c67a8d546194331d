//! Clusters and devices for the command-line tests.

use std::{
    fs,
    io::{Seek, Write},
    path::{Path, PathBuf},
    process::{Command, Output, Stdio},
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tempfile::TempDir;
use tiwa::cluster::{
    LOCAL_LINK_RATE, LocalCluster, allocate_loopback_addresses, iter_pending_changes,
};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_tiwa");

/// Every restart, join and departure hands off most shards, so the tests use few.
const SHARD_COUNT: u32 = 12;

pub fn generate_content(byte_count: usize) -> Vec<u8> {
    let mut content = vec![0; byte_count];
    ChaCha8Rng::seed_from_u64(byte_count as u64).fill_bytes(&mut content);
    content
}

/// Builds the library that adds `CLOCK_OFFSET_S` to the wall clock of a process that preloads it.
pub fn compile_clock_library(output_path: &Path) {
    let source_path = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/end_to_end/backward_compatibility/clock_offset.c");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).arg(output_path);
    compiler.arg(source_path).arg("-ldl").expect_exit(0);
}

/// Waits until no handoff is pending, and every old configuration is erased.
pub async fn wait_until_settled(cluster: &LocalCluster) {
    let deadline = Instant::now() + Duration::from_secs(180);
    loop {
        let (directory, peers) =
            (cluster.fetch_directory().await.unwrap(), cluster.list_peers().unwrap());
        let mut reports =
            peers.iter().flat_map(|peer| &peer.status).flat_map(|status| &status.shards);
        let changes = Vec::from_iter(iter_pending_changes(&peers, &directory));
        if changes.is_empty() && reports.all(|report| report.unerased_count == 0) {
            return;
        }
        assert!(Instant::now() < deadline, "the cluster did not settle: {changes:?}, {peers:?}");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// A 16-peer network. Dropping it stops the peers and deletes their data.
pub struct TestNetwork {
    pub cluster: LocalCluster,
    directory: TempDir,
}

impl TestNetwork {
    /// Generates a network whose peers are down.
    pub fn create() -> Self {
        Self::new(SHARD_COUNT)
    }

    pub fn start() -> Self {
        Self::start_with_shard_count(SHARD_COUNT)
    }

    pub fn start_with_shard_count(shard_count: u32) -> Self {
        let mut network = Self::new(shard_count);
        network.cluster.start().unwrap();
        network
    }

    fn new(shard_count: u32) -> Self {
        let directory = TempDir::new().unwrap();
        let addresses = allocate_loopback_addresses(16).unwrap();
        let cluster = LocalCluster::create_with_shard_count(
            directory.path(),
            Path::new(EXECUTABLE),
            &addresses,
            LOCAL_LINK_RATE,
            Some(shard_count),
            addresses.len(),
        );
        Self { cluster: cluster.unwrap(), directory }
    }

    /// Returns the cluster with the peers that other processes have added and removed.
    pub fn reopen_cluster(&self) -> LocalCluster {
        LocalCluster::open(self.directory.path(), Path::new(EXECUTABLE)).unwrap()
    }

    /// Returns a device that has `network.toml` and a passphrase file, and is not initialized.
    pub fn create_blank_device(&self) -> Device {
        let device = Device { directory: TempDir::new().unwrap() };
        fs::copy(self.cluster.network_path(), device.get_path("network.toml")).unwrap();
        fs::write(device.get_path("passphrase"), "test passphrase\n").unwrap();
        device
    }

    /// Returns a new owner's device and recovery phrase.
    pub fn create_owner(&self) -> (Device, String) {
        let device = self.create_blank_device();
        let result = device.build_command("init --network network.toml").expect_json(0);
        (device, result["recovery_phrase"].as_str().unwrap().to_owned())
    }

    pub fn recover_device(&self, phrase: &str) -> Device {
        let device = self.create_blank_device();
        let mut command = device.build_command("init --network network.toml --recover");
        command.set_input(phrase).expect_exit(0);
        device
    }
}

impl Drop for TestNetwork {
    fn drop(&mut self) {
        let _ = self.cluster.stop();
    }
}

/// A working directory with its own `TIWA_HOME`.
pub struct Device {
    directory: TempDir,
}

impl Device {
    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    /// `arguments` are separated by spaces.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split(' ')).current_dir(&self.directory).stdin(Stdio::null());
        command.env("TIWA_HOME", "home").env("TIWA_PASSPHRASE_FILE", "passphrase");
        command
    }

    /// `arguments` start with the name.
    pub fn build_put(&self, arguments: &str, content: impl AsRef<[u8]>) -> Command {
        let mut command = self.build_command(&format!("put - --name {arguments}"));
        command.set_input(content);
        command
    }

    #[track_caller]
    pub fn get_content(&self, name: &str) -> Vec<u8> {
        self.build_command("get").arg(name).expect_exit(0).stdout
    }

    #[track_caller]
    pub fn list_names(&self) -> Vec<String> {
        let result = self.build_command("ls").expect_json(0);
        let records = result["records"].as_array().unwrap().iter();
        records.map(|record| record["name"].as_str().unwrap().to_owned()).collect()
    }
}

pub trait CommandAssertions {
    fn set_input(&mut self, input: impl AsRef<[u8]>) -> &mut Self;
    /// Runs the command and asserts its exit code.
    fn expect_exit(&mut self, exit_code: i32) -> Output;
    /// Runs the command with `--json`, asserts its exit code and parses its output.
    fn expect_json(&mut self, exit_code: i32) -> Value;
    /// Runs the command, and asserts its exit code and a substring of its standard error.
    fn expect_error(&mut self, exit_code: i32, expected_text: &str);
}

impl CommandAssertions for Command {
    fn set_input(&mut self, input: impl AsRef<[u8]>) -> &mut Self {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(input.as_ref()).unwrap();
        file.rewind().unwrap();
        self.stdin(file)
    }

    #[track_caller]
    fn expect_exit(&mut self, exit_code: i32) -> Output {
        let output = self.output().unwrap();
        let error_text = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(exit_code), "{self:?}: {error_text}");
        output
    }

    #[track_caller]
    fn expect_json(&mut self, exit_code: i32) -> Value {
        serde_json::from_slice(&self.arg("--json").expect_exit(exit_code).stdout).unwrap()
    }

    #[track_caller]
    fn expect_error(&mut self, exit_code: i32, expected_text: &str) {
        let output = self.expect_exit(exit_code);
        let error_text = String::from_utf8_lossy(&output.stderr);
        assert!(error_text.contains(expected_text), "{self:?}: {error_text}");
        assert_eq!(output.stdout, b"");
    }
}
