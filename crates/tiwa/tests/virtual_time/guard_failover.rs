//! A guard stops or becomes slow while its users read.

use std::time::Duration;

use tiwa_protocol::directory::{LinkRate, ParameterChange, Role};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    datagram_network::PathConditions,
    load::{Load, LoadResult, count_user_connections},
};

const USER_COUNT: usize = 240;

/// Each user reads every 8 s, and `impair_guards` runs at second 10. Returns the reads, and the
/// connections that users opened during them.
fn run_reads(impair_guards: impl AsyncFnOnce(&mut Cluster, &[usize])) -> (LoadResult, usize) {
    let mut output = None;
    run_scenario(12, 1, async |cluster| {
        let level = LinkRate { tick_ms: 20, cells_per_frame: 2 };
        cluster.decide_change(|_| ParameterChange::SetLinkRate(level)).await;
        cluster.decide_change(|_| ParameterChange::SetMaxLinkRate(level)).await;
        let load = Load::create(cluster, &[4; 8]).await;
        let initial_count = count_user_connections(cluster);
        let run = load.run_phases(&[(28, USER_COUNT as f64 / 8.0)]);
        sleep_s(10).await;
        let guards = cluster.list_peers_with_role(Role::Guard);
        impair_guards(cluster, &guards).await;
        let result = run.await;
        let connection_count = count_user_connections(cluster) - initial_count;
        println!("users opened {connection_count} connections");
        for period_s in [0..9, 9..12, 12..20, 20..28] {
            assert_eq!(result.summarize(period_s).refused_count, 0);
        }
        output = Some((result, connection_count));
    });
    output.unwrap()
}

fn delay_peers(cluster: &Cluster, indexes: &[usize], extra_delay_ms: u64) {
    let extra_delay = Duration::from_millis(extra_delay_ms);
    let path = PathConditions { extra_delay, applies_to_streams: true, ..Default::default() };
    for &index in indexes {
        cluster.network.datagrams.set_path(cluster.peers[index].listing.address, path);
    }
}

#[test]
fn users_of_a_silent_guard_move_before_their_next_read() {
    let (result, connection_count) = run_reads(async |cluster, guards| {
        cluster.network.silence_host(cluster.peers[guards[1]].listing.address)
    });
    assert!(result.summarize(9..12).p99 <= Duration::from_secs(2));
    assert!(result.summarize(12..20).p99 <= Duration::from_secs(1));
    assert!(connection_count < USER_COUNT / 2);
}

#[test]
fn users_of_a_killed_guard_move_before_their_next_read() {
    let (result, connection_count) =
        run_reads(async |cluster, guards| cluster.kill_peers(&guards[1..2]).await);
    assert!(result.summarize(9..12).p99 <= Duration::from_millis(1500));
    assert!(result.summarize(12..20).p99 <= Duration::from_secs(1));
    assert!(connection_count < USER_COUNT / 2);
}

#[test]
fn users_leave_a_guard_whose_uplink_queues() {
    for extra_delay_ms in [450, 900] {
        let (result, _) =
            run_reads(async |cluster, guards| delay_peers(cluster, &guards[1..2], extra_delay_ms));
        assert!(result.summarize(20..28).p99 <= Duration::from_secs(1));
    }
}

#[test]
fn users_keep_their_connections_while_every_guard_queues() {
    let (result, connection_count) = run_reads(async |cluster, guards| {
        delay_peers(cluster, guards, 1200);
        sleep_s(10).await;
        delay_peers(cluster, guards, 0);
    });
    assert!(result.summarize(12..20).median <= Duration::from_millis(3500));
    assert!(connection_count <= 2 * USER_COUNT);
}
