//! A check-in through a proxy that is as slow as a bad Tor circuit.

use std::time::{Duration, Instant};

use super::{
    releases::get_address,
    socks_proxy::SocksProxy,
    support::{CommandAssertions, TestNetwork},
};

#[test]
fn check_in_works_through_a_proxy_with_a_round_trip_of_4_seconds() {
    let network = TestNetwork::start_with_shard_count(1);
    let (device, _) = network.create_owner();
    device.build_put("notes", "content").expect_exit(0);
    let arguments = format!("release set notes --yes --after 1h --to {}", get_address(&device));
    device.build_command(&arguments).expect_exit(0);
    let proxy = SocksProxy::start();
    proxy.lock_state().latency = Duration::from_secs(2);
    proxy.lock_state().connect_delay = Duration::from_secs(21);

    let (arguments, started_at) =
        (format!("check-in --retry-for 1s --proxy {}", proxy.address), Instant::now());
    assert!(device.build_command(&arguments).expect_exit(0).stdout.starts_with(b"notes: saved"));
    println!("the check-in took {:.1?}", started_at.elapsed());
}
