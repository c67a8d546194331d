//! Network time under wrong wall clocks, restarts, suspensions and lying authorities.

use std::{ops::Range, time::Duration};

use tiwa_protocol::directory::*;

use crate::{checker::Violation, network::Network};

const TWO_DAYS_MS: i64 = 2 * 86_400_000;
pub const HOUR_MS: u64 = 3_600_000;
/// A release must fire within this time of its deadline.
pub const MAX_LAG_MS: i64 = 600_000;
const AUTHORITIES: Range<usize> = 0..AUTHORITY_COUNT;

fn set_clock_offsets(network: &mut Network, indexes: Range<usize>, offset_ms: i64) {
    network.hosts[indexes].iter_mut().for_each(|host| host.clock_offset_ms = offset_ms);
}

fn restart_authorities(network: &mut Network, outage_ms: u64) {
    AUTHORITIES.for_each(|index| network.kill_host(index));
    network.run_for_ms(outage_ms);
    AUTHORITIES.for_each(|index| network.start_host(index));
    network.run_for_ms(3_000);
}

/// Asserts that no epoch was ahead of the true time, and that the next is behind by `expected_ms`.
#[track_caller]
fn assert_lag(network: &mut Network, expected_ms: Range<u64>) {
    let epoch_count = network.epochs.len();
    network.wait_until(40_000, |network| network.epochs.len() > epoch_count);
    let lag_ms = network.get_wall_time_ms() - network.get_latest_epoch().time_ms();
    assert!(expected_ms.contains(&lag_ms), "lag_ms is {lag_ms}");
}

/// Returns a network whose log is 2 days ahead. This planted fault must fail the checker.
fn start_network_ahead(seed: u64) -> Network {
    let mut network = Network::start_peers(AUTHORITY_COUNT, seed);
    set_clock_offsets(&mut network, AUTHORITIES, TWO_DAYS_MS);
    restart_authorities(&mut network, 1_000);
    assert!(matches!(network.checker.violations[..], [Violation::FutureTime(_), ..]));
    network
}

/// Returns the true time minus the time of the latest epoch, after a minute of operation.
pub fn measure_lag_ms(network: &mut Network) -> i64 {
    network.run_for_ms(50_000);
    let epoch_count = network.epochs.len();
    network.run_for_ms(10_000);
    assert!(network.epochs.len() > epoch_count, "the directory is stalled");
    network.get_wall_time_ms() as i64 - network.get_latest_epoch().time_ms() as i64
}

/// Stops all authorities for 2 hours, and starts them with `offset_ms` on 9 wall clocks.
pub fn restart_with_clock_offset(offset_ms: i64) -> Network {
    let mut network = Network::start_peers(AUTHORITY_COUNT, 1);
    (0..AUTHORITY_COUNT).for_each(|index| network.kill_host(index));
    network.run_for_ms(2 * HOUR_MS);
    network.hosts[..9].iter_mut().for_each(|host| host.clock_offset_ms = offset_ms);
    (0..AUTHORITY_COUNT).for_each(|index| network.start_host(index));
    network
}

#[test]
fn wall_clock_steps_do_not_move_the_time_and_are_reported() {
    let steps =
        [(7, TWO_DAYS_MS), (14, TWO_DAYS_MS), (14, -TWO_DAYS_MS), (14, -15_000), (14, 15_000)];
    for (seed, (stepped_count, offset_ms)) in (0..).zip(steps) {
        let mut network = Network::start_peers(14, seed);
        for offset_ms in [offset_ms, 0] {
            set_clock_offsets(&mut network, 0..stepped_count, offset_ms);
            network.run_for_ms(12_000);
            assert_lag(&mut network, 0..1_000);
            for (host, node) in network.hosts.iter().zip(network.iter_nodes()) {
                assert!(node.get_clock_offset_ms().unwrap().abs_diff(host.clock_offset_ms) < 1_000);
            }
        }
    }
}

#[test]
fn rolling_restart_with_wrong_clocks_and_four_liars_keeps_the_time() {
    for (seed, offset_ms) in [(10, TWO_DAYS_MS), (11, -TWO_DAYS_MS)] {
        let mut network = Network::start_peers(AUTHORITY_COUNT, seed);
        network.hosts[..4].iter_mut().for_each(|host| host.is_liar = true);
        set_clock_offsets(&mut network, AUTHORITIES, offset_ms);
        for index in 4..AUTHORITY_COUNT {
            network.start_host(index);
            network.run_for_ms(6_000);
        }
        network.hosts[..4]
            .iter_mut()
            .for_each(|host| (host.is_liar, host.is_faulty) = (false, true));
        network.run_for_ms(6_000);
        assert_lag(&mut network, 0..2_000);
    }
}

