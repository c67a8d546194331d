//! `tiwa cluster` and `tiwa demo`.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::TcpStream,
    path::Path,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use nix::{sys::signal::kill, unistd::Pid};
use tempfile::TempDir;
use tiwa::cluster::{LocalCluster, Signal};

use super::{
    socks_proxy::SocksProxy,
    support::{CommandAssertions, EXECUTABLE, TestNetwork},
};

/// Runs `cluster down` when it is dropped.
struct ClusterDirectory(TempDir);

impl ClusterDirectory {
    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.arg("cluster").args(arguments.split(' ')).arg("--dir").arg(self.0.path());
        command
    }
}

impl Drop for ClusterDirectory {
    fn drop(&mut self) {
        let _ = self.build_command("down").output();
    }
}

fn build_demo(temporary_directory: &TempDir) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.arg("demo").env("TMPDIR", temporary_directory.path());
    let proxy = SocksProxy::start();
    proxy.lock_state().is_refusing = true;
    command.env("TIWA_PROXY", proxy.address.to_string());
    command
}

#[test]
fn up_restarts_only_the_peers_that_are_down() {
    let directory = ClusterDirectory(TempDir::new().unwrap());
    directory.build_command("status").expect_error(1, "tiwa cluster up");
    directory.build_command("up --detach --peers 3").expect_error(2, "--peers");
    let before = directory.build_command("up --detach").expect_json(0);
    assert_eq!(before["peers"].as_array().unwrap().len(), 16);
    directory.build_command("up --detach --peers 20").expect_error(1, "16 peers");

    LocalCluster::open(directory.0.path(), Path::new(EXECUTABLE)).unwrap().kill_peer(5).unwrap();
    assert_eq!(directory.build_command("status").expect_json(0)["peers"][5]["state"], "down");
    let after = directory.build_command("up --detach").expect_json(0);
    assert_eq!(after["peers"][5]["state"], "running");
    assert_eq!(after["peers"][6], before["peers"][6]);

    let stopped = directory.build_command("down").expect_json(0);
    assert!(stopped["peers"].as_array().unwrap().iter().all(|peer| peer["state"] == "down"));
}

#[test]
fn record_is_confirmed_after_down_although_3_members_stay_absent() {
    let network = TestNetwork::start_with_shard_count(1);
    let (device, _) = network.create_owner();
    device.build_put("notes", "content").expect_exit(0);
    let mut cluster = network.reopen_cluster();
    let mut peers = cluster.list_peers().unwrap();
    peers.sort_by_key(|peer| peer.status.as_ref().unwrap().seat_count == 0);
    let mut command = device.build_command("cluster down --dir");
    command.arg(cluster.network_path().parent().unwrap()).expect_exit(0);

    peers[3..].iter().for_each(|peer| cluster.start_peer(peer.index).unwrap());
    let deadline = Instant::now() + Duration::from_secs(180);
    let count_serving_members = || {
        let statuses = cluster.list_peers().unwrap().into_iter().flat_map(|peer| peer.status);
        statuses.filter(|status| status.is_ready() && status.seat_count > 0).count()
    };
    while count_serving_members() < 9 {
        assert!(Instant::now() < deadline, "the shard has under 9 serving members after 180 s");
        std::thread::sleep(Duration::from_millis(200));
    }
    cluster.wait_until_ready().unwrap();
    assert_eq!(device.get_content("notes"), b"content");
}

#[test]
fn demo_reads_after_killing_2_members_and_deletes_its_directory() {
    let directory = TempDir::new().unwrap();
    assert_eq!(build_demo(&directory).expect_json(0)["killed_peers"].as_array().unwrap().len(), 2);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn interrupted_demo_stops_its_peers_and_deletes_its_directory() {
    let directory = TempDir::new().unwrap();
    let mut demo = build_demo(&directory).stderr(Stdio::piped()).spawn().unwrap();
    // The first line of progress means that the peers run.
    BufReader::new(demo.stderr.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    let demo_directory = fs::read_dir(&directory).unwrap().next().unwrap().unwrap().path();
    let genesis = tiwa_peer::read_network_file(&demo_directory.join("cluster/network.toml"));

    kill(Pid::from_raw(demo.id().try_into().unwrap()), Signal::SIGINT).unwrap();
    assert_eq!(demo.wait().unwrap().code(), Some(1));
    assert!(!demo_directory.exists());
    for peer in genesis.unwrap().genesis.peers {
        assert!(TcpStream::connect(peer.address).is_err(), "{} still listens", peer.address);
    }
}
