//! Faults that move the network time, and with it every deadline.

use std::time::Duration;

use tiwa_protocol::directory::AUTHORITY_COUNT;

use crate::network::Network;

const HOUR_MS: u64 = 3_600_000;
/// A release must fire within this time of its deadline.
const MAX_LAG_MS: i64 = 600_000;

/// Returns the true time minus the time of the latest epoch, after a minute of operation.
fn measure_lag_ms(network: &mut Network) -> i64 {
    network.run_for_ms(50_000);
    let epoch_count = network.epochs.len();
    network.run_for_ms(10_000);
    assert!(network.epochs.len() > epoch_count, "the directory is stalled");
    network.get_wall_time_ms() as i64 - network.get_latest_epoch().time_ms() as i64
}

/// Stops all authorities for 2 hours, and starts them with `offset_ms` on 9 wall clocks.
fn restart_with_clock_offset(offset_ms: i64) -> Network {
    let mut network = Network::start_peers(AUTHORITY_COUNT, 1);
    (0..AUTHORITY_COUNT).for_each(|index| network.kill_host(index));
    network.run_for_ms(2 * HOUR_MS);
    network.hosts[..9].iter_mut().for_each(|host| host.clock_offset_ms = offset_ms);
    (0..AUTHORITY_COUNT).for_each(|index| network.start_host(index));
    network
}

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
#[should_panic(expected = "known issue: the network time is behind")]
fn network_time_recovers_once_the_slow_clocks_of_a_cold_start_are_corrected() {
    let mut network = restart_with_clock_offset(-(HOUR_MS as i64));
    network.run_for_ms(30_000);
    network.hosts.iter_mut().for_each(|host| host.clock_offset_ms = 0);
    let lag_ms = measure_lag_ms(&mut network);
    assert!(lag_ms < MAX_LAG_MS, "known issue: the network time is behind by {lag_ms} ms");
}

#[test]
#[should_panic(expected = "known issue: the network time is ahead")]
fn cold_start_with_9_fast_clocks_does_not_advance_the_network_time() {
    let lead_ms = -measure_lag_ms(&mut restart_with_clock_offset(HOUR_MS as i64));
    assert!(lead_ms <= 0, "known issue: the network time is ahead by {lead_ms} ms");
}
