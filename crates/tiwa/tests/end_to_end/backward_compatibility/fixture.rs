//! An extracted copy of the archive that a `checks/generate_*_fixture.py` writes.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    net::{SocketAddr, TcpListener, UdpSocket},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

use crate::command_line::support::{CommandAssertions, EXECUTABLE, compile_clock_library};

const SOURCE_DIRECTORY: &str = "tests/end_to_end/backward_compatibility";
/// The wall-clock time between the archived peers' stop and their restart, on any real date.
const DOWNTIME_S: i64 = 2 * 24 * 3600;

/// What the released binary reported.
#[derive(Deserialize)]
pub struct Manifest {
    pub owners: BTreeMap<String, Owner>,
    /// Submits a signed proposal that sets the quota of `group-0` to 11.
    #[serde(default)]
    pub submit_command: String,
    pub network: Value,
    /// Peer IDs by machine name.
    pub peers: BTreeMap<String, u64>,
    /// Whether the released binary saved a release index for each owner of a release.
    #[serde(default)]
    pub has_release_indexes: bool,
    addresses: Vec<SocketAddr>,
    stop_time_unix_s: i64,
}

#[derive(Deserialize)]
pub struct Owner {
    /// Machine names. The first has the owner's name, and holds `contacts` and `token_count`.
    pub devices: Vec<String>,
    pub phrase: String,
    pub invitation: String,
    pub identity: Value,
    pub records: Value,
    pub releases: Vec<Value>,
    pub contacts: Value,
    pub token_count: u64,
}

/// Has one subdirectory for each machine. Dropping it kills the peers.
pub struct Fixture {
    pub manifest: Manifest,
    directory: TempDir,
    clock_offset_s: i64,
    peer_processes: Vec<Child>,
    _port_lock: File,
}

impl Fixture {
    pub fn extract_archive(archive_name: &str) -> Self {
        // The genesis signs the ports, so test processes on one machine use them in turn.
        let lock_name = format!("tiwa-upgrade-test-{archive_name}.lock");
        let port_lock = File::create(std::env::temp_dir().join(lock_name)).unwrap();
        port_lock.lock().unwrap();
        let (directory, source_directory) = (TempDir::new().unwrap(), Path::new(SOURCE_DIRECTORY));
        let mut tar = Command::new("tar");
        tar.arg("-xmJf").arg(source_directory.join(archive_name));
        tar.arg("-C").arg(directory.path()).expect_exit(0);
        compile_clock_library(&directory.path().join("clock_offset.so"));

        let manifest_bytes = fs::read(directory.path().join("manifest.json")).unwrap();
        let manifest: Manifest = serde_json::from_slice(&manifest_bytes).unwrap();
        for address in &manifest.addresses {
            let is_free = TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok();
            assert!(is_free, "the fixture needs {address}, which another process has bound");
        }
        let clock_offset_s =
            manifest.stop_time_unix_s + DOWNTIME_S - jiff::Timestamp::now().as_second();
        Self { manifest, directory, clock_offset_s, peer_processes: vec![], _port_lock: port_lock }
    }

    pub fn get_path(&self, machine: &str) -> PathBuf {
        self.directory.path().join(machine)
    }

    /// Runs the current binary in the directory of `machine`, which it creates if necessary.
    /// `arguments` are separated by spaces.
    pub fn build_command(&self, machine: &str, arguments: &str) -> Command {
        fs::create_dir_all(self.get_path(machine)).unwrap();
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split(' ')).current_dir(self.get_path(machine)).stdin(Stdio::null());
        command.env("TIWA_HOME", "home").env("TIWA_PASSPHRASE_FILE", "../passphrase");
        command.env("TIWA_PEER_CONFIG", "peer.toml").env_remove("TIWA_PROXY");
        // The path is relative because the loader splits this variable at spaces and colons.
        command.env("LD_PRELOAD", "../clock_offset.so");
        command.env("CLOCK_OFFSET_S", self.clock_offset_s.to_string());
        command
    }

    /// Asserts that the command succeeds, and returns its JSON output.
    #[track_caller]
    pub fn run_command(&self, machine: &str, arguments: &str) -> Value {
        self.build_command(machine, arguments).expect_json(0)
    }

    pub fn start_peers(&mut self) {
        for machine in self.manifest.peers.keys() {
            let log = File::create(self.get_path(machine).join("peer.log")).unwrap();
            let process = self.build_command(machine, "peer run").stderr(log).spawn().unwrap();
            self.peer_processes.push(process);
        }
        for machine in self.manifest.peers.keys() {
            self.run_command(machine, "peer status --wait 180");
        }
        self.run_command("coordinator", "network status --wait 180");
    }

    /// Returns the passphrase of every device.
    pub fn read_passphrase(&self) -> String {
        fs::read_to_string(self.get_path("passphrase")).unwrap()
    }

    /// Initializes the blank device `machine` from the recovery phrase of `owner_name`.
    pub fn recover_device(&self, machine: &str, owner_name: &str) {
        self.build_command(machine, "init --network ../coordinator/network.toml --recover")
            .set_input(&self.manifest.owners[owner_name].phrase)
            .expect_exit(0);
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        for process in &mut self.peer_processes {
            let _ = process.kill().and_then(|()| process.wait());
        }
        if std::thread::panicking() {
            for machine in self.manifest.peers.keys() {
                let log = fs::read_to_string(self.get_path(machine).join("peer.log"));
                println!("log of {machine}:\n{}", log.unwrap_or_default());
            }
        }
    }
}