#[test]
fn newly_seated_authorities_with_wrong_clocks_adopt_the_time() {
    let mut network = Network::start_peers(20, 12);
    set_clock_offsets(&mut network, 0..20, TWO_DAYS_MS);
    for index in 4..7 {
        network.kill_host(index);
    }
    let list_new_times = |network: &Network| -> Vec<u64> {
        (AUTHORITY_COUNT..20)
            .filter_map(|index| network.get_node(index).get_min_time_ms())
            .collect()
    };
    network.wait_until(60_000, |network| list_new_times(network).len() == 3);
    for time_ms in list_new_times(&network) {
        assert!(time_ms.abs_diff(network.get_wall_time_ms()) < 1_000);
    }
    assert_lag(&mut network, 0..1_000);
}

#[test]
fn suspended_authorities_recover_the_time() {
    let duration = Duration::from_secs(40);
    for (seed, suspended_count, is_reported) in [(20, 1, false), (21, 8, false), (22, 13, true)] {
        let mut network = Network::start_peers(AUTHORITY_COUNT, seed);
        (0..suspended_count).for_each(|index| network.pause_host(index));
        network.run_for_ms(duration.as_millis() as u64);
        for index in 0..suspended_count {
            network.hosts[index].suspended_duration = duration;
            if is_reported {
                network.call_node(index, |node, now| node.handle_suspension(duration, now));
            }
            network.resume_host(index);
        }
        network.run_for_ms(12_000);
        assert_lag(&mut network, 0..1_000);
    }
}

#[test]
fn cold_start_tolerates_eight_fast_or_four_slow_clocks() {
    for (seed, wrong_count, offset_ms) in [(30, 8, TWO_DAYS_MS), (31, 4, -TWO_DAYS_MS), (32, 0, 0)]
    {
        let mut network = Network::start_peers(AUTHORITY_COUNT, seed);
        set_clock_offsets(&mut network, 0..wrong_count, offset_ms);
        restart_authorities(&mut network, 7 * 86_400_000);
        assert_lag(&mut network, 0..2_000);
    }
}

#[test]
fn cold_start_with_slow_clocks_omits_the_outage_until_they_are_corrected() {
    let mut network = Network::start_peers(AUTHORITY_COUNT, 40);
    set_clock_offsets(&mut network, AUTHORITIES, -TWO_DAYS_MS);
    restart_authorities(&mut network, 600_000);
    assert_lag(&mut network, 600_000..602_000);
    for (offset_ms, expected_ms) in
        [(TWO_DAYS_MS, 600_000..602_000), (0, 0..1_000), (60_000, 0..1_000)]
    {
        set_clock_offsets(&mut network, AUTHORITIES, offset_ms);
        network.run_for_ms(16_000);
        assert_lag(&mut network, expected_ms);
    }
}

#[test]
fn corrected_clocks_set_back_a_log_that_is_ahead() {
    for (seed, is_restarted, has_min_time) in
        [(50, false, true), (51, true, true), (52, true, false)]
    {
        let mut network = start_network_ahead(seed);
        set_clock_offsets(&mut network, AUTHORITIES, 0);
        // The first release stored no lower bound.
        for index in AUTHORITIES.filter(|_| !has_min_time) {
            network.kill_host(index);
            network.hosts[index].min_time_ms = 0;
        }
        if is_restarted {
            restart_authorities(&mut network, 1_000);
        } else {
            network.run_for_ms(16_000);
        }
        network.checker.violations.clear();
        assert_lag(&mut network, 0..1_000);
        set_clock_offsets(&mut network, AUTHORITIES, TWO_DAYS_MS);
        network.run_for_ms(12_000);
        assert_lag(&mut network, 0..1_000);
    }
}

#[test]
fn network_time_recovers_once_the_slow_clocks_of_a_cold_start_are_corrected() {
    let mut network = restart_with_clock_offset(-(HOUR_MS as i64));
    network.run_for_ms(30_000);
    network.hosts.iter_mut().for_each(|host| host.clock_offset_ms = 0);
    let lag_ms = measure_lag_ms(&mut network);
    assert!(lag_ms < MAX_LAG_MS, "the network time is behind by {lag_ms} ms");
}

#[test]
fn fast_minority_of_a_cold_start_is_followed_only_if_all_clocks_confirm_it() {
    let mut network = Network::start_peers(AUTHORITY_COUNT, 41);
    set_clock_offsets(&mut network, 0..4, TWO_DAYS_MS);
    restart_authorities(&mut network, HOUR_MS);
    for (fast_count, offset_ms) in [(4, TWO_DAYS_MS), (12, TWO_DAYS_MS), (13, TWO_DAYS_MS / 2)] {
        set_clock_offsets(&mut network, 0..fast_count, offset_ms);
        network.run_for_ms(16_000);
        assert_lag(&mut network, 0..2_000);
    }
}
