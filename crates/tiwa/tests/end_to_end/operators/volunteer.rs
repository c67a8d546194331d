//! A volunteer's steps on a running network.

use std::{
    collections::BTreeMap,
    io::Write,
    net::{SocketAddr, TcpListener, TcpStream},
};

use serde_json::Value;
use tiwa::cluster::allocate_loopback_addresses;

use super::{
    lifecycle::Load,
    machine::{Machine, wait_until},
};
use crate::command_line::support::CommandAssertions;

/// The volunteer leaves on request, for each of her traffic caps, and after a revocation.
pub fn join_and_leave(
    coordinator: &Machine,
    [administrator, other_administrator]: [&Machine; 2],
    load: &Load,
) {
    let addresses = allocate_loopback_addresses(3).unwrap();
    let (mut volunteer, metrics_address) = (Machine::new(addresses[0].listen), addresses[1].listen);
    coordinator.send_file("network.toml", &volunteer, "network.toml");
    let unreachable = Machine::new(addresses[2].listen);
    coordinator.send_file("network.toml", &unreachable, "network.toml");
    // This waits for 3 timeouts, so it runs beside the other steps.
    let failing_init = std::thread::spawn(move || assert_init_detects_wrong_port(&unreachable));
    let identity_key = create_peer(&volunteer, metrics_address);
    volunteer.send_file("join-request.toml", administrator, "join-request.toml");
    administrator.follow_guide("tiwa group admit").expect_json(0);
    administrator.send_file("credential.toml", &volunteer, "credential.toml");
    volunteer.edit_file("credential.toml", "group = 6", "group = 5");
    volunteer.follow_guide("tiwa peer join credential").expect_error(1, "the network refuses");
    administrator.send_file("credential.toml", &volunteer, "credential.toml");
    volunteer.follow_guide("tiwa peer join credential").expect_json(0);
    let get_listed_state = || {
        administrator.follow_guide("tiwa group peers").expect_json(0)["peers"][0]["state"].clone()
    };
    assert_eq!(get_listed_state(), "absent");

    start_and_get_seats(&mut volunteer);
    assert_eq!(get_listed_state(), "active");
    assert_metrics_ignore_requests(metrics_address, load);
    assert_group_changes_designation(administrator, &identity_key);
    volunteer.follow_guide("tiwa network refresh").expect_json(0);
    volunteer.follow_guide("tiwa peer leave").expect_json(0);
    assert_eq!(get_listed_state(), "absent");
    volunteer.expect_peer_exit(0);
    // A former peer can return, so its group must find it with only a restored `group.key`.
    std::fs::remove_dir_all(administrator.get_path("group/admitted")).unwrap();
    assert_eq!(get_listed_state(), "absent");
    volunteer.send_file("join-request.toml", other_administrator, "join-request.toml");
    other_administrator.follow_guide("tiwa group admit").expect_error(1, "another group");
    let mut revocation = other_administrator.follow_guide("tiwa group revoke ");
    revocation.env("IDENTITY_KEY", &identity_key).expect_error(1, "belongs to the group");

    for (old_cap, cap, expected_text) in [
        ("40 TB", "1 TB", "lowest link rate needs"),
        ("40 TB", "600 MB", "is used up"),
        ("mbit_s = 300", "mbit_s = 25", "highest link rate needs"),
    ] {
        volunteer.edit_file("peer.toml", old_cap, cap);
        volunteer.start_peer();
        assert!(volunteer.expect_peer_exit(6).contains(expected_text));
        assert_eq!(get_listed_state(), "absent");
        volunteer.edit_file("peer.toml", cap, old_cap);
    }

    start_and_get_seats(&mut volunteer);
    // The peer misses its handoffs, so it still has its shares when it learns of the revocation.
    volunteer.stop_peer();
    assert!(volunteer.get_path("data/store/configuration-keys").exists());
    let mut revocation = administrator.follow_guide("tiwa group revoke ");
    revocation.env("IDENTITY_KEY", "0".repeat(64)).expect_error(1, "no peer with this key");
    revocation.env("IDENTITY_KEY", format!(" {}\r", identity_key.to_uppercase())).expect_json(0);
    wait_until(|| {
        let peers = administrator.follow_guide("tiwa group peers").expect_json(0)["peers"].clone();
        peers[0]["state"] == "revoked" && peers[0]["seat_count"] == 0
    });
    volunteer.start_peer();
    assert!(volunteer.expect_peer_exit(6).contains("has revoked"));
    assert!(!volunteer.get_path("data/store").exists());
    failing_init.join().unwrap();
}

