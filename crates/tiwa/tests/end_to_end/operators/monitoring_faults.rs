//! One peer process whose log, status files or metrics address fail.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    net::{TcpListener, TcpStream},
    os::{fd::OwnedFd, unix::net::UnixStream},
    path::PathBuf,
    process::{Child, Command},
    time::{Duration, Instant, UNIX_EPOCH},
};

use bytesize::ByteSize;
use nix::{
    sys::{
        signal::{Signal, kill},
        stat::Mode,
    },
    unistd::{Pid, mkfifo},
};
use tempfile::TempDir;
use tiwa::cluster::{allocate_loopback_addresses, generate_network};
use tiwa_crypto::keys::RecordId;
use tiwa_peer::{PeerConfig, read_status, write_network_file};
use tiwa_protocol::{
    directory::LinkRate,
    placement::{ConfigurationId, ShardId},
    register::{RecordKey, RecordStore},
};
use tiwa_storage::{DiskStore, MIN_DISK_CAP_BYTES};

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// The only running peer of a network.
struct Peer {
    config_path: PathBuf,
    process: Option<Child>,
    _directory: TempDir,
    /// Hold the addresses of the other peers, and never answer.
    _listeners: Vec<TcpListener>,
}

impl Peer {
    fn create(modify_config: impl FnOnce(&mut PeerConfig)) -> Self {
        let addresses = allocate_loopback_addresses(12).unwrap();
        let addresses: Vec<_> = addresses.iter().map(|address| address.listen).collect();
        let listeners = addresses[1..].iter().flat_map(TcpListener::bind).collect();
        let network = generate_network(&addresses, LinkRate::default(), Some(1), &mut rand::rng());
        let directory = TempDir::new().unwrap();
        write_network_file(&directory.path().join("network.toml"), &network.genesis).unwrap();
        let config_path = directory.path().join("peer.toml");
        let mut config = PeerConfig::new(addresses[0]);
        modify_config(&mut config);
        config.create(&config_path, &network.peer_seeds[0]).unwrap();
        Self { config_path, process: None, _directory: directory, _listeners: listeners }
    }

    fn load_config(&self) -> PeerConfig {
        PeerConfig::load(&self.config_path).unwrap()
    }

    /// Starts the process with a full socket as its output, and returns the unread end.
    fn start_with_blocked_output(&mut self) -> UnixStream {
        let (mut writer, reader) = UnixStream::pair().unwrap();
        writer.set_nonblocking(true).unwrap();
        while writer.write(&[0]).is_ok() {}
        writer.set_nonblocking(false).unwrap();
        let output = OwnedFd::from(writer);
        let mut command = Command::new(env!("CARGO_BIN_EXE_tiwa"));
        command.args(["peer", "run", "--json", "--config"]).arg(&self.config_path);
        command.stdout(output.try_clone().unwrap()).stderr(output);
        self.process = Some(command.spawn().unwrap());
        reader
    }

    fn wait_for_heartbeats(&self) {
        let mut heartbeats = Vec::new();
        wait_until("the status has 2 new heartbeats", || {
            let status = read_status(&self.config_path).unwrap();
            heartbeats.extend(status.and_then(|status| status.heartbeat_uptime_s));
            heartbeats.dedup();
            heartbeats.len() > 2
        });
    }

    fn wait_for_exit_code(&mut self) -> Option<i32> {
        let process = self.process.as_mut().unwrap();
        wait_until("the process exits", || process.try_wait().unwrap().is_some());
        process.wait().unwrap().code()
    }

    fn terminate_process(&mut self) {
        let pid = Pid::from_raw(self.process.as_ref().unwrap().id().cast_signed());
        kill(pid, Signal::SIGTERM).unwrap();
        assert_eq!(self.wait_for_exit_code(), Some(0));
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        if let Some(process) = &mut self.process {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

fn wait_until(expectation: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "expected within {WAIT_TIMEOUT:?}: {expectation}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn peer_with_a_full_store_survives_a_blocked_or_closed_log() {
    for is_blocked in [false, true] {
        let mut peer = Peer::create(|config| config.max_disk = Some(ByteSize(MIN_DISK_CAP_BYTES)));
        let mut store = DiskStore::open(&peer.load_config().get_store_path()).unwrap();
        let configuration = ConfigurationId { shard: ShardId(0), number: 0 };
        let key = RecordKey { configuration, record_id: RecordId::from_bytes([0; 32]) };
        store.put_record(&key, &vec![0; 14_000_000]);
        store.sync().unwrap();
        drop(store);
        let _reader = is_blocked.then_some(peer.start_with_blocked_output());
        peer.wait_for_heartbeats();
        peer.terminate_process();
    }
}

#[test]
fn failed_peer_exits_despite_a_blocked_log() {
    let mut peer = Peer::create(|_| {});
    fs::write(peer.load_config().data_dir, "not a directory").unwrap();
    let _reader = peer.start_with_blocked_output();
    assert_eq!(peer.wait_for_exit_code(), Some(1));
}

#[test]
fn peer_starts_despite_a_blocked_status_file() {
    let mut peer = Peer::create(|_| {});
    mkfifo(&peer.config_path.with_extension("status.tmp"), Mode::S_IRWXU).unwrap();
    let _reader = peer.start_with_blocked_output();
    let address = peer.load_config().listen_address;
    wait_until("the peer listens", || TcpStream::connect(address).is_ok());
}

#[test]
fn peer_acquires_its_status_lock_and_metrics_address_once_they_are_free() {
    let address = allocate_loopback_addresses(1).unwrap()[0].listen;
    let listener = TcpListener::bind(address).unwrap();
    let mut peer = Peer::create(|config| config.metrics_address = Some(address));
    let status_lock = File::create(peer.config_path.with_extension("status.lock")).unwrap();
    status_lock.lock_shared().unwrap();
    let _reader = peer.start_with_blocked_output();
    wait_until("the peer creates its store", || peer.load_config().get_store_path().exists());
    drop(status_lock);
    peer.wait_for_heartbeats();
    drop(listener);
    wait_until("the peer serves metrics", || TcpStream::connect(address).is_ok());
}

/// At the founding link rates, the reserve for a departure exceeds the remaining 100 GB. A ledger
/// that ends 30 days ahead is what a slow clock shows.
#[test]
fn peer_within_its_traffic_cap_starts_with_any_clock() {
    const DAILY_BYTES: u64 = 183 * bytesize::GB;
    for clock_lag_days in [0, 30] {
        let cap = ByteSize(32 * DAILY_BYTES + 100 * bytesize::GB);
        let mut peer = Peer::create(|config| config.max_monthly_traffic = Some(cap));
        let last_day = UNIX_EPOCH.elapsed().unwrap().as_secs() / 86_400 + clock_lag_days;
        let ledger: BTreeMap<_, _> = (0..40).map(|age| (last_day - age, DAILY_BYTES)).collect();
        let text = serde_json::to_string(&ledger).unwrap();
        fs::write(peer.config_path.with_extension("traffic"), text).unwrap();
        let _reader = peer.start_with_blocked_output();
        peer.wait_for_heartbeats();
        peer.terminate_process();
    }
}
