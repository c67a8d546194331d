//! Faults that move the network time, and with it every deadline.

use std::time::Duration;

use tiwa_protocol::directory::AUTHORITY_COUNT;

use crate::{
    network::Network,
    network_time::{HOUR_MS, MAX_LAG_MS, measure_lag_ms, restart_with_clock_offset},
};

#[test]
#[should_panic(expected = "known issue: the network time is behind")]
fn network_time_recovers_from_a_pause_of_all_authorities() {
    let mut network = Network::start_peers(AUTHORITY_COUNT, 1);
    (0..AUTHORITY_COUNT).for_each(|index| network.pause_host(index));
    network.run_for_ms(HOUR_MS);
    for index in 0..AUTHORITY_COUNT {
        network.hosts[index].suspended_duration = Duration::from_millis(HOUR_MS);
        network.resume_host(index);
    }
    let lag_ms = measure_lag_ms(&mut network);
    assert!(lag_ms < MAX_LAG_MS, "known issue: the network time is behind by {lag_ms} ms");
}

#[test]
#[should_panic(expected = "known issue: the network time is ahead")]
fn cold_start_with_9_fast_clocks_does_not_advance_the_network_time() {
    let lead_ms = -measure_lag_ms(&mut restart_with_clock_offset(HOUR_MS as i64));
    assert!(lead_ms <= 0, "known issue: the network time is ahead by {lead_ms} ms");
}

#[test]
#[should_panic(expected = "known issue: the network time is behind")]
fn network_time_recovers_from_a_cold_start_with_every_clock_slow() {
    let mut network = Network::start_peers(AUTHORITY_COUNT, 1);
    (0..AUTHORITY_COUNT).for_each(|index| network.kill_host(index));
    network.run_for_ms(2 * HOUR_MS);
    network.hosts.iter_mut().for_each(|host| host.clock_offset_ms = -(HOUR_MS as i64));
    (0..AUTHORITY_COUNT).for_each(|index| network.start_host(index));
    network.run_for_ms(30_000);
    network.hosts.iter_mut().for_each(|host| host.clock_offset_ms = 0);
    let lag_ms = measure_lag_ms(&mut network);
    assert!(lag_ms < MAX_LAG_MS, "known issue: the network time is behind by {lag_ms} ms");
}