fn assert_group_changes_designation(administrator: &Machine, identity_key: &str) {
    let peers = administrator.follow_guide("tiwa group peers").expect_json(0);
    assert_eq!(peers["peers"][0]["is_designated"], false);
    let issued = administrator.follow_guide("tiwa group admit --designate").expect_json(0);
    assert_eq!(issued["credential"]["is_designated"], true);
    for (prefix, expected) in [("tiwa group designate", true), ("tiwa group undesignate", false)] {
        let peer =
            administrator.follow_guide(prefix).env("IDENTITY_KEY", identity_key).expect_json(0);
        assert_eq!(peer["is_designated"], expected);
    }
    administrator.follow_guide("tiwa group admit --designate").expect_error(1, "has undesignated");
}

fn assert_init_detects_wrong_port(volunteer: &Machine) {
    let other_program = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = volunteer.follow_guide("tiwa peer init --network");
    command.env("ADDRESS", other_program.local_addr().unwrap().to_string());
    command.args(["--listen", &volunteer.name]).expect_error(1, "forward it on the router");
}

/// Returns the identity key.
fn create_peer(volunteer: &Machine, metrics_address: SocketAddr) -> String {
    let build_init = |arguments: [&str; 2]| {
        let mut command = volunteer.follow_guide("tiwa peer init --network");
        command.args(["--listen", &volunteer.name]).args(arguments);
        command
    };
    build_init(["--max-monthly-traffic", "1 tb"]).expect_error(1, "needs at least");
    let other_host = TcpListener::bind("127.0.0.2:0").unwrap();
    other_host.set_nonblocking(true).unwrap();
    let other_address = other_host.local_addr().unwrap().to_string();
    build_init(["--advertise", &other_address]).expect_error(1, "come from 127.0.0.1");
    assert!(other_host.accept().is_err(), "a peer dialled an address other than the requester's");
    assert!(!volunteer.get_path("peer.seed").exists());

    let result = build_init(["--metrics", &metrics_address.to_string()]).expect_json(0);
    assert_eq!(result["is_reachability_tested"], true);
    assert!(result["monthly_cover_bytes"]["lowest"].as_u64().unwrap() > bytesize::TB);
    result["identity_key"].as_str().unwrap().to_owned()
}

fn start_and_get_seats(volunteer: &mut Machine) {
    volunteer.start_peer();
    let mut status = Value::Null;
    wait_until(|| {
        status = volunteer.follow_guide("tiwa peer status --wait").expect_json(0);
        status["seat_count"] != 0
    });
    assert_eq!(status["max_disk_bytes"], 50 * bytesize::GB);
    assert!(status["monthly_traffic_bytes"].as_u64().unwrap() > 0);
}

fn assert_metrics_ignore_requests(address: SocketAddr, load: &Load) {
    let scrape_metrics = || {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: peer\r\n\r\n").unwrap();
        let response = std::io::read_to_string(stream).unwrap();
        let samples =
            response.lines().filter_map(|line| line.strip_prefix("tiwa_")?.split_once(' '));
        // These follow the directory, which continues to change after the join.
        (samples.filter(|(name, _)| {
            !["epoch", "cover_bytes_per_second", "seats", "connected", "serving"].contains(name)
        }))
        .map(|(name, value)| (name.to_owned(), value.parse().unwrap()))
        .collect::<BTreeMap<String, u64>>()
    };
    let metrics = scrape_metrics();
    assert_eq!((metrics["listed"], metrics["disk_bytes"] % bytesize::GB), (1, 0));
    load.wait_for_operations();
    assert_eq!(scrape_metrics(), metrics);
}
