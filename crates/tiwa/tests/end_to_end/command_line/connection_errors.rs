//! The advice for a device that reaches no guard.

use std::net::{Ipv4Addr, TcpListener};

use super::support::{CommandAssertions, TestNetwork};

#[test]
fn hint_names_a_stopped_proxy_or_a_stopped_cluster() {
    let network = TestNetwork::create();
    let (device, _) = network.create_owner();
    let closed_address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap();
    let output = device.build_command(&format!("--proxy {closed_address} ls")).expect_exit(4);
    let text = String::from_utf8(output.stderr).unwrap();
    assert!(text.contains("check that the proxy") && !text.contains("cluster up"), "{text}");
    device.build_command("ls").expect_error(4, "tiwa cluster up");
}
